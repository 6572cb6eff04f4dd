//! A link from this member to each of its neighbours, for the length of one attempt.
//!
//! The mesh connects, and keeps its links alive, on threads of its own. So a member that computes for long or
//! waits for the store does not look dead to its peers, and its frames keep moving meanwhile.

use std::collections::BTreeSet;
use std::io;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{Attempt, Call, CoordinatorId, LinkUse, Rank, Wait};
use lockstep_security::{Identity, Stream};
use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::mesh_state::{MeshOptions, Neighbour, Shared};
use crate::receive::{Receive, RelayingReceive};
use crate::transport::{LEAST_BUFFER_BYTES, LONGEST_SLEEP, Peer, Summary, Transport};
use crate::{Error, Hop, Interrupt, Round, Routes, Timers, connect, fair_share, inheritance};

const MOST_BUFFER_BYTES: u64 = 32 << 20;

/// Dropping it abandons the attempt, and closes the connections that no later mesh has taken.
pub struct Mesh(pub(crate) Arc<Shared>);

impl Mesh {
    /// Starts to connect, in the background.
    pub fn start(options: MeshOptions) -> io::Result<Mesh> {
        Mesh::start_after(options, None)
    }

    /// As [`Self::start`], but abandons the mesh of an `earlier` attempt, and takes over its connections to those who are still neighbours.
    pub fn start_after(options: MeshOptions, earlier: Option<&Mesh>) -> io::Result<Mesh> {
        earlier.inspect(|earlier| earlier.abandon());
        let (routes, own) = (Routes::new(options.machines.clone(), options.rows), options.rank);
        let neighbour = |(rank, hop)| Neighbour {
            rank,
            hop,
            is_awaited: false.into(),
            awaited_micros: 0.into(),
            is_inheriting: false.into(),
        };
        let peer = |(rank, _)| Peer::new(own, rank, !routes.share_a_machine(own, rank));
        let interrupt = Arc::new(Interrupt::new()?);
        let transport = Transport::new(
            routes.links(own).map(peer).collect(),
            routes.machine_size(own),
            Timers { failure_timeout: options.failure_timeout },
            &interrupt,
        )?;
        let mesh = Mesh(Arc::new(Shared {
            neighbours: routes.links(own).map(neighbour).collect(),
            routes,
            transport,
            redials: AtomicUsize::new(0),
            inherited: AtomicUsize::new(0),
            background: OnceLock::new(),
            is_background_idle: AtomicBool::new(false),
            identity: Mutex::new(options.identity.clone()),
            options,
            interrupt,
            changing: Mutex::new(()),
            changed: Condvar::new(),
            rounds: AtomicU32::new(0),
            sent_bytes: AtomicU64::new(0),
            waited_micros: AtomicU64::new(0),
            waiting_since: Mutex::new(None),
        }));
        let (dialler, keeper, earlier) = (mesh.0.clone(), mesh.0.clone(), earlier.map(|it| it.0.clone()));
        let dial = move || {
            if !dialler.options.is_ready {
                return connect::ask_to_wait(&dialler);
            }
            earlier.into_iter().for_each(|earlier| inheritance::start(&dialler, &earlier));
            connect::dial_all(&dialler)
        };
        thread::Builder::new().name("dial".into()).spawn(dial)?;
        let background =
            thread::Builder::new().name("links".into()).spawn(move || keeper.run_in_background())?;
        mesh.0.background.get_or_init(|| background.thread().clone());
        Ok(mesh)
    }

    /// Takes a connection that a peer made to this member's worker. If that fails, the peer calls again.
    pub fn accept(&self, call: Call, socket: TcpStream) {
        let shared = self.0.clone();
        let _dropped = thread::Builder::new().spawn(move || connect::answer(&shared, call, socket));
    }

    /// Makes all later connections with another identity.
    pub fn set_identity(&self, identity: Identity) {
        *self.0.identity.lock() = identity;
    }

    /// Takes a link that was made elsewhere, as by a fuzzer that plays the peer.
    pub fn adopt(&self, peer: Rank, stream: Stream) -> io::Result<()> {
        let index = self.routes().hop(self.rank(), peer).and_then(|hop| self.0.index_of((peer, hop)));
        self.0.install(index.ok_or(io::ErrorKind::InvalidInput)?, 0, stream)
    }

