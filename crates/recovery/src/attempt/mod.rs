//! The course of one attempt: which task follows which.
//!
//! ```text
//! link ─▶ adopt ─▶ exchange ─▶ (read ─▶ exchange) ─▶ (build) ─▶ plan ─▶ restore ─▶ superstep ─▶ write
//!           ▲         │                                                             ▲     │
//!           └─ transfer                                                             └ checkpoint ─▶ (hand over) ─▶ stop
//! ```
//!
//! Invariant: whether a collective task comes next depends only on what all members know alike, which is the
//! plan, the inventories and the outcome of a barrier. Orders reach members at different times, so they decide
//! only a member's votes and what it does alone.

mod acquire;
mod checkpoints;
mod moves;
mod stage;
mod uploads;

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    AttemptPlan, FailureReason, JobSetup, Orders, PartitionId, Phase, Position, Rank, SavedFile,
};
use stage::Stage;

use crate::inventory::Inventory;
use crate::kept::Kept;
use crate::task::{Data, Event, Next, Task};
use crate::transfers::Item;

pub struct Course<D: Data> {
    job: Arc<JobSetup>,
    pub plan: Arc<AttemptPlan>,
    rank: Rank,
    /// This member's partitions, ascending.
    pub own: Vec<PartitionId>,
    /// The member that is handed each of those if this one leaves, unless this is the only member.
    holders: Vec<Rank>,
    stage: Stage,
    transfers: u32,
    /// Whether the members have made all the transfers.
    has_arranged: bool,
    /// See [`Task::Plan`].
    only_writes: bool,
    /// When the computing thread was given its present task.
    task_began: Duration,
    /// This is `None` until the computation is restored.
    position: Option<Position>,
    /// The superstep that follows the replayed ones, if there were any.
    replayed_until: Option<u64>,
    has_dropped_spools: bool,
    /// The id of the last order to stop that the members have carried out.
    last_stop: Option<u64>,
    /// When the uploader was given its latest file of the graph.
    graph_file_began: Duration,
    /// When the members last wrote segments, or else when the supersteps began.
    checkpoint_at: Duration,
    data: PhantomData<D>,
}

impl<D: Data> Course<D> {
    pub fn new(job: Arc<JobSetup>, plan: Arc<AttemptPlan>, rank: Rank) -> Self {
        let owned = (0..).map(PartitionId).zip(&*plan.owners).filter(|&(_, &owner)| owner == rank);
        Course {
            own: owned.map(|(id, _)| id).collect(),
            holders: Vec::new(),
            job,
            plan,
            rank,
            stage: Stage::Link,
            transfers: 0,
            has_arranged: false,
            only_writes: false,
            task_began: Duration::ZERO,
            position: None,
            replayed_until: None,
            has_dropped_spools: false,
            last_stop: None,
            graph_file_began: Duration::ZERO,
            checkpoint_at: Duration::ZERO,
            data: PhantomData,
        }
    }

