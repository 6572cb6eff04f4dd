//! Keeps several requests to a bucket under way, so that one's wait is another's time to work.
//!
//! One request at a time left a 100 MB/s link idle for two thirds of loading (`journal/bucket-io.md`).

/// Runs `work` so that its parallel maps have `threads` threads, which end with it. If that is no more
/// than there are, or they cannot be started, it runs on the usual ones.
pub fn on_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    if threads > rayon::current_num_threads()
        && let Ok(pool) =
            rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "read".into()).build()
    {
        return pool.install(work);
    }
    work()
}
