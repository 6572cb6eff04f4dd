//! Where a file's bytes lie: on the scratch disk, or in memory if that disk is full, broken or hung.
//!
//! A worker's files take no more of the disk than remains free, so workers that share a disk leave room for each other
//! and for messages. A call to a hung disk never returns, so later files avoid the disk while any call is overdue.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use lockstep_protocol::{Reached, ScratchDisk};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, OFlags, fcntl_setfl, fstatvfs, memfd_create, statvfs};

use super::directory::{Directory, Location, open_again};

/// A call to the disk is overdue after this time, plus what its bytes take at [`SLOWEST_BYTES_PER_SECOND`].
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const SLOWEST_BYTES_PER_SECOND: f64 = 20e6;

/// A growing file looks at the free space each time that it passes a multiple of this.
const QUOTA_STEP_BYTES: u64 = 4 << 20;

/// A write that bypasses the page cache has an address, an offset and a length that are multiples of this.
pub const BLOCK_BYTES: usize = 4 << 10;

pub fn call_timeout(bytes: u64) -> Duration {
    CALL_TIMEOUT + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND)
}

/// The disk and the memory that one worker's files share.
pub struct Space {
    pub location: Location,
    /// New files go here.
    directory: Mutex<Weak<Directory>>,
    /// The deadline of each call that is under way, by a number that only tells them apart.
    calls: Mutex<BTreeMap<u64, Instant>>,
    pub disk_bytes: AtomicU64,
    pub disk_limit_bytes: AtomicU64,
    pub memory_bytes: AtomicU64,
    pub memory_limit_bytes: AtomicU64,
}

/// The bytes of one file. Dropping it deletes the file, which may be a call to the disk.
pub struct Blob {
    space: Arc<Space>,
    bytes: u64,
    place: Place,
    /// Whether it is one of so many files that it is [recycled](Directory::recycle).
    is_recycled: bool,
}

enum Place {
    Disk(Arc<Directory>, PathBuf),
    Unnamed(Arc<File>),
    Memory(Arc<File>),
}

impl Space {
    pub fn new(location: Location) -> Arc<Space> {
        let (directory, calls, disk_bytes, memory_bytes, memory_limit_bytes) = Default::default();
        let disk_limit_bytes = AtomicU64::new(u64::MAX);
        Arc::new(Space {
            location,
            directory,
            calls,
            disk_bytes,
            disk_limit_bytes,
            memory_bytes,
            memory_limit_bytes,
        })
    }

    /// Runs a call to the disk that moves about so many bytes.
    pub fn call<T>(&self, bytes: u64, call: impl FnOnce() -> T) -> T {
        let number = fastrand::u64(..);
        self.calls.lock().insert(number, Instant::now() + call_timeout(bytes));
        let outcome = call();
        self.calls.lock().remove(&number);
        outcome
    }

    /// Takes over a file that an earlier process has left.
    pub fn adopt(self: &Arc<Self>, directory: &Arc<Directory>, path: PathBuf, bytes: u64) -> Blob {
        *self.directory.lock() = Arc::downgrade(directory);
        self.disk_bytes.fetch_add(bytes, Relaxed);
        Blob { space: self.clone(), bytes, place: Place::Disk(directory.clone(), path), is_recycled: false }
    }

    /// A worker that keeps no file has no directory, and notes nothing.
    pub fn note(&self, reached: Reached) {
        let directory = self.directory.lock().upgrade();
        directory.map(|directory| self.call(0, || directory.write_note(reached)));
    }

