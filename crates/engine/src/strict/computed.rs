//! What the per-vertex loop takes and returns.

use lockstep_program::{Aggregate, Program};

/// A word of 64 vertices: its number, those that are awake, and those that have messages.
pub(super) type Active = (usize, u64, u64);

/// What computing one shard came to.
pub(super) struct Computed<P: Program> {
    pub aggregate: Aggregate<P>,
    pub calls: u64,
    pub any_awake: bool,
    /// How many messages those left in the broadcast will be, but for the hubs'.
    pub to_neighbours: u64,
}
