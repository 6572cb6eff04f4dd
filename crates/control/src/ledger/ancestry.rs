//! Which checkpoints belong to a job's history.
//!
//! Each attempt resumes from a checkpoint of an earlier one, or from superstep 0, and abandons whatever came after that. The
//! log alone shows this, so a worker may come back with any files at any time.

use std::sync::Arc;

use lockstep_protocol::{Attempt, CheckpointId, CheckpointName, CoordinatorId, JobKey, PartitionId, Rank};

/// An attempt that the current one descends from, or the current one itself.
#[derive(Clone, Debug)]
pub struct Ancestor {
    pub attempt: Attempt,
    pub author: CoordinatorId,
    /// Each of its checkpoints has a segment for each member.
    pub members: u32,
    /// Indexed by partition.
    pub owners: Arc<[Rank]>,
    /// Its checkpoints after this superstep are abandoned.
    pub last_superstep: u64,
}

impl Ancestor {
    pub fn partitions_of(&self, rank: Rank) -> Vec<PartitionId> {
        let owned = (0..).map(PartitionId).zip(&*self.owners).filter(|(_, owner)| **owner == rank);
        owned.map(|(partition, _)| partition).collect()
    }

    pub fn checkpoint(&self, job: JobKey, superstep: u64) -> CheckpointName {
        CheckpointName { job, attempt: self.attempt, author: self.author, superstep }
    }
}

/// The ancestors, oldest first.
#[derive(Debug, Default)]
pub struct Ancestry(Vec<Ancestor>);

impl Ancestry {
    /// Returns the attempt that took a checkpoint, unless the checkpoint is abandoned.
    pub fn taker_of(&self, id: CheckpointId) -> Option<&Ancestor> {
        let position = self.0.binary_search_by_key(&id.attempt, |ancestor| ancestor.attempt).ok()?;
        Some(&self.0[position]).filter(|ancestor| id.superstep <= ancestor.last_superstep)
    }

    pub fn begin_attempt(&mut self, next: Ancestor, resume_from: Option<CheckpointId>) {
        self.0.retain(|ancestor| resume_from.is_some_and(|id| ancestor.attempt <= id.attempt));
        if let Some((parent, id)) = self.0.last_mut().zip(resume_from) {
            parent.last_superstep = id.superstep;
        }
        self.0.push(next);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attempt_abandons_all_that_came_after_the_checkpoint_that_it_resumes_from() {
        let id = |attempt, superstep| CheckpointId { attempt: Attempt(attempt), superstep };
        let mut ancestry = Ancestry::default();
        let mut begin = |attempt, resume_from| {
            let (attempt, author, owners) = (Attempt(attempt), CoordinatorId(0), [Rank(0)].into());
            let next = Ancestor { attempt, author, members: 1, owners, last_superstep: u64::MAX };
            ancestry.begin_attempt(next, resume_from);
            [id(1, 3), id(1, 5), id(1, 6), id(2, 7)].map(|id| ancestry.taker_of(id).is_some())
        };
        assert_eq!(begin(1, None), [true, true, true, false]);
        assert_eq!(begin(2, Some(id(1, 5))), [true, true, false, true]);
        assert_eq!(begin(3, Some(id(1, 3))), [true, false, false, false]);
        assert_eq!(begin(4, None), [false; 4]);
    }
}
