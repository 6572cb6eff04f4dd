//! Sharing work among a worker's threads.

use parking_lot::Mutex;
use rayon::prelude::*;

use crate::Result;

/// Maps `items` on all threads, taking them in order, with one working memory for each thread.
/// After an error no more items are begun.
pub fn parallel_map<T: Send, U: Send, W: Default>(
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    map: impl Fn(&mut W, T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    parallel_map_on(usize::MAX, items, map)
}

/// As [`parallel_map`], on no more than so many threads.
pub fn parallel_map_on<T: Send, U: Send, W: Default>(
    threads: usize,
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    map: impl Fn(&mut W, T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let queue = Mutex::new(items.into_iter().enumerate());
    let work = |_| {
        let (mut memory, mut done) = (W::default(), Vec::new());
        let next = || queue.lock().next();
        while let Some((index, item)) = next() {
            done.push((index, map(&mut memory, item).inspect_err(|_| queue.lock().by_ref().for_each(drop))?));
        }
        Ok(done)
    };
    let by_thread: Vec<Vec<(usize, U)>> =
        (0..threads.min(rayon::current_num_threads())).into_par_iter().map(work).collect::<Result<_>>()?;
    let mut done: Vec<(usize, U)> = by_thread.into_iter().flatten().collect();
    done.sort_by_key(|&(index, _)| index);
    Ok(done.into_iter().map(|(_, result)| result).collect())
}
