//! Errors, sorted by what the caller does next.

use lockstep_protocol::{JobRef, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The same call would end the same way, until something that the message names is changed.
    #[error("{0}")]
    Refused(String),
    #[error("there is no job {0} in this cluster; `lockstep status` lists those that there are")]
    NoSuchJob(JobRef),
    /// The leader has answered that it does not do this.
    #[error("{1}")]
    Declined(Refusal, String),
    /// No answer came, and nothing has been changed.
    #[error("{0}")]
    Unavailable(String),
    /// A submission or a cancellation was sent, and no answer came. It may have taken effect, and is safe to repeat.
    #[error("{0}")]
    Unconfirmed(String),
}

impl From<lockstep_store::Error> for Error {
    fn from(error: lockstep_store::Error) -> Error {
        match error {
            lockstep_store::Error::Unavailable(message) => Error::Unavailable(message.into()),
            error => Error::Refused(error.to_string()),
        }
    }
}
