//! The unit in which the input is assigned, read and spooled.

use std::ops::Range;

use crate::ReadAhead;
use crate::reader::columns::Table;

/// One of the equal pieces of one file. Of text it holds the lines that start in its bytes, and of
/// Parquet the same fraction of the rows. A generated graph is cut like one file, by its sources.
///
/// In a bucket its ends move to where a request is worth making, so some small splits take their
/// neighbours' rows and the others have none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    pub(crate) table: Table,
    pub(crate) file: usize,
    pub(crate) piece: u64,
    pub(crate) pieces: u64,
    /// Of a lift.
    pub(crate) copy: u64,
    pub(super) file_bytes: u64,
    pub(super) file_cost: u64,
}

impl Split {
    /// About the bytes that this split would take as plain text.
    pub fn cost(&self) -> u64 {
        let range = self.share_of(self.file_cost);
        range.end - range.start
    }

    /// Its bytes as stored.
    pub fn bytes(&self) -> u64 {
        let range = self.share_of(self.file_bytes);
        range.end - range.start
    }

    /// Returns whether this is the piece of the same file that comes after `other`.
    pub fn follows(&self, other: &Split) -> bool {
        *self == Split { piece: other.piece + 1, ..*other }
    }

    /// Prepares `ahead` for some splits that [follow](Self::follows) each other, of which this is the last.
    pub fn begin_read_ahead(&self, ahead: &mut ReadAhead) {
        ahead.begin(self.share_of(self.file_bytes).end);
    }

    /// This split's part of `0..total`. The parts of a file's splits tile it.
    pub(crate) fn share_of(&self, total: u64) -> Range<u64> {
        let start_of = |piece| (u128::from(total) * u128::from(piece) / u128::from(self.pieces)) as u64;
        start_of(self.piece)..start_of(self.piece + 1)
    }
}
