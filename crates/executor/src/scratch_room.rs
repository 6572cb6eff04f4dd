//! How much room a scratch disk has for pages, how much of it is kept free of spools, and how long to wait for more.

use std::path::Path;
use std::time::Duration;

use lockstep_engine::{Error, Result, SCRATCH_USAGE, Scratch};
use lockstep_protocol::FailureReason;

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

/// Returns the failure of a job that lacks room, which depends on whether the files of others are in its way.
pub fn lack_of_room(is_crowded_out: bool, why: String) -> Error {
    Error::FailureReason(match is_crowded_out {
        true => FailureReason::CrowdedOut(why),
        false => FailureReason::Overflow(why),
    })
}

/// Returns how much room the disk has for pages and checkpoints, unless they need `least_bytes` and that is more. All else
/// that this process has there now can give way. A refusal advises what is `enough`.
pub fn admit(folder: &Path, least_bytes: u64, enough_bytes: u64) -> Result<u64> {
    let Ok((free, all)) = Scratch::disk_bytes(folder) else { return Ok(u64::MAX) };
    let room_bytes = free + SCRATCH_USAGE.bytes_with_kept();
    if least_bytes <= room_bytes {
        return Ok(room_bytes);
    }
    Err(lack_of_room(
        least_bytes <= all,
        format!(
            "the graph needs {}MiB in {}, which has room for {}MiB; make room, or raise --memory by the difference",
            enough_bytes.max(least_bytes).div_ceil(1 << 20),
            folder.display(),
            room_bytes >> 20
        ),
    ))
}
