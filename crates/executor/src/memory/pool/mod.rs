//! A best-fit allocator for large arrays, whose pages stay resident when they are freed.
//!
//! On a virtual machine, the first touch of a page can cost fifty times as much as filling it again. The system's allocator reuses
//! only arrays of up to 32 MiB, and only for the thread that made them. The pool serves all threads and stages from the same pages,
//! and can touch them [ahead of their use](Pool::touch_ahead). See journal/fresh-pages.md.
//!
//! Invariant: it holds at most a sixteenth more than has been in use at once, or been touched ahead. It does nothing until it is
//! [opened](Pool::open), and holds only what is in use once it is [closed](Pool::close).

mod ranges;
#[cfg(test)]
mod tests;

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;
use std::ptr::{null_mut, with_exposed_provenance_mut};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use self::ranges::Ranges;

/// The system's allocator reuses smaller arrays well, and without a lock that all threads share.
const LEAST_BYTES: usize = 64 << 10;
const LINE_BYTES: usize = 64;
/// Holes that no array fits may add one part in this many to the pool, so that a cycle of the same arrays needs no fresh pages.
const HOLE_SHARE: usize = 16;
/// The pool has so many addresses for each byte that it may hand out.
const ADDRESSES_A_BYTE: usize = 4;
/// Pages are touched in steps of this size, since the process cannot map any memory meanwhile.
const TOUCHED_BYTES: usize = 1 << 20;

pub(super) static POOL: Pool = Pool::new();

/// The global allocator of a binary whose executors are to use the pool.
pub struct PoolAllocator;

pub(super) struct Pool {
    /// Unless this is set, the binary has another allocator, and pages that the pool touched would go unused.
    is_asked: AtomicBool,
    region: OnceLock<Range<usize>>,
    /// Its own allocations are all smaller than [`LEAST_BYTES`], so they never need this lock.
    state: Mutex<Option<State>>,
}

#[derive(Default)]
struct State {
    /// These addresses are not in use. They read as zeros, unless they are also `warm`.
    free: Ranges,
    /// These are the free addresses that have been used or touched since their pages were last returned.
    warm: Ranges,
    used_bytes: usize,
    /// No more than this may be in use. It is 0 once the pool is closed.
    most_bytes: usize,
    /// This is the most that has been in use at once, or been touched ahead.
    peak_bytes: usize,
    /// No address from here on has been used or touched.
    frontier: usize,
}

impl Pool {
    pub const fn new() -> Pool {
        Pool { is_asked: AtomicBool::new(false), region: OnceLock::new(), state: Mutex::new(None) }
    }

    /// Serves arrays of up to `most_bytes` together from now on. It does nothing if the pool has been opened or closed before.
    pub fn open(&self, most_bytes: usize) {
        let mut state = self.lock();
        if state.is_some() || !self.is_asked.load(Relaxed) {
            return;
        }
        let (state, bytes) = (state.insert(State::default()), most_bytes.saturating_mul(ADDRESSES_A_BYTE));
        let (protection, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses addresses that nothing else has.
        if let Ok(start) = unsafe { mmap_anonymous(null_mut(), bytes, protection, flags) } {
            let region = self.region.get_or_init(|| start.expose_provenance()..start.addr() + bytes);
            state.free.insert(region.clone());
            (state.most_bytes, state.frontier) = (most_bytes, region.start);
        }
    }

    /// Returns all free pages to the system, and the others as soon as they are freed. New arrays come from the system.
    pub fn close(&self) {
        if let Some(state) = &mut *self.lock() {
            (state.most_bytes, state.peak_bytes) = (0, 0);
            state.return_surplus();
        }
    }

    /// Grows the pool to so many `bytes`, in use or not, and has the kernel supply the new pages now.
    pub fn touch_ahead(&self, bytes: usize) {
        // The pages count as used while they are touched, so that nobody waits for the lock meanwhile.
        while let Some(range) = self.with(|state| state.take_untouched(bytes)) {
            // SAFETY: the range is this call's own, and the advice changes none of its bytes.
            if unsafe { madvise(pointer(range.start).cast(), range.len(), Advice::LinuxPopulateWrite) }
                .is_err()
            {
                // SAFETY: as above. Kernels before 5.14 lack that advice.
                unsafe { pointer(range.start).write_bytes(0, range.len()) };
            }
            self.put(range);
        }
    }

    /// Returns how much of the process's resident memory is free in the pool. It asks the kernel, since an array may have been
    /// freed with pages that it never touched.
    pub fn idle_bytes(&self) -> u64 {
        self.with(|state| Some(state.warm.iter().map(resident_bytes_in).sum::<usize>())).unwrap_or(0) as u64
    }

    fn lock(&self) -> MutexGuard<'_, Option<State>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn with<T>(&self, change: impl FnOnce(&mut State) -> Option<T>) -> Option<T> {
        self.region.get()?;
        change(self.lock().as_mut()?)
    }

