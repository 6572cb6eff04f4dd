//! One round of exchange on the mesh's sockets.
//!
//! Memory is bounded in total, not for each peer: a sender waits while more than [`QUEUE_BYTES`] have
//! not been taken by the kernel, whose own window is the receiver's credit. A link that has ended the
//! round is not read, so a fast peer's next round waits in that window too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use lockstep_protocol::Rank;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::HEADER_BYTES;
use crate::interrupt::poll_for;
use crate::mesh::Shared;
use crate::{Arrival, Barrier, Error, Header};

const QUEUE_BYTES: usize = 4 << 20;
/// Less than this waits on its link for more, or for the end of the round, to share a system call.
const FLUSH_BYTES: usize = 32 << 10;
/// After sending this much, a thread also reads, so that its peers' data keeps moving.
const READ_EVERY_BYTES: u64 = 512 << 10;

pub struct Round<'a, E> {
    mesh: &'a Shared,
    receive: &'a (dyn Fn(Rank, u64, Vec<u8>) -> Result<(), E> + Sync),
    barrier: Mutex<Barrier>,
    /// Held by the one thread that reads.
    reader: Mutex<Reader>,
    sent_bytes: AtomicU64,
}

struct Reader {
    notes: Vec<Vec<u8>>,
    /// For how long each peer has been waited for without a byte.
    silence: Vec<Duration>,
    waited: Duration,
}

/// What a finished round leaves.
pub struct Notes<T> {
    pub by_rank: Vec<T>,
    /// The time spent with nothing to do but wait for peers.
    pub waited: Duration,
}

impl<'a, E: From<Error>> Round<'a, E> {
    pub(crate) fn new(
        mesh: &'a Shared,
        receive: &'a (dyn Fn(Rank, u64, Vec<u8>) -> Result<(), E> + Sync),
    ) -> Self {
        let members = mesh.options.addresses.len();
        let barrier =
            Barrier::new(mesh.options.attempt, mesh.rounds.fetch_add(1, Ordering::Relaxed), members);
        let reader = Reader {
            notes: vec![Vec::new(); members],
            silence: vec![Duration::ZERO; members],
            waited: Duration::ZERO,
        };
        Round {
            mesh,
            receive,
            barrier: Mutex::new(barrier),
            reader: Mutex::new(reader),
            sent_bytes: AtomicU64::new(0),
        }
    }

    /// Sends a payload that stands for `messages` messages, to a peer or to this member itself.
    pub fn send(&self, to: Rank, messages: u64, payload: Vec<u8>) -> Result<(), E> {
        self.mesh.interrupt.check()?;
        if to == self.mesh.options.rank {
            let mut barrier = self.barrier.lock();
            let header = barrier.data_for(to, messages);
            barrier.handle(to, header)?;
            drop(barrier);
            return (self.receive)(to, messages, payload);
        }
        let bytes = (HEADER_BYTES + payload.len()) as u64;
        self.enqueue(to, |barrier| barrier.data_for(to, messages), Arc::new(payload), FLUSH_BYTES)?;
        let sent_before = self.sent_bytes.fetch_add(bytes, Ordering::Relaxed);
        if sent_before % READ_EVERY_BYTES + bytes >= READ_EVERY_BYTES
            && let Some(mut reader) = self.reader.try_lock()
        {
            self.pump(&mut reader, Duration::ZERO)?;
        }
        let is_full = || self.mesh.queued_bytes.load(Ordering::Relaxed) > QUEUE_BYTES;
        if is_full() {
            let mut reader = self.reader.lock();
            while is_full() {
                self.pump(&mut reader, self.mesh.tick())?;
            }
        }
        Ok(())
    }

    /// The bytes of data frames sent to peers so far.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Ends this member's sending, and returns when all members have and all their frames are received.
    pub fn finish<T: Serialize + DeserializeOwned>(self, note: &T) -> Result<Notes<T>, E> {
        self.mesh.interrupt.check()?;
        let note = Arc::new(postcard::to_stdvec(note).expect("notes are plain data"));
        for peer in self.mesh.peers() {
            self.enqueue(peer, |barrier| barrier.end_for(peer), note.clone(), 0)?;
        }
        let (own, mut reader) = (self.mesh.options.rank, self.reader.lock());
        let header = self.barrier.lock().end_for(own);
        self.handle(&mut reader, own, header, note.to_vec())?;
        while !self.barrier.lock().is_open() || self.mesh.queued_bytes.load(Ordering::Relaxed) > 0 {
            self.pump(&mut reader, self.mesh.tick())?;
        }
        let decode = |(rank, note): (u32, &Vec<u8>)| {
            postcard::from_bytes(note)
                .map_err(|error| Error::Mismatch(Rank(rank), format!("sent a bad note: {error}")))
        };
        Ok(Notes {
            by_rank: (0..).zip(&reader.notes).map(decode).collect::<Result<_, _>>()?,
            waited: reader.waited,
        })
    }

