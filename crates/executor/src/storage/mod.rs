//! What every stage needs that reads or writes the store, the input or the output.

pub mod bad_sectors;
pub mod failure;
pub mod overlap;
pub mod probe;
pub mod watch;

use lockstep_engine::Result;
use lockstep_protocol::Resources;
use lockstep_store::{Store, cluster};

/// Opens the cluster's store, so that a mount which vanishes is an outage.
pub fn open_store(resources: &Resources) -> Result<Store> {
    Ok(cluster::in_use(&Store::open(&resources.store_url).map_err(failure::of_store)?))
}
