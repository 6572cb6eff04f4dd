//! Each vertex's in-edges on its own member, for a program that lists them: the transposed graph, in pages.
//!
//! A shard has a *list* for each of its vertices. If the program reads its out-edges too, a second one for each vertex follows with
//! those. That brings together the edges of a hub, which the layout has spread over all members, and needs no index in memory.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{BLOCK_SENDERS, BlockView, Chunk, Packed, SenderIndex, words};
use lockstep_net::Mesh;
use lockstep_program::Datum;
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use crate::dense::rows::by_partition;
use crate::paged_lists::ListWriter;
use crate::plan::shard::HUB;
use crate::spill::sorted::SortedReader;
use crate::spill::sorter::{Sorter, as_vertex};
use crate::{Error, Page, PageBuffer, PageKind, Plan, Result, Shard, Spill, parallel_map};

/// Every page of a shard but its last has this many edges. They are few, because a lone vertex may have a whole page read from scratch.
const PAGE_EDGES: usize = 2 << 10;
const FRAME_EDGES: usize = 16 << 10;

/// The byte after a frame's partition says whose lists the edges are for.
const OF_TARGETS: u8 = 0;
const OF_HUBS: u8 = 1;

/// An edge as a list has it: its other end, and its weight's bits if the graph has any.
trait End: Datum + Copy {
    fn new(id: u64, weight: f64) -> Self;
    fn id(self) -> u64;
    fn weight_bits(self) -> u64;
}

impl End for u64 {
    fn new(id: u64, _: f64) -> u64 {
        id
    }

    fn id(self) -> u64 {
        self
    }

    fn weight_bits(self) -> u64 {
        1f64.to_bits()
    }
}

impl End for (u64, u64) {
    fn new(id: u64, weight: f64) -> Self {
        (id, weight.to_bits())
    }

    fn id(self) -> u64 {
        self.0
    }

    fn weight_bits(self) -> u64 {
        self.1
    }
}

/// Returns for each shard the first edge of each list, the total after those, and the pages. A list is in the order of the other
/// ends, and then of the weights' bits. All members call this together.
pub(super) fn transpose(
    mesh: &Mesh,
    plan: &Plan,
    spill: &Arc<Spill>,
    with_out_edges: bool,
) -> Result<Vec<(Packed, Vec<Page>)>> {
    let has_weights = plan.shards.iter().any(|shard| shard.partition.weights.is_present);
    match mesh.all_reduce(has_weights, |a, b| a || b)? {
        true => transpose_as::<(u64, u64)>(mesh, plan, spill, with_out_edges),
        false => transpose_as::<u64>(mesh, plan, spill, with_out_edges),
    }
}

fn transpose_as<E: End>(
    mesh: &Mesh,
    plan: &Plan,
    spill: &Arc<Spill>,
    with_out_edges: bool,
) -> Result<Vec<(Packed, Vec<Page>)>> {
    let sorters =
        Vec::from_iter(plan.shards.iter().map(|_| Mutex::new(Sorter::new(spill, plan.shards.len()))));
    let open = |mut input: &[u8]| {
        let index = plan.shard_index(PartitionId(take_count(&mut input)?.try_into().ok()?))?;
        let (shard, whose, mut edges) = (&plan.shards[index], *input.split_off_first()?, Chunk::default());
        edges.take_more(&mut input)?;
        let hubs = &plan.partitioning.hubs().ids()[plan.partitioning.hubs_in(shard.id)];
        let list_of_hub = |id| Some(shard.ids.len() as u32 + shard.hubs[hubs.binary_search(id).ok()?].vertex);
        let lists = match whose {
            OF_HUBS => edges.targets.iter().map(list_of_hub).collect(),
            _ => shard.find_all(edges.targets.iter().copied()),
        };
        Some((index, lists?, edges))
    };
    let receive = |_, _, frame: Vec<u8>| -> Result<()> {
        let (shard, lists, edges) = open(&frame).ok_or_else(Error::malformed_frame)?;
        let mut sorter = sorters[shard].lock();
        lists.into_iter().enumerate().try_for_each(|(nth, list)| {
            sorter.push(list, E::new(edges.sources[nth], edges.weights.get(nth).copied().unwrap_or(1.0)))
        })
    };
    let round = mesh.round(&receive);
    let send = |partition: PartitionId, whose, edges: &Chunk| {
        let mut frame = Vec::new();
        put_count(&mut frame, partition.0.into());
        frame.push(whose);
        edges.put(&mut frame);
        round.send(plan.owners[partition.index()], edges.len() as u64, frame)
    };
    parallel_map(&plan.shards, |[table_buffer, buffer]: &mut [PageBuffer; 2], shard| {
        let table = shard.partition.read_table(table_buffer)?;
        let mut senders = table.senders.iter();
        for page in &shard.partition.own.pages {
            let senders = Vec::from_iter(senders.by_ref().take(BLOCK_SENDERS));
            by_target(plan, page.read(buffer)?, &senders, |partition, edges| {
                send(partition, OF_TARGETS, edges)
            })?;
        }
        for (page, hubs) in
            shard.partition.from_hubs.pages.iter().zip(plan.partitioning.hubs().ids().chunks(BLOCK_SENDERS))
        {
            by_target(plan, page.read(buffer)?, hubs, |partition, edges| {
                send(partition, OF_TARGETS, edges)?;
                if !with_out_edges {
                    return Ok(());
                }
                reversed(plan, edges)
                    .iter()
                    .try_for_each(|(&partition, edges)| send(partition, OF_HUBS, edges))
            })?;
        }
        Ok(())
    })?;
    round.finish()?;
    parallel_map(plan.shards.iter().zip(sorters), |(), (shard, sorter)| {
        mesh.interrupt().check()?;
        write_lists(
            plan,
            shard,
            sorter.into_inner().into_sorted(&mut as_vertex)?.into_reader(),
            with_out_edges,
        )
    })
}

