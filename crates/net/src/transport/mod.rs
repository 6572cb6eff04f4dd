//! Runs a member's links over sockets, and decides when a connection should be replaced.
//!
//! A thread that waits for frames does the reading itself, in [`Transport::poll`], so a barrier costs no hand-over
//! between threads. While every thread computes, the mesh's background thread calls [`Transport::poll_unless_polled`].
//! Neither calls back into the engine, so a program or a disk that is slow never makes this member look silent.

mod clock;
mod connection;

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use lockstep_protocol::{LinkUse, Rank};
use lockstep_security::Stream;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use socket2::SockRef;

use self::clock::Clock;
use self::connection::{Connection, MOST_RECORD_BYTES};
use crate::frame::Path;
use crate::link::{Budget, Link, Timers, Wire};
use crate::{Frame, Header, Interrupt};

/// What all connections together may hold of ciphertext, in each direction.
const CIPHERTEXT_BYTES: usize = 2 << 20;
/// What all links together may have received without acknowledging it at once. It is well below the least buffer,
/// so that a sender whose queue is full never waits for a delayed acknowledgement.
const UNACKNOWLEDGED_BYTES: u64 = 1 << 20;
const LINK_UNACKNOWLEDGED_BYTES: u64 = 64 << 10;
const INTERRUPT: u64 = u64::MAX;

pub(crate) struct Transport {
    timers: Timers,
    clock: Clock,
    epoll: OwnedFd,
    /// These ascend by rank.
    pub peers: Vec<Peer>,
    /// The links within this machine have the first, and the others the second.
    budgets: [Budget; 2],
    /// The thread that polls holds this. It is taken before any peer's lock.
    poller: Mutex<Poller>,
}

pub(crate) struct Peer {
    pub rank: Rank,
    is_remote: bool,
    /// Of the two ends, this one makes the first connection, and is the first to try to replace one.
    pub dials_first: bool,
    /// The member sets this while it would take a frame from this peer.
    pub is_read: AtomicBool,
    /// A copy of what others need to know of the state, which they can read without the lock.
    pub summary: Summary,
    state: Mutex<Option<State>>,
    /// The highest number that either end is known to have given a connection.
    last_number: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Summary {
    pub is_linked: AtomicBool,
    pub has_frame: AtomicBool,
    pub is_busy: AtomicBool,
    pub is_broken: AtomicBool,
    pub is_unreachable: AtomicBool,
    pub kept_bytes: AtomicU64,
    pub unsent_bytes: AtomicU64,
}

/// A link has this from its first connection on.
struct State {
    link: Link,
    /// Both ends keep the connection with the highest number, so they agree even if both dial at once.
    number: u64,
    /// This is `None` after the connection has broken.
    connection: Option<Connection>,
    awaits_room: bool,
    /// While the connection is in doubt, when to dial next and how long to pause after that.
    redial: Option<(Duration, Duration)>,
}

#[derive(Default)]
struct Poller {
    /// The peers that want more credit, in the order in which they asked.
    wanting: VecDeque<usize>,
    /// Whether the background thread has done something since a waiting thread last polled.
    has_news: bool,
}

impl Peer {
    pub fn new(rank: Rank, is_remote: bool, dials_first: bool) -> Peer {
        let (is_read, summary, state, last_number) = Default::default();
        Peer { rank, is_remote, dials_first, is_read, summary, state, last_number }
    }

    /// Returns a number for a connection that this end is about to dial. The two ends never choose the same one.
    pub fn next_number(&self) -> u64 {
        let next = |last: u64| last + 1 + u64::from((last % 2 == 1) == self.dials_first);
        next(
            self.last_number
                .fetch_update(Relaxed, Relaxed, |last| Some(next(last)))
                .expect("it always updates"),
        )
    }

