//! Sorts edges by partition, and codes them for their way there.
//!
//! Rows in no order go to all partitions at once, and there may be tens of thousands of those. The more edges a
//! router gathers for each, the closer together their sources lie, and the fewer bits they take. It sorts in two
//! levels so as to stay in cache: an edge first joins the *group* of some neighbouring ranges of ids, and a full group
//! is then sorted by range and by holder.

use std::hint::select_unpredictable;
use std::ops::RangeInclusive;

use lockstep_protocol::PartitionId;

use super::coding::{Encoder, distance};
use crate::compact::ascending::Scale;
use crate::cut::ranges::Ranges;
use crate::prefetch::prefetch_at;
use crate::{Chunk, Hubs, Partitioning, SourceBounds};

/// The cache and the address translation keep up with writing to this many places in turn.
const MOST_GROUPS: usize = 256;
/// These bound the edges of all groups together. Each doubling saves one bit an edge.
const LEAST_WAITING_EDGES: usize = 1 << 16;
const MOST_WAITING_EDGES: usize = 1 << 23;
/// With the least, the head of a coded chunk takes a byte for each edge, and with the most it no longer matters.
const LEAST_EDGES_A_PARTITION: usize = 24;
const MOST_EDGES_A_PARTITION: usize = 512;
/// An edge that waits takes this much, with a weight and with its share of the working memory.
const EDGE_BYTES: usize = 26;

/// Where an edge belongs: with a partition's own edges and vertices, or with its edges from hubs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bin(pub u64);

impl Bin {
    pub fn new(partition: PartitionId, from_hubs: bool) -> Bin {
        Bin(u64::from(partition.0) * 2 + u64::from(from_hubs))
    }

    pub fn partition(self) -> PartitionId {
        PartitionId((self.0 / 2) as u32)
    }

    /// Which of its partition's two it is.
    pub fn side(self) -> usize {
        (self.0 % 2) as usize
    }
}

/// What a router calls with each bin's coded edges or vertices, and their number.
pub trait Emit<E>: FnMut(Bin, &[u8], usize) -> Result<(), E> {}

impl<E, F: FnMut(Bin, &[u8], usize) -> Result<(), E>> Emit<E> for F {}

pub struct Router<'a> {
    partitioning: &'a Partitioning,
    wanted: &'a [bool],
    /// A group has so many ranges, and room for so many edges. Its number is twice that of its coarse range, plus its side.
    group_ranges: usize,
    group_edges: usize,
    coarse_ranges: Ranges,
    /// The holder and other end of each edge, group after group. The pages of a group that is not used take no memory.
    waiting: Vec<[u64; 2]>,
    /// Laid out like `waiting`, once any edge has a weight.
    weights: Vec<f64>,
    filled: Vec<u32>,
    is_group_wanted: Vec<bool>,
    hub_numbers: Vec<u32>,
    sorter: Sorter,
    encoder: Encoder,
}

/// A group's edges in their new order, and working memory.
#[derive(Default)]
struct Sorter {
    /// There is one span for each range of ids.
    spans: Vec<Span>,
    holders: Vec<u64>,
    other_ends: Vec<u64>,
    weights: Vec<f64>,
    /// For each edge, first its range and then its bucket.
    buckets: Vec<u32>,
    cursors: Vec<u32>,
}

/// The number of one bin's edges, and the bounds of their holders.
#[derive(Clone, Copy)]
struct Span {
    edges: usize,
    least: u64,
    most: u64,
}

