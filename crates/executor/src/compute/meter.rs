//! Keeps the member's progress up to date with what its supersteps cost.

use lockstep_engine::{Computation, Position, Step};
use lockstep_protocol::Engine;

use super::recorder::Recorder;
use super::stopwatch::Stopwatch;
use crate::member::{Assignment, log_context};

pub struct Meter<'a> {
    assignment: &'a Assignment,
    copies_of_edge: u64,
    recorder: Option<Recorder<'a>>,
    stopwatch: Stopwatch,
}

impl<'a> Meter<'a> {
    pub fn start(
        assignment: &'a Assignment,
        computation: &dyn Computation,
        engine: Engine,
        copies_of_edge: u64,
    ) -> Self {
        assignment.mesh.forget_waits();
        let recorder = Recorder::start(assignment, computation, engine);
        Meter { assignment, copies_of_edge, recorder, stopwatch: Stopwatch::start() }
    }

    /// `step` is the one that `computation` has just run.
    pub fn record(&mut self, computation: &dyn Computation, step: &Step) {
        // `LOCKSTEP_LOG=lockstep_timing=trace` shows where each superstep's time goes. It is off, since it logs every superstep
        // and request of every worker. Turn it on to find what a job waits for, as in journal/where-the-time-goes.md.
        tracing::trace!(
            target: "lockstep_timing",
            computing = step.spent.computing.as_micros() as u64,
            on_links = step.spent.on_links.as_micros() as u64,
            blocked = step.spent.blocked.as_micros() as u64,
            work = step.work,
            sent = step.network_bytes_between_machines,
            "superstep"
        );
        self.assignment.report(|progress| {
            progress.own.busy += step.spent.computing + step.spent.on_links;
            progress.own.on_links += step.spent.on_links;
            progress.own.blocked += step.spent.blocked;
            progress.own.work += step.work;
            progress.own.network_bytes += step.network_bytes;
            progress.own.network_bytes_between_machines += step.network_bytes_between_machines;
        });
        self.stopwatch.count_superstep();
        let is_lap = self.stopwatch.is_due() || step.unanimous || computation.position().finished;
        if let Some(recorder) = &self.recorder {
            recorder.record(computation, step, is_lap);
        }
        if is_lap {
            let add_lap = self.stopwatch.lap();
            self.assignment.report(|progress| add_lap(&mut progress.own));
        }
    }

    pub fn record_snapshot(&self, computation: &dyn Computation) {
        if let Some(recorder) = &self.recorder {
            recorder.record_snapshot(computation);
        }
    }

    pub fn resume(&mut self) {
        self.stopwatch = Stopwatch::start();
    }

    /// Returns how far the computation is, and records its superstep for later log lines. The edge count is that of the
    /// user's graph, without the reversed copies that loading may have added.
    pub fn position(&self, computation: &dyn Computation) -> Position {
        let mut position = computation.position();
        position.totals.edges /= self.copies_of_edge;
        log_context::enter_superstep(position.shown_superstep());
        position
    }
}
