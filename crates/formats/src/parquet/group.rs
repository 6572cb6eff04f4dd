//! Some of the rows of one row group, as batches.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use parquet::file::metadata::RowGroupMetaData;

use super::column::{Fault, Number, NumberColumn};
use super::schema::{Chosen, IdKind, Leaf};
use super::strings::StringColumn;
use super::window::Window;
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
    Integers(Box<NumberColumn>),
    Strings(Box<StringColumn<'a>>),
}

impl IdColumn<'_> {
    fn next_ids(&mut self, rows: usize) -> Result<&[u64], Fault> {
        match self {
            IdColumn::Integers(column) => column.next_ids(rows),
            IdColumn::Strings(column) => column.next_ids(rows),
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
        let skipped_rows = (rows.start - self.first_row) as usize;
        let open_ids =
            |leaf: &Leaf<'a, IdKind<'a>>| self.open_ids(leaf, skipped_rows).map(|it| (leaf.name, it));
        let open_weights = |leaf: &Leaf<'_, Number>| {
            self.open(leaf, |file| {
                NumberColumn::open(file, self.metadata, leaf.index, leaf.kind, skipped_rows)
            })
        };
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
                Some((name, column)) => column.next_weights(count, request.weights).map_err(explain(name))?,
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

    fn open_ids<'a>(&self, leaf: &Leaf<'_, IdKind<'a>>, skipped_rows: usize) -> Result<IdColumn<'a>> {
        let (group, index) = (self.metadata, leaf.index);
        self.open(leaf, |file| {
            Ok(match leaf.kind {
                IdKind::Integer(integer) => {
                    let number = if integer.is_signed() { Number::Signed } else { Number::Unsigned };
                    IdColumn::Integers(NumberColumn::open(file, group, index, number, skipped_rows)?.into())
                }
                IdKind::String(number_of) => {
                    IdColumn::Strings(StringColumn::open(file, group, index, number_of, skipped_rows)?.into())
                }
            })
        })
    }

    /// Gives `open` the file up to the column's end.
    fn open<Kind, Column>(
        &self,
        leaf: &Leaf<'_, Kind>,
        open: impl FnOnce(Arc<Window>) -> parquet::errors::Result<Column>,
    ) -> Result<Column> {
        self.window.guarded(|| open(Arc::new(self.window.ending_at(leaf.bytes_in(self.metadata).end))))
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
