//! Whether any try at a request may still take effect. The library tries again by itself, so only the layer beneath it can tell.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

tokio::task_local! {
    /// How many of this task's requests may still take effect.
    static UNANSWERED: Arc<AtomicUsize>;
}

/// Every request calls this just before it is sent.
pub(super) fn note_request() {
    UNANSWERED.try_with(|count| count.fetch_add(1, Relaxed)).ok();
}

/// A request calls this if it has not left this machine, or if the provider itself has answered it.
pub(super) fn note_answer() {
    UNANSWERED.try_with(|count| count.fetch_sub(1, Relaxed)).ok();
}

/// Returns the call's outcome, and how many of its requests have had no answer.
pub(super) async fn count<T>(call: impl Future<Output = T>) -> (T, usize) {
    let unanswered = Arc::new(AtomicUsize::new(0));
    (UNANSWERED.scope(unanswered.clone(), call).await, unanswered.load(Relaxed))
}
