//! A member's state at the start of a superstep, as bytes.
//!
//! It is keyed by partition and says nothing of slots or ranks, so any member of any later attempt
//! can take any part of it up. A rollback from memory and one from the store read the same *pieces*: the partition's
//! head, the blocks of its vertices, and then the pages of its uncombined messages, if any.
//!
//! Snapshots are incremental. A vertex's value lies in the same block every time, and a block that has not changed is
//! shared with the computation's previous snapshot. Each snapshot is whole all the same, and needs no other to be read.
//! The head has a checksum of all blocks in their order, which is checked before a restore uses any of them.

mod block;
mod residuals;

use std::sync::{Arc, Weak};

use lockstep_program::Datum;
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use self::block::{BLOCK_BYTES, Block};
pub use self::block::{BlockHash, apply_difference};
use crate::spill::sorter::Run;
use crate::{Caller, Chore, Error, Plan, Result, Shard, parallel_chores};

/// Hands each piece of a partition, in order, to the function given.
pub type ReadPieces<'a> = dyn Fn(PartitionId, &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> + Sync + 'a;

/// Is given a snapshot of one partition, which has no header.
pub(crate) type WritePart<'a> = dyn Fn(&Snapshot) -> Result<()> + Sync + 'a;

pub struct Snapshot {
    /// The same on all members: the position, the aggregate and, of a job that settles, the limit.
    pub header: Vec<u8>,
    parts: Vec<Part>,
}

struct Part {
    partition: PartitionId,
    head: Vec<u8>,
    blocks: Vec<Arc<Block>>,
    /// The previous snapshot's blocks, which this one does not keep in memory.
    previous: Vec<(BlockHash, Weak<Block>)>,
    /// Runs never change, so they are shared rather than copied.
    runs: Vec<Arc<Run>>,
}

/// A piece, as it is best told to someone who has the computation's previous snapshot.
pub enum Change<'a> {
    /// This piece is not a block.
    Piece(&'a [u8]),
    Block(&'a [u8]),
    Unchanged(BlockHash),
    /// [`apply_difference`] makes the block from these bytes and the block that is named.
    Difference(BlockHash, &'a [u8]),
}

impl Snapshot {
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.parts.iter().map(|part| part.partition)
    }

    /// Whether it keeps spilled messages on scratch.
    pub fn uses_scratch(&self) -> bool {
        self.parts.iter().flat_map(|part| &part.runs).any(|run| run.scratch_bytes > 0)
    }

    /// Whether some of those messages are in a file that has failed a read.
    pub fn is_spoilt(&self) -> bool {
        self.parts.iter().flat_map(|part| &part.runs).any(|run| run.is_spoilt())
    }

    /// Counts the blocks that differ from the previous snapshot's, and all blocks.
    pub fn count_changes(&self) -> (u64, u64) {
        let blocks: usize = self.parts.iter().map(|part| part.blocks.len()).sum();
        let pairs = self.parts.iter().flat_map(|part| part.blocks.iter().zip(&part.previous));
        ((blocks - pairs.filter(|(block, (hash, _))| block.hash == *hash).count()) as u64, blocks as u64)
    }

    /// `partition` must be one of [`Self::partitions`].
    pub fn read(&self, partition: PartitionId, take: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.read_changes(partition, false, &mut |change| match change {
            Change::Piece(bytes) | Change::Block(bytes) => take(bytes),
            Change::Unchanged(_) | Change::Difference(..) => unreachable!("these need a base"),
        })
    }

    /// As [`Self::read`], without the uncombined messages, for [`crate::Computation::share_messages`].
    pub fn read_vertices(
        &self,
        partition: PartitionId,
        take: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let part = self.part(partition);
        take(&part.head)?;
        part.blocks.iter().try_for_each(|block| take(&block.encoded))
    }

    pub(crate) fn runs(&self, partition: PartitionId) -> Vec<Arc<Run>> {
        self.part(partition).runs.clone()
    }

    fn part(&self, partition: PartitionId) -> &Part {
        self.parts.iter().find(|part| part.partition == partition).expect("a partition of this snapshot")
    }

    /// Gives the same pieces as [`Self::read`]. If the reader `has_base`, they may refer to the previous snapshot.
    pub fn read_changes(
        &self,
        partition: PartitionId,
        has_base: bool,
        take: &mut dyn FnMut(Change) -> Result<()>,
    ) -> Result<()> {
        let part = self.part(partition);
        take(Change::Piece(&part.head))?;
        let mut scratch = Default::default();
        for (nth, block) in part.blocks.iter().enumerate() {
            match part.previous.get(nth).filter(|_| has_base) {
                None => take(Change::Block(&block.encoded))?,
                Some(&(hash, _)) if hash == block.hash => take(Change::Unchanged(hash))?,
                Some((hash, base)) => {
                    match base.upgrade().and_then(|it| block.difference_from(&it, &mut scratch)) {
                        Some(difference) => take(Change::Difference(*hash, &difference))?,
                        None => take(Change::Block(&block.encoded))?,
                    }
                }
            }
        }
        let mut bytes = Vec::new();
        for run in &part.runs {
            let mut page = 0;
            while run.read_page(page, &mut bytes)? {
                take(Change::Piece(&bytes))?;
                page += 1;
            }
        }
        Ok(())
    }
}

/// Takes one computation's snapshots. It lets go of each block of the previous one as soon as the next has replaced it,
/// so the two together take the memory of one.
pub(crate) struct Snapshotter<'a> {
    plan: Arc<Plan>,
    /// The blocks of each shard in the previous snapshot.
    previous: Vec<Mutex<Vec<Arc<Block>>>>,
    /// If this is set, it is given each partition's state, and nothing is kept.
    write: Option<&'a WritePart<'a>>,
}

