//! The members whose workers cannot keep their segments, so that the job completes no checkpoint.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{CheckpointName, JobStatus, Rank};

use super::catalogue::Catalogue;
use super::wait::Wait;
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;

/// A disk may be full for this many failure timeouts without costing a rollback.
const LEAST_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(in crate::job) struct Blockers {
    misses: BTreeMap<Rank, Misses>,
    /// How many attempts in a row have ended with blockers. If their replacements fare no better, they are replaced ever later.
    blocked_attempts: u32,
    preempted_since: Option<Tick>,
    /// It begins when a preempted job misses a checkpoint, and lasts as long as the work took that was unsaved then.
    last_chance: Option<(Wait, Duration)>,
}

/// The checkpoints that one member has missed since the last whole one.
struct Misses {
    newest: CheckpointName,
    first_at: Tick,
    /// When the last but one was reported, and when the last.
    before_at: Tick,
    last_at: Tick,
    why: String,
}

impl Blockers {
    pub(super) fn begin_attempt(&mut self) {
        self.blocked_attempts = if self.misses.is_empty() { 0 } else { self.blocked_attempts + 1 };
        (self.misses, self.preempted_since, self.last_chance) = Default::default();
    }

    pub(super) fn observe(
        &mut self,
        now: Tick,
        catalogue: &Catalogue,
        attempt: &LiveAttempt,
        whole: Option<CheckpointName>,
    ) {
        for (worker, files) in catalogue.reports() {
            let Some(missed) = catalogue.missed(files).last() else { continue };
            let Some(rank) = attempt.rank_of(worker.incarnation) else { continue };
            let before = self.misses.get(&rank);
            if before.is_none_or(|it| it.newest < missed) {
                let why =
                    files.cannot_keep.clone().unwrap_or_else(|| "it has no room for checkpoints".to_owned());
                let (first_at, before_at) = before.map_or((now, now), |it| (it.first_at, it.last_at));
                self.misses.insert(rank, Misses { newest: missed, first_at, before_at, last_at: now, why });
            }
        }
        self.misses.retain(|_, it| Some(it.newest) > whole);
    }

    pub fn obstacle(&self, attempt: &LiveAttempt) -> Option<String> {
        self.misses.iter().next().map(|(&rank, it)| format!("worker {}: {}", attempt.name(rank), it.why))
    }

    /// Whether a job that `is_preempted` has tried to save for long enough. It computes on meanwhile, since it may finish or get a
    /// checkpoint through. That does not add to the `stake`, or else the wait would never end.
    pub fn has_tried_enough(
        &mut self,
        is_preempted: bool,
        stake: impl FnOnce() -> Duration,
        context: &Context,
    ) -> bool {
        self.preempted_since = self.preempted_since.or(Some(context.io.now())).filter(|_| is_preempted);
        if !self.preempted_since.is_some_and(|since| self.misses.values().any(|it| it.last_at > since)) {
            self.last_chance = None;
            return false;
        }
        let begin = || (Wait::default(), stake().max(LEAST_TIMEOUTS * context.config.failure_timeout));
        let (wait, stake) = self.last_chance.get_or_insert_with(begin);
        wait.advance(true, context);
        !wait.is_worth(*stake, context)
    }

    /// Returns those that have missed every checkpoint for as long as replacing them would take, each with the reason.
    /// One that has gone on missing them after twice that time stays, since the rollback would by now throw much work away.
    pub fn worth_replacing(
        &self,
        status: &JobStatus,
        context: &Context,
    ) -> impl Iterator<Item = (Rank, String)> {
        let loading = Duration::from_secs_f64(status.seconds.loading());
        let cost = loading.max(LEAST_TIMEOUTS * context.config.failure_timeout);
        let least = cost.saturating_mul(2u32.saturating_pow(self.blocked_attempts));
        let is_due =
            move |it: &Misses| it.last_at - it.first_at >= least && (it.before_at - it.first_at) / 2 < least;
        let lasting = self.misses.iter().filter(move |(_, it)| is_due(it));
        lasting.map(|(&rank, it)| (rank, format!("keeps the job from saving: {}", it.why)))
    }
}
