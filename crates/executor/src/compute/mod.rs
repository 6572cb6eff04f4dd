//! The superstep loop.
//!
//! It waits only for peers. Reports are picked up by another thread, snapshots are uploaded by a third, and
//! the coordinator's orders are read as they stand, so neither it nor the store is on a superstep's path.

mod checkpoints;
mod meter;
mod recorder;
mod stopwatch;

use lockstep_engine::{Computation, Result};

pub use self::checkpoints::Checkpoints;
pub use self::meter::Meter;
use crate::load::Loader;
use crate::member::Assignment;
use crate::memory;

/// Runs `computation` to its end. All members call this together.
pub fn run(
    assignment: &Assignment,
    computation: &mut dyn Computation,
    mut checkpoints: Checkpoints,
    mut meter: Meter,
    loader: &mut Loader,
) -> Result<()> {
    while !computation.position().finished {
        let before = computation.position();
        let step = computation.step(&assignment.mesh, &|| checkpoints.vote(before.superstep + 1))?;
        let after = computation.position();
        if after.totals.spilled_bytes > before.totals.spilled_bytes {
            memory::free_eagerly();
        }
        meter.record(computation, &step);

        let orders = assignment.orders();
        checkpoints.prune(&orders);
        if orders.complete.is_some() {
            loader.drop_spools(assignment.mesh.members());
        }
        if after.finished {
            checkpoints.take_last(computation, &meter, loader)?;
        } else if step.unanimous {
            checkpoints.take(computation, &mut meter, loader)?;
        }
    }
    Ok(())
}
