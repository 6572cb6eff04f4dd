//! The edge loop.
//!
//! A *stripe* is all of this member's rows whose targets lie in some consecutive partitions of one
//! owner. It is the unit of a busy superstep's work: one thread folds its rows into its slots, which
//! are few enough to stay in cache, and sends them as one frame. A slot receives its rows in the order
//! of their blocks, so where stripes are cut has no effect on the result.

use std::marker::PhantomData;
use std::ops::Range;

use lockstep_graph::{BLOCK_SENDERS, Block, Cuts, Numbering, Partition, RowShape, Rows};
use lockstep_program::{Combiner, Datum, Fold, Program, Weights};
use lockstep_protocol::{PartitionId, Rank};

use crate::frames::{BY_SLOT, put_parcel};
use crate::shard::Shard;
use crate::state::Broadcast;

/// A stripe with more rows is halved, if it spans more than one partition.
const STRIPE_ROWS: usize = 1 << 19;

pub(crate) struct Stripe {
    pub owner: Rank,
    pieces: Vec<Piece>,
    /// The slot of each row, piece after piece.
    slots: Vec<u32>,
    /// The slots in order, grouped by the partition of their vertices. There is at least one.
    pub outflows: Vec<Outflow>,
}

#[derive(Clone, Copy)]
struct Piece {
    shard: u32,
    block: u32,
    rows: Rows,
}

pub(crate) struct Outflow {
    pub partition: PartitionId,
    pub slots: Range<usize>,
    edges: u64,
}

/// A stripe that has no slots yet.
pub(crate) struct Outline {
    pub owner: Rank,
    pieces: Vec<Piece>,
}

impl Piece {
    fn block<'a>(&self, partitions: &[&'a Partition]) -> &'a Block {
        &partitions[self.shard as usize].blocks[self.block as usize]
    }
}

/// Cuts all rows of this member's `partitions` into stripes.
pub(crate) fn outline(partitions: &[&Partition], cuts: &Cuts, owners: &[Rank]) -> Vec<Outline> {
    let mut pieces = Vec::new();
    for (shard, partition) in (0..).zip(partitions) {
        for (block, edges) in (0..).zip(&partition.blocks) {
            pieces.extend(edges.classes().map(|rows| Piece { shard, block, rows }));
        }
    }
    divide(pieces, 0..owners.len(), partitions, cuts, owners)
}

fn divide(
    pieces: Vec<Piece>,
    targets: Range<usize>,
    partitions: &[&Partition],
    cuts: &Cuts,
    owners: &[Rank],
) -> Vec<Outline> {
    let rows: usize = pieces.iter().map(|piece| piece.rows.range().len()).sum();
    let half = targets.start.midpoint(targets.end);
    let borders =
        (targets.start + 1..targets.end).filter(|&partition| owners[partition - 1] != owners[partition]);
    let middle = match borders.min_by_key(|border| border.abs_diff(half)) {
        _ if rows == 0 => return Vec::new(),
        Some(border) => border,
        None if rows > STRIPE_ROWS && targets.len() > 1 => half,
        None => return vec![Outline { owner: owners[targets.start], pieces }],
    };
    let id = cuts.start_of(PartitionId(middle as u32)).expect("the middle is a partition");
    let (mut below, mut above) = (Vec::new(), Vec::new());
    for piece in pieces {
        let (low, high) = piece.block(partitions).split(piece.rows, id);
        for (side, rows) in [(&mut below, low), (&mut above, high)] {
            side.extend((!rows.range().is_empty()).then_some(Piece { rows, ..piece }));
        }
    }
    let (mut outlines, more) = rayon::join(
        || divide(below, targets.start..middle, partitions, cuts, owners),
        || divide(above, middle..targets.end, partitions, cuts, owners),
    );
    outlines.extend(more);
    outlines
}

