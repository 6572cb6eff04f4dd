//! The coordinator's process.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use lockstep_control::coordinator::{Action, Config, Coordinator, Event};
use lockstep_control::{ConnectionId, Tick};
use lockstep_protocol::{CoordinatorId, FromCoordinator, Reply, Request, ToCoordinator};
use lockstep_store::Store;

use crate::event_loop::{self, Driver};
use crate::operations::Operations;
use crate::port::Port;
use crate::{Error, connection, host, http};

/// A connection that says nothing for this long, or for the failure timeout if longer, is a stranger's or
/// a vanished client's.
const IDLE_CONNECTION: Duration = Duration::from_secs(120);

const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct CoordinatorOptions {
    pub store_url: String,
    pub listen: String,
    /// The address that workers and clients dial, if not the one listened on.
    pub advertise: Option<String>,
    /// Where to serve `/healthz` and the status.
    pub http: Option<String>,
    /// How long a process or a link may be silent before it is taken for lost.
    pub failure_timeout: Duration,
    pub max_queued_jobs: u32,
    /// How many workers may save to or restore from the store at once.
    pub max_store_transfers: u32,
    /// For all of those together.
    pub store_bytes_per_second: Option<u64>,
    /// The cluster ends with this process, so its claims on outputs are void once the process is gone.
    pub ephemeral: bool,
}

/// Runs a coordinator, as leader or standby, for as long as its store is usable.
pub fn serve_coordinator(options: CoordinatorOptions) -> Result<Infallible, Error> {
    let operations = Operations::default();
    let store = operations.store(&options.store_url)?;
    check_store(&store)?;
    let port = Port::open(&options.listen, options.advertise)?;
    let config = Config {
        store_url: store.url().to_owned(),
        address: port.advertised.clone(),
        failure_timeout: options.failure_timeout,
        max_queued_jobs: options.max_queued_jobs,
        max_store_transfers: options.max_store_transfers,
        store_bytes_per_second: options.store_bytes_per_second,
        ephemeral: options.ephemeral.then(host::own_process).flatten(),
    };
    let coordinator = Coordinator::new(config, host::random(), Tick::default());

    let (inputs, inbox) = mpsc::channel();
    let door = Door { coordinator: coordinator.id(), inputs: inputs.clone(), opened: Arc::default() };
    if let Some(address) = &options.http {
        let door = door.clone();
        http::serve(address, move |request| door.ask(request))?;
    }
    let idle = IDLE_CONNECTION.max(2 * options.failure_timeout);
    port.accept_all(move |stream| door.serve(stream, idle))?;
    event_loop::run(coordinator, Hands { inputs, operations, outlets: HashMap::new() }, inbox)
}

/// Outlasts an outage, so that a coordinator may be started during one.
fn check_store(store: &Store) -> Result<(), Error> {
    loop {
        match store.check_atomic_create() {
            Err(lockstep_store::Error::Unavailable(error)) => {
                tracing::warn!("waiting for the store: {error}")
            }
            result => return Ok(result?),
        }
        std::thread::sleep(STORE_RETRY_DELAY);
    }
}

enum Input {
    Opened(ConnectionId, Sender<FromCoordinator>),
    Event(Event),
}

/// The way in, for other threads.
#[derive(Clone)]
struct Door {
    coordinator: CoordinatorId,
    inputs: Sender<Input>,
    opened: Arc<AtomicU64>,
}

impl Door {
    fn serve(&self, stream: TcpStream, idle: Duration) {
        stream.set_read_timeout(Some(idle)).ok();
        let (id, outgoing) = self.open();
        connection::serve(stream, outgoing, |message| self.tell(Event::Received(id, message)));
        self.tell(Event::Closed(id));
    }

    /// Makes a request as a client within this process.
    fn ask(&self, request: Request) -> Option<Reply> {
        let (id, replies) = self.open();
        self.tell(Event::Received(id, ToCoordinator::Request(self.coordinator, Box::new(request))));
        let reply = replies.recv_timeout(http::PATIENCE);
        self.tell(Event::Closed(id));
        if let Ok(FromCoordinator::Reply(reply)) = reply { Some(*reply) } else { None }
    }

    fn open(&self) -> (ConnectionId, Receiver<FromCoordinator>) {
        let id = ConnectionId(self.opened.fetch_add(1, Ordering::Relaxed));
        let (outlet, outgoing) = mpsc::channel();
        self.inputs.send(Input::Opened(id, outlet)).ok();
        (id, outgoing)
    }

    fn tell(&self, event: Event) {
        self.inputs.send(Input::Event(event)).ok();
    }
}

struct Hands {
    inputs: Sender<Input>,
    operations: Operations,
    /// Dropping one closes its connection.
    outlets: HashMap<ConnectionId, Sender<FromCoordinator>>,
}

impl Driver<Coordinator> for Hands {
    type Input = Input;

    fn receive(&mut self, input: Input, _: &Coordinator) -> Option<Event> {
        match input {
            Input::Opened(id, outlet) => {
                self.outlets.insert(id, outlet);
                None
            }
            Input::Event(event) => {
                if let Event::Closed(id) = &event {
                    self.outlets.remove(id);
                }
                Some(event)
            }
        }
    }

    fn perform(&mut self, action: Action) -> Result<(), Error> {
        match action {
            Action::Send(id, mut message) => {
                if let FromCoordinator::Reply(reply) = &mut message
                    && let Reply::Cluster { status, .. } = &mut **reply
                {
                    status.coordinator = host::own_usage();
                }
                if let Some(outlet) = self.outlets.get(&id) {
                    outlet.send(message).ok();
                }
            }
            Action::Close(id) => drop(self.outlets.remove(&id)),
            Action::Perform(id, operation) => {
                let inputs = self.inputs.clone();
                let answer = move |outcome| drop(inputs.send(Input::Event(Event::Answered(id, outcome))));
                self.operations.start(operation, answer);
            }
            Action::Exit(reason) => return Err(Error::Refused(reason)),
        }
        Ok(())
    }
}
