//! What the system says of this process's memory, and how the allocator should treat it in each stage.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use lockstep_engine::children;
use rustix::process::{Resource, getrlimit};

use super::files;
use super::pool::POOL;

/// Even when memory is freed eagerly, each thread's arena may keep this much at its end.
pub const ARENA_SLACK_BYTES: u64 = 4 << 20;
const LEAST_ARENA_SLACK_BYTES: u64 = 512 << 10;

static PEAK_BYTES: AtomicU64 = AtomicU64::new(0);
static REPLICA_BYTES: AtomicU64 = AtomicU64::new(0);
static IS_NEAR_LIMIT: AtomicBool = AtomicBool::new(false);
static KEEPS_FREED_MEMORY: AtomicBool = AtomicBool::new(false);

/// These and the next two include the program's [other processes](children).
pub fn resident_and_peak_bytes() -> [u64; 2] {
    let [own_bytes, own_peak_bytes] = status_bytes("self", ["VmRSS:", "VmHWM:"]);
    let bytes = own_bytes + children_bytes();
    [bytes, PEAK_BYTES.fetch_max(bytes, Ordering::Relaxed).max(bytes).max(own_peak_bytes)]
}

/// This includes the worker's [files in memory](files).
pub fn resident_bytes() -> u64 {
    status_bytes("self", ["VmRSS:"])[0] + children_bytes() + files::bytes_in_memory()
}

/// The same without the pages of files on disk, which the kernel can take back.
pub fn private_resident_bytes() -> u64 {
    status_bytes("self", ["RssAnon:"])[0]
        + children_bytes()
        + files::bytes_in_memory()
        + REPLICA_BYTES.load(Ordering::Relaxed)
}

/// Notes the size of the copy of the whole graph, which is mapped from a file in memory.
pub fn set_replica_bytes(bytes: u64) {
    REPLICA_BYTES.store(bytes, Ordering::Relaxed);
}

/// This leaves out the pages of files, which they share.
pub(super) fn children_bytes() -> u64 {
    children::all().iter().map(|child| status_bytes(&child.to_string(), ["RssAnon:"])[0]).sum()
}

fn status_bytes<const N: usize>(process: &str, labels: [&str; N]) -> [u64; N] {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    labels.map(|label| {
        let kibibytes = status
            .lines()
            .find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse::<u64>().ok());
        kibibytes.unwrap_or(0) << 10
    })
}

/// For the first load, which frees the raw edges bit by bit: they must leave the process as they go. And after a
/// superstep that spilled, or each thread's arena would come to keep the most messages that it ever held.
/// An open [pool](super::pool) is closed for good.
pub fn free_eagerly() {
    POOL.close();
    free_heap_eagerly();
}

/// The same for a stage that is not short of memory, and so leaves the pool as it is.
pub fn free_heap_eagerly() {
    KEEPS_FREED_MEMORY.store(false, Ordering::Relaxed);
    let is_near_limit = IS_NEAR_LIMIT.load(Ordering::Relaxed);
    tune_allocator(512 << 10, if is_near_limit { LEAST_ARENA_SLACK_BYTES } else { ARENA_SLACK_BYTES } as i32);
}

/// For plans, supersteps and the steps of renumbering, which each allocate much the same again: fresh pages would cost a fault apiece.
/// What was freed under the other policy is returned first.
pub fn keep_freed_memory() {
    if !IS_NEAR_LIMIT.load(Ordering::Relaxed) && !KEEPS_FREED_MEMORY.swap(true, Ordering::Relaxed) {
        tune_allocator(32 << 20, i32::MAX);
    }
}

/// [Keeps freed memory](keep_freed_memory) for one stage of a load.
pub fn reusing_freed_memory<T>(stage: impl FnOnce() -> T) -> T {
    keep_freed_memory();
    let outcome = stage();
    free_heap_eagerly();
    outcome
}

/// Opens the [pool](super::pool), unless the process has come near its limit. The pool maps far more addresses than it uses, so it also
/// stays shut where the system counts those as memory.
pub(super) fn open_pool(most_bytes: usize) {
    let is_strict =
        std::fs::read_to_string("/proc/sys/vm/overcommit_memory").is_ok_and(|it| it.trim() == "2");
    let has_limit = [Resource::As, Resource::Data].into_iter().any(|it| getrlimit(it).current.is_some());
    if !(is_strict || has_limit || IS_NEAR_LIMIT.load(Ordering::Relaxed)) {
        POOL.open(most_bytes);
    }
}

/// Makes the allocator return freed memory at once, for a process that has come near its limit. From now on it frees eagerly in every stage, and its arenas keep next to nothing.
pub fn never_keep_freed_memory() {
    if !IS_NEAR_LIMIT.swap(true, Ordering::Relaxed) {
        free_eagerly();
    }
}

/// Unmaps the pages of this binary's code and constants, which come back from the page cache as they are used. The kernel maps
/// far more than is used, by an amount that depends on how the file came into its cache, and all of it counts as resident.
pub fn return_code_pages() {
    static CONSTANT: u8 = 1;
    let own_addresses = [return_code_pages as *const () as usize, &raw const CONSTANT as usize];
    let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    let mut own = None;
    for words in mappings.lines().map(|line| Vec::from_iter(line.split_whitespace())) {
        match words[..] {
            [range, "r--p" | "r-xp", ..] => {
                own = addresses_in(range).filter(|range| own_addresses.iter().any(|it| range.contains(it)))
            }
            // A page that has been written to, as by a debugger, is no longer what the file has.
            ["Anonymous:", kibibytes, ..] => {
                if let Some(range) = own.take().filter(|_| kibibytes == "0") {
                    // SAFETY: the mapping lasts as long as this code, cannot be written, and has only the file's own pages.
                    unsafe { libc::madvise(range.start as *mut _, range.len(), libc::MADV_DONTNEED) };
                }
            }
            _ => {}
        }
    }
}

fn addresses_in(range: &str) -> Option<Range<usize>> {
    let (start, end) = range.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

fn tune_allocator(map_from_bytes: i32, keep_bytes: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: these only set the allocator's policy, under its own locks.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, map_from_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, keep_bytes);
    }
    trim_heap();
}

/// Returns the heap's free pages to the system.
pub fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only releases free pages, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
