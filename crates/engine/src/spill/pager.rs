//! A buffer pool for bytes that never change. A [`Page`] lies in memory while its [`Pager`]'s allowance has room, and
//! otherwise on scratch.
//!
//! Invariant: a read returns exactly the bytes that were kept, or an error. So no result depends on where a page lies.
//!
//! A page that needs room evicts those of lower [kinds](PageKind), but never of its own. Supersteps read their pages in a
//! cycle, for which keeping a fixed subset is best, and evicting the least recently used would keep nothing.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use bytemuck::Pod;
use lockstep_graph::ListPlace;
use parking_lot::Mutex;

use super::folder::{Folder, MakeRoom};
use super::prefetcher::{Prefetcher, Urgency};
use super::scratch::AlignedBuffer;
use crate::{Caller, Error, Extent, Result, SCRATCH_USAGE, Scratch};

/// A new file is begun once the last has this share of what its kind has on scratch, which keeps the open files few.
const FILE_SHARE: u64 = 8;
const LEAST_FILE_BYTES: u64 = 1 << 20;
/// The buffers for reading ahead take up to this share of the allowance, and no more than so many bytes.
const PREFETCH_SHARE: u64 = 4;
const PREFETCH_BYTES: u64 = 8 << 20;
/// A tape on scratch has buffers for this share of the allowance or of itself besides, and for no more than so many bytes.
const WINDOW_SHARE: u64 = 8;
const MOST_WINDOW_BYTES: u64 = 512 << 20;
/// The heap is trimmed whenever this share of the allowance has been evicted, or so many bytes if that is more.
const TRIMMED_SHARE: u64 = 64;
const LEAST_TRIMMED_BYTES: u64 = 4 << 20;

/// What memory is used for, from the use that gains least by it to the one that gains most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PageKind {
    /// A partition's own copy of its edges, which dense supersteps do not read.
    Partition,
    /// What loading or planning writes once and reads once.
    Temporary,
    /// The part of the tape that leads to sinks, which most supersteps skip.
    SinkTape,
    /// The vertices' send indices, which take an eighth of their size on scratch.
    SendIndexes,
    /// What every dense superstep reads.
    Tape,
    /// Lists of the vertices' edges, in small pages that a sparse superstep reads here and there.
    EdgeLists,
    /// A partition's edges from hubs, which dense supersteps read as they are.
    HubEdges,
    /// What every superstep reads, however few vertices are active.
    Vertices,
    /// What a superstep writes and the next one reads.
    Messages,
    /// Working memory that saves more time than any page does.
    Working,
}

impl PageKind {
    /// The pages of a plan are dropped together, and so are those of a superstep. Their space is freed with their files, which
    /// takes far less time than punching a hole for each.
    fn is_freed_singly(self) -> bool {
        matches!(self, PageKind::Partition | PageKind::Temporary | PageKind::HubEdges)
    }

    /// Such a page is read through the page cache, where it may still be. The others are read with direct I/O.
    fn is_cached(self) -> bool {
        self.is_read_once() || self == PageKind::EdgeLists
    }

    fn is_read_once(self) -> bool {
        matches!(self, PageKind::Temporary | PageKind::Messages)
    }
}

/// Compresses a page while that is on scratch.
pub(crate) trait Codec: Send + Sync {
    fn compress(&self, bytes: &[u8]) -> Vec<u8>;

    /// Restores the `bytes`, which are aligned for any plain type.
    fn decompress(&self, compressed: &[u8], bytes: &mut [u8]);
}

impl Codec for ListPlace {
    fn compress(&self, bytes: &[u8]) -> Vec<u8> {
        ListPlace::compress(*self, bytes)
    }

    fn decompress(&self, compressed: &[u8], bytes: &mut [u8]) {
        ListPlace::decompress(*self, compressed, bytes);
    }
}

/// Holds [reservations](Reservation) that it can do without.
pub(crate) trait GiveWay: Send + Sync {
    /// Lets go of some, and returns whether it had any.
    fn give_way(&self) -> bool;
}

