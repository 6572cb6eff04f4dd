//! A worker's loss costs time, never the answer.

use lockstep_protocol::JobState;

use crate::support::{Cluster, ENDLESS, OutputWatcher, Site, StatusRecorder, graphs};

#[test]
fn a_job_goes_on_without_a_killed_worker() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(500, 3000).tsv());
    let mut cluster = Cluster::start(&site, 2);
    let output = OutputWatcher::start(&site, "out");
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --checkpoint-every 10"));
    let statuses = StatusRecorder::start(&cluster, &job);
    statuses.until(|status| status.checkpoint_superstep.is_some());
    cluster.workers.remove("w0");
    statuses.until(|status| status.state == JobState::Running && status.workers.len() == 1);
    assert!(statuses.statuses().is_sorted_by_key(|status| status.attempt));
    assert!(output.assert_sound().is_empty());
}
