//! A move follows a stop of all members, and runs no superstep again. If any member stays to take the leavers' partitions, it
//! needs neither the store nor the input.

use lockstep_protocol::{Attempt, CheckpointId, JobKey};

use super::{Verdict, judge};
use crate::coverage::Seen;
use crate::facts::{AttemptFacts, JobFacts};
use crate::scenario::Theme;
use crate::world::{Process, World};

/// `next` is the attempt that the move is about to begin.
pub(super) fn check_move(world: &World, job: &JobFacts, next: &AttemptFacts) -> Verdict {
    let before = job.attempts.last().ok_or("a job moves before its start")?;
    let has_stopped =
        |rank| before.stops.iter().any(|&(it, superstep)| (it, Some(superstep)) == (rank, next.moved_at));
    ensure!(
        before.participants.len() == before.assignment.members.len()
            && before.participants.keys().copied().all(has_stopped),
        "a move at superstep {:?} is logged, but not all members have stopped there",
        next.moved_at
    );
    let has_only_members_of = |one: &AttemptFacts, other: &AttemptFacts| {
        one.assignment.members.iter().all(|member| other.has_member(member.worker.incarnation))
    };
    let kind = match (has_only_members_of(before, next), has_only_members_of(next, before)) {
        (false, _) => Seen::MovedFromLeaver,
        (true, false) => Seen::MovedToJoiner,
        (true, true) => Seen::MovedForSpeed,
    };
    let is_repeatable = world.scenario.jobs[job.index].spec.repeatable;
    ensure!(!is_repeatable || kind != Seen::MovedForSpeed, "a repeatable job moves partitions by speed");
    world.see(kind);
    world.see(Seen::Moved);
    Ok(())
}

/// The log is about to count the newest attempt as a rollback.
pub(super) fn check_failure(world: &World, job: &mut JobFacts, resumed_superstep: u64) -> Verdict {
    let reached = job.attempts.iter().nth_back(1).map_or(0, |before| before.furthest);
    ensure!(resumed_superstep < reached, "a move that has repeated no superstep is taken for a rollback");
    ensure!(world.scenario.theme != Theme::Moves, "a move fails without a fault");
    let attempt = job.attempts.last_mut().filter(|it| it.moved_at.is_some() && !it.has_failed_as_move);
    let attempt = attempt.ok_or("an attempt fails as a move, but is none")?;
    (attempt.has_failed_as_move, attempt.shown_as) = (true, Attempt(attempt.shown_as.0 + 1));
    world.see(Seen::MoveFailed);
    Ok(())
}

/// Whether the attempt at `index` is a move of which nothing has been lost: its members that were in the attempt before
/// still have their executors, and no copy has been damaged or refused. If the log was so slow that members stopped
/// waiting and computed on, they have also let go of what leavers had handed over.
fn is_unharmed_move(world: &World, job: &JobFacts, index: usize) -> bool {
    let attempt = &job.attempts[index];
    let keeps_executors = || {
        let before = &job.attempts[index - 1];
        let is_staying = |rank: usize| attempt.has_member(before.assignment.members[rank].worker.incarnation);
        let mut staying = before.participants.iter().filter(|(rank, _)| is_staying(rank.index()));
        staying.all(|(_, member)| attempt.participants.values().any(|it| it.process == member.process))
    };
    let is_in_time =
        |superstep| world.scenario.theme == Theme::Moves || job.attempts[index - 1].furthest == superstep;
    attempt.moved_at.is_some_and(is_in_time)
        && keeps_executors()
        && !job.has_damaged_state
        && world.times_seen(Seen::NoRoomForCopy) == 0
}

pub(super) fn check_resumption(
    world: &World,
    job: &JobFacts,
    index: usize,
    checkpoint: Option<CheckpointId>,
) -> Verdict {
    if !is_unharmed_move(world, job, index) {
        return Ok(());
    }
    let (superstep, reached) = (checkpoint.map(|id| id.superstep), job.attempts[index - 1].furthest);
    ensure!(superstep == Some(reached), "it is a move, and the members had reached superstep {reached}");
    world.see(Seen::ResumedAfterMove);
    Ok(())
}

/// A member is about to read or build partitions.
pub fn loading(executor: &Process, key: JobKey, attempt: Attempt) {
    if executor.world.checks.is_lost(executor) {
        return;
    }
    let jobs = executor.world.checks.jobs.borrow();
    let job = jobs.values().find(|job| job.key == key).expect("its attempt is in the log");
    let index = attempt.0 as usize - 1;
    let anyone_stays = || {
        let mut before = job.attempts[index - 1].assignment.members.iter();
        before.any(|member| job.attempts[index].has_member(member.worker.incarnation))
    };
    if is_unharmed_move(&executor.world, job, index) && anyone_stays() {
        judge(
            &executor.world,
            Err(format!("{} loads partitions that a move should have brought", executor.name)),
        );
    }
}