    /// Returns once every link is made. Gives up when, for `TICKS_TO_LINK`, none has been added and no
    /// neighbour has asked it to wait.
    pub fn wait_until_linked(&self) -> Result<(), Error> {
        let shared = &self.0;
        let mut changing = shared.changing.lock();
        let mut idle_ticks = 0;
        while let Some(missing) = shared.unlinked().next() {
            shared.interrupt.check()?;
            if idle_ticks > TICKS_TO_LINK {
                let unlinked = shared.unlinked().count();
                let is_stuck = || shared.is_wanted() && shared.unlinked().count() == unlinked;
                if MutexGuard::unlocked(&mut changing, || fair_share::outlasts(self.members(), is_stuck)) {
                    return Err(Error::Unreachable(shared.neighbours[missing].rank));
                }
                idle_ticks = 0;
                continue;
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
        BTreeSet::from_iter(self.0.unlinked().map(|index| self.0.neighbours[index].rank)).into_iter()
    }

    pub fn links(&self) -> usize {
        self.0.neighbours.len()
    }

    /// Returns how many links have needed no handshake, since they began on a connection of an earlier attempt.
    pub fn inherited_links(&self) -> usize {
        self.0.inherited.load(Ordering::Relaxed)
    }

    pub fn rank(&self) -> Rank {
        self.0.options.rank
    }

    pub fn attempt(&self) -> Attempt {
        self.0.options.attempt
    }

    /// See [`lockstep_protocol::AttemptPlan::author`].
    pub fn author(&self) -> CoordinatorId {
        self.0.options.author
    }

    pub fn failure_timeout(&self) -> Duration {
        self.0.options.failure_timeout
    }

    pub fn members(&self) -> usize {
        self.0.routes.members()
    }

    pub fn routes(&self) -> &Routes {
        &self.0.routes
    }

    /// Returns with which of so many receivers, in the order of their ranks, this member should begin when it sends to each in turn.
    ///
    /// Members that all began with the first would crowd into one machine after the other. Steps of the golden ratio spread any run
    /// of ranks evenly, so the members of one machine do not queue for the same trunk either.
    pub fn first_of(&self, receivers: usize) -> usize {
        self.0.first_of(receivers)
    }

    /// In all rounds so far, with what was passed on for others.
    pub fn sent_bytes(&self) -> u64 {
        self.0.sent_bytes.load(Ordering::Relaxed)
    }

    /// What this member is blocked on right now. Any thread may ask.
    pub fn wait(&self) -> Option<Wait> {
        let lasted = self.0.waiting_since.lock().as_ref()?.elapsed();
        let awaited = self.0.neighbours.iter().filter(|it| it.is_awaited.load(Ordering::Relaxed));
        Some(Wait { peers: BTreeSet::from_iter(awaited.map(|it| it.rank)).into_iter().collect(), lasted })
    }

    /// Whether at least half of the other rows' neighbours, or of all if there is one row, have sent a frame of a round that this
    /// member has yet to begin. Any thread may ask between rounds.
    ///
    /// A row sends to others only once all of it has begun, so this also holds for the last quarter of a row of four or more.
    pub fn is_behind(&self) -> bool {
        let senders = |hop: Hop| {
            let links = self.0.in_turn().filter(|(_, neighbour)| neighbour.hop == hop);
            let have_sent = links.map(|(index, _)| self.0.summary(index).has_frame.load(Ordering::Relaxed));
            have_sent.fold((0, 0), |(senders, all), has_sent| (senders + usize::from(has_sent), all + 1))
        };
        let (in_row, row) = senders(Hop::Along);
        let (early, all) = if self.routes().rows() > 1 { senders(Hop::Across) } else { (in_row, row) };
        2 * early >= all.max(1) || 4 * in_row >= 3 * (row + 1).max(4)
    }

    /// See [`lockstep_protocol::Progress::silent_peers`]. Any thread may ask.
    pub fn silent_peers(&self) -> Option<Vec<Rank>> {
        accusations(self.hearing()).filter(|_| self.0.options.is_ready && self.0.is_wanted())
    }

    /// See [`lockstep_protocol::Progress::is_isolated`]. Any thread may ask.
    pub fn is_isolated(&self) -> bool {
        self.0.is_wanted() && is_isolated(self.routes(), self.rank(), self.hearing())
    }

    /// Returns each neighbour with whether it is heard on any link.
    fn hearing(&self) -> impl ExactSizeIterator<Item = (Rank, bool)> {
        let is_heard = |link: &Summary| {
            link.is_linked.load(Ordering::Relaxed) && !link.is_silent.load(Ordering::Relaxed)
        };
        let by_rank = self.0.transport.peers.chunk_by(|a, b| a.rank == b.rank);
        Vec::from_iter(by_rank.map(|links| (links[0].rank, links.iter().any(|it| is_heard(&it.summary)))))
            .into_iter()
    }

    /// Returns what this member has measured on its links to other machines. Any thread may ask.
    pub fn measurements(&self) -> Vec<LinkUse> {
        let micros = |index: usize| self.0.neighbours[index].awaited_micros.load(Ordering::Relaxed);
        self.0.transport.measurements(|index| Duration::from_micros(micros(index)))
    }

    /// Returns for how long this member's rounds have had nothing to do but wait for peers. Any thread may ask.
    pub fn waited(&self) -> Duration {
        Duration::from_micros(self.0.waited_micros.load(Ordering::Relaxed))
    }

    /// Begins the count of [`LinkUse::awaited`] again.
    pub fn forget_waits(&self) {
        self.0.neighbours.iter().for_each(|it| it.awaited_micros.store(0, Ordering::Relaxed));
    }

    /// Lets the mesh's buffers grow by up to `spare_bytes` in all, instead of what was lent before, and returns how
    /// much of that they will take. With nothing lent they take 12 MiB at most, and up to a frame for each link.
    pub fn lend_memory(&self, spare_bytes: u64) -> u64 {
        // Two buffers keep what was sent, within the row and across. Two hold what came from this machine and from the others,
        // and the standing credits of those two groups can bring as much again. The last is for ciphertext.
        const BUFFERS: u64 = 7;
        let more_bytes = (spare_bytes / BUFFERS).min(MOST_BUFFER_BYTES - LEAST_BUFFER_BYTES);
        self.0.transport.resize_buffers(LEAST_BUFFER_BYTES + more_bytes);
        more_bytes * BUFFERS
    }

    pub fn interrupt(&self) -> &Arc<Interrupt> {
        &self.0.interrupt
    }

    /// Returns the identity with which this member now makes connections.
    pub fn identity(&self) -> Identity {
        self.0.identity()
    }

    /// Makes every wait on this mesh, now and later, end in [`Error::Interrupted`].
    pub fn abandon(&self) {
        self.0.interrupt.raise();
        self.0.announce();
        self.0.wake_background();
    }

    /// Begins the next round. Every member must begin the same rounds, each after finishing the last.
    /// `receive` is called with each frame's first sender, message count and payload, on any sending thread.
    /// The frames that one thread sends to one member are received one after the other, in the order of their sending.
    pub fn round<'a, E: From<Error>>(
        &'a self,
        receive: &'a (dyn Fn(Rank, u64, Vec<u8>) -> Result<(), E> + Sync),
    ) -> Round<'a, E> {
        Round::new(&self.0, Receive::Plain(receive))
    }

