//! The items that this member has received from its peers.
//!
//! They are kept in memory up to an allowance, and beyond it in scratch files without names, so none outlives the
//! process. A copy for which there is no room, or that is found damaged, is dropped, and that is all that it costs.

use std::collections::BTreeMap;
use std::path::PathBuf;

use lockstep_engine::{Extent, Scratch};

use super::Item;
use super::frames::{self, Ends, Label};

/// Copies take no more than one part in this many of the free scratch space, since the job needs it for messages.
const SCRATCH_SHARE: u64 = 4;

pub struct Copies {
    folder: PathBuf,
    whole: BTreeMap<Item, Vec<Frame>>,
    /// `None` stands for an item that has been given up.
    arriving: BTreeMap<Item, Option<Vec<Frame>>>,
    allowance_bytes: u64,
    room: Room,
}

enum Frame {
    InMemory(Vec<u8>),
    OnScratch(Extent, u64),
}

/// What is left for the frames of one round. They share a file, which is freed with the last of them.
#[derive(Default)]
struct Room {
    memory_bytes: u64,
    /// This is looked up when it is first needed.
    scratch: Option<Option<(Scratch, u64)>>,
}

impl Frame {
    /// Gives the bytes that it takes in memory and on scratch.
    fn bytes(&self) -> [u64; 2] {
        match self {
            Frame::InMemory(frame) => [frame.capacity() as u64, 0],
            Frame::OnScratch(_, bytes) => [0, *bytes],
        }
    }

    /// Gives `None` if the frame is damaged.
    fn read(&self) -> Option<Vec<u8>> {
        let mut frame = Vec::new();
        match self {
            Frame::InMemory(bytes) => frame.clone_from(bytes),
            Frame::OnScratch(extent, _) => extent.read(&mut frame).ok()?,
        }
        frames::is_sound(&frame).then_some(frame)
    }
}

