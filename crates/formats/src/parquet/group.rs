//! Some of the rows of one row group, as batches.

use std::ops::{ControlFlow, Range};

use parquet::basic::Compression;
use parquet::file::metadata::RowGroupMetaData;

use super::column::{ColumnReader, Nulls};
use super::decimals::holds_decimals;
use super::guard::Fault;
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
    pub(super) wanted: Range<u64>,
}

/// A column of a group, from its first wanted row on.
pub(super) struct Cells<'a> {
    group: &'a Group<'a>,
    name: &'a str,
    reader: ColumnReader<'a>,
}

impl Cells<'_> {
    /// As [`ColumnReader::next`].
    pub(super) fn next(&mut self, rows: &Range<u64>, nulls: Nulls) -> Result<(&[u64], Option<Number>)> {
        let next = self.reader.next((rows.end - rows.start) as usize, nulls);
        next.map_err(|fault| self.group.explain(fault, self.name, rows.start))
    }
}

impl Group<'_> {
    /// Cuts the wanted rows into batches of up to so many `rows`.
    pub(super) fn batches(&self, rows: usize) -> impl Iterator<Item = Range<u64>> {
        self.wanted.clone().step_by(rows).map(move |row| row..self.wanted.end.min(row + rows as u64))
    }

    pub(super) fn read(
        &self,
        chosen: &Chosen,
        request: &Request,
        sink: &mut Sink,
    ) -> Result<ControlFlow<()>> {
        self.window.guarded(|| self.window.prefetch(chosen.bytes_in(self.metadata)))?;
        let mut sources = self.open(&chosen.source)?;
        let mut targets = chosen.target.as_ref().map(|leaf| self.open(leaf)).transpose()?;
        let mut weights = chosen.weight.as_ref().map(|leaf| self.open(leaf)).transpose()?;
        for rows in self.batches(BATCH_ROWS) {
            let noted = |(ids, number): (_, Option<Number>)| {
                if let Some(number) = number {
                    request.id_notes.note_column(self.window.url(), ids, number == Number::Signed);
                }
                ids
            };
            let sources = noted(sources.next(&rows, Nulls::Refused("id"))?);
            let weights = match &mut weights {
                Some(column) => {
                    let name = column.name;
                    let (words, _) = column.next(&rows, Nulls::Become(1f64.to_bits()))?;
                    match request.defers_weights {
                        true => bytemuck::cast_slice(words),
                        false => checked_weights(words, request.weights)
                            .map_err(|it| self.explain(it, name, rows.start))?,
                    }
                }
                None => &[],
            };
            let batch = match targets.as_mut().map(|it| it.next(&rows, Nulls::Refused("id"))).transpose()? {
                Some(targets) => Batch::Edges { sources, targets: noted(targets), weights },
                None => Batch::Vertices(sources),
            };
            if sink(batch).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Reads the ids of a table as the sources, and any values as the targets.
    pub(super) fn read_table(&self, chosen: &Chosen, take: TakeRow) -> Result<ControlFlow<()>> {
        let (mut ids, value) = (self.open(&chosen.source)?, chosen.target.as_ref());
        let mut values = value.map(|leaf| self.open(leaf)).transpose()?;
        let is_rounded =
            value.is_some_and(|it| holds_decimals(self.metadata.column(it.index).column_descr()));
        for rows in self.batches(BATCH_ROWS) {
            let (ids, id_kind) = ids.next(&rows, Nulls::Refused("id"))?;
            let values = values.as_mut().map(|it| it.next(&rows, Nulls::Refused("value")));
            let (values, kind) = values.transpose()?.unwrap_or_default();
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

    pub(super) fn open<'a>(&'a self, leaf @ &Leaf { index, name, kind }: &Leaf<'a>) -> Result<Cells<'a>> {
        if self.metadata.columns().get(index).is_some_and(|chunk| chunk.compression() == Compression::LZO) {
            return Err(Error::BadInput(format!(
                "{} is compressed with LZO, which Lockstep does not read; write it with zstd or snappy",
                self.window.url()
            )));
        }
        let mut reader =
            self.window.guarded(|| ColumnReader::open(self.window_on(leaf), self.metadata, index, kind))?;
        let skipped = reader.skip((self.wanted.start - self.first_row) as usize);
        skipped.map_err(|fault| self.explain(fault, name, self.first_row))?;
        Ok(Cells { group: self, name, reader })
    }

    /// This panics on some damaged footers, so it must be guarded.
    pub(super) fn window_on(&self, leaf: &Leaf) -> Window {
        self.window.ending_at(leaf.bytes_in(self.metadata).end)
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
