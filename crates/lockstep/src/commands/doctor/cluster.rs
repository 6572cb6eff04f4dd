//! Sees a checkup through on a running cluster.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lockstep_node::{Client, Submission};
use lockstep_protocol::{
    CheckupSpec, ClusterStatus, InputSpec, JobId, JobSpec, JobState, JobStatus, LogHealth, Problem,
    ProgramSpec,
};
use lockstep_store::Owned;
use parking_lot::Mutex;

use super::examination::{Examination, TIDYING_TIMEOUT, within};
use super::progress::Activity;
use crate::args::DoctorArgs;
use crate::display;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// For a cluster that has only just been started.
const WORKER_TIMEOUT: Duration = Duration::from_secs(3);

/// Notes in `shared` all that it learns. Its lock is never held during a request.
pub(super) fn check(
    args: &DoctorArgs,
    id: JobId,
    time_left: impl Fn() -> Duration,
    shared: &Mutex<Examination>,
) -> Result<()> {
    shared.lock().activity = Activity::Finding;
    let url = &args.store.url;
    let store = lockstep_store::cluster::open(url)?;
    let mut client = Client::of(store.clone());
    let cluster = await_workers(&mut client, url)?;
    let others = cluster.of_other_builds().map(|(name, _)| name.to_owned()).collect();
    shared
        .lock()
        .report
        .problems
        .extend(cluster.build_warning().map(|text| Problem { workers: others, text }));
    shared.lock().report.problems.extend(left_behind(&cluster).filter(|_| args.workers.is_none()));
    shared.lock().report.problems.extend(lost_entries(&cluster.log));
    shared.lock().report.log = Some(cluster.log);
    let usable = cluster.workers.into_iter().filter(|worker| worker.build == cluster.build);
    let present: Vec<String> = usable.map(|worker| worker.name).collect();
    if present.is_empty() {
        // No worker could run the checkup, and the report says why.
        return Ok(());
    }
    shared.lock().report.job = Some(id.clone());
    let submission = Submission::new(Some(id.clone()), spec(args, &id, time_left()));
    client.submit(submission).inspect_err(|error| {
        if !matches!(error, lockstep_node::Error::Unconfirmed(_)) {
            shared.lock().report.job = None;
        }
    })?;
    let status = loop {
        let status = client.status(&id)?;
        let mut examination = shared.lock();
        examination.activity.follow(&status);
        examination.status = Some(status.clone());
        if status.state.has_ended() {
            examination.report.problems.extend(verdict(args, present, &status));
            break status;
        }
        drop(examination);
        thread::sleep(POLL_INTERVAL);
    };
    // The coordinator deletes this too, but the cluster may be stopped as soon as we have ended.
    within(TIDYING_TIMEOUT, move || store.delete_own(&status.job.folder(), Owned::Checkup)).ok();
    Ok(())
}

fn lost_entries(log: &LogHealth) -> Option<Problem> {
    let text = format!("{} (entries without a sound file: {})", log.first_loss.as_ref()?, log.lost_entries);
    Some(Problem { workers: Vec::new(), text })
}

/// A worker of the first release gives a later leader no name, so only a count shows how many are missing.
fn left_behind(cluster: &ClusterStatus) -> Option<Problem> {
    let (before, now) = (cluster.workers_before_migration, cluster.workers.len() as u32);
    let text = format!(
        "the cluster had {before} workers before its upgrade, and has {now}; restart those that still run the earlier \
         release, or if the cluster has shrunk, run `lockstep doctor --workers {now}` once"
    );
    (now < before).then_some(Problem { workers: Vec::new(), text })
}

/// Returns what is wrong with a checkup that has ended, beyond what the checkup itself says.
fn verdict(args: &DoctorArgs, present: Vec<String>, status: &JobStatus) -> Option<Problem> {
    if status.state == JobState::Done {
        return absentees(args.workers, present, status);
    }
    let is_explained = status.checkup.as_ref().is_some_and(|it| it.is_out_of_time || !it.problems.is_empty());
    let text = format!("the checkup is {}", display::state_and_reason(status));
    (!is_explained).then_some(Problem { workers: Vec::new(), text })
}

/// If the coordinator does not answer, it ends the checkup by itself once the time limit has passed.
pub(super) fn cancel(url: &str, job: JobId, timeout: Duration) {
    let url = url.to_owned();
    within(timeout, move || Client::connect(&url)?.cancel(&job.into())).ok();
}

/// Returns the first status that shows a worker of any build.
fn await_workers(client: &mut Client, url: &str) -> Result<ClusterStatus> {
    let (mut cluster, began) = (client.cluster_status()?, Instant::now());
    while cluster.workers.is_empty() && cluster.refused_workers.is_empty() {
        if began.elapsed() > WORKER_TIMEOUT {
            bail!("the cluster has no workers; start some with `lockstep worker --store {url}`");
        }
        thread::sleep(POLL_INTERVAL);
        cluster = client.cluster_status()?;
    }
    Ok(cluster)
}

fn spec(args: &DoctorArgs, id: &JobId, time_limit: Duration) -> JobSpec {
    let input = InputSpec::default();
    // Publishing an empty output tries the store's create-only copy. It goes with the job's folder.
    let output = lockstep_store::own_files::name(&format!("{}/trials/output", id.folder()));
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
            time_limit,
        })),
        ..JobSpec::new(ProgramSpec::named("doctor"), input, output)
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
