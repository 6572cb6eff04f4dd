//! What to do when members find an input file missing, changed or damaged.
//!
//! A failed check is a fact about one *site*: a machine, or a worker if the cluster has only one machine. So the job goes on
//! elsewhere if it can, and otherwise pauses and tries again. It fails when two sites, or the only machine, see the same
//! other version or the same damaged file, but a missing file fails only a job that gives up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{FailureReason, InputFault, Rank, WorkerInfo};
use lockstep_store::split_url;

use super::blame::{Blame, Kind, Sites};
use super::verdict::{Health, Verdict};
use crate::Tick;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;
use crate::job::placement::Placer;
use crate::output::retry::TIMEOUT;

/// A pause lasts one failure timeout at first, and doubles up to this many.
const LONGEST_PAUSE_TIMEOUTS: u32 = 12;

/// During a pause, the coordinator looks this often whether a missing file is back.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct InputFaults {
    /// The complaints of earlier attempts, since the job last got past its input.
    earlier: Vec<Complaint>,
    /// Those of changed and damaged files, by the URL and by what was said of the other version.
    by_version: BTreeMap<(String, String), Blame>,
    outage_began: Option<Tick>,
    pauses: u32,
    /// This attempt's pause. It gives whether a file that the coordinator missed too has come back.
    pause: Option<Task<bool>>,
}

#[derive(Clone, PartialEq)]
struct Complaint {
    rank: Rank,
    worker: WorkerInfo,
    url: String,
    fault: InputFault,
    why: String,
}

impl InputFaults {
    pub fn begin_attempt(&mut self) {
        self.pause = None;
    }

    /// Forgets all faults once an attempt has lasted, and computes.
    pub fn observe(&mut self, now: Tick, attempt: &LiveAttempt, failure_timeout: Duration) {
        let has_lasted = self.outage_began.is_some() && now >= attempt.known_since() + failure_timeout;
        if has_lasted && attempt.all_compute() && attempt.failures().next().is_none() {
            *self = InputFaults::default();
        }
    }

    /// Judges an attempt whose evidence is in. The error is the attempt's health if it is not to be replaced now.
    /// A job that `must_yield` does not pause on its workers, but evicts them, so that other jobs can have them.
    pub fn judge(&mut self, io: &Io, placer: &Placer, must_yield: bool) -> Result<Verdict, Health> {
        let new = complaints(placer.attempt);
        let Some(first) = new.first() else { return Ok(Verdict::default()) };
        let (all, sites) = ([&self.earlier[..], &new].concat(), Sites::of_cluster(placer));
        let elsewhere = sites.avoid(&all, placer);
        let is_last_word = !sites.are_machines && elsewhere.is_none();
        if let Some(proven) = new.iter().find(|it| self.is_proven(it, placer.attempt, sites, is_last_word)) {
            return Err(Health::Hopeless(proven.reason()));
        }
        let began = *self.outage_began.get_or_insert(io.now());
        if self.pause.is_none() && io.now() >= began + TIMEOUT && placer.context.gives_up(placer.record) {
            let minutes = TIMEOUT.as_secs() / 60;
            return Err(Health::Hopeless(format!(
                "{}; the job has waited {minutes} minutes",
                first.reason()
            )));
        }
        if must_yield && elsewhere.is_none() {
            self.earlier = Vec::from_iter(all.iter().filter(|it| it.fault != InputFault::Missing).cloned());
            return Ok(sites.evict(&all, placer.attempt));
        }
        let pause = self.pause.get_or_insert_with(|| {
            let timeouts = 2u32.saturating_pow(self.pauses).min(LONGEST_PAUSE_TIMEOUTS);
            let length = placer.context.config.failure_timeout * timeouts;
            let missing = (first.fault == InputFault::Missing).then(|| first.url.clone());
            // The only machine's second reading is all that a damaged file still lacks.
            let can_go_on = elsewhere.is_some() || (!sites.are_machines && missing.is_none());
            Task::start(io, |io| pause(io, missing, can_go_on, length))
        });
        let &has_returned = pause.poll().ok_or_else(|| Health::Waiting(first.reason()))?;
        self.earlier = all;
        if let Some(remedy) = elsewhere.filter(|_| !has_returned) {
            return Ok(remedy);
        }
        self.pauses += u32::from(!has_returned);
        let missed = self.earlier.extract_if(.., |it| it.fault == InputFault::Missing);
        Ok(Verdict { pardoned: missed.map(|it| it.worker).collect(), ..Verdict::default() })
    }

