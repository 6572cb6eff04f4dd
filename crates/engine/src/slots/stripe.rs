//! The units of a busy superstep's work.
//!
//! A *stripe* is all of this member's rows whose targets lie in some neighbouring partitions. One thread
//! folds its rows into its slots, which are few enough to stay in cache, and sends them, a frame to each
//! relay (in a direct exchange, each owner). A slot receives its rows in the order of their blocks, so where stripes are cut has no effect
//! on the result.

use std::cmp::Reverse;
use std::ops::Range;

use lockstep_graph::{Block, Cuts, Numbering, Partition};
use lockstep_net::{Round, Routes};
use lockstep_program::{Datum, Program};
use lockstep_protocol::{PartitionId, Rank};

use super::rows::{Broadcast, Piece, RowMap};
use super::totals::{Pass, Source};
use crate::coding::{Encoder, Filled, SenderState};
use crate::frames::{BY_SLOT, put_parcel};
use crate::{Caller, Error, Plan, Result};

/// With 8-byte messages this many slots take 512 KiB, which is a small second-level cache. A stripe has more only if
/// one partition does. Fewer would mean smaller frames, and shorter runs of bins.
pub const STRIPE_SLOTS: u64 = 1 << 16;
/// At least, so that threads end at about the same time.
const STRIPES_A_THREAD: u64 = 4;

pub(crate) struct Stripe {
    pub rows: RowMap,
    pub slots: usize,
    /// The slots of each partition, with those for one relay together.
    outflows: Vec<Outflow>,
}

pub(crate) struct Outflow {
    relay: Rank,
    pub partition: PartitionId,
    pub slots: Range<usize>,
    edges: u64,
    coding: SenderState,
}

/// When a partition's slots are sent. All members of a row agree on the turns of other rows' partitions, so each
/// junction gets its parcels at about the same time, and can leave while the row still computes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// Rows are served from the next one on, so that they do not all send to the same machine. Within a row the
    /// owners alternate, which keeps all relays and links at work.
    OtherRow { row: usize, nth_of_owner: u32, owner: usize },
    /// These come last, since they need no relay. See [`Placement::turn_of`] for their order.
    OwnRow(u32),
}

/// A stripe that has no slots yet.
pub(crate) struct Outline {
    /// The earliest of its targets' turns, so that no junction waits for it longer than for the rest of the row.
    turn: Turn,
    pub rows: u64,
    edges: u64,
    pieces: Vec<Piece>,
}

/// This member's partitions, among all.
pub(crate) struct Placement<'a> {
    pub own: &'a [&'a Partition],
    pub cuts: &'a Cuts,
    pub owners: &'a [Rank],
    pub rank: Rank,
    pub routes: &'a Routes,
}

