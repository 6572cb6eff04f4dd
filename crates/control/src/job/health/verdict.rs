//! What the failure detectors conclude about an attempt and its members.

use std::time::Duration;

use lockstep_protocol::Rank;

use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::staffing::{Crowding, Exclusions};

#[derive(Clone)]
pub(crate) enum Health {
    Sound,
    /// Something is wrong, and the evidence is still coming in.
    Failing(String),
    /// The attempt is over, and the job pauses before the next. Younger jobs need not wait for it.
    Waiting(String),
    /// The attempt must be replaced.
    Over(String),
    /// The job must fail.
    Hopeless(String),
}

/// Members that are to leave by a move.
#[derive(Clone)]
pub(crate) struct Departure {
    /// Ascending.
    pub leavers: Vec<Rank>,
    pub reason: String,
}

/// A member to go on without, and why, in words that follow its name.
pub(super) type Eviction = (Rank, String);

/// The members to go on without for one reason.
#[derive(Default)]
pub(super) struct Verdict {
    pub evictions: Vec<Eviction>,
    /// Whether the fault lies in their machines, so that no other worker there may take their place.
    pub excludes_machines: bool,
    /// Whether they go for their broken links.
    pub are_cut_off: bool,
    /// The seconds that a superstep takes with them, if they go for slowing supersteps down.
    pub pace: Option<f64>,
    /// This is set if they may do in a larger team.
    pub crowding: Option<Crowding>,
}

impl Verdict {
    pub fn reason(&self, attempt: &LiveAttempt) -> Option<String> {
        self.evictions.last().map(|(rank, why)| format!("worker {} {why}", attempt.name(*rank)))
    }

    pub fn impose(
        &self,
        exclusions: &mut Exclusions,
        attempt: &LiveAttempt,
        now: Tick,
        failure_timeout: Duration,
    ) {
        for (rank, why) in &self.evictions {
            exclusions.impose(attempt.worker(*rank), why, self.are_cut_off, now, failure_timeout);
            exclusions.note_crowding(attempt.worker(*rank), self.crowding);
            if self.excludes_machines {
                exclusions.widen_to_machine(attempt.worker(*rank));
            }
        }
    }
}
