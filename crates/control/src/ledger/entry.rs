//! What the log holds: each decision that must outlive the coordinator that made it.
//!
//! These types, and all that they contain, are the stored format. `tests/recorded/` lists its fields, and `tests/encoding.rs`
//! says how to change it. A field that format 3 lacks has a default. Older logs are converted by `lockstep store migrate`.

use std::collections::BTreeSet;
use std::sync::Arc;

pub use lockstep_protocol::Fingerprint;
use lockstep_protocol::{
    Attempt, Build, Checkpoint, CheckpointId, CoordinatorId, Exchange, Footprint, JobId, JobKey, JobSpec,
    JobState, JobStatus, Part, PreparedGraph, Rank, Reading, SavedFile, StoreId, SubmissionKey, Term,
    WorkerInfo,
};
use lockstep_protocol::{Incarnation, PinnedInput, SubmittedInput, Tolerance};

use super::{Dates, Timeline};
use serde::{Deserialize, Serialize};

use super::status::StoredStatus;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// All entries up to the next of this kind are this coordinator's.
    Leader(Leadership),
    /// If the id has been used, that job has failed or was cancelled, and this one takes its place.
    Submitted {
        id: JobId,
        key: JobKey,
        submission: SubmissionKey,
        /// The folder in the store for the job's files.
        folder: String,
        spec: Box<JobSpec>,
        input: SubmittedInput,
        unix_seconds: f64,
        /// The most workers that the cluster has had at once, if that is more than the log has.
        cluster_workers: Option<u32>,
        /// See [`lockstep_protocol::Submitter::ignore_fstab`].
        #[serde(default)]
        ignore_fstab: bool,
        /// Whether the id has been used. A ledger that has forgotten that job could not tell.
        #[serde(default)]
        is_retry: bool,
    },
    Job {
        id: JobId,
        events: Vec<JobEvent>,
        tally: Box<Tally>,
    },
    /// A migration has copied this job from these earlier positions of the log, whose dates still give its age.
    Migrated {
        id: JobId,
        submitted_at_position: u64,
        ended_at_position: Option<u64>,
        #[serde(default)]
        legacy: Box<Legacy>,
    },
    /// The store is a copy that has been taken into use. Its open jobs are held, since the original may be running them.
    Adopted {
        store: StoreId,
        url: String,
    },
    /// A user has released a held job.
    Resumed {
        id: JobId,
    },
    /// The cluster had this many workers before a migration, of a release whose workers cannot name themselves to a later leader.
    SilentWorkers(u32),
    /// The store has been moved or restored, and with it files of this job. Only earlier releases write this.
    Relocated {
        id: JobId,
        to: Box<Relocation>,
    },
    /// The store comes from a backup. Its open jobs go on, although the original may have finished them, or may be running them.
    Restored {
        /// The times that the entries had in the original, which give the jobs their ages.
        dates: Dates,
    },
}

impl Entry {
    /// The job that it is about, if any.
    pub fn job(&self) -> Option<&JobId> {
        match self {
            Entry::Submitted { id, .. }
            | Entry::Job { id, .. }
            | Entry::Migrated { id, .. }
            | Entry::Resumed { id }
            | Entry::Relocated { id, .. } => Some(id),
            Entry::Leader(_) | Entry::Adopted { .. } | Entry::SilentWorkers(_) | Entry::Restored { .. } => {
                None
            }
        }
    }
}

/// What a job brings along from an earlier release.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Legacy {
    /// Why the job is held until a user resumes it.
    pub doubt: Option<String>,
    /// How many workers it had, or would have got.
    pub workers: u32,
    /// The names of the files that an unfinished commit may have put in the output.
    pub unfinished_files: Vec<String>,
    /// Whether the job is done, and the fingerprint of its output covers only the files' names.
    pub knows_only_names: bool,
}

