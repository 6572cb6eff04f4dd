//! Writes this member's state as a segment that its worker keeps, and restores state from any members' segments.
//!
//! Both are streamed, so no whole snapshot is ever in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lockstep_checkpoint::FileClient;
use lockstep_engine::{
    Computation, Error, Page, PageBuffer, PageKind, Plan, Result, VertexList, parallel_map,
};
use lockstep_graph::Partitioning;
use lockstep_protocol::{
    FailureReason, JobSetup, PartitionId, Resources, ResumeFrom, SegmentName, SegmentToRead,
};
use lockstep_store::bundle::BundleReader;
use lockstep_store::{Pace, Store};
use parking_lot::Mutex;

use super::read::transfer;
use super::{FIRST, GROUPING_KEY, HEADER_KEY, HISTORY_KEY, vertex_list_key};
use crate::aggregator_history::AggregatorHistory;
use crate::load::{Partitions, RenumberingMethod};
use crate::member::Assignment;
use crate::memory::Budget;
use crate::storage::failure;

/// A worker may be silent for a failure timeout, or for this long if that is more, since it may be waiting for its disk.
const LEAST_TIMEOUT: Duration = Duration::from_secs(5);

/// An executor's access to the segments of its job.
#[derive(Clone)]
pub struct Segments {
    store: Store,
    worker_name: String,
    worker_address: String,
    timeout: Duration,
    prefetched: BTreeMap<SegmentName, Result<Pieces>>,
}

/// Some pieces of a segment, by their keys.
type Pieces = BTreeMap<u64, Vec<Page>>;

impl Segments {
    pub fn new(job: &JobSetup, resources: &Resources, store: Store) -> Segments {
        let (worker_name, worker_address) = (resources.worker.clone(), resources.local_address.clone());
        Segments {
            store,
            worker_name,
            worker_address,
            timeout: job.failure_timeout.max(LEAST_TIMEOUT),
            prefetched: BTreeMap::new(),
        }
    }

    fn client(&self, assignment: &Assignment) -> FileClient {
        let interrupt = assignment.mesh.interrupt().clone();
        FileClient {
            identity: assignment.mesh.identity(),
            name: self.worker_name.clone(),
            timeout: self.timeout,
            is_cancelled: Arc::new(move || interrupt.check().is_err()),
        }
    }

    /// Asks for the disk of this member's worker to be freed of checkpoints. Returns whether any may yet give way.
    pub fn ask_for_room(&self, assignment: &Assignment) -> bool {
        self.asker_for_room(assignment)()
    }

    /// Returns what calls [`Self::ask_for_room`] for as long as the attempt lasts.
    pub fn asker_for_room(&self, assignment: &Assignment) -> impl Fn() -> bool + Send + Sync + use<> {
        let (client, address) = (self.client(assignment), self.worker_address.clone());
        move || client.ask_for_room(&address).unwrap_or(false)
    }

    /// Takes a snapshot, which is collective. If the worker cannot keep it, the job goes on without this checkpoint.
    /// `on_taken` is called once the snapshot is taken, and before the worker has the whole segment.
    pub fn write(
        &self,
        assignment: &Assignment,
        name: SegmentName,
        (plan, method): (&Plan, Option<RenumberingMethod>),
        history: Option<&AggregatorHistory>,
        computation: &mut dyn Computation,
        on_taken: &dyn Fn(&dyn Computation),
    ) -> Result<()> {
        let unkept = |error: lockstep_store::Error| Error::Unavailable(error.into());
        let bundle =
            Mutex::new(self.client(assignment).create_segment(&self.worker_address, name).map_err(unkept));
        let append = |key: u64, pieces: &[&[u8]]| {
            let mut bundle = bundle.lock();
            let bundle = bundle.as_mut().map_err(|error| error.clone())?;
            pieces.iter().try_for_each(|piece| bundle.append(key, piece).map_err(unkept))
        };
        let saved = computation.save(&assignment.mesh, &|id, pieces| append(id.0.into(), pieces));
        let saved = saved.and_then(|header| {
            if computation.position().finished {
                plan.save_vertex_lists(&|id, pieces| append(vertex_list_key(id), pieces))?;
            }
            if let Some(history) = history.filter(|_| plan.shards.iter().any(|it| it.id == FIRST)) {
                append(HISTORY_KEY, &[&history.to_bytes()])?;
            }
            Ok(header)
        });
        if matches!(saved, Ok(_) | Err(Error::Unavailable(_))) {
            on_taken(computation);
        }
        let written = saved.and_then(|header| {
            let (mut bundle, method) =
                (bundle.into_inner()?, postcard::to_stdvec(&method).expect("it is plain data"));
            bundle
                .append(HEADER_KEY, &header)
                .and_then(|()| bundle.append(GROUPING_KEY, &method))
                .map_err(unkept)?;
            bundle.finish().map_err(unkept)
        });
        assignment.check()?;
        match written {
            Err(Error::Unavailable(why)) => tracing::warn!("goes on without a checkpoint: {why}"),
            written => drop(written?),
        }
        Ok(())
    }

