//! This member's part in an attempt's checkpoints: it takes snapshots, keeps them, and has them saved.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_engine::{Computation, Result};
use lockstep_protocol::{Activity, CheckpointId, Orders};

use super::Meter;
use crate::load::Loader;
use crate::member::Assignment;
use crate::replicas::{Outcome, Replicas, Wishes};
use crate::save::{Cadence, Saver};

/// How long writing waits for a final checkpoint that only the store can have, however little is at stake.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

/// A final checkpoint that is on the peers leaves the store to the output, unless writing takes this many times as long.
const FINAL_UPLOAD_DELAY: u32 = 20;

pub struct Checkpoints<'a> {
    assignment: &'a Assignment,
    cadence: &'a mut Cadence<()>,
    replicas: &'a mut Replicas,
    /// `None` in a job that saves nothing.
    saver: Option<Saver>,
    /// When the last two snapshots for the store were taken, or else when the supersteps began.
    earlier_at: Instant,
    last_at: Instant,
}

impl<'a> Checkpoints<'a> {
    pub fn new(
        assignment: &'a Assignment,
        cadence: &'a mut Cadence<()>,
        replicas: &'a mut Replicas,
        saver: Option<Saver>,
    ) -> Self {
        let now = Instant::now();
        replicas.start_schedule(assignment);
        Checkpoints { assignment, cadence, replicas, saver, earlier_at: now, last_at: now }
    }

    /// Whether this member would take a snapshot of the start of `superstep`.
    pub fn vote(&self, superstep: u64) -> bool {
        self.cadence.vote(superstep, &self.assignment.orders())
            || (self.saver.is_some() && self.replicas.is_due(self.assignment))
    }

    pub fn prune(&mut self, orders: &Orders) {
        self.cadence.prune(orders);
        self.replicas.prune(self.assignment, orders.complete);
    }

    /// For when all members have voted for one.
    pub fn take(
        &mut self,
        computation: &mut dyn Computation,
        meter: &mut Meter,
        loader: &Loader,
    ) -> Result<()> {
        let for_store = self.cadence.vote(computation.position().superstep, &self.assignment.orders());
        let (_, outcome) = self.snapshot(computation, meter, loader, for_store)?;
        if outcome.for_store {
            self.earlier_at = std::mem::replace(&mut self.last_at, Instant::now());
        }
        self.replicas.consider_graph(self.assignment, loader, &outcome)?;
        meter.resume();
        Ok(())
    }

    /// Of the finished computation, so that a loss while writing costs no superstep.
    pub fn take_last(
        &mut self,
        computation: &mut dyn Computation,
        meter: &Meter,
        loader: &Loader,
    ) -> Result<()> {
        if self.saver.is_none() {
            return Ok(());
        }
        self.assignment.begin(Activity::FinalCheckpoint);
        self.assignment.announce(|_| {});
        let saved_at =
            if self.cadence.is_saving(&self.assignment.orders()) { self.earlier_at } else { self.last_at };
        let (id, outcome) = self.snapshot(computation, meter, loader, true)?;
        if outcome.is_copied {
            return Ok(());
        }
        // It is worth waiting for only as long as it would save much more.
        let patience = (saved_at.elapsed() / 2).max(LEAST_PATIENCE);
        self.assignment.await_orders(patience, |orders| orders.complete == Some(id)).map(drop)
    }

    fn snapshot(
        &mut self,
        computation: &mut dyn Computation,
        meter: &Meter,
        loader: &Loader,
        for_store: bool,
    ) -> Result<(CheckpointId, Outcome)> {
        let saver = self.saver.as_ref().expect("a member that saves nothing votes against every snapshot");
        let position = computation.position();
        let id = CheckpointId { attempt: self.assignment.plan.attempt, superstep: position.superstep };
        let begun = Instant::now();
        self.replicas.make_room(self.assignment.orders().complete);
        let snapshot = Arc::new(computation.snapshot(&self.assignment.mesh)?);
        let cost = begun.elapsed();
        meter.record_snapshot(computation);
        let wishes = Wishes { for_store, with_graph: false };
        let outcome = self.replicas.copy(self.assignment, loader, (id, snapshot.clone()), begun, wishes)?;
        if outcome.for_store {
            self.cadence.keep(id, ());
            let delay = (outcome.cost * FINAL_UPLOAD_DELAY).max(LEAST_PATIENCE);
            let delay = if position.finished && outcome.is_copied { delay } else { Duration::ZERO };
            saver.save(id, snapshot, cost, delay);
        }
        Ok((id, outcome))
    }
}
