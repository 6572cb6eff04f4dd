//! The worker sets that a job could have in its next attempt.

use std::cmp::Reverse;

use lockstep_protocol::{CodeKind, Footprint, Rank, WorkerInfo};

use super::exclusions::Exclusions;
use super::partitions;
use super::worker_set::{self, Shortage, WorkerSet};
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::ledger::{Assignment, JobRecord, MemberRecord, Start};

pub(in crate::job) enum PlacementOutcome {
    Ready(Assignment),
    /// As `Ready`, but the attempt is to have the footprint and the exchange with which the members last computed.
    FallBack(Assignment),
    /// As `FallBack`, but the attempt is to start from superstep 0.
    Afresh(Assignment),
    /// The job must pause. The text says what it needs.
    Pause(String),
    Impossible(String),
}

/// Takes the workers that keep the job's graph, if they are enough. Among equals, it otherwise spares those that keep another.
pub(in crate::job) fn first_assignment(start: &Start, record: &JobRecord, context: &Context) -> Assignment {
    let (wanted, mut free) = (start.prepared.and(record.spec.graph_to_keep()), context.free.clone());
    let kept_by = |worker: &WorkerInfo| context.membership.kept_graph(worker);
    let is_holder = |it: &&WorkerInfo| it.build == start.build && wanted.is_some() && kept_by(it) == wanted;
    if free.iter().copied().filter(is_holder).count() >= start.workers as usize {
        free.retain(is_holder);
    }
    free.sort_by_key(|worker| kept_by(worker).is_some());
    let Ok(worker_set) = worker_set::assemble((start, false), (None, &|_| u32::MAX), &[], free, |_| true)
    else {
        unreachable!("admission has counted the workers, and nothing is known of the job's memory")
    };
    worker_set::assignment(start, &worker_set, |worker| MemberRecord::new(worker, record.next_attempt()))
}

/// All that bears on who could be in the attempt after this one.
pub(in crate::job) struct Placer<'a> {
    pub record: &'a JobRecord,
    pub attempt: &'a LiveAttempt,
    pub exclusions: &'a Exclusions,
    pub footprint: Option<Footprint>,
    pub context: &'a Context<'a>,
}

impl<'a> Placer<'a> {
    /// Whether a next attempt could begin now without the members at `ranks`.
    pub fn can_spare(&self, ranks: &[Rank]) -> bool {
        self.worker_set_without(ranks).is_some()
    }

    /// Returns the assignment of a move without those members.
    pub fn assignment_without(&self, ranks: &[Rank]) -> Option<Assignment> {
        Some(self.assignment(&self.worker_set_without(ranks)?))
    }

    /// Gives up to `wanted` of the free workers that could be added to the members.
    pub fn newcomers(&self, wanted: usize, is_eligible: &dyn Fn(&WorkerInfo) -> bool) -> Vec<WorkerInfo> {
        let build = self.record.started().build;
        let fits =
            |worker: &&WorkerInfo| worker.build == build && self.room_of(worker) > 0 && is_eligible(worker);
        let mut spares = Vec::from_iter(self.context.free.iter().copied().filter(fits));
        spares.sort_by_key(|spare| Reverse(spare.memory_bytes));
        worker_set::take_newcomers(&mut spares.into(), wanted).into_iter().cloned().collect()
    }

    /// Counts up to `wanted` of those that are not excluded.
    pub fn spares(&self, wanted: usize) -> usize {
        self.newcomers(wanted, &|it| !self.exclusions.is_excluded(it)).len()
    }

    /// Returns the most partitions that a move may leave a worker with. A move is optional, so it leaves some slack.
    pub fn room_of(&self, worker: &WorkerInfo) -> u32 {
        let memory_bytes = partitions::usable_bytes(worker) - worker.memory_bytes / 10;
        partitions::capacity_within(self.footprint, memory_bytes, self.scratch_bytes_of(worker) / 10 * 9)
    }

    /// Returns the scratch space that the job can count on at a worker just now.
    pub(super) fn scratch_bytes_of(&self, worker: &WorkerInfo) -> u64 {
        self.context.membership.scratch_room_bytes(worker, self.record.started().workers)
    }

