//! The files that one worker keeps, by name.
//!
//! Every change to the set is told as a [keeper's event](Event), in the order in which it happened. Only [`Files::delete`],
//! [`Files::note`] and the methods on room may be called from an event loop, since all others can wait for the disk.

mod directory;
mod pages;
mod space;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{FileName, JobKey, Reached};
use lockstep_store::start_thread;
use parking_lot::Mutex;

use self::directory::Directory;
pub use self::directory::Location;
pub(crate) use self::pages::{PAGE_BYTES, Trailer};
use self::space::{Blob, BlobWriter, Space};
use crate::keeper::{DiskRoom, Event};

/// A restarted worker waits this long for its predecessor's lock, since a killed process takes a moment to end.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Workers without names each take one directory at start-up. After this time they take those that nobody has come for.
const ORPHAN_DELAY: Duration = Duration::from_secs(2);

const MOST_WAITING_NOTES: usize = 64;

const MEASURING_INTERVAL: Duration = Duration::from_secs(1);

type Task = Box<dyn FnOnce() + Send>;

pub(crate) struct Files {
    space: Arc<Space>,
    index: Mutex<BTreeMap<FileName, Arc<KeptFile>>>,
    /// One thread syncs and deletes files, so that a hung disk holds up nobody who asks for that.
    tasks: Sender<Task>,
    /// Notes have a thread of their own, so that they wait for no sync.
    notes: SyncSender<Reached>,
    pub tell: Box<dyn Fn(Event) + Send + Sync>,
}

/// A complete file. It is deleted when the index and all readers have let go of it, but not when the process ends.
pub(crate) struct KeptFile {
    pub trailer: Trailer,
    blob: Blob,
}

impl Files {
    /// Begins to scan the state directories, and returns at once.
    pub fn start(location: Location, tell: Box<dyn Fn(Event) + Send + Sync>) -> io::Result<Arc<Files>> {
        let (tasks, queue) = mpsc::channel::<Task>();
        start_thread("disk", move || queue.iter().for_each(|task| task()))?;
        let (space, (notes, to_note)) = (Space::new(location), mpsc::sync_channel(MOST_WAITING_NOTES));
        let files = Arc::new(Files { space: space.clone(), index: Mutex::default(), tasks, notes, tell });
        let watched = Arc::downgrade(&files);
        start_thread("note", move || note_and_measure(&space, &to_note, &watched))?;
        let scanner = files.clone();
        start_thread("scan", move || scanner.scan())?;
        Ok(files)
    }

    fn scan(&self) {
        let (location, began) = (&self.space.location, Instant::now());
        if location.is_ephemeral {
            return (self.tell)(Event::Scanned);
        }
        let mut unclaimed = self.space.call(0, || location.list());
        if location.is_shared {
            let own = unclaimed.iter().find_map(|path| Directory::lock(path.clone()).ok());
            own.into_iter().for_each(|directory| self.adopt(directory));
            (self.tell)(Event::Scanned);
            thread::sleep(ORPHAN_DELAY);
        }
        loop {
            unclaimed.retain(|path| {
                let adopted = Directory::lock(path.clone()).map(|directory| self.adopt(directory));
                adopted.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            });
            if unclaimed.is_empty() || began.elapsed() >= LOCK_TIMEOUT {
                return (self.tell)(Event::Scanned);
            }
            thread::sleep(LOCK_TIMEOUT / 100);
        }
    }

    /// Takes over the complete files of a directory, and deletes those that a crash has cut short.
    fn adopt(&self, directory: Directory) {
        let directory = Arc::new(directory);
        directory.read_note().into_iter().for_each(|reached| (self.tell)(Event::ReachedBefore(reached)));
        for path in directory.files() {
            match self.space.call(0, || Trailer::read(&File::open(&path)?)) {
                Ok(trailer) => {
                    let blob = self.space.adopt(&directory, path, trailer.file_bytes());
                    self.insert(KeptFile { trailer, blob }).inspect(|file| self.announce(file));
                }
                Err(error) if is_damage(&error) => drop(self.space.adopt(&directory, path, 0)),
                Err(error) => tracing::warn!("cannot read {}: {error}", path.display()),
            }
        }
    }

    pub fn get(&self, name: FileName) -> Option<Arc<KeptFile>> {
        self.index.lock().get(&name).cloned()
    }

