//! Transposes the graph for gathering: gives each sender a slot at the members that it has edges to, and each vertex the list of
//! its in-edges' slots.
//!
//! The senders of one block have consecutive slots at a member, and their owner chooses their order. So an edge travels with
//! 16 bits for its sender, and no sender's id is ever looked up.
//!
//! ```text
//! partition  block  slot_count  target_partition  targets  [nth_slot:u16 ...]  [weight:f64 ...]
//! ```

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::bytes::{put_array, put_count, take_array, take_count};
use lockstep_graph::{BLOCK_SENDERS, BlockView, Packed, Rows};
use lockstep_net::{Mesh, Round};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use crate::counting_sort::Grouped;
use crate::dense::rows::by_partition;
use crate::spill::sorter::Room;
use crate::{Error, PageBuffer, Plan, Result, Shard, Spill, bits, parallel_map};

/// A thread holds no more than this of one vertex's gathered messages. A vertex that gets more has them go through the sorter.
pub(super) const GROUP_BYTES: usize = 4 << 20;
const FRAME_EDGES: usize = 16 << 10;

/// A partition, and the number of one of its blocks.
pub(super) type BlockId = (u64, u64);

pub(super) struct GatherIndex {
    /// This has what each of the plan's shards sends.
    pub readers: Vec<Vec<Reader>>,
    /// These are the slots of each block that has edges to this member.
    pub blocks: BTreeMap<BlockId, Range<usize>>,
    pub slots: usize,
    /// This has an item for each of the plan's shards.
    pub lists: Vec<InLists>,
    _room: Room,
}

/// A member that has slots for some of a block's senders.
pub(super) struct Reader {
    pub member: Rank,
    pub block: usize,
    /// They are in the order of their slots.
    pub senders: Vec<u16>,
}

/// The in-edges of one shard.
pub(super) struct InLists {
    /// They are grouped by vertex.
    pub slots: Grouped<u32>,
    /// There is one for each of those, or none.
    pub weights: Vec<f64>,
    /// This has a bit for each vertex with an in-edge.
    pub reached: Vec<u64>,
    pub longest: usize,
}

/// In-edges in no order.
#[derive(Default)]
struct InEdges {
    vertices: Vec<u32>,
    slots: Vec<u32>,
    weights: Vec<f64>,
}

/// What a member has in the index, or at the most.
struct Size {
    edges: usize,
    slots: usize,
    /// These are the other members' slots for this one's senders.
    read_slots: usize,
}

impl GatherIndex {
    /// Returns `None` on all members if any has no room for it, with `message_bytes` in each slot. All call this together.
    pub fn agree(
        mesh: &Mesh,
        plan: &Plan,
        spill: &Arc<Spill>,
        (message_bytes, has_weights): (usize, bool),
    ) -> Result<Option<GatherIndex>> {
        let (in_edges, hubs) = (count_in_edges(mesh, plan)?, plan.partitioning.hubs().ids().len());
        let weight_bytes = size_of::<f64>() * usize::from(has_weights);
        let lasting_bytes = |Size { edges, slots, read_slots }| {
            let groups_bytes = rayon::current_num_threads() * 2 * GROUP_BYTES.min(edges * message_bytes);
            let lists_bytes = edges * (4 + weight_bytes) + plan.own_vertices() as usize * 5;
            lists_bytes + slots * (message_bytes + 1) + read_slots * 2 + groups_bytes
        };
        let edges = in_edges.iter().sum::<usize>();
        let slots = hubs + edges.min(plan.vertices as usize);
        let read_slots = plan.own_edges().min(plan.own_vertices() * mesh.members() as u64) as usize;
        let most_bytes = lasting_bytes(Size { edges, slots, read_slots }) + edges * (8 + weight_bytes);
        let can_number = in_edges.iter().chain([&slots]).all(|&count| u32::try_from(count).is_ok());
        let room = spill.reserve(most_bytes).filter(|_| can_number);
        let all_have_room = mesh.all_reduce(room.is_some(), |a, b| a && b)?;
        let Some(mut room) = room.filter(|_| all_have_room) else { return Ok(None) };

        let arrived = Vec::from_iter(in_edges.iter().map(|&count| {
            let weights = Vec::with_capacity(if has_weights { count } else { 0 });
            Mutex::new(InEdges {
                vertices: Vec::with_capacity(count),
                slots: Vec::with_capacity(count),
                weights,
            })
        }));
        let numbered = Mutex::new((BTreeMap::new(), hubs));
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let (shard, edges) = open(&frame, plan, &numbered).ok_or_else(Error::malformed_frame)?;
            arrived[shard].lock().extend(edges);
            Ok(())
        };
        let round = mesh.round(&receive);
        let readers = parallel_map(&plan.shards, |buffer: &mut PageBuffer, shard| {
            let mut readers = Vec::new();
            for (number, page) in shard.partition.own.pages.iter().enumerate() {
                mesh.interrupt().check()?;
                let mut block = page.read(buffer)?;
                block.weights = if has_weights { block.weights } else { &[] };
                send_block(plan, (shard.id, number), block, &round, &mut readers)?;
            }
            Ok(readers)
        })?;
        round.finish()?;
        let lists = parallel_map(plan.shards.iter().zip(arrived), |buffer, (shard, edges)| {
            mesh.interrupt().check()?;
            edges.into_inner().into_lists(shard, has_weights, buffer)
        })?;
        let (blocks, slots) = numbered.into_inner();
        let read_slots = readers.iter().flatten().map(|reader| reader.senders.len()).sum();
        room.shrink_to(lasting_bytes(Size { edges, slots, read_slots }));
        Ok(Some(GatherIndex { readers, blocks, slots, lists, _room: room }))
    }
}

