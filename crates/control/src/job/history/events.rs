//! A history's events, and the first error among them.
//!
//! Invariant: they are in the order of time, no checkpoint or rollback is there twice, and they are few.

use lockstep_protocol::{Attempt, EventKind, HistoryEvent, JobError, JobHistory, JobState, JobStatus};

const MOST_EVENTS: usize = 512;

/// So many of the first are kept when other events than checkpoints must go.
const KEPT_FROM_THE_START: usize = 64;

/// Returns an event with no more than the time and the place.
pub fn moment_of(status: &JobStatus) -> HistoryEvent {
    HistoryEvent {
        at_seconds: status.seconds.total,
        attempt: status.attempt.max(Attempt(1)),
        superstep: status.superstep,
        ..HistoryEvent::default()
    }
}

pub fn add(history: &mut JobHistory, mut event: HistoryEvent, is_preemption: bool) {
    if is_known(&history.events, &event) {
        return;
    }
    event.reason = event.reason.as_deref().map(lockstep_store::mask_credentials);
    // No clock spans two leaders, so the second's may start behind.
    event.at_seconds = event.at_seconds.max(history.events.last().map_or(0.0, |last| last.at_seconds));
    let is_error =
        event.kind == EventKind::Rollback || matches!(event.state, Some(JobState::Paused | JobState::Failed));
    if let Some(message) = event.reason.clone().filter(|_| is_error && !is_preemption) {
        let HistoryEvent { at_seconds, superstep, .. } = event;
        history.first_error.get_or_insert(JobError { at_seconds, superstep, message });
    }
    if history.events.len() >= MOST_EVENTS {
        let before = history.events.len();
        thin(&mut history.events);
        history.events_dropped += (before - history.events.len()) as u64;
    }
    history.events.push(event);
}

/// A new leader notes all that it finds, some of which its predecessor has saved.
fn is_known(events: &[HistoryEvent], event: &HistoryEvent) -> bool {
    let mut alike = events.iter().rev().filter(|other| other.kind == event.kind);
    match event.kind {
        EventKind::State => alike.next().is_some_and(|last| last.state == event.state),
        EventKind::Takeover => false,
        EventKind::Rollback => alike.any(|other| other.attempt == event.attempt),
        EventKind::Checkpoint | EventKind::Move => {
            alike.any(|other| (other.attempt, other.superstep) == (event.attempt, event.superstep))
        }
    }
}

/// Drops every other checkpoint if they are many, and else the oldest event that is not from the start.
fn thin(events: &mut Vec<HistoryEvent>) {
    let is_checkpoint = |event: &HistoryEvent| event.kind == EventKind::Checkpoint;
    if events.iter().filter(|event| is_checkpoint(event)).count() < MOST_EVENTS / 8 {
        events.remove(KEPT_FROM_THE_START);
        return;
    }
    let mut keeps = [true, false].into_iter().cycle();
    events.retain(|event| !is_checkpoint(event) || keeps.next() == Some(true));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_events_stay_few_and_checkpoints_go_before_rollbacks() {
        let (mut history, mut added) = (JobHistory::default(), 0);
        let mut run = |history: &mut JobHistory, attempts: std::ops::Range<u32>| {
            for (attempt, superstep) in attempts.flat_map(|it| (0..20).map(move |step| (Attempt(it), step))) {
                let kind = if superstep == 0 { EventKind::Rollback } else { EventKind::Checkpoint };
                add(history, HistoryEvent { kind, attempt, superstep, ..HistoryEvent::default() }, false);
                added += 1;
                assert!(history.events.len() <= MOST_EVENTS);
                assert_eq!(history.events.len() as u64 + history.events_dropped, added);
            }
        };
        run(&mut history, 0..200);
        assert_eq!(history.events.iter().filter(|event| event.kind == EventKind::Rollback).count(), 200);
        run(&mut history, 200..700);
        let attempts = Vec::from_iter(history.events.iter().map(|event| event.attempt.0));
        assert_eq!((attempts[0], attempts[attempts.len() - 1]), (0, 699));
    }
}
