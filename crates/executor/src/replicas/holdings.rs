//! Where the items that this member has received from its peers are kept.
//!
//! They are in memory up to an allowance, and beyond it in scratch files without names, so none outlives the
//! process. A copy that finds no room when it arrives is not kept, and its checkpoint does not count. A state that has been
//! kept is never dropped here, because the job may depend on it.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use lockstep_engine::{BlockHash, Error, Extent, Result, Scratch};
use lockstep_protocol::Trouble;
use lockstep_recovery::Item;
use parking_lot::Mutex;

use super::frames::{self, Ends, Label, TakePiece};
use crate::memory::Stranded;

/// Copies take no more than one part in this many of the free scratch space, since the job needs it for messages.
const SCRATCH_SHARE: u64 = 4;

/// The same for a member's own states, which the job needs as much as it needs messages.
const OWN_SCRATCH_SHARE: u64 = 2;

/// This much memory is for the heads of a member's own states, so that only messages go to scratch.
const OWN_HEAD_BYTES: u64 = 1 << 20;

/// One item.
#[derive(Default)]
pub struct Replica {
    /// It has none if it was a partition, and was dropped for lack of room.
    frames: Mutex<Vec<Frame>>,
    /// Which of the frames has each block, for the next checkpoint to refer to.
    blocks: HashMap<BlockHash, usize>,
}

#[derive(Clone)]
enum Frame {
    InMemory(Arc<Vec<u8>>),
    OnScratch(Arc<Extent>, u64),
}

/// Accounts for the copies that the state machine keeps for other members.
pub struct Holdings {
    folder: PathBuf,
    allowance_bytes: u64,
    copies: Vec<(Item, Weak<Replica>)>,
    /// The states that this member has last adopted as its own.
    adopted: Vec<Weak<Replica>>,
}

/// The items of one round, as they arrive.
pub struct Arrivals {
    room: Room,
    /// Whether this member owns them.
    are_own: bool,
    whole: Vec<(Item, Arc<Replica>)>,
    /// `None` stands for an item that has been given up.
    partial: BTreeMap<Item, Option<Replica>>,
}

/// What is left for the frames of one round. They share a file, which is freed with the last of them.
pub struct Room {
    memory_bytes: u64,
    /// This much more memory may be taken if scratch has no room.
    reserve_bytes: u64,
    /// How much of that reserve the blocks of own states take before they go to scratch, if no budget has room for them.
    block_bytes: Option<u64>,
    scratch_share: u64,
    /// The scratch folder and what copies already take there, until the file is first needed.
    unopened: Option<(PathBuf, u64)>,
    /// The file, and how many more bytes it may have.
    scratch: Option<(Scratch, u64)>,
}

impl Replica {
    /// Whether all of the item's frames are as they were sent. It reads one at a time.
    pub fn is_sound(&self) -> bool {
        let frames = self.frames();
        !frames.is_empty() && frames.iter().all(|frame| frame.load().is_some_and(|it| frames::is_sound(&it)))
    }

    /// Returns the same item for its owner, which no allowance for copies counts.
    pub fn adopt(&self, room: &mut Room) -> Option<Replica> {
        let place = |frame| match frame {
            Frame::InMemory(bytes) => room.place_own(frames::split(&bytes)?.1, bytes),
            on_scratch => Some(on_scratch),
        };
        let frames = self.frames().into_iter().map(place).collect::<Option<_>>()?;
        Some(Replica { frames: Mutex::new(frames), blocks: self.blocks.clone() })
    }

    /// Hands `take` the item's pieces. This and the next two are for an item that [is sound](Self::is_sound).
    pub fn read(&self, take: TakePiece) -> Result<()> {
        frames::decode(self.load(), take)
    }

    /// Decodes the item's first piece.
    pub fn decode<T>(&self, decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        let (mut decode, mut decoded) = (Some(decode), None);
        let _stopped_early = self.read(&mut |piece| {
            decoded = decode.take().and_then(|decode| decode(piece));
            Err(Error::Interrupted)
        });
        decoded
    }

    pub fn pass_on(&self, send: &mut dyn FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        self.load().try_for_each(|frame| send(Arc::unwrap_or_clone(frame?)))
    }

