//! The *ledger* is the cluster's state that results from applying the log, as in a replicated state machine.
//!
//! The ledger is a function of the log alone, so every coordinator that has read to the same position
//! holds the same one, but for the expired jobs that it has forgotten (`past.rs`). It is all that a leader may act on, and all that its successor starts from.

mod ancestry;
mod content;
mod dates;
mod details;
mod entry;
mod past;
mod remains;
mod roster;
mod status;
mod timeline;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    Attempt, Checkpoint, CheckpointId, CheckpointName, CoordinatorId, Exchange, JobId, JobKey, JobRef,
    JobSpec, JobState, JobStatus, Phases, Rank, SavedFile, SubmissionKey, SubmittedInput, Term,
};

pub use self::ancestry::Ancestor;
use self::ancestry::Ancestry;
pub use self::content::Content;
pub use self::dates::Dates;
pub use self::entry::*;
pub(crate) use self::past::Past;
pub use self::remains::Remains;
pub(crate) use self::roster::{Roster, RosterItem};
pub use self::timeline::Timeline;

const CHECKPOINTS_KEPT: usize = 2;

/// A worker that has missed more terms than this asks the store whether it may obey.
const PREDECESSORS_KEPT: usize = 8;

#[derive(Debug, Default)]
pub struct Ledger {
    pub leader: Option<Leadership>,
    /// The last few leaders before that one, each with the log's length at the end of its term.
    pub predecessors: Vec<(CoordinatorId, u64)>,
    pub jobs: BTreeMap<JobId, JobRecord>,
    /// The jobs that have not ended and are not held, in the order in which they were submitted or resumed.
    pub open_jobs: Vec<JobId>,
    /// The most workers that the cluster is on record as having had at once.
    pub most_workers: u32,
    /// The jobs that have ended [unsettled](JobEvent::Unsettled), each with the position that says so, in that order.
    pub unsettled: Vec<(u64, Remains)>,
    /// See [`Entry::SilentWorkers`]. It is 0 once a job has had as many, or a checkup has been told how many to expect.
    pub silent_workers: u32,
    submissions: usize,
    /// The position before which the forgotten jobs have ended, and when the last of those failed.
    pub base: u64,
    pub last_forgotten_failure_unix_seconds: f64,
    pub(crate) forgotten: Arc<Roster>,
    /// See [`Entry::Restored`].
    pub dates: Arc<Dates>,
    /// The entries of the leaders since the base and of a few before it, each with its position.
    leaders: Vec<(u64, Leadership)>,
    /// The ended jobs that still have their details, each with the position of its last entry. The oldest is first.
    with_details: VecDeque<(JobRef, u64)>,
    /// How many positions of the log this covers.
    pub length: u64,
}

