//! The files that one worker keeps, by name.
//!
//! Every change to the set is told as a [keeper's event](Event), in the order in which it happened. Only [`Files::delete`],
//! [`Files::note`], [`Files::doubt_hung_files`], [`Files::announce_late_syncs`] and the methods on room may be called from an event loop, since all others can wait
//! for the disk.
//!
//! Invariant: a look at a file finds it sound, lost or neither, and only an order or a proof of its loss deletes it.

mod buffers;
mod directory;
mod doubts;
mod pages;
mod reuse;
mod scan;
mod space;
pub(crate) mod writer;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use lockstep_protocol::{FileName, Reached};
use lockstep_store::start_thread;
use parking_lot::{Mutex, MutexGuard};

use self::buffers::Buffers;
pub use self::directory::Location;
pub(crate) use self::pages::{PAGE_BYTES, Trailer};
use self::space::{Blob, Space};
use crate::keeper::{DiskRoom, Event};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

const MOST_WAITING_NOTES: usize = 64;

const MEASURING_INTERVAL: Duration = Duration::from_secs(1);

type Task = Box<dyn FnOnce() + Send>;
type Index = BTreeMap<FileName, Arc<KeptFile>>;

pub(crate) struct Files {
    space: Arc<Space>,
    index: Mutex<Index>,
    buffers: Buffers,
    /// See [`reuse`]. Each has the name that it had.
    retired: Mutex<Vec<(FileName, Blob)>>,
    /// One thread syncs and deletes files, so that a hung disk holds up nobody who asks for that.
    tasks: Sender<Task>,
    /// The fragments that await their sync, each with the time at which that is late.
    syncing: Mutex<BTreeMap<FileName, Instant>>,
    /// Notes have a thread of their own, so that they wait for no sync.
    notes: SyncSender<Reached>,
    /// Whether the leader has said that it will shed nothing.
    pub is_denied_room: AtomicBool,
    pub tell: Box<dyn Fn(Event) + Send + Sync>,
}

/// A complete file. It is deleted when the index and all readers have let go of it, but not when the process ends.
pub(crate) struct KeptFile {
    pub trailer: Trailer,
    blob: Blob,
    /// It is set when the sync has ended.
    is_synced: OnceLock<bool>,
    /// See [`doubts`].
    is_doubted: AtomicBool,
    /// When each call began that the disk has yet to answer.
    calls: Mutex<Vec<Instant>>,
}

impl KeptFile {
    fn new(trailer: Trailer, blob: Blob) -> KeptFile {
        let (is_synced, is_doubted, calls) = Default::default();
        KeptFile { trailer, blob, is_synced, is_doubted, calls }
    }
}

impl Files {
    fn start_empty(location: Location, tell: Box<dyn Fn(Event) + Send + Sync>) -> io::Result<Arc<Files>> {
        let (tasks, queue) = mpsc::channel::<Task>();
        start_thread("disk", move || queue.iter().for_each(|task| task()))?;
        let (space, (notes, to_note)) = (Space::new(location), mpsc::sync_channel(MOST_WAITING_NOTES));
        let files = Arc::new(Files {
            space: space.clone(),
            index: Mutex::default(),
            buffers: Buffers::default(),
            retired: Mutex::default(),
            tasks,
            syncing: Mutex::default(),
            notes,
            is_denied_room: AtomicBool::default(),
            tell,
        });
        let watched = Arc::downgrade(&files);
        start_thread("note", move || note_and_measure(&space, &to_note, &watched))?;
        Ok(files)
    }

    /// A file that is in doubt is not found, so that a sound copy can take its place.
    pub fn get(&self, name: FileName) -> Option<Arc<KeptFile>> {
        self.index.lock().get(&name).filter(|file| !file.is_doubted.load(Relaxed)).cloned()
    }

