//! Each job ends as it should, without needless attempts, and leaves nothing behind.

use std::time::Duration;

use lockstep_control::log::{copy_path, path};
use lockstep_protocol::{JobState, JobStatus};
use xxhash_rust::xxh3::xxh3_64;

use super::{Verdict, output};
use crate::coverage::Seen;
use crate::facts::JobFacts;
use crate::scenario::{AMPLE_MEMORY_BYTES, FOOTPRINT, STORES, Theme};
use crate::world::{World, seconds};

/// Once faults have stopped: one for the last of them, two for damaged checkpoints, one for memory.
const MOST_LATE_ATTEMPTS: usize = 4;

/// Likewise: two for workers that have returned at different times, and two for speeds that have changed.
const MOST_LATE_MOVES: usize = 4;

/// A job that has nothing to publish may stop waiting for its output's store after this long.
const RELEASE_TIMEOUT: Duration = seconds(60);

/// A minute, by a clock that runs fast.
const ABSENTEE_TIMEOUT: Duration = seconds(54);

/// The status is the one that is logged with the end.
pub fn job_ended(world: &World, job: &JobFacts, status: &JobStatus) -> Verdict {
    match status.state {
        JobState::Done => {
            ensure!(job.has_published_success, "the job is done without _SUCCESS");
            super::scheduling::check_cost(world, job, status)?;
            world.see(Seen::Done);
        }
        JobState::Cancelled => {
            ensure!(world.checks.cancelled.borrow().contains(&job.index), "nobody asked to cancel it");
            world.see(Seen::Cancelled);
        }
        JobState::Failed => {
            let reason = status.reason.as_deref().unwrap_or_default();
            world.see(
                excuse(world, job, reason).ok_or_else(|| format!("the job fails needlessly: {reason}"))?,
            );
        }
        state => return Err(format!("the job ends as {state:?}")),
    }
    Ok(())
}

fn excuse(world: &World, job: &JobFacts, reason: &str) -> Option<Seen> {
    let scenario = &world.scenario;
    let input = &scenario.jobs[job.index].spec.input.edges;
    let breakdowns = [Seen::ExecutorKilled, Seen::FrameGarbled, Seen::StagedPartSpoilt]
        .map(|it| world.times_seen(it))
        .iter()
        .sum::<u64>();
    let has_loaded = !job.stored_supersteps.is_empty() || job.attempts.iter().any(|it| it.has_spread);
    let has_run = job.attempts.iter().any(|attempt| attempt.has_run);
    let lacks_memory =
        !has_loaded && !has_run && (!fits(job, memories(world, job)) || lacks_absentees(world, job));
    // One worker's word fails a job only if there was never another to try.
    let culprits =
        world.checks.crashed.borrow().len() + (breakdowns - world.times_seen(Seen::ExecutorKilled)) as usize;
    let has_followed = culprits > 1 || job.start.as_ref().is_some_and(|start| start.workers == 1);
    let is_refused_twice = world.checks.refused.borrow().len() > 1;
    let excuses = [
        ("has changed", world.storage.get(input).is_some(), Seen::FailedOnChangedInput),
        (
            "written by another job",
            job.commit.is_some() && scenario.has_rival(job.index),
            Seen::LostRaceToPublish,
        ),
        ("the output", scenario.has_rival(job.index), Seen::LostRaceForOutput),
        ("does not fit in memory", lacks_memory, Seen::FailedForMemory),
        ("has never had more than", scenario.theme != Theme::Calm, Seen::FailedForWorkers),
        ("broke down without progress", breakdowns >= 5 && has_followed, Seen::FailedOnBreakdowns),
        ("is read-only", is_refused_twice || !has_loaded, Seen::WorkerRefused),
    ];
    excuses.into_iter().find(|(words, holds, _)| *holds && reason.contains(words)).map(|(_, _, seen)| seen)
}

/// Whether the largest of the workers with these memories could hold the job.
fn fits(job: &JobFacts, memories: &[u64]) -> bool {
    let Some(start) = &job.start else { return true };
    let capacity = |bytes: &u64| (bytes - FOOTPRINT.fixed_bytes) / FOOTPRINT.partition_bytes;
    let mut capacities: Vec<u64> = memories.iter().map(capacity).filter(|it| *it > 0).collect();
    capacities.sort_unstable();
    capacities.len() >= start.min_workers as usize
        && capacities.iter().rev().take(start.workers as usize).sum::<u64>() >= start.partitions.into()
}

/// A leader cannot count on a worker that the log has never counted, nor wait for one for ever.
/// That excuses nothing if the workers that it did have were enough.
fn lacks_absentees(world: &World, job: &JobFacts) -> bool {
    let (Some(start), Some(last)) = (&job.start, job.attempts.last()) else { return false };
    let has_waited = job.decided_at > Some(last.logged_at + ABSENTEE_TIMEOUT);
    let is_uncounted = (start.cluster_workers as usize) < memories(world, job).len();
    world.scenario.theme != Theme::Calm && (is_uncounted || has_waited) && !fits(job, &job.memories_in_sight)
}

