//! Carries out what a worker's machine decides, and tells it when a connection or its executor ends.

use std::collections::HashMap;
use std::io;
use std::net::TcpStream;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::{Duration, Instant};

use lockstep_checkpoint::Service;
use lockstep_control::ConnectionId;
use lockstep_control::worker::{Action, Event, ExecutorId, Worker};
use lockstep_http::{Answer, WorkerHealth};
use lockstep_protocol::{Call, Progress, ToCoordinator, ToExecutor};
use lockstep_security::{Introduction, Stream};
use parking_lot::Mutex;

use super::executor::Executor;
use super::kept_graph::KeptGraph;
use crate::connection::{self, ConnectionTable, HANDSHAKE_TIMEOUT, Keyring, RateLimitedLog};
use crate::event_loop::{Driver, spawn};
use crate::operations::Operations;
use crate::{Error, host};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

#[allow(clippy::large_enum_variant, reason = "nearly all are events")]
pub(super) enum Input {
    Peer(Call, TcpStream),
    Probe(Answer<WorkerHealth>),
    Event(Event),
}

pub(super) struct WorkerDriver {
    inputs: Sender<Input>,
    operations: Operations,
    files: Service,
    keyring: Keyring,
    warnings: Arc<Mutex<RateLimitedLog>>,
    introduction: Introduction,
    connection_table: ConnectionTable<ToCoordinator>,
    /// Dropping one kills it.
    executors: HashMap<ExecutorId, Executor>,
    kept_graph: KeptGraph,
}

impl WorkerDriver {
    pub fn new(
        inputs: Sender<Input>,
        operations: Operations,
        files: Service,
        keyring: Keyring,
        introduction: Introduction,
        kept_graph: KeptGraph,
    ) -> WorkerDriver {
        let (warnings, executors) = Default::default();
        WorkerDriver {
            inputs,
            operations,
            files,
            keyring,
            warnings,
            introduction,
            connection_table: ConnectionTable::new(),
            executors,
            kept_graph,
        }
    }

    pub fn teller(&self) -> impl Fn(Event) + Clone + Send + Sync + 'static {
        let inputs = self.inputs.clone();
        move |event| drop(inputs.send(Input::Event(event)))
    }

    fn dial(&mut self, id: ConnectionId, address: String) {
        let (connection_sender, outgoing) = mpsc::channel();
        self.connection_table.open(id, connection_sender);
        let (tell, keyring, warnings) = (self.teller(), self.keyring.clone(), self.warnings.clone());
        let introduction = self.introduction.clone();
        let converse = move || {
            let connected = connect(&address, introduction, &keyring, &warnings);
            let error = match connected.and_then(|stream| Ok((stream, unless_closed(outgoing)?))) {
                Ok((stream, outgoing)) => {
                    connection::serve(stream, outgoing, |message| tell(Event::Received(id, message)))
                }
                Err(error) => error,
            };
            tracing::debug!("no connection to the coordinator at {address}: {error}");
            tell(Event::Closed(id));
        };
        if let Err(error) = spawn("receive", converse) {
            tracing::warn!("cannot connect to a coordinator: {error}");
            self.teller()(Event::Closed(id));
        }
    }

    fn instruct(&mut self, id: ExecutorId, message: ToExecutor) {
        if let ToExecutor::Begin(..) = message {
            self.update_credentials(id);
        }
        let file = if let ToExecutor::Setup(job, _) = &message { self.kept_graph.lend_to(job) } else { None };
        self.executors.get(&id).inspect(|executor| executor.send(message, file));
    }

    /// An executor needs the present secret to begin an attempt, and to replace a connection at any time after that.
    fn update_credentials(&mut self, id: ExecutorId) {
        if let Some(executor) = self.executors.get_mut(&id) {
            executor.entrust(self.keyring.known().expect("a coordinator has been met").credentials());
        }
    }

    fn start_executor(&mut self, id: ExecutorId) {
        let (tell_progress, tell_exit) = (self.teller(), self.teller());
        let files = self.files.clone();
        let on_progress = move |mut progress: Progress| {
            let own_bytes = host::own_peak_memory_bytes() + files.memory_bytes();
            progress.own.memory_bytes += own_bytes;
            progress.own.peak_memory_bytes += own_bytes;
            progress.background_bytes += files.sent_bytes();
            tell_progress(Event::Progress(id, Box::new(progress)));
        };
        match Executor::start(on_progress, move |how| tell_exit(Event::ExecutorExited(id, how))) {
            Ok(executor) => drop(self.executors.insert(id, executor)),
            Err(error) => self.teller()(Event::ExecutorUnavailable(id, error.to_string())),
        }
    }
}

