//! A holder is sent only what has changed since the checkpoint before, and its copy is as good as a whole one.

use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::{fs, thread};

use lockstep_protocol::{JobState, JobStatus};

use super::replicas::{advance_past_copy, block_saving, finish, outrun_the_store};
use crate::support::Storage::Bucket;
use crate::support::network_rig::{CHECKSUM, FAILURE_TIMEOUT, Job, NetworkRig, PAGERANK, SSSP, Target, WCC};
use crate::support::{graphs, side_by_side};

const EVERY_SUPERSTEP: &str = "--checkpoint-every 1";

/// Pairs each program with the default schedule of checkpoints, and with [`EVERY_SUPERSTEP`].
fn on_each_schedule<Program: Copy>(programs: &[Program]) -> impl Iterator<Item = (Program, &'static str)> {
    programs.iter().flat_map(|&program| [(program, ""), (program, EVERY_SUPERSTEP)])
}

/// Stops the job at its next checkpoint on the peers. The default schedule goes by the clock, so the job stands still
/// for ever longer until one is due. It must not do so in a copy, whose cost would put the next one off.
fn linger_past_copy(job: &Job, older: Option<u64>) -> JobStatus {
    let mut pause = Duration::from_secs(5) * u32::from(older.is_some());
    loop {
        thread::sleep(pause);
        let superstep = job.statuses.latest().map_or(0, |status| status.superstep);
        let is_copied = |status: &JobStatus| status.peer_checkpoint_superstep > older;
        let status = job.step_until(usize::MAX, |it| is_copied(it) || it.superstep > superstep + 3);
        if is_copied(&status) {
            return status;
        }
        pause *= 3;
    }
}

#[test]
fn a_loss_after_many_incremental_checkpoints_resumes_from_the_last() {
    side_by_side(on_each_schedule(&[CHECKSUM, PAGERANK, SSSP]), |(program, schedule)| {
        let mut rig = NetworkRig::start(Bucket, 3);
        block_saving(&rig);
        let mut job = rig.submit("job", program, [2, 3], schedule);
        let copied = match schedule {
            EVERY_SUPERSTEP => advance_past_copy(&job, 20),
            _ => {
                (0..4).fold(None, |older, _| linger_past_copy(&job, older).peer_checkpoint_superstep).unwrap()
            }
        };
        rig.kill("w1", Target::Both);
        let (_, resumed) = finish(&mut job);
        assert!(resumed[0] >= copied, "resumed from {resumed:?}, not from {copied}");
    });
}

#[test]
fn paths_and_components_that_may_settle_resume_from_an_incremental_checkpoint() {
    side_by_side(on_each_schedule(&[("sssp --source 0", ""), WCC]), |(program, schedule)| {
        let mut rig = NetworkRig::with_timeout(Bucket, 3, FAILURE_TIMEOUT);
        // Most edges stay within their partitions, and one path crosses between them at almost every step.
        let path = graphs::chain(300).renamed(|place| place * 3371 % 9001);
        rig.put_edges(graphs::self_loops(9001).and(path).tsv());
        block_saving(&rig);
        let mut job = rig.submit("job", program, [2, 3], schedule);
        let past = |older: Option<u64>| {
            let status = match schedule {
                EVERY_SUPERSTEP => job.advance_by(1024, |status| status.peer_checkpoint_superstep > older),
                _ => linger_past_copy(&job, older),
            };
            assert_eq!(status.state, JobState::Running);
            status.peer_checkpoint_superstep
        };
        let copied = if schedule == EVERY_SUPERSTEP { past(Some(3)) } else { past(past(None)) };
        rig.kill("w1", Target::Both);
        let (report, resumed) = finish(&mut job);
        assert!(Some(resumed[0]) >= copied && resumed[0] < report.superstep, "{resumed:?}, not {copied:?}");
    });
}

/// Overwrites the files without names that a worker's executor has in its scratch folder, and counts them.
fn damage_scratch(rig: &NetworkRig, name: &str) -> usize {
    let descriptors =
        fs::read_dir(format!("/proc/{}/fd", rig.executor(name).unwrap().as_raw_nonzero())).unwrap();
    let paths = descriptors.filter_map(|entry| Some(entry.ok()?.path()));
    let on_scratch =
        paths.filter(|path| fs::read_link(path).is_ok_and(|it| it.starts_with(rig.scratch(name))));
    let files = on_scratch.filter_map(|path| fs::OpenOptions::new().write(true).open(path).ok());
    files
        .inspect(|file| file.write_all_at(&vec![7; file.metadata().unwrap().len() as usize], 0).unwrap())
        .count()
}

#[test]
fn after_a_base_is_found_damaged_the_next_checkpoint_is_sent_whole() {
    let mut rig = NetworkRig::start(Bucket, 0);
    // With so little memory, they keep their copies on scratch.
    let names = ["w0", "w1", "w2"];
    names.iter().for_each(|name| rig.launch_with(name, "--memory 96MiB"));
    rig.await_workers(3);
    let (mut job, _) = outrun_the_store(&rig, [2, 3]);
    let damaged_at = job.statuses.latest().unwrap().superstep;
    assert!(damage_scratch(&rig, "w0") > 0 && damage_scratch(&rig, "w2") > 0);
    let copied = advance_past_copy(&job, damaged_at + 25);
    rig.await_log("w0", "its base is missing or damaged");
    rig.kill("w1", Target::Both);
    let (_, resumed) = finish(&mut job);
    assert!(resumed[0] >= copied, "resumed from {resumed:?}, not from {copied}");
}
