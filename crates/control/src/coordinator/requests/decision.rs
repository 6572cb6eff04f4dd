//! What the leader does with a request in one step.

use lockstep_protocol::Reply;
use lockstep_store::Error;

use crate::io::Task;
use crate::ledger::Entry;

/// The look at a job's output that a request waits for.
pub(super) type Validation = Task<Result<(), Error>>;

pub(super) enum SubmissionDecision {
    Wait,
    Tell(Reply),
    TellIfStillLeading(Reply),
    Log(Entry),
}
