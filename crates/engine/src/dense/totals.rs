//! The edge loop: combines what the edges of each row carry into the row's *total*.
//!
//! Invariant: a total depends only on its row and on the messages. It has the same bits however the rows are divided
//! among calls, and whether it then goes straight to its mirror or waits in a bin.

use std::hint::{black_box, select_unpredictable};
use std::marker::PhantomData;
use std::mem::needs_drop;
use std::ops::Range;

use lockstep_graph::{BLOCK_SENDERS, BlockView, RowShape, Rows};
use lockstep_program::{Combiner, Datum, Fold, Program, Weights};

use super::non_temporal::write_past_caches;
use super::outgoing::OutgoingValues;
use crate::cache::{LINE_BYTES, STREAM_AHEAD_BYTES, prefetch_past};

/// A long row is combined in stretches of so many edges, so that millions of duplicates of one edge do not make a sum drift.
const STRETCH_EDGES: usize = 1 << 12;

/// A block with what its senders sent. The fields are private because unchecked indexing relies on their agreeing.
pub struct Source<'a, M> {
    block: BlockView<'a>,
    /// There are exactly [`BlockView::sender_count`] of these.
    messages: &'a [M],
    /// This is as long as `messages`, or empty if the broadcast has no mask.
    mask: &'a [bool],
}

impl<'a, M: Clone> Source<'a, M> {
    /// The `block` has rows of the block of this `number` among the senders of the `broadcast`.
    pub fn new(block: BlockView<'a>, number: usize, broadcast: &'a OutgoingValues<M>) -> Self {
        let first = number * BLOCK_SENDERS;
        let senders = first..first + block.sender_count();
        let mask = if broadcast.mask.is_empty() { &[] } else { &broadcast.mask[senders.clone()] };
        Source { block, messages: &broadcast.messages[senders], mask }
    }

    pub fn rows(&self, numbers: Range<usize>) -> Rows {
        self.block.rows(numbers)
    }

    /// Reads the messages into cache if these `rows` have an edge for each of their cache lines. In order that is
    /// several times faster than in the order of the edges. It takes real loads, because processors drop prefetches
    /// that come in such numbers.
    pub fn load_for(&self, rows: impl Iterator<Item = Rows>) {
        let (mut edges, lines) = (0, size_of_val(self.messages) / LINE_BYTES);
        let mut lengths = rows.map(|rows| self.block.edges(rows).len());
        let is_dense = lengths.any(|length| {
            edges += length;
            edges >= lines
        });
        if is_dense && !needs_drop::<M>() {
            let step = (LINE_BYTES / size_of::<M>().max(1)).max(1);
            self.messages.iter().step_by(step).for_each(|message| drop(black_box(message.clone())));
        }
    }
}

/// How totals are written.
#[derive(Clone, Copy, PartialEq)]
pub enum Store {
    InCache,
    /// This has an effect only on rows of one edge.
    PastCaches,
}

/// A pass over rows is of one of two kinds, [`All`] or [`Masked`].
pub trait Pass<P: Program> {
    type Total: Datum;
    type Combiner: Combiner<Self::Total>;

    /// Returns whether the edges of the broadcast's senders carry anything. If not, they must be skipped.
    fn includes(broadcast: &OutgoingValues<P::Message>) -> bool;

    /// Writes the total of each of the `rows` to `out`.
    fn totals(program: &P, source: &Source<P::Message>, rows: Rows, out: (&mut [Self::Total], Store));
}

/// The pass for a superstep in which every sender sent.
pub struct All;

/// The pass for only those senders that the masks name. It counts the messages too.
pub struct Masked;

impl<P: Program> Pass<P> for All {
    type Total = P::Message;
    type Combiner = P::Combiner;

    fn includes(_: &OutgoingValues<P::Message>) -> bool {
        true
    }

    fn totals(program: &P, source: &Source<P::Message>, rows: Rows, out: (&mut [P::Message], Store)) {
        let Source { ref block, messages, .. } = *source;
        // SAFETY: `total` passes only senders of the block, which are below its count, and there are that many messages.
        let sent_by = move |sender: u16| unsafe { messages.get_unchecked(usize::from(sender)) }.clone();
        // Two loops, so that a program which declares its weights at run time is not asked at every edge. The
        // constant spares the others from compiling both.
        if const { !matches!(P::WEIGHTS, Weights::Ignored) } && uses_weights(program) {
            let term = move |edge: usize, sender| program.along_edge(sent_by(sender), block.weights[edge]);
            total::<_, P::Combiner>(block, rows, out, term);
        } else {
            total::<_, P::Combiner>(block, rows, out, move |_, sender| sent_by(sender));
        }
    }
}

impl<P: Program> Pass<P> for Masked {
    type Total = (P::Message, u64);
    type Combiner = Counting<P>;

    fn includes(broadcast: &OutgoingValues<P::Message>) -> bool {
        !broadcast.mask.is_empty()
    }

