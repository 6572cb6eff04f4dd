//! How a request names its job.

use std::fmt;

use crate::ids::hexadecimal;
use crate::{JobId, JobStatus, SubmissionKey};

/// With a key this is one job for ever, and is written `ID@KEY`. Without, it is whichever job has the id now.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct JobRef {
    pub id: JobId,
    pub key: Option<SubmissionKey>,
}

impl JobRef {
    /// Text that does not end in a key is all taken for an id.
    pub fn parse(text: &str) -> JobRef {
        match text.split_once('@').and_then(|(id, key)| Some((id, hexadecimal::parse(key)?))) {
            Some((id, key)) => JobRef { id: JobId(id.to_owned()), key: Some(key) },
            None => JobId(text.to_owned()).into(),
        }
    }
}

impl From<JobId> for JobRef {
    fn from(id: JobId) -> JobRef {
        JobRef { id, key: None }
    }
}

impl From<&JobId> for JobRef {
    fn from(id: &JobId) -> JobRef {
        id.clone().into()
    }
}

impl From<&JobStatus> for JobRef {
    fn from(status: &JobStatus) -> JobRef {
        JobRef { id: status.job.clone(), key: Some(status.key) }
    }
}

impl fmt::Display for JobRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(f)?;
        self.key.map_or(Ok(()), |key| write!(f, "@{:016x}", key.0))
    }
}
