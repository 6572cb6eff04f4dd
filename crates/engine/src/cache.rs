//! Asking for memory before it is needed. The processor's own prefetching stops at every page.

/// The line that is `bytes` past `item`, whether or not there is anything there.
#[inline(always)]
pub fn prefetch_past<T>(item: &T, bytes: usize) {
    let _address = std::ptr::from_ref(item).cast::<u8>().wrapping_add(bytes);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint, and faults on no address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address.cast());
    }
}
