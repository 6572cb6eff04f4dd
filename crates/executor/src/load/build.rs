//! The last stage of loading: lays each partition out from the pages that the shuffle brought.
//!
//! It is not interrupted: the edges are here now, and the next attempt will want them too.

use std::collections::BTreeMap;

use lockstep_engine::{Error, Result, parallel_map_on};
use lockstep_graph::{BuildError, Builder, Cuts, Names, Pages, Partition, Strings};
use lockstep_protocol::PartitionId;

use super::progress::{BUILDING, Stretch};
use crate::member::Assignment;
use crate::memory::PagedRecords;

/// What some partitions keep so that the output has the user's ids.
pub struct UsersIds {
    /// Of a renumbered graph.
    pub names: BTreeMap<PartitionId, Names>,
    /// Of a graph with string ids.
    pub strings: BTreeMap<PartitionId, Strings>,
}

/// Why a partition could not be built.
pub enum Unbuilt {
    Edges(BuildError),
    Scratch(Error),
}

impl From<BuildError> for Unbuilt {
    fn from(error: BuildError) -> Unbuilt {
        Unbuilt::Edges(error)
    }
}

impl From<Error> for Unbuilt {
    fn from(error: Error) -> Unbuilt {
        Unbuilt::Scratch(error)
    }
}

impl Pages for PagedRecords {
    type Error = Unbuilt;

    fn bytes(&self) -> u64 {
        self.bytes()
    }

    fn drain(self, mut take: impl FnMut(&[u8]) -> Result<(), BuildError>) -> Result<(), Unbuilt> {
        self.drain(|page| Ok(take(page)?))
    }
}

/// Works on so many `builders` at once, and hands each partition to `keep` as soon as it is whole.
pub fn run(
    assignment: &Assignment,
    cuts: &Cuts,
    builders: usize,
    pages: Vec<(PartitionId, [PagedRecords; 2])>,
    UsersIds { mut names, mut strings }: UsersIds,
    keep: impl Fn(PartitionId, Partition) -> Result<()> + Sync,
) -> Result<()> {
    let stretch = Stretch::new(assignment, BUILDING, pages.len());
    let parts = pages.into_iter().map(|(id, pages)| (id, pages, names.remove(&id), strings.remove(&id)));
    parallel_map_on(builders, parts, |builder: &mut Builder, (id, pages, names, strings)| {
        let mut partition = builder.build(cuts, pages).map_err(|error| match error {
            Unbuilt::Scratch(error) => error,
            Unbuilt::Edges(BuildError::Malformed) => Error::malformed_frame(),
            Unbuilt::Edges(BuildError::TooManyEdges) => {
                Error::fatal(format!("partition {id} has 2^32 edges or more; use more workers"))
            }
        })?;
        (partition.names, partition.strings) = (names, strings.unwrap_or_default());
        keep(id, partition)?;
        stretch.step();
        Ok(())
    })
    .map(drop)
}