    /// Returns `None` for a disk that does not tell its size.
    pub fn measure(&self) -> Option<ScratchDisk> {
        let disk = statvfs(&self.location.scratch).ok().filter(|disk| disk.f_blocks > 0)?;
        Some(ScratchDisk {
            device: fs::metadata(&self.location.scratch).ok()?.dev(),
            free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize),
            own_bytes: self.disk_bytes.load(Relaxed),
        })
    }

    pub fn is_answering(&self) -> bool {
        let now = Instant::now();
        self.calls.lock().values().all(|&deadline| deadline >= now)
    }

    /// If several threads make one at once, all get the first.
    fn create_directory(&self) -> io::Result<Arc<Directory>> {
        let own = Arc::new(self.location.create()?);
        let mut current = self.directory.lock();
        let first = current.upgrade().unwrap_or_else(|| own.clone());
        *current = Arc::downgrade(&first);
        Ok(first)
    }

    fn create_on_disk(&self, stem: &str) -> io::Result<(Place, Arc<File>)> {
        if !self.is_answering() {
            return Err(io::Error::new(ErrorKind::TimedOut, "it does not answer"));
        }
        self.call(0, || {
            if self.location.is_ephemeral {
                let file = Arc::new(tempfile::tempfile_in(&self.location.scratch)?);
                return Ok((Place::Unnamed(file.clone()), file));
            }
            // After a failure the next file gets a new directory, in case this one has been removed.
            let current = self.directory.lock().upgrade();
            let directory = current.map_or_else(|| self.create_directory(), Ok)?;
            let created = directory.create_file(stem);
            *self.directory.lock() = if created.is_ok() { Arc::downgrade(&directory) } else { Weak::new() };
            created.map(|(path, file)| (Place::Disk(directory, path), Arc::new(file)))
        })
    }
}

impl Blob {
    pub fn open(&self) -> io::Result<Arc<File>> {
        match &self.place {
            Place::Disk(_, path) => self.space.call(0, || File::open(path)).map(Arc::new),
            Place::Unnamed(file) | Place::Memory(file) => Ok(file.clone()),
        }
    }

    pub fn is_on_disk(&self) -> bool {
        !matches!(self.place, Place::Memory(_))
    }

    pub fn outlives_process(&self) -> bool {
        matches!(self.place, Place::Disk(..))
    }

    pub fn sync(&self) -> io::Result<()> {
        let Place::Disk(directory, path) = &self.place else { return Ok(()) };
        self.space.call(self.bytes, || directory.sync(path))
    }

    /// Cuts the last so many bytes off a blob that outlives its process.
    pub fn shorten(&mut self, bytes: u64) -> io::Result<()> {
        let Place::Disk(_, path) = &self.place else { return Err(ErrorKind::Unsupported.into()) };
        self.space.call(0, || open_again(path)?.set_len(self.bytes - bytes))?;
        self.bytes -= bytes;
        self.used().fetch_sub(bytes, Relaxed);
        Ok(())
    }

    /// Counts more bytes against the disk's quota or the memory's limit. They stay counted even if they do not fit.
    fn grow(&mut self, file: &File, bytes: u64) -> io::Result<()> {
        let (before, used_bytes) = (self.bytes, self.used().fetch_add(bytes, Relaxed) + bytes);
        self.bytes += bytes;
        let disk_limit_bytes = self.space.disk_limit_bytes.load(Relaxed);
        let limit_bytes = match &self.place {
            Place::Memory(_) => self.space.memory_limit_bytes.load(Relaxed),
            _ if before.div_ceil(QUOTA_STEP_BYTES) == self.bytes.div_ceil(QUOTA_STEP_BYTES) => {
                disk_limit_bytes
            }
            _ => self
                .space
                .call(0, || fstatvfs(file))
                .map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize).min(disk_limit_bytes))?,
        };
        if used_bytes <= limit_bytes { Ok(()) } else { Err(io::Error::other("it has too little room")) }
    }

    fn used(&self) -> &AtomicU64 {
        match self.place {
            Place::Memory(_) => &self.space.memory_bytes,
            _ => &self.space.disk_bytes,
        }
    }
}

impl Drop for Blob {
    fn drop(&mut self) {
        if let Place::Disk(directory, path) = &self.place {
            self.space.call(self.bytes, || {
                if !self.is_recycled || directory.recycle(path).is_err() {
                    fs::remove_file(path).ok();
                }
            });
        }
        self.used().fetch_sub(self.bytes, Relaxed);
    }
}

/// Appends to a new blob, and moves it to memory as soon as the disk fails.
pub struct BlobWriter {
    blob: Blob,
    file: Arc<File>,
    /// Why the blob is not on disk.
    disk_failure: Option<io::Error>,
    /// How long the file was before, if it is written over.
    former_bytes: u64,
}

