//! What the job's tables give to vertices, which they may read in superstep 0. No snapshot has it, as none is taken
//! before that superstep.

use lockstep_program::Number;
use lockstep_program::host::Given;

/// Each field has an item for each of the plan's shards, or is empty if the job has no such table.
#[derive(Default)]
pub struct InitialValues {
    /// The initial value of each vertex.
    pub by_shard: Vec<Vec<Option<Number>>>,
    /// The vertices that are seeds, in ascending order, with their weights.
    pub seeds: Vec<Vec<(u32, f64)>>,
    /// The vertices that are targets, in ascending order.
    pub targets: Vec<Vec<u32>>,
}

impl InitialValues {
    pub const VERTEX_BYTES: u64 = size_of::<Option<Number>>() as u64;
    pub const SEED_BYTES: u64 = size_of::<(u32, f64)>() as u64;
    pub const TARGET_BYTES: u64 = size_of::<u32>() as u64;

    pub fn bytes_of_seeds_and_targets(&self) -> u64 {
        let seeds = self.seeds.iter().map(|it| size_of_val(&it[..]));
        seeds.chain(self.targets.iter().map(|it| size_of_val(&it[..]))).sum::<usize>() as u64
    }

    #[inline(always)]
    pub(crate) fn get(&self, shard: usize, vertex: usize) -> Given {
        let weight = |seeds: &Vec<(u32, f64)>| {
            seeds.binary_search_by_key(&(vertex as u32), |seed| seed.0).ok().map(|at| seeds[at].1)
        };
        Given {
            initial: self.by_shard.get(shard).and_then(|values| values[vertex]),
            seed_weight: self.seeds.get(shard).and_then(weight),
            is_target: self.targets.get(shard).is_some_and(|all| all.binary_search(&(vertex as u32)).is_ok()),
        }
    }
}