/// Where a job's files lie now, and the fingerprints that the same content has there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relocation {
    pub spec: JobSpec,
    pub input: Option<Fingerprint>,
    pub published: Option<Fingerprint>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leadership {
    pub term: Term,
    pub coordinator: CoordinatorId,
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobEvent {
    /// The coordinator has listed an input that the submitter could not see.
    InputPinned(Box<PinnedInput>),
    /// The output is claimed, the input is listed, and the job has its workers.
    Started(Start),
    /// The next attempt. It fences all before it.
    Attempt {
        #[serde(rename = "roster")]
        assignment: Assignment,
        reason: Option<String>,
        /// The checkpoint to resume from. All later ones are abandoned.
        resume_from: Option<CheckpointId>,
    },
    /// The next attempt, after the members have stopped at the start of this superstep. It fences all before it too.
    Move {
        #[serde(rename = "roster")]
        assignment: Assignment,
        reason: String,
        superstep: u64,
    },
    /// The attempt that a move began has had to resume from this superstep, so it counts as a rollback.
    MoveFailed {
        resumed_superstep: u64,
    },
    /// The attempt is over for this reason, and the job lacks the workers for the next.
    Paused(String),
    /// The job releases its workers to others. It is paused, or it is committed and its output keeps it waiting.
    Yielded,
    /// The cluster has been upgraded, and no other build can read what the job has saved. So it is queued to start again.
    Requeued,
    /// The job cannot prove, for this reason, that its input is what it has listed. It gives up what it has computed, and waits
    /// for its user to cancel it, or to resume it on the files that are there then.
    Held(String),
    GraphSaved(Vec<SavedFile>),
    CheckpointComplete(Checkpoint),
    CheckpointDamaged(CheckpointId),
    /// From here on the job cannot be cancelled, and any leader publishes exactly these files.
    /// It is logged again, with the same parts, if only the marker is lost.
    Committed(Commit),
    /// The output holds exactly those parts, with this fingerprint. Only now may `_SUCCESS` be created.
    Verified(Fingerprint),
    /// One of those files is lost, so any leader takes all of them out of the output again.
    Retracting(Retraction),
    /// The output is empty, and nothing of the commit can reach it any more. The job's next attempt writes it anew.
    Retracted,
    /// `_SUCCESS` has stood over the verified parts, and these are their files. The job is done, whatever becomes of them.
    Published(Fingerprint),
    /// The job will end in this state, once its staging and its claim are gone.
    Stopping {
        state: JobState,
        reason: Option<String>,
    },
    Ended,
    /// Only the tally is new. The members had come further than the entry of their rollback says.
    Recounted,
    /// While the job was queued, the cluster has come to have this many workers, which is more than the log had.
    ClusterGrew(u32),
    /// The workers have checkpoints that the next leader is to keep and to wait for. It is logged as the work grows.
    Safeguarded(Reliance),
    /// The job is about to end although files of it may be left in or beside its output, or may still arrive there. Every
    /// leader goes on removing them until the job expires.
    Unsettled,
    /// The job is about to fail for this reason, after `_SUCCESS` may have been tried. It removes its marker but leaves its
    /// parts, which a reader may be reading.
    Spoilt(String),
    /// The job has waited so long for work that it would otherwise give up. It is logged as the waits grow.
    Waited(Waited),
    /// The next attempt, whose members have other shares. It is a move in the first load, so it starts from nothing.
    Reshared {
        assignment: Assignment,
        reason: String,
    },
}

impl JobEvent {
    pub(crate) fn failure(reason: String) -> JobEvent {
        JobEvent::Stopping { state: JobState::Failed, reason: Some(lockstep_protocol::abridged(reason)) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// The path in the store of the input's listing.
    pub listing: String,
    /// Of the files in that listing, which is itself deleted when the job ends.
    pub input: Fingerprint,
    /// If the input is one.
    pub prepared: Option<PreparedGraph>,
    /// Which columns the listing took for what.
    pub reading: Box<Reading>,
    /// The listing's estimate of the edges, by which each attempt's exchange is chosen.
    pub estimated_edges: u64,
    pub partitions: u32,
    pub workers: u32,
    pub min_workers: u32,
    /// The most workers that the cluster had had at once.
    pub cluster_workers: u32,
    /// The build of the coordinator that listed the input. Every member of every attempt has it, so the listing, the
    /// saved graph, the checkpoints and the messages are all read by the code that wrote them.
    pub build: Build,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// Indexed by rank.
    #[serde(rename = "seats")]
    pub members: Vec<MemberRecord>,
    /// Indexed by partition.
    #[serde(with = "lockstep_protocol::runs")]
    pub owners: Arc<[Rank]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberRecord {
    pub worker: WorkerInfo,
    /// The first of the unbroken run of attempts that this worker has been a member of.
    pub since: Attempt,
    /// The input that it had read in that run before this attempt.
    pub input_bytes_before: u64,
    /// The slowness by which its share has been set, if that is not the usual one.
    #[serde(default)]
    pub slowness: Option<f64>,
}

impl Assignment {
    /// Returns how many partitions each rank owns.
    pub(crate) fn partition_counts(&self) -> Vec<u32> {
        partition_counts(self.members.len(), &self.owners)
    }
}

pub(crate) fn partition_counts(members: usize, owners: &[Rank]) -> Vec<u32> {
    let mut counts = vec![0; members];
    owners.iter().for_each(|owner| counts[owner.index()] += 1);
    counts
}

impl MemberRecord {
    pub(crate) fn new(worker: &WorkerInfo, since: Attempt) -> MemberRecord {
        MemberRecord { worker: worker.clone(), since, input_bytes_before: 0, slowness: None }
    }

    /// Returns the time that it is taken to need for a partition, where the median member needs 1.
    pub(crate) fn slowness(&self) -> f64 {
        self.slowness.unwrap_or(1.0)
    }
}

/// The checkpoints on the workers that a job has counted on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reliance {
    /// The newest that has been whole.
    pub local: Option<CheckpointId>,
    /// Oldest first. Each survives more than the next.
    pub safeguards: Vec<Safeguard>,
}

/// For how long a job has held on to its checkpoint without being able to resume from it, by what it lacked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waited {
    pub holders_ms: u64,
    pub build_ms: u64,
    pub stored_file_ms: u64,
    /// For how long the storage has refused the attempt's output since its commit.
    #[serde(default)]
    pub refusal_ms: u64,
}

/// A checkpoint that has been protected, and the workers that then had its files. It may have lost some since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Safeguard {
    pub checkpoint: CheckpointId,
    pub tolerance: Tolerance,
    pub holders: Vec<Holder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub incarnation: Incarnation,
    pub name: String,
    pub address: String,
    pub is_ephemeral: bool,
}

impl From<&WorkerInfo> for Holder {
    fn from(worker: &WorkerInfo) -> Holder {
        Holder {
            incarnation: worker.incarnation,
            name: worker.name.clone(),
            address: worker.address.clone(),
            is_ephemeral: worker.is_ephemeral,
        }
    }
}

/// Paths in the job's staging folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub parts: Vec<Part>,
    /// The empty file that becomes `_SUCCESS`.
    pub marker: String,
    /// Its version, by which a link to it is known on a disk that keeps no labels.
    #[serde(default)]
    pub marker_version: Option<String>,
}

