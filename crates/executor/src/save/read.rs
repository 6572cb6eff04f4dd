//! Reads back only what this member does not have in memory.

use lockstep_engine::{Computation, Error, Result, Snapshot, parallel_map};
use lockstep_graph::Partition;
use lockstep_protocol::{Checkpoint, PartitionId, Permit, SavedFile, Trouble};
use lockstep_store::Store;
use lockstep_store::bundle::BundleReader;

use super::HEADER_KEY;
use crate::assignment::{Assignment, Need};
use crate::failure;
use crate::load::Survey;

type Found = Vec<(PartitionId, Partition)>;

/// Reads those of the `missing` partitions that are saved and sound; `None` if there are none.
pub fn read_graph(
    assignment: &Assignment,
    store: &Store,
    missing: &[PartitionId],
) -> Result<Option<(Survey, Found)>> {
    let files: Vec<&SavedFile> =
        assignment.plan.graph.iter().rev().filter(|file| holds_any(file, missing)).collect();
    if files.is_empty() {
        return Ok(None);
    }
    transfer(assignment, |permit| {
        let (mut survey, mut found) = (None, Found::new());
        for file in &files {
            let still_missing = |id: &&PartitionId| {
                missing.binary_search(id).is_ok() && found.iter().all(|(other, _)| other != *id)
            };
            let wanted: Vec<PartitionId> = file.partitions.iter().filter(still_missing).copied().collect();
            if wanted.is_empty() {
                continue;
            }
            let open = || {
                let bundle = open(store, file, permit)?;
                let survey = Survey::from_bytes(&only_piece(&bundle, HEADER_KEY)?)
                    .ok_or_else(|| failure::damaged(&file.path))?;
                Ok((bundle, survey))
            };
            let Some((bundle, its_survey)) = unless_damaged(open())? else { continue };
            survey = Some(its_survey);
            let read = |id: PartitionId| {
                assignment.check()?;
                let partition = Partition::take(&mut &only_piece(&bundle, id.0.into())?[..]);
                Ok((id, partition.ok_or_else(|| failure::damaged(&file.path))?))
            };
            found.extend(parallel_map(wanted, |(), id| unless_damaged(read(id)))?.into_iter().flatten());
        }
        Ok(survey.map(|survey| (survey, found)))
    })
}

/// Brings a fresh computation to `checkpoint`, of which this member may have its part `in_memory`.
pub fn restore(
    assignment: &Assignment,
    store: &Store,
    checkpoint: &Checkpoint,
    in_memory: Option<&Snapshot>,
    computation: &mut dyn Computation,
) -> Result<()> {
    let remembered: Vec<PartitionId> = in_memory.into_iter().flat_map(Snapshot::partitions).collect();
    let missing: Vec<PartitionId> =
        assignment.partitions().filter(|partition| !remembered.contains(partition)).collect();
    if let Some(snapshot) = in_memory.filter(|_| missing.is_empty()) {
        return computation.restore(&snapshot.header, &|partition, take| snapshot.read(partition, take));
    }
    transfer(assignment, |permit| {
        let files = checkpoint.files.iter().filter(|file| holds_any(file, &missing));
        let bundles: Vec<_> =
            files.map(|file| Ok((file, open(store, file, permit)?))).collect::<Result<_>>()?;
        let incomplete = || failure::damaged("the checkpoint lacks a partition");
        let header = only_piece(&bundles.first().ok_or_else(incomplete)?.1, HEADER_KEY)?;
        computation.restore(&header, &|partition, take| {
            if let Some(snapshot) = in_memory.filter(|_| remembered.contains(&partition)) {
                return snapshot.read(partition, take);
            }
            let (_, bundle) = bundles
                .iter()
                .find(|(file, _)| file.partitions.contains(&partition))
                .ok_or_else(incomplete)?;
            bundle.pieces(partition.0.into()).try_for_each(|piece| {
                assignment.check()?;
                take(&piece.map_err(failure::of_saved)?)
            })
        })
    })
}

fn transfer<T>(assignment: &Assignment, mut read: impl FnMut(Permit) -> Result<T>) -> Result<T> {
    assignment.retry(Need::Essential, || assignment.with_permit(&mut read))
}

/// `partitions` ascend.
fn holds_any(file: &SavedFile, partitions: &[PartitionId]) -> bool {
    file.partitions.iter().any(|partition| partitions.binary_search(partition).is_ok())
}

fn open(store: &Store, file: &SavedFile, permit: Permit) -> Result<BundleReader> {
    BundleReader::open(store, &file.path, permit.bytes_per_second).map_err(failure::of_saved)
}

fn only_piece(bundle: &BundleReader, key: u64) -> Result<Vec<u8>> {
    bundle
        .pieces(key)
        .next()
        .ok_or_else(|| failure::damaged("a saved file lacks a section"))?
        .map_err(failure::of_saved)
}

fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Trouble(Trouble::CheckpointDamaged(why))) => {
            tracing::warn!("part of the saved graph is damaged, and will be built again: {why}");
            Ok(None)
        }
        result => result.map(Some),
    }
}
