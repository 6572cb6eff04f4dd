//! Keeps brief work on one thread, since waking the others would cost more than the work does.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use crate::Result;
use crate::parallel::parallel_calls_on;

/// Work is brief if one thread does it in this time.
const BRIEF: Duration = Duration::from_micros(300);

/// Remembers whether one step of a superstep was brief the last time. That chooses the threads, which no result depends on.
#[derive(Default)]
pub(crate) struct Pace {
    was_brief: AtomicBool,
}

impl Pace {
    /// As [`parallel_calls`](crate::parallel_calls). If the work was brief before, the other threads join only once it proves not to be.
    pub fn calls<T: Send, U: Send, W: Default>(
        &self,
        items: impl IntoIterator<Item = T, IntoIter: Send>,
        map: impl Fn(&mut W, T) -> Result<U> + Sync,
    ) -> Result<Vec<U>> {
        let (mut items, busy_nanos) = (items.into_iter(), AtomicU64::new(0));
        let has_company = rayon::current_num_threads() > 1;
        let timed = |memory: &mut W, item| {
            let began = has_company.then(Instant::now);
            let result = map(memory, item);
            busy_nanos.fetch_add(began.map_or(0, |began| began.elapsed().as_nanos() as u64), Relaxed);
            result
        };
        let is_brief = || Duration::from_nanos(busy_nanos.load(Relaxed)) < BRIEF;
        let mut results = Vec::new();
        for threads in [1, usize::MAX].into_iter().skip(usize::from(!self.was_brief.load(Relaxed))) {
            if threads > 1 && self.was_brief.load(Relaxed) && is_brief() {
                break;
            }
            let next = std::iter::from_fn(|| if threads > 1 || is_brief() { items.next() } else { None });
            results.extend(parallel_calls_on(threads, next, timed)?);
        }
        self.was_brief.store(is_brief(), Relaxed);
        Ok(results)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_items_are_mapped_in_order_when_brief_work_turns_out_long() {
        let (pool, pace) = (rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap(), Pace::default());
        for slow_from in [40, 40, 7, 0, 40, 39] {
            let map = |(): &mut (), nth| {
                std::thread::sleep(if nth >= slow_from { BRIEF } else { Duration::ZERO });
                Ok(nth)
            };
            assert_eq!(pool.install(|| pace.calls(0..40, map)).unwrap(), Vec::from_iter(0..40));
        }
    }
}
