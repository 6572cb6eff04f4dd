//! Graphs whose ids have no locality are renumbered by regions, and no loss ever mixes two numberings.

use lockstep_protocol::{JobState, JobStatus};

use super::fragments::{advance_past_fragments, has_decoded};
use crate::support::Storage::Folder;
use crate::support::graphs::{self, Graph, long_road, scramble};
use crate::support::network_rig::{FAILURE_TIMEOUT, Job, NetworkRig, OFTEN, Target};
use crate::support::{Cluster, Site, side_by_side};

const SSSP: (&str, &str) = ("sssp --source 0", "");

pub fn start(graph: &Graph, workers: usize) -> NetworkRig {
    let rig = NetworkRig::with_timeout(Folder, workers, FAILURE_TIMEOUT);
    rig.put_edges(graph.tsv());
    rig
}

pub fn delete_saved_graph(rig: &NetworkRig, job: &Job, files: usize) {
    job.until_graph_is_saved();
    let store = rig.place.site.store("store");
    store
        .list("jobs/job/graph")
        .unwrap()
        .iter()
        .take(files)
        .for_each(|file| store.delete(&file.path).unwrap());
}

#[test]
fn only_a_job_that_settles_on_ids_without_locality_is_renumbered() {
    let site = Site::new();
    site.write("scrambled.tsv", graphs::grid(150, 150).renamed(scramble).tsv());
    site.write("ordered.tsv", graphs::grid(150, 150).tsv());
    site.write("random.tsv", graphs::random(20_000, 60_000).and(graphs::chain(1)).tsv());
    site.write("listed.txt", format!("5\n{}\n{}\n", u64::MAX, scramble(5)));
    let cluster = Cluster::start(&site, 3);
    for (question, how, is_renumbered) in [
        ("sssp --source 0 --input scrambled.tsv --vertices listed.txt", "", true),
        ("sssp --source 0 --input scrambled.tsv --undirected", "--workers 1", true),
        ("sssp --source 0 --input scrambled.tsv", "--strict", false),
        ("pagerank --input scrambled.tsv", "", false),
        ("sssp --source 0 --input ordered.tsv", "", false),
        ("sssp --source 0 --input random.tsv", "", false),
    ] {
        assert_eq!(cluster.check(question, how).phases.regions > 0.0, is_renumbered, "{question} {how}");
    }
    // Some vertex has this for its new id, but none for its name.
    let job = cluster.submit("sssp --source 5 --input scrambled.tsv --output nothing");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &["5, which is not a vertex"]);
}

#[test]
fn a_worker_may_be_lost_at_any_stage_of_renumbering() {
    type Moment = (&'static str, fn(&JobStatus) -> bool);
    let moments: [Moment; 5] = [
        ("linking vertices", |status| status.phases.regions > 0.0),
        ("growing cells", |status| status.loaded_fraction > 0.4),
        ("on the level of cells", |status| status.loaded_fraction > 0.435),
        ("asking for ids", |status| status.loaded_fraction > 0.49),
        ("shuffling", |status| status.phases.shuffle > 0.0),
    ];
    side_by_side(moments.into_iter().zip([3, 4].into_iter().cycle()), |((name, has_come), machines)| {
        let mut rig = start(&graphs::grid(100, 100).renamed(scramble), machines);
        let mut job = rig.submit("job", SSSP, [2, 3], "");
        let before =
            job.creep_until(|status| if status.loaded_fraction < 0.52 { 2048 } else { 256 }, has_come);
        assert_eq!(before.state, JobState::Loading);
        rig.kill(&before.workers[1].name, Target::Both);
        let is_renumbered = job.finish().phases.regions > before.phases.regions;
        // The fragments follow the shuffle at once, so they may be on their way by the time of that loss.
        assert!(is_renumbered || (name == "shuffling" && has_decoded(&rig)));
    });
}

#[test]
fn a_checkpoint_outlives_a_lost_worker_and_any_part_of_the_saved_graph() {
    // How many files are lost, and which workers. Two are there afterwards.
    let cases: [(usize, &[&str]); 5] = [
        (0, &["w1"]),
        (usize::MAX, &["w1"]),
        (0, &["w1", "w2"]),
        (usize::MAX, &["w1", "w2"]),
        (usize::MAX, &["w0", "w1", "w2"]),
    ];
    side_by_side(cases, |(files, victims)| {
        let mut rig = start(&long_road(), 3);
        let mut job = rig.submit("job", SSSP, [2, 3], OFTEN);
        let before = advance_past_fragments(&rig, &job, &job.advance_past_checkpoint(10));
        delete_saved_graph(&rig, &job, files);
        victims.iter().for_each(|victim| rig.kill(victim, Target::Both));
        victims.iter().skip(1).for_each(|victim| rig.launch(victim));
        let resumed = job.await_recovery(&before);
        assert!(resumed.superstep >= 10 && resumed.checkpoint_superstep >= before.checkpoint_superstep);
        let report = job.finish();
        assert_eq!(report.workers.len(), 2);
        assert_eq!(report.phases.regions > before.phases.regions, files > 0, "{report:?}");
    });
}

/// Runs a job until its graph is `saved`. Then some of the graph's three `files` are lost, and all workers come
/// back with the memory to compute, but not to renumber.
fn lose_files_and_memory(
    files: usize,
    how: &str,
    saved: fn(&JobStatus) -> bool,
) -> (NetworkRig, Job, JobStatus) {
    // Loops at one vertex take far more memory to renumber than to compute on.
    let graph = graphs::grid(60, 1000).and(Graph(vec![(77, 77); 500_000])).renamed(scramble);
    let mut rig = start(&graph, 3);
    let job = rig.submit("job", SSSP, [3, 3], how);
    job.advance_until(|status| status.state == JobState::Running);
    let before = job.creep_until(|_| 64, saved);
    assert!(before.phases.regions > 0.0);
    delete_saved_graph(&rig, &job, files);
    before.workers.iter().for_each(|member| rig.kill(&member.name, Target::Both));
    before.workers.iter().for_each(|member| rig.launch_with(&member.name, "--memory 100MiB"));
    job.until(|status| status.attempt > before.attempt);
    (rig, job, before)
}

#[test]
fn short_of_memory_a_job_drops_what_is_renumbered_and_goes_on_with_the_users_ids() {
    let (rig, mut job, _) =
        lose_files_and_memory(1, "--checkpoint-every 1000", |it| it.saving.graph_bytes > 0);
    job.finish();
    assert!(rig.logs().values().any(|log| log.contains("too little memory to find regions")));
}

#[test]
fn short_of_memory_a_job_moves_rather_than_give_up_a_renumbered_checkpoint() {
    // Without any of the graph, only the checkpoint says that it was renumbered.
    side_by_side([1, usize::MAX], |files| {
        let (mut rig, mut job, before) = lose_files_and_memory(files, "--checkpoint-every 2", |status| {
            status.checkpoint_superstep.is_some()
        });
        ["w3", "w4", "w5"].into_iter().for_each(|spare| rig.launch(spare));
        rig.await_workers(6);
        assert!(job.await_recovery(&before).checkpoint_superstep >= before.checkpoint_superstep);
        assert!(job.finish().workers.iter().any(|member| member.name.as_str() >= "w3"));
    });
}
