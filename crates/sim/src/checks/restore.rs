//! When the store goes back to an earlier copy, so does the checks' account of its log.

use lockstep_protocol::{Checkpoint, SavedFile};

use super::Checks;
use super::log::LogFacts;
use crate::world::Process;

/// What the log said of the first job when the store was copied.
pub struct Backup {
    log: LogFacts,
    attempts: usize,
    graph: Vec<SavedFile>,
    checkpoints: Vec<Checkpoint>,
}

impl Checks {
    /// Gives `None` unless the job has started.
    pub fn back_up(&self) -> Option<Backup> {
        let jobs = self.jobs.borrow();
        let job = jobs.get(&0).filter(|job| job.start.is_some())?;
        let (log, attempts) = (self.logs.borrow()[0].clone(), job.attempts.len());
        Some(Backup { log, attempts, graph: job.graph.clone(), checkpoints: job.checkpoints.clone() })
    }

    /// Gives false, and does nothing, once the job's fate is decided: a restore cannot take its output back.
    pub fn restore(&self, backup: Backup) -> bool {
        let mut jobs = self.jobs.borrow_mut();
        let Some(job) = jobs.get_mut(&0).filter(|job| job.is_active()) else { return false };
        let lost =
            job.attempts.drain(backup.attempts..).flat_map(|attempt| attempt.participants.into_values());
        self.lost_executors.borrow_mut().extend(lost.map(|member| member.process));
        (job.graph, job.checkpoints, job.graph_saved_at) = (backup.graph, backup.checkpoints, None);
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
