//! The attempt that is in the log: what its members last reported, and what they are to be told.
//!
//! Invariant: a report counts only if it names this attempt and comes from the very process that the
//! log gave the rank to.

mod member_plans;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Routes;
use lockstep_protocol::{
    Assignment, Attempt, CheckpointId, CheckpointName, FailureReason, Footprint, Incarnation, JobDirective,
    JobSetup, Opinion, Orders, Part, Permit, Phase, Phases, Progress, Rank, SavedFile, SegmentName, Sources,
    Stop, Wait, Work, WorkerInfo,
};
use rustc_hash::{FxHashMap, FxHashSet};

use self::member_plans::MemberPlans;
pub(super) use self::member_plans::number_machines;
use crate::Tick;
use crate::config::Config;
use crate::io::Io;
use crate::ledger::{JobRecord, MemberRecord, Plan, partition_counts};
use crate::membership::{Liveness, Membership};
use crate::output::Output;
use crate::periods::{beat_interval, longest_report_gap, wait_report_limit};
use crate::permits::{PermitRequest, Transfer};

pub(crate) struct LiveAttempt {
    io: Io,
    setup: Arc<JobSetup>,
    plan: Arc<Plan>,
    shown: Attempt,
    member_plans: MemberPlans,
    members: Vec<MemberRecord>,
    ranks: FxHashMap<Incarnation, Rank>,
    /// Indexed by rank. A lost member's last report stays: what it made durable still counts.
    heard: Vec<Option<Heard>>,
    orders: Orders,
    stop: Option<StopOrder>,
    /// When the members were ordered to halt, until their last reports are in.
    halting_since: Option<Tick>,
    /// The newest checkpoint that the workers have all of, and the superstep of the newest that is protected.
    local: Option<CheckpointId>,
    protected: Option<u64>,
    /// The members that have notice and are needed no more. They get no job directive, and so exit.
    dismissed: FxHashSet<Incarnation>,
    /// The member that wrote a part which is not in the staging folder as it was written, and what is wrong.
    rejected: Option<(Rank, String)>,
    /// By path, another worker's opinion on a stored segment that a member calls corrupt.
    pub(super) second_opinions: BTreeMap<String, Opinion>,
    /// The paths of files that members have saved and the store no longer has.
    lost_files: FxHashSet<String>,
    /// For each member, how many roll calls have missed a file of its own.
    missed_calls: BTreeMap<Rank, u32>,
    /// The members whose workers or executors hold a permit.
    store_users: Vec<Rank>,
    known_since: Tick,
    is_inherited: bool,
}

/// An order to all members to stop for a move.
pub(super) struct StopOrder {
    pub id: u64,
    /// Those that are to hand their partitions over, ascending.
    pub leavers: Vec<Rank>,
    pub reason: String,
}

struct Heard {
    work: Work,
    at: Tick,
    moved_at: Tick,
    /// For how long it had not moved when it last reported as sound, or first reported a failure.
    stalled_for: Duration,
    /// When its wait was last other than in the report before. A worker repeats a stopped executor's last word.
    wait_changed_at: Tick,
    /// Since when those changes have come without a gap in which it may have been stopped.
    steady_since: Tick,
}

