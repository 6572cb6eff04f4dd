//! A mount of the store that vanishes on one machine, and leaves an empty folder there.

use std::fs;
use std::os::unix::fs::symlink;

use lockstep_protocol::{ClusterStatus, JobState};

use crate::support::{Cluster, ENDLESS, Process, Site, graphs};

/// A link plays the mount: the folder `mount` shows this one.
fn mount(site: &Site, folder: &str) {
    fs::create_dir_all(site.path(folder)).unwrap();
    symlink(folder, site.path("next")).unwrap();
    fs::rename(site.path("next"), site.path("mount")).unwrap();
}

#[test]
fn a_leader_whose_mount_has_vanished_confirms_nothing_until_it_is_back() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    mount(&site, "store");
    let _leader = site.spawn("coordinator --store mount");
    let cluster = Cluster::new(&site, "store");
    cluster.submit("wcc --input edges.tsv --output out --job-id unwanted");

    mount(&site, "bare");
    let cancel = cluster.spawn("cancel unwanted");
    cancel.await_log("check that it is mounted");
    assert_eq!(site.names_in("bare"), [""; 0]);
    mount(&site, "store");
    cancel.finish().succeeded();
    assert_eq!(cluster.status("unwanted").state, JobState::Cancelled);
}

#[test]
fn a_worker_whose_mount_has_vanished_saves_nothing_there_and_is_left_out() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(100).tsv());
    mount(&site, "store");
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 2s");
    cluster.add_worker("sound", "--threads 1");
    let _worker = site.spawn("worker --store mount --name unmounted --threads 1");
    cluster.await_workers(2);
    let options = "--workers 2 --min-workers 1 --checkpoint-every 20 --repeatable";
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out {options}"));
    cluster.await_status(&job, |status| status.checkpoint_superstep.is_some());

    mount(&site, "bare");
    cluster.await_status(&job, |status| {
        assert!(site.store("bare").list("").unwrap().is_empty());
        status.state == JobState::Running && status.workers.iter().map(|worker| &worker.name).eq(["sound"])
    });
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_run_keeps_its_temporary_store_in_a_mount_point_whose_disk_is_missing() {
    let site = Site::new();
    let script = "mkdir disk && mount -t tmpfs tmpfs /etc && echo /dev/none $PWD/disk auto nofail 0 2 > /etc/fstab && \
                  TMPDIR=$PWD/disk exec $0 run wcc --input generated:web?scale=8 --output out --workers 1";
    let mut unshare = site.program("unshare");
    unshare.args(["--map-root-user", "--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_lockstep")]);
    Process::spawn(unshare).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_run_refuses_an_output_in_a_mount_point_whose_disk_is_missing() {
    let site = Site::new();
    let script = "mkdir disk && mount -t tmpfs tmpfs /etc && echo /dev/none $PWD/disk auto nofail 0 2 > /etc/fstab && \
                  exec $0 run wcc --input generated:web?scale=8 --output disk/out --workers 1";
    let mut unshare = site.program("unshare");
    unshare.args(["--map-root-user", "--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_lockstep")]);
    Process::spawn(unshare).finish().exited_with(1, &["nothing is mounted there", "/etc/fstab"]);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_job_waits_for_a_missing_disk_within_its_input_and_a_run_refuses_it() {
    let site = Site::new();
    site.write("in/first/edges.tsv", "1\t2\n");
    let without_disk = |command: &str| {
        let script = format!(
            "mkdir -p in/second && mount -t tmpfs tmpfs /etc && \
             echo /dev/none $PWD/in/second auto nofail 0 2 > /etc/fstab && exec $0 {command}"
        );
        let mut unshare = site.program("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_lockstep")]);
        Process::spawn(unshare)
    };
    let phrase = "in/second, and nothing is mounted there";
    without_disk("run wcc --input in --output out --workers 1").finish().exited_with(1, &[phrase]);
    let _leader = without_disk("coordinator --store store");
    let cluster = Cluster::new(&site, "store");
    let job = cluster.submit("wcc --input in --output out");
    cluster.await_status(&job, |status| status.reason.as_ref().is_some_and(|it| it.contains(phrase)));
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn an_input_with_an_empty_disk_is_listed_although_other_mounts_keep_changing() {
    let site = Site::new();
    (0..3000).for_each(|it| site.write(&format!("in/first/{it}.tsv"), "1\t2\n"));
    let script = "mkdir in/empty other && mount -t tmpfs tmpfs in/empty && mount -t tmpfs tmpfs /etc && \
                  echo tmpfs $PWD/in/empty tmpfs defaults 0 0 > /etc/fstab && \
                  { while kill -0 $$ && mount -t tmpfs tmpfs other; do umount other; done >/dev/null 2>&1 & } && \
                  exec $0 run wcc --input in --output out --workers 1";
    let mut unshare = site.program("unshare");
    unshare.args(["--map-root-user", "--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_lockstep")]);
    Process::spawn(unshare).finish().succeeded();
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_run_refuses_the_old_copy_of_its_input_under_a_disk_that_an_earlier_run_has_seen() {
    let site = Site::new();
    site.write("disk/edges.tsv", "1\t2\n");
    site.write("new/edges.tsv", "1\t2\n2\t3\n");
    let run = |setup: &str, output: &str| {
        let script = format!(
            "mount -t tmpfs tmpfs /etc && echo /dev/none $PWD/disk auto nofail 0 2 > /etc/fstab && {setup} && \
             XDG_STATE_HOME=$PWD/state exec $0 run wcc --input disk/edges.tsv --output {output} --workers 1"
        );
        let mut unshare = site.program("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_lockstep")]);
        Process::spawn(unshare).finish()
    };
    run("true", "under-a-stale-line").succeeded();
    run("mount --bind new disk", "on-the-disk").succeeded();
    run("true", "without-it")
        .exited_with(1, &["disk, and nothing is mounted there", "state/lockstep/sightings"]);
}

#[test]
#[ignore = "it mounts a tmpfs; scripts/test runs it where that is allowed"]
fn a_python_job_refuses_an_output_in_a_mount_point_whose_disk_is_missing() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    // These are the commands that the package runs on a lasting cluster. Their standard input must stay open.
    for command in ["submit wcc", "prepare"] {
        let script = format!(
            "mkdir -p disk && mount -t tmpfs tmpfs /etc && echo /dev/none $PWD/disk auto nofail 0 2 > /etc/fstab && \
             mkfifo /etc/input && \
             LOCKSTEP_DRIVEN=1 exec $0 {command} --store store --input generated:web?scale=8 --output disk/out <>/etc/input"
        );
        let mut unshare = site.program("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_lockstep")]);
        Process::spawn(unshare).finish().exited_with(1, &["nothing is mounted there", "/etc/fstab"]);
    }
    assert!(cluster.lockstep("status --json").json::<ClusterStatus>().jobs.is_empty());
}
