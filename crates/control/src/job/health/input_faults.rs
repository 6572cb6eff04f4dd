//! What to do when members find an input file missing, changed or damaged.
//!
//! A failed check is a fact about one *site*: a machine, or a worker if the cluster has only one machine. So the job goes on
//! elsewhere if it can, and otherwise pauses and tries again. It fails when two sites, or the only machine, see the same
//! other version or the same damaged file, but a missing file fails only a job that gives up.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{FailureReason, InputFault, Opinion, Rank, WorkerInfo};

use super::blame::Blame;
use super::case::{Case, Sites};
use super::table::{Cause, Finding};
use super::verdict::Health;
use crate::Tick;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;
use crate::job::placement::Exclusions;
use crate::opinion::{Subject, inspect};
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
    pub fn observe(&mut self, &Case { attempt, context, .. }: &Case) {
        let has_lasted = self.outage_began.is_some()
            && context.io.now() >= attempt.known_since() + context.config.failure_timeout;
        if has_lasted && attempt.all_compute() && attempt.failures().next().is_none() {
            *self = InputFaults::default();
        }
    }

    /// Judges an attempt whose evidence is in. The error is the attempt's health if it is not to be replaced now.
    /// A job that `must_yield` does not pause on its workers, but evicts them, so that other jobs can have them.
    pub fn judge(
        &mut self,
        case @ &Case { record, attempt, context, .. }: &Case,
        exclusions: &mut Exclusions,
        must_yield: bool,
    ) -> Result<Vec<Finding>, Health> {
        let (io, new) = (context.io, complaints(attempt));
        let Some(first) = new.first() else { return Ok(Vec::new()) };
        let (all, sites) = ([&self.earlier[..], &new].concat(), Sites::of_cluster(case));
        let latest_at = |worker: &WorkerInfo| all.iter().rfind(|it| sites.of(&it.worker) == sites.of(worker));
        let finding = |rank| {
            let Complaint { fault, why, .. } = latest_at(attempt.worker(rank))?;
            Some(Cause::of_input(*fault).of(rank, format!("cannot read the input: {why}")))
        };
        let findings = Vec::from_iter(attempt.ranks().filter_map(finding));
        let can_spare = case.placer(exclusions).can_do_without(|worker| latest_at(worker).is_some());
        // Splits are assigned by rank, so a member that changes ranks with a reader gives the second opinion.
        let readers = new.iter().filter(|it| it.fault != InputFault::Missing && !can_spare);
        let others = attempt.ranks().filter(|&rank| latest_at(attempt.worker(rank)).is_none());
        let swaps = Vec::from_iter(readers.zip(others).map(|(reader, other)| [reader.rank, other]));
        let can_read_elsewhere = can_spare || !swaps.is_empty();

        let is_last_word = !sites.are_machines && !can_read_elsewhere;
        if let Some(proven) = new.iter().find(|it| self.is_proven(it, attempt, sites, is_last_word)) {
            return Err(Health::Hopeless(proven.reason()));
        }
        let began = *self.outage_began.get_or_insert(io.now());
        if self.pause.is_none() && io.now() >= began + TIMEOUT && context.gives_up(record) {
            let minutes = TIMEOUT.as_secs() / 60;
            return Err(Health::Hopeless(format!(
                "{}; the job has waited {minutes} minutes",
                first.reason()
            )));
        }
        if must_yield && !can_read_elsewhere {
            self.earlier = Vec::from_iter(all.into_iter().filter(|it| it.fault != InputFault::Missing));
            return Ok(findings);
        }
        let pause = self.pause.get_or_insert_with(|| {
            let timeouts = 2u32.saturating_pow(self.pauses).min(LONGEST_PAUSE_TIMEOUTS);
            let length = context.config.failure_timeout * timeouts;
            let missing = (first.fault == InputFault::Missing).then(|| first.url.clone());
            // The only machine's second reading is all that a damaged file still lacks.
            let can_go_on = can_read_elsewhere || (!sites.are_machines && missing.is_none());
            Task::start(io, |io| pause(io, context.config.store_url.clone(), missing, can_go_on, length))
        });
        let &has_returned = pause.poll().ok_or_else(|| Health::Waiting(first.reason()))?;
        self.earlier = all;
        if can_read_elsewhere && !has_returned {
            exclusions.swap(attempt, &swaps);
            return Ok(if can_spare { findings } else { Vec::new() });
        }
        self.pauses += u32::from(!has_returned);
        // These were evicted for what has proved to be no fault of theirs.
        for Complaint { worker, .. } in self.earlier.extract_if(.., |it| it.fault == InputFault::Missing) {
            exclusions.lift(worker.incarnation, &worker.machine);
        }
        Ok(Vec::new())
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
        let (cause, version) = match fault {
            InputFault::Changed => (Cause::ChangedInput, why.clone()),
            InputFault::Damaged => (Cause::DamagedInput, String::new()),
            InputFault::Missing | InputFault::Denied => return false,
        };
        let blame = self.by_version.entry((url.clone(), version)).or_insert_with(|| Blame::new(cause));
        blame.convict([cause.of(*rank, why)], attempt);
        // One site that has seen two other versions has seen the file being written.
        let has_other_version = |it: &Complaint| {
            (&it.url, it.fault, sites.of(&it.worker)) == (url, InputFault::Changed, sites.of(worker))
                && it.why != *why
        };
        blame.is_confirmed(sites, is_last_word)
            || (cause == Cause::ChangedInput && self.earlier.iter().any(has_other_version))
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

/// Waits for at most `length`, and returns whether a missing file has come back meanwhile. If the coordinator misses the
/// file too, the outage is probably everybody's, so the job waits even if it `can_go_on` elsewhere.
async fn pause(
    io: Io,
    store_url: String,
    missing_url: Option<String>,
    can_go_on: bool,
    length: Duration,
) -> bool {
    let watch = async {
        let mut was_missing = false;
        while let Some(url) = missing_url.clone()
            && inspect(io.clone(), store_url.clone(), Subject::InputFile(url)).await == Opinion::Bad
        {
            was_missing = true;
            io.sleep(PROBE_INTERVAL).await;
        }
        if !was_missing && !can_go_on {
            io.sleep(length).await;
        }
        was_missing
    };
    io.within(length, watch).await.unwrap_or(false)
}
