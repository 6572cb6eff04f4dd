//! A partition in its place: with its vertices, and with the mirrors that lead to them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use lockstep_graph::{Numbering, Packed, Partitioning};
use lockstep_protocol::PartitionId;

use crate::dense::lane::mask_from;
use crate::dense::receive_map::{MirrorLists, ReceiveMaps};
use crate::dense::rows::{Piece, RowMap, by_partition};
use crate::frames::Lane;
use crate::spill::send_index_codec::SendIndexCodec;
use crate::{Page, PageBuffer, PageKind, PagedPartition, Pager, Result};

pub struct Shard {
    pub id: PartitionId,
    pub partition: Arc<PagedPartition>,
    /// The vertices, ascending. Within the shard a vertex is known by its index here.
    pub ids: Arc<Packed>,
    /// The graph has this many edges in the partition, even if the shard does not hold them.
    pub(super) edges: u64,
    /// This holds a [`SendIndex`] for each vertex.
    pub(crate) send_indices: Page,
    /// Those among the vertices, ascending.
    pub(crate) hubs: Vec<Hub>,
    /// From the members that have edges to this shard, or from their relays.
    pub(crate) receive_maps: ReceiveMaps,
    /// The vertices of all receive maps together.
    pub(crate) reached: Vec<u64>,
    /// In a plan without mirrors, this holds a [`RowMap`] of the rows whose targets are in this shard, each with that vertex.
    pub(crate) inner_rows: Page,
    pub(crate) inner_row_count: u64,
    /// This holds a [`RowMap`] of the edges from hubs, whose mirrors are the vertices themselves.
    pub(crate) hub_rows: Page,
    pub(crate) reached_by_hubs: Vec<u64>,
    /// This is there if the plan has set sinks apart. Then `receive_maps` and `reached` are only the main lane's.
    pub(crate) sinks: Option<Sinks>,
}

/// What a shard needs in order to lump its sinks, and its messages to all sinks.
pub(crate) struct Sinks {
    /// This has a bit for each of the shard's vertices.
    pub vertices: Vec<u64>,
    /// These are the receive maps of [`Lane::Sinks`].
    pub receive_maps: ReceiveMaps,
    /// These are the vertices of those receive maps.
    pub reached: Vec<u64>,
    pub degrees: SinkDegrees,
    /// This sink receives the shard's lumped message. It is the shard's own if the shard has any.
    pub addressee: u64,
    /// This is the addressee of every shard without sinks. It is the same in all plans of a graph, since a replay sends lumps again.
    pub any_sink: u64,
}

/// How many edges lead from each of a shard's senders to sinks.
pub(crate) struct SinkDegrees {
    /// This holds a byte for each sender, which is 0 for those that are in `large`.
    pub small: Page,
    /// These are the senders whose count needs more than a byte, each with that count.
    pub large: Vec<(u32, u32)>,
    pub sum: u64,
}

/// Where a vertex leaves its message to all neighbours. Senders have their own numbers, hubs follow,
/// and all vertices without edges share one last place that nobody reads, which saves a branch.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct SendIndex {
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

/// What all of a plan's shards are made from.
pub(super) struct Finding<'a> {
    pub partitioning: &'a Partitioning,
    pub hub_degrees: &'a [u64],
    pub pager: &'a Arc<Pager>,
    /// Otherwise a shard's inner rows are in no list of mirrors, and the other lists only name vertices.
    pub by_mirror: bool,
}

impl Shard {
    /// The vertices are all the ids in this range that anything names: the partition itself, its
    /// inner rows, or the `mirrors` of any member. The last argument is working memory.
    pub(super) fn new(
        id: PartitionId,
        partition: Arc<PagedPartition>,
        mirrors: MirrorLists,
        &Finding { partitioning, hub_degrees, pager, by_mirror }: &Finding,
        (ids, numbering, [table_buffer, buffer]): &mut (Vec<u64>, Numbering, [PageBuffer; 2]),
    ) -> Result<Shard> {
        let (hub_numbers, table) = (partitioning.hubs_in(id), partition.read_table(table_buffer)?);
        let (mut hub_pieces, mut inner_pieces) = (Vec::new(), Vec::new());
        ids.clear();
        ids.extend(table.senders.iter());
        ids.extend(&partitioning.hubs().ids()[hub_numbers.clone()]);
        partition.from_hubs.visit(buffer, |source, block| {
            ids.extend(block.targets.iter());
            hub_pieces.extend(block.classes().map(|rows| Piece { source, rows: rows.range() }));
        })?;
        mirrors.append_to(ids, buffer)?;
        if !by_mirror {
            partition.own.visit(buffer, |source, block| {
                for (_, rows) in by_partition(block, partitioning).filter(|&(target, _)| target == id) {
                    ids.extend(block.targets.slice(rows.range()));
                    inner_pieces.push(Piece { source, rows: rows.range() });
                }
            })?;
        }
        ids.extend(table.listed.iter());
        numbering.number(ids);

        let mut numbers = &numbering.numbers[..];
        let mut next = |count: usize| numbers.split_off(..count).expect("a number for each id");
        let (senders, hub_vertices) = (next(table.senders.len()), next(hub_numbers.len()));
        let (hub_targets, mirror_vertices) = (next(partition.hub_rows() as usize), next(mirrors.ids()));
        let inner_targets = next(inner_pieces.iter().map(|piece| piece.rows.len()).sum());
        let (mirrors, mirror_vertices) =
            if by_mirror { (mirrors, mirror_vertices) } else { Default::default() };

        let vertices = numbering.distinct.len();
        let hub = |(number, &vertex): (usize, &u32)| Hub {
            number: number as u32,
            vertex,
            degree: hub_degrees[number],
        };
        let [reached, reached_by_hubs] =
            [mirror_vertices, hub_targets].map(|members| set_of(members, vertices));
        Ok(Shard {
            id,
            ids: Arc::new(Packed::new(&numbering.distinct)),
            edges: partition.edges(),
            send_indices: pager.keep_coded(
                PageKind::SendIndexes,
                send_indices(vertices, senders, table.degrees, hub_vertices),
                Some(Box::new(SendIndexCodec)),
            )?,
            hubs: hub_numbers.zip(hub_vertices).map(hub).collect(),
            receive_maps: ReceiveMaps::new(&mirrors, mirror_vertices, pager)?,
            reached,
            inner_rows: RowMap::write(inner_pieces, inner_targets, pager, PageKind::Temporary)?,
            inner_row_count: inner_targets.len() as u64,
            hub_rows: RowMap::write(hub_pieces, hub_targets, pager, PageKind::Tape)?,
            reached_by_hubs,
            sinks: None,
            partition,
        })
    }

