//! A store that is slow, down or forgetful costs time, and neither the answer nor a worker.

use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{JobState, JobStatus};

use super::assert_went_on_without;
use crate::support::storage_rig::*;
use crate::support::{Signal, Storage, signal};

const OUTAGE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    Loading,
    Iterating,
    Recovering,
    Writing,
    Publishing,
}

/// Submits a job for two of three workers, and stops it at its first use of storage in that moment.
fn bring_to(moment: Moment, rig: &mut StorageRig) -> Job {
    rig.start("", 3);
    if moment == Moment::Loading {
        rig.worker_tap.hold_reads(INPUT);
    }
    let job = rig.submit("--workers 2 --checkpoint-every 3");
    match moment {
        Moment::Loading => rig.worker_tap.await_struck(INPUT),
        Moment::Iterating => _ = rig.freeze_checkpoints(&job),
        Moment::Recovering => rig.hold_recovery(&job),
        Moment::Writing => rig.hold_writing(),
        Moment::Publishing => rig.hold_publishing(),
    }
    job
}

/// The two deaths that bring a job to recover cost two attempts if the leader hears of one before it is sure of the other.
#[track_caller]
fn assert_no_rollback(moment: Moment, before: &JobStatus, report: &JobStatus) {
    let attempts = if moment == Moment::Recovering { 2..=3 } else { 1..=1 };
    assert!(attempts.contains(&before.attempt.0), "{before:?}");
    assert_eq!(report.attempt, before.attempt);
}

#[test]
fn a_store_that_is_down_for_a_minute_in_any_phase_costs_only_time() {
    use Moment::*;
    let outages = [Outage::Loud, Outage::Silent];
    let cases = [Loading, Iterating, Recovering, Writing, Publishing].into_iter().enumerate();
    let cases = cases.flat_map(|(nth, moment)| {
        let folder = (SETTINGS[nth % 2 * 2], (moment, Outage::Loud));
        let bucket = [0, 1].map(|turn| (SETTINGS[1 + (nth + turn) % 2 * 2], (moment, outages[turn])));
        [folder].into_iter().chain(bucket)
    });
    in_each_case(cases, |rig, (moment, outage)| {
        let job = bring_to(moment, rig);
        rig.set_brake(Duration::from_millis(500));
        let before = rig.cluster.status(&job.id);
        rig.taps().iter().for_each(|tap| tap.take_down(outage));
        thread::sleep(OUTAGE);

        let during = rig.cluster.status(&job.id);
        if moment == Iterating {
            assert_eq!(
                (during.state, during.checkpoint_superstep),
                (JobState::Running, before.checkpoint_superstep)
            );
            assert!(during.superstep > before.superstep);
        } else {
            assert_eq!(during.state, JobState::Paused);
            assert!(during.reason.as_ref().unwrap().contains(rig.volume.url()), "{during:?}");
        }
        rig.taps().iter().for_each(|tap| tap.heal());
        if moment == Iterating {
            job.statuses.until(|status| status.checkpoint_superstep > Some(during.superstep));
        }
        let report = rig.finish(&job);
        assert_no_rollback(moment, &before, &report);
        rig.cluster.await_workers(rig.cluster.workers.len());
    });
}

/// The test above in short: the store is down only until the job has shown what it does about that.
#[test]
fn a_job_waits_for_a_store_that_is_down_in_any_phase() {
    use Moment::*;
    let cases = [Loading, Iterating, Recovering, Writing, Publishing].into_iter().enumerate();
    in_each_case(cases.map(|(nth, moment)| ([FOLDER, BUCKET][nth % 2], moment)), |rig, moment| {
        let job = bring_to(moment, rig);
        let before = rig.cluster.status(&job.id);
        rig.taps().iter().for_each(|tap| tap.take_down(Outage::Loud));
        job.statuses.until(|status| match moment {
            Iterating => status.state == JobState::Running && status.superstep > before.superstep + 3,
            _ => {
                status.state == JobState::Paused
                    && status.reason.as_ref().is_some_and(|reason| reason.contains(rig.volume.url()))
            }
        });
        rig.taps().iter().for_each(|tap| tap.heal());
        assert_no_rollback(moment, &before, &rig.finish(&job));
        rig.cluster.await_workers(rig.cluster.workers.len());
    });
}

#[test]
fn a_job_that_has_reached_its_bucket_waits_while_something_else_answers_in_its_place() {
    use Moment::*;
    let cases = [(Loading, 407), (Writing, 407), (Loading, 404), (Recovering, 404)];
    in_each_case(cases.map(|case| (BUCKET, case)), |rig, (moment, reply)| {
        let job = bring_to(moment, rig);
        let before = rig.cluster.status(&job.id);
        [&rig.coordinator_tap, &rig.worker_tap].iter().for_each(|tap| tap.proxy().answer_all_with(reply));
        let held_up = job.statuses.until(|status| {
            status.state.has_ended()
                || status
                    .reason
                    .as_ref()
                    .is_some_and(|reason| reason.contains(&format!("status code: {reply}")))
        });
        assert!(!held_up.state.has_ended(), "{held_up:?}");
        rig.taps().iter().for_each(|tap| tap.heal());
        assert_no_rollback(moment, &before, &rig.finish(&job));
    });
}

