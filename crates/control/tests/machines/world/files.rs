//! The workers' disks. Fragments arrive at once, and an upload ends only when the test lets the store take it.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_checkpoint::keeper::{Action, Event, TransferId};
use lockstep_control::worker;
use lockstep_protocol::{
    CheckpointName, FileName, Fragment, Protect, Reached, SegmentName, Sources, TransferFailure, Upload,
};

use super::{MOMENT, World};

pub const SEGMENT_BYTES: u64 = 5;

#[derive(Default)]
pub struct Files {
    /// By worker.
    pub disks: BTreeMap<usize, BTreeSet<FileName>>,
    /// By worker, what it has noted beside its files.
    notes: BTreeMap<usize, Reached>,
    /// By worker, the upload that is running.
    pub uploads: BTreeMap<usize, (TransferId, Upload)>,
    /// The store takes the segments of this checkpoint, and of the same job's earlier ones.
    pub storable: Vec<CheckpointName>,
    pub takes_all: bool,
    /// The store refuses the uploads of these workers.
    pub refused: BTreeSet<usize>,
    /// The uploads of these workers succeed, but go elsewhere.
    pub astray: BTreeSet<usize>,
    /// These workers can neither send files to the others nor get any.
    pub isolated: BTreeSet<usize>,
    /// Segments are this much larger than [`SEGMENT_BYTES`].
    pub more_bytes: u64,
}

impl Files {
    fn segment_bytes(&self) -> u64 {
        SEGMENT_BYTES + self.more_bytes
    }
}

impl World {
    /// The member writes its segment of this superstep.
    pub fn write_segment(&mut self, worker: usize, superstep: u64) -> CheckpointName {
        let executor = self.executor(worker);
        let (job, plan) = (executor.setup.as_ref().unwrap().key, executor.plan.as_ref().unwrap());
        let name = CheckpointName { job, attempt: plan.attempt, author: plan.author, superstep };
        let segment = name.segment(executor.rank);
        self.keep(worker, segment.into());
        name
    }

    /// Starts another process for a worker that has been killed, with its name, its machine and its disk.
    pub fn restart_worker(&mut self, old: usize) -> usize {
        let (new, disk) = (self.workers.len(), self.files.disks.remove(&old).unwrap_or_default());
        self.files.disks.insert(new, disk);
        let note = self.files.notes.remove(&old);
        self.files.notes.extend(note.map(|note| (new, note)));
        self.add_worker_with(|it| (it.name, it.machine) = (format!("w{old}"), format!("machine-{old}")))
    }

    /// The workers find all of their files gone, so that only the store has any checkpoint.
    pub fn wipe_disks(&mut self) {
        for (worker, disk) in std::mem::take(&mut self.files.disks) {
            disk.into_iter().for_each(|name| self.tell(worker, Event::Lost(name)));
        }
        self.run(MOMENT);
    }

    /// The worker's executor needs the disk for its messages, and asks once.
    pub fn ask_for_room(&mut self, worker: usize) {
        let names = self.files.disks[&worker].iter().map(|name| name.segment.checkpoint);
        self.tell(worker, Event::InTheWay(names.collect()));
        self.run(MOMENT);
    }

    /// Returns the supersteps of the checkpoints of which the worker has any file.
    pub fn kept_supersteps(&self, worker: usize) -> Vec<u64> {
        let files = self.files.disks.get(&worker).into_iter().flatten();
        Vec::from_iter(BTreeSet::from_iter(files.map(|name| name.segment.checkpoint.superstep)))
    }

    pub(super) fn scan_disk(&mut self, worker: usize) {
        for name in self.files.disks.get(&worker).cloned().unwrap_or_default() {
            self.tell(worker, Event::Kept(name, self.files.segment_bytes()));
        }
        if let Some(&reached) = self.files.notes.get(&worker) {
            self.tell(worker, Event::ReachedBefore(reached));
        }
        self.tell(worker, Event::Scanned);
    }

