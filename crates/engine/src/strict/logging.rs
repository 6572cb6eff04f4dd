//! What a strict superstep leaves in the [log](crate::ReplayLog), and how a shard that is ahead takes part in a replay.
//!
//! The survivors have read what the lost shards sent in their first run, so the second run must send the same. Each barrier
//! therefore adds up a *fingerprint* of all shards' records, and a replay ends at the first that differs. It covers every bit of the
//! messages and aggregates, unless the program has declared a relative error. Both runs are then within that error of the exact
//! result, and so is any mix of them (`../coding/rounding.rs`), so only the senders and the counts must agree.
//!
//! Such a program's messages are rounded in the log, by half of the error that their superstep may have. A superstep in which any shard
//! recalls them leaves only the other half to its links.
//!
//! A shard's broadcast holds its messages until the shard computes again, so their record need not be written sooner. A member writes
//! records while it waits for the others at the barrier. Only one that did not wait long enough writes the rest in the next superstep.

mod records;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_net::Mesh;
use lockstep_program::{Datum, Program};
use lockstep_protocol::{CheckpointId, PartitionId};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::records::{
    Outcome, Parts, have_all_sent, put_coded, put_head, put_plain, put_vertices, take_sent, take_vertices,
};
use super::computed::Computed;
use super::received::Received;
use super::state::ShardState;
use crate::barrier::{GlobalState, StepReport};
use crate::coding::Encoder;
use crate::coding::rounding::ErrorBudget;
use crate::dense::outgoing::OutgoingValues;
use crate::plan::shard::SendIndex;
use crate::replay::{Agreement, Barrier, Record, damaged};
use crate::{CallScope, Compression, PageBuffer, Plan, ReplayLog, Result, Shard, parallel_calls};

/// A record begins with the count of the messages that the shard has received. A checkpoint that has inboxes takes those in early, so
/// the count is no part of the fingerprint.
const RECEIVED_BYTES: usize = size_of::<u64>();

pub(super) struct Logging {
    log: Arc<ReplayLog>,
    /// Whether fingerprints cover the messages and the aggregates.
    is_exact: bool,
    /// This is for the messages in the log, if the job rounds any.
    rounding: Option<ErrorBudget>,
    /// This stands for a shard's record if there can be none. It differs between attempts, so that superstep is never replayed.
    unlogged: u64,
    by_shard: Vec<Mutex<ShardLog>>,
    /// By partition, the superstep that it computes next. It is empty unless a replay is under way.
    pub next_supersteps: Vec<u64>,
    /// This is the member's part of the present superstep's.
    fingerprint: AtomicU64,
}

struct ShardLog {
    /// This is the superstep that it computes next. It is `None` while its values are between two.
    next: Option<u64>,
    /// It has yet to send these again, one in each superstep.
    ahead: VecDeque<Record>,
    /// This is the record of the superstep before the `next`, as long as its messages are only in the shard's broadcast.
    unfinished: Option<Vec<u8>>,
    /// So many of the next superstep's messages have been taken in by a snapshot.
    received_early: u64,
}

impl Logging {
    /// Agrees with all members on a replay, and gives the restored `states` that are ahead their later values. Also returns the barriers
    /// of the supersteps to replay. Only a program that declares a relative error has a `budget` for it.
    pub fn begin<P: Program>(
        (mesh, plan): (&Mesh, &Plan),
        log: &Arc<ReplayLog>,
        resumed: Option<CheckpointId>,
        states: &mut [ShardState<P>],
        (budget, compression): (Option<ErrorBudget>, Compression),
    ) -> Result<(Logging, Vec<Barrier>)> {
        let Agreement { barriers, mut ahead, next_supersteps } = log.agree(mesh, plan, resumed)?;
        let shards = Vec::from_iter(plan.shards.iter().map(|shard| ahead.remove(&shard.id)).zip(states));
        let by_shard = parallel_calls(shards, |(), (ahead, state)| {
            if let Some(ahead) = &ahead {
                take_vertices(ahead.vertices.record.bytes(), state).ok_or_else(damaged)?;
            }
            let ahead = ahead.map(|it| it.sent).unwrap_or_default();
            let next = resumed.map_or(0, |it| it.superstep) + ahead.len() as u64;
            Ok(Mutex::new(ShardLog { next: Some(next), ahead, unfinished: None, received_early: 0 }))
        })?;
        let unlogged = xxh3_64_with_seed(&mesh.attempt().0.to_le_bytes(), u64::MAX);
        let (log, is_exact, fingerprint) = (log.clone(), budget.is_none(), 0.into());
        let rounding = budget.filter(|_| compression.codes_from_the_start(mesh.routes()));
        let rounding = rounding.map(|budget| ErrorBudget { roundings: 2, ..budget });
        Ok((Logging { log, is_exact, rounding, unlogged, by_shard, next_supersteps, fingerprint }, barriers))
    }

