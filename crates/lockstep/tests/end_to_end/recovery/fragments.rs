//! A graph with new ids comes back from its fragments on the peers, although the store never gets it.

use lockstep_protocol::{JobState, JobStatus};

use super::replicas::{block_saving, finish};
use crate::support::Storage::Bucket;
use crate::support::graphs::{self, Graph, long_road, scramble};
use crate::support::network_rig::{FAILURE_TIMEOUT, Job, NetworkRig, Target};
use crate::support::side_by_side;

type MakeGraph = fn() -> Graph;
type Program = (&'static str, &'static str);

const PAGERANK: Program = ("pagerank --iterations 300 --damping 0.99", "");
const PAGERANK_OF_A_SUBGRAPH: Program = ("pagerank --iterations 100 --without without.txt --distinct", "");
const CHECKSUM_OF_STRINGS: Program = ("checksum --iterations 300 --ids string", "");
const SSSP: Program = ("sssp --source 0", "");

fn hashed_crawl() -> Graph {
    graphs::crawl(40_000).renamed(scramble)
}

fn start_without_saving(graph: &Graph, workers: usize) -> NetworkRig {
    let rig = NetworkRig::with_timeout(Bucket, workers, FAILURE_TIMEOUT);
    rig.put_edges(graph.tsv());
    block_saving(&rig);
    rig
}

/// A rebuild adds to each of these. The survey includes the sorting of strings.
fn work_of_loading(status: &JobStatus) -> (u64, [f64; 3]) {
    (status.input_bytes_read, [status.phases.survey, status.phases.regions, status.phases.shuffle])
}

fn advance_to_supersteps(job: &Job) -> JobStatus {
    let status = job.advance_until(|status| status.superstep >= 1);
    assert_eq!(status.state, JobState::Running);
    status
}

pub(super) fn has_decoded(rig: &NetworkRig) -> bool {
    rig.logs().values().any(|log| log.contains("has decoded lost partitions"))
}

/// Lets the job go on until none of the workers that are `running` it has fragments left. They go once the store has the graph and
/// a checkpoint. Returns the status in which the job then stands.
pub fn advance_past_fragments(rig: &NetworkRig, job: &Job, running: &JobStatus) -> JobStatus {
    let have_gone = |_: &JobStatus| {
        let logs = rig.logs();
        running.workers.iter().all(|it| logs[&it.name].contains("has dropped its fragments of the graph"))
    };
    job.until_graph_is_saved();
    job.creep_until(|_| 256, have_gone);
    job.statuses.latest().unwrap()
}

#[test]
fn lost_partitions_come_back_without_reading_renumbering_or_sorting_anything() {
    // So many workers are started, of which the job takes four and loses some.
    let cases: [(MakeGraph, _, _, _); 5] = [
        (hashed_crawl, PAGERANK, 4, 1),
        (hashed_crawl, PAGERANK, 5, 2),
        (hashed_crawl, PAGERANK_OF_A_SUBGRAPH, 5, 1),
        (long_road, SSSP, 4, 2),
        (|| graphs::random(1000, 5000), CHECKSUM_OF_STRINGS, 5, 1),
    ];
    side_by_side(cases, |(graph, program, workers, victims)| {
        let mut rig = start_without_saving(&graph(), workers);
        rig.place.site.write("without.txt", format!("{}\n{}\n", scramble(5), scramble(77)));
        let mut job = rig.submit("job", program, [2, 4], "--output-format tsv");
        let before = advance_to_supersteps(&job);
        assert_eq!(before.phases.regions > 0.0, program != CHECKSUM_OF_STRINGS);
        rig.lose_with_disks(&Vec::from_iter(before.workers[..victims].iter().map(|it| it.name.as_str())));
        let report = job.finish();
        assert!(report.attempt > before.attempt && report.saving.graph_bytes == 0, "{report:?}");
        assert_eq!(work_of_loading(&report), work_of_loading(&before), "{program:?}");
    });
}

#[test]
fn one_worker_after_another_is_lost_and_pagerank_keeps_its_bits_without_a_second_renumbering() {
    let mut rig = start_without_saving(&hashed_crawl(), 7);
    let mut job = rig.submit("job", PAGERANK, [4, 4], "");
    let first = advance_to_supersteps(&job);
    let mut before = first.clone();
    // The third loss is more than the first fragments survive.
    for victim in &first.workers[..3] {
        rig.lose_with_disks(&[&victim.name]);
        before = job.await_recovery(&before);
    }
    assert_eq!(work_of_loading(&job.finish_with_the_same_bits()), work_of_loading(&first));
}

