//! `coordinator`, `worker` and `cluster`: the commands that serve until they are stopped.

use std::sync::mpsc;

use anyhow::{Result, bail};
use lockstep_node::{Client, CoordinatorOptions, WorkerOptions};
use lockstep_protocol::Build;
use lockstep_store::outputs::check_outside;

use crate::args::{ClusterArgs, CoordinatorArgs, WorkerArgs};
use crate::local::{Alarm, ClusterPlan, LocalCluster};
use crate::{display, logging};

pub fn coordinator(args: CoordinatorArgs, build: Build) -> Result<()> {
    args.fstab.apply();
    logging::outlast_stalled_reader()?;
    Ok(lockstep_node::serve_coordinator(CoordinatorOptions {
        build,
        store_url: args.store.url,
        listen: args.address.listen,
        advertise: args.address.advertise,
        http: args.policy.http,
        failure_timeout: args.policy.failure_timeout.most,
        suspicion_timeout: args.policy.failure_timeout.least,
        started_workers: args.started_workers,
        max_queued_jobs: args.policy.max_queued_jobs,
        max_store_transfers: args.policy.max_store_transfers,
        store_bytes_per_second: args.policy.store_bytes_per_second,
        retention: args.policy.retention,
        creates_store: args.founding.create_store,
        ephemeral: args.ephemeral,
    })?)
}

pub fn worker(args: WorkerArgs, build: Build) -> Result<()> {
    args.fstab.apply();
    if let Some(scratch) = &args.resources.scratch {
        check_outside("the scratch folder", &scratch.to_string_lossy())?;
    }
    // Each transfer has a thread of its own, whose arena would keep its stripes.
    lockstep_executor::never_keep_freed_memory();
    // The relocations and the parser of arguments are never read again, but would count towards `--memory`.
    lockstep_executor::return_code_pages();
    Ok(lockstep_node::serve_worker(WorkerOptions {
        build,
        store_url: args.store.url,
        listen: args.address.listen,
        advertise: args.address.advertise,
        http: args.http,
        name: args.name,
        has_one_off_name: args.one_off_name,
        machine: args.machine,
        zone: args.zone,
        is_ephemeral: args.ephemeral,
        is_lasting: !args.one_job && args.only_job.is_none(),
        notice: args.notice,
        threads: args.resources.threads,
        memory_bytes: args.resources.memory_bytes,
        scratch: args.resources.scratch,
        scratch_limit_bytes: args.resources.scratch_limit_bytes,
        tls: args.resources.tls.unwrap_or_default(),
        only_job: args.only_job,
        creates_store: args.founding.create_store,
    })?)
}

pub fn cluster(args: ClusterArgs) -> Result<()> {
    args.fstab.apply();
    lockstep_node::check_store_mounted(&args.store.url)?;
    let plan = ClusterPlan {
        store_url: Some(args.store.url),
        workers: args.workers,
        resources: args.resources,
        coordinator_options: args.policy.to_words(),
        only_job: None,
        is_resumable: true,
        quiet: false,
    };
    let (sender, alarms) = mpsc::channel();
    let cluster = LocalCluster::start(plan, sender)?;
    let store_url = cluster.store_url();
    display::note(format_args!("Started a coordinator and {} workers; Ctrl-C stops them.", args.workers));
    display::note(format_args!("Try: lockstep submit pagerank --store {store_url} --input ... --output ..."));
    let mut client = Client::connect(store_url)?;
    lockstep_store::start_thread("link", move || {
        if let Some(link) = client.cluster_status().ok().and_then(|_| client.link(None)) {
            display::note(display::link(&link));
        }
    })?;
    match alarms.recv()? {
        Alarm::Interrupted | Alarm::Terminated => Ok(()),
        Alarm::Broken(reason) => bail!(reason),
    }
}
