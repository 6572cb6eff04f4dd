//! Supersteps and snapshots, and what is measured of them.
//!
//! A superstep waits only for peers. Reports are picked up by another thread, the graph is uploaded by a third, and
//! the coordinator's orders are read as they stand, so neither it nor the store is on a superstep's path.

#[cfg(debug_assertions)]
mod hold;
mod meter;
mod recorder;
mod stopwatch;

use std::time::{Duration, Instant};

use lockstep_engine::{Computation, Error, Result};
use lockstep_program::host::not_halted;
use lockstep_protocol::{Activity, Engine};

use self::meter::Meter;
pub use self::recorder::record_replay;
use crate::member::{Assignment, Event};
use crate::memory::{self, Budget, GrowingValues};

/// A look at the process's size takes tens of microseconds, which a short superstep would feel.
const MEMORY_LOOK_GAP: Duration = Duration::from_millis(10);

/// A computation that has been restored. Each method returns the event that ends the task of its name.
pub struct Running<'a> {
    assignment: &'a Assignment,
    pub computation: Box<dyn Computation>,
    meter: Meter<'a>,
    next_memory_look: Instant,
    growing: GrowingValues,
}

impl<'a> Running<'a> {
    pub fn start(
        assignment: &'a Assignment,
        computation: Box<dyn Computation>,
        engine: Engine,
        copies_of_edge: u64,
    ) -> (Self, Event) {
        let meter = Meter::start(assignment, &*computation, engine, copies_of_edge);
        let restored = Event::Restored(meter.position(&*computation));
        (
            Running {
                assignment,
                computation,
                meter,
                next_memory_look: Instant::now(),
                growing: GrowingValues::default(),
            },
            restored,
        )
    }

    pub fn superstep(&mut self, budget: &Budget, max_supersteps: Option<u64>) -> Result<Event> {
        let Running { assignment, computation, meter, next_memory_look, growing } = self;
        if let Some(most) = max_supersteps.filter(|&most| computation.position().superstep >= most) {
            return Err(Error::fatal(not_halted(most) + "; raise --max-supersteps, or leave it out"));
        }
        #[cfg(debug_assertions)]
        hold::await_release(assignment, computation.position().superstep)?;
        if Instant::now() >= *next_memory_look {
            budget.stop_keeping_freed_memory_near_limit();
            *next_memory_look = Instant::now() + MEMORY_LOOK_GAP;
        }
        let spilled_bytes = computation.position().totals.spilled_bytes;
        let step = growing.step(budget, assignment, &mut **computation)?;
        let position = meter.position(&**computation);
        if position.totals.spilled_bytes > spilled_bytes {
            memory::free_eagerly();
        }
        meter.record(&**computation, &step);
        Ok(Event::Stepped { position, is_unanimous: step.unanimous })
    }

    /// For after a checkpoint, whose time is no superstep's.
    pub fn resume(&mut self) {
        self.meter.resume();
    }

    /// `write` saves the computation's state. It calls its second argument before anyone can resume from that.
    pub fn checkpoint(
        &mut self,
        write: impl FnOnce(&mut dyn Computation, &dyn Fn(&dyn Computation)) -> Result<()>,
    ) -> Result<Event> {
        if self.computation.position().finished {
            self.assignment.begin(Activity::FinalCheckpoint);
        }
        let save = || write(&mut *self.computation, &|computation| self.meter.record_snapshot(computation));
        self.growing.checkpoint(self.assignment, save)?;
        self.resume();
        Ok(Event::CheckpointWritten)
    }
}
