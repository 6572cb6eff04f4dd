//! A subgraph's edges by sender, with their targets as places in the subgraph's own arrays.

use std::ops::Range;

use lockstep_graph::{BLOCK_SENDERS, BlockView, Numbering, Packed, RowShape, Rows};

use crate::cache::scattered;
use crate::dense::rows::{RowMap, by_partition};
use crate::plan::shard::HUB;
use crate::weights::{EdgeWeights, WeightShape};
use crate::{PageBuffer, Plan, Result, Shard};

pub struct Adjacency {
    /// The range of the plan's shards that make up this subgraph.
    pub shards: Range<usize>,
    /// The first vertex of each of those, and the end of the last.
    firsts: Vec<u32>,
    /// Where the edges of each vertex start, then those of each of the graph's hubs, and where the last end.
    pub bounds: Vec<u32>,
    /// For each edge: a vertex, or the number of vertices plus a ghost.
    pub targets: Vec<u32>,
    /// For each edge, or none.
    pub weights: EdgeWeights,
    /// The ids outside the subgraph that its edges lead to, ascending.
    pub ghosts: Packed,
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
    pub fn new(plan: &Plan, shards: Range<usize>) -> Result<Adjacency> {
        let own = &plan.shards[shards.clone()];
        let mut firsts = vec![0; own.len() + 1];
        add_up(own.iter().map(|shard| shard.ids.len() as u32), &mut firsts);
        let hubs = own.iter().zip(&firsts).flat_map(|(shard, first)| {
            shard.hubs.iter().map(move |hub| OwnHub {
                vertex: first + hub.vertex,
                number: hub.number,
                degree: hub.degree,
            })
        });
        let mut hub_degrees = vec![0; plan.partitioning.hubs().ids().len()];
        for shard in own {
            let more = shard.partition.hub_degrees.iter();
            hub_degrees.iter_mut().zip(more).for_each(|(degree, more)| *degree += more as u32);
        }
        let (vertices, mut buffer) = (firsts[own.len()] as usize, PageBuffer::default());
        let mut bounds = scattered(0, vertices + hub_degrees.len() + 1);
        for (shard, &first) in own.iter().zip(&firsts) {
            let degrees = shard
                .read_send_indices(&mut buffer)?
                .iter()
                .map(|it| if it.degree == HUB { 0 } else { it.degree });
            add_up(degrees, &mut bounds[first as usize..]);
        }
        add_up(hub_degrees.into_iter(), &mut bounds[vertices..]);
        let edges = bounds[bounds.len() - 1] as usize;
        let shape =
            own.iter().map(|shard| shard.partition.weights).fold(WeightShape::default(), WeightShape::merge);
        let weights = EdgeWeights::new(shape, edges);
        let (hubs, targets, ghosts) = (hubs.collect(), scattered(0, edges), Packed::new(&[]));
        let mut adjacency = Adjacency { shards, firsts, bounds, targets, weights, ghosts, hubs };

        let mut memory = Default::default();
        let ghosts: Vec<Packed> = (0..own.len())
            .map(|nth| adjacency.add_own_edges(plan, nth, &mut memory))
            .collect::<Result<_>>()?;
        adjacency.join_ghosts(&ghosts);
        adjacency.add_hubs_edges(own)?;
        Ok(adjacency)
    }

    #[inline]
    pub fn vertices(&self) -> usize {
        self.firsts[self.firsts.len() - 1] as usize
    }

    /// Returns the subgraph's numbers for the vertices of one of the plan's shards.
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

    /// Returns those edges of a hub that lead to this subgraph.
    pub fn edges_of_hub(&self, number: u32) -> Range<usize> {
        self.edges_of(self.vertices() + number as usize)
    }

    pub fn hub_at(&self, vertex: usize) -> Option<&OwnHub> {
        self.hubs.binary_search_by_key(&(vertex as u32), |hub| hub.vertex).ok().map(|nth| &self.hubs[nth])
    }

