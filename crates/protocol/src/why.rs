//! Why storage has failed, in words for people and as a fact for code. Nothing is decided by the words, which may quote a path.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

/// The failures of storage that some caller treats in a way of their own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageFault {
    #[default]
    Other,
    /// The disk or the bucket is full.
    NoSpace,
    /// A disk's quota is used up. It may be that of one machine's user.
    Quota,
    /// A disk has opened a file, but cannot read its content.
    BadSector,
    /// A disk that `/etc/fstab` lists is not mounted.
    NoDisk,
    /// A folder lacks the token that the job's submitter has left in it.
    NoToken,
    /// This machine has the disk mounted for reading only.
    ReadOnly,
    /// Only the size of the file was refused.
    TooLarge,
    /// What has answered is not the bucket's server.
    WrongServer,
    /// The server will never complete this upload, so it must be begun again.
    SpoiltUpload,
    /// A server has said that it has made a copy, but has none. It has given up, or somebody has taken the copy at once.
    MissingCopy,
    /// The server has said that the bucket does not exist.
    NoBucket,
    /// The provider asks for fewer requests. That shows that this machine reaches it.
    Throttled,
    /// This process's credentials have expired, and only a new process can have others.
    Expired,
}

/// A message, and the fault that it tells of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Why {
    pub fault: StorageFault,
    pub text: String,
}

impl StorageFault {
    pub fn told_as(self, text: impl Into<String>) -> Why {
        Why { fault: self, text: text.into() }
    }
}

impl From<String> for Why {
    fn from(text: String) -> Why {
        StorageFault::Other.told_as(text)
    }
}

impl From<&str> for Why {
    fn from(text: &str) -> Why {
        StorageFault::Other.told_as(text)
    }
}

impl From<Why> for String {
    fn from(why: Why) -> String {
        why.text
    }
}

impl Deref for Why {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Why {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.text.fmt(formatter)
    }
}
