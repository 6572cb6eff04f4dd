//! Moves one round's frames over the mesh's sockets, and passes on those that are for others.
//!
//! Memory is bounded in total, not for each peer. A sender waits while more than [`QUEUE_BYTES`] of a
//! leg have not been taken by the kernel, whose own window is the receiver's credit. A relay stops reading
//! its row while that much waits to go across. A link that has ended the round is not read, so a fast
//! peer's next round waits in that window too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use lockstep_protocol::Rank;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};

use crate::frame::{Frame, HEADER_BYTES, Path};
use crate::interrupt::poll_for;
use crate::mesh::{Neighbour, Shared};
use crate::{Arrival, Barrier, Cost, Error, Header, Leg};

const QUEUE_BYTES: usize = 4 << 20;
/// Less than this waits on its link for more, or for the end of the leg, to share a system call.
const FLUSH_BYTES: usize = 32 << 10;
/// After sending this much, a thread also reads, so that its peers' data keeps moving.
const READ_EVERY_BYTES: u64 = 512 << 10;
/// Of one link at a time, so that a busy one does not starve the others.
const TURN_BYTES: usize = 1 << 20;

pub(crate) type Receive<'a, E> = &'a (dyn Fn(Rank, u64, Vec<u8>) -> Result<(), E> + Sync);

pub(crate) struct Traffic<'a, E> {
    mesh: &'a Shared,
    receive: Receive<'a, E>,
    /// By leg.
    barriers: [Mutex<Barrier>; 2],
    /// Held by the one thread that reads.
    reader: Mutex<Reader>,
    sent_bytes: AtomicU64,
    /// See [`Cost::sending`].
    sending_nanos: AtomicU64,
}

#[derive(Default)]
struct Reader {
    /// By leg.
    notes: [BTreeMap<Rank, Vec<u8>>; 2],
    /// For how long each neighbour has been waited for without a byte.
    silence: Vec<Duration>,
    waited: Duration,
    /// See [`Cost::ending`].
    ending: Duration,
    /// The leg that is being ended.
    leg: Option<Leg>,
}

impl<'a, E: From<Error>> Traffic<'a, E> {
    pub fn new(mesh: &'a Shared, receive: Receive<'a, E>) -> Self {
        let round = mesh.rounds.fetch_add(1, Ordering::Relaxed);
        let barrier = |leg| {
            let peers = mesh.neighbours.iter().filter(|it| it.leg == leg).map(|it| it.rank);
            Mutex::new(Barrier::new(mesh.options.attempt, round, peers))
        };
        let silence = vec![Duration::ZERO; mesh.neighbours.len()];
        Traffic {
            mesh,
            receive,
            barriers: [Leg::Along, Leg::Across].map(barrier),
            reader: Mutex::new(Reader { silence, ..Reader::default() }),
            sent_bytes: AtomicU64::new(0),
            sending_nanos: AtomicU64::new(0),
        }
    }

