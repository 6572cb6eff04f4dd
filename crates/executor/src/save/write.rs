//! Uploads behind the computation: first the graph, once, then each snapshot as it comes.
//!
//! Nothing waits for this. If the store is down or full it keeps trying and says why, and the job goes on.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_engine::{Error, Result, Snapshot};
use lockstep_protocol::{CheckpointId, CheckpointPart, PartitionId, SavedFile, Trouble};
use lockstep_store::Store;
use lockstep_store::bundle::BundleWriter;
use parking_lot::Mutex;

use super::HEADER_KEY;
use crate::load::{Held, Survey};
use crate::member::{Assignment, Need};
use crate::storage::failure;

/// The graph is saved in files of about this size, so that an interrupted save keeps most of its work.
const GRAPH_FILE_BYTES: usize = 64 << 20;

pub struct Unsaved {
    pub survey: Arc<Survey>,
    pub partitions: Vec<(PartitionId, Held)>,
    /// The time that saving them takes is added to this.
    pub saving: Arc<Mutex<Duration>>,
}

/// Its thread ends with the attempt, or when this is dropped and all is saved.
pub struct Saver(Sender<Taken>);

struct Taken {
    id: CheckpointId,
    snapshot: Arc<Snapshot>,
    cost: Duration,
    delay: Duration,
}

struct Uploads {
    assignment: Arc<Assignment>,
    store: Store,
    job_folder: String,
}

impl Saver {
    pub fn start(
        assignment: Arc<Assignment>,
        store: Store,
        job_folder: String,
        unsaved: Unsaved,
    ) -> Result<Saver> {
        let (sender, snapshots) = channel();
        let uploads = Uploads { assignment, store, job_folder };
        let spawned = thread::Builder::new().name("save".into()).spawn(move || {
            if let Err(Error::Trouble(trouble)) =
                uploads.save_graph(unsaved).and_then(|()| uploads.save_snapshots(snapshots))
            {
                uploads.assignment.announce(|progress| progress.trouble = Some(trouble));
            }
        });
        spawned.map_err(|error| Error::Trouble(Trouble::Unfit(format!("cannot start a thread: {error}"))))?;
        Ok(Saver(sender))
    }

    /// `cost` is what taking the snapshot has cost so far.
    pub fn save(&self, id: CheckpointId, snapshot: Arc<Snapshot>, cost: Duration, delay: Duration) {
        let _attempt_is_over = self.0.send(Taken { id, snapshot, cost, delay });
    }
}

impl Uploads {
    fn save_graph(&self, Unsaved { survey, partitions, saving }: Unsaved) -> Result<()> {
        let (header, mut rest, mut bytes) = (survey.to_bytes(), &partitions[..], Vec::new());
        while let Some((first, _)) = rest.first() {
            let mut file_bytes = 0;
            let fits = |(_, held): &&(PartitionId, Held)| {
                file_bytes += held.partition.heap_bytes();
                file_bytes <= GRAPH_FILE_BYTES
            };
            let batch =
                rest.split_off(..rest.iter().take_while(fits).count().max(1)).expect("a part of the rest");
            let path = format!("{}/graph/{}-{first}", self.job_folder, self.assignment.plan.attempt);
            let begun = Instant::now();
            let file =
                self.upload(path, &header, batch.iter().map(|&(id, _)| id).collect(), |nth, append| {
                    bytes.clear();
                    batch[nth].1.partition.put(&mut bytes);
                    append(&bytes)
                });
            *saving.lock() += begun.elapsed();
            let file = file?;
            batch.iter().for_each(|(_, held)| held.saved.store(true, Ordering::SeqCst));
            self.assignment.record(|progress| progress.graph.push(file));
            self.assignment.announce(|_| {});
        }
        Ok(())
    }

    fn save_snapshots(&self, snapshots: Receiver<Taken>) -> Result<()> {
        let mut newer = None;
        while let Some(Taken { id, snapshot, cost, delay }) = newer.take().or_else(|| snapshots.recv().ok()) {
            if self.assignment.mesh.interrupt().wait(delay) {
                return Err(Error::Interrupted);
            }
            let partitions: Vec<PartitionId> = snapshot.partitions().collect();
            let path = format!("{}/{}", id.folder(&self.job_folder), self.assignment.mesh.rank());
            let work_time = || thread_cpu_time() + self.store.background_time();
            let began = work_time();
            let uploaded = self.upload(path, &snapshot.header, partitions.clone(), |nth, append| {
                // Only the last snapshot of a job can overtake another. Writing waits for it, so it does not queue.
                newer = snapshots.try_recv().ok();
                if newer.is_some() { Err(Error::Interrupted) } else { snapshot.read(partitions[nth], append) }
            });
            if newer.is_some() {
                continue;
            }
            let file = uploaded?;
            let part = CheckpointPart {
                superstep: id.superstep,
                file,
                cost: cost + work_time().saturating_sub(began),
            };
            self.assignment.announce(|progress| progress.checkpoint = Some(part));
        }
        Ok(())
    }

    /// `pieces` hands the pieces of the nth of `partitions` to the function given.
    fn upload(
        &self,
        path: String,
        header: &[u8],
        partitions: Vec<PartitionId>,
        mut pieces: impl FnMut(usize, &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>,
    ) -> Result<SavedFile> {
        let mut write = |bytes_per_second| {
            let mut bundle =
                BundleWriter::create(&self.store, &path, bytes_per_second).map_err(failure::of_store)?;
            bundle.append(HEADER_KEY, header).map_err(failure::of_store)?;
            for (nth, partition) in partitions.iter().enumerate() {
                pieces(nth, &mut |piece| {
                    self.assignment.check()?;
                    bundle.append(partition.0.into(), piece).map_err(failure::of_store)
                })?;
            }
            bundle.finish().map_err(failure::of_store)
        };
        let bytes = self.assignment.retry(Need::Background, || {
            self.assignment.with_permit(|permit| write(permit.bytes_per_second))
        })?;
        Ok(SavedFile { path, partitions, bytes })
    }
}

fn thread_cpu_time() -> Duration {
    Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap_or_default()
}
