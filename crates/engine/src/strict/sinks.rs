//! Lumping of *sinks*, the vertices without out-edges (Lee, Golub and Zenios, *A fast two-stage algorithm for computing
//! PageRank*, 2003).
//!
//! A sink affects other vertices only through the aggregate. If a program [declares](Program::lumps_sinks_until) that this
//! is the same whichever sink gets a message, then a shard need not follow its edges to sinks. It combines all that they
//! would carry into one message to one sink. A shard also calls only two of its sinks: one with all messages that any of
//! them has, and one without messages, which stands for the rest.
//!
//! Invariant: a receiver does not depend on whether a sender has lumped. So hubs, sparse supersteps, and attempts whose plans
//! have no lane for sinks need no special case.

use lockstep_net::Round;
use lockstep_program::{Combiner, Datum, Fold, Program, lumping};

use super::computed::{Active, Computed};
use crate::bits::{self, Set};
use crate::cache::{STREAM_AHEAD_BYTES, prefetch_past};
use crate::plan::shard::Sinks;
use crate::{Caller, Error, PageBuffer, Plan, Result, frames};

/// Messages are combined in stretches of this many senders, so that a sum of equal terms does not drift.
const STRETCH_SENDERS: usize = 1 << 15;
/// Each degree has this many totals, so that an addition need not wait for the one before it.
const SIDE_BY_SIDE: usize = 8;
const DEGREES: usize = 1 << u8::BITS;

/// Says in which supersteps a program's sinks are lumped. The number is the first whose aggregate is of the sinks one by one.
#[derive(Clone, Copy)]
pub(super) struct Schedule(pub u64);

/// How the sinks are called in a superstep whose aggregate is of the lump.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lumping {
    Only,
    /// Each sink is also called by itself, so that it has its own value from then on.
    CatchingUp,
}

impl Schedule {
    pub fn in_superstep(self, superstep: u64) -> Option<Lumping> {
        match self.0.saturating_sub(superstep) {
            _ if superstep == 0 => None,
            0 => None,
            1 => Some(Lumping::CatchingUp),
            _ => Some(Lumping::Only),
        }
    }

    /// Returns whether the messages that are sent in this `superstep` may go to any sink.
    pub fn lumps_messages_of(self, superstep: u64) -> bool {
        self.in_superstep(superstep + 1) == Some(Lumping::Only)
    }

    /// Fails a job that ends after this `superstep` if its sinks may lack their values.
    pub fn check_end(self, superstep: u64) -> Result<()> {
        lumping::check_end(self.0, superstep).map_err(Error::fatal)
    }
}

/// Sends one message in place of those that all of a shard's edges to sinks would carry. Every sender has one of the `messages`.
pub(super) fn send_lump<P: Program>(
    plan: &Plan,
    Sinks { degrees, addressee, .. }: &Sinks,
    messages: &[P::Message],
    round: &Round<Error>,
    buffer: &mut PageBuffer,
) -> Result<()> {
    if degrees.sum == 0 {
        return Ok(());
    }
    let nothing = || std::array::from_fn::<_, SIDE_BY_SIDE, _>(|_| P::Combiner::empty());
    let (mut by_degree, mut of_stretch) = (vec![P::Combiner::empty(); DEGREES], vec![nothing(); DEGREES]);
    for (degrees, messages) in
        degrees.small.read(buffer)?.chunks(STRETCH_SENDERS).zip(messages.chunks(STRETCH_SENDERS))
    {
        let of_stretch = &mut of_stretch[..DEGREES];
        let mut add = |degrees: &[u8], messages: &[P::Message]| {
            prefetch_past(messages, STREAM_AHEAD_BYTES);
            for (nth, (&degree, message)) in degrees.iter().zip(messages).enumerate() {
                P::Combiner::combine(&mut of_stretch[usize::from(degree)][nth], message.clone());
            }
        };
        let (groups, rest) = degrees.as_chunks::<SIDE_BY_SIDE>();
        groups
            .iter()
            .zip(messages.as_chunks::<SIDE_BY_SIDE>().0)
            .for_each(|(degrees, messages)| add(degrees, messages));
        add(rest, &messages[degrees.len() - rest.len()..]);
        for (all, parts) in by_degree.iter_mut().zip(of_stretch) {
            std::mem::replace(parts, nothing()).into_iter().for_each(|part| P::Combiner::combine(all, part));
        }
    }
    let large = degrees.large.iter().map(|&(sender, degree)| (degree, messages[sender as usize].clone()));
    let mut total = P::Combiner::empty();
    for (degree, message) in (0..).zip(by_degree).chain(large) {
        P::Combiner::combine(&mut total, repeat::<_, P::Combiner>(message, degree.into()));
    }
    let partition = plan.partitioning.partition_of(*addressee);
    let frame = frames::addressed(partition, &[*addressee], &[total]);
    Caller::waiting(|| round.send(plan.owners[partition.index()], degrees.sum, frame))
}

