//! When the store goes back to an earlier copy, so does the checks' account of its log.

use lockstep_protocol::{Checkpoint, Directive, FromCoordinator, JobDirective, SavedFile};

use super::judge;
use crate::coverage::Seen;
use crate::facts::{Checks, LogFacts};
use crate::world::{Process, World};

/// What the log said of the first job when the store was copied.
pub struct Backup {
    log: LogFacts,
    attempts: usize,
    graph: Vec<SavedFile>,
    checkpoints: Vec<Checkpoint>,
}

/// No fault but a restore takes a saved file before it is logged. A leader that misses one otherwise has met a bug, which saving
/// again would hide. One that has been deposed may miss what its successor has logged, or no longer needs.
pub fn check_losses(world: &World, message: &FromCoordinator) {
    let FromCoordinator::Directive(Directive {
        job_directive: Some(JobDirective { job: key, orders, .. }),
        ..
    }) = message
    else {
        return;
    };
    let jobs = world.checks.jobs.borrow();
    let Some(job) = jobs.values().find(|job| job.key == *key && job.is_active()) else { return };
    let is_lost =
        orders.lost_graph_file.is_some_and(|hash| job.graph.iter().all(|file| file.path_hash() != hash));
    if is_lost
        && orders.attempt.0 as usize == job.attempts.len()
        && world.times_seen(Seen::StoreRestored) == 0
    {
        judge(world, Err(format!("a saved file has gone before it was logged: {orders:?}")));
    }
}

impl Checks {
    /// Returns `None` unless the job has started.
    pub fn back_up(&self) -> Option<Backup> {
        let jobs = self.jobs.borrow();
        let job = jobs.get(&0).filter(|job| job.start.is_some())?;
        let (log, attempts) = (self.logs.borrow()[0].clone(), job.attempts.len());
        Some(Backup { log, attempts, graph: job.graph.clone(), checkpoints: job.checkpoints.clone() })
    }

    /// Returns false, and does nothing, once the job's fate is decided: a restore cannot take its output back.
    pub fn restore(&self, backup: Backup) -> bool {
        let mut jobs = self.jobs.borrow_mut();
        let Some(job) = jobs.get_mut(&0).filter(|job| job.is_active()) else { return false };
        let lost =
            job.attempts.drain(backup.attempts..).flat_map(|attempt| attempt.participants.into_values());
        self.lost_executors.borrow_mut().extend(lost.map(|member| member.process));
        (job.graph, job.checkpoints) = (backup.graph, backup.checkpoints);
        job.segments.forget_after(backup.attempts);
        // Workers that join afresh drop their copies.
        job.has_damaged_state = true;
        self.logs.borrow_mut()[0] = backup.log;
        true
    }

    /// Whether the executor has run an attempt that the log has lost. It may compute on, but never begin another.
    pub(super) fn is_lost(&self, executor: &Process) -> bool {
        self.lost_executors.borrow().contains(&executor.id)
    }
}