    /// Returns an array's address, and the part of it that may hold other bytes than zeros.
    #[inline]
    fn take(&self, bytes: usize, alignment: usize) -> Option<(usize, Option<Range<usize>>)> {
        if bytes < LEAST_BYTES || alignment > LINE_BYTES {
            return None;
        }
        self.is_asked.store(true, Relaxed);
        self.with(|state| {
            let bytes = padded(bytes);
            let start = state.warm.best_fit(bytes).or_else(|| state.free.best_fit(bytes))?.start;
            state.has_room_for(bytes).then(|| (start, state.take(start..start + bytes)))
        })
    }

    fn put(&self, range: Range<usize>) {
        self.with(|state| {
            state.used_bytes -= range.len();
            state.free.insert(range.clone());
            state.warm.insert(range);
            state.return_surplus();
            Some(())
        });
    }

    /// Returns the addresses of an array of so many `bytes`, if it is one of the pool's.
    #[inline]
    fn range_of(&self, array: *mut u8, bytes: usize) -> Option<Range<usize>> {
        let is_own = bytes >= LEAST_BYTES && self.region.get()?.contains(&array.addr());
        is_own.then(|| array.addr()..array.addr() + padded(bytes))
    }

    /// Moves the end of an array's `range` so that it holds so many `bytes`, and returns whether that was possible.
    fn resize(&self, range: Range<usize>, bytes: usize) -> bool {
        let end = range.start + padded(bytes);
        if end <= range.end {
            self.put(end..range.end);
            return true;
        }
        let more = range.end..end;
        let grow = |state: &mut State| {
            // A copy costs less than fresh pages do.
            let is_best = state.warm.contains(&more)
                || state.free.contains(&more) && state.warm.best_fit(end - range.start).is_none();
            (is_best && state.has_room_for(more.len())).then(|| state.take(more))
        };
        self.with(grow).is_some()
    }
}

impl State {
    fn has_room_for(&self, bytes: usize) -> bool {
        self.used_bytes + bytes <= self.most_bytes
    }

    /// The `range` must be free. This returns the part of it that may hold other bytes than zeros.
    fn take(&mut self, range: Range<usize>) -> Option<Range<usize>> {
        self.free.remove(&range);
        let written = self.warm.remove(&range);
        self.used_bytes += range.len();
        self.peak_bytes = self.peak_bytes.max(self.used_bytes);
        self.frontier = self.frontier.max(range.end);
        self.return_surplus();
        written
    }

    /// Takes the next step of pages that nobody has used, unless the pool has so many `bytes` already.
    fn take_untouched(&mut self, bytes: usize) -> Option<Range<usize>> {
        let start = self.frontier.next_multiple_of(page_bytes());
        let (range, held_bytes) = (start..start + TOUCHED_BYTES, self.used_bytes + self.warm.bytes());
        let held_bytes = held_bytes + (range.end - self.frontier);
        if held_bytes > bytes.min(self.most_bytes) || !self.free.contains(&range) {
            return None;
        }
        self.peak_bytes = self.peak_bytes.max(held_bytes);
        // The rest of the last page joins the warm range before it with the new one.
        self.warm.insert(self.frontier..start);
        self.take(range.clone());
        Some(range)
    }

    /// Restores the module's invariant. The smallest holes go first, since the fewest arrays fit them.
    fn return_surplus(&mut self) {
        let kept_bytes = (self.peak_bytes + self.peak_bytes / HOLE_SHARE).saturating_sub(self.used_bytes);
        while let surplus_bytes @ 1.. = self.warm.bytes().saturating_sub(kept_bytes)
            && let Some(hole) = self.warm.best_fit(0)
        {
            let bytes = hole.len().min(surplus_bytes.next_multiple_of(LEAST_BYTES));
            let (start, end, page_bytes) = (hole.end - bytes, hole.end, page_bytes());
            // A page at either end goes too, unless an array has part of it.
            let [below, above] =
                [start / page_bytes * page_bytes..end, start..end.next_multiple_of(page_bytes)]
                    .map(|wider| if self.free.contains(&wider) { wider } else { start..end });
            self.warm.remove(&(below.start..above.end));
            // SAFETY: these addresses are free, and the lock is held.
            unsafe { clear(below.start..above.end) };
        }
    }
}

