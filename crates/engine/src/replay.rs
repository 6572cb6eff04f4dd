//! The log from which a member replays, and the rounds in which all agree on a replay. `lockstep_recovery::replay` has the rules, and
//! `strict/logging.rs` has what a superstep does.
//!
//! The log holds each vertex's one message to all neighbours, and not the frames that were made of those. So it fits any plan, any
//! owners and any coding.
//!
//! Invariant: the log lives in what is spare of the pager's allowance, and is the first to give way. It never goes to scratch.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use lockstep_net::Mesh;
use lockstep_protocol::{CheckpointId, PartitionId};
use lockstep_recovery::replay::{self, Log};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::spill::pager::GiveWay;
use crate::{Error, PageKind, PagedPartition, Pager, Plan, Reservation, Result, Shard};

/// Keeping a record takes about this much besides its bytes.
const RECORD_BYTES: usize = 256;

/// It lasts from one attempt to the next.
pub struct ReplayLog {
    pager: Arc<Pager>,
    log: Mutex<Log<Record, Vertices>>,
    /// All records take this much of the allowance.
    bytes: Arc<AtomicU64>,
}

#[derive(Clone)]
pub(crate) struct Record(Arc<Held>);

struct Held {
    bytes: Vec<u8>,
    log_bytes: Arc<AtomicU64>,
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

impl Drop for Held {
    fn drop(&mut self) {
        self.log_bytes.fetch_sub(room_for(&self.bytes), Relaxed);
    }
}

fn room_for(bytes: &[u8]) -> u64 {
    (bytes.len() + RECORD_BYTES) as u64
}

impl ReplayLog {
    /// A pager serves one log.
    pub fn new(pager: &Arc<Pager>) -> Arc<ReplayLog> {
        let log = Arc::new(ReplayLog { pager: pager.clone(), log: Mutex::default(), bytes: Arc::default() });
        pager.before_evictions(Arc::<ReplayLog>::downgrade(&log));
        log
    }

    /// Forgets what a replay from a checkpoint at this superstep would not need.
    pub fn forget_before(&self, superstep: u64) {
        self.log.lock().forget_before(superstep);
    }

    pub fn clear(&self) {
        *self.log.lock() = Log::default();
    }

    /// Returns `None` if there is no room, even without the older records.
    fn record(&self, mut bytes: Vec<u8>) -> Option<Record> {
        bytes.shrink_to_fit();
        // This kind evicts no page.
        let _reservation = self.pager.reserve(PageKind::Partition, room_for(&bytes)).ok()??;
        self.bytes.fetch_add(room_for(&bytes), Relaxed);
        Some(Record(Arc::new(Held { bytes, log_bytes: self.bytes.clone(), _reservation })))
    }

    pub(crate) fn add_sent(&self, superstep: u64, partition: PartitionId, bytes: Vec<u8>) {
        if let Some(record) = self.record(bytes) {
            self.log.lock().add_sent(superstep, partition, record);
        }
    }

    pub(crate) fn add_barrier(&self, superstep: u64, barrier: &Barrier) {
        if let Some(record) = self.record(postcard::to_stdvec(barrier).expect("it is plain data")) {
            self.log.lock().add_barrier(superstep, record);
        }
    }

    pub(crate) fn add_vertices(&self, shard: &Shard, next: u64, bytes: Vec<u8>) {
        if let Some(record) = self.record(bytes) {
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
        let best = mesh.all_reduce(offer, Option::max)?;
        let fits = |id, vertices: &Vertices| {
            let held = plan.shard_index(id).map(|index| Arc::as_ptr(&plan.shards[index].partition));
            held == Some(vertices.partition.as_ptr())
        };
        let ahead = self.log.lock().begin(era, first, best, fits);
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
        let mut bytes = self.log.lock().sent(superstep, partition).expect("it is logged").bytes().to_vec();
        *bytes.last_mut().expect("a record is not empty") ^= 1;
        self.add_sent(superstep, partition, bytes);
    }
}

impl GiveWay for ReplayLog {
    fn give_way(&self) -> bool {
        self.log.lock().forget_oldest()
    }
}

pub(crate) fn damaged() -> Error {
    Error::broken("its log of supersteps is damaged")
}
