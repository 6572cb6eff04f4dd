//! Whether the input has changed while the job ran, as it is judged before the commit.
//!
//! The coordinator looks first. Its machine may have lost the input's disk and show an old copy, or none at all. So if it finds
//! a fault or cannot look, it asks workers on a few machines, members first. The job goes on if one of them finds the input as it was listed,
//! unless two find it changed. While nobody can tell, they are asked again and again.

use std::collections::BTreeSet;

use lockstep_protocol::{Incarnation, InputQuestion, Opinion};
use lockstep_store::Error;

use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::input;
use crate::ledger::JobRecord;
use crate::output::patience::Patience;

const MOST_CHECKERS: usize = 3;

/// A worker that has not answered within so many failure timeouts has no say.
const CHECKER_TIMEOUTS: u32 = 6;

pub(super) struct InputCheck {
    own: Task<Result<(), Error>>,
    question: InputQuestion,
    checkers: Vec<Incarnation>,
    asked_at: Option<Tick>,
}

impl InputCheck {
    pub fn start(io: &Io, config: &Config, record: &JobRecord, patience: Patience) -> InputCheck {
        let mut original = input::Original::of(config, record);
        original.patience = patience;
        let own = match record.spec.checkup {
            Some(_) => Task::start(io, |_| async { Ok(()) }),
            None => Task::start(io, |io| original.check_unchanged(io)),
        };
        let question = InputQuestion {
            id: 0,
            listing: record.started().listing.clone(),
            ignore_fstab: record.ignore_fstab,
        };
        InputCheck { own, question, checkers: Vec::new(), asked_at: None }
    }

    pub fn question_for(&self, worker: Incarnation) -> Option<&InputQuestion> {
        self.checkers.contains(&worker).then_some(&self.question)
    }

    pub fn obstacle(&self) -> Option<String> {
        self.own.obstacle()
    }

    /// Returns `None` until there is a verdict.
    pub fn poll(
        &mut self,
        &Context { io, config, membership, .. }: &Context,
        record: &JobRecord,
        attempt: &LiveAttempt,
    ) -> Option<Result<(), Error>> {
        let fault = match self.own.poll().cloned() {
            Some(Ok(())) => return Some(Ok(())),
            None if self.obstacle().is_none() => return None,
            fault => fault,
        };
        let asked_at = *self.asked_at.get_or_insert_with(|| {
            let others = membership.joined_for(record).filter(|it| it.build == record.started().build);
            let mut machines = BTreeSet::new();
            let checkers = attempt.workers().chain(others).filter(|it| machines.insert(&it.machine));
            self.checkers = checkers.take(MOST_CHECKERS).map(|it| it.incarnation).collect();
            self.question.id = io.nonce();
            io.now()
        });
        let views =
            Vec::from_iter(self.checkers.iter().filter_map(|&it| membership.input_view(it, &self.question)));
        let is_late = io.has_reached(asked_at + config.failure_timeout * CHECKER_TIMEOUTS);
        let is_over = views.len() == self.checkers.len() || is_late;
        let changed = views.iter().filter(|it| **it == Opinion::Bad).count();
        let is_refuted = changed < 2 && views.contains(&Opinion::Sound);
        let verdict = if is_refuted { Some(Ok(())) } else { fault };
        // A new question would break off a look that is merely slow.
        let is_looking =
            |it| self.checkers.contains(&it) && membership.input_view(it, &self.question).is_none();
        if verdict.is_none() && is_late && !membership.joined_for(record).any(|it| is_looking(it.incarnation))
        {
            self.asked_at = None;
        }
        verdict.filter(|_| is_over)
    }
}
