//! Forgetting the jobs that ended before a position of the log, the *base*, all of which have expired.
//!
//! A job that was open at the base is *carried* over it: the past says where its earlier entries are.
//!
//! Invariant: a ledger that begins with the [`Past`] at a base and its carried jobs, and takes the entries from there on, is the one that has taken
//! all entries and then forgotten the same jobs.

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_protocol::{JobId, OlderJobs};
use serde::{Deserialize, Serialize};

use super::{Entry, JobRecord, Leadership, Ledger, PREDECESSORS_KEPT, Roster, RosterItem};

/// All that the entries before a base leave, apart from their jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Past {
    pub base: u64,
    leaders: Vec<(u64, Leadership)>,
    submissions: usize,
    last_failure_unix_seconds: f64,
    /// These two may be of a later time. Taking the entries until then again leaves them as they are.
    most_workers: u32,
    silent_workers: u32,
    #[serde(default)]
    carried: Vec<CarriedJob>,
    /// It is empty in the snapshots of format 5.
    #[serde(default)]
    pub forgotten: Arc<Roster>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CarriedJob {
    id: JobId,
    /// See [`JobRecord::number`].
    number: usize,
    /// Those of its [positions](JobRecord::positions) that are before the base.
    positions: Vec<u64>,
}

impl Past {
    /// Whether its roster has every job that it leaves out.
    pub fn has_roster(&self) -> bool {
        self.forgotten.jobs().len() + self.carried.len() == self.submissions
    }

    /// Returns the positions from which the carried jobs are made again, in their order.
    pub fn carried_positions(&self) -> Vec<u64> {
        Vec::from_iter(BTreeSet::from_iter(self.carried.iter().flat_map(|job| job.positions.clone())))
    }

    /// Returns where the job that is carried under this id was submitted. No id has two, since a retry follows an end.
    pub fn first_position_of(&self, id: &JobId) -> Option<u64> {
        self.carried.iter().find(|job| job.id == *id).map(|job| job.positions[0])
    }
}

impl JobRecord {
    /// A migration gives a job an earlier `submitted_at_position` than this.
    pub fn first_position(&self) -> u64 {
        self.positions[0]
    }

    /// Returns the last base that leaves this job in the ledger, or `None` if every base does.
    pub(crate) fn last_base(&self) -> Option<u64> {
        self.ended_at_position.map(|ended| ended.max(self.first_position()))
    }

    pub(crate) fn has_ended_before(&self, base: u64) -> bool {
        self.last_base().is_some_and(|last| last < base)
    }
}

impl Ledger {
    /// `recalled` has [recalled](Ledger::recall) the past's carried jobs.
    pub(crate) fn after(past: Past, recalled: Ledger) -> Ledger {
        let Past {
            base,
            leaders,
            submissions,
            last_failure_unix_seconds,
            most_workers,
            silent_workers,
            carried,
            forgotten,
        } = past;
        let Ledger { jobs, open_jobs, .. } = recalled;
        let mut ledger = Ledger {
            base,
            submissions,
            most_workers,
            silent_workers,
            forgotten,
            jobs,
            open_jobs,
            ..Ledger::default()
        };
        carried.iter().for_each(|job| ledger.record_mut(&job.id).number = job.number);
        for (position, leadership) in leaders {
            ledger.length = position;
            ledger.apply(Entry::Leader(leadership));
        }
        Ledger { length: base, last_forgotten_failure_unix_seconds: last_failure_unix_seconds, ..ledger }
    }

    /// Every job, also those that have been retried.
    pub(crate) fn runs(&self) -> impl Iterator<Item = &JobRecord> {
        self.jobs.values().flat_map(|newest| newest.earlier_runs.iter().chain([newest]))
    }

    pub(crate) fn past_before(&self, base: u64) -> Past {
        let (forgotten, kept): (Vec<_>, Vec<_>) = self.runs().partition(|job| job.has_ended_before(base));
        let (carried, later): (Vec<_>, Vec<_>) =
            kept.into_iter().partition(|job| job.first_position() < base);
        let carry = |job: &JobRecord| CarriedJob {
            id: job.id.clone(),
            number: job.number,
            positions: job.positions.iter().copied().filter(|&position| position < base).collect(),
        };
        let mut older = OlderJobs {
            last_failure_unix_seconds: self.last_forgotten_failure_unix_seconds,
            ..OlderJobs::default()
        };
        forgotten.iter().for_each(|job| older.add(&job.tally.status, true));
        let earlier_leaders = self.leaders.partition_point(|(position, _)| *position < base);
        Past {
            base,
            leaders: self.leaders[earlier_leaders.saturating_sub(PREDECESSORS_KEPT + 1)..earlier_leaders]
                .to_vec(),
            submissions: self.submissions - later.len(),
            last_failure_unix_seconds: older.last_failure_unix_seconds,
            most_workers: self.most_workers,
            silent_workers: self.silent_workers,
            carried: carried.into_iter().map(carry).collect(),
            forgotten: self
                .forgotten
                .with(forgotten.iter().map(|job| RosterItem::new(&job.id, job.first_position())))
                .into(),
        }
    }

    pub(crate) fn forget(&mut self, past: &Past) {
        (self.base, self.last_forgotten_failure_unix_seconds) = (past.base, past.last_failure_unix_seconds);
        self.forgotten = past.forgotten.clone();
        let stays = |job: &JobRecord| {
            job.first_position() >= past.base || past.first_position_of(&job.id) == Some(job.first_position())
        };
        self.jobs.retain(|_, newest| {
            newest.earlier_runs.retain(stays);
            stays(newest)
        });
        self.unsettled.retain(|(position, _)| *position >= past.base);
        let oldest_needed = past.leaders.first().map_or(0, |(position, _)| *position);
        self.leaders.retain(|(position, _)| *position >= oldest_needed);
    }

    pub(super) fn note_position(&mut self, id: &JobId) {
        let (own, author) = (self.length, self.leaders.last().map(|(position, _)| *position));
        let positions = &mut self.record_mut(id).positions;
        let (is_new, last) = (positions.is_empty(), positions.iter().rev().take(2).max().copied());
        positions.extend((last != Some(own)).then_some(own));
        positions.extend(author.filter(|&author| author != own && (is_new || Some(author) > last)));
    }

    /// Takes what the object at a position has for the jobs that are being made again. `first_of` says where each of those was submitted.
    pub(crate) fn recall(
        &mut self,
        first_of: impl Fn(&JobId) -> Option<u64>,
        position: u64,
        mut entries: Vec<Entry>,
    ) {
        entries
            .retain(|entry| entry.job().is_none_or(|id| first_of(id).is_some_and(|first| position >= first)));
        self.length = position;
        self.extend(entries);
    }
}
