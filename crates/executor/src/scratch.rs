//! Gives a full scratch disk to the pages and the messages, which the job cannot do without.
//!
//! Spools, copies of partitions and checkpoints only make a recovery cheaper. A member lets go of
//! them when its disk is full. It also watches the disk for that, since the member that needs the room may be another.
//! A spill waits meanwhile, so no attempt ends while there is room to be made.
//!
//! The store or the output may be on that disk too. So spools leave part of it free, and go if that is not enough.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::thread;

use lockstep_engine::{Error, MakeRoom, Result, SCRATCH_USAGE, Scratch};
use lockstep_protocol::{Progress, StorageFault, Why};
use parking_lot::Mutex;

use crate::load::SpoolMap;
use crate::member::Assignment;
use crate::save::Segments;
use crate::scratch_room::{POLL_GAP, SIBLING_POLLS, lack_of_room, margin_bytes};
use crate::threads::unstarted;

/// A disk is full once less than this is free, or less than one part in a thousand.
const LEAST_FREE_BYTES: u64 = 1 << 20;
const FULL_SHARE: u64 = 1000;

/// If the job's messages take less than one part in this many of a full disk, the fault is the disk's and not the job's.
const BLAMELESS_SHARE: u64 = 10;

/// Judges a full disk, of which `share_bytes` fall to this member. A few messages can fill it once the job's own pages have most of it.
fn is_jobs_fault(own_bytes: u64, share_bytes: u64) -> bool {
    own_bytes > share_bytes / BLAMELESS_SHARE || SCRATCH_USAGE.bytes() > share_bytes / 4 * 3
}

/// Returns the number of members on this one's machine, which usually share a disk.
fn siblings(assignment: &Assignment) -> u64 {
    let machines = &assignment.plan.machines;
    machines.iter().filter(|&&it| it == machines[assignment.mesh.rank().index()]).count() as u64
}

/// A write that fails takes its file with it, so the disk need not look full afterwards.
fn waits_for_room(progress: &Progress) -> bool {
    let is_full = |why: &Why| matches!(why.fault, StorageFault::NoSpace | StorageFault::Quota);
    progress.waiting_for.iter().chain(&progress.cannot_save).any(is_full)
}

/// The least that the disk has held in an attempt, and the part of that which was probably the job's.
///
/// A member takes its siblings to have as much there as it has. Their messages can be very uneven, so that is nearest the
/// truth when the disk is emptiest.
#[derive(Default)]
struct LowWater(Option<(u64, u64)>);

impl LowWater {
    fn note(&mut self, used_bytes: u64, job_bytes: u64) {
        self.0 = self.0.into_iter().chain([(used_bytes, job_bytes)]).min();
    }

    /// Returns what other programs have on the disk.
    fn foreign_bytes(&self) -> u64 {
        self.0.map_or(0, |(used_bytes, job_bytes)| used_bytes.saturating_sub(job_bytes))
    }
}

/// It serves one attempt.
#[derive(Clone)]
pub struct Warden {
    /// The spill outlives the attempt, and leads here.
    assignment: Weak<Assignment>,
    folder: PathBuf,
    spools: SpoolMap,
    spills_as_a_rule: bool,
    low_water: Arc<Mutex<LowWater>>,
    /// Set once the attempt no longer reads the checkpoint that it resumes from.
    segments: Arc<OnceLock<Segments>>,
}

impl Warden {
    /// The computing thread must have been given the task to restore. The watch ends with the attempt.
    /// Unless the members spill as a rule, a full disk costs them only their spools, and the watch ends with those.
    pub fn start(
        assignment: &Arc<Assignment>,
        folder: PathBuf,
        spools: SpoolMap,
        spills_as_a_rule: bool,
    ) -> Result<Warden> {
        let warden = Warden {
            low_water: Arc::default(),
            assignment: Arc::downgrade(assignment),
            folder,
            spools,
            spills_as_a_rule,
            segments: Arc::default(),
        };
        warden.measure(assignment);
        let (watcher, assignment) = (warden.clone(), assignment.clone());
        let watch = move || {
            while !assignment.mesh.interrupt().wait(2 * POLL_GAP)
                && (spills_as_a_rule || !watcher.spools.lock().is_empty())
            {
                let Some((free, all)) = watcher.measure(&assignment) else { continue };
                if spills_as_a_rule && free < LEAST_FREE_BYTES.max(all / FULL_SHARE) {
                    watcher.shed(&assignment);
                } else if free < margin_bytes(all) / 2
                    || assignment.drive(|member, _| waits_for_room(member.progress()))
                {
                    watcher.drop_spools(&assignment);
                }
            }
        };
        thread::Builder::new().name("scratch".into()).spawn(watch).map(|_| warden).map_err(unstarted)
    }

