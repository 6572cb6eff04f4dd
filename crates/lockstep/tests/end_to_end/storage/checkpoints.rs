//! Checkpoints stay behind the computation, and within the cluster's bounds, as seen from outside.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{JobState, JobStatus};
use lockstep_testkit::Direction;

use crate::support::storage_rig::*;
use crate::support::{eventually, graphs};

#[track_caller]
fn await_held(tap: &Tap, fragment: &str, count: usize) {
    eventually(|| {
        (tap.struck(fragment).len() >= count).then_some(()).ok_or(format!("few {fragment} are held"))
    });
}

fn has_saved_graph_and_state(status: &JobStatus) -> bool {
    status.checkpoint_superstep.is_some() && status.saving.graph_bytes > 0
}

/// Returns the job and the rank that a request for `JOB/graph/ATTEMPT-PARTITION.*` is from. Each rank has 16 partitions.
fn reader_of_graph_file(request: &str) -> (String, u32) {
    let (folder, name) = request.split_once("/graph/").unwrap();
    let first_partition: u32 = name.split(['-', '.']).nth(1).unwrap().parse().unwrap();
    (folder.rsplit('/').next().unwrap().to_owned(), first_partition / 16)
}

#[test]
fn no_more_workers_than_the_bound_save_or_restore_at_once_in_all_jobs_together() {
    in_each([BUCKET], |rig| {
        let policy = "--max-store-transfers 2";
        rig.start(policy, 4);
        rig.worker_tap.hold_writes(GRAPH);
        let jobs = ["a", "b"].map(|name| rig.submit_as(name, name, "--workers 2 --checkpoint-every 2"));
        let advance = |rig: &StorageRig| {
            let reached = jobs.each_ref().map(|job| rig.cluster.status(&job.id).superstep);
            jobs.iter()
                .zip(reached)
                .for_each(|(job, reached)| _ = job.statuses.until(|it| it.superstep > reached + 6));
        };
        for saved in [GRAPH, CHECKPOINTS] {
            rig.worker_tap.hold_writes(saved);
            await_held(&rig.worker_tap, saved, 2);
            advance(rig);
            assert_eq!(rig.worker_tap.struck(saved).len(), 2);
        }
        rig.worker_tap.heal();
        jobs.iter().for_each(|job| _ = job.statuses.until(has_saved_graph_and_state));

        rig.kill_everything();
        rig.worker_tap.hold_reads(GRAPH);
        rig.start(policy, 4);
        let restoring = || {
            let reads = rig.worker_tap.struck(GRAPH).into_iter().filter(|line| !line.starts_with("PUT"));
            BTreeSet::from_iter(reads.map(|line| reader_of_graph_file(&line))).len()
        };
        jobs.iter().for_each(|job| _ = job.statuses.until(|status| status.attempt.0 > 1));
        eventually(|| (restoring() >= 2).then_some(()).ok_or("few restores are held".into()));
        // Long enough for the others to link up, and ask.
        thread::sleep(Duration::from_secs(3));
        assert_eq!(restoring(), 2);
        rig.worker_tap.heal();
        jobs.iter().for_each(|job| _ = rig.finish(job));
    });
}

