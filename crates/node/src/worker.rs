//! The worker's process.

use std::collections::HashMap;
use std::net::TcpStream;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{env, io, thread};

use lockstep_control::worker::{Action, Config, Event, ExecutorId, Worker};
use lockstep_control::{ConnectionId, Tick};
use lockstep_http::{Answer, WorkerHealth};
use lockstep_protocol::{Call, Progress, Tls, ToCoordinator, ToExecutor};
use lockstep_security::Secret;
use lockstep_security::Stream;
use parking_lot::Mutex;

use crate::complaints::Complaints;
use crate::connection::HANDSHAKE_PATIENCE;
use crate::event_loop::{self, Driver, spawn};
use crate::executor::Executor;
use crate::http::HttpPort;
use crate::keyring::Keyring;
use crate::notice::Notice;
use crate::operations::{Operations, await_store};
use crate::port::Port;
use crate::{Error, connection, host};

const DIAL_PATIENCE: Duration = Duration::from_secs(2);
const HELLO_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct WorkerOptions {
    pub store_url: String,
    pub listen: String,
    /// The address that peers dial, if not the one listened on.
    pub advertise: Option<String>,
    /// Where to serve metrics and a probe, if anywhere.
    pub http: Option<String>,
    /// By default the advertised address.
    pub name: Option<String>,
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
    let program =
        env::current_exe().map_err(|error| Error::Refused(format!("cannot find this program: {error}")))?;
    let scratch = options.scratch.unwrap_or_else(env::temp_dir);
    std::fs::create_dir_all(&scratch).map_err(|error| {
        Error::Refused(format!(
            "cannot use {} for scratch: {error}; try another --scratch",
            scratch.display()
        ))
    })?;
    let port = Port::open(&options.listen, options.advertise)?;
    let cores = || thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let config = Config {
        store_url: store.url().to_owned(),
        name: options.name.unwrap_or_else(|| port.advertised.clone()),
        address: port.advertised.clone(),
        threads: options.threads.unwrap_or_else(cores),
        memory_bytes: options.memory_bytes.unwrap_or_else(host::machine_memory_bytes),
        scratch,
    };
    let _span = tracing::error_span!("worker", worker = config.name).entered();
    tracing::info!("worker {} is listening at {}", config.name, config.address);

    let (inputs, inbox) = mpsc::channel();
    if let Some(listen) = &options.http {
        let (http_port, probes) = (HttpPort::open(listen, &port.advertised)?, inputs.clone());
        let secret = await_store(|| Secret::read_or_create(&store))?;
        let probe = move |answer| drop(probes.send(Input::Probe(answer)));
        http_port.serve(&secret, |listener, token| lockstep_http::serve_worker(listener, token, probe))?;
    }
    let peers = inputs.clone();
    let keyring = Keyring::new(store, options.tls);
    port.accept_all(keyring.clone(), move |connection| {
        if let Ok((call, socket)) = connection.take_call(HELLO_PATIENCE) {
            peers.send(Input::Peer(call, socket)).ok();
        }
    })?;
    let hands = Hands {
        inputs,
        operations,
        keyring,
        complaints: Arc::default(),
        program,
        outlets: HashMap::new(),
        executors: HashMap::new(),
    };
    let tell = hands.teller();
    notice.pass_to(move || tell(Event::Notice));
    event_loop::run(Worker::new(config, host::random(), Tick::default()), hands, inbox)
}

/// A coordinator that is gone is no news, but one that cannot be talked to needs an operator.
fn connect(address: &str, keyring: &Keyring, complaints: &Mutex<Complaints>) -> io::Result<Stream> {
    let complain =
        |why: &_| complaints.lock().make(format_args!("cannot join the coordinator at {address}"), why);
    let identity = keyring.load().map_err(|error| io::Error::other(error).into());
    let identity = identity.inspect_err(complain)?;
    let secured =
        connection::secure(connection::dial(address, DIAL_PATIENCE)?, &identity, HANDSHAKE_PATIENCE);
    Ok(secured.inspect_err(|failure| {
        keyring.heed(failure);
        if failure.is_refusal() {
            complain(failure);
        }
    })?)
}