impl<'a> Router<'a> {
    /// Edges of partitions that are not `wanted` are dropped. The router takes about `heap_bytes`, brought within
    /// [`Self::heap_bytes`]. With only a few partitions, sorting one group takes up to 4 MiB more.
    pub fn new(partitioning: &'a Partitioning, wanted: &'a [bool], heap_bytes: usize) -> Router<'a> {
        let (sides, useful) =
            (1 + usize::from(!partitioning.hubs().ids().is_empty()), Router::heap_bytes(partitioning));
        let group_ranges = partitioning.partitions().div_ceil(MOST_GROUPS);
        let is_wanted = |group: &[PartitionId]| [group.iter().any(|partition| wanted[partition.index()]); 2];
        let is_group_wanted =
            Vec::from_iter(partitioning.in_id_order().chunks(group_ranges).flat_map(is_wanted));
        let (groups, edges) =
            (is_group_wanted.len(), heap_bytes.clamp(*useful.start(), *useful.end()) / EDGE_BYTES);
        // Odd, so that the groups' next places do not all compete for the same sets of the cache.
        let group_edges = (edges / (groups / 2 * sides)) | 1;
        Router {
            partitioning,
            wanted,
            group_ranges,
            group_edges,
            coarse_ranges: partitioning.bounds.coarser(group_ranges),
            waiting: vec![[0; 2]; groups * group_edges],
            weights: Vec::new(),
            filled: vec![0; groups],
            is_group_wanted,
            hub_numbers: Vec::new(),
            sorter: Sorter::default(),
            encoder: Encoder::default(),
        }
    }

    /// Returns the range from the least that a router takes to the most that is of use to it.
    pub fn heap_bytes(partitioning: &Partitioning) -> RangeInclusive<usize> {
        let bytes = |each: usize| {
            (partitioning.partitions() * each).clamp(LEAST_WAITING_EDGES, MOST_WAITING_EDGES) * EDGE_BYTES
        };
        bytes(LEAST_EDGES_A_PARTITION)..=bytes(MOST_EDGES_A_PARTITION)
    }

    /// Calls `emit` with whatever is ready.
    pub fn route<E>(&mut self, input: &Chunk, mut emit: impl Emit<E>) -> Result<(), E> {
        match SourceBounds::of(input).only_partition(self.partitioning) {
            Some(partition) if self.wanted[partition.index()] => {
                return emit(Bin::new(partition, false), self.encoder.chunk(input), input.len());
            }
            Some(_) => return Ok(()),
            None => self.distribute(input, &mut emit)?,
        }

        let mut vertices = input.vertices.clone();
        vertices.sort_unstable();
        vertices.dedup();
        for ids in
            vertices.chunk_by(|&a, &b| self.partitioning.partition_of(a) == self.partitioning.partition_of(b))
        {
            let partition = self.partitioning.partition_of(ids[0]);
            if self.wanted[partition.index()] {
                let listed = Chunk { vertices: ids.to_vec(), ..Chunk::default() };
                emit(Bin::new(partition, false), self.encoder.chunk(&listed), ids.len())?;
            }
        }
        Ok(())
    }

    /// Calls `emit` with the edges that still wait, from the group of the `first` partition on.
    pub fn finish<E>(mut self, first: PartitionId, mut emit: impl Emit<E>) -> Result<(), E> {
        let first = 2 * self.coarse_ranges.of(self.partitioning.start_of(first));
        (first..self.filled.len()).chain(0..first).try_for_each(|group| self.empty(group, &mut emit))
    }

    fn distribute<E>(&mut self, input: &Chunk, emit: &mut impl Emit<E>) -> Result<(), E> {
        if !input.weights.is_empty() && self.weights.is_empty() {
            self.weights = vec![0.0; self.waiting.len()];
        }
        self.partitioning.hubs().number(&input.sources, &mut self.hub_numbers);
        for (index, (&source, &target)) in input.sources.iter().zip(&input.targets).enumerate() {
            let hub = self.hub_numbers[index];
            let (holder, other_end) = select_unpredictable(
                hub == Hubs::NONE,
                (source, distance(source, target)),
                (target, hub.into()),
            );
            let group = 2 * self.coarse_ranges.of(holder) + usize::from(hub != Hubs::NONE);
            let filled = &mut self.filled[group];
            let place = group * self.group_edges + *filled as usize;
            // The processor's own prefetching cannot follow so many groups. This is two cache lines ahead.
            prefetch_at(&self.waiting, place + 8);
            self.waiting[place] = [holder, other_end];
            if let Some(&weight) = input.weights.get(index) {
                self.weights[place] = weight;
            }
            *filled += u32::from(self.is_group_wanted[group]);
            if *filled as usize == self.group_edges {
                self.empty(group, emit)?;
            }
        }
        Ok(())
    }

    fn empty<E>(&mut self, group: usize, emit: &mut impl Emit<E>) -> Result<(), E> {
        let (first, first_range, side) = (group * self.group_edges, group / 2 * self.group_ranges, group % 2);
        let places = first..first + std::mem::take(&mut self.filled[group]) as usize;
        let (edges, weights) = (&self.waiting[places.clone()], self.weights.get(places).unwrap_or_default());
        self.sorter.find_spans(edges, &self.partitioning.bounds, first_range, self.group_ranges);
        self.sorter.sort(edges, weights);
        let (Sorter { spans, holders, other_ends, weights, .. }, mut end) = (&self.sorter, 0);
        for (&partition, span) in self.partitioning.in_id_order()[first_range..].iter().zip(spans) {
            let places = end..end + span.edges;
            end = places.end;
            if span.edges > 0 && self.wanted[partition.index()] {
                let (holders, other_ends) = (&holders[places.clone()], &other_ends[places.clone()]);
                let weights = weights.get(places).unwrap_or_default();
                let coded = self.encoder.routed(side, (span.least, span.most), holders, other_ends, weights);
                emit(Bin::new(partition, side == 1), coded, span.edges)?;
            }
        }
        Ok(())
    }
}

