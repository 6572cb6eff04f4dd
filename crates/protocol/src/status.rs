//! What `status --json` and `--report` show. The field names are a public interface.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    AggregatorValue, Attempt, Audience, Build, CheckupStatus, Exchange, JobId, MissingIds, OptionValue,
    Phases, Reading, SubmissionKey, WorkerBuild, describe_builds,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The leader's build. New jobs go only to workers that have it too.
    pub build: Build,
    pub workers: Vec<WorkerStatus>,
    /// The workers that have lately called but cannot join, because their build has another protocol.
    pub refused_workers: Vec<WorkerBuild>,
    /// How many workers the cluster had under a release whose workers cannot name themselves, until they are accounted for.
    #[serde(default)]
    pub workers_before_migration: u32,
    /// The open jobs, and those that have ended most lately.
    pub jobs: Vec<JobStatus>,
    pub older_jobs: OlderJobs,
    /// The most workers that have had leave to move saved state at once, under this leader.
    pub peak_store_transfers: u32,
    pub coordinator: Usage,
    #[serde(default)]
    pub log: LogHealth,
}

/// What a coordinator has found in its store's log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogHealth {
    /// The files of the log and its snapshot that it has written again since it started.
    pub repaired_files: u64,
    /// How many entries its last deep scrub covered, or 0 before the first has ended.
    pub scrubbed_entries: u64,
    /// How many of those had no sound file, and what is wrong with the first.
    pub lost_entries: u64,
    pub first_loss: Option<String>,
}

/// Counts the ended jobs that have not expired, but are too many to list or have been retried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OlderJobs {
    pub done: u64,
    pub failed: u64,
    pub cancelled: u64,
    /// It covers expired jobs too, and is 0 if none has failed.
    pub last_failure_unix_seconds: f64,
}

impl OlderJobs {
    pub fn add(&mut self, job: &JobStatus, has_expired: bool) {
        let failed_at = job.ended_unix_seconds.filter(|_| job.state == JobState::Failed);
        self.last_failure_unix_seconds = self.last_failure_unix_seconds.max(failed_at.unwrap_or(0.0));
        match job.state {
            _ if has_expired => {}
            JobState::Failed => self.failed += 1,
            JobState::Cancelled => self.cancelled += 1,
            _ => self.done += 1,
        }
    }

    pub fn count(&self, state: JobState) -> u64 {
        match state {
            JobState::Done => self.done,
            JobState::Failed => self.failed,
            JobState::Cancelled => self.cancelled,
            _ => 0,
        }
    }
}

impl ClusterStatus {
    /// Returns the name and build of each worker that gets no new jobs, whether it has joined or was refused.
    pub fn of_other_builds(&self) -> impl Iterator<Item = (&str, Build)> {
        let joined = self.workers.iter().map(|worker| (worker.name.as_str(), worker.build));
        let refused = self.refused_workers.iter().map(|worker| (worker.name.as_str(), worker.build));
        joined.filter(|(_, build)| *build != self.build).chain(refused)
    }

    /// Describes those workers for a user, if there are any.
    pub fn build_warning(&self) -> Option<String> {
        let (build, others) = (self.build, describe_builds(self.of_other_builds())?);
        Some(format!(
            "new jobs run only on workers of the coordinator's build {build}, but {others}; run one build everywhere"
        ))
    }
}

/// Of one process, since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub peak_memory_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub name: String,
    pub address: String,
    pub machine: String,
    pub threads: u32,
    pub memory_bytes: u64,
    pub build: Build,
    /// `None` for a worker that stands by.
    pub job: Option<JobId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    #[default]
    Queued,
    Loading,
    Running,
    Recovering,
    Paused,
    Writing,
    Done,
    Failed,
    Cancelled,
}

