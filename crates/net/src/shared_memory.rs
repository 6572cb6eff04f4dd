//! Shared memory for large payloads between the members of one machine, which spares them the kernel's copies.
//!
//! A sender has an *arena* for each such peer. It writes a payload to a free block there, and sends only a [`Ticket`] over
//! the link. The peer reads the block in place for as long as it holds the [`Loan`].
//!
//! Invariant: nobody ever waits for shared memory. Order, barriers and failures all remain the links' business, and a payload
//! that finds no free block takes the link too. A block is whole before its ticket leaves, and an arena lasts as long as
//! either end maps it. So a peer that dies or freezes can only fail to send a ticket, or to return a block.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::{Deref, Range};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use lockstep_protocol::Rank;
use memmap2::MmapRaw;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};
use serde::{Deserialize, Serialize};

use crate::{Error, Mesh};

/// A block begins with a cache line that holds its state. So does an arena, whose state says whether the peer has mapped it.
const HEAD_BYTES: usize = 64;

/// These are a block's states while it is not waiting to be borrowed. While it is, its state is the length of its payload.
const FREE: u64 = u64::MAX;
const BORROWED: u64 = u64::MAX - 1;

/// This is the offset of a block in its arena.
pub type Ticket = [u8; 8];

/// The default one shares nothing.
#[derive(Default)]
pub struct SharedMemory {
    outgoing: BTreeMap<Rank, (Arena, Mutex<Blocks>)>,
    incoming: BTreeMap<Rank, Arc<Arena>>,
}

struct Arena(MmapRaw);

/// These are an arena's blocks that may still be in use, in ascending order.
type Blocks = Vec<Range<usize>>;

/// A payload in a peer's arena. Dropping this returns its block.
pub struct Loan {
    arena: Arc<Arena>,
    block: usize,
    len: usize,
}

/// Says how another process of the same machine can open an arena.
#[derive(Serialize, Deserialize)]
struct Offer {
    process: u32,
    descriptor: i32,
    /// No other file has this name. A member in another container could otherwise find a stranger's file under the same numbers.
    name: String,
}

