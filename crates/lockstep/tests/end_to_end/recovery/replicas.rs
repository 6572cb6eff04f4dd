//! Workers keep checkpoints among themselves, and go back to the store's only when those are lost too.

use std::collections::BTreeSet;
use std::path::PathBuf;

use lockstep_protocol::{Attempt, JobState, JobStatus};

use crate::support::Storage::{Bucket, Folder};
use crate::support::graphs::{self, long_road};
use crate::support::network_rig::{
    CHECKSUM, CHECKSUM_UNCOMBINED, FAILURE_TIMEOUT, Job, NetworkRig, PAGERANK, PLAIN_WCC, SUPERSTEPS, Target,
};
use crate::support::{Signal, eventually, names, side_by_side};

/// Keeps all workers from saving the graph or any checkpoint.
pub(super) fn block_saving(rig: &NetworkRig) {
    let workers = rig.names().into_iter().filter(|name| name.starts_with('w'));
    workers.for_each(|name| rig.hold_writes(&name, "/jobs/job/"));
}

/// Brings the job to a standstill past a checkpoint on the peers of `superstep` or later, and gives that of the newest.
#[track_caller]
pub(super) fn advance_past_copy(job: &Job, superstep: u64) -> u64 {
    job.advance_until(|status| status.superstep >= superstep);
    let status = job.creep_until(|_| 512, |status| status.peer_checkpoint_superstep >= Some(superstep));
    assert!(status.state == JobState::Running && status.superstep < SUPERSTEPS, "{status:?}");
    status.peer_checkpoint_superstep.unwrap()
}

/// Stops the job just past a `superstep` at which it takes a checkpoint, for as long as the peers need to get that or a later one.
/// Returns the status in which it stopped, and the one that shows the copy.
#[track_caller]
pub(super) fn hold_for_copy(job: &Job, superstep: u64) -> [JobStatus; 2] {
    let stopped = job.step_until(usize::MAX, |status| status.superstep > superstep);
    job.until(|status| status.peer_checkpoint_superstep >= Some(superstep));
    let copied = job.statuses.latest().unwrap();
    assert_eq!(copied.state, JobState::Running);
    [stopped, copied]
}

/// Finishes the job, and gives the superstep from which each attempt after the first has resumed.
#[track_caller]
pub(super) fn finish(job: &mut Job) -> (JobStatus, Vec<u64>) {
    let (report, resumed) = (job.finish(), job.resumed_supersteps());
    if let [resumed] = resumed[..] {
        let reached =
            job.history().events.iter().find(|event| event.to_superstep.is_some()).unwrap().superstep;
        assert_eq!(
            report.supersteps_redone,
            reached.saturating_sub(resumed),
            "{reached}, {resumed}: {report:?}"
        );
    }
    (report, resumed)
}

/// An attempt that resumes from a damaged copy is followed by one that goes further back.
pub(super) fn oldest(resumed: &[u64]) -> u64 {
    *resumed.iter().min().unwrap()
}

#[test]
fn with_nothing_in_the_store_a_lost_worker_costs_only_the_supersteps_since_the_last_copy() {
    let cases = [
        (CHECKSUM, 4, ""),
        (CHECKSUM_UNCOMBINED, 4, ""),
        (CHECKSUM, 5, "--exchange relayed"),
        (CHECKSUM_UNCOMBINED, 5, "--checkpoint-every 10"),
        (("checksum --iterations 300 --ids string", ""), 5, "--output-format tsv"),
    ];
    side_by_side(cases, |(program, workers, how)| {
        let mut rig = NetworkRig::start(Bucket, workers);
        block_saving(&rig);
        let mut job = rig.submit("job", program, [2, 4], how);
        let copied = advance_past_copy(&job, 20);
        rig.kill(&job.statuses.latest().unwrap().workers[1].name, Target::Both);
        let (report, resumed) = finish(&mut job);
        assert_eq!((report.checkpoint_superstep, report.workers.len()), (None, workers - 1));
        assert!(resumed.len() == 1 && resumed[0] >= copied, "resumed from {resumed:?}, not from {copied}");
    });
}

#[test]
fn a_spare_is_sent_the_copies_and_pagerank_keeps_its_bits() {
    let mut rig = NetworkRig::start(Bucket, 4);
    block_saving(&rig);
    let mut job = rig.submit("job", PAGERANK, [2, 3], "");
    let copied = advance_past_copy(&job, 20);
    let before = job.statuses.latest().unwrap();
    rig.kill(&before.workers[0].name, Target::Both);
    assert!(job.await_recovery(&before).superstep >= copied);
    assert!(job.finish_with_the_same_bits().supersteps_redone < before.superstep);
}