impl JobState {
    /// Returns the state's name as it is in JSON.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn has_ended(self) -> bool {
        matches!(self, JobState::Done | JobState::Failed | JobState::Cancelled)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobStatus {
    pub job: JobId,
    /// Tells the job from those that have had its id, or will have it.
    #[serde(default, with = "crate::ids::hexadecimal")]
    pub key: SubmissionKey,
    pub program: String,
    /// Whether the program is machine code. If not, Python interprets it.
    #[serde(default)]
    pub compiled: bool,
    /// The URL of the edges. This and the next two fields have no credentials in them.
    pub input: String,
    /// The URL of the output folder.
    pub output: String,
    /// The program's parameters and the job's options, by name. One that is left to the cluster is `None`.
    pub options: BTreeMap<String, Option<OptionValue>>,
    pub state: JobState,
    /// Why the job is queued, recovering, paused or failed.
    pub reason: Option<String>,
    /// Once something that reads the job's files has complained, its words may go into any later reason.
    pub reason_audience: Audience,
    /// By the clock of the coordinator that took the job in.
    pub submitted_unix_seconds: f64,
    /// By the clock of the coordinator that saw it end.
    pub ended_unix_seconds: Option<f64>,
    /// This is 1 and rises with each rollback. A move does not raise it.
    pub attempt: Attempt,
    /// How often partitions have moved between live workers.
    pub moves: u32,
    pub superstep: u64,
    /// The last superstep, for a program that knows it in advance.
    pub last_superstep: Option<u64>,
    /// An estimate of the time until the last superstep ends, while the job is running and knows which that is.
    #[serde(default)]
    pub seconds_left: Option<f64>,
    /// The superstep of the newest complete checkpoint in the store.
    pub checkpoint_superstep: Option<u64>,
    /// Of the newest checkpoint that the workers keep among themselves, in two places for each partition.
    pub peer_checkpoint_superstep: Option<u64>,
    pub supersteps_redone: u64,
    /// Those of them that only a lost share has computed again.
    #[serde(default)]
    pub supersteps_replayed: u64,
    /// How much of loading is behind, from 0 to 1.
    pub loaded_fraction: f64,
    /// Bytes of input files read, over all attempts.
    pub input_bytes_read: u64,
    /// Which columns the job took for what, once it has started.
    pub reading: Box<Reading>,
    pub vertices: u64,
    pub edges: u64,
    /// How many rows the output has, once it is written, if that need not be one for each vertex.
    pub rows: Option<u64>,
    /// The columns of an output in text, once it is written.
    #[serde(default)]
    pub text_columns: Vec<crate::TextColumn>,
    /// A hash of the names, sizes and versions of the output's files, once it is whole.
    #[serde(default)]
    pub output_digest: Option<String>,
    /// The program's aggregators after the last superstep, by name, once the output is written.
    pub aggregators: BTreeMap<String, AggregatorValue>,
    /// The names of those that hold string ids. In them, `"inf"` is a vertex and no float.
    #[serde(default)]
    pub string_aggregators: Vec<String>,
    /// Whether the program has reached its tolerance, if it has one, once the output is written.
    pub converged: Option<bool>,
    /// The seeds that were passed over because they are no vertices, once the output is written.
    pub missing_seeds: MissingIds,
    /// How many ids of `--within` and `--without` were vertices, once the output is written.
    #[serde(default)]
    pub subgraph: crate::SubgraphCounts,
    #[serde(default)]
    pub remarks: Box<crate::Remarks>,
    pub messages_sent: u64,
    pub messages_received: u64,
    pub network_bytes: u64,
    pub network_bytes_between_machines: u64,
    pub spilled_bytes: u64,
    /// What the supersteps of the latest attempt mostly wait for. It is `None` until one has been timed.
    pub bottleneck: Option<Bottleneck>,
    /// How the workers of the present or last attempt reach each other. It is `None` until the job starts.
    pub exchange: Option<Exchange>,
    /// How many rows those workers stand in: one in a direct exchange.
    pub exchange_rows: u32,
    pub seconds: Seconds,
    pub phases: Phases,
    pub saving: Saving,
    /// The workers that now hold part of the job, or held it at its end.
    pub workers: Vec<MemberStatus>,
    /// The build that all its workers have, from its start to its end. It is `None` until the job starts.
    pub build: Option<Build>,
    /// What a checkup has found, once it has begun.
    pub checkup: Option<Box<CheckupStatus>>,
}

impl JobStatus {
    /// The checkpoint after the last superstep is the start of one that never runs, so it shows as the last.
    pub fn shown_superstep(&self, checkpoint_superstep: u64) -> u64 {
        checkpoint_superstep.min(self.last_superstep.unwrap_or(u64::MAX))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Bottleneck {
    Cores,
    Disk,
    Network,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seconds {
    pub total: f64,
    /// The time from submission to the first superstep.
    pub load: f64,
    /// The part of `load` before the job got its workers.
    pub queued: f64,
    pub compute: f64,
    /// From noticing a failure after loading to computing again, pauses included.
    pub recovery: f64,
    /// The time from the last superstep to `_SUCCESS`.
    pub write: f64,
}

impl Seconds {
    /// Returns the part of `load` in which the job had its workers.
    pub fn loading(&self) -> f64 {
        (self.load - self.queued).max(0.0)
    }

    /// Returns the time that starting over would cost.
    pub fn work(&self) -> f64 {
        self.loading() + self.compute
    }
}

/// What the job has asked of the store, over all attempts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saving {
    /// Why no checkpoint can be saved just now, though the job may be computing on.
    pub obstacle: Option<String>,
    /// The losses that the checkpoint at [`JobStatus::peer_checkpoint_superstep`] survives. They are zero if there is none.
    #[serde(default)]
    pub survives: crate::Tolerance,
    pub graph_bytes: u64,
    /// The complete ones. The next two are their sums.
    pub checkpoints: u32,
    pub checkpoint_bytes: u64,
    /// Each from the first member's request to upload it until the last member's file is durable.
    pub checkpoint_seconds: f64,
    /// The job's age when the newest became complete.
    pub newest_at_seconds: f64,
    /// The rate of the checkpoint that was written fastest.
    pub peak_bytes_per_second: u64,
    /// The most members that have had leave to write the graph or a checkpoint at once.
    pub peak_writers: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: String,
    pub machine: String,
    pub vertices: u64,
    pub edges: u64,
    pub network_bytes: u64,
    pub network_bytes_between_machines: u64,
    /// The peak memory of the worker and its executor together.
    pub peak_memory_bytes: u64,
    pub links: u32,
    /// How many supersteps of this attempt the next two cover.
    pub supersteps: u64,
    /// From start to end, without the snapshots between them.
    pub superstep_seconds: f64,
    /// User-mode CPU time, as a mean over the computing threads: no waiting, and no work of the kernel.
    pub computing_seconds: f64,
    /// The time spent reading and writing the graph's pages on scratch, as such a mean.
    pub disk_seconds: f64,
    /// What its executor has on scratch, now and at most.
    pub scratch_bytes: u64,
    pub peak_scratch_bytes: u64,
}