    pub fn send(&self, to: Rank, messages: u64, payload: Vec<u8>) -> Result<(), E> {
        self.mesh.interrupt.check()?;
        let from = self.mesh.options.rank;
        if to == from {
            return (self.receive)(from, messages, payload);
        }
        let (began, sent_before) = (Instant::now(), self.sent_bytes.load(Ordering::Relaxed));
        self.pass_on(Path { from, to }, messages, payload)?;
        if sent_before / READ_EVERY_BYTES != self.sent_bytes.load(Ordering::Relaxed) / READ_EVERY_BYTES
            && let Some(mut reader) = self.reader.try_lock()
        {
            self.pump(&mut reader, Duration::ZERO)?;
        }
        let mut took = began.elapsed();
        let is_full =
            || [Leg::Along, Leg::Across].into_iter().any(|leg| self.mesh.queued_bytes(leg) > QUEUE_BYTES);
        if is_full() {
            let mut reader = self.reader.lock();
            took += self.pump_while(&mut reader, Instant::now(), is_full)?;
        }
        self.sending_nanos.fetch_add(took.as_nanos() as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Ends `leg` on each of its links, and waits until it has opened and the kernel has all that was
    /// sent on it. Gives the neighbours' notes.
    pub fn end(&self, leg: Leg, note: Arc<Vec<u8>>) -> Result<BTreeMap<Rank, Vec<u8>>, E> {
        self.mesh.interrupt.check()?;
        let (began, from) = (Instant::now(), self.mesh.options.rank);
        for neighbour in self.mesh.in_turn().filter(|neighbour| neighbour.leg == leg) {
            let path = Path { from, to: neighbour.rank };
            self.enqueue(neighbour, |barrier| barrier.end_for(path.to), path, note.clone(), 0)?;
        }
        let mut reader = self.reader.lock();
        reader.leg = Some(leg);
        let is_shut = || !self.barriers[leg as usize].lock().is_open() || self.mesh.queued_bytes(leg) > 0;
        let took = self.pump_while(&mut reader, began, is_shut)?;
        (reader.ending, reader.leg) = (reader.ending + took, None);
        Ok(std::mem::take(&mut reader.notes[leg as usize]))
    }

    pub fn cost(&self) -> Cost {
        let Reader { waited, ending, .. } = *self.reader.lock();
        let sending = Duration::from_nanos(self.sending_nanos.load(Ordering::Relaxed));
        Cost { sent_bytes: self.sent_bytes.load(Ordering::Relaxed), waited, sending, ending }
    }

    /// Gives how much of the time since `began` was work rather than waiting.
    fn pump_while(
        &self,
        reader: &mut Reader,
        began: Instant,
        is_stuck: impl Fn() -> bool,
    ) -> Result<Duration, E> {
        let (waited_before, mut result) = (reader.waited, Ok(()));
        *self.mesh.waiting_since.lock() = Some(began);
        while result.is_ok() && is_stuck() {
            result = self.pump(reader, self.mesh.tick());
        }
        *self.mesh.waiting_since.lock() = None;
        result.map(|()| began.elapsed().saturating_sub(reader.waited - waited_before))
    }

    fn pass_on(&self, path: Path, messages: u64, payload: Vec<u8>) -> Result<(), Error> {
        let hop = self.mesh.routes.next_hop(self.mesh.options.rank, path.to);
        let neighbour = self.mesh.neighbour(hop).expect("routes lead to neighbours");
        self.enqueue(
            neighbour,
            |barrier| barrier.data_for(hop, messages),
            path,
            Arc::new(payload),
            FLUSH_BYTES,
        )
    }

    fn enqueue(
        &self,
        neighbour: &Neighbour,
        header: impl FnOnce(&mut Barrier) -> Header,
        path: Path,
        payload: Arc<Vec<u8>>,
        flush_bytes: usize,
    ) -> Result<(), Error> {
        let bytes = (HEADER_BYTES + payload.len()) as u64;
        self.sent_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.mesh.sent_bytes.fetch_add(bytes, Ordering::Relaxed);
        let flushed = self.mesh.with_outgoing(neighbour, |outgoing, stream| {
            outgoing.push(header(&mut self.barriers[neighbour.leg as usize].lock()), path, payload);
            if outgoing.queued_bytes >= flush_bytes { outgoing.flush(stream) } else { Ok(()) }
        });
        flushed.map_err(|_| Error::Unreachable(neighbour.rank))
    }

    /// Waits up to `timeout` for any link to be ready, then writes and reads what it can.
    fn pump(&self, reader: &mut Reader, timeout: Duration) -> Result<(), E> {
        let mut interests = Vec::with_capacity(self.mesh.neighbours.len());
        let mut sockets = Vec::with_capacity(self.mesh.neighbours.len() + 1);
        let mut has_work = false;
        for (index, neighbour) in self.mesh.neighbours.iter().enumerate() {
            let wanted = self.interest(neighbour);
            // All links are read all along, but only those of the leg that is ending owe anything yet.
            let is_due = wanted.contains(PollFlags::IN) && reader.leg == Some(neighbour.leg);
            neighbour.is_awaited.store(is_due || wanted.contains(PollFlags::OUT), Ordering::Relaxed);
            if !wanted.is_empty() {
                let link = neighbour.link();
                let is_buffered =
                    wanted.contains(PollFlags::IN) && link.incoming.lock().is_ahead(&link.stream);
                has_work |= is_buffered || link.stream.is_ready_for(wanted);
                interests.push((index, wanted, is_buffered));
                sockets.push(link.stream.poll_for(wanted));
            }
        }
        sockets.push(PollFd::new(&self.mesh.interrupt.signal, PollFlags::IN));
        let began = Instant::now();
        poll_for(&mut sockets, if has_work || interests.is_empty() { Duration::ZERO } else { timeout });
        let waited = began.elapsed().min(2 * timeout);
        reader.waited += waited;
        self.mesh.interrupt.check()?;

        for (&(index, wanted, is_buffered), socket) in interests.iter().zip(&sockets) {
            let neighbour = &self.mesh.neighbours[index];
            let events = neighbour.link().stream.events(socket);
            // Errors and hang-ups count as both.
            if wanted.contains(PollFlags::OUT) && events.intersects(!PollFlags::IN) {
                let flushed = self.mesh.with_outgoing(neighbour, |outgoing, stream| outgoing.flush(stream));
                flushed.map_err(|_| Error::Unreachable(neighbour.rank))?;
            }
            if !wanted.contains(PollFlags::IN) {
                continue;
            }
            if is_buffered || events.intersects(!PollFlags::OUT) {
                reader.silence[index] = Duration::ZERO;
                self.read_from(reader, neighbour)?;
            } else {
                reader.silence[index] += waited;
                if reader.silence[index] > self.mesh.options.failure_timeout {
                    return Err(Error::Unreachable(neighbour.rank).into());
                }
            }
        }
        Ok(())
    }

    /// A peer that has ended the round but takes nothing is not timed here: it awaits us, and times us.
    fn interest(&self, neighbour: &Neighbour) -> PollFlags {
        let is_awaited = self.barriers[neighbour.leg as usize].lock().awaits(neighbour.rank);
        let mut flags = PollFlags::empty();
        flags.set(PollFlags::OUT, neighbour.link().outgoing.lock().queued_bytes > 0);
        flags.set(PollFlags::IN, is_awaited && self.has_room_for(neighbour.leg));
        flags
    }

    /// What comes across has arrived, so there is always room for it.
    fn has_room_for(&self, leg: Leg) -> bool {
        leg == Leg::Across || self.mesh.queued_bytes(Leg::Across) <= QUEUE_BYTES
    }

    fn read_from(&self, reader: &mut Reader, neighbour: &Neighbour) -> Result<(), E> {
        let (link, mut read_bytes) = (neighbour.link(), 0);
        let mut incoming = link.incoming.lock();
        while read_bytes < TURN_BYTES && self.has_room_for(neighbour.leg) {
            let frame = incoming.read(&link.stream).map_err(|_| Error::Unreachable(neighbour.rank))?;
            let Some(Frame { header, path, payload }) = frame else { break };
            read_bytes += HEADER_BYTES + payload.len();
            let arrival = self.barriers[neighbour.leg as usize].lock().handle(neighbour.rank, header)?;
            match arrival {
                Arrival::Data => self.deliver(neighbour.rank, path, header.messages, payload)?,
                Arrival::Note => {
                    reader.notes[neighbour.leg as usize].insert(neighbour.rank, payload);
                    break;
                }
                Arrival::Discard => {}
            }
        }
        Ok(())
    }

    fn deliver(&self, neighbour: Rank, path: Path, messages: u64, payload: Vec<u8>) -> Result<(), E> {
        let (routes, own, Path { from, to }) = (self.mesh.routes, self.mesh.options.rank, path);
        if from.max(to).index() < routes.members() {
            let relay = routes.relay(from, to);
            if to == own && (neighbour == from || neighbour == relay) {
                return (self.receive)(from, messages, payload);
            }
            if own == relay && neighbour == from {
                return Ok(self.pass_on(path, messages, payload)?);
            }
        }
        Err(Error::Mismatch(neighbour, format!("sent a frame from {from} to {to} the wrong way")).into())
    }
}
