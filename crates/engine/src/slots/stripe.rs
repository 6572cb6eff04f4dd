//! The units of a busy superstep's work.
//!
//! A *stripe* is all of this member's rows whose targets lie in some neighbouring partitions. One thread
//! folds its rows into its slots, which are few enough to stay in cache, and sends them, a frame to each
//! relay (in a direct exchange, each owner). A slot receives its rows in the order of their blocks, so where stripes are cut has no effect
//! on the result.

use std::ops::Range;

use lockstep_graph::BlockView;
use lockstep_net::{Round, SharedMemory};
use lockstep_program::{Datum, Program};
use lockstep_protocol::{PartitionId, Rank};

use super::outgoing::Broadcast;
use super::totals::{Pass, Source};
use crate::coding::{Encoder, Filled, PLAIN, SenderState};
use crate::frames::{BY_SLOT, LENT, Lane, begin_parcel, put_parcel};
use crate::partition::BlockPage;
use crate::{Caller, Error, Page, PageBuffer, ReadAhead, Result};

/// With 8-byte messages this many slots take 512 KiB, which is a small second-level cache. A stripe has more only if
/// one partition does. Fewer would mean smaller frames, and shorter runs of bins.
pub const STRIPE_SLOTS: u64 = 1 << 16;

pub(crate) struct Stripe {
    /// This holds a [`RowMap`](super::rows::RowMap).
    pub rows: Page,
    /// These have the rows of the blocks that are dense in this stripe.
    pub tiles: Vec<Tile>,
    pub slots: usize,
    /// The slots of each partition, with those for one relay together.
    pub outflows: Vec<Outflow>,
}

pub(crate) struct Outflow {
    pub relay: Rank,
    pub partition: PartitionId,
    lane: Lane,
    pub slots: Range<usize>,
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

/// What all stripes of one superstep work from.
pub(crate) struct Sending<'a, P: Program> {
    pub program: &'a P,
    pub broadcasts: &'a [Broadcast<P::Message>],
    pub round: &'a Round<'a, Error>,
    pub shared_memory: &'a SharedMemory,
    pub encoder: Encoder<'a>,
}

impl<'a, P: Program> Sending<'a, P> {
    /// `edges` are those of the `tile`.
    pub fn source<'b>(&'b self, tile: &Tile, edges: BlockView<'b>) -> Source<'b, P::Message> {
        Source::new(edges, tile.block as usize, &self.broadcasts[tile.shard as usize])
    }

    /// A frame that is coded is small, and takes the link.
    fn send(&self, to: Rank, messages: u64, frame: Vec<u8>) -> Result<()> {
        if self.encoder.codes_for(to) || !self.lend(to, messages, &[&frame])? {
            Caller::waiting(|| self.round.send(to, messages, frame))?;
        }
        Ok(())
    }

    /// Returns whether the frame that has these `pieces` could be sent through shared memory.
    fn lend(&self, to: Rank, messages: u64, pieces: &[&[u8]]) -> Result<bool> {
        let Some(ticket) = self.shared_memory.lend(to, pieces) else { return Ok(false) };
        let (frame, bytes) = ([&[LENT], &ticket[..]].concat(), pieces.iter().map(|piece| piece.len()).sum());
        Caller::waiting(|| self.round.send_reference(to, messages, frame, bytes)).map(|()| true)
    }

    /// Sends the `totals` of some `outflows` without coding them, and copies them only once.
    fn send_plain(&self, to: Rank, messages: u64, outflows: &[Outflow], totals: &[P::Message]) -> Result<()> {
        let (mut heads, mut bodies) = (Vec::new(), Vec::new());
        for &Outflow { partition, lane, ref slots, edges, .. } in outflows {
            let (start, body) = (heads.len(), Datum::encoded(&totals[slots.clone()]));
            let put_kind = |head: &mut Vec<u8>| {
                head.push(PLAIN);
                Ok(())
            };
            begin_parcel(&mut heads, (partition, lane), edges, slots.len(), put_kind, body.len())?;
            bodies.push((start..heads.len(), body));
        }
        let mut pieces = vec![&[BY_SLOT][..]];
        pieces.extend(bodies.iter().flat_map(|(head, body)| [&heads[head.clone()], body]));
        if !self.lend(to, messages, &pieces)? {
            Caller::waiting(|| self.round.send(to, messages, pieces.concat()))?;
        }
        Ok(())
    }

