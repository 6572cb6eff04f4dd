//! Runs a member's links over sockets, and decides when a connection should be replaced.
//!
//! A thread that waits for frames does the reading itself, in [`Transport::poll`], so a barrier costs no hand-over
//! between threads. While every thread computes, the mesh's background thread calls [`Transport::poll_if_overdue`].
//! Neither calls back into the engine, so a program or a disk that is slow never makes this member look silent.

mod clock;
mod connection;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use lockstep_protocol::{LinkUse, Packets, Rank};
use lockstep_security::Stream;
use parking_lot::{Mutex, MutexGuard};
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use socket2::SockRef;

use self::clock::Clock;
pub(crate) use self::connection::Connection;
use self::connection::{MOST_RECORD_BYTES, Portion};
use crate::frame::Path;
use crate::link::{Budget, Dialler, Handover, Link, Timers, Tokens, Wire};
use crate::{Frame, Header, Interrupt};

/// What all connections together may hold of ciphertext, in each direction, while the buffers have their least size.
const CIPHERTEXT_BYTES: usize = 2 << 20;
/// With this much, a connection moves the largest segment and its header in one system call.
const MOST_CONNECTION_BYTES: usize = 257 << 10;
/// What all links together may have received without acknowledging it at once. It is well below the least buffer,
/// so that a sender whose queue is full never waits for a delayed acknowledgement.
const UNACKNOWLEDGED_BYTES: u64 = 1 << 20;
const LINK_UNACKNOWLEDGED_BYTES: u64 = 64 << 10;
pub(crate) const LEAST_BUFFER_BYTES: u64 = 2 << 20;
/// A peer on the same machine that waits for credit leaves a core idle, and polling its link costs little.
const LOCAL_POLLING_PERIOD: Duration = Duration::from_millis(1);
/// A thread that waits for frames wakes this often, because it could not otherwise tell whether it was kept from running.
/// Only links between machines are measured, so a member that has none sleeps undisturbed.
pub(crate) const LONGEST_SLEEP: Duration = Duration::from_millis(5);
/// A thread that reads looks at the clock after about this many bytes.
const PORTION_BYTES: usize = 64 << 10;
const INTERRUPT: u64 = u64::MAX;

pub(crate) struct Transport {
    timers: Timers,
    clock: Clock,
    epoll: OwnedFd,
    /// These ascend by rank.
    pub peers: Vec<Peer>,
    remote_links: usize,
    machine_size: usize,
    buffer_bytes: AtomicU64,
    /// Each tick begins after the peer that was last dialled, so that silent peers cannot keep the others waiting.
    last_dialled: AtomicUsize,
    /// The thread that polls holds this. It is taken before any peer's lock.
    poller: Mutex<Poller>,
}

pub(crate) struct Peer {
    pub rank: Rank,
    pub is_remote: bool,
    /// The member sets this while it would take a frame from this peer.
    pub is_read: AtomicBool,
    /// A copy of what others need to know of the state, which they can read without the lock.
    pub summary: Summary,
    state: Mutex<Option<State>>,
    /// A thread that needs both locks takes that of the state first.
    pub dialler: Mutex<Dialler>,
}

#[derive(Default)]
pub(crate) struct Summary {
    pub is_linked: AtomicBool,
    pub has_frame: AtomicBool,
    pub is_busy: AtomicBool,
    pub is_broken: AtomicBool,
    pub is_silent: AtomicBool,
    pub is_unreachable: AtomicBool,
    pub kept_bytes: AtomicU64,
    pub unsent_bytes: AtomicU64,
}

/// A link has this from its first connection on.
struct State {
    link: Link,
    /// This is `None` after the connection has broken.
    connection: Option<Connection>,
    /// What the link's earlier connections have sent.
    earlier_packets: Packets,
    awaits_room: bool,
}

#[derive(Default)]
struct Poller {
    /// The peers that want more credit, in the order in which they asked.
    wanting: VecDeque<usize>,
    /// Whether the background thread has done something since a waiting thread last polled.
    has_news: bool,
}

impl Peer {
    pub fn new(own: Rank, rank: Rank, is_remote: bool) -> Peer {
        let (is_read, summary, state) = Default::default();
        Peer { rank, is_remote, is_read, summary, state, dialler: Dialler::new(own, rank).into() }
    }
}

