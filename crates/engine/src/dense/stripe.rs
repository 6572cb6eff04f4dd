//! The units of a dense superstep's work.
//!
//! A *stripe* is all of this member's rows whose targets lie in some neighbouring partitions. One thread
//! folds its rows into its mirrors, which are few enough to stay in cache, and sends them, a frame to each
//! relay (in a direct exchange, each owner). A mirror receives its rows in the order of their blocks, so where stripes are cut has no effect
//! on the result.

use std::borrow::Cow;
use std::ops::Range;

use lockstep_graph::BlockView;
use lockstep_net::{SharedMemory, Ticket};
use lockstep_program::{Datum, Program};
use lockstep_protocol::{PartitionId, Rank};

use super::outgoing::OutgoingValues;
use super::totals::{Pass, Source};
use crate::coding::{Encoder, Filled, PLAIN, SenderState};
use crate::frames::{LENT, Lane, Tape, batches_from, begin_batch, put_batch};
use crate::partition::BlockPage;
use crate::{Caller, Page, PageBuffer, ReadAhead, Result};

/// With 8-byte messages this many mirrors take 512 KiB, which is a small second-level cache. A stripe has more only if
/// one partition does. Fewer would mean smaller frames, and shorter runs of bins.
pub const STRIPE_MIRRORS: u64 = 1 << 16;

pub(crate) struct Stripe {
    /// This holds a [`RowMap`](super::rows::RowMap).
    pub rows: Page,
    /// These have the rows of the blocks that are dense in this stripe.
    pub tiles: Vec<Tile>,
    pub mirrors: usize,
    /// The mirrors of each partition, with those for one relay together.
    pub send_maps: Vec<SendMap>,
}

pub(crate) struct SendMap {
    /// This is the member that folds its batches, which is a relay or else the partition's owner.
    pub relay: Rank,
    pub partition: PartitionId,
    pub tape: Tape,
    lane: Lane,
    pub mirrors: Range<usize>,
    pub edges: u64,
    coding: SenderState,
}

/// Some rows of one block, without their targets.
#[derive(Clone)]
pub(crate) struct Tile {
    pub shard: u32,
    pub block: u32,
    pub edges: BlockPage,
}

impl Tile {
    pub fn read<'a>(&self, ahead: &ReadAhead, buffer: &'a mut PageBuffer) -> Result<BlockView<'a>> {
        ahead.reach(self.edges.page());
        self.edges.read(buffer)
    }
}

/// Sends a frame as [`lockstep_net::Round::send_reference`] does.
pub(crate) type Post<'a> = &'a (dyn Fn(Rank, u64, Vec<u8>, usize) -> Result<()> + Sync);

/// What all stripes of one superstep work from.
pub(crate) struct Sending<'a, P: Program> {
    pub program: &'a P,
    pub broadcasts: &'a [OutgoingValues<P::Message>],
    pub post: Post<'a>,
    pub shared_memory: &'a SharedMemory,
    pub encoder: Encoder<'a>,
    pub superstep: u64,
    /// In a replay this has, by partition, the superstep that it computes next. Otherwise it is empty.
    pub next_supersteps: &'a [u64],
}

impl<'a, P: Program> Sending<'a, P> {
    /// `edges` are those of the `tile`.
    pub fn source<'b>(&'b self, tile: &Tile, edges: BlockView<'b>) -> Source<'b, P::Message> {
        Source::new(edges, tile.block as usize, &self.broadcasts[tile.shard as usize])
    }

    /// A frame that is coded is small, and takes the link.
    fn send(&self, to: Rank, messages: u64, frame: Vec<u8>) -> Result<()> {
        if !self.encoder.codes_for(to) && self.shared_memory.lends_to(to) {
            let (mut heads, mut bodies, mut end) = (Vec::new(), Vec::new(), 0);
            for batch in batches_from(&frame, 1).flatten() {
                heads
                    .extend_from_slice(&frame[std::mem::replace(&mut end, batch.body.end)..batch.body.start]);
                bodies.push(&frame[batch.body]);
            }
            if self.lend(to, messages, &heads, &bodies)? {
                return Ok(());
            }
        }
        Caller::waiting(|| (self.post)(to, messages, frame, 0))
    }