/// Combines so many `copies` of an `item`, by doubling.
fn repeat<T: Datum, C: Combiner<T>>(item: T, copies: u64) -> T {
    let mut total = C::empty();
    for bit in (0..u64::BITS - copies.leading_zeros()).rev() {
        let half = total.clone();
        C::combine(&mut total, half);
        if copies >> bit & 1 == 1 {
            C::combine(&mut total, item.clone());
        }
    }
    total
}

/// Calls the program for some vertices with their combined messages, and adds those that stay awake to the set.
type CallAll<'a, P> = &'a mut dyn FnMut(&[Active], &mut [<P as Program>::Message], &mut Set) -> Computed<P>;

/// Computes a shard whose `active` vertices include all of its `sinks`. This empties `combined` and fills `awake`.
pub(super) fn compute<P: Program>(
    (sinks, lumping): (&[u64], Lumping),
    mut active: Vec<Active>,
    combined: &mut [P::Message],
    awake: &mut Set,
    call: CallAll<P>,
) -> Result<Computed<P>> {
    let has_halted = || Error::fatal("a sink voted to halt while the program lumps its sinks");
    let (count, mut active_sinks) = (bits::count(sinks), Vec::with_capacity(active.len()));
    for (word, is_awake, has_messages) in &mut active {
        active_sinks.push((*word, *is_awake & sinks[*word], *has_messages & sinks[*word]));
        (*is_awake, *has_messages) = (*is_awake & !sinks[*word], *has_messages & !sinks[*word]);
    }
    if active_sinks.iter().map(|it| u64::from(it.1.count_ones())).sum::<u64>() != count {
        return Err(has_halted());
    }
    let mut computed = call(&active, combined, awake);

    let mut lump = None;
    for &(word, _, has_messages) in active_sinks.iter().filter(|it| it.2 != 0) {
        let mut of_word = P::Combiner::empty();
        for bit in bits::ones(has_messages) {
            let message = &mut combined[word * 64 + bit];
            P::Combiner::combine(&mut of_word, message.clone());
            if lumping == Lumping::Only {
                *message = P::Combiner::empty();
            }
        }
        P::Combiner::combine(lump.get_or_insert_with(P::Combiner::empty), of_word);
    }
    for (sink, (message, copies)) in bits::members(sinks).zip([(lump, 1), (None, count.saturating_sub(1))]) {
        let (bit, has_messages) = (1 << (sink % 64), u64::from(message.is_some()));
        let own = std::mem::replace(&mut combined[sink], message.unwrap_or_else(P::Combiner::empty));
        let aggregate = call(&[(sink / 64, bit, bit * has_messages)], combined, awake).aggregate;
        combined[sink] = own;
        if !awake.contains(sink) {
            return Err(has_halted());
        }
        P::Aggregator::fold(&mut computed.aggregate, repeat::<_, P::Aggregator>(aggregate, copies));
    }
    match lumping {
        Lumping::Only => awake.insert_all(sinks),
        Lumping::CatchingUp => drop(call(&active_sinks, combined, awake)),
    }
    Ok(Computed { calls: computed.calls + count, any_awake: !awake.is_empty(), ..computed })
}