pub struct Pager {
    folder: Folder,
    allowance_bytes: AtomicU64,
    /// This is what the prefetcher leaves of the allowance.
    most_held_bytes: AtomicU64,
    held_bytes: AtomicU64,
    prefetcher: Arc<Prefetcher>,
    /// See [`Self::open_window`].
    window_bytes: AtomicU64,
    trim: OnceLock<fn()>,
    first_to_go: OnceLock<Weak<dyn GiveWay>>,
    /// This much has been evicted since the heap was last trimmed.
    untrimmed_bytes: AtomicU64,
    peak_scratch_bytes: AtomicU64,
    serials: AtomicU64,
    failed_reads: AtomicU64,
    /// The pages that are in memory, in the order in which they are evicted.
    held: Mutex<BTreeMap<Key, Weak<PageEntry>>>,
    /// Each kind is appended to a file of its own, so that its pages lie in the order in which they are read.
    files: [Files; PageKind::Working as usize + 1],
}

#[derive(Default)]
struct Files {
    newest: Mutex<Option<Scratch>>,
    /// This is the size of the pages in all of them.
    bytes: AtomicU64,
}

/// The number is a page's serial with its bits reversed. Evicted pages are thus spread evenly among the others, and the
/// disk can read ahead while those are computed on.
type Key = (PageKind, u64);

/// Part of a pager's allowance, which is given back when this is dropped.
pub struct Reservation {
    pager: Arc<Pager>,
    bytes: u64,
}

/// A handle on some bytes. Their memory is freed with the last handle, and their scratch space then or soon after.
#[derive(Clone)]
pub struct Page(Arc<PageEntry>);

struct PageEntry {
    pager: Arc<Pager>,
    key: Key,
    len: usize,
    codec: Option<Box<dyn Codec>>,
    /// See [`PageKind::is_freed_singly`].
    is_freed_singly: bool,
    /// It is taken only when the entry is dropped.
    place: Mutex<Option<Place>>,
}

#[derive(Clone)]
enum Place {
    Memory(Arc<Held>),
    /// The number is that of the pager's reads that had failed when the page was written.
    Scratch(Arc<Extent>, u64),
}

struct Held {
    items: Box<dyn Items>,
    _reservation: Reservation,
}

/// An array of any plain type, which thus keeps that type's alignment.
trait Items: Send + Sync {
    fn bytes(&self) -> &[u8];
}

impl<T: Pod + Send + Sync> Items for Vec<T> {
    fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(self)
    }
}

/// Working memory for reading pages. It keeps the page that was read last in memory.
#[derive(Default)]
pub struct PageBuffer {
    held: Option<Arc<Held>>,
    from_scratch: AlignedBuffer,
    decompressed: AlignedBuffer,
}

impl Pager {
    /// Returns a pager without limits, which uses its scratch `folder` only once it has an [allowance](Self::allow).
    pub fn new(folder: PathBuf) -> Arc<Pager> {
        Arc::new(Pager {
            folder: Folder::new(folder, "cannot spill the graph's pages to"),
            allowance_bytes: u64::MAX.into(),
            most_held_bytes: u64::MAX.into(),
            held_bytes: 0.into(),
            prefetcher: Arc::default(),
            window_bytes: 0.into(),
            trim: OnceLock::new(),
            first_to_go: OnceLock::new(),
            untrimmed_bytes: 0.into(),
            peak_scratch_bytes: 0.into(),
            serials: 0.into(),
            failed_reads: 0.into(),
            held: Mutex::default(),
            files: Default::default(),
        })
    }

    /// Sets how much memory the pages and reservations may take together, and evicts the pages that exceed it.
    pub fn allow(&self, bytes: u64) -> Result<()> {
        // A stage has ended, and the next may count on all the scratch space that it freed.
        Scratch::punch_dead_ranges();
        self.allowance_bytes.store(bytes, Relaxed);
        self.divide_allowance(0)
    }

    /// Lowers the allowance to so many `bytes` less than is held now. Returns whether that has evicted anything.
    pub fn give_back(&self, bytes: u64) -> bool {
        let (held_bytes, has_pages) = (self.held_bytes(), !self.held.lock().is_empty());
        self.allowance_bytes.fetch_min(held_bytes.saturating_sub(bytes), Relaxed);
        self.divide_allowance(0).is_ok() && has_pages
    }

