//! What follows an attempt that is over.
//!
//! ```text
//!            ┌─ no team can ever fit ─────────────────────────────▶ fail
//! over ─▶ staff ─ too few workers ─▶ pause ─ an older job needs ──▶ yield
//!            │                                its workers
//!            └─ a team ─▶ choose a checkpoint ─ holders absent ───▶ wait
//!                                  └──────────────────────────────▶ begin
//! ```
//!
//! Each step works this out anew, so a job that waits, is paused or has yielded begins as soon as it can. None of these loses
//! a checkpoint, which is on the workers' disks whoever they serve.

use lockstep_protocol::{CheckpointId, JobState};

use super::durability::Resumption;
use super::staffing::{self, Prospects, Staffing};
use super::{Context, Job, LiveAttempt, failure};
use crate::coordinator::membership::WAVE_GAP;
use crate::ledger::{JobEvent, JobRecord, Roster};

/// Yielding costs a job the graph that its members hold in memory, so restarting workers get this long to return.
const YIELD_AFTER_TIMEOUTS: u32 = 4;

/// That time may have passed in an outage, so it must also be this long since the store and the last worker have returned.
const YIELD_AFTER_ARRIVAL_TIMEOUTS: u32 = 2;

/// A job is stranded once it has waited this long for workers that the cluster does not have, or has tried bad ones in vain.
const STRANDED_TIMEOUTS: u32 = 24;

/// A job that has stalled leaves the workers that it has let go to the queue for this long.
const QUEUES_TURN_TIMEOUTS: u32 = 2;

enum Next {
    Begin(Roster, Option<CheckpointId>),
    /// The job could go on, but does better to wait for this.
    Wait(String),
    /// The job lacks this.
    Pause(String),
    Fail(String),
}

impl Job {
    /// Returns the event to log, if any. `reason` says why the attempt is over, and `news` goes first in the same entry.
    pub(super) fn succeed_attempt(
        &mut self,
        record: &JobRecord,
        reason: String,
        news: &[JobEvent],
        context: &mut Context,
    ) -> Option<JobEvent> {
        let next = self.decide(record, news, context);
        let is_obstructed = self.log_obstacle(context).is_some();
        let attempt = self.attempt.as_mut().expect("the caller has checked");
        match next {
            Next::Begin(roster, resume_from) => {
                context.take_workers(&roster);
                // The job then shows as paused, and a member that only this leader has lost must not keep it going.
                if is_obstructed {
                    attempt.halt();
                }
                self.meter.show_recovery(record, attempt, reason.clone());
                Some(JobEvent::Attempt { roster, reason: Some(reason), resume_from })
            }
            Next::Wait(need) => {
                context.ahead.get_or_insert_with(|| self.id.clone());
                match attempt.is_halted() {
                    true => self.meter.show(JobState::Paused, Some(format!("{reason}; {need}"))),
                    false => self.meter.show_recovery(record, attempt, format!("{reason}; {need}")),
                }
                None
            }
            Next::Pause(need) => {
                attempt.halt();
                self.meter.show(JobState::Paused, Some(format!("{reason}; {need}")));
                self.pause(record, reason, context)
            }
            Next::Fail(reason) => Some(failure(reason)),
        }
    }

