//! Whether the input has changed while the job ran, as it is judged before the commit.
//!
//! The coordinator looks first. Its machine may have lost the input's disk and show an old copy, or none at all. So if it finds
//! a fault or cannot look, it asks members on a few machines. The job goes on if one of them finds the input as it was listed,
//! unless two find it changed.

use std::collections::BTreeMap;

use lockstep_protocol::{InputView, Rank};
use lockstep_store::Error;

use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;
use crate::job::input;
use crate::ledger::JobRecord;

const MOST_CHECKERS: usize = 3;

/// A member that has not answered within so many failure timeouts has no say.
const CHECKER_TIMEOUTS: u32 = 6;

pub(super) struct InputCheck {
    own: Task<Result<(), Error>>,
    asked_at: Option<Tick>,
}

impl InputCheck {
    pub fn start(io: &Io, config: &Config, record: &JobRecord) -> InputCheck {
        let own = match record.spec.checkup {
            Some(_) => Task::start(io, |_| async { Ok(()) }),
            None => Task::start(io, |io| input::Original::of(config, record).check_unchanged(io)),
        };
        InputCheck { own, asked_at: None }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.own.obstacle()
    }

    /// Returns `None` until there is a verdict.
    pub fn poll(&mut self, io: &Io, config: &Config, attempt: &mut LiveAttempt) -> Option<Result<(), Error>> {
        let fault = match self.own.poll().cloned() {
            Some(Ok(())) => return Some(Ok(())),
            None if self.obstacle().is_none() => return None,
            fault => fault,
        };
        let by_machine =
            BTreeMap::from_iter(attempt.ranks().map(|rank| (&attempt.worker(rank).machine, rank)));
        let checkers: Vec<Rank> = by_machine.into_values().take(MOST_CHECKERS).collect();
        let views = Vec::from_iter(checkers.iter().filter_map(|&rank| attempt.work(rank)?.input_view));
        let deadline = *self.asked_at.get_or_insert(io.now()) + config.failure_timeout * CHECKER_TIMEOUTS;
        let is_over = views.len() == checkers.len() || io.has_reached(deadline);
        attempt.input_checkers = checkers;
        let changed = views.iter().filter(|it| **it == InputView::Changed).count();
        let is_refuted = changed < 2 && views.contains(&InputView::AsListed);
        if is_refuted { Some(Ok(())) } else { fault }.filter(|_| is_over)
    }
}
