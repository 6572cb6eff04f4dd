//! Compares the process's real size with its limit, in every stage of a job.
//!
//! The budget counts the bytes that are in use. Freed ones stay resident as holes in the heap, which only allocations of
//! the same thread and of no greater size can fill. Frames that wait for a slow peer can leave holes as large as all pages together.
//! So near the limit a thread returns the holes to the system, and if that is not enough, it takes memory from the pages.

use std::thread;
use std::time::Duration;

use lockstep_engine::Result;

use super::budget::{BASE_BYTES, Budget, MIB};
use super::system::{free_eagerly, private_resident_bytes, resident_bytes};
use crate::threads::unstarted;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The limit is near when less than this share of it is free, and less than the threads can fill in two intervals.
const NEAR_SHARE_OF_LIMIT: u64 = 8;
const NEAR_BYTES_A_THREAD: u64 = 192 * MIB;
/// Trimming visits every hole, so it is repeated only when the process has grown by this share of the limit.
const GROWTH_SHARE_OF_LIMIT: u64 = 128;
/// Pages give way when less than this share of the limit is left for the worker and the binary, until twice that is.
const RESERVED_SHARE_OF_LIMIT: u64 = 64;

impl Budget {
    /// Starts the thread, which lasts as long as the process.
    pub fn start_monitor(self) -> Result<()> {
        let monitor = move || {
            let mut least_bytes = 0;
            loop {
                thread::sleep(POLL_INTERVAL);
                least_bytes = if self.is_near_limit() { self.shrink_if_grown_from(least_bytes) } else { 0 };
            }
        };
        thread::Builder::new().name("memory".into()).spawn(monitor).map(drop).map_err(unstarted)
    }

    fn is_near_limit(&self) -> bool {
        // The pool's idle pages count here, since small allocations cannot use them.
        let free_bytes = self.limit_bytes.saturating_sub(BASE_BYTES + resident_bytes());
        free_bytes < (self.limit_bytes / NEAR_SHARE_OF_LIMIT).min(self.threads * NEAR_BYTES_A_THREAD)
    }

    /// Takes and returns the least that the process has held since the heap was last trimmed.
    pub(super) fn shrink_if_grown_from(&self, least_bytes: u64) -> u64 {
        let bytes = private_resident_bytes();
        if bytes < least_bytes + self.limit_bytes / GROWTH_SHARE_OF_LIMIT {
            return bytes.min(least_bytes);
        }
        free_eagerly();
        let (bytes, reserved_bytes) = (private_resident_bytes(), self.limit_bytes / RESERVED_SHARE_OF_LIMIT);
        if let Some(excess_bytes) = (bytes + reserved_bytes).checked_sub(self.limit_bytes)
            && self.pager.give_back(excess_bytes + reserved_bytes)
        {
            tracing::info!("the executor holds {} MiB, so more of its pages go to scratch", bytes / MIB);
        }
        bytes
    }
}
