//! A paused job's checkpoint stays on the workers that an older job takes from it.

use lockstep_protocol::{JobState, JobStatus};

use crate::support::Storage::Bucket;
use crate::support::graphs::long_road;
use crate::support::network_rig::{CHECKSUM, Job, NetworkRig, Order, Target};
use crate::support::side_by_side;

#[test]
fn a_job_that_gives_its_workers_to_an_older_one_resumes_from_the_checkpoint_that_they_alone_had() {
    // Each case says whether the survivors can save their part of the graph.
    let cases = [
        ("pagerank --iterations 300 --damping 0.99", "", true),
        ("checksum --iterations 300 --ids string", "--no-combiner --output-format tsv", false),
        ("sssp --source 0", "", false),
    ];
    side_by_side(cases, |(program, how, saves_some_of_the_graph)| {
        let mut rig = NetworkRig::start(Bucket, 5);
        if program.starts_with("sssp") {
            rig.put_edges(long_road().tsv());
        }
        let names = ["w0", "w1", "w2", "w3", "w4"];
        // No checkpoint gets to the store.
        names.into_iter().for_each(|name| {
            rig.store_proxy(name)
                .turn_away(|line| line.contains("/older/graph/") || line.contains("/checkpoints/"))
        });
        let mut older = rig.submit("older", CHECKSUM, [2, 2], "");
        let of_older = older.until(|status| status.workers.len() == 2).workers;
        let victim = names.into_iter().find(|name| of_older.iter().all(|it| it.name != *name)).unwrap();
        for name in names.into_iter().filter(|&name| name == victim || !saves_some_of_the_graph) {
            rig.store_proxy(name)
                .turn_away(|line| line.contains("/graph/") || line.contains("/checkpoints/"));
        }
        let (question, how) = (format!("{program} --input {}", rig.place.url("edges")), how.to_owned());
        let (id, output) = ("younger".to_owned(), "other".to_owned());
        let mut younger =
            Job::submit(&rig.place, Order { id, question, output, workers: 3, min_workers: 3, how });
        let has_copies = |status: &JobStatus| status.peer_checkpoint_superstep >= Some(1);
        // The older job then has a checkpoint to lose too, so that it does not give way.
        older.advance_until(has_copies);
        let before = younger.advance_until(has_copies);
        assert_eq!((before.state, before.checkpoint_superstep), (JobState::Running, None));

        rig.kill(victim, Target::Both);
        rig.kill(&of_older[1].name, Target::Both);
        older.finish();
        names.into_iter().for_each(|name| rig.store_proxy(name).heal());
        younger.finish();
        let resumed = younger.resumed_supersteps();
        assert!(resumed.iter().min() >= before.peer_checkpoint_superstep.as_ref(), "{resumed:?}, {before:?}");
    });
}

#[test]
fn an_urgent_job_pauses_a_lesser_one_which_redoes_no_superstep() {
    side_by_side([CHECKSUM, ("pagerank --iterations 300 --damping 0.99", "")], |program| {
        let rig = NetworkRig::start(Bucket, 3);
        let mut lesser = rig.submit("lesser", program, [3, 3], "--priority -1");
        let before = lesser.advance_until(|status| status.superstep >= 2);
        let question = format!("{} --input {}", CHECKSUM.0, rig.place.url("edges"));
        let (id, output, how) = ("urgent".to_owned(), "other".to_owned(), String::new());
        let mut urgent =
            Job::submit(&rig.place, Order { id, question, output, workers: 3, min_workers: 3, how });
        lesser.until(|status| {
            status.reason.as_ref().is_some_and(|it| it.contains("makes room for job urgent"))
        });
        let (first, second) = (urgent.finish(), lesser.finish());
        assert!(first.attempt.0 == 1 && second.attempt.0 == 2, "{first:?}, {second:?}");
        assert_eq!(second.supersteps_redone, 0);
        assert!(lesser.resumed_supersteps()[0] >= before.superstep);
    });
}

#[test]
fn a_job_that_cannot_write_its_output_lets_the_next_run_and_resumes_from_its_last_checkpoint() {
    let mut rig = NetworkRig::start(Bucket, 4);
    let names = ["w0", "w1", "w2", "w3"];
    for name in names {
        rig.store_proxy(name).turn_away(|line| line.starts_with('P') && line.contains("/.out.lockstep/"));
    }
    let mut blocked = rig.submit("blocked", CHECKSUM, [3, 4], "");
    rig.network().set_gate_open(true);
    let before = blocked.until(|status| status.state == JobState::Paused);
    let question = format!("{} --input {}", CHECKSUM.0, rig.place.url("edges"));
    let (id, output, how) = ("next".to_owned(), "other".to_owned(), String::new());
    Job::submit(&rig.place, Order { id, question, output, workers: 4, min_workers: 4, how }).finish();

    rig.lose_with_disks(&["w1"]);
    names.into_iter().for_each(|name| rig.store_proxy(name).heal());
    let report = blocked.finish_with_the_same_rows();
    assert_eq!((report.supersteps_redone, report.input_bytes_read), (0, before.input_bytes_read));
    assert!(blocked.resumed_supersteps().iter().all(|&it| it == before.superstep), "{before:?}");
}
