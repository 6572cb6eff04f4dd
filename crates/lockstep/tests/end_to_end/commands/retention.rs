//! Old jobs' data leaves a real store.

use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, symlink};

use lockstep_protocol::JobState;

use crate::support::{Cluster, Site, eventually};

#[test]
fn an_expired_job_leaves_only_its_output_and_its_entries_in_the_log() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n2\t3\n");
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--retention 1s");
    cluster.add_worker("w0", "--threads 1");
    let (question, how) = ("wcc --input edges.tsv", "--job-id nightly");
    let report = cluster.check_into("out", question, how);

    site.await_cluster("store", |status| status.jobs.is_empty().then_some(()));
    eventually(|| {
        let left = [site.names_in("store/jobs"), site.names_in("store/history")].concat();
        left.is_empty().then_some(()).ok_or(format!("{left:?} are left"))
    });
    assert_eq!(
        (cluster.status("nightly").state, cluster.check_into("out", question, how)),
        (JobState::Done, report)
    );
}

#[test]
fn a_job_runs_and_expires_although_a_user_keeps_broken_links_in_the_store() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--retention 1s");
    site.await_cluster("store", |_| Some(()));
    for name in ["clients", "jobs", "history", "log", "coordinators"] {
        DirBuilder::new().recursive(true).mode(0o700).create(site.path(&format!("store/{name}"))).unwrap();
        symlink("deleted", site.path(&format!("store/{name}/latest"))).unwrap();
    }
    cluster.add_worker("w0", "--threads 1");
    cluster.check_into("out", "wcc --input generated:chain?length=9", "--job-id nightly");
    site.await_cluster("store", |status| status.jobs.is_empty().then_some(()));
}
