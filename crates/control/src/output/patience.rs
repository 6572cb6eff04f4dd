//! Whether a job that has its answer gives up when its storage keeps refusing it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::io::{Io, Streak};

/// How long a committed job outlasts errors that should be final, at least. Rights may be restored, and S3 denies knowing an
/// upload for as long as it is completing it, which can take minutes.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// Whether a job goes on bearing refusals after their [`TIMEOUT`]. Its clones share that decision.
#[derive(Clone, Default)]
pub(crate) struct Patience {
    is_endless: Rc<Cell<bool>>,
    /// For how long earlier leaders were refused, until a try fails in another way.
    inherited: Rc<Cell<Duration>>,
    /// For how long refusals had lasted at this leader's last try that failed.
    refused_for: Rc<Cell<Option<Duration>>>,
}

impl Patience {
    pub fn new(is_endless: bool) -> Patience {
        Patience { is_endless: Rc::new(is_endless.into()), ..Patience::default() }
    }

    /// For a job that gives up only if it is told to, and that has been refused for so long already.
    pub fn after(refused_for: Duration) -> Patience {
        Patience { inherited: Rc::new(refused_for.into()), ..Patience::new(true) }
    }

    /// This is known once a try has failed.
    pub fn refused_for(&self) -> Option<Duration> {
        self.refused_for.get()
    }

    pub fn end(&self) {
        self.is_endless.set(false);
    }

    /// Whether refusals have lasted for longer than their timeout.
    pub fn is_overdue(&self) -> bool {
        self.refused_for().is_some_and(|it| it > TIMEOUT)
    }

    /// Counts a try that has failed, and returns whether the job is to give up.
    pub fn runs_out(&self, io: &Io, refusals: &mut Streak, is_refusal: bool) -> bool {
        if !is_refusal {
            self.inherited.take();
        }
        self.refused_for
            .set(Some(self.inherited.get() + refusals.extend(io, is_refusal).unwrap_or_default()));
        self.is_overdue() && !self.is_endless.get()
    }
}
