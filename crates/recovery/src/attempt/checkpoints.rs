//! How an attempt takes checkpoints, copies them to the holders, and uploads some of them to the store.

use std::time::Duration;

use lockstep_protocol::{CheckpointId, CheckpointPart, Orders, PartitionId, SavedFile};

use super::{Copying, Course, Purpose, Stage, Taken, files_with};
use crate::agreement::Item;
use crate::kept::Kept;
use crate::replicas::Outcome;
use crate::stop::Stopping;
use crate::task::{Data, Next, Upload};

/// How long writing waits for a last checkpoint that only the store can have, however little is at stake.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

/// A last checkpoint that is on the peers leaves the store to the output, unless writing takes this many times as long.
const LAST_UPLOAD_DELAY: u32 = 20;

/// A file of the graph gives way to a checkpoint only after this long, so that a fast store does not get many small files.
const GRAPH_TURN: Duration = Duration::from_secs(1);

impl<D: Data> Course<D> {
    /// Without spare memory a member has two snapshots in memory at most, with the one that is to come. An upload holds on
    /// to its snapshot, and the complete checkpoint on the peers must be kept too. Returns the latter, if these are two.
    pub(super) fn in_the_way(&self, orders: &Orders, kept: &Kept<D>) -> Option<CheckpointId> {
        let uploading = kept.snapshots.unfinished(orders).filter(|_| !self.has_spare_memory)?;
        kept.replicas.complete.filter(|&complete| complete != uploading)
    }

    /// What is [in the way](Self::in_the_way) has been spilled by now, if scratch had room for it.
    pub(super) fn make_room_for_snapshot(&self, orders: &Orders, kept: &mut Kept<D>) {
        if !self.has_spare_memory {
            let (uploading, complete) = (kept.snapshots.unfinished(orders), kept.replicas.complete);
            let wanted = [complete, uploading.or(complete).or(orders.complete)];
            kept.release_states(|id| !wanted.contains(&Some(id)));
        }
    }

    /// A checkpoint of which the store has refused all gives way to the next, so that the store gets the newest. Every
    /// member must vote for that, so no part that is saved is given up.
    pub(super) fn vote_for_store(&self, superstep: u64, orders: &Orders, kept: &Kept<D>) -> bool {
        let is_stuck =
            self.queued.is_some() && kept.progress.cannot_save.is_some() && kept.snapshots.files.is_empty();
        let is_due = kept.snapshots.is_due_by_interval(superstep);
        kept.snapshots.vote(superstep, orders)
            || (is_stuck && is_due == Some(true))
            // This takes no snapshot of its own, but only one that the peers get anyway.
            || (is_stuck && is_due.is_none() && matches!(self.stage, Stage::OfferToStore(_)))
    }

    /// Copies those of this member's states in these checkpoints that have no copy.
    pub(super) fn copy(
        &self,
        purpose: Purpose,
        checkpoints: impl IntoIterator<Item = CheckpointId>,
        kept: &Kept<D>,
    ) -> Stage {
        let states =
            checkpoints.into_iter().flat_map(|id| self.own.iter().map(move |&it| Item::State(id, it)));
        Stage::Copy(Copying {
            purpose,
            items: kept.replicas.unreplicated(states),
            recipients: self.state_holders.clone(),
        })
    }

    pub(super) fn copy_graph(&self, purpose: Purpose, kept: &Kept<D>) -> Stage {
        let items = kept.replicas.unreplicated(self.own.iter().copied().map(Item::Graph));
        Stage::Copy(Copying { purpose, items, recipients: self.holders.clone() })
    }