enum Input {
    Peer(Call, TcpStream),
    Probe(Answer<WorkerHealth>),
    Event(Event),
}

struct Hands {
    inputs: Sender<Input>,
    operations: Operations,
    keyring: Keyring,
    complaints: Arc<Mutex<Complaints>>,
    program: PathBuf,
    /// Dropping one closes its connection.
    outlets: HashMap<ConnectionId, Sender<ToCoordinator>>,
    /// Dropping one kills it.
    executors: HashMap<ExecutorId, Executor>,
}

impl Hands {
    fn teller(&self) -> impl Fn(Event) + Clone + Send + Sync + 'static {
        let inputs = self.inputs.clone();
        move |event| drop(inputs.send(Input::Event(event)))
    }

    fn dial(&mut self, id: ConnectionId, address: String) {
        let (outlet, outgoing) = mpsc::channel();
        self.outlets.insert(id, outlet);
        let (tell, keyring, complaints) = (self.teller(), self.keyring.clone(), self.complaints.clone());
        let converse = move || {
            let error = match connect(&address, &keyring, &complaints) {
                Ok(stream) => {
                    connection::serve(stream, outgoing, |message| tell(Event::Received(id, message)))
                }
                Err(error) => error,
            };
            tracing::debug!("no connection to the coordinator at {address}: {error}");
            tell(Event::Closed(id));
        };
        if spawn("receive", converse).is_err() {
            self.teller()(Event::Closed(id));
        }
    }

    fn start_executor(&mut self, id: ExecutorId) {
        let (tell_progress, tell_exit) = (self.teller(), self.teller());
        let on_progress = move |mut progress: Progress| {
            let own_bytes = host::own_peak_memory_bytes();
            progress.own.memory_bytes += own_bytes;
            progress.own.peak_memory_bytes += own_bytes;
            tell_progress(Event::Progress(id, Box::new(progress)));
        };
        match Executor::start(&self.program, on_progress, move |how| {
            tell_exit(Event::ExecutorExited(id, how))
        }) {
            Ok(executor) => drop(self.executors.insert(id, executor)),
            Err(error) => {
                self.teller()(Event::ExecutorUnavailable(id, format!("{}: {error}", self.program.display())))
            }
        }
    }
}

impl Driver<Worker> for Hands {
    type Input = Input;

    fn receive(&mut self, input: Input, worker: &Worker) -> Option<Event> {
        match input {
            // A peer that is ahead of us is hung up on, and dials again.
            Input::Peer(call, socket) => {
                let executor = self.executors.get(&worker.executor_for(call.hello.job)?)?;
                executor.send(ToExecutor::Peer(call), Some(socket.into()));
                None
            }
            Input::Probe(answer) => {
                answer.give(WorkerHealth {
                    following: worker.is_following(),
                    threads: worker.resources().threads,
                    memory_limit_bytes: worker.resources().memory_bytes,
                    usage: host::own_usage(),
                    progress: worker.progress(),
                });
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

    fn perform(&mut self, action: Action) -> ControlFlow<Result<(), Error>> {
        match action {
            Action::Dial(id, address) => self.dial(id, address),
            Action::Send(id, message) => {
                if let Some(outlet) = self.outlets.get(&id) {
                    outlet.send(message).ok();
                }
            }
            Action::Close(id) => drop(self.outlets.remove(&id)),
            Action::Perform(id, operation) => {
                let tell = self.teller();
                self.operations.start(operation, move |outcome| tell(Event::Answered(id, outcome)));
            }
            Action::StartExecutor(id) => self.start_executor(id),
            Action::Instruct(id, message) => {
                if let Some(executor) = self.executors.get(&id) {
                    if let ToExecutor::Begin(..) = message {
                        let identity = self.keyring.known().expect("a coordinator has been met");
                        executor.send(ToExecutor::Credentials(identity.credentials().clone()), None);
                    }
                    executor.send(message, None);
                }
            }
            Action::KillExecutor(id) => drop(self.executors.remove(&id)),
            Action::Leave => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }
}
