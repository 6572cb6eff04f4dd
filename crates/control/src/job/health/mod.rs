//! Whether an attempt can go on, and without whom the next must do.
//!
//! Detectors only report a member, a cause and since when. The `table` says what is done about each cause, and does it.
//!
//! | A member | Is found by |
//! |---|---|
//! | Reports a failure of its own | `evidence`. Then `blame` says whether it is the worker's or the job's |
//! | Finds fault with a stored file, or with an input file | `stored_files`, `input_faults` |
//! | Cannot reach its peers | `links` |
//! | Cannot reach the store, or the input or the output | `store_silence`, `unreachable_files` |
//! | Cannot keep its segments | The job's durability |
//! | Is slow | `slow_links` and the job's mover. The eviction must be worth its `cost`, and `trials` undo it unless it helps |
//!
//! The first three end their attempt anyway, once the `diagnosis` has all the evidence. So does a member that is lost, or that
//! `silence` finds frozen or cut off, or whose `handover` after a notice comes too late. Those three are not evicted.
//!
//! A move that is not made in time, and all else, ends in [`Health::Over`], so recovery takes one way whatever the
//! cause. A `checkup` is to name a fault rather than get round it, and has a judge of its own.

mod blame;
mod case;
mod checkup;
pub(super) mod cost;
mod diagnosis;
mod evidence;
mod handover;
mod input_faults;
mod links;
mod loss;
mod setbacks;
mod silence;
mod slow_links;
mod store_silence;
mod stored_files;
mod table;
mod trials;
mod unreachable_files;
mod verdict;
mod vertex_cover;

use std::collections::BTreeSet;

use lockstep_protocol::{CheckpointName, WorkerInfo};

pub(super) use self::case::Case;
use self::checkup::Checkup;
pub(super) use self::checkup::enforce_time_limit;
use self::cost::Rollback;
use self::diagnosis::Diagnosis;
use self::handover::Handover;
use self::setbacks::Setbacks;
use self::silence::Silences;
use self::slow_links::SlowLinks;
use self::store_silence::StoreSilence;
pub(super) use self::table::Cause;
use self::table::{Finding, Remedy};
pub(super) use self::trials::Proposal;
use self::trials::Trials;
use self::unreachable_files::UnreachableFiles;
pub(super) use self::verdict::{Departure, Health, describe_workers};
use super::durability::Durability;
use super::placement::{Exclusions, Placer};
use super::status::{Congestion, Meter};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::ledger::{JobRecord, SlownessBudget};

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

    pub fn setbacks(&self) -> &Setbacks {
        &self.diagnosis.setbacks
    }

    /// Whether a file of the checkpoint that the attempt was to restore is taken to be missing or corrupt.
    pub fn is_checkpoint_damaged(&self, attempt: &LiveAttempt) -> bool {
        self.diagnosis.stored_files.is_checkpoint_damaged(attempt)
    }

    pub fn unreadable_checkpoint(&self, record: &JobRecord, attempt: &LiveAttempt) -> Option<CheckpointName> {
        self.diagnosis.stored_files.unreadable_checkpoint(attempt, record.next_attempt())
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

    pub fn examine(&mut self, case: &Case, meter: &mut Meter) -> Health {
        let placer = case.placer(&self.exclusions);
        self.handover.step(&placer, case.pace);
        if let Some((departure, _)) = self.evicted.take_if(|(_, due)| case.context.io.has_reached(*due)) {
            self.diagnosis.end_attempt(departure.reason);
        }
        if let Some(checkup) = &mut self.checkup {
            return checkup.examine(&placer, meter);
        }
        self.silences.examine(&placer);
        let observations = (self.handover, &self.slow_links, &self.silences);
        self.diagnosis.examine(case, observations, &mut self.exclusions, meter)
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

    /// Evicts members of an attempt that is sound, if the job is better off without them.
    pub fn shed_members(&mut self, case: &Case, durability: &Durability, meter: &Meter) {
        let Case { record, attempt, context, pace, .. } = *case;
        let (now, rollback) = (context.io.now(), Rollback::of(record, attempt, pace));
        self.slow_links.observe(now, attempt, pace, durability);
        let cut_off = self.store_silence.examine(case);
        if self.evicted.is_some() {
            // Past the last superstep there is no barrier to move at, and slowness matters little.
            self.evicted.take_if(|_| !attempt.all_compute());
        } else {
            self.diagnosis.links.review(context);
            for worker in self.trials.review(case, self.slow_links.has_suspects(now, attempt)) {
                self.exclusions.recall(&worker);
            }
            if !self.evict(cut_off, rollback, case) {
                let stalled = self.unreachable_files.examine(&case.placer(&self.exclusions));
                if self.evict(stalled, rollback, case) {
                    self.unreachable_files.count_eviction();
                } else if self.trials.has_room(record)
                    && let Some(proposal) =
                        self.slow_links.examine(&case.placer(&self.exclusions), pace, self.trials.caution())
                {
                    self.consider(proposal, case);
                }
            }
        }
        if self.diagnosis.is_sound() {
            let blockers = durability.blockers.worth_replacing(meter.counters(), context);
            self.evict(blockers.map(|(rank, why)| Cause::CannotSave.of(rank, why)).collect(), rollback, case);
        }
    }

    /// Lets as many of the proposal's members leave as the trials allow.
    pub fn consider(&mut self, proposal: Proposal, case: &Case) {
        let rollback = proposal.rollback;
        let findings = self.trials.admit(proposal, case);
        self.evict(findings, rollback, case);
    }

    /// Applies the table to an attempt that is sound, and returns whether anybody is to leave it.
    fn evict(&mut self, findings: Vec<Finding>, rollback: Rollback, case: &Case) -> bool {
        let Some((remedy, departure)) = table::apply(findings, case, &mut self.exclusions) else {
            return false;
        };
        match remedy == Remedy::Move && case.attempt.all_compute() {
            true => {
                self.evicted = Some((departure, case.context.io.now() + rollback.time_to_leave(case.pace)))
            }
            false => self.diagnosis.end_attempt(departure.reason),
        }
        case.context.io.step_soon();
        true
    }
}
