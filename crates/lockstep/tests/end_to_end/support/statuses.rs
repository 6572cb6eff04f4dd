//! What tests often ask of a job's status.

use lockstep_protocol::JobStatus;

/// Of its workers, sorted.
pub fn names(status: &JobStatus) -> Vec<&str> {
    let mut names: Vec<&str> = status.workers.iter().map(|worker| &*worker.name).collect();
    names.sort();
    names
}

/// Whether a job that is done took the partitions as they were.
pub fn built_nothing(report: &JobStatus) -> bool {
    report.phases.build == 0.0 && report.saving.graph_bytes == 0
}
