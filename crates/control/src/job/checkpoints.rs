//! Which saved state goes in the log, and which is deleted.
//!
//! Invariant: a checkpoint is logged only when the files of one attempt and one superstep hold every
//! partition's state, and the log, with that entry, names a saved graph file for every partition,
//! unless the partitions are those of a prepared input.

use std::collections::BTreeSet;

use lockstep_protocol::{Attempt, Checkpoint, CheckpointId, SavedFile, Trouble};
use rustc_hash::FxHashSet;

use super::LiveAttempt;
use crate::io::{Io, Task};
use crate::ledger::{JobEvent, JobRecord};

/// What the members' reports add to the record. Graph files are logged together once they are all there,
/// or when the attempt is over and no more will come.
pub(super) fn news(record: &JobRecord, attempt: &LiveAttempt, is_over: bool) -> Vec<JobEvent> {
    let partitions = attempt.plan().owners.len();
    let logged: FxHashSet<&str> = record.graph.iter().map(|file| file.path.as_str()).collect();
    let reported = attempt.reports().flat_map(|(_, work)| &work.progress.graph);
    let unlogged: Vec<&SavedFile> = reported.filter(|file| !logged.contains(file.path.as_str())).collect();
    let graph_is_saved = || {
        attempt.uses_prepared_partitions()
            || hold_all(partitions, record.graph.iter().chain(unlogged.iter().copied()))
    };

    let mut events = Vec::new();
    if !unlogged.is_empty() && (is_over || graph_is_saved()) {
        events.push(JobEvent::GraphSaved(unlogged.iter().copied().cloned().collect()));
    }
    if let Some(checkpoint) = unlogged_checkpoint(record, attempt)
        && hold_all(partitions, &checkpoint.files)
        && graph_is_saved()
    {
        events.push(JobEvent::CheckpointComplete(checkpoint));
    }
    if let Some(restored) = &attempt.plan().restore
        && record.newest_checkpoint() == Some(restored.id)
        && attempt.troubles().any(|(_, trouble)| matches!(trouble, Trouble::CheckpointDamaged(_)))
    {
        events.push(JobEvent::CheckpointDamaged(restored.id));
    }
    events
}

fn unlogged_checkpoint(record: &JobRecord, attempt: &LiveAttempt) -> Option<Checkpoint> {
    let parts = attempt.ranks().map(|rank| attempt.progress(rank)?.checkpoint.as_ref());
    let parts: Vec<_> = parts.collect::<Option<_>>()?;
    let id = CheckpointId { attempt: attempt.plan().attempt, superstep: parts.first()?.superstep };
    let is_new =
        Some(id) > record.newest_checkpoint() && parts.iter().all(|part| part.superstep == id.superstep);
    is_new.then(|| Checkpoint { id, files: parts.iter().map(|part| part.file.clone()).collect() })
}

fn hold_all<'a>(partitions: usize, files: impl IntoIterator<Item = &'a SavedFile>) -> bool {
    let mut is_held = vec![false; partitions];
    for partition in files.into_iter().flat_map(|file| &file.partitions) {
        if let Some(slot) = is_held.get_mut(partition.index()) {
            *slot = true;
        }
    }
    !is_held.contains(&false)
}

/// Deletes old and abandoned checkpoints whenever the record changes.
#[derive(Default)]
pub(super) struct Sweeper {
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
    fn contains(&self, id: CheckpointId) -> bool {
        self.complete.contains(&id) || (id.attempt >= self.attempt && Some(&id) > self.complete.last())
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
            self.task = Some(Task::start(io, |io| sweep(io, store_url.to_owned(), record.folder(), needed)));
        }
    }
}

async fn sweep(io: Io, store_url: String, job_folder: String, needed: Needed) {
    let (store, folder) = (io.store(&store_url), format!("{job_folder}/checkpoints"));
    let files = io.persist(|| store.list(&folder)).await.unwrap_or_default();
    let found: BTreeSet<_> =
        files.iter().filter_map(|file| checkpoint_of(file.path.strip_prefix(&folder)?)).collect();
    for id in found.into_iter().filter(|id| !needed.contains(*id)) {
        if let Err(error) = io.persist(|| store.delete_folder(&id.folder(&job_folder))).await {
            tracing::warn!("cannot delete an old checkpoint: {error}");
        }
    }
}

/// Reads `/<attempt>-<superstep>/<file>`.
fn checkpoint_of(path: &str) -> Option<CheckpointId> {
    let (attempt, superstep) = path.split('/').nth(1)?.split_once('-')?;
    Some(CheckpointId { attempt: Attempt(attempt.parse().ok()?), superstep: superstep.parse().ok()? })
}
