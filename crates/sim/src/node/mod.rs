//! The hosts of a cluster, each running one real coordinator or worker machine.

mod coordinator;
mod disk;
mod worker;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use lockstep_checkpoint::keeper;
use lockstep_control::io::{Operation, OperationId, Outcome};
use lockstep_control::{GRACE, Tick};
use lockstep_protocol::Build;

use self::disk::Files;
pub use self::disk::{Directory, Disk};
use crate::scenario::ClusterPlan;
use crate::world::{Host, Process, World, seconds, storage};

pub struct Node {
    world: Rc<World>,
    pub name: String,
    pub host: Host,
    pub role: Role,
    /// The build that its next process will have.
    pub build: Cell<Build>,
    store_url: &'static str,
    process: RefCell<Option<Rc<Process>>>,
    /// The newest on this host.
    executor: RefCell<Option<Rc<Process>>>,
    port: Cell<u32>,
    /// That of the present process.
    notice: RefCell<Rc<Notice>>,
    /// How many faults now fill the scratch disk.
    pub scratch_faults: Rc<Cell<u32>>,
    /// That of the last worker process, and the files that the next one is to find instead.
    disk: RefCell<Option<Rc<Disk>>>,
    replaced_disk: Cell<Option<Files>>,
    /// How many times as long as usual its supersteps take.
    pub slowness: Cell<u32>,
    /// Whether the next data frame that leaves this host is lost or repeated.
    pub garbles_a_frame: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Coordinator,
    Worker { memory_bytes: u64, machine: usize },
}

/// The nodes of one cluster, none of them started.
pub fn cluster(world: &Rc<World>, plan: &ClusterPlan, first_host: usize) -> Vec<Rc<Node>> {
    let workers = plan
        .worker_memory_bytes
        .iter()
        .zip(&plan.worker_machines)
        .map(|(&memory_bytes, &machine)| Role::Worker { memory_bytes, machine });
    let roles = std::iter::repeat_n(Role::Coordinator, plan.coordinators).chain(workers);
    let node = |(host, role)| Node {
        world: world.clone(),
        name: format!("{}{host}", if role == Role::Coordinator { "coordinator" } else { "worker" }),
        host: Host(host),
        role,
        build: Cell::default(),
        store_url: plan.store_url,
        process: RefCell::default(),
        executor: RefCell::default(),
        port: Cell::default(),
        notice: RefCell::default(),
        scratch_faults: Rc::default(),
        disk: RefCell::default(),
        replaced_disk: Cell::default(),
        slowness: Cell::new(1),
        garbles_a_frame: Cell::default(),
    };
    (first_host..).zip(roles).map(node).map(Rc::new).collect()
}

impl Node {
    /// Does nothing if it is running. It comes back at its old port or at a new one.
    pub fn start(self: &Rc<Self>) {
        if self.process().is_some() {
            return;
        }
        self.port.update(|port| port + u32::from(self.world.dice.one_in(2)));
        let address = format!("{}:{}", self.name, self.port.get());
        let process = self.world.start_process(&self.name, self.host);
        process.trace(format_args!("starts at {address}"));
        self.process.replace(Some(process.clone()));
        self.notice.take();
        match self.role {
            Role::Coordinator => coordinator::start(self, &process, address),
            Role::Worker { memory_bytes, machine } => {
                let files = self.replaced_disk.take().unwrap_or_else(|| self.copy_disk());
                let disk = Disk::open(&process, &address, files, self.scratch_faults.clone());
                self.disk.replace(Some(disk.clone()));
                worker::start(self, disk, address, memory_bytes, machine)
            }
        }
    }

    pub fn start_at_new_port(self: &Rc<Self>) {
        self.port.update(|port| port + 1);
        self.start();
    }

    pub fn copy_disk(&self) -> Files {
        self.disk.borrow().as_ref().map(|disk| disk.files.borrow().clone()).unwrap_or_default()
    }

