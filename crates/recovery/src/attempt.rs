//! The course of one attempt: which task follows which.
//!
//! ```text
//! link ─▶ adopt ─▶ exchange ─▶ (read ─▶ exchange) ─▶ (build) ─▶ (copy) ─▶ plan ─▶ restore ─▶ superstep ─▶ write
//!           ▲         │                                                                       ▲     │
//!           └─ transfer                                                                    copy ◀─ snapshot
//!                                                                                             └─▶ (hand over) ─▶ stop
//! ```
//!
//! Invariant: whether a collective task comes next depends only on what all members know alike, which is the
//! plan, the inventories and the outcome of a barrier. Orders reach members at different times, so they decide
//! only a member's votes and what it does alone.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    AttemptPlan, CheckpointId, CheckpointPart, JobSetup, Orders, PartitionId, Phase, Position, Rank,
    STOP_PATIENCE, SavedFile, Stop, Stopped, Trouble,
};

use crate::agreement::{Agreement, Item, Lineage, agree};
use crate::inventory::{self, Inventory};
use crate::kept::Kept;
use crate::replicas::Outcome;
use crate::stop::Stopping;
use crate::task::{Data, Event, Next, Outgoing, Restore, Task, Upload};

/// How long writing waits for a last checkpoint that only the store can have, however little is at stake.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

/// A last checkpoint that is on the peers leaves the store to the output, unless writing takes this many times as long.
const LAST_UPLOAD_DELAY: u32 = 20;

/// Each transfer after the first is for a copy that turned out damaged, so this many have some other cause.
const MOST_TRANSFERS: u32 = 4;

