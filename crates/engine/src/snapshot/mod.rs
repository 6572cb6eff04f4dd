//! A member's state at the start of a superstep, as bytes.
//!
//! It is keyed by partition and says nothing of mirrors or ranks, so any member of any later attempt can take any part of it
//! up. A partition is a sequence of *pieces*: a block with the digest of its edges, the blocks of its vertices, an empty block, and then the pages of its
//! uncombined messages, if it has any.
//!
//! A snapshot is streamed: each block is coded while it is in the cache, and no thread holds more than one batch.

mod block;
mod residuals;
mod rounding;

use std::any::TypeId;
use std::ops::Range;
use std::sync::Arc;

use lockstep_program::Datum;
use lockstep_protocol::PartitionId;
use xxhash_rust::xxh3::xxh3_64;

use self::block::BLOCK_BYTES;
pub(crate) use self::block::Chain;
pub(crate) use self::rounding::Rounding;
use crate::spill::sorter::Run;
use crate::{CallScope, Caller, Error, Page, PageBuffer, Plan, Result, Shard, parallel_calls};

/// Pieces are written in batches of about this size, so that a reader finds a partition in long runs although threads take turns.
const BATCH_BYTES: usize = 2 << 20;

const NO_DIGEST: u64 = 0;

/// Hands each piece of a partition, in order, to the function given.
pub type ReadPieces<'a> = dyn Fn(PartitionId, &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> + Sync + 'a;

/// Takes the next pieces of a partition.
pub type WritePieces<'a> = dyn Fn(PartitionId, &[&[u8]]) -> Result<()> + Sync + 'a;

/// Takes one snapshot.
pub(crate) struct Snapshotter<'a> {
    pub plan: &'a Plan,
    pub write: &'a WritePieces<'a>,
    /// Values and combined messages that are plain `f64`s lose so many low bits.
    pub dropped_bits: u32,
}

impl Snapshotter<'_> {
    /// `put` writes the vertices of one of the plan's shards, and returns the runs of its uncombined messages. The `header` is
    /// returned once all is written.
    pub fn take(
        &self,
        header: Vec<u8>,
        put: impl Fn(usize, &mut Writer) -> Vec<Arc<Run>> + Sync,
    ) -> Result<Vec<u8>> {
        parallel_calls(self.plan.shards.iter().enumerate(), |buffers, (index, shard)| {
            let mut writer = Writer {
                snapshotter: self,
                partition: shard.id,
                chain: chain_for(shard),
                buffers,
                pages: Vec::new(),
                outcome: Ok(()),
            };
            writer.put(|out| shard.partition.digest.unwrap_or(NO_DIGEST).encode(out));
            let runs = put(index, &mut writer);
            writer.finish(&runs)
        })?;
        Ok(header)
    }
}

/// Cuts what is written of a shard's vertices into blocks. A restore reads it all as one run of bytes.
pub(crate) struct Writer<'a> {
    snapshotter: &'a Snapshotter<'a>,
    partition: PartitionId,
    chain: Chain,
    buffers: &'a mut Buffers,
    pages: Vec<Page>,
    /// Nothing more is written after an error.
    outcome: Result<()>,
}

#[derive(Default)]
struct Buffers {
    plain: Vec<u8>,
    batch: Vec<u8>,
    /// Where each piece lies in the batch.
    pieces: Vec<Range<usize>>,
}

