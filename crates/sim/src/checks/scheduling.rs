//! A job is preempted only for one that comes before it, and that costs no superstep.

use lockstep_protocol::JobStatus;

use super::Verdict;
use crate::coverage::Seen;
use crate::facts::JobFacts;
use crate::scenario::{AMPLE_MEMORY_BYTES, Theme};
use crate::world::World;

/// This is called for each attempt that is logged, with the reason why the one before it has ended.
pub fn check_preemption(world: &World, job: &mut JobFacts, reason: Option<&str>) -> Verdict {
    let Some(id) = reason.and_then(|it| it.strip_prefix("the job makes room for job ")) else {
        return Ok(());
    };
    let (plans, submitted) = (&world.scenario.jobs, world.checks.submitted.borrow());
    let own = &plans[job.index];
    let mut earlier = submitted.iter().take_while(|&&index| index != job.index);
    let other =
        plans.iter().position(|it| it.cluster == own.cluster && it.id.0 == id).ok_or("no job has that id")?;
    let is_equal = plans[other].spec.priority == own.spec.priority;
    ensure!(
        plans[other].spec.priority > own.spec.priority || (is_equal && earlier.any(|&index| index == other)),
        "the job is preempted for {id}, which comes after it"
    );
    world.see(if is_equal { Seen::BackfillPreempted } else { Seen::Preempted });
    job.resumptions.insert(job.attempts.len());
    Ok(())
}

pub fn check_cost(world: &World, job: &JobFacts, status: &JobStatus) -> Verdict {
    let scenario = &world.scenario;
    let memories = &scenario.clusters[scenario.jobs[job.index].cluster].worker_memory_bytes;
    if scenario.theme == Theme::Calm && memories.iter().all(|bytes| *bytes == AMPLE_MEMORY_BYTES) {
        ensure!(status.supersteps_redone == 0, "supersteps are redone without a fault");
        let times = job.resumptions.len();
        ensure!(
            times < scenario.jobs.len(),
            "the job is preempted {times} times, which is more than once for each other"
        );
    }
    Ok(())
}
