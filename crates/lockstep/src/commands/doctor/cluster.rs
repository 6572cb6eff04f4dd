//! Sees a checkup through on a running cluster, and cancels one that it stops waiting for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lockstep_node::{Client, Submission};
use lockstep_protocol::{
    CheckupSpec, ClusterStatus, InputSpec, JobId, JobSpec, JobState, JobStatus, Problem, ProgramSpec,
};
use lockstep_store::{Owned, Store};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::{Report, within};
use crate::args::DoctorArgs;
use crate::display;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// For a cluster that has only just been started.
const WORKER_PATIENCE: Duration = Duration::from_secs(3);
/// For a checkup that is queued, or held up by the store. While it runs, its members keep it in bounds.
const WAITING_PATIENCE: Duration = Duration::from_secs(60);
/// For cancelling, and for deleting. The coordinator sees either through without us.
const TIDYING_PATIENCE: Duration = Duration::from_secs(10);

/// An error is one more problem.
pub(super) fn check(args: &DoctorArgs, id: JobId, report: &mut Report) -> Result<()> {
    let url = &args.store.url;
    let store = Store::open(url)?;
    let mut client = Client::of(store.clone());
    let cluster = await_workers(&mut client, url)?;
    let others = cluster.of_other_builds().map(|(name, _)| name.to_owned()).collect();
    report.problems.extend(cluster.build_warning().map(|text| Problem { workers: others, text }));
    let usable = cluster.workers.into_iter().filter(|worker| worker.build == cluster.build);
    let present: Vec<String> = usable.map(|worker| worker.name).collect();
    if present.is_empty() {
        // No worker could run the checkup, and the report says why.
        return Ok(());
    }
    let interrupted = catch_signals()?;
    let submission = Submission { id: Some(id.clone()), spec: spec(args, &id), code: None };
    let job = report.job.insert(client.submit(submission)?);
    let status = follow(&mut client, job, &interrupted).inspect_err(|_| {
        within(TIDYING_PATIENCE, move || client.cancel(&id));
    })?;
    // The coordinator deletes this too, but the cluster may be stopped as soon as we have ended.
    let folder = job.folder();
    within(TIDYING_PATIENCE, move || store.delete_own(&folder, Owned::Job { attempts: 1 }));

    let checkup = status.checkup.clone().unwrap_or_default();
    let is_explained = !checkup.problems.is_empty();
    report.problems.extend(checkup.problems);
    report.cluster = checkup.measurements;
    if status.state == JobState::Done {
        report.problems.extend(absentees(args.workers, present, &status));
    } else if !is_explained {
        bail!("the checkup is {}", display::state_and_reason(&status));
    }
    Ok(())
}

/// Gives the first status that shows a worker of any build.
fn await_workers(client: &mut Client, url: &str) -> Result<ClusterStatus> {
    let (mut cluster, began) = (client.cluster_status()?, Instant::now());
    while cluster.workers.is_empty() && cluster.refused_workers.is_empty() {
        if began.elapsed() > WORKER_PATIENCE {
            bail!("the cluster has no workers; start some with `lockstep worker --store {url}`");
        }
        thread::sleep(POLL_INTERVAL);
        cluster = client.cluster_status()?;
    }
    Ok(cluster)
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

fn spec(args: &DoctorArgs, id: &JobId) -> JobSpec {
    let input = InputSpec::default();
    // Publishing an empty output tries the store's create-only copy. It goes with the job's folder.
    let output = format!("{}/{}/trials/output", args.store.url.trim_end_matches('/'), id.folder());
    JobSpec {
        workers: args.workers,
        // Those that are there can be checked, even if some are missing.
        min_workers: Some(1),
        checkpoint_every: Some(0),
        combine: false,
        exchange: args.exchange,
        checkup: Some(Box::new(CheckupSpec {
            exchange_bytes: args.exchange_bytes.clone(),
            rounds: args.rounds,
        })),
        ..JobSpec::new(ProgramSpec::named("doctor"), input, output)
    }
}

fn follow(client: &mut Client, job: &JobId, interrupted: &AtomicBool) -> Result<JobStatus> {
    let (mut waiting_since, mut has_told) = (Instant::now(), false);
    loop {
        let status = client.status(job)?;
        if status.state.has_ended() {
            return Ok(status);
        } else if interrupted.load(Ordering::Relaxed) {
            bail!("the checkup was interrupted");
        } else if status.state == JobState::Running {
            waiting_since = Instant::now();
        } else if waiting_since.elapsed() > WAITING_PATIENCE {
            bail!(
                "after {WAITING_PATIENCE:?} the checkup is still {}; try again later, or check idle workers with --workers",
                display::state_and_reason(&status)
            );
        } else if waiting_since.elapsed() > WORKER_PATIENCE && !std::mem::replace(&mut has_told, true) {
            display::note(format_args!("job {job} is {}", display::state_and_reason(&status)));
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// A job starts without workers that were lost while it was queued, which must not pass for health.
fn absentees(wanted: Option<u32>, mut present: Vec<String>, status: &JobStatus) -> Option<Problem> {
    let took_part = status.workers.len();
    present.retain(|name| status.workers.iter().all(|member| member.name != *name));
    let (workers, what) = match wanted {
        Some(wanted) if took_part < wanted as usize => {
            (Vec::new(), format!("only {took_part} of {wanted} workers are there"))
        }
        None if !present.is_empty() => {
            (present.clone(), format!("{} left before the checkup began", present.join(", ")))
        }
        _ => return None,
    };
    Some(Problem {
        workers,
        text: format!(
            "{what}; a worker stays only if it reaches the store and the coordinator, so look at its log"
        ),
    })
}
