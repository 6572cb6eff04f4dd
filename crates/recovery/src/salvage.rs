//! How a member of a paused job saves what it holds of a checkpoint, before its worker goes to another job.
//!
//! The attempt is halted and has lost members, so nothing here is collective. Each member reports its holdings, the
//! coordinator names a checkpoint, and each saves all that it has of that, its own states and its copies alike.
//!
//! Invariant: a member saves at most one file for each checkpoint, under a name that no other upload has.

use std::collections::BTreeMap;

use lockstep_protocol::{CheckpointId, HeldPart, Holdings, PartitionId, SavedFile};

use crate::agreement::Item;
use crate::kept::Kept;
use crate::task::{Data, State};

/// One file of a salvage. It ends with [`crate::Member::handle_salvaged`], unless some of the states
/// [are damaged](crate::Member::handle_damage).
pub struct SalvageUpload<D: Data> {
    pub path: String,
    pub id: CheckpointId,
    /// The copies among these have not been verified.
    pub states: Vec<(PartitionId, State<D>)>,
}

/// It serves one attempt.
#[derive(Default)]
pub struct Salvager {
    pub files: BTreeMap<CheckpointId, SavedFile>,
    /// Whether the member's request for a permit is the salvage's, so that the halted threads must leave it alone.
    pub has_the_request: bool,
}

impl Salvager {
    pub fn holdings<D: Data>(&self, kept: &Kept<D>) -> Holdings {
        let mut held = BTreeMap::from_iter(usable_states(kept));
        held.extend(self.files.iter().map(|(&id, file)| (id, file.partitions.clone())));
        let part = |(id, partitions)| HeldPart { id, partitions, file: self.files.get(&id).cloned() };
        Holdings {
            agreed_in: kept.replicas.lineage.map(|lineage| lineage.attempt),
            misfit: kept.replicas.misfit,
            parts: held.into_iter().map(part).collect(),
        }
    }

    /// Returns the states that are still to be saved of a checkpoint.
    pub fn unsaved<D: Data>(&self, id: CheckpointId, kept: &Kept<D>) -> Vec<(PartitionId, State<D>)> {
        let held = usable_states(kept).into_iter().find(|(it, _)| *it == id && !self.files.contains_key(it));
        let copy = |partition| State::Copy(kept.replicas.copies[&Item::State(id, partition)].clone());
        let state = |partition| (partition, kept.state(id, partition).unwrap_or_else(|| copy(partition)));
        held.into_iter().flat_map(|(_, partitions)| partitions).map(state).collect()
    }
}

/// A file must say how its vertices are numbered, which a member without a survey does not know.
fn usable_states<D: Data>(kept: &Kept<D>) -> Vec<(CheckpointId, Vec<PartitionId>)> {
    let inventory = kept.inventory();
    if inventory.numbering.is_some() { inventory.states } else { Vec::new() }
}
