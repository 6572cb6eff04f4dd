//! Whether a file of the checkpoint that fails its checksum is damaged, or its reader's memory, card or cache is at fault.
//!
//! The leader reads the file itself, and evicts the member if it is sound. In any doubt the member is believed, so that
//! real damage cannot hold a job up for long.
//!
//! The leader cannot read what the workers keep. So a member goes if it fails on that in two attempts, unless all do.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Attempt, CheckpointId, Incarnation, Rank, Trouble};
use lockstep_store::bundle;

use super::Eviction;
use crate::io::{Io, Task};
use crate::job::LiveAttempt;

const READING_PATIENCE: Duration = Duration::from_secs(60);

/// The leader's own cache may hide real damage, so it doubts the complaints about one checkpoint in only so many attempts.
const MOST_DOUBTED_ATTEMPTS: u32 = 3;

#[derive(Default)]
pub(super) struct Misreads {
    /// Whether each file that has been read again in this attempt is sound.
    findings: BTreeMap<String, bool>,
    reading: Option<Task<(String, bool)>>,
    /// The checkpoint that this attempt restores.
    checkpoint: Option<CheckpointId>,
    /// The earlier attempts, since the job last advanced, in which a file of it was found sound.
    doubted_attempts: u32,
    /// The first attempt in which each worker could not read it from the workers.
    failed_readers: BTreeMap<Incarnation, Attempt>,
}

impl Misreads {
    pub fn begin_attempt(&mut self) {
        self.doubted_attempts += u32::from(std::mem::take(&mut self.findings).values().any(|it| *it));
        self.reading = None;
    }

    pub fn note_progress(&mut self) {
        (self.doubted_attempts, self.failed_readers) = Default::default();
    }

    /// Gives the members that have misread a file, or `None` while the leader reads. It reads one file at a time.
    pub fn examine(&mut self, io: &Io, store_url: &str, attempt: &LiveAttempt) -> Option<Vec<Eviction>> {
        let checkpoint = attempt.plan().resumed_name().map(|name| name.id());
        if std::mem::replace(&mut self.checkpoint, checkpoint) != checkpoint {
            self.note_progress();
        }
        let repeaters = self.repeaters(attempt);
        if !repeaters.is_empty() {
            return Some(repeaters);
        }
        self.findings.extend(Task::take_result(&mut self.reading));
        if self.believes_a_complaint(attempt) {
            return Some(Vec::new());
        }
        let complaints = || complaints(attempt).filter_map(|(rank, path)| Some((rank, path?)));
        if let Some((_, path)) = complaints().find(|(_, path)| !self.findings.contains_key(*path)) {
            // A stored checkpoint has its files in the order of their ranks.
            let rank = attempt.plan().restore.iter().flat_map(|it| &it.files).position(|it| it.path == *path);
            let segment =
                attempt.plan().resumed_name().zip(rank).map(|(it, rank)| it.segment(Rank(rank as u32)));
            let label = segment.map_or(path.clone(), |segment| segment.to_string());
            let read = |io| read_again(io, store_url.to_owned(), path.clone(), label);
            self.reading.get_or_insert_with(|| Task::start(io, read));
            return None;
        }
        let what = |path| format!("is unfit: it has misread {path}, which is sound in the store");
        Some(complaints().map(|(rank, path)| (rank, what(path))).collect())
    }

    fn repeaters(&mut self, attempt: &LiveAttempt) -> Vec<Eviction> {
        let (readers, now) = (Vec::from_iter(attempt.failed_readers()), attempt.plan().attempt);
        let are_all = readers.len() > 1 && readers.len() == attempt.seats().len();
        let repeats = |&rank: &Rank| {
            *self.failed_readers.entry(attempt.worker(rank).incarnation).or_insert(now) < now && !are_all
        };
        let eviction = |rank| (rank, "is unfit: it has twice failed to read the checkpoint".to_owned());
        readers.into_iter().filter(repeats).map(eviction).collect()
    }

    pub fn believes_a_complaint(&self, attempt: &LiveAttempt) -> bool {
        complaints(attempt).any(|(_, path)| {
            self.doubted_attempts >= MOST_DOUBTED_ATTEMPTS
                || path.is_none_or(|path| self.findings.get(path) == Some(&false))
        })
    }
}

/// Gives each member that calls the checkpoint damaged, with the file if that has failed a checksum. Other damage, such
/// as a state that does not fit the graph, has passed the checksums, and so is no misread.
fn complaints(attempt: &LiveAttempt) -> impl Iterator<Item = (Rank, Option<&String>)> {
    attempt.troubles().filter_map(|(rank, trouble)| {
        let Trouble::CheckpointDamaged(why) = trouble else { return None };
        let mut paths = attempt.plan().restore.iter().flat_map(|it| &it.files).map(|file| &file.path);
        Some((rank, paths.find(|path| bundle::is_called_corrupt(path, why))))
    })
}

/// Gives the path back, and whether the file has proved sound.
async fn read_again(io: Io, store_url: String, path: String, label: String) -> (String, bool) {
    let store = io.store(&store_url);
    let outcome = io.within(READING_PATIENCE, io.persist(|| store.verify_bundle(&path, label.clone()))).await;
    (path, outcome == Some(Ok(())))
}
