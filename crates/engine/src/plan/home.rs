//! What a plan remembers so that a later attempt can [keep](crate::KeptPlan) it.

use lockstep_net::{Mesh, Routes};
use lockstep_protocol::{Attempt, CoordinatorId, Rank};

use crate::Page;

/// What a member's plan says of the attempt that it served, apart from its own rank there. All members have the same.
#[derive(Clone)]
pub(super) struct Lineage {
    /// A log that has lost its tail uses a number again, but never with the same author.
    pub attempt: (Attempt, CoordinatorId),
    pub routes: Routes,
    /// By partition, whether it is *at home:* its owner has had it ever since all members planned afresh. The others are guests.
    pub is_at_home: Vec<bool>,
    /// Whether the relay buffers have mirrors for guests.
    pub combines_guests: bool,
}

/// What a plan needs besides in order to be kept.
pub(super) struct Home {
    pub lineage: Lineage,
    pub rank: Rank,
    /// These are the lists of the home tape's runs.
    pub sent_lists: Vec<Page>,
    /// See [`Plan::arrivals`](crate::Plan::arrivals). This leaves out the member's guests.
    pub arrivals: u64,
    /// The pager had failed so many reads before it was given the first page.
    pub failed_reads: u64,
}

impl Home {
    pub fn new(
        mesh: &Mesh,
        partitions: usize,
        sent_lists: Vec<Page>,
        arrivals: u64,
        failed_reads: u64,
    ) -> Home {
        let lineage = Lineage {
            attempt: (mesh.attempt(), mesh.author()),
            routes: mesh.routes().clone(),
            is_at_home: vec![true; partitions],
            combines_guests: false,
        };
        Home { lineage, rank: mesh.rank(), sent_lists, arrivals, failed_reads }
    }
}