impl LiveAttempt {
    /// An attempt is inherited if another leader began it.
    pub(super) fn new(io: &Io, config: &Config, record: &JobRecord, is_inherited: bool) -> Self {
        let (Some(start), Some(logged)) = (&record.start, &record.attempt) else {
            panic!("job {} has no attempt", record.id)
        };
        let setup = JobSetup {
            id: record.id.clone(),
            key: record.key,
            spec: record.spec.clone(),
            folder: record.folder(),
            listing: start.listing.clone(),
            prepared: start.prepared,
            staging: Output::staging_of(record),
            partitions: start.partitions,
            failure_timeout: config.failure_timeout,
        };
        let exchange = record.spec.exchange.or(logged.plan.exchange);
        let member_plans =
            MemberPlans::new(logged.plan.clone(), &logged.members, start.estimated_edges, exchange);
        LiveAttempt {
            io: io.clone(),
            setup: Arc::new(setup),
            plan: logged.plan.clone(),
            shown: record.shown_attempt(logged.plan.attempt),
            member_plans,
            local: None,
            protected: None,
            members: logged.members.clone(),
            ranks: logged.members.iter().map(|it| it.worker.incarnation).zip((0..).map(Rank)).collect(),
            heard: logged.members.iter().map(|_| None).collect(),
            orders: Orders {
                attempt: logged.plan.attempt,
                halt: logged.paused_for.is_some(),
                ..Orders::default()
            },
            stop: None,
            halting_since: None,
            dismissed: FxHashSet::default(),
            rejected: None,
            second_opinions: BTreeMap::new(),
            lost_files: FxHashSet::default(),
            missed_calls: BTreeMap::new(),
            store_users: Vec::new(),
            known_since: io.now(),
            is_inherited,
        }
    }

    pub(super) fn handle_work(&mut self, worker: Incarnation, mut work: Work) {
        let Some(rank) = self.ranks.get(&worker).filter(|_| work.progress.attempt == self.plan.attempt)
        else {
            return;
        };
        let now = self.io.now();
        let Some(heard) = &mut self.heard[rank.index()] else {
            self.heard[rank.index()] = Some(Heard {
                work,
                at: now,
                moved_at: now,
                stalled_for: Duration::ZERO,
                wait_changed_at: now,
                steady_since: now,
            });
            return self.io.step_shortly();
        };
        let position = |progress: &Progress| (progress.phase, progress.superstep, progress.loaded_fraction);
        if heard.work.progress.failure.is_none() {
            if work.progress.failure.is_none() && position(&work.progress) != position(&heard.work.progress) {
                heard.moved_at = now;
            }
            heard.stalled_for = now - heard.moved_at;
        }
        if work.progress.wait != heard.work.progress.wait {
            if now - heard.wait_changed_at > wait_report_limit(self.members.len() as u32) {
                heard.steady_since = now;
            }
            heard.wait_changed_at = now;
        }
        if work.calls_for_a_decision(&heard.work) {
            self.io.step_shortly();
        }
        if let (Some(series), Some(told)) = (&mut work.progress.series, heard.work.progress.series.take()) {
            series.fill_in(told.spans);
        }
        (heard.work, heard.at) = (work, now);
    }

    /// For a member whose reports are a checkup's for now.
    pub(super) fn note_alive(&mut self, worker: Incarnation) {
        if let Some(heard) = self.ranks.get(&worker).and_then(|rank| self.heard[rank.index()].as_mut()) {
            heard.at = self.io.now();
        }
    }

    pub fn members(&self) -> &[MemberRecord] {
        &self.members
    }

    /// A new leader holds this back for a while, until it has heard where the checkpoint's segments are.
    pub fn assignment(&self, worker: Incarnation) -> Option<Assignment> {
        let rank = *self.ranks.get(&worker)?;
        if !self.member_plans.has_all_sources()
            && self.io.now() < self.known_since + self.setup.failure_timeout
        {
            return None;
        }
        let member_since = self.members[rank.index()].since;
        let plan = Arc::new(self.member_plans.plan_for(rank, &self.members));
        Some(Assignment { setup: self.setup.clone(), plan, rank, member_since })
    }

    pub fn job_directive(
        &self,
        worker: Incarnation,
        permit_for: impl Fn(Transfer) -> Option<Permit>,
    ) -> Option<JobDirective> {
        let rank = *self.ranks.get(&worker).filter(|_| !self.dismissed.contains(&worker))?;
        let transfer = self.work(rank).map_or(0, |work| work.transfer);
        let permit = permit_for(self.transfer(rank, transfer));
        let stop = self.stop.as_ref().map(|it| Stop { id: it.id, is_leaving: it.leavers.contains(&rank) });
        let graph = self.progress(rank).map_or(&[][..], |progress| &progress.graph);
        let lost_graph_file = graph.iter().find(|file| self.has_lost(file)).map(SavedFile::path_hash);
        Some(JobDirective {
            job: self.setup.key,
            orders: Orders { permit, stop, lost_graph_file, ..self.orders },
            transfer,
        })
    }

