//! A link from this member to every other, for the length of one attempt.
//!
//! The mesh connects, and keeps its links alive with pings, on threads of its own. So a member that
//! computes for long, waits for the store, or has given the attempt up does not look dead to its peers.

use std::io;
use std::net::TcpStream;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Attempt, JobKey, PeerHello, Rank};
use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::link::{Incoming, Outgoing};
use crate::{Error, Header, Interrupt, Kind, Round, connect};

pub struct MeshOptions {
    pub job: JobKey,
    pub attempt: Attempt,
    pub rank: Rank,
    /// Of every member's worker, by rank.
    pub addresses: Vec<String>,
    pub failure_timeout: Duration,
}

/// Dropping it abandons the attempt, and closes the links.
pub struct Mesh(Arc<Shared>);

pub(crate) struct Shared {
    pub options: MeshOptions,
    pub interrupt: Interrupt,
    /// By rank; this member's own stays empty.
    links: Vec<OnceLock<Link>>,
    /// Held to wait for, or announce, a new link or the interrupt.
    changing: Mutex<()>,
    changed: Condvar,
    pub rounds: AtomicU32,
    /// Of all links together.
    pub queued_bytes: AtomicUsize,
}

pub(crate) struct Link {
    pub socket: TcpStream,
    pub outgoing: Mutex<Outgoing>,
    pub incoming: Mutex<Incoming>,
}

impl Mesh {
    /// Starts to connect, in the background.
    pub fn start(options: MeshOptions) -> io::Result<Mesh> {
        let shared = Arc::new(Shared {
            links: options.addresses.iter().map(|_| OnceLock::new()).collect(),
            options,
            interrupt: Interrupt::new()?,
            changing: Mutex::new(()),
            changed: Condvar::new(),
            rounds: AtomicU32::new(0),
            queued_bytes: AtomicUsize::new(0),
        });
        for (name, task) in [("dial", connect::dial_all as fn(&Shared)), ("ping", Shared::keep_alive)] {
            let shared = shared.clone();
            thread::Builder::new().name(name.into()).spawn(move || task(&shared))?;
        }
        Ok(Mesh(shared))
    }

    /// Takes a connection that a peer made to this member's worker. If that fails, the peer calls again.
    pub fn accept(&self, hello: PeerHello, socket: TcpStream) {
        let shared = self.0.clone();
        let _dropped = thread::Builder::new().spawn(move || connect::answer(&shared, hello, socket));
    }

    /// Returns once every link is made. Gives up when none has been added for the failure timeout.
    pub fn wait_until_linked(&self) -> Result<(), Error> {
        let shared = &self.0;
        let mut changing = shared.changing.lock();
        let mut idle_ticks = 0;
        while let Some(missing) = shared.unlinked_peer() {
            shared.interrupt.check()?;
            if idle_ticks > TICKS_TO_FAILURE {
                return Err(Error::Unreachable(missing));
            }
            let timed_out = shared.changed.wait_for(&mut changing, shared.tick()).timed_out();
            idle_ticks = if timed_out { idle_ticks + 1 } else { 0 };
        }
        Ok(())
    }

    pub(crate) fn is_linked(&self) -> bool {
        self.0.unlinked_peer().is_none()
    }

    pub fn rank(&self) -> Rank {
        self.0.options.rank
    }

    pub fn members(&self) -> usize {
        self.0.links.len()
    }

    pub fn interrupt(&self) -> &Interrupt {
        &self.0.interrupt
    }

    /// Makes every wait on this mesh, now and later, end in [`Error::Interrupted`].
    pub fn abandon(&self) {
        self.0.interrupt.raise();
        self.0.announce();
    }

    /// Begins the next round. Every member must begin the same rounds, each after finishing the last.
    /// `receive` is called with each frame's sender, message count and payload, on any sending thread.
    pub fn round<'a, E: From<Error>>(
        &'a self,
        receive: &'a (dyn Fn(Rank, u64, Vec<u8>) -> Result<(), E> + Sync),
    ) -> Round<'a, E> {
        Round::new(&self.0, receive)
    }

    /// A round of notes alone: gives every member's, by rank.
    pub fn all_gather<T: Serialize + DeserializeOwned>(&self, note: &T) -> Result<Vec<T>, Error> {
        self.round(&|from, _, _| Err(Error::Mismatch(from, "sent data in a round of notes".into())))
            .finish(note)
            .map(|notes| notes.by_rank)
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.abandon();
    }
}

/// Silence is counted in ticks that this process was awake for, so its own pause accuses nobody.
pub(crate) const TICKS_TO_FAILURE: u32 = 20;

impl Shared {
    pub fn tick(&self) -> Duration {
        self.options.failure_timeout / TICKS_TO_FAILURE
    }

    /// All other members, starting after this one so that they do not all turn to the same peer first.
    pub fn peers(&self) -> impl Iterator<Item = Rank> + use<> {
        let (own, members) = (self.options.rank.0, self.links.len() as u32);
        (1..members).map(move |step| Rank((own + step) % members))
    }

    fn unlinked_peer(&self) -> Option<Rank> {
        self.peers().find(|peer| self.links[peer.index()].get().is_none())
    }

    pub fn link(&self, peer: Rank) -> &Link {
        self.links[peer.index()].get().expect("rounds begin once all links are made")
    }

    pub fn is_wanted(&self) -> bool {
        self.interrupt.check().is_ok()
    }

    pub fn install(&self, peer: Rank, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let link = Link { socket, outgoing: Mutex::default(), incoming: Mutex::default() };
        self.links[peer.index()].set(link).map_err(|_| io::ErrorKind::AlreadyExists)?;
        self.announce();
        Ok(())
    }

    fn announce(&self) {
        let _waiters_are_parked = self.changing.lock();
        self.changed.notify_all();
    }

    /// Changes a link's queue, keeping the total true.
    pub fn with_outgoing<T>(&self, link: &Link, change: impl FnOnce(&mut Outgoing) -> T) -> T {
        let mut outgoing = link.outgoing.lock();
        let before = outgoing.queued_bytes;
        let result = change(&mut outgoing);
        self.queued_bytes.fetch_add(outgoing.queued_bytes.wrapping_sub(before), Ordering::Relaxed);
        result
    }

    fn keep_alive(&self) {
        let ping =
            Header { kind: Kind::Ping, attempt: self.options.attempt, round: 0, sequence: 0, messages: 0 };
        while !self.interrupt.wait(self.tick() * 3) {
            for link in self.links.iter().filter_map(OnceLock::get) {
                let _found_by_the_next_round = self.with_outgoing(link, |outgoing| {
                    if !outgoing.active && outgoing.queued_bytes == 0 {
                        outgoing.push(ping, Arc::default());
                    }
                    let flushed = outgoing.flush(&link.socket);
                    outgoing.active = false;
                    flushed
                });
            }
        }
    }
}
