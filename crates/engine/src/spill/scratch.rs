//! Files in the scratch folder. They have no name, so they vanish with the process however it ends.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use lockstep_store::calls::Calls;
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Caller, SCRATCH_USAGE};

/// The calls to scratch files that this process has under way.
pub static SCRATCH_CALLS: Calls = Calls::new();

/// The files that have *dead* ranges, which are freed but not yet punched out, and the size of all those ranges.
static FILES_WITH_DEAD_RANGES: Mutex<Vec<Weak<OpenFile>>> = Mutex::new(Vec::new());
static DEAD_BYTES: AtomicU64 = AtomicU64::new(0);

/// Dead ranges may take one part in this many of the scratch space that is used, and of that which is free.
const DEAD_SHARE: u64 = 4;
const FREED_AT_ONCE_BYTES: u64 = 256 << 20;
/// The page cache and the file system free only whole blocks of this size, and direct I/O reads only such.
const BLOCK_BYTES: u64 = 4096;
/// Writing back begins after each such step, and what was written this many steps before is dropped from the page cache.
const WRITE_BEHIND_BYTES: u64 = 4 << 20;
const WRITE_BEHIND_STEPS: u64 = 16;
/// The kernel cuts a longer request to read ahead down to the device's largest read.
const READ_AHEAD_STEP_BYTES: usize = 256 << 10;

pub struct Scratch {
    file: Arc<OpenFile>,
    bytes: u64,
}

/// Some bytes in a scratch file, which lasts as long as any of its extents.
pub struct Extent {
    file: Arc<OpenFile>,
    offset: u64,
    bytes: usize,
    checksum: u64,
}

struct OpenFile {
    folder: Arc<str>,
    /// It is taken only to be closed.
    file: Option<File>,
    /// This is the same file, opened for direct I/O.
    direct: Option<File>,
    /// Whether a read of it has failed.
    is_spoilt: AtomicBool,
    /// What it counts for in [`SCRATCH_USAGE`].
    charged_bytes: AtomicU64,
    dead_ranges: Mutex<Vec<Range<u64>>>,
}

/// Memory that direct I/O can read into.
#[derive(Default)]
pub(super) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns whole blocks with room for so many `bytes`. They keep their contents unless the buffer has to grow.
    pub fn blocks(&mut self, bytes: usize) -> &mut [u8] {
        let block_bytes = BLOCK_BYTES as usize;
        let bytes = whole_blocks(bytes);
        if self.0.len() < bytes + block_bytes {
            // The old memory is freed first.
            self.0 = Vec::new();
            self.0 = vec![0; bytes + block_bytes];
        }
        let start = self.start();
        &mut self.0[start..start + bytes]
    }

    /// Returns bytes that begin with the last [blocks](Self::blocks).
    pub fn contents(&self) -> &[u8] {
        &self.0[self.start()..]
    }

    fn start(&self) -> usize {
        self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES as usize
    }
}

/// Rounds `bytes` up to what direct I/O reads for them.
pub(super) fn whole_blocks(bytes: usize) -> usize {
    bytes.next_multiple_of(BLOCK_BYTES as usize)
}

impl OpenFile {
    fn new(folder: Arc<str>, file: File) -> OpenFile {
        OpenFile {
            folder,
            file: Some(file),
            direct: None,
            is_spoilt: false.into(),
            charged_bytes: 0.into(),
            dead_ranges: Mutex::default(),
        }
    }

    fn call<T>(&self, call: impl FnOnce(&File) -> T) -> T {
        let _call = SCRATCH_CALLS.begin(&self.folder);
        call(self.file.as_ref().expect("it is open until it is dropped"))
    }

    fn refund(&self, bytes: u64) {
        self.charged_bytes.fetch_sub(bytes, Relaxed);
        SCRATCH_USAGE.refund(bytes);
    }

