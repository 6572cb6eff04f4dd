//! After many checkpoints in a row, a loss resumes from the last.

use std::thread;
use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus};

use super::replicas::{advance_past_copy, block_saving, finish, hold_for_copy, oldest, outrun_the_store};
use crate::support::Storage::Bucket;
use crate::support::network_rig::{
    CHECKSUM, FAILURE_TIMEOUT, Job, NetworkRig, PAGERANK, PLAIN_WCC, SSSP, Target,
};
use crate::support::{graphs, side_by_side};

const DEFAULT_SCHEDULE: &str = "";
const EVERY_SUPERSTEP: &str = "--checkpoint-every 1";

/// Stops the job at its `count`th checkpoint on the peers, and gives that status.
///
/// The default schedule spends a twelfth of the time on checkpoints, so the job stands still for longer than twelve of
/// them take. It must not do so in a copy, whose cost would put the next one off.
fn linger_through_copies(job: &Job, count: usize) -> JobStatus {
    let [stopped, mut status] = hold_for_copy(job, 1);
    // The members' own time for the supersteps includes the first copy, however late their reports are.
    let (mut copies, pause) = (1, 15 * Duration::from_secs_f64(stopped.phases.supersteps));
    while copies < count {
        // A status shows a copy once one member has ended it. The intervals of the others may not have begun by then.
        let held = job.step_until(usize::MAX, |it| Some(it.superstep) > status.peer_checkpoint_superstep);
        thread::sleep(pause);
        let is_copied = |it: &JobStatus| it.peer_checkpoint_superstep > status.peer_checkpoint_superstep;
        let next = job.step_until(usize::MAX, |it| {
            assert_eq!(it.state, JobState::Running);
            is_copied(it) || it.superstep > held.superstep + 3
        });
        copies += usize::from(is_copied(&next));
        status = next;
    }
    status
}

#[test]
fn a_loss_after_many_checkpoints_resumes_from_the_last() {
    lose_a_worker_after_many_copies(EVERY_SUPERSTEP);
}

#[test]
fn on_the_default_schedule_a_loss_resumes_from_the_last_checkpoint() {
    lose_a_worker_after_many_copies(DEFAULT_SCHEDULE);
}

fn lose_a_worker_after_many_copies(schedule: &str) {
    side_by_side([CHECKSUM, PAGERANK, SSSP], |program| {
        let mut rig = NetworkRig::start(Bucket, 3);
        block_saving(&rig);
        let mut job = rig.submit("job", program, [2, 3], schedule);
        let copied = match schedule {
            EVERY_SUPERSTEP => {
                job.advance_until(|status| status.superstep >= 20);
                hold_for_copy(&job, 20)[1].peer_checkpoint_superstep.unwrap()
            }
            _ => linger_through_copies(&job, 4).peer_checkpoint_superstep.unwrap(),
        };
        rig.kill("w1", Target::Both);
        let (_, resumed) = finish(&mut job);
        assert!(oldest(&resumed) >= copied, "resumed from {resumed:?}, not from {copied}");
    });
}

#[test]
fn paths_and_components_that_may_settle_resume_from_a_later_checkpoint() {
    lose_a_worker_of_a_short_job(EVERY_SUPERSTEP, 300);
}

#[test]
fn on_the_default_schedule_paths_and_components_resume_from_a_later_checkpoint() {
    // The third copy is of superstep 7 at the earliest. With this path both jobs take over 20.
    lose_a_worker_of_a_short_job(DEFAULT_SCHEDULE, 2400);
}

fn lose_a_worker_of_a_short_job(schedule: &str, path_edges: u64) {
    side_by_side([("sssp --source 0", ""), PLAIN_WCC], |program| {
        let mut rig = NetworkRig::with_timeout(Bucket, 3, FAILURE_TIMEOUT);
        // Most edges stay within their partitions, and one path crosses between them at almost every step.
        let path = graphs::chain(path_edges).renamed(|place| place * 3371 % 9001);
        rig.put_edges(graphs::self_loops(9001).and(path).tsv());
        block_saving(&rig);
        let mut job = rig.submit("job", program, [2, 3], schedule);
        let status = match schedule {
            EVERY_SUPERSTEP => hold_for_copy(&job, 4)[1].clone(),
            _ => linger_through_copies(&job, 3),
        };
        assert_eq!(status.state, JobState::Running);
        let copied = status.peer_checkpoint_superstep;
        rig.kill("w1", Target::Both);
        let (report, resumed) = finish(&mut job);
        assert!(Some(oldest(&resumed)) >= copied, "{resumed:?}, not {copied:?}");
        assert!(resumed[0] < report.superstep, "{resumed:?}");
    });
}

#[test]
fn after_the_kept_files_are_damaged_the_next_checkpoint_is_sound() {
    let mut rig = NetworkRig::start(Bucket, 3);
    let (mut job, _) = outrun_the_store(&rig, [2, 3]);
    let damaged_at = job.statuses.latest().unwrap().superstep;
    ["w0", "w2"].into_iter().for_each(|name| rig.damage_kept_files(name));
    let copied = advance_past_copy(&job, damaged_at + 25);
    rig.kill("w1", Target::Both);
    let (_, resumed) = finish(&mut job);
    assert!(oldest(&resumed) >= copied, "resumed from {resumed:?}, not from {copied}");
}