    /// Returns a shard that can hold results, but not send or receive.
    pub(super) fn of_vertices(
        id: PartitionId,
        partition: Arc<PagedPartition>,
        ids: Arc<Packed>,
        edges: u64,
        pager: &Arc<Pager>,
    ) -> Result<Shard> {
        let no_rows = RowMap::write(Vec::new(), &[], pager, PageKind::Vertices)?;
        Ok(Shard {
            id,
            partition,
            ids,
            edges,
            send_indices: pager.keep(PageKind::Vertices, Vec::<SendIndex>::new())?,
            hubs: Vec::new(),
            receive_maps: ReceiveMaps::new(&MirrorLists::default(), &[], pager)?,
            reached: Vec::new(),
            inner_rows: no_rows.clone(),
            inner_row_count: 0,
            hub_rows: no_rows,
            reached_by_hubs: Vec::new(),
            sinks: None,
        })
    }

    /// Returns the receive maps of a lane and the vertices that they reach, or `None` if the plan has no such lane.
    pub(crate) fn lane(&self, lane: Lane) -> Option<(&ReceiveMaps, &[u64])> {
        match lane {
            Lane::Main => Some((&self.receive_maps, &self.reached)),
            Lane::Sinks => self.sinks.as_ref().map(|sinks| (&sinks.receive_maps, &sinks.reached[..])),
        }
    }

    pub(crate) fn read_send_indices<'a>(&self, buffer: &'a mut PageBuffer) -> Result<&'a [SendIndex]> {
        self.send_indices.read_as(buffer)
    }

    /// Returns how many edges the shard's own senders have.
    pub(crate) fn block_edges(&self) -> u64 {
        self.partition.own.edges
    }

    pub(crate) fn hub_edges(&self) -> u64 {
        self.partition.from_hubs.edges
    }

    /// What programs and their output call each vertex: its id, unless the graph is renumbered.
    #[inline]
    pub fn original_ids(&self) -> &Packed {
        self.partition.original_ids.as_ref().map_or(&*self.ids, |original_ids| &original_ids.by_vertex)
    }

    /// Returns the vertices that have these ascending `ids`, if all have one.
    pub(crate) fn find_all(&self, ids: impl Iterator<Item = u64>) -> Option<Vec<u32>> {
        let mut vertex = 0;
        let find = |id| {
            vertex = self.ids.seek(vertex..self.ids.len(), id);
            (vertex < self.ids.len() && self.ids.get(vertex) == id).then_some(vertex as u32)
        };
        ids.map(find).collect()
    }

    /// Removes from `original_ids` those that its vertices have.
    pub(crate) fn strike_off(&self, original_ids: &mut BTreeSet<u64>) {
        if self.partition.original_ids.is_none() {
            return original_ids.retain(|&id| self.ids.find(0, id).is_none());
        }
        let Some((&least, &most)) = original_ids.first().zip(original_ids.last()) else { return };
        for name in self.original_ids().iter().filter(|name| name.wrapping_sub(least) <= most - least) {
            original_ids.remove(&name);
        }
    }

    pub(crate) fn send_index_places(&self) -> usize {
        self.partition.sender_count + self.hubs.len() + 1
    }

    #[inline]
    pub(crate) fn out_degree(&self, send_index: SendIndex) -> u64 {
        match send_index {
            SendIndex { degree: HUB, .. } => self.hub_at(send_index).degree,
            SendIndex { degree, .. } => degree.into(),
        }
    }

    /// Returns the hub for a send index whose degree is [`HUB`].
    #[inline]
    pub(crate) fn hub_at(&self, send_index: SendIndex) -> &Hub {
        &self.hubs[send_index.place as usize - self.partition.sender_count]
    }
}

/// Returns a bit for each of so many `vertices`, which says whether it is among the `members`.
fn set_of(members: &[u32], vertices: usize) -> Vec<u64> {
    // Setting a byte need not wait for the one before it, as setting a bit of the same word would.
    let mut flags = vec![false; vertices];
    members.iter().for_each(|&vertex| flags[vertex as usize] = true);
    mask_from(&flags)
}

/// Returns a send index for each of so many `vertices`. `senders` and `hubs` are vertices, in the order of their places.
fn send_indices(vertices: usize, senders: &[u32], degrees: &[u32], hubs: &[u32]) -> Vec<SendIndex> {
    let nowhere = SendIndex { place: (senders.len() + hubs.len()) as u32, degree: 0 };
    let mut send_indices = vec![nowhere; vertices];
    let with_degrees = senders.iter().zip(degrees).chain(hubs.iter().zip(std::iter::repeat(&HUB)));
    for (place, (&vertex, &degree)) in (0..).zip(with_degrees) {
        send_indices[vertex as usize] = SendIndex { place, degree };
    }
    send_indices
}
