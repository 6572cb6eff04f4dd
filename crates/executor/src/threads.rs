//! The error for a thread that cannot be started.

use std::io;

use lockstep_engine::Error;
use lockstep_protocol::FailureReason;

/// A lack of threads is this machine's fault, and not the job's.
pub(crate) fn unstarted(error: io::Error) -> Error {
    Error::FailureReason(FailureReason::Unfit(lockstep_store::no_thread(error).to_string()))
}
