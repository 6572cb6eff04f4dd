//! Some of the rows of one row group, as batches.

use std::ops::{ControlFlow, Range};

use parquet::file::metadata::RowGroupMetaData;
use parquet::schema::types::ColumnDescriptor;

use super::column::{Column, Fault, Nulls, Values};
use super::numbers::{Number, Numbers, checked_weights};
use super::schema::{Chosen, IdKind, Leaf};
use super::strings::Strings;
use super::window::Window;
use crate::initial::TakeInitial;
use crate::reader::batch::{BATCH_ROWS, Batch, Sink};
use crate::reader::columns::Request;
use crate::{Error, Result};

/// All its rows count from the start of the file.
pub(super) struct Group<'a> {
    pub(super) window: &'a Window,
    pub(super) metadata: &'a RowGroupMetaData,
    pub(super) first_row: u64,
}

enum IdColumn<'a> {
    Integers(Column<Numbers>),
    Strings(Column<Strings<'a>>),
}

impl IdColumn<'_> {
    fn next_ids(&mut self, rows: usize) -> Result<&[u64], Fault> {
        match self {
            IdColumn::Integers(column) => column.next(rows, Nulls::Refused("id")),
            IdColumn::Strings(column) => column.next(rows, Nulls::Refused("id")),
        }
    }
}

impl Group<'_> {
    pub(super) fn read<'a>(
        &self,
        chosen: &Chosen<'a>,
        rows: Range<u64>,
        request: &Request,
        sink: &mut Sink<'_>,
    ) -> Result<ControlFlow<()>> {
        self.window.guarded(|| self.window.prefetch(chosen.bytes_in(self.metadata)))?;
        let open_ids =
            |leaf: &Leaf<'a, IdKind<'a>>| self.open_ids(leaf, rows.start).map(|it| (leaf.name, it));
        let open_weights = |leaf: &Leaf<'_, Number>| self.open(leaf, rows.start, Numbers::weights);
        let (source, mut source_column) = open_ids(&chosen.source)?;
        let mut target_column = chosen.target.as_ref().map(open_ids).transpose()?;
        let mut weight_column =
            chosen.weight.as_ref().map(|leaf| open_weights(leaf).map(|it| (leaf.name, it))).transpose()?;
        let note = |leaf: Option<&Leaf<IdKind>>, ids: &[u64]| {
            if let Some(&Leaf { kind: IdKind::Integer(integer), .. }) = leaf {
                request.id_notes.note_column(self.window.url(), ids, integer.is_signed());
            }
        };
        for row in rows.clone().step_by(BATCH_ROWS) {
            let count = (rows.end - row).min(BATCH_ROWS as u64) as usize;
            let explain = |name| move |fault| self.explain(fault, name, row);
            let sources = source_column.next_ids(count).map_err(explain(source))?;
            note(Some(&chosen.source), sources);
            let weights = match &mut weight_column {
                Some((name, column)) => column
                    .next(count, Nulls::Become(1f64.to_bits()))
                    .and_then(|words| checked_weights(words, request.weights))
                    .map_err(explain(name))?,
                None => &[],
            };
            let batch = match &mut target_column {
                Some((name, column)) => {
                    let targets = column.next_ids(count).map_err(explain(name))?;
                    note(chosen.target.as_ref(), targets);
                    Batch::Edges { sources, targets, weights }
                }
                None => Batch::Vertices(sources),
            };
            if sink(batch).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Reads the ids and the values of all its rows, which end before `end_row`.
    pub(super) fn read_initial(
        &self,
        [id, value]: &[Leaf<'_, Number>; 2],
        end_row: u64,
        take: TakeInitial,
    ) -> Result<ControlFlow<()>> {
        let [ids, values] = [id, value].map(|leaf| self.open(leaf, self.first_row, Numbers::ids));
        let (mut ids, mut values) = (ids?, values?);
        for row in (self.first_row..end_row).step_by(BATCH_ROWS) {
            let count = (end_row - row).min(BATCH_ROWS as u64) as usize;
            let explain = |name| move |fault| self.explain(fault, name, row);
            let ids = ids.next(count, Nulls::Refused("id")).map_err(explain(id.name))?;
            let values = values.next(count, Nulls::Refused("value")).map_err(explain(value.name))?;
            for (&id_bits, &bits) in ids.iter().zip(values) {
                let id =
                    if id.kind == Number::Signed { id_bits.cast_signed().into() } else { id_bits.into() };
                let value = match value.kind {
                    Number::Signed => bits.cast_signed().into(),
                    Number::Unsigned => bits.into(),
                    Number::Float => f64::from_bits(bits).into(),
                };
                if take(id, value).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn open_ids<'a>(&self, leaf: &Leaf<'_, IdKind<'a>>, first_row: u64) -> Result<IdColumn<'a>> {
        Ok(match leaf.kind {
            IdKind::Integer(_) => IdColumn::Integers(self.open(leaf, first_row, Numbers::ids)?),
            IdKind::String(number_of) => {
                IdColumn::Strings(self.open(leaf, first_row, |_| Strings::new(number_of))?)
            }
        })
    }

    /// The column's next row is `first_row`.
    fn open<Kind, V: Values>(
        &self,
        leaf: &Leaf<'_, Kind>,
        first_row: u64,
        values: impl FnOnce(&ColumnDescriptor) -> V,
    ) -> Result<Column<V>> {
        let mut column = self.window.guarded(|| {
            let file = self.window.ending_at(leaf.bytes_in(self.metadata).end);
            Column::open(
                file,
                self.metadata,
                leaf.index,
                values(self.metadata.column(leaf.index).column_descr()),
            )
        })?;
        let skipped = column.skip((first_row - self.first_row) as usize);
        skipped.map_err(|fault| self.explain(fault, leaf.name, self.first_row))?;
        Ok(column)
    }

    /// `fault` lies in the batch that starts at `batch_row`.
    fn explain(&self, fault: Fault, name: &str, batch_row: u64) -> Error {
        match fault {
            Fault::Damaged(detail) => self.window.blame(detail),
            Fault::Value { index, problem } => {
                let (url, row) = (self.window.url(), batch_row + index as u64 + 1);
                Error::BadInput(format!("{url}, row {row}, column {name:?}: {problem}"))
            }
        }
    }
}
