//! A [`Partition`] whose edges and senders are in pages, so that they need not be in memory and are read a block at a time.
//!
//! Invariant: as a partition does, it never changes, and it is valid in any attempt of its job.

use std::cell::RefCell;
use std::sync::Arc;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{
    BLOCK_SENDERS, Block, BlockView, EdgeOrder, OriginalIds, OutEdges, Packed, Partition, Partitioning,
    Renumbering, Sender, SenderIndex, Strings, words,
};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use crate::dense::rows::by_partition;
use crate::weights::WeightShape;
use crate::{Page, PageBuffer, PageKind, Pager, Result};

pub struct PagedPartition {
    /// This holds a [`VertexTable`].
    table: Page,
    /// This holds the [`Outgoing`] counts, as variable-length integers.
    outgoing: Page,
    pub(crate) sender_count: usize,
    pub(crate) listed_count: usize,
    pub(crate) weights: WeightShape,
    /// These are the edges of the partition's own senders.
    pub(crate) own: Blocks,
    /// These are the edges from hubs to the partition's vertices, with the hubs' numbers for senders.
    pub(crate) from_hubs: Blocks,
    pub(crate) hub_degrees: Packed,
    pub(crate) original_ids: Option<OriginalIds>,
    pub strings: Strings,
    pub is_placeholder: bool,
    /// See [`Partition::merged_edges`].
    pub merged_edges: u64,
    /// See [`Partition::digest`]. One without edges has none, since it may stand in for a partition that an attempt does not read.
    pub(crate) digest: Option<u64>,
}

/// The vertices that a partition knows of by itself. Its fields are those of a [`Partition`].
pub(crate) struct VertexTable<'a> {
    pub senders: Packed<&'a [u8]>,
    pub degrees: &'a [u32],
    pub listed: Packed<&'a [u8]>,
}

/// How many rows and edges lead from a partition's own senders into the `target` partition.
pub(crate) struct Outgoing {
    pub target: PartitionId,
    pub rows: u64,
    pub edges: u64,
}

/// Block `b` has the edges of the senders from `b * BLOCK_SENDERS` on.
pub(crate) struct Blocks {
    pub pages: Vec<BlockPage>,
    indexes: Mutex<Arc<[SenderIndex]>>,
    pub edges: u64,
    pub rows: u64,
}

/// A page that holds a [`Block`].
#[derive(Clone)]
pub(crate) struct BlockPage {
    page: Page,
    rows: usize,
}

impl BlockPage {
    pub fn new(block: Block, pager: &Arc<Pager>, kind: PageKind) -> Result<BlockPage> {
        let words = block.into_words();
        // SAFETY: these are a block's words.
        let view = unsafe { BlockView::new(&words) };
        // Dense supersteps read the other kinds, and should not have to decompress them.
        let (rows, ids) =
            (view.row_count(), (kind == PageKind::Partition).then(|| view.targets.place_in(&words)));
        Ok(BlockPage { rows, page: pager.keep_with_ids(kind, words, ids)? })
    }

    pub fn page(&self) -> &Page {
        &self.page
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn read<'a>(&self, buffer: &'a mut PageBuffer) -> Result<BlockView<'a>> {
        let words = self.page.read_as(buffer)?;
        // SAFETY: the page was made of a block's words, and a read returns what was kept or fails its checksum.
        Ok(unsafe { BlockView::new(words) })
    }
}

impl PagedPartition {
    pub fn new(
        partition: Partition,
        partitioning: &Partitioning,
        pager: &Arc<Pager>,
    ) -> Result<PagedPartition> {
        let (digest, merged_edges) =
            ((partition.edges() > 0).then(|| partition.digest()), partition.merged_edges);
        let Partition {
            senders,
            degrees,
            blocks,
            hub_degrees,
            hub_blocks,
            listed,
            original_ids,
            strings,
            ..
        } = partition;
        let mut table = Vec::new();
        senders.put_words(std::iter::once(0..senders.len()), &mut table);
        words::put(&mut table, &degrees);
        listed.put_words(std::iter::once(0..listed.len()), &mut table);
        Ok(PagedPartition {
            table: pager.keep(PageKind::Partition, table)?,
            outgoing: pager.keep(PageKind::Partition, count_outgoing(&blocks, partitioning))?,
            sender_count: senders.len(),
            listed_count: listed.len(),
            weights: blocks
                .iter()
                .chain(&hub_blocks)
                .fold(WeightShape::default(), |shape, block| shape.with(block.view().weights)),
            own: Blocks::new(blocks, pager, PageKind::Partition)?,
            from_hubs: Blocks::new(hub_blocks, pager, PageKind::HubEdges)?,
            hub_degrees,
            original_ids,
            strings,
            is_placeholder: false,
            merged_edges,
            digest,
        })
    }

