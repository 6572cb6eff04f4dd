//! A beacon for the workers and clients of the first release, which can read no later one.
//!
//! Without it they would wait in silence after an upgrade. With it they call and are refused, so both ends can say why.

use lockstep_control::log;
use lockstep_control::sealed::{self, Unreadable};
use lockstep_protocol::VERSION;
use lockstep_store::{Result, Store};

/// The protocol of the first release. Its workers give no name when they call.
pub const FIRST_PROTOCOL: u32 = 1_049_641_076;

/// Returns the beacon of a coordinator at this address, if the first release has used the store.
pub fn first_releases_beacon(store: &Store, address: &str) -> Result<Option<Vec<u8>>> {
    if !matches!(sealed::open(0, &store.get(&log::path(0))?), Err(Unreadable::Unversioned)) {
        return Ok(None);
    }
    let (coordinator, term, beat, workers, url, has_left) = (0u64, Some(u64::MAX), 0u64, 0u32, "", false);
    Ok(postcard::to_stdvec(&(coordinator, address, term, beat, workers, VERSION, url, has_left)).ok())
}
