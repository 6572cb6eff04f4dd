//! Survivors keep their values, and only the lost share computes again.

use std::time::{Duration, Instant};
use std::{fs, thread};

use lockstep_protocol::{JobState, JobStatus};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{CHECKSUM, Job, NetworkRig, PAGERANK, SSSP, Target};
use crate::support::own_programs::{compile, compile_example};
use crate::support::scripts::in_repository;
use crate::support::{Signal, Storage, graphs, side_by_side};

const WORKERS: u32 = 8;
const CHECKPOINT: u64 = 100;

/// There are four machines of two workers each. `w0` and `w1` share one.
fn four_machines(storage: Storage, options: &str) -> NetworkRig {
    let mut rig = NetworkRig::start(storage, 0);
    (0..WORKERS)
        .for_each(|nth| rig.launch_with(&format!("w{nth}"), &format!("--machine m{} {options}", nth / 2)));
    rig.await_workers(WORKERS as usize);
    rig
}

/// Holds a job still at least 40 supersteps after its first checkpoint.
fn start(rig: &NetworkRig, program: (&str, &str), how: &str) -> (Job, JobStatus) {
    let job = rig.submit("job", program, [2, WORKERS], &format!("--checkpoint-every {CHECKPOINT} {how}"));
    job.advance_until(|status| status.superstep >= CHECKPOINT + 40);
    let status = job.until(|status| status.checkpoint_superstep == Some(CHECKPOINT));
    assert!(status.superstep < 2 * CHECKPOINT);
    (job, status)
}

#[track_caller]
fn assert_all_replayed(report: &JobStatus, before: &JobStatus) {
    let JobStatus { supersteps_redone: redone, supersteps_replayed: replayed, .. } = *report;
    // A lost worker may have passed one barrier more than any survivor.
    assert!(replayed + 1 >= redone && redone >= before.superstep - CHECKPOINT, "{replayed} of {redone}");
    assert!(report.attempt > before.attempt);
}

#[test]
fn only_the_share_of_a_lost_machine_computes_again_with_each_coding() {
    let in_python = ("pagerank.so --iterations 300 --damping 0.99", "");
    let cases = [
        (CHECKSUM, ""),
        (CHECKSUM, "--exchange direct"),
        (SSSP, ""),
        (PAGERANK, ""),
        (PAGERANK, "--compress always"),
        (PAGERANK, "--compress never"),
        (in_python, ""),
    ];
    side_by_side(cases, |(program, how)| {
        let mut rig = four_machines(Folder, "");
        if program == in_python {
            compile_example(&rig.place.site, "pagerank");
        }
        let (mut job, before) = start(&rig, program, how);
        rig.lose_with_disks(&["w2", "w3"]);
        assert_all_replayed(&job.finish(), &before);
    });
}

#[test]
fn a_job_that_is_repeatable_or_has_no_combiner_rolls_back() {
    side_by_side(["--repeatable", "--no-combiner"], |how| {
        let mut rig = four_machines(Folder, "");
        let (mut job, _) = start(&rig, CHECKSUM, how);
        rig.lose_with_disks(&["w2", "w3"]);
        let report = job.finish();
        assert_eq!((report.supersteps_replayed, report.supersteps_redone >= 40), (0, true));
    });
}

/// The engine knows that `sum` adds floats, and keeps no log. Of another combiner it learns only in the replay.
#[test]
fn sums_of_floats_that_declare_no_error_and_change_their_order_are_rolled_back() {
    side_by_side(
        [("sum", false), ("Fold(float, lambda a, b: a + b, 0.0)", true)],
        |(combiner, tries_a_replay)| {
            let mut rig = four_machines(Folder, "");
            let (site, example) =
                (&rig.place.site, fs::read_to_string(in_repository("examples/pagerank.py")));
            let source = example.unwrap().replace("combiner=sum", &format!("combiner={combiner}"));
            site.write(
                "pagerank.py",
                source.replace(", **fast", "").replace("import Sum", "import Fold, Sum"),
            );
            compile(site, &site.path("pagerank.py"), "pagerank");
            let (mut job, _) =
                start(&rig, ("pagerank.so --iterations 300 --damping 0.99 --tolerance 1e-13", ""), "");
            rig.lose_with_disks(&["w2", "w3"]);
            let report = job.finish();
            assert_eq!((report.attempt.0, report.supersteps_replayed), (2, 0));
            let has_differed = rig.logs().values().any(|log| log.contains("has differed from its first run"));
            assert_eq!(has_differed, tries_a_replay);
        },
    );
}

