//! What a machine asks of stores and of its host, one step at a time.
//!
//! Several operations may be in flight, and they may take effect in any order. A driver answers each
//! exactly once, however late. [`Answer::Advancing`] does not count as that.

use std::num::NonZeroU32;
use std::ops::Range;

use lockstep_protocol::{InputSpec, PinnedInput, Place};
use lockstep_store::{Bytes, Error, IncompleteUpload, Object, Owned};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OperationId(pub u64);

/// [`Error::Unavailable`] is retried. Bad input and an unusable folder are [`Error::Refused`].
pub type Outcome = Result<Answer, Error>;

#[derive(Clone, Debug, PartialEq)]
pub enum Operation {
    /// One call to the store at a place.
    Store { place: Place, path: String, call: StoreCall },
    /// Lists a job's input files. Gives [`Answer::Input`], or [`Answer::Denied`] if this machine does not have them.
    /// It keeps to the files of the `earlier` listing, unless that is empty or cannot be read. If it is empty, and the job is
    /// known to have a number of `files`, it keeps to that many of the oldest.
    ListInput { input: Box<InputSpec>, ignore_fstab: bool, earlier: Bytes, files: Option<NonZeroU32> },
    /// Gives [`Answer::Objects`]: the files that `ListInput` would give, even if it would refuse them.
    FindInput { input: Box<InputSpec>, ignore_fstab: bool },
    /// Refuses if a file in this encoded listing has changed. Gives [`Error::Corrupt`] if the listing is damaged.
    CheckInput { listing: Bytes, ignore_fstab: bool },
    /// Gives [`Answer::Gone`]: whether this address refuses connections, or hangs up on them at once.
    ProbeAddress(String),
    /// Gives [`Answer::Gone`]: whether this process was on this host and has certainly ended.
    ProbeProcess(ProcessName),
}

/// The calls of [`lockstep_store::Store`] that have the same names.
#[derive(Clone, Debug, PartialEq)]
pub enum StoreCall {
    Get,
    /// It is answered like a listing of that one object.
    Head,
    Peek {
        most_bytes: u64,
    },
    SampleNames {
        most: usize,
    },
    Checksum,
    /// Reads these bytes of the object, and discards them.
    TryRange(Range<u64>),
    /// Calls [`lockstep_store::bundle::BundleReader::verify_all`].
    /// It holds the label that the bundle is sealed with.
    VerifyBundle(String),
    List,
    /// The answer may have earlier names too.
    ListSince {
        least_name: String,
    },
    Put(Bytes),
    Create(Bytes),
    CreatePrivate(Bytes),
    Publish {
        to: String,
    },
    /// The call's path is the object's.
    Unpublish {
        eraser: String,
    },
    PutLabelled(String),
    Label,
    Origin,
    ListUploads,
    AbortUpload {
        id: String,
    },
    Delete,
    DeleteFolder,
    DeleteOwn(Owned),
    RemoveFolderIfEmpty,
    CheckOutput,
    /// The call's path is the staging folder's.
    MakeStaging {
        output: String,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Done,
    /// A long call has got further, and its answer is still to come.
    Advancing,
    Bytes(Bytes),
    Checksum(u64),
    Origin(Option<String>),
    /// What [`lockstep_store::Store::publish`] has given.
    Version(Option<String>),
    Objects(Vec<Object>),
    Names(Vec<String>),
    Uploads(Vec<IncompleteUpload>),
    /// The encoded listing, and what it says. The caller fills in its path and its build.
    Input {
        listing: Bytes,
        pinned: PinnedInput,
    },
    Gone(bool),
    /// This machine does not find the input or may not look at it, which says nothing of a change.
    Denied(String),
}

/// Tells one process from all others, past and future.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessName {
    /// Equal for processes that share a table of process ids.
    pub host: String,
    pub pid: u32,
    /// Tells this process from a later one with its id.
    pub started: String,
}