impl<'a> Snapshotter<'a> {
    pub fn new(plan: Arc<Plan>, write: Option<&'a WritePart<'a>>) -> Self {
        Snapshotter { previous: plan.shards.iter().map(|_| Mutex::default()).collect(), plan, write }
    }

    /// `put` writes the vertices of one of the plan's shards, and gives the runs of its uncombined messages.
    pub fn take(
        &self,
        header: Vec<u8>,
        put: impl Fn(usize, &mut Writer) -> Vec<Arc<Run>> + Sync,
    ) -> Result<Snapshot> {
        let parts = parallel_chores(self.plan.shards.iter().enumerate(), |buffers, (index, shard)| {
            let mut blocks = self.previous[index].lock();
            let previous = blocks.iter().map(|block| (block.hash, Arc::downgrade(block))).collect();
            let mut writer = Writer { blocks: &mut blocks, count: 0, buffers };
            let (runs, count) = (put(index, &mut writer), writer.count);
            blocks.truncate(count);
            let mut head = Vec::new();
            (fingerprint(shard), count as u64, checksum(blocks.iter().map(|block| block.hash)))
                .encode(&mut head);
            let part = Part { partition: shard.id, head, blocks: blocks.clone(), previous, runs };
            let Some(write) = self.write else { return Ok(Some(part)) };
            blocks.clear();
            Caller::waiting(|| write(&Snapshot { header: Vec::new(), parts: vec![part] })).map(|()| None)
        })?;
        Ok(Snapshot { header, parts: parts.into_iter().flatten().collect() })
    }
}

/// Cuts what is written of a shard's vertices into blocks. A restore reads it all as one run of bytes.
pub(crate) struct Writer<'a> {
    /// The first `count` are the new snapshot's, and the others still the previous one's.
    blocks: &'a mut Vec<Arc<Block>>,
    count: usize,
    buffers: &'a mut [Vec<u8>; 2],
}

impl Writer<'_> {
    /// These should come first, so that nothing of varying length moves them to other blocks.
    pub fn put_values<V: Datum>(&mut self, values: &[V]) {
        for values in values.chunks(block_length::<V>()) {
            self.put(|out| V::encode_all(values, out));
        }
    }

    /// This is for data whose number varies, such as the messages that wait.
    pub fn put_each<'d, D: Datum>(&mut self, data: impl Iterator<Item = &'d D>) {
        let mut data = data.peekable();
        while data.peek().is_some() {
            self.put(|out| data.by_ref().take(block_length::<D>()).for_each(|datum| datum.encode(out)));
        }
    }

    /// What `encode` appends starts a new block.
    pub fn put(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.buffers[0].clear();
        encode(&mut self.buffers[0]);
        self.cut_blocks();
    }

    fn cut_blocks(&mut self) {
        let [plain, scratch] = &mut *self.buffers;
        for plain in plain.chunks(BLOCK_BYTES) {
            let hash = BlockHash::of(plain);
            // The block before is often the same too, where no path has reached or one component lies.
            let mut near = self.blocks[self.count.saturating_sub(1)..].iter().take(2).rev();
            let known = near.find(|block| block.hash == hash).cloned();
            let block = known.unwrap_or_else(|| Arc::new(Block::new(hash, plain, scratch)));
            match self.blocks.get_mut(self.count) {
                Some(previous) => *previous = block,
                None => self.blocks.push(block),
            }
            self.count += 1;
        }
    }
}