    fn enqueue(
        &self,
        to: Rank,
        header: impl FnOnce(&mut Barrier) -> Header,
        payload: Arc<Vec<u8>>,
        flush_bytes: usize,
    ) -> Result<(), Error> {
        let link = self.mesh.link(to);
        let flushed = self.mesh.with_outgoing(link, |outgoing| {
            outgoing.push(header(&mut self.barrier.lock()), payload);
            if outgoing.queued_bytes >= flush_bytes { outgoing.flush(&link.socket) } else { Ok(()) }
        });
        flushed.map_err(|_| Error::Unreachable(to))
    }

    /// Waits up to `timeout` for any link to be ready, then writes and reads what it can.
    fn pump(&self, reader: &mut Reader, timeout: Duration) -> Result<(), E> {
        let interests: Vec<(Rank, PollFlags)> = self
            .mesh
            .peers()
            .map(|peer| (peer, self.interest(peer)))
            .filter(|(_, flags)| !flags.is_empty())
            .collect();
        let mut sockets: Vec<PollFd> =
            interests.iter().map(|&(peer, flags)| PollFd::new(&self.mesh.link(peer).socket, flags)).collect();
        sockets.push(PollFd::new(&self.mesh.interrupt.signal, PollFlags::IN));
        let began = Instant::now();
        poll_for(&mut sockets, if interests.is_empty() { Duration::ZERO } else { timeout });
        let waited = began.elapsed().min(2 * timeout);
        reader.waited += waited;
        self.mesh.interrupt.check()?;

        for (&(peer, wanted), socket) in interests.iter().zip(&sockets) {
            let link = self.mesh.link(peer);
            // Errors and hang-ups count as both.
            if wanted.contains(PollFlags::OUT) && socket.revents().intersects(!PollFlags::IN) {
                let flushed = self.mesh.with_outgoing(link, |outgoing| outgoing.flush(&link.socket));
                flushed.map_err(|_| Error::Unreachable(peer))?;
            }
            if wanted.contains(PollFlags::IN) && socket.revents().intersects(!PollFlags::OUT) {
                reader.silence[peer.index()] = Duration::ZERO;
                self.read_from(reader, peer)?;
            } else if wanted.contains(PollFlags::IN) {
                reader.silence[peer.index()] += waited;
                if reader.silence[peer.index()] > self.mesh.options.failure_timeout {
                    return Err(Error::Unreachable(peer).into());
                }
            }
        }
        Ok(())
    }

    /// A peer that has ended the round but takes nothing is not timed here: it awaits us, and times us.
    fn interest(&self, peer: Rank) -> PollFlags {
        let mut flags = PollFlags::empty();
        flags.set(PollFlags::OUT, self.mesh.link(peer).outgoing.lock().queued_bytes > 0);
        flags.set(PollFlags::IN, self.barrier.lock().awaits(peer));
        flags
    }

    fn read_from(&self, reader: &mut Reader, peer: Rank) -> Result<(), E> {
        let link = self.mesh.link(peer);
        let mut incoming = link.incoming.lock();
        // Bounded, so that one busy link does not starve the others.
        for _ in 0..64 {
            let frame = incoming.read(&link.socket).map_err(|_| Error::Unreachable(peer))?;
            let Some((header, payload)) = frame else { break };
            if self.handle(reader, peer, header, payload)? == Arrival::Note {
                break;
            }
        }
        Ok(())
    }

    fn handle(
        &self,
        reader: &mut Reader,
        from: Rank,
        header: Header,
        payload: Vec<u8>,
    ) -> Result<Arrival, E> {
        let arrival = self.barrier.lock().handle(from, header)?;
        match arrival {
            Arrival::Data => (self.receive)(from, header.messages, payload)?,
            Arrival::Note => reader.notes[from.index()] = payload,
            Arrival::Discard => {}
        }
        Ok(arrival)
    }
}
