//! Finds the job of a request that the ledger has forgotten, so that it is answered as it was before.

use std::rc::Rc;

use lockstep_protocol::{JobRef, Refusal, Reply};
use lockstep_store::Error;

use super::decision::SubmissionDecision;
use crate::io::{Io, Task};
use crate::ledger::{JobRecord, Ledger};
use crate::log::snapshot;

#[derive(Default)]
pub(super) struct Forgotten {
    /// What it has found holds only for this base of the ledger.
    base: u64,
    recall: Option<Task<Result<Option<Rc<JobRecord>>, Error>>>,
    pub found: Option<Rc<JobRecord>>,
}

impl Forgotten {
    /// Returns the job if it is in the log and not in the ledger, or what to do for as long as that is not known.
    pub fn find(
        &mut self,
        io: &Io,
        store_url: &str,
        ledger: &Ledger,
        job: &JobRef,
    ) -> Result<Option<Rc<JobRecord>>, Box<SubmissionDecision>> {
        if ledger.base == 0 || ledger.find(job).is_some() {
            return Ok(None);
        }
        if self.base != ledger.base {
            *self = Forgotten { base: ledger.base, ..Forgotten::default() };
        }
        let start = || {
            let (url, base, job) = (store_url.to_owned(), self.base, job.clone());
            Task::start(io, |io| async move {
                Ok(io.persist(|| snapshot::recall(&io, &url, base, &job)).await?.map(Rc::new))
            })
        };
        match self.recall.get_or_insert_with(start).poll() {
            None => Err(SubmissionDecision::Wait.into()),
            Some(Ok(found)) => {
                self.found.clone_from(found);
                Ok(found.clone())
            }
            Some(Err(error)) => {
                let why = format!("cannot tell whether job {} has expired: {error}", job.id);
                Err(SubmissionDecision::Tell(Reply::Refused(Refusal::Other, why)).into())
            }
        }
    }
}
