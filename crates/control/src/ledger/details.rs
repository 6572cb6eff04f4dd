//! Keeps the [details](lockstep_protocol::JobStatus::drop_details) of ended jobs out of memory.
//!
//! The last few jobs keep theirs, so that a client which waits for the end needs no read of the store. Any other job's are in the
//! entry that ended it.

use lockstep_protocol::{JobId, JobRef};

use super::{JobRecord, Ledger};

const MOST_JOBS_WITH_DETAILS: usize = 16;

impl Ledger {
    /// Takes note that the job has ended at the log's next position.
    pub(super) fn limit_details(&mut self, id: &JobId) {
        let record = &self.jobs[id];
        if !record.tally.status.has_details() {
            return;
        }
        self.with_details.push_back((JobRef { id: id.clone(), key: Some(record.submission) }, self.length));
        if self.with_details.len() > MOST_JOBS_WITH_DETAILS
            && let Some((oldest, position)) = self.with_details.pop_front()
            && let Some(record) = self.find_mut(&oldest)
        {
            record.tally.status.drop_details();
            record.details_at_position = Some(position);
        }
    }

    fn find_mut(&mut self, job: &JobRef) -> Option<&mut JobRecord> {
        let newest = self.jobs.get_mut(&job.id)?;
        if job.key == Some(newest.submission) {
            return Some(newest);
        }
        newest.earlier_runs.iter_mut().find(|it| job.key == Some(it.submission))
    }
}