    /// Returns whether the frame that has these `heads` and `bodies` could be sent through shared memory, and was shorter for it.
    fn lend(&self, to: Rank, messages: u64, heads: &[u8], bodies: &[&[u8]]) -> Result<bool> {
        let body_bytes: usize = bodies.iter().map(|body| body.len()).sum();
        let ticket = (body_bytes > 1 + size_of::<Ticket>()).then(|| self.shared_memory.lend(to, bodies));
        let Some(ticket) = ticket.flatten() else { return Ok(false) };
        let (frame, bytes) = ([&[LENT], &ticket[..], heads].concat(), heads.len() + body_bytes);
        Caller::waiting(|| (self.post)(to, messages, frame, bytes)).map(|()| true)
    }

    /// Sends the `totals` of some `send_maps` without coding them, and copies them only once.
    fn send_plain(
        &self,
        to: Rank,
        messages: u64,
        send_maps: &[SendMap],
        totals: &[P::Message],
    ) -> Result<()> {
        // One long copy is much quicker than many short ones, because it need not read what it overwrites.
        let is_in_place = matches!(Datum::encoded(&totals[..0]), Cow::Borrowed(_));
        let runs = || send_maps.chunk_by(|a, b| is_in_place && a.mirrors.end == b.mirrors.start);
        let mirrors_of = |run: &[SendMap]| run[0].mirrors.start..run[run.len() - 1].mirrors.end;
        let encoded = Vec::from_iter(runs().map(|run| Datum::encoded(&totals[mirrors_of(run)])));
        let bodies = Vec::from_iter(encoded.iter().map(|body| &**body));
        let mut heads = Vec::with_capacity(frame_bytes(send_maps, 0));
        heads.push(send_maps[0].tape.frame_kind());
        let mut batches = Vec::with_capacity(send_maps.len());
        for (run, mut rest) in runs().zip(bodies.iter().copied()) {
            for &SendMap { partition, lane, ref mirrors, edges, .. } in run {
                let bytes =
                    if is_in_place { Datum::encoded(&totals[mirrors.clone()]).len() } else { rest.len() };
                let put_kind = |head: &mut Vec<u8>| {
                    head.push(PLAIN);
                    Ok(())
                };
                begin_batch(&mut heads, (partition, lane), edges, mirrors.len(), put_kind, bytes)?;
                batches.push((heads.len(), rest.split_off(..bytes).expect("the run has all its batches")));
            }
        }
        if self.lend(to, messages, &heads, &bodies)? {
            return Ok(());
        }
        let (mut frame, mut start) =
            (Vec::with_capacity(heads.len() + bodies.iter().map(|body| body.len()).sum::<usize>()), 0);
        for (end, body) in batches {
            frame.extend_from_slice(&heads[std::mem::replace(&mut start, end)..end]);
            frame.extend_from_slice(body);
        }
        Caller::waiting(|| (self.post)(to, messages, frame, 0))
    }

    /// A partition that is ahead in a replay has read this superstep's messages already.
    pub fn is_awaited_by(&self, partition: PartitionId) -> bool {
        self.next_supersteps.get(partition.index()).is_none_or(|&next| next <= self.superstep + 1)
    }

    /// Returns whether any partition awaits the `stripe`'s mirrors.
    pub fn needs(&self, stripe: &Stripe) -> bool {
        self.next_supersteps.is_empty() || stripe.send_maps.iter().any(|it| self.is_awaited_by(it.partition))
    }

    /// Returns those of the `send_maps` that are awaited, in runs that each have one relay.
    fn awaited<'m>(&self, send_maps: &'m [SendMap]) -> impl Iterator<Item = (Rank, &'m [SendMap])> {
        send_maps.split(|it| !self.is_awaited_by(it.partition)).flat_map(by_relay)
    }

    /// Returns whether a pass of this kind goes over the tile.
    pub fn includes<K: Pass<P>>(&self, tile: &Tile) -> bool {
        K::includes(&self.broadcasts[tile.shard as usize])
    }
}

