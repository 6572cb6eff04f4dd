//! How the log stores a job's status.
//!
//! The public [`JobStatus`] has no say in the stored format. These are serde's remote definitions, so the compiler asks for
//! each new field of the status to be listed here: to be stored, or with `#[serde(skip)]` if it can be worked out again. A
//! public field that is renamed keeps its stored name by `#[serde(rename)]`.

use std::collections::BTreeMap;

use lockstep_protocol::{
    AggregatorValue, Attempt, Audience, Bottleneck, Build, CheckupStatus, Exchange, JobId, JobState,
    JobStatus, MemberStatus, MissingIds, OptionValue, Phases, Reading, Saving, Seconds, SubmissionKey,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
#[serde(remote = "JobStatus")]
pub(super) struct StoredStatus {
    // The submission has these seven.
    #[serde(skip)]
    job: JobId,
    #[serde(skip)]
    key: SubmissionKey,
    #[serde(skip)]
    program: String,
    #[serde(skip)]
    compiled: bool,
    #[serde(skip)]
    input: String,
    #[serde(skip)]
    output: String,
    #[serde(skip)]
    options: BTreeMap<String, Option<OptionValue>>,
    state: JobState,
    reason: Option<String>,
    #[serde(default = "Audience::unknown")]
    reason_audience: Audience,
    submitted_unix_seconds: f64,
    ended_unix_seconds: Option<f64>,
    attempt: Attempt,
    moves: u32,
    superstep: u64,
    last_superstep: Option<u64>,
    #[serde(skip)]
    seconds_left: Option<f64>,
    checkpoint_superstep: Option<u64>,
    peer_checkpoint_superstep: Option<u64>,
    supersteps_redone: u64,
    #[serde(default)]
    supersteps_replayed: u64,
    loaded_fraction: f64,
    input_bytes_read: u64,
    reading: Box<Reading>,
    vertices: u64,
    edges: u64,
    rows: Option<u64>,
    #[serde(default)]
    text_columns: Vec<lockstep_protocol::TextColumn>,
    #[serde(skip)]
    output_digest: Option<String>,
    aggregators: BTreeMap<String, AggregatorValue>,
    #[serde(default)]
    string_aggregators: Vec<String>,
    converged: Option<bool>,
    missing_seeds: MissingIds,
    #[serde(default)]
    subgraph: lockstep_protocol::SubgraphCounts,
    #[serde(default)]
    remarks: Box<lockstep_protocol::Remarks>,
    messages_sent: u64,
    messages_received: u64,
    network_bytes: u64,
    network_bytes_between_machines: u64,
    spilled_bytes: u64,
    bottleneck: Option<Bottleneck>,
    exchange: Option<Exchange>,
    exchange_rows: u32,
    #[serde(with = "StoredSeconds")]
    seconds: Seconds,
    #[serde(with = "StoredPhases")]
    phases: Phases,
    #[serde(with = "StoredSaving")]
    saving: Saving,
    #[serde(serialize_with = "write_members", deserialize_with = "read_members")]
    workers: Vec<MemberStatus>,
    build: Option<Build>,
    checkup: Option<Box<CheckupStatus>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Seconds")]
struct StoredSeconds {
    total: f64,
    load: f64,
    queued: f64,
    compute: f64,
    recovery: f64,
    write: f64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Phases")]
struct StoredPhases {
    link: f64,
    read_saved: f64,
    read: f64,
    survey: f64,
    regions: f64,
    shuffle: f64,
    build: f64,
    plan: f64,
    restore: f64,
    supersteps: f64,
    final_checkpoint: f64,
    stage_parts: f64,
    publish: f64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Saving")]
struct StoredSaving {
    obstacle: Option<String>,
    #[serde(skip)]
    survives: lockstep_protocol::Tolerance,
    graph_bytes: u64,
    checkpoints: u32,
    checkpoint_bytes: u64,
    checkpoint_seconds: f64,
    newest_at_seconds: f64,
    peak_bytes_per_second: u64,
    peak_writers: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "MemberStatus")]
struct StoredMember {
    name: String,
    machine: String,
    vertices: u64,
    edges: u64,
    network_bytes: u64,
    network_bytes_between_machines: u64,
    peak_memory_bytes: u64,
    links: u32,
    supersteps: u64,
    superstep_seconds: f64,
    computing_seconds: f64,
    disk_seconds: f64,
    scratch_bytes: u64,
    peak_scratch_bytes: u64,
}

/// A remote definition does not reach into a list without this.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Member(#[serde(with = "StoredMember")] MemberStatus);

fn write_members<S: Serializer>(members: &[MemberStatus], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(members.iter().cloned().map(Member))
}

fn read_members<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<MemberStatus>, D::Error> {
    Ok(Vec::<Member>::deserialize(deserializer)?.into_iter().map(|member| member.0).collect())
}
