//! The pages that hold a table of properties. [`crate::properties`] fills and reads them.

use lockstep_graph::Packed;

use crate::Page;

/// One table's rows. Those of a vertex are in the order of their words.
#[derive(Default)]
pub struct PropertyTable {
    pub(crate) row_words: usize,
    /// It is empty if the program reads nothing of this table.
    pub(crate) shards: Vec<ShardRows>,
    /// These are the number of all members' rows, and a hash of them.
    pub rows: u64,
    pub(crate) digest: u64,
    /// This is the least id that has several rows.
    pub first_repeated: Option<u64>,
}

pub(crate) struct ShardRows {
    /// For each vertex, how many rows those before it have. The last item is the total.
    pub(crate) first_rows: Packed,
    pub(crate) pages: Vec<Page>,
}
