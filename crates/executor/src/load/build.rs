//! The last stage of loading: lays each partition out from the records that the shuffle brought or left in the spools.
//!
//! It is not interrupted: the edges are here now, and the next attempt will want them too.

use std::collections::BTreeMap;

use lockstep_engine::{Error, Result, parallel_map_on};
use lockstep_graph::{
    BuildError, Builder, MergeWeights, OriginalIds, Pages, Partition, Partitioning, Strings,
};
use lockstep_protocol::PartitionId;

use super::arrivals::{Arrivals, Shuffled};
use super::progress::{BUILDING, ProgressRange};
use super::read::Spools;
use crate::member::Assignment;

/// What some partitions keep so that the output has the user's ids.
#[derive(Default)]
pub struct UsersIds {
    /// Of a renumbered graph.
    pub original_ids: BTreeMap<PartitionId, OriginalIds>,
    /// Each partition's strings, if the graph has string ids.
    pub strings: BTreeMap<PartitionId, Strings>,
}

/// Lets the builder's errors and those of scratch pass through the same calls.
struct Unbuilt(Error);

impl From<BuildError> for Unbuilt {
    fn from(error: BuildError) -> Unbuilt {
        Unbuilt(match error {
            BuildError::Malformed => Error::malformed_frame(),
            BuildError::TooManyEdges => Error::fatal("a partition has 2^32 edges or more; use more workers"),
        })
    }
}

struct BinPages<'a> {
    assignment: &'a Assignment,
    spools: Option<&'a Spools>,
    records: Shuffled,
}

impl Pages for BinPages<'_> {
    type Error = Unbuilt;

    fn bytes(&self) -> u64 {
        self.records.received.bytes() + self.records.adopted.bytes()
    }

    fn drain(self, mut take: impl FnMut(&[u8]) -> Result<(), BuildError>) -> Result<(), Unbuilt> {
        let mut take = |page: &[u8]| take(page).map_err(|error| Unbuilt::from(error).0);
        self.records.received.drain(&mut take).map_err(Unbuilt)?;
        self.spools
            .map_or(Ok(()), |it| it.drain(self.assignment, self.records.adopted, take))
            .map_err(Unbuilt)
    }
}

/// Works on so many `builders` at once, and hands each partition to `keep` as soon as it is whole. Given a way to `merge`
/// their weights, parallel edges become one.
pub fn run(
    assignment: &Assignment,
    partitioning: &Partitioning,
    (builders, merge): (usize, Option<MergeWeights>),
    spools: Option<&Spools>,
    shuffled: Arrivals,
    UsersIds { mut original_ids, mut strings }: UsersIds,
    keep: impl Fn(PartitionId, Partition) -> Result<()> + Sync,
) -> Result<()> {
    let progress_range = ProgressRange::new(assignment, BUILDING, shuffled.len());
    let most_even_edges = partitioning.most_even_edges();
    let parts =
        shuffled.into_iter().map(|(id, bins)| (id, bins, original_ids.remove(&id), strings.remove(&id)));
    parallel_map_on(builders, parts, |builder: &mut Builder, (id, bins, original_ids, strings)| {
        // The buffers that other partitions have left are of little use to one of a single vertex, which needs their memory.
        if partitioning.edges()[id.index()] > most_even_edges {
            *builder = Builder::default();
        }
        let pages = bins.map(|records| BinPages { assignment, spools, records });
        let mut partition =
            builder.build_merging(partitioning, pages, merge).map_err(|Unbuilt(error)| error)?;
        (partition.original_ids, partition.strings) = (original_ids, strings.unwrap_or_default());
        keep(id, partition)?;
        progress_range.step();
        Ok(())
    })
    .map(drop)
}
