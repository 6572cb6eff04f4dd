//! Deletes old and abandoned checkpoints whenever the record changes.

use std::collections::BTreeSet;

use lockstep_protocol::{Attempt, CheckpointId, JobKey};
use lockstep_store::Owned;

use crate::io::{Io, Task};
use crate::ledger::JobRecord;

#[derive(Default)]
pub(crate) struct Sweeper {
    swept: Option<Needed>,
    task: Option<Task<()>>,
}

/// The checkpoints that are needed, or yet may be. The set only ever shrinks as the log grows, so a
/// deposed coordinator that deletes by an old one deletes too little, never too much.
#[derive(Clone, PartialEq)]
struct Needed {
    complete: Vec<CheckpointId>,
    attempt: Attempt,
}

impl Needed {
    /// A later attempt may carry on with an upload that `is_resumable`.
    fn contains(&self, id: CheckpointId, is_resumable: bool) -> bool {
        let may_complete = (is_resumable || id.attempt >= self.attempt) && Some(&id) > self.complete.last();
        self.complete.contains(&id) || may_complete
    }
}

impl Sweeper {
    pub fn step(&mut self, io: &Io, store_url: &str, record: &JobRecord) {
        Task::take_result(&mut self.task);
        let Some(logged) = &record.attempt else { return };
        let complete = record.checkpoints.iter().map(|checkpoint| checkpoint.id).collect();
        let needed = Needed { complete, attempt: logged.plan.attempt };
        if self.task.is_none() && self.swept.as_ref() != Some(&needed) {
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
    for (id, _) in found.into_iter().filter(|&(id, is_resumable)| !needed.contains(id, is_resumable)) {
        if let Err(error) =
            io.persist(|| store.delete_own(&id.folder(&job_folder), Owned::Checkpoint { key })).await
        {
            tracing::warn!("cannot delete an old checkpoint: {error}");
        }
    }
}

/// Reads `/<attempt>-<superstep>/<file>`, and also gives whether the upload is resumable. The file's name is then
/// `<attempt>-<partition>`, and otherwise a rank.
fn checkpoint_of(path: &str) -> Option<(CheckpointId, bool)> {
    let (folder, file) = path.strip_prefix('/')?.split_once('/')?;
    let (attempt, superstep) = folder.split_once('-')?;
    let id = CheckpointId { attempt: Attempt(attempt.parse().ok()?), superstep: superstep.parse().ok()? };
    Some((id, file.contains('-')))
}
