//! Processes that are frozen, given up for dead, and woken at the worst moment change nothing.

use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{Attempt, JobState, JobStatus};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{CHECKSUM, CHECKSUM_UNCOMBINED, Job, NetworkRig, OFTEN, PAGERANK, Target};
use crate::support::{Signal, eventually, side_by_side};

fn freeze(rig: &NetworkRig, name: &str, target: Target) {
    assert!(rig.signal(name, target, Signal::STOP));
}

fn wake(rig: &NetworkRig, name: &str) {
    assert!(rig.signal(name, Target::Both, Signal::CONT));
}

/// Slows down as it nears `superstep`, so as to stop in that very one: at any moment it is about a hundred
/// ticks away, which is far more than a status lags.
fn advance_exactly_to(job: &Job, superstep: u64) -> JobStatus {
    let bytes = |status: &JobStatus| {
        let links = (status.workers.len() * (status.workers.len() - 1)) as u64;
        let link_bytes_per_superstep = status.network_bytes / status.superstep / links;
        superstep.saturating_sub(status.superstep) * link_bytes_per_superstep / 100
    };
    let status = job.creep_until(|status| bytes(status).max(1), |status| status.superstep >= superstep);
    assert_eq!((status.state, status.superstep), (JobState::Running, superstep));
    status
}

#[test]
fn a_worker_that_sleeps_for_30_seconds_wakes_into_the_superstep_that_it_left() {
    let cases = [
        (Folder, Target::Both, CHECKSUM),
        (Bucket, Target::Both, CHECKSUM_UNCOMBINED),
        (Folder, Target::Parent, PAGERANK),
    ];
    side_by_side(cases, |(storage, target, program)| {
        let rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", program, [2, 3], "--checkpoint-every 100");
        job.advance_until(|status| status.superstep > 100);
        job.until(|status| status.checkpoint_superstep == Some(100));
        let left = advance_exactly_to(&job, 150);
        freeze(&rig, "w1", target);
        let wake_at = Instant::now() + Duration::from_secs(30);

        assert_eq!(job.until(|status| status.attempt > left.attempt).superstep, 100);
        advance_exactly_to(&job, left.superstep - 1);
        thread::sleep(wake_at.saturating_duration_since(Instant::now()));
        advance_exactly_to(&job, left.superstep);
        wake(&rig, "w1");
        rig.await_workers(3);
        assert_eq!(job.finish().attempt, Attempt(2));
    });
}

#[test]
fn a_frozen_executor_does_not_hang_the_job() {
    let rig = NetworkRig::start(Folder, 3);
    let mut job = rig.submit("job", CHECKSUM, [2, 3], OFTEN);
    job.advance_past_checkpoint(10);
    freeze(&rig, "w1", Target::Executor);
    let report = job.finish();
    assert!(report.attempt > Attempt(1) && report.workers.len() >= 2, "{report:?}");
}

/// Both members of the first attempt sleep, and stay out of the coordinator's reach. Their executors wake first, since
/// a worker without a leader would soon hold its executor. So nothing tells them to stop: they compute to the end, save
/// checkpoints, and try to write their parts.
#[test]
fn a_whole_attempt_that_wakes_after_success_touches_neither_that_output_nor_a_later_one() {
    side_by_side(
        [(Folder, false), (Folder, true), (Bucket, false), (Bucket, true)],
        |(storage, is_reused)| {
            let rig = NetworkRig::start(storage, 4);
            let mut job = rig.submit("job", CHECKSUM, [2, 2], OFTEN);
            let zombies = job.advance_past_checkpoint(150).workers;
            for zombie in &zombies {
                freeze(&rig, &zombie.name, Target::Both);
                rig.network().block("c0", &zombie.name);
            }
            assert!(job.finish().attempt > Attempt(1));
            let beside_output = rig.place.store(".out.lockstep");
            assert_eq!(beside_output.list("").unwrap(), []);
            let await_their_parts = || {
                for zombie in &zombies {
                    assert!(rig.signal(&zombie.name, Target::Executor, Signal::CONT));
                }
                eventually(|| {
                    let has_tried = |name: &str| rig.logs()[name].contains("/.out.lockstep/staging-");
                    let all_have = zombies.iter().all(|zombie| has_tried(&zombie.name));
                    all_have.then_some(()).ok_or("the sleepers have not tried to write".into())
                });
                zombies.iter().for_each(|zombie| wake(&rig, &zombie.name));
                let staged = beside_output.list("").unwrap();
                assert!(!staged.iter().any(|it| it.path.contains("/part-")), "{staged:?}");
            };
            if !is_reused {
                await_their_parts();
                job.output.assert_sound();
                return;
            }
            job.empty_output();
            let mut later = rig.submit("later", ("pagerank --iterations 1000", ""), [2, 2], "");
            later.advance_until(|status| status.state == JobState::Running);
            rig.network().open_gate_among(&[&zombies[0].name, &zombies[1].name]);
            await_their_parts();
            assert!(later.output.now().is_empty());
            later.finish();
        },
    );
}

