//! Addressed messages for one shard, sorted in bounded memory.
//!
//! Messages are ordered by vertex and then by their own content, so the order in which they arrived
//! leaves no trace. They gather in a buffer, which is sealed into a sorted *run* when full; runs stay
//! in memory while the worker's allowance lasts, go to scratch after, and are merged as they are read. The last buffer
//! is read as it is if there is room for it, so with enough memory no run is ever written.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use lockstep_program::Datum;

use super::folder::{Folder, MakeRoom};
use super::unsorted::{Locate, Unsorted, order};
use crate::{Caller, Error, Extent, Result, Scratch};

/// A run is read and written a page at a time: vertex, message, vertex, message, ...
const PAGE_BYTES: usize = 32 << 10;
/// This many runs of one generation are merged into one, which bounds the pages open at once.
const FAN_IN: usize = 64;
/// A buffer's messages are numbered in 32 bits.
const MOST_BUFFER_BYTES: usize = 1 << 30;

/// A worker's room for messages that wait for their superstep, shared by all its sorters.
pub struct Spill {
    folder: Folder,
    allowance_bytes: AtomicUsize,
    held_bytes: AtomicUsize,
    spilled_bytes: AtomicU64,
    /// The size on scratch of the runs that still exist.
    scratch_bytes: AtomicU64,
}

impl Spill {
    pub fn new(folder: PathBuf) -> Spill {
        Spill {
            folder: Folder::new(folder, "cannot spill messages to"),
            allowance_bytes: 0.into(),
            held_bytes: 0.into(),
            spilled_bytes: 0.into(),
            scratch_bytes: 0.into(),
        }
    }

    pub fn when_full(&self, maker: Arc<dyn MakeRoom>) {
        self.folder.when_full(maker);
    }

    /// Half is for runs, and half for the buffers that they are made from.
    pub fn allow(&self, bytes: usize) {
        self.allowance_bytes.store(bytes, Relaxed);
    }

    /// The bytes written to scratch since this was last called.
    pub(crate) fn take_spilled_bytes(&self) -> u64 {
        self.spilled_bytes.swap(0, Relaxed)
    }

    /// Takes so many `bytes` of the runs' half of the allowance, if it has them.
    pub(crate) fn reserve(self: &Arc<Self>, bytes: usize) -> Option<Room> {
        let mut room = self.no_room();
        room.grow(bytes).then_some(room)
    }

    pub(crate) fn no_room(self: &Arc<Self>) -> Room {
        Room { spill: self.clone(), bytes: 0 }
    }

    fn hold(&self, bytes: usize) -> bool {
        let fits =
            |held: usize| Some(held + bytes).filter(|&held| held <= self.allowance_bytes.load(Relaxed) / 2);
        bytes == 0 || self.held_bytes.fetch_update(Relaxed, Relaxed, fits).is_ok()
    }

    /// Holds a copy of the `page` while the allowance lasts, and otherwise appends it to `scratch`.
    fn keep(&self, page: &[u8], scratch: &mut Option<Scratch>) -> Result<RunPage> {
        if self.hold(page.len()) {
            return Ok(RunPage::Held(page.to_vec()));
        }
        self.spilled_bytes.fetch_add(page.len() as u64, Relaxed);
        let append = |scratch: &mut Scratch| scratch.append(page);
        self.folder.write(scratch, false, self.scratch_bytes.load(Relaxed), append).map(RunPage::Spilled)
    }
}

/// Part of a [`Spill`]'s allowance, which is given back when this is dropped.
pub(crate) struct Room {
    spill: Arc<Spill>,
    bytes: usize,
}