    pub fn permit_request(&self, rank: Rank) -> Option<PermitRequest> {
        let work = self.work(rank).filter(|work| work.progress.wants_permit)?;
        Some((self.transfer(rank, work.transfer), work.permit))
    }

    /// A member that was given up early may well be alive, so it keeps its permit until its attempt is replaced.
    pub fn permit_requests(&self, membership: &Membership) -> impl Iterator<Item = PermitRequest> {
        let is_gone = |rank| {
            self.is_dismissed(rank)
                || (self.is_lost(rank, membership) && !membership.is_given_up(self.worker(rank).incarnation))
        };
        self.ranks().filter_map(move |rank| self.permit_request(rank).filter(|_| !is_gone(rank)))
    }

    pub fn rank_of(&self, worker: Incarnation) -> Option<Rank> {
        self.ranks.get(&worker).copied()
    }

    fn transfer(&self, rank: Rank, number: u32) -> Transfer {
        let worker = self.worker(rank).incarnation;
        Transfer::OfMember { worker, job: self.setup.key, attempt: self.plan.attempt, number }
    }

    pub(super) fn order(&mut self, complete: Option<CheckpointId>, is_graph_saved: bool) {
        self.orders = Orders { complete, is_graph_saved, rollbacks: self.shown.0 - 1, ..self.orders };
    }

    pub(super) fn order_checkpoints(
        &mut self,
        safe: Option<CheckpointId>,
        longest_interval: Option<Duration>,
        protection_time: Option<Duration>,
        graph_gives_way: bool,
    ) {
        self.orders = Orders { safe, longest_interval, protection_time, graph_gives_way, ..self.orders };
    }

    pub(super) fn note_levels(&mut self, local: Option<CheckpointId>, protected: Option<u64>) {
        (self.local, self.protected) = (local, protected);
    }

    pub(super) fn note_store_users(&mut self, workers: impl Iterator<Item = Incarnation>) {
        self.store_users = workers.filter_map(|worker| self.rank_of(worker)).collect();
    }

    pub(super) fn set_sources(&mut self, sources: Vec<Sources>) {
        self.member_plans.sources = sources;
    }

    pub(super) fn order_stop(&mut self, stop: Option<StopOrder>) {
        self.stop = stop;
    }

    /// This is called when the move that began the attempt has turned into a rollback.
    pub(super) fn count_as_rollback(&mut self) {
        self.shown = Attempt(self.shown.0 + 1);
    }

    pub(super) fn reject_part(&mut self, path: &str, why: String) {
        let writer =
            self.reports().find(|(_, work)| work.progress.staged.parts.iter().any(|part| part.path == path));
        self.rejected = writer.map(|(rank, _)| (rank, why));
        self.io.step_soon();
    }

    /// Has the members save their graph files again, if those are at these paths.
    pub(super) fn lose_files(&mut self, paths: Vec<String>) {
        let Some(first) = paths.first() else { return };
        tracing::warn!(
            "{first} and {} other saved files are gone from the store, as after a restore; the job saves anew",
            paths.len() - 1
        );
        let paths = FxHashSet::from_iter(paths);
        let is_among_them =
            |progress: &Progress| progress.graph.iter().any(|file| paths.contains(&file.path));
        let writers = self.reports().filter(|(_, work)| is_among_them(&work.progress));
        for rank in Vec::from_iter(writers.map(|(rank, _)| rank)) {
            *self.missed_calls.entry(rank).or_default() += 1;
        }
        self.lost_files.extend(paths);
    }

    pub(super) fn halt(&mut self) {
        (self.orders.halt, self.halting_since) = (true, None);
    }

