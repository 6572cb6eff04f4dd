//! The way back from a process's machine to a request that waits.

use std::time::Duration;

use tokio::sync::oneshot;

/// A machine that takes longer over a question is stuck, or is waiting for the store.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Answer<T>(oneshot::Sender<T>);

impl<T> Answer<T> {
    /// Never blocks. Nobody need be waiting any more.
    pub fn give(self, value: T) {
        self.0.send(value).ok();
    }
}

/// What `ask` returns is kept for as long as the answer is awaited.
pub(crate) async fn await_answer<T, Call>(
    timeout: Duration,
    ask: impl FnOnce(Answer<T>) -> Call,
) -> Option<T> {
    let (sender, receiver) = oneshot::channel();
    let _call = ask(Answer(sender));
    tokio::time::timeout(timeout, receiver).await.ok()?.ok()
}
