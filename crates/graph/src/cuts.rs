//! Which partition holds which vertex, and which edge.
//!
//! Partitions are ranges of ids, which keeps whatever locality the ids have. An edge lies with its
//! source, unless that is a hub: a vertex with so many out-edges that they are better kept with their
//! targets. `choose.rs` says when that is.

use lockstep_protocol::PartitionId;

use crate::Hubs;
use crate::bytes::{put_array, take_array};

#[derive(Clone, Debug, PartialEq)]
pub struct Cuts {
    /// The least id of each partition but the first. Equal neighbours leave a partition empty.
    starts: Vec<u64>,
    hubs: Hubs,
    /// Of each partition, as the sample suggests.
    edges: Vec<u64>,
    vertices: Vec<u64>,
    /// The span of `starts` is divided into cells of `1 << cell_shift` ids, and this counts the
    /// starts below each cell. Most cells hold none, so most ids need no search.
    starts_below: Vec<u32>,
    cell_shift: u32,
    origin: u64,
}

impl Cuts {
    pub(crate) fn new(starts: Vec<u64>, hubs: Hubs, edges: Vec<u64>, vertices: Vec<u64>) -> Cuts {
        let origin = starts.first().copied().unwrap_or(0);
        let span = starts.last().map_or(0, |last| last - origin);
        let cell_shift = (span / (32 * starts.len() as u64 + 2)).checked_ilog2().map_or(0, |bits| bits + 1);
        let starts_below = (0..(span >> cell_shift) + 2)
            .map(|cell| starts.partition_point(|start| (start - origin) >> cell_shift < cell) as u32)
            .collect();
        Cuts { starts, hubs, edges, vertices, starts_below, cell_shift, origin }
    }

    pub fn partitions(&self) -> usize {
        self.starts.len() + 1
    }

    /// About how many edges each partition has. Duplicates of one edge cannot be cut apart.
    pub fn edges(&self) -> &[u64] {
        &self.edges
    }

    /// About how many vertices each partition has.
    pub fn vertices(&self) -> &[u64] {
        &self.vertices
    }

    /// The least id that `partition` could hold, or `None` past the last partition.
    pub fn start_of(&self, partition: PartitionId) -> Option<u64> {
        partition.index().checked_sub(1).map_or(Some(0), |index| self.starts.get(index).copied())
    }

    #[inline]
    pub fn partition_of(&self, id: u64) -> PartitionId {
        let cell =
            ((id.saturating_sub(self.origin) >> self.cell_shift) as usize).min(self.starts_below.len() - 2);
        let (below, through) = (self.starts_below[cell], self.starts_below[cell + 1]);
        if below == through {
            return PartitionId(below);
        }
        PartitionId(
            below
                + self.starts[below as usize..through as usize].partition_point(|&start| start <= id) as u32,
        )
    }

    pub fn hubs(&self) -> &Hubs {
        &self.hubs
    }

    /// The numbers of the hubs that are vertices of `partition`.
    pub fn hubs_in(&self, partition: PartitionId) -> std::ops::Range<usize> {
        let first = self.hubs.ids().partition_point(|&hub| self.partition_of(hub) < partition);
        first..self.hubs.ids().partition_point(|&hub| self.partition_of(hub) <= partition)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        for array in [&self.starts[..], self.hubs.ids(), &self.edges, &self.vertices] {
            put_array(&mut out, array);
        }
        out
    }

    pub fn from_bytes(mut input: &[u8]) -> Option<Cuts> {
        let mut next = || take_array::<u64>(&mut input);
        let (starts, hubs, edges, vertices) = (next()?, next()?, next()?, next()?);
        let is_sound =
            starts.is_sorted() && hubs.is_sorted() && [edges.len(), vertices.len()] == [starts.len() + 1; 2];
        is_sound.then(|| Cuts::new(starts, Hubs::new(hubs), edges, vertices))
    }
}
