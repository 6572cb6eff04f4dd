//! Waiting less for memory.

pub use lockstep_graph::prefetch_past;
use rustix::mm::{Advice, madvise};

pub const LINE_BYTES: usize = 64;
/// How far ahead an array that is read in order is prefetched.
pub const STREAM_AHEAD_BYTES: usize = 2048;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Kernels before 6.1 refuse this advice.
const MADV_COLLAPSE: i32 = 25;

/// Where the system hands out huge pages unasked, every half-filled buffer could hold 2 MiB more than
/// is budgeted for it.
pub fn decline_huge_pages() {
    let _not_supported = rustix::thread::disable_transparent_huge_pages(true);
}

/// For making arrays that are filled at once, and so can have huge pages at no cost in memory.
pub fn allowing_huge_pages<T>(make: impl FnOnce() -> T) -> T {
    let _not_supported = rustix::thread::disable_transparent_huge_pages(false);
    let made = make();
    decline_huge_pages();
    made
}

/// An array for scattered access, in huge pages if the system has any: a front that crosses thousands
/// of small ones would wait for an address to be translated at nearly every vertex.
pub fn scattered<T: Clone>(item: T, len: usize) -> Vec<T> {
    let mut array = Vec::<T>::with_capacity(len);
    let room = array.spare_capacity_mut().as_mut_ptr_range();
    let start = room.start.cast::<u8>().map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    let bytes = room.end.addr().saturating_sub(start.addr()) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // SAFETY: the pages lie within the array, and this advice changes nothing that they hold.
    let _not_supported = unsafe { madvise(start.cast(), bytes, Advice::LinuxHugepage) };
    array.resize(len, item);
    // SAFETY: as above. Memory that the allocator has reused still has its small pages.
    unsafe { libc::madvise(start.cast(), bytes, MADV_COLLAPSE) };
    array
}

/// Prefetches as many lines as the `items` take up, from so many `bytes` past their start.
#[inline(always)]
pub fn prefetch_all<T>(items: &[T], bytes: usize) {
    let lines = (items.as_ptr().addr() % LINE_BYTES + size_of_val(items)).div_ceil(LINE_BYTES);
    (0..lines).for_each(|line| prefetch_past(items, bytes + line * LINE_BYTES));
}
