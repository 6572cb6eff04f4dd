//! Gives a full scratch disk to the pages and the messages, which the job cannot do without.
//!
//! Spools, copies and fragments of partitions, and checkpoints only make a recovery cheaper. A member lets go of
//! them when its disk is full. It also watches the disk for that, since the member that needs the room may be another.
//! A spill waits meanwhile, so no attempt ends while there is room to be made.
//!
//! The store or the output may be on that disk too. So spools leave part of it free, and go if that is not enough.

use std::sync::{Arc, OnceLock, Weak};
use std::thread;

use lockstep_engine::{Error, MakeRoom, Result};
use lockstep_protocol::{Progress, StorageFault, Why};

use crate::disk_gauge::{DiskGauge, LEAST_FREE_BYTES};
use crate::fragments::Fragments;
use crate::load::SpoolMap;
use crate::member::Assignment;
use crate::save::Segments;
use crate::scratch_room::{POLL_GAP, SIBLING_POLLS, margin_bytes};
use crate::threads::unstarted;

/// A disk is full once less than one part in this many is free, or less than [`LEAST_FREE_BYTES`].
const FULL_SHARE: u64 = 1000;

/// A write that fails takes its file with it, so the disk need not look full afterwards.
fn waits_for_room(progress: &Progress) -> bool {
    let is_full = |why: &Why| matches!(why.fault, StorageFault::NoSpace | StorageFault::Quota);
    progress.waiting_for.iter().chain(&progress.cannot_save).any(is_full)
}

/// It serves one attempt.
#[derive(Clone)]
pub struct Warden {
    /// The spill outlives the attempt, and leads here.
    assignment: Weak<Assignment>,
    gauge: &'static DiskGauge,
    spools: SpoolMap,
    fragments: Fragments,
    spills_as_a_rule: bool,
    /// Whether the store or the output is a folder, which may be on the scratch disk.
    writes_to_folders: bool,
    /// Set once the attempt no longer reads the checkpoint that it resumes from.
    segments: Arc<OnceLock<Segments>>,
}

impl Warden {
    /// The computing thread must have been given the task to restore. The watch ends with the attempt.
    /// Unless the members spill as a rule, a full disk costs them only their spools and fragments, and the watch ends with those.
    pub fn start(
        assignment: &Arc<Assignment>,
        gauge: &'static DiskGauge,
        (spools, fragments): (SpoolMap, Fragments),
        (spills_as_a_rule, writes_to_folders): (bool, bool),
    ) -> Result<Warden> {
        let warden = Warden {
            assignment: Arc::downgrade(assignment),
            gauge,
            spools,
            fragments,
            spills_as_a_rule,
            writes_to_folders,
            segments: Arc::default(),
        };
        let (watcher, assignment) = (warden.clone(), assignment.clone());
        let watch = move || {
            while !assignment.mesh.interrupt().wait(2 * POLL_GAP)
                && (spills_as_a_rule || !watcher.spools.lock().is_empty() || !watcher.fragments.is_empty())
            {
                let Some((free, all)) = watcher.gauge.measure() else { continue };
                let is_tight = free < margin_bytes(all) / 2;
                if spills_as_a_rule && free < LEAST_FREE_BYTES.max(all / FULL_SHARE) {
                    watcher.shed(&assignment);
                } else if is_tight || assignment.drive(|member, _| waits_for_room(member.progress())) {
                    // Fragments save more than spools do, so they go only if the disk is still tight without those. A full bucket
                    // gains nothing by them, and it is just when they are needed longest.
                    if (is_tight || watcher.writes_to_folders) && watcher.spools.lock().is_empty() {
                        watcher.fragments.clear();
                    }
                    watcher.drop_spools(&assignment);
                }
            }
        };
        thread::Builder::new().name("scratch".into()).spawn(watch).map(|_| warden).map_err(unstarted)
    }

    /// From now on the job's checkpoints give way too.
    pub fn include(&self, segments: Segments) {
        self.segments.get_or_init(|| segments);
    }

    /// Returns whether more room is to come, since checkpoints go only on the leader's orders.
    fn shed(&self, assignment: &Assignment) -> bool {
        self.fragments.clear();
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
        self.gauge.judge(own_bytes, "messages")
    }
}
