//! A fault that lands at an exact superstep costs an exact number of them.

use lockstep_protocol::Attempt;

use crate::support::network_rig::Target;
use crate::support::{Cluster, Hold, graphs};

#[test]
fn a_kill_five_supersteps_after_a_checkpoint_costs_those_five_and_waits_for_no_timeout() {
    let hold = Hold::before(15);
    let site = hold.site();
    site.write("edges.tsv", graphs::random(500, 4_000).tsv());
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 10m");
    ["w0", "w1", "w2"].iter().for_each(|name| cluster.add_worker(name, "--threads 1"));
    cluster.await_workers(3);
    let question = "checksum --iterations 19 --input edges.tsv --output out";
    let job = cluster.submit(&format!("{question} --min-workers 2 --checkpoint-every 10"));
    cluster.await_status(&job, |it| (it.superstep, it.checkpoint_superstep) == (15, Some(10)));
    cluster.kill("w1", Target::Both);
    cluster.await_status(&job, |it| it.attempt == Attempt(2));
    hold.release();
    let report = cluster.await_done(&job);
    assert_eq!((report.attempt, report.supersteps_redone, report.workers.len()), (Attempt(2), 5, 2));
    site.lockstep(&format!("verify {question}")).succeeded();
}