/// Returns how many edges lead to each of the plan's shards. All members call this together.
fn count_in_edges(mesh: &Mesh, plan: &Plan) -> Result<Vec<usize>> {
    let (mut counts, mut buffer) = (vec![0u64; plan.owners.len()], PageBuffer::default());
    for shard in &plan.shards {
        shard.partition.visit_outgoing(&mut buffer, |it| counts[it.target.index()] += it.edges)?;
    }
    let add = |a: Vec<u64>, b| a.into_iter().zip(b).map(|(a, b)| a.saturating_add(b)).collect();
    let counts = mesh.all_reduce(counts, add)?;
    // A count beyond 32 bits only rules the index out, and must not overflow the reckoning of its size.
    let of_shard = |shard: &Shard| {
        let count = counts.get(shard.id.index()).ok_or_else(Error::malformed_frame)?;
        Ok((*count.min(&(1 << 32)) + shard.hub_edges()) as usize)
    };
    plan.shards.iter().map(of_shard).collect()
}

/// Sends each of a block's edges to its target's member, and adds those members to the `readers`.
fn send_block(
    plan: &Plan,
    (source, number): (PartitionId, usize),
    block: BlockView,
    round: &Round<Error>,
    readers: &mut Vec<Reader>,
) -> Result<()> {
    let owner_of = |&(partition, _): &(PartitionId, Rows)| plan.owners[partition.index()];
    let mut pieces = Vec::from_iter(by_partition(block, &plan.partitioning));
    pieces.sort_by_key(|piece| (owner_of(piece), piece.0));
    let mut nth_slots = vec![None::<u16>; block.sender_count()];
    for pieces in pieces.chunk_by(|a, b| owner_of(a) == owner_of(b)) {
        let (member, mut senders) = (owner_of(&pieces[0]), Vec::new());
        for &sender in pieces.iter().flat_map(|&(_, rows)| &block.senders()[block.edges(rows)]) {
            nth_slots[usize::from(sender)].get_or_insert_with(|| {
                senders.push(sender);
                (senders.len() - 1) as u16
            });
        }
        let (mut targets, mut slots, mut weights) = (Vec::new(), Vec::new(), Vec::new());
        for pieces in pieces.chunk_by(|a, b| a.0 == b.0) {
            let flush = |targets: &mut Vec<u64>, slots: &mut Vec<u16>, weights: &mut Vec<f64>| {
                let mut frame = Vec::new();
                for count in [source.index(), number, senders.len(), pieces[0].0.index()] {
                    put_count(&mut frame, count as u64);
                }
                Packed::put_ids(&std::mem::take(targets), &mut frame);
                put_array(&mut frame, &std::mem::take(weights));
                put_array(&mut frame, slots);
                round.send(member, std::mem::take(slots).len() as u64, frame)
            };
            for &(_, rows) in pieces {
                let mut edges = block.edges(rows);
                for (target, length) in block.targets.slice(rows.range()).zip(block.lengths(rows)) {
                    for edge in edges.by_ref().take(length) {
                        targets.push(target);
                        slots.push(nth_slots[usize::from(block.senders()[edge])].unwrap_or_default());
                        weights.extend(block.weights.get(edge));
                        if targets.len() == FRAME_EDGES {
                            flush(&mut targets, &mut slots, &mut weights)?;
                        }
                    }
                }
            }
            if !targets.is_empty() {
                flush(&mut targets, &mut slots, &mut weights)?;
            }
        }
        senders.iter().for_each(|&sender| nth_slots[usize::from(sender)] = None);
        senders.shrink_to_fit();
        readers.push(Reader { member, block: number, senders });
    }
    Ok(())
}

