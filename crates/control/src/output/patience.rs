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
    is_overdue: Rc<Cell<bool>>,
}

impl Patience {
    pub fn new(is_endless: bool) -> Patience {
        Patience { is_endless: Rc::new(is_endless.into()), ..Patience::default() }
    }

    pub fn end(&self) {
        self.is_endless.set(false);
    }

    /// Whether refusals have lasted for longer than their timeout.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue.get()
    }

    /// Counts a try that has failed, and returns whether the job is to give up.
    pub fn runs_out(&self, io: &Io, refusals: &mut Streak, is_refusal: bool) -> bool {
        self.is_overdue.set(refusals.exceeds(io, is_refusal, TIMEOUT));
        self.is_overdue() && !self.is_endless.get()
    }
}