#[test]
fn a_renumbered_graph_is_saved_so_that_a_loss_does_not_renumber_it_again() {
    side_by_side([3, 4], |workers| {
        let mut rig = NetworkRig::with_timeout(Bucket, workers, FAILURE_TIMEOUT);
        rig.put_edges(long_road().tsv());
        rig.names()
            .iter()
            .filter(|it| it.starts_with('w'))
            .for_each(|it| rig.hold_writes(it, "/checkpoints/"));
        let mut job = rig.submit("job", ("sssp --source 0", ""), [2, 3], "");
        job.advance_until(|status| status.superstep >= 2);
        job.until_graph_is_saved();
        let before = job.until(|status| status.superstep >= 2 && status.peer_checkpoint_superstep.is_some());
        assert!(before.phases.regions > 0.0 && before.state == JobState::Running);
        rig.kill(&before.workers[1].name, Target::Both);
        let (report, resumed) = finish(&mut job);
        assert!(oldest(&resumed) >= 1 && report.checkpoint_superstep.is_none(), "{resumed:?}");
        assert_eq!(
            (report.phases.regions, report.input_bytes_read),
            (before.phases.regions, before.input_bytes_read)
        );
    });
}

#[test]
fn components_resume_from_the_copies() {
    let mut rig = NetworkRig::start(Bucket, 3);
    rig.put_edges(graphs::chain(3000).renamed(|place| place * 337 % 3001).tsv());
    block_saving(&rig);
    let mut job = rig.submit("job", PLAIN_WCC, [2, 3], "");
    let before =
        job.advance_by(1024, |status| status.superstep >= 4 && status.peer_checkpoint_superstep.is_some());
    rig.kill("w1", Target::Both);
    let (report, resumed) = finish(&mut job);
    assert!(before.superstep + 4 < report.superstep, "the kill came too late");
    assert!(Some(oldest(&resumed)) >= before.peer_checkpoint_superstep, "{resumed:?}");
}

#[test]
fn a_second_loss_before_the_next_superstep_resumes_from_the_same_copies() {
    let mut rig = NetworkRig::start(Bucket, 4);
    block_saving(&rig);
    let mut job = rig.submit("job", CHECKSUM, [2, 4], "");
    let copied = advance_past_copy(&job, 20);
    let before = job.statuses.latest().unwrap();
    rig.kill("w1", Target::Both);
    let planning = job.creep_until(|_| 256, |status| status.phases.plan > before.phases.plan);
    assert_eq!(planning.attempt, Attempt(2));
    rig.kill("w2", Target::Both);
    let (report, resumed) = finish(&mut job);
    assert_eq!((names(&report).len(), report.checkpoint_superstep), (2, None));
    assert!(resumed.len() == 2 && resumed.iter().all(|it| *it >= copied), "{resumed:?}, not {copied}");
}

#[test]
fn a_loss_in_the_middle_of_a_protection_goes_back_to_the_checkpoint_before() {
    side_by_side([Signal::KILL, Signal::STOP], |signal| {
        let mut rig = NetworkRig::with_timeout(Bucket, 3, FAILURE_TIMEOUT);
        // These vertices send nothing to other workers, so a checkpoint has far more bytes than a superstep.
        rig.put_edges(graphs::self_loops(60_000).and(graphs::random(1000, 300)).tsv());
        block_saving(&rig);
        let mut job = rig.submit("job", CHECKSUM, [2, 3], "--checkpoint-every 100");
        assert_eq!(advance_past_copy(&job, 100), 100);
        // A fragment now takes several seconds to leave.
        ["w0", "w2"].into_iter().for_each(|peer| rig.network().throttle("w1", peer, 20_000));
        let sending = job.advance_until(|status| status.superstep > 200);
        let is_of_200 = |path: &&PathBuf| path.to_string_lossy().contains("-200-1-fragment");
        eventually(|| {
            rig.kept_files("w0").iter().find(is_of_200).map(drop).ok_or("no fragment has begun".into())
        });
        match signal {
            Signal::KILL => rig.kill("w1", Target::Both),
            _ => assert!(rig.signal("w1", Target::Both, signal)),
        }
        // The network still has the rest of its fragments.
        ["w0", "w2"].into_iter().for_each(|peer| rig.network().block("w1", peer));
        assert_eq!(sending.workers[1].name, "w1");
        assert_eq!(finish(&mut job).1, [100]);
    });
}

