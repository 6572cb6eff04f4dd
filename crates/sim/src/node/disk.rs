//! How a worker keeps, fetches and transfers the files on its disk.
//!
//! A fragment here has all of its segment's content, but is of use only together with enough others of its code.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use lockstep_checkpoint::keeper::Event;
use lockstep_control::io::StoreCall;
use lockstep_protocol::{FileName, Fragment, Protect, SegmentName, Sources, TransferFailure, Upload};

use crate::checks;
use crate::coverage::Seen;
use crate::graph::File;
use crate::scenario::Theme;
use crate::world::{Ailment, Disk, Files, Kept, Process, millis, queues, storage};

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(15);

/// How often a caller looks whether a worker that does not answer has come back.
const RETRY_GAP: Duration = millis(50);

impl Disk {
    /// The worker finds those of the `files` that an earlier process has written to the disk.
    pub fn open(worker: &Rc<Process>, address: &str, mut files: Files, faults: Rc<Cell<u32>>) -> Rc<Disk> {
        files.retain(|_, kept| !kept.is_volatile);
        let events = files.keys().map(|&name| Event::Kept(name, 1)).chain([Event::Scanned]).collect();
        let (files, events) = (RefCell::new(files), RefCell::new(events));
        let disk = Rc::new(Disk { worker: worker.clone(), files, events, faults, ailment: Cell::default() });
        worker.world.disks.borrow_mut().insert(address.to_owned(), Rc::downgrade(&disk));
        disk
    }

    pub fn next_event(&self) -> Option<Event> {
        self.events.borrow_mut().pop_front()
    }

    pub fn tell(&self, event: Event) {
        self.events.borrow_mut().push_back(event);
        self.worker.wake();
    }

    /// Returns whether the file is kept. A full disk takes no fragment.
    pub fn put(&self, name: FileName, content: Rc<File>) -> bool {
        let is_full = self.faults.get() > 0;
        if (is_full && name.fragment.is_some()) || self.ailment.get() == Some(Ailment::Refusing) {
            self.worker.world.see(Seen::NoRoomForCopy);
            self.tell(Event::Refused("its disk is full".to_owned()));
            if name.fragment.is_none() {
                checks::segment_refused(&self.worker, name.segment.checkpoint);
                self.tell(Event::Missed(name.segment.checkpoint));
            }
            return false;
        }
        let new = Kept { content, is_damaged: false, is_volatile: is_full || self.ailment.get().is_some() };
        let before = self.files.borrow().get(&name).cloned().filter(|kept| !self.withholds(kept));
        self.files.borrow_mut().insert(name, before.unwrap_or(new));
        checks::file_written(&self.worker, name);
        self.announce(name);
        true
    }

    fn announce(&self, name: FileName) {
        let event = if self.files.borrow()[&name].is_volatile { Event::KeptVolatile } else { Event::Kept };
        self.tell(event(name, 1));
    }

    fn withholds(&self, kept: &Kept) -> bool {
        self.ailment.get() == Some(Ailment::Unreadable) && !kept.is_volatile
    }

    /// Ends the disk's ailment, so that the worker finds all of its files readable again.
    pub fn heal(&self) {
        self.ailment.set(None);
        self.files.borrow().keys().for_each(|&name| self.announce(name));
    }

    fn get(&self, name: FileName) -> Option<Rc<File>> {
        let kept = self.files.borrow().get(&name)?.clone();
        if self.withholds(&kept) {
            self.tell(Event::Unreadable(name));
            return None;
        }
        if kept.is_damaged {
            self.worker.world.see(Seen::DamagedCopyFound);
            self.files.borrow_mut().remove(&name);
            self.tell(Event::Lost(name));
        }
        (!kept.is_damaged).then_some(kept.content)
    }

    /// Reads a segment for the worker or its executor: from this disk, or else from the workers among the `sources`.
    pub async fn fetch(&self, reader: &Process, segment: SegmentName, sources: &Sources) -> Option<Rc<File>> {
        let mut content = self.get(segment.into());
        if content.is_none() {
            let holders = sources.holders.iter().map(|address| (segment.into(), address));
            call_each(reader, holders, |name, disk| {
                content = disk.get(name);
                content.is_some()
            })
            .await;
        }
        if content.is_none() {
            let name = |fragment: &Fragment| FileName { segment, fragment: Some(*fragment) };
            let mut found = BTreeSet::<Fragment>::new();
            call_each(
                reader,
                sources.fragments.iter().map(|(it, address)| (name(it), address)),
                |name, disk| {
                    let Some((fragment, whole)) = name.fragment.zip(disk.get(name)) else { return false };
                    found.insert(fragment);
                    let count = found.iter().filter(|it| it.code == fragment.code).count();
                    content = (count >= fragment.code.data.into()).then_some(whole);
                    content.is_some()
                },
            )
            .await;
            content.iter().for_each(|_| reader.world.see(Seen::SegmentDecoded));
        }
        content
    }

