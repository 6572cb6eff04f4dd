//! `doctor`: tries the store from here, and then has the cluster run a checkup.
//!
//! It ends within its time limit, with a report of all that it got to; whatever kept it from the rest is a
//! problem in that report. Any request to the store or the coordinator may hang, so a thread of its own makes
//! them all and keeps the report up to date. The main thread only shows progress and watches the clock.

mod cluster;
mod examination;
mod progress;
mod report;
mod text;

use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use self::examination::{Examination, LONGEST_RESERVE, Stop, TIDYING_TIMEOUT, WATCH_INTERVAL, within};
use self::report::StoreReport;
use anyhow::{Result, anyhow, bail};
use lockstep_protocol::{JobId, Times};
use lockstep_store::start_thread;
use parking_lot::Mutex;
use signal_hook::consts::{SIGINT, SIGTERM};

use self::progress::CheckupProgress;
use crate::args::DoctorArgs;
use crate::display;

const STORE_TIMEOUT: Duration = Duration::from_secs(30);
const LATENCY_REQUESTS: usize = 9;

pub fn doctor(args: DoctorArgs) -> Result<()> {
    args.fstab.apply();
    let (began, interrupted) = (Instant::now(), catch_signals()?);
    let args = Arc::new(args);
    let reserve = LONGEST_RESERVE.min(args.time_limit / 5);
    let shared = Arc::new(Mutex::new(Examination::default()));
    let (sender, outcome) = mpsc::channel();
    start_thread("examination", {
        let (args, shared) = (args.clone(), shared.clone());
        let checkup_limit = args.time_limit - reserve;
        let time_left = move || checkup_limit.saturating_sub(began.elapsed());
        move || sender.send(examine(&args, time_left, &shared))
    })?;

    let mut progress = CheckupProgress::default();
    let (outcome, stop) = loop {
        progress.show(began.elapsed(), &args, &shared.lock().activity);
        match outcome.recv_timeout(WATCH_INTERVAL) {
            Ok(outcome) => break (outcome, None),
            Err(mpsc::RecvTimeoutError::Disconnected) => break (Err(anyhow!("the doctor crashed")), None),
            _ if interrupted.load(Ordering::Relaxed) => break (Ok(()), Some(Stop::Interrupt)),
            _ if began.elapsed() >= args.time_limit - reserve / 2 => break (Ok(()), Some(Stop::TimeLimit)),
            _ => {}
        }
    };
    // The lock is never released, so that the other thread cannot submit a checkup after we have looked for one to cancel.
    let mut examination = shared.lock();
    if let Some(job) = examination.report.job.clone().filter(|_| !examination.has_checkup_ended()) {
        let timeout = args.time_limit.saturating_sub(began.elapsed() + WATCH_INTERVAL);
        cluster::cancel(&args.store.url, job, timeout.min(TIDYING_TIMEOUT));
    }
    let report = std::mem::take(&mut *examination).into_report(&args, stop, outcome.err());
    std::mem::forget(examination);
    display::result(if args.json { serde_json::to_string(&report)? } else { text::of(&report) })?;
    match report.problems.len() {
        0 => Ok(()),
        1 => bail!("found a problem"),
        count => bail!("found {count} problems"),
    }
}

/// An error is one more problem.
fn examine(args: &DoctorArgs, time_left: impl Fn() -> Duration, shared: &Mutex<Examination>) -> Result<()> {
    let id = JobId(format!("doctor-{:012x}", RandomState::new().hash_one(()) >> 16));
    let store = try_store(&args.store.url, &id)?;
    shared.lock().report.store = Some(store);
    cluster::check(args, id, time_left, shared)
}

/// A second signal ends the process at once.
fn catch_signals() -> Result<Arc<AtomicBool>> {
    let interrupted = Arc::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 1, Arc::clone(&interrupted))?;
        signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
    }
    Ok(interrupted)
}

fn try_store(url: &str, id: &JobId) -> Result<StoreReport> {
    let (store, path) = (lockstep_store::cluster::open(url)?, format!(".{id}"));
    let trial = move || {
        lockstep_node::check_store_mounted(store.url())?;
        // Root may look after another user's store, but no coordinator starts on one that every user can write to.
        let is_open_to_all = std::fs::metadata(store.url()).is_ok_and(|top| top.mode() & 0o002 != 0);
        if is_open_to_all || !lockstep_node::admin::is_founded(&store)? {
            store.make_private("")?;
        }
        store.check_atomic_create()?;
        let samples = store.time_small_requests(&path, LATENCY_REQUESTS);
        store.delete(&path).and(samples)
    };
    let samples = within(STORE_TIMEOUT, trial)?.ok_or_else(|| {
        anyhow!("the store {url} has not answered in {STORE_TIMEOUT:?}; check the URL and the way there")
    })?;
    let (writes, reads) = samples?.into_iter().unzip();
    Ok(StoreReport { small_writes: Times::of(writes), small_reads: Times::of(reads) })
}
