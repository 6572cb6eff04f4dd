//! The course of one attempt: which task follows which.
//!
//! ```text
//! link ─▶ adopt ─▶ exchange ─▶ (copy) ─▶ (read ─▶ exchange) ─▶ (build) ─▶ (copy) ─▶ plan ─▶ restore ─▶ superstep ─▶ write
//!           ▲         │                                                                                 ▲     │
//!           └─ transfer                                                                              copy ◀─ snapshot
//!                                                                                                       └─▶ (hand over) ─▶ stop
//! ```
//!
//! An attempt that has [donors](AttemptPlan::first_donor) ends with the transfers. A donor only links, exchanges and transfers.
//! An attempt ends with an exchange if that shows that it [needs donors](AttemptPlan::may_ask_for_donors).
//!
//! Invariant: whether a collective task comes next depends only on what all members know alike, which is the
//! plan, the inventories and the outcome of a barrier. Orders reach members at different times, so they decide
//! only a member's votes and what it does alone.

mod acquire;
mod checkpoints;
mod moves;
mod segments;

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    AttemptPlan, CheckpointId, JobSetup, Orders, PartitionId, Phase, Position, Rank, SavedFile, Trouble,
};

use self::acquire::Rebuild;
use crate::agreement::{Agreement, Item};
use crate::inventory::Inventory;
use crate::kept::Kept;
use crate::replicas::Outcome;
use crate::stop::Stopping;
use crate::task::{Data, Event, Next, Outgoing, Task};

pub struct Course<D: Data> {
    job: Arc<JobSetup>,
    pub plan: Arc<AttemptPlan>,
    rank: Rank,
    /// This member's partitions, ascending.
    pub own: Vec<PartitionId>,
    /// The holder of each of those, and that of its state, unless this is the only member.
    holders: Vec<Rank>,
    state_holders: Vec<Rank>,
    stage: Stage,
    transfers: u32,
    /// This is `None` until the members have agreed, and have made all the transfers.
    agreement: Option<Agreement>,
    /// When the computing thread was given its present task.
    task_began: Duration,
    /// This is `None` until the computation is restored.
    position: Option<Position>,
    /// The checkpoint of this attempt's previous snapshot, if all holders have kept it.
    base: Option<CheckpointId>,
    has_spare_memory: bool,
    /// The last checkpoint whose states this member has tried to spill, and whether they fitted.
    spilled: Option<(CheckpointId, bool)>,
    has_dropped_spools: bool,
    /// The id of the last order to stop that the members have carried out.
    last_stop: Option<u64>,
    /// When the last two snapshots for the store were taken, the earlier one first, or else when the supersteps began.
    snapshot_times: [Duration; 2],
    /// The newest checkpoint for the store, and the time from which it may be uploaded, until this member's part is there.
    queued: Option<(Taken, Duration)>,
    uploading: Option<CheckpointId>,
    /// The processor time that the upload of the queued checkpoint has taken so far.
    upload_cost: Duration,
    /// When the uploader was given its latest file of the graph.
    graph_file_began: Duration,
    /// When the members last wrote segments, or else when the supersteps began.
    checkpoint_at: Duration,
    data: PhantomData<D>,
}

/// What the computing thread does next, or is doing.
enum Stage {
    Link,
    Adopt,
    Exchange,
    Transfer(Vec<(Item, Rank)>),
    ReadGraph,
    ReadPrepared,
    SpillForBuild(Rebuild),
    Build(Rebuild),
    Plan,
    Restore,
    /// The task to restore has been given, and has its states.
    Restoring,
    Superstep,
    Checkpoint,
    ConcludeCheckpoint(Outcome),
    SpillForSnapshot(CheckpointId),
    Snapshot,
    /// The members settle whether the store gets the snapshot before they copy it, so that the upload never waits for the copy.
    OfferToStore(Taken),
    Copy(Copying),
    Conclude(Copying, Outcome),
    /// The peers had no room for what a leaving member handed over, so the store must have it first.
    AwaitStore {
        id: CheckpointId,
        deadline: Duration,
    },
    AwaitMove {
        deadline: Duration,
    },
    AwaitLastCheckpoint {
        id: CheckpointId,
        deadline: Duration,
    },
    Write,
    Finished,
}

