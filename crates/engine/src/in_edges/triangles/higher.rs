//! Each vertex's higher neighbours in one array, and the loop that intersects their lists.
//!
//! An *entry* is a mirror times four, plus the edges that count between it and the list's owner, which are 1 or 2. A list ascends, and
//! ends with an entry that has its owner and no edges.

use lockstep_graph::{Numbering, Packed};
use lockstep_net::Mesh;
use lockstep_program::{TriangleCount, TriangleCredit};

use super::order::Order;
use crate::cache::prefetch_past;
use crate::counting_sort::Grouped;
use crate::in_edges::InEdgeIndex;
use crate::{Plan, Result, parallel_map};

const EDGE_BITS: u32 = 2;
const EDGES: u32 = (1 << EDGE_BITS) - 1;
/// A list is fetched this many lists early.
const AHEAD_LISTS: usize = 4;

pub(super) struct Higher {
    entries: Vec<u32>,
    /// For each shard, this has where each vertex's list starts, and where the last one ends.
    starts: Vec<Vec<u32>>,
    /// For each mirror, this has its entries that other neighbours follow.
    places: Grouped<u32>,
}

impl Higher {
    /// Also returns each shard's counts, which have the neighbours but no credit yet.
    pub fn list(
        mesh: &Mesh,
        plan: &Plan,
        index: &InEdgeIndex,
        order: &Order,
        credit: TriangleCredit,
    ) -> Result<(Higher, Vec<Vec<TriangleCount>>)> {
        let most_edges = if credit == TriangleCredit::OppositeEdges { 2 } else { 1 };
        let shards = plan.shards.iter().zip(&index.shards);
        let by_shard =
            parallel_map(shards, |(ids, numbering): &mut (Vec<u64>, Numbering), (shard, lists)| {
                mesh.interrupt().check()?;
                lists.number_ends(shard, ids, numbering)?;
                // Every end has a mirror.
                let mirrors = Vec::from_iter(order.mirrors_of(&numbering.distinct));
                let (ends, vertices) = numbering.numbers.split_at(lists.listed_edges());
                let (mut entries, mut starts, mut counts) =
                    (Vec::new(), vec![0], Vec::with_capacity(vertices.len()));
                // This has the last vertex that had each end, times four, plus a bit for each direction in which it did.
                let (mut seen, mut neighbours) = (vec![0u64; mirrors.len()], Vec::new());
                for (vertex, &own) in vertices.iter().enumerate() {
                    let stamp = (vertex as u64 + 1) << 2;
                    seen[own as usize] = stamp;
                    neighbours.clear();
                    for (list, direction) in lists.lists_of(vertex).into_iter().zip([1, 2]) {
                        for &end in &ends[list] {
                            let seen = &mut seen[end as usize];
                            if *seen < stamp {
                                neighbours.push(end as usize);
                            }
                            *seen = stamp.max(*seen) | direction;
                        }
                    }
                    let (start, own) = (entries.len(), mirrors[own as usize]);
                    let entry = |&end: &usize| {
                        mirrors[end] << EDGE_BITS | (seen[end] & 3).count_ones().min(most_edges)
                    };
                    entries.extend(neighbours.iter().filter(|&&end| mirrors[end] > own).map(entry));
                    entries[start..].sort_unstable();
                    entries.push(own << EDGE_BITS);
                    starts.push(entries.len() as u32);
                    counts.push(TriangleCount { neighbours: neighbours.len() as u64, credit: 0 });
                }
                entries.shrink_to_fit();
                Ok(((entries, starts), counts))
            })?;
        let (lists, counts): (Vec<_>, _) = by_shard.into_iter().unzip();
        let mut entries = Vec::with_capacity(lists.iter().map(|(entries, _)| entries.len()).sum());
        let append = |(more, mut starts): (Vec<u32>, Vec<u32>)| {
            starts.iter_mut().for_each(|start| *start += entries.len() as u32);
            entries.extend(more);
            starts
        };
        let starts = lists.into_iter().map(append).collect();
        let followed = entries.windows(2).zip(0..).filter(|(two, _)| two.iter().all(|it| it & EDGES > 0));
        let places = Grouped::new(followed.map(|(two, place)| (two[0] >> EDGE_BITS, place)), order.len());
        Ok((Higher { entries, starts, places }, counts))
    }

