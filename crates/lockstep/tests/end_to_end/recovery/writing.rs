//! A loss while the output is written needs only the final checkpoint, and no edges.

use lockstep_protocol::{JobState, JobStatus};
use lockstep_store::outputs::published_name;

use crate::support::Storage::Bucket;
use crate::support::graphs::{Graph, grid, long_road, scramble};
use crate::support::network_rig::{Job, NetworkRig, WCC};
use crate::support::{eventually, side_by_side};

const CHECKSUM: (&str, &str) = ("checksum --iterations 5", "");

fn workers(rig: &NetworkRig) -> impl Iterator<Item = String> {
    rig.names().into_iter().filter(|name| name.starts_with('w'))
}

/// Runs a job on four workers until its only checkpoint, the final one, is protected. Nothing reaches the store or the output.
pub fn hold_while_writing(rig: &NetworkRig, program: (&str, &str), how: &str) -> (Job, JobStatus) {
    let is_held =
        |line: &str| line.starts_with('P') && ["/jobs/job/", "/staging-"].iter().any(|it| line.contains(it));
    workers(rig).for_each(|name| rig.store_proxy(&name).hold_requests(is_held));
    let job = rig.submit("job", program, [2, 4], &format!("--checkpoint-every 1000000 {how}"));
    rig.network().set_gate_open(true);
    let status = job.until(|it| it.state == JobState::Writing && it.peer_checkpoint_superstep.is_some());
    (job, status)
}

#[track_caller]
pub fn finish_without_loading(rig: &NetworkRig, mut job: Job, before: &JobStatus) {
    workers(rig).for_each(|name| rig.store_proxy(&name).heal());
    let report = job.finish_with_the_same_rows();
    let loading =
        |it: &JobStatus| (it.input_bytes_read, it.phases.read, it.phases.build, it.vertices, it.edges);
    assert_eq!((loading(&report), report.supersteps_redone), (loading(before), 0));
    assert_eq!(report.workers.iter().map(|worker| worker.edges).sum::<u64>(), report.edges);
    assert!(report.attempt > before.attempt);
}

#[test]
fn survivors_and_spares_take_ids_names_and_strings_from_the_final_checkpoint() {
    lose_a_writer_of_each_kind_of_job(&grid(150, 150).renamed(scramble));
}

#[test]
fn survivors_and_spares_take_the_names_of_a_long_road_from_the_final_checkpoint() {
    lose_a_writer_of_each_kind_of_job(&long_road());
}

fn lose_a_writer_of_each_kind_of_job(roads: &Graph) {
    let renumbered = ("sssp --source 0", "");
    let cases = [
        (CHECKSUM, "", 4),
        (CHECKSUM, "--exchange relayed", 5),
        (WCC, "", 4),
        (renumbered, "", 4),
        (renumbered, "", 5),
        (("checksum --iterations 5 --ids string", ""), "--output-format tsv", 5),
        (("wcc --ids string", ""), "--output-format tsv", 4),
    ];
    side_by_side(cases, |(program, how, workers)| {
        let mut rig = NetworkRig::start(Bucket, workers);
        if program == renumbered {
            rig.put_edges(roads.tsv());
        }
        let (job, before) = hold_while_writing(&rig, program, how);
        assert_eq!(before.phases.regions > 0.0, program == renumbered);
        rig.lose_with_disks(&[&before.workers[0].name]);
        finish_without_loading(&rig, job, &before);
    });
}

#[test]
fn a_second_worker_may_be_lost_while_the_vertex_lists_are_read_or_the_output_is_written_again() {
    side_by_side([false, true], |is_writing| {
        let mut rig = NetworkRig::start(Bucket, 4);
        let (job, before) = hold_while_writing(&rig, CHECKSUM, "");
        rig.network().set_gate_open(is_writing);
        rig.lose_with_disks(&["w1"]);
        let has_come = |it: &JobStatus| match is_writing {
            true => it.state == JobState::Writing,
            false => it.phases.plan > before.phases.plan,
        };
        job.creep_until(|_| 32, |it| it.attempt > before.attempt && has_come(it));
        rig.lose_with_disks(&["w2"]);
        finish_without_loading(&rig, job, &before);
    });
}

#[test]
fn the_parts_of_a_lost_attempt_are_freed_while_the_next_one_writes() {
    let mut rig = NetworkRig::start(Bucket, 4);
    let (claims, output) = (rig.place.store(".out.lockstep"), rig.place.store("out"));
    let await_first_attempts_parts = |wanted: fn(usize) -> bool| {
        eventually(|| {
            let mut staged = claims.list("").unwrap();
            staged.retain(|it| it.path.contains("/1-") && published_name(&it.path).starts_with("part-"));
            wanted(staged.len()).then_some(()).ok_or(format!("{staged:?}"))
        })
    };
    rig.hold_writes("w3", "/staging-");
    let mut job = rig.submit("job", CHECKSUM, [2, 4], "");
    rig.network().set_gate_open(true);
    await_first_attempts_parts(|parts| parts >= 3);
    let uploads = output.list_uploads("").unwrap();
    assert!(uploads.len() >= 2);

    let hold = |line: &str| line.starts_with('P') && line.contains("/staging-") && !line.contains("/1-");
    rig.store_proxy("w0").hold_requests(hold);
    rig.lose_with_disks(&["w3"]);
    await_first_attempts_parts(|parts| parts == 0);
    let left = output.list_uploads("").unwrap().into_iter().filter(|it| uploads.contains(it));
    // The lost worker may have begun an upload that it could not record.
    assert!(left.count() + 2 <= uploads.len());
    rig.store_proxy("w0").heal();
    job.finish_with_the_same_rows();
}