    /// Sets memory aside for reading far ahead, if much of the tape is on scratch, and returns how much. A superstep alternates
    /// between mostly reading and mostly sending, and this lets the disk work through both. It lasts until the next allowance.
    pub(crate) fn open_window(&self) -> Result<u64> {
        let tape_bytes = self.files[PageKind::Tape as usize].bytes.load(Relaxed);
        let bytes = (self.allowance_bytes().min(tape_bytes) / WINDOW_SHARE).min(MOST_WINDOW_BYTES);
        let has_room =
            || Scratch::disk_bytes(self.folder()).is_ok_and(|(free, _)| free >= self.allowance_bytes() / 2);
        if bytes > (2 * self.window_bytes.load(Relaxed)).max(PREFETCH_BYTES) && has_room() {
            self.divide_allowance(bytes)?;
        }
        Ok(self.window_bytes.load(Relaxed))
    }

    fn divide_allowance(&self, window_bytes: u64) -> Result<()> {
        self.window_bytes.store(window_bytes, Relaxed);
        let bytes = self.allowance_bytes();
        let bytes =
            bytes - self.prefetcher.allow((bytes / PREFETCH_SHARE).min(PREFETCH_BYTES) + window_bytes);
        self.most_held_bytes.store(bytes, Relaxed);
        while self.held_bytes() > bytes && self.evict_one_below(PageKind::Working)? {}
        Ok(())
    }

    pub fn when_full(&self, maker: Arc<dyn MakeRoom>) {
        self.folder.when_full(maker);
    }

    /// Frees so many `bytes` of scratch space for other uses, by the means that [make room](Self::when_full) for pages.
    pub fn free_up_scratch(&self, bytes: u64) {
        self.folder.free_up(bytes, self.scratch_bytes());
    }

    /// Evicted pages leave holes in the heap, which what replaces them may not fit. `trim` is to return those to the system.
    pub fn after_evictions(&self, trim: fn()) {
        self.trim.get_or_init(|| trim);
    }