impl Driver<Worker> for WorkerDriver {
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
                self.files.set_failure_timeout(worker.failure_timeout());
                self.files.allow(worker.room_for_files(self.files.memory_bytes()));
                self.files.deny_room(worker.is_denied_room());
                match event {
                    Event::Closed(id) => self.connection_table.close(id),
                    // A leader speaks several times within a failure timeout, whatever the disk does.
                    Event::Received(..) => self.files.tick(Instant::now()),
                    Event::Progress(id, _) => {
                        self.update_credentials(id);
                        if let Some(executor) = self.executors.get_mut(&id) {
                            executor.update_kept_bytes(self.files.disk_bytes(), self.files.memory_bytes());
                        }
                    }
                    _ => {}
                }
                Some(event)
            }
        }
    }

    fn perform(&mut self, action: Action) -> ControlFlow<Result<(), Error>> {
        match action {
            Action::Dial(id, address) => self.dial(id, address),
            Action::Send(id, message) => self.connection_table.send(id, message),
            Action::Close(id) => self.connection_table.close(id),
            Action::Perform(id, operation) => {
                let tell = self.teller();
                self.operations.start(operation, move |outcome| tell(Event::Answered(id, outcome)));
            }
            Action::StartExecutor(id) => self.start_executor(id),
            Action::Instruct(id, message) => self.instruct(id, message),
            Action::KillExecutor(id) => drop(self.executors.remove(&id)),
            Action::Files(action) => {
                self.files.perform(action, &self.keyring.known().expect("a coordinator has been met"))
            }
            Action::Leave => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }
}

/// Nothing is sent on a connection that was closed before it was made. Its greeting would make the coordinator
/// hang up on the connection that it was to replace, which may be the only one that works.
fn unless_closed<Message>(outgoing: Receiver<Message>) -> io::Result<impl Iterator<Item = Message>> {
    let mut waiting = Vec::new();
    loop {
        match outgoing.try_recv() {
            Ok(message) => waiting.push(message),
            Err(TryRecvError::Empty) => return Ok(waiting.into_iter().chain(outgoing)),
            Err(TryRecvError::Disconnected) => return Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }
}

/// A coordinator that is gone is no news, but one that cannot be talked to needs an operator.
fn connect(
    address: &str,
    introduction: Introduction,
    keyring: &Keyring,
    warnings: &Mutex<RateLimitedLog>,
) -> io::Result<Stream> {
    let complain =
        |why: &_| warnings.lock().warn(format_args!("cannot join the coordinator at {address}"), why);
    let identity = keyring.load().map_err(|error| io::Error::other(error).into());
    let identity = identity.inspect_err(complain)?;
    let socket = connection::dial(address, DIAL_TIMEOUT)?;
    let secured = connection::secure(socket, &identity, introduction, HANDSHAKE_TIMEOUT);
    Ok(secured.inspect_err(|failure| {
        keyring.heed(failure);
        if failure.is_refusal() {
            complain(failure);
        }
    })?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_is_closed_before_it_is_made_sends_no_greeting() {
        let (sender, outgoing) = mpsc::channel();
        sender.send("greeting").unwrap();
        drop(sender);
        assert!(unless_closed(outgoing).is_err());
    }

    #[test]
    fn one_that_is_closed_later_sends_all_in_order() {
        let (sender, outgoing) = mpsc::channel();
        sender.send("greeting").unwrap();
        let outgoing = unless_closed(outgoing).unwrap();
        sender.send("report").unwrap();
        drop(sender);
        assert_eq!(Vec::from_iter(outgoing), ["greeting", "report"]);
    }
}
