//! Non-temporal stores, for [bins](super::bins) that will have left the caches by the time that they are read.

use std::mem::needs_drop;

pub const fn can_skip_caches<T>() -> bool {
    cfg!(target_arch = "x86_64") && !needs_drop::<T>() && size_of::<T>().is_multiple_of(8)
}

/// Sets each of the `bins` to the total of its row, with non-temporal stores if those suit its type. An ordinary store would first
/// read the cache line that it overwrites, and evict a line of messages for it.
#[inline(always)]
pub fn write_past_caches<T>(bins: &mut [T], total_of: impl Fn(usize) -> T) {
    let (groups, rest) = bins.as_chunks_mut::<8>();
    for (group, bins) in groups.iter_mut().enumerate() {
        for (nth, bin) in bins.iter_mut().enumerate() {
            // SAFETY: the fence below comes before anything else touches the bin.
            unsafe { store_past_caches(bin, total_of(group * 8 + nth)) };
        }
    }
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has this instruction.
    unsafe {
        std::arch::x86_64::_mm_sfence()
    };
    for (row, bin) in (groups.len() * 8..).zip(rest) {
        *bin = total_of(row);
    }
}

/// # Safety
///
/// No other thread may touch the `place` before this one has made a store fence.
#[inline(always)]
unsafe fn store_past_caches<T>(place: &mut T, item: T) {
    #[cfg(target_arch = "x86_64")]
    if const { can_skip_caches::<T>() } {
        type Word = std::mem::MaybeUninit<u64>;
        let (from, to) = ((&raw const item).cast::<Word>(), std::ptr::from_mut(place).cast::<Word>());
        for nth in 0..size_of::<T>() / 8 {
            // SAFETY: both have that many words, which may include padding, and nothing is lost by not dropping either.
            unsafe {
                let (word, to) = (from.add(nth).read_unaligned(), to.add(nth));
                std::arch::asm!("movnti [{}], {}", in(reg) to, in(reg) word, options(nostack, preserves_flags));
            }
        }
        return;
    }
    *place = item;
}

#[cfg(test)]
mod tests {
    use super::write_past_caches;

    #[test]
    fn totals_of_any_type_reach_their_bins_and_no_others() {
        fn check<T: Clone + Default + PartialEq>(total_of: fn(usize) -> T) {
            for count in [0, 7, 8, 9, 1000] {
                let mut bins = vec![T::default(); count + 2];
                write_past_caches(&mut bins[1..=count], total_of);
                let expected = (0..count).map(total_of);
                assert!(
                    bins.into_iter().eq([T::default()].into_iter().chain(expected).chain([T::default()]))
                );
            }
        }
        check(|row| row as f64 + 0.5);
        check(|row| (row as u8, !row as u64));
        check(|row| [row as u32, 1]);
        check(|row| row as u32 + 1);
        check(|row| row.to_string());
    }
}