    /// Returns the frame of one of the item's blocks, which has not been verified.
    pub(super) fn frame_of(&self, block: BlockHash) -> Option<Arc<Vec<u8>>> {
        self.frames.lock().get(*self.blocks.get(&block)?)?.load()
    }

    pub fn uses_scratch(&self) -> bool {
        self.bytes().1 > 0
    }

    /// Returns the bytes in memory of a state's frames that are no blocks. Beyond its head, those are its messages.
    fn message_bytes_in_memory(&self) -> u64 {
        let is_block =
            |bytes: &[u8]| frames::split(bytes).is_some_and(|(_, label)| label.ends == Ends::Block);
        let bytes = |frame: &Frame| match frame {
            Frame::InMemory(bytes) if !is_block(bytes) => bytes.capacity() as u64,
            _ => 0,
        };
        self.frames.lock().iter().map(bytes).sum()
    }

    /// Returns the bytes that it takes in memory, and on scratch.
    fn bytes(&self) -> (u64, u64) {
        self.frames.lock().iter().fold((0, 0), |(in_memory, on_scratch), frame| match frame {
            Frame::InMemory(bytes) => (in_memory + bytes.capacity() as u64, on_scratch),
            Frame::OnScratch(_, bytes) => (in_memory, on_scratch + bytes),
        })
    }

    fn frames(&self) -> Vec<Frame> {
        self.frames.lock().clone()
    }

    fn load(&self) -> impl Iterator<Item = Result<Arc<Vec<u8>>>> {
        let damaged =
            || Error::Trouble(Trouble::Broken("a checkpoint on its scratch disk is damaged".into()));
        self.frames().into_iter().map(move |frame| frame.load().ok_or_else(damaged))
    }
}

impl Frame {
    fn load(&self) -> Option<Arc<Vec<u8>>> {
        let mut bytes = Vec::new();
        match self {
            Frame::InMemory(bytes) => Some(bytes.clone()),
            Frame::OnScratch(extent, _) => extent.read(&mut bytes).ok().map(|()| Arc::new(bytes)),
        }
    }
}

impl Holdings {
    pub fn new(folder: PathBuf) -> Holdings {
        Holdings { folder, allowance_bytes: 0, copies: Vec::new(), adopted: Vec::new() }
    }

    /// Moves whatever exceeds the new allowance to scratch. What does not fit there stays in memory.
    pub fn allow_memory(&mut self, allowance_bytes: u64) {
        self.allowance_bytes = allowance_bytes;
        // States come first, since partitions can be dropped.
        self.copies.sort_by_key(|(item, _)| item.checkpoint().is_none());
        let mut room = Room { memory_bytes: allowance_bytes, ..self.room() };
        for (_, copy) in self.held() {
            for frame in &mut *copy.frames.lock() {
                if let Frame::InMemory(bytes) = frame
                    && let Some(placed) = room.place(bytes.clone())
                {
                    *frame = placed;
                }
            }
        }
    }

    /// Drops copies of partitions until the allowance is kept to. A partition can be read or built again.
    pub fn shed_partitions(&self) {
        let mut excess_bytes = self.bytes().0.saturating_sub(self.allowance_bytes);
        for (_, copy) in self.held().filter(|(item, _)| item.checkpoint().is_none()) {
            let (in_memory, _) = copy.bytes();
            if excess_bytes > 0 && in_memory > 0 {
                excess_bytes = excess_bytes.saturating_sub(in_memory);
                copy.frames.lock().clear();
            }
        }
    }

    pub fn count_adopted(&mut self, states: &[(Item, Arc<Replica>)]) {
        self.adopted = states.iter().map(|(_, state)| Arc::downgrade(state)).collect();
    }

    /// Returns what is in memory only because scratch has had no room for it.
    pub fn stranded(&self) -> Stranded {
        let messages = self.adopted.iter().filter_map(Weak::upgrade).map(|it| it.message_bytes_in_memory());
        Stranded {
            own_bytes: messages.sum::<u64>().saturating_sub(OWN_HEAD_BYTES),
            copy_bytes: Some(self.bytes().0).filter(|&bytes| bytes > self.allowance_bytes).unwrap_or(0),
        }
    }

    /// Copies may take `reserve_bytes` beyond the allowance, if scratch has no room for them.
    pub(super) fn arrivals(&mut self, reserve_bytes: u64) -> Arrivals {
        self.copies.retain(|(_, copy)| copy.strong_count() > 0);
        Arrivals::new(Room { reserve_bytes, ..self.room() }, false)
    }