fn block_length<D>() -> usize {
    BLOCK_BYTES / size_of::<D>().clamp(1, BLOCK_BYTES)
}

/// Hands out the pieces of `shard`. Either function gives `None` for one that does not fit.
pub(crate) fn read_shard(
    read: &ReadPieces,
    shard: &Shard,
    mut take_vertices: impl FnMut(&[u8]) -> Option<()>,
    mut take_page: impl FnMut(&[u8]) -> Result<Option<()>>,
) -> Result<()> {
    let misfit = || Error::misfit(format!("the saved state of partition {}", shard.id));
    let (mut head, mut hashes, mut has_vertices) = (None, Vec::new(), false);
    let (mut vertices, mut scratch) = (Vec::new(), Vec::new());
    let mut take_piece = |mut piece: &[u8]| {
        if has_vertices {
            return take_page(piece)?.ok_or_else(misfit);
        }
        match head {
            None => head = <(_, u64, u64)>::decode(&mut piece).filter(|(it, ..)| fingerprint(shard) == *it),
            Some(_) => hashes.push(block::decode(piece, &mut scratch, &mut vertices).ok_or_else(misfit)?),
        }
        let (_, blocks, whole) = head.ok_or_else(misfit)?;
        has_vertices = hashes.len() as u64 == blocks;
        if has_vertices {
            let is_whole = checksum(hashes.iter().copied()) == whole;
            is_whole.then(|| take_vertices(&std::mem::take(&mut vertices))).flatten().ok_or_else(misfit)?;
        }
        Ok(())
    };
    read(shard.id, &mut |piece| Chore::Data.run(|| take_piece(piece)))?;
    has_vertices.then_some(()).ok_or_else(misfit)
}

/// Fills `values` with what [`Writer::put_values`] has written of as many.
pub(crate) fn take_values<V: Datum>(input: &mut &[u8], values: &mut [V]) -> Option<()> {
    values.iter_mut().try_for_each(|value| V::decode(input).map(|decoded| *value = decoded))
}

fn checksum(hashes: impl Iterator<Item = BlockHash>) -> u64 {
    xxh3_64(&Vec::from_iter(hashes.flat_map(|hash| hash.0)))
}

/// Guards against state that was saved for other vertices than a rebuilt partition has.
fn fingerprint(shard: &Shard) -> (u64, u64, (u64, u64)) {
    let (ids, renumbering) = (&shard.ids, shard.partition.renumbering().map_or(0, |hash| hash.0));
    let ends = ids.len().checked_sub(1).map_or((0, 0), |last| (ids.get(0), ids.get(last)));
    (renumbering, ids.len() as u64, ends)
}

#[cfg(test)]
impl Snapshot {
    /// Returns the same snapshot with the last block of each partition altered, and with checksums that fit.
    pub(crate) fn with_last_blocks(&self, alter: impl Fn(&mut Vec<u8>)) -> Snapshot {
        let forge = |part: &Part| {
            let (mut blocks, mut plain, mut head) = (part.blocks.clone(), Vec::new(), part.head.clone());
            block::decode(&blocks.pop().unwrap().encoded, &mut Vec::new(), &mut plain).unwrap();
            alter(&mut plain);
            blocks.push(Arc::new(Block::new(BlockHash::of(&plain), &plain, &mut Vec::new())));
            head.truncate(head.len() - 8);
            checksum(blocks.iter().map(|block| block.hash)).encode(&mut head);
            Part { partition: part.partition, head, blocks, previous: Vec::new(), runs: Vec::new() }
        };
        Snapshot { header: self.header.clone(), parts: self.parts.iter().map(forge).collect() }
    }
}
