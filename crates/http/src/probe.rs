//! Asks a process's machine how it is, at a bounded rate, since anyone may call for that without the token.
//!
//! Callers share an answer only if they came before it was asked for.

use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use tokio::time::Interval;

use crate::answer::{Answer, TIMEOUT, await_answer};
use crate::server::pace;

const GAP: Duration = Duration::from_millis(2);

pub(crate) struct Probe<T> {
    ask: Box<dyn Fn(Answer<T>) + Send + Sync>,
    /// With the last answer, and when it was asked for.
    turns: Mutex<(Interval, Option<(Instant, T)>)>,
}

impl<T: Clone> Probe<T> {
    pub fn new(ask: impl Fn(Answer<T>) + Send + Sync + 'static) -> Probe<T> {
        Probe { ask: Box::new(ask), turns: Mutex::new((pace(GAP), None)) }
    }

    /// Returns `None` if the machine does not answer in time.
    pub async fn read(&self) -> Option<T> {
        let came_at = Instant::now();
        let read = async {
            let (turns, last) = &mut *self.turns.lock().await;
            if last.as_ref().is_none_or(|(asked_at, _)| *asked_at < came_at) {
                turns.tick().await;
                *last = Some((Instant::now(), await_answer(TIMEOUT, &self.ask).await?));
            }
            last.as_ref().map(|(_, answer)| answer.clone())
        };
        tokio::time::timeout(TIMEOUT, read).await.ok()?
    }
}
