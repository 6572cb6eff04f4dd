//! What a strict superstep leaves in the [log](crate::ReplayLog), and how a shard that is ahead takes part in a replay.
//!
//! ```text
//! sent       received:u64  calls  any_awake  to_neighbours  senders  aggregate  message ...
//! senders    ALL, whose messages follow by send index  |  SOME  count  { word:u32  bits:u64 } ..., whose messages follow in that order
//! vertices   value ...  awake
//! ```
//!
//! The survivors have read what the lost shards sent in their first run, so the second run must send the same. Each barrier
//! therefore adds up a *fingerprint* of all shards' records, and a replay ends at the first that differs. It covers every bit of the
//! messages and aggregates, unless the program has declared a relative error. Both runs are then within that error of the exact
//! result, and so is any mix of them (`../coding/rounding.rs`), so only the senders and the counts must agree.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_net::Mesh;
use lockstep_program::{Datum, Program};
use lockstep_protocol::{CheckpointId, PartitionId};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::computed::Computed;
use super::inbox::Inbox;
use super::received::Received;
use super::state::ShardState;
use crate::barrier::{GlobalState, StepReport};
use crate::bits::{self, Set};
use crate::dense::outgoing::OutgoingValues;
use crate::plan::shard::SendIndex;
use crate::replay::{Agreement, Barrier, Record, damaged};
use crate::{CallScope, PageBuffer, Plan, ReplayLog, Result, Shard, parallel_calls};

const ALL: u8 = 0;
const SOME: u8 = 1;

/// A record begins with the count of the messages that the shard has received. A checkpoint that has inboxes takes those in early, so
/// the count is no part of the fingerprint.
const RECEIVED_BYTES: usize = size_of::<u64>();

/// What opening a shard's inbox and calling its vertices have come to.
type Outcome<P> = (Received, Computed<P>);

pub(super) struct Logging {
    log: Arc<ReplayLog>,
    /// Whether fingerprints cover the messages and the aggregates.
    is_exact: bool,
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
    /// So many of the next superstep's messages have been taken in by a snapshot.
    received_early: u64,
}

impl Logging {
    /// Agrees with all members on a replay, and gives the restored `states` that are ahead their later values. Also returns the barriers
    /// of the supersteps to replay.
    pub fn begin<P: Program>(
        (mesh, plan): (&Mesh, &Plan),
        log: &Arc<ReplayLog>,
        resumed: Option<CheckpointId>,
        states: &mut [ShardState<P>],
        is_exact: bool,
    ) -> Result<(Logging, Vec<Barrier>)> {
        let Agreement { barriers, mut ahead, next_supersteps } = log.agree(mesh, plan, resumed)?;
        let shards = Vec::from_iter(plan.shards.iter().map(|shard| ahead.remove(&shard.id)).zip(states));
        let by_shard = parallel_calls(shards, |(), (ahead, state)| {
            if let Some(ahead) = &ahead {
                take_vertices(ahead.vertices.record.bytes(), state).ok_or_else(damaged)?;
            }
            let ahead = ahead.map_or_else(VecDeque::new, |it| it.sent);
            let next = resumed.map_or(0, |it| it.superstep) + ahead.len() as u64;
            Ok(Mutex::new(ShardLog { next: Some(next), ahead, received_early: 0 }))
        })?;
        let unlogged = xxh3_64_with_seed(&mesh.attempt().0.to_le_bytes(), u64::MAX);
        let (log, fingerprint) = (log.clone(), 0.into());
        Ok((Logging { log, is_exact, unlogged, by_shard, next_supersteps, fingerprint }, barriers))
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
        let Some(record) = own.ahead.pop_front() else {
            own.next = None;
            return Ok(None);
        };
        // Addressed messages come whether or not they are needed.
        state.inbox.unopened = None;
        let send_indices = shard.read_send_indices(buffer)?;
        let (outcome, head_bytes) =
            take_sent(record.bytes(), shard, send_indices, broadcast).ok_or_else(damaged)?;
        self.count(shard.id, record.bytes(), head_bytes);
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
        let Some(broadcast) = broadcast else {
            self.fingerprint.fetch_add(self.unlogged, Relaxed);
            return;
        };
        let (record, head_bytes) = put_sent(received, computed, shard, send_indices, broadcast);
        self.count(shard.id, &record, head_bytes);
        self.log.add_sent(superstep, shard.id, record);
    }

