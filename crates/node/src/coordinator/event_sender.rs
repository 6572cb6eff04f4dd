//! The way in to a coordinator's machine, for the threads of connections, of HTTP and of signals.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use lockstep_control::ConnectionId;
use lockstep_control::coordinator::Event;
use lockstep_http::{Answer, Role};
use lockstep_protocol::{FromCoordinator, Reply, Request, Usage};
use lockstep_security::Stream;

use crate::{connection, host};

pub(super) enum Input {
    Opened(ConnectionId, Sender<FromCoordinator>),
    /// Opens a connection within this process, for one request.
    Called(ConnectionId, Answer<Reply>),
    Probe(Answer<Role>),
    Event(Event),
}

#[derive(Clone)]
pub(super) struct EventSender {
    inputs: Sender<Input>,
    opened: Arc<AtomicU64>,
}

impl EventSender {
    pub fn new(inputs: Sender<Input>) -> EventSender {
        EventSender { inputs, opened: Arc::default() }
    }

    pub fn serve(&self, stream: Stream, idle: Duration) {
        // Older kernels do not pass all of the listener's options on.
        connection::priority::raise(stream.socket());
        stream.socket().set_read_timeout(Some(idle)).ok();
        let (id, (connection_sender, outgoing)) = (self.next_id(), mpsc::channel());
        self.inputs.send(Input::Opened(id, connection_sender)).ok();
        connection::serve(stream, outgoing, |message| self.tell(Event::Received(id, message)));
        self.tell(Event::Closed(id));
    }

    fn next_id(&self) -> ConnectionId {
        ConnectionId(self.opened.fetch_add(1, Ordering::Relaxed))
    }

    pub fn tell(&self, event: Event) {
        self.inputs.send(Input::Event(event)).ok();
    }
}

impl lockstep_http::Coordinator for EventSender {
    fn probe(&self, answer: Answer<Role>) {
        self.inputs.send(Input::Probe(answer)).ok();
    }

    fn call(&self, request: Request, answer: Answer<Reply>) -> Box<dyn Send> {
        let id = self.next_id();
        self.inputs.send(Input::Called(id, answer)).ok();
        self.tell(Event::Asked(id, Box::new(request)));
        Box::new(Call(self.clone(), id))
    }

    fn usage(&self) -> Usage {
        host::own_usage()
    }
}

/// Hangs up when dropped.
struct Call(EventSender, ConnectionId);

impl Drop for Call {
    fn drop(&mut self) {
        self.0.tell(Event::Closed(self.1));
    }
}
