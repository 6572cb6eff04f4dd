//! The cluster's status as the API gives it. Its size grows with workers plus jobs, not with their product.

use lockstep_protocol::{ClusterStatus, JobStatus};
use serde_json::{Value, json};

/// Each job has `worker_count` in place of `workers`.
pub(super) fn overview(cluster: &ClusterStatus) -> Value {
    let ClusterStatus {
        build,
        workers,
        refused_workers,
        jobs,
        older_jobs,
        peak_store_transfers,
        workers_before_migration,
        coordinator,
        log,
    } = cluster;
    json!({
        "build": build,
        "workers": workers,
        "refused_workers": refused_workers,
        "workers_before_migration": workers_before_migration,
        "jobs": jobs.iter().map(brief).collect::<Value>(),
        "older_jobs": older_jobs,
        "peak_store_transfers": peak_store_transfers,
        "coordinator": coordinator,
        "log": log,
    })
}

fn brief(job: &JobStatus) -> Value {
    let mut brief = json!(JobStatus { workers: Vec::new(), ..job.clone() });
    let fields = brief.as_object_mut().expect("a status is an object");
    fields.remove("workers");
    fields.insert("worker_count".to_owned(), job.workers.len().into());
    brief
}