    pub(super) fn act_on_files(&mut self, worker: usize, action: Action) {
        match action {
            Action::Delete(name) => drop(self.files.disks.entry(worker).or_default().remove(&name)),
            Action::Note(reached) => drop(self.files.notes.insert(worker, reached)),
            Action::Protect(id, order) => {
                let outcome = self.protect(worker, order);
                self.tell(worker, Event::Ended(id, outcome));
            }
            Action::Upload(id, order) => {
                self.files.uploads.insert(worker, (id, order));
                self.end_uploads();
            }
            Action::Cancel(id) => {
                self.files.uploads.retain(|it, (running, _)| (*it, *running) != (worker, id))
            }
        }
    }

    pub(super) fn end_uploads(&mut self) {
        for (worker, (id, order)) in self.files.uploads.clone() {
            let name = order.segment.checkpoint;
            let outcome = if !self.is_up(worker) {
                continue;
            } else if self.files.refused.contains(&worker) {
                Err(TransferFailure::Store("the store is full".into()))
            } else if self.files.takes_all
                || self.files.storable.iter().any(|it| it.job == name.job && *it >= name)
            {
                self.obtain(worker, order.segment, &order.sources)
            } else {
                continue;
            };
            if outcome.is_ok() && !self.files.astray.contains(&worker) {
                self.storage.objects.insert(format!("/store/{}", order.path), "saved".into());
            }
            self.files.uploads.remove(&worker);
            self.tell(worker, Event::Ended(id, outcome));
        }
    }

    fn protect(&mut self, sender: usize, order: Protect) -> Result<u64, TransferFailure> {
        self.obtain(sender, order.segment, &order.sources)?;
        let mut undelivered = Vec::new();
        for (index, address) in order.targets {
            let name =
                FileName { segment: order.segment, fragment: Some(Fragment { code: order.code, index }) };
            match self.peer_at(sender, &address) {
                Some(target) => self.keep(target, name),
                None => undelivered.push(address),
            }
        }
        if undelivered.is_empty() {
            Ok(self.files.segment_bytes())
        } else {
            Err(TransferFailure::Undelivered(undelivered))
        }
    }

    fn obtain(
        &mut self,
        worker: usize,
        segment: SegmentName,
        sources: &Sources,
    ) -> Result<u64, TransferFailure> {
        let has = |peer: usize, fragment| {
            self.files.disks.get(&peer).is_some_and(|disk| disk.contains(&FileName { segment, fragment }))
        };
        let gives = |address, fragment| self.peer_at(worker, address).is_some_and(|peer| has(peer, fragment));
        let fragments = sources.fragments.iter().filter(|(it, address)| gives(address, Some(*it)));
        let fragments = BTreeSet::from_iter(fragments.map(|(fragment, _)| *fragment));
        let is_decodable = |one: &Fragment| {
            fragments.iter().filter(|it| it.code == one.code).count() >= one.code.data.into()
        };
        if !has(worker, None) {
            if !sources.holders.iter().any(|it| gives(it, None)) && !fragments.iter().any(is_decodable) {
                return Err(TransferFailure::Unavailable("no source has it".into()));
            }
            self.keep(worker, segment.into());
        }
        Ok(self.files.segment_bytes())
    }

    fn peer_at(&self, caller: usize, address: &str) -> Option<usize> {
        let peer = address.strip_prefix("worker ")?.parse().ok()?;
        let is_cut = peer != caller && [peer, caller].iter().any(|it| self.files.isolated.contains(it));
        (self.is_up(peer) && !is_cut).then_some(peer)
    }

    fn is_up(&self, worker: usize) -> bool {
        !self.workers[worker].is_dead && !self.workers[worker].is_frozen
    }

    pub fn keep(&mut self, worker: usize, name: FileName) {
        self.files.disks.entry(worker).or_default().insert(name);
        self.tell(worker, Event::Kept(name, self.files.segment_bytes()));
    }

    pub fn tell(&mut self, worker: usize, event: Event) {
        self.workers[worker].inbox.push_back(worker::Event::Files(event));
    }
}