#[derive(Debug)]
pub struct JobRecord {
    pub id: JobId,
    pub key: JobKey,
    pub submission: SubmissionKey,
    folder: String,
    /// The jobs under this id that have been retried, oldest first. Only the newest job's record has them.
    pub earlier_runs: Vec<JobRecord>,
    /// Whether another job has had this id before.
    is_retry: bool,
    pub spec: JobSpec,
    pub input: SubmittedInput,
    /// See [`lockstep_protocol::Submitter::ignore_fstab`].
    pub ignore_fstab: bool,
    /// How many jobs were submitted before this one.
    pub number: usize,
    pub stage: Stage,
    /// Whether the job was open when the store was adopted, or has been in doubt, and has not been resumed or cancelled since.
    pub is_held: bool,
    /// Why its input is in doubt, while it is [held](JobEvent::Held) for that.
    pub doubt: Option<String>,
    /// Whether the job is older than the store's adoption, so that the original has it too.
    pub is_copied: bool,
    /// The fingerprints that its input had before each move or restore of the store.
    former_inputs: Vec<Fingerprint>,
    /// Whether it has been resumed after that, so that another cluster's leader has logged its past.
    pub is_resumed: bool,
    /// Whether the job was open in a backup from which this store comes. The original may have finished it, or may still be running it.
    pub is_restored: bool,
    /// This is set if the job has been migrated.
    pub legacy: Option<Box<Legacy>>,
    /// How many workers it had before an upgrade made it start again, or 0.
    pub former_workers: u32,
    /// The positions of the entries that have changed it and of their authors' own, from which it can be made again. The first is its submission's.
    pub positions: Vec<u64>,
    pub submitted_at_position: u64,
    pub ended_at_position: Option<u64>,
    /// The position of its last entry, once only that has the details of its status.
    pub details_at_position: Option<u64>,
    /// The position of the log since which the job has been queued or paused, if it is.
    pub waiting_since: Option<u64>,
    /// The position at which it last stopped waiting.
    pub running_since: u64,
    pub start: Option<Start>,
    pub attempt: Option<AttemptRecord>,
    /// The number of the newest attempt, or 0. It outlives the job, and unlike the status's it counts moves.
    pub last_attempt: Attempt,
    /// The attempts before the present one, with their authors.
    pub earlier_attempts: Vec<(Attempt, CoordinatorId)>,
    /// The most memory that a member of any of its attempts has had.
    pub most_memory_bytes: u64,
    /// The attempts that moves have begun, oldest first, without those that turned into rollbacks.
    pub moves: Vec<Attempt>,
    pub graph: Vec<SavedFile>,
    /// The last two, oldest first.
    pub checkpoints: Vec<Checkpoint>,
    /// The newest checkpoint that has been stored, even if it has turned out to be damaged since.
    pub last_stored: Option<CheckpointId>,
    /// Its checkpoints may have been abandoned since.
    pub reliance: Reliance,
    ancestry: Ancestry,
    pub commit: Option<Commit>,
    /// How many commits have been taken back.
    pub retractions: u32,
    /// The markers' names and the parts' origins of those, since a server may still have been copying such a file.
    pub retracted_files: BTreeSet<String>,
    /// The markers that the present commit has lost.
    pub replaced_markers: Vec<String>,
    pub is_unsettled: bool,
    /// What has been found wrong with the output since its marker may have been tried.
    pub spoilt_by: Option<String>,
    /// Of the output, once it is whole.
    pub published: Option<Fingerprint>,
    /// What the parts of that output hold, if the log has their commit.
    pub content: Option<Content>,
    pub tally: Tally,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Stage {
    /// Queued, or with an attempt that may yet be replaced.
    Active,
    Committed,
    Verified(Fingerprint),
    Retracting(Retraction),
    Published,
    Stopping {
        state: JobState,
        reason: Option<String>,
    },
    Ended,
}

/// Who holds what in one attempt, and where it starts.
#[derive(Debug)]
pub struct Plan {
    pub attempt: Attempt,
    /// The leader that logged it.
    pub author: CoordinatorId,
    /// Indexed by partition.
    pub owners: Arc<[Rank]>,
    /// Oldest first.
    pub graph: Vec<SavedFile>,
    /// The store's files of the checkpoint to resume from, if it has any.
    pub restore: Option<Checkpoint>,
    /// Set if the job has had to fall back to this exchange.
    pub exchange: Option<Exchange>,
    /// The checkpoint to resume from, and the attempt that took it.
    pub resume_from: Option<(CheckpointName, Ancestor)>,
}

impl Plan {
    pub fn first_superstep(&self) -> u64 {
        self.resumed_name().map_or(0, |name| name.superstep)
    }

    pub fn resumed_name(&self) -> Option<CheckpointName> {
        self.resume_from.as_ref().map(|(name, _)| *name)
    }
}

#[derive(Debug)]
pub struct AttemptRecord {
    pub plan: Arc<Plan>,
    pub members: Vec<MemberRecord>,
    /// Why the attempt before this one ended.
    pub reason: Option<String>,
    /// Whether a move began this attempt, even one that has turned into a rollback.
    pub is_move: bool,
    /// How far the one before had come, and the names of its members that are not in this one.
    pub superstep_before: u64,
    pub lost: Vec<String>,
    /// Why this one ended, if the job has paused since.
    pub paused_for: Option<String>,
    pub has_yielded: bool,
    pub waited: Waited,
    /// Whether its parts were committed, and have been taken back.
    pub is_retracted: bool,
    /// The job's age when this attempt began.
    pub began_after: Duration,
    /// By all workers, in all attempts before this one.
    pub input_bytes_before: u64,
    pub phases_before: Phases,
}

impl Ledger {
    /// 0 before the first leader.
    pub fn term(&self) -> Term {
        self.leader.as_ref().map_or(Term(0), |leader| leader.term)
    }

