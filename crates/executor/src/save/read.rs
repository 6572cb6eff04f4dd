//! Reads back the partitions that this member lacks.

use std::sync::Arc;
use std::time::Instant;

use lockstep_engine::PagedPartition;
use lockstep_engine::{Error, Result, parallel_map};
use lockstep_protocol::{FailureReason, PartitionId, SavedFile};
use lockstep_store::bundle::BundleReader;
use lockstep_store::{Pace, Store};

use super::HEADER_KEY;
use crate::load::Survey;
use crate::member::{Assignment, Need};
use crate::memory::Budget;
use crate::storage::{failure, overlap};

type Found = Vec<(PartitionId, PagedPartition)>;

/// Reads those of the `missing` partitions that are sound in `files`, and the `survey` if this member has none.
pub fn read_graph(
    assignment: &Assignment,
    store: &Store,
    budget: &Budget,
    missing: &[PartitionId],
    files: &[SavedFile],
    survey: &mut Option<Arc<Survey>>,
) -> Result<Found> {
    if files.is_empty() {
        return Ok(Found::new());
    }
    transfer(assignment, store, budget, |pace| {
        let note_if_missing = |error: &lockstep_store::Error| {
            if let lockstep_store::Error::NotFound(_) = error {
                assignment.announce(|progress| progress.graph_missed_by = Some(assignment.mesh.rank()));
            }
        };
        let open = |file| {
            Opened::new(assignment, store, file, pace)
                .inspect_err(note_if_missing)
                .map_err(|error| failure_of(assignment, file, error))
        };
        let opened = parallel_map(files, |(), file| unless_damaged(open(file)))?;
        let opened: Vec<Opened> = opened.into_iter().flatten().collect();
        if survey.is_none() {
            *survey =
                first_sound(opened.iter().map(|it| it.decode(HEADER_KEY, Survey::from_bytes)))?.map(Arc::new);
        }
        let Some(survey) = survey else { return Ok(Found::new()) };
        // An attempt that lacked the memory to renumber the graph as before has saved it anew.
        let take = |bytes: &[u8]| survey.take_partition(bytes);
        let found = parallel_map(missing, |(), &id| {
            assignment.check()?;
            let copies = opened.iter().filter(|it| it.file.partitions.contains(&id));
            let partition = first_sound(copies.map(|it| it.decode(id.0.into(), take)))?;
            partition
                .map(|partition| {
                    Ok((id, PagedPartition::new(partition, &survey.partitioning, budget.pager)?))
                })
                .transpose()
        })?;
        Ok(found.into_iter().flatten().collect())
    })
}

pub(super) fn transfer<T: Send>(
    assignment: &Assignment,
    store: &Store,
    budget: &Budget,
    mut read: impl FnMut(&Pace) -> Result<T> + Send,
) -> Result<T> {
    let readers = if store.is_local() { 1 } else { budget.bucket_readers() };
    overlap::on_threads(readers, || {
        assignment.retry(Need::Essential, || assignment.with_permit(|pace| read(&pace)))
    })
}

fn failure_of(assignment: &Assignment, file: &SavedFile, error: lockstep_store::Error) -> Error {
    failure::of_saved(assignment.bad_sectors.judge(Instant::now(), &file.path, error))
}

struct Opened<'a> {
    assignment: &'a Assignment,
    file: &'a SavedFile,
    bundle: BundleReader,
}

impl<'a> Opened<'a> {
    fn new(
        assignment: &'a Assignment,
        store: &Store,
        file: &'a SavedFile,
        pace: &Pace,
    ) -> lockstep_store::Result<Self> {
        Ok(Opened { assignment, file, bundle: BundleReader::open(store, &file.path, pace.clone())? })
    }

    fn only_piece(&self, key: u64) -> Result<Vec<u8>> {
        let piece = self.bundle.pieces(key).next();
        piece
            .ok_or_else(|| failure::damaged("a saved file lacks a section"))?
            .map_err(|error| failure_of(self.assignment, self.file, error))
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
        Err(Error::FailureReason(FailureReason::CheckpointDamaged(why))) => {
            tracing::warn!("part of the saved graph is damaged, and will be built again: {why}");
            Ok(None)
        }
        result => result.map(Some),
    }
}
