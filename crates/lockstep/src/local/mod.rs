//! A cluster of processes on this machine: the same `lockstep coordinator` and `lockstep worker` that
//! an operator would start.
//!
//! Nothing outlives it. Dropping it kills and reaps every descendant and removes its temporary folder. If
//! this process is killed instead, the kernel kills the children, and the [sweeper](sweeper) removes
//! the folder.

pub mod expiry;
mod supervisor;
mod sweeper;

use std::ffi::OsString;
use std::num::NonZero;
use std::sync::mpsc::Sender;
use std::thread;

pub use self::supervisor::Alarm;
use anyhow::Result;
use lockstep_protocol::JobId;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use self::supervisor::{Lineup, Supervisor};
pub use self::sweeper::sweep;
use crate::args::ResourceArgs;

const LEAST_DEFAULT_MEMORY_BYTES: u64 = 512 << 20;

pub struct ClusterPlan {
    /// `None` keeps the store in the temporary folder.
    pub store_url: Option<String>,
    pub workers: u32,
    /// What is left open is an equal share of the machine.
    pub resources: ResourceArgs,
    pub coordinator_options: Vec<OsString>,
    /// The one job that the workers serve, if not any.
    pub only_job: Option<JobId>,
    /// Whether the same command would carry on the work that this cluster leaves.
    pub is_resumable: bool,
    /// Whether the processes log only what goes wrong.
    pub quiet: bool,
}

pub struct LocalCluster {
    supervisor: Supervisor,
    store_url: String,
    folder: String,
}

impl LocalCluster {
    /// Returns as soon as the processes exist. From then on Ctrl-C and SIGTERM no longer end this
    /// process, but are sent to `alarms`.
    pub fn start<E>(plan: ClusterPlan, alarms: Sender<E>) -> Result<LocalCluster>
    where
        E: From<Alarm> + Send + 'static,
    {
        if let Some(url) = &plan.store_url {
            lockstep_node::admin::check_usable(&lockstep_store::cluster::open(url)?)?;
        }
        let raise = move |alarm: Alarm| drop(alarms.send(alarm.into()));
        let (mut signals, raise_signal) = (Signals::new([SIGINT, SIGTERM])?, raise.clone());
        lockstep_store::start_thread("signals", move || {
            let alarm = |signal| if signal == SIGINT { Alarm::Interrupted } else { Alarm::Terminated };
            signals.forever().map(alarm).for_each(raise_signal)
        })?;

        let (folder, sweeper) = sweeper::temporary_folder()?;
        // Only a cluster that can be started again on the same store and scratch folder has a use for its old checkpoints.
        let is_ephemeral = !plan.is_resumable || plan.resources.scratch.is_none();
        let mut coordinator_options = plan.coordinator_options;
        coordinator_options.push(format!("--started-workers={}", plan.workers).into());
        let mut worker_options = share_machine(plan.resources, plan.workers).to_words();
        let store_url = plan.store_url.unwrap_or_else(|| {
            worker_options.push("--one-job".into());
            coordinator_options.push("--ephemeral".into());
            format!("{folder}/store")
        });
        worker_options.extend(plan.only_job.map(|id| format!("--only-job={id}").into()));
        worker_options.extend(is_ephemeral.then(|| "--ephemeral".into()));
        let lineup = Lineup {
            store_url: store_url.clone(),
            workers: plan.workers,
            coordinator_options,
            worker_options,
            quiet: plan.quiet,
        };
        Ok(LocalCluster { supervisor: Supervisor::start(lineup, sweeper, raise)?, store_url, folder })
    }

    pub fn store_url(&self) -> &str {
        &self.store_url
    }

    /// A place that is removed with the cluster.
    pub fn temporary_url(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }

    pub fn has_coordinator(&self) -> bool {
        self.supervisor.has_coordinator()
    }

    /// A lost coordinator is replaced unasked, but a job should go on without a lost worker if it can.
    pub fn replace_lost_workers(&self) {
        self.supervisor.replace_lost_workers();
    }
}

/// As many as this machine has the cores and the memory for, and at least one.
pub fn workers_that_fit(each: &ResourceArgs) -> u32 {
    let by_cores = cores() / each.threads.unwrap_or(1);
    let memory_bytes = each.memory_bytes.unwrap_or(LEAST_DEFAULT_MEMORY_BYTES);
    let by_memory = lockstep_node::default_memory_bytes() / memory_bytes;
    by_memory.min(by_cores.into()).max(1) as u32
}

fn share_machine(asked: ResourceArgs, workers: u32) -> ResourceArgs {
    let share_bytes = lockstep_node::default_memory_bytes() / u64::from(workers);
    ResourceArgs {
        threads: asked.threads.or(Some((cores() / workers).max(1))),
        memory_bytes: asked.memory_bytes.or(Some(share_bytes.max(LEAST_DEFAULT_MEMORY_BYTES))),
        ..asked
    }
}

/// Those that this process's affinity and cgroup let it use.
fn cores() -> u32 {
    thread::available_parallelism().map_or(1, NonZero::get) as u32
}
