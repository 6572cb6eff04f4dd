//! Which saved state goes in the log. `interval` says when a checkpoint is due, `roll_call` whether its files are
//! in the store, and `sweeper` when it may go. `salvage` gets one from the members of a paused job, and `rescue`
//! pauses a job for that before evictions would lose it.
//!
//! Invariant: a checkpoint is logged only when the files of one snapshot, which one attempt took at one barrier, hold every
//! partition's state. It needs no saved graph, since what the store lacks of that is built from the input again.

mod interval;
mod rescue;
mod roll_call;
mod salvage;
mod sweeper;

use lockstep_protocol::{Checkpoint, PartitionId, SavedFile};
use rustc_hash::FxHashSet;

pub(super) use self::interval::Pacer;
pub(super) use self::rescue::Rescue;
pub(super) use self::roll_call::{Findings, RollCall, look};
pub(super) use self::salvage::{Salvager, holds_none_beyond};
pub(super) use self::sweeper::Sweeper;
use super::LiveAttempt;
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
    let partitions = attempt.plan().owners.len();
    let logged: FxHashSet<&str> = record.graph.iter().map(|file| file.path.as_str()).collect();
    let reported = attempt.reports().flat_map(|(_, work)| &work.progress.graph);
    let unlogged: Vec<&SavedFile> =
        reported.filter(|file| !logged.contains(file.path.as_str()) && !attempt.has_lost(file)).collect();
    let graph_is_saved = || complete_the_graph(attempt, record.graph.iter().chain(unlogged.iter().copied()));

    let mut events = Vec::new();
    if !unlogged.is_empty() && (is_over || graph_is_saved()) {
        events.push(JobEvent::GraphSaved(unlogged.iter().copied().cloned().collect()));
    }
    if let Some(checkpoint) = uploaded.or_else(|| salvage::salvaged(record, attempt)) {
        events.push(JobEvent::CheckpointComplete(checkpoint));
    } else if let Some(checkpoint) = unlogged_checkpoint(record, attempt)
        && hold_all(partitions, &checkpoint.files)
        && !checkpoint.files.iter().any(|file| attempt.has_lost(file))
    {
        events.push(JobEvent::CheckpointComplete(checkpoint));
    }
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

fn unlogged_checkpoint(record: &JobRecord, attempt: &LiveAttempt) -> Option<Checkpoint> {
    let parts = attempt.ranks().map(|rank| attempt.progress(rank)?.checkpoint.as_ref());
    let parts: Vec<_> = parts.collect::<Option<_>>()?;
    let id = parts.first()?.id;
    let is_new = Some(id) > record.newest_checkpoint() && parts.iter().all(|part| part.id == id);
    is_new.then(|| Checkpoint { id, files: parts.iter().flat_map(|part| part.files.clone()).collect() })
}

fn hold_all<'a>(partitions: usize, files: impl IntoIterator<Item = &'a SavedFile>) -> bool {
    cover(partitions, files.into_iter().flat_map(|file| &file.partitions))
}

fn cover<'a>(partitions: usize, held: impl Iterator<Item = &'a PartitionId>) -> bool {
    let mut is_held = vec![false; partitions];
    for partition in held {
        if let Some(slot) = is_held.get_mut(partition.index()) {
            *slot = true;
        }
    }
    !is_held.contains(&false)
}
