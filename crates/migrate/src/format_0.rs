//! The stored types of `cfb7f4f`, which must never change.
//!
//! That release wrote postcard, which names no fields. These types give them the names that later formats have. What no
//! migration uses is read as tuples.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct LogObject {
    nonce: u64,
    entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Leader { term: u64, coordinator: u64, address: String },
    Submitted { id: String, key: u64, spec: Box<Spec>, unix_seconds: f64 },
    Job { id: String, events: Vec<Event>, tally: Box<Tally> },
}

type CheckpointId = (u32, u64);
type SavedFile = (String, Vec<u32>, u64);
type PreparedGraph = (u32, [bool; 6], u32);
type Seat = (u64, String, String, u32, u64, u32, u64);

#[derive(Serialize, Deserialize)]
enum Event {
    Started { listing: String, prepared: Option<PreparedGraph>, sizes: [u32; 3], cluster_workers: u32 },
    Attempt(Vec<Seat>, Vec<(u32, u32)>, Option<String>),
    Paused(String),
    Yielded,
    GraphSaved(Vec<SavedFile>),
    CheckpointComplete(CheckpointId, Vec<SavedFile>),
    CheckpointDamaged(CheckpointId),
    Committed { parts: Vec<String>, marker: String },
    Published,
    Stopping { state: State, reason: Option<String> },
    Ended,
}

#[derive(Serialize, Deserialize)]
struct Tally {
    status: Status,
    loaded: bool,
    footprint: Option<(u64, u64)>,
    counted_checkpoint: Option<CheckpointId>,
    halted_superstep: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Spec {
    program: Program,
    input: Input,
    output: String,
    output_format: OutputFormat,
    workers: Option<u32>,
    min_workers: Option<u32>,
    checkpoint_every: Option<u64>,
    combine: bool,
    strict: bool,
    exchange: Option<Exchange>,
    vertex_timeout: Option<Duration>,
    checkup: Option<CheckupSpec>,
    prepare: Option<Layout>,
}

#[derive(Serialize, Deserialize)]
struct Program {
    name: String,
    parameters: BTreeMap<String, String>,
    code: Option<Code>,
}

#[derive(Serialize, Deserialize)]
struct Code {
    kind: CodeKind,
    hash: u128,
}

#[derive(Serialize, Deserialize)]
enum CodeKind {
    Executable,
    Library,
}

#[derive(Serialize, Deserialize)]
struct Input {
    edges: String,
    vertices: Option<String>,
    initial: Option<String>,
    undirected: bool,
    columns: Vec<String>,
    header: Option<bool>,
    ids: Ids,
}

#[derive(Serialize, Deserialize)]
enum Ids {
    Number,
    String,
}

#[derive(Serialize, Deserialize)]
enum OutputFormat {
    Parquet,
    Tsv,
    Csv,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Exchange {
    Direct,
    Relayed,
}

#[derive(Serialize, Deserialize)]
struct CheckupSpec {
    exchange_bytes: Vec<u64>,
    rounds: Option<u32>,
    /// That release lacked this field.
    #[serde(skip_deserializing)]
    time_limit: Duration,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    both_ways: bool,
    split_hubs: bool,
    regions: bool,
    /// That release lacked this field.
    #[serde(skip_deserializing)]
    communities: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum State {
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

#[derive(Serialize, Deserialize)]
struct Status {
    job: String,
    program: String,
    state: State,
    reason: Option<String>,
    submitted_unix_seconds: f64,
    ended_unix_seconds: Option<f64>,
    attempt: u32,
    superstep: u64,
    last_superstep: Option<u64>,
    checkpoint_superstep: Option<u64>,
    supersteps_redone: u64,
    loaded_fraction: f64,
    input_bytes_read: u64,
    vertices: u64,
    edges: u64,
    messages_sent: u64,
    messages_received: u64,
    network_bytes: u64,
    spilled_bytes: u64,
    seconds: Seconds,
    phases: Phases,
    saving: Saving,
    workers: Vec<Member>,
    checkup: Option<Checkup>,
}

#[derive(Serialize, Deserialize)]
struct Seconds {
    total: f64,
    load: f64,
    compute: f64,
    recovery: f64,
    write: f64,
}

#[derive(Serialize, Deserialize)]
struct Phases {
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
struct Saving {
    obstacle: Option<String>,
    graph_bytes: u64,
    checkpoints: u32,
    checkpoint_bytes: u64,
    checkpoint_seconds: f64,
    newest_at_seconds: f64,
    peak_bytes_per_second: u64,
    peak_writers: u32,
}

#[derive(Serialize, Deserialize)]
struct Member {
    name: String,
    vertices: u64,
    edges: u64,
    network_bytes: u64,
    peak_memory_bytes: u64,
    links: u32,
    supersteps: u64,
    superstep_seconds: f64,
    computing_seconds: f64,
}

#[derive(Serialize, Deserialize)]
struct Checkup {
    problems: Vec<Problem>,
    measurements: Option<Measurements>,
}

#[derive(Serialize, Deserialize)]
struct Problem {
    workers: Vec<String>,
    text: String,
}

#[derive(Serialize, Deserialize)]
struct Measurements {
    workers: u32,
    exchange: Exchange,
    most_links: u32,
    barrier: Option<Times>,
    exchanges: Vec<ExchangeTimes>,
    store: Option<StoreTimes>,
}

#[derive(Serialize, Deserialize)]
struct ExchangeTimes {
    bytes: u64,
    sent_bytes: u64,
    times: Times,
}

#[derive(Serialize, Deserialize)]
struct StoreTimes {
    small_writes: Option<Times>,
    small_reads: Option<Times>,
    writing: Bandwidth,
    reading: Bandwidth,
}

#[derive(Serialize, Deserialize)]
struct Bandwidth {
    bytes: u64,
    bytes_per_second: u64,
}

#[derive(Serialize, Deserialize)]
struct Times {
    count: u32,
    mean_seconds: f64,
    median_seconds: f64,
    worst_seconds: f64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct History {
    engine: Option<Engine>,
    barrier: Option<Barrier>,
    first_error: Option<JobError>,
    aggregator_names: Vec<String>,
    supersteps: Vec<Span>,
    events: Vec<HistoryEvent>,
    events_dropped: u64,
    workers: Vec<MemberHistory>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Engine {
    Strict,
    Settling,
}

#[derive(Serialize, Deserialize)]
struct Barrier {
    waiting_for: Vec<String>,
    seconds: f64,
}

#[derive(Serialize, Deserialize)]
struct JobError {
    at_seconds: f64,
    superstep: u64,
    message: String,
}

#[derive(Serialize, Deserialize)]
struct Span {
    attempt: u32,
    first: u64,
    count: u64,
    computing_seconds: f64,
    network_seconds: f64,
    waiting_seconds: f64,
    slowest_computing_seconds: f64,
    active_vertices: u64,
    messages: u64,
    network_bytes: u64,
    aggregators: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct HistoryEvent {
    kind: EventKind,
    at_seconds: f64,
    attempt: u32,
    superstep: u64,
    state: Option<State>,
    reason: Option<String>,
    to_superstep: Option<u64>,
    lost: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum EventKind {
    State,
    Checkpoint,
    Rollback,
    Takeover,
}

#[derive(Serialize, Deserialize)]
struct MemberHistory {
    name: String,
    is_lost: bool,
    vertices: u64,
    edges: u64,
    network_bytes: u64,
    computing_seconds: f64,
    network_seconds: f64,
    waiting_seconds: f64,
    memory_bytes: u64,
    peak_memory_bytes: u64,
    memory_limit_bytes: u64,
}