pub struct Course<D: Data> {
    job: Arc<JobSetup>,
    pub plan: Arc<AttemptPlan>,
    rank: Rank,
    /// This member's partitions, ascending.
    own: Vec<PartitionId>,
    /// The holder of each of those, unless this is the only member.
    holders: Vec<Rank>,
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
    has_dropped_spools: bool,
    /// The id of the last order to stop that the members have carried out.
    last_stop: Option<u64>,
    /// When the last two snapshots for the store were taken, the earlier one first, or else when the supersteps began.
    snapshot_times: [Duration; 2],
    /// The newest checkpoint for the store, and the time from which it may be uploaded, until this member's part is there.
    queued: Option<(Taken, Duration)>,
    uploading: Option<CheckpointId>,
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
    Build(Arc<[Inventory]>),
    Plan,
    Restore,
    Superstep,
    Snapshot,
    /// The members settle whether the store gets the snapshot before they copy it, so that the upload never waits for the copy.
    OfferToStore(Taken),
    Copy(Copying),
    Conclude(Copying, Outcome),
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

/// A round of copies to the holders.
struct Copying {
    purpose: Purpose,
    items: Vec<Item>,
    /// Where each of this member's partitions is copied to, in their order.
    recipients: Vec<Rank>,
}

#[derive(Clone, Copy)]
enum Purpose {
    /// What has lost its copy gets another before anything is computed, so that a second loss costs no more than the first.
    Repair,
    Checkpoint(Taken),
    Graph,
    /// Members that are leaving copy whatever would leave with them.
    HandOver,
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
            has_dropped_spools: false,
            last_stop: None,
            snapshot_times: [Duration::ZERO; 2],
            queued: None,
            uploading: None,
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
                Task::Link
            }
            Stage::Adopt => {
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
            Stage::Build(inventories) => Task::Build(inventories.clone()),
            Stage::Plan => Task::Plan {
                partitions: kept.partitions.all(),
                resumes_at_end: self.resumed_from().is_some_and(|id| Some(id) == kept.final_checkpoint),
            },
            Stage::Restore => Task::Restore(self.choose_restore(kept)),
            Stage::Superstep => Task::Superstep,
            &Stage::AwaitMove { deadline }
                if orders.stop.map(|it| it.id) == self.last_stop && now < deadline =>
            {
                return Next::Wait(Some(deadline));
            }
            // Each member decides this alone, since the next barrier waits for those that are still stopped.
            Stage::AwaitMove { .. } => {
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
                }
            }
            Stage::OfferToStore(taken) => {
                // Members that vote for an upload have then all counted the last one as completed.
                kept.prune(orders.complete);
                Task::Conclude(Outcome {
                    for_store: kept.snapshots.vote(taken.id.superstep, orders),
                    ..Outcome::default()
                })
            }
            Stage::Conclude(_, outcome) => Task::Conclude(outcome.clone()),
            &Stage::AwaitLastCheckpoint { id, deadline } if orders.complete != Some(id) && now < deadline => {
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

    /// A checkpoint is complete in the store only once the whole graph is saved. From then on, spools are only of use
    /// against damage to it, unless the store is slower than a rebuild.
    fn has_no_use_for_spools(&self, orders: &Orders, kept: &Kept<D>) -> bool {
        matches!(self.stage, Stage::Superstep | Stage::Write)
            && self.position.is_some()
            && orders.complete.is_some()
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
        let is_due = kept.snapshots.is_due_by_interval(superstep);
        let for_peers =
            !self.holders.is_empty() && is_due.unwrap_or_else(|| kept.schedule.is_due(now, remaining));
        for_peers || kept.snapshots.vote(superstep, orders) || self.pending_stop(orders, kept).is_some()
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
                        let is_copied = has_kept_all && !self.holders.is_empty();
                        let outcome = self.own_outcome(now, copying.purpose, sent_bytes, orders, kept);
                        Stage::Conclude(copying, Outcome { is_copied, ..outcome })
                    }
                    _ => Stage::Adopt,
                };
            }
            Event::Concluded(outcome) => {
                self.stage = match std::mem::replace(&mut self.stage, Stage::Finished) {
                    Stage::OfferToStore(taken) => {
                        if outcome.for_store {
                            self.send_to_store(now, taken, Duration::ZERO, kept);
                        }
                        self.copy(Purpose::Checkpoint(taken), Some(taken.id), false, kept)
                    }
                    Stage::Conclude(copying, _) => self.conclude(now, copying, outcome, orders, kept),
                    _ => unreachable!("an event ends the task that was given"),
                };
            }
            Event::Built { rebuilding, shuffling } => {
                kept.partitions.time_building(rebuilding, shuffling);
                self.stage = self.repair(kept);
            }
            Event::Planned { has_spare_memory } => {
                (kept.progress.loaded_fraction, self.has_spare_memory) = (1.0, has_spare_memory);
                self.stage = if self.job.spec.prepare.is_some() { Stage::Write } else { Stage::Restore };
            }
            Event::Restored(position) => {
                kept.final_checkpoint = self.resumed_from().filter(|_| position.finished);
                self.snapshot_times = [now; 2];
                let is_copied = kept.progress.peer_checkpoint.is_some();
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
            Event::SnapshotTaken(snapshot) => {
                let id = CheckpointId { attempt: self.plan.attempt, superstep: self.position().superstep };
                kept.snapshots.keep(id, snapshot);
                kept.final_checkpoint = self.position().finished.then_some(id);
                let taken = Taken { id, cost: now - self.task_began };
                self.stage = match self.position().finished {
                    true => self.copy(Purpose::Checkpoint(taken), Some(id), false, kept),
                    false => Stage::OfferToStore(taken),
                };
            }
            Event::SpoolsDropped => self.has_dropped_spools = true,
            Event::Staged(parts) => {
                let progress = kept.announce();
                (progress.phase, progress.parts) = (Phase::Finished, parts);
                self.stage = Stage::Finished;
            }
            Event::SnapshotSaved { file, cost } => {
                let id = self.uploading.take();
                if let Some((taken, _)) = self.queued.as_mut().filter(|(taken, _)| Some(taken.id) == id) {
                    taken.cost += cost;
                    kept.snapshots.files.push(file);
                }
            }
            Event::GaveUp(trouble) => self.give_up(trouble, kept),
            Event::Surveyed(_) | Event::PartitionBuilt(..) | Event::GraphSaved(_) => {}
        }
    }

    fn give_up(&self, trouble: Trouble, kept: &mut Kept<D>) {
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

/// Getting the partitions and their state.
impl<D: Data> Course<D> {
    fn is_saved(&self, id: PartitionId) -> bool {
        self.plan.graph.iter().any(|file| file.partitions.contains(&id))
    }

    /// Returns the checkpoint that the attempt resumes from, if the members have all of it among themselves.
    fn checkpoint_on_peers(&self) -> Option<CheckpointId> {
        self.agreement.as_ref().filter(|agreement| agreement.is_from_peers)?.checkpoint
    }

    /// A partition comes from another member if any has it, or else from the saved graph, or else it is built.
    fn take_stock(&mut self, all: Arc<[Inventory]>, kept: &mut Kept<D>) -> Stage {
        let has_read = self.agreement.is_some();
        if !has_read {
            let agreement = agree(&self.plan, &all);
            if !agreement.transfers.is_empty() {
                return self.transfer(&agreement, kept);
            }
            self.follow(agreement, kept);
        }
        if inventory::is_complete(&all) {
            self.repair(kept)
        } else if !has_read && kept.progress.uses_prepared_partitions {
            Stage::ReadPrepared
        } else if !has_read && inventory::is_worth_reading(&all, self.plan.owners.len()) {
            Stage::ReadGraph
        } else {
            Stage::Build(all)
        }
    }

    /// The members exchange inventories again afterwards, which show what has arrived sound.
    fn transfer(&mut self, agreement: &Agreement, kept: &mut Kept<D>) -> Stage {
        self.transfers += 1;
        if self.transfers > MOST_TRANSFERS {
            self.give_up(Trouble::Broken("what its peers send keeps arriving damaged".into()), kept);
            return Stage::Finished;
        }
        let own = agreement.transfers.iter().filter(|transfer| transfer.from == self.rank);
        Stage::Transfer(own.map(|transfer| (transfer.item, transfer.to)).collect())
    }

    fn follow(&mut self, mut agreement: Agreement, kept: &mut Kept<D>) {
        let (resumed_from, stored) = (agreement.checkpoint, self.plan.restore.as_ref().map(|it| it.id));
        kept.partitions.keep_only(&self.own);
        kept.release_checkpoints(|id| {
            ![resumed_from, stored, agreement.unfinished_upload].contains(&Some(id))
                || agreement.misfits.contains(&id)
        });
        kept.snapshots.begin_attempt(agreement.interrupted_uploads, agreement.unfinished_upload);
        kept.announce().resumed_superstep = Some(resumed_from.map_or(0, |id| id.superstep));
        let (replicas, replicated) = (&mut kept.replicas, std::mem::take(&mut agreement.replicated));
        replicas.lineage = Some(Lineage { attempt: self.plan.attempt, resumed_from });
        replicas.replicated = replicated.into_iter().filter(|&item| self.is_own(item)).collect();
        replicas.copies_graph = agreement.copies_graph;
        self.agreement = Some(agreement);
        replicas.complete = self.checkpoint_on_peers();
    }

    fn repair(&self, kept: &Kept<D>) -> Stage {
        let state = self.checkpoint_on_peers().filter(|_| kept.snapshots.saves_anything());
        match (state, kept.replicas.copies_graph) {
            (None, false) => Stage::Plan,
            (state, graph) => self.copy(Purpose::Repair, state, graph, kept),
        }
    }

    fn resumed_from(&self) -> Option<CheckpointId> {
        self.agreement.as_ref()?.checkpoint
    }

    fn choose_restore(&self, kept: &Kept<D>) -> Option<Restore<D>> {
        let id = self.resumed_from()?;
        let (mut in_memory, mut from_store) = (Vec::new(), Vec::new());
        for &partition in &self.own {
            match kept.state(id, partition) {
                Some(state) => in_memory.push((partition, state)),
                None => from_store.push(partition),
            }
        }
        let files =
            self.plan.restore.iter().filter(|stored| stored.id == id).flat_map(|stored| &stored.files);
        Some(Restore { id, in_memory, files: files_with(files, &from_store), from_store })
    }
}

/// Checkpoints, on the peers and in the store.
impl<D: Data> Course<D> {
    /// Without spare memory a member has two snapshots at most, with the one that is to come. An upload holds on to
    /// its snapshot, and the holders have the state of any other.
    fn make_room_for_snapshot(&self, orders: &Orders, kept: &mut Kept<D>) {
        if !self.has_spare_memory {
            let uploading = kept.snapshots.last_for_store().filter(|_| kept.snapshots.is_saving(orders));
            let wanted = uploading.or(kept.replicas.complete).or(orders.complete);
            kept.release_states(|id| Some(id) != wanted);
        }
    }

    fn copy(&self, purpose: Purpose, state: Option<CheckpointId>, graph: bool, kept: &Kept<D>) -> Stage {
        let mut items = kept.replicas.unreplicated(&self.own, state, graph);
        if matches!(purpose, Purpose::Repair) {
            let carried_on = kept.snapshots.last_for_store().filter(|&id| Some(id) != state);
            items.extend(kept.replicas.unreplicated(&self.own, carried_on, false));
        }
        Stage::Copy(Copying { purpose, items, recipients: self.holders.clone() })
    }

    fn own_outcome(
        &self,
        now: Duration,
        purpose: Purpose,
        sent_bytes: u64,
        orders: &Orders,
        kept: &Kept<D>,
    ) -> Outcome {
        let Purpose::Checkpoint(taken) = purpose else { return Outcome::default() };
        let copying = now - self.task_began;
        Outcome {
            stopping: self.pending_stop(orders, kept).map(|order| Stopping::of(order, self.rank)),
            cost: taken.cost + copying,
            changes: kept.snapshots.get(taken.id).map(D::changes_in).unwrap_or_default(),
            graph_copy_cost: copying.mul_f64(kept.partitions.bytes() as f64 / sent_bytes.max(1) as f64),
            graph_costs: kept.partitions.costs(),
            ..Outcome::default()
        }
    }

    fn send_to_store(&mut self, now: Duration, taken: Taken, delay: Duration, kept: &mut Kept<D>) {
        kept.snapshots.send_to_store(taken.id);
        (self.queued, self.snapshot_times) = (Some((taken, now + delay)), [self.snapshot_times[1], now]);
    }

    /// Takes the outcome of a round of copies on all members, and returns the next stage.
    fn conclude(
        &mut self,
        now: Duration,
        copying: Copying,
        outcome: Outcome,
        orders: &Orders,
        kept: &mut Kept<D>,
    ) -> Stage {
        if outcome.is_copied && !matches!(copying.purpose, Purpose::HandOver) {
            if let Purpose::Checkpoint(taken) = copying.purpose {
                kept.replicas.complete = Some(taken.id);
                kept.replicas.replicated.retain(|item| item.checkpoint().is_none());
            }
            kept.replicas.replicated.extend(copying.items);
            if !matches!(copying.purpose, Purpose::Graph) {
                kept.announce().peer_checkpoint = kept.replicas.complete.map(|id| id.superstep);
            }
        }
        match copying.purpose {
            Purpose::Repair => Stage::Plan,
            Purpose::Graph => Stage::Superstep,
            Purpose::HandOver => self.await_move(now, kept),
            Purpose::Checkpoint(taken) => self.conclude_checkpoint(now, taken, outcome, orders, kept),
        }
    }

    fn conclude_checkpoint(
        &mut self,
        now: Duration,
        taken: Taken,
        outcome: Outcome,
        orders: &Orders,
        kept: &mut Kept<D>,
    ) -> Stage {
        let (is_last, [earlier_at, last_at]) = (self.position().finished, self.snapshot_times);
        let saved_at = if kept.snapshots.is_saving(orders) { earlier_at } else { last_at };
        if is_last {
            // No vote has made sure that the members count alike.
            kept.snapshots.interruptions = 0;
            let delay = (outcome.cost * LAST_UPLOAD_DELAY).max(LEAST_PATIENCE);
            self.send_to_store(now, taken, if outcome.is_copied { delay } else { Duration::ZERO }, kept);
        } else if let Some((queued, _)) = self.queued.as_mut().filter(|(queued, _)| queued.id == taken.id) {
            // The coordinator paces the store's checkpoints by their cost, and each of them is copied too.
            queued.cost += outcome.cost.saturating_sub(taken.cost);
        }
        kept.prune(orders.complete);
        self.base = (outcome.is_copied && kept.snapshots.saves_anything()).then_some(taken.id);
        kept.schedule.count_checkpoint(now, outcome.cost, outcome.changes);

        if is_last && outcome.is_copied {
            Stage::Write
        } else if is_last {
            // It is worth waiting for only as long as it would save much more.
            Stage::AwaitLastCheckpoint {
                id: taken.id,
                deadline: now + ((now - saved_at) / 2).max(LEAST_PATIENCE),
            }
        } else if let Some(stopping) = outcome.stopping {
            self.stop(now, taken.id, &stopping, kept)
        } else if outcome.is_copied
            && kept.snapshots.saves_anything()
            && !kept.replicas.copies_graph
            && outcome.graph_costs.favours_copying(outcome.graph_copy_cost, self.plan.members)
        {
            kept.replicas.copies_graph = true;
            self.copy(Purpose::Graph, None, true, kept)
        } else {
            Stage::Superstep
        }
    }

    /// The graph goes first, since no checkpoint in the store is complete without it.
    pub fn poll_upload(&mut self, now: Duration, kept: &mut Kept<D>) -> Next<Upload<D>> {
        if !kept.snapshots.saves_anything() {
            return Next::Over;
        }
        if self.position.is_none() {
            return Next::Wait(None);
        }
        let is_prepared = kept.progress.uses_prepared_partitions;
        let partitions = if is_prepared { Vec::new() } else { kept.partitions.next_to_save() };
        kept.partitions.time_saving(now, !partitions.is_empty());
        let folder = &self.job.folder;
        if let Some((first, _)) = partitions.first() {
            let path = format!("{folder}/graph/{}-{first}", self.plan.attempt);
            return Next::Run(Upload::Graph { path, partitions });
        }
        match self.queued {
            Some((taken, upload_at)) if upload_at <= now => self.upload_states(taken, kept),
            queued => Next::Wait(queued.map(|(_, upload_at)| upload_at)),
        }
    }

    /// Returns the next file of a checkpoint, or reports this member's part if all of it is in the store.
    fn upload_states(&mut self, Taken { id, cost }: Taken, kept: &mut Kept<D>) -> Next<Upload<D>> {
        let files = &kept.snapshots.files;
        let is_unsaved = |it: &PartitionId| !files.iter().any(|file| file.partitions.contains(it));
        let mut unsaved = Vec::from_iter(self.own.iter().copied().filter(is_unsaved));
        let Some(&first) = unsaved.first() else {
            let files = files_with(files, &self.own);
            (kept.announce().checkpoint, self.queued) = (Some(CheckpointPart { id, files, cost }), None);
            return Next::Wait(None);
        };
        let mut name = self.rank.to_string();
        if kept.snapshots.is_resumable() {
            unsaved.truncate(1);
            name = format!("{}-{first}", self.plan.attempt);
        }
        let state = |it| (it, kept.state(id, it).expect("a checkpoint is kept while it is uploaded"));
        self.uploading = Some(id);
        let path = format!("{}/{name}", id.folder(&self.job.folder));
        Next::Run(Upload::Snapshot { path, id, states: unsaved.into_iter().map(state).collect() })
    }

    pub fn is_overtaken(&self) -> bool {
        self.uploading.is_some() && self.uploading != self.queued.map(|(taken, _)| taken.id)
    }
}

/// Stopping for a move.
impl<D: Data> Course<D> {
    /// A job that saves nothing has set no memory aside for a snapshot.
    fn pending_stop(&self, orders: &Orders, kept: &Kept<D>) -> Option<Stop> {
        let has_room = kept.snapshots.saves_anything() || self.has_spare_memory;
        orders.stop.filter(|order| has_room && Some(order.id) != self.last_stop)
    }

    /// All members have just taken the checkpoint `id` under one order to stop.
    fn stop(&mut self, now: Duration, id: CheckpointId, stopping: &Stopping, kept: &mut Kept<D>) -> Stage {
        self.last_stop = Some(stopping.id);
        if stopping.leavers.is_empty() {
            return self.await_move(now, kept);
        }
        let items = match (stopping.is_leaving(self.rank), stopping.spares_all_copies(&self.plan.machines)) {
            (false, _) => Vec::new(),
            (true, true) => kept.replicas.unreplicated(&self.own, Some(id), true),
            (true, false) => self.own.iter().flat_map(|&it| [Item::State(id, it), Item::Graph(it)]).collect(),
        };
        let recipients = stopping.recipients(&self.own, &self.holders, self.plan.members);
        Stage::Copy(Copying { purpose: Purpose::HandOver, items, recipients })
    }

    fn await_move(&self, now: Duration, kept: &mut Kept<D>) -> Stage {
        kept.announce().stopped =
            self.last_stop.map(|id| Stopped { id, superstep: self.position().superstep });
        Stage::AwaitMove { deadline: now + STOP_PATIENCE }
    }

    /// A job that saves nothing has a checkpoint only for the length of a move.
    fn forget_checkpoints_unless_saving(&self, kept: &mut Kept<D>) {
        if !kept.snapshots.saves_anything() {
            kept.release_checkpoints(|_| true);
            kept.replicas.complete = None;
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
