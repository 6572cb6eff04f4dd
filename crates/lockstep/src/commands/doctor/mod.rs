//! `doctor`: tries the store from here, and then has the cluster run a checkup.
//!
//! It always ends, and with a report of all that it got to; whatever kept it from the rest is a problem
//! in that report.

mod cluster;
mod text;

use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use lockstep_protocol::{JobId, Measurements, Problem, Times};
use lockstep_store::Store;
use serde::Serialize;

use crate::args::DoctorArgs;
use crate::display;

const STORE_PATIENCE: Duration = Duration::from_secs(30);
const LATENCY_REQUESTS: usize = 9;

/// What `--json` shows. The field names are a public interface.
#[derive(Default, Serialize)]
struct Report {
    healthy: bool,
    problems: Vec<Problem>,
    /// `None` if the store is of no use.
    store: Option<StoreReport>,
    /// `None` if no checkup was submitted.
    job: Option<JobId>,
    /// `None` unless every link carried data.
    cluster: Option<Measurements>,
}

/// Of a store whose create is atomic, as seen from here.
#[derive(Serialize)]
struct StoreReport {
    small_writes: Option<Times>,
    small_reads: Option<Times>,
}

pub fn doctor(args: DoctorArgs) -> Result<()> {
    let id = JobId(format!("doctor-{:012x}", RandomState::new().hash_one(()) >> 16));
    let mut report = Report::default();
    let outcome = try_store(&args.store.url, &id).and_then(|store| {
        report.store = Some(store);
        cluster::check(&args, id, &mut report)
    });
    report
        .problems
        .extend(outcome.err().map(|error| Problem { workers: Vec::new(), text: format!("{error:#}") }));
    report.healthy = report.problems.is_empty();
    display::result(if args.json { serde_json::to_string(&report)? } else { text::of(&report) })?;
    match report.problems.len() {
        0 => Ok(()),
        1 => bail!("found a problem"),
        count => bail!("found {count} problems"),
    }
}

fn try_store(url: &str, id: &JobId) -> Result<StoreReport> {
    let (store, path) = (Store::open(url)?, format!(".{id}"));
    let trial = move || {
        store.check_atomic_create()?;
        let samples = store.time_small_requests(&path, LATENCY_REQUESTS);
        store.delete(&path).and(samples)
    };
    let samples = within(STORE_PATIENCE, trial).ok_or_else(|| {
        anyhow!("the store {url} has not answered in {STORE_PATIENCE:?}; check the URL and the way there")
    })?;
    let (writes, reads) = samples?.into_iter().unzip();
    Ok(StoreReport { small_writes: Times::of(writes), small_reads: Times::of(reads) })
}

/// Leaves `work` behind if it takes longer.
fn within<T: Send + 'static>(patience: Duration, work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (sender, outcome) = mpsc::channel();
    thread::spawn(move || sender.send(work()));
    outcome.recv_timeout(patience).ok()
}
