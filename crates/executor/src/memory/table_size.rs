//! The size of a table beside the graph, as far as its memory depends on that.

use serde::{Deserialize, Serialize};

/// The size of some splits of a table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TableSize {
    pub rows: u64,
    /// With string ids, the rows take this much with their strings, and no more than `split_bytes` in one split.
    pub string_bytes: u64,
    pub split_bytes: u64,
}

impl TableSize {
    pub fn merge(self, other: TableSize) -> TableSize {
        TableSize {
            rows: self.rows + other.rows,
            string_bytes: self.string_bytes + other.string_bytes,
            split_bytes: self.split_bytes.max(other.split_bytes),
        }
    }

    pub(super) fn max(self, other: TableSize) -> TableSize {
        TableSize {
            rows: self.rows.max(other.rows),
            string_bytes: self.string_bytes.max(other.string_bytes),
            split_bytes: self.split_bytes.max(other.split_bytes),
        }
    }
}
