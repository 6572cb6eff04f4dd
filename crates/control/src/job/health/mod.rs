//! Whether an attempt can go on, and without whom the next must do.
//!
//! | A member | Is found by | Its attempt ends | Evicted |
//! |---|---|---|---|
//! | Is lost | `evidence` | By the `diagnosis` | No |
//! | Breaks down, or is refused by storage | `blame` | By the `diagnosis` | Unless the fault is the job's |
//! | Is frozen or cut off, by its peers' word | `silence` | As if it were lost, if the job can spare it | No |
//! | Has been given notice | `handover` | By a move, or else by the `diagnosis` | No |
//! | Says that its machine is unfit | `evidence` | By the `diagnosis` | Yes |
//! | Calls a sound file of the checkpoint corrupt | `misreads` | By the `diagnosis` | Yes |
//! | Finds an input file missing, changed or damaged | `input_faults` | By the `diagnosis` | If the job can spare it |
//! | Cannot reach the store | `store_silence` | By the `diagnosis` | Yes |
//! | Cannot reach its peers | `links` | By the `diagnosis` | If that persists |
//! | Has just come, and cannot reach the others | `newcomers` | By the `diagnosis` | If the job can spare it |
//! | Is far slower than the rest | The job's mover | By a move, if the job can spare it | Yes |
//! | Is on a machine with a slow or lossy link | `slow_links` | By a move, if the job can spare it | Yes, with its machine |
//! | Cannot keep its segments | The job's durability | Only if a spare can take its place | Yes |
//! | Cannot reach the input or the output | `unreachable_files` | Only if the job can spare it | Yes |
//!
//! An eviction for slowness must be worth its `cost`, and those that do not help become rarer by `backoff`.
//!
//! A move that is not made in time, and all else, ends in [`Health::Over`], so recovery takes one way whatever the
//! cause. A `checkup` is to name a fault rather than get round it, and has a judge of its own.

mod backoff;
mod blame;
mod checkup;
pub(super) mod cost;
mod diagnosis;
mod evidence;
mod handover;
mod input_faults;
mod links;
mod loss;
mod misreads;
mod newcomers;
mod silence;
mod slow_links;
mod store_silence;
mod unreachable_files;
mod verdict;
mod vertex_cover;

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{CheckpointName, Footprint, WorkerInfo};

use self::backoff::Backoff;
use self::checkup::Checkup;
pub(super) use self::checkup::enforce_time_limit;
use self::cost::Rollback;
use self::diagnosis::Diagnosis;
use self::handover::Handover;
use self::silence::Silences;
use self::slow_links::SlowLinks;
use self::unreachable_files::UnreachableFiles;
pub(super) use self::verdict::{Departure, Health, Verdict, describe_workers};
use super::durability::Durability;
use super::pace::Pace;
use super::placement::{Exclusions, Placer};
use super::status::{Congestion, Meter};
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::ledger::JobRecord;

/// Members that are evicted for slowness have as long to leave by a move as a rollback would cost, and at least this.
const LEAST_TIME_TO_LEAVE: Duration = Duration::from_secs(2);

/// Watches over all of one job's attempts.
#[derive(Default)]
pub(super) struct Monitor {
    diagnosis: Diagnosis,
    /// If the job is one, this judges it in place of the diagnosis.
    checkup: Option<Checkup>,
    handover: Handover,
    silences: Silences,
    /// Evicted members that may yet leave by a move, and until when.
    evicted: Option<(Departure, Tick)>,
    slow_links: SlowLinks,
    unreachable_files: UnreachableFiles,
    backoff: Backoff,
    exclusions: Exclusions,
}

impl Monitor {
    pub fn new(record: &JobRecord) -> Monitor {
        Monitor { checkup: record.spec.checkup.as_ref().map(|_| Checkup::default()), ..Monitor::default() }
    }

    pub fn begin_attempt(&mut self, attempt: &LiveAttempt) {
        self.diagnosis.begin_attempt(attempt);
        self.handover = Handover::default();
        self.silences.begin_attempt();
        self.evicted = None;
        self.slow_links.begin_attempt();
        self.unreachable_files.begin_attempt();
        self.exclusions.swaps.clear();
        attempt.workers().for_each(|it| self.exclusions.lift(it.incarnation, &it.machine));
    }

    pub fn exclusions(&self) -> &Exclusions {
        &self.exclusions
    }

    /// Whether attempt after attempt has ended without progress, for the members' own failures.
    pub fn has_stalled(&self) -> bool {
        self.diagnosis.has_stalled()
    }

    /// Whether a file of the checkpoint that the attempt was to restore is taken to be missing or corrupt.
    pub fn is_checkpoint_damaged(&self, attempt: &LiveAttempt) -> bool {
        self.diagnosis.is_checkpoint_damaged(attempt)
    }

    pub fn unreadable_checkpoint(&self, record: &JobRecord, attempt: &LiveAttempt) -> Option<CheckpointName> {
        self.diagnosis.misreads.unreadable_checkpoint(attempt, record.next_attempt())
    }

    pub fn take_silent_members(&mut self) -> Vec<(WorkerInfo, Tick)> {
        self.silences.take_given_up()
    }

    pub fn congestion(&self, attempt: &LiveAttempt) -> Option<Congestion> {
        self.slow_links.congestion(attempt)
    }

    /// Whether the members are to take a checkpoint, because the job is about to lose some that it cannot do without.
    pub fn wants_snapshot(&self) -> bool {
        self.handover.wants_snapshot()
    }