    /// Returns a place on scratch for this member's own states.
    pub(super) fn spillway(&self) -> Arrivals {
        Arrivals::new(Room { memory_bytes: 0, reserve_bytes: 0, ..Room::for_owner(&self.folder) }, false)
    }

    pub(super) fn count(&mut self, item: Item, copy: &Arc<Replica>) {
        self.copies.push((item, Arc::downgrade(copy)));
    }

    fn held(&self) -> impl Iterator<Item = (Item, Arc<Replica>)> {
        self.copies.iter().filter_map(|(item, copy)| Some((*item, copy.upgrade()?)))
    }

    /// Returns the bytes that the copies take in memory, and on scratch.
    fn bytes(&self) -> (u64, u64) {
        self.held().map(|(_, copy)| copy.bytes()).fold((0, 0), |all, one| (all.0 + one.0, all.1 + one.1))
    }

    fn room(&self) -> Room {
        let (in_memory, on_scratch) = self.bytes();
        Room {
            memory_bytes: self.allowance_bytes.saturating_sub(in_memory),
            reserve_bytes: 0,
            block_bytes: None,
            scratch_share: SCRATCH_SHARE,
            unopened: Some((self.folder.clone(), on_scratch)),
            scratch: None,
        }
    }
}

impl Arrivals {
    /// Messages may take `reserve_bytes` of memory, if scratch has no room for them.
    pub fn for_owner(scratch: &Path, reserve_bytes: u64) -> Arrivals {
        Arrivals::new(Room { reserve_bytes, ..Room::for_owner(scratch) }, true)
    }

    /// For an owner that is sent states by donors. It may only be keeping them for a pause, and need not have the memory to compute.
    pub fn for_heir(scratch: &Path, reserve_bytes: u64) -> Arrivals {
        let block_bytes = Some(reserve_bytes / 2);
        Arrivals::new(Room { reserve_bytes, block_bytes, ..Room::for_owner(scratch) }, true)
    }

    fn new(room: Room, are_own: bool) -> Arrivals {
        Arrivals { room, are_own, whole: Vec::new(), partial: BTreeMap::new() }
    }

    /// Takes the next frame of an item, which must stand alone. Without one, the item is given up.
    /// Returns whether the item had been kept until now.
    pub fn receive(&mut self, label @ Label { item, ends }: Label, frame: Option<Vec<u8>>) -> bool {
        let so_far = self.partial.remove(&item).unwrap_or_else(|| Some(Replica::default()));
        let was_kept = so_far.is_some();
        let copy = so_far.zip(frame).and_then(|(mut copy, frame)| {
            let frames = copy.frames.get_mut();
            if matches!(ends, Ends::Block | Ends::UnchangedBlock | Ends::ChangedBlock) {
                copy.blocks.insert(BlockHash::at_start_of(&frame)?, frames.len());
            }
            let frame = Arc::new(frame);
            frames.push(if self.are_own {
                self.room.place_own(label, frame)
            } else {
                self.room.place(frame)
            }?);
            Some(copy)
        });
        match copy {
            Some(copy) if ends == Ends::Item => self.whole.push((item, Arc::new(copy))),
            copy => drop(self.partial.insert(item, copy)),
        }
        was_kept
    }

    /// Returns the items that have been kept, and whether those are all.
    pub fn finish(self) -> (Vec<(Item, Arc<Replica>)>, bool) {
        (self.whole, self.partial.is_empty())
    }
}

impl Room {
    /// An owner refuses nothing that is in its memory already.
    pub fn for_owner(scratch: &Path) -> Room {
        Room {
            memory_bytes: OWN_HEAD_BYTES,
            reserve_bytes: u64::MAX,
            block_bytes: None,
            scratch_share: OWN_SCRATCH_SHARE,
            unopened: Some((scratch.to_owned(), 0)),
            scratch: None,
        }
    }

    /// An owner's budget has room for its partitions and for the blocks of their state, but not for the messages that wait.
    fn place_own(&mut self, label: Label, frame: Arc<Vec<u8>>) -> Option<Frame> {
        let (is_state, bytes) = (label.item.checkpoint().is_some(), frame.capacity() as u64);
        if is_state && label.ends != Ends::Block {
            return self.place(frame);
        }
        if is_state && let Some(block_bytes) = self.block_bytes {
            if bytes > block_bytes.min(self.reserve_bytes) {
                return self.place(frame);
            }
            (self.block_bytes, self.reserve_bytes) = (Some(block_bytes - bytes), self.reserve_bytes - bytes);
        }
        Some(Frame::InMemory(frame))
    }

