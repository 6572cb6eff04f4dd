//! How a coordinator's process starts.

mod driver;
mod event_sender;
mod restored_inputs;
mod witness;

use std::os::unix::process::parent_id;
use std::sync::mpsc;
use std::time::Duration;

use lockstep_control::Tick;
use lockstep_control::coordinator::{Config, Coordinator, Event};
use lockstep_protocol::{Beacon, Build, CoordinatorId, Tls};
use lockstep_security::Secret;
use lockstep_store::Store;
use lockstep_store::outputs::check_outside;

use self::driver::CoordinatorDriver;
use self::event_sender::EventSender;
pub(crate) use self::witness::check_log_is_whole;
use crate::connection::Keyring;
use crate::connection::port::Port;
use crate::http::HttpPort;
use crate::notice::Notice;
use crate::operations::{Operations, await_store, set_up_store};
use crate::{Error, admin, event_loop, host, identity, known_stores, secrets};

/// A connection that says nothing for this long, or for the failure timeout if longer, is a vanished
/// client's.
const IDLE_CONNECTION: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct CoordinatorOptions {
    pub store_url: String,
    /// The build of this program.
    pub build: Build,
    pub listen: String,
    /// The address that workers and clients dial, if not the one listened on.
    pub advertise: Option<String>,
    /// Where to serve the job page, the API, metrics and probes.
    pub http: String,
    /// How long a process or a link may be silent before it is taken for lost.
    pub failure_timeout: Duration,
    pub suspicion_timeout: Duration,
    /// How many workers a local cluster has started with it.
    pub started_workers: u32,
    pub max_queued_jobs: u32,
    /// How many workers may save to or restore from the store at once. With `None`, this follows the store's speed.
    pub max_store_transfers: Option<u32>,
    /// For all of those together.
    pub store_bytes_per_second: Option<u64>,
    /// How long an ended job stays listed, with its history.
    pub retention: Duration,
    /// Whether to found a store in a folder that has none.
    pub creates_store: bool,
    /// The cluster ends with this process's parent, so its claims on outputs are void once that is gone.
    pub ephemeral: bool,
}

/// Runs a coordinator, as leader or standby, until SIGTERM or for as long as its store is usable.
pub fn serve_coordinator(options: CoordinatorOptions) -> Result<(), Error> {
    let notice = Notice::listen()?;
    host::return_large_buffers();
    let store = Store::open(&options.store_url)?;
    lockstep_store::own_files::set_store(store.url());
    admin::check_usable(&store)?;
    if !options.creates_store && !options.ephemeral {
        await_store(|| {
            known_stores::check_store_mounted(store.url())?;
            identity::check_founded(&store, lockstep_store::Error::refused)
        })?;
    }
    // A store that is in use already is served wherever it lies.
    await_store(|| match Secret::read(&store) {
        Err(lockstep_store::Error::NotFound(_)) => {
            check_outside("the store", store.url()).and_then(|()| forget_emptied_cluster(&store))
        }
        _ => Ok(()),
    })?;
    let (mut secret, in_use) = set_up_store(&store)?;
    let operations = Operations::at_home_in(&in_use);
    await_store(|| in_use.check_atomic_create())?;
    let established = await_store(|| identity::establish(&in_use))?;
    await_store(|| check_log_is_whole(&in_use))?;
    await_store(|| restored_inputs::hold_their_jobs(&in_use))?;
    await_store(|| admin::log_restore(&in_use))?;
    if !options.ephemeral {
        await_store(|| known_stores::remember(&in_use))?;
        secret = await_store(|| secrets::read_unrevoked(&in_use, established.id))?;
    }
    let port = Port::open(&options.listen, options.advertise)?;
    port.raise_priority();
    let http_port = HttpPort::open(&options.http, &port.advertised)?;
    call_first_release(in_use.clone(), port.advertised.clone(), options.failure_timeout)?;
    let config = Config {
        store_url: store.url().to_owned(),
        store_id: established.id,
        original_url: established.original_url(),
        address: port.advertised.clone(),
        url: http_port.url.clone(),
        build: options.build,
        protocol: lockstep_protocol::VERSION,
        failure_timeout: options.failure_timeout,
        suspicion_timeout: options.suspicion_timeout,
        started_workers: options.started_workers,
        max_queued_jobs: options.max_queued_jobs,
        max_store_transfers: options.max_store_transfers,
        store_bytes_per_second: options.store_bytes_per_second,
        retention: options.retention,
        ephemeral: options.ephemeral.then(|| host::process_name(parent_id())).flatten(),
        unix_time_at_zero: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
    };
    tracing::info!("this coordinator has build {}", config.build);
    let coordinator = Coordinator::new(config, host::random(), Tick::default());

    let (inputs, inbox) = mpsc::channel();
    let event_sender = EventSender::new(inputs);
    http_port.serve(&secret, |listener, token| {
        lockstep_http::serve_coordinator(listener, token, event_sender.clone())
    })?;
    let messenger = event_sender.clone();
    notice.pass_to(move || messenger.tell(Event::Notice));
    let idle = IDLE_CONNECTION.max(2 * options.failure_timeout);
    let keyring = Keyring::new(store.clone(), Tls::default());
    keyring.adopt(&secret);
    let driver = CoordinatorDriver::new(event_sender.clone(), operations);
    let messenger = event_sender.clone();
    let on_refusal = move |worker| messenger.tell(Event::Refused(worker));
    port.accept_all(keyring, move |connection| event_sender.serve(connection.stream, idle), on_refusal)?;
    event_loop::run(coordinator, driver, inbox)
}

/// Keeps a beacon for the first release's processes in the store, if it may have any. The leader sweeps up one that is not renewed.
fn call_first_release(store: Store, address: String, interval: Duration) -> Result<(), Error> {
    event_loop::spawn("old beacon", move || {
        let Ok(Some(beacon)) = await_store(|| lockstep_migrate::first_releases_beacon(&store, &address))
        else {
            return;
        };
        let path = Beacon::path(CoordinatorId(host::random()));
        loop {
            store.put(&path, beacon.clone().into()).ok();
            std::thread::sleep(interval);
        }
    })
    .map(drop)
    .map_err(|error| Error::Unavailable(error.to_string()))
}

/// A leader whose bucket is emptied while it runs writes its beacon there again before it exits. A store that has
/// neither a secret nor a log is new, so that beacon must not count as evidence that entries were lost.
///
/// This comes before the secret is made, so a coordinator that finds a secret finds no such beacon.
fn forget_emptied_cluster(store: &Store) -> lockstep_store::Result<()> {
    if identity::has_log(store)? { Ok(()) } else { admin::delete_beacons(store) }
}