impl Room {
    /// Returns whether the allowance has had so many more `bytes`.
    pub fn grow(&mut self, bytes: usize) -> bool {
        let fits = self.spill.hold(bytes);
        self.bytes += if fits { bytes } else { 0 };
        fits
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        let freed_bytes = self.bytes.saturating_sub(bytes);
        self.spill.held_bytes.fetch_sub(freed_bytes, Relaxed);
        self.bytes -= freed_bytes;
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

pub(crate) struct Run {
    pages: Vec<RunPage>,
    /// How many merges its messages have been through.
    generation: u32,
    scratch_bytes: u64,
    spill: Arc<Spill>,
}

enum RunPage {
    Held(Vec<u8>),
    Spilled(Extent),
}

impl Run {
    fn new(spill: &Arc<Spill>, generation: u32) -> Run {
        Run { pages: Vec::new(), generation, scratch_bytes: 0, spill: spill.clone() }
    }

    fn push(&mut self, bytes: &[u8], scratch: &mut Option<Scratch>) -> Result<()> {
        let page = self.spill.keep(bytes, scratch)?;
        if let RunPage::Spilled(_) = page {
            self.scratch_bytes += bytes.len() as u64;
            self.spill.scratch_bytes.fetch_add(bytes.len() as u64, Relaxed);
        }
        self.pages.push(page);
        Ok(())
    }

    /// Replaces the contents of `into`. False past the last page.
    pub fn read_page(&self, page: usize, into: &mut Vec<u8>) -> Result<bool> {
        match self.pages.get(page) {
            Some(RunPage::Held(bytes)) => bytes.clone_into(into),
            Some(RunPage::Spilled(extent)) => {
                Caller::waiting(|| extent.read(into)).map_err(|error| self.spill.folder.unfit(error))?
            }
            None => return Ok(false),
        }
        Ok(true)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.spill.scratch_bytes.fetch_sub(self.scratch_bytes, Relaxed);
        for page in &self.pages {
            if let RunPage::Held(bytes) = page {
                self.spill.held_bytes.fetch_sub(bytes.len(), Relaxed);
            }
        }
    }
}

/// Pages of any content, in the order in which they came. They share the allowance with the runs.
pub(crate) struct Pile {
    run: Run,
    scratch: Option<Scratch>,
}

impl Pile {
    pub fn new(spill: &Arc<Spill>) -> Pile {
        Pile { run: Run::new(spill, 0), scratch: None }
    }

    pub fn push(&mut self, page: &[u8]) -> Result<()> {
        self.run.push(page, &mut self.scratch)
    }

    /// Hands each page to `take`.
    pub fn read(self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (mut page, mut bytes) = (0, Vec::new());
        while self.run.read_page(page, &mut bytes)? {
            take(&bytes)?;
            page += 1;
        }
        Ok(())
    }
}

pub(crate) struct Sorter<M> {
    spill: Arc<Spill>,
    pub(super) buffer: Unsorted<M>,
    /// The buffer has this while it rests.
    pub(super) room: Option<Room>,
    limit_bytes: usize,
    pub(super) runs: Vec<Arc<Run>>,
    /// Runs that have not been merged have the first file to themselves, so that their merge frees it.
    files: [Option<Scratch>; 2],
}

impl<M: Datum> Sorter<M> {
    /// One of `sorters` that share the allowance.
    pub fn new(spill: &Arc<Spill>, sorters: usize) -> Sorter<M> {
        // A growing vector may take twice what it holds, and a thread that sorts one needs about as much again.
        let buffers = sorters + rayon::current_num_threads().min(sorters);
        let limit_bytes =
            (spill.allowance_bytes.load(Relaxed) / 4 / buffers).clamp(PAGE_BYTES, MOST_BUFFER_BYTES);
        Sorter {
            spill: spill.clone(),
            buffer: Unsorted::default(),
            room: None,
            limit_bytes,
            runs: Vec::new(),
            files: [None, None],
        }
    }

    #[inline]
    pub fn push(&mut self, vertex: u32, message: M) -> Result<()> {
        self.push_by_key(vertex.into(), message, &mut as_vertex)
    }

    /// All keys of one sorter must be of the kind that `locate` takes.
    #[inline]
    pub fn push_by_key(&mut self, key: u64, message: M, locate: Locate) -> Result<()> {
        self.buffer.push(key, message);
        self.seal_if_full(locate)
    }

    /// See [`Unsorted::push_encoded`].
    #[inline]
    pub fn push_encoded(&mut self, key: u64, message: (&[u8], usize), locate: Locate) -> Result<()> {
        self.buffer.push_encoded(key, message);
        self.seal_if_full(locate)
    }

    /// Gives up the messages that are in no run.
    pub fn take_buffer(&mut self) -> Unsorted<M> {
        std::mem::take(&mut self.buffer)
    }

    #[inline]
    fn seal_if_full(&mut self, locate: Locate) -> Result<()> {
        if self.buffer.bytes() >= self.limit_bytes { self.seal(locate) } else { Ok(()) }
    }

    /// Moves the buffer to the runs' half of the allowance, so that the next superstep's may fill. Returns whether there was
    /// room. If not, it must be [sealed](Self::seal).
    pub fn rest(&mut self) -> bool {
        self.room = self.spill.reserve(self.buffer.bytes());
        self.room.as_ref().inspect(|_| self.buffer.shrink()).is_some()
    }

    /// Returns all messages in runs.
    pub fn finish(mut self) -> Result<Vec<Arc<Run>>> {
        self.seal(&mut as_vertex).map(|()| self.runs)
    }

    /// Makes a run of the buffer.
    pub fn seal(&mut self, locate: Locate) -> Result<()> {
        if self.buffer.bytes() == 0 {
            return Ok(());
        }
        let (mut by_vertex, mut group) = (self.take_buffer().group(locate)?, Vec::new());
        self.room = None;
        self.write_run(0, |write| {
            while let Some(vertex) = by_vertex.next_vertex() {
                by_vertex.take(vertex, &mut group);
                group.sort_unstable_by(M::order);
                group.drain(..).try_for_each(|message| write((vertex, message)))?;
            }
            by_vertex.check()
        })?;
        while let Some(first) = self.runs.len().checked_sub(FAN_IN)
            && self.runs[first].generation == self.runs[self.runs.len() - 1].generation
        {
            let generation = self.runs[first].generation + 1;
            let mut merge = Merge::new(self.runs.split_off(first));
            self.write_run(generation, |write| merge.try_for_each(write))?;
            merge.finish()?;
            self.files[0] = None;
        }
        Ok(())
    }

    /// Writes a run of the messages that `produce` hands over, which must come in order.
    fn write_run(
        &mut self,
        generation: u32,
        produce: impl FnOnce(&mut dyn FnMut((u32, M)) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        let (mut run, mut page) = (Run::new(&self.spill, generation), Vec::new());
        let file = &mut self.files[usize::from(generation > 0)];
        produce(&mut |entry| {
            entry.encode(&mut page);
            if page.len() >= PAGE_BYTES {
                run.push(&page, file)?;
                page.clear();
            }
            Ok(())
        })?;
        if !page.is_empty() {
            run.push(&page, file)?;
        }
        self.runs.push(Arc::new(run));
        Ok(())
    }
}

/// Locates the keys of a sorter that is given vertices.
pub(crate) fn as_vertex(key: u64) -> Result<Option<u32>> {
    Ok(Some(key as u32))
}

/// Reads runs as one sorted stream. It ends early on an error, which [`Self::finish`] gives.
pub(crate) struct Merge<M> {
    cursors: Vec<Cursor>,
    heads: BinaryHeap<RunHead<M>>,
    failure: Option<Error>,
}

struct Cursor {
    run: Arc<Run>,
    next_page: usize,
    page: Vec<u8>,
    offset: usize,
}

struct RunHead<M> {
    entry: (u32, M),
    cursor: usize,
}

impl Cursor {
    #[inline]
    fn next<M: Datum>(&mut self, failure: &mut Option<Error>) -> Option<(u32, M)> {
        if self.offset == self.page.len() {
            let more = self.run.read_page(self.next_page, &mut self.page);
            more.map_err(|error| *failure = Some(error)).ok()?.then_some(())?;
            (self.next_page, self.offset) = (self.next_page + 1, 0);
        }
        let mut input = &self.page[self.offset..];
        let entry = Datum::decode(&mut input).expect("a message decodes as it was encoded");
        self.offset = self.page.len() - input.len();
        Some(entry)
    }
}

impl<M: Datum> Merge<M> {
    pub fn new(runs: Vec<Arc<Run>>) -> Merge<M> {
        let mut cursors: Vec<Cursor> =
            runs.into_iter().map(|run| Cursor { run, next_page: 0, page: Vec::new(), offset: 0 }).collect();
        let mut failure = None;
        let head = |(index, cursor): (usize, &mut Cursor)| {
            Some(RunHead { entry: cursor.next(&mut failure)?, cursor: index })
        };
        let heads = cursors.iter_mut().enumerate().filter_map(head).collect();
        Merge { cursors, heads, failure }
    }

    pub fn next_vertex(&self) -> Option<u32> {
        self.heads.peek().map(|head| head.entry.0)
    }

    /// Returns the next message if it is for this `vertex`.
    pub fn peek_for(&self, vertex: u32) -> Option<&M> {
        self.heads.peek().filter(|head| head.entry.0 == vertex).map(|head| &head.entry.1)
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn finish(self) -> Result<()> {
        self.failure.map_or(Ok(()), Err)
    }
}

impl<M: Datum> Iterator for Merge<M> {
    type Item = (u32, M);

    #[inline]
    fn next(&mut self) -> Option<(u32, M)> {
        let mut head = self.heads.peek_mut()?;
        Some(match self.cursors[head.cursor].next(&mut self.failure) {
            Some(entry) => std::mem::replace(&mut head.entry, entry),
            None => PeekMut::pop(head).entry,
        })
    }
}

/// Reversed, so that the heap's greatest is the first message.
impl<M: Datum> Ord for RunHead<M> {
    fn cmp(&self, other: &Self) -> Ordering {
        order(&other.entry, &self.entry)
    }
}

impl<M: Datum> PartialOrd for RunHead<M> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<M: Datum> PartialEq for RunHead<M> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<M: Datum> Eq for RunHead<M> {}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use lockstep_protocol::FailureReason;

    use super::*;
    use crate::spill::sorted::Sorted;

    #[test]
    fn a_scratch_folder_that_refuses_a_spill_is_not_taken_for_a_full_one() {
        let failure = |kind: ErrorKind| Spill::new("/scratch".into()).folder.unfit(kind.into());
        assert!(matches!(
            failure(ErrorKind::PermissionDenied),
            Error::FailureReason(FailureReason::Refused(_))
        ));
        assert!(matches!(failure(ErrorKind::StorageFull), Error::FailureReason(FailureReason::Unfit(_))));
    }

    #[test]
    fn a_message_that_came_encoded_and_does_not_decode_is_a_malformed_frame() {
        let spill = Arc::new(Spill::new(std::env::temp_dir()));
        let sorter = || {
            let mut sorter = Sorter::<String>::new(&spill, 1);
            sorter.push_encoded(7, (&[9; 10], 0), &mut as_vertex).unwrap();
            sorter
        };
        let reader = sorter().into_sorted(&mut as_vertex).unwrap().into_reader();
        let read = reader.read_by(|it| it.read(7, |_| {}, |messages| drop(messages.next().unwrap())));
        let combined = sorter().take_buffer().for_each(&mut as_vertex, |_, _| {});
        for outcome in [read, combined, sorter().finish().map(drop)] {
            assert_eq!(outcome, Err(Error::malformed_frame()));
        }
    }

    #[test]
    fn a_program_that_panics_for_lack_of_damaged_messages_is_not_blamed() {
        let folder = tempfile::tempdir().unwrap();
        let mut sorter = Sorter::new(&Arc::new(Spill::new(folder.path().into())), 1);
        sorter.push(7, 1u64).unwrap();
        let runs = sorter.finish().unwrap();
        let first = |messages: &mut dyn Iterator<Item = u64>| messages.next().unwrap();
        let read = || Sorted::of_runs(runs.clone()).into_reader().read_by(|it| it.read(7, |_| {}, first));
        assert_eq!(read().unwrap(), 1);
        let RunPage::Spilled(extent) = &runs[0].pages[0] else { panic!("nothing was spilled") };
        extent.damage();
        assert!(matches!(
            read(),
            Err(Error::FailureReason(FailureReason::Unfit(_) | FailureReason::Broken(_)))
        ));
    }
}
