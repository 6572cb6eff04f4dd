//! Finds the job of a request that the ledger has forgotten, or the details of its status, so that it is answered as it was before.

use std::rc::Rc;

use lockstep_protocol::{JobId, JobRef, JobStatus, Reply};

use super::decision::SubmissionDecision;
use super::lookups::Lookups;
use crate::Tick;
use crate::io::Io;
use crate::ledger::JobRecord;
use crate::log::Log;

/// What it has found holds only for one base of the ledger.
#[derive(Default)]
pub(super) struct Recalls {
    base: u64,
    jobs: Lookups<JobRef, Option<Rc<JobRecord>>>,
    /// By the job and the position of its end.
    statuses: Lookups<(JobId, u64), JobStatus>,
}

/// The job that one caller has been given, and the ledger's base at that time.
#[derive(Default)]
pub(super) struct Forgotten {
    base: u64,
    pub found: Option<Rc<JobRecord>>,
}

impl Recalls {
    pub fn step(&mut self, io: &Io, log: &Log) {
        if self.base != log.ledger().base {
            *self = Recalls { base: log.ledger().base, ..Recalls::default() };
        }
        self.jobs.step(io);
        self.statuses.step(io);
    }

    /// Returns the job if it is in the log and not in the ledger, or what to do for as long as that is not known.
    /// The caller came at the time `since`, and is told of no failure before that.
    pub fn find(
        &mut self,
        io: &Io,
        log: &Log,
        job: &JobRef,
        (since, own): (Tick, &mut Forgotten),
    ) -> Result<Option<Rc<JobRecord>>, Box<SubmissionDecision>> {
        let ledger = log.ledger();
        if ledger.find(job).is_some() || ledger.forgotten.positions_of(&job.id).next().is_none() {
            return Ok(None);
        }
        if own.base == self.base && own.found.is_some() {
            return Ok(own.found.clone());
        }
        let (recall, subject) = (log.recall(job), || format!("the expired job {}", job.id));
        let read = async move |io| Ok(recall(io).await?.map(Rc::new));
        let found = self.jobs.find(io, (job.clone(), since), subject, read)?;
        *own = Forgotten { base: self.base, found: found.clone() };
        Ok(found.clone())
    }

    /// Gives the status in a decision the details that the ledger has dropped, or holds the decision back until they are read.
    pub fn complete(
        &mut self,
        io: &Io,
        log: &Log,
        since: Tick,
        mut decision: SubmissionDecision,
    ) -> SubmissionDecision {
        if let SubmissionDecision::Tell(reply) | SubmissionDecision::TellIfStillLeading(reply) = &mut decision
            && let Reply::Job { status, .. } | Reply::SubmittedBefore(status, _) = reply
            && let Some(record) = log.ledger().find(&JobRef::from(&**status))
            && let Some(position) = record.details_at_position
        {
            let subject = || format!("the remarks and aggregators of job {}", record.id);
            let read = log.last_status(&record.id, position);
            match self.statuses.find(io, ((record.id.clone(), position), since), subject, read) {
                Ok(whole) => status.restore_details(whole),
                Err(meanwhile) => return *meanwhile,
            }
        }
        decision
    }
}
