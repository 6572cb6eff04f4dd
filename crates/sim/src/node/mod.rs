//! The hosts of a cluster, each running one real coordinator or worker machine.

mod coordinator;
mod disk;
mod driver;
mod start;
mod worker;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use lockstep_checkpoint::keeper;
use lockstep_protocol::Build;

use self::driver::{Answers, Clock, Notice};
use crate::scenario::ClusterPlan;
use crate::world::{Disk, Files, Host, Process, World};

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
    pub fn disk(&self) -> Rc<Disk> {
        self.disk.borrow().clone().expect("the worker has been started")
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
            self.world.checks.reach.strike(process.host, self.world.now());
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