    /// No page is evicted while this `holder` can give way.
    pub(crate) fn before_evictions(&self, holder: Weak<dyn GiveWay>) {
        self.first_to_go.get_or_init(|| holder);
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn allowance_bytes(&self) -> u64 {
        self.allowance_bytes.load(Relaxed)
    }

    /// Returns the memory that pages and reservations take now.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    /// Returns the size of the pages that are on scratch now.
    pub fn scratch_bytes(&self) -> u64 {
        self.files.iter().map(|files| files.bytes.load(Relaxed)).sum()
    }

    /// Returns how many reads of scratch have failed. Each one [spoils](Page::is_spoilt) all pages that were there.
    pub(crate) fn failed_reads(&self) -> u64 {
        self.failed_reads.load(Relaxed)
    }

    /// Returns whether memory has been too short for any page of this `kind`.
    pub fn has_on_scratch(&self, kind: PageKind) -> bool {
        self.files[kind as usize].bytes.load(Relaxed) > 0
    }

    /// Returns the most that [`Self::scratch_bytes`] has been since this was last called.
    pub fn take_peak_scratch_bytes(&self) -> u64 {
        self.peak_scratch_bytes.swap(self.scratch_bytes(), Relaxed)
    }

    /// Takes so many `bytes` of the allowance, if that is possible by evicting pages of lower kinds.
    pub fn reserve(self: &Arc<Self>, kind: PageKind, bytes: u64) -> Result<Option<Reservation>> {
        let most_bytes = self.most_held_bytes.load(Relaxed);
        let fits = |held: u64| held.checked_add(bytes).filter(|&held| held <= most_bytes);
        while self.held_bytes.fetch_update(Relaxed, Relaxed, fits).is_err() {
            if bytes > most_bytes || !self.evict_one_below(kind)? {
                return Ok(None);
            }
        }
        Ok(Some(Reservation { pager: self.clone(), bytes }))
    }

    /// Makes a page of the `items`, without copying them if there is room in memory.
    pub fn keep<T: Pod + Send + Sync>(self: &Arc<Self>, kind: PageKind, items: Vec<T>) -> Result<Page> {
        self.keep_coded(kind, items, None)
    }

    /// As [`Self::keep`], for items that may hold a list of `ids`, which then takes less room on scratch.
    pub fn keep_with_ids<T: Pod + Send + Sync>(
        self: &Arc<Self>,
        kind: PageKind,
        items: Vec<T>,
        ids: Option<ListPlace>,
    ) -> Result<Page> {
        self.keep_coded(kind, items, ids.map(|ids| Box::new(ids) as _))
    }

    /// As [`Self::keep`], for items that a `codec` makes smaller on scratch.
    pub(crate) fn keep_coded<T: Pod + Send + Sync>(
        self: &Arc<Self>,
        kind: PageKind,
        mut items: Vec<T>,
        codec: Option<Box<dyn Codec>>,
    ) -> Result<Page> {
        self.take_coded(kind, &mut items, codec)
    }

    /// As [`Self::keep`], but the caller still has the `items` if this fails.
    pub fn take<T: Pod + Send + Sync>(self: &Arc<Self>, kind: PageKind, items: &mut Vec<T>) -> Result<Page> {
        self.take_coded(kind, items, None)
    }

    fn take_coded<T: Pod + Send + Sync>(
        self: &Arc<Self>,
        kind: PageKind,
        items: &mut Vec<T>,
        codec: Option<Box<dyn Codec>>,
    ) -> Result<Page> {
        let len = items.bytes().len();
        let Some(_reservation) = self.reserve(kind, len as u64)? else {
            let place = self.append(kind, items.bytes(), codec.as_deref())?;
            return Ok(self.page(kind, len, codec, place));
        };
        items.shrink_to_fit();
        let held = Held { items: Box::new(std::mem::take(items)), _reservation };
        let page = self.page(kind, len, codec, Place::Memory(Arc::new(held)));
        self.held.lock().insert(page.0.key, Arc::downgrade(&page.0));
        Ok(page)
    }

    /// Makes a page on scratch, whether or not there is room in memory.
    pub fn write(self: &Arc<Self>, kind: PageKind, bytes: &[u8]) -> Result<Page> {
        Ok(self.page(kind, bytes.len(), None, self.append(kind, bytes, None)?))
    }

    fn page(
        self: &Arc<Self>,
        kind: PageKind,
        len: usize,
        codec: Option<Box<dyn Codec>>,
        place: Place,
    ) -> Page {
        let key = (kind, self.serials.fetch_add(1, Relaxed).reverse_bits());
        let place = Mutex::new(Some(place));
        Page(Arc::new(PageEntry {
            pager: self.clone(),
            key,
            len,
            codec,
            is_freed_singly: kind.is_freed_singly(),
            place,
        }))
    }

    fn append(&self, kind: PageKind, bytes: &[u8], codec: Option<&dyn Codec>) -> Result<Place> {
        let compressed = codec.map(|codec| codec.compress(bytes));
        let bytes = compressed.as_deref().unwrap_or(bytes);
        let files = &self.files[kind as usize];
        let mut file = Caller::waiting(|| files.newest.lock());
        let own_bytes = self.scratch_bytes();
        file.take_if(|file| file.bytes() >= LEAST_FILE_BYTES.max(files.bytes.load(Relaxed) / FILE_SHARE));
        let extent =
            self.folder.write(&mut file, !kind.is_cached(), own_bytes, |file| file.append_uncached(bytes))?;
        files.bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.peak_scratch_bytes.fetch_max(self.scratch_bytes(), Relaxed);
        Ok(Place::Scratch(Arc::new(extent), self.failed_reads.load(Relaxed)))
    }

    /// Returns whether there was a page of a lower kind in memory. One that cannot be written stays there.
    fn evict_one_below(&self, kind: PageKind) -> Result<bool> {
        let held_bytes = self.held_bytes();
        if self.first_to_go.get().and_then(Weak::upgrade).is_some_and(|holder| holder.give_way()) {
            self.count_eviction(held_bytes.saturating_sub(self.held_bytes()));
            return Ok(true);
        }
        let first = self.held.lock().first_entry().filter(|first| first.key().0 < kind).map(|it| it.remove());
        let Some(victim) = first else { return Ok(false) };
        if let Some(entry) = victim.upgrade()
            && let Place::Memory(held) = entry.place()
        {
            let written = self.append(entry.key.0, held.items.bytes(), entry.codec.as_deref());
            *entry.place.lock() =
                Some(written.inspect_err(|_| _ = self.held.lock().insert(entry.key, victim))?);
            drop(held);
            self.count_eviction(entry.len as u64);
        }
        Ok(true)
    }

    fn count_eviction(&self, bytes: u64) {
        let due_bytes = LEAST_TRIMMED_BYTES.max(self.allowance_bytes() / TRIMMED_SHARE);
        if self.untrimmed_bytes.fetch_add(bytes, Relaxed) + bytes >= due_bytes {
            self.untrimmed_bytes.store(0, Relaxed);
            self.trim.get().inspect(|trim| trim());
        }
    }

    /// Damages every page of these that is on scratch.
    #[cfg(test)]
    pub(crate) fn damage<'a>(pages: impl IntoIterator<Item = &'a Page>) {
        for page in pages {
            if let Place::Scratch(extent, _) = page.0.place() {
                extent.damage();
            }
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pager.held_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl PageEntry {
    fn place(&self) -> Place {
        self.place.lock().clone().expect("it has a place until it is dropped")
    }
}

impl Drop for PageEntry {
    fn drop(&mut self) {
        match self.place.get_mut().take() {
            Some(Place::Scratch(extent, _)) => {
                let files = &self.pager.files[self.key.0 as usize];
                if files.bytes.fetch_sub(extent.bytes() as u64, Relaxed) == extent.bytes() as u64 {
                    drop(files.newest.try_lock().and_then(|mut file| file.take()));
                }
                Caller::waiting(|| {
                    Arc::into_inner(extent).filter(|_| self.is_freed_singly).map(Extent::free)
                });
            }
            _ => _ = self.pager.held.lock().remove(&self.key),
        }
    }
}

impl Page {
    pub fn len(&self) -> usize {
        self.0.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Drops the handle. If it is the last, the page's scratch space is freed at once, whatever its kind.
    pub fn free(self) {
        Arc::into_inner(self.0).iter_mut().for_each(|entry| entry.is_freed_singly = true);
    }

    /// Returns the room that it takes where it lies now.
    pub fn stored_bytes(&self) -> usize {
        match self.0.place() {
            Place::Memory(_) => self.len(),
            Place::Scratch(extent, _) => extent.bytes(),
        }
    }

    /// Reads a page that was made of such items.
    pub fn read_as<'a, T: Pod>(&self, buffer: &'a mut PageBuffer) -> Result<&'a [T]> {
        self.read(buffer).map(bytemuck::cast_slice)
    }

    /// Returns the page's bytes. A page that is in memory is not copied.
    pub fn read<'a>(&self, buffer: &'a mut PageBuffer) -> Result<&'a [u8]> {
        buffer.held = None;
        let extent = match self.0.place() {
            Place::Memory(held) => return Ok(buffer.held.insert(held).items.bytes()),
            Place::Scratch(extent, _) => extent,
        };
        let PageEntry { pager, key: (kind, serial), len, codec, .. } = &*self.0;
        let blocks = buffer.from_scratch.blocks(extent.bytes());
        let read = || match extent.is_direct() {
            true => pager.prefetcher.read(*serial, &extent, blocks),
            false => extent.read_cached(blocks),
        };
        Caller::waiting(|| SCRATCH_USAGE.wait_for(read)).and_then(|()| extent.verify(blocks)).map_err(
            |error| {
                pager.failed_reads.fetch_add(1, Relaxed);
                let folder = pager.folder.path().display();
                Error::broken(format!("cannot read a page of the graph back from {folder}: {error}"))
            },
        )?;
        let Some(codec) = codec else { return Ok(&buffer.from_scratch.blocks(*len)[..*len]) };
        let bytes = &mut buffer.decompressed.blocks(*len)[..*len];
        codec.decompress(&blocks[..extent.bytes()], bytes);
        if kind.is_read_once() {
            // The plan holds many of these at once.
            buffer.from_scratch = AlignedBuffer::default();
        }
        Ok(bytes)
    }