    /// Returns one that stands for a partition which an attempt has no need to read. It is [spoilt](Self::is_spoilt) for any other.
    pub fn placeholder(partitioning: &Partitioning, pager: &Arc<Pager>) -> Result<PagedPartition> {
        Ok(PagedPartition {
            is_placeholder: true,
            ..PagedPartition::new(Partition::default(), partitioning, pager)?
        })
    }

    /// Returns a copy that is all in memory, and takes about [`Self::bytes`].
    pub fn load(&self) -> Result<Partition> {
        self.pages().for_each(|page| _ = page.read_ahead());
        let mut buffer = PageBuffer::default();
        let VertexTable { senders, degrees, listed } = self.read_table(&mut buffer)?;
        Ok(Partition {
            senders: senders.with_own_bytes(),
            degrees: degrees.to_vec(),
            listed: listed.with_own_bytes(),
            blocks: self.own.load()?,
            hub_blocks: self.from_hubs.load()?,
            hub_degrees: self.hub_degrees.clone(),
            original_ids: self.original_ids.clone(),
            strings: self.strings.clone(),
            merged_edges: self.merged_edges,
        })
    }

    /// Appends the partition's saved form, as [`Partition::put`] does. It holds a [loaded](Self::load) copy meanwhile.
    pub fn put(&self, out: &mut Vec<u8>) -> Result<()> {
        out.reserve(self.bytes());
        self.load().map(|partition| partition.put(out))
    }

    /// Returns whether any of its pages is [spoilt](Page::is_spoilt), in which case the partition is lost.
    pub fn is_spoilt(&self) -> bool {
        self.is_placeholder || self.pages().any(Page::is_spoilt)
    }

    pub fn renumbering(&self) -> Option<Renumbering> {
        self.original_ids.as_ref().map(|original_ids| original_ids.renumbering)
    }

    /// Returns how many vertices have out-edges here, hubs aside.
    pub fn senders(&self) -> u64 {
        self.sender_count as u64
    }

    pub fn edges(&self) -> u64 {
        self.own.edges + self.from_hubs.edges
    }

    /// Returns the number of rows, without those of the hubs' edges.
    pub fn rows(&self) -> u64 {
        self.own.rows
    }

    pub fn hub_rows(&self) -> u64 {
        self.from_hubs.rows
    }

    /// Returns its whole size, wherever its pages lie.
    pub fn bytes(&self) -> usize {
        self.pages().map(Page::len).sum::<usize>() + self.resident_bytes()
    }

    /// Returns how much smaller its pages are for being compressed on scratch.
    pub(crate) fn compression_gain_bytes(&self) -> usize {
        self.pages().map(|page| page.len().saturating_sub(page.stored_bytes())).sum()
    }

    /// Returns the size of what is not in pages, without any index by sender.
    pub fn resident_bytes(&self) -> usize {
        let original_ids =
            self.original_ids.as_ref().map_or(0, |original_ids| original_ids.by_vertex.heap_bytes());
        original_ids + self.strings.heap_bytes() + self.hub_degrees.heap_bytes()
    }

    /// Frees the indexes by sender, which are built again if they are needed.
    pub(crate) fn forget_indexes(&self) {
        for blocks in [&self.own, &self.from_hubs] {
            *blocks.indexes.lock() = blocks.pages.iter().map(|_| SenderIndex::default()).collect();
        }
    }

    pub(crate) fn read_table<'a>(&self, buffer: &'a mut PageBuffer) -> Result<VertexTable<'a>> {
        let input = &mut self.table.read_as(buffer)?;
        Ok(VertexTable {
            senders: Packed::view(input),
            degrees: words::take(input),
            listed: Packed::view(input),
        })
    }

    /// Hands `take` the counts for each partition that this one has edges to. It reads no block.
    pub(crate) fn visit_outgoing(
        &self,
        buffer: &mut PageBuffer,
        mut take: impl FnMut(Outgoing),
    ) -> Result<()> {
        let mut input = self.outgoing.read(buffer)?;
        while !input.is_empty() {
            let [target, rows, edges] =
                [(); 3].map(|()| take_count(&mut input).expect("they were written here"));
            take(Outgoing { target: PartitionId(target as u32), rows, edges });
        }
        Ok(())
    }

    pub(crate) fn read_table_ahead(&self) {
        self.table.read_ahead();
    }

    fn pages(&self) -> impl Iterator<Item = &Page> {
        let blocks = self.own.pages.iter().chain(&self.from_hubs.pages);
        [&self.table, &self.outgoing].into_iter().chain(blocks.map(BlockPage::page))
    }
}

/// The blocks are counted while they are in memory, which saves every plan a pass over them.
fn count_outgoing(blocks: &[Block], partitioning: &Partitioning) -> Vec<u8> {
    let (mut counts, mut bytes) = (vec![[0; 2]; partitioning.partitions()], Vec::new());
    for block in blocks.iter().map(Block::view) {
        for (target, run) in by_partition(block, partitioning) {
            let [rows, edges] = &mut counts[target.index()];
            *rows += run.range().len() as u64;
            *edges += block.edges(run).len() as u64;
        }
    }
    for (target, [rows, edges]) in (0..).zip(counts).filter(|(_, [rows, _])| *rows > 0) {
        [target, rows, edges].into_iter().for_each(|count| put_count(&mut bytes, count));
    }
    bytes
}

