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

/// Returns the transfers that bring each owner whatever it lacks and another member has.
/// `inventories` are by rank. Of the `plan`, only what is the same for all members is read.
///
/// A partition comes from the owner's own machine if it can, and otherwise from the lowest rank that has it.
pub fn arrange(plan: &AttemptPlan, inventories: &[Inventory]) -> Vec<Transfer> {
    let numbering = inventory::survey_holder(inventories).and_then(|rank| inventories[rank].numbering);
    let members = || (0..).map(Rank).zip(inventories);
    let with_survey = || members().filter(|(_, it)| numbering.is_some() && it.numbering == numbering);
    let without_survey = members().filter(|(_, it)| it.numbering.is_none());
    let pairs = without_survey.zip(with_survey().cycle());
    let surveys = pairs.map(|((to, _), (from, _))| Transfer { item: Item::Survey, from, to });
    let mut transfers = Vec::from_iter(surveys);

    let mut nearest: Vec<Option<(bool, bool, Rank)>> = vec![None; plan.owners.len()];
    for (rank, inventory) in with_survey() {
        let held = inventory.graph.iter().chain(&inventory.graph_copies).map(|id| id.index());
        for index in held.filter(|&index| index < plan.owners.len()) {
            let owner = plan.owners[index];
            let source = (rank != owner, plan.machines[rank.index()] != plan.machines[owner.index()], rank);
            nearest[index] = Some(nearest[index].map_or(source, |other| other.min(source)));
        }
    }
    for (partition, &to) in (0..).map(PartitionId).zip(&*plan.owners) {
        // An owner whose graph has other ids builds all of its partitions again.
        if let Some((true, _, from)) = nearest[partition.index()]
            && [None, numbering].contains(&inventories[to.index()].numbering)
        {
            transfers.push(Transfer { item: Item::Graph(partition), from, to });
        }
    }
    transfers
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
    fn a_copy_on_the_owners_machine_is_the_first_source() {
        let holding =
            |copies| Inventory { numbering: USUAL, graph_copies: ids(copies), ..Inventory::default() };
        let transfers = arrange(&plan(&[0, 1, 1]), &[holding(&[0, 1]), holding(&[]), holding(&[1, 2])]);
        assert_eq!(transfers, [Transfer { item: Item::Graph(PartitionId(1)), from: Rank(2), to: Rank(1) }]);
    }

    #[test]
    fn partitions_under_other_ids_than_most_members_have_are_not_transferred() {
        let member = |numbering, graph| Inventory { numbering, graph: ids(graph), ..Inventory::default() };
        let other = Some(Numbering(Some(7)));
        let all = [member(USUAL, &[0, 2]), member(USUAL, &[1]), member(other, &[3]), member(None, &[])];
        let transfers = arrange(&plan(&[0; 4]), &all);
        assert_eq!(transfers, [Transfer { item: Item::Survey, from: Rank(0), to: Rank(3) }]);
    }
}
