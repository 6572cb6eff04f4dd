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
//! | Has a link that loses packets, or hardly delivers | `bad_links`. The eviction must be worth its `cost` |
//! | Is slow | The job's mover, which gives it a smaller share |
//!
//! The first three end their attempt anyway, once the `diagnosis` has all the evidence. So does a member that is lost, or that
//! `silence` finds frozen or cut off, or whose `handover` after a notice comes too late. Those three are not evicted.
//!
//! A move that is not made in time, and all else, ends in [`Health::Over`], so recovery takes one way whatever the
//! cause. A `checkup` is to name a fault rather than get round it, and has a judge of its own.

mod bad_links;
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
mod store_silence;
mod stored_files;
mod table;
mod unreachable_files;
mod verdict;
mod vertex_cover;

use std::collections::BTreeSet;

use lockstep_protocol::{CheckpointName, Phase, WorkerInfo};

use self::bad_links::BadLinks;
pub(super) use self::case::Case;
use self::checkup::Checkup;
pub(super) use self::checkup::enforce_time_limit;
use self::diagnosis::Diagnosis;
use self::handover::Handover;
use self::setbacks::Setbacks;
use self::silence::Silences;
use self::store_silence::StoreSilence;
use self::table::Remedy;
pub(super) use self::table::{Cause, Finding};
use self::unreachable_files::UnreachableFiles;
pub(super) use self::verdict::{Departure, Health, describe_workers};
use super::durability::Durability;
use super::placement::{Exclusions, Placer};
use super::status::{Congestion, Meter};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::ledger::JobRecord;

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
    bad_links: BadLinks,
    unreachable_files: UnreachableFiles,
    store_silence: StoreSilence,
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
        self.bad_links = BadLinks::default();
        self.unreachable_files.begin_attempt();
        self.exclusions.swaps.clear();
        attempt.workers().for_each(|it| self.exclusions.lift(it.incarnation, &it.machine));
    }

    pub fn exclusions(&self) -> &Exclusions {
        &self.exclusions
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

    pub fn congestion(&self) -> Option<Congestion> {
        self.bad_links.congestion()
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
        let observations = (self.handover, &self.bad_links, &self.silences);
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
    pub fn shed_members(&mut self, case: &Case, durability: &Durability, meter: &mut Meter) {
        let Case { record, attempt, context, .. } = *case;
        self.bad_links.observe(case);
        let cut_off = self.store_silence.examine(case);
        if self.evicted.is_some() {
            // Past the last superstep there is no barrier to move at, and slowness matters little.
            self.evicted.take_if(|_| !attempt.all_compute());
        } else {
            self.diagnosis.links.review(context);
            if !self.evict(cut_off, case) {
                let stalled = self.unreachable_files.examine(&case.placer(&self.exclusions));
                if self.evict(stalled, case) {
                    self.unreachable_files.count_eviction();
                } else if meter.tally().slowness.has_room(record.started())
                    && attempt.furthest_phase() <= Phase::Running
                {
                    let bad = self.bad_links.examine(case);
                    let is_there = |worker: &WorkerInfo| {
                        bad.iter().any(|it| attempt.worker(it.rank).machine == worker.machine)
                    };
                    if !bad.is_empty() && case.placer(&self.exclusions).can_do_without(is_there) {
                        self.leave_out(bad, case, meter);
                    }
                }
            }
        }
        if self.diagnosis.is_sound() {
            let blockers = durability.blockers.worth_replacing(meter.counters(), context);
            self.evict(blockers.map(|(rank, why)| Cause::CannotSave.of(rank, why)).collect(), case);
        }
    }

    /// Evicts members that have slowed the job down, unless an earlier step has.
    pub fn leave_out(&mut self, mut findings: Vec<Finding>, case: &Case, meter: &mut Meter) {
        findings.retain(|it| !self.exclusions.is_excluded(case.attempt.worker(it.rank)));
        meter
            .slowness_budget()
            .left_out
            .extend(findings.iter().map(|it| case.attempt.name(it.rank).to_owned()));
        self.evict(findings, case);
    }

    /// Applies the table to an attempt that is sound, and returns whether anybody is to leave it.
    fn evict(&mut self, findings: Vec<Finding>, case: &Case) -> bool {
        let Some((remedy, departure)) = table::apply(findings, case, &mut self.exclusions) else {
            return false;
        };
        match remedy {
            // A move without them is on its way to the log.
            Remedy::Evict => {}
            Remedy::Move if case.attempt.all_compute() => {
                self.evicted = Some((departure, case.context.io.now() + cost::time_to_leave(case)))
            }
            _ => self.diagnosis.end_attempt(departure.reason),
        }
        case.context.io.step_soon();
        true
    }
}
