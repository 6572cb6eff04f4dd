//! A partition in its place: with its vertices, and with the slots that lead to them.

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_graph::{Cuts, Numbering, Packed, Partition};
use lockstep_protocol::PartitionId;

use crate::bits;
use crate::slots::inflow::{Inflows, SlotLists};
use crate::slots::rows::{Piece, RowMap};

pub struct Shard {
    pub id: PartitionId,
    pub partition: Arc<Partition>,
    /// The partition's, counted once.
    pub(crate) block_edges: u64,
    pub(crate) hub_edges: u64,
    /// The vertices, ascending. Within the shard a vertex is known by its index here.
    pub ids: Arc<Packed>,
    /// For each vertex.
    pub(crate) outlets: Vec<Outlet>,
    /// Those among the vertices, ascending.
    pub(crate) hubs: Vec<Hub>,
    /// From the members that have edges to this shard, or from their relays.
    pub(crate) inflows: Inflows,
    /// The vertices of all inflows together.
    pub(crate) reached: Vec<u64>,
    /// In a plan without slots: the rows whose targets are in this shard, each with that vertex.
    pub(crate) inner_rows: RowMap,
    /// The rows of the edges from hubs, whose slots are the vertices themselves.
    pub(crate) hub_rows: RowMap,
    pub(crate) reached_by_hubs: Vec<u64>,
}

/// Where a vertex leaves its message to all neighbours. Senders have their own numbers, hubs follow,
/// and all vertices without edges share one last place that nobody reads, which saves a branch.
#[derive(Clone, Copy)]
pub(crate) struct Outlet {
    pub place: u32,
    /// [`HUB`] for a hub, whose degree may not fit.
    pub degree: u32,
}

pub(crate) const HUB: u32 = u32::MAX;

pub(crate) struct Hub {
    pub number: u32,
    pub vertex: u32,
    pub degree: u64,
}

impl Shard {
    /// The vertices are all the ids in this range that anything names: the partition itself, its
    /// `inner` rows, or the `slots` of any member. `ids` and `numbering` are working memory.
    pub(crate) fn new(
        id: PartitionId,
        partition: Arc<Partition>,
        inner: Vec<Piece>,
        mut slots: SlotLists,
        (cuts, hub_degrees): (&Cuts, &[u64]),
        (ids, numbering): &mut (Vec<u64>, Numbering),
    ) -> Shard {
        slots.sort_by_key(|&(from, _)| from);
        let hub_numbers = cuts.hubs_in(id);
        ids.clear();
        ids.extend(partition.senders.iter());
        ids.extend(&cuts.hubs().ids()[hub_numbers.clone()]);
        partition.hub_blocks.iter().for_each(|block| ids.extend(block.targets.iter()));
        slots.iter().for_each(|(_, targets)| targets.append_to(ids));
        let inner_start = ids.len();
        inner.iter().for_each(|piece| ids.extend(piece.targets(&partition.blocks)));
        let inner_count = ids.len() - inner_start;
        ids.extend(partition.listed.iter());
        numbering.number(ids);

        let mut numbers = &numbering.numbers[..];
        let mut next = |count: usize| numbers.split_off(..count).expect("a number for each id");
        let (senders, hub_vertices) = (next(partition.senders.len()), next(hub_numbers.len()));
        let hub_targets = next(partition.hub_rows() as usize);
        let slot_vertices = next(slots.iter().map(|(_, targets)| targets.len()).sum());
        let inflows = Inflows::new(&slots, slot_vertices);
        let inner_rows = RowMap::new(inner, next(inner_count));

        let outlets = outlets(numbering.distinct.len(), senders, &partition.degrees, hub_vertices);
        let hub = |(number, &vertex): (usize, &u32)| Hub {
            number: number as u32,
            vertex,
            degree: hub_degrees[number],
        };
        let hubs = hub_numbers.zip(hub_vertices).map(hub).collect();

        let (mut reached, mut reached_by_hubs) = (bits::none(outlets.len()), bits::none(outlets.len()));
        slot_vertices.iter().for_each(|&vertex| bits::insert(&mut reached, vertex as usize));
        hub_targets.iter().for_each(|&vertex| bits::insert(&mut reached_by_hubs, vertex as usize));
        let pieces = (0..)
            .zip(&partition.hub_blocks)
            .flat_map(|(block, edges)| edges.classes().map(move |rows| Piece { shard: 0, block, rows }));
        let hub_rows = RowMap::new(pieces, hub_targets);
        Shard {
            id,
            block_edges: partition.block_edges(),
            hub_edges: partition.hub_edges(),
            partition,
            ids: Arc::new(Packed::new(&numbering.distinct)),
            outlets,
            hubs,
            inflows,
            reached,
            inner_rows,
            hub_rows,
            reached_by_hubs,
        }
    }

    /// Returns a shard that can hold results, but not send or receive.
    pub(crate) fn of_vertices(id: PartitionId, partition: Arc<Partition>, ids: Arc<Packed>) -> Shard {
        Shard {
            id,
            block_edges: partition.block_edges(),
            hub_edges: partition.hub_edges(),
            partition,
            ids,
            outlets: Vec::new(),
            hubs: Vec::new(),
            inflows: Inflows::default(),
            reached: Vec::new(),
            inner_rows: RowMap::new([], &[]),
            hub_rows: RowMap::new([], &[]),
            reached_by_hubs: Vec::new(),
        }
    }

    /// What programs and their output call each vertex: its id, unless the graph is renumbered.
    #[inline]
    pub fn names(&self) -> &Packed {
        self.partition.names.as_ref().map_or(&*self.ids, |names| &names.by_vertex)
    }

    /// Removes from `names` those that its vertices have.
    pub(crate) fn strike_off(&self, names: &mut BTreeSet<u64>) {
        if self.partition.names.is_none() {
            return names.retain(|&id| self.ids.find(0, id).is_none());
        }
        let Some((&least, &most)) = names.first().zip(names.last()) else { return };
        for name in self.names().iter().filter(|name| name.wrapping_sub(least) <= most - least) {
            names.remove(&name);
        }
    }

    pub(crate) fn outlet_places(&self) -> usize {
        self.partition.senders.len() + self.hubs.len() + 1
    }

    #[inline]
    pub(crate) fn out_degree(&self, vertex: usize) -> u64 {
        match self.outlets[vertex] {
            outlet @ Outlet { degree: HUB, .. } => self.hub_at(outlet).degree,
            Outlet { degree, .. } => degree.into(),
        }
    }

    /// For an outlet whose degree is [`HUB`].
    #[inline]
    pub(crate) fn hub_at(&self, outlet: Outlet) -> &Hub {
        &self.hubs[outlet.place as usize - self.partition.senders.len()]
    }
}

/// For each of so many `vertices`. `senders` and `hubs` are vertices, in the order of their places.
fn outlets(vertices: usize, senders: &[u32], degrees: &[u32], hubs: &[u32]) -> Vec<Outlet> {
    let nowhere = Outlet { place: (senders.len() + hubs.len()) as u32, degree: 0 };
    let mut outlets = vec![nowhere; vertices];
    let with_degrees = senders.iter().zip(degrees).chain(hubs.iter().zip(std::iter::repeat(&HUB)));
    for (place, (&vertex, &degree)) in (0..).zip(with_degrees) {
        outlets[vertex as usize] = Outlet { place, degree };
    }
    outlets
}
