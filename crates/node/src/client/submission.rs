//! A job on its way to the cluster: what is submitted, the upload of its code, and the cluster's answer.

use lockstep_protocol::{Build, JobId, JobRef, JobSpec, JobStatus};
use lockstep_store::{Bytes, Store, cluster, code};

use super::timeouts::outlast_outage;
use crate::{Error, host};

#[derive(Clone)]
pub struct Submission {
    /// `None` draws a new one.
    pub id: Option<JobId>,
    pub spec: JobSpec,
    /// What the spec names by [`code::hash`], if anything. It is in the store before the job is in the log.
    pub code: Option<Bytes>,
    /// This program's build, if it has the command `inspect`, with which the client lists the input. Otherwise the
    /// coordinator lists it.
    pub inspector: Option<Build>,
    /// Whether to run the job again if the last one under its id has failed or was cancelled.
    pub may_retry: bool,
    /// Whether the job may take the kind of ids that its edges declare, if they cannot be read as those of its spec.
    pub infers_ids: bool,
}

impl Submission {
    /// Returns a submission of a built-in program.
    pub fn new(id: Option<JobId>, spec: JobSpec) -> Submission {
        Submission { id, spec, code: None, inspector: None, may_retry: false, infers_ids: false }
    }

    /// Draws an id for a job that its user has not named.
    pub fn new_id() -> JobId {
        JobId(format!("job-{:012x}", host::random() >> 16))
    }
}

/// A job that is in the log.
pub struct Submitted {
    pub job: JobRef,
    /// The job's status, if an earlier submission had put it there and this one has started nothing.
    pub earlier: Option<JobStatus>,
    /// How the input now compares with that job's, unless the job has failed or was cancelled.
    pub input: Option<Comparison>,
}

pub enum Comparison {
    Same,
    Changed,
    /// It has no files at all, wherever it could be looked for.
    Gone,
    /// It holds the reason why nobody can tell.
    Unknown(String),
}

pub(super) fn upload_code(store: &Store, folder: &str, bytes: &Bytes) -> Result<(), Error> {
    let (store, what) = (cluster::in_use(store), format!("the store {} to take the program", store.url()));
    outlast_outage(&what, || code::upload(&store, folder, bytes))
}