    /// Returns a copy that already holds this member's part of the segments that survive only as fragments. Decoding those waits
    /// for many peers, and can be done beside the plan.
    pub fn with_lost_state(&self, assignment: &Assignment, budget: &Budget) -> Segments {
        let Some(from) = assignment.plan.resume_from.as_ref().filter(|_| budget.can_decode_while_planning())
        else {
            return self.clone();
        };
        let fetch = |wanted: &SegmentToRead| {
            let failed = AtomicBool::new(false);
            let segment = self.segment(assignment, from, wanted, &failed);
            let pages_of = |key| {
                let mut pages = Vec::new();
                let keep = |piece: &[u8]| budget.pager.keep(PageKind::Temporary, piece.to_vec());
                segment.visit(key, |piece| keep(piece).map(|page| pages.push(page)))?;
                Ok((key, pages))
            };
            let (values, lists) = (
                wanted.partitions.iter().map(|id| id.0.into()),
                wanted.partitions.iter().copied().map(vertex_list_key),
            );
            (
                segment.name,
                [HEADER_KEY, HISTORY_KEY].into_iter().chain(lists).chain(values).map(pages_of).collect(),
            )
        };
        let is_lost = |it: &&SegmentToRead| it.sources.holders.is_empty() && !it.sources.fragments.is_empty();
        Segments { prefetched: from.segments.iter().filter(is_lost).map(fetch).collect(), ..self.clone() }
    }

    /// Brings a fresh computation to the checkpoint.
    pub fn restore(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        from: &ResumeFrom,
        mut history: Option<&mut AggregatorHistory>,
        computation: &mut dyn Computation,
    ) -> Result<()> {
        self.read(assignment, budget, from, &from.segments, |segments| {
            let header = segments.first().ok_or_else(incomplete)?.only_piece(HEADER_KEY)?;
            if let Some((history, segment)) = history.as_mut().zip(segment_with(segments, FIRST).ok()) {
                segment.visit(HISTORY_KEY, |piece| history.restore(piece))?;
            }
            let has_growing_values = computation.growth(0).is_some();
            computation.restore(&header, &|partition, take| {
                if has_growing_values {
                    budget.make_room_to_restore(assignment);
                }
                let segment = segment_with(segments, partition)?;
                segment.visit(partition.0.into(), take)?;
                segment.close_if_done();
                Ok(())
            })
        })
    }

    /// Reads the header that [`Self::restore`] will hand to the computation.
    pub fn read_header(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        from: &ResumeFrom,
    ) -> Result<Vec<u8>> {
        let first = from.segments.get(..1).ok_or_else(incomplete)?;
        self.read(assignment, budget, from, first, |only| only[0].only_piece(HEADER_KEY))
    }

    /// Reads the vertex list of each of this member's partitions from a final checkpoint. It still has the `held` ones.
    pub fn read_vertex_lists(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        from: &ResumeFrom,
        partitioning: &Partitioning,
        held: &Partitions,
    ) -> Result<Vec<VertexList>> {
        self.read(assignment, budget, from, &from.segments, |segments| {
            parallel_map(Vec::from_iter(assignment.partitions()), |(), id| {
                assignment.check()?;
                let segment = segment_with(segments, id)?;
                let bytes = segment.only_piece(vertex_list_key(id))?;
                segment.close_if_done();
                let partition =
                    held.binary_search_by_key(&id, |&(id, _)| id).ok().map(|nth| held[nth].1.clone());
                VertexList::decode(id, &bytes, partition, partitioning, budget.pager)
            })
        })
    }

    /// Reads how the checkpoint's vertices are grouped. Returns `None` if that cannot be read, which is for the restore to report.
    pub fn read_renumbering_method(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        from: &ResumeFrom,
    ) -> Result<Option<Option<RenumberingMethod>>> {
        for segment in from.segments.chunks(1) {
            match self.read(assignment, budget, from, segment, |only| only[0].only_piece(GROUPING_KEY)) {
                Err(Error::FailureReason(
                    FailureReason::SegmentUnreadable(_)
                    | FailureReason::CheckpointDamaged(_)
                    | FailureReason::StoredSegmentCorrupt { .. },
                )) => {}
                piece => return Ok(postcard::from_bytes(&piece?).ok()),
            }
        }
        Ok(None)
    }