    /// Orders a halt, and returns whether the members within reach have since reported how far they came.
    pub(super) fn await_halt(&mut self, membership: &Membership) -> bool {
        if !self.is_halted() && !self.has_come_to_rest() {
            self.halting_since = Some(self.io.now());
        }
        self.orders.halt = true;
        let Some(since) = self.halting_since else { return true };
        let due = since + longest_report_gap(self.members.len() as u32);
        let has_reported = |rank| self.work(rank).is_some_and(|work| work.halted) && self.io.has_reached(due);
        if self.ranks().all(|rank| self.is_lost(rank, membership) || has_reported(rank))
            || self.io.has_reached(due + beat_interval(self.setup.failure_timeout))
        {
            self.halt();
        }
        self.halting_since.is_none()
    }

    pub(super) fn dismiss_leavers(&mut self, membership: &Membership) {
        self.dismissed = self.leavers(membership).map(|rank| self.worker(rank).incarnation).collect();
    }
}

/// Questions that the job's other parts ask.
impl LiveAttempt {
    pub(super) fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Returns the checkpoint that the attempt resumes from, until the members have all read it.
    pub(super) fn checkpoint_being_restored(&self) -> Option<CheckpointName> {
        self.plan.resumed_name().filter(|_| self.furthest().is_none() && !self.is_halted())
    }

    /// Returns the superstep of the newest checkpoint that the loss of some machines would not take.
    pub(super) fn protected_superstep(&self) -> Option<u64> {
        self.protected
    }

    /// Returns the superstep of the newest checkpoint that the workers have all of.
    pub(super) fn local_superstep(&self) -> Option<u64> {
        self.local.map(|id| id.superstep)
    }

    /// Whether all members have carried out the present order to stop, and the workers have that checkpoint.
    pub(super) fn has_stopped(&self) -> bool {
        self.stop.as_ref().is_some_and(|order| self.stopped_at(order.id).is_some())
    }

    /// The members whose saved files keep being missing while another's are not, as when they see an old copy of the store.
    pub(super) fn savers_elsewhere(&self) -> impl Iterator<Item = Rank> {
        /// A restore takes everybody's files, and one or two roll calls may miss those of a single member.
        const EXCUSED_CALLS: u32 = 2;
        let missed = self.missed_calls.values().copied().min();
        let fewest = missed.filter(|_| self.missed_calls.len() >= self.members().len()).unwrap_or(0);
        self.missed_calls
            .iter()
            .filter(move |(_, calls)| **calls > fewest + EXCUSED_CALLS)
            .map(|(rank, _)| *rank)
    }

    /// The number by which users know this attempt.
    pub(super) fn shown(&self) -> Attempt {
        self.shown
    }

    /// Why the members are ordered to stop, if they are.
    pub(super) fn stop_reason(&self) -> Option<&String> {
        self.stop.as_ref().map(|order| &order.reason)
    }

    pub(super) fn has_lost(&self, file: &SavedFile) -> bool {
        self.lost_files.contains(&file.path)
    }

    pub(super) fn is_halted(&self) -> bool {
        self.orders.halt
    }

    /// Whether this leader or an earlier one, which may not have been able to log that, has shown the job as paused.
    pub(super) fn has_come_to_rest(&self) -> bool {
        self.halting_since.is_none() && (self.is_halted() || self.reports().any(|(_, work)| work.halted))
    }

    pub(super) fn is_dismissed(&self, rank: Rank) -> bool {
        self.dismissed.contains(&self.worker(rank).incarnation)
    }

    /// Returns the time at which so many failure timeouts will have passed.
    pub(super) fn after_timeouts(&self, count: u32) -> Tick {
        self.io.now() + self.setup.failure_timeout * count
    }

    pub(super) fn store_users(&self) -> &[Rank] {
        &self.store_users
    }

    pub(super) fn known_since(&self) -> Tick {
        self.known_since
    }

    pub(super) fn ranks(&self) -> impl Iterator<Item = Rank> + use<> {
        (0..self.members.len() as u32).map(Rank)
    }