    /// Returns whether a mirror could be the middle corner of a triangle whose lowest is this member's.
    pub fn is_middle(&self, mirror: usize) -> bool {
        !self.places.range(mirror).is_empty()
    }

    pub fn length(&self, shard: usize, vertex: u32) -> u32 {
        self.of(shard, vertex).len() as u32
    }

    fn of(&self, shard: usize, vertex: u32) -> &[u32] {
        let [start, end] = [vertex, vertex + 1].map(|vertex| self.starts[shard][vertex as usize] as usize);
        &self.entries[start..end - 1]
    }

    /// Appends the ids of a vertex's higher neighbours with one edge, and then of those with two. `ids` is working memory.
    pub fn put(&self, (shard, vertex): (usize, u32), order: &Order, ids: &mut Vec<u64>, out: &mut Vec<u8>) {
        for edges in [1, 2] {
            let entries = self.of(shard, vertex).iter().filter(|&entry| entry & EDGES == edges);
            ids.clear();
            ids.extend(entries.map(|entry| order.id((entry >> EDGE_BITS) as usize)));
            Packed::put_ids(ids, out);
        }
    }
}

/// One thread's credits.
pub(super) struct Accounts {
    /// For each mirror this has its credit times four, plus its edges to the present middle if it is higher.
    cells: Vec<u64>,
    /// These are the present middle's higher neighbours.
    ids: Vec<u64>,
    marked: Vec<u32>,
}

impl Accounts {
    pub fn new(mirrors: usize) -> Accounts {
        Accounts { cells: vec![0; mirrors], ids: Vec::new(), marked: Vec::new() }
    }

    /// Takes the list of a `middle` off the `input`, and credits each corner of its triangles with the edges of the opposite side.
    pub fn find_at(&mut self, middle: u32, input: &mut &[u8], order: &Order, higher: &Higher) -> Option<()> {
        let (cells, edge_bits) = (&mut self.cells[..], u64::from(EDGES));
        for edges in [1, 2] {
            self.ids.clear();
            Packed::take_ids(input, &mut self.ids)?;
            for mirror in order.mirrors_of(&self.ids) {
                cells[mirror as usize] |= edges;
                self.marked.push(mirror);
            }
        }
        let (places, mut middles_credit) = (&higher.places, 0);
        for nth in places.range(middle as usize) {
            if let Some(&later) = places.items.get(nth + AHEAD_LISTS) {
                prefetch_past(&higher.entries[later as usize], 0);
            }
            let (first, rest) = higher.entries[places.items[nth] as usize..].split_first()?;
            let (highests_credit, mut lowests_credit) = (u64::from(first & EDGES) << EDGE_BITS, 0);
            for entry in rest {
                let (cell, edges) = (&mut cells[(entry >> EDGE_BITS) as usize], u64::from(entry & EDGES));
                if edges == 0 {
                    *cell += lowests_credit << EDGE_BITS;
                    break;
                }
                // Which neighbours are shared follows no pattern, so this has no branch.
                let if_shared = u64::from(*cell & edge_bits > 0).wrapping_neg();
                lowests_credit += *cell & edge_bits;
                middles_credit += edges & if_shared;
                *cell += highests_credit & if_shared;
            }
        }
        cells[middle as usize] += middles_credit << EDGE_BITS;
        self.marked.drain(..).for_each(|mirror| cells[mirror as usize] &= !edge_bits);
        Some(())
    }

    /// Returns each mirror's credit in `all`, or nothing if there are none.
    pub fn add_up(all: Vec<Accounts>) -> Vec<u64> {
        let add = |mut sums: Vec<u64>, more: Vec<u64>| {
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
            sums
        };
        let mut sums = all.into_iter().map(|it| it.cells).reduce(add).unwrap_or_default();
        sums.iter_mut().for_each(|sum| *sum >>= EDGE_BITS);
        sums
    }
}
