//! The limits within which a plan is made.

use std::sync::Arc;

use crate::Pager;

/// A wave has up to this many rows for each of the member's senders. Each wave reads all messages once more, which at
/// this size costs little beside writing and reading the bins.
pub(crate) const WAVE_ROWS_A_SENDER: u64 = 4;
/// A wave may always have this many, since small ones cut the blocks' rows into runs that are slow to start.
pub(crate) const SMALL_WAVE_ROWS: u64 = 4 << 20;

/// The memory in which a plan is made. None of it has any effect on a result.
#[derive(Clone)]
pub struct PlanRoom {
    /// This keeps the plan's pages, and the bins and the batches of its supersteps.
    pub pager: Arc<Pager>,
    /// No more threads work at once than this allows.
    pub working_bytes: u64,
    /// A wave has no more rows than this, and so needs no more bins.
    pub wave_rows: u64,
}
