//! Programs without a combiner have all their messages in a checkpoint, and those of `lcc` vary in size.

use std::thread;
use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus};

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
        // Most pairs are neighbours, so lists are offered in supersteps 1 to 14 or so.
        let mut rig = start(storage, graphs::random(330, 110_000));
        let mut job = rig.submit("job", ("lcc", "--strict"), [2, 3], "--checkpoint-every 1");
        // A job does not wait for its checkpoints, and cannot be held for one, since they begin between supersteps.
        // So each superstep past the fifth takes twice as long as the last, which leaves a slow store many seconds.
        let tick_bytes = |status: Option<&JobStatus>| {
            let overshoot = status.map_or(0, |it| it.superstep.saturating_sub(5).min(7));
            thread::sleep(Duration::from_millis(8) * ((1 << overshoot) - 1));
            8 << 10
        };
        let before = job.advance_at(tick_bytes, |status| status.checkpoint_superstep >= Some(5));
        rig.kill("w1", Target::Both);
        let report = job.finish_with_the_same_rows();
        assert!(before.superstep + 2 < report.superstep, "the kill came too late");
        assert_eq!(names(&report), ["w0", "w2"]);
    });
}

#[test]
fn a_count_of_triangles_begins_again_without_a_worker() {
    // Superstep 0 has a dozen rounds, of which the first few list the edges. A tick ends one at the most.
    side_by_side([0, 6], |ticks| {
        let mut rig = start(Folder, graphs::random(330, 110_000));
        let mut job = rig.submit("job", ("lcc", ""), [2, 3], "");
        let before = job.step_until(usize::MAX, |status| status.state == JobState::Running);
        for _ in 0..ticks {
            rig.network().tick(usize::MAX);
            thread::sleep(Duration::from_millis(50));
        }
        rig.kill("w1", Target::Both);
        let report = job.finish_with_the_same_rows();
        assert_eq!((report.superstep, report.messages_sent), (0, 0));
        assert!(report.attempt > before.attempt, "the kill came too late");
    });
}

#[test]
fn communities_that_go_by_estimates_of_their_volumes_outlive_a_worker() {
    // Volumes are negligible for as long as there are over ten thousand communities, which is the whole first level.
    let mut rig = start(Folder, graphs::grid(250, 250));
    let mut job = rig.submit("job", ("louvain", ""), [2, 3], "--checkpoint-every 2");
    let before = job.advance_by(16 << 10, |status| status.checkpoint_superstep >= Some(2));
    rig.kill("w1", Target::Both);
    assert!(job.finish_with_the_same_rows().attempt > before.attempt, "the kill came too late");
}

#[test]
fn counters_on_their_way_outlive_a_worker() {
    let mut rig = start(Folder, graphs::grid(4, 200).renamed(graphs::scramble));
    let mut job =
        rig.submit("job", ("harmonic --registers 128 --seed 5", ""), [2, 3], "--checkpoint-every 10");
    let before = job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    let report = job.finish_with_the_same_rows();
    assert!(before.superstep < report.superstep, "the kill came too late");
}

#[test]
fn messages_against_the_edges_outlive_a_worker() {
    // The search goes round the ring in supersteps 2 to 200, and then back. Trimming the tail takes until superstep 1,400.
    let ring = (0..200).map(|id| (id, (id + 1) % 200));
    let tail = (199..1200).map(|id| (id, id + 1)).chain([(1200, 1200), (0, 1), (0, 1)]);
    let mut rig = start(Folder, Graph(ring.chain(tail).collect()).renamed(graphs::scramble));
    let mut job = rig.submit("job", ("scc", ""), [2, 3], "--checkpoint-every 10");
    let before = job.advance_past_checkpoint(210);
    rig.kill("w1", Target::Both);
    let report = job.finish_with_the_same_rows();
    assert!(before.superstep < report.superstep, "the kill came too late");
    assert_eq!(names(&report), ["w0", "w2"]);
}

#[test]
fn peeling_outlives_a_worker() {
    // The strip is peeled from both ends, a column or so in each superstep. The dense part then takes several levels.
    let dense = graphs::random(100, 1500).renamed(|id| id + 10_000);
    let mut rig = start(Folder, graphs::grid(3, 1000).and(dense).renamed(graphs::scramble));
    let mut job = rig.submit("job", ("kcore", ""), [2, 3], "--checkpoint-every 10");
    let before = job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    assert!(before.superstep < job.finish_with_the_same_rows().superstep, "the kill came too late");
}
