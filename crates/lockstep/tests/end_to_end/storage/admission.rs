//! Jobs are admitted by workers and by memory, and told what they lack.

use std::thread;
use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus};

use crate::support::storage_rig::*;
use crate::support::{Limits, graphs};

/// Starts workers `w0`, `w1`... with these `limits`, runs a job, and stops them. Returns the job's advice if it is refused.
fn try_limits(rig: &mut StorageRig, workers: usize, options: &str, limits: Limits) -> Result<(), Limits> {
    (0..workers).for_each(|number| rig.add_worker(&format!("w{number}"), &limits.to_string()));
    rig.cluster.await_workers(workers);
    let name = format!("trial-{}", limits.memory_mebibytes);
    let job = rig.submit_as(&name, &name, options);
    let outcome = match job.statuses.until(|status| status.state.has_ended()).state {
        JobState::Done => Ok(()),
        _ => Err(Limits::advised_by(&rig.assert_ends_without_output(
            &job,
            JobState::Failed,
            &["does not fit"],
        ))),
    };
    rig.cluster.workers.clear();
    rig.cluster.await_workers(0);
    outcome.map_err(|advice| Limits { scratch_mebibytes: None, ..advice })
}

/// Returns the memory that a job's first refusal advises, once the job has been done with it.
pub fn advised_memory(rig: &mut StorageRig, workers: usize, options: &str) -> Limits {
    rig.release_brake();
    let advice = try_limits(rig, workers, options, Limits::TINY).expect_err("no job fits");
    try_limits(rig, workers, options, advice).expect("the first advice is enough");
    advice
}

/// The advice has a margin, so this finds the least memory that admits the job by bisection.
fn least_memory(rig: &mut StorageRig, workers: usize, options: &str) -> Limits {
    let mut enough = advised_memory(rig, workers, options);
    let mut too_little = Limits::TINY.memory_mebibytes;
    while too_little + 1 < enough.memory_mebibytes {
        let limits = Limits { memory_mebibytes: too_little.midpoint(enough.memory_mebibytes), ..enough };
        match try_limits(rig, workers, options, limits) {
            Ok(()) => enough = limits,
            Err(_) => too_little = limits.memory_mebibytes,
        }
    }
    enough
}

fn edges_of(status: &JobStatus, worker: &str) -> u64 {
    status.workers.iter().find(|member| member.name == worker).map_or(0, |member| member.edges)
}

#[test]
fn a_full_cluster_queues_jobs_in_order_and_refuses_them_past_its_bound() {
    in_each([FOLDER, SETTINGS[3]], |rig| {
        rig.start("--max-queued-jobs 2", 2);
        let running = rig.submit("--workers 2");
        running.until_state(JobState::Running);
        let first = rig.submit_as("first", "first", "--workers 2");
        let second = rig.submit_as("second", "second", "--workers 1");
        first.until_reason(JobState::Queued, "2 workers");
        second.until_reason(JobState::Queued, "first");
        let one_too_many = format!("submit {} --job-id third", rig.question("third"));
        rig.cluster.lockstep(&one_too_many).exited_with(1, &["full", "queue of 2"]);
        rig.cluster.lockstep("status third").exited_with(1, &["third"]);

        rig.cluster.lockstep("cancel job").succeeded();
        first.until_state(JobState::Running);
        assert_eq!(rig.cluster.status("second").state, JobState::Queued);
        let third = rig.submit_as("third", "third", "");
        for job in [first, second, third] {
            rig.finish(&job);
        }
    });
}

#[test]
fn a_job_for_more_workers_than_the_cluster_has_ever_had_fails_and_blocks_no_other() {
    in_each([FOLDER], |rig| {
        rig.start("", 2);
        let greedy = rig.submit("--workers 9");
        let modest = rig.submit_as("modest", "modest", "--workers 2");
        rig.assert_ends_without_output(&greedy, JobState::Failed, &["needs 9 workers"]);
        rig.finish(&modest);
    });
}

#[test]
fn a_job_fails_pauses_or_moves_by_the_memory_that_workers_have() {
    in_each([FOLDER], |rig| {
        // Each worker's share must be several of the mebibytes in which advice is given.
        rig.put_input(&graphs::random(300_000, 400_000));
        rig.program = "checksum --iterations 12".into();
        let options = "--workers 3 --min-workers 1 --checkpoint-every 4";
        rig.start("", 0);
        let memory = least_memory(rig, 3, options).to_string();

        rig.set_brake(Duration::from_millis(300));
        rig.worker_tap.hold_writes(STAGING);
        ["w0", "w1", "w2"].iter().for_each(|name| rig.add_worker(name, &memory));
        let job = rig.submit(options);
        let before = job.until_state(JobState::Running);
        rig.kill_worker("w2");
        let paused = job.until_reason(JobState::Paused, "--memory");
        thread::sleep(Duration::from_secs(1));
        let still = rig.cluster.status(&job.id);
        assert_eq!((still.state, still.attempt), (JobState::Paused, paused.attempt));
        // A superstep may have been under way.
        assert!(still.superstep <= paused.superstep + 1);

        rig.add_worker("large", "--memory 1GiB");
        let has_every_edge =
            |status: &JobStatus| status.workers.iter().map(|it| it.edges).sum::<u64>() == before.edges;
        let resumed = job.statuses.until(|status| status.attempt > paused.attempt && has_every_edge(status));
        rig.kill_worker("w1");
        let moved = job.statuses.until(|status| status.workers.len() == 2 && has_every_edge(status));
        let gain = |worker| edges_of(&moved, worker).saturating_sub(edges_of(&resumed, worker));
        assert!(gain("large") > 3 * gain("w0"), "from {resumed:?} to {moved:?}");
        rig.worker_tap.heal();
        rig.finish(&job);
    });
}