    pub fn open_records(&self) -> impl Iterator<Item = &JobRecord> {
        self.open_jobs.iter().map(|id| &self.jobs[id])
    }

    pub fn find(&self, job: &JobRef) -> Option<&JobRecord> {
        let newest = self.jobs.get(&job.id)?;
        [newest]
            .into_iter()
            .chain(&newest.earlier_runs)
            .find(|it| job.key.is_none_or(|key| key == it.submission))
    }

    /// Takes the entries at the log's next position.
    pub fn extend(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            let job = entry.job().cloned();
            let is_unknown = job.as_ref().is_some_and(|id| !self.jobs.contains_key(id));
            // A forgotten job may have ended after the base.
            if is_unknown && self.base > 0 && !matches!(entry, Entry::Submitted { .. }) {
                continue;
            }
            let changed = match entry {
                Entry::Adopted { .. } | Entry::Restored { .. } => Vec::from_iter(
                    self.jobs.values().filter(|job| job.stage != Stage::Ended).map(|job| job.id.clone()),
                ),
                _ => Vec::from_iter(job),
            };
            self.apply(entry);
            changed.iter().for_each(|id| self.note_position(id));
        }
        self.length += 1;
    }

    fn record_mut(&mut self, id: &JobId) -> &mut JobRecord {
        self.jobs.get_mut(id).expect("a job is submitted before anything else")
    }

    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Leader(leadership) => {
                self.leaders.push((self.length, leadership.clone()));
                let before = self.leader.replace(leadership);
                self.predecessors.extend(before.map(|leader| (leader.coordinator, self.length)));
                self.predecessors.drain(..self.predecessors.len().saturating_sub(PREDECESSORS_KEPT));
            }
            Entry::Submitted {
                id,
                key,
                submission,
                folder,
                spec,
                input,
                unix_seconds,
                cluster_workers,
                ignore_fstab,
                is_retry,
            } => {
                self.most_workers = self.most_workers.max(cluster_workers.unwrap_or(0));
                let mut record = JobRecord::new(id.clone(), key, submission, *spec, self.submissions);
                self.submissions += 1;
                (record.folder, record.is_retry) = (folder, is_retry);
                if let Some(mut earlier) = self.jobs.remove(&id) {
                    assert!(earlier.stage == Stage::Ended, "job {id} was submitted twice");
                    (record.earlier_runs, record.is_retry) =
                        (std::mem::take(&mut earlier.earlier_runs), true);
                    record.earlier_runs.push(earlier);
                }
                (record.submitted_at_position, record.waiting_since) = (self.length, Some(self.length));
                (record.input, record.ignore_fstab) = (input, ignore_fstab);
                record.tally.status.submitted_unix_seconds = unix_seconds;
                self.jobs.insert(id.clone(), record);
                self.open_jobs.push(id);
            }
            Entry::Job { id, events, tally } => {
                let record = self.jobs.get_mut(&id).expect("a job is submitted before anything else");
                record.tally = *tally;
                record.tally.status.job = id.clone();
                record.tally.status.program.clone_from(&record.spec.program.name);
                let author = self.leader.as_ref().map(|leader| leader.coordinator).unwrap_or_default();
                for event in events {
                    if let JobEvent::Started(Start { cluster_workers, .. })
                    | JobEvent::ClusterGrew(cluster_workers) = event
                    {
                        self.most_workers = self.most_workers.max(cluster_workers);
                    }
                    if event == JobEvent::Unsettled {
                        self.unsettled.push((self.length, record.remains()));
                    }
                    record.apply(event, author);
                }
                let is_census = record.spec.checkup.is_some() && record.spec.workers.is_some();
                if is_census || record.members().len() >= self.silent_workers as usize {
                    self.silent_workers = 0;
                }
                if record.start.is_none() || record.paused_for().is_some() {
                    record.waiting_since.get_or_insert(self.length);
                } else if record.waiting_since.take().is_some() {
                    record.running_since = self.length;
                }
                if record.stage == Stage::Ended {
                    (record.ended_at_position, record.is_held) = (Some(self.length), false);
                    self.open_jobs.retain(|open| *open != id);
                    self.limit_details(&id);
                } else if record.has_stopped() && std::mem::take(&mut record.is_held) {
                    self.open_jobs.push(id);
                } else if record.is_held {
                    self.open_jobs.retain(|open| *open != id);
                }
            }
            Entry::Migrated { id, submitted_at_position, ended_at_position, legacy } => {
                if legacy.doubt.is_some() {
                    self.open_jobs.retain(|open| *open != id);
                }
                let record = self.record_mut(&id);
                record.submitted_at_position = submitted_at_position;
                record.ended_at_position = ended_at_position;
                record.last_attempt = record.tally.status.attempt;
                (record.is_held, record.former_workers) = (legacy.doubt.is_some(), legacy.workers);
                record.legacy = Some(legacy);
            }
            Entry::SilentWorkers(count) => self.silent_workers = count,
            Entry::Relocated { id, to } => self.record_mut(&id).relocate(*to),
            Entry::Adopted { .. } => {
                self.jobs.values_mut().for_each(|job| job.is_copied = true);
                for id in std::mem::take(&mut self.open_jobs) {
                    self.record_mut(&id).is_held = true;
                }
            }
            Entry::Restored { dates } => {
                Arc::make_mut(&mut self.dates).merge(dates);
                self.jobs.values_mut().for_each(|job| job.is_restored |= job.stage != Stage::Ended);
            }
            Entry::Resumed { id } => {
                let record = self.record_mut(&id);
                // A job that was held only for its input is still this cluster's alone.
                let was_own = record.doubt.take().is_some() && !record.is_copied;
                (record.is_held, record.is_resumed) = (false, record.is_resumed || !was_own);
                self.open_jobs.push(id);
            }
        }
    }
}