#[test]
fn a_replay_outlasts_a_second_loss_and_its_leader() {
    side_by_side([(CHECKSUM, false), (CHECKSUM, true), (PAGERANK, true)], |(program, loses_leader)| {
        let mut rig = four_machines(Folder, "");
        rig.add_standby();
        let (mut job, before) = start(&rig, program, "");
        rig.lose_with_disks(&["w2", "w3"]);
        // A tick lets one hop pass, so the replay needs eighty at least.
        job.step_until(usize::MAX, |status| status.phases.restore > before.phases.restore + 0.5);
        assert!(rig.logs().values().all(|log| !log.contains("the workers have replayed")));
        if loses_leader {
            rig.kill("c0", Target::Parent);
        }
        rig.kill("w6", Target::Both);
        assert_all_replayed(&job.finish(), &before);
    });
}

#[test]
fn a_machine_that_wakes_with_its_old_log_after_30_seconds_changes_nothing() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let mut rig = four_machines(Folder, "");
        let (mut job, before) = start(&rig, program, "");
        let signal_machine =
            |signal| assert!(["w2", "w3"].iter().all(|it| rig.signal(it, Target::Both, signal)));
        signal_machine(Signal::STOP);
        let wake_at = Instant::now() + Duration::from_secs(30);
        assert_all_replayed(&job.await_recovery(&before), &before);
        thread::sleep(wake_at.saturating_duration_since(Instant::now()));
        signal_machine(Signal::CONT);
        rig.await_workers(WORKERS as usize);
        // The sleepers now take these workers' places.
        rig.lose_with_disks(&["w4", "w5"]);
        assert!(job.finish().supersteps_replayed >= 2 * 39);
    });
}

/// Runs a job until it writes, and holds it there. Its only checkpoint is the final one, which the store does not get.
fn hold_in_writing(rig: &NetworkRig, program: (&str, &str)) -> (Job, Vec<String>) {
    let is_held =
        |line: &str| line.starts_with('P') && ["/jobs/job/", "/staging-"].iter().any(|it| line.contains(it));
    let names = Vec::from_iter((0..WORKERS).map(|nth| format!("w{nth}")));
    names.iter().for_each(|name| rig.store_proxy(name).hold_requests(is_held));
    let job = rig.submit("job", program, [2, WORKERS], "--checkpoint-every 1000000");
    rig.network().set_gate_open(true);
    job.until_state(JobState::Writing);
    (job, names)
}

/// Loses so many disks while the job writes that its checkpoint is gone.
fn lose_the_final_checkpoint(rig: &mut NetworkRig, program: (&str, &str)) -> JobStatus {
    let (mut job, names) = hold_in_writing(rig, program);
    rig.lose_with_disks(&names[2..]);
    names[..2].iter().for_each(|name| rig.store_proxy(name).heal());
    job.finish()
}

#[test]
fn a_loss_while_writing_is_replayed_if_it_takes_the_final_checkpoint() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let mut rig = four_machines(Bucket, "");
        let report = lose_the_final_checkpoint(&mut rig, program);
        assert_eq!((report.supersteps_redone, report.supersteps_replayed), (300, 300));
    });
}

#[test]
fn the_log_outlasts_an_attempt_that_finds_the_final_checkpoint_unreadable() {
    let mut rig = four_machines(Bucket, "");
    let (mut job, names) = hold_in_writing(&rig, ("checksum --iterations 20", ""));
    job.until(|status| status.peer_checkpoint_superstep.is_some());
    names.iter().for_each(|name| rig.damage_kept_files(name));
    rig.lose_with_disks(&names[6..]);
    names[..6].iter().for_each(|name| rig.store_proxy(name).heal());
    let report = job.finish();
    assert_eq!((report.supersteps_redone, report.supersteps_replayed), (20, 20));
}

#[test]
fn a_log_that_outgrows_the_memory_keeps_to_the_limit_and_the_job_rolls_back() {
    const LIMIT_BYTES: u64 = 96 << 20;
    let mut rig = four_machines(Bucket, &format!("--memory {LIMIT_BYTES}"));
    rig.put_edges(graphs::chain(400_000).tsv());
    let report = lose_the_final_checkpoint(&mut rig, CHECKSUM);
    assert_eq!((report.supersteps_redone, report.supersteps_replayed), (300, 0));
    assert!(
        report.workers.iter().all(|worker| worker.peak_memory_bytes <= LIMIT_BYTES),
        "{:?}",
        report.workers
    );
}