    fn decide(&mut self, record: &JobRecord, news: &[JobEvent], context: &Context) -> Next {
        let gives_way = self.gives_way(record, context);
        let attempt = self.attempt.as_ref().expect("the caller has checked");
        let (bars, footprint) = (self.monitor.bars(), self.meter.footprint());
        let prospects = Prospects { record, attempt, bars, footprint, context };
        let staffing = self.vacancies.fill(&self.io, &prospects, &self.meter, &self.pace);
        let (roster, falls_back, starts_over) = match staffing {
            Staffing::Ready(roster) => (roster, false, false),
            Staffing::FallBack(roster) => (roster, true, false),
            Staffing::Afresh(roster) => (roster, true, true),
            Staffing::Pause(need) => return Next::Pause(need),
            Staffing::Impossible(reason) => return Next::Fail(reason),
        };
        if record.seats().iter().any(|seat| context.lent.contains(&seat.worker.incarnation)) {
            return Next::Pause("the job will resume once a checkup has tried its workers".into());
        } else if gives_way {
            return Next::Pause("the job lets younger ones go first, and will then be tried again".into());
        }
        let stored = stored_after(record, news).and_then(|id| record.name_of(id));
        let stake = |superstep| staffing::stake(&prospects, &self.meter, &self.pace, Some(superstep));
        let durability = self.durability.as_mut().expect("an active job has that");
        let resume_from = match starts_over {
            true => stored,
            false => match durability.choose((record, attempt), (&roster, bars), stored, stake, context) {
                Resumption::From(checkpoint) => checkpoint,
                Resumption::Wait(need) => return Next::Wait(need),
            },
        };
        if falls_back {
            self.meter.fall_back(attempt);
        }
        Next::Begin(roster, resume_from.map(|name| name.id()))
    }

    /// A job that can only try the same workers in vain must not hold the queue up.
    fn gives_way(&self, record: &JobRecord, context: &Context) -> bool {
        let turn_ends = self.kept_workers_at + QUEUES_TURN_TIMEOUTS * context.config.failure_timeout;
        context.has_queue
            && self.monitor.has_stalled()
            && !self.prospects(record, context).can_spare(&[])
            && (self.keeps_workers || !self.io.has_reached(turn_ends))
    }

    /// Logs the pause, keeps the job's place in line, and gives its workers up to a job that needs them more.
    fn pause(&mut self, record: &JobRecord, reason: String, context: &mut Context) -> Option<JobEvent> {
        let (membership, timeout) = (context.membership, context.config.failure_timeout);
        let gives_way = self.gives_way(record, context);
        let needs_only_busy_workers = !gives_way
            && self.vacancies.need_only_busy_workers(&self.io, &self.prospects(record, context), &self.meter);
        // Workers return one by one, and each alone may be enough for a job in the queue.
        let are_returning =
            record.started().build == context.config.build && !membership.arrivals_have_stopped(WAVE_GAP);
        if needs_only_busy_workers || are_returning {
            context.ahead.get_or_insert_with(|| self.id.clone());
        }

        let superstep = self.meter.counters().superstep;
        self.first_pause.take_if(|(_, paused_at)| superstep > *paused_at);
        let (since, _) = *self.first_pause.get_or_insert((self.io.now(), superstep));
        let has_lasted = self.vacancies.have_lasted(&self.io, YIELD_AFTER_TIMEOUTS * timeout)
            && membership.arrivals_have_stopped(YIELD_AFTER_ARRIVAL_TIMEOUTS * timeout);
        self.is_stranded = has_lasted
            && !needs_only_busy_workers
            && self.io.has_reached(since + STRANDED_TIMEOUTS * timeout);
        // A worker that has restarted finds the coordinator only through the store.
        let could_have_returned = context.store_contact >= YIELD_AFTER_ARRIVAL_TIMEOUTS * timeout;
        let yields = gives_way
            || (context.older_needs_workers && has_lasted && could_have_returned)
            || (context.several_wait && self.is_stranded);
        context.older_needs_workers |= needs_only_busy_workers;

        let attempt = self.attempt.as_mut().expect("the caller has checked");
        if record.paused_for().is_none() {
            // If no member hears the order to halt, a leader that reaches them can carry the attempt on.
            return is_heard(attempt, context).then_some(JobEvent::Paused(reason));
        }
        attempt.dismiss_leavers(membership);
        (yields && self.keeps_workers).then_some(JobEvent::Yielded)
    }

    fn prospects<'a>(&'a self, record: &'a JobRecord, context: &'a Context) -> Prospects<'a> {
        let attempt = self.attempt.as_ref().expect("the caller has checked");
        Prospects { record, attempt, bars: self.monitor.bars(), footprint: self.meter.footprint(), context }
    }
}

fn is_heard(attempt: &LiveAttempt, context: &Context) -> bool {
    attempt.ranks().any(|rank| !attempt.is_lost(rank, context.membership))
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
