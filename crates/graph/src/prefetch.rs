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

/// Prefetches an item of a `table`. An `index` beyond its end is harmless.
#[inline(always)]
pub(crate) fn prefetch_at<T>(table: &[T], index: usize) {
    prefetch_past(table, index.wrapping_mul(size_of::<T>()));
}

/// Prefetches for a counting sort that has come to `keys[index]`: the cursor of a later key, and the place in `out` that
/// the cursor of a nearer one points to.
#[inline(always)]
pub(crate) fn prefetch_for_sort<T>(keys: &[u32], index: usize, cursors: &[u32], out: &[T]) {
    if let Some(&later) = keys.get(index + ITEMS_AHEAD) {
        prefetch_at(cursors, later as usize);
        prefetch_at(out, cursors[keys[index + ITEMS_AHEAD / 2] as usize] as usize);
    }
}