    fn punch_hole(&self, offset: u64, bytes: u64) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        if self.call(|file| fallocate(file, punch, offset, bytes)).is_ok() {
            self.refund(bytes);
        }
    }

    fn take_dead_ranges(&self) -> Vec<Range<u64>> {
        let ranges = std::mem::take(&mut *self.dead_ranges.lock());
        DEAD_BYTES.fetch_sub(ranges.iter().map(|range| range.end - range.start).sum(), Relaxed);
        ranges
    }

    fn punch_dead_ranges(&self) {
        let mut ranges = self.take_dead_ranges();
        ranges.sort_unstable_by_key(|range| range.start);
        for run in ranges.chunk_by(|a, b| a.end == b.start) {
            self.punch_hole(run[0].start, run[run.len() - 1].end - run[0].start);
        }
    }

    /// Advice changes no content, so it does not matter if the file system ignores it.
    fn advise(&self, offset: u64, bytes: u64, advice: Advice) {
        if let Some(bytes) = NonZeroU64::new(bytes) {
            self.call(|file| fadvise(file, offset, Some(bytes), advice)).ok();
        }
    }
}

impl Drop for OpenFile {
    /// Closing a file that has no name frees its blocks, which waits for the disk as a write does. A large file is cut down
    /// in steps first, or a sound disk would seem to hang.
    fn drop(&mut self) {
        self.take_dead_ranges();
        Caller::waiting(|| {
            let mut bytes = self.call(File::metadata).map_or(0, |it| it.len());
            while bytes > FREED_AT_ONCE_BYTES {
                bytes -= FREED_AT_ONCE_BYTES;
                self.call(|file| file.set_len(bytes)).ok();
            }
            let _call = SCRATCH_CALLS.begin(&self.folder);
            drop((self.direct.take(), self.file.take()));
        });
        self.refund(self.charged_bytes.load(Relaxed));
    }
}

impl Scratch {
    /// Returns what is free on the folder's disk, and that disk's size, both within the limit of [`SCRATCH_USAGE`].
    pub fn disk_bytes(folder: &Path) -> io::Result<(u64, u64)> {
        let _call = SCRATCH_CALLS.begin(&folder.to_string_lossy().into());
        let disk = rustix::fs::statvfs(folder)?;
        Ok(SCRATCH_USAGE.within_limit((disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize)))
    }

    /// Returns the space of all freed extents to the disk.
    pub(super) fn punch_dead_ranges() {
        // The lock is held throughout, so that no caller returns before the space is free.
        for file in FILES_WITH_DEAD_RANGES.lock().drain(..).filter_map(|file| file.upgrade()) {
            file.punch_dead_ranges();
        }
    }

    pub fn create(folder: &Path) -> io::Result<Scratch> {
        Scratch::open(folder, false)
    }

    /// With `is_direct`, its pages are read without the page cache, if the file system can do that.
    pub(super) fn open(folder: &Path, is_direct: bool) -> io::Result<Scratch> {
        let name = folder.to_string_lossy().into();
        let _call = SCRATCH_CALLS.begin(&name);
        std::fs::create_dir_all(folder)?;
        let file = tempfile::tempfile_in(folder)?;
        let (link, mut file) = (format!("/proc/self/fd/{}", file.as_raw_fd()), OpenFile::new(name, file));
        if is_direct {
            file.direct =
                File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(link).ok();
        }
        Ok(Scratch { file: Arc::new(file), bytes: 0 })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        self.append_within(bytes, bytes.len() as u64)
    }

    /// The extent takes `disk_bytes` of the file, of which the rest is padding.
    fn append_within(&mut self, bytes: &[u8], disk_bytes: u64) -> io::Result<Extent> {
        let offset = self.bytes;
        let write = || {
            SCRATCH_USAGE.charge(disk_bytes)?;
            self.file.charged_bytes.fetch_add(disk_bytes, Relaxed);
            self.file
                .call(|file| file.write_all_at(bytes, offset))
                .inspect_err(|_| self.file.refund(disk_bytes))
        };
        write().or_else(|_| {
            Scratch::punch_dead_ranges();
            write()
        })?;
        self.bytes += disk_bytes;
        Ok(Extent { file: self.file.clone(), offset, bytes: bytes.len(), checksum: xxh3_64(bytes) })
    }