    async fn obtain(&self, segment: SegmentName, sources: &Sources) -> Result<Rc<File>, TransferFailure> {
        let content = self.fetch(&self.worker, segment, sources).await;
        let content = content.ok_or_else(|| TransferFailure::Unavailable("no source has it".to_owned()))?;
        if self.files.borrow().get(&segment.into()).is_none_or(|kept| self.withholds(kept)) {
            if self.ailment.get() == Some(Ailment::Refusing) {
                return Err(TransferFailure::Unavailable("its disk is full".to_owned()));
            }
            self.put(segment.into(), content.clone());
        }
        Ok(content)
    }

    pub async fn protect(&self, order: Protect) -> Result<u64, TransferFailure> {
        let (Protect { segment, sources, code, targets, .. }, world) = (order, &self.worker.world);
        world.see(Seen::CopyBegun);
        let content = self.obtain(segment, &sources).await?;
        self.worker.sleep(world.dice.up_to(world.scenario.copy_time)).await;
        let receivers = Vec::from_iter(targets.iter().filter_map(|(_, address)| world.host_at(address)));
        world.send_file(&self.worker, &receivers, queues::FRAGMENTS_BYTES).await;
        let name = |index| FileName { segment, fragment: Some(Fragment { code, index }) };
        let mut undelivered = BTreeMap::from_iter(targets.iter().map(|(index, it)| (name(*index), it)));
        call_each(&self.worker, undelivered.clone().into_iter(), |name, disk| {
            if disk.put(name, content.clone()) {
                undelivered.remove(&name);
            }
            false
        })
        .await;
        match undelivered.is_empty() {
            true => Ok(1),
            false => Err(TransferFailure::Undelivered(undelivered.into_values().cloned().collect())),
        }
    }

    pub async fn upload(&self, order: Upload, store_url: &str) -> Result<u64, TransferFailure> {
        let (content, world) = (self.obtain(order.segment, &order.sources).await?, &self.worker.world);
        self.worker.sleep(world.dice.up_to(world.scenario.transfer_time)).await;
        if world.scenario.theme == Theme::BadDisks {
            return Err(TransferFailure::Store("it has no room for checkpoints".to_owned()));
        }
        world.send_file(&self.worker, &[], queues::UPLOAD_BYTES).await;
        let call = StoreCall::Put(content.encode().into());
        let mut put = pin!(storage::call(&self.worker, store_url, &order.path, call));
        let mut timeout = pin!(self.worker.sleep(UPLOAD_TIMEOUT));
        let outcome = poll_fn(|context| match put.as_mut().poll(context) {
            Poll::Pending => timeout.as_mut().poll(context).map(|()| Err("the store does not answer".into())),
            ready => ready.map_err(|error| error.to_string()),
        });
        outcome.await.map_err(TransferFailure::Store)?;
        world.see(Seen::CheckpointFileSaved);
        Ok(1)
    }
}

/// Calls all of these workers at once, and hands `visit` the disk of each that answers within a failure timeout. It stops once
/// `visit` returns true.
async fn call_each(
    caller: &Process,
    calls: impl Iterator<Item = (FileName, &String)>,
    mut visit: impl FnMut(FileName, &Disk) -> bool,
) {
    let world = &caller.world;
    let disk_at = |address: &String| world.disks.borrow().get(address)?.upgrade();
    let mut calls = Vec::from_iter(calls.filter_map(|(name, address)| Some((name, disk_at(address)?))));
    let deadline = caller.now() + world.scenario.failure_timeout;
    caller.sleep(world.dice.up_to(world.scenario.network_delay)).await;
    loop {
        let is_connected = |disk: &Disk| !world.network.is_cut_either_way(caller.host, disk.worker.host);
        calls.retain(|(_, disk)| disk.worker.is_alive() || !is_connected(disk));
        let mut answering = calls.extract_if(.., |(_, disk)| is_connected(disk) && !disk.worker.is_paused());
        if answering.any(|(name, disk)| visit(name, &disk)) {
            return;
        }
        drop(answering);
        if calls.is_empty() || caller.now() >= deadline {
            return;
        }
        caller.sleep(RETRY_GAP).await;
    }
}
