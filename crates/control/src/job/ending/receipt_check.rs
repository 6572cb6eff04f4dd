//! Noticing that a job is done although its log does not say so, by the [receipt] in its output.

use std::time::Duration;

use lockstep_protocol::JobState;
use lockstep_store::{Error, Object};

use crate::Tick;
use crate::io::{Io, Streak, Task};
use crate::job::status::Meter;
use crate::ledger::{Commit, Fingerprint, JobEvent, JobRecord, Stage};
use crate::output::original::hides_output;
use crate::output::receipt::{self, Receipt};
use crate::output::retry::TIMEOUT;
use crate::output::{Output, publication};

/// How long the search for a job's receipt bears refusals, which may be the very reason why the job fails.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

/// How long the cancellation of an inherited job waits for that search. An output's folder that has been deleted looks like a
/// disk that is away, and such a job must be cancelled before its client gives up.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(45);

/// Stands for the files of a job that was done, and whose output has changed since. No listing has this fingerprint, so
/// clients are told of the change, as they were before the log lost the job's end.
const CHANGED_FILES: Fingerprint = Fingerprint { files: 0, digest: 1 };

pub(crate) struct ReceiptCheck {
    io: Io,
    search: Option<Search>,
    earlier_end: Task<Object>,
    has_seen_earlier_end: bool,
}

impl ReceiptCheck {
    pub fn new(io: &Io, record: &JobRecord, is_inherited: bool) -> ReceiptCheck {
        let watch = |io| receipt::watch_for_earlier_end(io, Output::of(record), record.key);
        ReceiptCheck {
            io: io.clone(),
            search: is_inherited.then(|| Search::start(io, record, Suspicion::LostEntries)),
            earlier_end: Task::start(io, watch),
            has_seen_earlier_end: false,
        }
    }

    /// Replaces the events of this step if the output shows that the job is done, and holds any other end back while it may.
    pub fn overrule(
        &mut self,
        record: &JobRecord,
        mut is_refused_its_output: bool,
        events: &mut Vec<JobEvent>,
        meter: &mut Meter,
    ) {
        self.search.take_if(|search| search.is_outdated(record));
        if !record.may_compute() {
            return;
        }
        // A search that began just before the token went would wait for it for ever.
        if self.earlier_end.poll().is_some()
            && !std::mem::replace(&mut self.has_seen_earlier_end, true)
            && let Some(search) = &mut self.search
            && search.search.poll().is_none()
        {
            *search = Search {
                stopping_since: search.stopping_since,
                ..Search::start(&self.io, record, search.suspicion)
            };
        }
        match (self.earlier_end.poll(), &record.stage) {
            (Some(marker), Stage::Verified(parts)) => {
                return *events = vec![publication::published(*parts, marker)];
            }
            (Some(_), _) => {
                (*events, is_refused_its_output) =
                    (vec![JobEvent::failure(Output::of(record).holds_a_result().to_string())], true)
            }
            (None, _) => {}
        }
        if self.search.is_none()
            && ends_in_failure(events)
            && (record.commit.is_some() || is_refused_its_output)
        {
            self.search = Some(Search::start(&self.io, record, Suspicion::Copy));
        }
        if let Some(search) = &mut self.search {
            search.overrule(&self.io, record, events, meter);
        }
    }
}

/// One look for the job's receipt.
struct Search {
    search: Task<Option<(Receipt, Fingerprint)>>,
    /// The search holds only for the log's commit and stage at its start, since this leader may then take files away.
    premise: (Option<Commit>, bool),
    stopping_since: Option<Tick>,
    suspicion: Suspicion,
}

/// Why a job may be done although its log does not say so.
#[derive(Clone, Copy, PartialEq)]
enum Suspicion {
    /// The job is inherited, and the log may have lost the entries of its end.
    LostEntries,
    /// The job is about to fail for what it finds in its output, which a cluster on a copy of the store may have finished.
    /// That counts only if it has read the very files that this job has.
    Copy,
}

