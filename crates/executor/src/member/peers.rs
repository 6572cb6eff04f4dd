//! The part of an attempt that the control channel's threads share with the computation.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lockstep_net::Mesh;
use lockstep_protocol::{AttemptPlan, Rank};

pub(super) struct Peers {
    pub plan: Arc<AttemptPlan>,
    pub mesh: Arc<Mesh>,
    /// Whether the computing thread has freed what the last attempt left.
    pub has_torn_down: AtomicBool,
}

impl Peers {
    pub fn new(plan: Arc<AttemptPlan>, mesh: Mesh) -> Arc<Peers> {
        Arc::new(Peers { plan, mesh: Arc::new(mesh), has_torn_down: false.into() })
    }

    /// Returning gigabytes to the system holds locks of the allocator and the kernel, which can stall every thread for seconds.
    /// So until it links, a member reports that it cannot judge its peers. The leader then goes by its worker's
    /// heartbeats, and does not take such a stall for a freeze.
    pub fn silent_peers(&self) -> Option<Vec<Rank>> {
        self.mesh.silent_peers().filter(|_| self.has_torn_down.load(Relaxed))
    }
}