    /// Starts a file, which nobody sees until it is given to [`Files::insert`].
    pub fn create(&self, name: FileName) -> io::Result<FileWriter<'_>> {
        let fragment = name.fragment.map_or(String::new(), |it| format!("-fragment{}", it.index));
        let blob = BlobWriter::create(&self.space, &format!("{}{fragment}", name.segment));
        let blob = blob.inspect_err(|error| self.refuse(error))?;
        Ok(FileWriter { files: self, name, blob, page: Vec::new(), pages: 0 })
    }

    fn refuse(&self, error: &io::Error) {
        (self.tell)(Event::Refused(error.to_string()));
    }

    /// Makes a file readable, unless there is one of its name already. [`Files::sync_and_announce`] must follow.
    pub fn insert(&self, file: KeptFile) -> Option<Arc<KeptFile>> {
        let file = Arc::new(file);
        let kept = self.index.lock().entry(file.trailer.name).or_insert_with(|| file.clone()).clone();
        Arc::ptr_eq(&kept, &file).then_some(kept)
    }

    /// Tells of a file once it would survive a loss of power. If the disk hangs, the page cache has to do.
    pub fn sync_and_announce(&self, file: &Arc<KeptFile>) {
        let ((done, outcome), own) = (mpsc::channel(), file.clone());
        if file.blob.outlives_process() {
            self.tasks.send(Box::new(move || drop(done.send(own.blob.sync())))).ok();
        } else {
            drop(done);
        }
        match outcome.recv_timeout(space::call_timeout(file.trailer.content_bytes)) {
            Ok(Err(error)) => self.discard(file, &error),
            _ => self.announce(file),
        }
    }

    fn announce(&self, file: &Arc<KeptFile>) {
        let (index, Trailer { name, segment_bytes, .. }) = (self.index.lock(), file.trailer);
        if index.get(&name).is_some_and(|kept| Arc::ptr_eq(kept, file)) {
            (self.tell)(Event::Kept(name, segment_bytes));
        }
    }

    fn discard(&self, file: &Arc<KeptFile>, why: &io::Error) {
        let (mut index, name) = (self.index.lock(), file.trailer.name);
        if index.get(&name).is_some_and(|kept| Arc::ptr_eq(kept, file)) {
            tracing::warn!("a file of segment {} is damaged, and will not be used: {why}", name.segment);
            index.remove(&name);
            (self.tell)(Event::Lost(name));
        }
    }

    pub fn delete(&self, name: FileName) {
        let file = self.index.lock().remove(&name);
        self.tasks.send(Box::new(move || drop(file))).ok();
    }

    /// Has the leader asked to free the disk of the job's files. Returns whether there are any.
    pub fn ask_for_room(&self, job: JobKey) -> bool {
        let index = self.index.lock();
        let on_disk =
            index.iter().filter(|(_, file)| file.blob.is_on_disk()).map(|(name, _)| name.segment.checkpoint);
        let mut names = Vec::from_iter(on_disk.filter(|name| name.job == job));
        names.dedup();
        (!names.is_empty()).then(|| (self.tell)(Event::InTheWay(names))).is_some()
    }

    pub fn note(&self, reached: Reached) {
        // A note is dropped if the disk is far behind.
        self.notes.try_send(reached).ok();
    }

    /// Opens a file for reading. A file that turns out to be damaged or gone is discarded.
    pub fn open(&self, file: Arc<KeptFile>) -> FileReader<'_> {
        FileReader { files: self, file, handle: None, page: Vec::new() }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.space.memory_bytes.load(Relaxed)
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

/// Returns whether an error is the fault of the file or its disk, unlike a lack of descriptors or memory.
fn is_damage(error: &io::Error) -> bool {
    use rustix::io::Errno;
    !matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Writes a file, and deletes it if dropped.
pub(crate) struct FileWriter<'a> {
    files: &'a Files,
    name: FileName,
    blob: BlobWriter,
    page: Vec<u8>,
    /// How many pages are complete.
    pages: u64,
}

impl FileWriter<'_> {
    pub fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (first, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - self.page.len()));
            self.page.reserve_exact(PAGE_BYTES + size_of::<u64>() - self.page.len());
            self.page.extend_from_slice(first);
            if self.page.len() == PAGE_BYTES {
                self.end_page()?;
            }
            bytes = rest;
        }
        Ok(())
    }

    fn end_page(&mut self) -> io::Result<()> {
        pages::seal_page(&mut self.page, self.name, self.pages);
        self.blob.append(&self.page).inspect_err(|error| self.files.refuse(error))?;
        self.page.clear();
        self.pages += 1;
        Ok(())
    }

    /// `segment_bytes` must be given for a fragment.
    pub fn finish(mut self, segment_bytes: Option<u64>) -> io::Result<KeptFile> {
        let content_bytes = self.pages * PAGE_BYTES as u64 + self.page.len() as u64;
        if !self.page.is_empty() {
            self.end_page()?;
        }
        let segment_bytes = segment_bytes.unwrap_or(content_bytes);
        let trailer = Trailer { name: self.name, content_bytes, segment_bytes };
        self.blob.append(&trailer.encode()).inspect_err(|error| self.files.refuse(error))?;
        Ok(KeptFile { trailer, blob: self.blob.finish() })
    }
}

pub(crate) struct FileReader<'a> {
    files: &'a Files,
    file: Arc<KeptFile>,
    handle: Option<Arc<File>>,
    page: Vec<u8>,
}

impl FileReader<'_> {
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
        let opened = handle.take().map_or_else(|| file.blob.open(), Ok);
        let (space, trailer) = (&files.space, file.trailer);
        let read =
            move |opened| space.call(0, move || trailer.read_page(handle.insert(opened), page, buffer));
        opened.and_then(read).inspect_err(|error| {
            if is_damage(error) {
                files.discard(file, error);
            }
        })
    }
}
