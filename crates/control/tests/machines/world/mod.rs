//! Machines joined by a network without delay. Processes are known by their indices.

mod computing;
mod files;
mod network;
mod process;
mod script;

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_control::coordinator::{self, Coordinator};
use lockstep_control::io::{Answer, Operation, OperationId, StoreCall};
use lockstep_control::worker::{self, Worker};
use lockstep_control::{ConnectionId, Tick};
use lockstep_protocol::{
    Build, FromCoordinator, Phase, Place, Reply, Report, Request, ToCoordinator, ToExecutor,
};
use lockstep_store::{outputs, split_url};
use xxhash_rust::xxh3::xxh3_64;

pub use self::computing::ComputingJob;
pub use self::network::{HOST, Host, NetworkJob};
pub use self::process::Executor;
use self::process::Process;
pub use self::script::*;
use crate::storage::Storage;

pub const TIMEOUT: Duration = Duration::from_secs(5);
pub const SECOND: Duration = Duration::from_secs(1);
pub const DAY: Duration = Duration::from_secs(24 * 60 * 60);
pub const UNIX_TIME_AT_ZERO: Duration = Duration::from_secs(1_800_000_000);
const STEP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct World {
    pub storage: Storage,
    pub files: files::Files,
    pub coordinators: Vec<Process<Coordinator>>,
    pub workers: Vec<Process<Worker>>,
    pub executors: BTreeMap<usize, Executor>,
    /// The executors of paused jobs, while their workers run another.
    pub parked: BTreeMap<usize, Executor>,
    /// Unless this is set, members compute as soon as their attempt begins.
    pub begins_by_loading: bool,
    /// Unless this is set, members stop as soon as they are ordered to.
    pub ignores_stops: bool,
    /// The reason of each coordinator that has given up.
    pub exits: BTreeMap<usize, String>,
    /// Coordinators that workers cannot reach, and ones that cannot reach any store.
    pub cut_from_workers: Vec<usize>,
    pub cut_from_stores: Vec<usize>,
    /// Each coordinator and worker that cannot reach each other, beyond those.
    pub cut_pairs: Vec<(usize, usize)>,
    /// Coordinators whose mount of `/data` is stale.
    pub stale_mounts: Vec<usize>,
    /// Coordinators whose mount of the input alone is stale.
    pub stale_inputs: Vec<usize>,
    /// The workers that see the input as it was listed, whatever all others see.
    pub see_listed_input: Vec<usize>,
    /// Those on which it is read-only.
    pub read_only_mounts: Vec<usize>,
    /// A worker that gets the short messages of standbys, but no directive.
    pub loses_directives: Option<usize>,
    /// Operations on paths that start with this, or on the store at this URL, are not answered, unless [`World::answer_late`] is called.
    pub hanging_prefix: Option<&'static str>,
    hanging: Vec<(usize, OperationId, Operation)>,
    /// A worker that hears nothing from coordinators for now, and what it has yet to hear.
    delayed: Option<(usize, Vec<worker::Event>)>,
    /// Coordinator 0 freezes just before its operation of this number, counted from when this is set.
    pub freeze_after: Option<u32>,
    /// The operation that it froze in. It takes effect when the coordinator wakes.
    pub interrupted: Option<(OperationId, Operation)>,
    now: Tick,
    /// By the coordinator's name for the connection: the coordinator, the worker, and the worker's name for it.
    links: BTreeMap<ConnectionId, (usize, usize, ConnectionId)>,
    /// How many connections workers and clients have made.
    pub connections: u64,
    /// How many spans of supersteps the workers' reports have carried.
    pub reported_spans: usize,
    replies: BTreeMap<ConnectionId, Reply>,
}

impl World {
    pub fn add_coordinator_with(&mut self, adjust: impl FnOnce(&mut coordinator::Config)) -> usize {
        let index = self.coordinators.len();
        let mut config = coordinator::Config {
            store_url: "/store".into(),
            address: index.to_string(),
            url: format!("http://{index}"),
            build: Build::default(),
            protocol: lockstep_protocol::VERSION,
            failure_timeout: TIMEOUT,
            suspicion_timeout: SECOND,
            max_queued_jobs: 2,
            max_store_transfers: Some(2),
            store_bytes_per_second: Some(1000),
            retention: 30 * DAY,
            started_workers: 0,
            ephemeral: None,
            store_id: Default::default(),
            original_url: None,
            unix_time_at_zero: UNIX_TIME_AT_ZERO,
        };
        adjust(&mut config);
        self.coordinators.push(Process::new(Coordinator::new(config, index as u64, self.now)));
        self.settle();
        index
    }