impl JobRecord {
    fn new(id: JobId, key: JobKey, submission: SubmissionKey, spec: JobSpec, number: usize) -> JobRecord {
        let status = JobStatus {
            job: id.clone(),
            program: spec.program.name.clone(),
            reason: Some("just submitted".to_owned()),
            ..JobStatus::default()
        };
        JobRecord {
            folder: id.folder(),
            earlier_runs: Vec::new(),
            is_retry: false,
            id,
            key,
            submission,
            spec,
            input: SubmittedInput::default(),
            ignore_fstab: false,
            number,
            stage: Stage::Active,
            is_held: false,
            doubt: None,
            is_copied: false,
            former_inputs: Vec::new(),
            is_resumed: false,
            is_restored: false,
            legacy: None,
            former_workers: 0,
            positions: Vec::new(),
            submitted_at_position: 0,
            ended_at_position: None,
            details_at_position: None,
            waiting_since: None,
            running_since: 0,
            start: None,
            attempt: None,
            last_attempt: Attempt(0),
            earlier_attempts: Vec::new(),
            most_memory_bytes: 0,
            moves: Vec::new(),
            graph: Vec::new(),
            checkpoints: Vec::new(),
            last_stored: None,
            reliance: Reliance::default(),
            ancestry: Ancestry::default(),
            commit: None,
            retractions: 0,
            retracted_files: BTreeSet::new(),
            replaced_markers: Vec::new(),
            is_unsettled: false,
            spoilt_by: None,
            published: None,
            content: None,
            tally: Tally { status, ..Tally::default() },
        }
    }

    /// Whether the coordinator has yet to decide which files the job reads.
    pub fn awaits_pin(&self) -> bool {
        matches!(self.input, SubmittedInput::Unseen { .. })
            && self.stage == Stage::Active
            && self.spec.checkup.is_none()
    }

    pub fn folder(&self) -> String {
        self.folder.clone()
    }

    /// A retry has a folder of its own, so that no late write of the job before it replaces its history.
    pub fn history_folder(&self) -> String {
        let name = JobRef { id: self.id.clone(), key: self.is_retry.then_some(self.submission) };
        format!("{}/{name}", JobId::HISTORY_FOLDER)
    }

