//! How a worker's process starts.

mod driver;
mod executor;

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use lockstep_control::Tick;
use lockstep_control::worker::{Config, Event, Worker};
use lockstep_protocol::{Build, Tls, WorkerBuild};
use lockstep_security::{Connection, Introduction, Secret};

use self::driver::{Input, WorkerDriver};
use crate::connection::Keyring;
use crate::connection::port::{Port, outward_ip};
use crate::http::HttpPort;
use crate::notice::Notice;
use crate::operations::{Operations, await_store};
use crate::{Error, event_loop, host};

const HELLO_PATIENCE: Duration = Duration::from_secs(30);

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
    /// By default the host's name and address.
    pub machine: Option<String>,
    /// By default one for each core that this process may use.
    pub threads: Option<u32>,
    /// By default [`crate::machine_memory_bytes`].
    pub memory_bytes: Option<u64>,
    /// By default the system's temporary folder.
    pub scratch: Option<PathBuf>,
    pub tls: Tls,
}

/// Runs a worker until SIGTERM, with or without a coordinator. For each job it starts `<this program> execute`.
pub fn serve_worker(options: WorkerOptions) -> Result<(), Error> {
    let notice = Notice::listen()?;
    let operations = Operations::default();
    let store = operations.store(&options.store_url)?;
    let scratch = make_scratch(options.scratch.unwrap_or_else(env::temp_dir))?;
    let port = Port::open(&options.listen, options.advertise)?;
    let cores = || thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let config = Config {
        store_url: store.url().to_owned(),
        name: options.name.unwrap_or_else(|| port.advertised.clone()),
        address: port.advertised.clone(),
        machine: options.machine.unwrap_or_else(default_machine),
        threads: options.threads.unwrap_or_else(cores),
        memory_bytes: options.memory_bytes.unwrap_or_else(host::machine_memory_bytes),
        scratch,
        build: options.build,
    };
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
        let secret = await_store(|| Secret::read_or_create(&store))?;
        let probe = move |answer| drop(probes.send(Input::Probe(answer)));
        http_port.serve(&secret, |listener, token| lockstep_http::serve_worker(listener, token, probe))?;
    }
    let peers = inputs.clone();
    let keyring = Keyring::new(store, options.tls);
    let take_call = move |connection: Connection| {
        if let Ok((call, socket)) = connection.take_call(HELLO_PATIENCE) {
            peers.send(Input::Peer(call, socket)).ok();
        }
    };
    port.accept_all(keyring.clone(), take_call, drop)?;
    // A handshake has room for only a few kilobytes.
    let worker = WorkerBuild { name: config.name.chars().take(255).collect(), build: config.build };
    let introduction = Introduction { worker: Some(worker), ..Introduction::default() };
    let driver = WorkerDriver::new(inputs, operations, keyring, introduction);
    let tell = driver.teller();
    notice.pass_to(move || tell(Event::Notice));
    event_loop::run(Worker::new(config, host::random(), Tick::default()), driver, inbox)
}

/// The host's name alone would not do: clones of a virtual machine may share one, and so do network namespaces
/// that each have a link of their own.
fn default_machine() -> String {
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    format!("{}/{}", host.trim(), outward_ip())
}

fn make_scratch(scratch: PathBuf) -> Result<PathBuf, Error> {
    std::fs::create_dir_all(&scratch).map_err(|error| {
        Error::Refused(format!(
            "cannot use {} for scratch: {error}; try another --scratch",
            scratch.display()
        ))
    })?;
    Ok(scratch)
}
