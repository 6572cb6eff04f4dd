//! What the failure detectors conclude about an attempt and its members.

use lockstep_protocol::{Rank, WorkerInfo};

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
    /// The job must be [held](crate::ledger::JobEvent::Held).
    Unproven(String),
}

/// Members that are to leave by a move.
#[derive(Clone)]
pub(crate) struct Departure {
    /// The ranks are in ascending order.
    pub leavers: Vec<Rank>,
    pub reason: String,
}

/// Returns a sentence that names the first of the workers, if there are any. Its verb comes in the singular and the plural.
pub(crate) fn describe_workers<'a>(
    mut workers: impl Iterator<Item = &'a WorkerInfo>,
    [one, several]: [&str; 2],
) -> Option<String> {
    Some(match (&workers.next()?.name, workers.count()) {
        (first, 0) => format!("worker {first} {one}"),
        (first, others) => format!("worker {first} and {others} more {several}"),
    })
}