    /// Returns the files that the job's answer is for, if the log knows them.
    pub fn input_files(&self) -> Option<Fingerprint> {
        let pinned = if let SubmittedInput::Pinned(it) = &self.input { Some(it.files) } else { None };
        let by_receipt = self.tally.input_by_receipt.filter(|it| !self.former_inputs.contains(it));
        by_receipt.or(self.start.as_ref().map(|start| start.input)).or(pinned)
    }

    fn relocate(&mut self, to: Relocation) {
        self.spec = to.spec;
        // Earlier releases logged the versions of a restored output, which another job's files may share.
        if self.content.is_none_or(|it| it.checksums.is_none()) {
            self.published = to.published;
        }
        let Some(files) = to.input else { return };
        self.former_inputs.extend(self.input_files());
        self.former_inputs.retain(|former| *former != files);
        if let SubmittedInput::Pinned(pinned) = &mut self.input {
            pinned.files = files;
        }
        self.start.iter_mut().for_each(|start| start.input = files);
        self.tally.input_by_receipt = self.tally.input_by_receipt.and(Some(files));
    }

    /// Whether the job has failed or was cancelled, or is on its way to such an end. A retry may then take its id.
    pub fn has_stopped(&self) -> bool {
        match self.stage {
            Stage::Stopping { .. } => true,
            Stage::Ended => self.tally.status.state != JobState::Done,
            _ => false,
        }
    }

    pub(crate) fn started(&self) -> &Start {
        self.start.as_ref().expect("a job with an attempt has started")
    }

    pub fn next_attempt(&self) -> Attempt {
        Attempt(self.last_attempt.0 + 1)
    }

    /// Returns the number by which users know an attempt. It counts rollbacks, and not moves.
    pub fn shown_attempt(&self, attempt: Attempt) -> Attempt {
        Attempt(attempt.0 - self.moves.partition_point(|&moved| moved <= attempt) as u32)
    }

    /// Returns the superstep at which a move began the present attempt, unless that has turned into a rollback.
    pub fn moved_at(&self) -> Option<u64> {
        let plan = &self.attempt.as_ref()?.plan;
        (self.moves.last() == Some(&plan.attempt)).then(|| plan.first_superstep())
    }

    pub fn newest_checkpoint(&self) -> Option<CheckpointId> {
        self.checkpoints.last().map(|checkpoint| checkpoint.id)
    }

    /// Whether a checkpoint is outside this job's lineage, because a rollback has passed it or it is another job's.
    pub fn has_abandoned(&self, name: CheckpointName) -> bool {
        self.ancestor_of(name).is_none()
    }

    /// Returns the attempt that took a checkpoint, if the checkpoint is this job's and is not abandoned.
    pub fn ancestor_of(&self, name: CheckpointName) -> Option<&Ancestor> {
        self.ancestry.taker_of(name.id()).filter(|it| it.checkpoint(self.key, name.superstep) == name)
    }

    /// Returns `None` for a checkpoint that is abandoned.
    pub fn name_of(&self, id: CheckpointId) -> Option<CheckpointName> {
        Some(self.ancestry.taker_of(id)?.checkpoint(self.key, id.superstep))
    }

    pub fn paused_for(&self) -> Option<&String> {
        self.attempt.as_ref()?.paused_for.as_ref()
    }

    /// Whether the job may yet need an attempt. A committed job does if it loses a part.
    pub fn may_compute(&self) -> bool {
        matches!(self.stage, Stage::Active | Stage::Committed | Stage::Verified(_) | Stage::Retracting(_))
    }

    /// Whether the cluster that this store was copied from may run the job too.
    pub fn is_shared(&self) -> bool {
        self.is_resumed || self.is_restored
    }

    /// Whether the cluster that this store was copied from may go on with the job, although it has stopped here.
    pub fn may_go_on_elsewhere(&self) -> bool {
        self.is_shared() && self.has_stopped()
    }

