//! From one executor to another's worker, to begin a link. `lockstep-net` has the frames that follow.

use serde::{Deserialize, Serialize};

use crate::{Attempt, CoordinatorId, JobKey, Rank};

/// The first message on any connection to a worker's port.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerHello {
    pub job: JobKey,
    pub attempt: Attempt,
    /// See [`crate::AttemptPlan::author`].
    pub author: CoordinatorId,
    pub from: Rank,
    pub to: Rank,
    /// Which hop of a round the link serves, since two members may have one for each of several.
    pub hop: u8,
    /// If not, the caller wants no link yet. It only says that it is alive, and should be waited for.
    pub is_ready: bool,
    /// Of two connections between the same members in one attempt, the one with the higher number replaces the other.
    pub number: u64,
}

/// A peer's greeting, with what the peer and the worker agreed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub hello: PeerHello,
    /// Whether the executors have a TLS session of their own to begin.
    pub needs_session: bool,
}
