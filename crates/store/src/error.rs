//! The store's errors, sorted by what the caller does next.

use lockstep_protocol::{StorageFault, Why};

/// Why a call failed. Each message names the object's whole URL.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// There is no such object.
    #[error("{0}")]
    NotFound(String),
    /// A create-only write found an object in place. After a lost reply, it may be the caller's own.
    #[error("{0}")]
    AlreadyExists(String),
    /// A bundle is truncated, damaged, or was written under another path; or a staged object's data is lost.
    #[error("{0}")]
    Corrupt(String),
    /// The object is no longer the version that the caller listed.
    #[error("{0}")]
    Changed(String),
    /// An outage, a timeout or a full disk, which may pass. A write may or may not have happened.
    #[error("{0}")]
    Unavailable(Why),
    /// A bad URL, a missing permission or a missing bucket, which trying again will not fix.
    #[error("{0}")]
    Refused(Why),
}

/// The result of a call to a store.
pub type Result<T> = std::result::Result<T, Error>;

impl From<Error> for Why {
    fn from(error: Error) -> Why {
        match error {
            Error::Unavailable(why) | Error::Refused(why) => why,
            error => error.to_string().into(),
        }
    }
}

impl Error {
    /// Returns an outage.
    pub fn unavailable(why: impl Into<Why>) -> Error {
        Error::Unavailable(why.into())
    }

    /// Returns a refusal.
    pub fn refused(why: impl Into<Why>) -> Error {
        Error::Refused(why.into())
    }

    /// Returns the fault, which whoever rewords this error must pass on.
    pub fn fault(&self) -> StorageFault {
        match self {
            Error::Unavailable(why) | Error::Refused(why) => why.fault,
            _ => StorageFault::Other,
        }
    }

    /// Returns whether a call has found a [listed disk](crate::Store::at) missing.
    pub fn lacks_disk(&self) -> bool {
        matches!(self, Error::Unavailable(why) if why.fault == StorageFault::NoDisk)
    }

    /// Returns whether a call has found another folder than the one that is meant, by either sign.
    pub fn is_misplaced(&self) -> bool {
        self.lacks_token() || self.lacks_disk()
    }

    /// Returns the outage of a folder whose listed disk is missing.
    pub fn no_disk(complaint: &str) -> Error {
        Error::Unavailable(
            StorageFault::NoDisk
                .told_as(format!("{complaint}; mount it on this machine, or correct that line")),
        )
    }

    /// Returns whether a call has found no [token](crate::Store::at).
    pub fn lacks_token(&self) -> bool {
        matches!(self, Error::Unavailable(why) if why.fault == StorageFault::NoToken)
    }

    /// Returns the outage of a `folder` that lacks the file `token`. The `cause` is empty if the file is simply absent.
    pub fn no_token(folder: &str, token: &str, cause: &str) -> Error {
        Error::Unavailable(StorageFault::NoToken.told_as(format!(
            "on this machine, {folder} is not the folder that the job was submitted with{cause}; mount its disk again, or if it has \
             been deleted or emptied, repeat the submission under the same --job-id, or make the empty file {token}"
        )))
    }

    pub(crate) fn map_message(mut self, change: impl FnOnce(&str) -> String) -> Error {
        let (Error::NotFound(message)
        | Error::AlreadyExists(message)
        | Error::Corrupt(message)
        | Error::Changed(message)
        | Error::Unavailable(Why { text: message, .. })
        | Error::Refused(Why { text: message, .. })) = &mut self;
        *message = change(message);
        self
    }

    /// Whether only the size of the object was refused.
    pub fn is_too_large(&self) -> bool {
        matches!(self, Error::Refused(why) if why.fault == StorageFault::TooLarge)
    }

    /// Whether a write was refused for the way in which this machine has a disk mounted.
    pub fn is_read_only(&self) -> bool {
        matches!(self, Error::Refused(why) if why.fault == StorageFault::ReadOnly)
    }

    /// For a bucket that the job has reached before, so that its endpoint is known to be right. If something else
    /// answers there now, that is an outage.
    pub fn after_contact(self) -> Error {
        match self {
            Error::Refused(why) if why.fault == StorageFault::WrongServer => Error::Unavailable(why),
            error => error,
        }
    }

    pub(crate) fn wrong_server(message: &str, advice: &str) -> Error {
        Error::Refused(StorageFault::WrongServer.told_as(format!(
            "{message}; what has answered does not seem to be the bucket's server, so {advice}"
        )))
    }

    pub(crate) fn too_large(message: &str) -> Error {
        Error::Refused(StorageFault::TooLarge.told_as(format!(
            "{message}; raise `ulimit -f`, or choose a file system that takes larger files"
        )))
    }

    pub(crate) fn not_found(url: &str) -> Error {
        Error::NotFound(format!("{url} does not exist"))
    }

    pub(crate) fn already_exists(url: &str) -> Error {
        Error::AlreadyExists(format!("{url} already exists"))
    }

    pub(crate) fn changed(url: &str) -> Error {
        Error::Changed(format!("{url} has changed since it was listed"))
    }
}
