//! Metrics in Prometheus's text format, made afresh from a status for each scrape.
//!
//! No label names a worker or a job that has ended, so the number of series depends only on the open jobs,
//! which `--max-queued-jobs` and the workers limit. What a rollback takes back is a gauge, not a counter.

use std::collections::HashMap;

use hyper::StatusCode;
use lockstep_protocol::{ClusterStatus, JobState, JobStatus, Progress, Usage};
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};

use crate::respond::{self, Response};

const STATES: [(JobState, &str); 9] = [
    (JobState::Queued, "queued"),
    (JobState::Loading, "loading"),
    (JobState::Running, "running"),
    (JobState::Recovering, "recovering"),
    (JobState::Paused, "paused"),
    (JobState::Writing, "writing"),
    (JobState::Done, "done"),
    (JobState::Failed, "failed"),
    (JobState::Cancelled, "cancelled"),
];

/// A name, its help, and how to read it from a job.
type JobMetric = (&'static str, &'static str, fn(&JobStatus) -> f64);

const JOB_METRICS: &[JobMetric] = &[
    ("age_seconds", "Time since the job was submitted.", |job| job.seconds.total),
    ("loaded_ratio", "How much of loading is behind.", |job| job.loaded_fraction),
    ("superstep", "The superstep being computed.", |job| job.superstep as f64),
    ("attempt", "The attempt, from 1.", |job| job.attempt.0.into()),
    ("workers", "Workers that hold part of the job.", |job| job.workers.len() as f64),
    ("vertices", "Vertices in the graph.", |job| job.vertices as f64),
    ("edges", "Edges in the graph.", |job| job.edges as f64),
    ("messages_sent", "Messages sent so far; a rollback lowers it.", |job| job.messages_sent as f64),
    ("network_bytes", "Sent between workers in supersteps; a rollback lowers it.", |job| {
        job.network_bytes as f64
    }),
    ("spilled_bytes", "Messages written to scratch; a rollback lowers it.", |job| job.spilled_bytes as f64),
    ("input_bytes_total", "Input read, over all attempts.", |job| job.input_bytes_read as f64),
    ("rollbacks_total", "Attempts that were given up.", |job| job.attempt.0.saturating_sub(1).into()),
    ("moves_total", "Times that partitions moved between live workers.", |job| job.moves.into()),
    ("supersteps_redone_total", "Supersteps lost to rollbacks.", |job| job.supersteps_redone as f64),
    ("recovery_seconds_total", "Time spent recovering or paused.", |job| job.seconds.recovery),
    ("checkpoints_total", "Complete checkpoints in the store.", |job| job.saving.checkpoints.into()),
    ("checkpoint_bytes_total", "The size of those checkpoints.", |job| job.saving.checkpoint_bytes as f64),
    ("checkpoints_blocked", "1 while none can be saved.", |job| job.saving.obstacle.is_some().into()),
    ("checkpoint_age_supersteps", "Supersteps that losing all workers would cost now.", |job| {
        job.superstep.saturating_sub(job.checkpoint_superstep.unwrap_or(0)) as f64
    }),
    ("peer_checkpoint_age_supersteps", "Supersteps that losing one machine would cost now.", |job| {
        job.superstep.saturating_sub(job.peer_checkpoint_superstep.max(job.checkpoint_superstep).unwrap_or(0))
            as f64
    }),
    (
        "checkpoint_age_seconds",
        "Time since the store's newest checkpoint, or else since submission.",
        |job| job.seconds.total - job.saving.newest_at_seconds,
    ),
];

pub(crate) fn of_standby(usage: Usage, is_ready: bool) -> Response {
    let scrape = Scrape::of_coordinator(false, usage);
    scrape.one("lockstep_standby_ready", "1 if this standby could take over.", is_ready);
    scrape.finish()
}

pub(crate) fn of_leader(cluster: &ClusterStatus, in_doubt: bool) -> Response {
    let scrape = Scrape::of_coordinator(true, cluster.coordinator);
    scrape.one("lockstep_leader_in_doubt", "1 if the leader has not seen the store lately.", in_doubt);
    let help = "Files of the log that this coordinator has written again.";
    scrape.one("lockstep_log_repaired_files_total", help, cluster.log.repaired_files as f64);
    let help = "Entries of the log that the last deep scrub covered.";
    scrape.one("lockstep_log_scrubbed_entries", help, cluster.log.scrubbed_entries as f64);
    scrape.one(
        "lockstep_log_lost_entries",
        "Those that have no sound file.",
        cluster.log.lost_entries as f64,
    );
    let busy = cluster.workers.iter().filter(|worker| worker.job.is_some()).count();
    let workers = [(["busy"], busy as f64), (["idle"], (cluster.workers.len() - busy) as f64)];
    scrape.family("lockstep_workers", "Workers that follow the leader.", ["state"], workers);
    let listed = |state| cluster.jobs.iter().filter(|job| job.state == state).count() as u64;
    let count = |state| (listed(state) + cluster.older_jobs.count(state)) as f64;
    let counts = STATES.map(|(state, name)| ([name], count(state)));
    scrape.family("lockstep_jobs", "Jobs that the cluster remembers.", ["state"], counts);
    let failed = cluster.jobs.iter().filter(|job| job.state == JobState::Failed);
    let failed_at = failed
        .filter_map(|job| job.ended_unix_seconds)
        .fold(cluster.older_jobs.last_failure_unix_seconds, f64::max);
    let help = "When a job last failed, or 0.";
    scrape.one("lockstep_last_job_failure_timestamp_seconds", help, failed_at);
    add_open_jobs(&scrape, cluster);
    scrape.finish()
}

