//! Which files are a job's input, and what a machine reports when it cannot read them.

use serde::{Deserialize, Serialize};

use crate::{Build, PreparedGraph, Reading};

/// What the submitter found when it listed the input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubmittedInput {
    /// The job reads these versions of these files, or fails.
    Pinned(Box<PinnedInput>),
    /// The submitter has found no files, or files that no job accepts. The job fails for this reason.
    Bad(String),
    /// The submitter cannot reach the input's buckets, so the coordinator pins it before it acknowledges the job.
    Unseen { ignore_fstab: bool },
}

impl Default for SubmittedInput {
    fn default() -> SubmittedInput {
        SubmittedInput::Unseen { ignore_fstab: false }
    }
}

/// The outcome of the one listing that decides which files a job reads.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PinnedInput {
    /// The path in the store of the listing, or `None` if the submitter could not write there.
    pub listing: Option<String>,
    /// The build that made the listing. Any other lists the input again, and must find the same files.
    pub build: Build,
    pub files: Fingerprint,
    /// This is set if the input is a prepared graph.
    pub prepared: Option<PreparedGraph>,
    /// Which columns the listing took for what.
    pub reading: Box<Reading>,
    /// A guess at the number of rows, from the files' sizes.
    pub estimated_edges: u64,
}

impl PinnedInput {
    /// Returns a path for a listing. Each writer draws its own `nonce`, so none overwrites the listing that the log names.
    pub fn listing_path(job_folder: &str, nonce: u64) -> String {
        format!("{job_folder}/input-{nonce:016x}.lockstep")
    }

    /// Returns the path of a listing and that of its second copy. Nothing else records which files are the job's.
    pub fn copies_of(listing_path: &str) -> [String; 2] {
        let (name, ending) = listing_path.rsplit_once('.').unwrap_or((listing_path, ""));
        [listing_path.to_owned(), format!("{name}-copy.{ending}")]
    }
}

/// Enough of a set of files to tell later whether it is still the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub files: u64,
    /// A hash of their names, sizes and versions.
    pub digest: u64,
}

impl Fingerprint {
    pub fn to_text(self) -> String {
        format!("{:016x}", self.digest)
    }
}

/// How an input file fails its check on one machine. Another machine may find the file sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputFault {
    Missing,
    /// The machine may not read it.
    Denied,
    /// It has another version than the listing has. Machines that see the same version give the same reason.
    Changed,
    /// It fails a checksum, or does not decode.
    Damaged,
}

/// What one machine finds when it looks at a file, or an input, that another has found fault with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opinion {
    Sound,
    Bad,
    Unknown,
}
