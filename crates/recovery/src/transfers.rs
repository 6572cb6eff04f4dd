//! Who sends which partitions to whom at the start of an attempt.
//!
//! Every member calls [`arrange`] on the same inventories, so all come to the same conclusion.

use lockstep_protocol::{AttemptPlan, PartitionId, Rank};
use serde::{Deserialize, Serialize};

use crate::inventory::{self, Inventory};

/// The unit in which members copy and transfer the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    Survey,
    Graph(PartitionId),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Transfer {
    pub item: Item,
    pub from: Rank,
    pub to: Rank,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Arrangement {
    /// These bring each owner whatever it lacks and another member has.
    pub transfers: Vec<Transfer>,
    /// The partitions of which a member that can fail apart from their owner has a copy.
    pub replicated: Vec<PartitionId>,
}

/// `inventories` are by rank. Of the `plan`, only what is the same for all members is read.
///
/// A partition comes from the owner's own machine if it can, and otherwise from the lowest rank that has it.
pub fn arrange(plan: &AttemptPlan, inventories: &[Inventory]) -> Arrangement {
    let numbering = inventory::survey_holder(inventories).and_then(|rank| inventories[rank].numbering);
    let members = || (0..).map(Rank).zip(inventories);
    let with_survey = || members().filter(|(_, it)| numbering.is_some() && it.numbering == numbering);
    let without_survey = members().filter(|(_, it)| it.numbering.is_none());
    let pairs = without_survey.zip(with_survey().cycle());
    let surveys = pairs.map(|((to, _), (from, _))| Transfer { item: Item::Survey, from, to });
    let mut arrangement = Arrangement { transfers: surveys.collect(), replicated: Vec::new() };

    let is_one_machine = plan.machines.iter().all(|&machine| machine == 0);
    let mut nearest: Vec<Option<(bool, bool, Rank)>> = vec![None; plan.owners.len()];
    let mut is_replicated = vec![false; plan.owners.len()];
    for (rank, inventory) in with_survey() {
        // An old owner is about to drop the partitions that it has laid out, so those are no copies.
        let laid_out = inventory.graph.iter().map(|it| (it.index(), false));
        let copies = inventory.graph_copies.iter().map(|it| (it.index(), true));
        for (index, stays) in laid_out.chain(copies).filter(|&(index, _)| index < plan.owners.len()) {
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
            arrangement.replicated.push(partition);
        }
        // An owner whose graph has other ids builds all of its partitions again.
        if let Some((true, _, from)) = nearest[partition.index()]
            && [None, numbering].contains(&inventories[to.index()].numbering)
        {
            arrangement.transfers.push(Transfer { item: Item::Graph(partition), from, to });
        }
    }
    arrangement
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inventory::Numbering;

    const USUAL: Option<Numbering> = Some(Numbering(None));

    /// The nth member owns the nth partition.
    fn plan(machines: &[u32]) -> AttemptPlan {
        let members = machines.len() as u32;
        AttemptPlan {
            members,
            machines: machines.into(),
            owners: (0..members).map(Rank).collect(),
            ..AttemptPlan::default()
        }
    }

    fn ids(numbers: &[u32]) -> Vec<PartitionId> {
        numbers.iter().copied().map(PartitionId).collect()
    }

    #[test]
    fn a_copy_on_the_owners_machine_is_the_first_source_and_does_not_count_as_a_replica() {
        let holding =
            |copies| Inventory { numbering: USUAL, graph_copies: ids(copies), ..Inventory::default() };
        let transfers =
            arrange(&plan(&[0, 1, 1]), &[holding(&[0, 1]), holding(&[]), holding(&[1, 2])]).transfers;
        assert_eq!(transfers, [Transfer { item: Item::Graph(PartitionId(1)), from: Rank(2), to: Rank(1) }]);
        assert!(
            arrange(&plan(&[0, 1, 1]), &[holding(&[0]), holding(&[]), holding(&[1, 2])])
                .replicated
                .is_empty()
        );
    }

    #[test]
    fn partitions_under_other_ids_than_most_members_have_are_not_transferred() {
        let member = |numbering, graph| Inventory { numbering, graph: ids(graph), ..Inventory::default() };
        let other = Some(Numbering(Some(7)));
        let all = [member(USUAL, &[0, 2]), member(USUAL, &[1]), member(other, &[3]), member(None, &[])];
        let transfers = arrange(&plan(&[0; 4]), &all).transfers;
        assert_eq!(transfers, [Transfer { item: Item::Survey, from: Rank(0), to: Rank(3) }]);
    }
}
