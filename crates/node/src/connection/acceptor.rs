//! Where connections wait until they have proved to be the cluster's.
//!
//! One thread conducts all handshakes. Strangers, however many and however slow, get no thread, a bounded
//! number of descriptors and a few kilobytes each. When the acceptor is full the one that has waited longest
//! goes, so they cannot keep out the cluster's own, who need only a round trip or two.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use lockstep_protocol::WorkerBuild;
use lockstep_security::{Connection, Error, Handshake, Introduction};
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::process::{Resource, getrlimit};

use super::{HANDSHAKE_TIMEOUT, Keyring, RateLimitedLog};

/// And no more than a quarter of the descriptors that the process may have.
const MOST_PENDING_CONNECTIONS: u64 = 2048;

/// Few are let in at a time, so that those inside get their turn before a flood pushes them out.
const ACCEPTS_IN_A_TURN: usize = 32;
const EVENTS_IN_A_TURN: usize = 512;

/// After an accept has failed, as it does when descriptors run out.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);
const EXPIRY_INTERVAL: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// Pending connections are numbered from 1.
const LISTENER: u64 = 0;

pub(super) struct Acceptor {
    listener: TcpListener,
    keyring: Keyring,
    epoll: OwnedFd,
    /// In order of arrival.
    pending_connections: BTreeMap<u64, PendingConnection>,
    arrivals: u64,
    most_pending_connections: usize,
    warnings: RateLimitedLog,
}

struct PendingConnection {
    from: SocketAddr,
    arrived_at: Instant,
    stage: Stage,
}

enum Stage {
    Silent(TcpStream),
    Speaking(Handshake),
    /// A caller speaks first, and needs no thread until it has.
    Proved(Connection),
}

impl Acceptor {
    pub fn new(listener: TcpListener, keyring: Keyring) -> io::Result<Acceptor> {
        listener.set_nonblocking(true)?;
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, &listener, EventData::new_u64(LISTENER), EventFlags::IN)?;
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most_pending_connections = MOST_PENDING_CONNECTIONS.min(descriptors / 4) as usize;
        let (pending_connections, warnings) = Default::default();
        Ok(Acceptor {
            listener,
            keyring,
            epoll,
            pending_connections,
            arrivals: 0,
            most_pending_connections,
            warnings,
        })
    }

    /// Neither function may block.
    pub fn run(mut self, admit: impl Fn(Connection), on_refusal: impl Fn(WorkerBuild)) -> ! {
        let mut events = Vec::with_capacity(EVENTS_IN_A_TURN);
        loop {
            let timeout = (!self.pending_connections.is_empty()).then_some(&EXPIRY_INTERVAL);
            let _only_interrupted = epoll::wait(&self.epoll, spare_capacity(&mut events), timeout);
            for event in events.drain(..) {
                match event.data.u64() {
                    LISTENER => self.let_in(),
                    number => self.hear(number, &on_refusal).into_iter().for_each(&admit),
                }
            }
            self.turn_out();
        }
    }

    fn let_in(&mut self) {
        for _ in 0..ACCEPTS_IN_A_TURN {
            match self.accept() {
                Ok(pending) => drop(self.pending_connections.insert(self.arrivals, pending)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    self.warnings.warn("cannot accept a connection", &error.into());
                    return std::thread::sleep(ACCEPT_BACKOFF);
                }
            }
        }
    }

    fn accept(&mut self) -> io::Result<PendingConnection> {
        let (socket, from) = self.listener.accept()?;
        self.arrivals += 1;
        epoll::add(&self.epoll, &socket, EventData::new_u64(self.arrivals), EventFlags::IN)?;
        Ok(PendingConnection { from, arrived_at: Instant::now(), stage: Stage::Silent(socket) })
    }

    /// Returns the connection if it is authenticated, and has begun its first message.
    fn hear(&mut self, number: u64, on_refusal: impl Fn(WorkerBuild)) -> Option<Connection> {
        let pending = self.pending_connections.remove(&number)?;
        let from = pending.from;
        self.advance(number, pending).unwrap_or_else(|failure| {
            self.keyring.heed(&failure);
            if failure.is_refusal() {
                self.warnings.warn(format_args!("refused a connection from {from}"), &failure);
            }
            match failure {
                Error::OtherVersion(Introduction { worker: Some(worker), .. }) => on_refusal(worker),
                Error::OtherVersion(Introduction { version: lockstep_migrate::FIRST_PROTOCOL, .. }) => {
                    let name = format!("of the first release at {}", from.ip());
                    on_refusal(WorkerBuild { name, build: Default::default() })
                }
                _ => {}
            }
            None
        })
    }

    fn advance(&mut self, number: u64, pending: PendingConnection) -> Result<Option<Connection>, Error> {
        let mut handshake = match (pending.stage, self.keyring.known()) {
            (Stage::Silent(socket), Some(identity)) => Handshake::as_server(&identity, socket)?,
            // No peer has business with a worker that has yet to meet a coordinator.
            (Stage::Silent(_), None) => return Ok(None),
            (Stage::Speaking(handshake), _) => handshake,
            (Stage::Proved(connection), _) => {
                epoll::delete(&self.epoll, connection.stream.socket()).map_err(io::Error::from)?;
                return Ok(Some(connection));
            }
        };
        let stage = match handshake.advance()? {
            true => Stage::Proved(handshake.complete(Duration::ZERO)?),
            false => Stage::Speaking(handshake),
        };
        self.pending_connections.insert(number, PendingConnection { stage, ..pending });
        Ok(None)
    }

    fn turn_out(&mut self) {
        while let Some((_, first)) = self.pending_connections.first_key_value()
            && (self.pending_connections.len() > self.most_pending_connections
                || first.arrived_at.elapsed() > HANDSHAKE_TIMEOUT)
        {
            let why = io::Error::new(ErrorKind::TimedOut, "it was too slow to prove that it has the secret");
            self.warnings.warn(format_args!("refused a connection from {}", first.from), &why.into());
            self.pending_connections.pop_first();
        }
    }
}
