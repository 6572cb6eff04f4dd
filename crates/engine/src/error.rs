//! Why an attempt cannot go on as it is, for the engine and for the executor around it.

use std::any::Any;
use std::fmt::Display;

use lockstep_program::host::Failure;
use lockstep_protocol::{FailureReason, Why};

/// Sorted by what the caller does next.
#[derive(Clone, Debug, PartialEq)]
pub enum Error {
    /// A newer attempt has begun. Turn to it.
    Interrupted,
    /// The store did not answer. Try the same again.
    Unavailable(Why),
    /// The partitions do not hold the edges that they should. Forget all that was made of the input, and give the attempt up.
    WrongGraph(String),
    /// Give the attempt up, and tell the coordinator.
    FailureReason(FailureReason),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub fn fatal(reason: impl ToString) -> Error {
        Error::FailureReason(FailureReason::Fatal(reason.to_string()))
    }

    pub fn broken(reason: impl ToString) -> Error {
        Error::FailureReason(FailureReason::Broken(reason.to_string()))
    }

    /// For an input that gives other edges than it gave before.
    pub fn input_changed() -> Error {
        Error::fatal(
            "the input has changed since the job first read it, although its files have kept their sizes and times; \
             leave the input alone while a job runs, and submit the job again",
        )
    }

    pub fn refused(reason: impl ToString) -> Error {
        Error::FailureReason(FailureReason::Refused(reason.to_string()))
    }

    /// Makes the error for a panic outside any vertex's call. A program's combiner and `along_edge` run there too.
    pub fn unwound(place: &str, payload: &(dyn Any + Send)) -> Error {
        Error::fatal(match payload.downcast_ref() {
            Some(Failure(why)) => format!("the program failed {place}: {why}"),
            None => format!("an executor panicked {place}: {}", panic_message(payload)),
        })
    }

    /// Ends a call of the program, whose [scope](crate::calls::ComputeScope) then returns this error.
    pub(crate) fn unwind(self) -> ! {
        std::panic::resume_unwind(Box::new(self))
    }

    /// `what` is a part of a checkpoint.
    pub(crate) fn misfit(what: impl Display) -> Error {
        Error::FailureReason(FailureReason::CheckpointDamaged(format!(
            "{what} does not fit this job's graph"
        )))
    }

    pub fn malformed_frame() -> Error {
        Error::broken("a peer sent a frame that does not decode")
    }
}

impl From<lockstep_net::Error> for Error {
    fn from(error: lockstep_net::Error) -> Error {
        match error {
            lockstep_net::Error::Interrupted => Error::Interrupted,
            lockstep_net::Error::Unreachable(peer) => Error::FailureReason(FailureReason::Unreachable(peer)),
            lockstep_net::Error::Mismatch(..) => Error::broken(error),
        }
    }
}

/// A verb, and the reason.
pub(crate) fn how_stopped(payload: &(dyn Any + Send)) -> (&'static str, &str) {
    match payload.downcast_ref() {
        Some(Failure(why)) => ("failed", why),
        None => ("panicked", panic_message(payload)),
    }
}

fn panic_message(payload: &(dyn Any + Send)) -> &str {
    let text = payload.downcast_ref::<String>().map(String::as_str);
    text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message")
}
