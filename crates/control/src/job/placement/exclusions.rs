//! The exclusion list, with backoff. An evicted worker stays out of its job until its time has expired, and after that
//! until the job cannot go on without it or has missed it for long enough.
//!
//! That time doubles with each eviction of the same worker. Where the fault lies in a machine, its other
//! workers are kept out too, and so are those that join there later.
//!
//! A worker that has lacked room in a short-handed worker set may have enough in a larger one, where its share is smaller.

use std::collections::BTreeMap;

use lockstep_protocol::{Attempt, Incarnation, Rank, WorkerInfo};

use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;

const LONGEST_EXCLUSION_TIMEOUTS: u32 = 8;

pub(crate) struct Exclusion {
    /// The attempt from which the worker was evicted.
    attempt: Attempt,
    pub until: Tick,
    pub reason: String,
    pub is_for_links: bool,
    pub crowding: Option<Crowding>,
}

/// The size of the worker set in which a worker may have been evicted only because its share was too large.
#[derive(Clone, Copy)]
pub(crate) struct Crowding {
    pub members: usize,
    /// Whether the job's own messages filled its disk. Other files may go again, and a worker that says that it is unfit may have any fault.
    pub is_certain: bool,
}

#[derive(Default)]
pub(crate) struct Exclusions {
    workers: BTreeMap<Incarnation, Exclusion>,
    machines: BTreeMap<String, Exclusion>,
    evictions: BTreeMap<Incarnation, u32>,
    /// These pairs of members change ranks in the next attempt, because the job cannot do without the suspect in each.
    pub swaps: Vec<[Incarnation; 2]>,
}

impl Exclusions {
    /// Every eviction comes through here. `why` follows the worker's name in a sentence.
    pub fn impose(
        &mut self,
        attempt: &LiveAttempt,
        rank: Rank,
        why: &str,
        is_of_machine: bool,
    ) -> &mut Exclusion {
        let worker = attempt.worker(rank);
        let evictions = self.evictions.entry(worker.incarnation).or_default();
        let until = attempt.after_timeouts(2u32.saturating_pow(*evictions).min(LONGEST_EXCLUSION_TIMEOUTS));
        *evictions += 1;
        let reason = format!("worker {} {why}", worker.name);
        tracing::warn!(event = "evicted", worker = worker.name, "evicted: {reason}");
        let exclusion =
            Exclusion { attempt: attempt.plan().attempt, until, reason, is_for_links: false, crowding: None };
        self.workers.remove(&worker.incarnation);
        match is_of_machine {
            true => self.machines.entry(worker.machine.clone()).insert_entry(exclusion).into_mut(),
            false => self.workers.entry(worker.incarnation).or_insert(exclusion),
        }
    }

    /// Has each of these pairs of members change ranks in the next attempt.
    pub fn swap(&mut self, attempt: &LiveAttempt, pairs: &[[Rank; 2]]) {
        self.swaps.extend(pairs.iter().map(|pair| pair.map(|it| attempt.worker(it).incarnation)));
    }

    pub(super) fn crowding_of(&self, worker: &WorkerInfo) -> Option<Crowding> {
        self.on(worker).filter(|_| !self.machines.contains_key(&worker.machine))?.crowding
    }

    pub fn lift(&mut self, worker: Incarnation, machine: &str) {
        self.workers.remove(&worker);
        self.machines.remove(machine);
    }

    pub fn is_excluded(&self, worker: &WorkerInfo) -> bool {
        self.on(worker).is_some()
    }

    /// Whether the worker is kept out because it cannot reach its peers.
    pub fn is_cut_off(&self, worker: &WorkerInfo) -> bool {
        self.cut_off_in(worker).is_some()
    }

    /// Returns the latest attempt in which the worker or its machine was evicted for that.
    pub fn cut_off_in(&self, worker: &WorkerInfo) -> Option<Attempt> {
        let exclusions = [self.workers.get(&worker.incarnation), self.machines.get(&worker.machine)];
        exclusions.into_iter().flatten().filter(|it| it.is_for_links).map(|it| it.attempt).max()
    }

    /// Whether the worker is not excluded, or its time has expired.
    pub fn is_served(&self, worker: &WorkerInfo, io: &Io) -> bool {
        self.on(worker).is_none_or(|exclusion| io.has_reached(exclusion.until))
    }

    /// Returns how often the worker has been evicted. An exclusion on its machine counts as once at least.
    pub fn evictions_of(&self, worker: &WorkerInfo) -> u32 {
        self.evictions.get(&worker.incarnation).copied().unwrap_or(self.on(worker).is_some().into())
    }

    pub(super) fn on(&self, worker: &WorkerInfo) -> Option<&Exclusion> {
        self.workers.get(&worker.incarnation).or_else(|| self.machines.get(&worker.machine))
    }
}
