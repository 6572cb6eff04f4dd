//! Keeps the member's progress up to date with its supersteps: where they are, and what they cost.

use lockstep_engine::{Computation, Position, Step};
use lockstep_protocol::{Engine, Phase, Totals};

use super::recorder::Recorder;
use super::stopwatch::Stopwatch;
use crate::member::{Assignment, whereabouts};

pub struct Meter<'a> {
    assignment: &'a Assignment,
    copies_of_edge: u64,
    recorder: Option<Recorder<'a>>,
    stopwatch: Stopwatch,
}

impl<'a> Meter<'a> {
    /// Also announces that the member is running.
    pub fn start(
        assignment: &'a Assignment,
        computation: &dyn Computation,
        engine: Engine,
        copies_of_edge: u64,
    ) -> Self {
        let recorder = Recorder::start(assignment, computation, engine);
        let meter = Meter { assignment, copies_of_edge, recorder, stopwatch: Stopwatch::start() };
        meter.show(computation.position());
        assignment.announce(|_| {});
        meter
    }

    /// `step` is the one that `computation` has just run.
    pub fn record(&mut self, computation: &dyn Computation, step: &Step) {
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
            self.assignment.report(|progress| add_lap(&mut progress.own.timing));
        }
        self.show(computation.position());
    }

    pub fn record_snapshot(&self, computation: &dyn Computation) {
        if let Some(recorder) = &self.recorder {
            recorder.record_snapshot(computation);
        }
    }

    /// After a snapshot, whose time is no superstep's.
    pub fn resume(&mut self) {
        self.stopwatch = Stopwatch::start();
    }

    fn show(&self, Position { superstep, finished, totals }: Position) {
        self.assignment.report(|progress| {
            (progress.phase, progress.superstep) = (Phase::Running, superstep);
            progress.totals = Totals { edges: totals.edges / self.copies_of_edge, ..totals };
            // A finished computation stands at the start of a superstep that never runs.
            if finished {
                (progress.phase, progress.superstep) = (Phase::Halted, superstep - 1);
                progress.last_superstep = Some(superstep - 1);
            }
            whereabouts::enter_superstep(progress.superstep);
        });
    }
}
