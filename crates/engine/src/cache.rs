//! Waiting less for memory.

use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;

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
    array
}

/// The line that is `bytes` past `item`, whether or not there is anything there. The processor's own
/// prefetching stops at every page.
#[inline(always)]
pub fn prefetch_past<T: ?Sized>(item: &T, bytes: usize) {
    let _address = std::ptr::from_ref(item).cast::<u8>().wrapping_add(bytes);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint, and faults on no address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address.cast());
    }
}
