//! A shard's vertices from one superstep to the next, and the loop that calls the program for them.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use lockstep_program::host::{Call, Host, Outcome, Superstep};
use lockstep_program::{Aggregate, Combiner, Fold, Program};
use multiversion::multiversion;

use crate::cache::prefetch_past;
use crate::inbox::{Inbox, Waiting};
use crate::outbox::Outbox;
use crate::requests::Responses;
use crate::rows::Broadcast;
use crate::shard::{HUB, Shard};
use crate::sorter::Merge;
use crate::{Error, Result, bits, panic_message};

/// A shard goes by slot when its senders have at least one in this many of its edges. Below that,
/// addressing each message costs less than passing over all rows.
const BUSY_SHARE: u64 = 32;

/// All that a checkpoint holds of a shard.
pub(crate) struct State<P: Program> {
    pub values: Vec<P::Value>,
    /// The vertices that have not voted to halt.
    pub awake: Vec<u64>,
    pub inbox: Inbox<P::Message>,
    pub responses: Responses<P::Value>,
}

/// What computing one shard came to.
pub(crate) struct Computed<P: Program> {
    pub aggregate: Aggregate<P>,
    pub calls: u64,
    pub any_awake: bool,
    /// The vertices whose message is left in the broadcast to go by slot.
    senders: Vec<u64>,
    /// How many messages those will be.
    pub by_slot: u64,
}

impl<P: Program> Computed<P> {
    /// By outlet, the messages that are to go by slot; empty for none.
    pub fn mask(&self, shard: &Shard) -> Vec<bool> {
        if self.by_slot == 0 {
            return Vec::new();
        }
        let mut mask = vec![false; shard.outlet_places()];
        bits::members(&self.senders).for_each(|vertex| mask[shard.outlets[vertex].place as usize] = true);
        mask
    }
}

impl<P: Program> State<P> {
    pub fn new(shard: &Shard, combine: bool) -> State<P> {
        let vertices = shard.ids.len();
        State {
            values: vec![P::Value::default(); vertices],
            awake: bits::all(vertices),
            inbox: Inbox::new(vertices, combine),
            responses: Responses::default(),
        }
    }

    /// Calls the program for each active vertex, which empties the opened inbox. Messages to all neighbours are
    /// left in `broadcast` if the shard was busy, and go to the `outbox` with the rest if it was not.
    pub fn compute(
        &mut self,
        program: &P,
        superstep: &Superstep<P>,
        shard: &Shard,
        broadcast: &mut Broadcast<P::Message>,
        outbox: &mut Outbox<P>,
    ) -> Result<Computed<P>> {
        let current = Cell::new(0);
        let vertices = Vertices {
            values: &mut self.values,
            awake: &mut self.awake,
            mail: &mut self.inbox.mail,
            outgoing: &mut broadcast.messages,
            current: &current,
        };
        let waiting = &mut self.inbox.messages;
        let outcome = catch_unwind(AssertUnwindSafe(|| match waiting {
            Waiting::Combined(combined) => {
                let combined = &mut combined[..];
                Ok(call_active(
                    program,
                    superstep,
                    shard,
                    vertices,
                    outbox,
                    #[inline(always)]
                    move |program, call, has_mail| {
                        let message = std::mem::replace(&mut combined[call.vertex], P::Combiner::empty());
                        call.run(program, has_mail.then_some(message), None)
                    },
                ))
            }
            Waiting::Singly(runs) => {
                let mut merge = Merge::new(std::mem::take(runs));
                let computed =
                    call_active(program, superstep, shard, vertices, outbox, |program, call, _| {
                        let mut messages = merge.messages_for(call.vertex as u32);
                        let outcome = call.run(program, None, Some(&mut messages));
                        messages.for_each(drop);
                        outcome
                    });
                merge.finish().map(|()| computed)
            }
        }));
        let mut computed = outcome.unwrap_or_else(|panic| {
            let (id, why) = (shard.names().get(current.get()), panic_message(&*panic));
            Err(Error::fatal(format!(
                "the program panicked at vertex {id} in superstep {}: {why}",
                superstep.number
            )))
        })?;

        let is_busy = computed.by_slot.saturating_mul(BUSY_SHARE) >= shard.partition.block_edges();
        let by_slot = outbox.settings.combine && (is_busy || outbox.settings.index.is_err());
        let mut send = |vertex: usize| {
            let message = broadcast.messages[shard.outlets[vertex].place as usize].clone();
            outbox.send_to_neighbours(vertex, message);
        };
        if by_slot {
            let hubs = shard.hubs.iter().map(|hub| hub.vertex as usize);
            hubs.filter(|&vertex| bits::contains(&computed.senders, vertex)).for_each(send);
        } else {
            bits::members(&computed.senders).for_each(&mut send);
            computed.by_slot = 0;
        }
        Ok(computed)
    }
}

struct Vertices<'a, P: Program> {
    values: &'a mut [P::Value],
    awake: &'a mut [u64],
    mail: &'a mut [u64],
    outgoing: &'a mut [P::Message],
    /// The vertex being computed, for the report of a panic.
    current: &'a Cell<usize>,
}

/// The per-vertex loop. `run` makes each call, told whether its vertex has mail. Flags gather in a
/// register for 64 vertices at a time, and so does the aggregate, which also keeps its rounding small.
///
/// `program` and `superstep` are arguments in their own right because the compiler then knows that they
/// do not change, and moves what the program computes from them alone out of the loop.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
#[inline(never)]
fn call_active<P: Program, R: FnMut(&P, Call<P>, bool) -> Outcome<P::Message>>(
    program: &P,
    superstep: &Superstep<P>,
    shard: &Shard,
    vertices: Vertices<P>,
    outbox: &mut Outbox<P>,
    mut run: R,
) -> Computed<P> {
    let Vertices { values, awake, mail, outgoing, current } = vertices;
    let outlets = &shard.outlets[..values.len()];
    let mut senders = bits::none(values.len());
    let (mut total, mut calls, mut by_slot) = (P::Aggregator::identity(), 0, 0);
    for (word, ((awake, mail), senders)) in awake.iter_mut().zip(mail).zip(&mut senders).enumerate() {
        let (mail, was_awake) = (std::mem::take(mail), *awake);
        if mail | was_awake == 0 {
            continue;
        }
        let (mut aggregate, mut stays_awake, mut sent) = (P::Aggregator::identity(), 0, 0);
        for bit in bits::ones(mail | was_awake) {
            let vertex = word * 64 + bit;
            current.set(vertex);
            let outlet = outlets[vertex];
            let (out_degree, block_degree) = match outlet.degree {
                HUB => (shard.hub_at(outlet).degree, 0),
                degree => (degree.into(), degree.into()),
            };
            let value = &mut values[vertex];
            if vertex % 8 == 0 {
                prefetch_past(value, 2048);
                prefetch_past(&outlets[vertex], 2048);
            }
            let call = Call { superstep, host: outbox, vertex, out_degree, value, aggregate: &mut aggregate };
            let outcome = run(program, call, mail >> bit & 1 == 1);
            stays_awake |= u64::from(!outcome.halted) << bit;
            if let Some(message) = outcome.to_neighbours {
                outgoing[outlet.place as usize] = message;
                sent |= 1 << bit;
                by_slot += block_degree;
            }
        }
        (*awake, *senders) = (stays_awake, sent);
        calls += u64::from((mail | was_awake).count_ones());
        P::Aggregator::fold(&mut total, aggregate);
    }
    Computed { aggregate: total, calls, any_awake: awake.iter().any(|&word| word != 0), senders, by_slot }
}
