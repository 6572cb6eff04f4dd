//! Distinct types for the numbers and names that could be swapped.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! identifier {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

identifier! {
    /// The name by which users know a job; unique within one store. A retry takes it over.
    JobId(String)
}
identifier! {
    /// A random number drawn for each job. Frames and paths carry it instead of the [`JobId`],
    /// which another cluster that shares the network or the output folder may use too.
    #[derive(Copy)]
    JobKey(u64)
}
identifier! {
    /// A random number that a client draws for each submission. It tells a request that is repeated after a
    /// lost reply from a later submission of the same job. Clients know a job by the key of the one that started it.
    #[derive(Copy)]
    SubmissionKey(u64)
}
identifier! {
    /// A random number that a store gets when it is founded. A copy of the store gets another when it is adopted.
    #[derive(Copy)]
    StoreId(u64)
}
identifier! {
    /// Starts at 1 and rises with each rollback. Nothing from one attempt is accepted in another.
    #[derive(Copy)]
    Attempt(u32)
}
identifier! {
    /// A worker's position among the members of one attempt.
    #[derive(Copy)]
    Rank(u32)
}
identifier! {
    /// A range of vertex ids with their out-edges: the unit that is placed, saved and moved.
    /// All of a job's partitions cost about the same, and those with close numbers are best kept together.
    #[derive(Copy)]
    PartitionId(u32)
}
identifier! {
    /// Rises with each change of the leading coordinator. The first leader's is 1.
    #[derive(Copy)]
    Term(u64)
}
identifier! {
    /// A random number that a coordinator draws each time it starts.
    #[derive(Copy)]
    CoordinatorId(u64)
}
identifier! {
    /// A random number that a worker draws each time it starts. A name may return; this never does.
    #[derive(Copy)]
    Incarnation(u64)
}

impl JobId {
    /// The folder in the store that holds the folders of all jobs.
    pub const FOLDER: &str = "jobs";

    const LONGEST_BYTES: usize = 128;

    /// An id names a folder in the store.
    pub fn check(&self) -> Result<(), String> {
        let (JobId(id), longest) = (self, Self::LONGEST_BYTES);
        let is_plain = id.chars().all(|c| c.is_ascii_alphanumeric() || "._-:+".contains(c));
        if is_plain && !id.starts_with('.') && (1..=longest).contains(&id.len()) {
            return Ok(());
        }
        Err(format!(
            "{id:?} is not a job id; use 1 to {longest} letters, digits, '.', '_', '-', ':' or '+', and do not start \
             with '.'"
        ))
    }

    /// Returns the job's folder in the store. What the cluster wrote there is deleted when the job has ended.
    pub fn folder(&self) -> String {
        format!("{}/{self}", Self::FOLDER)
    }

    /// Returns the folder of a submission that may retry the job. It has one of its own, because the folder of the run that
    /// failed may still be being emptied.
    pub fn folder_of_retry(&self, submission: SubmissionKey) -> String {
        format!("{}@{:016x}", self.folder(), submission.0)
    }

    /// Returns the job that a folder of this name would belong to.
    pub fn of_folder(name: &str) -> JobId {
        JobId(name.split_once('@').map_or(name, |(id, _)| id).to_owned())
    }

    /// The folder in the store that holds the histories of all jobs.
    pub const HISTORY_FOLDER: &str = "history";

    /// Returns the folder of the job's history in the store. It outlives the job.
    pub fn history_folder(&self) -> String {
        format!("{}/{self}", Self::HISTORY_FOLDER)
    }
}

impl JobKey {
    /// Returns the path at which this job writes a file in its folder of the store, which tells it from a user's.
    pub fn mark(self, path: &str) -> String {
        format!("{path}.{:016x}", self.0)
    }
}

impl Rank {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl PartitionId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A status gives its key as text, since many readers of JSON round large numbers.
pub(crate) mod hexadecimal {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::SubmissionKey;

    pub fn parse(text: &str) -> Option<SubmissionKey> {
        u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16).map(SubmissionKey)
    }

    pub fn serialize<S: Serializer>(key: &SubmissionKey, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&format!("{:016x}", key.0))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SubmissionKey, D::Error> {
        parse(&String::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("not a job's key"))
    }
}
