//! How a worker's process starts.

mod driver;
mod executor;
mod kept_graph;
mod state;

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use lockstep_checkpoint::{Location, Service};
use lockstep_control::Tick;
use lockstep_control::worker::{Config, Event, Worker};
use lockstep_protocol::{Build, JobId, Tls, WorkerBuild};
use lockstep_security::{Caller, Connection, Introduction, Secret};
use lockstep_store::{Store, cluster, real_url};

use self::driver::{Input, WorkerDriver};
use self::kept_graph::KeptGraph;
pub use self::state::remove_state_of_run;
use crate::connection::Keyring;
use crate::connection::port::{Port, outward_ip};
use crate::http::HttpPort;
use crate::notice::Notice;
use crate::operations::{Operations, await_store, set_up_store};
use crate::{Error, event_loop, host};

const HELLO_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct WorkerOptions {
    pub store_url: String,
    /// The build of this program.
    pub build: Build,
    pub listen: String,
    /// The address that peers dial, if not the one listened on.
    pub advertise: Option<String>,
    /// Where to serve metrics and a probe, if anywhere.
    pub http: Option<String>,
    /// By default the advertised address.
    pub name: Option<String>,
    /// Whether no later process will have that name. The worker then finds its checkpoints as one without a name does.
    pub has_one_off_name: bool,
    /// By default the host's name and address.
    pub machine: Option<String>,
    /// Machines in one zone may fail together.
    pub zone: Option<String>,
    /// By default one for each core that this process may use.
    pub threads: Option<u32>,
    /// By default [`crate::default_memory_bytes`].
    pub memory_bytes: Option<u64>,
    /// By default the system's temporary folder.
    pub scratch: Option<PathBuf>,
    /// Whether the checkpoints that it keeps in `scratch` vanish when it ends.
    pub is_ephemeral: bool,
    /// Whether it may serve another job after its first, and so keeps a graph for that.
    pub is_lasting: bool,
    /// It is gone within this time after SIGTERM.
    pub notice: Duration,
    /// By default the size of the scratch disk.
    pub scratch_limit_bytes: Option<u64>,
    pub tls: Tls,
    /// Whether to make the secret that HTTP needs in a folder that has no store, instead of waiting for a coordinator to found one.
    pub creates_store: bool,
    /// The one job to serve, if not any.
    pub only_job: Option<JobId>,
}

/// Runs a worker until SIGTERM, with or without a coordinator. For each job it starts `<this program> execute`.
pub fn serve_worker(options: WorkerOptions) -> Result<(), Error> {
    let notice = Notice::listen()?;
    let store = cluster::open(&options.store_url)?;
    await_store(|| crate::check_store_mounted(store.url()))?;
    crate::admin::check_usable(&store)?;
    // The keyring makes this check too, but only once a coordinator has appeared.
    if store.is_local() && Secret::read(&store).is_ok() {
        await_store(|| cluster::check_trusted(&store))?;
    }
    let operations = Operations::at_home_in(&store);
    let scratch = make_scratch(options.scratch.unwrap_or_else(env::temp_dir), &store)?;
    let location = match (options.has_one_off_name, &options.only_job) {
        _ if options.is_ephemeral => Location::ephemeral(scratch.clone()),
        (true, Some(job)) => state::locate_for_run(scratch.clone(), &store, job),
        (true, None) => state::locate(scratch.clone(), &store, None),
        (false, _) => state::locate(scratch.clone(), &store, options.name.as_deref()),
    };
    let port = Port::open(&options.listen, options.advertise)?;
    let cores = || thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let config = Config {
        store_url: store.url().to_owned(),
        name: options.name.unwrap_or_else(|| port.advertised.clone()),
        address: port.advertised.clone(),
        machine: options.machine.unwrap_or_else(default_machine),
        local_address: port.local_address.to_string(),
        notice: options.notice,
        zone: options.zone.filter(|zone| !zone.is_empty()),
        threads: options.threads.unwrap_or_else(cores),
        memory_bytes: options.memory_bytes.unwrap_or_else(host::default_memory_bytes),
        scratch_bytes: host::disk_bytes(&scratch).min(options.scratch_limit_bytes.unwrap_or(u64::MAX)),
        scratch,
        is_ephemeral: options.is_ephemeral,
        build: options.build,
        only_job: options.only_job,
    };
    let kept_graph = KeptGraph::new(options.is_lasting);
    let _span = tracing::error_span!("worker", worker = config.name).entered();
    tracing::info!(
        "worker {} is listening at {}, and has build {}",
        config.name,
        config.address,
        config.build
    );

    let (inputs, inbox) = mpsc::channel();
    if let Some(listen) = &options.http {
        let (http_port, probes) = (HttpPort::open(listen, &port.advertised)?, inputs.clone());
        if !options.creates_store {
            await_store(|| crate::identity::check_founded(&store, lockstep_store::Error::unavailable))?;
        }
        let (secret, _) = set_up_store(&store)?;
        let probe = move |answer| drop(probes.send(Input::Probe(answer)));
        http_port.serve(&secret, |listener, token| lockstep_http::serve_worker(listener, token, probe))?;
    }
    let (peers, events) = (inputs.clone(), inputs.clone());
    let tell_of_files = move |event| drop(events.send(Input::Event(Event::Files(event))));
    let files = Service::start(location, cluster::in_use(&store), config.name.clone(), tell_of_files)
        .map_err(|error| Error::Unavailable(error.to_string()))?;
    let served_files = files.clone();
    let keyring = Keyring::new(store, options.tls);
    let take_call = move |connection: Connection| match connection.take_caller(HELLO_TIMEOUT) {
        Ok(Caller::Executor(call, socket)) => drop(peers.send(Input::Peer(call, socket))),
        Ok(Caller::Files(_, stream)) => served_files.serve(stream),
        Err(_) => {}
    };
    port.accept_all(keyring.clone(), take_call, drop)?;
    // A handshake has room for only a few kilobytes.
    let worker = WorkerBuild { name: config.name.chars().take(255).collect(), build: config.build };
    let introduction = Introduction { worker: Some(worker), ..Introduction::default() };
    let driver = WorkerDriver::new(inputs, operations, files, keyring, introduction, kept_graph);
    let tell = driver.teller();
    notice.pass_to(move || tell(Event::Notice));
    event_loop::run(Worker::new(config, host::random(), Tick::default()), driver, inbox)
}

/// The host's name alone would not do: clones of a virtual machine may share one, and so do network namespaces
/// that each have a link of their own.
fn default_machine() -> String {
    format!("{}/{}", host::name(), outward_ip())
}

fn make_scratch(scratch: PathBuf, store: &Store) -> Result<PathBuf, Error> {
    await_store(|| Location::check_mounted(&scratch))?;
    // Making the scratch would otherwise make the store's folder, with the ordinary mode.
    if let (Ok(scratch), Ok(root)) = (real_url(&scratch.to_string_lossy()), real_url(store.url()))
        && Path::new(&scratch).starts_with(root)
    {
        await_store(|| store.make_private(""))?;
    }
    std::fs::create_dir_all(&scratch).map_err(|error| {
        Error::Refused(format!(
            "cannot use {} for scratch: {error}; try another --scratch",
            scratch.display()
        ))
    })?;
    Ok(scratch)
}
