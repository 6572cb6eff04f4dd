//! A process that sees an old copy of the store at one of the store's own URLs does the live cluster no harm.

use std::fs;

use lockstep_protocol::JobState;

use crate::support::own_programs::{binary, spawn};
use crate::support::scripts::shell;
use crate::support::{Cluster, Signal, Site, eventually, graphs, kept_files};

/// Copies the store to `copy`, but for the files that come and go meanwhile. The copy passes for the store, as one does that a
/// missing mount has uncovered.
fn back_up(site: &Site) {
    shell(site, "cp -a store copy || test -d copy/log").finish().succeeded();
    let identity = fs::read_to_string(site.path("copy/identity")).unwrap();
    site.write("copy/identity", identity.replace("/store\"", "/copy\""));
}

/// Starts a worker that reads the copy, and joins the live cluster.
fn add_stale_worker(cluster: &mut Cluster) {
    let worker = cluster.site.spawn("worker --name stale --threads 1 --store copy");
    cluster.workers.insert("stale".into(), worker);
    cluster.await_workers(cluster.workers.len());
}

#[test]
fn a_command_that_is_given_a_copy_of_the_store_does_not_reach_the_live_cluster() {
    let site = Site::new();
    let _cluster = Cluster::start(&site, 0);
    back_up(&site);
    let name = site.names_in("copy/coordinators").pop().expect("the leader has a beacon");
    let beacon = || fs::read(site.path(&format!("store/coordinators/{name}"))).unwrap();
    let await_beat = || {
        let before = beacon();
        eventually(|| if beacon() == before { Err("the beacon has not changed".to_owned()) } else { Ok(()) });
    };
    // The second write begins only when the leader knows that the first has replaced what was copied.
    (0..2).for_each(|_| await_beat());

    let submit =
        site.spawn("submit wcc --input generated:web?scale=8 --output out --job-id drill --store copy");
    submit.await_log("this may be a copy of its store");
    // It makes no difference that the backup is deleted and made anew some seconds later.
    (0..6).for_each(|_| await_beat());
    fs::remove_file(site.path(&format!("copy/coordinators/{name}"))).unwrap();
    (0..2).for_each(|_| await_beat());
    site.store("copy").put(&format!("coordinators/{name}"), beacon().into()).unwrap();
    let _own = site.spawn("coordinator --store copy --failure-timeout 1s");
    submit.finish().succeeded();
    site.lockstep("status drill --store copy").succeeded();
    site.lockstep("status drill --store store").exited_with(1, &["there is no job"]);
}

#[test]
fn a_worker_that_alone_cannot_find_the_programs_code_does_not_fail_the_job() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(100, 300).tsv());
    let mut cluster = Cluster::start(&site, 1);
    back_up(&site);
    add_stale_worker(&mut cluster);
    let line = "submit --store store --input edges.tsv --output out --alpha 0.1 --min-workers 1 --job-id job";
    spawn(&site, &binary("katz"), line).finish().succeeded();
    assert_eq!(Vec::from_iter(cluster.await_done("job").workers.iter().map(|it| &it.name)), ["w0"]);
}

#[test]
fn a_worker_that_alone_cannot_find_the_checkpoint_does_not_get_it_discarded() {
    let site = Site::new();
    let mut cluster = Cluster::start(&site, 1);
    let job = cluster.submit(
        "checksum --input generated:web?scale=8 --output out --iterations 1000000000 --checkpoint-every 10 --workers 1",
    );
    cluster.await_status(&job, |status| status.checkpoint_superstep.is_some());
    back_up(&site);
    add_stale_worker(&mut cluster);
    let copied = cluster.status(&job).superstep;
    let before = cluster.await_status(&job, |status| status.checkpoint_superstep > Some(copied + 100));

    // The stale worker must not have fragments to resume from.
    ["w0", "stale"].iter().for_each(|name| cluster.workers[*name].signal_group(Signal::STOP));
    // A worker stops only once its calls have returned, so it may still delete a file that has been listed.
    eventually(|| {
        kept_files(&site.path("tmp")).iter().try_for_each(fs::remove_file).map_err(|it| it.to_string())
    });
    cluster.workers["w0"].signal_group(Signal::KILL);
    cluster.workers["stale"].signal_group(Signal::CONT);
    let paused = cluster.await_status(&job, |status| {
        assert!(status.checkpoint_superstep >= before.checkpoint_superstep, "{status:?}");
        status.state == JobState::Paused
    });
    assert!(paused.reason.as_ref().unwrap().contains("it cannot find the checkpoint"), "{paused:?}");
    cluster.add_worker("w0", "--threads 1");
    let resumed = cluster.await_status(&job, |status| status.state == JobState::Running);
    assert!(resumed.checkpoint_superstep >= before.checkpoint_superstep, "{resumed:?}");
}

#[test]
fn a_worker_that_alone_cannot_find_the_saved_graph_does_not_fail_a_job_whose_input_is_gone() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(100, 300).tsv());
    let mut cluster = Cluster::start(&site, 1);
    let job = cluster.submit(
        "checksum --input edges.tsv --output out --iterations 1000000000 --checkpoint-every 10 --workers 1",
    );
    cluster
        .await_status(&job, |status| status.checkpoint_superstep.is_some() && status.saving.graph_bytes > 0);
    back_up(&site);
    fs::remove_dir_all(site.path(&format!("copy/jobs/{job}/graph"))).unwrap();
    fs::remove_file(site.path("edges.tsv")).unwrap();
    add_stale_worker(&mut cluster);

    cluster.workers["w0"].signal_group(Signal::KILL);
    cluster.await_status(&job, |status| {
        status.reason.as_ref().is_some_and(|it| it.contains("it cannot find the saved graph"))
    });
    cluster.add_worker("w0", "--threads 1");
    cluster.await_status(&job, |status| status.state == JobState::Running);
}
