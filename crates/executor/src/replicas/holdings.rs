//! Where the items that this member has received from its peers are kept.
//!
//! They are in memory up to an allowance, and beyond it in scratch files without names, so none outlives the
//! process. A copy for which there is no room, or that is found damaged, is dropped, and that is all that it costs.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use lockstep_engine::{BlockHash, Extent, Result, Scratch};
use lockstep_recovery::Item;
use parking_lot::Mutex;

use super::frames::{self, Ends, Label, TakePiece};

/// Copies take no more than one part in this many of the free scratch space, since the job needs it for messages.
const SCRATCH_SHARE: u64 = 4;

/// One item.
#[derive(Default)]
pub struct Replica {
    /// It has none if they were lost on their way from memory to scratch.
    frames: Mutex<Vec<Frame>>,
    /// Which of the frames has each block, for the next checkpoint to refer to.
    blocks: HashMap<BlockHash, usize>,
}

enum Frame {
    InMemory(Arc<Vec<u8>>),
    OnScratch(Extent, u64),
}

/// Accounts for the copies that the state machine keeps for other members.
pub struct Holdings {
    folder: PathBuf,
    allowance_bytes: u64,
    copies: Vec<Weak<Replica>>,
}

/// The items of one round, as they arrive.
pub struct Arrivals {
    room: Room,
    whole: Vec<(Item, Arc<Replica>)>,
    /// `None` stands for an item that has been given up.
    partial: BTreeMap<Item, Option<Replica>>,
}

/// What is left for the frames of one round. They share a file, which is freed with the last of them.
struct Room {
    memory_bytes: u64,
    /// The scratch folder and what copies already take there, until the file is first needed.
    unopened: Option<(PathBuf, u64)>,
    /// The file, and how many more bytes it may have.
    scratch: Option<(Scratch, u64)>,
}

impl Replica {
    /// Returns the same item with all of its frames in memory, unless it is damaged.
    pub fn verified(&self) -> Option<Replica> {
        let verify =
            |frame: &Frame| frame.load().filter(|bytes| frames::is_sound(bytes)).map(Frame::InMemory);
        let frames: Vec<Frame> = self.frames.lock().iter().map(verify).collect::<Option<_>>()?;
        (!frames.is_empty()).then(|| Replica { frames: Mutex::new(frames), blocks: self.blocks.clone() })
    }

    /// Hands `take` the item's pieces. This and the next two are for what [`Self::verified`] has returned.
    pub fn read(&self, take: TakePiece) -> Result<()> {
        frames::decode(self.load().iter().map(|frame| &frame[..]), take)
    }

    /// Decodes the item's first piece.
    pub fn decode<T>(&self, decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        let (mut decode, mut decoded) = (Some(decode), None);
        let mut take = |piece: &[u8]| {
            decoded = decode.take().map_or(decoded.take(), |decode| decode(piece));
            Ok(())
        };
        self.read(&mut take).ok().and(decoded)
    }

    pub fn pass_on(&self, send: &mut dyn FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        self.load().iter().try_for_each(|frame| send(frame.to_vec()))
    }

    /// Returns the frame of one of the item's blocks, which has not been verified.
    pub(super) fn frame_of(&self, block: BlockHash) -> Option<Arc<Vec<u8>>> {
        self.frames.lock().get(*self.blocks.get(&block)?)?.load()
    }

    fn load(&self) -> Vec<Arc<Vec<u8>>> {
        self.frames.lock().iter().map(|frame| frame.load().expect("a verified frame is in memory")).collect()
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
        Holdings { folder, allowance_bytes: 0, copies: Vec::new() }
    }

    /// Moves whatever exceeds the new allowance to scratch.
    pub fn allow_memory(&mut self, allowance_bytes: u64) {
        self.allowance_bytes = allowance_bytes;
        let mut room = Room { memory_bytes: allowance_bytes, ..self.room() };
        for copy in self.copies.iter().filter_map(Weak::upgrade) {
            let place = |frame| match frame {
                Frame::InMemory(bytes) => room.place(bytes),
                on_scratch => Some(on_scratch),
            };
            let mut frames = copy.frames.lock();
            *frames = std::mem::take(&mut *frames)
                .into_iter()
                .map(place)
                .collect::<Option<_>>()
                .unwrap_or_default();
        }
    }

    pub(super) fn arrivals(&mut self) -> Arrivals {
        self.copies.retain(|copy| copy.strong_count() > 0);
        Arrivals { room: self.room(), ..Arrivals::in_memory() }
    }

