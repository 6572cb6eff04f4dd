//! A job as its client sees it. Its statuses and its output folder are recorded from before its submission, to be held
//! to the [promises](super::promises) at its end.

use lockstep_node::Client;
use lockstep_protocol::{JobHistory, JobId, JobState, JobStatus};
use lockstep_store::Store;

use super::process::Process;
use super::promises::Record;
use super::recorder::StatusRecorder;
use super::site::Site;
use super::waiting::eventually;
use super::watcher::OutputWatcher;

pub struct RecordedJob {
    pub id: String,
    pub statuses: StatusRecorder,
    pub output: OutputWatcher,
    site: Site,
    store: Store,
}

impl RecordedJob {
    /// Starts to record the job's statuses. The `output` has been watched since before the submission.
    pub fn start(site: &Site, store_url: &str, id: &str, output: OutputWatcher) -> RecordedJob {
        let store = site.store(store_url);
        let statuses = StatusRecorder::of(store.clone(), id);
        RecordedJob { id: id.into(), statuses, output, site: site.clone(), store }
    }

    /// Waits for a status, and does nothing to make the job advance.
    #[track_caller]
    pub fn until(&self, wanted: impl FnMut(&JobStatus) -> bool) -> JobStatus {
        self.statuses.until(wanted)
    }

    #[track_caller]
    pub fn until_state(&self, state: JobState) -> JobStatus {
        self.statuses.until(|status| status.state == state)
    }

    #[track_caller]
    pub fn until_checkpoint(&self) -> JobStatus {
        self.statuses
            .until(|status| status.state == JobState::Running && status.checkpoint_superstep.is_some())
    }

    /// The graph is saved beside the checkpoints, and may be complete later than they are.
    #[track_caller]
    pub fn until_graph_is_saved(&self) -> JobStatus {
        self.statuses.until(|status| status.saving.graph_bytes > 0)
    }

    #[track_caller]
    pub fn until_running_after(&self, earlier: &JobStatus) -> JobStatus {
        self.statuses.until(|status| status.state == JobState::Running && status.attempt > earlier.attempt)
    }

    #[track_caller]
    pub fn until_reason(&self, state: JobState, phrase: &str) -> JobStatus {
        let says_it = |status: &JobStatus| status.reason.as_ref().is_some_and(|it| it.contains(phrase));
        self.statuses.until(|status| status.state == state && says_it(status))
    }

    /// Returns the superstep from which each attempt after the first has resumed, by the job's history.
    pub fn resumed_supersteps(&self) -> Vec<u64> {
        self.history().events.iter().filter_map(|event| event.to_superstep).collect()
    }

    pub fn history(&self) -> JobHistory {
        let (mut client, id) = (Client::of(self.store.clone()), JobId(self.id.clone()));
        eventually(|| client.history(&id).map_err(|error| error.to_string()))
    }

    /// Waits for the job's end. `waiter` is a command that reports to `ID.json`, and `to_verify` has the arguments of
    /// `lockstep verify`, if there is a reference.
    #[track_caller]
    pub(super) fn record_end(&self, waiter: Process, to_verify: Option<&str>) -> Record {
        let (site, report_name, waited) = (&self.site, format!("{}.json", self.id), waiter.finish());
        let listing_at_end = self.output.now();
        let report = site.path(&report_name).exists().then(|| site.report(&report_name));
        let verified = to_verify.map(|arguments| site.lockstep(&format!("verify {arguments}")));
        self.until(|status| status.state.has_ended());
        Record {
            id: self.id.clone(),
            statuses: self.statuses.statuses(),
            wait_code: waited.code,
            report,
            listing_at_end,
            listings: self.output.listings(),
            verify_complaint: verified.filter(|it| it.code != Some(0)).map(|it| it.stderr),
            ..Record::default()
        }
    }

    /// Adds what has been seen since the job's end.
    pub fn update(&self, record: &mut Record) {
        (record.statuses, record.listings) = (self.statuses.statuses(), self.output.listings());
    }
}
