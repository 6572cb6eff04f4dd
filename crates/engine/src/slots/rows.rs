//! The edge loop: folds what a block's edges carry along its rows, and each row into its slot.

use std::hint::select_unpredictable;
use std::marker::PhantomData;
use std::mem::needs_drop;

use lockstep_graph::{BLOCK_SENDERS, Block, Cuts, Partition, RowShape, Rows};
use lockstep_program::{Combiner, Fold, Program, Weights};
use lockstep_protocol::PartitionId;

use crate::bits::Set;

/// The messages to all neighbours of one superstep, by sender.
pub struct Broadcast<M> {
    pub messages: Vec<M>,
    /// Which of them were sent; empty for none. Not kept up in a superstep in which all were.
    pub mask: Vec<bool>,
    /// A shard's vertices, or the hubs' numbers.
    pub senders: Set,
}

impl<M: Clone + Default> Broadcast<M> {
    pub fn new(vertices: usize, places: usize) -> Self {
        Broadcast { messages: vec![M::default(); places], mask: Vec::new(), senders: Set::none(vertices) }
    }
}

/// A run of rows of one block.
#[derive(Clone, Copy)]
pub struct Piece {
    pub shard: u32,
    pub block: u32,
    pub rows: Rows,
}

impl Piece {
    /// The rows of a shard's own senders: the *inner* ones, whose targets are in its own range, and those
    /// that leave it.
    pub fn inner_and_leaving(
        shard: u32,
        id: PartitionId,
        partition: &Partition,
        cuts: &Cuts,
    ) -> [Vec<Piece>; 2] {
        let (mut inner, mut leaving) = (Vec::new(), Vec::new());
        for (block, edges) in (0..).zip(&partition.blocks) {
            let piece = |rows: Rows| (!rows.range().is_empty()).then_some(Piece { shard, block, rows });
            for rows in edges.classes() {
                let (below, rest) = edges.split(rows, cuts.start_of(id));
                let halves = cuts.end_of(id).map(|end| edges.split(rest, end));
                inner.extend(piece(halves.map_or(rest, |(within, _)| within)));
                leaving.extend(piece(below).into_iter().chain(halves.and_then(|(_, above)| piece(above))));
            }
        }
        [inner, leaving]
    }

    /// Of its rows, if it is of one of these `blocks`.
    pub fn targets<'a>(&self, blocks: &'a [Block]) -> impl Iterator<Item = u64> + use<'a> {
        blocks[self.block as usize].targets.slice(self.rows.range())
    }
}

/// Some rows, each with the slot that it is folded into.
pub struct RowMap {
    /// Each with the first of the 65,536 slots among which those of its rows lie, and its start in `slots`.
    pieces: Vec<(Piece, u32, usize)>,
    /// The slot of each row, counted from its piece's first, piece after piece.
    slots: Vec<u16>,
}

impl RowMap {
    /// `slots` has one for each row, piece after piece. They ascend within a piece, as targets do.
    pub fn new(pieces: impl IntoIterator<Item = Piece>, slots: &[u32]) -> RowMap {
        let (mut later_slots, mut paged, mut start) = (slots, Vec::new(), 0);
        for mut piece in pieces {
            let mut slots = later_slots.split_off(..piece.rows.range().len()).expect("a slot for each row");
            while let Some(page) = slots.first().map(|slot| slot >> 16) {
                let count = slots.partition_point(|slot| slot >> 16 == page);
                paged.push((Piece { rows: piece.rows.take_first(count), ..piece }, page << 16, start));
                (slots, start) = (&slots[count..], start + count);
            }
        }
        RowMap { pieces: paged, slots: slots.iter().map(|&slot| slot as u16).collect() }
    }

    pub fn rows(&self) -> u64 {
        self.slots.len() as u64
    }

    /// Each piece, a first slot, and its rows' slots counted from that.
    pub fn iter(&self) -> impl Iterator<Item = (&Piece, u32, &[u16])> {
        let pieces = self.pieces.iter();
        pieces.map(|(piece, first, start)| (piece, *first, &self.slots[*start..][..piece.rows.range().len()]))
    }

    /// The slots of some ascending `rows` of a block, if the map has all rows of one shard, in order.
    pub fn slots_of(&self, block: usize, rows: &[u32]) -> impl Iterator<Item = u32> {
        let mut pieces = &self.pieces[..];
        rows.iter().map(move |&row| {
            let is_before = |(piece, ..): &(Piece, _, _)| {
                (piece.block as usize, piece.rows.range().end) <= (block, row as usize)
            };
            if is_before(&pieces[0]) {
                pieces = &pieces[pieces.partition_point(is_before)..];
            }
            let (piece, first, start) = pieces[0];
            first + u32::from(self.slots[start + row as usize - piece.rows.range().start])
        })
    }
}

/// For a superstep in which every sender sent. `source` gives a piece's block, and what its senders sent.
pub fn fold_all<'a, P: Program>(
    program: &P,
    rows: &RowMap,
    source: impl Fn(&Piece) -> (&'a Block, &'a Broadcast<P::Message>),
    totals: &mut [P::Message],
) {
    for (piece, first_slot, slots) in rows.iter() {
        let (block, broadcast) = source(piece);
        let messages = &broadcast.messages[piece.block as usize * BLOCK_SENDERS..];
        fold_plain(program, block, piece.rows, messages, slots, &mut totals[first_slot as usize..]);
    }
}