#[test]
fn a_slow_store_evicts_nobody_and_deposes_nobody() {
    let delay = Duration::from_millis(300);
    in_each(SETTINGS, |rig| {
        rig.start("", 3);
        let standby = rig.spawn("coordinator", &rig.coordinator_tap);
        rig.taps().iter().for_each(|tap| tap.delay(delay));
        let began = Instant::now();
        let job = rig.submit("--workers 2 --checkpoint-every 3");
        assert!(began.elapsed() > delay, "the store is not slow");
        let before = job.until_checkpoint();
        rig.kill_worker(&before.workers[0].name);
        assert!(job.until_running_after(&before).superstep > 0);
        assert_eq!(rig.finish(&job).attempt.0, 2);
        assert!(!standby.log().contains("leading"), "{}", standby.log());
    });
}

#[test]
fn losing_the_reply_to_every_write_changes_nothing() {
    in_each(SETTINGS, |rig| {
        rig.start("", 3);
        rig.taps().iter().for_each(|tap| tap.lose_replies());
        let job = rig.submit("--workers 2 --checkpoint-every 3");
        let before = job.until_checkpoint();
        rig.kill_worker(&before.workers[0].name);
        assert!(job.until_running_after(&before).superstep > 0);
        let report = rig.finish(&job);
        assert_eq!(report.workers.len(), 2);

        for written in ["/log", "/.out.lockstep", STAGING, OUTPUT.trim_end_matches('/')] {
            assert!(!rig.coordinator_tap.struck(written).is_empty(), "no reply for {written} was lost");
        }
        for written in [GRAPH.trim_end_matches('/'), CHECKPOINTS, STAGING] {
            assert!(!rig.worker_tap.struck(written).is_empty(), "no reply for {written} was lost");
        }
        assert_eq!(rig.cluster.site.await_cluster(&rig.cluster.store, |status| Some(status.jobs.len())), 1);
    });
}

#[test]
fn a_job_goes_on_without_a_worker_that_alone_cannot_reach_the_store() {
    use Moment::*;
    let cases =
        [Loading, Iterating, Writing].map(|moment| [(moment, Outage::Loud), (moment, Outage::Silent)]);
    in_each_case(on_each_storage(cases.concat()), |rig, (moment, outage)| {
        let tap = Tap::new(rig.storage);
        rig.start("", 2);
        rig.add_worker_through(&tap, "lonely");
        rig.cluster.await_workers(3);
        if moment == Loading {
            tap.take_down(outage);
        }
        let job = rig.submit("--workers 3 --checkpoint-every 3");
        if moment == Iterating {
            job.until_checkpoint();
            tap.take_down(outage);
        } else if moment == Writing {
            tap.hold_writes(STAGING);
            rig.release_brake();
            tap.await_struck(STAGING);
            tap.take_down(outage);
        }
        // It had the first rank, which goes to the last member.
        let is_without = |status: &JobStatus| status.workers.iter().map(|it| &it.name).eq(["w1", "w0"]);
        let resumed = job.statuses.until(is_without);
        if moment != Writing {
            job.statuses.until(|status| {
                status.state == JobState::Running && status.checkpoint_superstep > Some(resumed.superstep)
            });
        }
        let report = rig.finish(&job);
        // A move needs a barrier, and there is none while a job loads or writes.
        let expected = if moment == Iterating { (1, 1) } else { (2, 0) };
        assert!(is_without(&report) && (report.attempt.0, report.moves) == expected, "{report:?}");
    });
}

#[test]
fn a_job_goes_on_without_a_worker_that_alone_cannot_reach_its_input_or_output() {
    in_each_case([(FOLDER, INPUT), (FOLDER, STAGING)], |rig, files| {
        let tap = Tap::new(rig.storage);
        tap.break_files(files);
        rig.start("--failure-timeout 2s", 2);
        rig.add_worker_through(&tap, "lonely");
        rig.cluster.await_workers(3);
        rig.release_brake();
        let job = rig.submit("--workers 3");
        job.until_reason(JobState::Paused, "worker lonely is waiting");
        let report = rig.finish(&job);
        assert_went_on_without("lonely", &rig.cluster, &report);
        assert!(report.workers.iter().map(|it| &it.name).take(2).eq(["w1", "w0"]), "{report:?}");
    });
}

#[test]
fn the_leader_tries_the_very_read_that_a_worker_waits_for_before_it_blames_that_worker() {
    let reads_input = |request: &str| request.starts_with("GET") && request.contains(INPUT);
    in_each([BUCKET], |rig| {
        let tap = Tap::new(rig.storage);
        [&tap, &rig.coordinator_tap].iter().for_each(|it| it.proxy().hold_requests(reads_input));
        rig.start("--failure-timeout 5s", 2);
        rig.add_worker_through(&tap, "reader");
        rig.cluster.await_workers(3);
        let job = rig.submit("--workers 3");
        job.until_reason(JobState::Paused, "worker reader is waiting");
        job.until(|_| rig.coordinator_tap.proxy().requests().iter().any(|it| reads_input(it)));
        [&tap, &rig.coordinator_tap].iter().for_each(|it| it.heal());
        let report = rig.finish(&job);
        assert_eq!((report.attempt.0, report.workers.len()), (1, 3));
    });
}

