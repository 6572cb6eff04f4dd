//! Connections that are accepted, but whose TLS handshake never ends. Neither end is dead, and nothing closes.

use lockstep_protocol::Attempt;

use crate::support::Storage::Folder;
use crate::support::network_rig::{CHECKSUM, NetworkRig, Stall};
use crate::support::{eventually, names, side_by_side};

/// Among four, every member is called by another, whatever its rank.
const WORKERS: [&str; 4] = ["w0", "w1", "w2", "w3"];
const STALLS: [Stall; 2] = [Stall::Silent, Stall::Dripping];

#[test]
fn a_worker_whose_handshakes_all_stall_does_not_hang_the_job() {
    // Only w3 calls w1, so either end of that one link may go. Among the other three nobody calls w1.
    let cases = [("w0", &["w0"][..]), ("w1", &["w1", "w3"]), ("w2", &["w2"]), ("w3", &["w3"])];
    side_by_side(cases.into_iter().zip(STALLS.into_iter().cycle()), |((worker, may_go), stall)| {
        let rig = NetworkRig::start(Folder, WORKERS.len());
        rig.network().stall_handshakes(worker, usize::MAX, stall);
        let report = rig.submit("job", CHECKSUM, [2, 4], "").finish();
        let gone = Vec::from_iter(WORKERS.into_iter().filter(|name| !names(&report).contains(name)));
        assert!(report.attempt > Attempt(1) && gone.len() == 1 && may_go.contains(&gone[0]), "{report:?}");
    });
}

#[test]
fn one_handshake_between_workers_that_stalls_for_good_costs_no_worker() {
    side_by_side(STALLS, |stall| {
        let rig = NetworkRig::start(Folder, WORKERS.len());
        rig.network().stall_handshakes("w1", 1, stall);
        let report = rig.submit("job", CHECKSUM, [2, 4], "").finish();
        assert_eq!((rig.network().handshakes_left_to_stall("w1"), report.workers.len()), (0, WORKERS.len()));
    });
}

#[test]
fn a_worker_whose_handshake_with_the_coordinator_stalls_for_good_calls_again() {
    side_by_side(STALLS, |stall| {
        let mut rig = NetworkRig::start(Folder, 0);
        rig.network().stall_handshakes("c0", 1, stall);
        rig.launch("w0");
        // No client may call meanwhile, or the stall could be its.
        eventually(|| match rig.network().handshakes_left_to_stall("c0") {
            0 => Ok(()),
            _ => Err("w0 has not called".into()),
        });
        rig.await_workers(1);
        rig.submit("job", CHECKSUM, [1, 1], "").finish();
    });
}
