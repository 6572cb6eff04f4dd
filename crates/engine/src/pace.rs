//! Wakes only as many threads as the work repays, since waking one can cost more than brief work does.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::Location;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::Result;
use crate::parallel::parallel_calls_on;

/// A thread is woken for each such time of work.
const BRIEF: Duration = Duration::from_micros(300);

thread_local! {
    /// How many threads the work of each place in the code repaid the last time. No result depends on that.
    static THREADS: RefCell<BTreeMap<*const Location<'static>, usize>> = const { RefCell::new(BTreeMap::new()) };
}

/// As [`parallel_map`](crate::parallel_map), for work that calls the program.
/// It begins on as many threads as the caller's work repaid before. The others join once it proves to be longer.
#[track_caller]
pub(crate) fn parallel_calls<T: Send, U: Send, W: Default>(
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    map: impl Fn(&mut W, T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let (place, all) = (std::ptr::from_ref(Location::caller()), rayon::current_num_threads());
    let (mut items, busy_nanos) = (items.into_iter(), AtomicU64::new(0));
    let timed = |memory: &mut W, item| {
        let began = (all > 1).then(Instant::now);
        let result = map(memory, item);
        busy_nanos.fetch_add(began.map_or(0, |began| began.elapsed().as_nanos() as u64), Relaxed);
        result
    };
    let repaid = || (busy_nanos.load(Relaxed) / BRIEF.as_nanos() as u64).clamp(1, all as u64) as usize;
    let mut results = Vec::new();
    for threads in [THREADS.with_borrow(|it| it.get(&place).copied().unwrap_or(all)), all] {
        let mut is_cut_short = false;
        let next = std::iter::from_fn(|| {
            is_cut_short |= threads < all && repaid() >= all.min(2 * threads + 1);
            if is_cut_short { None } else { items.next() }
        });
        results.extend(parallel_calls_on(threads, next, timed)?);
        if !is_cut_short {
            break;
        }
    }
    THREADS.with_borrow_mut(|it| it.insert(place, repaid()));
    Ok(results)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_items_are_mapped_in_order_when_brief_work_turns_out_long() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
        pool.install(|| {
            for slow_from in [40, 40, 7, 0, 40, 39] {
                let map = |(): &mut (), nth| {
                    std::thread::sleep(if nth >= slow_from { BRIEF } else { Duration::ZERO });
                    Ok(nth)
                };
                assert_eq!(parallel_calls(0..40, map).unwrap(), Vec::from_iter(0..40));
            }
        });
    }
}
