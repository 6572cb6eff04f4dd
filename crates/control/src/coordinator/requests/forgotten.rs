//! Finds the job of a request that the ledger has forgotten, so that it is answered as it was before.
//!
//! Anybody may ask for such a job, and it may have thousands of entries. So one is read at a time, for all who wait for it, and
//! the last few are kept.

use std::collections::VecDeque;
use std::rc::Rc;

use lockstep_protocol::{JobRef, Refusal, Reply};
use lockstep_store::Error;

use super::decision::SubmissionDecision;
use crate::Tick;
use crate::io::{Io, Task};
use crate::ledger::JobRecord;
use crate::log::Log;

const MOST_KEPT: usize = 32;

type Recalled = Result<Option<Rc<JobRecord>>, Error>;

/// What it has found holds only for one base of the ledger.
#[derive(Default)]
pub(super) struct Recalls {
    base: u64,
    running: Option<Task<(JobRef, Recalled)>>,
    /// Each comes with the time at which it ended. The newest is first.
    finished: VecDeque<(JobRef, Recalled, Tick)>,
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
        if let Some((job, recalled)) = Task::take_result(&mut self.running) {
            self.finished.truncate(MOST_KEPT - 1);
            self.finished.push_front((job, recalled, io.now()));
        }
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
        let mut finished = self.finished.iter();
        match finished.find(|(it, recalled, ended)| it == job && (recalled.is_ok() || *ended >= since)) {
            Some((_, Ok(found), _)) => {
                *own = Forgotten { base: self.base, found: found.clone() };
                Ok(found.clone())
            }
            Some((_, Err(error), _)) => {
                let why = format!("cannot read the expired job {}: {error}", job.id);
                Err(SubmissionDecision::Tell(Reply::Refused(Refusal::Other, why)).into())
            }
            None => {
                self.running.get_or_insert_with(|| {
                    let (recall, job) = (log.recall(job), job.clone());
                    Task::start(
                        io,
                        |io| async move { (job, recall(io).await.map(|found| found.map(Rc::new))) },
                    )
                });
                Err(SubmissionDecision::Wait.into())
            }
        }
    }
}
