//! Whether a file of the checkpoint that fails its checksum is damaged, or its reader's memory, card or cache is at fault.
//!
//! The leader reads the file itself, and evicts the member if it is sound. If the leader cannot tell, or the complaint keeps
//! coming back, a second opinion decides.
//!
//! The leader cannot read what the workers keep. So a member goes if it fails on that in two attempts, unless all do.

use std::collections::BTreeMap;

use lockstep_protocol::{Attempt, CheckpointId, CheckpointName};

use super::blame::{Blame, Kind};
use super::verdict::Eviction;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;

pub(super) struct Misreads {
    /// Whether each file that has been read again in this attempt is sound, if the leader could tell.
    findings: BTreeMap<String, Option<bool>>,
    reading: Option<Task<(String, Option<bool>)>>,
    /// The checkpoint that this attempt restores.
    checkpoint: Option<CheckpointId>,
    /// These two count from the job's last advance.
    misreads: Blame,
    failed_reads: Blame,
}

impl Default for Misreads {
    fn default() -> Misreads {
        let [misreads, failed_reads] = [Kind::Misread, Kind::FailedRead].map(Blame::new);
        Misreads { findings: BTreeMap::new(), reading: None, checkpoint: None, misreads, failed_reads }
    }
}

impl Misreads {
    pub fn begin_attempt(&mut self) {
        (self.findings, self.reading) = Default::default();
    }

    /// Returns the members that have misread a file, or `None` while the leader reads. It reads one file at a time.
    pub fn examine(&mut self, io: &Io, store_url: &str, attempt: &LiveAttempt) -> Option<Vec<Eviction>> {
        let checkpoint = attempt.plan().resumed_name().map(|name| name.id());
        if self.checkpoint != checkpoint {
            *self = Misreads { checkpoint, ..Misreads::default() };
        }
        let eviction = |rank| (rank, "is unfit: it has twice failed to read the checkpoint".to_owned());
        let repeaters = self.failed_reads.convict(attempt.failed_readers().map(eviction), attempt);
        if !repeaters.is_empty() && attempt.failed_readers().count() < attempt.members().len().max(2) {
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
        if attempt.unverified_segment().is_some_and(|(_, path)| self.is_in_doubt(path, attempt)) {
            return None;
        }
        let what = |path| match self.findings[path] {
            Some(_) => format!("is unfit: it has misread {path}, which is sound in the store"),
            None => format!("may be unfit: it calls {path} corrupt, which nobody else could read in time"),
        };
        Some(self.misreads.convict(complaints().map(|(rank, (_, path))| (rank, what(path))), attempt))
    }

    /// Returns the checkpoint that the `next` attempt is to pass over, because this one and earlier ones could not read it.
    pub fn unreadable_checkpoint(&self, attempt: &LiveAttempt, next: Attempt) -> Option<CheckpointName> {
        let has_recurred = self.failed_reads.has_recurred_before(next);
        attempt.failed_readers().next().and(attempt.plan().resumed_name()).filter(|_| has_recurred)
    }

    pub fn believes_a_complaint(&self, attempt: &LiveAttempt) -> bool {
        attempt.complaints_of_damage().any(|(_, file)| {
            file.is_none_or(|(_, path)| {
                self.findings.get(path) == Some(&Some(false))
                    || (self.is_in_doubt(path, attempt)
                        && attempt.second_opinions.get(path) == Some(&Some(false)))
            })
        })
    }

    fn is_in_doubt(&self, path: &str, attempt: &LiveAttempt) -> bool {
        self.findings.get(path) == Some(&None) || self.misreads.has_recurred_before(attempt.plan().attempt)
    }
}
