//! The leader's decisions about a job's checkpoints: which to protect, upload and release, and which to resume from.
//!
//! A checkpoint is a set of files on the workers' disks, so none of this depends on who is a member of which attempt. It runs
//! alike while the job loads, computes, writes or is paused, and a new leader takes it over from one round of reports.
//!
//! | Level | The checkpoint survives | Reached by |
//! |---|---|---|
//! | Local | The loss of any processes | The members, which write their segments at a barrier |
//! | Protected | The loss of some machines, disks included | `protection` |
//! | Stored | The loss of all workers | `upload`, and an entry in the log |
//!
//! To *release* a checkpoint is to let all workers delete it for good. To *shed* one is to delete one worker's files of it.
//! In an `Option<CheckpointName>`, `None` is the job's start, and sorts before every checkpoint.
//!
//! Invariant: a checkpoint is released only when the log has abandoned it, or it can never be whole, or a later one survives
//! as much.
//! A released checkpoint is never chosen, and one that has been chosen is not released. A worker whose disk is needed is told
//! to shed its own files of one checkpoint at a time, in the order that `room` gives. That counts as a loss like any other.

mod blockers;
mod catalogue;
mod holder_wait;
mod interval_limit;
mod levels;
mod protection;
mod resumption;
mod retention;
mod room;
mod safeguards;
mod second_opinion;
mod upload;
mod wait;

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_checkpoint::Census;
use lockstep_protocol::{
    Checkpoint, CheckpointId, CheckpointName, FileOrders, Incarnation, JobState, KeptFiles, Phase, Sources,
    Tolerance, WorkerInfo,
};
use rustc_hash::FxHashMap;

use self::blockers::Blockers;
use self::catalogue::{Catalogue, Role};
use self::holder_wait::HolderWait;
use self::interval_limit::IntervalLimit;
pub(crate) use self::levels::Worth;
use self::levels::{Levels, Urgency};
use self::protection::Protection;
pub(super) use self::resumption::may_gain_checkpoint;
use self::retention::CheckpointRetention;
use self::safeguards::Safeguards;
use self::second_opinion::SecondOpinion;
use self::upload::Uploader;
use self::wait::RecoveryWaits;
pub(super) use self::wait::Wait;
use super::placement::{Exclusions, Placer};
use super::status::Meter;
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::ledger::{JobRecord, Stage};
use crate::membership::Liveness;
use crate::periods::review_gap;

/// A new leader releases only what a protected checkpoint has superseded for this many failure timeouts. Until it has
/// heard all workers, it cannot tell which checkpoint an earlier leader has protected.
const TAKEOVER_TIMEOUTS: u32 = 4;

/// Where the next attempt resumes.
pub(super) enum Resumption {
    /// `None` is superstep 0.
    From(Option<CheckpointName>),
    /// The job does better to wait, for this reason.
    Wait(String),
}

#[derive(Default)]
pub(super) struct Durability {
    /// When this leader took the job over, if another had started it, and the age that the log then gave it.
    inherited: Option<(Tick, Duration)>,
    /// When this leader first found a checkpoint on the workers.
    found_at: Option<Tick>,
    next_review: Tick,
    job_age: Duration,
    levels: Levels,
    safeguards: Safeguards,
    pub blockers: Blockers,
    /// The newest checkpoint that has been readable.
    last_local: Option<CheckpointName>,
    /// The checkpoints that entries on their way to the log may name.
    proposed: BTreeSet<Option<CheckpointName>>,
    retention: CheckpointRetention,
    protection: Protection,
    uploader: Uploader,
    interval_limit: IntervalLimit,
    holder_wait: HolderWait,
    second_opinion: SecondOpinion,
    waits: RecoveryWaits,
    is_waiting: bool,
    awaits_build: bool,
    /// For how long executors have lacked the room of this job's checkpoints, since the store got the one that is named.
    room_wait: Wait,
    /// The work that the store lacked when that wait began. The job may compute on, which must not lengthen the wait.
    room_stake: Option<Duration>,
    room_wait_since: Option<CheckpointId>,
    is_in_the_way: bool,
    /// By worker, the checkpoint that the job would shed first.
    offers: FxHashMap<Incarnation, (Worth, CheckpointName)>,
    /// Whether this attempt restores the checkpoint that the last one could not read.
    is_rereading: bool,
    is_finished: bool,
    orders: FxHashMap<Incarnation, FileOrders>,
}

