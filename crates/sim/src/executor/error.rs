//! Why a simulated executor's task ends early.

use lockstep_protocol::FailureReason;
use lockstep_store::Error as StoreError;

pub enum Error {
    Interrupted,
    Unavailable(lockstep_protocol::Why),
    FailureReason(FailureReason),
}

pub type Result<T> = std::result::Result<T, Error>;

pub fn of_store(error: StoreError) -> Error {
    match error {
        StoreError::Refused(reason) => Error::FailureReason(FailureReason::Refused(reason.into())),
        _ => Error::Unavailable(error.into()),
    }
}
