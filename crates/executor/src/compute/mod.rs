//! The superstep loop.
//!
//! It waits only for peers. Reports are picked up by another thread, snapshots are uploaded by a third, and
//! the coordinator's orders are read as they stand, so neither it nor the store is on a superstep's path.

mod checkpoints;
mod meter;
mod recorder;
mod stopwatch;

use std::time::Instant;

use lockstep_engine::{Computation, Result};
use lockstep_protocol::Rank;

pub use self::checkpoints::Checkpoints;
pub use self::meter::Meter;
use crate::load::Loader;
use crate::member::Assignment;
use crate::memory;

/// Runs `computation` to its end. All members call this together. Any replay is for the partitions that are `behind`.
pub fn run(
    assignment: &Assignment,
    computation: &mut dyn Computation,
    mut checkpoints: Checkpoints,
    mut meter: Meter,
    loader: &mut Loader,
    behind: Option<usize>,
) -> Result<()> {
    let (began, first) = (Instant::now(), computation.position().superstep);
    let mut replayed = None;
    while !computation.position().finished {
        let before = computation.position();
        let step = computation.step(&assignment.mesh, &|| checkpoints.vote(before.superstep + 1))?;
        let after = computation.position();
        if after.totals.spilled_bytes > before.totals.spilled_bytes {
            memory::free_eagerly();
        }
        meter.record(computation, &step);
        if step.is_replay {
            replayed = Some((after.superstep - first, began.elapsed().as_secs_f64()));
        }
        if let Some((supersteps, seconds)) = replayed.take_if(|_| !step.is_replay || after.finished)
            && assignment.mesh.rank() == Rank(0)
        {
            let (behind, all) = (behind.unwrap_or_default(), assignment.plan.owners.len());
            tracing::info!(
                "replayed {supersteps} supersteps for {behind} of {all} partitions in {seconds:.3} s"
            );
        }

        let orders = assignment.orders();
        checkpoints.prune(&orders);
        if let Some(complete) = orders.complete {
            computation.prune_log(complete.superstep);
            loader.drop_spools();
        }
        if after.finished {
            checkpoints.take_last(computation, &meter, &orders)?;
        } else if step.unanimous {
            checkpoints.take(computation, &mut meter)?;
        }
    }
    Ok(())
}