    fn place(&mut self, frame: Arc<Vec<u8>>) -> Option<Frame> {
        let bytes = frame.capacity() as u64;
        if let Some(left) = self.memory_bytes.checked_sub(bytes) {
            self.memory_bytes = left;
        } else if let Some(on_scratch) = self.write(&frame) {
            return Some(on_scratch);
        } else {
            self.reserve_bytes = self.reserve_bytes.checked_sub(bytes)?;
        }
        Some(Frame::InMemory(frame))
    }

    fn write(&mut self, frame: &[u8]) -> Option<Frame> {
        if let Some((folder, taken_bytes)) = self.unopened.take() {
            let (scratch, (free_bytes, _)) =
                (Scratch::create(&folder).ok()?, Scratch::disk_bytes(&folder).ok()?);
            let share_bytes = (free_bytes + taken_bytes) / self.scratch_share;
            self.scratch = Some((scratch, share_bytes.saturating_sub(taken_bytes)));
        }
        let ((scratch, left), bytes) = (self.scratch.as_mut()?, frame.len() as u64);
        *left = left.checked_sub(bytes)?;
        Some(Frame::OnScratch(Arc::new(scratch.append(frame).ok()?), bytes))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_engine::Change;
    use lockstep_protocol::{Attempt, CheckpointId, PartitionId};

    use super::frames::TakeChange;
    use super::*;

    const STATE: Item = Item::State(CheckpointId { attempt: Attempt(1), superstep: 1 }, PartitionId(3));

    fn pieces() -> Vec<Vec<u8>> {
        vec![vec![1; 10], Vec::new(), (0..1_500_000u32).map(|it| (it % 251) as u8).collect()]
    }

    /// Returns the copy, if it was kept.
    fn deliver(holdings: &mut Holdings) -> Option<Arc<Replica>> {
        let item = Item::Graph(PartitionId(3));
        arrive(holdings.arrivals(0), item).inspect(|copy| holdings.count(item, copy))
    }

    fn arrive(mut arrivals: Arrivals, item: Item) -> Option<Arc<Replica>> {
        let mut receive = |frame: Vec<u8>| {
            arrivals.receive(frames::split(&frame).unwrap().1, Some(frame));
            Ok(())
        };
        let give = |take: TakeChange| pieces().iter().try_for_each(|piece| take(Change::Piece(piece)));
        frames::encode(item, give, &mut receive).unwrap();
        let (mut copies, has_kept_all) = arrivals.finish();
        assert_eq!(has_kept_all, copies.len() == 1);
        copies.pop().map(|(_, copy)| copy)
    }

    fn read_back(copy: &Replica) -> Option<Vec<Vec<u8>>> {
        let mut pieces = Vec::new();
        let mut take = |piece: &[u8]| {
            pieces.push(piece.to_vec());
            Ok(())
        };
        copy.is_sound().then(|| copy.read(&mut take).unwrap())?;
        Some(pieces)
    }

    #[test]
    fn a_copy_moves_to_scratch_when_memory_is_taken_away() {
        let mut holdings = Holdings::new(std::env::temp_dir());
        holdings.allow_memory(1 << 20);
        let copy = deliver(&mut holdings).unwrap();
        assert!((1..=1 << 20).contains(&holdings.bytes().0));
        holdings.allow_memory(0);
        assert_eq!((holdings.bytes().0, read_back(&copy)), (0, Some(pieces())));
        drop(copy);
        assert_eq!(holdings.bytes(), (0, 0));
    }

    #[test]
    fn a_copy_that_fits_nowhere_is_dropped_whole() {
        let mut holdings = Holdings::new("/dev/null/scratch".into());
        holdings.allow_memory(1 << 20);
        assert!(deliver(&mut holdings).is_none());
        holdings.allow_memory(2 << 20);
        let copy = deliver(&mut holdings).unwrap();
        holdings.allow_memory(1 << 20);
        holdings.shed_partitions();
        assert_eq!((holdings.bytes(), read_back(&copy)), ((0, 0), None));
    }

    #[test]
    fn a_state_that_has_been_kept_stays_although_memory_is_taken_away_and_scratch_has_no_room() {
        let mut holdings = Holdings::new("/dev/null/scratch".into());
        holdings.allow_memory(2 << 20);
        let copy = arrive(holdings.arrivals(0), STATE).unwrap();
        holdings.count(STATE, &copy);
        holdings.allow_memory(0);
        holdings.shed_partitions();
        assert_eq!(read_back(&copy), Some(pieces()));
    }

    #[test]
    fn what_is_handed_over_takes_the_reserve_only_if_scratch_has_no_room() {
        let in_memory = |folder: PathBuf, reserve_bytes| {
            arrive(Holdings::new(folder).arrivals(reserve_bytes), STATE).map(|copy| copy.bytes().0 > 0)
        };
        assert_eq!(in_memory(std::env::temp_dir(), 2 << 20), Some(false));
        assert_eq!(
            [2 << 20, 1 << 20].map(|it| in_memory("/dev/null/scratch".into(), it)),
            [Some(true), None]
        );
    }

    #[test]
    fn an_owner_keeps_the_messages_of_a_state_on_scratch_whether_it_is_sent_them_or_holds_them() {
        let folder = std::env::temp_dir();
        let sent = arrive(Arrivals::for_owner(&folder, 0), STATE).unwrap();
        let mut holdings = Holdings::new(folder.clone());
        holdings.allow_memory(u64::MAX);
        let held = arrive(holdings.arrivals(0), STATE).unwrap().adopt(&mut Room::for_owner(&folder)).unwrap();
        for copy in [&*sent, &held] {
            assert_eq!(read_back(copy), Some(pieces()));
            assert!(copy.bytes().0 <= OWN_HEAD_BYTES);
        }
    }

    #[test]
    fn what_scratch_has_no_room_for_is_counted_and_an_owner_takes_no_more_of_it_than_it_has_memory_for() {
        let folder = PathBuf::from("/dev/null/scratch");
        assert!(arrive(Arrivals::for_owner(&folder, 0), STATE).is_none());
        let own = [(STATE, arrive(Arrivals::for_owner(&folder, 1 << 20), STATE).unwrap())];
        let mut holdings = Holdings::new(folder);
        holdings.allow_memory(2 << 20);
        let copy = arrive(holdings.arrivals(0), STATE).unwrap();
        holdings.count(STATE, &copy);
        assert_eq!(holdings.stranded(), Stranded::default());

        holdings.count_adopted(&own);
        holdings.allow_memory(0);
        let Stranded { own_bytes, copy_bytes } = holdings.stranded();
        assert!(own_bytes + OWN_HEAD_BYTES >= 1_500_000 && copy_bytes >= 1_500_000);
        drop((own, copy));
        assert_eq!(holdings.stranded(), Stranded::default());
    }

    #[test]
    fn an_heir_keeps_no_more_blocks_of_state_in_memory_than_it_has_room_for() {
        let inherit = |folder: &Path, reserve_bytes| {
            let mut arrivals = Arrivals::for_heir(folder, reserve_bytes);
            for ends in [Ends::Block; 8].into_iter().chain([Ends::Item]) {
                arrivals.receive(Label { item: STATE, ends }, Some(vec![0; 1 << 20]));
            }
            arrivals.finish().0.pop().map(|(_, copy)| copy.bytes().0 >> 20)
        };
        let (scratch, none) = (std::env::temp_dir(), Path::new("/dev/null/scratch"));
        assert_eq!([4 << 20, 64 << 20].map(|it| inherit(&scratch, it)), [Some(3), Some(9)]);
        assert_eq!([4 << 20, 8 << 20].map(|it| inherit(none, it)), [None, Some(9)]);
    }

    #[test]
    fn a_flipped_bit_is_noticed() {
        let mut holdings = Holdings::new(std::env::temp_dir());
        holdings.allow_memory(u64::MAX);
        let copy = deliver(&mut holdings).unwrap();
        match &mut copy.frames.lock()[2] {
            Frame::InMemory(frame) => Arc::make_mut(frame)[1000] ^= 1,
            Frame::OnScratch(..) => unreachable!("there is memory for all"),
        }
        assert_eq!(read_back(&copy), None);
    }
}
