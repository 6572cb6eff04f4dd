//! A link from this member to each of its neighbours, for the length of one attempt.
//!
//! The mesh connects, and keeps its links alive with pings, on threads of its own. So a member that
//! computes for long, waits for the store, or has given the attempt up does not look dead to its peers.

use std::collections::BTreeMap;
use std::io;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{Attempt, Call, Exchange, JobKey, Rank, Wait};
use lockstep_security::{Identity, Stream};
use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;

use crate::frame::Path;
use crate::link::{Incoming, Outgoing};
use crate::quic::{Channel, Endpoints};
use crate::{Error, Header, Interrupt, Kind, Leg, Round, Routes, connect};

/// What the kernel may hold back for all links together. Left to itself, it allows megabytes for each.
const UNSENT_BYTES: u32 = 32 << 20;
/// What all links together may hold of ciphertext, in each direction. One link has no use for more than
/// stays in a core's cache.
const CIPHERTEXT_BYTES: usize = 2 << 20;
const LINK_CIPHERTEXT_BYTES: usize = 64 << 10;

pub struct MeshOptions {
    pub job: JobKey,
    pub attempt: Attempt,
    pub rank: Rank,
    pub members: usize,
    /// Of each neighbour's worker.
    pub addresses: BTreeMap<Rank, String>,
    pub exchange: Option<Exchange>,
    pub failure_timeout: Duration,
    pub identity: Identity,
    /// A mesh that is not ready makes no links, and keeps its neighbours waiting for one that is.
    pub is_ready: bool,
}

/// Dropping it abandons the attempt, and closes the links.
pub struct Mesh(Arc<Shared>);

pub(crate) struct Shared {
    pub options: MeshOptions,
    pub interrupt: Interrupt,
    pub routes: Routes,
    pub quic: Option<Endpoints>,
    /// Ascending.
    pub neighbours: Vec<Neighbour>,
    /// Held to wait for, or announce, a new link, a neighbour that is not ready, or the interrupt.
    changing: Mutex<()>,
    changed: Condvar,
    pub rounds: AtomicU32,
    pub sent_bytes: AtomicU64,
    /// By leg, of all its links together.
    queued_bytes: [AtomicUsize; 2],
    /// Set while this member can do nothing more in a round without its neighbours.
    pub waiting_since: Mutex<Option<Instant>>,
}

pub(crate) struct Neighbour {
    pub rank: Rank,
    pub leg: Leg,
    /// Whether this member needed something of it when it last looked at its links.
    pub is_awaited: AtomicBool,
    link: OnceLock<Link>,
}

pub(crate) struct Link {
    pub stream: Channel,
    pub outgoing: Mutex<Outgoing>,
    pub incoming: Mutex<Incoming>,
}

impl Neighbour {
    pub fn link(&self) -> &Link {
        self.link.get().expect("rounds begin once all links are made")
    }
}

impl Mesh {
    /// Starts to connect, in the background.
    pub fn start(options: MeshOptions) -> io::Result<Mesh> {
        let routes = Routes::new(options.members, options.exchange);
        let neighbour = |rank| {
            let leg = routes.leg(options.rank, rank).expect("neighbours have a link");
            Neighbour { rank, leg, is_awaited: AtomicBool::new(false), link: OnceLock::new() }
        };
        let shared = Arc::new(Shared {
            routes,
            quic: Endpoints::if_chosen(&options.identity)?,
            neighbours: routes.neighbours(options.rank).map(neighbour).collect(),
            options,
            interrupt: Interrupt::new()?,
            changing: Mutex::new(()),
            changed: Condvar::new(),
            rounds: AtomicU32::new(0),
            sent_bytes: AtomicU64::new(0),
            queued_bytes: Default::default(),
            waiting_since: Mutex::new(None),
        });
        let dial = if shared.options.is_ready { connect::dial_all } else { connect::ask_for_patience };
        for (name, task) in [("dial", dial), ("ping", Shared::keep_alive)] {
            let shared = shared.clone();
            thread::Builder::new().name(name.into()).spawn(move || task(&shared))?;
        }
        Ok(Mesh(shared))
    }

