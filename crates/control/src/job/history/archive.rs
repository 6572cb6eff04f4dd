//! Histories in the store: `history/JOB/TERM`, as that term's leader last had it, sealed with the job's key.
//!
//! Invariant: a leader writes only under its own term, and a reader takes the highest term that is intact.
//! So a deposed leader replaces nothing of its successor's, however late its write lands.

use lockstep_protocol::{JobHistory, JobId, JobKey, Term};
use lockstep_store::{Error, Owned};

use crate::io::{Io, Pending};
use crate::ledger::JobRecord;
use crate::sealed::{Unreadable, seal, unseal};

/// Padded to this, so that the order of names is that of terms.
const TERM_DIGITS: usize = 10;

/// The place of one job's histories.
#[derive(Clone)]
pub(super) struct HistoryStore {
    store_url: String,
    job: JobId,
    key: JobKey,
    folder: String,
}

impl HistoryStore {
    pub fn of(store_url: &str, record: &JobRecord) -> HistoryStore {
        HistoryStore {
            store_url: store_url.to_owned(),
            job: record.id.clone(),
            key: record.key,
            folder: record.history_folder(),
        }
    }

    pub fn job(&self) -> JobKey {
        self.key
    }

    /// Returns the checksum, and the whole object.
    pub fn encode(&self, history: &JobHistory) -> (u64, Vec<u8>) {
        seal(self.key.0, history)
    }

    pub fn write(&self, io: &Io, term: Term, object: Vec<u8>) -> Pending {
        let path = format!("{}/{:0TERM_DIGITS$}", self.folder, term.0);
        io.store(&self.store_url).put(&path, object)
    }

    pub async fn read(&self, io: &Io) -> Result<Option<JobHistory>, Error> {
        let shared = self.job.history_folder();
        match self.read_in(io, &self.folder).await? {
            // Under format 3 of the log, all jobs of one id shared a folder.
            None if shared != self.folder => self.read_in(io, &shared).await,
            history => Ok(history),
        }
    }

    async fn read_in(&self, io: &Io, folder: &str) -> Result<Option<JobHistory>, Error> {
        let store = io.store(&self.store_url);
        let mut objects = store.list(folder).await?;
        objects.retain(|object| Owned::History.has_file(&object.path[folder.len() + 1..]));
        objects.sort_by(|a, b| b.path.cmp(&a.path));
        for object in objects {
            match store.get(&object.path).await.map(|bytes| unseal(self.key.0, &bytes)) {
                Ok(Ok((_, history))) => return Ok(Some(history)),
                Err(error @ Error::Unavailable(_)) => return Err(error),
                _ if folder != self.folder => {}
                Ok(Err(Unreadable::Damaged)) | Err(_) => {
                    tracing::warn!("{} is damaged or gone, and is passed over", object.path)
                }
                Ok(Err(_)) => {
                    tracing::warn!("{} is from another version of Lockstep, and is passed over", object.path)
                }
            }
        }
        Ok(None)
    }
}