fn add_open_jobs(scrape: &Scrape, cluster: &ClusterStatus) {
    // Prometheus keeps the label `job` for itself.
    let open =
        || cluster.jobs.iter().filter(|job| !job.state.has_ended()).map(|job| (job.job.0.as_str(), job));
    let states = open().flat_map(|(id, job)| {
        let open_states = STATES.into_iter().filter(|(state, _)| !state.has_ended());
        open_states.map(move |(state, name)| ([id, name], f64::from(job.state == state)))
    });
    scrape.family("lockstep_job_state", "1 for the state that the job is in.", ["job_id", "state"], states);
    for (name, help, read) in JOB_METRICS {
        let samples = open().map(|(id, job)| ([id], read(job)));
        scrape.family(&format!("lockstep_job_{name}"), help, ["job_id"], samples);
    }
    let limits: HashMap<_, _> =
        cluster.workers.iter().map(|worker| (&worker.name, worker.memory_bytes)).collect();
    let fullest = open().map(|(id, job)| {
        let ratios = job
            .workers
            .iter()
            .filter_map(|member| Some(member.peak_memory_bytes as f64 / *limits.get(&member.name)? as f64));
        ([id], ratios.fold(0.0, f64::max))
    });
    let help = "The fullest worker's peak memory, over its limit.";
    scrape.family("lockstep_job_peak_memory_ratio", help, ["job_id"], fullest);
}

pub(crate) fn of_worker(health: &WorkerHealth) -> Response {
    let scrape = Scrape::of_process(health.usage);
    scrape.one("lockstep_worker_following", "1 if the worker hears a leader.", health.following);
    scrape.one("lockstep_worker_busy", "1 if the worker has a job.", health.progress.is_some());
    scrape.one("lockstep_worker_threads", "Threads that compute.", health.threads);
    scrape.one("lockstep_worker_memory_limit_bytes", "Its --memory.", health.memory_limit_bytes as f64);
    if let Some(progress) = &health.progress {
        let (own, help) = (&progress.own, "The peak of the worker and its executor together, in this job.");
        scrape.one("lockstep_worker_peak_memory_bytes", help, own.peak_memory_bytes as f64);
        scrape.one("lockstep_worker_superstep", "The superstep being computed.", progress.superstep as f64);
        scrape.one("lockstep_worker_edges", "Edges that it holds.", own.edges as f64);
        let help = "Sent to peers in this attempt's supersteps.";
        scrape.one("lockstep_worker_network_bytes", help, own.network_bytes as f64);
    }
    scrape.finish()
}

struct Scrape(Registry);

impl Scrape {
    fn of_process(usage: Usage) -> Scrape {
        let scrape = Scrape(Registry::new());
        let help = "A constant, whose label is the version.";
        scrape.family("lockstep_build_info", help, ["version"], [([env!("CARGO_PKG_VERSION")], 1.0)]);
        scrape.one("process_cpu_seconds_total", "CPU time, without that of executors.", usage.cpu_seconds);
        let help = "Peak resident memory, without that of executors.";
        scrape.one("lockstep_process_peak_memory_bytes", help, usage.peak_memory_bytes as f64);
        scrape
    }

    fn of_coordinator(is_leading: bool, usage: Usage) -> Scrape {
        let scrape = Scrape::of_process(usage);
        scrape.one("lockstep_leader", "1 for the leader, 0 for a standby.", is_leading);
        scrape
    }

    fn one(&self, name: &str, help: &str, value: impl Into<f64>) {
        self.family(name, help, [], [([], value.into())]);
    }

    /// A counter if its name ends in `_total`, and otherwise a gauge.
    fn family<'a, const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        samples: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) {
        let (options, samples) = (Opts::new(name, help), samples.into_iter());
        let register = || {
            if name.ends_with("_total") {
                let counters = CounterVec::new(options, &labels)?;
                samples.for_each(|(values, value)| counters.with_label_values(&values).inc_by(value));
                self.0.register(Box::new(counters))
            } else {
                let gauges = GaugeVec::new(options, &labels)?;
                samples.for_each(|(values, value)| gauges.with_label_values(&values).set(value));
                self.0.register(Box::new(gauges))
            }
        };
        register().expect("names are valid and distinct");
    }

    fn finish(self) -> Response {
        let text =
            TextEncoder::new().encode_to_string(&self.0.gather()).expect("no gathered family is empty");
        respond::with(StatusCode::OK, "text/plain; version=0.0.4; charset=utf-8", text)
    }
}

#[derive(Clone)]
pub struct WorkerHealth {
    /// Whether it has lately heard from a leader.
    pub following: bool,
    pub threads: u32,
    pub memory_limit_bytes: u64,
    pub usage: Usage,
    /// Its part in its job, if it has one.
    pub progress: Option<Progress>,
}