impl Stripe {
    /// Leaves the id of each slot in `numbering.distinct`. `ids` is working memory.
    pub fn new(
        outline: Outline,
        partitions: &[&Partition],
        cuts: &Cuts,
        ids: &mut Vec<u64>,
        numbering: &mut Numbering,
    ) -> Stripe {
        let Outline { owner, pieces } = outline;
        ids.clear();
        pieces.iter().for_each(|piece| ids.extend(piece.block(partitions).targets.slice(piece.rows.range())));
        numbering.number(ids);

        let (mut outflows, mut first) = (Vec::new(), 0);
        let mut rest = pieces.clone();
        while let Some(&id) = numbering.distinct.get(first) {
            let partition = cuts.partition_of(id);
            let next_start = cuts.start_of(PartitionId(partition.0 + 1));
            let end = numbering.distinct.partition_point(|&id| next_start.is_none_or(|start| id < start));
            let take_edges = |piece: &mut Piece| {
                let (block, mut rows) = (piece.block(partitions), piece.rows);
                if let Some(start) = next_start {
                    (rows, piece.rows) = block.split(rows, start);
                }
                block.edges(rows).len() as u64
            };
            outflows.push(Outflow {
                partition,
                slots: first..end,
                edges: rest.iter_mut().map(take_edges).sum(),
            });
            first = end;
        }
        Stripe { owner, pieces, slots: numbering.numbers.clone(), outflows }
    }

    /// Folds a superstep in which every sender sent. Gives the frame, and the messages it stands for.
    pub fn fold_all<P: Program>(
        &self,
        program: &P,
        shards: &[Shard],
        broadcasts: &[Broadcast<P::Message>],
        totals: &mut Vec<P::Message>,
    ) -> (Vec<u8>, u64) {
        self.fold::<_, P::Combiner, _>(shards, totals, |shard, first_sender, block| {
            let messages = &broadcasts[shard].messages[first_sender..];
            Some(move |edge: usize, sender: u16| {
                along(program, &messages[usize::from(sender)], &block.weights, edge)
            })
        });
        let mut frame = Vec::with_capacity(1 + 32 * self.outflows.len() + size_of_val(&**totals));
        frame.push(BY_SLOT);
        for outflow in &self.outflows {
            put_parcel(&mut frame, outflow.partition, outflow.edges, &[], &totals[outflow.slots.clone()]);
        }
        (frame, self.outflows.iter().map(|outflow| outflow.edges).sum())
    }

    /// As [`Self::fold_all`], for only those senders that each broadcast's mask names.
    pub fn fold_masked<P: Program>(
        &self,
        program: &P,
        shards: &[Shard],
        broadcasts: &[Broadcast<P::Message>],
        totals: &mut Vec<(P::Message, u64)>,
    ) -> (Vec<u8>, u64) {
        self.fold::<_, Counting<P>, _>(shards, totals, |shard, first_sender, block| {
            let Broadcast { messages, mask } = &broadcasts[shard];
            let (messages, mask) = (&messages[first_sender..], &mask.as_ref()?[first_sender..]);
            Some(move |edge: usize, sender: u16| match mask[usize::from(sender)] {
                true => (along(program, &messages[usize::from(sender)], &block.weights, edge), 1),
                false => Counting::<P>::identity(),
            })
        });
        let (mut frame, mut all_messages) = (vec![BY_SLOT], 0);
        let (mut slots, mut entries) = (Vec::new(), Vec::new());
        for outflow in &self.outflows {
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
                put_parcel(&mut frame, outflow.partition, messages, slots, &entries);
            }
            all_messages += messages;
            slots.clear();
            entries.clear();
        }
        (frame, all_messages)
    }

    /// `terms_of(shard, first sender, block)` gives what each edge of that block carries, as a function
    /// of the edge's index and its sender, or `None` to pass the block over.
    #[inline(always)]
    fn fold<'a, T: Datum, C: Combiner<T>, F: Fn(usize, u16) -> T>(
        &self,
        shards: &'a [Shard],
        totals: &mut Vec<T>,
        terms_of: impl Fn(usize, usize, &'a Block) -> Option<F>,
    ) {
        totals.clear();
        totals.resize(self.outflows.last().map_or(0, |outflow| outflow.slots.end), C::empty());
        let mut later_slots = &self.slots[..];
        for piece in &self.pieces {
            let slots = later_slots.split_off(..piece.rows.range().len()).expect("a slot for each row");
            let block = &shards[piece.shard as usize].partition.blocks[piece.block as usize];
            let Some(term) = terms_of(piece.shard as usize, piece.block as usize * BLOCK_SENDERS, block)
            else {
                continue;
            };
            match block.shape(piece.rows) {
                RowShape::Long { bounds } => fold_long::<T, C>(&block.senders, bounds, slots, totals, term),
                RowShape::Short { edges, length } => {
                    let (first, senders) = (edges.start, &block.senders[edges]);
                    macro_rules! by_length {
                        ($($length:literal)*) => {
                            match length {
                                $($length => fold_short::<T, C, $length>(senders, first, slots, totals, term),)*
                                _ => unreachable!("longer rows are long"),
                            }
                        };
                    }
                    by_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
                }
            }
        }
    }
}

