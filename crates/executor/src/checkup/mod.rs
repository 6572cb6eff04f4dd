//! One member's part in a checkup: try the store and every link, and then time them.
//!
//! A member only tells what it finds; the coordinator puts that together and names who is at fault.
//! Invariant: a member finishes, reports a failure or stops at the time limit, whatever its links and its store do.

mod findings;
mod links;
mod store;
mod watchdog;

use std::thread;

use self::findings::note_if_first;
use lockstep_engine::Result;
use lockstep_protocol::{
    CheckupPosition, CheckupSpec, CheckupStep, ExchangeTimes, JobSetup, Measurements, Phase,
};

use self::links::RoundTimer;
use self::store::StoreTrial;
use self::watchdog::Watchdog;
use crate::member::Assignment;
use crate::memory;
use crate::threads::unstarted;

pub fn run(assignment: &Assignment, job: &JobSetup, spec: &CheckupSpec, store_url: &str) -> Result<()> {
    let mesh = &assignment.mesh;
    assignment.turn_to(None);
    memory::keep_freed_memory();
    assignment.announce(|progress| progress.phase = Phase::Running);
    Watchdog::over(assignment, job.failure_timeout, spec.time_limit, |watchdog| -> Result<()> {
        // Side by side, so that neither kind of fault hides the other.
        let mut store = thread::scope(|scope| {
            let reach = || StoreTrial::reach(assignment, job, store_url);
            let store = thread::Builder::new().spawn_scoped(scope, reach).map_err(unstarted)?;
            let linked = links::try_each(assignment, watchdog);
            watchdog.expect("waiting for all workers to try the store", StoreTrial::timeout(job));
            linked.and(Ok(store.join().expect("a store does not panic")))
        })?;

        let routes = mesh.routes();
        let found = Measurements {
            workers: mesh.members() as u32,
            exchange: routes.exchange(),
            most_links: mesh.all_reduce(routes.neighbours(mesh.rank()).count() as u32, u32::max)?,
            barrier: None,
            exchanges: Vec::new(),
            store: None,
        };
        note_if_first(assignment, |findings| findings.measurements = Some(found));
        let record = |change: &dyn Fn(&mut Measurements)| {
            note_if_first(assignment, |findings| findings.measurements.iter_mut().for_each(change))
        };
        let (stopwatch, mut exchanges_done) = (RoundTimer { assignment, rounds: spec.rounds }, 0);
        for (steps_done, step) in (1..).zip(CheckupStep::all(&spec.exchange_bytes)) {
            // A round that is merely slow is a measurement, so only the time limit ends it.
            watchdog.expect_nothing();
            match step {
                CheckupStep::Links => links::knock_on_each(assignment, job.failure_timeout)?,
                CheckupStep::Barrier => {
                    stopwatch.time_barrier(|times, _| record(&|found| found.barrier = Some(times)))?
                }
                CheckupStep::Exchange { bytes } => {
                    stopwatch.time_exchange(bytes, |times, sent_bytes| {
                        record(&|found| {
                            found.exchanges.truncate(exchanges_done);
                            found.exchanges.push(ExchangeTimes { bytes, sent_bytes, times });
                        })
                    })?;
                    exchanges_done += 1;
                }
                CheckupStep::Store => {
                    let times = store.time(watchdog)?;
                    record(&|found| found.store = times);
                }
            }
            note_if_first(assignment, |findings| {
                findings.position = CheckupPosition { steps_done, round: 0 }
            });
        }
        Ok(())
    })?;
    assignment.announce(|progress| progress.phase = Phase::Finished);
    Ok(())
}
