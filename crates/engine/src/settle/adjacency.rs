//! A district's edges by sender, with their targets as places in the district's own arrays.

use std::ops::Range;

use lockstep_graph::{BLOCK_SENDERS, Block, Numbering, Packed, RowShape};

use crate::cache::scattered;
use crate::plan::shard::HUB;
use crate::slots::rows::{Piece, RowMap};
use crate::{Plan, Shard};

pub struct Adjacency {
    /// Of the plan's.
    pub shards: Range<usize>,
    /// The first vertex of each of those, and the end of the last.
    firsts: Vec<u32>,
    /// Where the edges of each vertex start, then those of each of the graph's hubs, and where the last end.
    pub bounds: Vec<u32>,
    /// For each edge: a vertex, or the number of vertices plus an exit.
    pub targets: Vec<u32>,
    /// For each edge, or none.
    pub weights: Vec<f64>,
    /// The ids outside the district that its edges lead to, ascending.
    pub exits: Packed,
    /// Those among the vertices, ascending.
    hubs: Vec<OwnHub>,
}

pub struct OwnHub {
    vertex: u32,
    pub number: u32,
    pub degree: u64,
}

impl Adjacency {
    /// The `shards` have fewer than 2^32 edges and vertices together.
    pub fn new(plan: &Plan, shards: Range<usize>) -> Adjacency {
        let own = &plan.shards[shards.clone()];
        let firsts = running_sums(own.len(), own.iter().map(|shard| shard.ids.len() as u32));
        let hubs = own.iter().zip(&firsts).flat_map(|(shard, first)| {
            shard.hubs.iter().map(move |hub| OwnHub {
                vertex: first + hub.vertex,
                number: hub.number,
                degree: hub.degree,
            })
        });
        let mut hub_degrees = vec![0; plan.cuts.hubs().ids().len()];
        for shard in own {
            let more = shard.partition.hub_degrees.iter();
            hub_degrees.iter_mut().zip(more).for_each(|(degree, more)| *degree += more as u32);
        }
        let degrees = own.iter().flat_map(|shard| &shard.outlets).map(|outlet| match outlet.degree {
            HUB => 0,
            degree => degree,
        });
        let bounds = running_sums(firsts[own.len()] as usize + hub_degrees.len(), degrees.chain(hub_degrees));
        let edges = *bounds.last().expect("sums start with 0") as usize;
        let mut blocks = own.iter().flat_map(|it| it.partition.blocks.iter().chain(&it.partition.hub_blocks));
        let weights = scattered(0.0, if blocks.any(|block| !block.weights.is_empty()) { edges } else { 0 });
        let (hubs, targets, exits) = (hubs.collect(), scattered(0, edges), Packed::new(&[]));
        let mut adjacency = Adjacency { shards, firsts, bounds, targets, weights, exits, hubs };

        let mut memory = Default::default();
        let exits: Vec<Packed> =
            (0..own.len()).map(|nth| adjacency.add_own_edges(plan, nth, &mut memory)).collect();
        adjacency.join_exits(&exits);
        adjacency.add_hubs_edges(own);
        adjacency
    }

    #[inline]
    pub fn vertices(&self) -> usize {
        self.firsts[self.firsts.len() - 1] as usize
    }

    /// Of one of the plan's shards.
    pub fn vertices_of(&self, shard: usize) -> Range<usize> {
        let nth = shard - self.shards.start;
        self.firsts[nth] as usize..self.firsts[nth + 1] as usize
    }

    /// The plan's shard that has `vertex`, and its index there.
    pub fn home_of(&self, vertex: usize) -> (usize, usize) {
        let nth = self.firsts.partition_point(|&first| first as usize <= vertex) - 1;
        (self.shards.start + nth, vertex - self.firsts[nth] as usize)
    }

    /// A hub has none: its edges lie with their targets.
    #[inline]
    pub fn edges_of(&self, vertex: usize) -> Range<usize> {
        self.bounds[vertex] as usize..self.bounds[vertex + 1] as usize
    }

    /// Those that lead to this district.
    pub fn edges_of_hub(&self, number: u32) -> Range<usize> {
        self.edges_of(self.vertices() + number as usize)
    }

    pub fn hub_at(&self, vertex: usize) -> Option<&OwnHub> {
        self.hubs.binary_search_by_key(&(vertex as u32), |hub| hub.vertex).ok().map(|nth| &self.hubs[nth])
    }

