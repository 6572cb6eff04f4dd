//! The edges of one range of ids.
//!
//! Invariant: a partition names vertices by id, and hubs by their numbers in the job's cuts, and never
//! changes once built. So it is valid on any worker and in any attempt of its job, and can be saved
//! while supersteps read it.

use bytemuck::cast_slice;
use xxhash_rust::xxh3::Xxh3;

use crate::bytes::{put_array, put_count, take_array, take_count};
use crate::compact::weights;
use crate::{BLOCK_SENDERS, Block, OriginalIds, Packed, Renumbering, Strings};

#[derive(Debug, Default, PartialEq)]
pub struct Partition {
    /// The vertices with out-edges, hubs aside. A sender's number is its index here.
    pub senders: Packed,
    /// The out-degree of each sender.
    pub degrees: Vec<u32>,
    /// Block `b` has the edges of the senders from `b * BLOCK_SENDERS` on.
    pub blocks: Vec<Block>,
    /// For each hub of the graph, its edges to this partition's vertices; empty if none has any.
    pub hub_degrees: Packed,
    /// Those edges, with the hubs' numbers for senders.
    pub hub_blocks: Vec<Block>,
    /// The ids in this range that the job lists as vertices.
    pub listed: Packed,
    /// If the graph is renumbered.
    pub original_ids: Option<OriginalIds>,
    /// If the user's ids are strings, a run of them in byte order: the nth partition keeps the nth run,
    /// whichever vertices it has.
    pub strings: Strings,
    /// So many more edges came to its builder, and were merged with parallel ones. A prepared graph does not keep this.
    pub merged_edges: u64,
}

impl Partition {
    /// Returns a partition that has only the `listed` vertices, which must ascend.
    pub fn without_edges(listed: Packed) -> Partition {
        Partition { listed, ..Partition::default() }
    }

    pub fn renumbering(&self) -> Option<Renumbering> {
        self.original_ids.as_ref().map(|original_ids| original_ids.renumbering)
    }

    /// Returns the number of edges from the partition's own senders.
    pub fn block_edges(&self) -> u64 {
        self.blocks.iter().map(|block| block.view().senders().len() as u64).sum()
    }

    pub fn hub_edges(&self) -> u64 {
        self.hub_blocks.iter().map(|block| block.view().senders().len() as u64).sum()
    }

    pub fn edges(&self) -> u64 {
        self.block_edges() + self.hub_edges()
    }

    /// Returns a hash of its edges and their weights. The layout depends only on which edges there are, and so does this.
    pub fn digest(&self) -> u64 {
        let mut hasher = Xxh3::new();
        hash_ids(&mut hasher, self.senders.iter());
        for block in self.blocks.iter().chain(&self.hub_blocks).map(Block::view) {
            for bounds in [&block.class_rows[..], block.long_edges] {
                hasher.update(cast_slice(bounds));
            }
            hasher.update(cast_slice(block.senders()));
            hasher.update(cast_slice(block.weights));
            hash_ids(&mut hasher, block.targets.iter());
        }
        hasher.digest()
    }

    pub fn heap_bytes(&self) -> usize {
        let ids =
            [&self.senders, &self.listed, &self.hub_degrees].map(Packed::heap_bytes).iter().sum::<usize>();
        let blocks = self.blocks.iter().chain(&self.hub_blocks).map(Block::heap_bytes).sum::<usize>();
        let original_ids =
            self.original_ids.as_ref().map_or(0, |original_ids| original_ids.by_vertex.heap_bytes());
        ids + original_ids + self.strings.heap_bytes() + blocks + size_of_val(&*self.degrees)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.put_unweighted(out);
        self.put_rest(out);
    }

    /// As [`Self::put`], in a form that is about a third smaller and slower to write. Nothing is stored in it.
    pub fn put_compact(&self, out: &mut Vec<u8>) {
        self.put_edges(Block::put_compact, out);
        self.put_rest(out);
    }

    fn put_rest(&self, out: &mut Vec<u8>) {
        self.put_weights(out);
        self.strings.put(out);
        put_count(out, self.merged_edges);
    }

    pub fn take(input: &mut &[u8]) -> Option<Partition> {
        Partition::take_unweighted(input)?.take_rest(input)
    }

    pub fn take_compact(input: &mut &[u8]) -> Option<Partition> {
        Partition::take_edges(Block::take_compact, input)?.take_rest(input)
    }

