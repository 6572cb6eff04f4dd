//! The coordinator's process.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use lockstep_control::coordinator::{Action, Config, Coordinator, Event};
use lockstep_control::{ConnectionId, Tick};
use lockstep_http::{Answer, Role};
use lockstep_protocol::{CoordinatorId, FromCoordinator, Reply, Request, Tls, ToCoordinator, Usage};
use lockstep_security::{Secret, Stream};

use crate::event_loop::{self, Driver};
use crate::http::HttpPort;
use crate::keyring::Keyring;
use crate::notice::Notice;
use crate::operations::{Operations, await_store};
use crate::port::Port;
use crate::{Error, connection, host, http};

/// A connection that says nothing for this long, or for the failure timeout if longer, is a vanished
/// client's.
const IDLE_CONNECTION: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct CoordinatorOptions {
    pub store_url: String,
    pub listen: String,
    /// The address that workers and clients dial, if not the one listened on.
    pub advertise: Option<String>,
    /// Where to serve the job page, the API, metrics and probes.
    pub http: String,
    /// How long a process or a link may be silent before it is taken for lost.
    pub failure_timeout: Duration,
    pub max_queued_jobs: u32,
    /// How many workers may save to or restore from the store at once.
    pub max_store_transfers: u32,
    /// For all of those together.
    pub store_bytes_per_second: Option<u64>,
    /// How long an ended job stays listed, with its history.
    pub retention: Duration,
    /// The cluster ends with this process, so its claims on outputs are void once the process is gone.
    pub ephemeral: bool,
}

/// Runs a coordinator, as leader or standby, until SIGTERM or for as long as its store is usable.
pub fn serve_coordinator(options: CoordinatorOptions) -> Result<(), Error> {
    let notice = Notice::listen()?;
    let operations = Operations::default();
    let store = operations.store(&options.store_url)?;
    // The secret comes first, so that a folder that is new is made private.
    let secret = await_store(|| Secret::read_or_create(&store))?;
    await_store(|| store.check_atomic_create())?;
    let port = Port::open(&options.listen, options.advertise)?;
    let http_port = HttpPort::open(&options.http, &port.advertised)?;
    let config = Config {
        store_url: store.url().to_owned(),
        address: port.advertised.clone(),
        url: http_port.url.clone(),
        failure_timeout: options.failure_timeout,
        max_queued_jobs: options.max_queued_jobs,
        max_store_transfers: options.max_store_transfers,
        store_bytes_per_second: options.store_bytes_per_second,
        retention: options.retention,
        ephemeral: options.ephemeral.then(host::own_process).flatten(),
        unix_time_at_zero: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
    };
    let coordinator = Coordinator::new(config, host::random(), Tick::default());

    let (inputs, inbox) = mpsc::channel();
    let door = Door { coordinator: coordinator.id(), inputs: inputs.clone(), opened: Arc::default() };
    http_port
        .serve(&secret, |listener, token| lockstep_http::serve_coordinator(listener, token, door.clone()))?;
    let messenger = door.clone();
    notice.pass_to(move || messenger.tell(Event::Notice));
    let idle = IDLE_CONNECTION.max(2 * options.failure_timeout);
    let keyring = Keyring::new(store.clone(), Tls::default());
    keyring.adopt(&secret);
    port.accept_all(keyring, move |connection| door.serve(connection.stream, idle))?;
    let hands = Hands { inputs, operations, outlets: HashMap::new(), calls: HashMap::new() };
    event_loop::run(coordinator, hands, inbox)
}

enum Input {
    Opened(ConnectionId, Sender<FromCoordinator>),
    /// Opens a connection within this process, for one request.
    Called(ConnectionId, Answer<Reply>),
    Probe(Answer<Role>),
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
    fn serve(&self, stream: Stream, idle: Duration) {
        stream.socket().set_read_timeout(Some(idle)).ok();
        let (id, outgoing) = self.open();
        connection::serve(stream, outgoing, |message| self.tell(Event::Received(id, message)));
        self.tell(Event::Closed(id));
    }

    fn open(&self) -> (ConnectionId, Receiver<FromCoordinator>) {
        let id = self.next_id();
        let (outlet, outgoing) = mpsc::channel();
        self.inputs.send(Input::Opened(id, outlet)).ok();
        (id, outgoing)
    }

    fn next_id(&self) -> ConnectionId {
        ConnectionId(self.opened.fetch_add(1, Ordering::Relaxed))
    }

    fn tell(&self, event: Event) {
        self.inputs.send(Input::Event(event)).ok();
    }
}

impl lockstep_http::Coordinator for Door {
    fn probe(&self, answer: Answer<Role>) {
        self.inputs.send(Input::Probe(answer)).ok();
    }

    fn call(&self, request: Request, answer: Answer<Reply>) -> Box<dyn Send> {
        let id = self.next_id();
        self.inputs.send(Input::Called(id, answer)).ok();
        self.tell(Event::Received(id, ToCoordinator::Request(self.coordinator, Box::new(request))));
        Box::new(Call(self.clone(), id))
    }

    fn usage(&self) -> Usage {
        host::own_usage()
    }
}

/// Hangs up when dropped.
struct Call(Door, ConnectionId);

impl Drop for Call {
    fn drop(&mut self) {
        self.0.tell(Event::Closed(self.1));
    }
}

fn role_of(coordinator: &Coordinator) -> Role {
    if coordinator.is_leading() {
        return Role::Leader;
    }
    let in_reach = coordinator.leader_beacon().filter(|beacon| http::confined_to(beacon).is_none());
    Role::Standby { leader_url: in_reach.map(|beacon| beacon.url) }
}

struct Hands {
    inputs: Sender<Input>,
    operations: Operations,
    /// Dropping one closes its connection.
    outlets: HashMap<ConnectionId, Sender<FromCoordinator>>,
    calls: HashMap<ConnectionId, Answer<Reply>>,
}

impl Driver<Coordinator> for Hands {
    type Input = Input;

    fn receive(&mut self, input: Input, coordinator: &Coordinator) -> Option<Event> {
        match input {
            Input::Opened(id, outlet) => {
                self.outlets.insert(id, outlet);
                None
            }
            Input::Called(id, answer) => {
                self.calls.insert(id, answer);
                None
            }
            Input::Probe(answer) => {
                answer.give(role_of(coordinator));
                None
            }
            Input::Event(event) => {
                if let Event::Closed(id) = &event {
                    self.outlets.remove(id);
                    self.calls.remove(id);
                }
                Some(event)
            }
        }
    }

    fn perform(&mut self, action: Action) -> ControlFlow<Result<(), Error>> {
        match action {
            Action::Send(id, mut message) => {
                if let FromCoordinator::Reply(reply) = &mut message
                    && let Reply::Cluster { status, .. } = &mut **reply
                {
                    status.coordinator = host::own_usage();
                }
                if let Some(outlet) = self.outlets.get(&id) {
                    outlet.send(message).ok();
                } else if let (Some(answer), FromCoordinator::Reply(reply)) =
                    (self.calls.remove(&id), message)
                {
                    answer.give(*reply);
                }
            }
            Action::Close(id) => drop(self.outlets.remove(&id)),
            Action::Perform(id, operation) => {
                let inputs = self.inputs.clone();
                let answer = move |outcome| drop(inputs.send(Input::Event(Event::Answered(id, outcome))));
                self.operations.start(operation, answer);
            }
            Action::Exit(reason) => return ControlFlow::Break(Err(Error::Refused(reason))),
            Action::Leave => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }
}
