//! The restart policy: what follows an attempt that is over.
//!
//! ```text
//!          ┌─ no worker set can ever fit ────────────────────────────────────────────▶ fail
//!          ├─ its build has left the cluster ──────────────────────────────────▶ queued again
//! over ─▶ place ─ no worker set, or preempted ─▶ halting ─▶ paused ─ told to release ─▶ yielded
//!          └─ a worker set ─▶ choose a checkpoint ─ its holders are absent ──────────▶ wait
//!                                      └─────────────────────────────────────────────▶ begin
//! ```
//!
//! To *place* a job is to choose the workers of its next attempt, and their partitions. A *paused* job keeps its workers, and so
//! its graph, while one that has *yielded* has given them up. A job has *stalled* if attempt after attempt has failed without progress.
//! The constants that end in `TIMEOUTS` are multiples of the failure timeout.
//!
//! Each step starts again at `place`, so a job in any of these states begins its next attempt as soon as it can. `paused` and
//! `yielded` are entries in the log. No state loses a checkpoint, which is on the workers' disks whoever they serve.

use std::time::Duration;

use lockstep_protocol::{Attempt, CheckpointId, JobState};

use super::attempt::LiveAttempt;
use super::context::Context;
use super::durability::{self, Durability, Resumption};
use super::ending::Blockage;
use super::health::Monitor;
use super::pace::Pace;
use super::placement::{self, PlacementOutcome, Placer, Replacement};
use super::status::Meter;
use crate::Tick;
use crate::ledger::{Assignment, JobEvent, JobRecord};
use crate::scheduler::{Demand, Preemption, QueuePosition};

/// Yielding costs a job the graph that its members hold in memory, so restarting workers get this long to return.
const YIELD_AFTER_TIMEOUTS: u32 = 4;

/// An outage may use up [`YIELD_AFTER_TIMEOUTS`], so a job also waits this long after the store and the last worker have returned.
const YIELD_AFTER_ARRIVAL_TIMEOUTS: u32 = 2;

/// A job waits for workers of its own build, in case their upgrade was a mistake, for as long as its work has taken, and at
/// least this long. It then starts again on the new one.
const OUTDATED_TIMEOUTS: u32 = 12;

/// A job is stuck once it has waited this long for workers, or has tried bad ones in vain.
const STUCK_TIMEOUTS: u32 = 24;

/// A job that has stalled leaves the workers that it has released to the other jobs for this long.
const STALLED_BACKOFF_TIMEOUTS: u32 = 2;

/// One that keeps losing members waits longer, since the other jobs can use those only once they have restarted.
const LONGEST_BACKOFF_TIMEOUTS: u32 = 120;

/// A job whose attempt is over.
pub(super) struct Interrupted<'a> {
    pub record: &'a JobRecord,
    pub attempt: &'a mut LiveAttempt,
    /// Why the attempt is over.
    pub reason: String,
    /// The events about saved files that precede this decision in the same entry of the log.
    pub news: &'a [JobEvent],
    /// Whether the store is failing, so that the entry cannot be logged for now.
    pub is_log_obstructed: bool,
    pub monitor: &'a Monitor,
    pub blockage: &'a Blockage,
    pub pace: &'a Pace,
    pub meter: &'a mut Meter,
    pub durability: &'a mut Durability,
}

enum Next {
    Begin(Assignment, Option<CheckpointId>),
    /// The job could go on, but does better to wait for a newer checkpoint. The text says whom it waits for.
    Wait(Assignment, String),
    Pause(Cause),
    Requeue,
    Fail(String),
}

enum Cause {
    /// The job lacks workers or memory. The text says what it needs.
    Shortage(String),
    /// The scheduler has given its workers to another job.
    Preempted,
    /// It could only try the same workers or the same output in vain, while other jobs wait.
    Stalled,
}

/// The first pause since the job last advanced.
#[derive(Clone, Copy)]
struct FirstPause {
    since: Tick,
    superstep: u64,
}

#[derive(Default)]
pub(super) struct Succession {
    replacement: Replacement,
    first_pause: Option<FirstPause>,
    /// When the job last had workers while it was paused.
    kept_workers_at: Option<Tick>,
    /// The attempt whose successor is on its way to the log.
    succeeded: Option<Attempt>,
}

impl Succession {
    pub fn end_attempt(&mut self, attempt: &LiveAttempt) {
        self.replacement.end_attempt(attempt);
    }

    pub fn can_place(&self, placer: &Placer, meter: &Meter) -> bool {
        self.replacement.can_be_filled(placer, meter)
    }