    fn count(&self, partition: PartitionId, record: &[u8], head_bytes: usize) {
        let covered = &record[RECEIVED_BYTES..if self.is_exact { record.len() } else { head_bytes }];
        self.fingerprint.fetch_add(xxh3_64_with_seed(covered, partition.0.into()), Relaxed);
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
    pub fn suspend<P: Program>(self, plan: &Plan, mut states: Vec<ShardState<P>>) {
        states.iter_mut().for_each(|state| state.inbox.unopened = None);
        for ((shard, state), own) in plan.shards.iter().zip(states).zip(self.by_shard) {
            if let Some(next) = own.into_inner().next {
                self.log.add_vertices(shard, next, CallScope::Data.run(|| put_vertices(state)));
            }
        }
    }
}

/// Returns the record, and where its aggregate begins. It takes time in proportion to the senders.
fn put_sent<P: Program>(
    received: u64,
    computed: &Computed<P>,
    shard: &Shard,
    send_indices: &[SendIndex],
    OutgoingValues { senders, messages, .. }: &OutgoingValues<P::Message>,
) -> (Vec<u8>, usize) {
    let mut record = Vec::new();
    (received, computed.calls).encode(&mut record);
    (computed.any_awake, computed.to_neighbours).encode(&mut record);
    let have_all_sent = computed.to_neighbours == shard.block_edges()
        && shard.hubs.iter().all(|hub| senders.contains(hub.vertex as usize));
    let gathered;
    let messages = if have_all_sent {
        record.push(ALL);
        &messages[..shard.send_index_places() - 1]
    } else {
        record.push(SOME);
        let word_of =
            |span: std::ops::Range<usize>| ((span.start / 64) as u32, senders.word(span.start / 64));
        Vec::from_iter(senders.spans().map(word_of)).encode(&mut record);
        let message_of = |vertex: usize| messages[send_indices[vertex].place as usize].clone();
        gathered = Vec::from_iter(senders.members().map(message_of));
        &gathered
    };
    let head_bytes = record.len();
    computed.aggregate.encode(&mut record);
    record.reserve_exact(size_of_val(messages));
    Datum::encode_all(messages, &mut record);
    (record, head_bytes)
}

/// Undoes [`put_sent`].
fn take_sent<P: Program>(
    record: &[u8],
    shard: &Shard,
    send_indices: &[SendIndex],
    OutgoingValues { senders, messages, .. }: &mut OutgoingValues<P::Message>,
) -> Option<(Outcome<P>, usize)> {
    let input = &mut &record[..];
    let ((received, calls), (any_awake, to_neighbours)) = (Datum::decode(input)?, Datum::decode(input)?);
    let have_all_sent = u8::decode(input)? == ALL;
    if have_all_sent {
        *senders = bits::all(shard.ids.len()).into();
    } else {
        senders.clear();
        let words = Vec::<(u32, u64)>::decode(input)?;
        words.into_iter().for_each(|(word, bits)| senders.insert_word(word as usize, bits));
    }
    let (head_bytes, aggregate) = (record.len() - input.len(), Datum::decode(input)?);
    messages.resize_with(shard.send_index_places(), Default::default);
    if have_all_sent {
        Datum::decode_all(input, &mut messages[..shard.send_index_places() - 1])?;
    } else {
        for vertex in senders.members() {
            messages[send_indices[vertex].place as usize] = Datum::decode(input)?;
        }
    }
    let outcome = (
        Received { messages: received, ..Received::default() },
        Computed { aggregate, calls, any_awake, to_neighbours },
    );
    input.is_empty().then_some((outcome, head_bytes))
}

fn put_vertices<P: Program>(ShardState { values, awake, .. }: ShardState<P>) -> Vec<u8> {
    let mut record = Vec::with_capacity(size_of_val(&values[..]) + values.len() / 8 + 32);
    Datum::encode_all(&values, &mut record);
    awake.put(values.len(), &mut record);
    record
}

/// The messages that a checkpoint has left in the inbox were read long ago.
fn take_vertices<P: Program>(mut record: &[u8], state: &mut ShardState<P>) -> Option<()> {
    Datum::decode_all(&mut record, &mut state.values)?;
    state.awake = Set::take(state.values.len(), &mut record)?;
    state.inbox = Inbox::new(state.values.len(), true);
    Some(())
}
