//! Workers of one machine pass their values through shared memory, and one of them is lost while the others hold its blocks.

use std::fs;

use crate::support::Storage::Folder;
use crate::support::network_rig::{FAILURE_TIMEOUT, Job, NetworkRig, OFTEN, Order, Target};
use crate::support::{Signal, names, side_by_side};

/// Four workers have just enough of these edges to share memory.
const QUESTION: &str = "checksum --iterations 200 --input generated:power-law?scale=18";

#[test]
fn a_worker_that_dies_or_freezes_while_it_shares_memory_costs_no_answer() {
    let cases = [(["a", "a", "b", "b"], Signal::KILL), (["a"; 4], Signal::STOP)];
    side_by_side(cases, |(machines, signal)| {
        let mut rig = NetworkRig::with_timeout(Folder, 0, FAILURE_TIMEOUT);
        for (number, machine) in machines.iter().enumerate() {
            rig.launch_with(&format!("w{number}"), &format!("--machine {machine} --memory 1GiB"));
        }
        rig.await_workers(machines.len());
        rig.network().set_gate_open(false);
        let (id, question, output, how) = ("job".into(), QUESTION.into(), "out".into(), OFTEN.into());
        let mut job =
            Job::submit(&rig.place, Order { id, question, output, workers: 4, min_workers: 2, how });
        job.advance_past_checkpoint(10);
        let executor = rig.executor("w1").unwrap().as_raw_pid();
        assert!(fs::read_to_string(format!("/proc/{executor}/maps")).unwrap().contains("memfd:lockstep-"));

        match signal {
            Signal::KILL => rig.kill("w1", Target::Both),
            _ => assert!(rig.signal("w1", Target::Both, signal)),
        }
        assert!(!names(&job.finish()).contains(&"w1"));
    });
}
