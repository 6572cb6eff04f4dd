//! No decision rests on the time of day.

use std::process::Command;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use lockstep_protocol::JobState;

use crate::support::storage_rig::*;

/// Sets a clock, and checks that a process behind the tap sees it.
fn set_clock_ahead(tap: &Tap, hours: i64) {
    tap.set_clock_ahead(hours);
    let mut date = Command::new("date");
    tap.attach(date.arg("+%s"));
    let seen: f64 = String::from_utf8(date.output().unwrap().stdout).unwrap().trim().parse().unwrap();
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    assert_eq!(((seen - now) / 3600.0).round() as i64, hours);
}

#[test]
fn clocks_that_are_hours_apart_and_jump_change_nothing() {
    in_each([SETTINGS[0], SETTINGS[2]], |rig| {
        let (began, other) = (Instant::now(), Tap::new(rig.storage));
        set_clock_ahead(&rig.coordinator_tap, 7);
        set_clock_ahead(&rig.worker_tap, -9);
        rig.start("", 2);
        let standby = rig.spawn("coordinator", &other);
        rig.add_worker_through(&other, "other");
        let job = rig.submit("--workers 3");
        let mut status = job.until_checkpoint();
        for hours in [30, -30, 3] {
            set_clock_ahead(&rig.coordinator_tap, -hours);
            set_clock_ahead(&rig.worker_tap, hours);
            set_clock_ahead(&other, hours / 3);
            status = job.statuses.until(|next| next.checkpoint_superstep > Some(status.superstep));
        }
        assert_eq!(status.attempt.0, 1);
        assert!(!standby.log().contains("leading"), "{}", standby.log());

        rig.cluster.coordinators.clear();
        rig.kill_worker("w0");
        job.until_running_after(&status);
        let report = rig.finish(&job);
        assert!(report.seconds.total > 0.0 && report.seconds.total < began.elapsed().as_secs_f64());
    });
}

/// A bucket refuses a request that is signed with the wrong time.
#[test]
fn a_wrong_clock_is_an_outage_of_a_bucket_and_not_the_end_of_the_job() {
    in_each([SETTINGS[1], SETTINGS[3]], |rig| {
        let tap = Tap::new(rig.storage);
        rig.start("", 2);
        let job = rig.submit("--workers 2 --checkpoint-every 3");
        let before = job.until_checkpoint();
        rig.add_worker_through(&tap, "late");
        rig.cluster.await_workers(3);
        set_clock_ahead(&tap, -5);
        rig.kill_worker("w0");
        job.until_reason(JobState::Paused, "worker late");
        rig.add_worker("punctual", "");
        let resumed = job.until_running_after(&before);
        assert!(resumed.superstep > 0 && resumed.workers.iter().all(|member| member.name != "late"));
        rig.finish(&job);
    });
}

#[test]
fn a_coordinator_whose_clock_jumps_before_the_commit_to_a_bucket_waits() {
    in_each([BUCKET], |rig| {
        rig.start("", 2);
        let job = rig.submit("--workers 2");
        rig.hold_writing();
        set_clock_ahead(&rig.coordinator_tap, 5);
        rig.worker_tap.heal();
        job.until_reason(JobState::Paused, "RequestTimeTooSkewed");
        set_clock_ahead(&rig.coordinator_tap, 0);
        assert_eq!(rig.finish(&job).attempt.0, 1);
    });
}