    /// Whether the fault is the file's. With `is_last_word`, the cluster has one machine and no other worker to ask.
    fn is_proven(
        &mut self,
        complaint: &Complaint,
        attempt: &LiveAttempt,
        sites: Sites,
        is_last_word: bool,
    ) -> bool {
        let Complaint { rank, worker, url, fault, why } = complaint;
        let (kind, version) = match fault {
            InputFault::Changed => (Kind::ChangedInput, why.clone()),
            InputFault::Damaged => (Kind::DamagedInput, String::new()),
            InputFault::Missing | InputFault::Denied => return false,
        };
        let blame = self.by_version.entry((url.clone(), version)).or_insert_with(|| Blame::new(kind));
        blame.convict([(*rank, why.clone())], attempt);
        // One site that has seen two other versions has seen the file being written.
        let has_other_version = |it: &Complaint| {
            (&it.url, it.fault, sites.of(&it.worker)) == (url, InputFault::Changed, sites.of(worker))
                && it.why != *why
        };
        blame.is_confirmed(sites, is_last_word)
            || (kind == Kind::ChangedInput && self.earlier.iter().any(has_other_version))
    }
}

impl Complaint {
    fn reason(&self) -> String {
        format!("{} (on worker {})", self.why, self.worker.name)
    }
}

/// A denial is judged like any other refusal by storage, so it is not among these.
fn complaints(attempt: &LiveAttempt) -> Vec<Complaint> {
    let complaint = |(rank, failure): (Rank, &FailureReason)| match failure.clone() {
        FailureReason::Unreadable { url, fault, why } if fault != InputFault::Denied => {
            Some(Complaint { rank, worker: attempt.worker(rank).clone(), url, fault, why })
        }
        _ => None,
    };
    attempt.failures().filter_map(complaint).collect()
}

impl Sites {
    fn of_cluster(Placer { record, attempt, context, .. }: &Placer) -> Sites {
        let workers = context.membership.joined_for(record).chain(attempt.workers());
        Sites { are_machines: BTreeSet::from_iter(workers.map(|it| &it.machine)).len() > 1 }
    }

    fn latest_at<'a>(&self, worker: &WorkerInfo, complaints: &'a [Complaint]) -> Option<&'a Complaint> {
        complaints.iter().rfind(|it| self.of(&it.worker) == self.of(worker))
    }

    /// Evicts the members at every site that has complained.
    fn evict(&self, complaints: &[Complaint], attempt: &LiveAttempt) -> Verdict {
        let eviction = |rank| {
            Some((
                rank,
                format!("cannot read the input: {}", self.latest_at(attempt.worker(rank), complaints)?.why),
            ))
        };
        let evictions = attempt.ranks().filter_map(eviction).collect();
        Verdict { evictions, excludes_machines: self.are_machines, ..Verdict::default() }
    }

    /// Returns how the next attempt can have the files read at a site that has not complained, if it can.
    fn avoid(&self, complaints: &[Complaint], placer: &Placer) -> Option<Verdict> {
        let attempt = placer.attempt;
        let at_site_of = |worker: &WorkerInfo| self.latest_at(worker, complaints);
        if placer.can_do_without(|worker| at_site_of(worker).is_some()) {
            return Some(self.evict(complaints, attempt));
        }
        // Splits are assigned by rank, so a member that changes ranks with a reader gives the second opinion.
        let readers = attempt.failures().filter(|(_, it)| {
            matches!(it, FailureReason::Unreadable { fault: InputFault::Changed | InputFault::Damaged, .. })
        });
        let others = attempt.ranks().filter(|&rank| at_site_of(attempt.worker(rank)).is_none());
        let swaps = Vec::from_iter(readers.zip(others).map(|((reader, _), other)| [reader, other]));
        (!swaps.is_empty()).then_some(Verdict { swaps, ..Verdict::default() })
    }
}

/// Waits for at most `length`, and returns whether a missing file has come back meanwhile. If the coordinator misses the
/// file too, the outage is probably everybody's, so the job waits even if it `can_go_on` elsewhere.
async fn pause(io: Io, missing_url: Option<String>, can_go_on: bool, length: Duration) -> bool {
    let watch = async {
        let mut was_missing = false;
        if let Some((folder, name)) = missing_url.as_deref().and_then(split_url) {
            let store = io.store(&folder);
            // The URL of a prepared graph names its folder.
            while store.head(&name).await.is_err()
                && !store.sample_names(&name, 1).await.is_ok_and(|names| !names.is_empty())
            {
                was_missing = true;
                io.sleep(PROBE_INTERVAL).await;
            }
        }
        if !was_missing && !can_go_on {
            io.sleep(length).await;
        }
        was_missing
    };
    io.within(length, watch).await.unwrap_or(false)
}
