//! `lockstep prepare`, and jobs that take its output as their input.

mod answers;
mod faults;
mod refusals;

use lockstep_protocol::JobStatus;

/// Whether a job that is done took the partitions as they were.
pub fn built_nothing(report: &JobStatus) -> bool {
    report.phases.build == 0.0 && report.saving.graph_bytes == 0
}
