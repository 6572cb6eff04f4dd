//! The log from which a member replays, and the rounds in which all agree on a replay. `lockstep_recovery::replay` has the rules, and
//! `strict/logging.rs` has what a superstep does.
//!
//! The log holds each vertex's one message to all neighbours, and not the frames that were made of those. So it fits any plan, any
//! owners and any coding.
//!
//! Invariant: the log lives in what is spare of the pager's allowance, and is the first to give way. It never goes to scratch.
//!
//! A replay begins at a checkpoint, and needs every record from there on. So each checkpoint begins new [chains](Chain), and a log that has
//! lost a record since the last one takes no more until the next.

pub(crate) mod deltas;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use lockstep_net::Mesh;
use lockstep_protocol::{CheckpointId, PartitionId, Rank};
use lockstep_recovery::replay::{self, Log, Offer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::deltas::Deltas;
use crate::spill::pager::GiveWay;
use crate::{Error, PageKind, PagedPartition, Pager, Plan, Reservation, Result, Shard};

/// Keeping a record takes about this much besides its bytes.
const RECORD_BYTES: usize = 256;

/// It lasts from one attempt to the next.
pub struct ReplayLog {
    pager: Arc<Pager>,
    log: Mutex<Log<Record, Vertices>>,
    /// It is locked before the `log`, and neither is while memory is reserved.
    stretch: Mutex<Stretch>,
}

/// The supersteps since the latest checkpoint.
#[derive(Default)]
struct Stretch {
    first: u64,
    /// Whether any of their records has had to give way.
    is_cut: bool,
    chains: BTreeMap<PartitionId, Chain>,
}

/// Codes the records of one partition, each against the one before.
pub(crate) struct Chain {
    pub deltas: Deltas,
    /// Whether the log has the record before.
    pub is_begun: bool,
    _reservation: Reservation,
}

#[derive(Clone)]
pub(crate) struct Record(Arc<Held>);

struct Held {
    bytes: Vec<u8>,
    /// This is there for a record that is coded, and says whether it needs the one before.
    is_chained: Option<bool>,
    _reservation: Reservation,
}

pub(crate) struct Vertices {
    /// A partition that has been built again may have other vertices, or another order of its senders.
    partition: Weak<PagedPartition>,
    pub record: Record,
}

pub(crate) type Ahead = replay::Ahead<Record, Vertices>;

/// What all members knew once a superstep had ended.
#[derive(Serialize, Deserialize)]
pub(crate) struct Barrier {
    /// This is the global state, as a snapshot has it.
    #[serde(with = "serde_bytes")]
    pub header: Vec<u8>,
    pub wakes_all: bool,
    pub calls: u64,
    /// See [`StepReport::fingerprint`](crate::barrier::StepReport::fingerprint).
    pub fingerprint: u64,
}

/// What the members have agreed to replay. It is empty if they roll back.
#[derive(Default)]
pub(crate) struct Agreement {
    /// There is one for each superstep from the checkpoint on.
    pub barriers: Vec<Barrier>,
    /// These are this member's own.
    pub ahead: BTreeMap<PartitionId, Ahead>,
    /// By partition, the superstep that it computes next.
    pub next_supersteps: Vec<u64>,
}

impl Record {
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl ReplayLog {
    /// A pager serves one log.
    pub fn new(pager: &Arc<Pager>) -> Arc<ReplayLog> {
        let log =
            Arc::new(ReplayLog { pager: pager.clone(), log: Mutex::default(), stretch: Mutex::default() });
        pager.before_evictions(Arc::<ReplayLog>::downgrade(&log));
        log
    }

    /// Forgets what a replay from a checkpoint at this superstep would not need.
    pub fn forget_before(&self, superstep: u64) {
        self.log.lock().forget_before(superstep);
    }

    /// Returns whether it has anything to replay in an attempt that has `resumed` from this checkpoint, or else from the start.
    pub fn reaches(&self, resumed: Option<CheckpointId>) -> bool {
        self.log.lock().offer(resumed, Rank(0)).is_some()
    }

    pub fn clear(&self) {
        *self.log.lock() = Log::default();
        self.begin_stretch(0);
    }

    /// A replay may begin at this superstep.
    pub(crate) fn begin_stretch(&self, first: u64) {
        *self.stretch.lock() = Stretch { first, ..Stretch::default() };
    }

    /// Returns whether a replay could use the next record.
    pub(crate) fn is_of_use(&self) -> bool {
        !self.stretch.lock().is_cut
    }

    /// Returns `None` if there is no room, even without the older records.
    fn reserve(&self, bytes: usize) -> Option<Reservation> {
        // This kind evicts no page.
        self.pager.reserve(PageKind::Partition, bytes as u64).ok()?
    }

    /// Returns the chain for the next record of a `partition`, which has so many `messages`. [`Self::add_sent`] takes it back.
    pub(crate) fn take_chain(&self, partition: PartitionId, messages: usize) -> Option<Chain> {
        let begun = self.stretch.lock().chains.remove(&partition);
        begun.or_else(|| {
            let _reservation = self.is_of_use().then(|| self.reserve(Deltas::bytes(messages)))??;
            Some(Chain { deltas: Deltas::default(), is_begun: false, _reservation })
        })
    }

    pub(crate) fn end_chain(&self, partition: PartitionId) {
        self.stretch.lock().chains.remove(&partition);
    }

    fn record(&self, mut bytes: Vec<u8>, is_chained: Option<bool>) -> Option<Record> {
        bytes.shrink_to_fit();
        let _reservation = self.reserve(bytes.len() + RECORD_BYTES)?;
        Some(Record(Arc::new(Held { bytes, is_chained, _reservation })))
    }

    /// A record that is coded comes with its `chain`.
    pub(crate) fn add_sent(
        &self,
        superstep: u64,
        partition: PartitionId,
        bytes: Vec<u8>,
        chain: Option<Chain>,
    ) {
        let is_chained = chain.as_ref().map(|chain| chain.is_begun);
        let record = self.is_of_use().then(|| self.record(bytes, is_chained)).flatten();
        let mut stretch = self.stretch.lock();
        stretch.chains.remove(&partition);
        if let Some(record) = record.filter(|_| !stretch.is_cut) {
            self.log.lock().add_sent(superstep, partition, record);
            stretch.chains.extend(chain.map(|chain| (partition, Chain { is_begun: true, ..chain })));
        }
    }

    pub(crate) fn add_barrier(&self, superstep: u64, barrier: &Barrier) {
        if let Some(record) = self.record(postcard::to_stdvec(barrier).expect("it is plain data"), None) {
            self.log.lock().add_barrier(superstep, record);
        }
    }

    pub(crate) fn add_vertices(&self, shard: &Shard, next: u64, bytes: Vec<u8>) {
        if let Some(record) = self.record(bytes, None) {
            let vertices = Vertices { partition: Arc::downgrade(&shard.partition), record };
            self.log.lock().add_vertices(shard.id, next, vertices);
        }
    }

    /// All members call this together, once they have `resumed` from a checkpoint or from the start.
    pub(crate) fn agree(&self, mesh: &Mesh, plan: &Plan, resumed: Option<CheckpointId>) -> Result<Agreement> {
        let (era, first) = ((mesh.attempt(), mesh.author()), resumed.map_or(0, |it| it.superstep));
        let (offer, barriers) = {
            let log = self.log.lock();
            (log.offer(resumed, mesh.rank()), Vec::from_iter(log.barriers_from(first).cloned()))
        };
        let best = mesh.all_reduce(offer, Option::max)?.filter(Offer::is_worth_a_replay);
        // Guests log through a replay in one chain, which may pass an earlier attempt's checkpoint.
        let is_chained = |&id: &PartitionId| {
            self.log.lock().sent(first, id).is_some_and(|record| record.0.is_chained == Some(true))
        };
        let undecodable = BTreeSet::from_iter(plan.shards.iter().map(|shard| shard.id).filter(is_chained));
        let fits = |id, vertices: &Vertices| {
            let held = plan.shard_index(id).map(|index| Arc::as_ptr(&plan.shards[index].partition));
            held == Some(vertices.partition.as_ptr()) && !undecodable.contains(&id)
        };
        let ahead = self.log.lock().begin(era, first, best, fits);
        self.begin_stretch(first);
        let Some(best) = best else { return Ok(Agreement::default()) };

        let offered = barriers.iter().filter(|_| best.rank == mesh.rank());
        let offered = offered.map(|record| postcard::from_bytes(record.bytes()).ok());
        let offered: Vec<Barrier> = offered.collect::<Option<_>>().ok_or_else(damaged)?;
        let positions = Vec::from_iter(ahead.iter().map(|(&id, it)| (id, it.sent.len() as u64)));
        let agreed = mesh.all_reduce((offered, positions), |mut all, more| {
            all.0.extend(more.0);
            all.1.extend(more.1);
            all
        });
        let (barriers, positions) = match agreed {
            Ok(agreed) => agreed,
            // A loss in this round leaves the log as one in the first replayed superstep would.
            Err(error) => {
                let mut log = self.log.lock();
                for (superstep, barrier) in (first..).zip(barriers).filter(|_| !ahead.is_empty()) {
                    log.add_barrier(superstep, barrier);
                }
                for (id, it) in ahead {
                    log.add_vertices(id, first + it.sent.len() as u64, it.vertices);
                }
                return Err(error.into());
            }
        };
        if positions.is_empty() {
            return Ok(Agreement::default());
        }
        (first..).zip(&barriers).for_each(|(superstep, barrier)| self.add_barrier(superstep, barrier));
        let mut next_supersteps = vec![first; plan.owners.len()];
        positions.into_iter().for_each(|(id, supersteps)| next_supersteps[id.index()] += supersteps);
        Ok(Agreement { barriers, ahead, next_supersteps })
    }

    /// Changes the last byte of what a `partition` has sent in a `superstep`.
    #[cfg(test)]
    pub(crate) fn damage(&self, superstep: u64, partition: PartitionId) {
        let record = self.log.lock().sent(superstep, partition).expect("it is logged").clone();
        let mut bytes = record.bytes().to_vec();
        *bytes.last_mut().expect("a record is not empty") ^= 1;
        let record = self.record(bytes, record.0.is_chained).expect("there is room");
        self.log.lock().add_sent(superstep, partition, record);
    }
}

impl GiveWay for ReplayLog {
    fn give_way(&self) -> bool {
        let (mut stretch, mut log) = (self.stretch.lock(), self.log.lock());
        if log.oldest().is_some_and(|oldest| oldest >= stretch.first) {
            *stretch = Stretch { first: stretch.first, is_cut: true, chains: BTreeMap::new() };
            log.forget_before(u64::MAX);
            return true;
        }
        log.forget_oldest() || stretch.chains.pop_first().is_some()
    }
}

pub(crate) fn damaged() -> Error {
    Error::broken("its log of supersteps is damaged")
}
