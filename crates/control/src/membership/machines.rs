//! The machines that may have failed as a whole.
//!
//! The workers of a failed machine are found lost one by one, up to a heartbeat apart. So the first loss makes the
//! machine a suspect, until one of its workers is heard from later than it could have failed.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Tick;

/// Processes that are killed or stopped together take up to this long to fall silent.
const FAILURE_SPREAD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Machines {
    first_heard: Option<String>,
    pub are_several: bool,
    /// Each suspect has the time from which a report clears it.
    suspects: BTreeMap<String, Tick>,
}

impl Machines {
    /// Returns whether the report has cleared a suspect.
    pub fn hear(&mut self, machine: &str, now: Tick) -> bool {
        self.are_several |= self.first_heard.get_or_insert_with(|| machine.to_owned()) != machine;
        self.suspected_since(machine).is_some_and(|since| now >= since)
            && self.suspects.remove(machine).is_some()
    }

    /// The only machine is never a suspect, since no attempt could begin without it.
    pub fn suspect(&mut self, machine: &str, failed_by: Tick) {
        if self.are_several {
            self.suspects.insert(machine.to_owned(), failed_by + FAILURE_SPREAD);
        }
    }

    pub fn suspected_since(&self, machine: &str) -> Option<Tick> {
        self.suspects.get(machine).copied()
    }

    /// A machine that has been silent for the failure timeout has no workers left.
    pub fn forget_old(&mut self, now: Tick, failure_timeout: Duration) {
        self.suspects.retain(|_, since| now - *since < failure_timeout);
    }
}