    fn totals(program: &P, source: &Source<P::Message>, rows: Rows, out: (&mut [Self::Total], Store)) {
        let Source { ref block, messages, mask } = *source;
        assert_eq!(mask.len(), messages.len());
        // SAFETY: `total` passes only senders of the block, which are below its count, and both slices are that long.
        let sent_by = move |sender: u16| unsafe {
            (messages.get_unchecked(usize::from(sender)), *mask.get_unchecked(usize::from(sender)))
        };
        if const { !matches!(P::WEIGHTS, Weights::Ignored) || needs_drop::<P::Message>() }
            && (needs_drop::<P::Message>() || uses_weights(program))
        {
            let term = move |edge, sender| match sent_by(sender) {
                (message, true) => (along(program, message, || block.weights[edge]), 1),
                (_, false) => Counting::<P>::identity(),
            };
            total::<_, Counting<P>>(block, rows, out, term);
        } else {
            // Who sent has no pattern, so a copy that is free and harmless is better made than branched on.
            let term = move |_, sender| {
                let (message, was_sent) = sent_by(sender);
                (select_unpredictable(was_sent, message.clone(), P::Combiner::empty()), was_sent.into())
            };
            total::<_, Counting<P>>(block, rows, out, term);
        }
    }
}

/// What a message to all neighbours is on one edge.
#[inline(always)]
pub fn along<P: Program>(program: &P, message: &P::Message, weight: impl FnOnce() -> f64) -> P::Message {
    if uses_weights(program) { program.along_edge(message.clone(), weight()) } else { message.clone() }
}

#[inline(always)]
pub fn uses_weights<P: Program>(program: &P) -> bool {
    P::WEIGHTS != Weights::Ignored && program.declarations().weights != Weights::Ignored
}

/// `term` gives what an edge carries, from its index and its sender. It is only ever given senders of the `block`.
#[inline(always)]
fn total<T, C: Combiner<T>>(
    block: &BlockView,
    rows: Rows,
    (out, store): (&mut [T], Store),
    term: impl Fn(usize, u16) -> T,
) {
    assert_eq!(out.len(), rows.range().len());
    match block.shape(rows) {
        RowShape::Long { bounds } => total_long::<T, C>(block.senders(), bounds, out, term),
        RowShape::Short { edges, length: 1 } if store == Store::PastCaches => {
            total_single(&block.senders()[edges.clone()], edges.start, out, term)
        }
        RowShape::Short { edges, length } => {
            let (first, senders) = (edges.start, &block.senders()[edges]);
            macro_rules! by_length {
                ($($length:literal)*) => {
                    match length {
                        $($length => total_short::<T, C, $length>(senders, first, out, term),)*
                        _ => unreachable!("longer rows are long"),
                    }
                };
            }
            by_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
        }
    }
}

/// Rows of one known length: the loop has no unpredictable branch, so the processor overlaps many rows.
#[inline(never)]
fn total_short<T, C: Combiner<T>, const LENGTH: usize>(
    senders: &[u16],
    first_edge: usize,
    out: &mut [T],
    term: impl Fn(usize, u16) -> T,
) {
    for (row, (senders, out)) in senders.as_chunks::<LENGTH>().0.iter().zip(out).enumerate() {
        prefetch_past(senders, STREAM_AHEAD_BYTES);
        let edge = first_edge + row * LENGTH;
        let mut total = term(edge, senders[0]);
        for (nth, &sender) in senders.iter().enumerate().skip(1) {
            C::combine(&mut total, term(edge + nth, sender));
        }
        *out = total;
    }
}

/// Nearly all of a large member's bins are for rows of one edge.
#[inline(never)]
fn total_single<T>(senders: &[u16], first_edge: usize, out: &mut [T], term: impl Fn(usize, u16) -> T) {
    let senders = &senders[..out.len()];
    write_past_caches(out, |row| {
        if row % 8 == 0 {
            prefetch_past(&senders[row], STREAM_AHEAD_BYTES);
        }
        term(first_edge + row, senders[row])
    });
}

/// Four totals side by side, so that an addition need not wait for the one before it.
#[inline(never)]
fn total_long<T, C: Combiner<T>>(
    senders: &[u16],
    bounds: &[u32],
    out: &mut [T],
    term: impl Fn(usize, u16) -> T,
) {
    for (bounds, out) in bounds.windows(2).zip(out) {
        let (mut edge, mut row) = (bounds[0] as usize, C::empty());
        for stretch in senders[edge..bounds[1] as usize].chunks(STRETCH_EDGES) {
            let (fours, rest) = stretch.as_chunks::<4>();
            let mut lanes = [C::empty(), C::empty(), C::empty(), C::empty()];
            for four in fours {
                prefetch_past(four, STREAM_AHEAD_BYTES);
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
            C::combine(&mut row, total);
        }
        *out = row;
    }
}

/// The program's combiner, together with a count of the messages combined.
pub struct Counting<P>(PhantomData<P>);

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
