//! Where the items that this member has received from its peers are kept.
//!
//! They are in memory up to an allowance, and beyond it in scratch files without names. A copy that finds no room is
//! dropped, since a partition can be read or built again. What arrives for its new owner waits in pages.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use lockstep_engine::{Error, Extent, Page, PageBuffer, PageKind, Pager, Result, Scratch};
use lockstep_protocol::FailureReason;
use lockstep_recovery::Item;
use parking_lot::Mutex;

use super::frames::{self, Label};

/// Copies take no more than one part in this many of the free scratch space, since the job needs it for messages.
const SCRATCH_SHARE: u64 = 4;

/// One item.
#[derive(Default)]
pub struct Replica {
    /// It has none if it was dropped for lack of room.
    frames: Mutex<Vec<Frame>>,
}

#[derive(Clone)]
enum Frame {
    InMemory(Arc<Vec<u8>>),
    OnScratch(Arc<Extent>, u64),
    Paged(Page),
}

/// Accounts for the copies that the state machine keeps for other members.
pub struct Holdings {
    folder: PathBuf,
    allowance_bytes: u64,
    copies: Vec<Weak<Replica>>,
}

/// The items of one round, as they arrive.
pub struct Arrivals {
    destination: Destination,
    whole: Vec<(Item, Arc<Replica>)>,
    /// `None` stands for an item that has been given up.
    partial: BTreeMap<Item, Option<Replica>>,
}

enum Destination {
    Holder(FrameRoom),
    Owner(Arc<Pager>),
}

/// What is left for the frames of one round. They share a file, which is freed with the last of them.
#[derive(Default)]
struct FrameRoom {
    memory_bytes: u64,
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

    /// Returns the item's bytes, unless they are damaged.
    pub fn read(&self) -> Option<Vec<u8>> {
        let (frames, mut bytes) = (self.frames(), Vec::new());
        for frame in &frames {
            bytes.extend_from_slice(frames::split(&frame.load().filter(|it| frames::is_sound(it))?)?.0);
        }
        (!frames.is_empty()).then_some(bytes)
    }

    /// This is for an item that [is sound](Self::is_sound).
    pub fn pass_on(&self, send: &mut dyn FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        self.load().try_for_each(|frame| send(Arc::unwrap_or_clone(frame?)))
    }

    pub fn uses_scratch(&self) -> bool {
        self.bytes().1 > 0
    }

    /// Returns the bytes that it takes in memory, and on scratch. The pager accounts for its own.
    fn bytes(&self) -> (u64, u64) {
        self.frames.lock().iter().fold((0, 0), |(in_memory, on_scratch), frame| match frame {
            Frame::InMemory(bytes) => (in_memory + bytes.capacity() as u64, on_scratch),
            Frame::OnScratch(_, bytes) => (in_memory, on_scratch + bytes),
            Frame::Paged(_) => (in_memory, on_scratch),
        })
    }

    fn frames(&self) -> Vec<Frame> {
        self.frames.lock().clone()
    }

    fn load(&self) -> impl Iterator<Item = Result<Arc<Vec<u8>>>> {
        let damaged =
            || Error::FailureReason(FailureReason::Broken("a copy on its scratch disk is damaged".into()));
        self.frames().into_iter().map(move |frame| frame.load().ok_or_else(damaged))
    }
}

impl Frame {
    fn load(&self) -> Option<Arc<Vec<u8>>> {
        let mut bytes = Vec::new();
        match self {
            Frame::InMemory(bytes) => Some(bytes.clone()),
            Frame::OnScratch(extent, _) => extent.read(&mut bytes).ok().map(|()| Arc::new(bytes)),
            Frame::Paged(page) => page.read(&mut PageBuffer::default()).ok().map(|it| Arc::new(it.to_vec())),
        }
    }
}

impl Holdings {
    pub fn new(folder: PathBuf) -> Holdings {
        Holdings { folder, allowance_bytes: 0, copies: Vec::new() }
    }

    /// Moves whatever exceeds the new allowance to scratch. What does not fit there stays until [`Self::shed`].
    pub fn allow_memory(&mut self, allowance_bytes: u64) {
        self.allowance_bytes = allowance_bytes;
        let mut room = FrameRoom { memory_bytes: allowance_bytes, ..self.room() };
        for copy in self.held() {
            for frame in &mut *copy.frames.lock() {
                if let Frame::InMemory(bytes) = frame
                    && let Some(placed) = room.place(bytes.clone())
                {
                    *frame = placed;
                }
            }
        }
    }

    /// Drops copies until the allowance is kept to.
    pub fn shed(&self) {
        let mut excess_bytes = self.bytes().0.saturating_sub(self.allowance_bytes);
        for copy in self.held() {
            let (in_memory, _) = copy.bytes();
            if excess_bytes > 0 && in_memory > 0 {
                excess_bytes = excess_bytes.saturating_sub(in_memory);
                copy.frames.lock().clear();
            }
        }
    }

    pub(super) fn arrivals(&mut self) -> Arrivals {
        self.copies.retain(|copy| copy.strong_count() > 0);
        Arrivals::new(Destination::Holder(self.room()))
    }

    pub(super) fn count(&mut self, copy: &Arc<Replica>) {
        self.copies.push(Arc::downgrade(copy));
    }

    fn held(&self) -> impl Iterator<Item = Arc<Replica>> {
        self.copies.iter().filter_map(Weak::upgrade)
    }

    /// Returns the bytes that the copies take in memory, and on scratch.
    fn bytes(&self) -> (u64, u64) {
        self.held().map(|copy| copy.bytes()).fold((0, 0), |all, one| (all.0 + one.0, all.1 + one.1))
    }

