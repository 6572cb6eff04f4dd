//! The edge loop: folds what a block's edges carry along its rows, and each row into its slot.

use lockstep_graph::{Block, RowShape, Rows};
use lockstep_program::{Combiner, Program, Weights};

/// What a message to all neighbours is on one edge.
#[inline(always)]
pub fn along<P: Program>(program: &P, message: &P::Message, weights: &[f64], edge: usize) -> P::Message {
    match P::WEIGHTS {
        Weights::Ignored => message.clone(),
        _ => program.along_edge(message.clone(), weights[edge]),
    }
}

/// `slots` has one for each row. `term` gives what an edge carries, from its index and its sender.
#[inline(always)]
pub fn fold<T, C: Combiner<T>>(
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
