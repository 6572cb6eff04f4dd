//! Where an attempt resumes, and who sends what to whom first. No I/O and no clock.
//!
//! Every member calls [`agree`] on the same inventories, so all come to the same conclusion.
//!
//! Invariant: an attempt resumes from one checkpoint in all partitions. That checkpoint is the store's, or a newer
//! one of the job's lineage of which the members hold every partition.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Attempt, AttemptPlan, CheckpointId, PartitionId, Rank, count_owners};
use serde::{Deserialize, Serialize};

use crate::inventory::{self, Inventory};
use crate::snapshots::INTERRUPTIONS_BEFORE_RESUMING;

/// The latest agreement that a member took part in. It abandoned every checkpoint of earlier attempts but these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    pub attempt: Attempt,
    pub resumed_from: Option<CheckpointId>,
    pub fallback: Option<CheckpointId>,
}

/// The unit in which members copy and transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    Survey,
    Graph(PartitionId),
    State(CheckpointId, PartitionId),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Transfer {
    pub item: Item,
    pub from: Rank,
    pub to: Rank,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Agreement {
    /// `None` starts from superstep 0.
    pub checkpoint: Option<CheckpointId>,
    /// Whether the members hold all of that checkpoint. Otherwise the owners read the rest from the store.
    pub is_from_peers: bool,
    /// An older checkpoint that would survive a loss, or else the last that was complete, if the one to resume from would
    /// not. It is kept until a newer one would.
    pub fallback: Option<CheckpointId>,
    /// Some member could not restore these from the peers, so nothing that the members have of them is used.
    pub misfits: BTreeSet<CheckpointId>,
    /// How many uploads to the store have been interrupted in a row, and the one that this attempt carries on with.
    pub interrupted_uploads: u32,
    pub unfinished_upload: Option<CheckpointId>,
    /// These bring each owner whatever it lacks and another member has.
    pub transfers: Vec<Transfer>,
    /// The items of which a member that can fail apart from their owner has a copy.
    pub replicated: Vec<Item>,
    pub copies_graph: bool,
}

impl Lineage {
    fn includes(self, checkpoint: CheckpointId) -> bool {
        checkpoint.attempt >= self.attempt || [self.resumed_from, self.fallback].contains(&Some(checkpoint))
    }
}

impl Item {
    pub fn checkpoint(self) -> Option<CheckpointId> {
        match self {
            Item::Survey | Item::Graph(_) => None,
            Item::State(checkpoint, _) => Some(checkpoint),
        }
    }

    pub fn partition(self) -> Option<PartitionId> {
        match self {
            Item::Survey => None,
            Item::Graph(partition) | Item::State(_, partition) => Some(partition),
        }
    }
}

/// `inventories` are by rank. Of the `plan`, only what is the same for all members is read.
pub fn agree(plan: &AttemptPlan, inventories: &[Inventory]) -> Agreement {
    let (stored, mut covered) = (plan.restore.as_ref().map(|stored| stored.id), covered(plan, inventories));
    let misfits = BTreeSet::from_iter(inventories.iter().filter_map(|inventory| inventory.misfit));
    covered.retain(|id| !misfits.contains(id));
    let lineage = inventories.iter().filter_map(|inventory| inventory.lineage).max();
    let is_eligible =
        |id| Some(id) == stored || (Some(id) > stored && lineage.is_none_or(|it| it.includes(id)));
    let from_peers = covered.iter().rev().copied().find(|&id| is_eligible(id));
    let checkpoint = plan.resume_from.as_ref().map(|it| it.checkpoint.id()).or(from_peers.or(stored));
    let newer_than_stored = covered.iter().rev().copied().filter(|&id| is_eligible(id) && Some(id) > stored);
    let was_complete = |&id: &CheckpointId| inventories.iter().any(|it| it.complete == Some(id));
    let fallback = (newer_than_stored.clone().find(|&id| survives_a_loss(plan, inventories, id)))
        .or_else(|| newer_than_stored.clone().find(was_complete))
        .filter(|&id| Some(id) != from_peers);

    // What a member knows of uploads is stale if it has missed an attempt.
    let current = inventories.iter().filter(|inventory| inventory.lineage == lineage);
    let (interrupted_uploads, resumable) = review_uploads(stored, current);
    let unfinished_upload = resumable.filter(|id| covered.contains(id) && Some(*id) <= from_peers);
    let numbering = inventory::survey_holder(inventories).and_then(|rank| inventories[rank].numbering);
    let members = || (0..).map(Rank).zip(inventories);

    let mut agreement = Agreement {
        checkpoint,
        is_from_peers: from_peers.is_some(),
        fallback,
        interrupted_uploads,
        unfinished_upload,
        copies_graph: inventories.iter().any(|inventory| inventory.copies_graph),
        ..Agreement::default()
    };
    let with_survey = members().filter(|(_, it)| numbering.is_some() && it.numbering == numbering);
    let senders = Vec::from_iter(with_survey.map(|(rank, _)| rank));
    let without_survey = members().take(count_owners(&plan.owners)).filter(|(_, it)| it.numbering.is_none());
    for ((to, _), &from) in without_survey.zip(senders.iter().cycle()) {
        agreement.transfers.push(Transfer { item: Item::Survey, from, to });
    }

    // An old owner is about to drop the partitions that it has laid out, so those are no copies.
    let graphs = members().filter(|(_, it)| it.numbering == numbering).flat_map(|(rank, it)| {
        [
            Holding { rank, partitions: &it.graph, stays: false },
            Holding { rank, partitions: &it.graph_copies, stays: true },
        ]
    });
    // An owner whose graph has other ids builds all of its partitions again.
    let takes_graph = |owner: Rank| [None, numbering].contains(&inventories[owner.index()].numbering);
    agreement.locate(plan, Item::Graph, graphs, takes_graph);
    for &id in BTreeSet::from_iter(checkpoint.into_iter().chain(unfinished_upload)).difference(&misfits) {
        let states = members().flat_map(|(rank, it)| {
            let of_checkpoint = it.states.iter().filter(move |(held, _)| *held == id);
            of_checkpoint.map(move |(_, partitions)| Holding { rank, partitions, stays: true })
        });
        agreement.locate(plan, |partition| Item::State(id, partition), states, |_| true);
    }
    Agreement { misfits, ..agreement }
}

/// Some items of one kind that one member has.
struct Holding<'a> {
    rank: Rank,
    partitions: &'a [PartitionId],
    /// Whether the member goes on keeping those that it does not own.
    stays: bool,
}