    fn room(&self) -> FrameRoom {
        let (in_memory, on_scratch) = self.bytes();
        let memory_bytes = self.allowance_bytes.saturating_sub(in_memory);
        FrameRoom { memory_bytes, unopened: Some((self.folder.clone(), on_scratch)), scratch: None }
    }
}

impl Arrivals {
    pub fn for_owner(pager: Arc<Pager>) -> Arrivals {
        Arrivals::new(Destination::Owner(pager))
    }

    fn new(destination: Destination) -> Arrivals {
        Arrivals { destination, whole: Vec::new(), partial: BTreeMap::new() }
    }

    /// Removes the partitions that have arrived whole.
    pub fn take_partitions(&mut self) -> Vec<(Item, Arc<Replica>)> {
        self.whole.extract_if(.., |(item, _)| *item != Item::Survey).collect()
    }

    /// Takes the next frame of an item. A holder gives up an item that finds no room.
    pub fn receive(&mut self, Label { item, is_last }: Label, frame: Vec<u8>) -> Result<()> {
        let so_far = self.partial.remove(&item).unwrap_or_else(|| Some(Replica::default()));
        let placed = match &mut self.destination {
            _ if so_far.is_none() => None,
            Destination::Holder(room) => room.place(Arc::new(frame)),
            Destination::Owner(pager) => Some(Frame::Paged(pager.keep(PageKind::Temporary, frame)?)),
        };
        let copy = so_far.zip(placed).map(|(mut copy, frame)| {
            copy.frames.get_mut().push(frame);
            copy
        });
        match copy {
            Some(copy) if is_last => self.whole.push((item, Arc::new(copy))),
            copy => drop(self.partial.insert(item, copy)),
        }
        Ok(())
    }

    /// Returns the items that have been kept.
    pub fn finish(self) -> Vec<(Item, Arc<Replica>)> {
        self.whole
    }
}

impl FrameRoom {
    fn place(&mut self, frame: Arc<Vec<u8>>) -> Option<Frame> {
        let Some(left) = self.memory_bytes.checked_sub(frame.capacity() as u64) else {
            return self.write(&frame);
        };
        self.memory_bytes = left;
        Some(Frame::InMemory(frame))
    }

    fn write(&mut self, frame: &[u8]) -> Option<Frame> {
        if let Some((folder, taken_bytes)) = self.unopened.take() {
            let (scratch, (free_bytes, _)) =
                (Scratch::create(&folder).ok()?, Scratch::disk_bytes(&folder).ok()?);
            let share_bytes = (free_bytes + taken_bytes) / SCRATCH_SHARE;
            self.scratch = Some((scratch, share_bytes.saturating_sub(taken_bytes)));
        }
        let ((scratch, left), bytes) = (self.scratch.as_mut()?, frame.len() as u64);
        *left = left.checked_sub(bytes)?;
        Some(Frame::OnScratch(Arc::new(scratch.append(frame).ok()?), bytes))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::PartitionId;

    use super::*;

    fn content() -> Vec<u8> {
        (0..1_500_000u32).map(|it| (it % 251) as u8).collect()
    }

    fn send_content(arrivals: &mut Arrivals) {
        let mut receive = |frame: Vec<u8>| arrivals.receive(frames::split(&frame).unwrap().1, frame);
        frames::encode(Item::Graph(PartitionId(3)), &content(), &mut receive).unwrap();
    }

    /// Returns the copy, if it was kept.
    fn deliver(holdings: &mut Holdings) -> Option<Arc<Replica>> {
        let mut arrivals = holdings.arrivals();
        send_content(&mut arrivals);
        arrivals.finish().pop().map(|(_, copy)| copy).inspect(|copy| holdings.count(copy))
    }

    #[test]
    fn a_copy_moves_to_scratch_when_memory_is_taken_away() {
        let mut holdings = Holdings::new(std::env::temp_dir());
        holdings.allow_memory(1 << 20);
        let copy = deliver(&mut holdings).unwrap();
        assert!((1..=1 << 20).contains(&holdings.bytes().0));
        holdings.allow_memory(0);
        assert_eq!((holdings.bytes().0, copy.read()), (0, Some(content())));
        drop(copy);
        assert_eq!(holdings.bytes(), (0, 0));
    }

    #[test]
    fn what_arrives_for_its_owner_takes_no_more_memory_than_pages_may() {
        let pager = Pager::new(std::env::temp_dir());
        pager.allow(1 << 20).unwrap();
        let mut arrivals = Arrivals::for_owner(pager.clone());
        send_content(&mut arrivals);
        assert!(pager.held_bytes() <= 1 << 20 && pager.scratch_bytes() > 400_000);
        assert_eq!(arrivals.finish()[0].1.read(), Some(content()));
    }

    #[test]
    fn a_copy_that_fits_nowhere_is_dropped_whole() {
        let mut holdings = Holdings::new("/dev/null/scratch".into());
        holdings.allow_memory(1 << 20);
        assert!(deliver(&mut holdings).is_none());
        holdings.allow_memory(2 << 20);
        let copy = deliver(&mut holdings).unwrap();
        holdings.allow_memory(1 << 20);
        holdings.shed();
        assert_eq!((holdings.bytes(), copy.read()), ((0, 0), None));
    }

    #[test]
    fn a_flipped_bit_is_noticed() {
        let mut holdings = Holdings::new(std::env::temp_dir());
        holdings.allow_memory(u64::MAX);
        let copy = deliver(&mut holdings).unwrap();
        match &mut copy.frames.lock()[2] {
            Frame::InMemory(frame) => Arc::make_mut(frame)[1000] ^= 1,
            _ => unreachable!("there is memory for all"),
        }
        assert!(copy.read().is_none() && !copy.is_sound());
    }
}
