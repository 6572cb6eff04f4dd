//! Whether a file of the checkpoint that fails its checksum is damaged, or its reader's memory, card or cache is at fault.
//!
//! The leader reads the file itself, and evicts the member if it is sound. In any doubt the member is believed, so that
//! real damage cannot hold a job up for long.
//!
//! The leader cannot read what the workers keep. So a member goes if it fails on that in two attempts, unless all do.

use std::collections::BTreeMap;

use lockstep_protocol::{Attempt, CheckpointId, Incarnation, Rank};

use super::verdict::Eviction;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;

/// The leader's own cache may hide real damage, so after this many attempts another worker must find the file sound too.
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
        let complaints = || attempt.complaints_of_damage().filter_map(|(rank, file)| Some((rank, file?)));
        if let Some((_, (segment, path))) =
            complaints().find(|(_, (_, path))| !self.findings.contains_key(*path))
        {
            let (url, path, label) = (store_url.to_owned(), path.clone(), segment.to_string());
            let read = |io: Io| async { (path.clone(), io.finds_bundle_sound(url, path, label).await) };
            self.reading.get_or_insert_with(|| Task::start(io, read));
            return None;
        }
        if self.has_doubted_enough() && attempt.unverified_segment().is_some() {
            return None;
        }
        let what = |path| format!("is unfit: it has misread {path}, which is sound in the store");
        Some(complaints().map(|(rank, (_, path))| (rank, what(path))).collect())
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
        attempt.complaints_of_damage().any(|(_, file)| {
            file.is_none_or(|(_, path)| {
                self.findings.get(path) == Some(&false)
                    || (self.has_doubted_enough() && attempt.second_opinions.get(path) == Some(&false))
            })
        })
    }

    fn has_doubted_enough(&self) -> bool {
        self.doubted_attempts >= MOST_DOUBTED_ATTEMPTS
    }
}
