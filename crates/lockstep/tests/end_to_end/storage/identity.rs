//! A store is used only by the URLs that it lists, so a copy of it does the live cluster no harm.

use std::fs;

use lockstep_protocol::JobState;

use crate::support::network_rig::Target;
use crate::support::scripts::shell;
use crate::support::{Cluster, ENDLESS, Signal, Site, Storage, graphs, side_by_side};

const ADVICE: [&str; 2] = ["lockstep store adopt", "lockstep store alias"];

#[test]
fn every_process_refuses_a_copy_of_the_store() {
    side_by_side([Storage::Folder, Storage::Bucket], |storage| {
        let (site, bucket) = storage.site();
        let url = |name: &str| bucket.as_ref().map_or(name.to_owned(), |bucket| format!("{bucket}/{name}"));
        site.write("edges.tsv", graphs::random(100, 300).tsv());
        let live = Cluster::new(&site, &url("store")).with_processes(1, "--threads 1");
        let live_workers_and_jobs =
            || site.await_cluster(&live.store, |it| Some((it.workers.len(), it.jobs.len())));
        let (from, to) = (site.store(&live.store), site.store(&url("copy")));
        // As the manual says, the beacons are copied before the log is listed.
        for are_beacons in [true, false] {
            let files = from.list("").unwrap().into_iter();
            for file in files.filter(|file| file.path.starts_with("coordinators/") == are_beacons) {
                to.put(&file.path, from.get(&file.path).unwrap()).unwrap();
            }
        }

        let (copy, before) = (Cluster::new(&site, &url("copy")), to.list("").unwrap());
        let job = "wcc --input edges.tsv --output out";
        let (submit, run) = (format!("submit {job}"), format!("run {job}"));
        for command in ["worker", "coordinator", "cluster --workers 1", "status", "cancel job", &submit, &run]
        {
            copy.lockstep(command).exited_with(1, &ADVICE);
        }
        copy.lockstep("store migrate").exited_with(1, &ADVICE);
        copy.lockstep("store alias").exited_with(1, &["is a copy of"]);
        assert_eq!(to.list("").unwrap(), before);
        assert_eq!(live_workers_and_jobs(), (1, 0));

        copy.lockstep("store adopt").succeeded();
        assert_ne!(copy.lockstep("token").succeeded().stdout, live.lockstep("token").succeeded().stdout);
        copy.with_processes(2, "--threads 1").check("wcc --input edges.tsv", "");
        assert_eq!(live_workers_and_jobs(), (1, 0));
    });
}

#[test]
fn a_cluster_on_an_adopted_copy_leaves_the_live_clusters_jobs_alone() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(100, 300).tsv());
    let mut live = Cluster::start(&site, 1);
    live.submit(&format!("{ENDLESS} --input edges.tsv --output endless --job-id endless"));
    live.await_status("endless", |status| status.state == JobState::Running);
    for job in ["first", "second"] {
        live.submit(&format!("wcc --input edges.tsv --output {job} --job-id {job}"));
    }
    live.lockstep("store adopt").exited_with(1, &["a coordinator is using the store"]);
    live.coordinators[0].signal_group(Signal::KILL);
    shell(&site, "cp -a store copy || test -d copy/log").finish().succeeded();
    live.add_coordinator("");

    let copy = Cluster::new(&site, "copy");
    copy.lockstep("store adopt").exited_with(0, &["job endless is held", "job first is held"]);
    let copy = copy.with_processes(1, "--threads 1");
    copy.lockstep("cancel second").succeeded();
    copy.lockstep("resume second").exited_with(1, &["is cancelled"]);
    copy.check("wcc --input edges.tsv", "");
    let held = copy.status("first");
    assert!(held.state == JobState::Paused && held.reason.unwrap().contains("lockstep resume first"));
    assert!(site.names_in("first").is_empty());

    assert_eq!(live.status("endless").attempt.0, 1);
    live.lockstep("cancel endless").succeeded();
    for job in ["first", "second"] {
        live.await_done(job);
        site.lockstep(&format!("verify wcc --input edges.tsv --output {job}")).succeeded();
    }
}

#[test]
fn a_held_job_resumes_from_the_checkpoint_in_the_copy() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(100, 300).tsv());
    let (original, question) = (Cluster::start(&site, 2), "checksum --iterations 10000 --input edges.tsv");
    original.submit(&format!("{question} --output out --job-id job --checkpoint-every 100"));
    let saved = original.await_status("job", |status| status.checkpoint_superstep.is_some());
    drop(original);
    fs::rename(site.path("store"), site.path("copy")).unwrap();

    let copy = Cluster::new(&site, "copy");
    copy.lockstep("store adopt").succeeded();
    let copy = copy.with_processes(2, "--threads 1");
    assert_eq!(copy.status("job").state, JobState::Paused);
    (0..2).for_each(|_| _ = copy.lockstep("resume job").succeeded());
    copy.await_done("job");
    let resumed_at = copy.history("job").events.iter().rev().find_map(|event| event.to_superstep);
    assert!(resumed_at >= saved.checkpoint_superstep, "{resumed_at:?}");
    site.lockstep(&format!("verify {question} --output out")).succeeded();
}