    /// Returns the present superstep's encoder, given that of one in which nothing is recalled.
    pub fn share_error<'a>(&self, encoder: Encoder<'a>) -> Encoder<'a> {
        if self.next_supersteps.is_empty() { encoder } else { encoder.with_half_the_relative_error() }
    }

    /// Returns the outcome of a shard that is ahead, and fills its `broadcast`. Any other must now compute, and then [add](Self::add) that.
    pub fn recall<P: Program>(
        &self,
        (index, shard): (usize, &Shard),
        state: &mut ShardState<P>,
        broadcast: &mut OutgoingValues<P::Message>,
        buffer: &mut PageBuffer,
    ) -> Result<Option<Outcome<P>>> {
        let mut own = self.by_shard[index].lock();
        self.finish(shard, &mut own, broadcast);
        let Some(record) = own.ahead.pop_front() else {
            own.next = None;
            return Ok(None);
        };
        // Addressed messages come whether or not they are needed.
        state.inbox.unopened = None;
        let send_indices = shard.read_send_indices(buffer)?;
        let (outcome, parts) =
            take_sent(record.bytes(), shard, send_indices, broadcast).ok_or_else(damaged)?;
        self.count(shard.id, parts);
        Ok(Some(outcome))
    }

    /// Logs what a shard has just sent in a `superstep`. There is no `broadcast` if it has sent in other ways too.
    pub fn add<P: Program>(
        &self,
        superstep: u64,
        (index, shard): (usize, &Shard),
        send_indices: &[SendIndex],
        broadcast: Option<&OutgoingValues<P::Message>>,
        (received, computed): (Received, &Computed<P>),
    ) {
        let mut own = self.by_shard[index].lock();
        let received = received.messages + std::mem::take(&mut own.received_early);
        own.next = Some(superstep + 1);
        let Some(OutgoingValues { senders, messages, .. }) = broadcast else {
            self.log.end_chain(shard.id);
            self.fingerprint.fetch_add(self.unlogged, Relaxed);
            return;
        };
        let some_senders = (!have_all_sent(shard, computed, senders)).then_some(senders);
        let (mut record, aggregate_start) = put_head(received, computed, some_senders);
        let message_of = |vertex: usize| messages[send_indices[vertex].place as usize].clone();
        let of_some = some_senders.map(|senders| Vec::from_iter(senders.members().map(message_of)));
        let messages = of_some.as_deref().unwrap_or_else(|| &messages[..shard.send_index_places() - 1]);
        let covered = Datum::encoded(if self.is_exact { messages } else { &[] });
        self.count(shard.id, Parts { head: &record, aggregate_start, messages: &covered });
        if of_some.is_none() {
            own.unfinished = Some(record);
        } else {
            put_plain(messages, &mut record);
            self.log.add_sent(superstep, shard.id, record, None);
        }
    }

    /// Adds the messages of the `broadcast` to a shard's unfinished record, if it has one.
    fn finish<M: Datum>(&self, shard: &Shard, own: &mut ShardLog, broadcast: &OutgoingValues<M>) {
        let Some((mut record, next)) = own.unfinished.take().zip(own.next).filter(|_| self.log.is_of_use())
        else {
            return;
        };
        let (messages, superstep) = (&broadcast.messages[..shard.send_index_places() - 1], next - 1);
        let mut chain = self.rounding.and_then(|_| self.log.take_chain(shard.id, messages.len()));
        match self.rounding.zip(chain.as_mut()) {
            Some((budget, chain)) => put_coded(messages, budget.dropped_bits(superstep), chain, &mut record),
            None => put_plain(messages, &mut record),
        }
        self.log.add_sent(superstep, shard.id, record, chain);
    }

    /// Finishes one record on each thread. Returns whether there was any.
    pub fn finish_some<M: Datum>(&self, plan: &Plan, broadcasts: &[OutgoingValues<M>]) -> bool {
        self.finish_at_most(rayon::current_num_threads(), plan, broadcasts)
    }

    pub fn finish_all<M: Datum>(&self, plan: &Plan, broadcasts: &[OutgoingValues<M>]) {
        self.finish_at_most(usize::MAX, plan, broadcasts);
    }

    fn finish_at_most<M: Datum>(&self, most: usize, plan: &Plan, broadcasts: &[OutgoingValues<M>]) -> bool {
        let shards = plan.shards.iter().zip(broadcasts).zip(&self.by_shard);
        let unfinished = Vec::from_iter(shards.filter(|(_, own)| own.lock().unfinished.is_some()).take(most));
        let finish =
            |(): &mut (), ((shard, broadcast), own): ((&Shard, &OutgoingValues<M>), &Mutex<ShardLog>)| {
                self.finish(shard, &mut own.lock(), broadcast);
                Ok(())
            };
        !unfinished.is_empty() && parallel_calls(unfinished, finish).is_ok()
    }

    /// The records so far belong to the chains that end here.
    pub fn begin_stretch<M: Datum>(&self, first: u64, plan: &Plan, broadcasts: &[OutgoingValues<M>]) {
        self.finish_all(plan, broadcasts);
        self.log.begin_stretch(first);
    }

    fn count(&self, partition: PartitionId, Parts { head, aggregate_start, messages }: Parts) {
        let hash = match self.is_exact {
            true => {
                xxh3_64_with_seed(messages, xxh3_64_with_seed(&head[RECEIVED_BYTES..], partition.0.into()))
            }
            false => xxh3_64_with_seed(&head[RECEIVED_BYTES..aggregate_start], partition.0.into()),
        };
        self.fingerprint.fetch_add(hash, Relaxed);
    }

    /// A shard that lumps its messages to sinks gives them to other sinks than one that does not. Those that are ahead have read them
    /// as they were first sent, so the others must get them in the same way.
    pub fn count_lump(&self, partition: PartitionId) {
        self.fingerprint.fetch_add(xxh3_64_with_seed(&[], partition.0.into()), Relaxed);
    }

    pub fn take_fingerprint(&self) -> u64 {
        self.fingerprint.swap(0, Relaxed)
    }

    /// A snapshot has opened the inboxes.
    pub fn count_early(&mut self, by_shard: &[Received]) {
        for (own, received) in self.by_shard.iter_mut().zip(by_shard) {
            own.get_mut().received_early += received.messages;
        }
    }

    /// The `global` state has just advanced by `all` members' reports.
    pub fn add_barrier<P: Program>(&self, global: &GlobalState<P>, all: &StepReport) {
        let StepReport { calls, fingerprint, .. } = *all;
        let barrier = Barrier { header: global.header(), wakes_all: global.wakes_all, calls, fingerprint };
        self.log.add_barrier(global.position.superstep - 1, &barrier);
    }

    /// A replayed master step has woken all vertices. Those that are ahead have acted on that before.
    pub fn wake_all<P: Program>(&mut self, states: &mut [ShardState<P>]) {
        for (state, own) in states.iter_mut().zip(&mut self.by_shard) {
            if own.get_mut().ahead.is_empty() {
                state.wake_all();
            }
        }
    }

    /// Leaves the vertices in the log, for the next attempt.
    pub fn suspend<P: Program>(
        self,
        plan: &Plan,
        mut states: Vec<ShardState<P>>,
        broadcasts: Vec<OutgoingValues<P::Message>>,
    ) {
        states.iter_mut().for_each(|state| state.inbox.unopened = None);
        self.finish_all(plan, &broadcasts);
        drop(broadcasts);
        for ((shard, state), own) in plan.shards.iter().zip(states).zip(self.by_shard) {
            self.log.end_chain(shard.id);
            let ShardLog { next, .. } = own.into_inner();
            if let Some(next) = next {
                let vertices = CallScope::Data.run(|| put_vertices(state));
                self.log.add_vertices(shard, next, vertices);
            }
        }
    }
}