    pub(super) fn assignment(&self, worker_set: &WorkerSet) -> Assignment {
        worker_set::assignment(self.record.started(), worker_set, |worker| self.next_member(worker))
    }

    fn worker_set_without(&self, ranks: &[Rank]) -> Option<WorkerSet<'a>> {
        let is_unwanted = |worker: &WorkerInfo| {
            self.attempt.rank_of(worker.incarnation).is_some_and(|it| ranks.contains(&it))
        };
        self.worker_set(|worker| !is_unwanted(worker) && self.exclusions.on(worker).is_none()).ok()
    }

    /// Whether a next attempt could begin now without these workers, be they members or spares.
    pub fn can_do_without(&self, is_unwanted: impl Fn(&WorkerInfo) -> bool) -> bool {
        self.worker_set(|worker| !is_unwanted(worker) && self.exclusions.on(worker).is_none()).is_ok()
    }

    /// Returns the assignment of such an attempt.
    pub fn assignment_without_any(&self, is_unwanted: impl Fn(&WorkerInfo) -> bool) -> Option<Assignment> {
        let worker_set =
            self.worker_set(|worker| !is_unwanted(worker) && self.exclusions.on(worker).is_none());
        Some(self.assignment(&worker_set.ok()?))
    }

    /// Returns the assignment of a next attempt in which nothing changes.
    pub fn present_assignment(&self) -> Assignment {
        let members = self.attempt.workers().map(|worker| self.next_member(worker)).collect();
        Assignment { members, owners: self.attempt.plan().owners.clone() }
    }

    /// Whether a next attempt could begin now if no worker were excluded.
    pub fn fits_with_the_excluded(&self) -> bool {
        self.worker_set(|_| true).is_ok()
    }

    /// Whether the job has all the workers that it asked for at hand, counting those that it has excluded for a full disk.
    pub fn could_be_whole(&self) -> bool {
        let may_do = |it: &WorkerInfo| {
            !self.exclusions.is_excluded(it)
                || self.exclusions.crowding_of(it).is_some_and(|it| it.is_certain)
        };
        self.attempt.members().len() + self.newcomers(usize::MAX, &may_do).len()
            >= self.record.started().workers as usize
            || self.context.config.ephemeral.is_some()
    }

    /// Whether the job could only start again on this leader's build, because all workers of its own have been replaced. A Rust
    /// program runs only on the source that it was built from.
    pub fn is_outdated(&self) -> bool {
        let (start, build) = (self.record.started(), self.context.config.build);
        let count =
            |build| self.context.membership.joined_for(self.record).filter(|it| it.build == build).count();
        let is_executable = self.record.spec.program.code.is_some_and(|it| it.kind == CodeKind::Executable);
        count(start.build) == 0
            && count(build) >= start.min_workers as usize
            && (!is_executable || build.source == start.build.source)
    }

    /// A job that has not said how many workers it wants may have all of the cluster's.
    pub(super) fn may_grow(&self) -> bool {
        self.record.spec.workers.is_none()
    }

    pub(super) fn worker_set(
        &self,
        is_eligible: impl Fn(&WorkerInfo) -> bool,
    ) -> Result<WorkerSet<'a>, Shortage> {
        let (start, old_ranks) =
            (self.record.started(), worker_set::old_ranks(self.record, self.attempt, self.context));
        let capacity = |worker: &WorkerInfo| {
            partitions::capacity_within(
                self.footprint,
                partitions::usable_bytes(worker),
                self.scratch_bytes_of(worker),
            )
        };
        worker_set::assemble(
            (start, self.may_grow()),
            (self.footprint, &capacity),
            &old_ranks,
            self.context.free.clone(),
            is_eligible,
        )
    }

    /// Returns a worker's record for the next attempt.
    pub fn next_member(&self, worker: &WorkerInfo) -> MemberRecord {
        let (attempt, next) = (self.attempt, self.record.next_attempt());
        let Some(rank) = attempt.rank_of(worker.incarnation) else {
            return MemberRecord::new(worker, next);
        };
        let member = attempt.members()[rank.index()].clone();
        let read = attempt.progress(rank).map_or(0, |progress| progress.own.input_bytes_read);
        MemberRecord { input_bytes_before: read.max(member.input_bytes_before), ..member }
    }
}
