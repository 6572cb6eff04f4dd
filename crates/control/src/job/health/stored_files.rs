//! Whether a member that finds fault with a file in the store is right, or its own mount, cache or memory is at fault.
//!
//! The leader looks at the file itself, and the member is at fault if that is sound. If the leader cannot tell whether a segment
//! is corrupt, or the complaint keeps coming back, another worker's opinion decides.
//!
//! The leader cannot read what the workers keep. So a member is at fault if it fails on that in two attempts, unless all do.

use std::collections::BTreeMap;

use lockstep_protocol::{
    Attempt, CheckpointId, CheckpointName, FailureReason, Opinion, Phase, SavedFile, SegmentName, Work,
};
use lockstep_store::Error;

use super::blame::Blame;
use super::case::Case;
use super::table::{Cause, Finding};
use super::verdict::Health;
use crate::io::Task;
use crate::job::attempt::LiveAttempt;
use crate::job::input;
use crate::job::status::Meter;
use crate::opinion::{Inspector, Subject};

/// The members that are mistaken, or else the attempt's health while that is not known, or if the file's state settles it.
type Mistaken = Result<Vec<Finding>, Health>;

pub(super) struct StoredFiles {
    inspector: Inspector,
    /// It runs once a member of this attempt has found the list of input files damaged.
    relisting: Option<Task<Result<bool, Error>>>,
    is_checkpoint_missing: bool,
    /// The next two count the attempts at this checkpoint since the job last advanced.
    checkpoint: Option<CheckpointId>,
    misreads: Blame,
    failed_reads: Blame,
}

impl Default for StoredFiles {
    fn default() -> StoredFiles {
        let [misreads, failed_reads] = [Cause::Misread, Cause::FailedRead].map(Blame::new);
        let (inspector, relisting, is_checkpoint_missing, checkpoint) = Default::default();
        StoredFiles { inspector, relisting, is_checkpoint_missing, checkpoint, misreads, failed_reads }
    }
}

impl StoredFiles {
    pub fn begin_attempt(&mut self, attempt: &LiveAttempt) {
        (self.inspector, self.relisting, self.is_checkpoint_missing) = Default::default();
        let checkpoint = attempt.plan().resumed_name().map(|name| name.id());
        if std::mem::replace(&mut self.checkpoint, checkpoint) != checkpoint {
            self.forget_attempts();
        }
    }

    pub fn forget_attempts(&mut self) {
        [self.misreads, self.failed_reads] = [Cause::Misread, Cause::FailedRead].map(Blame::new);
    }

    /// Judges the members that cannot read the checkpoint.
    pub fn misreaders(&mut self, &Case { attempt, context, .. }: &Case) -> Mistaken {
        let why = "is unfit: it has twice failed to read the checkpoint";
        let failed = attempt.failed_readers().map(|rank| Cause::FailedRead.of(rank, why));
        let repeaters = self.failed_reads.convict(failed, attempt);
        if !repeaters.is_empty() && attempt.failed_readers().count() < attempt.members().len().max(2) {
            return Ok(repeaters);
        }
        let pending = || Health::Failing("a file that a worker calls corrupt is being read again".to_owned());
        let mut misreaders = Vec::new();
        for (rank, file) in attempt.complaints_of_damage() {
            let Some(file @ (_, path)) = file.filter(|_| !self.believes_a_complaint(attempt)) else {
                return Ok(Vec::new());
            };
            let opinion = self.inspector.ask(context.io, &context.config.store_url, segment(file));
            let why = match opinion.ok_or_else(pending)? {
                Opinion::Bad => return Ok(Vec::new()),
                Opinion::Sound => format!("is unfit: it has misread {path}, which is sound in the store"),
                Opinion::Unknown => {
                    format!("may be unfit: it calls {path} corrupt, which nobody else could read in time")
                }
            };
            misreaders.push(Cause::Misread.of(rank, why));
        }
        match attempt.unverified_segment().is_some_and(|file| self.is_in_doubt(file, attempt)) {
            _ if self.believes_a_complaint(attempt) => Ok(Vec::new()),
            true => Err(pending()),
            false => Ok(self.misreads.convict(misreaders, attempt)),
        }
    }

