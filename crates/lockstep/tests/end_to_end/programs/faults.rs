//! Programs without a combiner have all their messages in a checkpoint, and those of `lcc` vary in size.

use lockstep_protocol::JobStatus;

use crate::support::Storage::{Bucket, Folder};
use crate::support::graphs::{self, Graph};
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::{Storage, names, side_by_side};

fn start(storage: Storage, graph: Graph) -> NetworkRig {
    let rig = NetworkRig::with_timeout(storage, 3, FAILURE_TIMEOUT);
    rig.put_edges(graph.tsv());
    rig
}

#[test]
fn labels_on_their_way_outlive_a_worker() {
    // Along the chain, labels move on by one in every update, so none that is lost is made up for.
    let chain = graphs::chain(1000).renamed(|id| id * 2 + 1);
    let mut rig = start(Folder, chain.and(graphs::random(1000, 1000).renamed(|id| id * 2)));
    let mut job = rig.submit("job", ("cdlp --iterations 300", ""), [2, 3], "--checkpoint-every 10");
    let before = job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    let report = job.finish_with_the_same_rows();
    assert!(before.superstep < report.superstep, "the kill came too late");
    assert_eq!(names(&report), ["w0", "w2"]);
}

#[test]
fn lists_of_neighbours_on_their_way_outlive_a_worker() {
    side_by_side([Folder, Bucket], |storage| {
        // Most pairs are neighbours, so lists are offered in supersteps 3 to 14 or so.
        let mut rig = start(storage, graphs::random(200, 40_000));
        let mut job = rig.submit("job", ("lcc", ""), [2, 3], "--checkpoint-every 1");
        // The job slows down while its checkpoints lag, or a slow store would let it finish before the kill.
        let lags = |status: &JobStatus| status.superstep > status.checkpoint_superstep.unwrap_or(0) + 2;
        let tick_bytes =
            |status: Option<&JobStatus>| if status.is_some_and(lags) { 2 << 10 } else { 8 << 10 };
        let before = job.advance_at(tick_bytes, |status| status.checkpoint_superstep >= Some(5));
        rig.kill("w1", Target::Both);
        let report = job.finish_with_the_same_rows();
        assert!(before.superstep + 2 < report.superstep, "the kill came too late");
        assert_eq!(names(&report), ["w0", "w2"]);
    });
}
