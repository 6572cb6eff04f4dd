//! A recorded job that the brake and the taps can hold in any of its phases.

use std::collections::BTreeSet;
use std::ops::Deref;

use lockstep_protocol::{JobState, JobStatus};

use super::{CHECKPOINTS, GRAPH, INPUT, OUTPUT, STAGING, StorageRig};
use crate::support::promises::Record;
use crate::support::recorded_job::RecordedJob;
use crate::support::watcher::SUCCESS;
use crate::support::{OutputWatcher, Process, Signal, Storage, eventually, signal};

pub struct Job {
    recorded: RecordedJob,
    /// The options that `submit` and `verify` share.
    question: String,
}

impl Deref for Job {
    type Target = RecordedJob;

    fn deref(&self) -> &RecordedJob {
        &self.recorded
    }
}

impl StorageRig {
    /// The program and the input, with an output of this name.
    pub fn question(&self, output: &str) -> String {
        format!("{} --input {1}/{INPUT} --output {1}/results/{output}", self.program, self.volume.url())
    }

    #[track_caller]
    pub fn submit(&self, options: &str) -> Job {
        self.submit_as("job", "out", options)
    }

    #[track_caller]
    pub fn submit_as(&self, id: &str, output: &str, options: &str) -> Job {
        let question = self.question(output);
        let output =
            OutputWatcher::start(&self.cluster.site, &format!("{}/results/{output}", self.volume.url()));
        let id = self.cluster.submit(&format!("{question} --job-id {id} {options}"));
        Job { recorded: RecordedJob::start(&self.cluster.site, &self.cluster.store, &id, output), question }
    }

    /// Submits the job, holds the listing of its input, and calls `meanwhile` with the submitter. Unless
    /// `submitter_lists`, that may not look at the input, and leaves it to the coordinator.
    #[track_caller]
    pub fn submit_held(&self, submitter_lists: bool, meanwhile: impl FnOnce(&Process)) -> Job {
        let (question, tap, id) = (self.question("out"), super::Tap::new(self.storage), "job".to_owned());
        let output = OutputWatcher::start(&self.cluster.site, &format!("{}/results/out", self.volume.url()));
        // The submitter follows the links in a URL itself, but only its inspector touches the files in a folder.
        let question = question.replace(INPUT, INPUT.rsplit_once('/').unwrap().0);
        let held = if submitter_lists { &tap } else { &self.coordinator_tap };
        if !submitter_lists {
            tap.proxy().turn_away(|line| line.contains("/input"));
        }
        held.hold_reads(INPUT);
        let submitter = self.spawn(&format!("submit {question} --job-id {id}"), &tap);
        held.await_struck(INPUT);
        meanwhile(&submitter);
        held.heal();
        submitter.finish().succeeded();
        Job { recorded: RecordedJob::start(&self.cluster.site, &self.cluster.store, &id, output), question }
    }

    /// Holds all further uploads of checkpoints, once two are complete. Returns the supersteps of those two.
    #[track_caller]
    pub fn freeze_checkpoints(&self, job: &Job) -> [u64; 2] {
        let first = job.until_checkpoint().checkpoint_superstep;
        job.statuses.until(|status| status.checkpoint_superstep > first);
        self.worker_tap.hold_writes(CHECKPOINTS);
        // No upload begins until the checkpoint before it is complete.
        self.worker_tap.await_struck(CHECKPOINTS);
        let newest = self.cluster.status(&job.id).checkpoint_superstep.unwrap();
        eventually(|| {
            let kept: Vec<u64> = self.checkpoints_in_store(job).range(..=newest).copied().collect();
            kept.try_into().map_err(|kept| format!("the store has the checkpoints {kept:?}"))
        })
    }

    /// Kills one of two members and the executor of the other, which has the copies. Holds the reading of the saved graph.
    #[track_caller]
    pub fn hold_recovery(&mut self, job: &Job) {
        let members = job.until_checkpoint().workers;
        let graph = format!("{GRAPH}1-");
        self.worker_tap.hold_reads(&graph);
        let executor = self.cluster.executor(&members[1].name).unwrap();
        // The coordinator is stopped meanwhile, so that no attempt can begin between the two deaths.
        self.cluster.coordinators.iter().for_each(|it| it.signal_group(Signal::STOP));
        self.kill_worker(&members[0].name);
        signal(executor, Signal::KILL);
        self.cluster.workers[&members[1].name].await_log("gives the attempt up");
        self.cluster.coordinators.iter().for_each(|it| it.signal_group(Signal::CONT));
        self.worker_tap.await_struck(&graph);
    }

    /// Lets the job run until workers write their parts, and holds those.
    #[track_caller]
    pub fn hold_writing(&mut self) {
        self.worker_tap.hold_writes(STAGING);
        self.release_brake();
        self.worker_tap.await_struck(STAGING);
    }

    /// Lets the job run until it is committed, and holds the copies into the output.
    #[track_caller]
    pub fn hold_publishing(&mut self) {
        self.coordinator_tap.hold_writes(OUTPUT);
        self.release_brake();
        self.coordinator_tap.await_struck(OUTPUT);
    }

    /// The supersteps of those that have any file there.
    pub fn checkpoints_in_store(&self, job: &Job) -> BTreeSet<u64> {
        let paths = self.paths_in(&format!("store/jobs/{}/checkpoints", job.id));
        paths.iter().map(|path| path.split(['-', '/']).nth(1).unwrap().parse().unwrap()).collect()
    }

    /// Lets the job run to its end, which must be the right answer, soundly published.
    #[track_caller]
    pub fn finish(&mut self, job: &Job) -> JobStatus {
        self.release_brake();
        job.until_state(JobState::Done);
        assert!(job.output.now().contains_key(SUCCESS));
        let waiter = self.cluster.spawn(&format!("wait {0} --report {0}.json", job.id));
        let record = job.record_end(waiter, Some(&job.question));
        let report = Record { may_lose_checkpoints: true, ..record }.assert_kept();
        self.assert_nothing_left(job);
        job.output.assert_sound();
        report
    }

    /// The job must end in `state`, having published nothing, and `wait` must say each of the phrases.
    #[track_caller]
    pub fn assert_ends_without_output(&self, job: &Job, state: JobState, phrases: &[&str]) -> JobStatus {
        let status = job.until_state(state);
        self.cluster.lockstep(&format!("wait {}", job.id)).exited_with(1, phrases);
        self.assert_nothing_left(job);
        assert!(job.output.assert_sound().is_empty());
        status
    }

    /// In the store, and beside the output. On a folder that includes empty directories.
    #[track_caller]
    fn assert_nothing_left(&self, job: &Job) {
        let output = job.question.rsplit('/').next().unwrap();
        for folder in [format!("store/jobs/{}", job.id), format!("results/.{output}.lockstep")] {
            eventually(|| {
                let left = self.paths_in(&folder);
                let is_there = self.storage == Storage::Folder
                    && self.cluster.site.path("volume").join(&folder).exists();
                (left.is_empty() && !is_there).then_some(()).ok_or(format!("{folder} is left, with {left:?}"))
            });
        }
    }
}
