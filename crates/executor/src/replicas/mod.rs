//! Checkpoints that the members keep among themselves, so that a recovery need not wait for the store.
//!
//! At a checkpoint each member keeps its snapshot, and copies each partition's state to that partition's *holder*
//! ([`lockstep_net::Routes::holders`]). The partitions themselves are copied once, if that pays. At the start of an
//! attempt the members exchange inventories, agree on where to resume, and send each owner what it lacks.
//!
//! Invariant: a checkpoint is dropped only once all members know that a newer one is complete, on the peers or in the
//! store, or that the attempt resumes from another. Only a member that is short of memory drops its snapshot sooner.
//!
//! | Module | Subject |
//! |---|---|
//! | `agreement`, `schedule` | The decisions, which do no I/O |
//! | `frames`, `copies` | How an item is encoded, and where a holder keeps it |
//! | `exchange` | The rounds in which items move |

mod agreement;
mod copies;
mod exchange;
mod frames;
mod schedule;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_engine::{Error, Result, Snapshot};
use lockstep_graph::Renumbering;
use lockstep_protocol::{CheckpointId, PartitionId};
use serde::{Deserialize, Serialize};

pub use self::agreement::{Agreement, Inventory, Item, Lineage, Transfer, agree};
use self::copies::Copies;
use self::frames::TakePiece;
pub use self::schedule::Schedule;
use crate::load::{GraphCosts, Loader};
use crate::member::Assignment;
use crate::memory::ReplicaRoom;

/// Each failed transfer uncovers a damaged copy, so this many in a row have some other cause.
const MOST_TRANSFER_ROUNDS: usize = 4;

/// It lasts from one attempt to the next.
pub struct Replicas {
    snapshots: BTreeMap<CheckpointId, Arc<Snapshot>>,
    /// The verified frames of states that were another member's when they were taken, and are now this member's.
    adopted: BTreeMap<Item, Vec<Vec<u8>>>,
    copies: Copies,
    /// That of the partitions among the copies.
    renumbering: Option<Option<Renumbering>>,
    lineage: Option<Lineage>,
    /// Those of this member's items that are known to have a copy at a holder.
    replicated: BTreeSet<Item>,
    copies_graph: bool,
    /// The checkpoint that a loss would now go back to, if the members have it.
    complete: Option<CheckpointId>,
    /// The newest checkpoint that this attempt has sent to the store.
    uploaded: Option<CheckpointId>,
    has_room_for_snapshots: bool,
    schedule: Schedule,
    born: Instant,
}

/// What one member wants of a checkpoint.
#[derive(Clone, Copy)]
pub struct Wishes {
    /// The checkpoint goes to the store only if all members wish that.
    pub for_store: bool,
    /// The member copies its partitions too, whatever that costs.
    pub with_graph: bool,
}

/// How a checkpoint went, on one member or on all.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Outcome {
    /// Every partition's state has a copy at its holder.
    pub is_copied: bool,
    pub for_store: bool,
    pub cost: Duration,
    /// What copying the graph would take, at the speed at which the state was copied.
    graph_copy_cost: Duration,
    graph_costs: GraphCosts,
}

impl Outcome {
    fn merge(self, other: Outcome) -> Outcome {
        Outcome {
            is_copied: self.is_copied && other.is_copied,
            for_store: self.for_store && other.for_store,
            cost: self.cost.max(other.cost),
            graph_copy_cost: self.graph_copy_cost.max(other.graph_copy_cost),
            graph_costs: self.graph_costs.merge(other.graph_costs),
        }
    }
}

impl Replicas {
    pub fn new(scratch: PathBuf) -> Replicas {
        Replicas {
            snapshots: BTreeMap::new(),
            adopted: BTreeMap::new(),
            copies: Copies::new(scratch),
            renumbering: None,
            lineage: None,
            replicated: BTreeSet::new(),
            copies_graph: false,
            complete: None,
            uploaded: None,
            has_room_for_snapshots: false,
            schedule: Schedule::default(),
            born: Instant::now(),
        }
    }

    pub fn allow(&mut self, room: ReplicaRoom) {
        self.has_room_for_snapshots = room.has_spare_snapshots;
        self.copies.allow_memory(room.copy_bytes);
    }

    /// Agrees on where to resume, and brings each member what its peers have of its partitions and their state.
    /// All members call this together.
    pub fn gather(&mut self, assignment: &Assignment, loader: &mut Loader) -> Result<Agreement> {
        for _ in 0..MOST_TRANSFER_ROUNDS {
            self.adopt_copies(assignment, loader);
            let agreement = agree(&assignment.plan, &assignment.mesh.all_gather(self.inventory(loader))?);
            if agreement.transfers.is_empty() || self.transfer(assignment, loader, &agreement.transfers)? {
                self.follow(assignment, &agreement);
                return Ok(agreement);
            }
        }
        Err(Error::broken("the copies that peers hold keep arriving damaged"))
    }