impl Placement<'_> {
    pub fn block(&self, piece: &Piece) -> &Block {
        &self.own[piece.shard as usize].blocks[piece.block as usize]
    }

    /// A member that is alone in its row has nothing to combine its slots with, and sends them to their owner.
    fn relay_of(&self, partition: PartitionId) -> Rank {
        let owner = self.owners[partition.index()];
        if self.routes.combines_for_others(self.rank) { self.routes.relay(self.rank, owner) } else { owner }
    }

    /// Gives every partition with its turn, in the order of their ids.
    fn turns(&self) -> Vec<(PartitionId, Turn)> {
        let (rows, members, own_row) =
            (self.routes.rows(), self.routes.members(), self.routes.row_of(self.rank));
        let mut counts = vec![0; members];
        let with_turn = |&partition: &PartitionId| {
            let owner = self.owners[partition.index()];
            counts[owner.index()] += 1;
            let turn = match (self.routes.row_of(owner) + rows - own_row) % rows {
                0 => Turn::OwnRow(self.turn_of(owner)),
                // A stripe may reach into many rows, so each row also starts with a different owner.
                row => Turn::OtherRow {
                    row,
                    nth_of_owner: counts[owner.index()],
                    owner: (owner.index() + members - own_row * members / rows) % members,
                },
            };
            (partition, turn)
        };
        self.cuts.in_id_order().iter().map(with_turn).collect()
    }

    /// Peers first, from the next rank on, so that the network works while this member does its own.
    fn turn_of(&self, relay: Rank) -> u32 {
        relay.0.wrapping_sub(self.rank.0 + 1)
    }

    pub fn all_rows(&self) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for (shard, partition) in (0..).zip(self.own) {
            for (block, edges) in (0..).zip(&partition.blocks) {
                pieces.extend(edges.classes().map(|rows| Piece { shard, block, rows }));
            }
        }
        pieces
    }

    /// Cuts rows into stripes, in the order in which they are best done.
    pub fn outline(&self, pieces: Vec<Piece>) -> Vec<Outline> {
        let threads = rayon::current_num_threads() as u64;
        let edges: u64 = self.own.iter().map(|partition| partition.block_edges()).sum();
        let most_edges = if threads == 1 { edges } else { edges / (threads * STRIPES_A_THREAD) };
        let mut outlines = self.divide(pieces, &self.turns(), most_edges);
        outlines.sort_by_key(|outline| outline.turn);
        if threads > 1 {
            let for_other_rows =
                outlines.partition_point(|outline| matches!(outline.turn, Turn::OtherRow { .. }));
            outlines[for_other_rows..].sort_by_key(|outline| Reverse(outline.edges.ilog2()));
        }
        outlines
    }

    fn divide(&self, pieces: Vec<Piece>, targets: &[(PartitionId, Turn)], most_edges: u64) -> Vec<Outline> {
        let rows: u64 = pieces.iter().map(|piece| piece.rows.range().len() as u64).sum();
        let edges: u64 = pieces.iter().map(|piece| self.block(piece).edges(piece.rows).len() as u64).sum();
        // Slots are not known yet. They are no more than the vertices, and no more than the rows.
        let slots = rows.min(targets.iter().map(|(target, _)| self.cuts.vertices()[target.index()]).sum());
        if targets.len() == 1 || (slots <= STRIPE_SLOTS && edges <= most_edges) {
            return Vec::from_iter((rows > 0).then_some(Outline {
                turn: targets.iter().map(|&(_, turn)| turn).min().expect("a stripe has a target"),
                rows,
                edges,
                pieces,
            }));
        }
        let (lower, upper) = targets.split_at(targets.len() / 2);
        let id = self.cuts.start_of(upper[0].0);
        let (mut below, mut above) = (Vec::new(), Vec::new());
        for piece in pieces {
            let (low, high) = self.block(&piece).split(piece.rows, id);
            for (side, rows) in [(&mut below, low), (&mut above, high)] {
                side.extend((!rows.range().is_empty()).then_some(Piece { rows, ..piece }));
            }
        }
        let (mut outlines, more) =
            rayon::join(|| self.divide(below, lower, most_edges), || self.divide(above, upper, most_edges));
        outlines.extend(more);
        outlines
    }

    /// Leaves the id of each slot in `numbering.distinct`. `ids` is working memory.
    pub fn stripe(
        &self,
        Outline { pieces, .. }: Outline,
        ids: &mut Vec<u64>,
        numbering: &mut Numbering,
    ) -> Stripe {
        ids.clear();
        pieces.iter().for_each(|piece| ids.extend(self.block(piece).targets.slice(piece.rows.range())));
        numbering.number_mostly_distinct(ids);

        let edges = ids;
        edges.clear();
        edges.resize(numbering.distinct.len(), 0);
        let mut slots = numbering.numbers.iter();
        for piece in &pieces {
            for (length, &slot) in self.block(piece).lengths(piece.rows).zip(slots.by_ref()) {
                edges[slot as usize] += length as u64;
            }
        }
        let (mut outflows, mut first) = (Vec::new(), 0);
        while let Some(&id) = numbering.distinct.get(first) {
            let partition = self.cuts.partition_of(id);
            let next_start = self.cuts.end_of(partition);
            let end = numbering.distinct.partition_point(|&id| next_start.is_none_or(|start| id < start));
            let (relay, edges) = (self.relay_of(partition), edges[first..end].iter().sum());
            outflows.push(Outflow {
                relay,
                partition,
                slots: first..end,
                edges,
                coding: SenderState::default(),
            });
            first = end;
        }
        outflows.sort_by_key(|outflow| self.turn_of(outflow.relay));
        Stripe { rows: RowMap::new(pieces, &numbering.numbers), slots: first, outflows }
    }
}

/// What all stripes of one superstep work from.
pub(crate) struct Sending<'a, P: Program> {
    pub program: &'a P,
    pub plan: &'a Plan,
    pub broadcasts: &'a [Broadcast<P::Message>],
    pub round: &'a Round<'a, Error>,
    pub encoder: Encoder<'a>,
}

impl<'a, P: Program> Sending<'a, P> {
    pub fn source(&self, piece: &Piece) -> Source<'a, P::Message> {
        let shard = piece.shard as usize;
        Source::new(&self.plan.shards[shard].partition.blocks, piece.block, &self.broadcasts[shard])
    }

    /// Returns whether a pass of this kind goes over the piece.
    pub fn includes<K: Pass<P>>(&self, piece: &Piece) -> bool {
        K::includes(&self.broadcasts[piece.shard as usize])
    }
}

impl Outflow {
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
        put_parcel(frame, self.partition, messages, entries.len(), |body| {
            encoder.put_body(self.relay, &self.coding, filled, entries, body)
        })
    }
}

impl Stripe {
    /// Runs of outflows, each with one relay.
    pub fn by_relay(&self) -> impl Iterator<Item = (Rank, &[Outflow])> {
        self.outflows.chunk_by(|a, b| a.relay == b.relay).map(|outflows| (outflows[0].relay, outflows))
    }

    /// Sends the slots' `totals`, in a superstep in which every sender sent.
    pub fn send_all<P: Program>(&self, sending: &Sending<P>, totals: &[P::Message]) -> Result<()> {
        for (relay, outflows) in self.by_relay() {
            let parcel_bytes = |outflow: &Outflow| 32 + size_of_val(&totals[outflow.slots.clone()]);
            let plain_bytes = 1 + outflows.iter().map(parcel_bytes).sum::<usize>();
            let mut frame =
                Vec::with_capacity(if sending.encoder.codes_for(relay) { 0 } else { plain_bytes });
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
            let messages = outflows.iter().map(|outflow| outflow.edges).sum();
            Caller::waiting(|| sending.round.send(relay, messages, frame))?;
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
        for (relay, outflows) in self.by_relay() {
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
                Caller::waiting(|| sending.round.send(relay, frame_messages, frame))?;
            }
        }
        Ok(())
    }
}
