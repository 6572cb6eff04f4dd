//! A worker's connection to its coordinator stalls or closes, while both processes live.

use std::thread;
use std::time::Duration;

use lockstep_protocol::Attempt;

use crate::support::Storage::Folder;
use crate::support::network_rig::{CHECKSUM, NetworkRig, OFTEN, Target};

#[test]
fn a_control_connection_that_stalls_or_closes_is_replaced_without_a_rollback() {
    const FAILURE_TIMEOUT: Duration = Duration::from_secs(4);
    let rig = NetworkRig::with_timeout(Folder, 4, FAILURE_TIMEOUT).with_graph();
    let mut job = rig.submit("job", CHECKSUM, [2, 4], OFTEN);
    job.advance_past_checkpoint(10);
    for [from, to] in [["w0", "c0"], ["c0", "w1"], ["w2", "c0"], ["c0", "w2"]] {
        rig.network().stall_control(from, to);
    }
    assert_eq!(rig.network().disconnect("w3", "c0"), 1);
    // Without a replacement, the worker that only fails to hear would be lost after one and a half timeouts.
    thread::sleep(FAILURE_TIMEOUT * 7 / 4);
    let report = job.finish();
    assert_eq!((report.attempt, report.workers.len()), (Attempt(1), 4));
}

#[test]
fn a_killed_worker_is_lost_as_soon_as_its_port_is_found_closed() {
    // Neither the timeout nor the wait for a new connection could end before the test gives up.
    let mut rig = NetworkRig::with_timeout(Folder, 3, Duration::from_secs(3600)).with_graph();
    let mut job = rig.submit("job", CHECKSUM, [2, 3], OFTEN);
    job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    assert_eq!(job.finish().workers.len(), 2);
}