impl Copies {
    pub fn new(folder: PathBuf) -> Copies {
        let (whole, arriving) = Default::default();
        Copies { folder, whole, arriving, allowance_bytes: 0, room: Room::default() }
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.whole.keys().copied()
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Item) -> bool) {
        self.whole.retain(|&item, _| is_wanted(item));
    }

    /// Moves whatever exceeds the new allowance to scratch.
    pub fn allow_memory(&mut self, allowance_bytes: u64) {
        self.allowance_bytes = allowance_bytes;
        self.begin_round();
        if self.bytes()[0] <= allowance_bytes {
            return;
        }
        let scratch = Some(self.open_scratch());
        self.room = Room { memory_bytes: allowance_bytes, scratch };
        for (item, frames) in std::mem::take(&mut self.whole) {
            let place = |frame| match frame {
                Frame::InMemory(frame) => self.place(frame),
                on_scratch => Some(on_scratch),
            };
            let placed: Option<Vec<Frame>> = frames.into_iter().map(place).collect();
            self.whole.extend(placed.map(|frames| (item, frames)));
        }
        self.end_round();
    }

    pub fn begin_round(&mut self) {
        self.arriving.clear();
        self.room =
            Room { memory_bytes: self.allowance_bytes.saturating_sub(self.bytes()[0]), scratch: None };
    }

    pub fn receive(&mut self, Label { item, ends }: Label, frame: Vec<u8>) {
        let so_far = self.arriving.remove(&item).unwrap_or(Some(Vec::new()));
        let frames = so_far.and_then(|mut frames| {
            frames.push(self.place(frame)?);
            Some(frames)
        });
        match frames {
            Some(frames) if ends == Ends::Item => drop(self.whole.insert(item, frames)),
            frames => drop(self.arriving.insert(item, frames)),
        }
    }

    /// Says whether every item of the round has been kept.
    pub fn end_round(&mut self) -> bool {
        self.room = Room::default();
        std::mem::take(&mut self.arriving).is_empty()
    }

    /// Gives the item's frames in order, with `None` for a damaged one.
    pub fn read(&self, item: Item) -> impl Iterator<Item = Option<Vec<u8>>> {
        self.whole.get(&item).into_iter().flatten().map(Frame::read)
    }

    /// Gives `None` if the item is absent or damaged.
    pub fn read_all(&self, item: Item) -> Option<Vec<Vec<u8>>> {
        self.whole.get(&item)?.iter().map(Frame::read).collect()
    }

    fn bytes(&self) -> [u64; 2] {
        let frames = self.whole.values().flatten().map(Frame::bytes);
        frames.fold([0, 0], |sum, bytes| [sum[0] + bytes[0], sum[1] + bytes[1]])
    }

    fn place(&mut self, frame: Vec<u8>) -> Option<Frame> {
        if let Some(left) = self.room.memory_bytes.checked_sub(frame.capacity() as u64) {
            self.room.memory_bytes = left;
            return Some(Frame::InMemory(frame));
        }
        if self.room.scratch.is_none() {
            self.room.scratch = Some(self.open_scratch());
        }
        let ((scratch, left), bytes) = (self.room.scratch.as_mut()?.as_mut()?, frame.len() as u64);
        *left = left.checked_sub(bytes)?;
        Some(Frame::OnScratch(scratch.append(&frame).ok()?, bytes))
    }

    /// Also gives how many bytes may be written to the file.
    fn open_scratch(&self) -> Option<(Scratch, u64)> {
        let scratch = Scratch::create(&self.folder).ok()?;
        let (disk, taken_bytes) = (rustix::fs::statvfs(&self.folder).ok()?, self.bytes()[1]);
        let share_bytes = (disk.f_bavail * disk.f_frsize + taken_bytes) / SCRATCH_SHARE;
        Some((scratch, share_bytes.saturating_sub(taken_bytes)))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::PartitionId;

    use super::*;

    const ITEM: Item = Item::Graph(PartitionId(3));

    fn pieces() -> [Vec<u8>; 3] {
        [vec![1; 10], Vec::new(), (0..1_500_000u32).map(|it| (it % 251) as u8).collect()]
    }

    /// Says whether the item was kept.
    fn deliver(copies: &mut Copies) -> bool {
        copies.begin_round();
        let mut receive = |frame: Vec<u8>| {
            copies.receive(frames::split(&frame).unwrap().1, frame);
            Ok(())
        };
        frames::encode(ITEM, |take| pieces().iter().try_for_each(|it| take(it)), &mut receive).unwrap();
        copies.end_round()
    }

    fn read_back(copies: &Copies) -> Option<Vec<Vec<u8>>> {
        let mut pieces = Vec::new();
        let mut take = |piece: &[u8]| {
            pieces.push(piece.to_vec());
            Ok(())
        };
        frames::decode(&copies.read_all(ITEM)?, &mut take).unwrap();
        Some(pieces)
    }

    #[test]
    fn a_copy_moves_to_scratch_when_memory_is_taken_away() {
        let mut copies = Copies::new(std::env::temp_dir());
        copies.allow_memory(1 << 20);
        assert!(deliver(&mut copies));
        assert!((1..=1 << 20).contains(&copies.bytes()[0]));
        copies.allow_memory(0);
        assert_eq!((copies.bytes()[0], read_back(&copies)), (0, Some(pieces().into())));
    }

    #[test]
    fn a_copy_that_fits_nowhere_is_dropped_whole() {
        let mut copies = Copies::new("/dev/null/scratch".into());
        copies.allow_memory(1 << 20);
        assert!(!deliver(&mut copies));
        assert_eq!((copies.items().count(), copies.bytes()), (0, [0, 0]));
    }

    #[test]
    fn a_flipped_bit_is_noticed() {
        let mut copies = Copies::new(std::env::temp_dir());
        copies.allow_memory(u64::MAX);
        assert!(deliver(&mut copies));
        let Frame::InMemory(frame) = &mut copies.whole.get_mut(&ITEM).unwrap()[2] else { unreachable!() };
        frame[1000] ^= 1;
        assert_eq!(read_back(&copies), None);
    }
}