    pub(super) fn own_outcome(
        &self,
        now: Duration,
        purpose: &Purpose,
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

    pub(super) fn send_to_store(&mut self, now: Duration, taken: Taken, delay: Duration, kept: &mut Kept<D>) {
        kept.snapshots.send_to_store(taken.id);
        (self.queued, self.snapshot_times) = (Some((taken, now + delay)), [self.snapshot_times[1], now]);
        self.upload_cost = Duration::ZERO;
    }

    /// Sends a checkpoint to the store in place of any that is on its way.
    pub(super) fn overtake(&mut self, now: Duration, taken: Taken, delay: Duration, kept: &mut Kept<D>) {
        // No vote has made sure that the members count alike.
        kept.snapshots.interruptions = 0;
        self.send_to_store(now, taken, delay, kept);
    }

    /// Takes the outcome of a round of copies on all members, and returns the next stage.
    pub(super) fn conclude(
        &mut self,
        now: Duration,
        copying: Copying,
        outcome: Outcome,
        orders: &Orders,
        kept: &mut Kept<D>,
    ) -> Stage {
        if outcome.is_copied
            && !matches!(copying.purpose, Purpose::HandOverState(..) | Purpose::HandOverGraph)
        {
            if let Purpose::Checkpoint(taken) = copying.purpose {
                kept.replicas.complete = Some(taken.id);
                kept.replicas.replicated.retain(|item| item.checkpoint().is_none());
            }
            if let Purpose::RepairState(_) = copying.purpose {
                kept.replicas.complete = self.checkpoint_on_peers();
                let (fallback, carried_on) =
                    (self.agreement.as_ref().and_then(|it| it.fallback), kept.snapshots.last_for_store());
                kept.release_checkpoints(|id| Some(id) == fallback && fallback != carried_on);
            }
            kept.replicas.replicated.extend(copying.items);
            if copying.purpose.is_of_state() {
                kept.announce().peer_checkpoint = kept.replicas.complete.map(|id| id.superstep);
            }
        }
        match copying.purpose {
            Purpose::RepairState(all) => self.load(all, false, kept),
            Purpose::RepairGraph => Stage::Plan,
            Purpose::Graph => Stage::Superstep,
            Purpose::HandOverState(id, stopping) => {
                self.conclude_hand_over(now, id, &stopping, outcome.is_copied, kept)
            }
            Purpose::HandOverGraph => self.await_move(now, kept),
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
            let delay = (outcome.cost * LAST_UPLOAD_DELAY).max(LEAST_PATIENCE);
            self.overtake(now, taken, if outcome.is_copied { delay } else { Duration::ZERO }, kept);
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
            self.copy_graph(Purpose::Graph, kept)
        } else {
            Stage::Superstep
        }
    }

    /// State goes first, since the graph can be built again from the input.
    pub fn poll_upload(&mut self, now: Duration, orders: &Orders, kept: &mut Kept<D>) -> Next<Upload<D>> {
        if !kept.snapshots.saves_anything() {
            return Next::Over;
        }
        if self.position.is_none() {
            return Next::Wait(None);
        }
        kept.partitions.time_saving(now, false);
        if let Some(upload) = self.due_upload(now, orders).and_then(|taken| self.upload_states(taken, kept)) {
            return Next::Run(upload);
        }
        let is_prepared = kept.progress.uses_prepared_partitions;
        let partitions =
            if is_prepared { Vec::new() } else { kept.partitions.next_to_save(self.plan.attempt) };
        let Some((first, _)) = partitions.first() else {
            return Next::Wait(self.queued.map(|(_, upload_at)| upload_at));
        };
        kept.partitions.time_saving(now, true);
        self.graph_file_began = now;
        let path = format!("{}/graph/{}-{first}", self.job.folder, self.plan.attempt);
        Next::Run(Upload::Graph { path: self.mark(&path, kept.lost_files), partitions })
    }

    fn due_upload(&self, now: Duration, orders: &Orders) -> Option<Taken> {
        self.queued
            .filter(|&(_, upload_at)| upload_at <= now || orders.hurries_upload)
            .map(|(taken, _)| taken)
    }

    pub fn ends_graph_file(&self, now: Duration, orders: &Orders) -> bool {
        now >= self.graph_file_began + GRAPH_TURN
            && (orders.graph_gives_way || self.due_upload(now, orders).is_some())
    }

    /// Makes a path this writer's alone. A log that has lost its tail gives out an attempt's number again, but never under
    /// the same author. A file that replaces a lost one has another `edition`, since the leader knows files by their paths.
    fn mark(&self, path: &str, edition: u32) -> String {
        self.job.key.mark(&format!("{path}.{}", (self.plan.author.0 as u32).wrapping_add(edition)))
    }

    /// A salvaged checkpoint counts as this attempt's. Its files are named as those of a resumable upload, which may share
    /// their folder, but with numbers beyond the last partition's.
    pub fn salvage_path(&self, id: CheckpointId) -> String {
        let (attempt, number) = (self.plan.attempt, self.plan.owners.len() + self.rank.index());
        self.mark(
            &format!("{}/{attempt}-{number}", CheckpointId { attempt, ..id }.folder(&self.job.folder)),
            0,
        )
    }

    /// Whether reports need not repeat this file of the graph. Of a file that only replaces another, the next plan will tell.
    pub fn is_logged(&self, file: &SavedFile, orders: &Orders) -> bool {
        let was_lacking = |id: &PartitionId| self.own.binary_search(id).is_ok() && !self.is_saved(*id);
        self.plan.graph.contains(file) || (orders.is_graph_saved && file.partitions.iter().all(was_lacking))
    }

    /// Returns the next file of a checkpoint, or reports this member's part if all of it is in the store.
    fn upload_states(&mut self, Taken { id, cost }: Taken, kept: &mut Kept<D>) -> Option<Upload<D>> {
        let files = &kept.snapshots.files;
        let is_unsaved = |it: &PartitionId| !files.iter().any(|file| file.partitions.contains(it));
        let mut unsaved = Vec::from_iter(self.own.iter().copied().filter(is_unsaved));
        let Some(&first) = unsaved.first() else {
            let files = files_with(files, &self.own);
            let part =
                CheckpointPart { id, files, cost: cost + self.upload_cost, upload_cost: self.upload_cost };
            (kept.announce().checkpoint, self.queued) = (Some(part), None);
            return None;
        };
        let mut name = self.rank.to_string();
        if kept.snapshots.is_resumable() {
            unsaved.truncate(kept.snapshots.partitions_a_file(self.own.len(), self.plan.owners.len()));
            name = format!("{}-{first}", self.plan.attempt);
        }
        let state = |it| (it, kept.state(id, it).expect("a checkpoint is kept while it is uploaded"));
        self.uploading = Some(id);
        let path = self.mark(&format!("{}/{name}", id.folder(&self.job.folder)), 0);
        Some(Upload::Snapshot { path, id, states: unsaved.into_iter().map(state).collect() })
    }

    /// In these stages the task that runs has all that it needs, and no later one counts on an earlier checkpoint.
    pub fn may_shed(&self) -> bool {
        matches!(self.stage, Stage::Restoring | Stage::Superstep | Stage::Snapshot | Stage::Checkpoint)
    }

    /// Whether no task of this attempt will read the spools again.
    pub fn is_past_spools(&self) -> bool {
        self.position.is_some() || self.may_shed()
    }

    pub fn loads_or_plans(&self) -> bool {
        matches!(self.stage, Stage::ReadPrepared | Stage::Build(_) | Stage::Plan)
    }

    /// An upload that the attempt carries on with is queued only once the computation is restored.
    pub fn still_to_upload(&self, kept: &Kept<D>) -> Option<CheckpointId> {
        match self.position {
            None => kept.snapshots.last_for_store(),
            Some(_) => self.queued.map(|(taken, _)| taken.id),
        }
    }

    pub fn is_overtaken(&self) -> bool {
        self.uploading.is_some() && self.uploading != self.queued.map(|(taken, _)| taken.id)
    }
}