impl SharedMemory {
    /// All members call this together. This one offers each of the `peers` an arena of so many bytes, and maps no more than
    /// `most_bytes` in all. It does without any arena that either end lacks the memory or the access for.
    pub fn agree(
        mesh: &Mesh,
        peers: BTreeMap<Rank, usize>,
        most_bytes: usize,
    ) -> Result<SharedMemory, Error> {
        let (incoming, left_bytes) = (Mutex::new(BTreeMap::new()), AtomicU64::new(most_bytes as u64));
        let map = |file: &File| {
            let bytes = file.metadata()?.len();
            let taken = left_bytes.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes));
            taken.map_err(|_| io::ErrorKind::OutOfMemory)?;
            MmapRaw::map_raw(file).map(Arena)
        };
        let receive = |from, _, frame: Vec<u8>| {
            let offer: Offer = postcard::from_bytes(&frame)
                .map_err(|error| Error::Mismatch(from, format!("sent a bad offer of memory: {error}")))?;
            match offer.open().and_then(|file| map(&file)) {
                Ok(arena) => {
                    arena.state(0).inspect(|state| state.store(BORROWED, Release));
                    incoming.lock().insert(from, Arc::new(arena));
                }
                Err(error) => tracing::debug!("the memory of member {from} is not shared: {error}"),
            }
            Ok::<(), Error>(())
        };
        let (round, mut offered) = (mesh.round(&receive), Vec::new());
        for (peer, bytes) in peers {
            match Offer::create(HEAD_BYTES + bytes).and_then(|(offer, file)| Ok((offer, map(&file)?, file))) {
                Ok((offer, arena, file)) => {
                    round.send(peer, 0, postcard::to_stdvec(&offer).expect("an offer is plain data"))?;
                    offered.push((peer, arena, file));
                }
                Err(error) => tracing::debug!("no memory is shared with member {peer}: {error}"),
            }
        }
        round.finish()?;
        // The files must stay open until the peers have ended that round too.
        mesh.barrier()?;
        offered.retain(|(_, arena, _)| arena.own_state(0).load(Acquire) == BORROWED);
        let outgoing =
            offered.into_iter().map(|(peer, arena, _)| (peer, (arena, Mutex::default()))).collect();
        Ok(SharedMemory { outgoing, incoming: incoming.into_inner() })
    }

    /// Shrinks the arenas that a member would offer its `peers` to half of its `most_bytes`, so that theirs fit too. A smaller arena
    /// still serves most frames, since its blocks are used again.
    pub fn fit_offers(peers: &mut BTreeMap<Rank, usize>, most_bytes: usize) {
        let room_bytes = (most_bytes / 2).saturating_sub(peers.len() * HEAD_BYTES) as u128;
        let wanted_bytes = peers.values().sum::<usize>() as u128;
        if wanted_bytes > room_bytes {
            peers
                .values_mut()
                .for_each(|bytes| *bytes = (*bytes as u128 * room_bytes / wanted_bytes) as usize);
        }
    }

    /// Returns the size of an arena's block for a payload of so many bytes.
    pub fn block_bytes(payload_bytes: usize) -> usize {
        HEAD_BYTES + payload_bytes.next_multiple_of(HEAD_BYTES)
    }

    /// Returns the size of all arenas that this member maps. Only the blocks that have been used are resident.
    pub fn bytes(&self) -> usize {
        let arenas =
            self.outgoing.values().map(|(arena, _)| arena).chain(self.incoming.values().map(Arc::as_ref));
        arenas.map(|arena| arena.0.len()).sum()
    }

    /// Returns whether this member has an arena for member `to`.
    pub fn lends_to(&self, to: Rank) -> bool {
        self.outgoing.contains_key(&to)
    }

    /// Joins the `pieces` of a payload where member `to` can [borrow](Self::borrow) it, if there is room.
    pub fn lend(&self, to: Rank, pieces: &[&[u8]]) -> Option<Ticket> {
        let ((arena, blocks), len) = (self.outgoing.get(&to)?, pieces.iter().map(|piece| piece.len()).sum());
        let block = arena.allocate(&mut blocks.lock(), Self::block_bytes(len))?;
        let mut start = block + HEAD_BYTES;
        for piece in pieces {
            // SAFETY: the block lies within the arena, and neither a peer nor another thread uses it before its state is set below.
            unsafe { arena.0.as_mut_ptr().add(start).copy_from_nonoverlapping(piece.as_ptr(), piece.len()) };
            start += piece.len();
        }
        arena.own_state(block).store(len as u64, Release);
        Some((block as u64).to_le_bytes())
    }

    /// Returns `None` unless that member has lent a block with this `ticket`, and it has not been borrowed yet.
    pub fn borrow(&self, from: Rank, ticket: Ticket) -> Option<Loan> {
        let (arena, block) = (self.incoming.get(&from)?, u64::from_le_bytes(ticket) as usize);
        let state = arena.state(block)?;
        let room = (arena.0.len() - block - HEAD_BYTES) as u64;
        let len = state.fetch_update(Acquire, Relaxed, |len| (len <= room).then_some(BORROWED)).ok()?;
        Some(Loan { arena: arena.clone(), block, len: len as usize })
    }
}

impl Arena {
    /// Returns `None` if no block can begin at that offset.
    fn state(&self, block: usize) -> Option<&AtomicU64> {
        let is_within = block.is_multiple_of(HEAD_BYTES) && block.checked_add(HEAD_BYTES)? <= self.0.len();
        // SAFETY: the word is aligned and mapped, and both ends use the head of a block only in this way.
        is_within.then(|| unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().add(block).cast()) })
    }

    fn own_state(&self, block: usize) -> &AtomicU64 {
        self.state(block).expect("a sender's blocks lie within its arena")
    }

    /// Takes the first gap among the `blocks` that fits, so that few of the arena's pages are ever touched.
    fn allocate(&self, blocks: &mut Blocks, bytes: usize) -> Option<usize> {
        blocks.retain(|block| self.own_state(block.start).load(Acquire) != FREE);
        let starts = std::iter::once(HEAD_BYTES).chain(blocks.iter().map(|block| block.end));
        let ends = blocks.iter().map(|block| block.start).chain([self.0.len()]);
        let (index, (start, _)) =
            starts.zip(ends).enumerate().find(|(_, (start, end))| end - start >= bytes)?;
        self.own_state(start).store(BORROWED, Relaxed);
        blocks.insert(index, start..start + bytes);
        Some(start)
    }
}

impl Offer {
    fn create(bytes: usize) -> io::Result<(Offer, File)> {
        let name = format!("lockstep-{:016x}", getrandom::u64().map_err(|_| io::ErrorKind::Unsupported)?);
        let file = File::from(memfd_create(&name, MemfdFlags::CLOEXEC)?);
        file.set_len(bytes as u64)?;
        Ok((Offer { process: std::process::id(), descriptor: file.as_raw_fd(), name }, file))
    }