    /// Returns whether this page was on scratch when any read failed, so that what it holds must be got again. Damage seldom
    /// stops at one page, and finding the others one by one would cost an attempt each.
    pub fn is_spoilt(&self) -> bool {
        matches!(self.0.place(), Place::Scratch(_, failed_reads) if failed_reads < self.0.pager.failed_reads.load(Relaxed))
    }

    pub fn is_on_scratch(&self) -> bool {
        matches!(self.0.place(), Place::Scratch(..))
    }

    /// Begins to read the page in the background if it is on scratch, and returns whether it is.
    pub fn read_ahead(&self) -> bool {
        self.request(Urgency::InTurn)
    }

    /// As [`Self::read_ahead`], but before the pages that have been asked for already.
    pub(crate) fn read_next(&self) {
        self.request(Urgency::Next);
    }

    fn request(&self, urgency: Urgency) -> bool {
        let Place::Scratch(extent, _) = self.0.place() else { return false };
        Caller::waiting(|| match extent.is_direct() {
            true => self.0.pager.prefetcher.request(self.0.key.1, &extent, urgency),
            false => extent.read_ahead(),
        });
        true
    }
}

#[cfg(test)]
mod tests {
    use lockstep_graph::{Packed, words};
    use lockstep_protocol::FailureReason;

