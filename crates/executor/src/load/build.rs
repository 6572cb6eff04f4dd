//! The last stage of loading: lays each partition out from the pages that the shuffle brought.
//!
//! It is not interrupted: the edges are here now, and the next attempt will want them too.

use std::collections::BTreeMap;

use lockstep_engine::{Error, Result, parallel_map_on};
use lockstep_graph::{BuildError, Builder, Cuts, Names, Partition, Strings};
use lockstep_protocol::PartitionId;

use super::arrivals::{Arrivals, Unbuilt};
use super::progress::{BUILDING, Stretch};
use crate::member::Assignment;

/// What some partitions keep so that the output has the user's ids.
pub struct UsersIds {
    /// Of a renumbered graph.
    pub names: BTreeMap<PartitionId, Names>,
    /// Of a graph with string ids.
    pub strings: BTreeMap<PartitionId, Strings>,
}

/// Works on so many `builders` at once, and hands each partition to `keep` as soon as it is whole.
pub fn run(
    assignment: &Assignment,
    cuts: &Cuts,
    builders: usize,
    pages: Vec<(PartitionId, [Arrivals; 2])>,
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