#[test]
fn a_part_that_arrives_after_success_is_not_published() {
    // What arrives late is the record that an upload has begun, its data, or the record that it is whole.
    side_by_side(["/staging-", "partNumber=", ".parquet.lockstep-upload-"], |held| {
        let rig = NetworkRig::start(Bucket, 3);
        rig.hold_writes("w1", held);
        let mut job = rig.submit("job", CHECKSUM, [2, 3], "");
        rig.network().set_gate_open(true);
        rig.await_write("w1", held);
        freeze(&rig, "w1", Target::Both);
        assert!(job.finish().attempt > Attempt(1));
        rig.store_proxy("w1").heal();
        wake(&rig, "w1");
        rig.await_workers(3);
        job.output.assert_sound();
    });
}

#[test]
fn a_coordinator_that_wakes_to_find_the_folder_reused_leaves_it_alone() {
    // With a bucket it falls asleep in the middle of publishing, and its copies or completions arrive as it wakes.
    let in_a_bucket = ["/out/part-", ".parquet?uploadId=", "/out/_SUCCESS", "/out/_SUCCESS?uploadId="]
        .map(|held| (Bucket, Some(held)));
    side_by_side([(Folder, None)].into_iter().chain(in_a_bucket), |case| {
        let (storage, held) = case;
        let mut rig = NetworkRig::start(storage, 2);
        rig.add_standby();
        let mut job = rig.submit("job", CHECKSUM, [2, 2], OFTEN);
        job.advance_past_checkpoint(10);
        if let Some(held) = held {
            rig.hold_writes("c0", held);
            rig.network().set_gate_open(true);
            rig.await_write("c0", held);
        }
        freeze(&rig, "c0", Target::Parent);
        job.finish();
        job.empty_output();

        let mut later = rig.submit("later", PAGERANK, [2, 2], OFTEN);
        later.advance_past_checkpoint(10);
        if held.is_some() {
            rig.store_proxy("c0").heal();
        }
        wake(&rig, "c0");
        rig.await_log("c0", "another coordinator has taken over");
        assert!(later.output.now().is_empty());
        assert_eq!(later.finish().attempt, Attempt(1));
    });
}

#[test]
fn a_coordinator_whose_staging_was_deleted_by_hand_adds_nothing_to_another_clusters_output() {
    let rig = NetworkRig::start(Bucket, 2);
    rig.hold_writes("c0", ".parquet?uploadId=");
    let job = rig.submit("job", CHECKSUM, [2, 2], "");
    rig.network().set_gate_open(true);
    rig.await_write("c0", ".parquet?uploadId=");
    freeze(&rig, "c0", Target::Parent);
    // Deleting each object by itself aborts no upload, just as with any other tool.
    let output = rig.place.store("out");
    for folder in [&output, &rig.place.store(".out.lockstep")] {
        folder.list("").unwrap().iter().for_each(|object| folder.delete(&object.path).unwrap());
    }

    // In another format, none of this job's parts stands in the way of the zombie's.
    let (input, url) = (rig.place.url("edges"), rig.place.url("out"));
    let later = rig
        .place
        .site
        .lockstep(&format!("run wcc --input {input} --output {url} --output-format tsv --workers 1"));
    assert_eq!(later.code, Some(0), "{}", later.stderr);
    let published = output.list("").unwrap();
    rig.store_proxy("c0").heal();
    wake(&rig, "c0");
    assert_eq!(job.statuses.until(|status| status.state.has_ended()).state, JobState::Failed);
    assert_eq!(output.list("").unwrap(), published);
}