    pub(super) fn name(&self, rank: Rank) -> &str {
        &self.worker(rank).name
    }

    pub(super) fn worker(&self, rank: Rank) -> &WorkerInfo {
        &self.members[rank.index()].worker
    }

    pub(super) fn workers(&self) -> impl Iterator<Item = &WorkerInfo> + Clone {
        self.members.iter().map(|it| &it.worker)
    }

    pub(super) fn is_lost(&self, rank: Rank, membership: &Membership) -> bool {
        membership.liveness(self.worker(rank)) == Liveness::Lost
    }

    /// The members that have been given notice, ascending.
    pub(super) fn leavers(&self, membership: &Membership) -> impl Iterator<Item = Rank> {
        self.ranks().filter(|&rank| membership.liveness(self.worker(rank)) == Liveness::Leaving)
    }

    pub(super) fn work(&self, rank: Rank) -> Option<&Work> {
        self.heard[rank.index()].as_ref().map(|heard| &heard.work)
    }

    pub(super) fn progress(&self, rank: Rank) -> Option<&Progress> {
        self.work(rank).map(|work| &work.progress)
    }

    /// How long this attempt's supersteps have taken on average, as the member that is furthest ahead has timed them.
    pub(super) fn mean_superstep(&self) -> Option<Duration> {
        let timing = &self.furthest()?.own.timing;
        timing.superstep_micros.checked_div(timing.supersteps).map(Duration::from_micros)
    }

    /// Returns where this attempt's time has gone.
    pub(super) fn phases(&self) -> Phases {
        Phases::default().with_attempt(self.progresses().map(|it| &it.own.timing))
    }

    pub(super) fn routes(&self) -> &Routes {
        &self.member_plans.routes
    }

    /// The number of each rank's machine. The numbers begin at 0 and have no gaps.
    pub(super) fn machines(&self) -> &[u32] {
        &self.member_plans.machines
    }

    pub(super) fn machine_count(&self) -> usize {
        self.machines().iter().max().map_or(0, |&last| last as usize + 1)
    }

    pub(super) fn heard_at(&self, rank: Rank) -> Option<Tick> {
        self.heard[rank.index()].as_ref().map(|heard| heard.at)
    }

    /// When both a member's worker and its executor were last known to run. An executor that cannot judge its peers may
    /// be starting, or turning into a user's binary, so then its worker's word is enough.
    pub(super) fn alive_at(&self, rank: Rank) -> Option<Tick> {
        let Heard { work, at, .. } = self.heard[rank.index()].as_ref()?;
        let silence = work.progress.silent_peers.as_ref().map_or(Duration::ZERO, |_| work.executor_silence);
        Some(at.before(silence))
    }

    /// What a member was blocked on, and when that was news.
    pub(super) fn wait(&self, rank: Rank) -> Option<(&Wait, Tick)> {
        let heard = self.heard[rank.index()].as_ref()?;
        Some((heard.work.progress.wait.as_ref()?, heard.wait_changed_at))
    }

    /// For how long the reports of a member's waits show that it has run without a pause.
    pub(super) fn steady_for(&self, rank: Rank) -> Duration {
        let heard = self.heard[rank.index()].as_ref();
        heard.map_or(Duration::ZERO, |heard| heard.wait_changed_at - heard.steady_since)
    }

    pub(super) fn stalled_for(&self, rank: Rank) -> Duration {
        self.heard[rank.index()].as_ref().map_or(Duration::ZERO, |heard| heard.stalled_for)
    }

    pub(super) fn reports(&self) -> impl Iterator<Item = (Rank, &Work)> {
        self.ranks().filter_map(|rank| Some((rank, self.work(rank)?)))
    }

    pub(super) fn progresses(&self) -> impl Iterator<Item = &Progress> {
        self.reports().map(|(_, work)| &work.progress)
    }

    pub(super) fn failures(&self) -> impl Iterator<Item = (Rank, &FailureReason)> {
        self.reports().filter_map(|(rank, work)| Some((rank, work.progress.failure.as_ref()?)))
    }

