//! Combines a worker row's messages for the members that it reaches through this one.
//!
//! For each of their partitions a relay has a *relay buffer*, with a mirror for every vertex that anyone in the
//! row has one for. A page that the whole row links to thus gets one value from it. To the partition's
//! owner, a relay's mirrors are like those of any sender.
//!
//! A relay buffer is folded and forwarded as soon as it has a batch from every member that has mirrors in it, so that the
//! network works while the row still computes. One that lacks a batch waits until the row has ended the first hop.
//! Batches are folded by rank in both cases, so the moment has no effect on the bits.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;

use lockstep_graph::Numbering;
use lockstep_net::{Forward, SecondHop};
use lockstep_program::{Combiner, Program};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::lane::{Division, Masks, mask_of};
use super::receive_map::{Delivered, MessageBatches, MirrorLists, ReceiveMaps, RunMasks};
use crate::bits::Set;
use crate::cache::prefetch_all;
use crate::coding::{Encoder, Filled, SenderState};
use crate::frames::{self, BY_MIRROR, LANES, Lane, Tape, put_batch};
use crate::{
    Caller, Error, PageBuffer, Pager, Result, Watched, parallel_calls, parallel_map, parallel_map_on,
};

/// A frame leaves once it has this much, so that the network works while the rest is folded.
const FRAME_BYTES: usize = 256 << 10;

/// These are in the order of their [`Key`]s and lanes. There are none in a direct exchange.
#[derive(Default)]
pub(crate) struct RelayBuffers(Vec<RelayBuffer>, Directory);

/// This has what an arriving batch needs to know of its relay buffer, by partition and lane. A wide job's relay gets tens of thousands
/// of small batches in a superstep, and the buffers themselves are never in cache by then.
type Directory = Vec<[Option<Listing>; LANES.len()]>;

#[derive(Clone, Copy)]
struct Listing {
    index: u32,
    senders: NonZeroU32,
}

/// A partition's owner, and the partition.
pub(crate) type Key = (Rank, PartitionId);

pub(crate) struct RelayBuffer {
    pub key: Key,
    pub lane: Lane,
    pub receive_maps: ReceiveMaps,
    pub mirrors: usize,
    coding: SenderState,
}

impl FromIterator<RelayBuffer> for RelayBuffers {
    fn from_iter<I: IntoIterator<Item = RelayBuffer>>(relay_buffers: I) -> Self {
        let mut relay_buffers = Vec::from_iter(relay_buffers);
        relay_buffers.sort_by_key(|relay_buffer| (relay_buffer.key, relay_buffer.lane));
        let partitions = relay_buffers.iter().map(|it| it.key.1.index() + 1).max().unwrap_or(0);
        let mut directory = vec![[None; LANES.len()]; partitions];
        for (index, RelayBuffer { key, lane, receive_maps, .. }) in (0..).zip(&relay_buffers) {
            directory[key.1.index()][*lane as usize] =
                NonZeroU32::new(receive_maps.senders() as u32).map(|senders| Listing { index, senders });
        }
        RelayBuffers(relay_buffers, directory)
    }
}