    /// The executor needs the worker's disk for its messages.
    pub fn ask_for_room(&self) {
        let names = Vec::from_iter(self.copy_disk().keys().map(|name| name.segment.checkpoint));
        self.disk.borrow().iter().for_each(|disk| disk.tell(keeper::Event::InTheWay(names.clone())));
    }

    /// The next worker process finds these files.
    pub fn replace_disk(&self, files: Files) {
        self.replaced_disk.set(Some(files));
    }

    pub fn process(&self) -> Option<Rc<Process>> {
        self.process.borrow().clone().filter(|process| process.is_alive())
    }

    pub fn executor(&self) -> Option<Rc<Process>> {
        self.executor.borrow().clone().filter(|process| process.is_alive())
    }

    /// An executor ends by itself, when it next runs and finds its worker gone.
    pub fn kill(&self) {
        self.process().inspect(|process| {
            self.world.checks.reach.strike(process);
            process.kill();
        });
    }

    /// Returns the process that it went to.
    pub fn give_notice(&self) -> Option<Rc<Process>> {
        self.notice.borrow().is_pending.set(true);
        self.process().inspect(|process| {
            process.trace(format_args!("is given notice"));
            process.wake();
        })
    }

    /// Pauses its processes and disowns them. Nothing is closed, so peers hear only silence.
    pub fn freeze(&self) -> Vec<Rc<Process>> {
        let mut processes = Vec::from_iter(self.process.take().into_iter().chain(self.executor.take()));
        processes.retain(|process| process.is_alive());
        processes.iter().for_each(|process| process.pause());
        processes
    }
}

/// SIGTERM, as one process gets it.
#[derive(Default)]
struct Notice {
    is_pending: Cell<bool>,
    /// In the process's own time, which leaves out its pauses.
    taken_at: Cell<Option<Duration>>,
}

impl Notice {
    /// Whether one has just come. Ends the run if the process has outstayed an earlier one.
    fn take(&self, process: &Process) -> bool {
        // By a clock that runs slow.
        if self.taken_at.get().is_some_and(|taken_at| process.has_reached(taken_at + GRACE * 100 / 90)) {
            process
                .world
                .conclude(Err(format!("{} is still there {GRACE:?} after its notice", process.name)));
        }
        let has_come = self.is_pending.take();
        self.taken_at.update(|earlier| earlier.or(has_come.then(|| process.now())));
        has_come
    }

    fn is_taken(&self) -> bool {
        self.taken_at.get().is_some()
    }
}

/// A process's monotonic clock, which has its own origin and runs fast or slow.
struct Clock {
    process: Rc<Process>,
    origin: Duration,
    percent: u32,
    /// As in a virtual machine that is suspended.
    stops_in_pauses: bool,
}

impl Clock {
    fn draw(process: &Rc<Process>) -> Clock {
        let dice = &process.world.dice;
        Clock {
            process: process.clone(),
            origin: dice.up_to(seconds(1_000_000)),
            percent: dice.pick(&[90, 100, 100, 100, 110]),
            stops_in_pauses: dice.one_in(4),
        }
    }

    fn now(&self) -> Tick {
        let elapsed = if self.stops_in_pauses { self.process.now() } else { self.process.world.now() };
        Tick(self.origin + elapsed * self.percent / 100)
    }

    fn wake_at(&self, time: Tick) {
        let wait = (time - self.now()) * 100 / self.percent + Duration::from_micros(1);
        self.process.alarm.ring_by(self.process.world.now() + wait);
    }
}

/// The outcomes of a machine's operations, in the order in which they came.
#[derive(Default)]
struct Answers(Rc<RefCell<VecDeque<(OperationId, Outcome)>>>);

impl Answers {
    fn ask(&self, process: &Rc<Process>, id: OperationId, operation: Operation) {
        let answers = self.0.clone();
        storage::start(process, operation, move |outcome| answers.borrow_mut().push_back((id, outcome)));
    }

    fn next(&self) -> Option<(OperationId, Outcome)> {
        self.0.borrow_mut().pop_front()
    }
}
