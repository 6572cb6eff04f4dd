//! The one owner of a test's coordinators and workers. As for an operator, each process is started on its own, and
//! nothing restarts it.

use std::cell::Cell;
use std::collections::BTreeMap;

use lockstep_node::Client;
use lockstep_protocol::{JobHistory, JobId, JobState, JobStatus};
use rustix::process::{self, Pid, Signal};

use super::process::{Outcome, Process};
use super::site::Site;
use super::waiting::eventually;

/// Dropping one of its processes, or the cluster, is SIGKILL.
pub struct Cluster {
    pub coordinators: Vec<Process>,
    pub workers: BTreeMap<String, Process>,
    /// The processes that were killed or have exited, which are kept for their logs.
    ended: Vec<Process>,
    pub site: Site,
    pub store: String,
    outputs_used: Cell<u32>,
}

/// Which of a node's processes a signal goes to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    /// The worker or coordinator itself.
    Parent,
    Executor,
    Both,
}

impl Target {
    fn signal(self, pid: Pid, signal: Signal) -> bool {
        match self {
            Target::Both => process::kill_process_group(pid, signal).is_ok(),
            Target::Parent | Target::Executor => process::kill_process(pid, signal).is_ok(),
        }
    }
}

/// Starting processes.
impl Cluster {
    /// A cluster that has no processes yet.
    pub fn new(site: &Site, store: &str) -> Cluster {
        let (coordinators, workers, ended, outputs_used) = Default::default();
        Cluster { site: site.clone(), store: store.into(), coordinators, workers, ended, outputs_used }
    }

    /// One coordinator, and workers `w0`, `w1`... of one thread, on a folder. All have joined.
    pub fn start(site: &Site, workers: usize) -> Cluster {
        Cluster::new(site, "store").with_processes(workers, "--threads 1")
    }

    pub fn with_processes(mut self, workers: usize, worker_options: &str) -> Cluster {
        self.add_coordinator("");
        (0..workers).for_each(|number| self.add_worker(&format!("w{number}"), worker_options));
        self.await_workers(workers);
        self
    }

    pub fn add_coordinator(&mut self, options: &str) {
        self.add_coordinator_in(&format!("c{}", self.coordinators.len()), options, &[]);
    }

    /// Kills any earlier worker of this name.
    pub fn add_worker(&mut self, name: &str, options: &str) {
        self.add_worker_in(name, options, &[]);
    }

    /// Only the test knows a coordinator by its name.
    pub fn add_coordinator_in(&mut self, name: &str, options: &str, env: &[(String, String)]) {
        self.coordinators.push(self.spawn_in(&format!("coordinator {options}"), env).named(name));
    }

    pub fn add_worker_in(&mut self, name: &str, options: &str, env: &[(String, String)]) {
        let worker = self.spawn_in(&format!("worker --name {name} {options}"), env);
        self.workers.insert(name.into(), worker.named(name));
    }

    #[track_caller]
    pub fn await_workers(&self, count: usize) {
        self.site.await_cluster(&self.store, |status| (status.workers.len() == count).then_some(()));
    }
}

/// Finding and signalling a node, which is a coordinator or a worker, by its name.
impl Cluster {
    fn living(&self) -> impl Iterator<Item = &Process> {
        self.coordinators.iter().chain(self.workers.values())
    }

    fn process(&self, name: &str) -> Option<&Process> {
        self.workers.get(name).or(self.coordinators.iter().find(|it| it.name == name))
    }

    pub fn is_running(&self, name: &str) -> bool {
        self.process(name).is_some()
    }

    pub fn pid(&self, name: &str) -> Pid {
        self.process(name).expect("it is running").pid()
    }

    pub fn executor(&self, name: &str) -> Option<Pid> {
        let worker = self.process(name)?.pid();
        let mut executors = self.site.processes_running("execute").into_iter().map(|it| it.pid);
        executors.find(|&pid| process::getpgid(Some(pid)) == Ok(worker))
    }

    /// Returns whether there was such a process.
    pub fn signal(&self, name: &str, target: Target, signal: Signal) -> bool {
        self.find(name, target).is_some_and(|pid| target.signal(pid, signal))
    }

    fn find(&self, name: &str, target: Target) -> Option<Pid> {
        match target {
            Target::Executor => self.executor(name),
            Target::Parent | Target::Both => self.process(name).map(Process::pid),
        }
    }

    /// An executor is killed wherever the kernel happens to find it. The others are dead on return.
    #[track_caller]
    pub fn kill(&mut self, name: &str, target: Target) {
        self.kill_together(&[name], target);
    }

    /// All are found before any is killed, and killed before any is waited for, so that no job recovers in between.
    #[track_caller]
    pub fn kill_together(&mut self, names: &[impl AsRef<str>], target: Target) {
        let names = names.iter().map(AsRef::as_ref);
        for (name, pid) in Vec::from_iter(names.clone().map(|name| (name, self.find(name, target)))) {
            assert!(
                pid.is_some_and(|pid| target.signal(pid, Signal::KILL)),
                "{name} has no {target:?} to kill"
            );
        }
        if target != Target::Executor {
            names.for_each(|name| self.retire(name).reap());
        }
    }

    /// Waits for a node that has been told to end.
    #[track_caller]
    pub fn await_exit(&mut self, name: &str) -> Outcome {
        self.retire(name).await_exit()
    }

    fn retire(&mut self, name: &str) -> &mut Process {
        let coordinator = self.coordinators.extract_if(.., |it| it.name == name).next();
        self.ended.push_mut(coordinator.or_else(|| self.workers.remove(name)).expect("it is running"))
    }

    /// Waits until the node's present process has logged a phrase.
    #[track_caller]
    pub fn await_log(&self, name: &str, phrase: &str) {
        self.process(name).expect("it is running").await_log(phrase);
    }

    /// Returns each node's log, over all its restarts.
    pub fn logs(&self) -> BTreeMap<String, String> {
        let mut logs = BTreeMap::<_, String>::new();
        for process in self.ended.iter().chain(self.living()) {
            *logs.entry(process.name.clone()).or_default() += &process.log();
        }
        logs
    }

    /// Returns the living coordinator that has led in the highest term.
    pub fn leader(&self) -> Option<String> {
        let term =
            |log: String| log.rsplit_once("leading in term ")?.1.split_once(',')?.0.parse::<u64>().ok();
        Some(self.coordinators.iter().filter_map(|it| Some((term(it.log())?, &it.name))).max()?.1.clone())
    }

    /// Asserts that no node has ever panicked, and that none has exited without the test's knowledge.
    #[track_caller]
    pub fn assert_no_crashes(&mut self) {
        for process in self.coordinators.iter_mut().chain(self.workers.values_mut()) {
            assert!(!process.has_exited(), "{} has exited unbidden", process.name);
        }
        self.assert_no_panics();
    }

    #[track_caller]
    pub fn assert_no_panics(&self) {
        for (name, log) in self.logs() {
            assert!(!log.contains("panicked at"), "{name} has panicked");
        }
    }
}

/// Acting as a client.
impl Cluster {
    /// Starts a command with this cluster's `--store`.
    pub fn spawn(&self, line: &str) -> Process {
        self.spawn_in(line, &[])
    }

    pub fn spawn_in(&self, line: &str, env: &[(String, String)]) -> Process {
        let mut command = self.site.command(&format!("{line} --store {}", self.store));
        command.envs(env.iter().cloned());
        Process::spawn(command)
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
        Client::of(self.site.store(&self.store)).history(JobId(job.into())).unwrap()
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
