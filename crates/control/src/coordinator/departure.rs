//! How a coordinator goes when it is given notice, within [`GRACE`].
//!
//! A leader first sees its workers' hand-overs through, since they may share its machine or its fate and
//! cannot log a checkpoint without it. Then its last beacon tells the standbys not to wait for it.

use std::time::Duration;

use lockstep_protocol::Beacon;

use super::election::say_farewell;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::membership::Membership;
use crate::periods::SIGNAL_SPREAD;
use crate::{GRACE, Tick};

/// How long a coordinator that is leaving tries to write its last beacon. Without it, the standbys wait for the failure timeout.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(2);

/// Times are real, since whoever gave the notice does not stop the clock for our pauses.
pub(super) struct Shutdown {
    io: Io,
    noticed_at: Tick,
    /// The task that writes the last beacon, and when it began.
    farewell: Option<(Task<()>, Tick)>,
}

impl Shutdown {
    pub fn begin(io: &Io) -> Shutdown {
        tracing::info!("this coordinator has been given notice");
        io.step_soon();
        Shutdown { io: io.clone(), noticed_at: io.clock().real, farewell: None }
    }

    /// Whether a leader that is busy should lead a little longer.
    pub fn lingers(&self, membership: &Membership) -> bool {
        let waited = self.io.clock().real - self.noticed_at;
        waited < SIGNAL_SPREAD || (membership.anyone_is_leaving() && waited + 2 * FAREWELL_TIMEOUT < GRACE)
    }

    /// Says whether that is done, or not worth waiting for any more.
    pub fn say_farewell(&mut self, config: &Config, beacon: Beacon) -> bool {
        let now = self.io.clock().real;
        let start = || (Task::start(&self.io, |io| say_farewell(io, config.clone(), beacon)), now);
        let (farewell, began) = self.farewell.get_or_insert_with(start);
        farewell.poll().is_some() || now - *began >= FAREWELL_TIMEOUT
    }
}