#[test]
fn a_loss_while_writing_repeats_no_superstep_though_the_store_has_no_checkpoint() {
    let mut rig = NetworkRig::start(Bucket, 3);
    block_saving(&rig);
    let is_held =
        |line: &str| line.starts_with('P') && ["/jobs/job/", "/staging-"].iter().any(|it| line.contains(it));
    rig.store_proxy("w1").hold_requests(is_held);
    let mut job = rig.submit("job", CHECKSUM, [2, 3], "");
    rig.network().set_gate_open(true);
    rig.await_write("w1", "/staging-");
    job.until(|it| it.state == JobState::Writing && it.peer_checkpoint_superstep >= Some(SUPERSTEPS));
    rig.kill("w1", Target::Both);
    let report = job.finish();
    assert_eq!(
        (report.attempt, report.supersteps_redone, report.checkpoint_superstep),
        (Attempt(2), 0, None)
    );
}

/// Runs a job until the store has a checkpoint and takes no more files, and the peers have a newer one. Returns the store's.
pub(super) fn outrun_the_store(rig: &NetworkRig, workers: [u32; 2]) -> (Job, u64) {
    let job = rig.submit("job", CHECKSUM, workers, "--checkpoint-every 10");
    job.advance_past_checkpoint(10);
    block_saving(rig);
    let blocked_at = job.statuses.latest().unwrap().superstep;
    advance_past_copy(&job, blocked_at + 25);
    let stored = job.statuses.latest().unwrap().checkpoint_superstep.unwrap();
    (job, stored)
}

#[test]
fn a_loss_beyond_the_code_resumes_from_the_store_unless_the_disks_come_back() {
    let losses = [&["w0", "w1", "w2"][..], &["w0", "w1", "w2", "w3"]];
    side_by_side(losses.into_iter().flat_map(|it| [(it, false), (it, true)]), |(victims, keeps_disks)| {
        let mut rig = NetworkRig::start(Bucket, 4);
        let (mut job, stored) = outrun_the_store(&rig, [4, 4]);
        let protected = job.statuses.latest().unwrap().peer_checkpoint_superstep.unwrap();
        match keeps_disks {
            true => victims.iter().for_each(|victim| rig.kill(victim, Target::Both)),
            false => rig.lose_with_disks(victims),
        }
        job.until(|status| status.state == JobState::Paused && status.peer_checkpoint_superstep.is_none());
        victims.iter().for_each(|victim| rig.launch(victim));
        // A checkpoint whose files were saved before the block may have been logged only since.
        let last = job.until(|status| status.attempt > Attempt(1)).checkpoint_superstep.unwrap();
        match finish(&mut job).1[..] {
            [resumed] if keeps_disks => assert!(resumed >= protected, "{resumed}, not {protected}"),
            ref resumed => {
                assert!(resumed == [last] && (stored..protected).contains(&last), "{resumed:?}, {last}")
            }
        }
    });
}

#[test]
fn a_whole_machine_of_eight_workers_is_lost_and_the_job_resumes_from_the_other_machines() {
    let mut rig = NetworkRig::start(Bucket, 0);
    let machines = [("a", 0..3), ("b", 3..11), ("c", 11..13)];
    for (machine, numbers) in machines.clone() {
        numbers.for_each(|number| rig.launch_with(&format!("w{number}"), &format!("--machine {machine}")));
    }
    rig.await_workers(13);
    block_saving(&rig);
    let mut job = rig.submit("job", CHECKSUM, [5, 13], "");
    let copied = advance_past_copy(&job, 10);
    machines[1].1.clone().for_each(|number| rig.kill(&format!("w{number}"), Target::Both));
    let (report, resumed) = finish(&mut job);
    assert_eq!((report.workers.len(), report.checkpoint_superstep), (5, None));
    assert!(resumed.iter().all(|it| *it >= copied), "resumed from {resumed:?}, not from {copied}");
}

#[test]
fn the_files_of_a_worker_that_wakes_after_the_job_went_on_are_not_used() {
    let mut rig = NetworkRig::start(Bucket, 5);
    let (mut job, stored) = outrun_the_store(&rig, [2, 5]);
    let before = job.statuses.latest().unwrap();
    // With the zombie's files, the checkpoint that the job is about to abandon would be whole again.
    assert!(rig.signal("w1", Target::Both, Signal::STOP));
    rig.lose_with_disks(&["w2", "w3"]);
    job.until(|status| status.attempt > before.attempt && status.workers.len() == 2);
    let planning = job.creep_until(|_| 256, |status| status.phases.plan > before.phases.plan);
    assert!(rig.signal("w1", Target::Both, Signal::CONT));
    rig.await_workers(3);
    rig.kill("w0", Target::Executor);
    job.until(|status| status.attempt > planning.attempt);
    let (report, resumed) = finish(&mut job);
    assert!(names(&report).contains(&"w1"), "{report:?}");
    let abandoned = before.peer_checkpoint_superstep.unwrap();
    assert!(
        resumed.last().is_some_and(|it| (stored..abandoned).contains(it)),
        "{resumed:?}, with {stored} stored"
    );
}