/// One exchange in which this member sends replicas of its partitions, or of their state, to the peers that keep them.
struct Copying {
    purpose: Purpose,
    items: Vec<Item>,
    /// The nth of these members receives the replicas of this member's nth partition.
    recipients: Vec<Rank>,
}

#[derive(Clone)]
enum Purpose {
    /// States that have lost their copy get another before the partitions that these inventories lack are loaded, so that a
    /// second loss costs no more than the first.
    RepairState(Arc<[Inventory]>),
    RepairGraph,
    Checkpoint(Taken),
    Graph,
    /// Members that are leaving copy whatever would leave with them. The state goes first, since only it cannot be had again.
    HandOverState(CheckpointId, Stopping),
    HandOverGraph,
}

impl Purpose {
    /// Whether the round gives a checkpoint its copies at the holders.
    fn is_of_state(&self) -> bool {
        matches!(self, Purpose::RepairState(_) | Purpose::Checkpoint(_))
    }
}

#[derive(Clone, Copy)]
struct Taken {
    id: CheckpointId,
    /// The time that the checkpoint has taken from the computation so far.
    cost: Duration,
}

impl<D: Data> Course<D> {
    pub fn new(job: Arc<JobSetup>, plan: Arc<AttemptPlan>, rank: Rank) -> Self {
        let owned = (0..).map(PartitionId).zip(&*plan.owners).filter(|&(_, &owner)| owner == rank);
        Course {
            own: owned.map(|(id, _)| id).collect(),
            holders: Vec::new(),
            state_holders: Vec::new(),
            job,
            plan,
            rank,
            stage: Stage::Link,
            transfers: 0,
            agreement: None,
            task_began: Duration::ZERO,
            position: None,
            base: None,
            has_spare_memory: false,
            spilled: None,
            has_dropped_spools: false,
            last_stop: None,
            snapshot_times: [Duration::ZERO; 2],
            queued: None,
            uploading: None,
            upload_cost: Duration::ZERO,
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
        if let (Stage::Superstep, Some(id)) = (&self.stage, self.in_the_way(orders, kept))
            && self.spilled.is_none_or(|(tried, _)| tried != id)
        {
            self.stage = Stage::SpillForSnapshot(id);
        }
        if let Stage::AwaitStore { id, .. } = self.stage
            && orders.complete >= Some(id)
        {
            self.stage = self.await_move(now, kept);
        }
        Next::Run(match &self.stage {
            Stage::Link => {
                kept.partitions.time_saving(now, false);
                kept.partitions.release_lost();
                kept.release_spoilt_snapshots();
                Task::Link
            }
            // A donor has a thread of its own, beside which the last attempt's task may still run.
            Stage::Adopt if self.own.is_empty() && kept.is_adopting => return Next::Wait(None),
            Stage::Adopt if self.own.is_empty() => {
                Task::Exchange(Inventory { graph: Vec::new(), graph_copies: Vec::new(), ..kept.inventory() })
            }
            Stage::Adopt => {
                kept.is_adopting = true;
                let own = kept.replicas.copies.extract_if(.., |&item, _| self.is_own(item));
                // What an earlier attempt adopted may have been damaged since.
                Task::Adopt(own.chain(std::mem::take(&mut kept.replicas.adopted)).collect())
            }
            Stage::Exchange => {
                let missing = kept.partitions.missing(&self.own);
                let missing_but_saved = missing.iter().filter(|&&id| self.is_saved(id)).count();
                Task::Exchange(Inventory { missing, missing_but_saved, ..kept.inventory() })
            }
            Stage::Transfer(sends) => {
                let outgoing = |&(item, to)| Outgoing { item, to, source: kept.source(item) };
                Task::Transfer(sends.iter().map(outgoing).collect())
            }
            Stage::ReadGraph => {
                let missing = kept.partitions.missing(&self.own);
                Task::ReadGraph { files: files_with(self.plan.graph.iter().rev(), &missing), missing }
            }
            Stage::ReadPrepared => Task::ReadPrepared { missing: kept.partitions.missing(&self.own) },
            Stage::SpillForBuild(_) => Task::Spill(kept.states(|_| true)),
            Stage::Build(rebuild) => Task::Build(rebuild.inventories.clone()),
            Stage::Plan => Task::Plan {
                partitions: kept.partitions.all(),
                resumes_at_end: self.resumed_from().is_some_and(|id| Some(id) == kept.final_checkpoint),
            },
            Stage::Restore | Stage::Restoring => {
                self.stage = Stage::Restoring;
                Task::Restore(self.choose_restore(kept))
            }
            // Each member decides this alone, since the next barrier waits for it.
            Stage::Superstep if orders.hold => return Next::Wait(None),
            Stage::Superstep => Task::Superstep,
            &Stage::SpillForSnapshot(id) => Task::Spill(kept.states(|it| it == id)),
            &Stage::AwaitStore { deadline, .. } | &Stage::AwaitMove { deadline }
                if orders.stop.map(|it| it.id) == self.last_stop && now < deadline =>
            {
                return Next::Wait(Some(deadline));
            }
            // Each member decides this alone, since the next barrier waits for those that are still stopped.
            Stage::AwaitStore { .. } | Stage::AwaitMove { .. } => {
                (self.stage, kept.announce().stopped) = (Stage::Superstep, None);
                Task::Superstep
            }
            Stage::Snapshot => {
                self.make_room_for_snapshot(orders, kept);
                Task::Snapshot
            }
            Stage::Copy(Copying { purpose, items, recipients }) => {
                let recipient = |item: Item| recipients.get(self.own.binary_search(&item.partition()?).ok()?);
                let outgoing =
                    |&item| Some(Outgoing { item, to: *recipient(item)?, source: kept.source(item) });
                let base = self.base.filter(|_| matches!(purpose, Purpose::Checkpoint(_)));
                Task::Copy {
                    outgoing: items.iter().filter_map(outgoing).collect(),
                    base: base.map(|id| kept.replicas.copies_of(id)),
                    is_hand_over: matches!(purpose, Purpose::HandOverState(..)),
                }
            }
            Stage::OfferToStore(taken) => {
                // Members that vote for an upload have then all counted the last one as completed.
                kept.prune(orders.complete);
                Task::Conclude(Outcome {
                    for_store: self.vote_for_store(taken.id.superstep, orders, kept),
                    ..Outcome::default()
                })
            }
            Stage::Checkpoint => Task::Checkpoint(self.segment()),
            Stage::Conclude(_, outcome) | Stage::ConcludeCheckpoint(outcome) => {
                Task::Conclude(outcome.clone())
            }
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
            && !kept.partitions.costs().favours_rebuilding(1.0 / f64::from(self.plan.members))
    }

    /// Whether this member would take a snapshot, for the store, for its peers or for a move.
    pub fn vote(&self, now: Duration, orders: &Orders, kept: &Kept<D>) -> bool {
        let Some(superstep) = self.position.map(|position| position.superstep + 1) else { return false };
        let timing = &kept.progress.own.timing;
        let pace_micros = timing.superstep_micros.checked_div(timing.supersteps);
        let supersteps_left = kept.progress.last_superstep.map(|last| (last + 1).saturating_sub(superstep));
        let remaining = pace_micros
            .zip(supersteps_left)
            .map(|(pace, left)| Duration::from_micros(pace.saturating_mul(left)));
        if self.plan.keeps_segments {
            return self.is_checkpoint_due(now, (superstep, remaining), orders, kept)
                || self.pending_stop(orders, kept).is_some();
        }
        let is_due = kept.snapshots.is_due_by_interval(superstep);
        let for_peers =
            !self.holders.is_empty() && is_due.unwrap_or_else(|| kept.schedule.is_due(now, remaining));
        let is_wanted = for_peers || self.vote_for_store(superstep, orders, kept);
        // Without room for another snapshot, the next checkpoint waits until the upload is over, and so does a move.
        let has_room = self.in_the_way(orders, kept).is_none_or(|id| self.spilled == Some((id, true)))
            && (self.has_spare_memory || !self.is_overtaken());
        (is_wanted || self.pending_stop(orders, kept).is_some()) && has_room
    }

    /// Takes an event of this attempt, after the member has taken in what outlives the attempt.
    pub fn handle(&mut self, now: Duration, event: Event<D>, orders: &Orders, kept: &mut Kept<D>) {
        match event {
            Event::Linked { uses_prepared, holders, state_holders, capacity } => {
                kept.partitions.make_room(&self.own, capacity);
                kept.progress.uses_prepared_partitions = uses_prepared;
                (self.holders, self.state_holders, self.stage) = (holders, state_holders, Stage::Adopt);
            }
            Event::Adopted { partitions, .. } => {
                let is_durable =
                    |id: &PartitionId| kept.progress.uses_prepared_partitions || self.is_saved(*id);
                let saved = Vec::from_iter(partitions.iter().map(|&(id, _)| id).filter(is_durable));
                kept.partitions.mark_saved(&saved, self.plan.attempt);
                self.stage = Stage::Exchange;
            }
            Event::GraphRead { .. } => self.stage = Stage::Exchange,
            Event::Inventories(all) => self.stage = self.take_stock(all, kept),
            Event::Received { copies, has_kept_all, damaged, sent_bytes } => {
                kept.replicas.release_damaged(&damaged);
                kept.replicas.keep(copies);
                self.stage = match std::mem::replace(&mut self.stage, Stage::Adopt) {
                    // A member copies only what it needs itself.
                    Stage::Copy(_) if !damaged.is_empty() => {
                        self.give_up(
                            Trouble::Broken("the state that it has adopted is damaged".into()),
                            kept,
                        );
                        Stage::Finished
                    }
                    Stage::Copy(copying) => {
                        if !has_kept_all && copying.purpose.is_of_state() {
                            // Partitions can be had again, so their copies make room for the next checkpoint.
                            kept.replicas.release_copies(|item| matches!(item, Item::Graph(_)));
                        }
                        let is_copied = has_kept_all && !self.holders.is_empty();
                        let outcome = self.own_outcome(now, &copying.purpose, sent_bytes, orders, kept);
                        Stage::Conclude(copying, Outcome { is_copied, ..outcome })
                    }
                    _ => Stage::Adopt,
                };
            }
            Event::Spilled(states) => {
                self.stage = match std::mem::replace(&mut self.stage, Stage::Finished) {
                    Stage::SpillForBuild(rebuild) => Stage::Build(rebuild),
                    Stage::SpillForSnapshot(id) => {
                        self.spilled = Some((id, states.is_some()));
                        Stage::Superstep
                    }
                    _ => unreachable!("an event ends the task that was given"),
                };
                kept.replace_states(states.unwrap_or_default());
            }
            Event::Concluded(outcome) => {
                self.stage = match std::mem::replace(&mut self.stage, Stage::Finished) {
                    Stage::OfferToStore(taken) => {
                        if outcome.for_store {
                            self.send_to_store(now, taken, Duration::ZERO, kept);
                        }
                        self.copy(Purpose::Checkpoint(taken), [taken.id], kept)
                    }
                    Stage::ConcludeCheckpoint(_) => self.follow_segments(now, outcome, orders, kept),
                    Stage::Conclude(copying, _) => self.conclude(now, copying, outcome, orders, kept),
                    _ => unreachable!("an event ends the task that was given"),
                };
            }
            Event::Built { rebuilding, shuffling } => {
                kept.partitions.time_building(rebuilding, shuffling);
                if let Stage::Build(rebuild) = &self.stage {
                    kept.partitions.mark_saved(&rebuild.saved, self.plan.attempt);
                }
                self.stage = self.repair_graph(kept);
            }
            Event::Planned { has_spare_memory } => {
                (kept.progress.loaded_fraction, self.has_spare_memory) = (1.0, has_spare_memory);
                self.stage = if self.job.spec.prepare.is_some() { Stage::Write } else { Stage::Restore };
            }
            Event::Restored(position) => {
                kept.final_checkpoint = self.resumed_from().filter(|_| position.finished);
                self.snapshot_times = [now; 2];
                self.checkpoint_at = now;
                let is_copied = kept.progress.peer_checkpoint.is_some() || self.plan.resume_from.is_some();
                let carried_on = kept.snapshots.last_for_store();
                self.queued = carried_on.map(|id| (Taken { id, cost: Duration::ZERO }, now));
                kept.schedule.begin_attempt(now, orders.rollbacks, is_copied);
                self.forget_checkpoints_unless_saving(kept);
                self.reach(position, kept);
                kept.announce();
                // A computation that is restored at its end has its last checkpoint already.
                self.stage = if position.finished { Stage::Write } else { Stage::Superstep };
            }
            Event::Stepped { position, is_unanimous } => {
                self.reach(position, kept);
                kept.prune(orders.complete);
                let checkpoint = if self.plan.keeps_segments { Stage::Checkpoint } else { Stage::Snapshot };
                self.stage = match position.finished {
                    false if is_unanimous => checkpoint,
                    false => Stage::Superstep,
                    // The finished computation is saved too, so that a loss while writing costs no superstep.
                    true if kept.snapshots.saves_anything() => {
                        kept.announce();
                        checkpoint
                    }
                    true => Stage::Write,
                };
            }
            Event::SnapshotTaken(snapshot) => {
                let id = CheckpointId { attempt: self.plan.attempt, superstep: self.position().superstep };
                kept.snapshots.keep(id, snapshot);
                kept.final_checkpoint = self.position().finished.then_some(id);
                let taken = Taken { id, cost: now - self.task_began };
                self.stage = match self.position().finished {
                    true => self.copy(Purpose::Checkpoint(taken), [id], kept),
                    false => Stage::OfferToStore(taken),
                };
            }
            Event::CheckpointWritten => {
                self.stage = Stage::ConcludeCheckpoint(self.review_segment(now, orders, kept))
            }
            Event::SpoolsDropped => self.has_dropped_spools = true,
            Event::Staged(staged) => {
                let progress = kept.announce();
                (progress.phase, progress.staged) = (Phase::Finished, staged);
                self.stage = Stage::Finished;
            }
            Event::SnapshotSaved { file, cost } => {
                let id = self.uploading.take();
                if self.queued.is_some_and(|(taken, _)| Some(taken.id) == id) {
                    self.upload_cost += cost;
                    kept.snapshots.files.push(file);
                }
            }
            Event::GaveUp(trouble) => self.give_up(trouble, kept),
            Event::Surveyed(_) | Event::PartitionBuilt(..) | Event::GraphSaved(_) => {}
        }
    }

    fn give_up(&self, trouble: Trouble, kept: &mut Kept<D>) {
        let trouble = match &self.stage {
            Stage::Build(rebuild) => rebuild.review(trouble, kept),
            _ => trouble,
        };
        kept.announce().trouble = Some(match (trouble, self.checkpoint_on_peers()) {
            // The coordinator would take this for news of the store's checkpoint.
            (Trouble::CheckpointDamaged(why), Some(misfit)) => {
                kept.replicas.misfit = Some(misfit);
                Trouble::Broken(why)
            }
            (trouble, _) => trouble,
        });
    }

    fn position(&self) -> Position {
        self.position.expect("only a running computation takes snapshots")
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
        item.partition().is_none_or(|id| self.own.binary_search(&id).is_ok())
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