impl Transport {
    /// This member is one of `machine_size` on its machine.
    pub fn new(
        peers: Vec<Peer>,
        machine_size: usize,
        timers: Timers,
        interrupt: &Interrupt,
    ) -> io::Result<Transport> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, &interrupt.signal, EventData::new_u64(INTERRUPT), EventFlags::IN)?;
        Ok(Transport {
            timers,
            clock: Clock::new(timers.reply_delay() * 4),
            epoll,
            remote_links: peers.iter().filter(|peer| peer.is_remote).count(),
            machine_size,
            buffer_bytes: AtomicU64::new(LEAST_BUFFER_BYTES),
            last_dialled: AtomicUsize::new(0),
            poller: Mutex::default(),
            peers,
        })
    }

    pub fn buffer_bytes(&self) -> u64 {
        self.buffer_bytes.load(Relaxed)
    }

    pub fn resize_buffers(&self, bytes: u64) {
        self.buffer_bytes.store(bytes, Relaxed);
        for (index, peer) in self.peers.iter().enumerate() {
            let standing_bytes = self.budget(peer.is_remote).standing_bytes;
            self.with_state(index, |state, _| {
                state.link.set_standing_bytes(standing_bytes);
                if let Some(connection) = &mut state.connection {
                    connection.resize_buffers(self.connection_bytes());
                }
            });
        }
    }

    /// Returns what each connection may buffer in each direction. Together they grow by as much as one buffer does.
    fn connection_bytes(&self) -> usize {
        let (links, lent_bytes) = (self.peers.len(), (self.buffer_bytes() - LEAST_BUFFER_BYTES) as usize);
        ((CIPHERTEXT_BYTES / links).min(MOST_RECORD_BYTES) + lent_bytes / 2 / links)
            .min(MOST_CONNECTION_BYTES)
    }

    /// Returns how often the links should be polled while they are busy.
    pub fn polling_period(&self) -> Duration {
        let has_local_links = self.remote_links < self.peers.len();
        if has_local_links { LOCAL_POLLING_PERIOD } else { self.budget(true).polling_period() }
    }

    fn budget(&self, is_remote: bool) -> Budget {
        match is_remote {
            true => Budget::between_machines(self.remote_links, self.machine_size, self.buffer_bytes()),
            false => Budget::within_machine(self.peers.len() - self.remote_links, self.buffer_bytes()),
        }
    }

    /// Makes `stream` the connection to a peer, unless it has one with a higher number.
    pub fn install(&self, index: usize, number: u64, stream: Stream) -> io::Result<()> {
        self.install_connection(index, number, Connection::new(stream, self.connection_bytes())?)
    }

    /// Takes the connection from the link to a peer, unless it is in doubt. The link then has none, as if that had broken.
    pub fn hand_over(&self, index: usize, tokens: Tokens) -> Option<(Connection, Handover)> {
        self.with_state(index, |state, _| {
            let is_sound = !state.is_in_doubt(self.clock.polled_at());
            let connection = state.connection.take_if(|_| is_sound)?;
            epoll::delete(&self.epoll, connection.socket()).ok()?;
            Some((connection, state.link.hand_over(tokens)))
        })?
    }

    /// Makes a connection that has been handed over the first one to a peer, unless it has one already.
    pub fn inherit(&self, index: usize, mut connection: Connection) -> io::Result<()> {
        connection.resize_buffers(self.connection_bytes());
        connection.forget_packets();
        // No call has this number.
        self.install_connection(index, 0, connection)
    }

    fn install_connection(&self, index: usize, number: u64, connection: Connection) -> io::Result<()> {
        let (peer, links) = (&self.peers[index], self.peers.len());
        if peer.is_remote {
            // Cubic takes every lost packet for congestion, and nearly stops on a lossy link. BBR does not.
            let _may_be_unavailable = SockRef::from(connection.socket()).set_tcp_congestion(b"bbr");
        }
        let (mut state, now) = (peer.state.lock(), self.clock.now());
        if !peer.dialler.lock().would_accept(number) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        // A new socket is writable, so this wakes whoever polls, who then uses it.
        let interest = EventFlags::IN | EventFlags::OUT;
        epoll::add(&self.epoll, connection.socket(), EventData::new_u64(index as u64), interest)?;
        let (link, earlier_packets) = match state.take() {
            Some(mut state) => {
                tracing::info!(event = "reconnected", "replaced the connection to member {}", peer.rank);
                self.disconnect(&mut state);
                state.link.reconnect(now);
                (state.link, state.earlier_packets)
            }
            None => {
                let standing_bytes = self.budget(peer.is_remote).standing_bytes;
                let acknowledge_bytes = (UNACKNOWLEDGED_BYTES / links as u64).min(LINK_UNACKNOWLEDGED_BYTES);
                (Link::new(self.timers, standing_bytes, acknowledge_bytes, now), Packets::default())
            }
        };
        peer.dialler.lock().install(number);
        let new = State { link, connection: Some(connection), earlier_packets, awaits_room: true };
        peer.summary.copy(state.insert(new), self.clock.polled_at());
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

    /// Writes the small frames that are waiting on their links for more.
    pub fn flush(&self) {
        let is_waiting = |index: &usize| self.peers[*index].summary.unsent_bytes.load(Relaxed) > 0;
        for index in (0..self.peers.len()).filter(is_waiting) {
            self.with_state(index, |state, now| {
                if !state.awaits_room {
                    self.write(index, state, now);
                }
            });
        }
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

    /// As [`Self::poll`], without waiting. Returns whether anything has happened.
    pub fn has_news(&self) -> bool {
        let mut poller = self.poller.lock();
        std::mem::take(&mut poller.has_news) | self.poll_with(&mut poller, Duration::ZERO).1
    }

    /// Reads all that has arrived by now, after any other thread that polls.
    pub fn poll_now(&self) {
        let mut poller = self.poller.lock();
        poller.has_news |= self.poll_with(&mut poller, Duration::ZERO).1;
    }

    /// Returns whether it has found a connection ready.
    pub fn poll_unless_polled(&self) -> bool {
        let Some(mut poller) = self.poller.try_lock() else { return false };
        let was_ready = self.poll_with(&mut poller, Duration::ZERO).1;
        poller.has_news |= was_ready;
        was_ready
    }

    /// Polls only if no thread has done so for a whole `period`, because frames are best read by the thread that will
    /// use them, into its cache and its allocator's arena. Returns how much of the period has passed since the last poll,
    /// and whether this call has found a connection ready.
    pub fn poll_if_overdue(&self, period: Duration) -> (Duration, bool) {
        let since_poll = self.clock.now().saturating_sub(self.clock.polled_at());
        if since_poll < period { (since_poll, false) } else { (Duration::ZERO, self.poll_unless_polled()) }
    }

    /// Also returns whether any connection was ready.
    fn poll_with(&self, poller: &mut Poller, timeout: Duration) -> (Duration, bool) {
        let (wanting, mut events) = (&mut poller.wanting, Vec::<Event>::with_capacity(self.peers.len() + 1));
        // The member may have taken frames, and so made room, since the last call.
        if !timeout.is_zero() {
            self.grant(wanting);
        }
        let longest_sleep = if self.remote_links > 0 { LONGEST_SLEEP } else { timeout };
        let next_poll_within = 2 * self.polling_period().max(LONGEST_SLEEP);
        let (began, mut elapsed) = (self.clock.attend(next_poll_within), Duration::ZERO);
        loop {
            let sleep = Timespec::try_from((timeout - elapsed).min(longest_sleep)).ok();
            let _only_interrupted = epoll::wait(&self.epoll, spare_capacity(&mut events), sleep.as_ref());
            elapsed = self.clock.attend(next_poll_within) - began;
            if !events.is_empty() || elapsed >= timeout {
                break;
            }
        }
        let was_ready = !events.is_empty();
        for Event { flags, data, .. } in events.into_iter().filter(|event| event.data.u64() != INTERRUPT) {
            let index = data.u64() as usize;
            let wants_credit = self.with_state(index, |state, now| {
                let now = self.read(index, state, now, flags != EventFlags::OUT);
                self.write(index, state, now);
                state.link.demand().ungranted_bytes > 0
            });
            if wants_credit == Some(true) && !wanting.contains(&index) {
                wanting.push_back(index);
            }
        }
        self.clock.set_polled_at(began + elapsed.min(timeout));
        self.grant(wanting);
        (elapsed.min(2 * timeout), was_ready)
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
                let bytes = self.budget(*is_remote).grant(group, state.link.demand(), is_starved);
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
    /// It passes over a link that another thread is using, because waiting for that would leave all the others silent.
    pub fn tick(&self, mut redial: impl FnMut(usize) -> bool) {
        let first = self.last_dialled.load(Relaxed) + 1;
        for index in (first..first + self.peers.len()).map(|index| index % self.peers.len()) {
            let dial = || redial(index).then(|| self.last_dialled.store(index, Relaxed)).is_some();
            self.with_state_if_free(index, |state, now| {
                state.link.feel(now, || state.connection.as_mut()?.pulse());
                self.write(index, state, now);
                let is_in_doubt = state.is_in_doubt(self.clock.polled_at());
                self.peers[index].dialler.lock().tick(now, self.timers, is_in_doubt, dial);
            });
        }
    }

    /// Returns whether a peer has no connection that is known to work.
    pub fn needs_connection(&self, index: usize) -> bool {
        self.with_state(index, |state, _| state.is_in_doubt(self.clock.polled_at())).unwrap_or(true)
    }

    pub fn is_busy(&self) -> bool {
        self.peers.iter().any(|peer| peer.summary.is_busy.load(Relaxed))
    }

    pub fn measurements(&self, awaited: impl Fn(usize) -> Duration) -> Vec<LinkUse> {
        let measure = |(index, peer): (usize, &Peer)| {
            let mut state = peer.state.lock();
            let State { link, connection, earlier_packets, .. } = state.as_mut()?;
            let now = self.clock.read().apply_to(link);
            let [to_peer, from_peer] = link.transit(now);
            let packets = *earlier_packets + connection.as_ref().map(Connection::packets).unwrap_or_default();
            Some(LinkUse { peer: peer.rank, to_peer, from_peer, packets, awaited: awaited(index) })
        };
        self.peers.iter().enumerate().filter(|(_, peer)| peer.is_remote).filter_map(measure).collect()
    }

    /// Returns `None` if the link has not had its first connection.
    fn with_state<T>(&self, index: usize, change: impl FnOnce(&mut State, Duration) -> T) -> Option<T> {
        self.change_state(index, self.peers[index].state.lock(), change)
    }

    /// This never waits, so it may be called with another link's lock held.
    fn with_state_if_free(&self, index: usize, change: impl FnOnce(&mut State, Duration)) {
        if let Some(state) = self.peers[index].state.try_lock() {
            self.change_state(index, state, change);
        }
    }

    fn change_state<T>(
        &self,
        index: usize,
        mut state: MutexGuard<Option<State>>,
        change: impl FnOnce(&mut State, Duration) -> T,
    ) -> Option<T> {
        let now = self.clock.read().apply_to(&mut state.as_mut()?.link);
        let result = change(state.as_mut()?, now);
        self.peers[index].summary.copy(state.as_ref()?, self.clock.polled_at());
        Some(result)
    }

    /// Reads all that has arrived, and returns the time that the link was last given. A thread that is short of
    /// processor time may take longer over that than the failure timeout, so it sends what falls due meanwhile.
    fn read(&self, index: usize, state: &mut State, mut now: Duration, is_readable: bool) -> Duration {
        while let Some(connection) = state.connection.as_mut().filter(|it| is_readable || it.is_ahead()) {
            let mut portion = Portion { connection, left_bytes: PORTION_BYTES };
            if let Err(error) = state.link.read(now, &mut portion) {
                tracing::debug!("the connection to member {} broke: {error}", self.peers[index].rank);
                self.disconnect(state);
            } else if portion.left_bytes > 0 {
                break;
            }
            let reading = self.clock.read();
            if reading.now >= now + self.timers.reply_delay() {
                now = reading.apply_to(&mut state.link);
                self.write(index, state, now);
                for other in (0..self.peers.len()).filter(|&other| other != index) {
                    self.with_state_if_free(other, |state, now| self.write(other, state, now));
                }
            }
        }
        now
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
            state.earlier_packets = state.earlier_packets + connection.packets();
            let _closes_anyway = epoll::delete(&self.epoll, connection.socket());
            let _closes_anyway = SockRef::from(connection.socket()).set_linger(Some(Duration::ZERO));
        }
    }
}

impl State {
    fn is_in_doubt(&self, now: Duration) -> bool {
        self.connection.as_ref().is_none_or(|it| self.link.is_in_doubt(now, || it.is_path_suspect()))
    }
}

impl Summary {
    fn copy(&self, State { link, connection, .. }: &State, polled_at: Duration) {
        self.is_linked.store(true, Relaxed);
        self.has_frame.store(link.has_frame(), Relaxed);
        self.is_busy.store(link.is_busy(), Relaxed);
        self.is_broken.store(connection.is_none(), Relaxed);
        self.is_silent.store(link.is_silent(polled_at), Relaxed);
        self.is_unreachable.store(link.is_unreachable(polled_at), Relaxed);
        self.kept_bytes.store(link.kept_bytes(), Relaxed);
        self.unsent_bytes.store(link.unsent_bytes(), Relaxed);
    }
}
