//! Performs the uploads that the state machine asks for, on a thread behind the computation.
//!
//! Nothing waits for this. If the store is down or full it keeps trying and says why, and the job goes on.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lockstep_engine::PagedPartition;
use lockstep_engine::{Error, Result};
use lockstep_protocol::{PartitionId, SavedFile, Trouble};
use lockstep_store::bundle::BundleWriter;
use lockstep_store::{Pace, Store, calls};

use super::{GROUPING_KEY, HEADER_KEY};
use crate::load::Survey;
use crate::member::{Assignment, Event, Need, State, Upload};
use crate::replicas;
use crate::storage::failure;

struct Uploads {
    assignment: Arc<Assignment>,
    store: Store,
    survey: Arc<Survey>,
}

/// The thread ends with the attempt.
pub fn start_uploads(assignment: Arc<Assignment>, store: Store, survey: Arc<Survey>) -> Result<()> {
    let uploads = Uploads { assignment, store, survey };
    let spawned = thread::Builder::new().name("save".into()).spawn(move || {
        // The next attempt has another thread, and resumes from the copies on the peers.
        let assignment = Arc::downgrade(&uploads.assignment);
        calls::if_abandoned(move |why| {
            if let Some(assignment) = assignment.upgrade() {
                assignment.tell(Event::GaveUp(Trouble::Unfit(why)));
            }
        });
        if let Err(Error::Trouble(trouble)) = uploads.run() {
            uploads.assignment.tell(Event::GaveUp(trouble));
        }
    });
    spawned.map(drop).map_err(crate::unstarted)
}

impl Uploads {
    fn run(&self) -> Result<()> {
        while let Some(upload) = self.assignment.next_upload() {
            match upload {
                Upload::Graph { path, partitions } => self.save_graph(path, partitions)?,
                Upload::Snapshot { path, states, .. } => self.save_snapshot(path, &states)?,
            }
        }
        Ok(())
    }

    /// An upload may outlast its attempt while it waits for the store, and must not keep partitions in memory meanwhile.
    fn save_graph(&self, path: String, partitions: Vec<(PartitionId, Arc<PagedPartition>)>) -> Result<()> {
        let (ids, mut bytes) = (partitions.iter().map(|&(id, _)| id).collect(), Vec::new());
        let partitions = Vec::from_iter(partitions.into_iter().map(|(_, it)| Arc::downgrade(&it)));
        let file = self.upload(
            path,
            &[(HEADER_KEY, self.survey.to_bytes())],
            ids,
            |nth| Ok(nth == 0 || !self.assignment.ends_graph_file()),
            |nth, append| {
                bytes.clear();
                partitions[nth].upgrade().ok_or(Error::Interrupted)?.put(&mut bytes)?;
                append(&bytes)
            },
        )?;
        self.assignment.tell(Event::GraphSaved(file));
        Ok(())
    }

    fn save_snapshot(&self, path: String, states: &[(PartitionId, State)]) -> Result<()> {
        let (partitions, headers) =
            (states.iter().map(|&(id, _)| id).collect(), snapshot_headers(&states[0].1, &self.survey)?);
        let work_time = || thread_cpu_time() + self.store.background_time();
        let began = work_time();
        let goes_on = |_| if self.assignment.is_overtaken() { Err(Error::Interrupted) } else { Ok(true) };
        let show = |written: Option<usize>| {
            let fraction = written.map(|it| it as f64 / states.len() as f64);
            self.assignment.report(|progress| progress.uploaded_fraction = fraction)
        };
        show(Some(0));
        let uploaded = self.upload(path, &headers, partitions, goes_on, |nth, append| {
            show(Some(nth));
            replicas::read_state(&states[nth].1, states[nth].0, append)
        });
        show(None);
        match uploaded {
            Ok(file) => {
                self.assignment.tell(Event::SnapshotSaved { file, cost: work_time().saturating_sub(began) })
            }
            // The state machine knows whether another upload follows.
            Err(Error::Interrupted) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn upload(
        &self,
        path: String,
        headers: &[(u64, Vec<u8>)],
        partitions: Vec<PartitionId>,
        goes_on: impl Fn(usize) -> Result<bool>,
        mut pieces: impl FnMut(usize, &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>,
    ) -> Result<SavedFile> {
        let mut write = |pace| {
            write_bundle(&self.store, &path, pace, headers, &partitions, &goes_on, |nth, append| {
                pieces(nth, &mut |piece| self.assignment.check().and_then(|()| append(piece)))
            })
        };
        self.assignment.retry(Need::Background, || self.assignment.with_permit(&mut write))
    }
}

pub(super) fn snapshot_headers(any: &State, survey: &Survey) -> Result<[(u64, Vec<u8>); 2]> {
    let grouping = postcard::to_stdvec(&survey.grouping).expect("it is plain data");
    Ok([(HEADER_KEY, replicas::header(any)?), (GROUPING_KEY, grouping)])
}

/// `pieces` hands the pieces of the nth of `partitions` to the function given. `goes_on` says whether the file is
/// to have the nth, and fails once the file is no longer wanted.
pub(super) fn write_bundle(
    store: &Store,
    path: &str,
    pace: Pace,
    headers: &[(u64, Vec<u8>)],
    partitions: &[PartitionId],
    goes_on: impl Fn(usize) -> Result<bool>,
    mut pieces: impl FnMut(usize, &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>,
) -> Result<SavedFile> {
    // A store that is down may refuse even to begin a file.
    goes_on(0)?;
    let mut bundle = BundleWriter::create(store, path, pace).map_err(failure::of_upload)?;
    for (key, header) in headers {
        bundle.append(*key, header).map_err(failure::of_upload)?;
    }
    let mut written = Vec::new();
    for (nth, &partition) in partitions.iter().enumerate() {
        if !goes_on(nth)? {
            break;
        }
        pieces(nth, &mut |piece| bundle.append(partition.0.into(), piece).map_err(failure::of_upload))?;
        written.push(partition);
    }
    let bytes = bundle.finish().map_err(failure::of_upload)?;
    Ok(SavedFile { path: path.to_owned(), partitions: written, bytes })
}

fn thread_cpu_time() -> Duration {
    Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap_or_default()
}