impl Writer<'_> {
    pub fn put_values<V: Datum>(&mut self, values: &[V]) {
        for values in values.chunks(block_length::<V>()) {
            self.put_data::<V>(|out| V::encode_all(values, out));
        }
    }

    /// This is for data that are not in one slice, such as the messages that wait.
    pub fn put_each<'d, D: Datum>(&mut self, data: impl Iterator<Item = &'d D>) {
        let mut data = data.peekable();
        while data.peek().is_some() {
            self.put_data::<D>(|out| {
                data.by_ref().take(block_length::<D>()).for_each(|datum| datum.encode(out))
            });
        }
    }

    fn put_data<D: Datum>(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let dropped_bits = self.snapshotter.dropped_bits;
        self.put(|out| {
            encode(out);
            if dropped_bits > 0 && TypeId::of::<D>() == TypeId::of::<f64>() {
                rounding::round_all(out, dropped_bits);
            }
        });
    }

    /// What `encode` appends starts a new block.
    pub fn put(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut plain = std::mem::take(&mut self.buffers.plain);
        plain.clear();
        encode(&mut plain);
        plain.chunks(BLOCK_BYTES).for_each(|plain| self.put_piece(|chain, out| chain.put(plain, out)));
        self.buffers.plain = plain;
    }

    /// Each of the `pages` becomes a piece after the vertices, as a page of uncombined messages does.
    pub fn put_pages(&mut self, pages: &[Page]) {
        self.pages.extend_from_slice(pages);
    }

    fn put_piece(&mut self, append: impl FnOnce(&mut Chain, &mut Vec<u8>)) {
        let Buffers { batch, pieces, .. } = self.buffers;
        let start = batch.len();
        append(&mut self.chain, batch);
        pieces.push(start..batch.len());
        if batch.len() + 2 * BLOCK_BYTES > BATCH_BYTES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let Buffers { batch, pieces, .. } = self.buffers;
        let pieces = Vec::from_iter(pieces.drain(..).map(|range| &batch[range]));
        if self.outcome.is_ok() {
            self.outcome = Caller::waiting(|| (self.snapshotter.write)(self.partition, &pieces));
        }
        batch.clear();
    }

    fn finish(mut self, runs: &[Arc<Run>]) -> Result<()> {
        self.put_piece(|chain, out| chain.put(&[], out));
        let (mut bytes, mut buffer) = (Vec::new(), PageBuffer::default());
        for page in std::mem::take(&mut self.pages) {
            let page = page.read(&mut buffer)?;
            self.put_piece(|_, out| out.extend_from_slice(page));
        }
        for run in runs {
            let mut page = 0;
            while self.outcome.is_ok() && run.read_page(page, &mut bytes)? {
                self.put_piece(|_, out| out.extend_from_slice(&bytes));
                page += 1;
            }
        }
        self.flush();
        self.outcome
    }
}

fn block_length<D>() -> usize {
    BLOCK_BYTES / size_of::<D>().clamp(1, BLOCK_BYTES)
}

/// Hands out the pieces of `shard`. Either function returns `None` for one that does not fit.
pub(crate) fn read_shard(
    read: &ReadPieces,
    shard: &Shard,
    mut take_vertices: impl FnMut(&[u8]) -> Option<()>,
    mut take_page: impl FnMut(&[u8]) -> Result<Option<()>>,
) -> Result<()> {
    let misfit = || Error::misfit(format!("the saved state of partition {}", shard.id));
    let (mut chain, mut vertices, mut has_vertices) = (chain_for(shard), Vec::new(), false);
    let mut take_piece = |piece: &[u8]| {
        if has_vertices {
            return take_page(piece)?.ok_or_else(misfit);
        }
        has_vertices = chain.take(piece, &mut vertices).ok_or_else(misfit)? == 0;
        if has_vertices {
            let mut rest = &std::mem::take(&mut vertices)[..];
            check_digest(u64::decode(&mut rest).ok_or_else(misfit)?, shard)?;
            take_vertices(rest).ok_or_else(misfit)?;
        }
        Ok(())
    };
    read(shard.id, &mut |piece| CallScope::Data.run(|| take_piece(piece)))?;
    has_vertices.then_some(()).ok_or_else(misfit)
}

/// Refuses state that was `saved` for the same vertices with other edges.
fn check_digest(saved: u64, shard: &Shard) -> Result<()> {
    match shard.partition.digest {
        Some(own) if own != saved && saved != NO_DIGEST => Err(Error::WrongGraph(format!(
            "partition {} has other edges than it had at the checkpoint",
            shard.id
        ))),
        _ => Ok(()),
    }
}

/// Fills `values` with what [`Writer::put_values`] has written of as many.
pub(crate) fn take_values<V: Datum>(input: &mut &[u8], values: &mut [V]) -> Option<()> {
    values.iter_mut().try_for_each(|value| V::decode(input).map(|decoded| *value = decoded))
}

/// The chain starts with a fingerprint of the shard, which guards against state that was saved for other vertices than a
/// rebuilt partition has.
pub(crate) fn chain_for(shard: &Shard) -> Chain {
    let (ids, renumbering) = (&shard.ids, shard.partition.renumbering().map_or(0, |hash| hash.0));
    let (first, last) = ids.len().checked_sub(1).map_or((0, 0), |last| (ids.get(0), ids.get(last)));
    Chain::new(xxh3_64(bytemuck::bytes_of(&[renumbering, ids.len() as u64, first, last])))
}
