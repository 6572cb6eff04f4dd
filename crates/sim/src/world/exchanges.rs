//! The shortcut by which simulated executors gather their inventories.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_protocol::{Attempt, CoordinatorId, JobKey, Rank};
use lockstep_recovery::inventory::Inventory;

/// The inventories of each exchange, by job, attempt, author and round. Sent in frames, they would take time and memory
/// in the square of a wide cluster's size. So members leave them here, and share them once a round has ended.
#[derive(Default)]
pub struct Exchanges(pub RefCell<BTreeMap<(JobKey, Attempt, CoordinatorId, u32), Exchange>>);

#[derive(Default)]
pub struct Exchange {
    pub given: BTreeMap<Rank, Inventory>,
    pub shared: Option<Arc<[Inventory]>>,
}
