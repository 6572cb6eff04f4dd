//! Tells the user what a command is waiting for, once that takes long.

use std::sync::mpsc;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use crate::event_loop::spawn;

/// A call that is still waiting says why after this long, and then at these intervals.
pub(crate) const FIRST_COMPLAINT: Duration = Duration::from_secs(4);
pub(crate) const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);

/// Makes a call that a dead mount would hold for ever, and says what it is waiting for if that takes long.
pub(crate) fn announcing<T>(what: String, call: impl FnOnce() -> T) -> T {
    let (_calling, returned) = mpsc::channel::<()>();
    let announce = move || {
        if returned.recv_timeout(FIRST_COMPLAINT) == Err(RecvTimeoutError::Timeout) {
            tracing::warn!("waiting for {what}");
        }
    };
    spawn("announce", announce).ok();
    call()
}
