//! Each vertex's in-edges on its own member, for a program that lists them: the transposed graph, in pages.

use std::cell::RefCell;
use std::sync::Arc;

use lockstep_graph::bytes::{put_array, put_count, take_array, take_count};
use lockstep_graph::{BLOCK_SENDERS, BlockView, Chunk, Packed};
use lockstep_net::{Mesh, Round};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use crate::slots::rows::by_partition;
use crate::spill::sorter::{Merge, Sorter};
use crate::{Error, Page, PageBuffer, PageKind, Plan, Result, Spill, parallel_map};

/// Every page of a shard but its last has this many edges. They are few, because a lone vertex has a whole page decoded.
const PAGE_EDGES: usize = 2 << 10;
const FRAME_EDGES: usize = 16 << 10;

/// Returns the pages of each shard. Edges are in the order of their targets, then of their sources, and then of their
/// weights' bits. All members call this together.
pub(super) fn transpose(mesh: &Mesh, plan: &Plan, spill: &Arc<Spill>) -> Result<Vec<Vec<Page>>> {
    let sorters =
        Vec::from_iter(plan.shards.iter().map(|_| Mutex::new(Sorter::new(spill, plan.shards.len()))));
    let open = |mut input: &[u8]| {
        let shard = plan.shard_index(PartitionId(take_count(&mut input)?.try_into().ok()?))?;
        let mut edges = Chunk::default();
        edges.take_more(&mut input)?;
        Some((shard, plan.shards[shard].find_all(edges.targets.iter().copied())?, edges))
    };
    let receive = |_, _, frame: Vec<u8>| -> Result<()> {
        let (shard, vertices, edges) = open(&frame).ok_or_else(Error::malformed_frame)?;
        let mut sorter = sorters[shard].lock();
        vertices.into_iter().enumerate().try_for_each(|(nth, vertex)| {
            sorter.push(vertex, (edges.sources[nth], edges.weights.get(nth).unwrap_or(&1.0).to_bits()))
        })
    };
    let round = mesh.round(&receive);
    parallel_map(&plan.shards, |[table_buffer, buffer]: &mut [PageBuffer; 2], shard| {
        let table = shard.partition.read_table(table_buffer)?;
        let mut senders = table.senders.iter();
        for page in &shard.partition.own.pages {
            send_block(
                plan,
                &round,
                page.read(buffer)?,
                &Vec::from_iter(senders.by_ref().take(BLOCK_SENDERS)),
            )?;
        }
        let mut from_hubs =
            shard.partition.from_hubs.pages.iter().zip(plan.cuts.hubs().ids().chunks(BLOCK_SENDERS));
        from_hubs.try_for_each(|(page, hubs)| send_block(plan, &round, page.read(buffer)?, hubs))
    })?;
    round.finish()?;
    parallel_map(sorters, |(), sorter| {
        mesh.interrupt().check()?;
        write_pages(plan, Merge::new(sorter.into_inner().finish()?))
    })
}

/// Sends each edge to its target's owner. A frame is a partition and a chunk.
fn send_block(plan: &Plan, round: &Round<Error>, block: BlockView, senders: &[u64]) -> Result<()> {
    let mut chunk = Chunk::default();
    for (partition, rows) in by_partition(block, &plan.cuts) {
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
            let mut frame = Vec::new();
            put_count(&mut frame, partition.0.into());
            chunk.put(&mut frame);
            round.send(plan.owners[partition.index()], chunk.len() as u64, frame)?;
        }
    }
    Ok(())
}

/// A page has the sources, and then the weights unless all are 1.
fn write_pages(plan: &Plan, mut sorted: Merge<(u64, u64)>) -> Result<Vec<Page>> {
    let mut pages = Vec::new();
    while sorted.next_vertex().is_some() {
        let (sources, weights): (Vec<u64>, Vec<u64>) =
            sorted.by_ref().take(PAGE_EDGES).map(|(_, edge)| edge).unzip();
        let mut page = Vec::new();
        Packed::put_ids(&sources, &mut page);
        put_array(
            &mut page,
            if weights.iter().all(|&bits| bits == 1f64.to_bits()) { &[] } else { &weights[..] },
        );
        pages.push(plan.pager.keep(PageKind::Tape, page)?);
    }
    sorted.finish().map(|()| pages)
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
    sources: Vec<u64>,
    weights: Vec<f64>,
}

impl<'a> InEdgeReader<'a> {
    pub(super) fn new(pages: &'a [Page], first_edges: &'a Packed) -> Self {
        InEdgeReader { pages, first_edges, latest: RefCell::default() }
    }

    /// Returns the source and the weight. The program cannot be handed an error, so a page that cannot be read ends its call
    /// by unwinding.
    pub fn in_edge(&self, vertex: usize, nth: u64) -> (u64, f64) {
        let edge = (self.first_edges.get(vertex) + nth) as usize;
        let Decoded { page, sources, weights } = &mut *self.latest.borrow_mut();
        if page.replace(edge / PAGE_EDGES) != *page {
            let mut buffer = PageBuffer::default();
            let input =
                &mut self.pages[edge / PAGE_EDGES].read(&mut buffer).unwrap_or_else(|error| error.unwind());
            sources.clear();
            *weights = Packed::take_ids(input, sources)
                .and_then(|()| take_array(input))
                .expect("it is a page of lists");
        }
        (sources[edge % PAGE_EDGES], weights.get(edge % PAGE_EDGES).copied().unwrap_or(1.0))
    }
}