    pub fn add_worker_with(&mut self, adjust: impl FnOnce(&mut worker::Config)) -> usize {
        let index = self.workers.len();
        let mut config = worker::Config {
            machine: format!("machine-{}", self.workers.len()),
            store_url: "/store".into(),
            name: format!("w{index}"),
            address: format!("worker {index}"),
            threads: 1,
            memory_bytes: 100 << 20,
            scratch_bytes: 100 << 20,
            scratch: "/scratch".into(),
            build: Build::default(),
            local_address: String::new(),
            notice: lockstep_control::GRACE,
            zone: None,
            is_ephemeral: false,
            only_job: None,
        };
        adjust(&mut config);
        self.workers.push(Process::new(Worker::new(config, 1000 + index as u64, self.now)));
        self.scan_disk(index);
        self.settle();
        index
    }

    pub fn kill_worker(&mut self, index: usize) {
        self.workers[index].is_dead = true;
        self.executors.remove(&index);
        self.disconnect_worker(index);
    }

    /// Closes its connections, but not its port.
    pub fn disconnect_worker(&mut self, index: usize) {
        self.close_links(|_, (_, worker, _)| worker == index);
    }

    /// Only the coordinators see its connections close. To the worker they fall silent.
    pub fn half_close(&mut self, index: usize) {
        for (connection, (coordinator, ..)) in self.links.extract_if(.., |_, link| link.1 == index) {
            self.coordinators[coordinator].inbox.push_back(coordinator::Event::Closed(connection));
        }
    }

    /// Its present connections fall silent, and neither end is told.
    pub fn stall_connections(&mut self, index: usize) {
        self.links.retain(|_, link| link.1 != index);
    }

    pub fn kill_coordinator(&mut self, index: usize) {
        self.coordinators[index].is_dead = true;
        self.close_links(|_, (coordinator, ..)| coordinator == index);
    }

    pub fn measure_disk(&mut self, worker: usize, disk: lockstep_protocol::ScratchDisk) {
        let event = lockstep_checkpoint::keeper::Event::Measured(disk);
        self.workers[worker].inbox.push_back(worker::Event::Files(event));
    }

    pub fn give_notice(&mut self, worker: usize) {
        self.workers[worker].inbox.push_back(worker::Event::Notice);
    }

    pub fn kill_executor(&mut self, worker: usize) {
        let id = self.executors.remove(&worker).expect("it has an executor").id;
        self.workers[worker].inbox.push_back(worker::Event::ExecutorExited(id, "crashed".into()));
    }

    pub fn wake_coordinator(&mut self, index: usize) {
        self.coordinators[index].is_frozen = false;
        if let Some((id, operation)) = self.interrupted.take() {
            self.perform_for_coordinator(index, id, operation);
        }
    }

    /// Like [`World::wake_coordinator`], but the look at the log that would tell it of a successor is never answered.
    pub fn wake_coordinator_unaware(&mut self, index: usize) {
        self.settle();
        (self.coordinators[index].is_frozen, self.hanging_prefix) = (false, Some("log"));
        self.settle();
        self.hanging_prefix = None;
        self.wake_coordinator(index);
    }

    /// Performs the operations that have been hanging, and lets no more hang.
    pub fn answer_late(&mut self) {
        self.hanging_prefix = None;
        for (index, id, operation) in std::mem::take(&mut self.hanging) {
            self.perform_for_coordinator(index, id, operation);
        }
    }

    /// What coordinators send to this worker during `meanwhile` arrives only after it.
    pub fn delay_directives(&mut self, worker: usize, meanwhile: impl FnOnce(&mut World)) {
        self.delayed = Some((worker, Vec::new()));
        meanwhile(self);
        self.workers[worker].inbox.extend(self.delayed.take().into_iter().flat_map(|(_, backlog)| backlog));
    }