    /// Notes the number of a call from the peer, and returns whether that connection would replace the present one.
    pub fn would_accept(&self, number: u64) -> bool {
        self.last_number.fetch_max(number, Relaxed);
        self.state.lock().as_ref().is_none_or(|state| state.number < number)
    }
}

impl Transport {
    /// This member is one of `machine_size` on its machine. It buffers up to `buffer_bytes` from that machine, and as
    /// much again from the others.
    pub fn new(
        peers: Vec<Peer>,
        machine_size: usize,
        buffer_bytes: u64,
        timers: Timers,
        interrupt: &Interrupt,
    ) -> io::Result<Transport> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, &interrupt.signal, EventData::new_u64(INTERRUPT), EventFlags::IN)?;
        let remote = peers.iter().filter(|peer| peer.is_remote).count();
        Ok(Transport {
            timers,
            clock: Clock::new(timers.reply_delay() * 4),
            epoll,
            budgets: [
                Budget::within_machine(peers.len() - remote, buffer_bytes),
                Budget::between_machines(remote, machine_size, buffer_bytes),
            ],
            poller: Mutex::default(),
            peers,
        })
    }

    /// Makes `stream` the connection to a peer, unless it has one with a higher number.
    pub fn install(&self, index: usize, number: u64, stream: Stream) -> io::Result<()> {
        let (peer, links) = (&self.peers[index], self.peers.len());
        let connection = Connection::new(stream, (CIPHERTEXT_BYTES / links).min(MOST_RECORD_BYTES))?;
        let (mut state, now) = (peer.state.lock(), self.clock.now());
        if state.as_ref().is_some_and(|state| state.number >= number) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        // A new socket is writable, so this wakes whoever polls, who then uses it.
        let interest = EventFlags::IN | EventFlags::OUT;
        epoll::add(&self.epoll, connection.socket(), EventData::new_u64(index as u64), interest)?;
        let link = match state.take() {
            Some(mut state) => {
                tracing::info!(event = "reconnected", "replaced the connection to member {}", peer.rank);
                self.disconnect(&mut state);
                state.link.reconnect(now);
                state.link
            }
            None => {
                let standing_bytes = self.budgets[usize::from(peer.is_remote)].standing_bytes;
                let acknowledge_bytes = (UNACKNOWLEDGED_BYTES / links as u64).min(LINK_UNACKNOWLEDGED_BYTES);
                Link::new(self.timers, standing_bytes, acknowledge_bytes, now)
            }
        };
        let new = State { link, number, connection: Some(connection), awaits_room: true, redial: None };
        peer.summary.copy(state.insert(new), now);
        Ok(())
    }

    /// Queues a frame, and writes it if the link then has `flush_bytes` to send. `header` is called under the link's
    /// lock, so that frames leave in the order of their numbers.
    pub fn send(
        &self,
        index: usize,
        header: impl FnOnce() -> Header,
        path: Path,
        payload: Arc<Vec<u8>>,
        flush_bytes: u64,
    ) {
        let sent = self.with_state(index, |state, now| {
            state.link.push(now, header(), path, payload);
            if state.link.unsent_bytes() >= flush_bytes {
                self.write(index, state, now);
            }
        });
        sent.expect("rounds begin once all links are made");
    }

    pub fn take(&self, index: usize) -> Option<Frame> {
        if !self.peers[index].summary.has_frame.load(Relaxed) {
            return None;
        }
        self.with_state(index, |state, now| {
            let was_short_of_credit = state.link.demand().ungranted_bytes > 0;
            let frame = state.link.take(now);
            if was_short_of_credit {
                self.write(index, state, now);
            }
            frame
        })?
    }

    /// Waits up to `timeout` for any connection to be ready, then reads and writes all that it can. It does not wait
    /// if the background thread has done so since the last call. Returns the time that it waited.
    pub fn poll(&self, timeout: Duration) -> Duration {
        let mut poller = self.poller.lock();
        let timeout = if std::mem::take(&mut poller.has_news) { Duration::ZERO } else { timeout };
        self.poll_with(&mut poller, timeout).0
    }

    pub fn poll_unless_polled(&self) {
        if let Some(mut poller) = self.poller.try_lock() {
            poller.has_news |= self.poll_with(&mut poller, Duration::ZERO).1;
        }
    }

    /// Also returns whether any connection was ready.
    fn poll_with(&self, poller: &mut Poller, timeout: Duration) -> (Duration, bool) {
        let (wanting, mut events) = (&mut poller.wanting, Vec::<Event>::with_capacity(self.peers.len() + 1));
        // The member may have taken frames, and so made room, since the last call.
        if !timeout.is_zero() {
            self.grant(wanting);
        }
        let began = Instant::now();
        let timespec = Timespec::try_from(timeout).ok();
        let _only_interrupted = epoll::wait(&self.epoll, spare_capacity(&mut events), timespec.as_ref());
        let (waited, was_ready) = (began.elapsed().min(2 * timeout), !events.is_empty());
        for Event { flags, data, .. } in events.into_iter().filter(|event| event.data.u64() != INTERRUPT) {
            let index = data.u64() as usize;
            let wants_credit = self.with_state(index, |state, now| {
                self.read(index, state, now, flags != EventFlags::OUT);
                self.write(index, state, now);
                state.link.demand().ungranted_bytes > 0
            });
            if wants_credit == Some(true) && !wanting.contains(&index) {
                wanting.push_back(index);
            }
        }
        self.grant(wanting);
        (waited, was_ready)
    }

    fn grant(&self, wanting: &mut VecDeque<usize>) {
        let mut groups = [None, None];
        wanting.retain(|&index| {
            let Peer { is_remote, is_read, .. } = &self.peers[index];
            let group = groups[usize::from(*is_remote)].get_or_insert_with(|| {
                let peers = self.peers.iter().filter(|peer| peer.is_remote == *is_remote);
                peers.filter_map(|peer| Some(peer.state.lock().as_ref()?.link.demand())).sum()
            });
            let wants_more = self.with_state(index, |state, now| {
                let is_starved = is_read.load(Relaxed) && !state.link.has_frame();
                let bytes =
                    self.budgets[usize::from(*is_remote)].grant(group, state.link.demand(), is_starved);
                if bytes > 0 {
                    state.link.grant(now, bytes);
                    self.write(index, state, now);
                }
                state.link.demand().ungranted_bytes > 0
            });
            wants_more == Some(true)
        });
    }

    /// Sends the pings and acknowledgements that are due, and calls `redial` for each peer whose connection should be
    /// replaced. That returns false if it cannot dial now. This must be called once in each [`Timers::reply_delay`].
    pub fn tick(&self, mut redial: impl FnMut(usize) -> bool) {
        let stall_timeout = self.timers.stall_timeout();
        for (index, peer) in self.peers.iter().enumerate() {
            self.with_state(index, |state, now| {
                self.write(index, state, now);
                if !self.is_in_doubt(state, now) {
                    return state.redial = None;
                }
                let head_start = if peer.dials_first { Duration::ZERO } else { stall_timeout / 2 };
                let (at, pause) = *state.redial.get_or_insert((now + head_start, stall_timeout));
                if now >= at && redial(index) {
                    state.redial = Some((now + pause, (pause * 2).min(self.timers.failure_timeout / 5)));
                }
            });
        }
    }

    /// Returns whether a peer has no connection that is known to work.
    pub fn needs_connection(&self, index: usize) -> bool {
        self.with_state(index, |state, now| self.is_in_doubt(state, now)).unwrap_or(true)
    }

    fn is_in_doubt(&self, state: &State, now: Duration) -> bool {
        let (silence, stall_timeout) = (state.link.unanswered_for(now), self.timers.stall_timeout());
        // Handshakes would only add to the load of a machine that is too busy to answer, so it gets more time.
        state.connection.as_ref().is_none_or(|connection| {
            silence > stall_timeout * 5 / 2 || (silence > stall_timeout && connection.is_path_suspect())
        })
    }

    pub fn remote_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.is_remote)
    }

    pub fn measurements(&self) -> Vec<LinkUse> {
        let measure = |peer: &Peer| {
            let [to_peer, from_peer] = peer.state.lock().as_mut()?.link.transit(self.clock.now());
            Some(LinkUse { peer: peer.rank, to_peer, from_peer })
        };
        self.remote_peers().filter_map(measure).collect()
    }

    /// Returns `None` if the link has not had its first connection.
    fn with_state<T>(&self, index: usize, change: impl FnOnce(&mut State, Duration) -> T) -> Option<T> {
        let peer = &self.peers[index];
        let (mut state, now) = (peer.state.lock(), self.clock.now());
        let result = change(state.as_mut()?, now);
        peer.summary.copy(state.as_ref()?, now);
        Some(result)
    }

    fn read(&self, index: usize, state: &mut State, now: Duration, is_readable: bool) {
        if let Some(connection) = state.connection.as_mut().filter(|it| is_readable || it.is_ahead())
            && let Err(error) = state.link.read(now, connection)
        {
            tracing::debug!("the connection to member {} broke: {error}", self.peers[index].rank);
            self.disconnect(state);
        }
    }

    /// A connection that cannot be written may still have bytes to read, so only a failed read ends it.
    fn write(&self, index: usize, state: &mut State, now: Duration) {
        let Some(connection) = &mut state.connection else { return };
        let awaits_room = state.link.write(now, connection).is_ok_and(|is_complete| !is_complete);
        // What the handshake read ahead does not make the socket readable.
        let awaits_room = awaits_room || connection.is_ahead();
        if std::mem::replace(&mut state.awaits_room, awaits_room) != awaits_room {
            let interest = if awaits_room { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
            let data = EventData::new_u64(index as u64);
            if epoll::modify(&self.epoll, connection.socket(), data, interest).is_err() {
                self.disconnect(state);
            }
        }
    }

    /// The connection is reset, so that the kernel does not go on sending bytes that the next one will carry.
    fn disconnect(&self, state: &mut State) {
        if let Some(connection) = state.connection.take() {
            let _closes_anyway = epoll::delete(&self.epoll, connection.socket());
            let _closes_anyway = SockRef::from(connection.socket()).set_linger(Some(Duration::ZERO));
        }
    }
}

impl Summary {
    fn copy(&self, State { link, connection, .. }: &State, now: Duration) {
        self.is_linked.store(true, Relaxed);
        self.has_frame.store(link.has_frame(), Relaxed);
        self.is_busy.store(link.is_busy(), Relaxed);
        self.is_broken.store(connection.is_none(), Relaxed);
        self.is_unreachable.store(link.is_unreachable(now), Relaxed);
        self.kept_bytes.store(link.kept_bytes(), Relaxed);
        self.unsent_bytes.store(link.unsent_bytes(), Relaxed);
    }
}
