//! What a plan remembers so that a later attempt can [keep](crate::KeptPlan) it.

use std::collections::BTreeMap;

use lockstep_net::{Mesh, Routes};
use lockstep_protocol::{Attempt, CoordinatorId, PartitionId, Rank};

use super::sent_lists::SentLists;

/// What a member's plan says of the attempt that it served.
pub(super) struct Lineage {
    /// A log that has lost its tail uses a number again, but never with the same author.
    pub attempt: (Attempt, CoordinatorId),
    pub rank: Rank,
    pub routes: Routes,
    /// Whether the relay buffers have mirrors for guests.
    pub combines_guests: bool,
}

impl Lineage {
    pub fn new(mesh: &Mesh, combines_guests: bool) -> Lineage {
        let attempt = (mesh.attempt(), mesh.author());
        Lineage { attempt, rank: mesh.rank(), routes: mesh.routes().clone(), combines_guests }
    }
}

/// What a plan needs besides in order to be kept.
pub(super) struct Home {
    pub lineage: Lineage,
    pub sent_lists: SentLists,
    /// These are the partitions of the home tape, each with its part of [`Plan::arrivals`](crate::Plan::arrivals).
    pub arrivals: BTreeMap<PartitionId, u64>,
    /// The pager had failed so many reads before it was given the first page.
    pub failed_reads: u64,
}
