//! Saves the partitions that the state machine asks for, on a thread behind the computation.
//!
//! Nothing waits for this. If the store is down or full it keeps trying and says why, and the job goes on.

use std::sync::{Arc, Weak};
use std::thread;

use lockstep_engine::PagedPartition;
use lockstep_engine::{Error, Result};
use lockstep_protocol::{FailureReason, PartitionId, SavedFile};
use lockstep_store::bundle::BundleWriter;
use lockstep_store::{Pace, Store, calls};

use super::HEADER_KEY;
use crate::load::Survey;
use crate::member::{Assignment, Event, Need, Upload};
use crate::storage::failure;
use crate::threads::unstarted;

struct Uploads {
    assignment: Arc<Assignment>,
    store: Store,
    survey: Arc<Survey>,
}

/// The thread ends with the attempt.
pub fn start_uploads(assignment: Arc<Assignment>, store: Store, survey: Arc<Survey>) -> Result<()> {
    let uploads = Uploads { assignment, store, survey };
    let spawned = thread::Builder::new().name("save".into()).spawn(move || {
        // The next attempt has another thread.
        let assignment = Arc::downgrade(&uploads.assignment);
        calls::if_abandoned(move |why| {
            if let Some(assignment) = assignment.upgrade() {
                assignment.tell(Event::GaveUp(FailureReason::Unfit(why)));
            }
        });
        if let Err(Error::FailureReason(failure)) = uploads.run() {
            uploads.assignment.tell(Event::GaveUp(failure));
        }
    });
    spawned.map(drop).map_err(unstarted)
}

impl Uploads {
    fn run(&self) -> Result<()> {
        while let Some(Upload { path, partitions }) = self.assignment.next_upload() {
            // An upload may outlast its attempt while it waits for the store, and must not keep partitions in memory meanwhile.
            let partitions = Vec::from_iter(partitions.into_iter().map(|(id, it)| (id, Arc::downgrade(&it))));
            let write = || self.assignment.with_permit(|pace| self.write(&path, &partitions, pace));
            self.assignment.tell(Event::GraphSaved(self.assignment.retry(Need::Background, write)?));
        }
        Ok(())
    }

    fn write(
        &self,
        path: &str,
        partitions: &[(PartitionId, Weak<PagedPartition>)],
        pace: Pace,
    ) -> Result<SavedFile> {
        let mut bundle = BundleWriter::create(&self.store, path, pace).map_err(failure::of_upload)?;
        bundle.append(HEADER_KEY, &self.survey.to_bytes()).map_err(failure::of_upload)?;
        let (mut written, mut bytes) = (Vec::new(), Vec::new());
        for (id, partition) in partitions {
            if !written.is_empty() && self.assignment.ends_graph_file() {
                break;
            }
            bytes.clear();
            partition.upgrade().ok_or(Error::Interrupted)?.put(&mut bytes)?;
            self.assignment.check()?;
            self.assignment.report(|progress| progress.background_bytes += bytes.len() as u64);
            bundle.append(id.0.into(), &bytes).map_err(failure::of_upload)?;
            written.push(*id);
        }
        Ok(SavedFile {
            path: path.to_owned(),
            partitions: written,
            bytes: bundle.finish().map_err(failure::of_upload)?,
        })
    }
}
