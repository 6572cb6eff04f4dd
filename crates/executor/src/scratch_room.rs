//! How much of a scratch disk is kept free of spools, and how long to wait for more room.

use std::path::Path;
use std::time::Duration;

use lockstep_engine::Scratch;

pub const POLL_GAP: Duration = Duration::from_millis(50);
/// A spill waits this many polls for the other members on its disk to let go.
pub const SIBLING_POLLS: u32 = 60;

/// Spools leave one part in this many of their disk free, or else so many bytes.
const MARGIN_SHARE: u64 = 4;
const MOST_MARGIN_BYTES: u64 = 1 << 30;

pub(crate) fn margin_bytes(disk_bytes: u64) -> u64 {
    MOST_MARGIN_BYTES.min(disk_bytes / MARGIN_SHARE)
}

/// A disk that does not tell its size has room until a write fails.
pub fn has_room_for_spools(folder: &Path) -> bool {
    !Scratch::disk_bytes(folder).is_ok_and(|(free, all)| free < margin_bytes(all))
}
