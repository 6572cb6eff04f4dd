//! One member's part in a checkup: try the store and every link, and then time them.
//!
//! A member only tells what it finds; the coordinator puts that together and names who is at fault.
//! Invariant: a member finishes or reports trouble in bounded time, whatever its links and its store do.

mod links;
mod store;
mod watchdog;

use std::thread;

use lockstep_engine::Result;
use lockstep_protocol::{CheckupSpec, Findings, JobSetup, Measurements, Phase, Rank};

use self::store::StoreTrial;
use self::watchdog::Watchdog;
use crate::member::Assignment;
use crate::memory;

pub fn run(assignment: &Assignment, job: &JobSetup, spec: &CheckupSpec, store_url: &str) -> Result<()> {
    let mesh = &assignment.mesh;
    assignment.turn_to(None);
    memory::keep_freed_memory();
    assignment.announce(|progress| progress.phase = Phase::Running);
    Watchdog::over(assignment, job.failure_timeout, |watchdog| -> Result<()> {
        // Side by side, so that neither kind of fault hides the other.
        let (store, linked) = thread::scope(|scope| {
            let store = scope.spawn(|| StoreTrial::reach(assignment, job, store_url));
            let linked = links::try_each(assignment, watchdog);
            watchdog.expect("waiting for all workers to try the store", StoreTrial::patience(job));
            (store.join().expect("a store does not panic"), linked)
        });
        linked?;

        let routes = mesh.routes();
        let mut found = Measurements {
            workers: mesh.members() as u32,
            exchange: routes.exchange(),
            most_links: mesh.all_reduce(routes.neighbours(mesh.rank()).count() as u32, u32::max)?,
            barrier: None,
            exchanges: Vec::new(),
            store: None,
        };
        let tell = |found: &Measurements| {
            if mesh.rank() == Rank(0) {
                note(assignment, |findings| findings.measurements = Some(found.clone()));
            }
        };
        tell(&found);
        found.barrier = Some(links::time_barrier(mesh, watchdog, spec.rounds)?);
        tell(&found);
        for &bytes in &spec.exchange_bytes {
            found.exchanges.push(links::time_exchange(mesh, watchdog, spec.rounds, bytes)?);
            tell(&found);
        }
        // Last, since a store may be busy with what was written for a good while after.
        found.store = store.time(watchdog)?;
        tell(&found);
        Ok(())
    })?;
    assignment.announce(|progress| progress.phase = Phase::Finished);
    Ok(())
}

fn note(assignment: &Assignment, change: impl FnOnce(&mut Findings)) {
    assignment.report(|progress| change(progress.findings.get_or_insert_default()));
}

/// Bytes that nothing on the way can compress.
fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    fastrand::Rng::with_seed(0).fill(&mut noise);
    noise
}