#[test]
fn a_store_that_has_moved_goes_on_under_an_alias_and_a_link_needs_none() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(100, 300).tsv());
    let old = Cluster::start(&site, 0);
    old.submit("wcc --input edges.tsv --output out --job-id job");
    shell(&site, "ln -s store link").finish().succeeded();
    site.lockstep("status job --store link").succeeded();
    drop(old);
    fs::rename(site.path("store"), site.path("moved")).unwrap();

    let moved = Cluster::new(&site, "moved");
    moved.lockstep("coordinator").exited_with(1, &ADVICE);
    assert!(!moved.lockstep("store alias").exited_with(0, &["/moved"]).stderr.contains(" and as "));
    moved.with_processes(1, "--threads 1").await_done("job");
    site.lockstep("verify wcc --input edges.tsv --output out").succeeded();
}

#[test]
fn a_store_whose_identity_is_lost_or_damaged_is_used_again_only_after_adoption() {
    let site = Site::new();
    let cluster = Cluster::new(&site, "store");
    cluster.lockstep("store adopt").exited_with(1, &["no coordinator has used the store"]);
    assert!(!site.path("store").exists());
    drop(Cluster::start(&site, 0));

    site.write("store/identity", "{");
    cluster.lockstep("coordinator").exited_with(1, &["identity is damaged", ADVICE[0]]);
    fs::remove_file(site.path("store/identity")).unwrap();
    cluster.lockstep("store migrate").exited_with(1, &["has lost its identity", ADVICE[0]]);
    cluster.lockstep("store adopt").succeeded();
    Cluster::start(&site, 1);
}

/// Stops the cluster, moves all files of its store, and starts a coordinator on the new one.
fn move_store(site: &Site, mut cluster: Cluster, url: &str) -> Cluster {
    cluster.kill("c0", Target::Parent);
    let (from, to) = (site.store(&cluster.store), site.store(url));
    drop(cluster);
    for file in from.list("").unwrap() {
        if !file.path.starts_with("coordinators/") {
            to.put(&file.path, from.get(&file.path).unwrap()).unwrap();
        }
        from.delete(&file.path).unwrap();
    }
    let moved = Cluster::new(site, url);
    moved.lockstep("store alias").succeeded();
    moved.with_processes(0, "")
}

#[test]
fn an_output_in_a_bucket_is_known_by_its_content_after_its_store_has_moved() {
    let (site, bucket) = Storage::Bucket.site();
    let [first, second] = ["first", "second"].map(|name| format!("{}/{name}", bucket.as_ref().unwrap()));
    let cluster = Cluster::new(&site, &first).with_processes(2, "--threads 1");
    for job in ["kept", "replaced"] {
        let input = "generated:chain?length=500";
        cluster.submit(&format!(
            "wcc --input {input} --output {first}/{job} --output-format tsv --job-id {job}"
        ));
        cluster.await_done(job);
    }
    let store = site.store(&first);
    let upload = store.list("replaced").unwrap().pop().unwrap();
    assert!(!upload.path.contains("part-00000"), "the job has only one part");
    store.put(&upload.path, vec![b'7'; upload.bytes as usize].into()).unwrap();

    let moved = move_store(&site, cluster, &second);
    // An output keeps the URL that its user gave, so the test copies it back there.
    moved.lockstep("wait kept").exited_with(1, &["is gone"]);
    let copy = site.store(&second);
    for file in ["kept", "replaced"].into_iter().flat_map(|job| copy.list(job).unwrap()) {
        store.put(&file.path, copy.get(&file.path).unwrap()).unwrap();
    }
    moved.lockstep("wait kept").succeeded();
    moved.lockstep("wait replaced").exited_with(1, &["replaced or changed"]);
}

#[test]
fn an_output_in_a_store_outlasts_a_restore_of_its_bucket() {
    for workers in [1, 2] {
        let (site, bucket) = Storage::Bucket.site();
        let url = format!("{}/store", bucket.unwrap());
        let mut cluster = Cluster::new(&site, &url).with_processes(workers, "--threads 1");
        let job = cluster.submit(&format!("wcc --input generated:chain?length=1000 --output {url}/out"));
        cluster.await_done(&job);
        cluster.kill("c0", Target::Parent);
        drop(cluster);
        let store = site.store(&url);
        for file in store.list("").unwrap() {
            store.put(&file.path, store.get(&file.path).unwrap()).unwrap();
        }
        Cluster::new(&site, &url).with_processes(0, "").lockstep(&format!("wait {job}")).succeeded();
    }
}

#[test]
fn a_queued_job_waits_for_its_input_at_the_given_path_after_its_store_has_moved_into_a_bucket() {
    let (site, bucket) = Storage::Bucket.site();
    let cluster = Cluster::new(&site, "store").with_processes(0, "");
    for job in ["kept", "changed"] {
        site.write(&format!("store/{job}.tsv"), "1 2\n");
        cluster.submit(&format!("wcc --input store/{job}.tsv --output {job} --job-id {job}"));
    }
    site.write("store/changed.tsv", "1 3\n");
    // Links keep the files' times while the store's folder is empty.
    let link = |from: String, to: String| fs::hard_link(site.path(&from), site.path(&to)).unwrap();
    let jobs = ["kept", "changed"];
    jobs.iter().for_each(|job| link(format!("store/{job}.tsv"), format!("{job}.tsv")));

    let mut moved = move_store(&site, cluster, &format!("{}/store", bucket.unwrap()));
    moved.add_worker("w0", "--threads 1");
    let waiting = moved.await_status("kept", |it| it.reason.iter().any(|it| it.contains("has vanished")));
    assert!(!waiting.state.has_ended(), "{waiting:?}");

    jobs.iter().for_each(|job| link(format!("{job}.tsv"), format!("store/{job}.tsv")));
    moved.await_done("kept");
    site.lockstep("verify wcc --input kept.tsv --output kept").succeeded();
    moved.lockstep("wait changed").exited_with(1, &["changed.tsv has changed"]);
}