impl IntoIterator for RelayBuffers {
    type Item = RelayBuffer;
    type IntoIter = std::vec::IntoIter<RelayBuffer>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl RelayBuffers {
    /// Gives mirrors to the ids that the row has named, and tells their owners.
    pub fn agree(
        own: Rank,
        mut lists: BTreeMap<Key, MirrorLists>,
        second_hop: &SecondHop<Error>,
        threads: usize,
        pager: &Arc<Pager>,
    ) -> Result<RelayBuffers> {
        // From the next rank on, so that a column's relays do not all turn to the same owner first.
        let in_turn = lists.split_off(&(own, PartitionId(0))).into_iter().chain(lists);
        let relay_buffers = parallel_map_on(threads, in_turn, |memory, (key, lists)| {
            let (ids, numbering, buffer): &mut (Vec<u64>, Numbering, _) = memory;
            ids.clear();
            lists.append_to(ids, buffer)?;
            numbering.number_mostly_distinct(ids);
            let (mirrors, mut frame) = (numbering.distinct.len(), Vec::new());
            frames::put_mirror_list(&mut frame, (key.1, Tape::Home), ids.len() as u32, &numbering.distinct);
            second_hop.send(key.0, mirrors as u64, frame)?;
            let receive_maps = ReceiveMaps::new(&lists, &numbering.numbers, pager)?;
            Ok(RelayBuffer::new(key, Lane::Main, receive_maps, mirrors))
        })?;
        Ok(relay_buffers.into_iter().collect())
    }

    pub fn forget_histories(&mut self) {
        for relay_buffer in &mut self.0 {
            relay_buffer.coding = SenderState::default();
            relay_buffer.receive_maps.forget_histories();
        }
    }

    /// Divides each relay buffer between the lanes. The mask of its partition has a bit for each mirror that leads to a sink.
    /// Returns such a mask for each run that leads to one of them.
    pub fn divide(&mut self, masks: &Masks, pager: &Arc<Pager>) -> Result<Vec<(PartitionId, RunMasks)>> {
        let parts = parallel_map(
            std::mem::take(&mut self.0),
            |(), RelayBuffer { key, receive_maps, mirrors, .. }| {
                let division = Division::of_mirrors(mask_of(masks, (key.1, Tape::Home), mirrors)?, mirrors);
                let part =
                    |(lane, receive_maps)| RelayBuffer::new(key, lane, receive_maps, division.len_of(lane));
                let (receive_maps, masks) = receive_maps.divide(&division, pager)?;
                Ok((Vec::from_iter(LANES.into_iter().zip(receive_maps).map(part)), (key.1, masks)))
            },
        )?;
        let (parts, masks): (Vec<_>, _) = parts.into_iter().unzip();
        *self = parts.into_iter().flatten().filter(|relay_buffer| relay_buffer.mirrors > 0).collect();
        Ok(masks)
    }

    /// Returns the sender and the length of each run of mirrors that leads to a relay buffer.
    pub fn receive_map_mirrors(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.0.iter().flat_map(|relay_buffer| relay_buffer.receive_maps.mirrors())
    }

    /// Returns the receiver and the length of each relay buffer's own mirrors.
    pub fn send_map_mirrors(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.0.iter().map(|relay_buffer| (relay_buffer.key.0, relay_buffer.mirrors))
    }
}

/// One superstep's batches that wait in a relay's buffers.
pub(crate) struct Relay<'a, M> {
    relay_buffers: &'a RelayBuffers,
    encoder: Encoder<'a>,
    waiting: Mutex<Waiting>,
    buffer_pool: Mutex<Vec<Watched<PooledBuffer<M>>>>,
}

/// The batches for each relay buffer form a linked list, so that adding one touches no memory that has left the cache.
#[derive(Default)]
struct Waiting {
    /// These are in the order of their arrival. Each has the place of the batch that came before it for the same buffer.
    batches: Vec<(Option<Delivered>, u32)>,
    /// For each relay buffer, this has its number of batches and the place of the last.
    lists: Vec<(u32, u32)>,
}

impl Waiting {
    fn take(&mut self, index: u32, batches: &mut MessageBatches) {
        let (count, mut place) = std::mem::take(&mut self.lists[index as usize]);
        for _ in 0..count {
            // The same sender's batches for the next buffers follow.
            prefetch_all(&self.batches[place as usize..][..1], 2 * size_of_val(&self.batches[0]));
            let (batch, earlier) = &mut self.batches[place as usize];
            batches.push(batch.take().expect("a batch is in one list"));
            place = *earlier;
        }
    }
}

impl<'a, M: Default + Send> Relay<'a, M> {
    pub fn new(relay_buffers: &'a RelayBuffers, encoder: Encoder<'a>) -> Self {
        Relay { relay_buffers, encoder, waiting: Mutex::default(), buffer_pool: Mutex::default() }
    }

