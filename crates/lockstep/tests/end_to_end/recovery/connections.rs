//! Connections between workers that fail in the middle of a frame. Each is replaced within the attempt.
//!
//! The result of `checksum` changes for good if one message is lost or repeated.

use lockstep_protocol::Attempt;

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{CHECKSUM_UNCOMBINED, Job, Mishap, NetworkRig, OFTEN};
use crate::support::side_by_side;

/// Lets the job go on until each mishap has struck a connection from `w0` to `w1`, and the job has got past them.
pub(super) fn advance_through(rig: &NetworkRig, job: &Job, mishaps: &[Mishap]) {
    // If both ends dial at once, the sender can use and lose a connection that the receiver never takes.
    let rank = job.until(|_| true).workers.iter().position(|worker| worker.name == "w1").unwrap();
    let replacements =
        || rig.logs()["w0"].matches(&format!("replaced the connection to member {rank} ")).count();
    let before = replacements();
    rig.network().strike_in_mid_frame("w0", "w1", mishaps);
    let struck = job.advance_until(|_| rig.network().mishaps_left() == 0);
    job.advance_until(|status| status.attempt > Attempt(1) || replacements() >= before + mishaps.len());
    job.advance_until(|status| status.attempt > Attempt(1) || status.superstep > struck.superstep + 20);
}

fn assert_is_unharmed(mut job: Job) {
    let report = job.finish_with_the_same_bits();
    assert_eq!((report.attempt, report.workers.len(), report.supersteps_redone), (Attempt(1), 3, 0));
}

fn run_through(mishaps: &[Mishap]) {
    let rig = NetworkRig::start(Folder, 3);
    let job = rig.submit("job", CHECKSUM_UNCOMBINED, [2, 3], OFTEN);
    job.advance_until(|status| status.superstep >= 5);
    advance_through(&rig, &job, mishaps);
    assert_is_unharmed(job);
}

#[test]
fn a_connection_that_closes_or_stalls_in_mid_frame_is_replaced_within_the_attempt() {
    side_by_side([Mishap::Close, Mishap::Stall], |mishap| run_through(&[mishap]));
}

#[test]
fn a_replacement_that_fails_while_it_repeats_the_frame_is_replaced_too() {
    run_through(&[Mishap::Stall, Mishap::Close]);
}

#[test]
fn what_an_old_connection_delivers_late_is_not_applied_twice() {
    run_through(&[Mishap::DeliverLate]);
}

#[test]
fn a_checkpoint_is_completed_although_connections_are_replaced_while_it_is_saved() {
    let rig = NetworkRig::start(Bucket, 3);
    rig.hold_writes("w1", "/checkpoints/");
    let job = rig.submit("job", CHECKSUM_UNCOMBINED, [2, 3], OFTEN);
    job.advance_until(|_| rig.count_writes("w1", "/checkpoints/") > 0);
    advance_through(&rig, &job, &[Mishap::Close, Mishap::DeliverLate]);
    assert_eq!(job.until(|_| true).checkpoint_superstep, None);
    rig.store_proxy("w1").heal();
    job.creep_until(|_| 256, |status| status.checkpoint_superstep.is_some());
    assert_is_unharmed(job);
}
