//! Which partition holds which vertex, and which edge.
//!
//! Partitions are ranges of ids, which keeps whatever locality the ids have. An edge lies with its
//! source, unless that is a hub: a vertex whose out-edges alone would unbalance a partition. Those
//! lie with their targets.

use lockstep_protocol::PartitionId;

use crate::Sample;
use crate::bytes::{put_array, take_array};

/// What a vertex costs in a superstep, in edges.
const VERTEX_COST: u64 = 4;
/// With fewer sampled out-edges than this, a vertex may only look like a hub.
const LEAST_HUB_SAMPLES: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub struct Cuts {
    /// The least id of each partition but the first. Equal neighbours leave a partition empty.
    starts: Vec<u64>,
    /// Ascending. A hub's number is its index here.
    hubs: Vec<u64>,
    /// The span of `starts` is divided into cells of `1 << cell_shift` ids, and this counts the
    /// starts below each cell. Most cells hold none, so most ids need no search.
    starts_below: Vec<u32>,
    cell_shift: u32,
    origin: u64,
}

impl Cuts {
    /// Cuts so that all partitions cost about the same.
    pub fn choose(sample: &Sample, partitions: u32, split_hubs: bool) -> Cuts {
        let mut sources: Vec<u64> = sample.edges.iter().map(|&(source, _)| source).collect();
        sources.sort_unstable();
        let hub_samples = (sources.len() / (2 * partitions as usize)).max(LEAST_HUB_SAMPLES);
        let is_hub = |edges: &&[u64]| split_hubs && edges.len() >= hub_samples;
        let hubs: Vec<u64> = sources.chunk_by(u64::eq).filter(is_hub).map(|edges| edges[0]).collect();

        let holder = |&(source, target): &(u64, u64)| {
            if hubs.binary_search(&source).is_ok() { target } else { source }
        };
        let mut costs: Vec<(u64, u64)> = sample.edges.iter().map(|edge| (holder(edge), 1)).collect();
        costs.extend(sample.vertices.iter().map(|&id| (id, VERTEX_COST)));
        costs.sort_unstable();

        let total: u64 = costs.iter().map(|&(_, cost)| cost).sum();
        let (mut starts, mut before) = (Vec::new(), 0);
        for vertex in costs.chunk_by(|a, b| a.0 == b.0) {
            let cost: u64 = vertex.iter().map(|&(_, cost)| cost).sum();
            // A vertex joins the partition in which the middle of its cost falls.
            starts.resize(((before + cost / 2) * u64::from(partitions) / total) as usize, vertex[0].0);
            before += cost;
        }
        starts.resize(partitions as usize - 1, costs.last().map_or(0, |&(id, _)| id.saturating_add(1)));
        Cuts::new(starts, hubs)
    }

    fn new(starts: Vec<u64>, hubs: Vec<u64>) -> Cuts {
        let origin = starts.first().copied().unwrap_or(0);
        let span = starts.last().map_or(0, |last| last - origin);
        let cell_shift = (span / (32 * starts.len() as u64 + 2)).checked_ilog2().map_or(0, |bits| bits + 1);
        let starts_below = (0..(span >> cell_shift) + 2)
            .map(|cell| starts.partition_point(|start| (start - origin) >> cell_shift < cell) as u32)
            .collect();
        Cuts { starts, hubs, starts_below, cell_shift, origin }
    }

    pub fn partitions(&self) -> usize {
        self.starts.len() + 1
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

    pub fn hubs(&self) -> &[u64] {
        &self.hubs
    }

    #[inline]
    pub fn hub_number(&self, id: u64) -> Option<u32> {
        self.hubs.binary_search(&id).ok().map(|number| number as u32)
    }

    /// The numbers of the hubs that are vertices of `partition`.
    pub fn hubs_in(&self, partition: PartitionId) -> std::ops::Range<usize> {
        let first = self.hubs.partition_point(|&hub| self.partition_of(hub) < partition);
        first..self.hubs.partition_point(|&hub| self.partition_of(hub) <= partition)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_array(&mut out, &self.starts);
        put_array(&mut out, &self.hubs);
        out
    }

    pub fn from_bytes(mut input: &[u8]) -> Option<Cuts> {
        let (starts, hubs) = (take_array(&mut input)?, take_array(&mut input)?);
        (starts.is_sorted() && hubs.is_sorted()).then(|| Cuts::new(starts, hubs))
    }
}