    /// Locks the index, if it still has this very file.
    fn index_with(&self, file: &Arc<KeptFile>) -> Option<MutexGuard<'_, Index>> {
        let index = self.index.lock();
        index.get(&file.trailer.name).is_some_and(|kept| Arc::ptr_eq(kept, file)).then_some(index)
    }

    fn refuse(&self, error: &io::Error) {
        (self.tell)(Event::Refused(error.to_string()));
    }

    /// Makes a file readable, unless there is one of its name already. It has yet to be told of.
    fn insert(self: &Arc<Self>, file: KeptFile) -> Option<Arc<KeptFile>> {
        let (file, mut index) = (Arc::new(file), self.index.lock());
        if index.get(&file.trailer.name).is_some_and(|kept| !kept.is_doubted.load(Relaxed)) {
            return None;
        }
        self.let_go(index.insert(file.trailer.name, file.clone()));
        Some(file)
    }

    /// Takes a new file, unless there is one of its name already. A segment is told of before its sender gets the acknowledgement, since the leader may
    /// be choosing a checkpoint, and again once it is synced. A fragment is told of only then, unless its sync is late.
    pub fn keep(self: &Arc<Self>, file: KeptFile) {
        let Some(file) = self.insert(file) else { return };
        let Trailer { name, content_bytes, .. } = file.trailer;
        if name.fragment.is_some() && file.blob.outlives_process() {
            self.syncing.lock().insert(name, Instant::now() + space::call_timeout(content_bytes));
        } else {
            self.announce(&file);
        }
        if file.blob.outlives_process() {
            self.sync(file);
        }
    }

    pub fn announce_late_syncs(&self, now: Instant) {
        let late = Vec::from_iter(self.syncing.lock().extract_if(.., |_, deadline| *deadline <= now));
        late.into_iter().filter_map(|(name, _)| self.get(name)).for_each(|file| self.announce(&file));
    }

    /// Has the file synced in the background.
    fn sync(self: &Arc<Self>, own: Arc<KeptFile>) {
        let files = self.clone();
        let sync = move || {
            // A slow disk catches up, because it is spared the files that have been released meanwhile.
            let is_kept = files.index_with(&own).is_some();
            match is_kept.then(|| own.blob.sync()) {
                Some(Ok(())) => files.announce_synced(&own),
                Some(Err(error)) if proves_loss(&error) => files.discard(&own, &error),
                Some(Err(error)) => files.announce_unsynced(&own, &error),
                None => {}
            }
            files.syncing.lock().remove(&own.trailer.name);
        };
        self.tasks.send(Box::new(sync)).ok();
    }

    fn announce_synced(&self, file: &Arc<KeptFile>) {
        file.is_synced.set(true).ok();
        self.announce(file);
    }

    /// The file may be read for as long as its checksums hold, but nothing on this disk is to count as protection.
    fn announce_unsynced(&self, file: &Arc<KeptFile>, why: &io::Error) {
        let refusal = format!("cannot sync a checkpoint in {}: {why}", self.space.location.scratch.display());
        tracing::warn!("{refusal}");
        (self.tell)(Event::Refused(refusal));
        file.is_synced.set(false).ok();
        self.announce(file);
    }

    fn announce(&self, file: &Arc<KeptFile>) {
        let Some(_index) = self.index_with(file).filter(|_| !file.is_doubted.load(Relaxed)) else { return };
        let event = match file.is_synced.get() {
            // No file of an ephemeral worker is safer than another.
            _ if self.space.location.is_ephemeral => Event::Kept,
            Some(true) => Event::Kept,
            None if file.blob.is_on_disk() => Event::Syncing,
            _ => Event::KeptVolatile,
        };
        (self.tell)(event(file.trailer.name, file.trailer.segment_bytes));
    }

    fn discard(&self, file: &Arc<KeptFile>, why: &io::Error) {
        let (Some(mut index), name) = (self.index_with(file), file.trailer.name) else { return };
        tracing::warn!("a file of segment {} is damaged, and will not be used: {why}", name.segment);
        index.remove(&name);
        (self.tell)(Event::Lost(name));
    }

    pub fn delete(self: &Arc<Self>, name: FileName) {
        let file = self.index.lock().remove(&name);
        self.let_go(file);
        if self.is_empty() {
            self.buffers.free_idle();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.index.lock().is_empty()
    }

    /// A file in memory is freed at once, since the disk's thread may be stuck.
    fn let_go(self: &Arc<Self>, file: Option<Arc<KeptFile>>) {
        let Some(file) = file.map(|file| Some(file).filter(|file| file.blob.is_on_disk())) else { return };
        let files = self.clone();
        let delete = move || {
            file.into_iter().filter(|it| it.trailer.name.fragment.is_none()).for_each(|it| files.retire(it));
            files.tidy_up();
        };
        self.tasks.send(Box::new(delete)).ok();
    }

    /// Has the leader asked to free the disk of checkpoints, whichever job they belong to. Returns whether that may yet happen.
    pub fn ask_for_room(&self) -> bool {
        if self.delete_retired() {
            return true;
        }
        let index = self.index.lock();
        let on_disk =
            index.iter().filter(|(_, file)| file.blob.is_on_disk()).map(|(name, _)| name.segment.checkpoint);
        let mut names = Vec::from_iter(on_disk);
        names.dedup();
        (!names.is_empty()).then(|| (self.tell)(Event::InTheWay(names))).is_some()
            && !self.is_denied_room.load(Relaxed)
    }

    pub fn note(&self, reached: Reached) {
        // A note is dropped if the disk is far behind.
        self.notes.try_send(reached).ok();
    }

    /// Opens a file for reading. A file that turns out to be damaged or gone is discarded, and any other that fails is doubted.
    pub fn open(self: &Arc<Self>, file: Arc<KeptFile>) -> FileReader {
        FileReader { files: self.clone(), file, handle: None, page: Vec::new() }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.space.memory_bytes.load(Relaxed)
    }

    /// Returns how much more memory the worker's limit leaves it.
    pub fn spare_memory_bytes(&self) -> u64 {
        self.space.memory_limit_bytes.load(Relaxed).saturating_sub(self.memory_bytes())
    }

    pub fn disk_bytes(&self) -> u64 {
        self.space.disk_bytes.load(Relaxed)
    }

    pub fn allow(&self, room: DiskRoom) {
        self.space.disk_limit_bytes.store(room.disk_bytes, Relaxed);
        self.space.memory_limit_bytes.store(room.memory_bytes, Relaxed);
    }
}