impl Durability {
    pub fn new(io: &Io, record: &JobRecord) -> Durability {
        let logged_age = Duration::from_secs_f64(record.tally.status.seconds.total);
        Durability {
            inherited: record.start.is_some().then(|| (io.now(), logged_age)),
            safeguards: Safeguards { protected: record.reliance.safeguards.clone(), ..Safeguards::default() },
            ..Durability::default()
        }
    }

    /// An upload in these orders still lacks its permit.
    pub fn orders(&self, worker: Incarnation) -> Option<&FileOrders> {
        self.orders.get(&worker)
    }

    /// Returns the losses that the newest protected checkpoint survives.
    pub fn tolerance(&self) -> Tolerance {
        self.levels.protected.map(|_| self.levels.tolerance).unwrap_or_default()
    }

    pub fn offer(&self, worker: Incarnation) -> Option<(Worth, CheckpointName)> {
        self.offers.get(&worker).copied()
    }

    /// Returns the checkpoint that is to be logged as stored, and the time that its upload has taken.
    pub fn uploaded(&self, record: &JobRecord) -> Option<(Checkpoint, Duration)> {
        self.uploader.complete(record)
    }

    pub fn lose_files(&mut self, paths: &[String]) {
        self.uploader.lose_files(paths);
    }

    pub fn upload_obstacle(&self, now: Tick) -> Option<&String> {
        self.uploader.obstacle(now)
    }

    /// Whether the job could go on, but waits for workers that have part of its checkpoint.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Keeps the checkpoint at which the members have stopped, for a move that is about to be logged.
    pub fn propose_move(&mut self) {
        self.proposed.insert(self.levels.local);
    }

    pub fn begin_attempt(&mut self, record: &JobRecord, over: Option<&LiveAttempt>) {
        let logged = record.attempt.as_ref().expect("the job has an attempt");
        if !logged.is_move {
            self.interval_limit.roll_back(logged.plan.first_superstep());
        }
        self.safeguards.forget_abandoned(record);
        self.blockers.begin_attempt();
        self.last_local = logged.plan.resumed_name().filter(|_| over.is_some());
        self.is_rereading = over.is_some_and(|it| {
            let has_failed =
                it.failed_readers().next().is_some() || it.complaints_of_damage().next().is_some();
            has_failed && it.plan().resumed_name() == logged.plan.resumed_name()
        });
        self.second_opinion.begin_attempt(self.is_rereading);
        if !self.is_rereading {
            (self.holder_wait, self.waits) = (HolderWait::default(), RecoveryWaits::inherit(logged.waited));
        }
        (self.proposed, self.is_finished, self.next_review) = Default::default();
    }