    pub(super) fn count(&mut self, copy: &Arc<Replica>) {
        self.copies.push(Arc::downgrade(copy));
    }

    /// Returns the bytes that the copies take in memory, and on scratch.
    fn bytes(&self) -> (u64, u64) {
        let (mut in_memory, mut on_scratch) = (0, 0);
        for copy in self.copies.iter().filter_map(Weak::upgrade) {
            for frame in &*copy.frames.lock() {
                match frame {
                    Frame::InMemory(bytes) => in_memory += bytes.capacity() as u64,
                    Frame::OnScratch(_, bytes) => on_scratch += bytes,
                }
            }
        }
        (in_memory, on_scratch)
    }

    fn room(&self) -> Room {
        let (in_memory, on_scratch) = self.bytes();
        let memory_bytes = self.allowance_bytes.saturating_sub(in_memory);
        Room { memory_bytes, unopened: Some((self.folder.clone(), on_scratch)), scratch: None }
    }
}

impl Arrivals {
    pub fn in_memory() -> Arrivals {
        let room = Room { memory_bytes: u64::MAX, unopened: None, scratch: None };
        Arrivals { room, whole: Vec::new(), partial: BTreeMap::new() }
    }

    /// Takes the next frame of an item, which must stand alone. Without one, the item is given up.
    /// Returns whether the item had been kept until now.
    pub fn receive(&mut self, Label { item, ends }: Label, frame: Option<Vec<u8>>) -> bool {
        let so_far = self.partial.remove(&item).unwrap_or_else(|| Some(Replica::default()));
        let was_kept = so_far.is_some();
        let copy = so_far.zip(frame).and_then(|(mut copy, frame)| {
            let frames = copy.frames.get_mut();
            if matches!(ends, Ends::Block | Ends::UnchangedBlock | Ends::ChangedBlock) {
                copy.blocks.insert(BlockHash::at_start_of(&frame)?, frames.len());
            }
            frames.push(self.room.place(Arc::new(frame))?);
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
    fn place(&mut self, frame: Arc<Vec<u8>>) -> Option<Frame> {
        if let Some(left) = self.memory_bytes.checked_sub(frame.capacity() as u64) {
            self.memory_bytes = left;
            return Some(Frame::InMemory(frame));
        }
        if let Some((folder, taken_bytes)) = self.unopened.take() {
            let (scratch, disk) = (Scratch::create(&folder).ok()?, rustix::fs::statvfs(&folder).ok()?);
            let share_bytes = (disk.f_bavail * disk.f_frsize + taken_bytes) / SCRATCH_SHARE;
            self.scratch = Some((scratch, share_bytes.saturating_sub(taken_bytes)));
        }
        let ((scratch, left), bytes) = (self.scratch.as_mut()?, frame.len() as u64);
        *left = left.checked_sub(bytes)?;
        Some(Frame::OnScratch(scratch.append(&frame).ok()?, bytes))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_engine::Change;
    use lockstep_protocol::PartitionId;

    use super::frames::TakeChange;
    use super::*;

    fn pieces() -> Vec<Vec<u8>> {
        vec![vec![1; 10], Vec::new(), (0..1_500_000u32).map(|it| (it % 251) as u8).collect()]
    }

    /// Returns the copy, if it was kept.
    fn deliver(holdings: &mut Holdings) -> Option<Arc<Replica>> {
        let mut arrivals = holdings.arrivals();
        let mut receive = |frame: Vec<u8>| {
            arrivals.receive(frames::split(&frame).unwrap().1, Some(frame));
            Ok(())
        };
        let give = |take: TakeChange| pieces().iter().try_for_each(|piece| take(Change::Piece(piece)));
        frames::encode(Item::Graph(PartitionId(3)), give, &mut receive).unwrap();
        let (mut copies, has_kept_all) = arrivals.finish();
        assert_eq!(has_kept_all, copies.len() == 1);
        copies.pop().map(|(_, copy)| copy).inspect(|copy| holdings.count(copy))
    }

    fn read_back(copy: &Replica) -> Option<Vec<Vec<u8>>> {
        let mut pieces = Vec::new();
        let mut take = |piece: &[u8]| {
            pieces.push(piece.to_vec());
            Ok(())
        };
        copy.verified()?.read(&mut take).unwrap();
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
        assert_eq!((holdings.bytes(), read_back(&copy)), ((0, 0), None));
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