    /// Judges the members that cannot find the checkpoint, the saved graph or the program's code.
    pub fn overlookers(&mut self, &Case { attempt, context, .. }: &Case, meter: &mut Meter) -> Mistaken {
        let plan = attempt.plan();
        let saved = |files: &[SavedFile]| Subject::Saved(files.iter().map(|it| it.path.clone()).collect());
        let mut is_there = |subject| {
            let opinion = self.inspector.ask(context.io, &context.config.store_url, subject);
            opinion.map(|it| it == Opinion::Sound).ok_or_else(|| {
                meter.obstruct(self.inspector.obstacle());
                Health::Failing("a worker cannot find a file in the store".to_owned())
            })
        };
        let (mut has_checkpoint, mut has_graph, mut mistaken) = (None, None, BTreeMap::new());
        for (rank, Work { progress, .. }) in attempt.reports() {
            let graph_missed_by = progress.graph_missed_by.filter(|it| it.index() < attempt.members().len());
            let (rank, what, is_mistaken) = match (&progress.failure, graph_missed_by) {
                (Some(FailureReason::CheckpointMissing(_)), _) => {
                    let files = plan.restore.as_ref().map_or(&[][..], |it| &it.files);
                    has_checkpoint = Some(has_checkpoint.map_or_else(|| is_there(saved(files)), Ok)?);
                    self.is_checkpoint_missing = has_checkpoint == Some(false);
                    (rank, "the checkpoint", has_checkpoint)
                }
                (Some(FailureReason::CodeMissing { path, why }), _) => {
                    if !is_there(Subject::Code(path.clone()))? {
                        return Err(Health::Hopeless(format!("{why} (on worker {})", attempt.name(rank))));
                    }
                    (rank, "the program's code", Some(true))
                }
                (_, Some(rank)) if progress.phase == Phase::Loading => {
                    has_graph = Some(has_graph.map_or_else(|| is_there(saved(&plan.graph)), Ok)?);
                    (rank, "the saved graph", has_graph)
                }
                _ => continue,
            };
            if is_mistaken == Some(true) {
                let why = format!("is unfit: it cannot find {what}, which is in the store");
                mistaken.insert(rank, Cause::Unfit.of(rank, why));
            }
        }
        Ok(mistaken.into_values().collect())
    }

    /// Judges the members that cannot read the list of input files. If they are right, the list is made again.
    pub fn relist(&mut self, &Case { record, attempt, context, .. }: &Case, meter: &mut Meter) -> Mistaken {
        let why = "is unfit: it cannot read the job's list of input files, which is sound in the store";
        let failed = attempt.failures().filter(|(_, it)| matches!(it, FailureReason::ListingDamaged(_)));
        let failed = Vec::from_iter(failed.map(|(rank, _)| Cause::Unfit.of(rank, why)));
        if failed.is_empty() {
            return Ok(failed);
        }
        let restore = |io| input::Original::of(context.config, record).restore_listing(io);
        let relisting = self.relisting.get_or_insert_with(|| Task::start(context.io, restore));
        match relisting.poll() {
            Some(Ok(was_damaged)) => Ok(if *was_damaged { Vec::new() } else { failed }),
            Some(Err(Error::Changed(doubt))) => Err(Health::Unproven(doubt.clone())),
            Some(Err(error)) => Err(Health::Hopeless(error.to_string())),
            None => {
                meter.obstruct(relisting.obstacle());
                Err(Health::Failing("the job's list of input files is being made again".to_owned()))
            }
        }
    }

    /// Whether a file of the checkpoint that the attempt was to restore is taken to be missing or corrupt.
    pub fn is_checkpoint_damaged(&self, attempt: &LiveAttempt) -> bool {
        self.is_checkpoint_missing || self.believes_a_complaint(attempt)
    }

    /// Returns the checkpoint that the `next` attempt is to pass over, because this one and earlier ones could not read it.
    pub fn unreadable_checkpoint(&self, attempt: &LiveAttempt, next: Attempt) -> Option<CheckpointName> {
        let has_recurred = self.failed_reads.has_recurred_before(next);
        attempt.failed_readers().next().and(attempt.plan().resumed_name()).filter(|_| has_recurred)
    }

    fn believes_a_complaint(&self, attempt: &LiveAttempt) -> bool {
        let is_bad = |file @ (_, path): (SegmentName, &String)| {
            self.inspector.opinion_on(&segment(file)) == Some(Opinion::Bad)
                || (self.is_in_doubt(file, attempt)
                    && attempt.second_opinions.get(path) == Some(&Opinion::Bad))
        };
        attempt.complaints_of_damage().any(|(_, file)| file.is_none_or(is_bad))
    }

    fn is_in_doubt(&self, file: (SegmentName, &String), attempt: &LiveAttempt) -> bool {
        self.inspector.opinion_on(&segment(file)) == Some(Opinion::Unknown)
            || self.misreads.has_recurred_before(attempt.plan().attempt)
    }
}

fn segment((name, path): (SegmentName, &String)) -> Subject {
    Subject::Segment(name, path.clone())
}