#[test]
fn saving_and_restoring_keep_to_the_bound_on_bytes_a_second() {
    /// Even the least that this job restores, about 250 KB, must take long enough at this rate to show a breach.
    const BYTES_PER_SECOND: f64 = 100_000.0;
    /// For the headers of a request or a reply, and a file's index.
    const OVERHEAD_BYTES: u64 = 1_000;
    in_each([BUCKET], |rig| {
        rig.put_input(&graphs::random(30_000, 30_000));
        rig.program = "checksum --iterations 200".into();
        let policy = format!("--store-bandwidth {BYTES_PER_SECOND}");
        let meter = |rig: &StorageRig, direction| {
            let proxy = rig.worker_tap.proxy();
            proxy.bytes_carried(direction) as f64 - (proxy.requests().len() as u64 * OVERHEAD_BYTES) as f64
        };
        let assert_bounded = |bytes: f64, began: Instant| {
            let least = Duration::from_secs_f64(bytes / BYTES_PER_SECOND);
            assert!(
                least > Duration::from_secs(2) && began.elapsed() > least,
                "{bytes} B in {:?}",
                began.elapsed()
            );
        };
        rig.set_brake(Duration::from_millis(300));
        rig.start(&policy, 2);
        rig.worker_tap.hold_reads(INPUT);
        let job = rig.submit("--workers 2 --checkpoint-every 1");
        rig.worker_tap.await_struck(INPUT);
        let (before, began) = (meter(rig, Direction::ToTarget), Instant::now());
        rig.worker_tap.heal();
        let saved = job.statuses.until(has_saved_graph_and_state);
        assert_bounded(meter(rig, Direction::ToTarget) - before, began);

        rig.kill_everything();
        rig.worker_tap.hold_reads(GRAPH);
        rig.start(&policy, 2);
        await_held(&rig.worker_tap, GRAPH, 2);
        rig.set_brake(Duration::from_millis(100));
        let (before, began) = (meter(rig, Direction::FromTarget), Instant::now());
        rig.worker_tap.heal();
        job.until_running_after(&saved);
        assert_bounded(meter(rig, Direction::FromTarget) - before, began);
        rig.finish(&job);
    });
}

#[test]
fn a_job_finishes_while_its_uploads_are_held_and_leaves_nothing_behind() {
    in_each_case(on_each_storage([GRAPH, CHECKPOINTS]), |rig, held| {
        rig.start("", 2);
        rig.worker_tap.hold_writes(held);
        let job = rig.submit("--workers 2 --checkpoint-every 1");
        rig.worker_tap.await_struck(held);
        let report = rig.finish(&job);
        assert!(
            report.attempt.0 == 1 && (held == GRAPH || report.checkpoint_superstep.is_none()),
            "{report:?}"
        );
        let lasting = |path: &String| {
            path.starts_with("log/")
                || path.starts_with("log-copy/")
                || path.starts_with("coordinators/")
                || ["secret", "identity", "history/job/0000000001"].contains(&path.as_str())
        };
        assert!(rig.paths_in("store").iter().all(lasting));
        assert!(rig.paths_in("results").iter().all(|path| path.starts_with("out/")));
    });
}

#[test]
fn the_last_two_checkpoints_are_kept_and_no_others() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 3);
        let job = rig.submit("--workers 3 --checkpoint-every 2");
        let before = job.statuses.until(|status| status.checkpoint_superstep >= Some(6));
        rig.kill_worker("w1");
        let resumed = job.until_running_after(&before);
        job.statuses.until(|status| status.checkpoint_superstep >= Some(resumed.superstep + 6));
        let kept = rig.freeze_checkpoints(&job);
        for superstep in kept {
            let names = rig.paths_in(&format!("store/jobs/job/checkpoints/2-{superstep}"));
            assert_eq!(
                Vec::from_iter(names.iter().map(|name| name.split_once('.').unwrap().0)),
                ["2-0", "2-1"]
            );
        }
        let complete: BTreeSet<_> =
            job.statuses.statuses().iter().flat_map(|it| it.checkpoint_superstep).collect();
        assert!(
            complete
                .iter()
                .all(|superstep| superstep % 2 == 0 && !(kept[0] + 1..kept[1]).contains(superstep))
        );
        assert!(rig.paths_in("store/jobs/job/checkpoints").iter().all(|path| path.starts_with("2-")));
    });
}

#[test]
fn by_default_checkpoints_keep_coming_but_not_at_every_superstep() {
    in_each([FOLDER, SETTINGS[3]], |rig| {
        rig.start("", 3);
        let began = Instant::now();
        let job = rig.submit("--workers 3");
        let mut status = job.until_checkpoint();
        for _ in 0..4 {
            status = job.statuses.until(|next| next.checkpoint_superstep > status.checkpoint_superstep);
        }
        let first = job.statuses.statuses().into_iter().find(|it| it.checkpoint_superstep.is_some()).unwrap();
        assert!(
            status.seconds.total - first.seconds.total > 1.5,
            "five checkpoints in {:?}",
            began.elapsed()
        );
        rig.kill_worker("w1");
        let resumed = job.until_running_after(&status);
        assert!(resumed.state == JobState::Running && Some(resumed.superstep) >= status.checkpoint_superstep);
        rig.finish(&job);
    });
}