/// Writes the `notes`, and measures the disk between them, for as long as the `files` last.
fn note_and_measure(space: &Space, notes: &Receiver<Reached>, files: &Weak<Files>) {
    loop {
        space.measure().zip(files.upgrade()).inspect(|(disk, files)| (files.tell)(Event::Measured(*disk)));
        let due = Instant::now() + MEASURING_INTERVAL;
        while let Some(time_left) = due.checked_duration_since(Instant::now()) {
            match notes.recv_timeout(time_left) {
                Ok(reached) => space.note(reached),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }
}

/// Returns whether an error shows that a file is gone, or has a wrong checksum or length. Any other says nothing of the file.
fn proves_loss(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, NotADirectory, NotFound, UnexpectedEof};
    matches!(error.kind(), NotFound | NotADirectory | InvalidData | UnexpectedEof)
}

/// Returns the endless pauses between the tries of a look at the disk.
fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_PAUSE), |&pause| Some(LONGEST_PAUSE.min(pause * 5 / 4)))
}

pub(crate) struct FileReader {
    files: Arc<Files>,
    file: Arc<KeptFile>,
    handle: Option<Arc<File>>,
    page: Vec<u8>,
}

impl FileReader {
    /// Hands `take` the verified bytes of the part of `range` that the file has, at most a page at a time.
    pub fn read(
        &mut self,
        range: Range<u64>,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut start, end) = (range.start, range.end.min(self.file.trailer.content_bytes));
        while start < end {
            let content = self.read_page(start / PAGE_BYTES as u64)?;
            let content = &content[start as usize % PAGE_BYTES..];
            let content = &content[..content.len().min((end - start) as usize)];
            start += content.len() as u64;
            take(content)?;
        }
        Ok(())
    }

    fn read_page(&mut self, page: u64) -> io::Result<&[u8]> {
        let FileReader { files, file, handle, page: buffer } = self;
        let opened = handle.take().map_or_else(|| file.watching(|| file.blob.open()), Ok);
        let (space, trailer) = (&files.space, file.trailer);
        let read =
            move |opened| space.call(0, move || trailer.read_page(handle.insert(opened), page, buffer));
        file.watching(|| opened.and_then(read)).inspect_err(|error| match proves_loss(error) {
            true => files.discard(file, error),
            false => files.doubt(file, error),
        })
    }
}
