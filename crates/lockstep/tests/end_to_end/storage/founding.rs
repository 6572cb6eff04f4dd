//! A folder without a store may be a bare mount point, and a log without beacons may have lost its end.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, symlink};

use crate::support::network_rig::Target;
use crate::support::{Cluster, Site, eventually};

fn unasked() -> [(String, String); 1] {
    [("LOCKSTEP_CREATE_STORE".into(), "0".into())]
}

#[test]
fn a_store_is_founded_in_a_folder_only_by_a_coordinator_that_is_asked_to() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "point/store");
    fs::create_dir(site.path("point")).unwrap();
    cluster.add_worker_in("w0", "--threads 1 --http 127.0.0.1:0", &unasked());
    cluster.await_log("w0", "--create-store");
    cluster.spawn_in("coordinator", &unasked()).finish().exited_with(1, &["mount", "--create-store"]);
    assert_eq!(site.names_in("point"), [""; 0]);

    cluster.add_coordinator_in("founder", "--create-store", &unasked());
    cluster.await_workers(1);
    cluster.kill("founder", Target::Parent);
    cluster.add_coordinator_in("successor", "", &unasked());
    cluster.check("wcc --input generated:web?scale=6", "");
}

/// Kills the leader, and deletes the beacons, the copies, and all but the `earlier` entries of the log.
fn lose_all_but(site: &Site, cluster: &mut Cluster, earlier: &[String]) {
    cluster.kill("c0", Target::Parent);
    fs::remove_dir_all(site.path("store/coordinators")).unwrap();
    fs::remove_dir_all(site.path("store/log-copy")).unwrap();
    for entry in site.names_in("store/log").iter().filter(|entry| !earlier.contains(entry)) {
        fs::remove_file(site.path(&format!("store/log/{entry}"))).unwrap();
    }
}

#[test]
fn a_log_that_has_lost_a_job_together_with_the_beacons_is_refused_until_it_is_adopted() {
    let site = Site::new();
    let mut cluster = Cluster::start(&site, 1);
    let earlier = site.names_in("store/log");
    cluster.check("wcc --input generated:web?scale=6", "--job-id night");
    eventually(|| {
        site.names_in("store/history/night").pop().filter(|it| it.starts_with('0')).ok_or("no history".into())
    });
    lose_all_but(&site, &mut cluster, &earlier);

    cluster.lockstep("coordinator").exited_with(1, &["the log lacks job night", "store adopt"]);
    cluster.lockstep("store adopt").succeeded();
    cluster.add_coordinator("");
    cluster.lockstep("status").succeeded();
}

#[test]
fn a_log_that_has_lost_a_queued_retry_together_with_the_beacons_is_refused() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store").with_processes(0, "");
    let job = "wcc --input generated:chain?length=9 --output out --job-id night --retry";
    cluster.submit(job);
    cluster.lockstep("cancel night").succeeded();
    let earlier = site.names_in("store/log");
    cluster.submit(job);
    eventually(|| {
        let histories = site.store("store").list("history").map_err(|it| it.to_string())?;
        histories.into_iter().find(|it| it.path.contains('@')).ok_or("no history".into())
    });
    lose_all_but(&site, &mut cluster, &earlier);
    cluster.lockstep("coordinator").exited_with(1, &["the log lacks job night@", "store adopt"]);
}

#[test]
fn a_users_broken_link_among_the_jobs_stops_no_coordinator_that_finds_no_beacon() {
    let site = Site::new();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(site.path("store/jobs/mine")).unwrap();
    symlink("nowhere", site.path("store/jobs/mine/latest")).unwrap();
    for output in ["first", "second"] {
        let line =
            format!("run wcc --input generated:chain?length=9 --output {output} --workers 1 --store store");
        site.lockstep(&line).succeeded();
        fs::remove_dir_all(site.path("store/coordinators")).unwrap();
    }
}
