//! A thread that keeps looking at something, and keeps each change that it sees.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

/// The thread ends after this is dropped.
pub struct Poller<T>(Arc<Mutex<Vec<T>>>);

impl<T: Clone + Send + 'static> Poller<T> {
    /// `look` is shown the last thing kept, and gives what is new, if anything.
    pub fn start(interval: Duration, mut look: impl FnMut(Option<T>) -> Option<T> + Send + 'static) -> Self {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let shared = Arc::downgrade(&seen);
        thread::spawn(move || {
            while let Some(seen) = shared.upgrade() {
                let last = seen.lock().last().cloned();
                if let Some(new) = look(last) {
                    seen.lock().push(new);
                }
                drop(seen);
                thread::sleep(interval);
            }
        });
        Poller(seen)
    }

    pub fn latest(&self) -> Option<T> {
        self.0.lock().last().cloned()
    }

    /// What was kept, from the one at `index` on.
    pub fn since(&self, index: usize) -> Vec<T> {
        self.0.lock()[index..].to_vec()
    }
}