    /// Appends an extent that shares no block with another, and that does not stay in the page cache.
    pub(super) fn append_uncached(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        let disk_bytes = (bytes.len() as u64).next_multiple_of(BLOCK_BYTES);
        let extent = SCRATCH_USAGE.wait_for(|| self.append_within(bytes, disk_bytes))?;
        if extent.offset == 0 {
            // The kernel's own read-ahead would fetch neighbours that are not wanted yet, and leave them in its cache.
            self.file.call(|file| fadvise(file, 0, None, Advice::Random)).ok();
        }
        if extent.offset / WRITE_BEHIND_BYTES < self.bytes / WRITE_BEHIND_BYTES {
            let start = extent.offset.saturating_sub(WRITE_BEHIND_STEPS * WRITE_BEHIND_BYTES);
            self.file.advise(start, self.bytes - start, Advice::DontNeed);
        }
        Ok(extent)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Extent {
    /// Replaces the contents of `into`.
    pub fn read(&self, into: &mut Vec<u8>) -> io::Result<()> {
        into.resize(self.bytes, 0);
        self.read_cached(into).and_then(|()| self.verify(into))
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_direct(&self) -> bool {
        self.file.direct.is_some()
    }

    /// Reads the extent into the start of `into`, by way of the page cache.
    pub(super) fn read_cached(&self, into: &mut [u8]) -> io::Result<()> {
        self.file
            .call(|file| file.read_exact_at(&mut into[..self.bytes], self.offset))
            .map_err(|it| self.spoil(it))
    }

    /// Returns whether a `position` from this extent's start is the same place as one from the `other`'s.
    pub(super) fn coincides(&self, position: usize, other: &Extent, other_position: usize) -> bool {
        Arc::ptr_eq(&self.file, &other.file)
            && self.offset + position as u64 == other.offset + other_position as u64
    }

    /// Reads a `range` of a [direct](Self::is_direct) extent into the `blocks` of an [`AlignedBuffer`]. The range begins with a
    /// block, and may go on into the extents that follow.
    pub(super) fn read_directly(&self, range: Range<usize>, blocks: &mut [u8]) -> io::Result<()> {
        let (file, start, bytes) =
            (self.file.direct.as_ref().expect("it is direct"), range.start, range.len());
        // The file may end within the last block, so that cannot be read exactly.
        let (blocks, mut done) = (&mut blocks[..whole_blocks(bytes)], 0);
        while done < bytes {
            match self.file.call(|_| file.read_at(&mut blocks[done..], self.offset + (start + done) as u64)) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(count) => done += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Has the kernel begin to read the extent.
    pub fn read_ahead(&self) {
        for start in (0..self.bytes).step_by(READ_AHEAD_STEP_BYTES) {
            let bytes = READ_AHEAD_STEP_BYTES.min(self.bytes - start);
            // This waits while the disk's queue is full.
            SCRATCH_USAGE
                .wait_for(|| self.file.advise(self.offset + start as u64, bytes as u64, Advice::WillNeed));
        }
    }

    /// Frees the blocks of an extent from [`Scratch::append_uncached`]. Punching a hole takes about a millisecond, and a large
    /// plan frees tens of thousands of pages. So that waits while the disk has room, until neighbours can go together or the
    /// whole file has gone.
    pub(super) fn free(self) {
        let dead_bytes = DEAD_BYTES.fetch_add(self.disk_bytes(), Relaxed) + self.disk_bytes();
        let mut ranges = self.file.dead_ranges.lock();
        ranges.push(self.offset..self.offset + self.disk_bytes());
        let is_first = ranges.len() == 1;
        drop(ranges);
        if is_first {
            FILES_WITH_DEAD_RANGES.lock().push(Arc::downgrade(&self.file));
        }
        let free_bytes = Scratch::disk_bytes(Path::new(&*self.file.folder)).map_or(0, |(free, _)| free);
        if dead_bytes > free_bytes.min(SCRATCH_USAGE.bytes()) / DEAD_SHARE {
            Scratch::punch_dead_ranges();
        }
    }

    /// Frees the blocks of extents from [`Scratch::append`] at once, and not only when their files go.
    pub fn free_all(extents: Vec<Extent>) {
        let follows =
            |a: &Extent, b: &Extent| Arc::ptr_eq(&a.file, &b.file) && a.offset + a.bytes as u64 == b.offset;
        for run in extents.chunk_by(follows) {
            run[0].file.punch_hole(run[0].offset, run.iter().map(|extent| extent.bytes as u64).sum());
        }
    }

    fn disk_bytes(&self) -> u64 {
        (self.bytes as u64).next_multiple_of(BLOCK_BYTES)
    }

    #[cfg(test)]
    pub(crate) fn damage(&self) {
        self.file.call(|file| file.write_all_at(b"damage!", self.offset)).unwrap();
    }

    /// Checks that `read` starts with the bytes that were written.
    pub(super) fn verify(&self, read: &[u8]) -> io::Result<()> {
        match xxh3_64(&read[..self.bytes]) == self.checksum {
            true => Ok(()),
            false => {
                Err(self
                    .spoil(io::Error::new(io::ErrorKind::InvalidData, "a scratch file came back changed")))
            }
        }
    }

    fn spoil(&self, error: io::Error) -> io::Error {
        self.file.is_spoilt.store(true, Relaxed);
        error
    }

    /// Whether any read of its file has failed.
    pub fn is_spoilt(&self) -> bool {
        self.file.is_spoilt.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::OwnedFd;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_large_file_is_freed_in_steps_before_it_is_closed() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(3 * FREED_AT_ONCE_BYTES + 5).unwrap();
        drop(OpenFile::new("/slow".into(), file.try_clone().unwrap()));
        assert_eq!(file.metadata().unwrap().len(), 5);
    }

    #[test]
    fn a_read_that_fails_marks_all_of_its_file_as_spoilt() {
        let folder = tempfile::tempdir().unwrap();
        let mut scratch = Scratch::create(folder.path()).unwrap();
        let [first, second] = [b"one", b"two"].map(|bytes| scratch.append(bytes).unwrap());
        scratch.file.call(|file| file.write_all_at(b"x", 3)).unwrap();
        assert!(first.read(&mut Vec::new()).is_ok() && !first.is_spoilt());
        assert!(second.read(&mut Vec::new()).is_err() && first.is_spoilt());
    }

    #[test]
    fn freeing_some_extents_gives_their_room_back_and_leaves_their_neighbours_whole() {
        let folder = tempfile::tempdir().unwrap();
        let mut scratch = Scratch::create(folder.path()).unwrap();
        let [before, one, two, between, three] =
            [1u8, 2, 3, 4, 5].map(|it| scratch.append(&[it; 10_001]).unwrap());
        Extent::free_all(vec![one, two, three]);
        assert_eq!(scratch.file.charged_bytes.load(Relaxed), 20_002);
        assert!(before.read(&mut Vec::new()).is_ok() && between.read(&mut Vec::new()).is_ok());
    }

    #[test]
    fn dead_ranges_are_punched_out_in_any_order_and_leave_their_neighbours_whole() {
        let folder = tempfile::tempdir().unwrap();
        let mut scratch = Scratch::create(folder.path()).unwrap();
        let large = scratch.append_uncached(&[9; 100 * BLOCK_BYTES as usize]).unwrap();
        let [one, two, between, three] =
            [1u8, 2, 3, 4].map(|it| scratch.append_uncached(&[it; 100]).unwrap());
        [three, two, one].into_iter().for_each(Extent::free);
        Scratch::punch_dead_ranges();
        assert_eq!(scratch.file.charged_bytes.load(Relaxed), 101 * BLOCK_BYTES);
        assert!(large.read(&mut Vec::new()).is_ok() && between.read(&mut Vec::new()).is_ok());
    }

    /// A socket that lingers over bytes which nobody reads stands in for a file on a frozen disk.
    #[test]
    fn closing_a_file_counts_as_a_call_to_scratch() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 1 << 16]).is_ok() {}
        rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::from_secs(60))).unwrap();
        let file = OpenFile::new("/frozen".into(), OwnedFd::from(socket).into());
        let closing = thread::spawn(move || drop(file));
        while SCRATCH_CALLS.oldest().is_none_or(|(_, folder)| &*folder != "/frozen") {
            assert!(!closing.is_finished());
            thread::sleep(Duration::from_millis(1));
        }
    }
}
