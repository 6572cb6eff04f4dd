//! The steps that tests are written in. They concern job `job`, unless they take a name.

use std::time::Duration;

use lockstep_control::GRACE;
use lockstep_protocol::{
    AttemptPlan, FailureReason, InputSpec, JobId, JobSpec, JobState, JobStatus, OutputFormat, Part, Phase,
    ProgramSpec, Reply, Request, SavedFile, Seal, Staged, SubmissionKey, Submitter,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{Executor, SECOND, TIMEOUT, World};

/// Long enough for all that does not wait for a timeout.
pub const MOMENT: Duration = Duration::from_millis(400);

/// [`World::send`] makes its key differ between jobs, and leaves its token.
pub const SUBMISSION: Submitter = Submitter { key: SubmissionKey(1), ignore_fstab: false, may_retry: false };

pub fn id(name: &str) -> JobId {
    JobId(name.into())
}

pub fn spec(output: &str, workers: u32) -> JobSpec {
    let input = InputSpec { edges: "/edges".into(), ..InputSpec::default() };
    let output = format!("/data/{output}");
    JobSpec {
        output_format: OutputFormat::Tsv,
        workers: Some(workers),
        ..JobSpec::new(ProgramSpec::named("checksum"), input, output)
    }
}

impl World {
    pub fn with_workers(workers: usize) -> World {
        let mut world = World::default();
        world.add_coordinator();
        (0..workers).for_each(|_| world.add_worker());
        world.run(SECOND);
        world
    }

    /// Worker `i` has rank `i`, and those beyond the job's stand by.
    pub fn running(workers: usize, spec: JobSpec) -> World {
        let mut world = World::with_workers(workers);
        assert_eq!(world.submit("job", spec), Reply::Submitted);
        assert_eq!(world.status().state, JobState::Running);
        world
    }

    pub fn add_coordinator(&mut self) -> usize {
        self.add_coordinator_with(|_| {})
    }

    pub fn add_worker(&mut self) {
        self.add_worker_with(|_| {});
    }

    /// Asks the newest coordinator that is awake and takes itself for the leader.
    pub fn ask(&mut self, request: Request) -> Reply {
        let awake =
            |index: &usize| !self.coordinators[*index].is_dead && !self.coordinators[*index].is_frozen;
        for coordinator in (0..self.coordinators.len()).rev().filter(awake).collect::<Vec<_>>() {
            let connection = self.send(coordinator, request.clone());
            match self.reply(connection).expect("the reply needs no time") {
                Reply::NotLeader => {}
                reply => return reply,
            }
        }
        Reply::NotLeader
    }

    pub fn submit(&mut self, name: &str, spec: JobSpec) -> Reply {
        let reply = self.ask(Request::Submit(id(name), spec.into(), SUBMISSION, Default::default()));
        self.run(MOMENT);
        reply
    }

    /// Like [`World::submit`], but does not expect the acknowledgement, which waits until the input is pinned.
    pub fn send_submission(&mut self, name: &str, spec: JobSpec) {
        self.send(
            self.coordinators.len() - 1,
            Request::Submit(id(name), spec.into(), SUBMISSION, Default::default()),
        );
        self.run(MOMENT);
    }

    pub fn status_of(&mut self, name: &str) -> JobStatus {
        match self.ask(Request::Status(id(name).into())) {
            Reply::Job { status, .. } => *status,
            other => panic!("no status of {name}: {other:?}"),
        }
    }

    pub fn status(&mut self) -> JobStatus {
        self.status_of("job")
    }

    #[track_caller]
    pub fn assert_job(&mut self, state: JobState, attempt: u32, reason: &str) {
        let status = self.status();
        assert_eq!((status.state, status.attempt.0), (state, attempt), "{:?}", status.reason);
        assert!(status.reason.as_deref().unwrap_or_default().contains(reason), "{:?}", status.reason);
    }

    /// Checks that the job waits for its token, and makes that as its status advises.
    #[track_caller]
    pub fn make_missing_token(&mut self) {
        let reason = self.status().reason.unwrap_or_default();
        let (_, rest) = reason.split_once("make the empty file ").expect(&reason);
        self.storage.tokens.insert(rest.split(';').next().unwrap().to_owned());
    }

    pub fn executor(&mut self, worker: usize) -> &mut Executor {
        self.executors.get_mut(&worker).expect("the worker has an executor")
    }

    /// The newest that any executor has.
    pub fn plan(&self) -> AttemptPlan {
        let plans = self.executors.values().filter_map(|executor| executor.plan.as_deref());
        plans.max_by_key(|plan| plan.attempt).expect("an attempt has begun").clone()
    }

    /// By rank, as one member of the newest attempt has been told.
    pub fn member_names(&self) -> Vec<String> {
        let attempt_of = |executor: &Executor| executor.plan.as_ref().map(|plan| plan.attempt);
        let (worker, executor) =
            self.executors.iter().max_by_key(|(_, it)| attempt_of(it)).expect("a member");
        let mut addresses = self.plan().addresses;
        addresses.insert(executor.rank, format!("worker {worker}"));
        addresses.values().map(|address| address.replace("worker ", "w")).collect()
    }

    pub fn owner_of_last_partition(&self) -> usize {
        let plan = self.plan();
        let is_owner =
            |it: &Executor| it.progress.attempt == plan.attempt && Some(&it.rank) == plan.owners.last();
        *self.executors.iter().find(|(_, it)| is_owner(it)).expect("each partition has an owner").0
    }

    /// The members reach this superstep and take a checkpoint, which the store does not get.
    pub fn checkpoint_on_peers(&mut self, superstep: u64) {
        for worker in Vec::from_iter(self.executors.keys().copied()) {
            self.executor(worker).progress.phase = Phase::Running;
            self.write_segment(worker, superstep);
        }
        self.advance_to(superstep);
    }

    /// Returns the superstep that the newest attempt resumes from.
    pub fn resumed_superstep(&self) -> Option<u64> {
        self.plan().resume_from.map(|it| it.checkpoint.superstep)
    }

    /// Returns whether every segment that a member of the newest attempt has to read is only in the store.
    pub fn resumes_from_store(&self) -> bool {
        let segments = self.plan().resume_from.expect("it resumes from a checkpoint").segments;
        segments.iter().all(|it| it.sources.holders.is_empty() && it.sources.fragments.is_empty())
    }

    /// From now on the store takes every upload.
    pub fn open_store(&mut self) {
        self.files.takes_all = true;
    }

    /// Lets all notices run out, and adds workers with empty disks until the job computes. It must then have resumed from
    /// this superstep.
    #[track_caller]
    pub fn assert_resumes_from(&mut self, superstep: u64) {
        self.run(GRACE);
        self.begins_by_loading = false;
        self.executors.values_mut().for_each(|it| it.progress.phase = it.progress.phase.max(Phase::Running));
        for _ in 0..16 {
            self.run(TIMEOUT);
            match self.status().state {
                JobState::Running => break,
                _ => self.add_worker(),
            }
        }
        let status = self.status();
        assert_eq!((status.state, status.superstep), (JobState::Running, superstep), "{:?}", status.reason);
        let plans =
            self.executors.values().filter(|it| it.setup.as_ref().is_some_and(|it| it.id == id("job")));
        let plan = plans.filter_map(|it| it.plan.clone()).max_by_key(|plan| plan.attempt).unwrap();
        assert_eq!(plan.resume_from.as_ref().map_or(0, |it| it.checkpoint.superstep), superstep);
    }

    /// The member stops as it is ordered, although [`World::ignores_stops`] may be set.
    pub fn obey_stop(&mut self, worker: usize) {
        if let Some(superstep) = self.executor(worker).obey_stop() {
            self.write_segment(worker, superstep);
        }
    }

    pub fn complain(&mut self, worker: usize, failure: FailureReason) {
        self.executor(worker).progress.failure = Some(failure);
    }

    pub fn advance_to(&mut self, superstep: u64) {
        self.executors.values_mut().for_each(|executor| executor.progress.superstep = superstep);
        self.run(MOMENT);
    }

    pub fn save_graph(&mut self, worker: usize) {
        let file =
            self.save(worker, |folder, executor| format!("{folder}/graph/{}-", executor.progress.attempt));
        self.executor(worker).progress.graph = vec![file];
    }

    /// The member writes its segment, which the store takes once the checkpoint is whole.
    pub fn save_snapshot(&mut self, worker: usize, superstep: u64) {
        let name = self.write_segment(worker, superstep);
        self.files.storable.push(name);
    }

    /// The members reach this superstep and take a checkpoint, which is uploaded together with the graph.
    pub fn checkpoint(&mut self, superstep: u64) {
        for worker in self.executors.keys().copied().collect::<Vec<_>>() {
            self.save_graph(worker);
            self.save_snapshot(worker, superstep);
        }
        self.advance_to(superstep);
        // Uploads are half a second apart at least, and an earlier one may have had to end first.
        let folder = format!("-{superstep}/");
        let is_of_it = |path: &&String| path.contains("/checkpoints/") && path.contains(&folder);
        for _ in 0..10 {
            if self.storage.objects.keys().filter(is_of_it).count() < self.executors.len() {
                self.run(MOMENT);
            }
        }
    }

    /// Each part holds the name of its job.
    pub fn write_part(&mut self, worker: usize) {
        let name = format!("part-{:05}.tsv", self.executor(worker).rank.0);
        let content = self.executor(worker).setup.as_ref().expect("it has been set up").id.0.clone();
        self.write_part_as(worker, &name, content);
    }

    pub fn write_part_as(&mut self, worker: usize, name: &str, content: String) {
        let executor = self.executor(worker);
        let path = format!("{}/{name}", executor.progress.attempt);
        let url = format!("{}/{path}", executor.setup.as_ref().expect("it has been set up").staging.url);
        let seal = Seal { version: "only its writer's".into(), checksum: xxh3_64(content.as_bytes()) };
        let origin = Some(crate::storage::origin(&url, content.as_bytes()));
        let parts =
            vec![Part { path, bytes: content.len() as u64, seal: Some(seal), origin, upload_checksum: None }];
        let rows = if executor.rank.0 == 0 { executor.progress.totals.vertices } else { 0 };
        executor.progress.staged =
            Staged { parts, partitions: executor.partitions(), rows, ..Staged::default() };
        executor.progress.phase = Phase::Finished;
        self.storage.objects.insert(url, content.into());
    }

    pub fn finish(&mut self) {
        self.executors
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|worker| self.write_part(worker));
        self.run(MOMENT);
    }

    /// The file's path is a prefix followed by the worker's rank.
    fn save(&mut self, worker: usize, prefix: impl FnOnce(&str, &Executor) -> String) -> SavedFile {
        let executor = self.executor(worker);
        let (setup, partitions) = (executor.setup.as_ref().unwrap(), executor.partitions());
        let path = setup.key.mark(&format!("{}{}", prefix(&setup.folder, executor), executor.rank));
        self.storage.objects.insert(format!("/store/{path}"), "saved".into());
        SavedFile { path, partitions, bytes: 5 }
    }
}

#[track_caller]
pub fn assert_refused(reply: Reply, reason: &str) {
    assert!(matches!(&reply, Reply::Refused(_, text) if text.contains(reason)), "{reply:?}");
}

/// Returns the paths in the store of the segments that a member is to read.
pub fn stored_segments(plan: &AttemptPlan) -> Vec<String> {
    plan.resume_from.iter().flat_map(|it| &it.segments).filter_map(|it| it.sources.stored.clone()).collect()
}