#[test]
fn a_checkpoint_on_the_peers_is_resumed_over_decoded_partitions() {
    side_by_side([4, 5], |workers| {
        let mut rig = start_without_saving(&hashed_crawl(), workers);
        let mut job = rig.submit("job", PAGERANK, [2, 4], "--checkpoint-every 10");
        let before = job.advance_until(|status| status.peer_checkpoint_superstep >= Some(10));
        rig.lose_with_disks(&[&before.workers[1].name]);
        let (report, resumed) = finish(&mut job);
        assert!(Some(resumed[0]) >= before.peer_checkpoint_superstep && has_decoded(&rig), "{resumed:?}");
        assert_eq!(work_of_loading(&report), work_of_loading(&before));
    });
}

#[test]
fn with_too_few_fragments_left_the_graph_is_renumbered_again() {
    let mut rig = start_without_saving(&hashed_crawl(), 7);
    let mut job = rig.submit("job", PAGERANK, [4, 4], "");
    let before = advance_to_supersteps(&job);
    rig.lose_with_disks(&Vec::from_iter(before.workers[1..].iter().map(|it| &it.name)));
    assert!(job.finish().phases.regions > before.phases.regions);
}

#[test]
fn a_loss_during_the_search_for_communities_keeps_its_finished_steps_and_the_bits_of_pagerank() {
    let times_logged =
        |rig: &NetworkRig, words| rig.logs().values().map(|it| it.matches(words).count()).sum::<usize>();
    // The second mark shows that all have kept the first.
    let cases = [("fragments of the labels", 2, false), ("have moved to their communities", 1, true)];
    side_by_side(cases, |(words, times, has_sections)| {
        let mut rig = start_without_saving(&hashed_crawl(), 5);
        let mut job = rig.submit("job", PAGERANK, [4, 4], "");
        let has_come = || times_logged(&rig, words) >= times;
        let before = job.creep_until(|_| if has_come() { 0 } else { 4096 }, |_| has_come());
        assert_eq!(before.state, JobState::Loading);
        rig.lose_with_disks(&[&before.workers[1].name]);
        job.finish_with_the_same_bits();
        assert!(times_logged(&rig, "goes on from the labels that it has kept") > 0);
        assert!(!has_sections || times_logged(&rig, "have kept sections") > 0);
    });
}

#[test]
fn partitions_that_the_store_has_are_decoded_while_their_fragments_last() {
    let mut rig = NetworkRig::with_timeout(Bucket, 4, FAILURE_TIMEOUT);
    rig.put_edges(hashed_crawl().tsv());
    // The fragments stay until the store has a checkpoint too.
    (0..4).for_each(|nth| rig.hold_writes(&format!("w{nth}"), "/checkpoints/"));
    let mut job = rig.submit("job", PAGERANK, [2, 4], "");
    advance_to_supersteps(&job);
    let before = job.until_graph_is_saved();
    rig.lose_with_disks(&[&before.workers[1].name]);
    let (report, _) = finish(&mut job);
    assert!(has_decoded(&rig));
    assert_eq!(work_of_loading(&report), work_of_loading(&before));
}

#[test]
fn spools_that_fill_the_scratch_space_give_way_to_fragments() {
    let mut rig = NetworkRig::with_timeout(Bucket, 0, FAILURE_TIMEOUT);
    // Three quarters of this may be filled. That is about what a worker's spools take.
    (0..4).for_each(|nth| rig.launch_with(&format!("w{nth}"), "--scratch-limit 2600KiB"));
    rig.await_workers(4);
    rig.put_edges_in(16, &hashed_crawl().tsv().repeat(4));
    block_saving(&rig);
    let mut job = rig.submit("job", PAGERANK, [2, 4], "");
    let before = advance_to_supersteps(&job);
    assert!(before.workers.iter().all(|it| it.peak_scratch_bytes > 1900 << 10), "{before:?}");
    assert!(rig.logs().values().any(|log| log.contains("a spool has given way to fragments")));
    rig.lose_with_disks(&[&before.workers[1].name]);
    assert_eq!(work_of_loading(&job.finish()), work_of_loading(&before));
    assert!(has_decoded(&rig));
}

/// A checkpoint survives this. See journal/bugs/one-loss-renumbers-the-whole-graph-again.md.
#[test]
#[should_panic(expected = "the fragments have ended with their executors")]
fn the_loss_of_all_executors_renumbers_nothing() {
    let mut rig = start_without_saving(&hashed_crawl(), 3);
    let mut job = rig.submit("job", PAGERANK, [3, 3], "");
    let before = advance_to_supersteps(&job);
    rig.kill_together(&["w0", "w1", "w2"], Target::Executor);
    let report = job.finish();
    assert_eq!(report.phases.regions, before.phases.regions, "the fragments have ended with their executors");
}
