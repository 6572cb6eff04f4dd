//! The parts of a history that members report: the supersteps, and each member's share of them.

use lockstep_protocol::{JobHistory, MOST_SPANS, MemberHistory, Rank, Span};

use crate::job::attempt::LiveAttempt;
use crate::job::slowness;
use crate::membership::Membership;

pub fn take_in(history: &mut JobHistory, attempt: &LiveAttempt, membership: &Membership) {
    if let Some(series) = attempt.progress(Rank(0)).and_then(|progress| progress.series.as_ref()) {
        history.engine = Some(series.engine);
        history.aggregator_names.clone_from(&series.aggregator_names);
        let shown = |span: &Span| Span { attempt: attempt.shown(), ..span.clone() };
        extend(&mut history.supersteps, &Vec::from_iter(series.spans.iter().map(shown)));
    }
    let member = |rank: Rank| {
        let worker = attempt.worker(rank);
        let is_lost = attempt.is_lost(rank, membership);
        let saved =
            history.workers.get(rank.index()).filter(|it| attempt.is_inherited() && it.name == worker.name);
        let own = match (attempt.progress(rank), saved) {
            (None, Some(saved)) => return MemberHistory { is_lost, ..saved.clone() },
            (progress, _) => progress.map(|progress| progress.own).unwrap_or_default(),
        };
        MemberHistory {
            name: worker.name.clone(),
            is_lost,
            vertices: own.vertices,
            edges: own.edges,
            network_bytes: own.network_bytes,
            computing_seconds: own.busy.saturating_sub(own.on_links).as_secs_f64(),
            network_seconds: own.on_links.as_secs_f64(),
            waiting_seconds: own.blocked.as_secs_f64(),
            memory_bytes: own.memory_bytes,
            peak_memory_bytes: own.peak_memory_bytes,
            memory_limit_bytes: worker.memory_bytes,
        }
    };
    history.workers = attempt.ranks().map(member).collect();
    if !attempt.is_being_taken_over() {
        history.machines = slowness::by_machine(attempt);
    }
}

/// Lays what a new leader has heard over what an earlier one saved.
pub fn take_over(history: &mut JobHistory, newer: &JobHistory) {
    if newer.engine.is_some() {
        (history.engine, history.aggregator_names) = (newer.engine, newer.aggregator_names.clone());
    }
    if !newer.workers.is_empty() {
        history.workers.clone_from(&newer.workers);
    }
    if !newer.machines.is_empty() {
        history.machines.clone_from(&newer.machines);
    }
    let attempts = newer.supersteps.chunk_by(|a, b| a.attempt == b.attempt);
    attempts.for_each(|spans| extend(&mut history.supersteps, spans));
}

/// Puts in all of one attempt's spans, in place of any older account of it. Earlier attempts make room. After a
/// move, the spans have the same number as those before them and go on from there.
fn extend(spans: &mut Vec<Span>, newest: &[Span]) {
    let Some(first) = newest.first() else { return };
    spans.retain(|span| (span.attempt, span.first) < (first.attempt, first.first));
    while spans.len() > MOST_SPANS {
        let before = spans.len();
        Span::merge_pairs(spans);
        // There are hundreds of attempts, of one span each.
        if spans.len() == before {
            spans.drain(..before - MOST_SPANS);
        }
    }
    spans.extend_from_slice(newest);
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::Attempt;

    use super::*;

    #[test]
    fn many_long_attempts_stay_few_spans_and_lose_no_superstep() {
        let mut spans = Vec::new();
        for attempt in (1..=100).map(Attempt) {
            let span = |first| Span { attempt, first, count: 1, ..Span::default() };
            let newest = Vec::from_iter((0..MOST_SPANS as u64).map(span));
            extend(&mut spans, &newest[..9]);
            extend(&mut spans, &newest);
            assert!(spans.len() <= 2 * MOST_SPANS && spans.ends_with(&newest));
        }
        assert_eq!(spans.iter().map(|span| span.count).sum::<u64>(), 100 * MOST_SPANS as u64);
    }
}
