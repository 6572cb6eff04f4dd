//! A shard's vertices from one superstep to the next, and the loop that calls the program for them.

use lockstep_graph::{BLOCK_SENDERS, Sender};
use lockstep_program::host::{Call, Outcome, Superstep};
use lockstep_program::{Aggregate, Combiner, Edge, Fold, Program};
use multiversion::multiversion;

use super::computed::{Active, Computed};
use super::gather::Gathered;
use super::inbox::{Inbox, Waiting};
use super::outbox::Outbox;
use super::requests::Responses;
use super::sinks::{self, Lumping};
use crate::bits::Set;
use crate::cache::{LINE_BYTES, STREAM_AHEAD_BYTES, prefetch_all, prefetch_past};
use crate::change_log::ChangeLog;
use crate::dense::outgoing::OutgoingValues;
use crate::in_edges::InEdgeOutbox;
use crate::partition::EdgeReader;
use crate::plan::shard::{HUB, SendIndex, Shard};
use crate::{CallScope, Caller, Result, bits};

/// If so many of a word's 64 vertices are active, those that follow are likely to be, and are prefetched.
const DENSE_WORD_VERTICES: u32 = 8;

/// All that a checkpoint holds of a shard.
pub(super) struct ShardState<P: Program> {
    pub values: Vec<P::Value>,
    /// The vertices that have not voted to halt.
    pub awake: Set,
    pub inbox: Inbox<P::Message>,
    pub responses: Responses<P::Value>,
    /// These are applied before any checkpoint.
    pub changes: ChangeLog,
}

impl<P: Program> ShardState<P> {
    pub fn new(shard: &Shard, combine: bool) -> ShardState<P> {
        let vertices = shard.ids.len();
        ShardState {
            values: vec![P::Value::default(); vertices],
            awake: bits::all(vertices).into(),
            inbox: Inbox::new(vertices, combine),
            responses: Responses::default(),
            changes: ChangeLog::default(),
        }
    }

    pub fn wake_all(&mut self) {
        self.awake = bits::all(self.values.len()).into();
    }

    /// Wakes all vertices but those that are idle in a superstep that starts with this aggregate.
    pub fn wake_all_but_idle(&mut self, program: &P, aggregated: &Aggregate<P>) {
        let has_work =
            CallScope::Data.run(|| bits::such_that(&self.values, |it| !program.is_idle(it, aggregated)));
        self.awake.insert_all(&has_work);
    }

    /// Returns whether any vertex will be called, once the inbox is open.
    pub fn has_active(&self) -> bool {
        !self.awake.is_empty() || !self.inbox.has_message.is_empty()
    }

    /// Calls the program for each active vertex, which empties the opened inbox. Messages to all neighbours are
    /// left in `broadcast`, one for each vertex at most. The rest go to the `outbox`.
    pub fn compute(
        &mut self,
        program: &P,
        superstep: &Superstep<P>,
        (shard, lumping, gathered): (&Shard, Option<Lumping>, Option<Gathered<P::Message>>),
        broadcast: &mut OutgoingValues<P::Message>,
        outbox: &mut Outbox<P>,
        caller: &Caller,
    ) -> Result<Computed<P>> {
        broadcast.senders.clear();
        let active = self.awake.drain_with(&mut self.inbox.has_message);
        let (values, OutgoingValues { senders, messages: outgoing, .. }) = (&mut self.values, broadcast);
        match &mut self.inbox.messages {
            Waiting::Combined(combined) => {
                let mut call = |active: &[Active], combined: &mut [P::Message], awake: &mut Set| {
                    call_active(
                        program,
                        superstep,
                        shard,
                        Vertices { values, active, awake, senders, outgoing, caller },
                        outbox,
                        #[inline(always)]
                        move |program, call, has_messages| {
                            let message = std::mem::replace(&mut combined[call.vertex], P::Combiner::empty());
                            call.run_combined(program, message, has_messages)
                        },
                    )
                };
                match shard.sinks.as_ref().map(|sinks| &sinks.vertices[..]).zip(lumping) {
                    Some(lumped) => sinks::compute(lumped, active, combined, &mut self.awake, &mut call),
                    None => Ok(call(&active, combined, &mut self.awake)),
                }
            }
            Waiting::Singly(sorted) => {
                let vertices =
                    Vertices { values, active: &active, awake: &mut self.awake, senders, outgoing, caller };
                std::mem::take(sorted).into_reader().read_by(|reader| {
                    call_active(program, superstep, shard, vertices, outbox, |program, call, _| {
                        if reader.has_failed() {
                            return Outcome { halted: true, to_neighbours: None };
                        }
                        let vertex = call.vertex;
                        let gather =
                            |out: &mut _| gathered.iter().for_each(|it| it.append(program, vertex, out));
                        reader.read(vertex as u32, gather, |messages| call.run_singly(program, messages))
                    })
                })
            }
        }
    }
}