    fn open(&self) -> io::Result<File> {
        // This only pins the file, which may not be the arena. It is opened once its name has been checked.
        let path = format!("/proc/{}/fd/{}", self.process, self.descriptor);
        let pinned = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let path = format!("/proc/self/fd/{}", pinned.as_raw_fd());
        if std::fs::read_link(&path)?.to_str() != Some(&format!("/memfd:{} (deleted)", self.name)) {
            return Err(io::ErrorKind::NotFound.into());
        }
        File::options().read(true).write(true).open(path)
    }
}

impl Deref for Loan {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the payload was checked to lie within the arena, and its sender does not write to a block that is borrowed.
        unsafe { std::slice::from_raw_parts(self.arena.0.as_ptr().add(self.block + HEAD_BYTES), self.len) }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.arena.state(self.block).inspect(|state| state.store(FREE, Release));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_protocol::Exchange;

    use super::*;

    const SENDER: Rank = Rank(0);
    const RECEIVER: Rank = Rank(1);

    /// The sender offers room for two payloads of 1,000 bytes.
    fn pair(most_bytes: [usize; 2]) -> [SharedMemory; 2] {
        let meshes = Mesh::on_loopback(2, Exchange::Direct, Duration::from_secs(60)).unwrap();
        let offers = [(RECEIVER, 2 * SharedMemory::block_bytes(1000))];
        std::thread::scope(|scope| {
            let receiver = scope.spawn(|| SharedMemory::agree(&meshes[1], [].into(), most_bytes[1]));
            [SharedMemory::agree(&meshes[0], offers.into(), most_bytes[0]), receiver.join().unwrap()]
                .map(Result::unwrap)
        })
    }

    #[test]
    fn a_block_is_reused_only_once_it_is_returned_and_a_full_arena_refuses_without_waiting() {
        let [sender, receiver] = pair([1 << 20; 2]);
        let tickets = [1, 2].map(|byte| sender.lend(RECEIVER, &[&[byte; 1000]]).unwrap());
        assert_eq!(sender.lend(RECEIVER, &[&[3]]), None);
        let [first, second] = tickets.map(|ticket| receiver.borrow(SENDER, ticket).unwrap());
        assert_eq!((sender.lend(RECEIVER, &[&[3]]), &*first), (None, &[1; 1000][..]));
        drop(first);
        let third = receiver.borrow(SENDER, sender.lend(RECEIVER, &[&[3; 900]]).unwrap()).unwrap();
        assert_eq!((&*second, &*third), (&[2; 1000][..], &[3; 900][..]));
    }

    #[test]
    fn a_payload_outlives_its_sender_and_a_ticket_is_good_only_once() {
        let [sender, receiver] = pair([1 << 20; 2]);
        let ticket = sender.lend(RECEIVER, &[b"ran", b"", b"ks"]).unwrap();
        drop(sender);
        assert_eq!(receiver.borrow(SENDER, ticket).as_deref(), Some(&b"ranks"[..]));
        for ticket in
            [ticket, [0; 8], 65u64.to_le_bytes(), (1u64 << 20).to_le_bytes(), (!63u64).to_le_bytes()]
        {
            assert!(receiver.borrow(SENDER, ticket).is_none());
        }
    }

    #[test]
    fn nothing_is_shared_if_either_end_lacks_the_memory() {
        for most_bytes in [[1000, 1 << 20], [1 << 20, 1000]] {
            let [sender, receiver] = pair(most_bytes);
            assert_eq!((sender.lend(RECEIVER, &[&[1]]), sender.bytes(), receiver.bytes()), (None, 0, 0));
        }
    }

    #[test]
    fn members_that_lack_the_memory_for_whole_arenas_all_share_smaller_ones() {
        const MOST_BYTES: usize = 100_000;
        let meshes = Mesh::on_loopback(4, Exchange::Direct, Duration::from_secs(60)).unwrap();
        let member = |mesh: &Mesh| {
            let others = || (0..4).map(Rank).filter(|&it| it != mesh.rank());
            let mut peers = BTreeMap::from_iter(others().map(|it| (it, 1 << 20)));
            SharedMemory::fit_offers(&mut peers, MOST_BYTES);
            let shared = SharedMemory::agree(mesh, peers, MOST_BYTES).unwrap();
            assert!(shared.bytes() <= MOST_BYTES);
            assert!(others().all(|it| shared.lend(it, &[&[1; 16_000]]).is_some()));
        };
        std::thread::scope(|scope| meshes.iter().for_each(|mesh| _ = scope.spawn(move || member(mesh))));
    }

    #[test]
    fn an_offer_opens_no_other_file_that_has_its_descriptor() {
        let ((offer, _file), (other, _other_file)) = (Offer::create(64).unwrap(), Offer::create(64).unwrap());
        assert!(offer.open().is_ok());
        assert!(Offer { descriptor: other.descriptor, ..offer }.open().is_err());
    }
}