    /// Returns the ghosts of the `nth` shard. Until they are joined, its edges count within these alone.
    fn add_own_edges(
        &mut self,
        plan: &Plan,
        nth: usize,
        (ids, numbering, [buffer, map_buffer]): &mut (Vec<u64>, Numbering, [PageBuffer; 2]),
    ) -> Result<Packed> {
        let shard = &plan.shards[self.shards.start + nth];
        let mut leaving = Vec::new();
        ids.clear();
        shard.partition.own.visit(buffer, |_, block| {
            let runs = by_partition(block, &plan.partitioning).filter(|&(target, _)| target != shard.id);
            let runs = Vec::from_iter(runs.map(|(_, rows)| rows));
            runs.iter().for_each(|rows| ids.extend(block.targets.slice(rows.range())));
            leaving.push(runs);
        })?;
        numbering.number(ids);

        let (mut places, mut ghosts, mut rest) = (Vec::new(), Vec::new(), &numbering.distinct[..]);
        while let Some(&first) = rest.first() {
            let partition = plan.partitioning.partition_of(first);
            let count = rest.partition_point(|&id| plan.partitioning.partition_of(id) == partition);
            let ids = rest.split_off(..count).expect("a part of the rest");
            if let Some(home) = plan.shard_index(partition).filter(|home| self.shards.contains(home)) {
                let (known, first, mut vertex) = (&plan.shards[home].ids, self.vertices_of(home).start, 0);
                places.extend(ids.iter().map(|&id| {
                    vertex = known.seek(vertex..known.len(), id) + 1;
                    (first + vertex - 1) as u32
                }));
            } else {
                places.extend((self.vertices() + ghosts.len()..).take(count).map(|place| place as u32));
                ghosts.extend_from_slice(ids);
            }
        }

        let mut cursors = vec![0; shard.send_index_places()];
        for (send_index, &bound) in
            shard.read_send_indices(buffer)?.iter().zip(&self.bounds[self.firsts[nth] as usize..])
        {
            cursors[send_index.place as usize] = bound;
        }
        let mut inner = RowMap::read(&shard.inner_rows, map_buffer)?.by_source().peekable();
        let mut numbers = &numbering.numbers[..];
        shard.partition.own.visit(buffer, |number, block| {
            let cursors = &mut cursors[number as usize * BLOCK_SENDERS..];
            if let Some((_, map)) = inner.next_if(|&(source, _)| source == number as usize) {
                self.add_mapped_rows(nth, block, map, cursors);
            }
            for &rows in &leaving[number as usize] {
                let numbers = numbers.split_off(..rows.range().len()).expect("a number for each row");
                self.add_rows(block, rows, numbers.iter().map(|&number| places[number as usize]), cursors);
            }
        })?;
        Ok(Packed::new(&ghosts))
    }

    /// `ghosts` are of each shard.
    fn join_ghosts(&mut self, ghosts: &[Packed]) {
        let (mut all, mut distinct) = (Vec::new(), 0);
        for (nth, more) in ghosts.iter().enumerate() {
            all.extend(more.iter());
            // Repeats are weeded out often enough to bound memory, and seldom enough to bound time.
            if all.len() > 2 * distinct || nth + 1 == ghosts.len() {
                all.sort();
                all.dedup();
                distinct = all.len();
            }
        }
        self.ghosts = Packed::new(&all);
        let vertices = self.vertices() as u32;
        for (own, bounds) in ghosts.iter().zip(self.firsts.windows(2)) {
            let mut ghost = 0;
            let place_of = |id| {
                ghost = self.ghosts.seek(ghost..distinct, id) + 1;
                vertices + ghost as u32 - 1
            };
            let places: Vec<u32> = own.iter().map(place_of).collect();
            let edges = self.bounds[bounds[0] as usize] as usize..self.bounds[bounds[1] as usize] as usize;
            for target in self.targets[edges].iter_mut().filter(|target| **target >= vertices) {
                *target = places[(*target - vertices) as usize];
            }
        }
    }

    fn add_hubs_edges(&mut self, own: &[Shard]) -> Result<()> {
        let (mut cursors, [buffer, map_buffer]) =
            (self.bounds[self.vertices()..].to_vec(), &mut <[PageBuffer; 2]>::default());
        for (nth, shard) in own.iter().enumerate() {
            for (number, map) in RowMap::read(&shard.hub_rows, map_buffer)?.by_source() {
                let block = shard.partition.from_hubs.pages[number].read(buffer)?;
                self.add_mapped_rows(nth, block, map, &mut cursors[number * BLOCK_SENDERS..]);
            }
        }
        Ok(())
    }

    /// The `map` has rows of the `block`, and its mirrors are the vertices of the `nth` shard.
    fn add_mapped_rows(&mut self, nth: usize, block: BlockView, map: RowMap, cursors: &mut [u32]) {
        for (span, vertices) in map.iter() {
            let first = self.firsts[nth] + span.first_mirror() as u32;
            self.add_rows(
                block,
                block.rows(span.rows()),
                vertices.iter().map(|&vertex| first + u32::from(vertex)),
                cursors,
            );
        }
    }

    /// `places` has one for each row. `cursors` are where the next edges of the block's senders go.
    fn add_rows(
        &mut self,
        block: BlockView,
        rows: Rows,
        places: impl Iterator<Item = u32>,
        cursors: &mut [u32],
    ) {
        let (targets, weights) = (&mut self.targets[..], &mut self.weights);
        let (senders, given_weights) = (block.senders(), block.weights);
        let mut add = |edges: Range<usize>, place| {
            for edge in edges {
                let cursor = &mut cursors[usize::from(senders[edge])];
                let at = std::mem::replace(cursor, *cursor + 1) as usize;
                targets[at] = place;
                if let Some(&weight) = given_weights.get(edge) {
                    weights.set(at, weight);
                }
            }
        };
        match block.shape(rows) {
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

/// Writes the sum after each of the `items` behind the first of the `sums`, from which they start.
fn add_up(items: impl Iterator<Item = u32>, sums: &mut [u32]) {
    items.enumerate().for_each(|(nth, item)| sums[nth + 1] = sums[nth] + item);
}
