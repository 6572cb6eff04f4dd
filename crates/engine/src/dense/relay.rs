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
use std::sync::Arc;

use lockstep_graph::Numbering;
use lockstep_net::{Forward, SecondHop};
use lockstep_program::{Combiner, Program};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::lane::{Division, Masks, mask_of};
use super::receive_map::{Delivered, MessageBatches, MirrorLists, ReceiveMaps, RunMasks};
use crate::bits::Set;
use crate::coding::{Encoder, Filled, SenderState};
use crate::frames::{self, BY_MIRROR, LANES, Lane, Tape, put_batch};
use crate::{
    Caller, Error, PageBuffer, Pager, Result, Watched, parallel_calls, parallel_map, parallel_map_on,
};

/// A frame leaves once it has this much, so that the network works while the rest is folded.
const FRAME_BYTES: usize = 256 << 10;

/// These are in the order of their [`Key`]s and lanes. There are none in a direct exchange.
#[derive(Default)]
pub(crate) struct RelayBuffers(Vec<RelayBuffer>);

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
        RelayBuffers(relay_buffers)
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
        self.0 = parts.into_iter().flatten().filter(|relay_buffer| relay_buffer.mirrors > 0).collect();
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
    relay_buffers: &'a [RelayBuffer],
    encoder: Encoder<'a>,
    /// The batches that have arrived for each relay buffer.
    waiting: Mutex<Vec<MessageBatches>>,
    buffer_pool: Mutex<Vec<Watched<PooledBuffer<M>>>>,
}

/// A relay buffer with the batches to fold.
type Ready<'a> = (&'a RelayBuffer, MessageBatches);

impl<'a, M: Default + Send> Relay<'a, M> {
    pub fn new(RelayBuffers(relay_buffers): &'a RelayBuffers, encoder: Encoder<'a>) -> Self {
        let waiting = Mutex::new(relay_buffers.iter().map(|_| MessageBatches::default()).collect());
        Relay { relay_buffers, encoder, waiting, buffer_pool: Mutex::default() }
    }

    /// Takes the batches of one frame, and forwards the relay buffers that they complete.
    pub fn receive<P: Program<Message = M>>(
        &self,
        batches: Vec<(Key, Delivered)>,
        forward: Forward,
    ) -> Result<()> {
        let (mut waiting, mut complete) = (self.waiting.lock(), Vec::new());
        for (key, batch) in batches {
            let index =
                self.relay_buffers.binary_search_by_key(&(key, batch.batch.lane), |it| (it.key, it.lane));
            let index = index.map_err(|_| Error::malformed_frame())?;
            waiting[index].push(batch);
            if self.relay_buffers[index].receive_maps.are_all_in(&waiting[index]) {
                complete.push((&self.relay_buffers[index], std::mem::take(&mut waiting[index])));
            }
        }
        drop(waiting);
        if complete.is_empty() {
            return Ok(());
        }
        let mut pooled_buffer = self.buffer_pool.lock().pop().unwrap_or_default();
        let send = |owner, messages, frame| {
            forward(owner, messages, frame);
            Ok(())
        };
        by_owner(&mut complete).try_for_each(|relay_buffers| {
            fold_and_send::<P>(relay_buffers, &self.encoder, &mut pooled_buffer, &send)
        })?;
        self.buffer_pool.lock().push(pooled_buffer);
        Ok(())
    }

    /// Sends the relay buffers that still wait. The row must have sent all that it will.
    pub fn finish<P: Program<Message = M>>(&self, own: Rank, second_hop: &SecondHop<Error>) -> Result<()> {
        let waiting = Vec::from_iter(self.waiting.lock().iter_mut().map(std::mem::take));
        let mut rest: Vec<_> =
            self.relay_buffers.iter().zip(waiting).filter(|(_, batches)| !batches.is_empty()).collect();
        let below = rest.partition_point(|(relay_buffer, _)| relay_buffer.key.0 < own);
        rest.rotate_left(below);
        parallel_calls(by_owner(&mut rest), |pooled_buffer, relay_buffers| {
            fold_and_send::<P>(relay_buffers, &self.encoder, pooled_buffer, &|owner, messages, frame| {
                Caller::waiting(|| second_hop.send(owner, messages, frame))
            })
        })
        .map(drop)
    }
}

fn by_owner<'a, 'b>(relay_buffers: &'a mut [Ready<'b>]) -> impl Iterator<Item = &'a mut [Ready<'b>]> + Send {
    relay_buffers.chunk_by_mut(|a, b| a.0.key.0 == b.0.key.0)
}

/// The `relay_buffers` all have the same owner.
fn fold_and_send<P: Program>(
    relay_buffers: &mut [Ready],
    encoder: &Encoder,
    pooled_buffer: &mut PooledBuffer<P::Message>,
    send: &dyn Fn(Rank, u64, Vec<u8>) -> Result<()>,
) -> Result<()> {
    let (owner, mut frame, mut messages) = (relay_buffers[0].0.key.0, vec![BY_MIRROR], 0);
    let mut relay_buffers = relay_buffers.iter_mut().peekable();
    while let Some((relay_buffer, batches)) = relay_buffers.next() {
        messages += relay_buffer.fold::<P>(std::mem::take(batches), encoder, pooled_buffer, &mut frame)?;
        if frame.len() >= FRAME_BYTES || relay_buffers.peek().is_none() {
            send(owner, std::mem::take(&mut messages), std::mem::replace(&mut frame, vec![BY_MIRROR]))?;
        }
    }
    Ok(())
}

/// Working memory.
#[derive(Default)]
struct PooledBuffer<M> {
    totals: Vec<M>,
    mirrors: Vec<u32>,
    buffers: [PageBuffer; 2],
}

impl RelayBuffer {
    pub fn new(key: Key, lane: Lane, receive_maps: ReceiveMaps, mirrors: usize) -> RelayBuffer {
        RelayBuffer { key, lane, receive_maps, mirrors, coding: SenderState::default() }
    }

    /// Adds one batch for all the `batches` to `frame`, and gives how many messages it stands for.
    fn fold<P: Program>(
        &self,
        batches: MessageBatches,
        encoder: &Encoder,
        pooled_buffer: &mut PooledBuffer<P::Message>,
        frame: &mut Vec<u8>,
    ) -> Result<u64> {
        let PooledBuffer { totals, mirrors, buffers } = pooled_buffer;
        totals.clear();
        totals.resize(self.mirrors, P::Combiner::empty());
        let mut reached = Set::none(self.mirrors);
        let folded = self.receive_maps.fold::<P>(batches, totals, &mut reached, buffers)?;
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
        let relay_buffers =
            RelayBuffers(vec![RelayBuffer { key, lane: Lane::Main, receive_maps, mirrors: 1, coding }]);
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
                let batches = Delivered::all(Rank(rank), frame_of(2, values[rank as usize]), &pager).unwrap();
                relay
                    .receive::<PageRank>(batches.into_iter().map(|batch| (key, batch)).collect(), &forward)
                    .unwrap();
            }
            assert_eq!(sent.into_inner(), [(key.0, 6, frame_of(6, 1.0))]);
        }
    }
}
