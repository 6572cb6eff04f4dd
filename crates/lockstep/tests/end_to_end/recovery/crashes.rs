//! Workers are killed in every phase of a job. Each test ends by holding its job to all the promises.

use std::fs;

use lockstep_protocol::{Attempt, JobState};
use lockstep_testkit::S3Server;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::support::Storage::{Bucket, Folder};
use crate::support::eventually;
use crate::support::network_rig::{
    CHECKSUM, CHECKSUM_UNCOMBINED, FAILURE_TIMEOUT, NetworkRig, OFTEN, PAGERANK, PLAIN_WCC, SSSP, SUPERSTEPS,
    Target,
};
use crate::support::{Signal, graphs, names, side_by_side};

/// The kernel will kill the process in the very write that takes any file of its past this size.
fn kill_on_writing_beyond(process: Pid, bytes: u64) {
    for (resource, limit) in [(Resource::Core, 0), (Resource::Fsize, bytes)] {
        let limit = Rlimit { current: Some(limit), maximum: Some(limit) };
        prlimit(Some(process), resource, limit).unwrap();
    }
}

fn await_death_in_a_write(rig: &NetworkRig, worker: &str) {
    rig.await_log(worker, &format!("killed by signal {}", Signal::XFSZ.as_raw()));
}

fn largest_checkpoint_file_bytes(rig: &NetworkRig) -> u64 {
    let files = rig.place.site.store("store").list("jobs/job/checkpoints").unwrap();
    files.iter().map(|file| file.bytes).max().unwrap()
}

#[test]
fn a_killed_workers_part_is_spread_over_the_survivors() {
    let cases = [
        (Folder, Target::Both, CHECKSUM),
        (Bucket, Target::Parent, CHECKSUM_UNCOMBINED),
        (Folder, Target::Parent, PAGERANK),
        (Folder, Target::Both, SSSP),
        (Bucket, Target::Both, PLAIN_WCC),
    ];
    side_by_side(cases, |(storage, target, program)| {
        let mut rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", program, [2, 3], OFTEN);
        let before = match program {
            // It has so few supersteps that each must take many ticks.
            PLAIN_WCC => {
                job.advance_by(256, |status| status.checkpoint_superstep >= Some(10) && status.superstep > 12)
            }
            _ => job.advance_past_checkpoint(10),
        };
        job.until_graph_is_saved();
        rig.kill("w1", target);
        let report = job.finish();
        assert!(before.superstep < report.superstep, "the kill came too late");
        assert_eq!(names(&report), ["w0", "w2"]);
        assert_eq!(report.input_bytes_read, before.input_bytes_read);
        assert!(report.workers.iter().all(|worker| worker.edges > report.edges * 2 / 5), "{report:?}");
        assert!(rig.place.site.processes_running("execute").len() < 3, "an executor outlived its worker");
    });
}

#[test]
fn a_worker_outlives_its_executor_and_keeps_its_place() {
    side_by_side([(Folder, CHECKSUM_UNCOMBINED), (Bucket, PAGERANK)], |(storage, program)| {
        let mut rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", program, [2, 3], OFTEN);
        job.advance_past_checkpoint(10);
        rig.kill("w0", Target::Executor);
        let report = job.finish_with_the_same_bits();
        assert_eq!((report.attempt, names(&report)), (Attempt(2), vec!["w0", "w1", "w2"]));
    });
}

#[test]
fn a_spare_takes_over_and_pagerank_keeps_its_bits() {
    side_by_side([Folder, Bucket], |storage| {
        let mut rig = NetworkRig::start(storage, 4);
        let mut job = rig.submit("job", PAGERANK, [2, 3], OFTEN);
        let victim = job.advance_past_checkpoint(10).workers[0].name.clone();
        rig.kill(&victim, Target::Both);
        let report = job.finish_with_the_same_bits();
        assert!(names(&report).len() == 3 && !names(&report).contains(&&*victim), "{report:?}");
    });
}

#[test]
fn a_loss_while_loading_reads_only_the_lost_share_again() {
    side_by_side([(Folder, 4, PAGERANK), (Bucket, 4, PAGERANK), (Folder, 3, CHECKSUM)], |case| {
        let (storage, machines, program) = case;
        let mut rig = NetworkRig::start(storage, machines);
        let mut job = rig.submit("job", program, [2, 3], "");
        let before = job.hold_while_loading();
        rig.kill(&before.workers[1].name, Target::Both);
        let report = if machines == 4 { job.finish_with_the_same_bits() } else { job.finish() };
        let again =
            (report.input_bytes_read - before.input_bytes_read) as f64 / before.input_bytes_read as f64;
        assert!((0.25..0.4).contains(&again), "{again} of the input was read again for one worker of three");
    });
}

