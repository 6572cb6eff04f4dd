//! The age of a job that a new leader inherits.
//!
//! A job that is queued or paused logs nothing as it waits, and has no members to tell how long that has lasted. The
//! store's clock has dated its first entry and this leader's, in whole seconds. The coordinators' clocks give the
//! fraction, but only if they agree with that, so a wrong one changes the age by no more than the store leaves open.

use std::time::Duration;

use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::ledger::{JobRecord, Ledger};
use crate::log;

/// How much older a job may be than the store proves: two seconds of rounding, and one for writing the entries.
const UNCERTAINTY: Duration = Duration::from_secs(3);

/// For how long after the takeover a job's end waits for the store's dates.
const TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct InheritedAge {
    io: Io,
    /// When this leader took the job over, in real time.
    taken_over_at: Tick,
    /// Gives the age at that moment.
    inquiry: Task<Option<Duration>>,
    is_answered: bool,
}

impl InheritedAge {
    /// To be called at the takeover, which is the `ledger`'s last entry.
    pub fn look_up(io: &Io, config: &Config, record: &JobRecord, ledger: &Ledger) -> InheritedAge {
        let by_clocks = config.unix_seconds(io) - record.tally.status.submitted_unix_seconds;
        let (url, dates) = (config.store_url.clone(), ledger.dates.clone());
        let (submission_position, takeover_position) = (record.submitted_at_position, ledger.length - 1);
        let inquiry = Task::start(io, |io| async move {
            let date = async |position| {
                Some(dates.correct(position, io.persist(|| log::date_of(&io, &url, position)).await.ok()?))
            };
            let (submitted, taken_over) = (date(submission_position).await?, date(takeover_position).await?);
            let least = Duration::from_secs(taken_over.saturating_sub(submitted).saturating_sub(1));
            let by_clocks = Duration::try_from_secs_f64(by_clocks).ok();
            Some(by_clocks.filter(|age| *age >= least && *age - least <= UNCERTAINTY).unwrap_or(least))
        });
        InheritedAge { io: io.clone(), taken_over_at: io.clock().real, inquiry, is_answered: false }
    }

    /// Whether the store had not answered at the last poll, and is still worth waiting for.
    pub fn is_awaited(&self) -> bool {
        !self.is_answered && self.io.clock().real - self.taken_over_at < TIMEOUT
    }

    /// Returns the job's present age, once the store has answered.
    pub fn poll(&mut self) -> Option<Duration> {
        let age = *self.inquiry.poll()?;
        self.is_answered = true;
        Some(age? + (self.io.clock().real - self.taken_over_at))
    }
}
