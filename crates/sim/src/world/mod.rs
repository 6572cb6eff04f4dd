//! Simulated time, and the processes that live in it.
//!
//! Invariant: a run is a function of its seed. One thread runs one process at a time, in the order of
//! their alarms, and every choice comes from one generator.

mod agenda;
mod dice;
mod disk;
pub mod exchanges;
pub mod network;
mod objects;
mod process;
pub mod queues;
pub mod storage;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::rc::{Rc, Weak};
use std::time::Duration;

use lockstep_protocol::Incarnation;

use self::agenda::Agenda;
pub use self::agenda::Alarm;
pub use self::dice::{Dice, millis, seconds};
pub use self::disk::{Ailment, Files, Kept};
use self::exchanges::Exchanges;
use self::network::{Medium, Network};
use self::objects::Storage;
use self::process::Environment;
pub use self::process::{Host, until};
use crate::coverage::{Coverage, Seen};
use crate::facts::Checks;
use crate::scenario::{Scale, Scenario};

pub type Process = process::Process<World>;
pub type Disk = disk::Disk<World>;

/// Takes the lines of a run's trace.
pub type Tracer = Box<dyn Fn(&str)>;

/// More turns than this at one instant mean that a process is spinning.
const MOST_TURNS_AT_ONCE: usize = 100_000;
/// Or than this for each process, if that is more: a wide cluster makes all its links at one tick.
const MOST_TURNS_EACH: usize = 200;

const LOOPBACK_DELAY: Duration = Duration::from_micros(50);

pub struct World {
    pub scenario: Scenario,
    pub dice: Dice,
    pub network: Network,
    pub queues: queues::Queues,
    pub storage: Storage,
    /// The disk of the worker that was last started at each address.
    pub disks: RefCell<BTreeMap<String, Weak<Disk>>>,
    /// The disk of each worker process that has greeted a coordinator.
    pub joined_disks: RefCell<BTreeMap<Incarnation, Weak<Disk>>>,
    pub exchanges: Exchanges,
    pub checks: Checks,
    now: Cell<Duration>,
    agenda: Rc<Agenda>,
    /// By id, until they are over.
    processes: RefCell<Vec<Option<Rc<Process>>>>,
    store_server: RefCell<Option<Rc<Process>>>,
    coverage: RefCell<Coverage>,
    /// The processes that wait for something to be seen.
    watchers: RefCell<Vec<(Seen, Alarm)>>,
    tracer: Option<Tracer>,
    verdict: RefCell<Option<Result<(), String>>>,
}

impl World {
    pub fn new(seed: u64, scale: Scale, tracer: Option<Tracer>) -> Rc<World> {
        let dice = Dice::new(seed);
        let scenario = Scenario::draw(&dice, scale);
        Rc::new(World {
            agenda: Agenda::new(scenario.tick),
            scenario,
            dice,
            network: Network::default(),
            queues: queues::Queues::default(),
            storage: Storage::default(),
            disks: RefCell::default(),
            joined_disks: RefCell::default(),
            exchanges: Exchanges::default(),
            checks: Checks::default(),
            now: Cell::default(),
            processes: RefCell::default(),
            store_server: RefCell::default(),
            coverage: RefCell::default(),
            watchers: RefCell::default(),
            tracer,
            verdict: RefCell::default(),
        })
    }

    pub fn now(&self) -> Duration {
        self.now.get()
    }

    pub fn start_process(self: &Rc<Self>, name: impl Into<String>, host: Host) -> Rc<Process> {
        let id = self.processes.borrow().len() as u32;
        let process = Rc::new(Process::new(self.clone(), id, name.into(), host, self.agenda.alarm(id)));
        self.processes.borrow_mut().push(Some(process.clone()));
        process
    }

    /// Returns the process that serves the buckets. It starts when it is first needed.
    fn store_server(self: &Rc<Self>) -> Rc<Process> {
        self.store_server
            .borrow_mut()
            .get_or_insert_with(|| self.start_process("store", Host::OUTSIDE))
            .clone()
    }

    /// Takes no time unless links have queues.
    pub async fn send_file(&self, sender: &Process, receivers: &[Host], bytes: u64) {
        if self.scenario.links.have_queues {
            self.queues.send_file(sender, receivers, bytes).await;
        }
    }

