//! This member's part in an attempt's checkpoints: it takes snapshots, keeps them, and has them saved.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_engine::{Computation, Result, Snapshot};
use lockstep_protocol::{Activity, CheckpointId, Orders};

use super::Meter;
use crate::member::Assignment;
use crate::save::{Cadence, Saver};

/// How long writing waits for the final checkpoint, however little is at stake.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

pub struct Checkpoints<'a> {
    assignment: &'a Assignment,
    snapshots: &'a mut Cadence<Arc<Snapshot>>,
    /// `None` in a job that saves nothing.
    saver: Option<Saver>,
    /// Whether a loss costs only a replay for the lost partitions.
    has_log: bool,
    /// When the last two snapshots were taken, or else when the supersteps began.
    earlier_at: Instant,
    last_at: Instant,
}

impl<'a> Checkpoints<'a> {
    pub fn new(
        assignment: &'a Assignment,
        snapshots: &'a mut Cadence<Arc<Snapshot>>,
        saver: Option<Saver>,
        has_log: bool,
    ) -> Self {
        let now = Instant::now();
        Checkpoints { assignment, snapshots, saver, has_log, earlier_at: now, last_at: now }
    }

    /// Whether this member would take a snapshot of the start of `superstep`.
    pub fn vote(&self, superstep: u64) -> bool {
        self.snapshots.vote(superstep, &self.assignment.orders())
    }

    pub fn prune(&mut self, orders: &Orders) {
        self.snapshots.prune(orders);
    }

    /// For when all members have voted for one.
    pub fn take(&mut self, computation: &mut dyn Computation, meter: &mut Meter) -> Result<()> {
        self.snapshot(computation, meter)?;
        self.earlier_at = std::mem::replace(&mut self.last_at, Instant::now());
        meter.resume();
        Ok(())
    }

    /// Of the finished computation, so that a loss while writing costs no superstep.
    pub fn take_last(
        &mut self,
        computation: &mut dyn Computation,
        meter: &Meter,
        orders: &Orders,
    ) -> Result<()> {
        if self.saver.is_none() {
            return Ok(());
        }
        self.assignment.begin(Activity::FinalCheckpoint);
        self.assignment.announce(|_| {});
        let saved_at = if self.snapshots.is_saving(orders) { self.earlier_at } else { self.last_at };
        let id = self.snapshot(computation, meter)?;
        // It is worth waiting for only as long as it would save much more.
        let at_stake = if self.has_log { Duration::ZERO } else { saved_at.elapsed() };
        let patience = (at_stake / 2).max(LEAST_PATIENCE);
        self.assignment.await_orders(patience, |orders| orders.complete == Some(id)).map(drop)
    }

    fn snapshot(&mut self, computation: &mut dyn Computation, meter: &Meter) -> Result<CheckpointId> {
        let saver = self.saver.as_ref().expect("a member that saves nothing votes against every snapshot");
        let id = CheckpointId {
            attempt: self.assignment.plan.attempt,
            superstep: computation.position().superstep,
        };
        let began = Instant::now();
        let snapshot = Arc::new(computation.snapshot(&self.assignment.mesh)?);
        meter.record_snapshot(computation);
        self.snapshots.keep(id, snapshot.clone());
        saver.save(id, snapshot, began.elapsed());
        Ok(id)
    }
}
