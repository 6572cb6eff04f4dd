//! What each member has, and lacks, at the start of an attempt, and what all of them conclude from that.

use lockstep_protocol::{PartitionId, Rank};
use serde::{Deserialize, Serialize};

/// The ids that a survey gives the vertices: a hash of the renumbering, or `None` for the input's own ids.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Numbering(pub Option<u64>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// Its survey's, if it has a survey. Members differ in this if some have read files that were saved
    /// before an attempt that lacked the memory to renumber the graph.
    pub numbering: Option<Numbering>,
    pub missing: Vec<PartitionId>,
    /// The splits of the input that it has in spools. The driver fills this in.
    pub spooled: Vec<usize>,
}

/// Whether the members have all partitions, and all under the same ids.
pub fn is_complete(all: &[Inventory]) -> bool {
    all.iter().all(|inventory| inventory.missing.is_empty() && inventory.numbering == all[0].numbering)
}

/// The rank of a member with the survey that most have.
pub fn survey_holder(all: &[Inventory]) -> Option<usize> {
    let alike = |&rank: &usize| all.iter().filter(|other| other.numbering == all[rank].numbering).count();
    (0..all.len()).filter(|&rank| all[rank].numbering.is_some()).max_by_key(alike)
}

/// By partition, whether its owner lacks it, or has it under other ids than those of `numbering`.
pub fn wanted(all: &[Inventory], owners: &[Rank], numbering: Numbering) -> Vec<bool> {
    let is_stale = |owner: &Rank| all[owner.index()].numbering != Some(numbering);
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
        let all = [None, None, Some(7)].map(|hash| Inventory {
            numbering: Some(Numbering(hash)),
            missing: vec![],
            spooled: vec![],
        });
        assert!(is_complete(&all[..2]) && !is_complete(&all));
        assert_eq!(all[survey_holder(&all).unwrap()].numbering, Some(Numbering(None)));
        assert_eq!(wanted(&all, &[0, 2, 1, 2].map(Rank), Numbering(None)), [false, true, false, true]);
    }
}