#[test]
fn a_job_goes_on_without_a_worker_whose_mount_or_scratch_disk_hangs() {
    in_each_case([INPUT, "/input/", STAGING, "/hung-scratch"].map(|files| (FOLDER, files)), |rig, files| {
        let tap = Tap::new(rig.storage);
        match files {
            "/input/" => tap.hold_looks(files),
            INPUT => tap.hold_reads(files),
            _ => tap.hold_writes(files),
        }
        rig.start("--failure-timeout 2s", 2);
        rig.add_worker_through_with(&tap, "lonely", &format!("--scratch {}/hung-scratch", rig.volume.url()));
        rig.cluster.await_workers(3);
        rig.release_brake();
        let job = rig.submit("--workers 3");
        tap.await_struck(files);
        let report = rig.finish(&job);
        assert_went_on_without("lonely", &rig.cluster, &report);
    });
}

#[test]
fn a_worker_that_is_stuck_in_a_write_hands_the_only_copies_of_the_last_checkpoint_on() {
    in_each([FOLDER, BUCKET], |rig| {
        let tap = Tap::new(rig.storage);
        rig.program = "checksum --iterations 20".into();
        // The store gets neither the graph nor a checkpoint.
        tap.hold_writes(if rig.storage == Storage::Folder { "/volume/" } else { "/" });
        rig.start("", 1);
        rig.add_worker_through(&tap, "lonely");
        rig.cluster.await_workers(2);
        rig.release_brake();
        // Until the spares come, the job cannot evict it, however long the supersteps take.
        let job = rig.submit("--workers 2 --min-workers 2");
        tap.await_struck(STAGING);
        rig.kill_worker("w0");
        tap.take_down(Outage::Silent);
        ["spare0", "spare1"].into_iter().for_each(|name| rig.add_worker(name, ""));
        let report = rig.finish(&job);
        assert!(report.workers.iter().all(|it| it.name.starts_with("spare")), "{report:?}");
        assert_eq!(report.supersteps_redone, 0, "{report:?}");
    });
}

#[test]
fn a_process_that_starts_on_a_mount_which_hangs_says_so_and_goes_on_once_it_answers() {
    in_each([FOLDER], |rig| {
        rig.coordinator_tap.take_down(Outage::Silent);
        let coordinator = rig.spawn("coordinator", &rig.coordinator_tap);
        coordinator.await_log("which has not answered for");
        rig.coordinator_tap.heal();
        coordinator.await_log("leading in term 1");
    });
}

#[test]
fn a_submitter_that_is_denied_the_store_after_its_request_says_that_the_job_may_exist() {
    in_each([BUCKET], |rig| {
        rig.start("", 1);
        rig.release_brake();
        rig.coordinator_tap.hold_writes("/log/");
        let tap = Tap::new(rig.storage);
        let env = [tap.env(), vec![("LOCKSTEP_DRIVEN".into(), "1".into())]].concat();
        let submitter = rig.cluster.spawn_in(&format!("submit {} --job-id job", rig.question("out")), &env);
        rig.coordinator_tap.await_struck("/log/");
        tap.proxy().answer_all_with(403);
        submitter.finish().exited_with(1, &["may have taken effect", r#"{"error":"unconfirmed"}"#]);
        rig.coordinator_tap.heal();
        rig.cluster.await_done("job");
    });
}

#[test]
fn whoever_lists_an_input_says_soon_that_it_does_not_answer() {
    in_each_case([(FOLDER, true), (BUCKET, false)], |rig, submitter_lists| {
        rig.start("", 1);
        rig.release_brake();
        let job = rig.submit_held(submitter_lists, |submitter| {
            // A held call keeps looking at its rules, whereas one to a dead mount stands still.
            signal(rig.cluster.site.processes_running("inspect")[0].pid, Signal::STOP);
            let phrase = "lists the input has had no answer for 10 s";
            if submitter_lists {
                submitter.await_log(phrase);
            } else {
                rig.cluster
                    .await_status("job", |it| it.reason.as_ref().is_some_and(|it| it.contains(phrase)));
            }
        });
        rig.finish(&job);
    });
}

#[test]
fn workers_that_are_all_cut_off_from_the_store_compute_on() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("--failure-timeout 3s", 2);
        let job = rig.submit("--workers 2 --checkpoint-every 3");
        let [_, newest] = rig.freeze_checkpoints(&job);
        rig.worker_tap.take_down(Outage::Loud);
        // With the brake, at least six failure timeouts.
        let later = job.statuses.until(|status| status.superstep > newest + 120 || status.attempt.0 > 1);
        assert_eq!((later.attempt.0, later.checkpoint_superstep), (1, Some(newest)));
        rig.worker_tap.heal();
        assert_eq!(rig.finish(&job).attempt.0, 1);
    });
}
