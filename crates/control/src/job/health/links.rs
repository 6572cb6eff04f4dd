//! Whether broken links are worth another try, and if not, which of their ends to evict.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{Incarnation, Rank};

use super::vertex_cover::vertex_cover;
use crate::job::LiveAttempt;
use crate::job::staffing::Bars;

const MOST_RETRIES: u32 = 2;

/// From the member that complained to the one that it named.
pub(super) type Complaint = (Rank, Rank);

/// Those that have ended attempts since the job last advanced.
#[derive(Default)]
pub(super) struct BrokenLinks {
    retries: u32,
    broken: BTreeSet<[Incarnation; 2]>,
    /// Those that have cost an eviction, from the worker that complained to the one that it named.
    lasting: BTreeSet<(Incarnation, Incarnation)>,
}

impl BrokenLinks {
    /// For an attempt that ends with nothing else to explain these.
    pub fn count(&mut self, complaints: &[Complaint], attempt: &LiveAttempt) {
        self.retries += 1;
        self.broken.extend(complaints.iter().map(|&link| ends(attempt, link)));
    }

    /// A link that was reset may well work at the next try. One that was silent has had its chance.
    pub fn persist(&self, complaints: &[Complaint], attempt: &LiveAttempt, timeout: Duration) -> bool {
        self.retries >= MOST_RETRIES
            || complaints.iter().any(|&link| {
                attempt.stalled_for(link.0) > timeout * 3 / 4 || self.broken.contains(&ends(attempt, link))
            })
    }

    /// One broken link does not say which end is at fault. So the earlier ones are judged again with the
    /// new, and a worker that was evicted for another's fault is let off.
    pub fn blame(&mut self, complaints: &[Complaint], attempt: &LiveAttempt, bars: &mut Bars) -> Vec<Rank> {
        let worker = |rank| attempt.worker(rank).incarnation;
        // A member names only the first peer that it misses, so one that hears nobody accuses a sound one.
        // A complaint that no other member bears out, though one could, is turned on the one that made it.
        let stands_alone = |named| {
            attempt.seats().len() > 2 && complaints.iter().filter(|link| link.1 == named).count() == 1
        };
        self.lasting.extend(complaints.iter().map(|&(reporter, named)| match stands_alone(named) {
            true => (worker(named), worker(reporter)),
            false => (worker(reporter), worker(named)),
        }));
        let culprits = vertex_cover(self.lasting.iter().copied().collect());
        let suspects = self.lasting.iter().flat_map(|&(reporter, named)| [reporter, named]);
        suspects.filter(|suspect| !culprits.contains(suspect)).for_each(|cleared| bars.lift(cleared));
        culprits.into_iter().filter_map(|culprit| attempt.rank_of(culprit)).collect()
    }
}

fn ends(attempt: &LiveAttempt, (reporter, named): Complaint) -> [Incarnation; 2] {
    let [a, b] = [reporter, named].map(|rank| attempt.worker(rank).incarnation);
    [a.min(b), a.max(b)]
}
