//! What each member has, and lacks, at the start of an attempt, and what all of them conclude from that.

use lockstep_graph::Renumbering;
use lockstep_protocol::{PartitionId, Rank};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Inventory {
    /// Its survey's, if it has a survey. Members differ in this if some have read files that were saved
    /// before an attempt that lacked the memory to renumber the graph.
    pub renumbering: Option<Option<Renumbering>>,
    pub missing: Vec<PartitionId>,
    pub spooled: Vec<usize>,
}

/// Whether the members have all partitions, and all under the same ids.
pub fn is_complete(all: &[Inventory]) -> bool {
    all.iter().all(|inventory| inventory.missing.is_empty() && inventory.renumbering == all[0].renumbering)
}

/// The rank of a member with the survey that most have.
pub fn survey_holder(renumberings: impl Iterator<Item = Option<Option<Renumbering>>>) -> Option<usize> {
    let all = Vec::from_iter(renumberings);
    let alike = |&rank: &usize| all.iter().filter(|other| **other == all[rank]).count();
    (0..all.len()).filter(|&rank| all[rank].is_some()).max_by_key(alike)
}

/// By partition, whether its owner lacks it, or has it under other ids than those of `renumbering`.
pub fn wanted(all: &[Inventory], owners: &[Rank], renumbering: Option<Renumbering>) -> Vec<bool> {
    let is_stale = |owner: &Rank| all[owner.index()].renumbering != Some(renumbering);
    let mut wanted: Vec<bool> = owners.iter().map(is_stale).collect();
    all.iter()
        .flat_map(|inventory| &inventory.missing)
        .for_each(|partition| wanted[partition.index()] = true);
    wanted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_with_other_ids_than_most_is_sent_its_partitions_again() {
        let all = [None, None, Some(Renumbering(7))].map(|renumbering| Inventory {
            renumbering: Some(renumbering),
            missing: vec![],
            spooled: vec![],
        });
        assert!(is_complete(&all[..2]) && !is_complete(&all));
        assert_eq!(all[survey_holder(all.iter().map(|it| it.renumbering)).unwrap()].renumbering, Some(None));
        assert_eq!(wanted(&all, &[0, 2, 1, 2].map(Rank), None), [false, true, false, true]);
    }
}
