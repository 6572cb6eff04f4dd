//! The axis that all charts share: supersteps in the order in which they ran, redone ones included.
//!
//! Neighbours are merged into columns wide enough to see, but never across a rollback, nor across the
//! superstep that one went back to.

use std::ops::Range;

use lockstep_protocol::{Attempt, EventKind, HistoryEvent, JobHistory, Span};
use serde::Serialize;

/// Consecutive supersteps of one attempt. Times and counts are means for one of them.
#[derive(Debug, Serialize)]
pub(crate) struct Column {
    /// How many supersteps ran before it.
    #[serde(skip)]
    position: u64,
    pub attempt: Attempt,
    pub first: u64,
    pub count: u64,
    pub is_undone: bool,
    pub computing_seconds: f64,
    pub network_seconds: f64,
    pub waiting_seconds: f64,
    pub active_vertices: f64,
    pub messages: f64,
    pub network_bytes: f64,
    /// After its last superstep.
    pub aggregators: Vec<String>,
}

impl Column {
    fn merge(spans: &[Span], position: u64, is_undone: bool) -> Column {
        let count = spans.iter().map(|span| span.count).sum::<u64>();
        let mean = |of: fn(&Span) -> f64| spans.iter().map(of).sum::<f64>() / count.max(1) as f64;
        Column {
            position,
            attempt: spans[0].attempt,
            first: spans[0].first,
            count,
            is_undone,
            computing_seconds: mean(|span| span.computing_seconds),
            network_seconds: mean(|span| span.network_seconds),
            waiting_seconds: mean(|span| span.waiting_seconds),
            active_vertices: mean(|span| span.active_vertices as f64),
            messages: mean(|span| span.messages as f64),
            network_bytes: mean(|span| span.network_bytes as f64),
            aggregators: spans[spans.len() - 1].aggregators.clone(),
        }
    }

    pub fn positions(&self) -> Range<u64> {
        self.position..self.position + self.count
    }

    pub fn seconds(&self) -> f64 {
        self.computing_seconds + self.network_seconds + self.waiting_seconds
    }
}

pub(crate) struct Timeline {
    pub columns: Vec<Column>,
    /// The positions of the boundaries that were saved.
    pub checkpoints: Vec<u64>,
    /// The positions at which an attempt was given up.
    pub rollbacks: Vec<u64>,
}

impl Timeline {
    /// Has about `most_columns`, and up to two more for each rollback.
    pub fn new(history: &JobHistory, most_columns: usize) -> Timeline {
        let events = |kind| history.events.iter().filter(move |event| event.kind == kind);
        let rollbacks: Vec<_> = events(EventKind::Rollback).collect();
        let is_undone = |span: &Span| {
            let undoes = |event: &&HistoryEvent| event.to_superstep.is_some_and(|to| to <= span.first);
            rollbacks.iter().filter(|event| event.attempt > span.attempt).any(undoes)
        };
        let spans_per_column = history.supersteps.len().div_ceil(most_columns).max(1);
        let runs = history.supersteps.chunk_by(|a, b| (a.attempt, is_undone(a)) == (b.attempt, is_undone(b)));
        let mut columns = Vec::new();
        for spans in runs.flat_map(|run| run.chunks(spans_per_column)) {
            columns.push(Column::merge(spans, length(&columns), is_undone(&spans[0])));
        }

        let start_of =
            |attempt| length(&columns[..columns.partition_point(|column| column.attempt < attempt)]);
        let saved_at = |event: &HistoryEvent| {
            columns.iter().rev().filter(|column| column.attempt <= event.attempt).find_map(|column| {
                let offset = event.superstep.checked_sub(column.first)?;
                (offset <= column.count).then_some(column.position + offset)
            })
        };
        Timeline {
            checkpoints: events(EventKind::Checkpoint).filter_map(saved_at).collect(),
            rollbacks: rollbacks.iter().map(|event| start_of(event.attempt)).collect(),
            columns,
        }
    }

    pub fn length(&self) -> u64 {
        length(&self.columns)
    }

    /// The positions and numbers of round supersteps that are at least `least_gap` positions apart.
    /// Where two are too close, as at a rollback, the later one stays.
    pub fn ticks(&self, least_gap: u64) -> Vec<(u64, u64)> {
        let mut strides = (0..).flat_map(|power| [1, 2, 5].map(|digit| digit * 10u64.pow(power)));
        let stride = strides.find(|&stride| stride >= least_gap).expect("the strides have no end");
        let mut ticks: Vec<(u64, u64)> = Vec::new();
        for column in self.columns.iter().rev() {
            let multiples = column.first.div_ceil(stride)..(column.first + column.count).div_ceil(stride);
            for superstep in multiples.rev().map(|multiple| multiple * stride) {
                let position = column.position + superstep - column.first;
                if ticks.last().is_none_or(|(last, _)| position + least_gap <= *last) {
                    ticks.push((position, superstep));
                }
            }
        }
        ticks
    }
}

fn length(columns: &[Column]) -> u64 {
    columns.last().map_or(0, |column| column.positions().end)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn spans(attempt: u32, supersteps: Range<u64>) -> impl Iterator<Item = Span> {
        supersteps.map(move |first| Span {
            attempt: Attempt(attempt),
            first,
            count: 1,
            computing_seconds: 0.01,
            messages: first,
            ..Span::default()
        })
    }

    /// Ran 13 supersteps, went back to the checkpoint at 10, and ran on to 20.
    fn rolled_back() -> JobHistory {
        let event = |kind, attempt, superstep, to_superstep| HistoryEvent {
            kind,
            attempt: Attempt(attempt),
            superstep,
            to_superstep,
            ..HistoryEvent::default()
        };
        JobHistory {
            supersteps: spans(1, 0..13).chain(spans(2, 10..20)).collect(),
            events: vec![
                event(EventKind::Checkpoint, 1, 10, None),
                event(EventKind::Rollback, 2, 13, Some(10)),
                event(EventKind::Checkpoint, 2, 12, None),
                event(EventKind::Checkpoint, 2, 20, None),
            ],
            ..JobHistory::default()
        }
    }

    #[test]
    fn marks_and_ticks_allow_for_the_supersteps_that_ran_twice() {
        for most_columns in [3, 100] {
            let timeline = Timeline::new(&rolled_back(), most_columns);
            assert_eq!(timeline.checkpoints, [10, 15, 23]);
            assert_eq!(timeline.rollbacks, [13]);
            assert_eq!(timeline.ticks(4), [(18, 15), (13, 10), (5, 5), (0, 0)]);
        }
    }

    #[test]
    fn merged_columns_hold_means_and_keep_undone_supersteps_apart() {
        let columns = Timeline::new(&rolled_back(), 3).columns;
        let shown: Vec<_> = columns.iter().map(|c| (c.first, c.count, c.is_undone, c.messages)).collect();
        let undone = (10, 3, true, 11.0);
        assert_eq!(
            shown,
            [(0, 8, false, 3.5), (8, 2, false, 8.5), undone, (10, 8, false, 13.5), (18, 2, false, 18.5)]
        );
    }
}