    /// Works out the workers' orders from their latest reports, and tells the `attempt` what its members need to know.
    pub fn step(
        &mut self,
        record: &JobRecord,
        mut attempt: Option<&mut LiveAttempt>,
        exclusions: &Exclusions,
        meter: &Meter,
        context: &Context,
    ) {
        self.job_age = meter.age();
        if std::mem::replace(&mut self.room_wait_since, record.last_stored) != record.last_stored {
            (self.room_wait, self.room_stake) = Default::default();
        }
        self.room_wait.advance(self.is_in_the_way, context);
        let was_waiting = std::mem::take(&mut self.is_waiting);
        let has_recovered = |it: &LiveAttempt| match self.is_rereading {
            true => it.furthest().is_some_and(|at| at.superstep > it.plan().first_superstep()),
            // A new leader may reach the members that the last one was waiting for.
            false => !it.is_being_taken_over() && meter.state().0 == JobState::Running,
        };
        if attempt.as_deref().is_some_and(has_recovered) {
            (self.is_rereading, self.waits, self.second_opinion) = Default::default();
        }
        // Evicted workers count, since the job may have evicted them for the very checkpoint that it is waiting for.
        let could_run = |attempt: &LiveAttempt| {
            meter.state().0 != JobState::Paused
                || Placer { record, attempt, exclusions, footprint: meter.footprint(), context }
                    .fits_with_the_excluded()
        };
        let is_trying = self.is_rereading && attempt.as_deref().is_some_and(could_run);
        self.waits.holders.advance(was_waiting || is_trying, context);
        self.waits.build.advance(std::mem::take(&mut self.awaits_build), context);
        self.waits.stored_file.advance(is_trying, context);
        if !context.io.has_reached(self.next_review) {
            return;
        }
        let catalogue = Catalogue::new(record, context.membership, |worker| {
            // A link may have healed by the end of an exclusion, and the deliveries show whether it has.
            let is_excluded = exclusions.is_cut_off(worker) && !exclusions.is_served(worker, context.io);
            let is_cut_off = is_excluded || self.protection.avoids(&worker.address);
            if is_cut_off { Role::Source } else { Role::Keeper }
        });
        self.next_review = context.io.now() + review_gap(catalogue.workers.len() as u32);
        self.retention.release_missed(catalogue.reports().flat_map(|(_, files)| catalogue.missed(files)));
        let checkpoints = self.unreleased(&catalogue);
        self.update_levels(&catalogue, &checkpoints);
        self.orders.clear();
        self.offers.clear();
        self.is_in_the_way =
            catalogue.reports().flat_map(|(_, files)| &files.in_the_way).any(|it| it.job == record.key);
        // Nothing is spent on a checkpoint that the entry on its way to the log abandons.
        let is_doomed =
            !context.is_log_ready && self.proposed.last().is_some_and(|&it| it < self.levels.local);
        if record.spec.checkpoint_every != Some(0) && !is_doomed {
            self.order_transfers(&catalogue, attempt.as_deref(), was_waiting, context);
        }
        let resumed_from = attempt.as_deref().and_then(LiveAttempt::checkpoint_being_restored);
        self.release(&catalogue, &checkpoints, resumed_from, context);
        let unstored_work = || meter.time_since(catalogue.stored().map_or(0, |name| name.superstep));
        self.room_stake = self.room_stake.or_else(|| self.is_in_the_way.then(unstored_work));
        for (worker, files) in catalogue.reports() {
            let offer = self.cheapest(files, &catalogue, resumed_from, context);
            self.offers.extend(offer.map(|it| (worker.incarnation, it)));
            let orders = self.orders.remove(&worker.incarnation).unwrap_or_default();
            let names = files.checkpoints.iter().map(|kept| kept.name);
            let release =
                names.filter(|&name| self.has_released(name, record, context.is_in_doubt)).collect();
            let dismissal =
                files.leave_request.filter(|_| !self.needs(worker, files, &catalogue, resumed_from, context));
            let shed = self.in_the_way_of_segments(files, &catalogue, resumed_from);
            self.orders.insert(worker.incarnation, FileOrders { release, shed, dismissal, ..orders });
        }
        if let Some(attempt) = attempt.as_mut() {
            self.blockers.observe(context.io.now(), &catalogue, attempt, self.last_local);
            self.update_attempt(attempt, record, exclusions, context);
            if let Some((worker, order)) =
                self.second_opinion.seek(&catalogue, attempt, &self.waits.stored_file, context)
            {
                self.orders.entry(worker).or_default().verify = Some(order);
            }
        }
    }

    /// Returns the checkpoints that have not been released, oldest first.
    fn unreleased(&self, catalogue: &Catalogue) -> Vec<CheckpointName> {
        catalogue.checkpoints().into_iter().filter(|&name| !self.retention.has_released(name)).collect()
    }

    fn update_levels(&mut self, catalogue: &Catalogue, checkpoints: &[CheckpointName]) {
        let tolerance = catalogue.tolerance();
        let local = checkpoints.iter().copied().rfind(|&name| catalogue.is_readable(name));
        let may_be_protected =
            |name| Some(name) <= local && (tolerance.workers == 0 || catalogue.has_fragments(name));
        let protected =
            checkpoints.iter().copied().rfind(|&it| may_be_protected(it) && catalogue.is_protected(it));
        self.levels = Levels { local, protected, tolerance };
        self.last_local = self.last_local.max(local);
        self.safeguards.update(catalogue, checkpoints, self.levels);
    }