impl Agreement {
    /// Adds the transfers and the replicated items of one kind. Every member does this for the whole job, so it takes
    /// one pass. An item comes from the owner's own machine if it can, and otherwise from the lowest rank that has it.
    fn locate<'a>(
        &mut self,
        plan: &AttemptPlan,
        item: impl Fn(PartitionId) -> Item,
        all: impl Iterator<Item = Holding<'a>>,
        takes_it: impl Fn(Rank) -> bool,
    ) {
        let is_one_machine = plan.machines.iter().all(|&machine| machine == 0);
        let mut nearest: Vec<Option<(bool, bool, Rank)>> = vec![None; plan.owners.len()];
        let mut is_replicated = vec![false; plan.owners.len()];
        for Holding { rank, partitions, stays } in all {
            for index in partitions.iter().map(|it| it.index()).filter(|&index| index < plan.owners.len()) {
                let owner = plan.owners[index];
                let (is_other, is_remote) =
                    (rank != owner, plan.machines[rank.index()] != plan.machines[owner.index()]);
                is_replicated[index] |= stays && (is_remote || (is_one_machine && is_other));
                let source = (is_other, is_remote, rank);
                nearest[index] = Some(nearest[index].map_or(source, |other| other.min(source)));
            }
        }
        for (partition, &to) in (0..).map(PartitionId).zip(&*plan.owners) {
            if is_replicated[partition.index()] {
                self.replicated.push(item(partition));
            }
            if let Some((true, _, from)) = nearest[partition.index()].filter(|_| takes_it(to)) {
                self.transfers.push(Transfer { item: item(partition), from, to });
            }
        }
    }
}

/// Returns how many uploads have now been interrupted in a row, and the last of them if it was resumable.
fn review_uploads<'a>(
    stored: Option<CheckpointId>,
    inventories: impl Iterator<Item = &'a Inventory>,
) -> (u32, Option<CheckpointId>) {
    match inventories.map(|inventory| (inventory.last_upload, inventory.interrupted_uploads)).max() {
        None => (0, None),
        Some((None, before)) => (before, None),
        Some((last, _)) if last <= stored => (0, None),
        Some((last, before)) => (before + 1, last.filter(|_| before >= INTERRUPTIONS_BEFORE_RESUMING)),
    }
}

