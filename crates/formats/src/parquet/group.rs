//! Some of the rows of one row group, as batches.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use parquet::file::metadata::RowGroupMetaData;

use super::column::{Fault, NumberColumn};
use super::schema::{Chosen, Leaf};
use super::window::Window;
use crate::batch::{BATCH_ROWS, Batch, Sink, Weights};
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
        allowed: Weights,
        sink: &mut Sink<'_>,
    ) -> Result<ControlFlow<()>> {
        self.window.guarded(|| self.window.prefetch(chosen.bytes_in(self.metadata)))?;
        let open = |leaf| self.open(leaf, rows.start).map(|column| (leaf, column));
        let mut source_column = self.open(&chosen.source, rows.start)?;
        let mut target_column = chosen.target.as_ref().map(open).transpose()?;
        let mut weight_column = chosen.weight.as_ref().map(open).transpose()?;
        for row in rows.clone().step_by(BATCH_ROWS) {
            let count = (rows.end - row).min(BATCH_ROWS as u64) as usize;
            let explain = |leaf| move |fault| self.explain(fault, leaf, row);
            let sources = source_column.next_ids(count).map_err(explain(&chosen.source))?;
            let weights = match &mut weight_column {
                Some((leaf, column)) => column.next_weights(count, allowed).map_err(explain(leaf))?,
                None => &[],
            };
            let batch = match &mut target_column {
                Some((leaf, column)) => {
                    let targets = column.next_ids(count).map_err(explain(leaf))?;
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

    /// The column's values from `row` on.
    fn open(&self, leaf: &Leaf<'_>, row: u64) -> Result<NumberColumn> {
        let skipped_rows = (row - self.first_row) as usize;
        self.window.guarded(|| {
            let window = Arc::new(self.window.ending_at(leaf.bytes_in(self.metadata).end));
            NumberColumn::open(window, self.metadata, leaf.index, leaf.number, skipped_rows)
        })
    }

    /// `fault` lies in the batch that starts at `batch_row`.
    fn explain(&self, fault: Fault, leaf: &Leaf<'_>, batch_row: u64) -> Error {
        match fault {
            Fault::Damaged(detail) => self.window.blame(detail),
            Fault::Value { index, problem } => {
                let (url, row) = (self.window.url(), batch_row + index as u64 + 1);
                Error::BadInput(format!("{url}, row {row}, column {:?}: {problem}", leaf.name))
            }
        }
    }
}
