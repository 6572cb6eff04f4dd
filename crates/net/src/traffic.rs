//! Sends and delivers one round's frames, and passes on those that are for others.
//!
//! Memory is bounded in total, not for each peer. A sender waits while its links of one hop keep more than a buffer
//! of unacknowledged frames. A member takes no frames from one hop while that much waits on a later one. No frames are
//! taken from a link that has ended the round, so a fast peer's next round soon runs out of credit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use lockstep_protocol::Rank;
use parking_lot::Mutex;

use crate::frame::{Frame, HEADER_BYTES, Path};
use crate::mesh_state::{Neighbour, Shared};
use crate::receive::Receive;
use crate::transport::Summary;
use crate::{Arrival, Barrier, Cost, Error, Header, Hop, fair_share};

/// Less than this waits on its link for more, or for the end of the hop, to share a system call.
const FLUSH_BYTES: u64 = 32 << 10;
/// After sending this much, a thread also reads, so that its peers' data keeps moving.
const READ_EVERY_BYTES: u64 = 512 << 10;
const FLUSH_REFERENCES_EVERY_BYTES: u64 = 1 << 20;
/// These are in the order of their numbers.
const HOPS: [Hop; 4] = [Hop::Along, Hop::Across, Hop::Out, Hop::In];

/// Does a small piece of some work that is not urgent. Returns `false`, having done nothing, once none is left.
pub type Meanwhile<'a> = &'a (dyn Fn() -> bool + Sync);

pub(crate) struct Traffic<'a, E> {
    mesh: &'a Shared,
    receive: Receive<'a, E>,
    pub meanwhile: Option<Meanwhile<'a>>,
    pub own_work: Option<Meanwhile<'a>>,
    /// Each hop has a barrier of its own.
    barriers: [Mutex<Barrier>; HOPS.len()],
    /// Held by the one thread that reads.
    reader: Mutex<Reader>,
    sent_bytes: AtomicU64,
    bytes_between_machines: AtomicU64,
    /// See [`Cost::sending`].
    sending_nanos: AtomicU64,
}

#[derive(Default)]
struct Reader {
    /// The notes that have arrived on each hop.
    notes: [BTreeMap<Rank, Vec<u8>>; HOPS.len()],
    waited: Duration,
    /// See [`Cost::ending`].
    ending: Duration,
    /// The hop that is being ended.
    hop: Option<Hop>,
    /// Whether the [`Meanwhile`] has run out of work.
    is_idle: bool,
    /// The time spent on [`Traffic::own_work`], and whether that is done.
    worked: Duration,
    has_worked: bool,
}

impl<'a, E: From<Error>> Traffic<'a, E> {
    pub fn new(mesh: &'a Shared, receive: Receive<'a, E>) -> Self {
        let round = mesh.rounds.fetch_add(1, Ordering::Relaxed);
        let barrier = |hop| {
            let peers = mesh.neighbours.iter().filter(|it| it.hop == hop).map(|it| it.rank);
            Mutex::new(Barrier::new(mesh.options.attempt, round, peers))
        };
        Traffic {
            mesh,
            receive,
            meanwhile: None,
            own_work: None,
            barriers: HOPS.map(barrier),
            reader: Mutex::default(),
            sent_bytes: AtomicU64::new(0),
            bytes_between_machines: AtomicU64::new(0),
            sending_nanos: AtomicU64::new(0),
        }
    }