    /// Takes a batch for another member's partition. If it was the last for its relay buffer, that is added to the `complete` ones.
    pub fn add(&self, delivered: Delivered, complete: &mut Vec<u32>) -> Result<()> {
        let (RelayBuffers(relay_buffers, directory), batch) = (self.relay_buffers, &delivered.batch);
        let listing = directory.get(batch.partition.index()).and_then(|lanes| lanes[batch.lane as usize]);
        let Listing { index, senders } = listing.ok_or_else(Error::malformed_frame)?;
        let Waiting { batches, lists } = &mut *self.waiting.lock();
        lists.resize(relay_buffers.len(), (0, 0));
        let (count, last) = &mut lists[index as usize];
        let earlier = std::mem::replace(last, batches.len() as u32);
        batches.push((Some(delivered), earlier));
        *count += 1;
        complete.extend((*count == senders.get()).then_some(index));
        Ok(())
    }

    /// Folds the relay buffers that are `complete`, and forwards them.
    pub fn forward<P: Program<Message = M>>(&self, complete: &[u32], forward: Forward) -> Result<()> {
        if complete.is_empty() {
            return Ok(());
        }
        let mut pooled_buffer = self.buffer_pool.lock().pop().unwrap_or_default();
        let send = |owner, messages, frame| {
            forward(owner, messages, frame);
            Ok(())
        };
        self.by_owner(complete)
            .try_for_each(|same| self.fold_and_send::<P>(same, &mut pooled_buffer, &send))?;
        self.buffer_pool.lock().push(pooled_buffer);
        Ok(())
    }

    /// Sends the relay buffers that still wait. The row must have sent all that it will.
    pub fn finish<P: Program<Message = M>>(&self, own: Rank, second_hop: &SecondHop<Error>) -> Result<()> {
        let has_any = |(index, &(count, _)): (u32, &(u32, u32))| (count > 0).then_some(index);
        let mut rest = Vec::from_iter((0..).zip(&self.waiting.lock().lists).filter_map(has_any));
        let below = rest.partition_point(|&index| self.owner_of(index) < own);
        rest.rotate_left(below);
        parallel_calls(Vec::from_iter(self.by_owner(&rest)), |pooled_buffer, same| {
            self.fold_and_send::<P>(same, pooled_buffer, &|owner, messages, frame| {
                Caller::waiting(|| second_hop.send(owner, messages, frame))
            })
        })
        .map(drop)
    }

    fn owner_of(&self, index: u32) -> Rank {
        self.relay_buffers.0[index as usize].key.0
    }

    fn by_owner<'i>(&self, indexes: &'i [u32]) -> impl Iterator<Item = &'i [u32]> {
        indexes.chunk_by(|&a, &b| self.owner_of(a) == self.owner_of(b))
    }

    /// The relay buffers with these `indexes` all have the same owner.
    fn fold_and_send<P: Program<Message = M>>(
        &self,
        indexes: &[u32],
        pooled_buffer: &mut PooledBuffer<M>,
        send: &dyn Fn(Rank, u64, Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        indexes.iter().for_each(|&index| self.relay_buffers.0[index as usize].receive_maps.prefetch());
        let mut messages = 0;
        for (nth, &index) in indexes.iter().enumerate() {
            if pooled_buffer.frame.is_empty() {
                pooled_buffer.frame.push(BY_MIRROR);
            }
            self.waiting.lock().take(index, &mut pooled_buffer.batches);
            messages += self.relay_buffers.0[index as usize].fold::<P>(&self.encoder, pooled_buffer)?;
            let frame = &mut pooled_buffer.frame;
            if frame.len() >= FRAME_BYTES || nth + 1 == indexes.len() {
                // Growing each frame step by step would be slow in a heap that has many holes.
                send(self.owner_of(index), std::mem::take(&mut messages), frame.clone())?;
                frame.clear();
            }
        }
        Ok(())
    }
}

/// Working memory.
#[derive(Default)]
struct PooledBuffer<M> {
    batches: MessageBatches,
    totals: Vec<M>,
    reached: Set,
    mirrors: Vec<u32>,
    buffers: [PageBuffer; 2],
    frame: Vec<u8>,
}

