//! Between the coordinator and an executor, the process that runs one job on one worker.
//! The worker passes these along in both directions.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Credentials, Findings, JobId, JobKey, JobSpec, PartitionId, PreparedGraph, Rank, Series, Timing,
};

/// From a worker to its executor. An executor exits when its channel closes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToExecutor {
    /// Always first, and only once.
    Setup(Arc<JobSetup>, Resources),
    /// Comes before each `Begin`, since the secret may be replaced while a job runs.
    Credentials(Credentials),
    /// Drop any older attempt and run this one, at this rank. Ignored unless it is newer than all before it.
    Begin(Arc<AttemptPlan>, Rank),
    Orders(Orders),
    /// Comes with the socket of a peer that the worker has authenticated.
    Peer(Call),
}

/// From a worker's own executor to the user's binary that it turns into, in the middle of an attempt.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub job: Arc<JobSetup>,
    pub resources: Resources,
    pub plan: Arc<AttemptPlan>,
    pub rank: Rank,
    pub orders: Orders,
    pub credentials: Credentials,
}

/// What holds for all attempts of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSetup {
    pub id: JobId,
    pub key: JobKey,
    pub spec: JobSpec,
    /// The job's folder in the store. Executors write `graph/*` and `checkpoints/*` there.
    pub folder: String,
    /// The object in the store that lists the input's files and their versions.
    pub listing: String,
    /// If the input is one.
    pub prepared: Option<PreparedGraph>,
    /// The URL of the folder in which parts of the output wait for the commit.
    pub staging_url: String,
    pub partitions: u32,
    /// How long a link may be silent before its peer is reported unreachable.
    pub failure_timeout: Duration,
}

impl JobSetup {
    /// A graph that was prepared as undirected is so for every job.
    pub fn is_undirected(&self) -> bool {
        self.spec.input.undirected || self.prepared.is_some_and(|graph| graph.is_undirected)
    }
}

/// What a worker lends its executor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    /// Its name, for log lines.
    pub worker: String,
    pub store_url: String,
    pub threads: u32,
    /// The limit for the worker and its executor together.
    pub memory_bytes: u64,
    pub scratch: PathBuf,
}

/// What one member needs to know of an attempt. It follows from the log before anyone acts on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptPlan {
    pub attempt: Attempt,
    /// Sums are taken in the order of their ranks, so a replacement takes the rank and the partitions of
    /// the worker it replaces, and results keep their bits.
    pub members: u32,
    /// Of the workers that this member has links to.
    pub addresses: BTreeMap<Rank, String>,
    /// Indexed by [`PartitionId`]. Every member owns at least one.
    #[serde(with = "crate::runs")]
    pub owners: Arc<[Rank]>,
    /// The files that hold any of this member's partitions, oldest first. A partition that is in none of
    /// these, or is damaged, is built from the input.
    pub graph: Vec<SavedFile>,
    /// With only the files that hold any of this member's partitions. `None` starts from superstep 0.
    pub restore: Option<Checkpoint>,
}

/// A durable object in the store. Its path has the writer's attempt and rank, so no other writes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedFile {
    pub path: String,
    pub partitions: Vec<PartitionId>,
    pub bytes: u64,
}

/// Names the state of every partition at the start of one superstep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    pub attempt: Attempt,
    pub superstep: u64,
}

impl CheckpointId {
    /// The folder of this checkpoint's files, inside the job's.
    pub fn folder(self, job_folder: &str) -> String {
        format!("{job_folder}/checkpoints/{}-{}", self.attempt, self.superstep)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub id: CheckpointId,
    pub files: Vec<SavedFile>,
}

/// What the coordinator now wants of one member. Orders for any other attempt are ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    pub attempt: Attempt,
    /// The newest checkpoint in the log. No snapshot is taken until the one before it shows here.
    pub complete: Option<CheckpointId>,
    /// A snapshot is taken at the first barrier where this holds for every member. That is besides
    /// those at the job's own interval and after the last superstep, which need no order. For a job with
    /// its own interval it is set only while failures come faster than checkpoints, or a member is leaving.
    pub checkpoint_due: bool,
    /// The job is paused: give this attempt up, keep partitions and snapshots, and wait for the next.
    /// It is never taken back.
    pub halt: bool,
    /// Leave to move saved state to or from the store. Held until `wants_permit` is false.
    pub permit: Option<Permit>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    pub bytes_per_second: Option<u64>,
}

