//! Whose turn is next: the earliest alarm's, and of equals the oldest process's.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::time::Duration;

pub struct Agenda {
    /// Alarms ring only at multiples of this, so that a process takes in many messages in one turn.
    tick_nanos: u64,
    /// In nanoseconds, with the process. An entry is void once its alarm is set to another time.
    turns: RefCell<BinaryHeap<Reverse<(u64, u32)>>>,
}

/// When a process is next due for a turn, in the world's time.
#[derive(Clone)]
pub struct Alarm(Rc<Setting>);

struct Setting {
    agenda: Rc<Agenda>,
    process: u32,
    due_nanos: Cell<Option<u64>>,
}

impl Agenda {
    pub fn new(tick: Duration) -> Rc<Agenda> {
        Rc::new(Agenda { tick_nanos: tick.as_nanos() as u64, turns: RefCell::default() })
    }

    pub fn alarm(self: &Rc<Self>, process: u32) -> Alarm {
        Alarm(Rc::new(Setting { agenda: self.clone(), process, due_nanos: Cell::new(None) }))
    }

    pub fn pop(&self) -> Option<(Duration, u32)> {
        self.turns.borrow_mut().pop().map(|Reverse((nanos, process))| (Duration::from_nanos(nanos), process))
    }
}

impl Alarm {
    pub fn ring_by(&self, time: Duration) {
        let Setting { agenda, process, due_nanos } = &*self.0;
        let nanos = (time.as_nanos() as u64).next_multiple_of(agenda.tick_nanos);
        if due_nanos.get().is_none_or(|due| nanos < due) {
            due_nanos.set(Some(nanos));
            agenda.turns.borrow_mut().push(Reverse((nanos, *process)));
        }
    }

    /// Clears the alarm if it is set to this time, and says whether it was.
    pub fn rings_at(&self, time: Duration) -> bool {
        let rings = self.0.due_nanos.get() == Some(time.as_nanos() as u64);
        if rings {
            self.0.due_nanos.set(None);
        }
        rings
    }
}
