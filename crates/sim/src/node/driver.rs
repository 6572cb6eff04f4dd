//! What the drivers of coordinator and worker both need: a clock, signals, and the answers of storage.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use lockstep_control::io::{Operation, OperationId, Outcome};
use lockstep_control::{GRACE, Tick};

use crate::world::{Process, seconds, storage};

/// SIGTERM, as one process gets it.
#[derive(Default)]
pub struct Notice {
    pub is_pending: Cell<bool>,
    /// In the process's own time, which leaves out its pauses.
    pub taken_at: Cell<Option<Duration>>,
}

impl Notice {
    /// Whether one has just come. Ends the run if the process has outstayed an earlier one.
    pub fn take(&self, process: &Process) -> bool {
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

    pub fn is_taken(&self) -> bool {
        self.taken_at.get().is_some()
    }
}

/// A process's monotonic clock, which has its own origin and runs fast or slow.
pub struct Clock {
    pub process: Rc<Process>,
    pub origin: Duration,
    pub percent: u32,
    /// As in a virtual machine that is suspended.
    pub stops_in_pauses: bool,
}

impl Clock {
    pub fn draw(process: &Rc<Process>) -> Clock {
        let dice = &process.world.dice;
        Clock {
            process: process.clone(),
            origin: dice.up_to(seconds(1_000_000)),
            percent: dice.pick(&[90, 100, 100, 100, 110]),
            stops_in_pauses: dice.one_in(4),
        }
    }

    pub fn now(&self) -> Tick {
        let elapsed = if self.stops_in_pauses { self.process.now() } else { self.process.world.now() };
        Tick(self.origin + elapsed * self.percent / 100)
    }

    pub fn wake_at(&self, time: Tick) {
        let wait = (time - self.now()) * 100 / self.percent + Duration::from_micros(1);
        self.process.alarm.ring_by(self.process.world.now() + wait);
    }
}

/// The outcomes of a machine's operations, in the order in which they came.
#[derive(Default)]
pub struct Answers(Rc<RefCell<VecDeque<(OperationId, Outcome)>>>);

impl Answers {
    pub fn ask(&self, process: &Rc<Process>, id: OperationId, operation: Operation) {
        let answers = self.0.clone();
        storage::start(process, operation, move |outcome| answers.borrow_mut().push_back((id, outcome)));
    }

    pub fn next(&self) -> Option<(OperationId, Outcome)> {
        self.0.borrow_mut().pop_front()
    }
}
