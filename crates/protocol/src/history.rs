//! What the job page shows beyond a job's status. The field names are a public interface.
//!
//! A history's size grows with the job's workers, but not with its supersteps or its age.

use serde::{Deserialize, Serialize};

use crate::{Attempt, Audience, JobState, Span};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobHistory {
    /// `None` before the first superstep.
    pub engine: Option<Engine>,
    /// `None` unless the latest reports show one worker waiting for another. They are a tenth of a second old,
    /// or up to a second among a thousand workers, so short waits are only sampled.
    pub barrier: Option<BarrierStatus>,
    /// The first thing that made the job roll back, pause or fail, other than a preemption.
    pub first_error: Option<JobError>,
    /// Who may read that, and the events' reasons.
    #[serde(default = "Audience::unknown")]
    pub reason_audience: Audience,
    /// PageRank's aggregators are totals of ranks. Those of other programs may be ids or values.
    #[serde(default = "Audience::unknown")]
    pub aggregator_audience: Audience,
    /// What [`Span::aggregators`] are called.
    pub aggregator_names: Vec<String>,
    /// In the order in which they ran, so after a rollback the same supersteps come again.
    pub supersteps: Vec<Span>,
    /// Oldest first.
    pub events: Vec<HistoryEvent>,
    /// How many events were left out to keep the list short. Checkpoints go first.
    pub events_dropped: u64,
    /// The members of the latest attempt, by rank.
    pub workers: Vec<MemberHistory>,
    /// The machines of that attempt, in the order of their first members. There are none unless it has several.
    #[serde(default)]
    pub machines: Vec<MachineHistory>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Engine {
    Strict,
    Settling,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BarrierStatus {
    /// The workers at the far end of the waiting: not those, such as relays, that only wait for them in turn.
    pub waiting_for: Vec<String>,
    /// The longest that any worker has waited for one of them.
    pub seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobError {
    /// The time counts from the job's submission.
    pub at_seconds: f64,
    pub superstep: u64,
    pub message: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryEvent {
    pub kind: EventKind,
    /// The time counts from the job's submission.
    pub at_seconds: f64,
    /// For a rollback, the one that it begins.
    pub attempt: Attempt,
    /// Where the job stood. For a checkpoint, the superstep whose start it holds.
    pub superstep: u64,
    /// The job's new state, for [`EventKind::State`].
    pub state: Option<JobState>,
    pub reason: Option<String>,
    /// Where a rollback went.
    pub to_superstep: Option<u64>,
    /// The workers that a rollback or a move went on without.
    pub lost: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EventKind {
    #[default]
    State,
    /// One became complete.
    Checkpoint,
    Rollback,
    /// Another coordinator began to lead.
    Takeover,
    /// Partitions moved between live workers, and no superstep was done again.
    Move,
}

/// Counts and times are of the supersteps of one attempt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberHistory {
    pub name: String,
    pub is_lost: bool,
    pub vertices: u64,
    pub edges: u64,
    pub network_bytes: u64,
    /// On the clock: all that is neither of the next two.
    pub computing_seconds: f64,
    /// Writing to its links and reading from them.
    pub network_seconds: f64,
    /// With nothing to do until a peer sent or took something.
    pub waiting_seconds: f64,
    /// Resident, of the worker and its executor together, when it last reported.
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    pub memory_limit_bytes: u64,
}

/// How much one machine has held the others up in the supersteps of one attempt, whether by its cores, its disk or its link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineHistory {
    pub name: String,
    pub workers: u32,
    /// For how long the median other machine has waited for it.
    pub awaited_seconds: f64,
    /// What each of its workers has done on average, in units of about one edge.
    pub work: u64,
    /// The nanoseconds for which it was awaited, for each unit of that work.
    pub slowness: f64,
}
