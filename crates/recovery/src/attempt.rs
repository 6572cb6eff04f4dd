//! The course of one attempt: which task follows which.
//!
//! ```text
//! link ─▶ read ─▶ exchange ─▶ (build) ─▶ plan ─▶ restore ─▶ superstep ⇄ (snapshot) ─▶ last checkpoint ─▶ write
//! ```
//!
//! Invariant: whether a collective task comes next depends only on what all members know alike, which is the
//! plan, the inventories and the outcome of a barrier. Orders reach members at different times, so they decide
//! only a member's votes and what it does alone.

use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    AttemptPlan, CheckpointId, CheckpointPart, JobSetup, Orders, PartitionId, Phase, Position, Rank,
    SavedFile,
};

use crate::inventory::{self, Inventory};
use crate::member::Kept;
use crate::task::{Data, Event, Next, Restore, Task, Upload};

/// How long writing waits for the last checkpoint, however little is at stake.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

pub struct Course<D: Data> {
    job: Arc<JobSetup>,
    pub plan: Arc<AttemptPlan>,
    rank: Rank,
    /// This member's partitions, ascending.
    own: Vec<PartitionId>,
    stage: Stage,
    /// When the computing thread was given its present task.
    task_began: Duration,
    /// This is `None` until the computation is restored.
    position: Option<Position>,
    has_dropped_spools: bool,
    /// When the last two snapshots were taken, the earlier one first, or else when the supersteps began.
    snapshot_times: [Duration; 2],
    /// The newest snapshot, until its upload begins.
    queued: Option<(Taken, D::Snapshot)>,
    uploading: Option<Taken>,
}

/// What the computing thread does next, or is doing.
enum Stage {
    Link,
    ReadGraph,
    ReadPrepared,
    Exchange,
    Build(Arc<[Inventory]>),
    Plan,
    Restore,
    Superstep,
    Snapshot,
    AwaitLastCheckpoint { id: CheckpointId, deadline: Duration },
    Write,
    Finished,
}

#[derive(Clone, Copy)]
struct Taken {
    id: CheckpointId,
    /// The time that taking the snapshot kept the computation waiting.
    cost: Duration,
}

impl<D: Data> Course<D> {
    pub fn new(job: Arc<JobSetup>, plan: Arc<AttemptPlan>, rank: Rank) -> Self {
        let owned = (0..).map(PartitionId).zip(&*plan.owners).filter(|&(_, &owner)| owner == rank);
        Course {
            own: owned.map(|(id, _)| id).collect(),
            job,
            plan,
            rank,
            stage: Stage::Link,
            task_began: Duration::ZERO,
            position: None,
            has_dropped_spools: false,
            snapshot_times: [Duration::ZERO; 2],
            queued: None,
            uploading: None,
        }
    }