#[test]
fn a_checkpoint_that_lacks_a_killed_workers_part_is_never_used() {
    side_by_side([Folder, Bucket], |storage| {
        let mut rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", CHECKSUM, [2, 3], "--checkpoint-every 100");
        job.advance_until(|status| status.superstep > 100);
        job.until(|status| {
            status.checkpoint_superstep == Some(100) && status.peer_checkpoint_superstep == Some(100)
        });
        match storage {
            // The worker dies halfway through keeping its own segment.
            Folder => kill_on_writing_beyond(rig.pid("w1"), largest_checkpoint_file_bytes(&rig) / 2),
            // Its segment stays on its disk alone, while the others reach the store.
            Bucket => {
                ["w0", "w1", "w2"].iter().for_each(|name| rig.network().block_files("w1", name));
                rig.hold_writes("w1", "/checkpoints/1-200/");
            }
        }
        job.advance_until(|status| status.superstep > 200 || status.attempt > Attempt(1));
        match storage {
            Folder => assert_eq!(rig.await_exit("w1").code, None),
            Bucket => {
                ["w0", "w1", "w2"].iter().for_each(|name| rig.await_write(name, "/checkpoints/1-200/"));
                rig.lose_with_disks(&["w1"]);
            }
        }
        assert_eq!(job.until(|status| status.attempt > Attempt(1)).checkpoint_superstep, Some(100));
        job.finish();
        assert_eq!(job.resumed_supersteps(), [100]);
    });
}

#[test]
fn a_loss_while_writing_repeats_no_superstep_once_the_last_is_saved() {
    let mut rig = NetworkRig::start(Bucket, 3);
    rig.hold_writes("w1", "/staging-");
    let mut job = rig.submit("job", CHECKSUM, [2, 3], "");
    rig.network().set_gate_open(true);
    job.until(|status| status.state == JobState::Writing && status.checkpoint_superstep >= Some(SUPERSTEPS));
    rig.await_write("w1", "/staging-");
    assert!(job.output.now().is_empty());
    rig.kill("w1", Target::Both);
    let report = job.finish();
    assert_eq!((report.attempt, report.supersteps_redone), (Attempt(2), 0));
}

#[test]
fn the_uploads_of_an_attempt_that_is_lost_while_writing_are_freed() {
    let mut rig = NetworkRig::start(Bucket, 3);
    rig.hold_writes("w1", "partNumber=");
    let mut job = rig.submit("job", CHECKSUM, [2, 3], "");
    rig.network().set_gate_open(true);
    rig.await_write("w1", "partNumber=");
    let url = rig.place.store("out").url().to_owned();
    let incomplete_uploads = || S3Server::shared().incomplete_uploads(&url);
    eventually(|| (incomplete_uploads() == 2).then_some(()).ok_or("the last member has yet to begin".into()));
    assert!(job.output.now().is_empty());
    rig.kill("w1", Target::Both);
    assert_eq!(job.finish().attempt, Attempt(2));
    assert_eq!(incomplete_uploads(), 0);
    // The first part decides between two jobs, so it is copied into an upload of its own, in three requests.
    // The second is only completed.
    assert_eq!(rig.count_writes("c0", "/out/part-00000"), 3);
    assert_eq!(rig.count_writes("c0", "/out/part-"), 4);
    assert_eq!(rig.count_writes("c0", ".parquet?uploadId="), 2);
}

#[test]
fn an_executor_that_dies_halfway_through_a_part_leaves_no_trace_in_the_output() {
    let rig = NetworkRig::start(Folder, 3);
    let mut job = rig.submit("job", PAGERANK, [2, 3], "--checkpoint-every 10 --output-format tsv");
    let before = job.advance_past_checkpoint(100);
    // As text, a worker's ranks take more room than its part of a checkpoint.
    kill_on_writing_beyond(rig.executor("w1").unwrap(), largest_checkpoint_file_bytes(&rig) + 64);
    let report = job.finish_with_the_same_bits();
    await_death_in_a_write(&rig, "w1");
    assert_eq!(report.attempt, Attempt(2));
    assert!(report.supersteps_redone <= SUPERSTEPS - before.checkpoint_superstep.unwrap());
}