    /// Returns the free bytes of the disk, and its size.
    fn measure(&self, assignment: &Assignment) -> Option<(u64, u64)> {
        let own_bytes = SCRATCH_USAGE.bytes_with_kept();
        let (free, all) = Scratch::disk_bytes(&self.folder).ok()?;
        let own_bytes = own_bytes.min(SCRATCH_USAGE.bytes_with_kept());
        self.low_water.lock().note(all.saturating_sub(free), own_bytes * siblings(assignment));
        Some((free, all))
    }

    /// From now on the job's checkpoints give way too.
    pub fn include(&self, segments: Segments) {
        self.segments.get_or_init(|| segments);
    }

    /// Returns whether more room is to come, since checkpoints go only on the leader's orders.
    fn shed(&self, assignment: &Assignment) -> bool {
        // No task reads the spools while the state machine lets its member shed.
        let _spools = assignment.drive(|member, attempt| {
            member
                .shed_scratch(attempt, |copy| copy.uses_scratch())
                .then(|| std::mem::take(&mut *self.spools.lock()))
        });
        self.segments.get().is_some_and(|segments| segments.ask_for_room(assignment))
    }

    /// They are taken while the state machine stands still, and freed afterwards.
    fn drop_spools(&self, assignment: &Assignment) {
        let _spools = assignment.drive(|member, attempt| {
            member.is_past_spools(attempt).then(|| std::mem::take(&mut *self.spools.lock()))
        });
    }
}

impl MakeRoom for Warden {
    fn make_room(&self, own_bytes: u64, write: &mut dyn FnMut() -> bool) -> Result<()> {
        let assignment = self.assignment.upgrade().ok_or(Error::Interrupted)?;
        let mut polls = 0;
        while polls <= SIBLING_POLLS {
            polls += u32::from(!self.shed(&assignment));
            if write() {
                return Ok(());
            } else if assignment.mesh.interrupt().wait(POLL_GAP) {
                return Err(Error::Interrupted);
            }
        }
        // A job that seldom spills has little reason to fill a disk, so it waits for room instead of failing.
        if !self.spills_as_a_rule {
            return Ok(());
        }
        match Scratch::disk_bytes(&self.folder) {
            Ok((_, all)) if is_jobs_fault(own_bytes, all / siblings(&assignment)) => {
                let mut why = format!(
                    "{} MiB of its messages have filled {}, on a disk of {} MiB",
                    own_bytes.div_ceil(1 << 20),
                    self.folder.display(),
                    all >> 20
                );
                // The checkpoints that are left by now are other jobs'.
                let kept_bytes = SCRATCH_USAGE.bytes_with_kept().saturating_sub(SCRATCH_USAGE.bytes());
                let foreign_bytes =
                    self.low_water.lock().foreign_bytes() + kept_bytes * siblings(&assignment);
                let is_crowded_out = foreign_bytes > LEAST_FREE_BYTES.max(all / BLAMELESS_SHARE);
                if is_crowded_out {
                    why += &format!(", of which other files take {} MiB", foreign_bytes >> 20);
                }
                Err(lack_of_room(is_crowded_out, why))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_are_left_from_the_last_attempt_neither_hide_other_files_nor_count_as_such() {
        for (foreign_bytes, job_bytes_at_first) in [(126, 4 * 120), (0, 4)] {
            let mut low_water = LowWater::default();
            low_water.note(foreign_bytes + 123, job_bytes_at_first);
            low_water.note(foreign_bytes + 4, 4);
            low_water.note(252, 4 * 120);
            assert_eq!(low_water.foreign_bytes(), foreign_bytes);
        }
    }
}