/// As [`fold_all`], for only those senders that the masks name, and counting the messages too.
pub fn fold_masked<'a, P: Program>(
    program: &P,
    rows: &RowMap,
    source: impl Fn(&Piece) -> (&'a Block, &'a Broadcast<P::Message>),
    totals: &mut [(P::Message, u64)],
) {
    for (piece, first_slot, slots) in rows.iter() {
        let ((block, Broadcast { messages, mask, .. }), first) =
            (source(piece), piece.block as usize * BLOCK_SENDERS);
        if !mask.is_empty() {
            let sent = (&messages[first..], &mask[first..]);
            fold_counted(program, block, piece.rows, sent, slots, &mut totals[first_slot as usize..]);
        }
    }
}

fn fold_plain<P: Program>(
    program: &P,
    block: &Block,
    rows: Rows,
    messages: &[P::Message],
    slots: &[u16],
    totals: &mut [P::Message],
) {
    let sent_by = move |sender: u16| messages[usize::from(sender)].clone();
    // Two loops, so that a program which declares its weights at run time is not asked at every edge. The
    // constant spares the others from compiling both.
    if const { !matches!(P::WEIGHTS, Weights::Ignored) } && uses_weights(program) {
        let term = move |edge: usize, sender| program.along_edge(sent_by(sender), block.weights[edge]);
        fold::<_, P::Combiner>(block, rows, slots, totals, term);
    } else {
        fold::<_, P::Combiner>(block, rows, slots, totals, move |_, sender| sent_by(sender));
    }
}

fn fold_counted<P: Program>(
    program: &P,
    block: &Block,
    rows: Rows,
    (messages, mask): (&[P::Message], &[bool]),
    slots: &[u16],
    totals: &mut [(P::Message, u64)],
) {
    let mask = &mask[..messages.len()];
    let sent_by = move |sender: u16| (&messages[usize::from(sender)], mask[usize::from(sender)]);
    if const { !matches!(P::WEIGHTS, Weights::Ignored) || needs_drop::<P::Message>() }
        && (needs_drop::<P::Message>() || uses_weights(program))
    {
        let term = move |edge, sender| match sent_by(sender) {
            (message, true) => (along(program, message, &block.weights, edge), 1),
            (_, false) => Counting::<P>::identity(),
        };
        fold::<_, Counting<P>>(block, rows, slots, totals, term);
    } else {
        // Who sent has no pattern, so a copy that is free and harmless is better made than branched on.
        let term = move |_, sender| {
            let (message, was_sent) = sent_by(sender);
            (select_unpredictable(was_sent, message.clone(), P::Combiner::empty()), was_sent.into())
        };
        fold::<_, Counting<P>>(block, rows, slots, totals, term);
    }
}

/// What a message to all neighbours is on one edge.
#[inline(always)]
pub fn along<P: Program>(program: &P, message: &P::Message, weights: &[f64], edge: usize) -> P::Message {
    if uses_weights(program) { program.along_edge(message.clone(), weights[edge]) } else { message.clone() }
}

#[inline(always)]
fn uses_weights<P: Program>(program: &P) -> bool {
    P::WEIGHTS != Weights::Ignored && program.declarations().weights != Weights::Ignored
}

/// `slots` has one for each row. `term` gives what an edge carries, from its index and its sender.
#[inline(always)]
fn fold<T, C: Combiner<T>>(
    block: &Block,
    rows: Rows,
    slots: &[u16],
    totals: &mut [T],
    term: impl Fn(usize, u16) -> T,
) {
    match block.shape(rows) {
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

/// Rows of one known length: the loop has no inner branch, so the processor overlaps many rows.
#[inline(never)]
fn fold_short<T, C: Combiner<T>, const LENGTH: usize>(
    senders: &[u16],
    first_edge: usize,
    slots: &[u16],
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
    slots: &[u16],
    totals: &mut [T],
    term: impl Fn(usize, u16) -> T,
) {
    for (bounds, &slot) in bounds.windows(2).zip(slots) {
        let mut edge = bounds[0] as usize;
        // In stretches, so that millions of duplicates of one edge do not make a sum drift.
        for stretch in senders[edge..bounds[1] as usize].chunks(1 << 14) {
            let (fours, rest) = stretch.as_chunks::<4>();
            let mut lanes = [C::empty(), C::empty(), C::empty(), C::empty()];
            for four in fours {
                (0..4).for_each(|lane| C::combine(&mut lanes[lane], term(edge + lane, four[lane])));
                edge += 4;
            }
            let [mut total, second, mut third, fourth] = lanes;
            C::combine(&mut total, second);
            C::combine(&mut third, fourth);
            rest.iter()
                .enumerate()
                .for_each(|(nth, &sender)| C::combine(&mut third, term(edge + nth, sender)));
            C::combine(&mut total, third);
            C::combine(&mut totals[slot as usize], total);
        }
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
