//! What `doctor` has found, in the form that `--json` prints.

use lockstep_protocol::{JobId, LogHealth, MachineFault, Measurements, Problem, Times};
use serde::Serialize;

/// What `--json` shows. The field names are a public interface.
#[derive(Default, Serialize)]
pub(super) struct Report {
    pub(super) healthy: bool,
    pub(super) problems: Vec<Problem>,
    /// `None` if the store is of no use.
    pub(super) store: Option<StoreReport>,
    /// What the leader has found in the log. `None` if no leader has answered.
    pub(super) log: Option<LogHealth>,
    /// `None` if no checkup was submitted.
    pub(super) job: Option<JobId>,
    /// `None` unless every link carried data.
    pub(super) cluster: Option<Measurements>,
    /// The machines whose links are slow or lossy. Each is also among the problems.
    pub(super) machines: Vec<MachineFault>,
    /// Of all packets between machines, if there were any.
    pub(super) retransmitted_share: Option<f64>,
    /// The steps of the checkup that were not finished, in their order.
    pub(super) unfinished: Vec<String>,
}

/// Of a store whose create is atomic, as seen from here.
#[derive(Serialize)]
pub(super) struct StoreReport {
    pub(super) small_writes: Option<Times>,
    pub(super) small_reads: Option<Times>,
}
