//! What a method of renumbering is given, and what it returns.

use lockstep_engine::Result;
use lockstep_graph::{Partitioning, Renumbering, Sample};

use super::Keeping;
use crate::all_to_all::{AllToAll, RecordBatches, Stop, hash};
use crate::load::share::{Replay, Share};

/// A member's share of the edges, under the new ids.
pub struct Renumbered<'a> {
    pub splits: Vec<usize>,
    /// Whether the edges have left the input's splits, so that these `splits` are others and have no spools.
    pub has_moved: bool,
    /// This is as [`Share::replay`].
    pub replay: Box<Replay<'a>>,
}

impl Renumbered<'_> {
    pub fn as_share(&self) -> Share<'_> {
        Share { splits: &self.splits, replay: &self.replay }
    }
}

/// A member's share of the graph that is to be renumbered, and what all members know of the whole.
#[derive(Clone, Copy)]
pub struct Original<'a, 'b> {
    pub share: Share<'a>,
    /// This is told of each split that will not be replayed again.
    pub release: &'b (dyn Fn(usize) + Sync),
    pub edges: u64,
    pub has_weights: bool,
    /// This is the stride of the survey's sample.
    pub stride: u64,
    pub keeping: Option<Keeping<'b>>,
}

/// What a method has found.
pub struct Found<'a> {
    pub renumbering: Renumbering,
    pub share: Renumbered<'a>,
    /// A method gives this if replaying its share would not give the same sample in every attempt.
    pub sample: Option<Sample>,
    /// This sends `[id, name]` for each vertex to the home of its partition, and returns what has arrived.
    pub send_names: Box<SendNames>,
}

pub type SendNames = dyn FnOnce(&AllToAll, &Partitioning) -> Result<Vec<RecordBatches<2>>, Stop>;

/// Returns a hash of some names and their new ids, which does not depend on their order.
pub fn digest_of(entries: impl Iterator<Item = (u64, u64)>) -> u64 {
    entries.map(|(name, id)| hash(hash(name, 0), id)).fold(0, u64::wrapping_add)
}

/// All members call this together, each with the `digests` of its part of the vertices.
pub fn renumbering_of(all_to_all: &AllToAll, digests: Vec<u64>) -> Result<Renumbering> {
    let own = digests.into_iter().fold(0, u64::wrapping_add);
    Ok(Renumbering(all_to_all.mesh.all_reduce(own, u64::wrapping_add)?))
}