    pub fn poll_task(&mut self, now: Duration, orders: &Orders, kept: &mut Kept<D>) -> Next<Task<D>> {
        self.task_began = now;
        if self.has_no_use_for_spools(orders, kept) {
            return Next::Run(Task::DropSpools);
        }
        Next::Run(match &self.stage {
            Stage::Link => {
                kept.partitions.time_saving(now, false);
                kept.partitions.release_lost();
                Task::Link
            }
            Stage::Adopt => {
                Task::Adopt(kept.replicas.copies.extract_if(.., |&item, _| self.is_own(item)).collect())
            }
            Stage::Exchange => {
                let missing = kept.partitions.missing(&self.own);
                let missing_but_saved = missing.iter().filter(|&&id| self.is_saved(id)).count();
                let resumes_at_end = self.resumed_from().is_some_and(|id| Some(id) == kept.final_checkpoint);
                Task::Exchange(Inventory { missing, missing_but_saved, resumes_at_end, ..kept.inventory() })
            }
            Stage::Transfer(sends) => Task::Transfer(kept.outgoing(sends)),
            Stage::ReadGraph => {
                let missing = kept.partitions.missing(&self.own);
                Task::ReadGraph { files: files_with(self.plan.graph.iter().rev(), &missing), missing }
            }
            Stage::ReadPrepared => Task::ReadPrepared { missing: kept.partitions.missing(&self.own) },
            Stage::Build(rebuild) => Task::Build(rebuild.inventories.clone()),
            Stage::Plan => Task::Plan { partitions: kept.partitions.all(), only_writes: self.only_writes },
            Stage::Restore | Stage::Restoring => {
                self.stage = Stage::Restoring;
                Task::Restore
            }
            // Each member decides this alone, since the next barrier waits for it.
            Stage::Superstep if orders.hold => return Next::Wait(None),
            Stage::Superstep => Task::Superstep,
            &Stage::AwaitMove { deadline }
                if orders.stop.map(|it| it.id) == self.last_stop && now < deadline =>
            {
                return Next::Wait(Some(deadline));
            }
            // Each member decides this alone, since the next barrier waits for those that are still stopped.
            Stage::AwaitMove { .. } => {
                let progress = kept.announce();
                (self.stage, progress.stopped, progress.spent_stop) =
                    (Stage::Superstep, None, self.last_stop);
                Task::Superstep
            }
            Stage::HandOver(sends) => Task::Copy(kept.outgoing(sends)),
            Stage::Checkpoint => Task::Checkpoint(self.segment()),
            Stage::ConcludeCheckpoint(outcome) => Task::Conclude(outcome.clone()),
            &Stage::AwaitLastCheckpoint { id, deadline }
                if orders.complete.max(orders.safe) != Some(id) && now < deadline =>
            {
                return Next::Wait(Some(deadline));
            }
            Stage::AwaitLastCheckpoint { .. } | Stage::Write => {
                self.stage = Stage::Write;
                kept.announce().phase = Phase::Writing;
                Task::Write
            }
            Stage::Finished => return Next::Over,
        })
    }

    /// Once the store has a checkpoint and the whole graph, spools are only of use
    /// against damage to it, unless the store is slower than a rebuild.
    fn has_no_use_for_spools(&self, orders: &Orders, kept: &Kept<D>) -> bool {
        matches!(self.stage, Stage::Superstep | Stage::Write)
            && self.position.is_some()
            && orders.complete.is_some()
            && orders.is_graph_saved
            && !self.has_dropped_spools
            && !kept.partitions.costs.favours_rebuilding(1.0 / f64::from(self.plan.members))
    }

    /// In these stages the task that runs has all that it needs, and no later one counts on a copy.
    pub fn may_shed(&self) -> bool {
        matches!(self.stage, Stage::Restoring | Stage::Superstep | Stage::Checkpoint)
    }

    /// Whether no task of this attempt will read the spools again.
    pub fn is_past_spools(&self) -> bool {
        self.position.is_some() || self.may_shed()
    }

