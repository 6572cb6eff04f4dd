//! Reads back only what this member does not have in memory.

use std::sync::Arc;

use lockstep_engine::{Computation, Error, Result, parallel_map};
use lockstep_graph::Partition;
use lockstep_protocol::{CheckpointId, PartitionId, SavedFile, Trouble};
use lockstep_store::bundle::BundleReader;
use lockstep_store::{Pace, Store};

use super::HEADER_KEY;
use crate::load::Survey;
use crate::member::{Assignment, Need};
use crate::memory::Budget;
use crate::replicas::Replicas;
use crate::storage::{failure, overlap};

type Found = Vec<(PartitionId, Partition)>;

/// Reads those of the `missing` partitions that are saved and sound, and the `survey` if this member has none.
pub fn read_graph(
    assignment: &Assignment,
    store: &Store,
    budget: &Budget,
    missing: &[PartitionId],
    survey: &mut Option<Arc<Survey>>,
) -> Result<Found> {
    let files: Vec<&SavedFile> =
        assignment.plan.graph.iter().rev().filter(|file| holds_any(file, missing)).collect();
    if files.is_empty() {
        return Ok(Found::new());
    }
    transfer(assignment, store, budget, |pace| {
        let opened = parallel_map(&files, |(), &file| unless_damaged(Opened::new(store, file, pace)))?;
        let opened: Vec<Opened> = opened.into_iter().flatten().collect();
        if survey.is_none() {
            *survey =
                first_sound(opened.iter().map(|it| it.decode(HEADER_KEY, Survey::from_bytes)))?.map(Arc::new);
        }
        let Some(survey) = survey else { return Ok(Found::new()) };
        // An attempt that lacked the memory to renumber the graph as before has saved it anew.
        let take = |mut bytes: &[u8]| {
            Partition::take(&mut bytes).filter(|it| it.renumbering() == survey.renumbering)
        };
        let found = parallel_map(missing, |(), &id| {
            assignment.check()?;
            let copies = opened.iter().filter(|it| it.file.partitions.contains(&id));
            let partition = first_sound(copies.map(|it| it.decode(id.0.into(), take)))?;
            Ok(partition.map(|partition| (id, partition)))
        })?;
        Ok(found.into_iter().flatten().collect())
    })
}

/// Brings a fresh computation to the checkpoint `id`. What the `replicas` lack of it is in the plan's checkpoint.
pub fn restore(
    assignment: &Assignment,
    store: &Store,
    budget: &Budget,
    id: CheckpointId,
    replicas: &Replicas,
    computation: &mut dyn Computation,
) -> Result<()> {
    let (held, missing): (Vec<_>, Vec<_>) =
        assignment.partitions().partition(|&it| replicas.has_state(id, it));
    let incomplete = || failure::damaged("the checkpoint lacks a partition");
    let mut restore_with = |opened: &[Opened]| {
        let header = match held.first() {
            Some(&partition) => replicas.header(id, partition)?,
            None => opened.first().ok_or_else(incomplete)?.only_piece(HEADER_KEY)?,
        };
        computation.restore(&header, &|partition, take| {
            if held.contains(&partition) {
                return replicas.read_pieces(id, partition, take);
            }
            let holder =
                opened.iter().find(|it| it.file.partitions.contains(&partition)).ok_or_else(incomplete)?;
            holder.bundle.pieces(partition.0.into()).try_for_each(|piece| {
                assignment.check()?;
                take(&piece.map_err(failure::of_saved)?)
            })
        })
    };
    if missing.is_empty() {
        return restore_with(&[]);
    }
    let stored = assignment.plan.restore.as_ref().filter(|stored| stored.id == id).ok_or_else(incomplete)?;
    let files: Vec<&SavedFile> = stored.files.iter().filter(|file| holds_any(file, &missing)).collect();
    transfer(assignment, store, budget, |pace| {
        restore_with(&parallel_map(&files, |(), file| Opened::new(store, file, pace))?)
    })
}

fn transfer<T: Send>(
    assignment: &Assignment,
    store: &Store,
    budget: &Budget,
    mut read: impl FnMut(&Pace) -> Result<T> + Send,
) -> Result<T> {
    let readers = if store.is_local() { 1 } else { budget.bucket_readers() };
    overlap::on_threads(readers, || {
        assignment.retry(Need::Essential, || {
            assignment.with_permit(|permit| read(&Pace::new(permit.bytes_per_second)))
        })
    })
}

/// `partitions` ascend.
fn holds_any(file: &SavedFile, partitions: &[PartitionId]) -> bool {
    file.partitions.iter().any(|partition| partitions.binary_search(partition).is_ok())
}

struct Opened<'a> {
    file: &'a SavedFile,
    bundle: BundleReader,
}

impl<'a> Opened<'a> {
    fn new(store: &Store, file: &'a SavedFile, pace: &Pace) -> Result<Self> {
        let bundle = BundleReader::open(store, &file.path, pace.clone()).map_err(failure::of_saved)?;
        Ok(Opened { file, bundle })
    }

    fn only_piece(&self, key: u64) -> Result<Vec<u8>> {
        let piece = self.bundle.pieces(key).next();
        piece.ok_or_else(|| failure::damaged("a saved file lacks a section"))?.map_err(failure::of_saved)
    }

    fn decode<T>(&self, key: u64, decode: impl FnOnce(&[u8]) -> Option<T>) -> Result<T> {
        decode(&self.only_piece(key)?).ok_or_else(|| failure::damaged(&self.file.path))
    }
}

/// Reads no more copies than it must.
fn first_sound<T>(mut copies: impl Iterator<Item = Result<T>>) -> Result<Option<T>> {
    copies.find_map(|copy| unless_damaged(copy).transpose()).transpose()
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
