//! Sharing work among a worker's threads.

use std::sync::OnceLock;

use parking_lot::Mutex;
use rayon::prelude::*;

use crate::{CallScope, Error, Result, Watched};

/// Maps `items` on all threads, taking them in order, with one working memory for each thread.
/// After an error no more items are begun.
pub fn parallel_map<T: Send, U: Send, W: Default>(
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    map: impl Fn(&mut W, T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    parallel_map_on(usize::MAX, items, map)
}

/// As [`parallel_map_on`], for work that calls the program.
pub(crate) fn parallel_calls_on<T: Send, U: Send, W: Default>(
    threads: usize,
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    map: impl Fn(&mut W, T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let call_scope =
        |memory: &mut Watched<W>, item| CallScope::Data.run(|| map(memory, item)).map(Watched::new);
    Ok(parallel_map_on(threads, items, call_scope)?.into_iter().map(Watched::into_inner).collect())
}

/// As [`parallel_map`], on no more than so many threads.
pub fn parallel_map_on<T: Send, U: Send, W: Default>(
    threads: usize,
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    map: impl Fn(&mut W, T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let queue = Mutex::new(items.into_iter().enumerate());
    let (results, failure) = (Mutex::new(Vec::new()), OnceLock::new());
    on_threads(threads, &|| {
        let (mut memory, mut done) = (W::default(), Vec::new());
        let next = || queue.lock().next();
        while let Some((index, item)) = next() {
            match map(&mut memory, item) {
                Ok(result) => done.push((index, result)),
                Err(error) => {
                    let _only_the_first_counts = failure.set(error);
                    return queue.lock().by_ref().for_each(drop);
                }
            }
        }
        put_in_place(done, &mut results.lock());
    });
    gather(results.into_inner(), failure)
}

/// This and what follows are apart from [`parallel_map_on`] so as to be compiled once for each type of
/// result, and not for each caller in each program.
fn put_in_place<U>(done: Vec<(usize, U)>, results: &mut Vec<Option<U>>) {
    for (index, result) in done {
        if results.len() <= index {
            results.resize_with(index + 1, || None);
        }
        results[index] = Some(result);
    }
}

fn gather<U>(results: Vec<Option<U>>, failure: OnceLock<Error>) -> Result<Vec<U>> {
    match failure.into_inner() {
        Some(error) => Err(error),
        None => Ok(results.into_iter().map(|result| result.expect("each item was mapped")).collect()),
    }
}

/// Not generic, or rayon would be compiled again for each caller in each program: hundreds of times.
fn on_threads(threads: usize, work: &(dyn Fn() + Sync)) {
    (0..threads.min(rayon::current_num_threads())).into_par_iter().for_each(|_| work());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Caller, parallel_calls};

    #[derive(Default)]
    struct Message;

    impl Drop for Message {
        fn drop(&mut self) {
            let thread = rustix::thread::gettid().as_raw_pid();
            assert!(
                Caller::all().iter().any(|it| it.thread == thread && it.call().is_some()),
                "it is not timed"
            );
        }
    }

    #[test]
    fn working_memory_and_the_results_before_an_error_are_dropped_within_a_call_scope() {
        let map = |_: &mut Message, nth| if nth < 99 { Ok(Message) } else { Err(Error::Interrupted) };
        assert!(parallel_calls(0..100, map).is_err());
    }
}