fn memories<'a>(world: &'a World, job: &JobFacts) -> &'a [u64] {
    &world.scenario.clusters[world.scenario.jobs[job.index].cluster].worker_memory_bytes
}

/// No fault has begun or ended since `calm_since`.
pub fn at_the_end(world: &World, calm_since: Duration) -> Verdict {
    super::segments::check_tidiness(world)?;
    check_repairs(world)?;
    world.checks.jobs.borrow().values().try_for_each(|job| {
        let checked = check_attempts(world, job, calm_since).and_then(|()| check_leftovers(world, job));
        checked.map_err(|complaint| format!("{}: {complaint}", job.folder))
    })
}

fn check_attempts(world: &World, job: &JobFacts, calm_since: Duration) -> Verdict {
    let (theme, evictions) = (world.scenario.theme, world.checks.evictions_allowed.get());
    let late = (1..job.attempts.len()).filter(|index| !job.resumptions.contains(index));
    let late = late.map(|index| &job.attempts[index]).filter(|attempt| attempt.logged_at > calm_since);
    // Where members report their speeds, the job may still be taking workers in and evening out their loads.
    let (late, moves): (Vec<_>, Vec<_>) =
        late.partition(|it| it.is_rollback() || !world.scenario.has_speeds());
    let (late, moves) = (late.len(), moves.len());
    let preempted =
        job.resumptions.iter().filter(|&&index| job.attempts[index - 1].logged_at > calm_since).count();
    ensure!(
        preempted < world.scenario.jobs.len() + evictions,
        "the job is preempted {preempted} times with no new fault"
    );
    ensure!(moves <= MOST_LATE_MOVES, "partitions move {moves} times with no new cause");
    // A straggler leaves by a rollback if the job has no memory for a snapshot, or if links stall while it should stop.
    let plan = &world.scenario.jobs[job.index];
    let can_move =
        (plan.has_spare_memory || plan.spec.checkpoint_every != Some(0)) && !world.scenario.links.are_faulty;
    let has_cause = world.times_seen(Seen::WorkerGivenNotice) > 0
        || (!can_move && world.times_seen(Seen::WorkerSlowed) > 0);
    let has_rolled_back = job.attempts.iter().skip(1).any(|attempt| attempt.is_rollback());
    ensure!(
        theme != Theme::Moves || has_cause || !has_rolled_back,
        "the job rolls back although no worker has left"
    );
    let is_ample = memories(world, job).iter().all(|bytes| *bytes == AMPLE_MEMORY_BYTES);
    let most = if theme == Theme::Calm && is_ample { 0 } else { MOST_LATE_ATTEMPTS + 2 * evictions };
    let garbled = world.checks.garbled_at.borrow().iter().filter(|time| **time > calm_since).count();
    ensure!(late <= most + garbled, "{late} attempts are rolled back with no new fault");

    if let (Theme::Rift, Some(start), Some(last)) = (theme, &job.start, job.attempts.last())
        && world.scenario.jobs.len() == 1
    {
        // A machine's spares are excluded only if the cut links have ended at all of its members.
        let barred = |[ends, others]: &[Vec<String>; 2]| {
            let seemed_faulty = job.attempts.iter().any(|attempt| {
                let is_member =
                    |name: &String| attempt.assignment.members.iter().any(|it| it.worker.name == *name);
                ends.iter().any(is_member) && !others.iter().any(is_member)
            });
            if seemed_faulty { others.len() } else { 0 }
        };
        let lost = evictions + world.checks.twice_cut.borrow().iter().map(barred).max().unwrap_or(0);
        let due = (start.workers as usize).min(memories(world, job).len().saturating_sub(lost));
        let members = last.assignment.members.len();
        ensure!(members >= due, "evictions leave {members} members, where {due} could have stayed");
    }
    Ok(())
}

/// What was written after the job's fate was decided may be a zombie's, which nobody can wait for.
fn check_leftovers(world: &World, job: &JobFacts) -> Verdict {
    let (Some(decided_at), Some((_, ended_at))) = (job.decided_at, job.end) else {
        return Err("the job has not ended".to_owned());
    };
    let key = format!("{:016x}", job.key.0);
    let gave_up = job.commit.is_none() && ended_at > decided_at + RELEASE_TIMEOUT;
    let beside_output = world.storage.list(&output::companions(world, job));
    let beside_output = beside_output.into_iter().filter(|(path, _)| path.contains(&key) && !gave_up);
    for (path, stored) in world.storage.list(&job.folder).into_iter().chain(beside_output) {
        ensure!(
            stored.written_at > decided_at && world.scenario.theme != Theme::Calm,
            "{path} is left behind"
        );
        world.see(Seen::ZombieLeftFile);
    }
    Ok(())
}

/// Every entry that a fault has harmed has both of its files again.
fn check_repairs(world: &World) -> Verdict {
    let facts = &world.checks.logs.borrow()[0];
    for &position in &facts.harmed {
        for path in [path, copy_path].map(|name| format!("{}/{}", STORES[0], name(position))) {
            let hash = world.storage.get(&path).map(|bytes| xxh3_64(&bytes));
            ensure!(hash == Some(facts.hashes[position as usize]), "{path} has not been repaired");
        }
    }
    Ok(())
}
