//! A machine whose link delivers everything, but far more slowly than those of the others.

use std::time::Duration;

use crate::support::Storage::Folder;
use crate::support::network_rig::{CHECKSUM, NetworkRig, OFTEN};

#[test]
fn a_machine_whose_link_is_slow_is_named_and_left_behind() {
    let mut rig = NetworkRig::with_timeout(Folder, 0, Duration::from_secs(5)).with_graph();
    for (worker, machine) in ["a", "b", "c", "d", "e", "f", "f"].iter().enumerate() {
        rig.launch_with(&format!("w{worker}"), &format!("--machine {machine}"));
    }
    rig.await_workers(7);
    for sound in ["w0", "w1", "w2", "w3", "w4"] {
        ["w5", "w6"].iter().for_each(|slow| rig.network().throttle(sound, slow, 1000));
    }
    let mut job = rig.submit("job", CHECKSUM, [6, 7], OFTEN);
    rig.network().set_gate_open(true);
    job.until(|status| {
        status.reason.as_ref().is_some_and(|it| it.contains("link of machine f (workers w5, w6)"))
    });
    // Until now the job could not do without that machine.
    rig.launch_with("w7", "--machine g");
    let report = job.finish();
    let mut names = Vec::from_iter(report.workers.iter().map(|worker| &*worker.name));
    names.sort_unstable();
    assert_eq!(names, ["w0", "w1", "w2", "w3", "w4", "w7"]);
    // The machine first gets a smaller share. It leaves by a rollback only if its link holds a superstep up for a failure timeout.
    let has_only_moved = (report.attempt.0, report.supersteps_redone) == (1, 0) && report.moves <= 2;
    assert!(has_only_moved || report.attempt.0 == 2, "{report:?}");
}