    /// Whether the files of others have kept a member from its scratch space.
    pub(super) fn was_crowded_out(&self) -> bool {
        self.failures().any(|(_, it)| matches!(it, FailureReason::CrowdedOut(_)))
    }

    pub(super) fn ran_out_of_memory(&self) -> bool {
        self.memory_refusals().next().is_some()
    }

    /// Whether a member ran out of memory while loading by what happened to be resident, and not by its own footprint.
    pub(super) fn found_no_room_to_load(&self) -> bool {
        self.memory_refusals().any(|(it, need)| it.phase < Phase::Running && it.own.footprint != Some(need))
    }

    /// Returns the superstep in which a member ran out of memory, if it had got beyond loading.
    pub(super) fn outgrew_memory_in(&self) -> Option<u64> {
        self.memory_refusals().find(|(it, _)| it.phase >= Phase::Running).map(|(it, _)| it.superstep)
    }

    /// Whether a member needed more than so many `bytes` in a superstep, whatever its partitions.
    pub(super) fn outgrew_any_worker_of(&self, bytes: u64) -> bool {
        self.memory_refusals().any(|(it, need)| it.phase >= Phase::Running && need.fixed_bytes > bytes)
    }

    fn memory_refusals(&self) -> impl Iterator<Item = (&Progress, Footprint)> {
        self.progresses().filter_map(|it| match it.failure {
            Some(FailureReason::OutOfMemory(need)) => Some((it, need)),
            _ => None,
        })
    }

    /// Whether another leader began this attempt, and some member has yet to report to us.
    pub(super) fn is_being_taken_over(&self) -> bool {
        self.is_inherited && self.heard.iter().any(Option::is_none)
    }

    pub(super) fn is_inherited(&self) -> bool {
        self.is_inherited
    }

    /// All members judge alike, in every attempt, so one's word is enough.
    pub(super) fn uses_prepared_partitions(&self) -> bool {
        self.reports().any(|(_, work)| work.progress.uses_prepared_partitions)
    }

    /// Returns the members that could not get the checkpoint from the workers, or that call it damaged although no copy in
    /// the store can be to blame.
    pub(super) fn failed_readers(&self) -> impl Iterator<Item = Rank> {
        let has_failed = |failure: &FailureReason| match failure {
            FailureReason::SegmentUnreadable(_) => true,
            FailureReason::CheckpointDamaged(_) => {
                self.plan.resume_from.is_some() && self.plan.restore.is_none()
            }
            _ => false,
        };
        self.failures().filter(move |(_, failure)| has_failed(failure)).map(|(rank, _)| rank)
    }

    /// Returns each member that calls the checkpoint damaged, with the stored segment and its path if that has failed a checksum.
    /// Other damage, such as a state that does not fit the graph, has passed the checksums, and so is no misread.
    pub(super) fn complaints_of_damage(
        &self,
    ) -> impl Iterator<Item = (Rank, Option<(SegmentName, &String)>)> {
        self.failures().filter_map(|(rank, failure)| {
            let writer = match *failure {
                FailureReason::CheckpointDamaged(_) => return Some((rank, None)),
                FailureReason::StoredSegmentCorrupt { rank: writer, .. } => writer,
                _ => return None,
            };
            // A stored checkpoint has its files in the order of their ranks.
            let file = self.plan.restore.as_ref().and_then(|it| it.files.get(writer.index()));
            Some((
                rank,
                file.zip(self.plan.resumed_name()).map(|(file, name)| (name.segment(writer), &file.path)),
            ))
        })
    }

    /// Returns one of those segments that has no second opinion yet.
    pub(super) fn unverified_segment(&self) -> Option<(SegmentName, &String)> {
        self.complaints_of_damage()
            .filter_map(|(_, file)| file)
            .find(|(_, path)| !self.second_opinions.contains_key(*path))
    }