    /// Returns the host of the live worker at this address.
    pub fn host_at(&self, address: &str) -> Option<Host> {
        Some(self.disks.borrow().get(address)?.upgrade()?.worker.host)
    }

    /// Returns the disks of the workers that have joined, and are neither dead nor paused.
    pub fn live_disks(&self) -> Vec<(Incarnation, Rc<Disk>)> {
        let disks = self.joined_disks.borrow();
        let open = disks.iter().filter_map(|(&worker, disk)| Some((worker, disk.upgrade()?)));
        open.filter(|(_, disk)| disk.worker.is_alive() && !disk.worker.is_paused()).collect()
    }

    /// Runs until there is a verdict.
    pub fn run(&self) -> Result<(), String> {
        let mut turns_at_once = 0;
        loop {
            if let Some(verdict) = self.verdict.take() {
                return verdict;
            }
            let (due, process) = self.next_turn().ok_or("every process waits for ever")?;
            turns_at_once = if due > self.now() { 0 } else { turns_at_once + 1 };
            if turns_at_once > MOST_TURNS_AT_ONCE.max(MOST_TURNS_EACH * self.processes.borrow().len()) {
                return Err(format!("{} spins", process.name));
            }
            self.now.set(due.max(self.now()));
            process.take_turn();
            if process.is_over() {
                self.processes.borrow_mut()[process.id as usize] = None;
            }
        }
    }

    fn next_turn(&self) -> Option<(Duration, Rc<Process>)> {
        let processes = self.processes.borrow();
        std::iter::from_fn(|| self.agenda.pop()).find_map(|(due, id)| {
            let process = processes[id as usize].as_ref().filter(|process| process.takes_turn_at(due))?;
            Some((due, process.clone()))
        })
    }

    pub fn is_alive(&self, process: u32) -> bool {
        self.processes.borrow()[process as usize].as_ref().is_some_and(|process| process.is_alive())
    }

    pub fn wake_all(&self) {
        self.processes.borrow().iter().flatten().for_each(|process| process.wake());
    }

    /// The first verdict stands.
    pub fn conclude(&self, verdict: Result<(), String>) {
        self.verdict.borrow_mut().get_or_insert(verdict);
    }

    /// Processes and the world refer to each other, so neither is freed without this.
    pub fn dissolve(&self) {
        self.processes.take().iter().flatten().for_each(|process| process.drop_threads());
        self.store_server.take();
    }

    pub fn see(&self, event: Seen) {
        self.trace("", format_args!("* {event:?}"));
        self.coverage.borrow_mut().record(event);
        for (_, alarm) in self.watchers.borrow_mut().extract_if(.., |(awaited, _)| *awaited == event) {
            alarm.ring_by(Duration::ZERO);
        }
    }

    /// Waits for the next time that `event` is seen, or for `timeout` at most.
    pub async fn await_seeing(&self, process: &Process, event: Seen, timeout: Duration) {
        let (before, deadline) = (self.times_seen(event), process.now() + timeout);
        self.watchers.borrow_mut().push((event, process.alarm.clone()));
        until(|| (self.times_seen(event) > before || process.has_reached(deadline)).then_some(())).await;
    }

    pub fn times_seen(&self, event: Seen) -> u64 {
        self.coverage.borrow().count(event)
    }

    pub fn coverage(&self) -> Coverage {
        self.coverage.borrow().clone()
    }

    pub fn trace(&self, who: &str, what: fmt::Arguments) {
        if let Some(tracer) = &self.tracer {
            tracer(&format!("{:11.6} {who:<14} {what}", self.now().as_secs_f64()));
        }
    }
}

impl Environment for World {
    fn now(&self) -> Duration {
        World::now(self)
    }

    fn trace(&self, who: &str, what: fmt::Arguments) {
        World::trace(self, who, what);
    }

    fn note_pause(&self, host: Host) {
        self.checks.reach.strike(host, self.now());
    }
}

impl Medium for World {
    fn network(&self) -> &Network {
        &self.network
    }

    fn delay(&self, from: Host, to: Host) -> Duration {
        let longest = if from == to { LOOPBACK_DELAY } else { self.scenario.network_delay };
        self.dice.between(longest / 8..longest)
    }
}
