//! Lends the mesh memory for its buffers while the stage can spare it.
//!
//! A member takes no frames while it works on a home, not even those that it only passes on. Its peers go on sending meanwhile
//! only as far as the buffers reach. See `journal/wide-shuffles.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::member::Assignment;
use crate::memory::{Budget, lend_to_links};

pub struct LinkLoan<'a> {
    assignment: &'a Assignment,
    budget: &'a Budget,
    lent_bytes: AtomicU64,
}

impl<'a> LinkLoan<'a> {
    pub fn new(assignment: &'a Assignment, budget: &'a Budget) -> Self {
        let free_bytes = budget.free_bytes();
        LinkLoan {
            assignment,
            budget,
            lent_bytes: (free_bytes - lend_to_links(assignment, free_bytes)).into(),
        }
    }

    /// Returns how much must be kept free for the mesh beside so many more `bytes`. The loan ends before it could get those refused.
    pub fn beside(&self, bytes: u64) -> u64 {
        let lent_bytes = self.lent_bytes.load(Relaxed);
        if lent_bytes > 0
            && self.budget.free_bytes() + self.budget.pager.held_bytes() < bytes + 2 * lent_bytes
        {
            self.end();
        }
        self.lent_bytes.load(Relaxed)
    }

    fn end(&self) {
        self.lent_bytes.store(0, Relaxed);
        lend_to_links(self.assignment, 0);
    }
}

impl Drop for LinkLoan<'_> {
    fn drop(&mut self) {
        self.end();
    }
}