/// Hands `take` the block's edges in chunks whose targets ascend, each with the partition of those.
fn by_target(
    plan: &Plan,
    block: BlockView,
    senders: &[u64],
    take: impl Fn(PartitionId, &Chunk) -> Result<()>,
) -> Result<()> {
    let mut chunk = Chunk::default();
    for (partition, rows) in by_partition(block, &plan.partitioning) {
        let lengths = block.targets.slice(rows.range()).zip(block.lengths(rows));
        let mut targets = lengths.flat_map(|(target, length)| std::iter::repeat_n(target, length));
        let all = block.edges(rows);
        for edges in all.clone().step_by(FRAME_EDGES).map(|first| first..all.end.min(first + FRAME_EDGES)) {
            chunk.clear();
            chunk
                .sources
                .extend(block.senders()[edges.clone()].iter().map(|&sender| senders[usize::from(sender)]));
            chunk.targets.extend(targets.by_ref().take(edges.len()));
            chunk.weights.extend(block.weights.get(edges).unwrap_or_default());
            take(partition, &chunk)?;
        }
    }
    Ok(())
}

/// Returns the reverse of each edge, by the partition of its new target.
fn reversed(plan: &Plan, edges: &Chunk) -> BTreeMap<PartitionId, Chunk> {
    let mut chunks = BTreeMap::<_, Chunk>::new();
    for (nth, &source) in edges.sources.iter().enumerate() {
        let chunk = chunks.entry(plan.partitioning.partition_of(source)).or_default();
        chunk.sources.push(edges.targets[nth]);
        chunk.targets.push(source);
        chunk.weights.extend(edges.weights.get(nth));
    }
    chunks
}

/// The edges that have `arrived` are the in-edges, and then any out-edges of the shard's hubs.
fn write_lists<E: End>(
    plan: &Plan,
    shard: &Shard,
    mut arrived: SortedReader<E>,
    with_out_edges: bool,
) -> Result<(Packed, Vec<Page>)> {
    let (vertices, mut writer) =
        (shard.ids.len(), ListWriter::new(PAGE_EDGES, |it: &[_]| keep_page(plan, it)));
    for list in 0..vertices as u32 {
        arrived.read(list, |_| {}, |mut edges| (&mut edges).try_for_each(|edge| writer.push(list, edge)))?;
    }
    let [buffer, for_blocks] = &mut <[PageBuffer; 2]>::default();
    let senders = if with_out_edges { shard.read_send_indices(buffer)? } else { &[] };
    // Ascending vertices come block by block.
    let (mut indexed, mut index) = (None, SenderIndex::default());
    for (list, sender) in (vertices as u32..).zip(senders).filter(|(_, sender)| sender.degree > 0) {
        if sender.degree == HUB {
            arrived.read(
                list,
                |_| {},
                |mut edges| (&mut edges).try_for_each(|edge| writer.push(list, edge)),
            )?;
            continue;
        }
        let block = sender.place as usize / BLOCK_SENDERS;
        if indexed.replace(block) != Some(block) {
            index = SenderIndex::default();
            index.build_by_target(|| shard.partition.own.pages[block].read(&mut *for_blocks))?;
        }
        for nth in 0..sender.degree as usize {
            let (target, weight) = index.out_edge(sender.place as usize, nth).expect("the index is built");
            writer.push(list, E::new(target, weight))?;
        }
    }
    arrived.finish()?;
    writer.finish(vertices + senders.len())
}

