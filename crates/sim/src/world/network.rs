//! Connections that behave like TCP's.
//!
//! Each direction delivers in order. A cut holds back all that goes one way between two hosts, even the
//! news of a close, until it heals. A reset loses what is on its way, and closes both ends.
//! A stall is a cut of one connection, so a new connection between the same hosts works.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use lockstep_protocol::{FromCoordinator, PeerHello, ToCoordinator};

use super::process::{Environment, Process};
use super::{Alarm, Host};

/// What a connection needs of the world that it is in.
pub trait Medium: Environment + 'static {
    fn network(&self) -> &Network;
    /// Draws the time that one message takes.
    fn delay(&self, from: Host, to: Host) -> Duration;
}

pub type PeerSocket = Socket<PeerMessage, PeerMessage>;

pub enum PeerMessage {
    Hello(PeerHello),
    Welcome,
    Bytes(Vec<u8>),
}

#[derive(Default)]
pub struct Network {
    pub coordinators: Ports<ToCoordinator, FromCoordinator>,
    pub workers: Ports<PeerMessage, PeerMessage>,
    /// From sender to receiver. Cuts may overlap, so they are counted.
    cuts: RefCell<BTreeMap<(Host, Host), u32>>,
    connections: RefCell<Vec<Weak<Connection>>>,
}

impl Network {
    pub fn cut(&self, from: Host, to: Host) {
        *self.cuts.borrow_mut().entry((from, to)).or_default() += 1;
    }

    /// Whoever waits on the link must then be woken.
    pub fn heal(&self, from: Host, to: Host) {
        *self.cuts.borrow_mut().get_mut(&(from, to)).expect("only a cut is healed") -= 1;
    }

    /// Both ends must then be woken.
    pub fn reset(&self, is_hit: impl Fn([Host; 2]) -> bool) {
        let connections = self.connections.borrow();
        for connection in connections.iter().filter_map(Weak::upgrade).filter(|it| is_hit(it.hosts)) {
            connection.is_reset.set(true);
        }
    }

    /// Holds back what `from` sends on the connections that it now has with `to`, until the time `until`.
    /// The receiver must be woken then.
    pub fn stall(&self, from: Host, to: Host, until: Duration) {
        for connection in self.connections.borrow().iter().filter_map(Weak::upgrade) {
            if [[from, to], [to, from]].contains(&connection.hosts) {
                connection.stalls.borrow_mut().push((from, until));
            }
        }
    }

    pub fn has_cut(&self, host: Host) -> bool {
        self.cuts.borrow().iter().any(|(&(from, to), &count)| count > 0 && (from == host || to == host))
    }

    pub fn is_cut_either_way(&self, one: Host, other: Host) -> bool {
        self.is_cut(one, other) || self.is_cut(other, one)
    }

    fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts.borrow().get(&(from, to)).is_some_and(|cuts| *cuts > 0)
    }
}

struct Connection {
    hosts: [Host; 2],
    is_reset: Cell<bool>,
    /// Each stall's sender, and when it ends.
    stalls: RefCell<Vec<(Host, Duration)>>,
}

impl Connection {
    fn is_stalled(&self, sender: Host, now: Duration) -> bool {
        self.stalls.borrow().iter().any(|&(from, until)| from == sender && now < until)
    }
}

/// One direction. `None` is the close.
struct Pipe<T> {
    queue: RefCell<VecDeque<(Duration, Option<T>)>>,
    /// The alarm of the process that last found nothing to read.
    reader: Cell<Option<Alarm>>,
}

pub enum Received<T> {
    Message(T),
    Closed,
}

/// One end of a connection, which closes when dropped. It may pass between the processes of a host.
pub struct Socket<Out, In> {
    world: Rc<dyn Medium>,
    connection: Rc<Connection>,
    host: Host,
    peer: Host,
    outgoing: Rc<Pipe<Out>>,
    incoming: Rc<Pipe<In>>,
}

pub fn socket_pair<A, B>(world: &Rc<impl Medium>, near: Host, far: Host) -> (Socket<A, B>, Socket<B, A>) {
    fn pipe<T>() -> Rc<Pipe<T>> {
        Rc::new(Pipe { queue: RefCell::default(), reader: Cell::default() })
    }
    let connection =
        Rc::new(Connection { hosts: [near, far], is_reset: Cell::new(false), stalls: RefCell::default() });
    world.network().connections.borrow_mut().push(Rc::downgrade(&connection));
    let (outgoing, incoming) = (pipe(), pipe());
    let far_end = Socket {
        world: world.clone(),
        connection: connection.clone(),
        host: far,
        peer: near,
        outgoing: incoming.clone(),
        incoming: outgoing.clone(),
    };
    (Socket { world: world.clone(), connection, host: near, peer: far, outgoing, incoming }, far_end)
}

