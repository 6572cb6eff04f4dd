//! How much scratch space each worker can count on, going by what is free on its disk.

use std::hash::BuildHasher;

use lockstep_protocol::{ScratchDisk, WorkerInfo};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// One part in this many is left for the file system's overhead, and for whatever else writes to the disk.
const MARGIN_SHARE: u64 = 32;

/// This has the number of workers on each disk.
#[derive(Default)]
pub(super) struct Disks(FxHashMap<u64, u32>);

impl Disks {
    pub fn count<'a>(&mut self, workers: impl Iterator<Item = (&'a WorkerInfo, ScratchDisk)>) {
        self.0.clear();
        workers.for_each(|(worker, disk)| *self.0.entry(key(worker, disk)).or_default() += 1);
    }

    /// Returns what the `worker` has on its `disk`, and an equal share of what is free there, in a job of so many `members`.
    pub fn room_bytes(&self, worker: &WorkerInfo, disk: ScratchDisk, members: u32) -> u64 {
        let sharers = self.0.get(&key(worker, disk)).map_or(1, |&count| count.min(members).max(1));
        let bytes = disk.own_bytes.saturating_add(disk.free_bytes / u64::from(sharers));
        bytes - bytes / MARGIN_SHARE
    }
}

/// A machine's name may stand for several hosts that fail together, so the address must agree too.
pub(super) fn key(worker: &WorkerInfo, disk: ScratchDisk) -> u64 {
    let host = worker.address.rsplit_once(':').map(|(host, _)| host);
    FxBuildHasher.hash_one((&worker.machine, host, disk.device))
}