/// A page has the other ends, and then the weights unless all are 1.
fn keep_page(plan: &Plan, edges: &[impl End]) -> Result<Page> {
    let ends = Vec::from_iter(edges.iter().map(|edge| edge.id()));
    let has_weights = edges.iter().any(|edge| edge.weight_bits() != 1f64.to_bits());
    let weights = Vec::from_iter(edges.iter().take_while(|_| has_weights).map(|edge| edge.weight_bits()));
    let mut page = Vec::new();
    Packed::new(&ends).put_words(std::iter::once(0..ends.len()), &mut page);
    words::put(&mut page, &weights);
    plan.pager.keep(PageKind::EdgeLists, page)
}

/// Gives a program the listed edges of one shard's vertices.
pub(crate) struct ListReader<'a> {
    pages: &'a [Page],
    first_edges: &'a Packed,
    vertices: usize,
    /// A program may read both directions in turn, so each keeps its latest edges.
    latest: [RefCell<Decoded>; 2],
}

/// Some consecutive edges of one page.
#[derive(Default)]
struct Decoded {
    first: usize,
    ends: Vec<u64>,
    weights: Vec<f64>,
    buffer: PageBuffer,
}

impl<'a> ListReader<'a> {
    pub(super) fn new(pages: &'a [Page], first_edges: &'a Packed, vertices: usize) -> Self {
        ListReader { pages, first_edges, vertices, latest: Default::default() }
    }

    #[inline]
    pub fn has_out_edges(&self) -> bool {
        self.first_edges.len() > self.vertices + 1
    }

    #[inline]
    pub fn in_edge(&self, vertex: usize, nth: u64) -> (u64, f64) {
        self.edge(&self.latest[0], vertex, nth)
    }

    #[inline]
    pub fn out_edge(&self, vertex: usize, nth: u64) -> (u64, f64) {
        self.edge(&self.latest[1], self.vertices + vertex, nth)
    }

    /// Returns the other end and the weight. The program cannot be handed an error, so a page that cannot be read ends its call
    /// by unwinding.
    #[inline(always)]
    fn edge(&self, latest: &RefCell<Decoded>, list: usize, nth: u64) -> (u64, f64) {
        let (edge, latest) = ((self.first_edges.get(list) + nth) as usize, &mut *latest.borrow_mut());
        if edge.wrapping_sub(latest.first) >= latest.ends.len() {
            self.read(list, edge, latest);
        }
        (latest.ends[edge - latest.first], latest.weights.get(edge - latest.first).copied().unwrap_or(1.0))
    }

    /// Decodes some edges around this `edge` of a `list`. A page in memory gives only that list, unless the vertices come in a row.
    #[cold]
    fn read(&self, list: usize, edge: usize, into: &mut Decoded) {
        let (page, page_first) = (&self.pages[edge / PAGE_EDGES], edge / PAGE_EDGES * PAGE_EDGES);
        let takes_all = edge == into.first + into.ends.len() || page.is_on_scratch();
        let input = &mut page.read_as(&mut into.buffer).unwrap_or_else(|error| error.unwind());
        let (ends, weights): (_, &[f64]) = (Packed::view(input), words::take(input));
        let [start, end] =
            [list, list + 1].map(|list| (self.first_edges.get(list) as usize).saturating_sub(page_first));
        let edges = start..if takes_all { ends.len() } else { end.min(ends.len()) };
        into.first = page_first + start;
        into.ends.clear();
        into.ends.extend(ends.slice(edges.clone()));
        weights.get(edges).unwrap_or_default().clone_into(&mut into.weights);
    }
}