impl Commit {
    /// Whether its storage tells the parts from equal ones that another job has written.
    pub fn has_origins(&self) -> bool {
        self.parts.iter().any(|part| part.origin.is_some())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retraction {
    pub reason: String,
    /// The folder in the staging without which nothing can be removed from the output.
    pub eraser: String,
    /// A hash of the name, the version and the origin of each file in the output that has been found to be the commit's.
    pub files: Vec<u64>,
}

/// What a leader has measured of a job. It rides along with each decision, for the next leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// Its attempt is 0 before the first, and it lists workers only once the job is done with them. It leaves
    /// out what the job's spec says.
    #[serde(with = "StoredStatus")]
    pub status: JobStatus,
    /// Whether the job has reached its first superstep.
    pub loaded: bool,
    /// The largest that any member has reported, less what its threads beyond the first take.
    pub footprint: Option<Footprint>,
    /// A footprint that fitted the members when they last computed, and the exchange that they then had.
    pub fitted: Option<(Footprint, Exchange)>,
    /// The exchange that attempts keep to, because another has needed too much memory.
    pub exchange: Option<Exchange>,
    /// The newest that the status counts.
    pub counted_checkpoint: Option<CheckpointId>,
    /// What a committed job shows until its end, if it was halted there before all turned out to have finished.
    pub halted_superstep: Option<u64>,
    /// Whether the workers have ever had all of a checkpoint.
    pub has_local_checkpoints: bool,
    #[serde(default)]
    pub timeline: Timeline,
    /// The input that the job has read, if it is done by its receipt. The log may have lost that start, or have another.
    pub input_by_receipt: Option<Fingerprint>,
    #[serde(default)]
    pub slowness: SlownessBudget,
    /// The latest attempt that has ended to make room for another job, which is no error.
    #[serde(default)]
    pub preempted: Option<Attempt>,
    /// So many supersteps counted as redone when the members last computed. A replay may yet account for any others.
    #[serde(default)]
    pub redone_when_running: u64,
}

/// What a job has spent on members that seemed slow.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlownessBudget {
    /// The names of those that it has left out, and that have not been members since.
    pub left_out: BTreeSet<String>,
    /// How many moves for speed it has lately made. Each doubles the evidence that the next one needs.
    pub doublings: u32,
}

impl SlownessBudget {
    /// Whether any more may be left out. If over a quarter seem slow, the cause more likely lies in the graph or the network.
    pub(crate) fn has_room(&self, start: &Start) -> bool {
        self.left_out.len() < start.workers.div_ceil(4) as usize
    }
}