struct Vertices<'a, P: Program> {
    values: &'a mut [P::Value],
    active: &'a [Active],
    /// The calls add to these two.
    awake: &'a mut Set,
    senders: &'a mut Set,
    outgoing: &'a mut [P::Message],
    caller: &'a Caller,
}

/// Returns the `active` vertices whose edges lie in a `block`.
fn active_senders(active: &[Active], send_indices: &[SendIndex], block: usize) -> Vec<Sender> {
    let vertices = active.iter().flat_map(|&(word, awake, has_message)| {
        bits::ones(awake | has_message).map(move |bit| word * 64 + bit)
    });
    let senders = vertices
        .map(|it| Sender { number: send_indices[it].place as usize, degree: send_indices[it].degree });
    senders.filter(|it| ![0, HUB].contains(&it.degree) && it.number / BLOCK_SENDERS == block).collect()
}

type Run<'r, P> = dyn FnMut(&P, Call<P>, bool) -> Outcome<<P as Program>::Message> + 'r;

/// Calls the active `vertices` with `run`, and in [batches](Program::BATCH_VERTICES) if the program asks for those.
#[inline(always)]
fn call_active<P: Program, R: FnMut(&P, Call<P>, bool) -> Outcome<P::Message>>(
    program: &P,
    superstep: &Superstep<P>,
    shard: &Shard,
    vertices: Vertices<P>,
    outbox: &mut Outbox<P>,
    mut run: R,
) -> Computed<P> {
    if const { P::BATCH_VERTICES == 0 } {
        return call_each(program, superstep, shard, vertices, outbox, run);
    }
    let Vertices { values, mut active, awake, senders, outgoing, caller } = vertices;
    let mut all =
        Computed::<P> { aggregate: P::Aggregator::identity(), calls: 0, any_awake: false, to_neighbours: 0 };
    while !active.is_empty() {
        let mut count = 0;
        let fills = |&(_, was_awake, has_message): &Active| {
            count += (was_awake | has_message).count_ones() as usize;
            count >= P::BATCH_VERTICES
        };
        let batch;
        (batch, active) =
            active.split_at(active.iter().position(fills).map_or(active.len(), |last| last + 1));
        let mut batch = batch.to_vec();
        while !batch.is_empty() {
            let mut pass = |active: &[Active], run: &mut Run<P>| {
                let vertices = Vertices { values, active, awake, senders, outgoing, caller };
                call_each(program, superstep, shard, vertices, outbox, run)
            };
            let mut first_left = None;
            program.begin_batch();
            pass(&batch, &mut |program, call, has_messages| {
                match program.is_batch_full() {
                    true => _ = first_left.get_or_insert(call.vertex),
                    false => _ = run(program, call, has_messages),
                }
                Outcome { halted: true, to_neighbours: None }
            });
            let left = first_left.map_or_else(Vec::new, |vertex| split_off(&mut batch, vertex));
            let Computed { aggregate, calls, to_neighbours, .. } =
                pass(&batch, &mut |program, call, _| call.conclude(program));
            P::Aggregator::fold(&mut all.aggregate, aggregate);
            (all.calls, all.to_neighbours) = (all.calls + calls, all.to_neighbours + to_neighbours);
            batch = left;
        }
    }
    Computed { any_awake: !awake.is_empty(), ..all }
}