impl RelayBuffer {
    pub fn new(key: Key, lane: Lane, receive_maps: ReceiveMaps, mirrors: usize) -> RelayBuffer {
        RelayBuffer { key, lane, receive_maps, mirrors, coding: SenderState::default() }
    }

    /// Adds one batch for all of the `pooled_buffer`'s to its frame, and returns how many messages it stands for.
    fn fold<P: Program>(
        &self,
        encoder: &Encoder,
        pooled_buffer: &mut PooledBuffer<P::Message>,
    ) -> Result<u64> {
        let PooledBuffer { batches, totals, reached, mirrors, buffers, frame } = pooled_buffer;
        totals.clear();
        totals.resize(self.mirrors, P::Combiner::empty());
        reached.clear_for(self.mirrors);
        let folded = self.receive_maps.fold::<P>(batches, totals, reached, buffers)?;
        mirrors.clear();
        if !folded.all_full {
            reached.sort();
            mirrors.extend(reached.members().map(|mirror| mirror as u32));
            mirrors.iter().enumerate().for_each(|(entry, &mirror)| totals.swap(entry, mirror as usize));
            totals.truncate(mirrors.len());
        }
        let listed = if totals.len() < self.mirrors { &mirrors[..] } else { &[] };
        let ((owner, partition), filled) = (self.key, Filled { mirrors: self.mirrors, listed });
        put_batch(frame, (partition, self.lane), folded.messages, totals.len(), |body| {
            encoder.put_body(owner, &self.coding, filled, totals, body)
        })?;
        Ok(folded.messages)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use lockstep_net::Routes;
    use lockstep_program::Parameters;
    use lockstep_programs::PageRank;

    use super::*;
    use crate::PageKind;
    use crate::coding::{Compression, Policy};

    #[test]
    fn a_relay_buffer_leaves_with_its_last_batch_and_is_folded_in_turn() {
        let key = (Rank(7), PartitionId(9));
        let (pager, mut lists) = (Pager::new(Default::default()), MirrorLists::default());
        let unread = pager.keep(PageKind::Temporary, vec![0u8]).unwrap();
        (0..3).for_each(|rank| lists.push(Rank(rank), rank.into(), 1, unread.clone()));
        let (receive_maps, coding) =
            (ReceiveMaps::new(&lists, &[0; 3], &pager).unwrap(), SenderState::default());
        let relay_buffers = RelayBuffers::from_iter([RelayBuffer {
            key,
            lane: Lane::Main,
            receive_maps,
            mirrors: 1,
            coding,
        }]);
        let routes = Routes::new([0; 8].into(), 2);
        let encoder = Policy::new(&Parameters::build::<PageRank>([].into()).unwrap(), Compression::NONE);
        let encoder = encoder.encoder(&routes, Rank(0), 0, 1);
        let frame_of = |messages, value: f64| {
            let mut frame = vec![BY_MIRROR];
            let (state, filled) = (SenderState::default(), Filled { mirrors: 1, listed: &[] });
            put_batch(&mut frame, (key.1, Lane::Main), messages, 1, |body| {
                encoder.put_body(key.0, &state, filled, &[value], body)
            })
            .unwrap();
            frame
        };
        // The sum is 1 only if the third value is added last.
        let values = [1e20, -1e20, 1.0];
        for order in [[0, 1, 2], [2, 0, 1], [1, 2, 0]] {
            let (relay, sent) = (Relay::new(&relay_buffers, encoder), RefCell::new(Vec::new()));
            let forward = |to, messages, frame| sent.borrow_mut().push((to, messages, frame));
            for rank in order {
                assert!(sent.borrow().is_empty());
                let (frame, mut complete) = (frame_of(2, values[rank as usize]), Vec::new());
                Delivered::each(Rank(rank), frame, &pager, |batch| relay.add(batch, &mut complete)).unwrap();
                relay.forward::<PageRank>(&complete, &forward).unwrap();
            }
            assert_eq!(sent.into_inner(), [(key.0, 6, frame_of(6, 1.0))]);
        }
    }
}