/// The extra line keeps arrays whose size is a power of two from competing for the same sets of a cache.
fn padded(bytes: usize) -> usize {
    bytes.next_multiple_of(LINE_BYTES) + LINE_BYTES
}

fn page_bytes() -> usize {
    // SAFETY: the call only reads a setting.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

fn pointer(address: usize) -> *mut u8 {
    with_exposed_provenance_mut(address)
}

/// This counts only whole pages, and allocates nothing.
fn resident_bytes_in(range: Range<usize>) -> usize {
    let (page_bytes, mut pages) = (page_bytes(), [0; 4096]);
    let (first, end) = (range.start.div_ceil(page_bytes), range.end / page_bytes);
    let steps = (first..end).step_by(pages.len());
    let resident_pages = steps.map(|first| {
        let count = pages.len().min(end - first);
        // SAFETY: the call reads no memory, and writes a byte for each of so many pages.
        let outcome = unsafe {
            libc::mincore(pointer(first * page_bytes).cast(), count * page_bytes, pages.as_mut_ptr())
        };
        if outcome == 0 { pages[..count].iter().filter(|&&page| page & 1 == 1).count() } else { 0 }
    });
    resident_pages.sum::<usize>() * page_bytes
}

/// Makes a `range` read as zeros, and returns the pages within it to the system.
///
/// # Safety
///
/// The range must lie in a pool's region, and nothing else may use it.
unsafe fn clear(range: Range<usize>) {
    let page_bytes = page_bytes();
    let start = range.start.next_multiple_of(page_bytes).min(range.end);
    let end = (range.end / page_bytes * page_bytes).max(start);
    // SAFETY: all of these lie within the range, and the mapping is private and anonymous.
    unsafe {
        if madvise(pointer(start).cast(), end - start, Advice::LinuxDontNeed).is_err() {
            pointer(start).write_bytes(0, end - start);
        }
        pointer(range.start).write_bytes(0, start - range.start);
        pointer(end).write_bytes(0, range.end - end);
    }
}

// SAFETY: an array is either the system's, or a range that stays out of `free` until it is put back. All ranges start on a line.
unsafe impl GlobalAlloc for Pool {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match self.take(layout.size(), layout.align()) {
            Some((start, _)) => pointer(start),
            // SAFETY: the caller's promises are passed on.
            None => unsafe { System.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some((start, written)) = self.take(layout.size(), layout.align()) else {
            // SAFETY: the caller's promises are passed on.
            return unsafe { System.alloc_zeroed(layout) };
        };
        if let Some(written) = written {
            // SAFETY: this is part of the range that was just taken.
            unsafe { pointer(written.start).write_bytes(0, written.len()) };
        }
        pointer(start)
    }

    #[inline]
    unsafe fn dealloc(&self, array: *mut u8, layout: Layout) {
        match self.range_of(array, layout.size()) {
            Some(range) => self.put(range),
            // SAFETY: the array is the system's.
            None => unsafe { System.dealloc(array, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, array: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a valid layout.
        let new_layout = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        let moved = match self.range_of(array, layout.size()) {
            Some(range) if bytes >= LEAST_BYTES && self.resize(range.clone(), bytes) => return array,
            // SAFETY: the caller promises that the size is not 0.
            Some(_) => unsafe { self.alloc(new_layout) },
            // A large array of the system's stays there, where it grows without a copy.
            None => match (layout.size() < LEAST_BYTES).then(|| self.take(bytes, layout.align())).flatten() {
                Some((start, _)) => pointer(start),
                // SAFETY: the array is the system's.
                None => return unsafe { System.realloc(array, layout, bytes) },
            },
        };
        if !moved.is_null() {
            // SAFETY: both arrays are live and distinct, and have at least so many bytes.
            unsafe {
                moved.copy_from_nonoverlapping(array, bytes.min(layout.size()));
                self.dealloc(array, layout);
            }
        }
        moved
    }
}

// SAFETY: each call is passed on to the one pool.
unsafe impl GlobalAlloc for PoolAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { POOL.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { POOL.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, array: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe { POOL.dealloc(array, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, array: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { POOL.realloc(array, layout, bytes) }
    }
}