/// Takes one of the ascending `active` vertices out of them, with all that follow it.
fn split_off(active: &mut Vec<Active>, vertex: usize) -> Vec<Active> {
    let mut rest = active.split_off(active.partition_point(|it| it.0 < vertex / 64));
    let ((word, awake, has_message), earlier) = (rest[0], (1 << (vertex % 64)) - 1);
    active.push((word, awake & earlier, has_message & earlier));
    rest[0] = (word, awake & !earlier, has_message & !earlier);
    rest
}

/// The per-vertex loop. `run` makes each call, told whether its vertex has messages. Flags gather in a
/// register for 64 vertices at a time, and so does the aggregate, which also keeps its rounding small.
///
/// `program` and `superstep` are arguments in their own right because the compiler then knows that they
/// do not change, and moves what the program computes from them alone out of the loop.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
#[inline(never)]
fn call_each<P: Program, R: FnMut(&P, Call<P>, bool) -> Outcome<P::Message>>(
    program: &P,
    superstep: &Superstep<P>,
    shard: &Shard,
    vertices: Vertices<P>,
    outbox: &mut Outbox<P>,
    mut run: R,
) -> Computed<P> {
    let Vertices { values, active, awake, senders, outgoing, caller } = vertices;
    let vertex_count = if active.is_empty() { 0 } else { values.len() };
    let (send_indices, values) = (&outbox.send_indices[..vertex_count], &mut values[..vertex_count]);
    let active_in = move |block| active_senders(active, send_indices, block);
    let edges = &EdgeReader::new(&shard.partition.own, &active_in);
    let in_edges = &outbox.in_edges.as_ref().map(InEdgeOutbox::reader);
    let (mut total, mut calls, mut to_neighbours) = (P::Aggregator::identity(), 0, 0);
    // A call that might grow a set within the loop would keep the aggregate out of the registers.
    awake.reserve(active.len());
    senders.reserve(active.len());
    for &(word, was_awake, has_message) in active {
        let (mut aggregate, mut halted, mut silent) = (P::Aggregator::identity(), 0, 0);
        if (has_message | was_awake).count_ones() >= DENSE_WORD_VERTICES {
            let vertices = word * 64..values.len().min((word + 1) * 64);
            prefetch_all(&values[vertices.clone()], STREAM_AHEAD_BYTES);
            prefetch_all(&send_indices[vertices], STREAM_AHEAD_BYTES);
        }
        for bit in bits::ones(has_message | was_awake) {
            let vertex = word * 64 + bit;
            caller.turn_to(vertex);
            let send_index = send_indices[vertex];
            let (out_degree, block_degree) = match send_index.degree {
                // The mask changes no degree. It lets a program convert one to a float in a single instruction.
                HUB => {
                    std::hint::cold_path();
                    (shard.hub_at(send_index).degree & i64::MAX as u64, 0)
                }
                degree => (degree.into(), degree.into()),
            };
            let value = &mut values[vertex];
            let edge = &move |nth| {
                let (target, weight) = match in_edges {
                    Some(lists) if nth >= out_degree => lists.in_edge(vertex, nth - out_degree),
                    Some(lists) if lists.has_out_edges() => lists.out_edge(vertex, nth),
                    _ => edges.out_edge(send_index.place as usize, nth as usize),
                };
                Edge { target, weight }
            };
            let call =
                Call { superstep, host: outbox, vertex, out_degree, edge, value, aggregate: &mut aggregate };
            let outcome = run(program, call, has_message >> bit & 1 == 1);
            halted |= u64::from(outcome.halted) << bit;
            if let Some(message) = outcome.to_neighbours {
                // Senders of like degree have consecutive places, so the later ones' lines can be fetched early.
                prefetch_past(&outgoing[send_index.place as usize], 4 * LINE_BYTES);
                outgoing[send_index.place as usize] = message;
                to_neighbours += block_degree;
            } else {
                silent |= 1 << bit;
            }
        }
        awake.insert_reserved(word, (has_message | was_awake) & !halted);
        senders.insert_reserved(word, (has_message | was_awake) & !silent);
        calls += u64::from((has_message | was_awake).count_ones());
        P::Aggregator::fold(&mut total, aggregate);
    }
    Computed { aggregate: total, calls, any_awake: !awake.is_empty(), to_neighbours }
}
