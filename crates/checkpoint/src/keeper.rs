//! A worker's decisions about the files that it keeps, as a state machine without I/O.
//!
//! Invariant: a sound file is deleted only when a leader has ordered that for its checkpoint by name.
//!
//! Orders are level-triggered. At most one protection and one upload run at a time, and either is tried again with
//! backoff for as long as it is ordered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{
    CheckpointName, ErasureCode, FileName, FileOrders, Fragment, KeptCheckpoint, KeptFiles, Persistence,
    Protect, Rank, Reached, ScratchDisk, SegmentName, TransferFailure, Upload,
};

/// The first pause before an order is carried out again. After a success it gives the reports time to reach the leader.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// A worker that reports a refusal is sent no files. It stops reporting that after this time, so that it is tried again.
const REFUSAL_TIME: Duration = Duration::from_secs(30);

/// An executor asks for room again and again while it needs some, so a request that is older than this has been met.
const REQUEST_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId(pub u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A file of a segment of this size is now kept. The scan has found it, or somebody has put it, or a transfer has fetched it.
    Kept(FileName, u64),
    /// The same, but the file has yet to be synced. [`Event::Kept`] follows.
    Syncing(FileName, u64),
    /// The same, but the file is in memory, or its sync has failed.
    KeptVolatile(FileName, u64),
    /// A file has turned out to be damaged or gone, and is no longer kept.
    Lost(FileName),
    /// The disk does not give a file for now, which says nothing of the file. It is told of again once that is known.
    Unreadable(FileName),
    /// The segment that the executor has written for this checkpoint could not be kept.
    Missed(CheckpointName),
    /// A file could not be kept, for this reason.
    Refused(String),
    /// The executor needs the disk on which these checkpoints have files.
    InTheWay(Vec<CheckpointName>),
    /// The scan has found how far the previous process had come.
    ReachedBefore(Reached),
    /// The disk has been measured, as it is every second. Only the kept files count as the worker's own.
    Measured(ScratchDisk),
    /// The scan at start-up has told of all files.
    Scanned,
    /// A transfer has ended. An upload that has succeeded gives the segment's size.
    Ended(TransferId, Result<u64, TransferFailure>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Delete(FileName),
    /// Fetch the segment unless it is kept, and send the fragments. [`Event::Ended`] follows.
    Protect(TransferId, Protect),
    /// Fetch the segment unless it is kept, and upload it. [`Event::Ended`] follows.
    Upload(TransferId, Upload),
    /// Stop a transfer. Its end need not be told.
    Cancel(TransferId),
    /// Note this in the state directory, so that a restart of every process does not hide what it has cost.
    Note(Reached),
}

/// What a worker's limits leave for its files.
#[derive(Clone, Copy, Debug)]
pub struct DiskRoom {
    pub disk_bytes: u64,
    /// Memory holds only what the disk refuses.
    pub memory_bytes: u64,
}

#[derive(Default)]
pub struct Keeper {
    is_scanned: bool,
    /// Each file, with the size of its segment.
    files: BTreeMap<FileName, (u64, Condition)>,
    /// How many files have been told of, which numbers the requests to leave.
    files_gained: u64,
    has_notice: bool,
    /// These are reported until they are released.
    missed: BTreeSet<CheckpointName>,
    uploaded: BTreeMap<SegmentName, u64>,
    /// Why a file was last refused, and until when that is reported.
    refusal: Option<(String, Duration)>,
    /// The checkpoints that are in the way, and until when that is reported.
    in_the_way: Option<(Vec<CheckpointName>, Duration)>,
    reached_before: Option<Reached>,
    orders: FileOrders,
    protection: Option<(TransferId, Protect)>,
    upload: Option<(TransferId, Upload)>,
    protection_tries: BTreeMap<(SegmentName, ErasureCode), (Protect, Try)>,
    upload_try: Option<(SegmentName, Try)>,
    /// The transfers that have been given up, and have yet to be cancelled.
    given_up: Vec<TransferId>,
    last_id: TransferId,
    has_news: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    Readable(Persistence),
    Unreadable,
}

/// How the last try of an order ended.
struct Try {
    failure: Option<TransferFailure>,
    pause: Duration,
    repeat_at: Duration,
}

impl Try {
    fn after(before: Option<&Try>, now: Duration, failure: Option<TransferFailure>) -> Try {
        let pause = before.map_or(FIRST_PAUSE, |before| (2 * before.pause).min(LONGEST_PAUSE));
        Try { failure, pause, repeat_at: now + pause }
    }
}

impl Keeper {
    pub fn handle(&mut self, now: Duration, event: Event) {
        self.has_news = true;
        match event {
            Event::Kept(name, segment_bytes) => self.gain(name, segment_bytes, Persistence::Synced),
            Event::Syncing(name, segment_bytes) => self.gain(name, segment_bytes, Persistence::Syncing),
            Event::KeptVolatile(name, segment_bytes) => self.gain(name, segment_bytes, Persistence::InMemory),
            Event::Unreadable(name) => {
                let mark = |(_, it): &mut (_, Condition)| std::mem::replace(it, Condition::Unreadable);
                // A transfer that began after the first such news reads from elsewhere, and may be the file's repair.
                if self.files.get_mut(&name).map(mark) != Some(Condition::Unreadable) {
                    self.fail_transfers(now, name.segment);
                }
            }
            Event::Missed(checkpoint) => drop(self.missed.insert(checkpoint)),
            Event::Lost(name) => drop(self.files.remove(&name)),
            Event::Refused(why) => self.refusal = Some((why, now + REFUSAL_TIME)),
            Event::InTheWay(names) => {
                self.in_the_way = Some((names, now + REQUEST_TIME));
                // A repair would otherwise fill the room that is made.
                self.refusal = Some(("messages need its disk".to_owned(), now + LONGEST_PAUSE));
            }
            Event::ReachedBefore(reached) => self.reached_before = Some(reached),
            Event::Measured(_) => {}
            Event::Scanned => self.is_scanned = true,
            Event::Ended(id, outcome) => {
                if let Some((_, order)) = self.protection.take_if(|(running, _)| *running == id) {
                    let before =
                        self.protection_tries.get(&(order.segment, order.code)).map(|(_, before)| before);
                    let last = Try::after(before, now, outcome.err());
                    self.protection_tries.insert((order.segment, order.code), (order, last));
                } else if let Some((_, order)) = self.upload.take_if(|(running, _)| *running == id) {
                    self.uploaded.extend(outcome.iter().map(|&bytes| (order.segment, bytes)));
                    let before = self.upload_try.as_ref().map(|(_, before)| before);
                    self.upload_try = Some((order.segment, Try::after(before, now, outcome.err())));
                }
            }
        }
    }

    /// A transfer that hangs in a read never ends, and stays ordered for as long as other workers could give its segment.
    fn fail_transfers(&mut self, now: Duration, segment: SegmentName) {
        let protection = self.protection.as_ref().map(|(id, order)| (*id, order.segment));
        let upload = self.upload.as_ref().map(|(id, order)| (*id, order.segment));
        for (id, _) in [protection, upload].into_iter().flatten().filter(|&(_, it)| it == segment) {
            self.given_up.push(id);
            let failure = TransferFailure::Unavailable(format!("its disk does not give segment {segment}"));
            self.handle(now, Event::Ended(id, Err(failure)));
        }
    }

    fn gain(&mut self, name: FileName, segment_bytes: u64, persistence: Persistence) {
        self.files.insert(name, (segment_bytes, Condition::Readable(persistence)));
        self.files_gained += 1;
    }

    /// From now on every report asks the leader to let this worker go.
    pub fn ask_to_leave(&mut self) {
        self.has_notice = true;
    }

    pub fn obey(&mut self, orders: FileOrders) {
        self.orders = orders;
    }

    /// No upload begins before the next orders. One that is running goes on.
    pub fn withdraw_upload(&mut self) {
        self.orders.upload = None;
    }

    /// Returns what is to be done now. Call it after events and orders, and several times a second.
    pub fn step(&mut self, now: Duration) -> Vec<Action> {
        let mut actions = Vec::from_iter(self.given_up.drain(..).map(Action::Cancel));
        self.has_news |= self.refusal.take_if(|(_, until)| now >= *until).is_some();
        for checkpoint in [&mut self.orders.release, &mut self.orders.shed].map(std::mem::take).concat() {
            self.release(checkpoint, &mut actions);
        }
        self.has_news |= self.in_the_way.take_if(|(_, until)| now >= *until || !actions.is_empty()).is_some();
        self.step_protection(now, &mut actions);
        self.step_upload(now, &mut actions);
        actions
    }

    fn release(&mut self, checkpoint: CheckpointName, actions: &mut Vec<Action>) {
        let is_released = |segment: &SegmentName| segment.checkpoint == checkpoint;
        let upload = self.upload.take_if(|(_, order)| is_released(&order.segment));
        actions.extend(upload.map(|(id, _)| Action::Cancel(id)));
        self.upload_try.take_if(|(segment, _)| is_released(segment));
        let files = self.files.extract_if(.., |name, _| is_released(&name.segment));
        actions.extend(files.map(|(name, _)| Action::Delete(name)));
        let had_uploaded = self.uploaded.extract_if(.., |segment, _| is_released(segment)).count() > 0;
        self.has_news |= self.missed.remove(&checkpoint) || had_uploaded || !actions.is_empty();
    }

    fn step_protection(&mut self, now: Duration, actions: &mut Vec<Action>) {
        let orders = &self.orders.protect;
        self.protection_tries
            .retain(|tried, _| orders.iter().any(|order| (order.segment, order.code) == *tried));
        // The targets shrink as fragments arrive, so the rest of an order is still the same transfer.
        let is_ordered = |running: &Protect| orders.iter().any(|order| continues(order, running));
        let abandoned = self.protection.take_if(|(_, running)| !is_ordered(running));
        actions.extend(abandoned.map(|(id, _)| Action::Cancel(id)));
        let is_due = |order: &&Protect| {
            let is_pausing =
                self.protection_tries.get(&(order.segment, order.code)).is_some_and(|(tried, last)| {
                    now < last.repeat_at
                        && continues(order, tried)
                        && order.targets.iter().all(|target| tried.targets.contains(target))
                });
            !is_pausing && (self.has(order.segment) || !order.sources.is_empty())
        };
        if self.protection.is_none()
            && let Some(order) = orders.iter().find(is_due).cloned()
        {
            let id = self.next_id();
            actions.push(Action::Protect(id, order.clone()));
            self.protection = Some((id, order));
        }
    }

    fn step_upload(&mut self, now: Duration, actions: &mut Vec<Action>) {
        let ordered = self.orders.upload.as_ref();
        // The leader frees a permit on the report of a failure, which must therefore outlast the withdrawal of the order.
        self.upload_try.take_if(|(segment, last)| {
            ordered.map_or(now >= last.repeat_at, |order| order.segment != *segment)
        });
        let is_replaced = |running: &Upload| ordered.is_some_and(|order| order.segment != running.segment);
        actions.extend(
            self.upload.take_if(|(_, running)| is_replaced(running)).map(|(id, _)| Action::Cancel(id)),
        );
        let Some(order) = ordered.filter(|_| self.upload.is_none()) else { return };
        let is_pausing = self.upload_try.as_ref().is_some_and(|(_, last)| now < last.repeat_at);
        let has_source = self.has(order.segment) || !order.sources.is_empty();
        if has_source && !is_pausing && !self.uploaded.contains_key(&order.segment) {
            let (order, id) = (order.clone(), self.next_id());
            actions.push(Action::Upload(id, order.clone()));
            (self.upload, self.has_news) = (Some((id, order)), true);
        }
    }

    fn has(&self, segment: SegmentName) -> bool {
        self.files.get(&segment.into()).is_some_and(|&(_, condition)| condition != Condition::Unreadable)
    }

    fn next_id(&mut self) -> TransferId {
        self.last_id.0 += 1;
        self.last_id
    }

    /// Returns whether the report may have changed since this was last asked.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Returns whether a leader may count on this worker's files, so that it should stay even if it has notice. Only an answer
    /// to its latest request shows otherwise, since any other directive may predate the notice or a file.
    pub fn is_needed(&self) -> bool {
        let may_have_files = !self.is_scanned || !self.files.is_empty();
        may_have_files && self.orders.dismissal != Some(self.files_gained)
    }

    pub fn is_denied_room(&self) -> bool {
        self.orders.denies_room
    }

    pub fn is_uploading(&self) -> bool {
        self.upload.is_some()
    }

    pub fn report(&self) -> KeptFiles {
        let segments = self.files.keys().map(|name| &name.segment).chain(self.uploaded.keys());
        let names = BTreeSet::from_iter(
            segments.map(|segment| segment.checkpoint).chain(self.missed.iter().copied()),
        );
        let protections = self.protection_tries.iter().map(|((segment, _), (_, last))| (segment, last));
        let upload = self.upload_try.as_ref().map(|(segment, last)| (segment, last));
        let tries = protections.chain(upload);
        KeptFiles {
            in_the_way: self.in_the_way.iter().flat_map(|(names, _)| names).copied().collect(),
            reached_before: self.reached_before,
            verified: None,
            is_scanning: !self.is_scanned,
            leave_request: self.has_notice.then_some(self.files_gained),
            cannot_keep: self.refusal.as_ref().map(|(why, _)| why.clone()),
            upload: self.upload.as_ref().map(|(_, order)| (order.segment, order.permit)),
            failures: tries.filter_map(|(&segment, last)| Some((segment, last.failure.clone()?))).collect(),
            checkpoints: names.iter().map(|&name| self.report_on(name)).collect(),
        }
    }

    fn report_on(&self, name: CheckpointName) -> KeptCheckpoint {
        let (mut segments, mut segment_bytes) = (Vec::new(), 0);
        let mut fragments = BTreeMap::<Fragment, Vec<Rank>>::new();
        let files = || self.files.iter().filter(|(file, _)| file.segment.checkpoint == name);
        let has_any = |wanted| files().any(|(_, &(_, condition))| condition == wanted);
        for (file, (bytes, condition)) in files() {
            match file.fragment {
                _ if *condition == Condition::Unreadable => {}
                Some(fragment) => fragments.entry(fragment).or_default().push(file.segment.rank),
                None => {
                    segments.push(file.segment.rank);
                    segment_bytes += bytes;
                }
            }
        }
        let uploaded = self.uploaded.iter().filter(|(segment, _)| segment.checkpoint == name);
        KeptCheckpoint {
            name,
            segments: segments.into_iter().collect(),
            segment_bytes,
            fragments: fragments.into_iter().map(|(it, ranks)| (it, ranks.into_iter().collect())).collect(),
            uploaded: uploaded.map(|(segment, &bytes)| (segment.rank, bytes)).collect(),
            persistence: [Persistence::InMemory, Persistence::Syncing]
                .into_iter()
                .find(|&it| has_any(Condition::Readable(it)))
                .unwrap_or_default(),
            has_unreadable: has_any(Condition::Unreadable),
            is_missed: self.missed.contains(&name),
        }
    }
}

/// Returns whether two orders differ at most in their sources and targets.
fn continues(order: &Protect, earlier: &Protect) -> bool {
    (order.segment, order.code, order.bytes_per_second)
        == (earlier.segment, earlier.code, earlier.bytes_per_second)
}