    /// Takes a connection that a peer made to this member's worker. If that fails, the peer calls again.
    pub fn accept(&self, call: Call, socket: TcpStream) {
        let shared = self.0.clone();
        let _dropped = thread::Builder::new().spawn(move || connect::answer(&shared, call, socket));
    }

    /// Takes a link that was made elsewhere, as by a fuzzer that plays the peer.
    pub fn adopt(&self, peer: Rank, stream: Stream) -> io::Result<()> {
        self.0.install(peer, stream)
    }

    /// Returns once every link is made. Gives up when, for [`TICKS_TO_LINK`], none has been added and no
    /// neighbour has asked for patience.
    pub fn wait_until_linked(&self) -> Result<(), Error> {
        let shared = &self.0;
        let mut changing = shared.changing.lock();
        let mut idle_ticks = 0;
        while let Some(missing) = shared.unlinked().next() {
            shared.interrupt.check()?;
            if idle_ticks > TICKS_TO_LINK {
                return Err(Error::Unreachable(missing));
            }
            let timed_out = shared.changed.wait_for(&mut changing, shared.tick()).timed_out();
            idle_ticks = if timed_out { idle_ticks + 1 } else { 0 };
        }
        Ok(())
    }

    pub(crate) fn is_linked(&self) -> bool {
        self.unlinked().next().is_none()
    }

    /// The neighbours that this member has no link to yet.
    pub fn unlinked(&self) -> impl Iterator<Item = Rank> {
        self.0.unlinked()
    }

    pub fn rank(&self) -> Rank {
        self.0.options.rank
    }

    pub fn members(&self) -> usize {
        self.0.routes.members()
    }

    pub fn routes(&self) -> Routes {
        self.0.routes
    }

    /// In all rounds so far, with what was passed on for others.
    pub fn sent_bytes(&self) -> u64 {
        self.0.sent_bytes.load(Ordering::Relaxed)
    }

    /// What this member is blocked on right now. Any thread may ask.
    pub fn wait(&self) -> Option<Wait> {
        let lasted = self.0.waiting_since.lock().as_ref()?.elapsed();
        let awaited = self.0.neighbours.iter().filter(|it| it.is_awaited.load(Ordering::Relaxed));
        Some(Wait { peers: awaited.map(|it| it.rank).collect(), lasted })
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
    /// `receive` is called with each frame's first sender, message count and payload, on any sending thread.
    pub fn round<'a, E: From<Error>>(
        &'a self,
        receive: &'a (dyn Fn(Rank, u64, Vec<u8>) -> Result<(), E> + Sync),
    ) -> Round<'a, E> {
        Round::new(&self.0, receive)
    }

    /// A round of notes alone: gives every member's, by rank.
    pub fn all_gather<T: Serialize + DeserializeOwned>(&self, note: T) -> Result<Vec<T>, Error> {
        let (crossing, row) = self.round(&refuse_data).turn(note)?;
        let mut rows: Vec<_> = crossing.finish(row)?.0.into_iter().map(Vec::into_iter).collect();
        let routes = self.routes();
        let note_of = |rank| {
            let missing = || Error::Mismatch(routes.relay(rank, self.rank()), "left a note out".into());
            rows[routes.row_of(rank)].next().ok_or_else(missing)
        };
        (0..self.members() as u32).map(Rank).map(note_of).collect()
    }

    /// A round of notes alone, which are merged row by row: gives all members the same result.
    pub fn all_reduce<T: Serialize + DeserializeOwned>(
        &self,
        note: T,
        merge: impl Fn(T, T) -> T,
    ) -> Result<T, Error> {
        let merged = |notes: Vec<T>| notes.into_iter().reduce(&merge).expect("this member's is among them");
        let (crossing, row) = self.round(&refuse_data).turn(note)?;
        Ok(merged(crossing.finish(merged(row))?.0))
    }

    /// Returns when every member has called it.
    pub fn barrier(&self) -> Result<(), Error> {
        self.round(&refuse_data).finish()
    }
}