#[test]
fn a_job_that_saves_nothing_copies_nothing() {
    let mut rig = NetworkRig::start(Folder, 3);
    let mut job = rig.submit("job", CHECKSUM, [2, 3], "--checkpoint-every 0");
    job.advance_until(|status| status.superstep >= 20);
    rig.kill("w1", Target::Both);
    assert_eq!(finish(&mut job).1, [0]);
    assert!(job.statuses.statuses().iter().all(|status| status.peer_checkpoint_superstep.is_none()));
}

#[test]
fn the_store_gets_a_checkpoint_even_if_no_attempt_lasts_long_enough_to_upload_one() {
    let mut rig = NetworkRig::start(Bucket, 3);
    let workers = ["w0", "w1", "w2"];
    workers.iter().for_each(|name| rig.hold_writes(name, "/checkpoints/"));
    let mut job = rig.submit("job", CHECKSUM, [3, 3], "--checkpoint-every 2");
    let mut status = job.until(|status| status.workers.len() == 3);
    let end_attempt = |rig: &mut NetworkRig, status: &JobStatus| {
        rig.kill("w2", Target::Both);
        rig.launch("w2");
        job.until(|next| next.attempt > status.attempt)
    };
    for _ in 0..3 {
        job.creep_until(|_| 1024, |next| next.peer_checkpoint_superstep > Some(status.superstep));
        status = end_attempt(&mut rig, &status);
    }
    // From now on one more worker gets its segment through in each attempt, and no attempt takes a checkpoint.
    let (store, third_at_most) = (rig.place.store("store"), status.superstep);
    assert_eq!(status.checkpoint_superstep, None);
    let mut first_upload = None;
    for (nth, writer) in workers.into_iter().enumerate() {
        rig.store_proxy(writer).heal();
        let path = eventually(|| {
            let files = store.list("jobs/job/checkpoints").unwrap();
            files.get(nth).map(|file| file.path.clone()).ok_or(format!("the store has only {files:?}"))
        });
        first_upload.get_or_insert((rig.count_writes("w0", &path), path));
        if writer != "w2" {
            status = end_attempt(&mut rig, &status);
        }
    }
    let stored = job.until(|next| next.checkpoint_superstep.is_some());
    assert!(stored.attempt == Attempt(6) && stored.checkpoint_superstep <= Some(third_at_most), "{stored:?}");
    // The upload that began two attempts ago was carried on. A request that was held for long may have been sent again.
    let (writes, path) = first_upload.unwrap();
    let files = store.list(path.rsplit_once('/').unwrap().0).unwrap();
    let segments = BTreeSet::from_iter(files.iter().map(|file| file.path.split('.').next()));
    assert_eq!(segments.len(), workers.len(), "{files:?}");
    assert!(rig.count_writes("w0", &path) <= writes + 1);
    rig.lose_with_disks(&workers);
    job.until(|next| next.state == JobState::Paused);
    workers.iter().for_each(|name| rig.launch(name));
    let last = job.until(|next| next.attempt > stored.attempt).checkpoint_superstep;
    assert_eq!(finish(&mut job).1.last().copied(), last);
}

#[test]
fn a_second_worker_may_be_lost_while_the_first_ones_state_is_decoded_beside_the_plan() {
    let mut rig = NetworkRig::start(Bucket, 4);
    block_saving(&rig);
    let mut job = rig.submit("job", CHECKSUM, [2, 4], "--checkpoint-every 10");
    let copied = advance_past_copy(&job, 20);
    let before = job.statuses.latest().unwrap();
    rig.lose_with_disks(&["w1"]);
    job.creep_until(|_| 256, |it| it.attempt > before.attempt && it.phases.plan > before.phases.plan);
    rig.lose_with_disks(&["w2"]);
    let (_, resumed) = finish(&mut job);
    assert!(resumed.len() >= 2 && oldest(&resumed) >= copied, "resumed from {resumed:?}, not from {copied}");
}
