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
//! | Cannot reach the store | `store_silence` | By a move | Yes |
//! | Cannot reach its peers | `links` | By the `diagnosis` | If that persists |
//! | Has just come, and cannot reach the others | `newcomers` | By the `diagnosis` | If the job can spare it |
//! | Is far slower than the rest | The job's mover | By a move, if the job can spare it | On trial |
//! | Is on a machine with a slow or lossy link | `slow_links` | By a move, if the job can spare it | On trial, with its machine |
//! | Cannot keep its segments | The job's durability | Only if a spare can take its place | Yes |
//! | Cannot reach the input or the output | `unreachable_files` | Only if the job can spare it | Yes |
//!
//! An eviction for slowness must be worth its `cost`, and `trials` undo it unless it helps. Evictions for broken links that do not help
//! become rarer by `backoff`.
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
mod trials;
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
use self::store_silence::StoreSilence;
pub(super) use self::trials::Proposal;
use self::trials::Trials;
use self::unreachable_files::UnreachableFiles;
pub(super) use self::verdict::{Departure, Health, Verdict, describe_workers};
use super::durability::Durability;
use super::moves::STOP_SUPERSTEPS;
use super::pace::Pace;
use super::placement::{Exclusions, Placer};
use super::status::{Congestion, Meter};
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::ledger::{JobRecord, SlownessBudget};

/// Evicted members leave by a rollback once their move is overdue by as much as that would cost, and at least by this.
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
    store_silence: StoreSilence,
    trials: Trials,
    backoff: Backoff,
    exclusions: Exclusions,
}

impl Monitor {
    pub fn new(record: &JobRecord) -> Monitor {
        Monitor {
            checkup: record.spec.checkup.as_ref().map(|_| Checkup::default()),
            trials: Trials::new(record.tally.slowness.clone()),
            ..Monitor::default()
        }
    }

    pub fn begin_attempt(&mut self, attempt: &LiveAttempt) {
        self.diagnosis.begin_attempt(attempt);
        self.handover = Handover::default();
        self.silences.begin_attempt();
        self.evicted = None;
        self.slow_links.begin_attempt();
        self.unreachable_files.begin_attempt();
        self.trials.begin_attempt(attempt);
        self.exclusions.swaps.clear();
        attempt.workers().for_each(|it| self.exclusions.lift(it.incarnation, &it.machine));
    }

    pub fn exclusions(&self) -> &Exclusions {
        &self.exclusions
    }

    pub fn slowness_budget(&self) -> &SlownessBudget {
        &self.trials.budget
    }

    /// Whether any more members may be left out for slow computing.
    pub fn takes_proposals(&self, placer: &Placer) -> bool {
        self.evicted.is_none()
            && self.trials.has_room(placer.record)
            && !self.trials.has_lately_failed(placer.context.io.now())
    }

    /// Whether attempt after attempt has ended without progress, for the members' own failures.
    pub fn has_stalled(&self) -> bool {
        self.diagnosis.has_stalled()
    }

    /// Whether attempt after attempt has ended without progress, for the loss of members.
    pub fn keeps_losing_members(&self) -> bool {
        self.diagnosis.keeps_losing_members()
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

    /// Ends the attempt so that the workers can be assigned anew, unless it is over already. Returns whether it did.
    pub fn end_for_reassignment(&mut self, record: &JobRecord, reason: String) -> bool {
        let is_live = record.paused_for().is_none() && self.diagnosis.is_sound();
        if is_live {
            self.diagnosis.end_attempt(reason);
        }
        is_live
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
        departure.filter(|departure| placer.can_spare(&departure.leavers))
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
        let cut_off = self.store_silence.cut_off(now, record, attempt, context);
        if self.evicted.is_some() {
            // Past the last superstep there is no barrier to move at, and slowness matters little.
            self.evicted.take_if(|_| !attempt.all_compute());
            return;
        }
        self.backoff.review(now, timeout);
        let has_suspects = self.slow_links.has_suspects(now, attempt);
        for worker in self.trials.review(record, pace, has_suspects, context) {
            self.exclusions.recall(&worker);
        }
        let placer = Placer { record, attempt, exclusions: &self.exclusions, footprint, context };
        if !cut_off.is_empty() {
            let eviction = |rank| (rank, "is unfit: it cannot reach the store".to_owned());
            let verdict =
                Verdict { evictions: cut_off.into_iter().map(eviction).collect(), ..Verdict::default() };
            self.see_off(context.io, &verdict, Rollback::of(record, attempt, pace), attempt, pace);
        } else if let Some(evictions) = self.unreachable_files.examine(&placer) {
            let verdict = Verdict { evictions, ..Verdict::default() };
            verdict.impose(&mut self.exclusions, attempt);
            verdict.reason(attempt).into_iter().for_each(|reason| self.diagnosis.end_attempt(reason));
            context.io.step_soon();
        } else if self.trials.has_room(record)
            && let Some(proposal) = self.slow_links.examine(now, &placer, pace, self.trials.caution())
        {
            self.consider(proposal, record, attempt, footprint, pace, context);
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

    /// Lets as many of the proposal's members leave as the trials allow.
    pub fn consider(
        &mut self,
        proposal: Proposal,
        record: &JobRecord,
        attempt: &LiveAttempt,
        footprint: Option<Footprint>,
        pace: &Pace,
        context: &Context,
    ) {
        let placer = Placer { record, attempt, exclusions: &self.exclusions, footprint, context };
        let rollback = proposal.rollback;
        if let Some(verdict) = self.trials.admit(proposal, &placer) {
            self.see_off(context.io, &verdict, rollback, attempt, pace);
        }
    }

    /// The members leave by a move if the attempt has barriers, and the next one comes in time.
    fn see_off(
        &mut self,
        io: &Io,
        verdict: &Verdict,
        rollback: Rollback,
        attempt: &LiveAttempt,
        pace: &Pace,
    ) {
        let Some(reason) = verdict.reason(attempt) else { return };
        verdict.impose(&mut self.exclusions, attempt);
        if attempt.all_compute() {
            let superstep = pace.usual().unwrap_or_default();
            let cost = Duration::from_secs_f64(rollback.seconds(superstep.as_secs_f64()));
            let deadline = io.now() + superstep * STOP_SUPERSTEPS + cost.max(LEAST_TIME_TO_LEAVE);
            let leavers = BTreeSet::from_iter(verdict.evictions.iter().map(|&(rank, _)| rank));
            self.evicted = Some((Departure { leavers: Vec::from_iter(leavers), reason }, deadline));
        } else {
            self.diagnosis.end_attempt(reason);
        }
        io.step_soon();
    }
}
