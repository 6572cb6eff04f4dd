//! Keeps evicted workers out of a job, unless they have served their time and the job cannot go on without them,
//! or has missed them for long enough to try them again.
//!
//! That time doubles with each eviction of the same worker. Where the fault lies in a machine, its other
//! workers are kept out too, and so are those that join there later.
//!
//! A worker that has lacked room in a short-handed team may have enough in a larger one, where its share is smaller.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Incarnation, WorkerInfo};

use crate::Tick;

const LONGEST_BAR_TIMEOUTS: u32 = 8;

pub(super) struct Bar {
    pub until: Tick,
    pub reason: String,
    is_for_links: bool,
    crowding: Option<Crowding>,
}

/// The size of the team in which a worker may have been evicted only because its share was too large.
#[derive(Clone, Copy)]
pub(crate) struct Crowding {
    pub members: usize,
    /// Whether the job's own messages filled its disk. A worker that says that it is unfit may have any fault.
    pub is_certain: bool,
}

#[derive(Default)]
pub(crate) struct Bars {
    standing: BTreeMap<Incarnation, Bar>,
    machines: BTreeMap<String, Bar>,
    evictions: BTreeMap<Incarnation, u32>,
    /// These pairs of members change ranks in the next attempt, because the job cannot do without the suspect in each.
    pub swaps: Vec<[Incarnation; 2]>,
}

impl Bars {
    /// Every eviction comes through here. `why` follows the worker's name in a sentence.
    pub fn impose(
        &mut self,
        worker: &WorkerInfo,
        why: &str,
        is_for_links: bool,
        now: Tick,
        failure_timeout: Duration,
    ) {
        let evictions = self.evictions.entry(worker.incarnation).or_default();
        let until = now + failure_timeout * 2u32.saturating_pow(*evictions).min(LONGEST_BAR_TIMEOUTS);
        *evictions += 1;
        let reason = format!("worker {} {why}", worker.name);
        tracing::warn!(event = "evicted", worker = worker.name, "evicted: {reason}");
        self.standing.insert(worker.incarnation, Bar { until, reason, is_for_links, crowding: None });
    }

    /// Adds this to the bar that was just imposed on a worker.
    pub fn note_crowding(&mut self, worker: &WorkerInfo, crowding: Option<Crowding>) {
        self.standing.entry(worker.incarnation).and_modify(|bar| bar.crowding = crowding);
    }

    pub(super) fn crowding_of(&self, worker: &WorkerInfo) -> Option<Crowding> {
        self.on(worker).filter(|_| !self.machines.contains_key(&worker.machine))?.crowding
    }

    /// Moves the bar that was just imposed on a worker to its whole machine.
    pub fn widen_to_machine(&mut self, worker: &WorkerInfo) {
        self.machines
            .extend(self.standing.remove(&worker.incarnation).map(|bar| (worker.machine.clone(), bar)));
    }

    pub fn lift(&mut self, worker: Incarnation, machine: &str) {
        self.standing.remove(&worker);
        self.machines.remove(machine);
    }

    pub fn is_barred(&self, worker: &WorkerInfo) -> bool {
        self.on(worker).is_some()
    }

    /// Whether the worker is kept out because it cannot reach its peers.
    pub fn is_cut_off(&self, worker: &WorkerInfo) -> bool {
        let bars = [self.standing.get(&worker.incarnation), self.machines.get(&worker.machine)];
        bars.into_iter().flatten().any(|bar| bar.is_for_links)
    }

    /// Whether the worker is under no bar, or has served its time.
    pub fn is_served(&self, worker: &WorkerInfo, now: Tick) -> bool {
        self.on(worker).is_none_or(|bar| now >= bar.until)
    }

    /// Gives how often the worker has been evicted. A bar on its machine counts as once at least.
    pub fn evictions_of(&self, worker: &WorkerInfo) -> u32 {
        self.evictions.get(&worker.incarnation).copied().unwrap_or(self.on(worker).is_some().into())
    }

    pub(super) fn on(&self, worker: &WorkerInfo) -> Option<&Bar> {
        self.standing.get(&worker.incarnation).or_else(|| self.machines.get(&worker.machine))
    }
}
