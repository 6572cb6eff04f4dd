//! Reads of the log that callers share.
//!
//! Anybody may ask for an old job, and reading it may be dear. So one is read at a time, for all who wait for it, and the last
//! few are kept.

use std::collections::VecDeque;

use lockstep_protocol::{Refusal, Reply};
use lockstep_store::Error;

use super::decision::SubmissionDecision;
use crate::Tick;
use crate::io::{Io, Task};

const MOST_KEPT: usize = 32;

pub(super) struct Lookups<K, V> {
    running: Option<Task<(K, Result<V, Error>)>>,
    /// Each comes with the time at which it ended. The newest is first.
    finished: VecDeque<(K, Result<V, Error>, Tick)>,
}

impl<K, V> Default for Lookups<K, V> {
    fn default() -> Self {
        Lookups { running: None, finished: VecDeque::new() }
    }
}

impl<K: PartialEq + 'static, V: 'static> Lookups<K, V> {
    pub fn step(&mut self, io: &Io) {
        if let Some((key, outcome)) = Task::take_result(&mut self.running) {
            self.finished.truncate(MOST_KEPT - 1);
            self.finished.push_front((key, outcome, io.now()));
        }
    }

    /// Returns what `read` gives, or what to do for as long as that is not known. A refusal names the `subject`.
    /// The caller came at the time `since`, and is told of no failure before that.
    pub fn find(
        &mut self,
        io: &Io,
        (key, since): (K, Tick),
        subject: impl FnOnce() -> String,
        read: impl AsyncFnOnce(Io) -> Result<V, Error> + 'static,
    ) -> Result<&V, Box<SubmissionDecision>> {
        let mut finished = self.finished.iter();
        match finished.find(|(it, outcome, ended)| *it == key && (outcome.is_ok() || *ended >= since)) {
            Some((_, Ok(found), _)) => Ok(found),
            Some((_, Err(error), _)) => {
                let why = format!("cannot read {}: {error}", subject());
                Err(SubmissionDecision::Tell(Reply::Refused(Refusal::Other, why)).into())
            }
            None => {
                self.running
                    .get_or_insert_with(|| Task::start(io, |io| async move { (key, read(io).await) }));
                Err(SubmissionDecision::Wait.into())
            }
        }
    }
}