    use super::PageKind::*;
    use super::*;

    fn pager(allowance_bytes: u64) -> (Arc<Pager>, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let pager = Pager::new(folder.path().into());
        pager.allow(allowance_bytes).unwrap();
        (pager, folder)
    }

    fn contents(page: &Page) -> Vec<u8> {
        page.read(&mut PageBuffer::default()).unwrap().to_vec()
    }

    #[test]
    fn pages_read_back_wherever_they_lie_and_free_their_room() {
        let (pager, _folder) = pager(10_000);
        let all = [0, 1, 4095, 4097, 9000, 0, 70_000]
            .map(|len| Vec::from_iter((0..len).map(|it| (it % 251) as u8)));
        let pages = all.clone().map(|bytes| pager.keep(Tape, bytes).unwrap());
        assert_eq!((pager.held_bytes(), pager.scratch_bytes()), (8193, 79_000));
        for allowance_bytes in [10_000, 5000, 0] {
            pager.allow(allowance_bytes).unwrap();
            assert!(pager.held_bytes() <= allowance_bytes);
            let mut buffer = PageBuffer::default();
            for (page, bytes) in pages.iter().zip(&all) {
                let read = page.read(&mut buffer).unwrap();
                assert!(read == bytes);
            }
        }
        let [.., freed, _, last] = pages;
        drop(freed);
        assert_eq!(contents(&last), all[6]);
    }

    #[test]
    fn pages_read_back_in_any_order_on_any_thread_whatever_was_read_ahead() {
        let (pager, _folder) = pager(8 << 20);
        let bytes = |nth: usize| Vec::from_iter((0..nth * nth * 997).map(|it| ((it + nth) % 251) as u8));
        let mut pages = Vec::from_iter((0..40).map(|nth| pager.write(Tape, &bytes(nth)).unwrap()));
        pages.iter().rev().for_each(|page| assert!(page.read_ahead()));
        pages.truncate(37);
        std::thread::scope(|scope| {
            for step in [1, 5, 36] {
                let pages = &pages;
                scope.spawn(move || {
                    for nth in (0..2 * pages.len()).map(|turn| turn * step % pages.len()) {
                        pages[(nth + 1) % pages.len()].read_ahead();
                        assert!(contents(&pages[nth]) == bytes(nth), "page {nth}");
                    }
                });
            }
        });
    }

    #[test]
    fn small_pages_that_share_buffers_and_reads_come_back_whole_through_a_window() {
        let (pager, _folder) = pager(80 << 20);
        let bytes = |nth: usize| vec![nth as u8; nth * 7919 % 200_000];
        let pages = Vec::from_iter((0..800).map(|nth| pager.write(Tape, &bytes(nth)).unwrap()));
        assert!(pager.open_window().unwrap() > PREFETCH_BYTES);
        pages.iter().for_each(|page| assert!(page.read_ahead()));
        for (nth, page) in pages.iter().enumerate().filter(|(nth, _)| nth % 50 != 7) {
            pages[nth * 13 % pages.len()].read_next();
            assert!(contents(page) == bytes(nth), "page {nth}");
        }
        pager.allow(0).unwrap();
        assert!(pager.open_window().unwrap() == 0 && contents(&pages[7]) == bytes(7));
    }