/// All that an executor knows of its current attempt. It is sent at once when anything changes that
/// the coordinator acts on, and otherwise ten times a second, as the executor's sign of life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// 0 before the first [`ToExecutor::Begin`].
    pub attempt: Attempt,
    pub phase: Phase,
    /// The superstep being computed, which is also how many are behind.
    pub superstep: u64,
    pub last_superstep: Option<u64>,
    /// Of this member's loading, from 0 to 1.
    pub loaded_fraction: f64,
    /// Of the whole job, as agreed at the last barrier.
    pub totals: Totals,
    pub own: Share,
    pub wants_permit: bool,
    /// The partitions that this executor has saved, in this attempt or an earlier one.
    pub graph: Vec<SavedFile>,
    /// The job's partitions are those of its prepared input, so all are durable and none will be saved.
    pub uses_prepared_partitions: bool,
    /// This member's file of the newest snapshot of this attempt, once it is durable.
    pub checkpoint: Option<CheckpointPart>,
    /// The names in the staging folder of this member's durable parts; set with [`Phase::Finished`].
    pub parts: Vec<String>,
    /// Set while work that the job cannot do without is retried: the store is down, a disk is full.
    pub waiting_for: Option<String>,
    /// Set while saving the graph or a snapshot is retried. The member computes on.
    pub cannot_save: Option<String>,
    /// For how long the store has not answered even a small read, while this member had work with storage.
    pub store_silence: Duration,
    /// Set when this member has given the attempt up. It then waits for the next.
    pub trouble: Option<Trouble>,
    /// Of a checkup.
    pub findings: Option<Box<Findings>>,
    /// Set if this member was blocked on its peers at the moment of the report.
    pub wait: Option<Wait>,
    /// Only from the first member.
    pub series: Option<Box<Series>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// The neighbours that have yet to end this leg of the round, or to take what is queued for them.
    pub peers: Vec<Rank>,
    pub lasted: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Connecting, and getting partitions and state from memory, the store or the input.
    #[default]
    Loading,
    Running,
    /// Every vertex has halted and no message is in flight. The final state is being checkpointed, so
    /// that a loss while writing redoes no superstep.
    Halted,
    Writing,
    Finished,
}

/// The counters go back with a rollback, so they describe the one history that gives the answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub vertices: u64,
    pub edges: u64,
    pub messages_sent: u64,
    pub messages_received: u64,
    pub network_bytes: u64,
    pub spilled_bytes: u64,
}

/// One member's part of the job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub vertices: u64,
    pub edges: u64,
    /// Sent in this attempt's supersteps.
    pub network_bytes: u64,
    /// Over this executor's life.
    pub input_bytes_read: u64,
    /// Resident, now and at most. The executor's own; the worker adds its part on the way.
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// Time in this attempt's supersteps that was not spent waiting for peers.
    pub busy: Duration,
    /// What that time was spent on, in units of about one edge, comparable between members.
    pub work: u64,
    /// The part of that time that went to writing to links and reading from them.
    pub on_links: Duration,
    /// The rest of the supersteps' time.
    pub blocked: Duration,
    /// The memory that this member needs for its partitions, once known.
    pub footprint: Option<Footprint>,
    pub links: u32,
    pub timing: Timing,
}

/// A worker that holds `n` of a job's partitions needs `fixed_bytes + n * partition_bytes`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    pub fixed_bytes: u64,
    pub partition_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointPart {
    pub superstep: u64,
    pub file: SavedFile,
    /// The time that copying and encoding took from the computation.
    pub cost: Duration,
}

/// Why a member gave an attempt up, sorted by what the coordinator does next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    /// Another attempt would end the same way: bad input, a program that panics. Fail the job.
    Fatal(String),
    /// The link to this peer broke, or could not be made, or was silent for the failure timeout.
    /// A member that gives up keeps its other links open and alive until the next attempt, so this
    /// is evidence about that one link.
    Unreachable(Rank),
    /// A file of the checkpoint to restore is missing or corrupt. Fall back to an older one.
    CheckpointDamaged(String),
    /// This member's partitions do not fit its memory. Deal them anew, pause, or fail.
    OutOfMemory(Footprint),
    /// This machine cannot do its part: its scratch disk is full, say. Go on without it.
    Unfit(String),
    /// The executor died, or message counts did not reconcile. Roll back, but not for ever.
    Broken(String),
}

/// The first message on any connection to a worker's port.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerHello {
    pub job: JobKey,
    pub attempt: Attempt,
    pub from: Rank,
    pub to: Rank,
    /// If not, the caller wants no link yet. It only says that it is alive, and should be waited for.
    pub is_ready: bool,
}

/// A peer's greeting, with what the peer and the worker agreed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub hello: PeerHello,
    /// Whether the executors have a TLS session of their own to begin.
    pub needs_session: bool,
}