    fn take_rest(self, input: &mut &[u8]) -> Option<Partition> {
        let partition = self.take_weights(input)?;
        Some(Partition { strings: Strings::take(input)?, merged_edges: take_count(input)?, ..partition })
    }

    /// Apart from the rest, so that a program that ignores them need not read them.
    pub fn put_weights(&self, out: &mut Vec<u8>) {
        self.blocks.iter().chain(&self.hub_blocks).for_each(|block| weights::put(block.view().weights, out));
    }

    pub fn take_weights(self, input: &mut &[u8]) -> Option<Partition> {
        self.with_weights(|edges| weights::take(input).filter(|weights| [0, edges].contains(&weights.len())))
    }

    /// Returns every edge a weight of 1.
    pub fn with_unit_weights(self) -> Partition {
        self.with_weights(|edges| Some(vec![1.0; edges])).expect("each block is given its weights")
    }

    fn with_weights(mut self, mut for_edges: impl FnMut(usize) -> Option<Vec<f64>>) -> Option<Partition> {
        for block in self.blocks.iter_mut().chain(&mut self.hub_blocks) {
            let weights = for_edges(block.view().senders().len())?;
            if !weights.is_empty() {
                *block = block.with_weights(&weights);
            }
        }
        Some(self)
    }

    /// Without the strings too, which no prepared graph has.
    pub fn put_unweighted(&self, out: &mut Vec<u8>) {
        self.put_edges(Block::put, out);
    }

    fn put_edges(&self, put_block: fn(&Block, &mut Vec<u8>), out: &mut Vec<u8>) {
        [&self.senders, &self.hub_degrees, &self.listed].iter().for_each(|list| list.put(out));
        OriginalIds::put(self.original_ids.as_ref(), out);
        put_array(out, &self.degrees);
        for blocks in [&self.blocks, &self.hub_blocks] {
            put_count(out, blocks.len() as u64);
            blocks.iter().for_each(|block| put_block(block, out));
        }
    }

    pub fn take_unweighted(input: &mut &[u8]) -> Option<Partition> {
        Partition::take_edges(Block::take, input)
    }

    fn take_edges(take_block: fn(&mut &[u8]) -> Option<Block>, input: &mut &[u8]) -> Option<Partition> {
        let take_blocks =
            |input: &mut &[u8]| (0..take_count(input)?).map(|_| take_block(input)).collect::<Option<_>>();
        let partition = Partition {
            senders: Packed::take(input)?,
            hub_degrees: Packed::take(input)?,
            listed: Packed::take(input)?,
            original_ids: OriginalIds::take(input)?,
            strings: Strings::default(),
            merged_edges: 0,
            degrees: take_array(input)?,
            blocks: take_blocks(input)?,
            hub_blocks: take_blocks(input)?,
        };
        let Partition { senders, degrees, blocks, hub_degrees, hub_blocks, .. } = &partition;
        let is_sound = degrees.len() == senders.len()
            && add_up(degrees.iter().map(|&degree| degree.into()), blocks)
            && add_up(hub_degrees.iter(), hub_blocks);
        is_sound.then_some(partition)
    }
}

fn hash_ids(hasher: &mut Xxh3, mut ids: impl ExactSizeIterator<Item = u64>) {
    let mut batch = [0; 512];
    while ids.len() > 0 {
        let count = batch.iter_mut().zip(&mut ids).map(|(place, id)| *place = id).count();
        hasher.update(cast_slice(&batch[..count]));
    }
}

/// Whether each block names only senders that have `degrees`, and has as many edges as those say, since memory is
/// allocated by them.
fn add_up(mut degrees: impl ExactSizeIterator<Item = u64>, blocks: &[Block]) -> bool {
    degrees.len().div_ceil(BLOCK_SENDERS) == blocks.len()
        && blocks.iter().all(|block| {
            block.view().sender_count() <= degrees.len()
                && degrees.by_ref().take(BLOCK_SENDERS).fold(0, u64::saturating_add)
                    == block.view().senders().len() as u64
        })
}

/// Where each of consecutive groups of these sizes starts, and where the last ends.
pub(crate) fn bounds_of(sizes: &[u32]) -> Vec<u32> {
    let ends = sizes.iter().scan(0, |end, size| {
        *end += size;
        Some(*end)
    });
    std::iter::once(0).chain(ends).collect()
}
