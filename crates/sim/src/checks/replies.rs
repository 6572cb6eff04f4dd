//! What a client is told is true, and is never taken back.

use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus, Refusal, Reply, Request, Term};

use super::{Verdict, judge, segments};
use crate::coverage::Seen;
use crate::facts::JobFacts;
use crate::scenario::Theme;
use crate::world::{World, seconds};

/// By then the members of a paused job have heard of it, and their last reports are in.
const HALTING_TIME: Duration = seconds(1);

/// Follows one client's dealings over one job.
pub struct ReplyChecker {
    job: usize,
    /// When the request went out, the job was in the log.
    was_logged: bool,
    last: Option<JobStatus>,
    /// Since when the job has been shown as paused, in one attempt and for one reason.
    paused_since: Option<Duration>,
    /// The term of the last reply's sender, if that said that it might have been deposed.
    doubted_term: Option<Term>,
    /// How often the store had been restored at the last reply.
    restores: u64,
}

impl ReplyChecker {
    pub fn new(job: usize) -> ReplyChecker {
        ReplyChecker {
            job,
            was_logged: false,
            last: None,
            paused_since: None,
            doubted_term: None,
            restores: 0,
        }
    }

    pub fn asks(&mut self, world: &World) {
        self.was_logged = world.checks.jobs.borrow().contains_key(&self.job);
    }

    pub fn hears(&mut self, world: &World, request: &Request, reply: &Reply, term: Term) {
        let doubted_term = matches!(reply, Reply::Job { in_doubt: true, .. }).then_some(term);
        // A deposed leader's figures were out of date, so its successor's are no advance on them.
        if std::mem::replace(&mut self.doubted_term, doubted_term).is_some_and(|last| last < term) {
            self.paused_since = None;
        }
        let restores = world.times_seen(Seen::StoreRestored);
        if std::mem::replace(&mut self.restores, restores) != restores {
            (self.last, self.paused_since) = (None, None);
        }
        let verdict = self.check(world, request, reply);
        judge(world, verdict.map_err(|it| format!("{}: {it}: {reply:?}", world.scenario.jobs[self.job].id)));
    }

    fn check(&mut self, world: &World, request: &Request, reply: &Reply) -> Verdict {
        let jobs = world.checks.jobs.borrow();
        match (request, reply, jobs.get(&self.job)) {
            (Request::Submit(..), Reply::Submitted, Some(_)) if self.was_logged => {
                world.see(Seen::SubmitRetried)
            }
            (Request::Submit(..), Reply::Submitted, Some(_)) => {}
            (Request::Submit(..), Reply::Refused(refusal, _), _) if !self.was_logged => {
                let is_full = *refusal == Refusal::QueueFull;
                ensure!(is_full || world.scenario.has_rival(self.job), "a sound submission is refused");
                world.see(if is_full { Seen::QueueFull } else { Seen::OutputRefused });
            }
            (Request::Cancel(_), Reply::Refused(Refusal::Committed, _), Some(job))
                if job.commit.is_some() || job.retracted_attempt > 0 =>
            {
                world.see(Seen::CancelCameTooLate);
            }
            (Request::Cancel(_), Reply::NoSuchJob, _) if !self.was_logged => {}
            (_, Reply::Job { status, .. }, Some(job)) => {
                let is_cancel = matches!(request, Request::Cancel(_));
                let has_stopped = matches!(status.state, JobState::Cancelled | JobState::Failed);
                ensure!(!is_cancel || has_stopped, "a cancel is answered, but the job has not stopped");
                self.check_status(world, job, status)?;
                self.last = Some(JobStatus::clone(status));
            }
            _ => return Err("the log does not bear this reply out".to_owned()),
        }
        Ok(())
    }

    fn check_status(&mut self, world: &World, job: &JobFacts, status: &JobStatus) -> Verdict {
        let logged_end = job.end.map(|(state, _)| state);
        ensure!(!status.state.has_ended() || logged_end == Some(status.state), "the log has no such end");
        ensure!(
            status.attempt.0 <= job.attempts.last().map_or(1, |it| it.shown_as.0),
            "the log has no such attempt"
        );
        let moves = job.attempts.iter().filter(|attempt| attempt.moved_at.is_some()).count();
        ensure!(status.moves as usize <= moves, "the log has only {moves} moves");
        let redoes_nothing = world.scenario.theme == Theme::Moves && status.attempt.0 == 1;
        ensure!(!redoes_nothing || status.supersteps_redone == 0, "supersteps are redone without a rollback");
        ensure!(
            status.supersteps_replayed <= status.supersteps_redone,
            "more supersteps are replayed than redone"
        );
        segments::check_status(world, job, status)?;
        let needs_reason = {
            use JobState::*;
            matches!(status.state, Queued | Recovering | Paused | Failed)
        };
        ensure!(
            !needs_reason || status.reason.as_ref().is_some_and(|it| !it.is_empty()),
            "no reason is given"
        );
        let Some(last) = &self.last else { return Ok(()) };
        ensure!(!last.state.has_ended() || last == status, "the job's end is taken back");
        ensure!(status.attempt >= last.attempt, "the attempt falls from {}", last.attempt);

        let stays_paused = status.state == JobState::Paused
            && (last.state, last.attempt, &last.reason) == (status.state, status.attempt, &status.reason);
        if stays_paused {
            let is_halted = world.now() > *self.paused_since.get_or_insert(world.now()) + HALTING_TIME;
            let advances = is_halted && status.superstep > last.superstep;
            ensure!(!advances || ran_unattended(world, job, last), "a paused job advances");
        } else {
            self.paused_since = None;
        }
        match (last.state, status.state) {
            (JobState::Paused, JobState::Paused) => {}
            (_, JobState::Paused) => world.see(Seen::Paused),
            _ => {}
        }
        Ok(())
    }
}

/// Members that have all lost their leader go on computing, and what they have done shows when they return.
/// It cannot if the pause is in the log, or was shown with any member left.
fn ran_unattended(world: &World, job: &JobFacts, paused: &JobStatus) -> bool {
    let mut attempts = job.attempts.iter().filter(|attempt| attempt.may_show_as(paused.attempt));
    attempts.next_back().is_some_and(|attempt| {
        let mut members = attempt.assignment.members.iter().map(|it| it.worker.incarnation);
        !attempt.has_paused
            && paused.workers.is_empty()
            && !members.any(|member| world.checks.reach.has_lasted_since(world, member, attempt.logged_at))
    })
}
