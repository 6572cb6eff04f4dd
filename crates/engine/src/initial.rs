//! The numbers that vertices may read in superstep 0. No snapshot has them, as none is taken before it.

use lockstep_program::Number;

#[derive(Default)]
pub struct InitialValues {
    /// For each vertex of each of the plan's shards. Empty if the job has none.
    pub by_shard: Vec<Vec<Option<Number>>>,
}

impl InitialValues {
    pub const VERTEX_BYTES: u64 = size_of::<Option<Number>>() as u64;

    pub(crate) fn get(&self, shard: usize, vertex: usize) -> Option<Number> {
        self.by_shard.get(shard)?[vertex]
    }
}
