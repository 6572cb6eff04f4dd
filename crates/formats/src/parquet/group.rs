//! Some of the rows of one row group, as batches.

use std::ops::{ControlFlow, Range};

use parquet::basic::Compression;
use parquet::file::metadata::RowGroupMetaData;

use super::cells::Cells;
use super::column::{Fault, Nulls};
use super::numbers::{Number, checked_weights};
use super::schema::{Chosen, Leaf};
use super::window::Window;
use crate::reader::batch::{BATCH_ROWS, Batch, Sink, TakeRow};
use crate::reader::columns::Request;
use crate::{Error, Result};

/// All its rows count from the start of the file.
pub(super) struct Group<'a> {
    pub(super) window: &'a Window,
    pub(super) metadata: &'a RowGroupMetaData,
    pub(super) first_row: u64,
}

impl Group<'_> {
    pub(super) fn read(
        &self,
        chosen: &Chosen<'_>,
        rows: Range<u64>,
        request: &Request,
        sink: &mut Sink<'_>,
    ) -> Result<ControlFlow<()>> {
        self.window.guarded(|| self.window.prefetch(chosen.bytes_in(self.metadata)))?;
        let open = |leaf| self.open(leaf, rows.start).map(|cells| (leaf.name, cells));
        let (source, mut source_column) = open(&chosen.source)?;
        let mut target_column = chosen.target.as_ref().map(open).transpose()?;
        let mut weight_column = chosen.weight.as_ref().map(open).transpose()?;
        let note = |ids: &[u64], number: Option<Number>| {
            if let Some(number) = number {
                request.id_notes.note_column(self.window.url(), ids, number == Number::Signed);
            }
        };
        for row in rows.clone().step_by(BATCH_ROWS) {
            let count = (rows.end - row).min(BATCH_ROWS as u64) as usize;
            let explain = |name| move |fault| self.explain(fault, name, row);
            let (sources, number) =
                source_column.next(count, Nulls::Refused("id")).map_err(explain(source))?;
            note(sources, number);
            let weights = match &mut weight_column {
                Some((name, column)) => column
                    .next(count, Nulls::Become(1f64.to_bits()))
                    .and_then(|(words, _)| checked_weights(words, request.weights))
                    .map_err(explain(name))?,
                None => &[],
            };
            let batch = match &mut target_column {
                Some((name, column)) => {
                    let (targets, number) =
                        column.next(count, Nulls::Refused("id")).map_err(explain(name))?;
                    note(targets, number);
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

    /// Reads the ids and any values of all its rows, which end before `end_row`.
    pub(super) fn read_table(
        &self,
        id: &Leaf<'_>,
        value: Option<&Leaf<'_>>,
        end_row: u64,
        take: TakeRow,
    ) -> Result<ControlFlow<()>> {
        let mut ids = self.open(id, self.first_row)?;
        let mut values =
            value.map(|leaf| self.open(leaf, self.first_row).map(|cells| (leaf.name, cells))).transpose()?;
        let is_rounded = matches!(values, Some((_, Cells::Decimals(_))));
        for row in (self.first_row..end_row).step_by(BATCH_ROWS) {
            let count = (end_row - row).min(BATCH_ROWS as u64) as usize;
            let explain = |name| move |fault| self.explain(fault, name, row);
            let (ids, id_kind) = ids.next(count, Nulls::Refused("id")).map_err(explain(id.name))?;
            let (values, kind) = match &mut values {
                Some((name, cells)) => cells.next(count, Nulls::Refused("value")).map_err(explain(name))?,
                None => (&[][..], None),
            };
            for (nth, &id) in ids.iter().enumerate() {
                let id = if id_kind == Some(Number::Signed) { id.cast_signed().into() } else { id.into() };
                let value = kind.map(|kind| match kind {
                    Number::Signed => values[nth].cast_signed().into(),
                    Number::Float if is_rounded => f64::from_bits(values[nth]).into(),
                    Number::Float => lockstep_program::Number::of_stored_float(f64::from_bits(values[nth])),
                    Number::Unsigned => values[nth].into(),
                });
                if take(id, value).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The column's next row is `first_row`.
    pub(super) fn open<'a>(&self, leaf: &Leaf<'a>, first_row: u64) -> Result<Cells<'a>> {
        self.check_codec(leaf.index)?;
        let mut cells = self.window.guarded(|| {
            let file = self.window.ending_at(leaf.bytes_in(self.metadata).end);
            Cells::open(file, self.metadata, leaf.index, leaf.kind)
        })?;
        let skipped = cells.skip((first_row - self.first_row) as usize);
        skipped.map_err(|fault| self.explain(fault, leaf.name, self.first_row))?;
        Ok(cells)
    }

    pub(super) fn check_codec(&self, column: usize) -> Result<()> {
        if self.metadata.columns().get(column).is_some_and(|chunk| chunk.compression() == Compression::LZO) {
            return Err(Error::BadInput(format!(
                "{} is compressed with LZO, which Lockstep does not read; write it with zstd or snappy",
                self.window.url()
            )));
        }
        Ok(())
    }

    /// `fault` lies in the batch that starts at `batch_row`.
    pub(super) fn explain(&self, fault: Fault, name: &str, batch_row: u64) -> Error {
        match fault {
            Fault::Damaged(detail) => self.window.blame(detail),
            Fault::Value { index, problem } => {
                let (url, row) = (self.window.url(), batch_row + index as u64 + 1);
                Error::BadInput(format!("{url}, row {row}, column {name:?}: {problem}"))
            }
        }
    }
}