    /// Returns the event to log, if any, and what the job asks of the scheduler.
    pub fn step(&mut self, mut job: Interrupted, context: &mut Context) -> (Option<JobEvent>, Demand) {
        let (next, attempt) = (self.decide(&mut job, context), job.record.last_attempt);
        if context.is_log_ready {
            self.succeeded = matches!(next, Next::Begin(..)).then_some(attempt);
        }
        match next {
            Next::Begin(assignment, resume_from) => {
                context.take_workers(&assignment);
                // The job then shows as paused, and a member that only this leader has lost must not keep it going.
                if job.is_log_obstructed {
                    job.attempt.halt();
                }
                job.meter.show_recovery(job.record, job.attempt, job.reason.clone());
                (
                    Some(JobEvent::Attempt { assignment, reason: Some(job.reason), resume_from }),
                    Demand::Imminent,
                )
            }
            // The successor will begin, whatever has become of its workers, so the job has not come to rest.
            Next::Wait(..) | Next::Pause(_) if self.succeeded == Some(attempt) && !job.is_log_obstructed => {
                job.meter.show_recovery(job.record, job.attempt, job.reason);
                (None, Demand::Imminent)
            }
            Next::Wait(assignment, need) => {
                // The wait may be long, so the job keeps from the others only the workers on which it would run.
                context.take_workers(&assignment);
                let is_full = assignment.members.len() >= job.record.started().workers as usize;
                let reason = format!("{}; {need}", job.reason);
                match job.attempt.is_halted() && job.attempt.await_halt(context.membership) {
                    true => job.meter.show(JobState::Paused, Some(reason)),
                    false => job.meter.show_recovery(job.record, job.attempt, reason),
                }
                (
                    None,
                    if is_full && job.durability.is_waiting() { Demand::Nothing } else { Demand::Imminent },
                )
            }
            Next::Pause(_) if !job.attempt.await_halt(context.membership) => {
                job.meter.show_recovery(job.record, job.attempt, job.reason);
                (None, Demand::Imminent)
            }
            Next::Pause(cause) => self.pause(job, cause, context),
            Next::Requeue => (Some(JobEvent::Requeued), Demand::Imminent),
            Next::Fail(reason) => (Some(JobEvent::failure(reason)), Demand::Nothing),
        }
    }

    fn decide(&mut self, job: &mut Interrupted, context: &Context) -> Next {
        let (record, attempt, exclusions) = (job.record, &*job.attempt, job.monitor.exclusions());
        let placer = Placer { record, attempt, exclusions, footprint: job.meter.footprint(), context };
        // The log may lack the last fifth of an earlier leader's work.
        let quarters = 4 + u32::from(attempt.is_being_taken_over());
        let work = placement::stake(&placer, job.meter, job.pace, Some(0)) * quarters / 4;
        let grace = work.max(OUTDATED_TIMEOUTS * context.config.failure_timeout);
        if job.durability.gives_up_its_build(
            record,
            placer.is_outdated() && !job.is_log_obstructed,
            grace,
            context,
        ) {
            return Next::Requeue;
        }
        let placement = self.replacement.fill(&placer, job.meter, job.pace);
        let (assignment, uses_last_footprint, starts_over) = match placement {
            PlacementOutcome::Impossible(reason) => return Next::Fail(reason),
            _ if matches!(context.queue_position.release, Preemption::For(_)) => {
                return Next::Pause(Cause::Preempted);
            }
            _ if self.must_back_off(job.monitor, &placer) || job.blockage.must_back_off(context) => {
                return Next::Pause(Cause::Stalled);
            }
            PlacementOutcome::Pause(need) => return Next::Pause(Cause::Shortage(need)),
            PlacementOutcome::Ready(assignment) => (assignment, false, false),
            PlacementOutcome::FallBack(assignment) => (assignment, true, false),
            PlacementOutcome::Afresh(assignment) => (assignment, true, true),
        };
        // Only a checkup of `lockstep doctor` borrows the members of a paused job.
        if record.members().iter().any(|member| context.taken.contains(&member.worker.incarnation)) {
            let need = "the job will resume once a checkup has tried its workers";
            return Next::Pause(Cause::Shortage(need.to_owned()));
        }
        if durability::may_gain_checkpoint(record, attempt, context)
            && !job.attempt.await_halt(context.membership)
        {
            return Next::Wait(
                assignment,
                "waiting a moment for the workers to report their last checkpoint".to_owned(),
            );
        }
        let attempt = &*job.attempt;
        let placer = Placer { record, attempt, exclusions, footprint: job.meter.footprint(), context };
        let stored = stored_after(record, job.news).and_then(|id| record.name_of(id));
        let unreadable = job.monitor.unreadable_checkpoint(record, attempt);
        let time_since = |superstep| placement::stake(&placer, job.meter, job.pace, Some(superstep));
        let resume_from = match starts_over {
            true => stored,
            false => {
                match job.durability.choose(
                    (record, attempt),
                    (&assignment, exclusions),
                    [stored, unreadable],
                    time_since,
                    context,
                ) {
                    Resumption::From(checkpoint) => checkpoint,
                    Resumption::Wait(need) => return Next::Wait(assignment, need),
                }
            }
        };
        if uses_last_footprint {
            job.meter.fall_back(attempt);
        }
        Next::Begin(assignment, resume_from.map(|name| name.id()))
    }

