//! Finds out whether a job runs in a user's own binary.

use lockstep_protocol::{Code, CodeKind, JobSetup};

/// The binary that is to take the place of the job's executors, if any.
pub fn binary_of(job: &JobSetup) -> Option<Code> {
    job.spec.program.code.filter(|code| code.kind == CodeKind::Executable)
}