#[test]
fn two_are_killed_at_once_and_a_third_during_the_recovery() {
    side_by_side([(Folder, CHECKSUM_UNCOMBINED), (Bucket, CHECKSUM)], |(storage, program)| {
        let mut rig = NetworkRig::start(storage, 5);
        let mut job = rig.submit("job", program, [2, 5], OFTEN);
        job.advance_past_checkpoint(10);
        rig.kill("w0", Target::Both);
        rig.kill("w3", Target::Parent);
        let recovering = job.until(|status| status.attempt > Attempt(1) && status.workers.len() == 3);
        assert_eq!(recovering.state, JobState::Recovering);
        rig.kill("w4", Target::Both);
        let report = job.finish();
        assert!(report.attempt > recovering.attempt && names(&report) == ["w1", "w2"], "{report:?}");
    });
}

#[test]
fn below_its_minimum_a_job_pauses_until_workers_return_with_old_or_empty_disks() {
    let settings = [(Folder, CHECKSUM), (Bucket, PAGERANK)];
    let cases = settings.into_iter().flat_map(|setting| [(setting, false), (setting, true)]);
    side_by_side(cases, |((storage, program), at_once)| {
        let mut rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", program, [2, 3], OFTEN);
        job.advance_past_checkpoint(10);
        job.until_graph_is_saved();
        rig.kill("w0", Target::Both);
        if !at_once {
            job.until(|status| status.attempt == Attempt(2));
        }
        rig.kill("w2", Target::Both);
        let paused = job.until(|status| status.state == JobState::Paused);
        assert!(paused.reason.as_ref().unwrap().contains("at least 2 workers"), "{paused:?}");

        // Nothing but the pause holds the job now.
        rig.network().set_gate_open(true);
        std::thread::sleep(FAILURE_TIMEOUT);
        let still = job.statuses.latest().unwrap();
        assert!(still.state == JobState::Paused && still.superstep <= paused.superstep, "{still:?}");
        // The first loss's rollback may have been on its way to the log when the job paused. No other may follow.
        assert!(still.attempt <= Attempt(2), "{still:?}");
        assert!(job.output.now().is_empty());

        fs::remove_dir_all(rig.scratch("w0")).ok();
        rig.launch("w0");
        rig.launch("w2");
        assert_eq!(job.finish().input_bytes_read, paused.input_bytes_read);
    });
}

#[test]
fn failures_that_come_faster_than_checkpoints_bring_checkpoints_sooner() {
    const LIFE_SUPERSTEPS: u64 = 20;
    let mut rig = NetworkRig::start(Folder, 2);
    let mut job = rig.submit("job", CHECKSUM, [2, 2], "--checkpoint-every 1000");
    let mut start = job.until(|status| status.state == JobState::Loading);
    // Without checkpoints, no attempt would get this far.
    while start.superstep < 4 * LIFE_SUPERSTEPS {
        assert!(start.attempt < Attempt(60), "the job does not advance: {start:?}");
        job.advance_until(|status| status.superstep >= start.superstep + LIFE_SUPERSTEPS);
        let victim = format!("w{}", start.attempt.0 % 2);
        rig.kill(&victim, Target::Both);
        rig.launch(&victim);
        start = job.until(|status| status.attempt > start.attempt);
    }
    job.finish();
}

#[test]
fn a_cluster_that_is_killed_whole_resumes_from_its_last_checkpoint() {
    side_by_side([(Folder, PAGERANK), (Bucket, CHECKSUM_UNCOMBINED)], |(storage, program)| {
        let mut rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", program, [3, 3], OFTEN);
        let before = job.advance_past_checkpoint(30);
        job.until_graph_is_saved();
        rig.names().iter().for_each(|name| rig.kill(name, Target::Both));
        rig.names().iter().for_each(|name| rig.launch(name));
        assert!(Some(job.await_recovery(&before).superstep) >= before.checkpoint_superstep);
        assert_eq!(job.finish_with_the_same_bits().input_bytes_read, before.input_bytes_read);
    });
}

/// Responses that were lost midway would leave the labels right, but change the count of messages.
#[test]
fn responses_to_requests_are_part_of_a_checkpoint() {
    let mut rig = NetworkRig::start(Folder, 3);
    let edges = graphs::chain(3000).renamed(|place| place * 337 % 3001).tsv();
    rig.put_edges(edges);
    let mut job = rig.submit("job", PLAIN_WCC, [2, 3], "--checkpoint-every 2");
    let before = job.advance_by(1024, |status| status.checkpoint_superstep >= Some(8));
    rig.kill("w1", Target::Both);
    let report = job.finish_with_the_same_rows();
    assert!(before.superstep + 4 < report.superstep, "the kill came too late");
}
