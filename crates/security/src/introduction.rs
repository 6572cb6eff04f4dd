//! The first message on every authenticated connection.

use lockstep_protocol::{VERSION, WorkerBuild};
use serde::{Deserialize, Serialize};

/// Who one end of a connection is. Every version sends this first and in this form, so that any two can say
/// whom they refused, and why.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// The protocol's version.
    pub version: u32,
    /// A worker gives this when it calls a coordinator.
    pub worker: Option<WorkerBuild>,
}

impl Default for Introduction {
    fn default() -> Introduction {
        Introduction { version: VERSION, worker: None }
    }
}