    /// Copies again whatever has lost its copy, so that a second loss costs no more than the first.
    /// All members call this together, once they have their partitions.
    pub fn repair(&mut self, assignment: &Assignment, loader: &Loader, agreement: &Agreement) -> Result<()> {
        self.note_renumbering(loader);
        let state = agreement.checkpoint.filter(|_| agreement.is_from_peers);
        let mut is_copied = false;
        if state.is_some() || self.copies_graph {
            let items = self.unreplicated(assignment, state, self.copies_graph);
            let is_kept = self.copy_to_holders(assignment, loader, &items)?.is_kept;
            is_copied = assignment.mesh.all_reduce(is_kept, |a, b| a && b)?;
            self.replicated.extend(items.into_iter().filter(|_| is_copied));
        }
        let state = state.filter(|_| is_copied);
        assignment.announce(|progress| progress.peer_checkpoint = state.map(|id| id.superstep));
        Ok(())
    }

    /// For when the supersteps begin.
    pub fn start_schedule(&mut self, assignment: &Assignment) {
        let is_copied =
            self.complete.is_some() && self.unreplicated(assignment, self.complete, false).is_empty();
        self.schedule.begin_attempt(self.born.elapsed(), assignment.plan.attempt.0 - 1, is_copied);
    }

    /// Whether this member would take a checkpoint for its peers' sake.
    pub fn is_due(&self, assignment: &Assignment) -> bool {
        assignment.mesh.members() > 1 && self.schedule.is_due(self.born.elapsed())
    }

    /// For before a snapshot is taken. Without spare memory a member has two at most, with the one that is to come.
    pub fn make_room(&mut self, stored: Option<CheckpointId>) {
        if !self.has_room_for_snapshots {
            let kept = self.uploaded.filter(|&id| Some(id) > stored).or(self.complete).or(stored);
            self.snapshots.retain(|&id, _| Some(id) == kept);
            self.adopted.retain(|item, _| matches!(item, Item::State(id, _) if Some(*id) == kept));
        }
    }

    /// Keeps a snapshot that was `begun` at that time, and copies it to the holders. All members call this together.
    pub fn copy(
        &mut self,
        assignment: &Assignment,
        loader: &Loader,
        (id, snapshot): (CheckpointId, Arc<Snapshot>),
        begun: Instant,
        wishes: Wishes,
    ) -> Result<Outcome> {
        self.snapshots.insert(id, snapshot);
        let items = self.unreplicated(assignment, Some(id), wishes.with_graph);
        let sent = self.copy_to_holders(assignment, loader, &items)?;
        let own = Outcome {
            is_copied: sent.is_kept,
            for_store: wishes.for_store,
            cost: begun.elapsed(),
            graph_copy_cost: sent.time.mul_f64(loader.graph_bytes() as f64 / sent.bytes.max(1) as f64),
            graph_costs: loader.graph_costs(),
        };
        let outcome = assignment.mesh.all_reduce(own, Outcome::merge)?;
        if outcome.is_copied {
            self.complete = Some(id);
            self.replicated.retain(|item| !matches!(item, Item::State(..)));
            self.replicated.extend(items);
            assignment.announce(|progress| progress.peer_checkpoint = Some(id.superstep));
        }
        self.uploaded = Some(id).filter(|_| outcome.for_store).or(self.uploaded);
        self.prune(assignment, assignment.orders().complete);
        tracing::debug!(outcome.is_copied, outcome.for_store, "a checkpoint took {:?}", outcome.cost);
        self.schedule.count_checkpoint(self.born.elapsed(), outcome.cost);
        Ok(outcome)
    }

    /// Copies the graph, if the `outcome` of a checkpoint shows that to pay. All members call this together.
    pub fn consider_graph(
        &mut self,
        assignment: &Assignment,
        loader: &Loader,
        outcome: &Outcome,
    ) -> Result<()> {
        let without_copies = outcome.graph_costs.of_a_loss(assignment.mesh.members());
        if self.copies_graph
            || !outcome.is_copied
            || !schedule::is_graph_worth_copying(outcome.graph_copy_cost, without_copies)
        {
            return Ok(());
        }
        self.copies_graph = true;
        let items = self.unreplicated(assignment, None, true);
        let sent = self.copy_to_holders(assignment, loader, &items)?;
        let is_copied = assignment.mesh.all_reduce(sent.is_kept, |a, b| a && b)?;
        tracing::debug!(is_copied, "copying the graph took {:?}, and may save {without_copies:?}", sent.time);
        self.replicated.extend(items.into_iter().filter(|_| is_copied));
        Ok(())
    }

    /// Drops what a checkpoint on the peers, or the one that is `stored`, has replaced. The newest snapshot stays.
    pub fn prune(&mut self, assignment: &Assignment, stored: Option<CheckpointId>) {
        if self.complete.take_if(|id| Some(*id) < stored).is_some() {
            assignment.report(|progress| progress.peer_checkpoint = None);
        }
        let complete = self.complete;
        self.copies.retain(|item| item.checkpoint().is_none_or(|id| Some(id) == complete));
        // With its part of the store's checkpoint, a survivor of several losses need not read that.
        let kept = [complete, stored, self.uploaded, self.snapshots.keys().next_back().copied()];
        self.snapshots.retain(|&id, _| kept.contains(&Some(id)));
        self.adopted.retain(|item, _| kept.contains(&item.checkpoint()));
    }

