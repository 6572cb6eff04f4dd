//! Finds the newcomers that cannot reach a job's members, such as new machines behind a firewall.
//!
//! A broken link does not say which of its ends is at fault. But if it lies between the workers that the job has had and one that
//! has just come, then the first have the graph and the checkpoint, and the second has nothing. So the newcomer goes, without another try.

use std::collections::BTreeSet;

use lockstep_protocol::{Incarnation, Rank};

use super::broken::Complaint;
use crate::job::attempt::LiveAttempt;
use crate::job::health::table::{Cause, Finding};
use crate::job::placement::Placer;

#[derive(Default)]
pub(super) struct Newcomers {
    /// The members of the last attempt that this leader has seen make all of its links. All other workers are newcomers.
    veterans: BTreeSet<Incarnation>,
    /// Whether that is the present attempt.
    has_linked: bool,
}

impl Newcomers {
    pub fn begin_attempt(&mut self) {
        self.has_linked = false;
    }

    pub fn observe(&mut self, attempt: &LiveAttempt) {
        if !self.has_linked && attempt.furthest().is_some() {
            self.veterans = attempt.workers().map(|it| it.incarnation).collect();
            self.has_linked = true;
        }
    }

    /// Whether any of these links lies between a veteran and a newcomer.
    pub fn are_involved(&self, complaints: &[Complaint], attempt: &LiveAttempt) -> bool {
        complaints.iter().any(|&(a, b)| self.is_veteran(a, attempt) != self.is_veteran(b, attempt))
    }

    /// Returns `None` if the fault may as well be a veteran's, or if the job cannot go on without these newcomers.
    pub fn blame(&self, complaints: &[Complaint], placer: &Placer) -> Option<Vec<Finding>> {
        let (mut veterans, mut newcomers) = (BTreeSet::new(), BTreeSet::new());
        for &(a, b) in complaints {
            let (veteran, newcomer) = match [a, b].map(|rank| self.is_veteran(rank, placer.attempt)) {
                [true, true] => return None,
                [true, false] => (a, b),
                [false, true] => (b, a),
                [false, false] => continue,
            };
            veterans.insert(veteran);
            newcomers.insert(newcomer);
        }
        let newcomers = Vec::from_iter(newcomers);
        let finding = |&rank| Cause::CutOff.of(rank, "cannot reach the workers that the job had before it");
        (veterans.len() >= self.veterans.len().clamp(1, 2) && placer.can_spare(&newcomers))
            .then(|| newcomers.iter().map(finding).collect())
    }

    fn is_veteran(&self, rank: Rank, attempt: &LiveAttempt) -> bool {
        self.veterans.contains(&attempt.worker(rank).incarnation)
    }
}
