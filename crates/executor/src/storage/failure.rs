//! What the errors of the store and of the input mean for an attempt.

use std::time::Instant;

use lockstep_engine::Error;
use lockstep_protocol::{FailureReason, Footprint, InputFault, Rank, StorageFault, abridged};

use super::bad_sectors::BadSectors;

pub fn of_store(error: lockstep_store::Error) -> Error {
    match error.after_contact() {
        error @ lockstep_store::Error::Refused(_) => Error::refused(error),
        error => Error::Unavailable(error.into()),
    }
}

/// A job can compute on without its saved files, so one that is too large holds only the saving up, as a full store does.
pub fn of_upload(error: lockstep_store::Error) -> Error {
    if error.is_too_large() { Error::Unavailable(error.into()) } else { of_store(error) }
}

/// For reading what was saved: if it is gone or spoilt, asking again will not help.
pub fn of_saved(error: lockstep_store::Error) -> Error {
    match error {
        lockstep_store::Error::Refused(_) | lockstep_store::Error::Unavailable(_) => of_store(error),
        _ => damaged(error),
    }
}

/// A file of the checkpoint may be missing only from this machine's view of the store.
pub fn of_checkpoint(error: lockstep_store::Error, rank: Rank) -> Error {
    match error {
        lockstep_store::Error::NotFound(_) => {
            Error::FailureReason(FailureReason::CheckpointMissing(error.to_string()))
        }
        lockstep_store::Error::Corrupt(why) => {
            Error::FailureReason(FailureReason::StoredSegmentCorrupt { rank, why })
        }
        _ => of_saved(error),
    }
}

/// No attempt can do without the program's code, whose path in the store is given. If that is missing or stays
/// unreadable, the fault may be this machine's, so the leader tries it too.
pub fn of_code(error: lockstep_store::Error, path: &str, bad_sectors: &BadSectors) -> Error {
    let why = format!("cannot fetch the program's code: {error}; submit the job again");
    let is_out_of_sight =
        matches!(error, lockstep_store::Error::NotFound(_)) || error.fault() == StorageFault::BadSector;
    match bad_sectors.judge(Instant::now(), path, error) {
        error @ (lockstep_store::Error::Refused(_) | lockstep_store::Error::Unavailable(_)) => {
            of_store(error)
        }
        _ if is_out_of_sight => {
            Error::FailureReason(FailureReason::CodeMissing { path: path.to_owned(), why })
        }
        _ => Error::fatal(why),
    }
}

pub fn damaged(what: impl ToString) -> Error {
    Error::FailureReason(FailureReason::CheckpointDamaged(what.to_string()))
}

/// An old copy under a bare mount point says nothing of the input, which is only missing on this machine.
pub fn unless_disk_is_missing(failure: FailureReason) -> FailureReason {
    match failure {
        FailureReason::Unreadable { url, .. } if let Some(why) = lockstep_formats::missing_disk_of(&url) => {
            let why = format!("{url} has vanished since the job listed it: {why}");
            FailureReason::Unreadable { url, fault: InputFault::Missing, why }
        }
        failure => failure,
    }
}

pub fn of_input(error: lockstep_formats::Error) -> Error {
    match error {
        lockstep_formats::Error::BadInput(why) => Error::fatal(abridged(why)),
        lockstep_formats::Error::Inaccessible { url, fault, why } => {
            Error::FailureReason(FailureReason::Unreadable { url, fault, why: abridged(why) })
        }
        lockstep_formats::Error::Unavailable(why) => Error::Unavailable(why),
        lockstep_formats::Error::NoRoom { why, needed_bytes, .. } => {
            tracing::warn!("{why}");
            // The next page may be larger, and lie beside those of the other columns.
            let [need, enough] = [1, 2].map(|times| Footprint::in_memory(times * needed_bytes, 1));
            Error::FailureReason(FailureReason::OutOfMemory(need.in_doubt_up_to(enough)))
        }
    }
}