    /// Takes an event of this attempt, after the member has taken in what outlives the attempt.
    pub fn handle(&mut self, now: Duration, event: Event<D>, orders: &Orders, kept: &mut Kept<D>) {
        match event {
            Event::Linked { uses_prepared, holders, capacity } => {
                kept.partitions.make_room(&self.own, capacity);
                kept.progress.uses_prepared_partitions = uses_prepared;
                (self.holders, self.stage) = (holders, Stage::Adopt);
            }
            Event::Adopted { partitions, .. } => {
                let is_durable =
                    |id: &PartitionId| kept.progress.uses_prepared_partitions || self.is_saved(*id);
                let saved = Vec::from_iter(partitions.iter().map(|&(id, _)| id).filter(is_durable));
                kept.partitions.mark_saved(&saved, self.plan.attempt);
                if let Stage::Adopt = self.stage {
                    self.stage = Stage::Exchange;
                }
            }
            Event::GraphRead { .. } => self.stage = Stage::Exchange,
            Event::Inventories(all) => self.stage = self.take_stock(all, kept),
            Event::Received { copies, damaged } => {
                kept.replicas.release(|item, _| damaged.contains(&item));
                kept.replicas.keep(copies);
                self.stage = match self.stage {
                    Stage::HandOver(_) => self.await_move(now, kept),
                    _ => Stage::Adopt,
                };
            }
            Event::Concluded(outcome) => self.stage = self.follow_checkpoint(now, outcome, orders, kept),
            Event::Built { rebuilding, shuffling } => {
                let costs = &mut kept.partitions.costs;
                (costs.rebuilding, costs.shuffling) = (rebuilding, costs.shuffling.max(shuffling));
                if let Stage::Build(rebuild) = &self.stage {
                    kept.partitions.mark_saved(&rebuild.saved, self.plan.attempt);
                }
                self.stage = Stage::Plan;
            }
            Event::Planned => {
                kept.progress.loaded_fraction = 1.0;
                self.stage = if self.job.spec.prepare.is_some() { Stage::Write } else { Stage::Restore };
            }
            Event::Restored(position) => {
                let first = self.resumed_from().map_or(0, |id| id.superstep);
                let has_replayed = position.superstep > first;
                kept.final_checkpoint = self.resumed_from().filter(|_| position.finished && !has_replayed);
                self.checkpoint_at = now;
                self.reach(position, kept);
                kept.first_load.get_or_insert(now);
                kept.schedule.begin_attempt(
                    now,
                    orders.rollbacks,
                    self.plan.resume_from.is_some(),
                    self.mean_vertices(),
                );
                if has_replayed {
                    kept.schedule.fall_due();
                    self.replayed_until = Some(position.superstep);
                }
                kept.announce().replayed_supersteps = position.shown_superstep().saturating_sub(first);
                self.stage = match position.finished {
                    false => Stage::Superstep,
                    true if has_replayed => Stage::Checkpoint,
                    // A computation that is restored at its end has its last checkpoint already.
                    true => Stage::Write,
                };
            }
            Event::Stepped { position, is_unanimous } => {
                self.reach(position, kept);
                self.stage = match position.finished {
                    false if is_unanimous => Stage::Checkpoint,
                    false => Stage::Superstep,
                    // The finished computation is saved too, for a loss while writing or an output that is blocked.
                    true if self.job.spec.saves_anything() => {
                        kept.announce();
                        Stage::Checkpoint
                    }
                    true => Stage::Write,
                };
            }
            Event::CheckpointWritten => {
                kept.final_checkpoint = self.position().finished.then(|| self.segment().checkpoint.id());
                self.stage = Stage::ConcludeCheckpoint(self.review_checkpoint(now, orders))
            }
            Event::SpoolsDropped => self.has_dropped_spools = true,
            Event::Staged(staged) => {
                let progress = kept.announce();
                (progress.phase, progress.staged) = (Phase::Finished, staged);
                self.stage = Stage::Finished;
            }
            Event::GaveUp(failure) => self.give_up(failure, kept),
            Event::Surveyed(_)
            | Event::GraphForgotten
            | Event::PartitionBuilt(..)
            | Event::InputTimed(_)
            | Event::GraphSaved(_) => {}
        }
    }

    fn give_up(&self, failure: FailureReason, kept: &mut Kept<D>) {
        let failure = match &self.stage {
            Stage::Build(rebuild) => rebuild.review(failure, kept),
            _ => failure,
        };
        kept.announce().failure = Some(failure);
    }

    fn position(&self) -> Position {
        self.position.expect("only a running computation takes checkpoints")
    }

    fn mean_vertices(&self) -> u64 {
        self.position().totals.vertices / u64::from(self.plan.members)
    }

    fn reach(&mut self, position: Position, kept: &mut Kept<D>) {
        self.position = Some(position);
        let progress = &mut kept.progress;
        (progress.superstep, progress.totals) = (position.shown_superstep(), position.totals);
        progress.phase = if position.finished { Phase::Halted } else { Phase::Running };
        if position.finished {
            progress.last_superstep = Some(progress.superstep);
        }
    }

    /// Every member needs the survey.
    fn is_own(&self, item: Item) -> bool {
        match item {
            Item::Survey => true,
            Item::Graph(id) => self.own.binary_search(&id).is_ok(),
        }
    }
}

/// Returns those of `files` that hold any of `partitions`, which ascend.
fn files_with<'a>(
    files: impl IntoIterator<Item = &'a SavedFile>,
    partitions: &[PartitionId],
) -> Vec<SavedFile> {
    let holds_any = |file: &&SavedFile| file.partitions.iter().any(|id| partitions.binary_search(id).is_ok());
    files.into_iter().filter(holds_any).cloned().collect()
}