    /// Returns whether a pass of this kind goes over the tile.
    pub fn includes<K: Pass<P>>(&self, tile: &Tile) -> bool {
        K::includes(&self.broadcasts[tile.shard as usize])
    }
}

/// Returns the `outflows` in runs that each have one relay.
pub(crate) fn by_relay(outflows: &[Outflow]) -> impl Iterator<Item = (Rank, &[Outflow])> {
    outflows.chunk_by(|a, b| a.relay == b.relay).map(|outflows| (outflows[0].relay, outflows))
}

/// Returns a bound on the size of a frame that has a plain message for every slot of the `outflows`.
pub(crate) fn frame_bytes(outflows: &[Outflow], message_bytes: usize) -> usize {
    1 + outflows.iter().map(|outflow| 32 + outflow.slots.len() * message_bytes).sum::<usize>()
}

impl Outflow {
    pub fn new(
        relay: Rank,
        (partition, lane): (PartitionId, Lane),
        slots: Range<usize>,
        edges: u64,
    ) -> Outflow {
        Outflow { relay, partition, lane, slots, edges, coding: SenderState::default() }
    }

    /// Appends a parcel with the `entries` of the `listed` slots, or of all if none are listed.
    fn put<M: Datum>(
        &self,
        encoder: &Encoder,
        messages: u64,
        listed: &[u32],
        entries: &[M],
        frame: &mut Vec<u8>,
    ) -> Result<()> {
        let filled = Filled { slots: self.slots.len(), listed };
        put_parcel(frame, (self.partition, self.lane), messages, entries.len(), |body| {
            encoder.put_body(self.relay, &self.coding, filled, entries, body)
        })
    }
}

impl Stripe {
    /// Sends the slots' `totals`, in a superstep in which every sender sent.
    pub fn send_all<P: Program>(&self, sending: &Sending<P>, totals: &[P::Message]) -> Result<()> {
        for (relay, outflows) in by_relay(&self.outflows) {
            let messages = outflows.iter().map(|outflow| outflow.edges).sum();
            if !sending.encoder.codes_for(relay) {
                sending.send_plain(relay, messages, outflows, totals)?;
                continue;
            }
            // Growing a frame step by step is slow in a heap that has many holes.
            let mut frame = Vec::with_capacity(frame_bytes(outflows, size_of::<P::Message>()));
            frame.push(BY_SLOT);
            for outflow in outflows {
                outflow.put(
                    &sending.encoder,
                    outflow.edges,
                    &[],
                    &totals[outflow.slots.clone()],
                    &mut frame,
                )?;
            }
            sending.send(relay, messages, frame)?;
        }
        Ok(())
    }

    /// Sends those of the slots' `totals` that count any message.
    pub fn send_masked<P: Program>(
        &self,
        sending: &Sending<P>,
        totals: &mut [(P::Message, u64)],
    ) -> Result<()> {
        let (mut slots, mut entries) = (Vec::new(), Vec::new());
        for (relay, outflows) in by_relay(&self.outflows) {
            let (mut frame, mut frame_messages) = (vec![BY_SLOT], 0);
            for outflow in outflows {
                let mut messages = 0;
                for (slot, (total, count)) in
                    (0..).zip(&mut totals[outflow.slots.clone()]).filter(|(_, total)| total.1 > 0)
                {
                    slots.push(slot);
                    entries.push(std::mem::take(total));
                    messages += *count;
                }
                if messages > 0 {
                    let slots = if entries.len() < outflow.slots.len() { &slots[..] } else { &[] };
                    outflow.put(&sending.encoder, messages, slots, &entries, &mut frame)?;
                }
                frame_messages += messages;
                slots.clear();
                entries.clear();
            }
            if frame_messages > 0 {
                sending.send(relay, frame_messages, frame)?;
            }
        }
        Ok(())
    }
}