    /// For a job that is stopping or has been published, and has yet to end.
    pub fn remains(&self) -> Remains {
        Remains {
            key: self.key,
            submission: self.submission,
            output: self.spec.output.clone(),
            ignore_fstab: self.ignore_fstab,
            state: if let Stage::Stopping { state, .. } = self.stage { state } else { JobState::Done },
            // The members of a committed attempt have finished writing.
            may_have_zombies: self.shown_attempt(self.last_attempt).0 > u32::from(self.commit.is_some()),
            may_go_on_elsewhere: self.may_go_on_elsewhere(),
            leaves_parts: self.spoilt_by.is_some(),
            commit: self.commit.clone(),
            replaced_markers: self.replaced_markers.clone(),
            retracted_files: self.retracted_files.clone(),
            legacy_files: self.legacy_files(),
        }
    }

    /// See [`Legacy::unfinished_files`]. There are none once the job has started again.
    pub fn legacy_files(&self) -> Vec<String> {
        self.legacy.as_ref().map(|legacy| legacy.unfinished_files.clone()).unwrap_or_default()
    }

    /// A worker that was started for `only_job` serves no other, although a checkup may borrow it.
    pub fn may_use(&self, only_job: Option<&JobId>) -> bool {
        self.spec.checkup.is_some() || only_job.is_none_or(|id| *id == self.id)
    }

    /// The workers that this job keeps from others, whether or not they are alive.
    pub fn members(&self) -> &[MemberRecord] {
        let keeps_them = |attempt: &&AttemptRecord| self.may_compute() && !attempt.has_yielded;
        self.attempt.as_ref().filter(keeps_them).map_or(&[], |attempt| &attempt.members)
    }

    fn apply(&mut self, event: JobEvent, author: CoordinatorId) {
        match event {
            JobEvent::ClusterGrew(_) => {}
            JobEvent::InputPinned(pinned) => self.input = SubmittedInput::Pinned(pinned),
            JobEvent::Started(start) => {
                self.start = Some(start);
                self.legacy.iter_mut().for_each(|legacy| legacy.unfinished_files.clear());
            }
            JobEvent::Attempt { assignment, reason, resume_from } => {
                self.begin_attempt(assignment, reason, resume_from, author)
            }
            JobEvent::Move { assignment, reason, superstep } => {
                self.count_move();
                let stop = CheckpointId { attempt: self.last_attempt, superstep };
                self.begin_attempt(assignment, Some(reason), Some(stop), author);
            }
            JobEvent::Reshared { assignment, reason } => {
                self.count_move();
                self.begin_attempt(assignment, Some(reason), None, author);
            }
            JobEvent::MoveFailed { .. } => {
                self.moves.pop();
                let attempt = self.attempt_mut();
                attempt.reason =
                    attempt.reason.take().map(|why| format!("a move failed, which was made as {why}"));
            }
            JobEvent::Paused(reason) => self.attempt_mut().paused_for = Some(reason),
            JobEvent::Waited(waited) => self.attempt_mut().waited = waited,
            JobEvent::Yielded => self.attempt_mut().has_yielded = true,
            JobEvent::Requeued => {
                self.former_workers = self.start.as_ref().map_or(0, |start| start.workers);
                (self.start, self.attempt, self.last_stored) = (None, None, None);
                (self.graph, self.checkpoints, self.ancestry) = Default::default();
                let status = JobStatus {
                    state: JobState::Queued,
                    checkpoint_superstep: None,
                    peer_checkpoint_superstep: None,
                    ..std::mem::take(&mut self.tally).status
                };
                self.tally.status = status;
            }
            JobEvent::Held(doubt) => {
                if self.start.is_some() {
                    self.apply(JobEvent::Requeued, author);
                }
                self.input = SubmittedInput::Unseen { ignore_fstab: self.ignore_fstab };
                (self.is_held, self.doubt) = (true, Some(doubt));
            }
            JobEvent::GraphSaved(files) => self.graph.extend(files),
            JobEvent::CheckpointComplete(checkpoint) => {
                self.last_stored = self.last_stored.max(Some(checkpoint.id));
                self.checkpoints.push(checkpoint);
                self.checkpoints.drain(..self.checkpoints.len().saturating_sub(CHECKPOINTS_KEPT));
            }
            JobEvent::CheckpointDamaged(id) => self.checkpoints.retain(|checkpoint| checkpoint.id != id),
            JobEvent::Committed(commit) => {
                self.replaced_markers.extend(self.commit.replace(commit).map(|earlier| earlier.marker));
                self.stage = Stage::Committed;
            }
            JobEvent::Verified(parts) => self.stage = Stage::Verified(parts),
            JobEvent::Retracting(retraction) => self.stage = Stage::Retracting(retraction),
            JobEvent::Retracted => {
                let Stage::Retracting(retraction) = std::mem::replace(&mut self.stage, Stage::Active) else {
                    panic!("a retraction ends only after it has begun")
                };
                let Commit { parts, marker, .. } = self.commit.take().expect("only a commit is retracted");
                let origins = parts.into_iter().filter_map(|part| part.origin);
                self.retracted_files.extend(origins.chain(self.replaced_markers.drain(..)).chain([marker]));
                self.retractions += 1;
                let attempt = self.attempt_mut();
                (attempt.paused_for, attempt.is_retracted) = (Some(retraction.reason), true);
            }
            JobEvent::Published(files) => {
                (self.stage, self.published) = (Stage::Published, Some(files));
                self.content = self.commit.as_ref().map(Content::of_commit);
            }
            JobEvent::Stopping { state, reason } => self.stage = Stage::Stopping { state, reason },
            JobEvent::Recounted => {}
            JobEvent::Safeguarded(reliance) => self.reliance = reliance,
            JobEvent::Spoilt(reason) => self.spoilt_by = Some(reason),
            JobEvent::Unsettled => self.is_unsettled = true,
            JobEvent::Ended => {
                self.stage = Stage::Ended;
                (self.attempt, self.earlier_attempts, self.commit, self.reliance) = Default::default();
                (self.graph, self.checkpoints, self.ancestry, self.retracted_files) = Default::default();
            }
        }
    }