impl Blocks {
    fn new(blocks: Vec<Block>, pager: &Arc<Pager>, kind: PageKind) -> Result<Blocks> {
        Ok(Blocks {
            edges: blocks.iter().map(|block| block.view().senders().len() as u64).sum(),
            rows: blocks.iter().map(|block| block.view().row_count() as u64).sum(),
            indexes: Mutex::new(blocks.iter().map(|_| SenderIndex::default()).collect()),
            pages: blocks
                .into_iter()
                .map(|block| BlockPage::new(block, pager, kind))
                .collect::<Result<_>>()?,
        })
    }

    fn load(&self) -> Result<Vec<Block>> {
        let mut buffer = PageBuffer::default();
        self.pages.iter().map(|page| page.read(&mut buffer).map(Block::of)).collect()
    }

    /// Hands each block to `visit` with its number.
    pub fn visit(&self, buffer: &mut PageBuffer, mut visit: impl FnMut(u32, BlockView)) -> Result<()> {
        self.pages.iter().for_each(|block| _ = block.page.read_ahead());
        (0..)
            .zip(&self.pages)
            .try_for_each(|(number, page)| page.read(buffer).map(|block| visit(number, block)))
    }

    /// Appends the target of each row.
    pub fn append_targets(&self, ids: &mut Vec<u64>) -> Result<()> {
        self.visit(&mut PageBuffer::default(), |_, block| ids.extend(block.targets.iter()))
    }

    fn indexes(&self) -> Arc<[SenderIndex]> {
        self.indexes.lock().clone()
    }

    /// Does [`SenderIndex::find`] for ascending `senders` of any blocks. It reads only blocks that have one of them.
    pub fn find_edges(
        &self,
        senders: &[Sender],
        how: (EdgeOrder, bool),
        mut take: impl FnMut(OutEdges) -> Result<()>,
    ) -> Result<u64> {
        let (indexes, mut buffer, mut cost) = (self.indexes(), PageBuffer::default(), 0);
        for senders in senders.chunk_by(|a, b| a.number / BLOCK_SENDERS == b.number / BLOCK_SENDERS) {
            let block = senders[0].number / BLOCK_SENDERS;
            cost += indexes[block].find(|| self.pages[block].read(&mut buffer), senders, how, &mut take)?;
        }
        Ok(cost)
    }

    /// Builds and keeps the indexes that an [`EdgeReader`] would otherwise build again in each superstep.
    pub fn index_by_target(&self) -> Result<()> {
        let mut buffer = PageBuffer::default();
        self.indexes()
            .iter()
            .zip(&self.pages)
            .try_for_each(|(index, page)| index.build_by_target(|| page.read(&mut buffer)))
    }
}

/// Gives a program its vertices' edges. Without a lasting index it indexes the active vertices of one block at a time, which is
/// enough because ascending vertices come block by block.
pub(crate) struct EdgeReader<'a> {
    blocks: &'a Blocks,
    lasting: Arc<[SenderIndex]>,
    /// This returns the senders in a block that may ask for their edges.
    active_in: &'a dyn Fn(usize) -> Vec<Sender>,
    /// This comes with the number of its block.
    latest: RefCell<(Option<usize>, SenderIndex)>,
}

impl<'a> EdgeReader<'a> {
    pub fn new(blocks: &'a Blocks, active_in: &'a dyn Fn(usize) -> Vec<Sender>) -> Self {
        EdgeReader { blocks, lasting: blocks.indexes(), active_in, latest: RefCell::default() }
    }

    /// See [`SenderIndex::out_edge`]. The program cannot be handed an error, so a block that cannot be read ends its call by unwinding.
    #[inline]
    pub fn out_edge(&self, sender: usize, nth: usize) -> (u64, f64) {
        let lasting = &self.lasting[sender / BLOCK_SENDERS];
        lasting
            .out_edge(sender, nth)
            .unwrap_or_else(|| self.read_edge(sender, nth).unwrap_or_else(|error| error.unwind()))
    }

    #[inline(never)]
    fn read_edge(&self, sender: usize, nth: usize) -> Result<(u64, f64)> {
        let (block, (latest, index)) = (sender / BLOCK_SENDERS, &mut *self.latest.borrow_mut());
        if *latest != Some(block) {
            // There is memory for only one index.
            (*latest, *index) = Default::default();
            let mut buffer = PageBuffer::default();
            *index =
                SenderIndex::of_some(self.blocks.pages[block].read(&mut buffer)?, &(self.active_in)(block));
            *latest = Some(block);
        }
        Ok(index.out_edge(sender, nth).expect("the index has just been built"))
    }
}