    /// As [`Self::round`], for a relay that sends frames across in answer to those that it receives from its row.
    pub fn relaying_round<'a, E: From<Error>>(&'a self, receive: RelayingReceive<'a, E>) -> Round<'a, E> {
        Round::new(&self.0, Receive::Relaying(receive))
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

/// Takes each neighbour with whether it is heard, and returns those that are not. A member that misses most of several
/// neighbours is more likely at fault itself, so it cannot tell.
pub fn accusations(neighbours: impl ExactSizeIterator<Item = (Rank, bool)>) -> Option<Vec<Rank>> {
    let most = (neighbours.len() / 2).max(1);
    let silent = Vec::from_iter(neighbours.filter(|&(_, is_heard)| !is_heard).map(|(rank, _)| rank));
    (silent.len() <= most).then_some(silent)
}

/// Takes the same, for the member at `own`.
pub fn is_isolated(routes: &Routes, own: Rank, mut neighbours: impl Iterator<Item = (Rank, bool)>) -> bool {
    !neighbours
        .any(|(peer, is_heard)| is_heard && (routes.is_one_machine() || !routes.share_a_machine(own, peer)))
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
const TICKS_TO_FAILURE: u32 = 20;
/// A call that stalls is given up only after the failure timeout, and the next needs time too. Otherwise one
/// lost handshake would look like a link that cannot be made, and cost a worker.
const TICKS_TO_LINK: u32 = TICKS_TO_FAILURE * 3 / 2;

impl Shared {
    pub fn tick(&self) -> Duration {
        self.options.failure_timeout / TICKS_TO_FAILURE
    }

    pub fn identity(&self) -> Identity {
        self.identity.lock().clone()
    }

    pub fn timers(&self) -> Timers {
        Timers { failure_timeout: self.options.failure_timeout }
    }

    /// Returns the neighbours with their indexes, starting after this member so that the members do not all turn to
    /// the same one first.
    pub fn in_turn(&self) -> impl Iterator<Item = (usize, &Neighbour)> {
        let below = self.neighbours.partition_point(|it| it.rank < self.options.rank);
        (below..self.neighbours.len()).chain(0..below).map(|index| (index, &self.neighbours[index]))
    }

    pub fn first_of(&self, receivers: usize) -> usize {
        ((u64::from(self.options.rank.0.wrapping_mul(0x9e37_79b9)) * receivers as u64) >> u32::BITS) as usize
    }

    pub fn index_of(&self, link: (Rank, Hop)) -> Option<usize> {
        self.neighbours.binary_search_by_key(&link, |it| (it.rank, it.hop)).ok()
    }

    pub fn summary(&self, index: usize) -> &Summary {
        &self.transport.peers[index].summary
    }

    /// Returns the indexes of the links that have had no connection yet.
    pub fn unlinked(&self) -> impl Iterator<Item = usize> {
        let indexes = self.in_turn().map(|(index, _)| index);
        indexes.filter(|&index| !self.summary(index).is_linked.load(Ordering::Relaxed))
    }

    pub fn is_wanted(&self) -> bool {
        self.interrupt.check().is_ok()
    }

    pub fn install(&self, index: usize, number: u64, stream: Stream) -> io::Result<()> {
        let is_first = !self.summary(index).is_linked.load(Ordering::Relaxed);
        self.transport.install(index, number, stream)?;
        // A replacement must not prolong the wait for a link that is missing.
        if is_first {
            self.announce();
        }
        Ok(())
    }

    pub fn announce(&self) {
        let _waiters_are_parked = self.changing.lock();
        self.changed.notify_all();
    }

    /// A thread calls this after it has queued bulk data, and may then go on to compute.
    pub fn hurry_background(&self) {
        if self.is_background_idle.swap(false, Ordering::Relaxed) {
            self.wake_background();
        }
    }

    fn wake_background(&self) {
        self.background.get().inspect(|thread| thread.unpark());
    }

    /// This thread polls by the clock instead of waiting on the sockets, because otherwise every small frame would wake
    /// it as well as the thread that wants the frame. Its pause is an eighth of the time since bulk data last waited.
    /// While some does, the pause still doubles each time that this thread finds nothing to move, up to [`LONGEST_SLEEP`].
    fn run_in_background(self: &Arc<Self>) {
        let longest_pause = self.timers().reply_delay();
        let busy_pause = || self.transport.polling_period();
        let pause_after = |busy_at: Option<Instant>, least_pause| {
            busy_at.map_or(longest_pause, |at| (at.elapsed() / 8).max(least_pause).min(longest_pause))
        };
        let (mut busy_at, mut ticked_at, mut least_pause) = (None, Instant::now(), busy_pause());
        while self.is_wanted() {
            let was_busy = self.transport.is_busy();
            let (since_poll, has_moved) = self.transport.poll_if_overdue(pause_after(busy_at, least_pause));
            least_pause =
                if has_moved { busy_pause() } else { (2 * least_pause).min(LONGEST_SLEEP).max(busy_pause()) };
            if was_busy || self.transport.is_busy() {
                busy_at = Some(Instant::now());
            }
            if ticked_at.elapsed() >= longest_pause {
                ticked_at = Instant::now();
                self.transport.tick(|index| connect::redial(self, index));
            }
            let pause = pause_after(busy_at, least_pause);
            self.is_background_idle.store(pause > (2 * busy_pause()).max(least_pause), Ordering::Relaxed);
            let until_tick = longest_pause.saturating_sub(ticked_at.elapsed());
            thread::park_timeout(pause.saturating_sub(since_poll).min(until_tick));
        }
    }
}
