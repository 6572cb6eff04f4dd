//! A cluster as an operator runs one: each process started on its own, and nothing to restart it.

use std::cell::Cell;
use std::collections::BTreeMap;

use lockstep_node::Client;
use lockstep_protocol::{JobHistory, JobId, JobState, JobStatus};

use super::{Outcome, Process, Site, eventually};

/// Dropping one of its processes, or the cluster, is SIGKILL.
pub struct Cluster<'a> {
    pub site: &'a Site,
    pub store: String,
    pub coordinators: Vec<Process>,
    pub workers: BTreeMap<String, Process>,
    outputs_used: Cell<u32>,
}

impl<'a> Cluster<'a> {
    /// A cluster that has no processes yet.
    pub fn new(site: &'a Site, store: &str) -> Cluster<'a> {
        let (coordinators, workers) = Default::default();
        Cluster { site, store: store.into(), coordinators, workers, outputs_used: Cell::new(0) }
    }

    /// One coordinator, and workers `w0`, `w1`... of one thread, on a folder. All have joined.
    pub fn start(site: &'a Site, workers: usize) -> Cluster<'a> {
        Cluster::new(site, "store").with_processes(workers, "--threads 1")
    }

    pub fn with_processes(mut self, workers: usize, worker_options: &str) -> Cluster<'a> {
        self.add_coordinator("");
        (0..workers).for_each(|number| self.add_worker(&format!("w{number}"), worker_options));
        self.await_workers(workers);
        self
    }

    pub fn add_coordinator(&mut self, options: &str) {
        self.coordinators.push(self.spawn(&format!("coordinator {options}")));
    }

    /// Kills any earlier worker of this name.
    pub fn add_worker(&mut self, name: &str, options: &str) {
        self.workers.insert(name.into(), self.spawn(&format!("worker --name {name} {options}")));
    }

    #[track_caller]
    pub fn await_workers(&self, count: usize) {
        self.site.await_cluster(&self.store, |status| (status.workers.len() == count).then_some(()));
    }

    /// Starts a command with this cluster's `--store`.
    pub fn spawn(&self, line: &str) -> Process {
        self.site.spawn(&format!("{line} --store {}", self.store))
    }

    #[track_caller]
    pub fn lockstep(&self, line: &str) -> Outcome {
        self.spawn(line).finish()
    }

    /// Returns the job's id.
    #[track_caller]
    pub fn submit(&self, job: &str) -> String {
        let stdout = self.lockstep(&format!("submit {job}")).succeeded().stdout;
        let id = stdout.strip_suffix('\n').filter(|id| !id.is_empty() && !id.contains(char::is_whitespace));
        id.unwrap_or_else(|| panic!("{stdout:?} is not an id alone")).into()
    }

    #[track_caller]
    pub fn status(&self, job: &str) -> JobStatus {
        self.lockstep(&format!("status {job} --json")).json()
    }

    #[track_caller]
    pub fn history(&self, job: &str) -> JobHistory {
        Client::of(self.site.store(&self.store)).history(&JobId(job.into())).unwrap()
    }

    /// Polls a job until `wanted` holds, and fails the test if the job ends without that.
    #[track_caller]
    pub fn await_status(&self, job: &str, mut wanted: impl FnMut(&JobStatus) -> bool) -> JobStatus {
        eventually(|| {
            let outcome = self.lockstep(&format!("status {job} --json"));
            let status: JobStatus = serde_json::from_str(&outcome.stdout).map_err(|_| outcome.stderr)?;
            if wanted(&status) {
                return Ok(status);
            }
            assert!(!status.state.has_ended(), "the job ended first: {status:?}");
            Err(outcome.stdout)
        })
    }

    /// Waits for a job that must end as done, with as many messages received as sent.
    #[track_caller]
    pub fn await_done(&self, job: &str) -> JobStatus {
        self.lockstep(&format!("wait {job} --report report-{job}.json")).succeeded();
        let report = self.site.report(&format!("report-{job}.json"));
        assert_eq!((report.state, report.messages_received), (JobState::Done, report.messages_sent));
        report
    }

    /// Runs a job into a new folder, and verifies it. `question` is the program and the input, with
    /// their options; `how` is the options that must not change the answer.
    #[track_caller]
    pub fn check(&self, question: &str, how: &str) -> JobStatus {
        let number = self.outputs_used.replace(self.outputs_used.get() + 1);
        self.check_into(&format!("output-{number}"), question, how)
    }

    #[track_caller]
    pub fn check_into(&self, output: &str, question: &str, how: &str) -> JobStatus {
        // Shown only if the test fails, to say at which job.
        eprintln!("checking {question} {how}");
        let report = self.await_done(&self.submit(&format!("{question} --output {output} {how}")));
        let verified: serde_json::Value =
            self.site.lockstep(&format!("verify {question} --output {output}")).json();
        assert_eq!(verified["vertices"], report.vertices);
        assert_eq!(verified["edges"], report.edges);
        report
    }
}