fn refuse_data(from: Rank, _: u64, _: Vec<u8>) -> Result<(), Error> {
    Err(Error::Mismatch(from, "sent data in a round of notes".into()))
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.abandon();
    }
}

/// Silence is counted in ticks that this process was awake for, so its own pause accuses nobody.
pub(crate) const TICKS_TO_FAILURE: u32 = 20;
/// A call that stalls is given up only after the failure timeout, and the next needs time too. Otherwise one
/// lost handshake would look like a link that cannot be made, and cost a worker.
const TICKS_TO_LINK: u32 = TICKS_TO_FAILURE * 3 / 2;

impl Shared {
    pub fn tick(&self) -> Duration {
        self.options.failure_timeout / TICKS_TO_FAILURE
    }

    pub fn ping_interval(&self) -> Duration {
        self.tick() * 3
    }

    /// The neighbours, starting after this member so that they do not all turn to the same one first.
    pub fn in_turn(&self) -> impl Iterator<Item = &Neighbour> {
        let (below, above) =
            self.neighbours.split_at(self.neighbours.partition_point(|it| it.rank < self.options.rank));
        above.iter().chain(below)
    }

    pub fn neighbour(&self, rank: Rank) -> Option<&Neighbour> {
        self.neighbours.binary_search_by_key(&rank, |it| it.rank).ok().map(|index| &self.neighbours[index])
    }

    pub fn unlinked(&self) -> impl Iterator<Item = Rank> {
        self.in_turn().filter(|it| it.link.get().is_none()).map(|it| it.rank)
    }

    pub fn queued_bytes(&self, leg: Leg) -> usize {
        self.queued_bytes[leg as usize].load(Ordering::Relaxed)
    }

    pub fn is_wanted(&self) -> bool {
        self.interrupt.check().is_ok()
    }

    pub fn install(&self, peer: Rank, stream: Stream) -> io::Result<()> {
        let links = self.neighbours.len();
        stream.socket().set_nonblocking(true)?;
        SockRef::from(stream.socket()).set_tcp_notsent_lowat(UNSENT_BYTES / links as u32)?;
        let stream = stream.with_buffers((CIPHERTEXT_BYTES / links).min(LINK_CIPHERTEXT_BYTES));
        self.install_channel(peer, Channel::Tcp(stream))
    }

    pub fn install_channel(&self, peer: Rank, stream: Channel) -> io::Result<()> {
        let link = Link { stream, outgoing: Mutex::default(), incoming: Mutex::default() };
        let neighbour = self.neighbour(peer).ok_or(io::ErrorKind::InvalidData)?;
        neighbour.link.set(link).map_err(|_| io::ErrorKind::AlreadyExists)?;
        self.announce();
        Ok(())
    }

    pub fn announce(&self) {
        let _waiters_are_parked = self.changing.lock();
        self.changed.notify_all();
    }

    /// Changes a link's queue, keeping the total true.
    pub fn with_outgoing<T>(&self, to: &Neighbour, change: impl FnOnce(&mut Outgoing, &Channel) -> T) -> T {
        let mut outgoing = to.link().outgoing.lock();
        let before = outgoing.queued_bytes;
        let result = change(&mut outgoing, &to.link().stream);
        self.queued_bytes[to.leg as usize]
            .fetch_add(outgoing.queued_bytes.wrapping_sub(before), Ordering::Relaxed);
        result
    }

    fn keep_alive(&self) {
        let ping =
            Header { kind: Kind::Ping, attempt: self.options.attempt, round: 0, sequence: 0, messages: 0 };
        while !self.interrupt.wait(self.ping_interval()) {
            for neighbour in self.neighbours.iter().filter(|it| it.link.get().is_some()) {
                let _found_by_the_next_round = self.with_outgoing(neighbour, |outgoing, stream| {
                    if !outgoing.active && outgoing.queued_bytes == 0 {
                        outgoing.push(
                            ping,
                            Path { from: self.options.rank, to: neighbour.rank },
                            Arc::default(),
                        );
                    }
                    let flushed = outgoing.flush(stream);
                    outgoing.active = false;
                    flushed
                });
            }
        }
    }
}