    #[test]
    fn ascending_runs_of_ids_take_less_room_on_scratch_and_read_back_the_same() {
        for (count, gap, most_bits) in [(0, 1, 0), (1, 1, 0), (50_000, 3, 4), (50_000, u64::MAX / 50_000, 51)]
        {
            let ids =
                Vec::from_iter([0..count, 0..count / 100].into_iter().flatten().map(|nth| nth * gap + 1));
            let mut words = Vec::new();
            words::put(&mut words, b"before");
            let start = words.len();
            Packed::new(&ids).put_words(std::iter::once(0..ids.len()), &mut words);
            words::put(&mut words, b"after");
            let place = Packed::view(&mut &words[start..]).place_in(&words);

            let (pager, _folder) = pager(u64::MAX);
            let evicted = pager.keep_with_ids(Partition, words.clone(), Some(place)).unwrap();
            pager.allow(0).unwrap();
            for page in [evicted, pager.keep_with_ids(Temporary, words.clone(), Some(place)).unwrap()] {
                assert!(page.read_as::<u64>(&mut PageBuffer::default()).unwrap() == words);
                assert!(page.stored_bytes() <= 100 + ids.len() * most_bits / 8, "{}", page.stored_bytes());
            }
            assert_eq!(pager.scratch_bytes(), 0);
        }
    }

    #[test]
    fn a_page_evicts_only_those_of_lower_kinds() {
        let (pager, _folder) = pager(200);
        let pages = [Tape, Partition, Tape, Tape, Temporary, Messages]
            .map(|kind| pager.keep(kind, vec![7u8; 100]).unwrap());
        assert_eq!(pages.each_ref().map(Page::is_on_scratch), [true, true, false, true, true, false]);
        assert!(pager.reserve(Working, 201).unwrap().is_none() && !pages[5].is_on_scratch());
        let reservation = pager.reserve(Working, 200).unwrap();
        assert!(reservation.is_some() && pages.iter().all(Page::is_on_scratch));
        drop((pages, reservation));
        assert_eq!((pager.held_bytes(), pager.scratch_bytes(), pager.held.lock().len()), (0, 0, 0));
    }

    #[test]
    fn memory_is_given_back_for_as_long_as_pages_have_any() {
        let (pager, _folder) = pager(1000);
        let _pages = [1u8, 2].map(|byte| pager.keep(Tape, vec![byte; 100]).unwrap());
        let outcomes = [(); 3].map(|()| (pager.give_back(50), pager.held_bytes()));
        assert_eq!(outcomes, [(true, 100), (true, 0), (false, 0)]);
    }

    #[test]
    fn a_damaged_page_is_an_error_and_spoils_those_that_were_on_scratch_with_it() {
        let (pager, _folder) = pager(0);
        let [damaged, sound] = [1u8, 2].map(|byte| pager.keep(Tape, vec![byte; 100]).unwrap());
        Pager::damage([&damaged]);
        assert!(matches!(
            damaged.read(&mut PageBuffer::default()),
            Err(Error::FailureReason(FailureReason::Broken(_)))
        ));
        assert!(damaged.is_spoilt() && sound.is_spoilt() && contents(&sound) == [2; 100]);
        assert!(!pager.keep(Tape, vec![3u8; 100]).unwrap().is_spoilt());
    }

    #[test]
    fn a_page_that_scratch_has_no_room_for_stays_in_memory_until_there_is() {
        // No scratch file can be made while a file stands in the place of the folder.
        let (pager, folder) = pager(100);
        std::fs::remove_dir(folder.path()).and_then(|()| std::fs::write(folder.path(), "")).unwrap();
        let page = pager.keep(Tape, vec![1u8; 100]).unwrap();
        assert!(
            matches!(pager.allow(0), Err(Error::FailureReason(FailureReason::Unfit(_))))
                && contents(&page) == [1; 100]
        );
        std::fs::remove_file(folder.path()).unwrap();
        assert!(pager.allow(0).is_ok() && page.is_on_scratch());
    }
}
