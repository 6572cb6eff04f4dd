//! Warnings whose number others decide, and which therefore must not be able to fill a log.

use std::collections::HashMap;
use std::fmt::Display;
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use lockstep_security::Error;

const QUIET: Duration = Duration::from_secs(30);

/// Logs the first of each kind at once, and after that one in a while, with a count of the rest.
#[derive(Default)]
pub(crate) struct RateLimitedLog(HashMap<Discriminant<Error>, (Instant, u64)>);

impl RateLimitedLog {
    pub fn warn(&mut self, what: impl Display, why: &Error) {
        match self.0.get_mut(&discriminant(why)) {
            Some((logged_at, unlogged)) if logged_at.elapsed() < QUIET => return *unlogged += 1,
            Some((_, unlogged @ 1..)) => tracing::warn!("{what}: {why} (and {unlogged} more like this)"),
            _ => tracing::warn!("{what}: {why}"),
        }
        self.0.insert(discriminant(why), (Instant::now(), 0));
    }
}
