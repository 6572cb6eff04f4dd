//! From the coordinator to an executor, the process that runs one job on one worker, by way of that worker.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Build, Call, CheckpointName, CoordinatorId, Credentials, JobId, JobKey, JobSpec, PartitionId,
    PreparedGraph, Rank, Sources,
};

/// A message from a worker to its executor. An executor exits when its channel closes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToExecutor {
    /// Always first, and only once. It may come with the file in which the worker keeps a graph between jobs.
    Setup(Arc<JobSetup>, Resources),
    /// Comes before each `Begin`, since the secret may be replaced while a job runs.
    Credentials(Credentials),
    /// Drop any older attempt and run this one, at this rank. Ignored unless it is newer than all before it.
    Begin(Arc<AttemptPlan>, Rank),
    Orders(Orders),
    /// The worker's checkpoints now take so many bytes of its limits.
    KeptBytes {
        on_disk: u64,
        in_memory: u64,
    },
    /// Comes with the socket of a peer that the worker has authenticated.
    Peer(Call),
}

/// From a worker's own executor to the user's binary that it turns into, in the middle of an attempt.
#[derive(Serialize, Deserialize)]
pub struct Reexec {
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
    /// The folder in which parts of the output wait for the commit.
    pub staging: crate::Place,
    pub partitions: u32,
    /// How long a link may be silent before its peer is reported unreachable.
    pub failure_timeout: Duration,
}

impl JobSetup {
    /// Returns what a worker keeps once it has begun this job, if it has kept the graph `before` so far.
    pub fn kept_graph(&self, before: Option<u64>) -> Option<u64> {
        if self.spec.checkup.is_some() { before } else { self.prepared.and(self.spec.graph_to_keep()) }
    }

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
    /// Where the executor reaches its worker without leaving the machine, to put and get segments.
    pub local_address: String,
    pub store_url: String,
    pub threads: u32,
    /// The limit for the worker and its executor together.
    pub memory_bytes: u64,
    pub scratch: PathBuf,
    /// The most that the worker and its executor may have on scratch together.
    pub scratch_bytes: u64,
    pub build: Build,
}

/// What one member needs to know of an attempt. It follows from the log before anyone acts on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptPlan {
    pub attempt: Attempt,
    /// The leader that logged the attempt. A log that has lost its tail uses a number again, but never with this.
    pub author: CoordinatorId,
    /// Sums are taken in an order that follows from their ranks, so a replacement takes the rank and the partitions of
    /// the worker it replaces, and results keep their bits if it is in the same row.
    pub members: u32,
    /// The number of each member's machine, by rank. Machines are numbered from 0 in the order of their first members.
    #[serde(with = "crate::machine_runs")]
    pub machines: Arc<[u32]>,
    /// How many rows the members stand in. With one row they exchange directly, and with more through relays.
    pub rows: u32,
    /// The addresses of the workers that this member has links to.
    pub addresses: BTreeMap<Rank, String>,
    /// Indexed by [`PartitionId`].
    #[serde(with = "crate::runs")]
    pub owners: Arc<[Rank]>,
    /// The files that hold any of this member's partitions, oldest first. A partition that is in none of
    /// these, or is damaged, is built from the input.
    pub graph: Vec<SavedFile>,
    /// The checkpoint that the leader has chosen and logged. `None` starts from superstep 0.
    pub resume_from: Option<ResumeFrom>,
}

impl AttemptPlan {
    pub fn resumed_from(&self) -> Option<CheckpointId> {
        Some(self.resume_from.as_ref()?.checkpoint.id())
    }
}

/// One member's part of the checkpoint that an attempt resumes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResumeFrom {
    pub checkpoint: CheckpointName,
    pub segments: Vec<SegmentToRead>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentToRead {
    /// The rank that wrote the segment, in the checkpoint's own attempt.
    pub rank: Rank,
    /// Those of the segment's partitions that this member now owns, ascending.
    pub partitions: Vec<PartitionId>,
    pub sources: Sources,
}

/// A durable object in the store. Its path has the writer's attempt, that attempt's author and the writer's rank or first
/// partition, so no other writes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedFile {
    pub path: String,
    pub partitions: Vec<PartitionId>,
    pub bytes: u64,
}

impl SavedFile {
    /// Stands for this file in [`Orders`].
    pub fn path_hash(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.path.as_bytes())
    }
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
    /// The newest checkpoint in the log.
    pub complete: Option<CheckpointId>,
    /// The [hash](SavedFile::path_hash) of a graph file that this member reports and the store no longer has. The member saves
    /// those partitions again.
    pub lost_graph_file: Option<u64>,
    /// Whether the store has the whole graph, or the job saves none.
    pub is_graph_saved: bool,
    /// The newest checkpoint that is protected or stored, so that the loss of a machine would not take it.
    pub safe: Option<CheckpointId>,
    /// Checkpoints are to be no further apart than this. It is set while failures come faster than checkpoints.
    pub longest_interval: Option<Duration>,
    /// How long the workers took to protect the last checkpoint, during which it shared the links with the supersteps.
    pub protection_time: Option<Duration>,
    /// The workers are uploading a checkpoint, so the upload of the graph should let them have its permit.
    pub graph_gives_way: bool,
    /// How often the job has rolled back, by which checkpoints become more frequent. Moves do not count.
    pub rollbacks: u32,
    /// Partitions are to move. Taking this back lets members that have stopped compute on.
    pub stop: Option<Stop>,
    /// The job is paused: give this attempt up, keep the partitions, and wait for the next.
    /// It is never taken back.
    pub halt: bool,
    /// The worker has heard no leader for a failure timeout, so the job may show as paused: begin no further superstep.
    pub hold: bool,
    /// Leave to move saved state to or from the store. Held until `wants_permit` is false.
    pub permit: Option<Permit>,
}

/// Members that have stopped compute on if the next attempt has not begun within this time.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// At the first barrier where all members have this order, they take a checkpoint, report
/// [`crate::Stopped`], and wait for the next attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// The members stop only once for each id.
    pub id: u64,
    /// This member will not be in the next attempt, so it copies its partitions to members that will.
    pub is_leaving: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    pub bytes_per_second: Option<u64>,
}