impl BlobWriter {
    pub fn create(space: &Arc<Space>, stem: &str, is_recycled: bool) -> io::Result<BlobWriter> {
        match space.create_on_disk(stem) {
            Ok((place, file)) => Ok(BlobWriter {
                blob: Blob { space: space.clone(), bytes: 0, place, is_recycled },
                file,
                disk_failure: None,
                former_bytes: 0,
            }),
            Err(error) => BlobWriter::in_memory(space, error),
        }
    }

    /// Writes over a blob that outlives its process.
    pub fn over(mut blob: Blob, stem: &str) -> io::Result<BlobWriter> {
        let Place::Disk(directory, path) = &mut blob.place else { return Err(ErrorKind::Unsupported.into()) };
        let file;
        (*path, file) = blob.space.call(0, || directory.reuse(path, stem))?;
        let former_bytes = std::mem::take(&mut blob.bytes);
        blob.used().fetch_sub(former_bytes, Relaxed);
        Ok(BlobWriter { blob, file: Arc::new(file), disk_failure: None, former_bytes })
    }

    fn in_memory(space: &Arc<Space>, disk_failure: io::Error) -> io::Result<BlobWriter> {
        let file = Arc::new(File::from(memfd_create("lockstep-checkpoint", MemfdFlags::CLOEXEC)?));
        let blob =
            Blob { space: space.clone(), bytes: 0, place: Place::Memory(file.clone()), is_recycled: false };
        Ok(BlobWriter { blob, file, disk_failure: Some(disk_failure), former_bytes: 0 })
    }

    pub fn bytes(&self) -> u64 {
        self.blob.bytes
    }

    /// Only a file that will be synced anyway `bypasses_cache`.
    pub fn append(&mut self, bytes: &[u8], bypasses_cache: bool) -> io::Result<()> {
        let (start, space) = (self.blob.bytes, self.blob.space.clone());
        let bypasses_cache = bypasses_cache && self.blob.outlives_process();
        let write = || {
            space.call(0, || {
                let written = if bypasses_cache { write_directly(&self.file, bytes, start)? } else { 0 };
                self.file.write_all_at(&bytes[written..], start + written as u64)
            })
        };
        let Err(error) = self.blob.grow(&self.file, bytes.len() as u64).and_then(|()| write()) else {
            return Ok(());
        };
        if self.disk_failure.is_some() {
            return Err(self.refusal());
        }
        let on_disk = std::mem::replace(self, BlobWriter::in_memory(&space, error)?);
        let (mut from, mut to) = (&*on_disk.file, &*self.file);
        let copy = || from.rewind().and_then(|()| io::copy(&mut from.take(start), &mut to));
        match self.blob.grow(&self.file, start).and_then(|()| space.call(start, copy)) {
            Ok(copied) if copied == start => self.append(bytes, false),
            _ => Err(self.refusal()),
        }
    }

    fn refusal(&self) -> io::Error {
        let (scratch, why) = (self.blob.space.location.scratch.display(), self.disk_failure.as_ref());
        let why = why.expect("only a blob in memory is refused");
        io::Error::other(format!(
            "cannot keep a checkpoint in {scratch}: {why}; there is no room in memory either"
        ))
    }

    pub fn finish(self) -> io::Result<Blob> {
        if self.blob.bytes < self.former_bytes {
            self.blob.space.call(0, || self.file.set_len(self.blob.bytes))?;
        }
        Ok(self.blob)
    }
}

/// Writes the first whole blocks past the page cache, and returns how many bytes that were. It writes none if they are not aligned,
/// or the file system refuses. A failure of the disk shows again when the rest is written, or when the file is synced.
fn write_directly(file: &File, bytes: &[u8], start: u64) -> io::Result<usize> {
    let is_aligned = (bytes.as_ptr().addr() | start as usize).is_multiple_of(BLOCK_BYTES);
    if !is_aligned || fcntl_setfl(file, OFlags::DIRECT).is_err() {
        return Ok(0);
    }
    let written = file.write_at(&bytes[..bytes.len() / BLOCK_BYTES * BLOCK_BYTES], start).unwrap_or(0);
    fcntl_setfl(file, OFlags::empty())?;
    Ok(written)
}
