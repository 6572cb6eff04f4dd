//! Simulated time, and the processes that live in it.
//!
//! Invariant: a run is a function of its seed. One thread runs one process at a time, in the order of
//! their alarms, and every choice comes from one generator.

mod agenda;
mod dice;
pub mod network;
mod process;
pub mod storage;

use std::cell::{Cell, RefCell};
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use self::agenda::Agenda;
pub use self::agenda::Alarm;
pub use self::dice::{Dice, millis, seconds};
use self::network::Network;
pub use self::process::{Host, Process, until};
use self::storage::Storage;
use crate::checks::Checks;
use crate::coverage::{Coverage, Seen};
use crate::executor::Exchanges;
use crate::node::Directory;
use crate::scenario::{Scale, Scenario};

/// Takes the lines of a run's trace.
pub type Tracer = Box<dyn Fn(&str)>;

/// More turns than this at one instant mean that a process is spinning.
const MOST_TURNS_AT_ONCE: usize = 100_000;
/// Or than this for each process, if that is more: a wide cluster makes all its links at one tick.
const MOST_TURNS_EACH: usize = 200;

pub struct World {
    pub scenario: Scenario,
    pub dice: Dice,
    pub network: Network,
    pub storage: Storage,
    pub disks: Directory,
    pub exchanges: Exchanges,
    pub checks: Checks,
    now: Cell<Duration>,
    agenda: Rc<Agenda>,
    /// By id, until they are over.
    processes: RefCell<Vec<Option<Rc<Process>>>>,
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
            storage: Storage::default(),
            disks: Directory::default(),
            exchanges: Exchanges::default(),
            checks: Checks::default(),
            now: Cell::default(),
            processes: RefCell::default(),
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
        let process = Rc::new(Process::new(self.clone(), id, name.into(), host));
        self.processes.borrow_mut().push(Some(process.clone()));
        process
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
        self.storage.dissolve();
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
