//! What the failure detectors conclude about an attempt and its members.

use lockstep_protocol::{Rank, WorkerInfo};

use crate::job::attempt::LiveAttempt;
use crate::job::placement::{Crowding, Exclusions};

#[derive(Clone)]
pub(crate) enum Health {
    Sound,
    /// Something is wrong, and the evidence is still coming in.
    Failing(String),
    /// The attempt is over, and the job pauses before the next. Younger jobs need not wait for it.
    Waiting(String),
    /// The attempt must be replaced.
    Over(String),
    /// The job must fail.
    Hopeless(String),
    /// The job must be [held](crate::ledger::JobEvent::Held).
    Unproven(String),
}

/// Members that are to leave by a move.
#[derive(Clone)]
pub(crate) struct Departure {
    /// The ranks are in ascending order.
    pub leavers: Vec<Rank>,
    pub reason: String,
}

/// A member to go on without, and why, in words that follow its name.
pub(super) type Eviction = (Rank, String);

/// The members to go on without for one reason.
#[derive(Default)]
pub(crate) struct Verdict {
    pub evictions: Vec<Eviction>,
    /// Whether the fault lies in their machines, so that no other worker there may take their place.
    pub excludes_machines: bool,
    /// Whether they go for their broken links.
    pub are_cut_off: bool,
    /// This is set if they may do in a larger worker set.
    pub crowding: Option<Crowding>,
    /// Each of these pairs of members changes ranks.
    pub swaps: Vec<[Rank; 2]>,
    /// The workers that were evicted for what has proved to be no fault of theirs.
    pub pardoned: Vec<WorkerInfo>,
}

impl Verdict {
    pub fn reason(&self, attempt: &LiveAttempt) -> Option<String> {
        self.evictions.last().map(|(rank, why)| format!("worker {} {why}", attempt.name(*rank)))
    }

    pub fn impose(&self, exclusions: &mut Exclusions, attempt: &LiveAttempt) {
        self.pardoned.iter().for_each(|worker| exclusions.lift(worker.incarnation, &worker.machine));
        exclusions.swaps.extend(self.swaps.iter().map(|pair| pair.map(|it| attempt.worker(it).incarnation)));
        for (rank, why) in &self.evictions {
            let exclusion = exclusions.impose(attempt, *rank, why, self.excludes_machines);
            (exclusion.is_for_links, exclusion.crowding) = (self.are_cut_off, self.crowding);
        }
    }
}

/// Returns a sentence that names the first of the workers, if there are any. Its verb comes in the singular and the plural.
pub(crate) fn describe_workers<'a>(
    mut workers: impl Iterator<Item = &'a WorkerInfo>,
    [one, several]: [&str; 2],
) -> Option<String> {
    Some(match (&workers.next()?.name, workers.count()) {
        (first, 0) => format!("worker {first} {one}"),
        (first, others) => format!("worker {first} and {others} more {several}"),
    })
}