impl Search {
    fn start(io: &Io, record: &JobRecord, suspicion: Suspicion) -> Search {
        let input = record.start.as_ref().map(|start| start.input);
        let premise = (record.commit.clone(), matches!(record.stage, Stage::Retracting(_)));
        let (commit, is_retracting) = premise.clone();
        let (output, key, retracted) = (Output::of(record), record.key, record.retracted_files.clone());
        let is_restored = record.is_restored && record.spec.checkup.is_none();
        let search = Task::start(io, |io| async move {
            let mut refusals = Streak::default();
            let is_final = |error: &Error| {
                let is_refusal =
                    !(matches!(error, Error::Unavailable(_)) || is_restored && hides_output(error));
                refusals.exceeds(&io, is_refusal, RECEIPT_TIMEOUT)
                    || (is_refusal && suspicion == Suspicion::Copy)
            };
            let find = || receipt::find(&io, &output, key, commit.clone(), is_retracting, &retracted);
            let (receipt, files) = io.retry_unless(is_final, find).await.ok()??;
            let files = match suspicion {
                Suspicion::LostEntries => files.unwrap_or(CHANGED_FILES),
                Suspicion::Copy => files.filter(|_| receipt.input == input)?,
            };
            Some((receipt, files))
        });
        let stopping_since = (suspicion == Suspicion::Copy).then(|| io.now());
        Search { search, premise, stopping_since, suspicion }
    }

    fn is_outdated(&self, record: &JobRecord) -> bool {
        let (commit, is_retracting) = &self.premise;
        !record.may_compute()
            || record.commit.as_ref().map(|it| &it.marker) != commit.as_ref().map(|it| &it.marker)
            || matches!(record.stage, Stage::Retracting(_)) != *is_retracting
    }

    /// Such a job finds its folder taken, or its input gone. So its failure waits for a search that begins after it,
    /// since an earlier one may have been refused, or have looked into a bare mount point. So does its cancellation in a copy,
    /// since the original may finish it at any time.
    fn overrule(&mut self, io: &Io, record: &JobRecord, events: &mut Vec<JobEvent>, meter: &mut Meter) {
        let (stops, fails) = (matches!(events[..], [.., JobEvent::Stopping { .. }]), ends_in_failure(events));
        let looks_again = fails || stops && (record.is_copied || record.is_restored);
        if looks_again && self.stopping_since.is_none() && !matches!(self.search.poll(), Some(Some(_))) {
            *self = Search::start(io, record, Suspicion::LostEntries);
        }
        // A checkup has a time limit to keep. A job from a backup has most likely finished, so only its output can end it.
        let timeout = match record.spec.checkup {
            Some(_) => Some(RECEIPT_TIMEOUT),
            None if record.is_restored => None,
            None if fails => Some(TIMEOUT),
            None => Some(CANCELLATION_TIMEOUT),
        };
        let since = stops.then(|| *self.stopping_since.get_or_insert(io.now()));
        match self.search.poll() {
            Some(Some((receipt, files))) => {
                meter.show_receipt(receipt);
                *events = vec![JobEvent::Published(*files)];
            }
            None if since.is_some_and(|since| timeout.is_none_or(|it| !io.has_reached(since + it))) => {
                // A standby that took over because of this wait would begin it anew.
                if let Some(JobEvent::Stopping { reason, .. }) = events.last() {
                    let end = reason.as_ref().map_or("be cancelled".to_owned(), |it| format!("fail: {it}"));
                    let explain = |obstacle| format!("{obstacle}; unless it is done, it will {end}");
                    meter.show_obstacle(self.search.obstacle().map(explain));
                }
                events.clear();
            }
            _ => {}
        }
    }
}

fn ends_in_failure(events: &[JobEvent]) -> bool {
    matches!(events, [.., JobEvent::Stopping { state: JobState::Failed, .. }])
}