    pub fn send(&mut self, coordinator: usize, mut request: Request) -> ConnectionId {
        if let Request::Submit(id, spec, submitter, _) = &mut request {
            submitter.key.0 ^= xxh3_64(format!("{id} {}", spec.output).as_bytes());
            if let Some((parent, _)) = split_url(&spec.output) {
                self.storage.tokens.insert(format!("{parent}/{}", outputs::token(submitter.key.0)));
            }
        }
        let (connection, process) = (self.new_connection(), &mut self.coordinators[coordinator]);
        let message = ToCoordinator::Request(process.machine.id(), Box::new(request));
        process.inbox.push_back(coordinator::Event::Received(connection, message));
        connection
    }

    pub fn reply(&mut self, connection: ConnectionId) -> Option<Reply> {
        self.settle();
        self.replies.remove(&connection)
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let running = self.executors.iter_mut().filter(|(_, it)| !it.is_frozen && !self.ignores_stops);
            for (worker, superstep) in
                Vec::from_iter(running.filter_map(|(&worker, it)| Some((worker, it.obey_stop()?))))
            {
                self.write_segment(worker, superstep);
            }
            self.end_uploads();
            for (worker, executor) in
                self.executors.iter().chain(&self.parked).filter(|(_, it)| !it.is_frozen)
            {
                let progress = Box::new(executor.progress.clone());
                self.workers[*worker].inbox.push_back(worker::Event::Progress(executor.id, progress));
            }
            self.settle();
            self.now = self.now + STEP;
        }
    }

    /// Runs everything that needs no time to pass.
    fn settle(&mut self) {
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for index in 0..self.coordinators.len() {
                if let Some(action) = self.coordinators[index].next_action(self.now) {
                    is_busy = true;
                    self.act_for_coordinator(index, action);
                }
            }
            for index in 0..self.workers.len() {
                while let Some(action) = self.workers[index].next_action(self.now) {
                    is_busy = true;
                    self.act_for_worker(index, action);
                }
            }
        }
    }

    fn act_for_coordinator(&mut self, index: usize, action: coordinator::Action) {
        match action {
            coordinator::Action::Send(connection, FromCoordinator::Reply(reply)) => {
                self.replies.insert(connection, *reply);
            }
            coordinator::Action::Send(connection, message) => {
                if let Some(&(_, worker, far_end)) = self.links.get(&connection)
                    && !self.cut_from_workers.contains(&index)
                    && !self.cut_pairs.contains(&(index, worker))
                    && !(self.loses_directives == Some(worker)
                        && matches!(message, FromCoordinator::Directive(_)))
                {
                    let event = worker::Event::Received(far_end, message);
                    match &mut self.delayed {
                        Some((late, backlog)) if *late == worker => backlog.push(event),
                        _ => self.workers[worker].inbox.push_back(event),
                    }
                }
            }
            coordinator::Action::Close(connection) => self.close_links(|id, _| id == connection),
            coordinator::Action::Perform(id, operation) if index == 0 && self.freeze_after == Some(0) => {
                (self.freeze_after, self.interrupted) = (None, Some((id, operation)));
                self.coordinators[0].is_frozen = true;
            }
            coordinator::Action::Perform(id, operation) => {
                self.freeze_after = self.freeze_after.map(|left| left - u32::from(index == 0));
                self.perform_for_coordinator(index, id, operation);
            }
            coordinator::Action::Exit(reason) => {
                self.exits.insert(index, reason);
                self.kill_coordinator(index);
            }
            coordinator::Action::Leave => self.kill_coordinator(index),
        }
    }

    fn perform_for_coordinator(&mut self, index: usize, id: OperationId, operation: Operation) {
        let outcome = match operation {
            Operation::Store { place: Place { ref url, .. }, ref path, .. }
                if self.hanging_prefix.is_some_and(|it| path.starts_with(it) || url == it) =>
            {
                return self.hanging.push((index, id, operation));
            }
            Operation::ProbeAddress(address) => Ok(Answer::Gone(match address.strip_prefix("worker ") {
                Some(worker) => self.workers[index_at(worker)].is_dead,
                None => self.coordinators[index_at(&address)].is_dead,
            })),
            Operation::Store { place: Place { url, .. }, .. }
                if url.starts_with("/data") && self.stale_mounts.contains(&index) =>
            {
                Err(lockstep_store::Error::Unavailable("stale file handle".into()))
            }
            Operation::ListInput { .. } | Operation::CheckInput { .. }
                if self.stale_mounts.contains(&index) || self.stale_inputs.contains(&index) =>
            {
                Err(lockstep_store::Error::Unavailable("stale file handle".into()))
            }
            Operation::Store { place: Place { url, .. }, call: StoreCall::Put { .. }, .. }
                if url.starts_with("/data") && self.read_only_mounts.contains(&index) =>
            {
                Err(lockstep_store::Error::Refused(
                    lockstep_protocol::StorageFault::ReadOnly.told_as("Read-only file system"),
                ))
            }
            _ if self.cut_from_stores.contains(&index) => {
                Err(lockstep_store::Error::Unavailable("cut off".into()))
            }
            operation => self.storage.perform(operation),
        };
        self.coordinators[index].inbox.push_back(coordinator::Event::Answered(id, outcome));
    }

    fn act_for_worker(&mut self, index: usize, action: worker::Action) {
        match action {
            worker::Action::Dial(own_end, address) => {
                let (connection, coordinator) = (self.new_connection(), index_at(&address));
                self.links.insert(connection, (coordinator, index, own_end));
                if self.coordinators[coordinator].is_dead {
                    self.close_links(|id, _| id == connection);
                }
            }
            worker::Action::Send(own_end, message) => {
                if let ToCoordinator::Report(Report { work: Some(work), .. }) = &message {
                    self.reported_spans += work.progress.series.as_ref().map_or(0, |it| it.spans.len());
                }
                let link = self.links.iter().find(|(_, link)| (link.1, link.2) == (index, own_end));
                if let Some((&connection, &(coordinator, ..))) = link
                    && !self.cut_from_workers.contains(&coordinator)
                    && !self.cut_pairs.contains(&(coordinator, index))
                {
                    self.coordinators[coordinator]
                        .inbox
                        .push_back(coordinator::Event::Received(connection, message));
                }
            }
            worker::Action::Close(own_end) => {
                self.close_links(|_, link| (link.1, link.2) == (index, own_end))
            }
            worker::Action::Perform(id, Operation::CheckInput { .. })
                if self.see_listed_input.contains(&index) =>
            {
                self.workers[index].inbox.push_back(worker::Event::Answered(id, Ok(Answer::Done)));
            }
            worker::Action::Perform(id, operation) => {
                self.workers[index]
                    .inbox
                    .push_back(worker::Event::Answered(id, self.storage.perform(operation)));
            }
            worker::Action::StartExecutor(id) => {
                if let Some(other) = self.executors.insert(index, Executor::new(id)) {
                    assert!(
                        other.orders.halt && self.parked.insert(index, other).is_none(),
                        "one executor works at a time"
                    );
                }
            }
            worker::Action::Instruct(_, message) => {
                if let (ToExecutor::Setup(setup, _), true) = (&message, self.parked.contains_key(&index)) {
                    assert!(setup.spec.checkup.is_some(), "only a checkup runs beside another job");
                }
                let first_phase = if self.begins_by_loading { Phase::Loading } else { Phase::Running };
                self.executor(index).hear(message, first_phase);
            }
            worker::Action::KillExecutor(id) => {
                self.parked.retain(|_, parked| parked.id != id);
                if self.executors.get(&index).is_some_and(|executor| executor.id == id) {
                    self.executors.remove(&index);
                    self.executors.extend(self.parked.remove_entry(&index));
                }
            }
            worker::Action::Files(action) => self.act_on_files(index, action),
            worker::Action::Leave => self.kill_worker(index),
        }
    }

    fn close_links(&mut self, is_closed: impl Fn(ConnectionId, (usize, usize, ConnectionId)) -> bool) {
        for (connection, (coordinator, worker, far_end)) in
            self.links.extract_if(.., |id, link| is_closed(*id, *link))
        {
            self.coordinators[coordinator].inbox.push_back(coordinator::Event::Closed(connection));
            self.workers[worker].inbox.push_back(worker::Event::Closed(far_end));
        }
    }

    fn new_connection(&mut self) -> ConnectionId {
        self.connections += 1;
        ConnectionId(self.connections)
    }
}

fn index_at(address: &str) -> usize {
    address.parse().expect("a coordinator's address is its index")
}
