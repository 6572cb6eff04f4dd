//! Keeps the series of an attempt's supersteps in the progress of its first member.
//!
//! Its worker then has all of them, so neither a lost connection nor a new coordinator leaves a gap. A report goes
//! out ahead of each of this member's segments, so that its death takes only supersteps that are rolled back.

use lockstep_engine::{Computation, Step};
use lockstep_protocol::{Engine, Rank, Series, Span};

use crate::member::Assignment;

/// Begins the series with the supersteps that the attempt has `replayed`, if this member keeps it.
pub fn record_replay(assignment: &Assignment, replayed: Vec<Span>) {
    assignment.report(|progress| {
        let Some(series) = &mut progress.series else { return };
        if let Some(first) = replayed.first() {
            tracing::info!(from = first.first, supersteps = replayed.len(), "the workers have replayed");
        }
        for mut superstep in replayed {
            let aggregators = std::mem::take(&mut superstep.aggregators);
            series.push(superstep, || aggregators);
        }
    });
}

pub struct Recorder<'a>(&'a Assignment);

impl<'a> Recorder<'a> {
    /// `None` for all members but one.
    pub fn start(assignment: &'a Assignment, computation: &dyn Computation, engine: Engine) -> Option<Self> {
        (assignment.mesh.rank() == Rank(0)).then(|| {
            let aggregator_names = computation.aggregators().into_iter().map(|(name, _)| name).collect();
            let series = Series { engine, aggregator_names, spans: Vec::new() };
            assignment.report(|progress| progress.series = Some(Box::new(series)));
            Recorder(assignment)
        })
    }

    /// Putting aggregators into words would slow a short superstep, so it is done only where a span begins or
    /// ends, and when `is_lap`.
    pub fn record(&self, computation: &dyn Computation, step: &Step, is_lap: bool) {
        let values = || computation.aggregators().into_iter().map(|(_, value)| value).collect();
        let superstep = Span {
            attempt: self.0.plan.attempt,
            first: computation.position().superstep - 1,
            count: 1,
            active_vertices: step.calls,
            messages: step.messages,
            ..Span::default()
        };
        self.change(|series| {
            series.push(superstep, values);
            computation.latest_costs().iter().for_each(|cost| series.amend(cost));
            if let Some(last) = series.spans.last_mut().filter(|last| is_lap && last.count > 1) {
                last.aggregators = values();
            }
        });
    }

    /// Members tell each other what the last superstep cost before they take a snapshot.
    pub fn record_snapshot(&self, computation: &dyn Computation) {
        self.change(|series| computation.latest_costs().iter().for_each(|cost| series.amend(cost)));
        // A checkpoint can be complete, and this member dead, before the next routine report.
        self.0.announce(|_| {});
    }

    fn change(&self, change: impl FnOnce(&mut Series)) {
        self.0.report(|progress| change(progress.series.as_mut().expect("it was set at the start")));
    }
}
