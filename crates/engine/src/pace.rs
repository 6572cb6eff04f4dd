//! Keeps brief work on one thread, since waking the others would cost more than the work does.

use std::cell::RefCell;
use std::panic::Location;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::Result;
use crate::parallel::parallel_calls_on;

/// Work is brief if one thread does it in this time.
const BRIEF: Duration = Duration::from_micros(300);

thread_local! {
    /// The places in the code whose work was brief the last time. That chooses the threads, which no result depends on.
    static BRIEF_PLACES: RefCell<Vec<&'static Location<'static>>> = const { RefCell::new(Vec::new()) };
}

/// As [`parallel_map`](crate::parallel_map), for work that calls the program.
/// If the caller's work was brief before, the other threads join only once it proves not to be.
#[track_caller]
pub(crate) fn parallel_calls<T: Send, U: Send, W: Default>(
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    map: impl Fn(&mut W, T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let (place, has_company) = (Location::caller(), rayon::current_num_threads() > 1);
    let (mut items, busy_nanos, was_brief) = (items.into_iter(), AtomicU64::new(0), forget(place));
    let timed = |memory: &mut W, item| {
        let began = has_company.then(Instant::now);
        let result = map(memory, item);
        busy_nanos.fetch_add(began.map_or(0, |began| began.elapsed().as_nanos() as u64), Relaxed);
        result
    };
    let is_brief = || Duration::from_nanos(busy_nanos.load(Relaxed)) < BRIEF;
    let mut results = Vec::new();
    for threads in [1, usize::MAX].into_iter().skip(usize::from(!was_brief)) {
        if threads > 1 && was_brief && is_brief() {
            break;
        }
        let next = std::iter::from_fn(|| if threads > 1 || is_brief() { items.next() } else { None });
        results.extend(parallel_calls_on(threads, next, timed)?);
    }
    if is_brief() {
        BRIEF_PLACES.with_borrow_mut(|places| places.push(place));
    }
    Ok(results)
}

/// Returns whether `place` was among the brief ones.
fn forget(place: &Location) -> bool {
    BRIEF_PLACES.with_borrow_mut(|places| {
        places.iter().position(|it| std::ptr::eq(*it, place)).map(|nth| places.swap_remove(nth)).is_some()
    })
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
