//! Which saved files go in the log. `saved_file_check` says whether they are in the store, and `garbage_collector` when they may go.
//!
//! Invariant: a checkpoint is logged only when the files of one snapshot, which one attempt took at one barrier, hold every
//! partition's state. It needs no saved graph, since what the store lacks of that is built from the input again.

mod garbage_collector;
mod saved_file_check;

use lockstep_protocol::{Checkpoint, PartitionId, SavedFile};
use rustc_hash::FxHashSet;

pub(super) use self::garbage_collector::GarbageCollector;
pub(super) use self::saved_file_check::SavedFileCheck;
use crate::job::attempt::LiveAttempt;
use crate::ledger::{JobEvent, JobRecord};

/// What the members' reports add to the record. Graph files are logged together once they are all there,
/// or when the attempt is over and no more will come. With `is_damaged`, the leader has given up the checkpoint to restore.
pub(super) fn news(
    record: &JobRecord,
    attempt: &LiveAttempt,
    uploaded: Option<Checkpoint>,
    is_over: bool,
    is_damaged: bool,
) -> Vec<JobEvent> {
    let logged: FxHashSet<&str> = record.graph.iter().map(|file| file.path.as_str()).collect();
    let reported = attempt.progresses().flat_map(|it| &it.graph);
    let unlogged: Vec<&SavedFile> =
        reported.filter(|file| !logged.contains(file.path.as_str()) && !attempt.has_lost(file)).collect();
    let graph_is_saved = || complete_the_graph(attempt, record.graph.iter().chain(unlogged.iter().copied()));

    let mut events = Vec::new();
    if !unlogged.is_empty() && (is_over || graph_is_saved()) {
        events.push(JobEvent::GraphSaved(unlogged.iter().copied().cloned().collect()));
    }
    events.extend(uploaded.map(JobEvent::CheckpointComplete));
    if let Some(restored) = &attempt.plan().restore
        && record.newest_checkpoint() == Some(restored.id)
        && is_damaged
    {
        events.push(JobEvent::CheckpointDamaged(restored.id));
    }
    events
}

/// The files that an event would put in the log.
pub(super) fn files_of(event: &JobEvent) -> &[SavedFile] {
    match event {
        JobEvent::GraphSaved(files) | JobEvent::CheckpointComplete(Checkpoint { files, .. }) => files,
        _ => &[],
    }
}

/// Whether the log has all of the graph that the job is to save.
pub(super) fn is_graph_saved(record: &JobRecord, attempt: &LiveAttempt) -> bool {
    complete_the_graph(attempt, &record.graph)
}

fn complete_the_graph<'a>(attempt: &LiveAttempt, files: impl IntoIterator<Item = &'a SavedFile>) -> bool {
    attempt.uses_prepared_partitions() || hold_all(attempt.plan().owners.len(), files)
}

fn hold_all<'a>(partitions: usize, files: impl IntoIterator<Item = &'a SavedFile>) -> bool {
    let held = FxHashSet::from_iter(files.into_iter().flat_map(|file| &file.partitions));
    (0..partitions as u32).all(|id| held.contains(&PartitionId(id)))
}