    /// The payload counts as so many `more_bytes` than it has.
    pub fn send(&self, to: Rank, messages: u64, payload: Vec<u8>, more_bytes: u64) -> Result<(), E> {
        self.mesh.interrupt.check()?;
        let from = self.mesh.options.rank;
        let (mut began, sent_before) = (Instant::now(), self.sent_bytes.load(Ordering::Relaxed));
        if to != from {
            self.count(more_bytes);
            self.pass_on(Path { from, to }, messages, payload);
            // References are too small ever to be written otherwise, and relays should not wait for the end of the hop.
            let flushes = |sent_bytes| sent_bytes / FLUSH_REFERENCES_EVERY_BYTES;
            let is_due = flushes(sent_before) != flushes(self.sent_bytes.load(Ordering::Relaxed));
            if is_due && more_bytes > 0 && self.mesh.routes.rows() > 1 {
                self.mesh.transport.flush();
            }
        } else {
            self.receive(from, messages, payload)?;
            // A relay's own frame can make it forward others, and then it must wait for room like any sender.
            if sent_before == self.sent_bytes.load(Ordering::Relaxed) {
                return Ok(());
            }
            began = Instant::now();
        }
        if sent_before / READ_EVERY_BYTES != self.sent_bytes.load(Ordering::Relaxed) / READ_EVERY_BYTES
            && let Some(mut reader) = self.reader.try_lock()
        {
            self.mesh.transport.poll_unless_polled();
            self.take_frames(&mut reader)?;
        }
        let mut took = began.elapsed();
        let is_full = || self.last_full_hop().is_some();
        if is_full() {
            let mut reader = self.reader.lock();
            took += self.pump_while(&mut reader, Instant::now(), is_full)?;
        }
        self.sending_nanos.fetch_add(took.as_nanos() as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Ends `hop` on each of its links, and waits until it has opened and the kernel has all that was
    /// sent on it. Returns the neighbours' notes.
    pub fn end(&self, hop: Hop, note: Arc<Vec<u8>>) -> Result<BTreeMap<Rank, Vec<u8>>, E> {
        self.mesh.interrupt.check()?;
        let (began, from) = (Instant::now(), self.mesh.options.rank);
        for (index, neighbour) in self.mesh.in_turn().filter(|(_, neighbour)| neighbour.hop == hop) {
            let path = Path { from, to: neighbour.rank };
            self.enqueue(index, |barrier| barrier.end_for(path.to), path, note.clone(), 0);
        }
        let mut reader = self.reader.lock();
        reader.hop = Some(hop);
        let is_shut = || {
            !self.barriers[hop as usize].lock().is_open() || self.total(hop, |link| &link.unsent_bytes) > 0
        };
        let took = self.pump_while(&mut reader, began, is_shut)?;
        (reader.ending, reader.hop) = (reader.ending + took, None);
        Ok(std::mem::take(&mut reader.notes[hop as usize]))
    }

    pub fn cost(&self) -> Cost {
        let Reader { waited, ending, .. } = *self.reader.lock();
        let sending = Duration::from_nanos(self.sending_nanos.load(Ordering::Relaxed));
        let [sent_bytes, bytes_between_machines] =
            [&self.sent_bytes, &self.bytes_between_machines].map(|bytes| bytes.load(Ordering::Relaxed));
        Cost { sent_bytes, bytes_between_machines, waited, sending, ending }
    }

    /// Returns how much of the time since `began` was work rather than waiting.
    fn pump_while(
        &self,
        reader: &mut Reader,
        began: Instant,
        is_stuck: impl Fn() -> bool,
    ) -> Result<Duration, E> {
        let (waited_before, mut result) = (reader.waited + reader.worked, Ok(()));
        *self.mesh.waiting_since.lock() = Some(began);
        while result.is_ok() && is_stuck() {
            result = self.pump(reader);
        }
        *self.mesh.waiting_since.lock() = None;
        result.map(|()| began.elapsed().saturating_sub(reader.waited + reader.worked - waited_before))
    }

    fn receive(&self, from: Rank, messages: u64, payload: Vec<u8>) -> Result<(), E> {
        let own = self.mesh.options.rank;
        let forward = |to, messages, payload| self.pass_on(Path { from: own, to }, messages, payload);
        match self.receive {
            Receive::Plain(receive) => receive(from, messages, payload),
            Receive::Relaying(receive) => receive(from, messages, payload, &forward),
        }
    }

    fn pass_on(&self, path: Path, messages: u64, payload: Vec<u8>) {
        let link @ (next, _) = self.mesh.routes.next_link(path.from, self.mesh.options.rank, path.to);
        let index = self.mesh.index_of(link).expect("routes lead to neighbours");
        self.enqueue(index, |barrier| barrier.data_for(next, messages), path, Arc::new(payload), FLUSH_BYTES);
    }

    fn enqueue(
        &self,
        index: usize,
        header: impl FnOnce(&mut Barrier) -> Header,
        path: Path,
        payload: Arc<Vec<u8>>,
        flush_bytes: u64,
    ) {
        let bytes = (HEADER_BYTES + payload.len()) as u64;
        self.count(bytes);
        if self.mesh.transport.peers[index].is_remote {
            self.bytes_between_machines.fetch_add(bytes, Ordering::Relaxed);
        }
        let header = || header(&mut self.barriers[self.mesh.neighbours[index].hop as usize].lock());
        self.mesh.transport.send(index, header, path, payload, flush_bytes);
        if self.mesh.summary(index).is_busy.load(Ordering::Relaxed) {
            self.mesh.hurry_background();
        }
    }

    fn count(&self, sent_bytes: u64) {
        self.sent_bytes.fetch_add(sent_bytes, Ordering::Relaxed);
        self.mesh.sent_bytes.fetch_add(sent_bytes, Ordering::Relaxed);
    }

    /// Adds up one figure over the links of a hop.
    fn total(&self, hop: Hop, figure: impl Fn(&Summary) -> &AtomicU64) -> u64 {
        let links = self.mesh.neighbours.iter().enumerate().filter(|(_, neighbour)| neighbour.hop == hop);
        links.map(|(index, _)| figure(self.mesh.summary(index)).load(Ordering::Relaxed)).sum()
    }

    /// The hops within the row share one buffer.
    fn is_full(&self, hop: Hop) -> bool {
        let sharers = if hop == Hop::Across { 1 } else { self.mesh.routes.hops().len() as u64 - 1 };
        self.total(hop, |link| &link.kept_bytes) > self.mesh.transport.buffer_bytes() / sharers
    }

    /// Returns its place among the round's hops.
    fn last_full_hop(&self) -> Option<usize> {
        self.mesh.routes.hops().iter().rposition(|&hop| self.is_full(hop))
    }

    /// Delivers the frames that have arrived. If there are none, waits a while for something to happen on the links.
    fn pump(&self, reader: &mut Reader) -> Result<(), E> {
        if !self.take_frames(reader)? {
            self.check_awaited(reader)?;
            // With many links, frames that are each too small to have been written can fill the buffer.
            if self.last_full_hop().is_some() {
                self.mesh.transport.flush();
            }
            let waited = self.wait(reader);
            reader.waited += waited;
            self.mesh.waited_micros.fetch_add(waited.as_micros() as u64, Ordering::Relaxed);
            for neighbour in self.mesh.neighbours.iter().filter(|it| it.is_awaited.load(Ordering::Relaxed)) {
                neighbour.awaited_micros.fetch_add(waited.as_micros() as u64, Ordering::Relaxed);
            }
        }
        Ok(self.mesh.interrupt.check()?)
    }

    /// Returns for how long there was nothing to do for the round.
    fn wait(&self, reader: &mut Reader) -> Duration {
        // A sender that waits for room may be one of several threads, which the work would need.
        if let Some(work) = self.own_work.filter(|_| reader.hop.is_some() && !reader.has_worked) {
            if !self.mesh.transport.has_news() {
                *self.mesh.waiting_since.lock() = None;
                let began = Instant::now();
                reader.has_worked = !work();
                reader.worked += began.elapsed();
                *self.mesh.waiting_since.lock() = Some(Instant::now());
            }
            return Duration::ZERO;
        }
        let Some(meanwhile) = self.meanwhile.filter(|_| reader.hop.is_some() && !reader.is_idle) else {
            return self.mesh.transport.poll(self.mesh.timers().reply_delay());
        };
        if self.mesh.transport.has_news() {
            return Duration::ZERO;
        }
        let began = Instant::now();
        reader.is_idle = !meanwhile();
        began.elapsed()
    }

    /// Notes which neighbours this member is about to wait for, and fails if one that it needs is unreachable.
    fn check_awaited(&self, reader: &Reader) -> Result<(), Error> {
        let is_full = HOPS.map(|hop| self.is_full(hop));
        for (index, neighbour) in self.mesh.neighbours.iter().enumerate() {
            let (link, is_read) = (self.mesh.summary(index), &self.mesh.transport.peers[index].is_read);
            let is_read = is_read.load(Ordering::Relaxed) && !link.has_frame.load(Ordering::Relaxed);
            let backlog = if is_full[neighbour.hop as usize] { &link.kept_bytes } else { &link.unsent_bytes };
            let has_backlog = backlog.load(Ordering::Relaxed) > 0;
            // All links are read all along, but only those of the hop that is ending owe anything yet.
            let is_due = is_read && reader.hop == Some(neighbour.hop);
            neighbour.is_awaited.store(is_due || has_backlog, Ordering::Relaxed);
            if (is_read || has_backlog) && self.is_lost(index) {
                return Err(Error::Unreachable(neighbour.rank));
            }
        }
        Ok(())
    }

    fn is_lost(&self, index: usize) -> bool {
        let link = self.mesh.summary(index);
        if link.is_broken.load(Ordering::Relaxed) && !self.mesh.options.replaces_connections {
            return true;
        }
        let is_unreachable = || link.is_unreachable.load(Ordering::Relaxed);
        let is_stuck = || self.mesh.is_wanted() && is_unreachable();
        if !is_unreachable() || !fair_share::outlasts(self.mesh.routes.members(), is_stuck) {
            return false;
        }
        // The background thread may not have read what has come meanwhile.
        self.mesh.transport.poll_now();
        is_unreachable()
    }

    /// Delivers all the frames that have arrived and can be used now. Returns whether there were any.
    fn take_frames(&self, reader: &mut Reader) -> Result<bool, E> {
        // What comes on the last hop has arrived, so there is always room for it.
        let hops_with_room = || &self.mesh.routes.hops()[self.last_full_hop().unwrap_or(0)..];
        let (mut has_taken, mut with_room) = (false, hops_with_room());
        for (index, neighbour) in self.mesh.in_turn() {
            let is_read = |with_room: &[Hop]| {
                with_room.contains(&neighbour.hop)
                    && self.barriers[neighbour.hop as usize].lock().awaits(neighbour.rank)
            };
            while is_read(with_room)
                && let Some(frame) = self.mesh.transport.take(index)
            {
                self.handle(reader, neighbour, frame)?;
                has_taken = true;
                if self.mesh.routes.rows() > 1 {
                    with_room = hops_with_room();
                }
            }
            self.mesh.transport.peers[index].is_read.store(is_read(with_room), Ordering::Relaxed);
        }
        Ok(has_taken)
    }

    fn handle(&self, reader: &mut Reader, from: &Neighbour, frame: Frame) -> Result<(), E> {
        let Frame { header, path, payload } = frame;
        let arrival = self.barriers[from.hop as usize].lock().handle(from.rank, header)?;
        match arrival {
            Arrival::Data => self.deliver(from, path, header.messages, payload)?,
            Arrival::Note => drop(reader.notes[from.hop as usize].insert(from.rank, payload)),
            Arrival::Discard => {}
        }
        Ok(())
    }

    fn deliver(&self, neighbour: &Neighbour, path: Path, messages: u64, payload: Vec<u8>) -> Result<(), E> {
        let (own, Path { from, to }) = (self.mesh.options.rank, path);
        if !self.mesh.routes.leads_over(from, to, (neighbour.rank, own, neighbour.hop)) {
            let what = format!("sent a frame from {from} to {to} the wrong way");
            return Err(Error::Mismatch(neighbour.rank, what).into());
        }
        if to == own {
            return self.receive(from, messages, payload);
        }
        self.pass_on(path, messages, payload);
        Ok(())
    }
}