    fn order_transfers(
        &mut self,
        catalogue: &Catalogue,
        attempt: Option<&LiveAttempt>,
        is_waiting: bool,
        context: &Context,
    ) {
        let (record, levels, now) = (catalogue.record, self.levels, context.io.now());
        let longest_interval = match record.spec.checkpoint_every {
            Some(_) => Duration::ZERO,
            None => self.interval_limit.longest_interval().unwrap_or(Duration::MAX),
        };
        let is_leaving = |worker| context.membership.liveness(worker) == Liveness::Leaving;
        let has_leavers = catalogue.workers.iter().copied().any(is_leaving);
        let is_finished = attempt.is_some_and(|it| it.furthest_phase() >= Phase::Halted);
        if is_finished && !std::mem::replace(&mut self.is_finished, true) {
            self.uploader.defer(now, levels.local.map_or(0, |name| catalogue.bytes(name)));
        }
        let is_paused = attempt.is_none_or(LiveAttempt::is_halted);
        let urgency =
            match is_paused || is_waiting || is_finished || attempt.is_some_and(LiveAttempt::has_stopped) {
                true => Urgency::Final,
                false if has_leavers => Urgency::Soon,
                false => Urgency::Routine,
            };
        self.protection.note_failures(now, catalogue, (levels, urgency), context.config.failure_timeout);
        for (worker, order) in self.protection.step(context.io, catalogue, levels, urgency, longest_interval)
        {
            self.orders.entry(worker).or_default().protect.push(order);
        }
        // The log takes no checkpoint of a committed job, whose workers keep the last one until the output is whole.
        if record.stage == Stage::Active {
            if urgency == Urgency::Routine && self.uploader.target() != self.protection.target() {
                for (worker, order) in self.uploader.repairs(catalogue) {
                    self.orders.entry(worker).or_default().protect.push(order);
                }
            }
            // An upload is dropped for a newer one only if the workers cannot be relied on to keep that.
            let is_exposed = levels.tolerance.workers == 0 || is_waiting || (is_paused && has_leavers);
            let gives_way =
                urgency == Urgency::Routine && levels.tolerance.machines > 0 && !self.is_in_the_way;
            let urgency = if is_exposed { urgency } else { Urgency::Routine };
            if self.is_in_the_way {
                self.uploader.hurry();
            }
            let uploads = self.uploader.step(
                context.io,
                catalogue,
                (levels, urgency),
                (self.job_age, longest_interval),
                gives_way,
            );
            for (worker, order) in uploads {
                self.orders.entry(worker).or_default().upload = Some(order);
            }
        }
    }

    fn release(
        &mut self,
        catalogue: &Catalogue,
        checkpoints: &[CheckpointName],
        resumed_from: Option<CheckpointName>,
        context: &Context,
    ) {
        let Some(local) = self.levels.local else { return };
        let takeover_ends = *self.found_at.get_or_insert(context.io.now())
            + TAKEOVER_TIMEOUTS * context.config.failure_timeout;
        let is_taking_over = self.inherited.is_some() && context.io.now() < takeover_ends;
        // A checkpoint that has fragments may be protected for all that the leader knows, if some workers are silent.
        let last_protected = self.safeguards.last_protected(catalogue.record);
        let may_be_protected = |name| is_taking_over || catalogue.has_fragments(name);
        let coded = checkpoints.iter().filter(|&&it| Some(it) > last_protected && may_be_protected(it));
        let in_use = [self.protection.target(), self.uploader.target(), resumed_from];
        let wanted = in_use.iter().chain(&self.proposed).flatten().chain(coded);
        self.retention.advance(local, wanted.copied().chain(self.safeguards.names(catalogue.record)));
    }

    /// A leader that may have been deposed leaves alone what later attempts have written.
    fn has_released(&self, name: CheckpointName, record: &JobRecord, is_in_doubt: bool) -> bool {
        name.job == record.key
            && match record.ancestor_of(name) {
                Some(_) => self.retention.has_released(name),
                None => name.attempt <= record.last_attempt || !is_in_doubt,
            }
    }

