//! Carries an answer from a coordinator's or a worker's state machine back to the HTTP request that waits for it.

use std::time::Duration;

use tokio::sync::oneshot;

/// A state machine that takes longer over a question is stuck, or is waiting for the store.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Answer<T>(oneshot::Sender<T>);

impl<T> Answer<T> {
    /// This never blocks. The value is dropped if the request has given up.
    pub fn give(self, value: T) {
        self.0.send(value).ok();
    }
}

/// Puts a question by `ask`, and returns `None` if no answer comes in time. What `ask` returns is dropped only then, or with the answer.
pub(crate) async fn await_answer<T, Call>(
    timeout: Duration,
    ask: impl FnOnce(Answer<T>) -> Call,
) -> Option<T> {
    let (sender, receiver) = oneshot::channel();
    let _call = ask(Answer(sender));
    tokio::time::timeout(timeout, receiver).await.ok()?.ok()
}