/// Whether every partition's state in a checkpoint is on two machines, or on two members if there is only one machine.
/// Donors do not count, since they are about to go.
fn survives_a_loss(plan: &AttemptPlan, inventories: &[Inventory], id: CheckpointId) -> bool {
    let is_one_machine = plan.machines.iter().all(|&machine| machine == 0);
    let mut keepers = vec![(None, false); plan.owners.len()];
    for (rank, inventory) in inventories.iter().enumerate().take(count_owners(&plan.owners)) {
        let place = if is_one_machine { rank } else { plan.machines[rank] as usize };
        for partition in inventory.states.iter().filter(|(held, _)| *held == id).flat_map(|(_, it)| it) {
            if let Some((first, has_second)) = keepers.get_mut(partition.index()) {
                *has_second |= *first.get_or_insert(place) != place;
            }
        }
    }
    keepers.iter().all(|&(_, has_second)| has_second)
}

/// Returns the checkpoints of which the members hold every partition, oldest first.
fn covered(plan: &AttemptPlan, inventories: &[Inventory]) -> Vec<CheckpointId> {
    let mut coverage: BTreeMap<CheckpointId, Vec<bool>> = BTreeMap::new();
    for (id, partitions) in inventories.iter().flat_map(|inventory| &inventory.states) {
        let is_held = coverage.entry(*id).or_insert_with(|| vec![false; plan.owners.len()]);
        for partition in partitions {
            is_held.get_mut(partition.index()).into_iter().for_each(|slot| *slot = true);
        }
    }
    coverage.into_iter().filter(|(_, is_held)| !is_held.contains(&false)).map(|(id, _)| id).collect()
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::Checkpoint;

    use super::*;
    use crate::inventory::Numbering;

    fn id(attempt: u32, superstep: u64) -> CheckpointId {
        CheckpointId { attempt: Attempt(attempt), superstep }
    }

    /// The nth member owns the nth partition.
    fn plan(machines: &[u32], stored: Option<CheckpointId>) -> AttemptPlan {
        AttemptPlan {
            attempt: Attempt(9),
            author: Default::default(),
            members: machines.len() as u32,
            machines: machines.into(),
            rows: 1,
            addresses: BTreeMap::new(),
            owners: (0..machines.len() as u32).map(Rank).collect(),
            graph: Vec::new(),
            restore: stored.map(|id| Checkpoint { id, files: Vec::new() }),
            may_ask_for_donors: false,
            keeps_segments: false,
            resume_from: None,
        }
    }

    fn holding(states: &[(CheckpointId, &[u32])]) -> Inventory {
        let states = states.iter().map(|(id, held)| (*id, held.iter().copied().map(PartitionId).collect()));
        Inventory { states: states.collect(), ..Inventory::default() }
    }

    #[test]
    fn a_checkpoint_that_lacks_a_partition_gives_way_to_an_older_one_and_then_to_the_stores() {
        let plan = plan(&[0, 1], Some(id(1, 2)));
        let both = holding(&[(id(1, 5), &[0, 1]), (id(1, 9), &[0])]);
        let agreement = agree(&plan, &[both, Inventory::default()]);
        assert_eq!((agreement.checkpoint, agreement.is_from_peers), (Some(id(1, 5)), true));
        let item = Item::State(id(1, 5), PartitionId(1));
        assert_eq!(agreement.transfers, [Transfer { item, from: Rank(0), to: Rank(1) }]);
        assert_eq!(agreement.replicated, [item]);

        let agreement = agree(&plan, &[holding(&[(id(1, 9), &[0])]), Inventory::default()]);
        assert_eq!((agreement.checkpoint, agreement.is_from_peers), (Some(id(1, 2)), false));
    }

    #[test]
    fn a_checkpoint_that_a_later_attempt_abandoned_or_that_is_older_than_the_stores_is_never_used() {
        let abandoned = holding(&[(id(1, 9), &[0, 1])]);
        let lineage = Some(Lineage { attempt: Attempt(2), resumed_from: Some(id(1, 5)), fallback: None });
        let witness = Inventory { lineage, ..holding(&[(id(1, 5), &[0, 1])]) };
        let inventories = [abandoned, witness];
        assert_eq!(agree(&plan(&[0, 1], None), &inventories).checkpoint, Some(id(1, 5)));
        assert_eq!(agree(&plan(&[0, 1], Some(id(2, 7))), &inventories).checkpoint, Some(id(2, 7)));
    }

    #[test]
    fn the_stores_checkpoint_is_read_from_the_store_once_a_member_could_not_restore_it_from_the_peers() {
        let all = [holding(&[(id(1, 5), &[0, 1])]), Inventory { misfit: Some(id(1, 5)), ..holding(&[]) }];
        let agreement = agree(&plan(&[0, 1], Some(id(1, 5))), &all);
        assert_eq!((agreement.checkpoint, agreement.is_from_peers), (Some(id(1, 5)), false));
        assert_eq!(agreement.transfers, []);
    }

    #[test]
    fn an_upload_is_carried_on_once_two_before_it_were_interrupted_and_while_the_members_have_all_of_it() {
        let outcome = |interrupted_uploads, held: &[u32], stored| {
            let states = holding(&[(id(3, 5), held), (id(3, 9), &[0, 1])]);
            let member = Inventory { last_upload: Some(id(3, 5)), interrupted_uploads, ..states };
            let agreement = agree(&plan(&[0, 1], stored), &[member, Inventory::default()]);
            (agreement.interrupted_uploads, agreement.unfinished_upload, agreement.transfers.len())
        };
        assert_eq!(outcome(2, &[0, 1], None), (3, Some(id(3, 5)), 2));
        assert_eq!([outcome(1, &[0, 1], None), outcome(2, &[0], None)], [(2, None, 1), (3, None, 1)]);
        assert_eq!(outcome(2, &[0, 1], Some(id(3, 5))), (0, None, 1));
    }

    #[test]
    fn the_upload_of_a_member_that_has_missed_an_attempt_is_not_carried_on() {
        let lineage =
            |attempt| Some(Lineage { attempt: Attempt(attempt), resumed_from: None, fallback: None });
        let stale = Inventory {
            last_upload: Some(id(3, 5)),
            interrupted_uploads: 2,
            lineage: lineage(3),
            ..holding(&[(id(3, 5), &[0, 1])])
        };
        let current = Inventory { lineage: lineage(4), ..holding(&[(id(4, 2), &[0, 1])]) };
        assert_eq!(agree(&plan(&[0, 1], None), &[stale, current]).unfinished_upload, None);
    }

    #[test]
    fn what_only_donors_have_a_second_copy_of_does_not_replace_the_last_complete_checkpoint() {
        let plan = AttemptPlan { owners: [Rank(0); 2].into(), ..plan(&[0, 1, 2], None) };
        let donor = |own| Inventory {
            complete: Some(id(1, 1)),
            ..holding(&[(id(1, 1), &[0, 1]), (id(1, 2), &[own])])
        };
        let agreement = agree(&plan, &[holding(&[(id(1, 2), &[0, 1])]), donor(0), donor(1)]);
        assert_eq!((agreement.checkpoint, agreement.fallback), (Some(id(1, 2)), Some(id(1, 1))));
    }

    #[test]
    fn a_copy_on_the_owners_machine_is_the_first_source_and_does_not_count_as_a_replica() {
        let all = [holding(&[(id(1, 5), &[0, 1])]), holding(&[]), holding(&[(id(1, 5), &[1, 2])])];
        let agreement = agree(&plan(&[0, 1, 1], None), &all);
        assert_eq!(agreement.transfers.iter().map(|it| it.from).collect::<Vec<_>>(), [Rank(2)]);
        let all = [holding(&[(id(1, 5), &[0])]), holding(&[]), all[2].clone()];
        assert!(agree(&plan(&[0, 1, 1], None), &all).replicated.is_empty());
    }

    #[test]
    fn partitions_under_other_ids_than_most_members_have_are_not_transferred() {
        let member = |numbering, graph: &[u32]| Inventory {
            numbering,
            graph: graph.iter().copied().map(PartitionId).collect(),
            ..Inventory::default()
        };
        let (usual, other) = (Some(Numbering(None)), Some(Numbering(Some(7))));
        let all = [member(usual, &[0, 2]), member(usual, &[1]), member(other, &[3]), member(None, &[])];
        let agreement = agree(&plan(&[0; 4], None), &all);
        assert_eq!(agreement.transfers, [Transfer { item: Item::Survey, from: Rank(0), to: Rank(3) }]);
    }
}