    /// Whether a worker should stay for its files if it has notice. Until the leader knows of the notice, the worker's own
    /// files count towards the levels.
    fn needs(
        &self,
        worker: &WorkerInfo,
        files: &KeptFiles,
        catalogue: &Catalogue,
        resumed_from: Option<CheckpointName>,
        context: &Context,
    ) -> bool {
        let record = catalogue.record;
        let is_leaving = context.membership.liveness(worker) == Liveness::Leaving;
        let is_needed = |name: CheckpointName| {
            let is_safe = record.spec.checkpoint_every == Some(0)
                || Some(name) <= self.levels.protected.max(catalogue.stored());
            // The store may have the rest of a checkpoint, and so may a worker that is about to report.
            let is_readable_or_awaited = Some(name) <= self.levels.local.max(self.uploader.target())
                || self.levels.local.is_none()
                || context.membership.expects_anyone();
            !is_leaving
                || Some(name) == resumed_from
                || self.proposed.contains(&Some(name))
                || (!is_safe && is_readable_or_awaited)
        };
        let names = files.checkpoints.iter().map(|kept| kept.name);
        names.filter(|&it| !record.has_abandoned(it) && !self.retention.has_released(it)).any(is_needed)
    }

    fn update_attempt(
        &mut self,
        attempt: &mut LiveAttempt,
        record: &JobRecord,
        exclusions: &Exclusions,
        context: &Context,
    ) {
        // The next attempt goes back to what its entry names, whatever has been protected since.
        let is_chosen = |name: &CheckpointName| self.proposed.iter().all(|&it| it >= Some(*name));
        let protected =
            self.levels.protected.filter(|name| self.levels.tolerance.workers > 0 && is_chosen(name));
        let safe = protected.map(CheckpointName::id).max(record.newest_checkpoint());
        self.interval_limit.observe(context.io.now(), attempt, protected.or(self.levels.local));
        attempt.note_levels(self.levels.local.map(CheckpointName::id), protected.map(|name| name.superstep));
        attempt.order_checkpoints(
            safe,
            self.interval_limit.longest_interval(),
            self.protection.last_took,
            self.uploader.target().is_some(),
        );
        if let Some(name) = attempt.checkpoint_being_restored() {
            let role_of = |it: &WorkerInfo| {
                if is_out_of_reach(it, record, exclusions, context) { Role::Excluded } else { Role::Source }
            };
            // Workers that have been cut off are asked only if nobody else has the checkpoint.
            let catalogue = Some(Catalogue::new(record, context.membership, role_of))
                .filter(|it| it.is_readable(name) || Some(name) <= it.stored())
                .unwrap_or_else(|| Catalogue::new(record, context.membership, |_| Role::Source));
            let census = catalogue.census(name);
            // An attempt does not outlast a member, so a segment that a member has needs no other source.
            // But one that has been evicted before may still be unable to send it.
            let is_reliable = |&site: &usize| {
                let worker = catalogue.workers[site];
                attempt.rank_of(worker.incarnation).is_some() && exclusions.evictions_of(worker) == 0
            };
            let sources_of = |census: &Census, rank| match census.holders(rank).iter().any(is_reliable) {
                _ if self.retention.has_released(name) => Sources::default(),
                true => Sources { fragments: Vec::new(), ..census.sources(rank) },
                false => census.sources(rank),
            };
            let sources = census.iter().flat_map(|it| it.ranks().map(|rank| sources_of(it, rank))).collect();
            attempt.set_sources(sources);
        }
    }
}

/// Whether a worker has been evicted for its links, and has not shown since that they work, by taking a file of a later attempt.
fn is_out_of_reach(
    worker: &WorkerInfo,
    record: &JobRecord,
    exclusions: &Exclusions,
    context: &Context,
) -> bool {
    exclusions.cut_off_in(worker).is_some_and(|evicted_in| {
        let own = context.membership.keepers().filter(|(it, ..)| *it == worker);
        !own.flat_map(|(.., files)| &files.checkpoints)
            .any(|it| it.name.job == record.key && it.name.attempt > evicted_in)
    })
}

/// Returns how far an attempt came, by what its members had noted on their disks before they were restarted.
pub(super) fn reached_before_restart(
    record: &JobRecord,
    attempt: &LiveAttempt,
    context: &Context,
) -> Option<u64> {
    let notes = context.membership.keepers().filter_map(|(.., files)| files.reached_before);
    notes
        .filter(|it| (it.job, it.attempt) == (record.key, attempt.plan().attempt))
        .map(|it| it.superstep)
        .max()
}