/// Returns the `send_maps` in runs that each have one relay.
pub(crate) fn by_relay(send_maps: &[SendMap]) -> impl Iterator<Item = (Rank, &[SendMap])> {
    send_maps.chunk_by(|a, b| a.relay == b.relay).map(|send_maps| (send_maps[0].relay, send_maps))
}

/// Returns a bound on the size of a frame that has a plain message for every mirror of the `send_maps`.
pub(crate) fn frame_bytes(send_maps: &[SendMap], message_bytes: usize) -> usize {
    1 + send_maps.iter().map(|send_map| 32 + send_map.mirrors.len() * message_bytes).sum::<usize>()
}

impl SendMap {
    /// Returns a run of the main lane.
    pub fn new(
        relay: Rank,
        (partition, tape): (PartitionId, Tape),
        mirrors: Range<usize>,
        edges: u64,
    ) -> SendMap {
        SendMap { relay, partition, tape, lane: Lane::Main, mirrors, edges, coding: SenderState::default() }
    }

    /// Returns the part of this run that is in a `lane`.
    pub fn part(&self, lane: Lane, mirrors: Range<usize>, edges: u64) -> SendMap {
        SendMap { lane, mirrors, edges, coding: SenderState::default(), ..*self }
    }

    pub fn forget_history(&mut self) {
        self.coding = SenderState::default();
    }

    /// Appends a batch with the `entries` of the `listed` mirrors, or of all if none are listed.
    fn put<M: Datum>(
        &self,
        encoder: &Encoder,
        messages: u64,
        listed: &[u32],
        entries: &[M],
        frame: &mut Vec<u8>,
    ) -> Result<()> {
        let filled = Filled { mirrors: self.mirrors.len(), listed };
        let encoder = if self.tape == Tape::Home { *encoder } else { encoder.without_absolute_error() };
        put_batch(frame, (self.partition, self.lane), messages, entries.len(), |body| {
            encoder.put_body(self.relay, &self.coding, filled, entries, body)
        })
    }
}

impl Stripe {
    /// Sends the mirrors' `totals`, in a superstep in which every sender sent.
    pub fn send_all<P: Program>(&self, sending: &Sending<P>, totals: &[P::Message]) -> Result<()> {
        for (relay, send_maps) in sending.awaited(&self.send_maps) {
            let messages = send_maps.iter().map(|send_map| send_map.edges).sum();
            if !sending.encoder.codes_for(relay) {
                sending.send_plain(relay, messages, send_maps, totals)?;
                continue;
            }
            // Growing a frame step by step is slow in a heap that has many holes.
            let mut frame = Vec::with_capacity(frame_bytes(send_maps, size_of::<P::Message>()));
            frame.push(send_maps[0].tape.frame_kind());
            for send_map in send_maps {
                send_map.put(
                    &sending.encoder,
                    send_map.edges,
                    &[],
                    &totals[send_map.mirrors.clone()],
                    &mut frame,
                )?;
            }
            sending.send(relay, messages, frame)?;
        }
        Ok(())
    }

    /// Sends those of the mirrors' `totals` that count any message.
    pub fn send_masked<P: Program>(
        &self,
        sending: &Sending<P>,
        totals: &mut [(P::Message, u64)],
    ) -> Result<()> {
        let (mut mirrors, mut entries) = (Vec::new(), Vec::new());
        for (relay, send_maps) in sending.awaited(&self.send_maps) {
            let (mut frame, mut frame_messages) = (vec![send_maps[0].tape.frame_kind()], 0);
            for send_map in send_maps {
                let mut messages = 0;
                for (mirror, (total, count)) in
                    (0..).zip(&mut totals[send_map.mirrors.clone()]).filter(|(_, total)| total.1 > 0)
                {
                    mirrors.push(mirror);
                    entries.push(std::mem::take(total));
                    messages += *count;
                }
                if messages > 0 {
                    let mirrors = if entries.len() < send_map.mirrors.len() { &mirrors[..] } else { &[] };
                    send_map.put(&sending.encoder, messages, mirrors, &entries, &mut frame)?;
                }
                frame_messages += messages;
                mirrors.clear();
                entries.clear();
            }
            if frame_messages > 0 {
                sending.send(relay, frame_messages, frame)?;
            }
        }
        Ok(())
    }
}