    /// Whether the job gets nowhere, and must leave its workers to others for now.
    fn must_back_off(&self, monitor: &Monitor, placer: &Placer) -> bool {
        let Placer { record, context, .. } = *placer;
        let QueuePosition { release, has_taker, .. } = context.queue_position;
        let is_in_the_way = match monitor.setbacks().keeps_losing_members() {
            true => has_taker,
            false => {
                release == Preemption::IfStuck && monitor.setbacks().has_stalled() && !placer.can_spare(&[])
            }
        };
        is_in_the_way && (!record.members().is_empty() || !self.has_backed_off(monitor, context))
    }

    fn has_backed_off(&self, monitor: &Monitor, context: &Context) -> bool {
        let timeout = context.config.failure_timeout;
        let backoff = match monitor.setbacks().keeps_losing_members() {
            true => self.stalled_for().clamp(STUCK_TIMEOUTS * timeout, LONGEST_BACKOFF_TIMEOUTS * timeout),
            false => STALLED_BACKOFF_TIMEOUTS * timeout,
        };
        self.kept_workers_at.is_none_or(|at| context.io.has_reached(at + backoff))
    }

    /// Returns the time from the job's first pause to the end of its latest try.
    fn stalled_for(&self) -> Duration {
        let span = self.first_pause.zip(self.kept_workers_at);
        span.map_or(Duration::ZERO, |(first, last)| last.max(first.since) - first.since)
    }

    /// Logs the pause, and in a later step yields the workers if the job was preempted, has stalled, or is stuck while others wait.
    fn pause(&mut self, job: Interrupted, cause: Cause, context: &Context) -> (Option<JobEvent>, Demand) {
        let Interrupted { record, attempt, reason, meter, .. } = job;
        let (membership, timeout) = (context.membership, context.config.failure_timeout);
        let (now, superstep, has_workers) =
            (context.io.now(), meter.counters().superstep, !record.members().is_empty());
        self.first_pause.take_if(|first| superstep > first.superstep);
        let first = *self.first_pause.get_or_insert(FirstPause { since: now, superstep });
        if has_workers {
            self.kept_workers_at = Some(now);
        }

        let is_overdue = self.is_overdue(context);
        // A stalled job would probably waste the workers of a running one, but only another try can show that.
        // The time between tries doubles, so that the running job gets on however long it takes to load.
        let may_preempt = match job.monitor.setbacks().keeps_losing_members() {
            true => self.has_backed_off(job.monitor, context),
            false => {
                !job.monitor.setbacks().has_stalled()
                    || self
                        .replacement
                        .have_lasted(context.io, self.stalled_for().max(STUCK_TIMEOUTS * timeout))
            }
        };
        let demand =
            Demand::Workers { may_preempt: may_preempt && job.blockage.may_preempt(context.io), is_overdue };
        let is_stuck = is_overdue && context.io.has_reached(first.since + STUCK_TIMEOUTS * timeout);
        let has_stalled = matches!(cause, Cause::Stalled);
        let (need, yields, demand) = match (cause, context.queue_position.behind.filter(|_| !has_workers)) {
            (Cause::Shortage(_), Some(earlier)) => (format!("waiting behind job {earlier}"), false, demand),
            (Cause::Shortage(need), None) => {
                (need, is_stuck && context.queue_position.release == Preemption::IfStuck, demand)
            }
            (Cause::Preempted, _) => ("it will resume where it was".to_owned(), true, demand),
            (Cause::Stalled, _) => (
                "the job lets younger ones go first, and will then be tried again".to_owned(),
                true,
                // Losses may be none of the job's doing, so it keeps its claim on the workers.
                if job.monitor.setbacks().keeps_losing_members() { Demand::Later } else { Demand::Nothing },
            ),
        };
        meter.show(JobState::Paused, Some(format!("{reason}; {need}")));

        if record.paused_for().is_none() {
            // If no member hears the order to halt, a leader that reaches them can carry the attempt on.
            // A job that has stalled gives that up, since its backoff begins only once it has yielded.
            let is_heard = attempt.ranks().any(|rank| !attempt.is_lost(rank, membership));
            return ((is_heard || has_stalled).then_some(JobEvent::Paused(reason)), demand);
        }
        attempt.dismiss_leavers(membership);
        ((yields && has_workers).then_some(JobEvent::Yielded), demand)
    }

    /// Whether the lost workers have had the time to restart. They find the coordinator only through the store.
    fn is_overdue(&self, context: &Context) -> bool {
        let timeout = context.config.failure_timeout;
        self.replacement.have_lasted(context.io, YIELD_AFTER_TIMEOUTS * timeout)
            && context.membership.arrivals_have_stopped(YIELD_AFTER_ARRIVAL_TIMEOUTS * timeout)
            && context.store_contact >= YIELD_AFTER_ARRIVAL_TIMEOUTS * timeout
    }
}

/// Returns the newest checkpoint that the store has once these events are logged.
fn stored_after(record: &JobRecord, events: &[JobEvent]) -> Option<CheckpointId> {
    let added = events.iter().filter_map(|event| match event {
        JobEvent::CheckpointComplete(checkpoint) => Some(checkpoint),
        _ => None,
    });
    let stored = record.checkpoints.iter().chain(added).map(|checkpoint| checkpoint.id);
    stored.filter(|&id| !events.contains(&JobEvent::CheckpointDamaged(id))).max()
}