    /// Gives the exits of the `nth` shard. Until they are joined, its edges count within these alone.
    fn add_own_edges(
        &mut self,
        plan: &Plan,
        nth: usize,
        (ids, numbering): &mut (Vec<u64>, Numbering),
    ) -> Packed {
        let shard = &plan.shards[self.shards.start + nth];
        let [_, leaving] = Piece::inner_and_leaving(0, shard.id, &shard.partition, &plan.cuts);
        ids.clear();
        leaving.iter().for_each(|piece| ids.extend(piece.targets(&shard.partition.blocks)));
        numbering.number(ids);

        let (mut places, mut exits, mut rest) = (Vec::new(), Vec::new(), &numbering.distinct[..]);
        while let Some(&first) = rest.first() {
            let partition = plan.cuts.partition_of(first);
            let count = rest.partition_point(|&id| plan.cuts.partition_of(id) == partition);
            let ids = rest.split_off(..count).expect("a part of the rest");
            if let Some(home) = plan.shard_index(partition).filter(|home| self.shards.contains(home)) {
                let (known, first, mut vertex) = (&plan.shards[home].ids, self.vertices_of(home).start, 0);
                places.extend(ids.iter().map(|&id| {
                    vertex = known.seek(vertex..known.len(), id) + 1;
                    (first + vertex - 1) as u32
                }));
            } else {
                places.extend((self.vertices() + exits.len()..).take(count).map(|place| place as u32));
                exits.extend_from_slice(ids);
            }
        }

        let mut cursors = vec![0; shard.outlet_places()];
        for (outlet, &bound) in shard.outlets.iter().zip(&self.bounds[self.firsts[nth] as usize..]) {
            cursors[outlet.place as usize] = bound;
        }
        let (blocks, mut numbers) = (&shard.partition.blocks, &numbering.numbers[..]);
        self.add_mapped_rows(nth, blocks, &shard.inner_rows, &mut cursors);
        for piece in &leaving {
            let numbers = numbers.split_off(..piece.rows.range().len()).expect("a number for each row");
            self.add_rows(blocks, piece, numbers.iter().map(|&number| places[number as usize]), &mut cursors);
        }
        Packed::new(&exits)
    }

    /// `exits` are of each shard.
    fn join_exits(&mut self, exits: &[Packed]) {
        let (mut all, mut distinct) = (Vec::new(), 0);
        for (nth, more) in exits.iter().enumerate() {
            all.extend(more.iter());
            // Repeats are weeded out often enough to bound memory, and seldom enough to bound time.
            if all.len() > 2 * distinct || nth + 1 == exits.len() {
                all.sort();
                all.dedup();
                distinct = all.len();
            }
        }
        self.exits = Packed::new(&all);
        let vertices = self.vertices() as u32;
        for (own, bounds) in exits.iter().zip(self.firsts.windows(2)) {
            let mut exit = 0;
            let place_of = |id| {
                exit = self.exits.seek(exit..distinct, id) + 1;
                vertices + exit as u32 - 1
            };
            let places: Vec<u32> = own.iter().map(place_of).collect();
            let edges = self.bounds[bounds[0] as usize] as usize..self.bounds[bounds[1] as usize] as usize;
            for target in self.targets[edges].iter_mut().filter(|target| **target >= vertices) {
                *target = places[(*target - vertices) as usize];
            }
        }
    }

    fn add_hubs_edges(&mut self, own: &[Shard]) {
        let mut cursors = self.bounds[self.vertices()..].to_vec();
        for (nth, shard) in own.iter().enumerate() {
            self.add_mapped_rows(nth, &shard.partition.hub_blocks, &shard.hub_rows, &mut cursors);
        }
    }

    /// For `rows` whose slots are the vertices of the `nth` shard.
    fn add_mapped_rows(&mut self, nth: usize, blocks: &[Block], rows: &RowMap, cursors: &mut [u32]) {
        for (piece, first_vertex, vertices) in rows.iter() {
            let first = self.firsts[nth] + first_vertex;
            self.add_rows(blocks, piece, vertices.iter().map(|&vertex| first + u32::from(vertex)), cursors);
        }
    }

    /// `places` has one for each row. `cursors` are where the next edges of all the blocks' senders go.
    fn add_rows(
        &mut self,
        blocks: &[Block],
        piece: &Piece,
        places: impl Iterator<Item = u32>,
        cursors: &mut [u32],
    ) {
        let (block, cursors) =
            (&blocks[piece.block as usize], &mut cursors[piece.block as usize * BLOCK_SENDERS..]);
        let (targets, weights) = (&mut self.targets[..], &mut self.weights[..]);
        let (senders, given_weights) = (block.senders(), &block.weights[..]);
        let mut add = |edges: Range<usize>, place| {
            for edge in edges {
                let cursor = &mut cursors[usize::from(senders[edge])];
                let at = std::mem::replace(cursor, *cursor + 1) as usize;
                targets[at] = place;
                if let Some(&weight) = given_weights.get(edge) {
                    weights[at] = weight;
                }
            }
        };
        match block.shape(piece.rows) {
            RowShape::Short { edges, length } => places.enumerate().for_each(|(row, place)| {
                add(edges.start + row * length..edges.start + (row + 1) * length, place)
            }),
            RowShape::Long { bounds } => bounds
                .windows(2)
                .zip(places)
                .for_each(|(ends, place)| add(ends[0] as usize..ends[1] as usize, place)),
        }
    }
}

/// 0, and the sum after each of `count` items.
fn running_sums(count: usize, items: impl Iterator<Item = u32>) -> Vec<u32> {
    let (mut sums, mut nth) = (scattered(0, count + 1), 0);
    items.for_each(|item| {
        sums[nth + 1] = sums[nth] + item;
        nth += 1;
    });
    sums
}