    /// Drops everything of a checkpoint that has turned out not to fit the graph.
    pub fn forget(&mut self, id: CheckpointId) {
        self.retain_checkpoints(|kept| kept != id);
    }

    pub fn has_state(&self, id: CheckpointId, partition: PartitionId) -> bool {
        self.snapshot_with(id, partition).is_some() || self.adopted.contains_key(&Item::State(id, partition))
    }

    /// This and the next are for a partition for which [`Self::has_state`] holds.
    pub fn header(&self, id: CheckpointId, partition: PartitionId) -> Result<Vec<u8>> {
        let mut header = None;
        self.read_state(id, partition, &mut |piece| {
            header.get_or_insert_with(|| piece.to_vec());
            Ok(())
        })?;
        header.ok_or_else(Error::malformed_frame)
    }

    pub fn read_pieces(&self, id: CheckpointId, partition: PartitionId, take: TakePiece) -> Result<()> {
        let mut is_header = true;
        self.read_state(id, partition, &mut |piece| {
            if std::mem::take(&mut is_header) { Ok(()) } else { take(piece) }
        })
    }

    /// A state's first piece is the checkpoint's header.
    fn read_state(&self, id: CheckpointId, partition: PartitionId, take: TakePiece) -> Result<()> {
        match self.snapshot_with(id, partition) {
            Some(snapshot) => take(&snapshot.header).and_then(|()| snapshot.read(partition, take)),
            None => frames::decode(&self.adopted[&Item::State(id, partition)], take),
        }
    }

    fn snapshot_with(&self, id: CheckpointId, partition: PartitionId) -> Option<&Arc<Snapshot>> {
        self.snapshots.get(&id).filter(|snapshot| snapshot.partitions().any(|it| it == partition))
    }

    fn inventory(&self, loader: &Loader) -> Inventory {
        let mut graph_copies = Vec::new();
        let snapshots = self.snapshots.iter().map(|(&id, snapshot)| (id, snapshot.partitions().collect()));
        let mut states: BTreeMap<CheckpointId, BTreeSet<PartitionId>> = snapshots.collect();
        for item in self.copies.items().chain(self.adopted.keys().copied()) {
            match item {
                Item::Survey => {}
                Item::Graph(partition) => graph_copies.push(partition),
                Item::State(id, partition) => drop(states.entry(id).or_default().insert(partition)),
            }
        }
        Inventory {
            lineage: self.lineage,
            renumbering: loader.renumbering(),
            graph: loader.held().collect(),
            graph_copies,
            states: states.into_iter().map(|(id, partitions)| (id, Vec::from_iter(partitions))).collect(),
            copies_graph: self.copies_graph,
        }
    }

    fn follow(&mut self, assignment: &Assignment, agreement: &Agreement) {
        let (plan, checkpoint) = (&assignment.plan, agreement.checkpoint);
        let stored = plan.restore.as_ref().map(|stored| stored.id);
        self.retain_checkpoints(|id| [checkpoint, stored].contains(&Some(id)));
        self.lineage = Some(Lineage { attempt: plan.attempt, resumed_from: checkpoint });
        (self.complete, self.uploaded) = (checkpoint.filter(|_| agreement.is_from_peers), None);
        self.copies_graph = agreement.copies_graph;
        self.replicated =
            agreement.replicated.iter().copied().filter(|&it| is_owner(assignment, it)).collect();
        let superstep = checkpoint.map_or(0, |id| id.superstep);
        crate::member::whereabouts::enter_superstep(superstep);
        assignment.announce(|progress| progress.resumed_superstep = Some(superstep));
    }

    fn retain_checkpoints(&mut self, is_kept: impl Fn(CheckpointId) -> bool) {
        self.snapshots.retain(|&id, _| is_kept(id));
        self.adopted.retain(|item, _| item.checkpoint().is_none_or(&is_kept));
        self.copies.retain(|item| item.checkpoint().is_none_or(&is_kept));
    }

    /// Drops the copies of partitions if the graph has been built again under other ids.
    fn note_renumbering(&mut self, loader: &Loader) {
        let before = std::mem::replace(&mut self.renumbering, loader.renumbering());
        if before.is_some() && before != self.renumbering {
            self.replicated.retain(|item| !matches!(item, Item::Graph(_)));
            self.copies.retain(|item| !matches!(item, Item::Graph(_)));
        }
    }

    /// Those of this member's states of a checkpoint, and perhaps of its partitions, that have no copy.
    fn unreplicated(&self, assignment: &Assignment, state: Option<CheckpointId>, graph: bool) -> Vec<Item> {
        let items = |it| [state.map(|id| Item::State(id, it)), graph.then_some(Item::Graph(it))];
        assignment.partitions().flat_map(items).flatten().filter(|it| !self.replicated.contains(it)).collect()
    }
}

fn is_owner(assignment: &Assignment, item: Item) -> bool {
    let owner = |partition: PartitionId| assignment.plan.owners.get(partition.index()).copied();
    item.partition().and_then(owner) == Some(assignment.mesh.rank())
}
