//! What a job that will never publish again may have left in its output and beside it.

use std::collections::BTreeSet;

use lockstep_protocol::{JobKey, JobState, SubmissionKey};

use super::entry::Commit;

/// It outlasts the job's record, which forgets its commits at the end, and gives way to a retry.
#[derive(Clone, Debug)]
pub struct Remains {
    pub key: JobKey,
    pub submission: SubmissionKey,
    pub output: String,
    pub ignore_fstab: bool,
    /// How the job ends.
    pub state: JobState,
    /// Whether a worker may not have heard that its attempt is over.
    pub may_have_zombies: bool,
    /// See [`super::JobRecord::may_go_on_elsewhere`].
    pub may_go_on_elsewhere: bool,
    /// Whether the parts stay although the job fails, since a reader may have seen a marker over them.
    pub leaves_parts: bool,
    /// The last commit, unless that has been taken back.
    pub commit: Option<Commit>,
    /// The markers that this commit has lost.
    pub replaced_markers: Vec<String>,
    /// The markers' names and the parts' origins of the commits that have been taken back.
    pub retracted_files: BTreeSet<String>,
    /// See [`super::Legacy::unfinished_files`].
    pub legacy_files: Vec<String>,
}
