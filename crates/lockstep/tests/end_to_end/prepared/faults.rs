//! Workers are lost while a graph is prepared, and while a job runs on one.

use std::thread;
use std::time::Duration;

use lockstep_protocol::{Attempt, JobState};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{
    CHECKSUM, FAILURE_TIMEOUT, Job, NetworkRig, Order, PAGERANK, SSSP, Target,
};
use crate::support::{OutputWatcher, Process, StatusRecorder, built_nothing, graphs, names, side_by_side};

fn start_preparing(rig: &NetworkRig, output: &str) -> Process {
    let [input, url] = ["edges", output].map(|name| rig.place.url(name));
    rig.place.spawn(&format!(
        "prepare --input {input} --output {url} --workers 3 --job-id {output} --report {output}.json"
    ))
}

fn prepare(rig: &NetworkRig, output: &str) {
    rig.network().set_gate_open(true);
    start_preparing(rig, output).finish().succeeded();
}

fn submit_on_prepared(rig: &NetworkRig, (program, how): (&str, &str), workers: u32) -> Job {
    let question = format!("{program} --input {}", rig.place.url("prepared"));
    let (id, output, how) = ("job".into(), "out".into(), format!("--checkpoint-every 10 {how}"));
    rig.network().set_gate_open(false);
    Job::submit(&rig.place, Order { id, question, output, workers, min_workers: 2, how })
}

#[track_caller]
fn verify_against_edge_files(rig: &NetworkRig, (program, _): (&str, &str)) {
    let [input, output] = ["edges", "out"].map(|name| rig.place.url(name));
    rig.place.site.lockstep(&format!("verify {program} --input {input} --output {output}")).succeeded();
}

#[test]
fn a_worker_is_killed_while_strings_are_prepared_and_another_while_they_are_used() {
    let mut rig = NetworkRig::start(Bucket, 4);
    let [input, url] = ["edges", "prepared"].map(|name| rig.place.url(name));
    rig.network().set_gate_open(true);
    rig.hold_writes("w1", "/strings-");
    let preparing =
        rig.place.spawn(&format!("prepare --ids string --input {input} --output {url} --workers 4"));
    rig.await_write("w1", "/strings-");
    rig.kill("w1", Target::Both);
    preparing.finish().succeeded();

    let question = ("checksum --iterations 40 --ids string", "");
    let mut job = submit_on_prepared(&rig, question, 3);
    let before = job.advance_past_checkpoint(10);
    rig.kill("w2", Target::Both);
    assert!(job.finish().attempt > before.attempt);
    verify_against_edge_files(&rig, question);
}

#[test]
fn a_worker_is_killed_while_a_graph_is_prepared() {
    side_by_side([(Folder, JobState::Loading), (Bucket, JobState::Writing)], |(storage, state)| {
        let mut rig = NetworkRig::start(storage, 3);
        let place = rig.place.clone();
        let input_bytes = place.store("edges").head("edges.tsv").unwrap().bytes;
        let statuses = StatusRecorder::of(place.store("store"), "prepared");
        let folder = OutputWatcher::start(&place.site, &place.url("prepared"));
        rig.network().set_gate_open(state == JobState::Writing);
        if state == JobState::Writing {
            rig.hold_writes("w1", "/partitions-");
        }
        let preparing = start_preparing(&rig, "prepared");
        let creep = |_: Option<&_>| {
            place.network.tick(4);
            thread::sleep(Duration::from_millis(8));
        };
        statuses.until_while(creep, |status| status.state == state && status.input_bytes_read >= input_bytes);
        if state == JobState::Writing {
            rig.await_write("w1", "/partitions-");
        }
        assert!(folder.now().is_empty());
        rig.kill("w1", Target::Both);
        rig.network().set_gate_open(true);
        preparing.finish().succeeded();

        let report = place.site.report("prepared.json");
        assert!(report.attempt > Attempt(1) && names(&report) == ["w0", "w2"], "{report:?}");
        assert!(report.input_bytes_read < input_bytes * 3 / 2, "survivors read their shares again");
        assert!(built_nothing(&submit_on_prepared(&rig, CHECKSUM, 2).finish()));
        verify_against_edge_files(&rig, CHECKSUM);
    });
}

#[test]
fn a_job_on_a_prepared_graph_resumes_from_a_checkpoint_and_leaves_the_graph_alone() {
    side_by_side([(Folder, 3, SSSP), (Bucket, 4, PAGERANK)], |(storage, machines, program)| {
        let mut rig = NetworkRig::start(storage, machines);
        prepare(&rig, "prepared");
        let folder = OutputWatcher::start(&rig.place.site, &rig.place.url("prepared"));
        let files = folder.now();
        let mut job = submit_on_prepared(&rig, program, 3);
        let before = job.advance_past_checkpoint(10);
        rig.kill(&before.workers[1].name, Target::Both);
        let report = if machines == 4 { job.finish_with_the_same_bits() } else { job.finish() };
        assert!(report.attempt > before.attempt && built_nothing(&report), "{report:?}");
        assert!(
            report.input_bytes_read < before.input_bytes_read * 3 / 2,
            "survivors read their parts again"
        );
        verify_against_edge_files(&rig, program);
        assert_eq!(folder.now(), files);
    });
}

#[test]
fn a_job_that_settles_on_a_renumbered_prepared_graph_loses_a_worker() {
    let mut rig = NetworkRig::with_timeout(Folder, 3, FAILURE_TIMEOUT);
    rig.put_edges(graphs::long_road().tsv());
    prepare(&rig, "prepared");
    assert!(rig.place.site.report("prepared.json").phases.regions > 0.0);
    let mut job = submit_on_prepared(&rig, (SSSP.0, ""), 3);
    let before = job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    let report = job.finish();
    assert!(report.attempt > before.attempt && built_nothing(&report), "{report:?}");
    verify_against_edge_files(&rig, SSSP);
}

#[test]
fn a_prepared_graph_that_is_replaced_under_a_job_fails_it_and_one_that_is_away_pauses_it() {
    let move_file = |folder: &lockstep_store::Store, from: &str, to: &str| {
        folder.publish(from, to).and_then(|_| folder.delete(from)).unwrap()
    };
    let cases = [(Folder, false, true), (Bucket, true, true), (Folder, true, false)];
    side_by_side(cases, |(storage, is_replaced, loses_a_worker)| {
        let mut rig = NetworkRig::start(storage, 3);
        ["prepared", "twin"].iter().for_each(|output| prepare(&rig, output));
        let mut job = submit_on_prepared(&rig, CHECKSUM, 3);
        job.advance_past_checkpoint(10);
        let [folder, twin] = ["prepared", "twin"].map(|name| rig.place.store(name));
        for file in twin.list("").unwrap() {
            match is_replaced {
                true => folder.put(&file.path, twin.get(&file.path).unwrap()).unwrap(),
                false => move_file(&folder, &file.path, &format!("_away/{}", file.path)),
            }
        }
        if loses_a_worker {
            rig.kill("w1", Target::Both);
        }
        rig.network().set_gate_open(true);
        if !is_replaced {
            job.until(|it| {
                it.state == JobState::Paused && it.reason.as_ref().unwrap().contains("has vanished")
            });
            for file in twin.list("").unwrap() {
                move_file(&folder, &format!("_away/{}", file.path), &file.path);
            }
            job.finish();
            return;
        }
        let record = job.record();
        let (state, reason) = record.report.map(|it| (it.state, it.reason.unwrap_or_default())).unwrap();
        assert!(state == JobState::Failed && reason.contains("has changed"), "{state:?}: {reason}");
        assert!(record.listing_at_end.is_empty());
    });
}
