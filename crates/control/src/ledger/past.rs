//! Forgetting the jobs that were submitted before a position of the log, the *base*, all of which have expired.
//!
//! Invariant: a ledger that begins with the [`Past`] at a base, and takes the entries from there on, is the one that has taken
//! all entries and then forgotten the same jobs.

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
    /// It is empty in the snapshots of format 5.
    #[serde(default)]
    pub forgotten: Arc<Roster>,
}

impl Past {
    /// Whether its roster has every job that it leaves out.
    pub fn has_roster(&self) -> bool {
        self.forgotten.jobs().len() == self.submissions
    }
}

impl JobRecord {
    /// A migration gives a job an earlier `submitted_at_position` than this.
    pub fn first_position(&self) -> u64 {
        self.positions[0]
    }
}

impl Ledger {
    pub(crate) fn after(past: Past) -> Ledger {
        let Past {
            base,
            leaders,
            submissions,
            last_failure_unix_seconds,
            most_workers,
            silent_workers,
            forgotten,
        } = past;
        let mut ledger =
            Ledger { base, submissions, most_workers, silent_workers, forgotten, ..Ledger::default() };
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
        let (forgotten, kept): (Vec<_>, Vec<_>) = self.runs().partition(|job| job.first_position() < base);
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
            submissions: self.submissions - kept.len(),
            last_failure_unix_seconds: older.last_failure_unix_seconds,
            most_workers: self.most_workers,
            silent_workers: self.silent_workers,
            forgotten: self
                .forgotten
                .with(forgotten.iter().map(|job| RosterItem::new(&job.id, job.first_position())))
                .into(),
        }
    }

    pub(crate) fn forget(&mut self, past: &Past) {
        (self.base, self.last_forgotten_failure_unix_seconds) = (past.base, past.last_failure_unix_seconds);
        self.forgotten = past.forgotten.clone();
        self.jobs.retain(|_, newest| {
            newest.earlier_runs.retain(|job| job.first_position() >= past.base);
            newest.first_position() >= past.base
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

    /// Takes what the object at a position has for the one job that was submitted at `first`, which is being made again.
    pub(crate) fn recall(&mut self, id: &JobId, first: u64, position: u64, mut entries: Vec<Entry>) {
        entries.retain(|entry| match entry.job() {
            Some(job) => job == id && position >= first,
            None => matches!(entry, Entry::Leader(_)),
        });
        self.length = position;
        self.extend(entries);
    }
}