    /// Returns the member that keeps a copy of each of this one's partitions, in their order.
    pub(super) fn holders(&self, owner: Rank) -> Vec<Rank> {
        self.routes().holders(owner, self.partition_counts()[owner.index()] as usize, |_| true)
    }

    /// A member counts as loading until it has reported.
    pub(super) fn phase(&self, rank: Rank) -> Phase {
        self.progress(rank).map_or(Phase::Loading, |progress| progress.phase)
    }

    /// The phase that every member has reached.
    pub(super) fn common_phase(&self) -> Phase {
        self.ranks().map(|rank| self.phase(rank)).min().unwrap_or_default()
    }

    pub(super) fn furthest_phase(&self) -> Phase {
        self.furthest().map_or(Phase::Loading, |progress| progress.phase)
    }

    /// The progress of the member that is furthest ahead, once any has begun to compute.
    pub(super) fn furthest(&self) -> Option<&Progress> {
        self.progresses().filter(|it| it.phase >= Phase::Running).max_by_key(|it| (it.phase, it.superstep))
    }

    /// Whether every member is between its first superstep and its last.
    pub(super) fn all_compute(&self) -> bool {
        self.ranks().all(|rank| self.phase(rank) == Phase::Running)
    }

    /// This is known if the program has a last superstep.
    pub(super) fn supersteps_left(&self) -> Option<u64> {
        self.furthest().and_then(|it| Some(it.last_superstep?.saturating_sub(it.superstep)))
    }

    /// Returns how many partitions each rank owns.
    pub(super) fn partition_counts(&self) -> Vec<u32> {
        partition_counts(self.members.len(), &self.plan.owners)
    }

    /// The superstep at whose start every member now waits, under the order with this id.
    pub(super) fn stopped_at(&self, id: u64) -> Option<u64> {
        let stop_of = |rank| self.progress(rank)?.stopped.filter(|stopped| stopped.id == id);
        let first = stop_of(Rank(0))?;
        let checkpoint = CheckpointId { attempt: self.plan.attempt, superstep: first.superstep };
        let is_kept = self.local == Some(checkpoint);
        (is_kept && self.ranks().all(|rank| stop_of(rank) == Some(first))).then_some(first.superstep)
    }

    /// A member that has finished, by its own account with more or fewer messages read than sent.
    pub(super) fn unreconciled(&self) -> Option<(Rank, &Progress)> {
        self.reports().map(|(rank, work)| (rank, &work.progress)).find(|(_, progress)| {
            progress.phase == Phase::Finished
                && progress.totals.messages_sent != progress.totals.messages_received
        })
    }

    pub(super) fn rejected(&self) -> Option<&(Rank, String)> {
        self.rejected.as_ref()
    }

    /// Why the parts are not the whole answer by their writers' own account, once all have finished.
    pub(super) fn shortfall(&self) -> Option<String> {
        if self.common_phase() < Phase::Finished || self.setup.spec.checkup.is_some() {
            return None;
        }
        let mut partitions =
            Vec::from_iter(self.progresses().flat_map(|it| &it.staged.partitions).map(|it| it.0));
        partitions.sort_unstable();
        if !partitions.into_iter().eq(0..self.setup.partitions) {
            return Some(format!(
                "the parts do not hold each of the {} partitions once",
                self.setup.partitions
            ));
        }
        let rows: u64 = self.progresses().map(|it| it.staged.rows).sum();
        let vertices = self.progresses().map(|it| it.totals.vertices).find(|vertices| *vertices != rows)?;
        Some(format!("the parts have {rows} rows for {vertices} vertices"))
    }

    /// All parts of the output, if every member has written its own, they add up, and no message went astray.
    pub(super) fn finished_parts(&self) -> Option<Vec<Part>> {
        let is_finished = self.common_phase() == Phase::Finished && self.unreconciled().is_none();
        let is_whole = is_finished && self.rejected.is_none() && self.shortfall().is_none();
        is_whole.then(|| self.progresses().flat_map(|it| it.staged.parts.iter().cloned()).collect())
    }
}
