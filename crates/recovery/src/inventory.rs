//! What each member has, and lacks, at the start of an attempt, and what all of them conclude from that.

use std::collections::BTreeMap;

use lockstep_protocol::{PartitionId, Rank};
use serde::{Deserialize, Serialize};

use crate::costs::GraphCosts;

/// The ids that a survey gives the vertices: a hash of the renumbering, or `None` for the input's own ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Numbering(pub Option<u64>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// Its survey's, if it has a survey. Members differ in this if some have read files that were saved
    /// before an attempt that lacked the memory to renumber the graph.
    pub numbering: Option<Numbering>,
    pub missing: Vec<PartitionId>,
    /// How many of those are in the saved graph.
    pub missing_but_saved: usize,
    /// The partitions that it has laid out. It is about to drop those that it no longer owns.
    pub graph: Vec<PartitionId>,
    /// The partitions that leavers have handed to it.
    pub graph_copies: Vec<PartitionId>,
    pub graph_costs: GraphCosts,
    /// Whether a rebuild has failed on this member for a reason that the next one can avoid.
    pub has_failed_to_rebuild: bool,
    /// See [`lockstep_protocol::Progress::graph_missed_by`].
    pub graph_missed_by: Option<Rank>,
    /// Whether it knows that the attempt resumes from a checkpoint of the finished computation, which has its numbering.
    pub resumes_at_end: bool,
    /// The splits of the input that it has in spools. The driver fills this in.
    pub spooled: Vec<usize>,
}

/// Whether the members have all partitions, and all under the same ids.
pub fn is_complete(all: &[Inventory]) -> bool {
    all.iter().all(|inventory| inventory.missing.is_empty() && inventory.numbering == all[0].numbering)
}

/// Whether the members can write the output from the checkpoint alone. No survey may have other ids than that has.
pub(crate) fn only_writing_is_left(all: &[Inventory]) -> bool {
    let fits_all =
        |candidate: &Inventory| all.iter().all(|it| [None, candidate.numbering].contains(&it.numbering));
    all.iter().find(|inventory| inventory.resumes_at_end).is_some_and(fits_all)
}

/// Whether to read the saved graph, rather than build all that is missing, in a job of so many `partitions`.
/// If any of it is not saved, the members must go through their spools anyway.
pub(crate) fn is_worth_reading(all: &[Inventory], partitions: usize) -> bool {
    let costs = graph_costs(all);
    let (missing, saved) = count_missing_and_saved(all);
    let has_built_before = !costs.rebuilding.is_zero();
    saved > 0
        && (saved == missing || !has_built_before)
        && (has_failed_to_rebuild(all) || !costs.favours_rebuilding(missing as f64 / partitions as f64))
}

/// Returns the worst that any member has measured.
pub fn graph_costs(all: &[Inventory]) -> GraphCosts {
    all.iter().map(|inventory| inventory.graph_costs).fold(GraphCosts::default(), GraphCosts::merge)
}

/// Returns how many partitions their owners lack, and how many of those are in the saved graph.
pub(crate) fn count_missing_and_saved(all: &[Inventory]) -> (usize, usize) {
    all.iter().fold((0, 0), |(missing, saved), it| (missing + it.missing.len(), saved + it.missing_but_saved))
}

pub(crate) fn has_failed_to_rebuild(all: &[Inventory]) -> bool {
    all.iter().any(|inventory| inventory.has_failed_to_rebuild)
}

/// The rank of a member with the survey that most have.
pub fn survey_holder(all: &[Inventory]) -> Option<usize> {
    let mut counts = BTreeMap::new();
    all.iter().for_each(|inventory| *counts.entry(inventory.numbering).or_insert(0) += 1);
    (0..all.len())
        .filter(|&rank| all[rank].numbering.is_some())
        .max_by_key(|&rank| counts[&all[rank].numbering])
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
    use std::time::Duration;

    use super::*;

    #[test]
    fn lost_partitions_are_read_unless_one_is_unsaved_or_the_store_is_slower_than_a_rebuild() {
        let is_read = |missing_but_saved, saving_seconds| {
            let [rebuilding, saving] = [2, saving_seconds].map(Duration::from_secs);
            let graph_costs =
                GraphCosts { rebuilding, saving, saved_bytes: 1 << 30, ..GraphCosts::default() };
            let spare = Inventory {
                missing: vec![PartitionId(0), PartitionId(1)],
                missing_but_saved,
                ..Inventory::default()
            };
            is_worth_reading(&[spare, Inventory { graph_costs, ..Inventory::default() }], 20)
        };
        assert_eq!([is_read(2, 19), is_read(2, 21), is_read(1, 1)], [true, false, false]);
    }

    #[test]
    fn a_member_with_other_ids_than_most_is_sent_its_partitions_again() {
        let all = [None, None, Some(7)]
            .map(|hash| Inventory { numbering: Some(Numbering(hash)), ..Inventory::default() });
        assert!(is_complete(&all[..2]) && !is_complete(&all));
        assert_eq!(all[survey_holder(&all).unwrap()].numbering, Some(Numbering(None)));
        assert_eq!(wanted(&all, &[0, 2, 1, 2].map(Rank), Numbering(None)), [false, true, false, true]);
    }
}