    pub fn poll_task(&mut self, now: Duration, orders: &Orders, kept: &mut Kept<D>) -> Next<Task<D>> {
        self.task_began = now;
        // A checkpoint is complete only once the whole graph is saved. From then on, spools are only of use against damage to it.
        if self.position.is_some() && orders.complete.is_some() && !self.has_dropped_spools {
            return Next::Run(Task::DropSpools);
        }
        Next::Run(match &mut self.stage {
            Stage::Link => Task::Link,
            Stage::ReadGraph => {
                let missing = kept.partitions.missing(&self.own);
                Task::ReadGraph { files: files_with(self.plan.graph.iter().rev(), &missing), missing }
            }
            Stage::ReadPrepared => Task::ReadPrepared { missing: kept.partitions.missing(&self.own) },
            Stage::Exchange => Task::Exchange(Inventory {
                numbering: kept.partitions.numbering(),
                missing: kept.partitions.missing(&self.own),
                spooled: Vec::new(),
            }),
            Stage::Build(inventories) => Task::Build(std::mem::take(inventories)),
            Stage::Plan => Task::Plan {
                partitions: kept.partitions.all(),
                resumes_at_end: self.resumed_from().is_some_and(|id| Some(id) == kept.final_checkpoint),
            },
            Stage::Restore => Task::Restore(self.choose_restore(kept)),
            Stage::Superstep => Task::Superstep,
            Stage::Snapshot => Task::Snapshot,
            &mut Stage::AwaitLastCheckpoint { id, deadline }
                if orders.complete != Some(id) && now < deadline =>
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

    fn resumed_from(&self) -> Option<CheckpointId> {
        self.plan.restore.as_ref().map(|checkpoint| checkpoint.id)
    }

    fn choose_restore(&self, kept: &mut Kept<D>) -> Option<Restore<D>> {
        let checkpoint = self.plan.restore.as_ref();
        let in_memory = kept.snapshots.begin_attempt(checkpoint.map(|it| it.id)).cloned();
        let remembered = in_memory.as_ref().map_or(Vec::new(), D::partitions_in);
        let from_store: Vec<_> = self.own.iter().copied().filter(|id| !remembered.contains(id)).collect();
        checkpoint.map(|it| Restore {
            id: it.id,
            in_memory,
            files: files_with(&it.files, &from_store),
            from_store,
        })
    }

    pub fn vote(&self, orders: &Orders, kept: &Kept<D>) -> bool {
        self.position.is_some_and(|position| kept.snapshots.vote(position.superstep + 1, orders))
    }

    /// Takes an event of this attempt, after the member has taken the partitions out of it.
    pub fn handle(&mut self, now: Duration, event: Event<D>, orders: &Orders, kept: &mut Kept<D>) {
        match event {
            Event::Linked { uses_prepared } => {
                kept.partitions.keep_only(&self.own);
                kept.progress.uses_prepared_partitions = uses_prepared;
                self.stage = if uses_prepared { Stage::ReadPrepared } else { Stage::ReadGraph };
            }
            Event::GraphRead { .. } => self.stage = Stage::Exchange,
            Event::Inventories(all) if inventory::is_complete(&all) => self.stage = Stage::Plan,
            Event::Inventories(all) => self.stage = Stage::Build(all),
            Event::Built => self.stage = Stage::Plan,
            Event::Planned => {
                kept.progress.loaded_fraction = 1.0;
                self.stage = if self.job.spec.prepare.is_some() { Stage::Write } else { Stage::Restore };
            }
            Event::Restored(position) => {
                kept.final_checkpoint = self.resumed_from().filter(|_| position.finished);
                self.snapshot_times = [now; 2];
                self.reach(position, kept);
                kept.announce();
                // A computation that is restored at its end has its last checkpoint already.
                self.stage = if position.finished { Stage::Write } else { Stage::Superstep };
            }
            Event::Stepped { position, is_unanimous } => {
                self.reach(position, kept);
                kept.snapshots.prune(orders);
                self.stage = match position.finished {
                    false if is_unanimous => Stage::Snapshot,
                    false => Stage::Superstep,
                    // The finished computation is saved too, so that a loss while writing costs no superstep.
                    true if kept.snapshots.saves_anything() => {
                        kept.announce();
                        Stage::Snapshot
                    }
                    true => Stage::Write,
                };
            }
            Event::SnapshotTaken(snapshot) => self.keep_snapshot(now, snapshot, orders, kept),
            Event::SpoolsDropped => self.has_dropped_spools = true,
            Event::Staged(parts) => {
                let progress = kept.announce();
                (progress.phase, progress.parts) = (Phase::Finished, parts);
                self.stage = Stage::Finished;
            }
            Event::SnapshotSaved { file, cost } => {
                let taken = self.uploading.take().expect("it was asked for");
                let (superstep, cost) = (taken.id.superstep, taken.cost + cost);
                kept.announce().checkpoint = Some(CheckpointPart { superstep, file, cost });
            }
            Event::GaveUp(trouble) => kept.announce().trouble = Some(trouble),
            Event::Surveyed(_) | Event::PartitionBuilt(..) | Event::GraphSaved(_) => {}
        }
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

    fn keep_snapshot(&mut self, now: Duration, snapshot: D::Snapshot, orders: &Orders, kept: &mut Kept<D>) {
        let position = self.position.expect("only a running computation takes snapshots");
        let id = CheckpointId { attempt: self.plan.attempt, superstep: position.superstep };
        kept.final_checkpoint = position.finished.then_some(id);
        let [earlier_at, last_at] = self.snapshot_times;
        let saved_at = if kept.snapshots.is_saving(orders) { earlier_at } else { last_at };
        kept.snapshots.keep(id, snapshot.clone());
        self.queued = Some((Taken { id, cost: now - self.task_began }, snapshot));
        self.snapshot_times = [last_at, now];
        // The last checkpoint is worth waiting for only as long as it would save much more.
        let deadline = now + ((now - saved_at) / 2).max(LEAST_PATIENCE);
        self.stage =
            if position.finished { Stage::AwaitLastCheckpoint { id, deadline } } else { Stage::Superstep };
    }

    /// The graph goes first, since no checkpoint is complete without it.
    pub fn poll_upload(&mut self, kept: &Kept<D>) -> Next<Upload<D>> {
        if !kept.snapshots.saves_anything() {
            return Next::Over;
        }
        if self.position.is_none() {
            return Next::Wait(None);
        }
        let (folder, partitions) = (&self.job.folder, kept.partitions.next_to_save());
        if let Some((first, _)) = partitions.first() {
            let path = format!("{folder}/graph/{}-{first}", self.plan.attempt);
            return Next::Run(Upload::Graph { path, partitions });
        }
        let Some((taken, snapshot)) = self.queued.take() else { return Next::Wait(None) };
        self.uploading = Some(taken);
        Next::Run(Upload::Snapshot { path: format!("{}/{}", taken.id.folder(folder), self.rank), snapshot })
    }

    pub fn is_overtaken(&self) -> bool {
        self.uploading.is_some() && self.queued.is_some()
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
