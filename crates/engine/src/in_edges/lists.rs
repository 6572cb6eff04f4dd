//! Each vertex's in-edges on its own member, for a program that lists them: the transposed graph, in pages.
//!
//! A shard has a *list* for each of its vertices. One for each of its hubs follows, with that hub's out-edges, which the layout
//! has spread over all members.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::bytes::{put_array, put_count, take_array, take_count};
use lockstep_graph::{BLOCK_SENDERS, BlockView, Chunk, Packed};
use lockstep_net::Mesh;
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use crate::dense::rows::by_partition;
use crate::spill::sorter::{Merge, Sorter};
use crate::{Error, Page, PageBuffer, PageKind, Plan, Result, Spill, paged_lists, parallel_map};

/// Every page of a shard but its last has this many edges. They are few, because a lone vertex has a whole page copied.
const PAGE_EDGES: usize = 2 << 10;
const FRAME_EDGES: usize = 16 << 10;

/// The byte after a frame's partition says whose lists the edges are for.
const OF_TARGETS: u8 = 0;
const OF_HUBS: u8 = 1;

/// Returns for each shard the first edge of each list, the total after those, and the pages. A list is in the order of the other
/// ends, and then of the weights' bits. All members call this together.
pub(super) fn transpose(mesh: &Mesh, plan: &Plan, spill: &Arc<Spill>) -> Result<Vec<(Packed, Vec<Page>)>> {
    let sorters =
        Vec::from_iter(plan.shards.iter().map(|_| Mutex::new(Sorter::new(spill, plan.shards.len()))));
    let open = |mut input: &[u8]| {
        let index = plan.shard_index(PartitionId(take_count(&mut input)?.try_into().ok()?))?;
        let (shard, whose, mut edges) = (&plan.shards[index], *input.split_off_first()?, Chunk::default());
        edges.take_more(&mut input)?;
        let hubs = &plan.partitioning.hubs().ids()[plan.partitioning.hubs_in(shard.id)];
        let list_of_hub = |id| Some((shard.ids.len() + hubs.binary_search(id).ok()?) as u32);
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
            sorter.push(list, (edges.sources[nth], edges.weights.get(nth).unwrap_or(&1.0).to_bits()))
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
        write_pages(plan, shard.ids.len() + shard.hubs.len(), Merge::new(sorter.into_inner().finish()?))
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

/// A page has the other ends, and then the weights unless all are 1.
fn write_pages(plan: &Plan, lists: usize, sorted: Merge<(u64, u64)>) -> Result<(Packed, Vec<Page>)> {
    paged_lists::write(sorted, lists, PAGE_EDGES, |edges| {
        let (ends, weights): (Vec<u64>, Vec<u64>) = edges.iter().copied().unzip();
        let mut page = Vec::new();
        Packed::put_ids(&ends, &mut page);
        put_array(
            &mut page,
            if weights.iter().all(|&bits| bits == 1f64.to_bits()) { &[] } else { &weights[..] },
        );
        plan.pager.keep(PageKind::Tape, page)
    })
}

/// Gives a program the in-edges of one shard's vertices.
pub(crate) struct InEdgeReader<'a> {
    pages: &'a [Page],
    first_edges: &'a Packed,
    latest: RefCell<Decoded>,
}

#[derive(Default)]
struct Decoded {
    page: Option<usize>,
    sources: Packed,
    weights: Vec<f64>,
}

impl<'a> InEdgeReader<'a> {
    pub(super) fn new(pages: &'a [Page], first_edges: &'a Packed) -> Self {
        InEdgeReader { pages, first_edges, latest: RefCell::default() }
    }

    /// Returns the other end and the weight. The program cannot be handed an error, so a page that cannot be read ends its call
    /// by unwinding.
    #[inline]
    pub fn edge(&self, list: usize, nth: u64) -> (u64, f64) {
        let edge = (self.first_edges.get(list) + nth) as usize;
        let Decoded { page, sources, weights } = &mut *self.latest.borrow_mut();
        if page.replace(edge / PAGE_EDGES) != *page {
            let mut buffer = PageBuffer::default();
            let input =
                &mut self.pages[edge / PAGE_EDGES].read(&mut buffer).unwrap_or_else(|error| error.unwind());
            (*sources, *weights) = Packed::take(input).zip(take_array(input)).expect("it is a page of lists");
        }
        (sources.get(edge % PAGE_EDGES), weights.get(edge % PAGE_EDGES).copied().unwrap_or(1.0))
    }
}
