//! How long a client keeps trying each kind of request.

use std::time::{Duration, Instant};

use crate::Error;
use crate::slow_calls::announcing;

/// Long enough for a standby to take over, at the default failure timeout.
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(15);

/// Long enough to outlast a store that is down for a minute.
pub(super) const CHANGE_TIMEOUT: Duration = Duration::from_secs(90);

pub(super) const SHORTEST_RETRY_DELAY: Duration = Duration::from_millis(2);
pub(super) const LONGEST_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Repeats a call to storage through an outage of limited length, and says what it is waiting for.
pub(super) fn outlast_outage<T>(
    what: &str,
    call: impl Fn() -> lockstep_store::Result<T>,
) -> Result<T, Error> {
    let (began, mut has_complained) = (Instant::now(), false);
    loop {
        match announcing(what.to_owned(), &call) {
            Err(lockstep_store::Error::Unavailable(why)) if began.elapsed() < CHANGE_TIMEOUT => {
                if !std::mem::replace(&mut has_complained, true) {
                    tracing::warn!("waiting for {what}: {why}");
                }
                std::thread::sleep(LONGEST_RETRY_DELAY)
            }
            result => return Ok(result?),
        }
    }
}