    /// Returns a segment that is read from the workers.
    fn segment<'a>(
        &'a self,
        assignment: &'a Assignment,
        from: &ResumeFrom,
        wanted: &'a SegmentToRead,
        workers_failed: &'a AtomicBool,
    ) -> Segment<'a> {
        Segment {
            segments: self,
            assignment,
            name: from.checkpoint.segment(wanted.rank),
            wanted,
            stored: None,
            workers_failed,
            bundle: Mutex::new(None),
            unread_partitions: AtomicUsize::new(wanted.partitions.len()),
        }
    }

    /// Calls `read`, and again each time that the workers fail to give a segment which the store has. A permit is
    /// held only while the store is needed.
    fn read<T: Send>(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        from: &ResumeFrom,
        wanted: &[SegmentToRead],
        mut read: impl FnMut(&[Segment]) -> Result<T> + Send,
    ) -> Result<T> {
        let workers_failed = Vec::from_iter(wanted.iter().map(|_| AtomicBool::new(false)));
        let mut from_store = vec![false; wanted.len()];
        loop {
            let mut read_at = |pace: Option<&Pace>| {
                let segments = wanted.iter().enumerate().map(|(nth, wanted)| Segment {
                    stored: wanted.sources.stored.as_deref().zip(pace.cloned()).filter(|_| from_store[nth]),
                    ..self.segment(assignment, from, wanted, &workers_failed[nth])
                });
                read(&Vec::from_iter(segments))
            };
            let outcome = match from_store.contains(&true) {
                true => transfer(assignment, &self.store, budget, |pace| read_at(Some(pace))),
                false => read_at(None),
            };
            assignment.check()?;
            let needs_store = |(wanted, failed): (&SegmentToRead, &AtomicBool)| {
                let is_only_stored = wanted.sources.holders.is_empty() && wanted.sources.fragments.is_empty();
                wanted.sources.stored.is_some() && (is_only_stored || failed.load(Relaxed))
            };
            let before = std::mem::replace(
                &mut from_store,
                wanted.iter().zip(&workers_failed).map(needs_store).collect(),
            );
            if !matches!(outcome, Err(Error::FailureReason(FailureReason::SegmentUnreadable(_))))
                || from_store == before
            {
                return outcome;
            }
        }
    }
}

fn incomplete() -> Error {
    failure::damaged("the checkpoint lacks a partition")
}

fn segment_with<'a, 'b>(segments: &'a [Segment<'b>], partition: PartitionId) -> Result<&'a Segment<'b>> {
    segments.iter().find(|it| it.wanted.partitions.contains(&partition)).ok_or_else(incomplete)
}

/// One segment in one try at reading. It is open only while it is needed, since a reader of fragments has large buffers.
struct Segment<'a> {
    segments: &'a Segments,
    assignment: &'a Assignment,
    name: SegmentName,
    wanted: &'a SegmentToRead,
    /// The path and the pace, if this try reads it from the store.
    stored: Option<(&'a str, Pace)>,
    workers_failed: &'a AtomicBool,
    bundle: Mutex<Option<Arc<BundleReader>>>,
    unread_partitions: AtomicUsize,
}

impl Segment<'_> {
    fn open(&self) -> Result<Arc<BundleReader>> {
        let mut bundle = self.bundle.lock();
        let opened = bundle.clone().map_or_else(|| self.open_anew().map(Arc::new), Ok);
        Ok(bundle.insert(opened.map_err(|error| self.failure(error))?).clone())
    }

    fn open_anew(&self) -> lockstep_store::Result<BundleReader> {
        let Segments { store, worker_address, .. } = self.segments;
        if let Some((path, pace)) = &self.stored {
            return BundleReader::open_paced(store, path, &self.name.to_string(), pace.clone());
        }
        let mut sources = self.wanted.sources.clone();
        sources.holders.insert(0, worker_address.clone());
        self.segments.client(self.assignment).open_segment(self.name, &sources)
    }

    fn close_if_done(&self) {
        if self.unread_partitions.fetch_sub(1, Relaxed) == 1 {
            self.bundle.lock().take();
        }
    }

    /// Hands each piece of a key to `take`. The workers are not asked again for a segment that they failed to prefetch.
    fn visit(&self, key: u64, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        match self.segments.prefetched.get(&self.name).filter(|_| self.stored.is_none()) {
            Some(Ok(pieces)) => {
                pieces[&key].iter().try_for_each(|page| take(page.read(&mut PageBuffer::default())?))
            }
            Some(Err(error)) => {
                self.workers_failed.store(true, Relaxed);
                Err(error.clone())
            }
            None => self.open()?.pieces(key).try_for_each(|piece| {
                self.assignment.check()?;
                take(&piece.map_err(|error| self.failure(error))?)
            }),
        }
    }

    fn only_piece(&self, key: u64) -> Result<Vec<u8>> {
        let mut found = None;
        self.visit(key, |piece| {
            found = Some(piece.to_vec());
            Ok(())
        })?;
        found.ok_or_else(|| {
            let why = format!("segment {} has no piece {key}", self.name);
            // No checksum has failed, so another reading of the store's file would show nothing.
            if self.stored.is_some() {
                failure::damaged(why)
            } else {
                self.failure(lockstep_store::Error::Corrupt(why))
            }
        })
    }

    fn failure(&self, error: lockstep_store::Error) -> Error {
        if let Some((path, _)) = self.stored {
            let error = self.assignment.bad_sectors.judge(Instant::now(), path, error);
            return failure::of_checkpoint(error, self.name.rank);
        }
        self.workers_failed.store(true, Relaxed);
        Error::FailureReason(FailureReason::SegmentUnreadable(error.to_string()))
    }
}
