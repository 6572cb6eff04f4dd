//! What must hold when an executor begins an attempt, and after each of its supersteps.

use lockstep_protocol::{AttemptPlan, JobKey, Phase, Progress, Rank};

use super::{Verdict, judge};
use crate::coverage::Seen;
use crate::facts::{AttemptFacts, Participant};
use crate::graph::File;
use crate::world::{Process, World};

/// An executor runs only what is in the log, and only if the job has not gone on without it since it started.
pub fn attempt_begun(executor: &Process, key: JobKey, plan: &AttemptPlan, rank: Rank) {
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let attempts = jobs.values_mut().find(|job| job.key == key).map_or(&mut [][..], |job| &mut job.attempts);
    let member = Participant { process: executor.id, host: executor.host };
    let verdict = check_beginning(&executor.world, attempts, member, plan, rank);
    judge(&executor.world, verdict.map_err(|it| format!("{} begins an attempt {it}", executor.name)));
}

fn check_beginning(
    world: &World,
    attempts: &mut [AttemptFacts],
    member: Participant,
    plan: &AttemptPlan,
    rank: Rank,
) -> Verdict {
    ensure!(
        !world.checks.lost_executors.borrow().contains(&member.process),
        "with state that the log has lost"
    );
    let logged = attempts.get_mut(..plan.attempt.0 as usize).and_then(|so_far| so_far.split_last_mut());
    let Some((logged, earlier)) = logged.filter(|(logged, _)| {
        logged.assignment.owners == plan.owners
            && logged.assignment.members[rank.index()].worker.name == format!("worker{}", member.host.0)
            && logged.resume_from == plan.resume_from.as_ref().map(|it| it.checkpoint.id())
    }) else {
        return Err("that is not the log's".to_owned());
    };
    let worker = logged.assignment.members[rank.index()].worker.incarnation;
    if let Some(missed) = earlier.iter().rposition(|attempt| !attempt.has_member(worker)) {
        let took_part =
            |attempt: &AttemptFacts| attempt.participants.values().any(|it| it.process == member.process);
        ensure!(
            !earlier[..missed].iter().any(took_part),
            "with its state from before attempt {}, which it missed",
            missed + 1
        );
        if missed + 1 == earlier.len() && earlier.iter().any(|attempt| attempt.has_member(worker)) {
            world.see(Seen::WorkerReturned);
        }
    }
    logged.participants.insert(rank, member);
    logged.author = Some(plan.author);
    Ok(())
}

/// This is called after each event that a member handles, and whenever it waits.
pub fn progress_shown(executor: &Process, key: JobKey, rank: Rank, progress: &Progress) {
    if executor.world.checks.is_lost(executor) {
        return;
    }
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    let attempt = &mut job.attempts[progress.attempt.0 as usize - 1];
    attempt.has_run |= progress.phase > Phase::Loading;
    attempt.furthest = attempt.furthest.max(progress.superstep + u64::from(progress.phase >= Phase::Halted));
    if progress.stopped.is_some_and(|stopped| attempt.stops.insert((rank, stopped.superstep))) {
        executor.world.see(Seen::MemberStopped);
    }
}

/// Whatever a member holds between supersteps is what one machine would have computed.
pub fn state_reached(executor: &Process, key: JobKey, state: &File) {
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    let expected = &job.reference[state.superstep as usize];
    if let Some(wrong) = state.vertices.iter().find(|vertex| expected[vertex.id.index()] != **vertex) {
        let (name, id, superstep) = (&executor.name, wrong.id, state.superstep);
        judge(
            &executor.world,
            Err(format!("{name} has a wrong value for vertex {id} in superstep {superstep}")),
        );
    }
    job.has_halted |= state.superstep as usize + 1 == job.reference.len();
}
