//! Asking for memory before it is needed.

/// A loop that visits a large table at random prefetches for the item that comes so much later. A processor left to
/// itself looks only a few items ahead.
pub(crate) const ITEMS_AHEAD: usize = 32;

/// Prefetches the line that is `bytes` past `item`, whether or not there is anything there. The
/// processor's own prefetching stops at every page.
#[inline(always)]
pub fn prefetch_past<T: ?Sized>(item: &T, bytes: usize) {
    let _address = std::ptr::from_ref(item).cast::<u8>().wrapping_add(bytes);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint, and faults on no address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}