impl<Out, In> Socket<Out, In> {
    pub fn send(&self, message: Out) {
        self.push(Some(message));
    }

    /// The peer sees a close, but may still be read from.
    pub fn shut_down(&self) {
        self.push(None);
    }

    fn push(&self, item: Option<Out>) {
        let arrival = self.world.now() + self.world.delay(self.host, self.peer);
        self.outgoing.queue.borrow_mut().push_back((arrival, item));
        if let Some(reader) = self.outgoing.reader.take() {
            reader.ring_by(arrival);
        }
    }

    /// If there is nothing yet, `reader` has a turn when there is.
    pub fn receive(&self, reader: &Process<impl Medium>) -> Option<Received<In>> {
        self.receive_if(reader, |_| true)
    }

    pub fn receive_if(
        &self,
        reader: &Process<impl Medium>,
        is_wanted: impl Fn(&In) -> bool,
    ) -> Option<Received<In>> {
        if self.connection.is_reset.get() {
            return Some(Received::Closed);
        }
        let mut queue = self.incoming.queue.borrow_mut();
        match queue.front() {
            None => self.incoming.reader.set(Some(reader.alarm.clone())),
            Some((arrival, _)) if *arrival > self.world.now() => reader.alarm.ring_by(*arrival),
            Some(_) if self.world.network().is_cut(self.peer, self.host) => {}
            Some(_) if self.connection.is_stalled(self.peer, self.world.now()) => {}
            Some((_, None)) => return Some(Received::Closed),
            Some((_, Some(message))) if is_wanted(message) => {
                return queue.pop_front()?.1.map(Received::Message);
            }
            Some(_) => {}
        }
        None
    }

    /// The next message, unless the connection closes or `timeout` runs out first.
    pub async fn next(&self, reader: &Process<impl Medium>, timeout: Duration) -> Option<In> {
        let deadline = reader.now() + timeout;
        super::until(|| match self.receive(reader) {
            Some(Received::Message(message)) => Some(Some(message)),
            Some(Received::Closed) => Some(None),
            None => reader.has_reached(deadline).then_some(None),
        })
        .await
    }
}

impl<Out, In> Drop for Socket<Out, In> {
    fn drop(&mut self) {
        self.shut_down();
    }
}

/// The addresses at which callers send `Call` and get `Answer`.
pub struct Ports<Call, Answer>(RefCell<BTreeMap<String, Port<Call, Answer>>>);

struct Port<Call, Answer> {
    host: Host,
    listener: Weak<Listener<Call, Answer>>,
}

/// Its port refuses calls once it is dropped.
pub struct Listener<Call, Answer> {
    calls: RefCell<VecDeque<Socket<Answer, Call>>>,
    alarm: Alarm,
}

impl<Call, Answer> Listener<Call, Answer> {
    pub fn accept(&self) -> Option<Socket<Answer, Call>> {
        self.calls.borrow_mut().pop_front()
    }
}

impl<Call, Answer> Default for Ports<Call, Answer> {
    fn default() -> Self {
        Ports(RefCell::default())
    }
}

impl<Call, Answer> Ports<Call, Answer> {
    pub fn listen(&self, process: &Process<impl Medium>, address: &str) -> Rc<Listener<Call, Answer>> {
        let listener = Rc::new(Listener { calls: RefCell::default(), alarm: process.alarm.clone() });
        let port = Port { host: process.host, listener: Rc::downgrade(&listener) };
        self.0.borrow_mut().insert(address.to_owned(), port);
        listener
    }

    /// A refusal shows as a close.
    pub fn dial(&self, caller: &Process<impl Medium>, address: &str) -> Socket<Call, Answer> {
        let port = &self.0.borrow()[address];
        let (near, far) = socket_pair(&caller.world, caller.host, port.host);
        if let Some(listener) = port.listener.upgrade() {
            listener.calls.borrow_mut().push_back(far);
            listener.alarm.ring_by(caller.world.now());
        }
        caller.wake();
        near
    }

    pub fn refuses(&self, caller: &Process<impl Medium>, address: &str) -> bool {
        let (ports, network) = (self.0.borrow(), &caller.world.network());
        let Some(port) = ports.get(address) else { return false };
        let is_cut = network.is_cut_either_way(caller.host, port.host);
        port.listener.strong_count() == 0 && !is_cut
    }
}