    /// Whether the attempt is about to end, because it has nothing more to gain from its leavers.
    pub fn lets_leavers_go(&self) -> bool {
        self.handover.lets_leavers_go()
    }

    /// Ends the attempt so that the workers can be assigned anew, unless it is over already.
    pub fn end_for_reassignment(&mut self, record: &JobRecord, reason: String) {
        if record.paused_for().is_none() && self.diagnosis.is_sound() {
            self.diagnosis.end_attempt(reason);
        }
    }

    pub fn examine(
        &mut self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        context: &Context,
        pace: &Pace,
        meter: &mut Meter,
    ) -> Health {
        let placer =
            Placer { record, attempt, exclusions: &self.exclusions, footprint: meter.footprint(), context };
        self.handover.step(&placer, pace);
        if let Some((departure, _)) = self.evicted.take_if(|(_, deadline)| context.io.has_reached(*deadline))
        {
            self.diagnosis.end_attempt(departure.reason);
        }
        match &mut self.checkup {
            Some(checkup) => checkup.examine(&placer, meter),
            None => {
                self.silences.examine(&placer);
                let sanctions = (&mut self.exclusions, &mut self.backoff);
                let observations = (self.handover, &self.slow_links, &self.silences);
                self.diagnosis.examine(record, attempt, observations, sanctions, context, meter)
            }
        }
    }

    /// Returns the members that are to leave by a move now, if the job can go on without them.
    pub fn departure(&self, placer: &Placer) -> Option<Departure> {
        let evicted = self.evicted.as_ref().map(|(departure, _)| departure.clone());
        let join = |one: Departure, other: Departure| Departure {
            leavers: Vec::from_iter(BTreeSet::from_iter([one.leavers, other.leavers].concat())),
            reason: one.reason,
        };
        let departure = self.handover.departure(placer).into_iter().chain(evicted).reduce(join);
        departure.filter(|departure| placer.can_move_without(&departure.leavers))
    }

    /// Evicts members of an attempt that is sound, if the job is better off without them and can go on at once.
    pub fn shed_members(
        &mut self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        footprint: Option<Footprint>,
        pace: &Pace,
        durability: &Durability,
        context: &Context,
    ) {
        let (now, timeout) = (context.io.now(), context.config.failure_timeout);
        self.slow_links.observe(now, attempt, pace, durability);
        if self.evicted.is_some() {
            // Past the last superstep there is no barrier to move at, and slowness matters little.
            self.evicted.take_if(|_| !attempt.all_compute());
            return;
        }
        self.backoff.review(now, pace, timeout);
        let placer = Placer { record, attempt, exclusions: &self.exclusions, footprint, context };
        let caution = self.backoff.caution_for_slowness();
        if let Some(verdict) = self.slow_links.examine(now, &placer, pace, caution) {
            self.backoff.count_eviction(now, verdict.pace);
            self.evict_for_slowness(context.io, &verdict, record, attempt, pace);
        } else if let Some(evictions) = self.unreachable_files.examine(&placer) {
            let verdict = Verdict { evictions, ..Verdict::default() };
            verdict.impose(&mut self.exclusions, attempt);
            verdict.reason(attempt).into_iter().for_each(|reason| self.diagnosis.end_attempt(reason));
            context.io.step_soon();
        }
    }

    /// Evicts members that keep a sound attempt from saving, if they are at most half and spares can take their places. They
    /// cannot leave by a move, which needs a checkpoint.
    pub fn replace(
        &mut self,
        evictions: Vec<verdict::Eviction>,
        record: &JobRecord,
        attempt: &LiveAttempt,
        footprint: Option<Footprint>,
        context: &Context,
    ) {
        let ranks = Vec::from_iter(evictions.iter().map(|&(rank, _)| rank));
        let verdict = Verdict { evictions, ..Verdict::default() };
        let Some(reason) = verdict.reason(attempt) else { return };
        let placer = Placer { record, attempt, exclusions: &self.exclusions, footprint, context };
        let spares =
            placer.newcomers(attempt.members().len().div_ceil(2), &|it| !self.exclusions.is_excluded(it));
        if attempt.all_compute()
            && self.diagnosis.is_sound()
            && ranks.len() <= spares.len()
            && placer.can_spare(&ranks)
        {
            verdict.impose(&mut self.exclusions, attempt);
            self.diagnosis.end_attempt(reason);
            context.io.step_soon();
        }
    }

    /// The members leave by a move, unless waiting for the next barrier would cost more than a rollback.
    pub fn evict_for_slowness(
        &mut self,
        io: &Io,
        verdict: &Verdict,
        record: &JobRecord,
        attempt: &LiveAttempt,
        pace: &Pace,
    ) {
        let Some(reason) = verdict.reason(attempt) else { return };
        verdict.impose(&mut self.exclusions, attempt);
        let rollback =
            Rollback::of(record, attempt, pace).seconds(pace.usual().unwrap_or_default().as_secs_f64());
        let timeout = LEAST_TIME_TO_LEAVE.max(Duration::from_secs_f64(rollback));
        if attempt.all_compute() && verdict.pace.is_none_or(|pace| 2.0 * pace <= timeout.as_secs_f64()) {
            let leavers = verdict.evictions.iter().map(|&(rank, _)| rank).collect();
            self.evicted = Some((Departure { leavers, reason }, io.now() + timeout));
        } else {
            self.diagnosis.end_attempt(reason);
        }
        io.step_soon();
    }
}