/// Returns the edges of a frame with their shard. A block gets the next free slots when it is first named.
fn open(
    mut frame: &[u8],
    plan: &Plan,
    numbered: &Mutex<(BTreeMap<BlockId, Range<usize>>, usize)>,
) -> Option<(usize, InEdges)> {
    let input = &mut frame;
    let (block, slot_count) = ((take_count(input)?, take_count(input)?), take_count(input)? as usize);
    let shard = plan.shard_index(PartitionId(take_count(input)?.try_into().ok()?))?;
    let (targets, weights, nth_slots) = (Packed::take(input)?, take_array(input)?, take_array::<u16>(input)?);
    let slots = {
        let (blocks, end) = &mut *numbered.lock();
        let free = *end..*end + slot_count.min(BLOCK_SENDERS);
        let slots = blocks.entry(block).or_insert(free).clone();
        *end = slots.end.max(*end);
        slots
    };
    let is_sound = nth_slots.len() == targets.len()
        && [0, targets.len()].contains(&weights.len())
        && nth_slots.iter().all(|&nth| usize::from(nth) < slots.len());
    let vertices = vertices_of(&plan.shards[shard], targets.iter()).filter(|_| is_sound)?;
    let slots = nth_slots.into_iter().map(|nth| slots.start as u32 + u32::from(nth)).collect();
    Some((shard, InEdges { vertices, slots, weights }))
}

/// The `ids` consist of a few ascending runs, with repeats.
fn vertices_of(shard: &Shard, ids: impl ExactSizeIterator<Item = u64>) -> Option<Vec<u32>> {
    let (mut vertices, mut latest) = (Vec::with_capacity(ids.len()), None);
    for id in ids {
        let vertex = match latest {
            Some((latest_id, vertex)) if id == latest_id => vertex,
            Some((latest_id, vertex)) if id > latest_id => shard.ids.find(vertex, id)?,
            _ => shard.ids.find(0, id)?,
        };
        latest = Some((id, vertex));
        vertices.push(vertex as u32);
    }
    Some(vertices)
}

impl InEdges {
    fn extend(&mut self, more: InEdges) {
        self.vertices.extend(more.vertices);
        self.slots.extend(more.slots);
        self.weights.extend(more.weights);
    }

    /// Adds the edges from hubs, which lie with the `shard` already.
    fn into_lists(mut self, shard: &Shard, has_weights: bool, buffer: &mut PageBuffer) -> Result<InLists> {
        shard.partition.from_hubs.visit(buffer, |number, block| {
            let vertices = vertices_of(shard, block.targets.iter()).expect("a target is a vertex");
            for (vertex, edges) in vertices.into_iter().zip(block.edges_by_row()) {
                self.vertices.extend(std::iter::repeat_n(vertex, edges.len()));
            }
            self.slots
                .extend(block.senders().iter().map(|&hub| number * BLOCK_SENDERS as u32 + u32::from(hub)));
            self.weights.extend(if has_weights { block.weights } else { &[] });
        })?;
        let (keys, count) = (self.vertices.iter().copied(), shard.ids.len());
        let weights = Grouped::new(keys.clone().zip(self.weights.iter().copied()), count).items;
        let slots = Grouped::new(keys.zip(self.slots.iter().copied()), count);
        let (mut reached, mut longest) = (bits::none(count), 0);
        for (vertex, list) in slots.groups().enumerate().filter(|(_, list)| !list.is_empty()) {
            bits::insert(&mut reached, vertex);
            longest = longest.max(list.len());
        }
        Ok(InLists { slots, weights, reached, longest })
    }
}
