//! After a loss, only the lost partitions are computed again. Each test ends by holding its job to all the promises.

use std::fs;

use lockstep_protocol::{Attempt, JobState};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{CHECKSUM, NetworkRig, PAGERANK, SUPERSTEPS, Target};
use crate::support::{Signal, side_by_side};

const NO_CHECKPOINT_IN_TIME: &str = "--checkpoint-every 1000";

/// Returns the supersteps of the one replay that was completed, and the share of the partitions that it was for.
fn replay(rig: &NetworkRig) -> (u64, f64) {
    let logs: String = rig.logs().into_values().collect();
    let lines = Vec::from_iter(logs.lines().filter_map(|line| Some(line.split_once("replayed ")?.1)));
    let [line] = lines[..] else { panic!("the replays were {lines:?}") };
    let numbers = Vec::from_iter(line.split(' ').filter_map(|word| word.parse::<u64>().ok()));
    (numbers[0], numbers[1] as f64 / numbers[2] as f64)
}

#[test]
fn a_replay_starts_at_the_stores_checkpoint_and_is_for_the_lost_partitions_alone() {
    side_by_side([(CHECKSUM, Signal::KILL), (PAGERANK, Signal::STOP)], |(program, signal)| {
        let mut rig = NetworkRig::start(Folder, 4);
        let mut job = rig.submit("job", program, [3, 4], "--checkpoint-every 150");
        job.advance_until(|status| status.superstep > 170);
        let before = job.until(|status| status.checkpoint_superstep == Some(150));
        match signal {
            Signal::KILL => rig.kill("w1", Target::Both),
            _ => assert!(rig.signal("w1", Target::Both, signal)),
        }
        job.await_recovery(&before);
        job.finish();
        let (supersteps, share) = replay(&rig);
        assert!((20..150).contains(&supersteps) && share == 0.25, "{supersteps} supersteps for {share}");
    });
}

#[test]
fn a_kill_during_a_replay_adds_only_its_own_partitions_to_it() {
    side_by_side([(Folder, "--exchange direct"), (Bucket, "--exchange relayed")], |(storage, exchange)| {
        let mut rig = NetworkRig::start(storage, 6);
        let mut job = rig.submit("job", CHECKSUM, [4, 6], &format!("{NO_CHECKPOINT_IN_TIME} {exchange}"));
        let before = job.advance_until(|status| status.superstep > 200);
        rig.kill("w1", Target::Both);
        job.await_recovery(&before);
        let during = job.advance_until(|status| status.superstep > 30);
        assert!(during.attempt == Attempt(2) && during.superstep < 150, "the kill would come too late");
        rig.kill("w4", Target::Both);
        job.finish();
        let (supersteps, share) = replay(&rig);
        assert!(supersteps >= 200 && (0.17..0.25).contains(&share), "{supersteps} supersteps for {share}");
    });
}

#[test]
fn a_loss_while_writing_is_replayed_if_the_last_checkpoint_is_not_in_the_store() {
    let mut rig = NetworkRig::start(Bucket, 4);
    rig.store_proxy("w1").hold_requests(|line| line.contains("/checkpoints/") || line.contains("/staging-"));
    let mut job = rig.submit("job", CHECKSUM, [3, 4], NO_CHECKPOINT_IN_TIME);
    job.advance_until(|status| status.state == JobState::Writing);
    rig.kill("w1", Target::Both);
    job.finish();
    assert_eq!(replay(&rig), (SUPERSTEPS + 1, 0.25));
}

#[test]
fn a_worker_that_cannot_write_its_log_goes_on_and_is_replayed_with_the_lost() {
    let mut rig = NetworkRig::start(Folder, 4);
    let mut job = rig.submit("job", CHECKSUM, [3, 4], "--checkpoint-every 150");
    job.advance_until(|status| status.superstep > 10);
    // The log's next file is made after the snapshot of superstep 150.
    fs::remove_dir_all(rig.scratch("w2")).unwrap();
    fs::write(rig.scratch("w2"), "").unwrap();
    job.advance_until(|status| status.superstep > 170);
    job.until(|status| status.checkpoint_superstep == Some(150));
    rig.kill("w1", Target::Both);
    assert_eq!(job.finish().workers.len(), 3);
    assert_eq!(replay(&rig).1, 0.5);
}