    fn count_move(&mut self) {
        self.moves.push(self.next_attempt());
        self.tally.status.moves += 1;
    }

    fn attempt_mut(&mut self) -> &mut AttemptRecord {
        self.attempt.as_mut().expect("only a job with an attempt has such an event")
    }

    fn begin_attempt(
        &mut self,
        assignment: Assignment,
        reason: Option<String>,
        resume_from: Option<CheckpointId>,
        author: CoordinatorId,
    ) {
        let with_taker = |id| self.name_of(id).zip(self.ancestry.taker_of(id).cloned());
        let plan = Plan {
            attempt: self.next_attempt(),
            author,
            owners: assignment.owners,
            graph: self.graph.clone(),
            restore: self.checkpoints.iter().find(|stored| Some(stored.id) == resume_from).cloned(),
            exchange: self.tally.exchange,
            resume_from: resume_from.and_then(with_taker),
        };
        let (members, owners) = (assignment.members.len() as u32, plan.owners.clone());
        let next = Ancestor { attempt: plan.attempt, author, members, owners, last_superstep: u64::MAX };
        self.ancestry.begin_attempt(next, resume_from);
        self.last_attempt = plan.attempt;
        self.earlier_attempts.extend(self.attempt.as_ref().map(|it| (it.plan.attempt, it.plan.author)));
        let limits = assignment.members.iter().map(|member| member.worker.memory_bytes);
        self.most_memory_bytes = limits.fold(self.most_memory_bytes, u64::max);
        let kept = BTreeSet::from_iter(assignment.members.iter().map(|member| member.worker.incarnation));
        let before = self.attempt.iter().flat_map(|attempt| &attempt.members).map(|member| &member.worker);
        let lost = before.filter(|worker| !kept.contains(&worker.incarnation));
        self.attempt = Some(AttemptRecord {
            superstep_before: self.tally.status.superstep,
            lost: lost.map(|worker| worker.name.clone()).collect(),
            plan: Arc::new(plan),
            members: assignment.members,
            reason,
            is_move: self.moves.last() == Some(&self.last_attempt),
            paused_for: None,
            has_yielded: false,
            waited: Waited::default(),
            is_retracted: false,
            began_after: Duration::from_secs_f64(self.tally.status.seconds.total),
            input_bytes_before: self.tally.status.input_bytes_read,
            phases_before: self.tally.status.phases,
        });
    }
}