impl Span {
    const EMPTY: Span = Span { edges: 0, least: u64::MAX, most: 0 };

    fn scale(&self) -> Scale {
        if self.edges == 0 { Scale::default() } else { Scale::new(self.edges, self.least, self.most) }
    }

    #[inline(always)]
    fn with(self, holder: u64) -> Span {
        Span { edges: self.edges + 1, least: self.least.min(holder), most: self.most.max(holder) }
    }
}

impl Sorter {
    /// The holders of the `edges` lie in `count` of the `ranges`, from the `first` on.
    fn find_spans(&mut self, edges: &[[u64; 2]], ranges: &Ranges, first: usize, count: usize) {
        self.spans.clear();
        self.spans.resize(count, Span::EMPTY);
        self.buckets.clear();
        self.buckets.resize(edges.len(), 0);
        if let [span] = &mut self.spans[..] {
            *span = edges.iter().fold(Span::EMPTY, |span, &[holder, _]| span.with(holder));
            return;
        }
        for (&[holder, _], range) in edges.iter().zip(&mut self.buckets) {
            *range = (ranges.of(holder) - first) as u32;
            self.spans[*range as usize] = self.spans[*range as usize].with(holder);
        }
    }

    /// One counting sort, by range and then by the high part of the holder, which is all the order that the coding needs.
    fn sort(&mut self, edges: &[[u64; 2]], weights: &[f64]) {
        let mut bucket_count = 0;
        let first_buckets = Vec::from_iter(self.spans.iter().map(|span| {
            let (first, scale) = (bucket_count, span.scale());
            bucket_count += scale.high(span.most) + 1;
            (first, scale)
        }));
        self.cursors.clear();
        self.cursors.resize(bucket_count, 0);
        let (cursors, mut start) = (&mut self.cursors[..], 0);
        for (&[holder, _], bucket) in edges.iter().zip(&mut self.buckets) {
            let (first, scale) = first_buckets[*bucket as usize];
            *bucket = (first + scale.high(holder)) as u32;
            cursors[*bucket as usize] += 1;
        }
        for cursor in &mut *cursors {
            start += std::mem::replace(cursor, start);
        }
        self.holders.resize(edges.len(), 0);
        self.other_ends.resize(edges.len(), 0);
        self.weights.resize(weights.len(), 0.0);
        let (holders, other_ends) = (&mut self.holders[..], &mut self.other_ends[..]);
        for (index, (&[holder, other_end], &bucket)) in edges.iter().zip(&self.buckets).enumerate() {
            let place = cursors[bucket as usize] as usize;
            cursors[bucket as usize] += 1;
            (holders[place], other_ends[place]) = (holder, other_end);
            if let Some(&weight) = weights.get(index) {
                self.weights[place] = weight;
            }
        }
    }
}