/// What a message to all neighbours is on one edge.
#[inline(always)]
pub(crate) fn along<P: Program>(
    program: &P,
    message: &P::Message,
    weights: &[f64],
    edge: usize,
) -> P::Message {
    match P::WEIGHTS {
        Weights::Ignored => message.clone(),
        _ => program.along_edge(message.clone(), weights[edge]),
    }
}

/// Rows of one known length: the loop has no inner branch, so the processor overlaps many rows.
#[inline(never)]
fn fold_short<T, C: Combiner<T>, const LENGTH: usize>(
    senders: &[u16],
    first_edge: usize,
    slots: &[u32],
    totals: &mut [T],
    term: impl Fn(usize, u16) -> T,
) {
    for (row, (senders, &slot)) in senders.as_chunks::<LENGTH>().0.iter().zip(slots).enumerate() {
        let edge = first_edge + row * LENGTH;
        let mut total = term(edge, senders[0]);
        for (nth, &sender) in senders.iter().enumerate().skip(1) {
            C::combine(&mut total, term(edge + nth, sender));
        }
        C::combine(&mut totals[slot as usize], total);
    }
}

/// Four totals side by side, so that an addition need not wait for the one before it.
#[inline(never)]
fn fold_long<T, C: Combiner<T>>(
    senders: &[u16],
    bounds: &[u32],
    slots: &[u32],
    totals: &mut [T],
    term: impl Fn(usize, u16) -> T,
) {
    for (bounds, &slot) in bounds.windows(2).zip(slots) {
        let mut edge = bounds[0] as usize;
        let (fours, rest) = senders[edge..bounds[1] as usize].as_chunks::<4>();
        let mut lanes = [C::empty(), C::empty(), C::empty(), C::empty()];
        for four in fours {
            (0..4).for_each(|lane| C::combine(&mut lanes[lane], term(edge + lane, four[lane])));
            edge += 4;
        }
        let [mut total, second, mut third, fourth] = lanes;
        C::combine(&mut total, second);
        C::combine(&mut third, fourth);
        rest.iter().enumerate().for_each(|(nth, &sender)| C::combine(&mut third, term(edge + nth, sender)));
        C::combine(&mut total, third);
        C::combine(&mut totals[slot as usize], total);
    }
}

/// The program's combiner, together with a count of the messages combined.
struct Counting<P>(PhantomData<P>);

impl<P: Program> Fold for Counting<P> {
    type Item = (P::Message, u64);

    #[inline]
    fn identity() -> Self::Item {
        (P::Combiner::empty(), 0)
    }

    #[inline]
    fn fold(into: &mut Self::Item, (message, count): Self::Item) {
        P::Combiner::combine(&mut into.0, message);
        into.1 += count;
    }
}
