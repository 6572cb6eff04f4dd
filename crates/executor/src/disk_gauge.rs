//! Measures the room on a scratch disk, and judges whose fault it is if a job lacks some.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use lockstep_engine::{Error, Result, SCRATCH_CALLS, SCRATCH_USAGE, Scratch};
use lockstep_protocol::FailureReason;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::member::Assignment;

/// A disk is full once less than this is free.
pub const LEAST_FREE_BYTES: u64 = 1 << 20;

/// If what the job is writing takes less than one part in this many of a full disk, the fault is the disk's and not the job's.
const BLAMELESS_SHARE: u64 = 10;

/// Judges a full disk, of which `share_bytes` fall to this member. A few messages can fill it once the job's own pages have most of it.
fn is_jobs_fault(own_bytes: u64, share_bytes: u64) -> bool {
    own_bytes > share_bytes / BLAMELESS_SHARE || SCRATCH_USAGE.bytes() > share_bytes / 4 * 3
}

/// What a member has on scratch as an attempt begins. It tells the others, so that they do not take that for a stranger's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Occupancy {
    device: Option<u64>,
    bytes: u64,
}

/// Who had what on the disk when the attempt began.
#[derive(Clone, Copy)]
struct Sharing {
    /// The number of members on the disk, with this one.
    members: u64,
    /// What other programs had there.
    foreign_bytes: u64,
}

pub struct DiskGauge {
    folder: PathBuf,
    sharing: Mutex<Sharing>,
}

impl DiskGauge {
    pub fn new(folder: PathBuf) -> DiskGauge {
        DiskGauge { folder, sharing: Mutex::new(Sharing { members: 1, foreign_bytes: 0 }) }
    }

    pub fn announce(&self) -> Occupancy {
        let _call = SCRATCH_CALLS.begin(&self.folder.to_string_lossy().into());
        let device = fs::metadata(&self.folder).ok().map(|it| it.dev());
        Occupancy { device, bytes: SCRATCH_USAGE.bytes_with_kept() }
    }

    /// Takes what each rank has just announced.
    pub fn hear(&self, assignment: &Assignment, all: Vec<Occupancy>) {
        let (machines, own) = (&assignment.plan.machines, assignment.mesh.rank().index());
        let sharers =
            (0..all.len()).filter(|&it| machines[it] == machines[own] && all[it].device == all[own].device);
        let job_bytes: u64 = sharers.clone().map(|it| all[it].bytes).sum();
        let foreign_bytes = self.measure().map_or(0, |(free, size)| size.saturating_sub(free + job_bytes));
        *self.sharing.lock() = Sharing { members: sharers.count() as u64, foreign_bytes };
    }

    /// Returns the free bytes of the disk, and its size.
    pub fn measure(&self) -> Option<(u64, u64)> {
        Scratch::disk_bytes(&self.folder).ok()
    }

    /// Returns how much room the disk has for pages and checkpoints, unless they need `least_bytes` and that is more. All else
    /// that this process has there now can give way. A refusal advises what is `enough`.
    pub fn admit(&self, assignment: &Assignment, least_bytes: u64, enough_bytes: u64) -> Result<u64> {
        let Some((free, all)) = self.measure() else { return Ok(u64::MAX) };
        let room_bytes = free + SCRATCH_USAGE.bytes_with_kept();
        if least_bytes <= room_bytes {
            return Ok(room_bytes);
        }
        // Waiting brings no room if only the job's own files are in the way. A job that has work to lose waits all the same.
        let is_filled_by_job =
            self.sharing.lock().members > 1 && self.is_whole_disk(all) && self.crowding_bytes(all).is_none();
        Err(lack_of_room(
            least_bytes <= all && (!is_filled_by_job || assignment.resumes_midway()),
            format!(
                "the graph needs {}MiB in {}, which has room for {}MiB; make room, or raise --memory by the difference",
                enough_bytes.max(least_bytes).div_ceil(1 << 20),
                self.folder.display(),
                room_bytes >> 20
            ),
        ))
    }

    /// Call this once no more room can be made for `what` the member has `own_bytes` of. It fails if the job has filled the disk.
    pub fn judge(&self, own_bytes: u64, what: &str) -> Result<()> {
        let members = self.sharing.lock().members;
        let is_full_by_job = |&(_, all): &(u64, u64)| is_jobs_fault(own_bytes, all / members);
        let Some((_, all)) = self.measure().filter(is_full_by_job) else { return Ok(()) };
        let mut why = format!(
            "{} MiB of its {what} have filled {}, on a disk of {} MiB",
            own_bytes.div_ceil(1 << 20),
            self.folder.display(),
            all >> 20
        );
        let crowding_bytes = self.crowding_bytes(all);
        if let Some(bytes) = crowding_bytes {
            why += &format!(", of which other files take {} MiB", bytes >> 20);
        }
        Err(lack_of_room(crowding_bytes.is_some(), why))
    }

    /// Whether this size is the disk's own, and not a `--scratch-limit`, which says nothing of other programs' files.
    fn is_whole_disk(&self, size_bytes: u64) -> bool {
        let _call = SCRATCH_CALLS.begin(&self.folder.to_string_lossy().into());
        rustix::fs::statvfs(&self.folder).is_ok_and(|disk| disk.f_blocks * disk.f_frsize <= size_bytes)
    }

    /// Returns what other files take of a disk of this size, if that is enough to matter. Checkpoints count among them,
    /// since those that are still there when room is lacking are other jobs'.
    fn crowding_bytes(&self, disk_bytes: u64) -> Option<u64> {
        let Sharing { members, foreign_bytes } = *self.sharing.lock();
        let kept_bytes = SCRATCH_USAGE.bytes_with_kept().saturating_sub(SCRATCH_USAGE.bytes());
        Some(foreign_bytes + kept_bytes * members)
            .filter(|&bytes| bytes > LEAST_FREE_BYTES.max(disk_bytes / BLAMELESS_SHARE))
    }
}

/// Returns the failure of a job that lacks room, which depends on whether the files of others are in its way.
fn lack_of_room(is_crowded_out: bool, why: String) -> Error {
    Error::FailureReason(match is_crowded_out {
        true => FailureReason::CrowdedOut(why),
        false => FailureReason::Overflow(why),
    })
}
