//! Deletes old and abandoned checkpoints whenever the record changes.

use std::collections::BTreeSet;

use lockstep_protocol::{Attempt, CheckpointId, JobKey};
use lockstep_store::Owned;

use crate::io::{Io, Task};
use crate::ledger::JobRecord;

#[derive(Default)]
pub(crate) struct GarbageCollector {
    swept: Option<Needed>,
    task: Option<Task<()>>,
}

/// The checkpoints that the log has. Any later one may yet be completed, so a deposed coordinator that deletes by an old list
/// deletes too little, never too much.
type Needed = Vec<CheckpointId>;

impl GarbageCollector {
    pub fn step(&mut self, io: &Io, store_url: &str, record: &JobRecord) {
        Task::take_result(&mut self.task);
        let needed = Needed::from_iter(record.checkpoints.iter().map(|checkpoint| checkpoint.id));
        if self.task.is_none() && !needed.is_empty() && self.swept.as_ref() != Some(&needed) {
            self.swept = Some(needed.clone());
            self.task = Some(Task::start(io, |io| {
                sweep(io, store_url.to_owned(), record.folder(), record.key, needed)
            }));
        }
    }
}

async fn sweep(io: Io, store_url: String, job_folder: String, JobKey(key): JobKey, needed: Needed) {
    let (store, folder) = (io.store(&store_url), format!("{job_folder}/checkpoints"));
    let files = io.persist(|| store.list(&folder)).await.unwrap_or_default();
    let found: BTreeSet<_> =
        files.iter().filter_map(|file| checkpoint_of(file.path.strip_prefix(&folder)?)).collect();
    for id in found.into_iter().filter(|id| Some(id) < needed.last() && !needed.contains(id)) {
        if let Err(error) =
            io.persist(|| store.delete_own(&id.folder(&job_folder), Owned::Checkpoint { key })).await
        {
            tracing::warn!("cannot delete an old checkpoint: {error}");
        }
    }
}

/// Reads `/<attempt>-<superstep>/<file>`.
fn checkpoint_of(path: &str) -> Option<CheckpointId> {
    let (attempt, superstep) = path.strip_prefix('/')?.split_once('/')?.0.split_once('-')?;
    Some(CheckpointId { attempt: Attempt(attempt.parse().ok()?), superstep: superstep.parse().ok()? })
}
