//! Turns ids into dense numbers that keep their order.
//!
//! Ids that lie close together are marked in a bitmap, and an id's number is the count of bits before
//! its own. If most of its words would be empty, a summary says which are not, and only those are kept.
//! Ids that are sparser still are distributed into buckets by their leading bits, again and again, until each bucket is
//! close together or tiny. Real ids are both: dense in clusters, with voids between. Distribution is the
//! more expensive way, so repeats are first weeded out, as far as a small cache notices them.

use multiversion::multiversion;

use crate::prefetch::{ITEMS_AHEAD, prefetch_at};

/// Its buffers are reused from call to call, as fresh memory costs more than the work itself.
#[derive(Default)]
pub struct Numbering {
    /// The ids of the last call, ascending, each once.
    pub distinct: Vec<u64>,
    /// For each id of the last call, its index in `distinct`.
    pub numbers: Vec<u32>,
    bitmap: Vec<Word>,
    /// A bit for each word of a sparse bitmap.
    summary: Vec<Word>,
    /// The buckets of each level of distribution.
    levels: Vec<Level>,
    dedup_cache: DedupCache,
}

#[derive(Default)]
struct DedupCache {
    /// By a hash of the id, the last one seen, with its place in `kept`.
    seen: Vec<Entry>,
    kept: Vec<u64>,
    /// For each id, its place in `kept`.
    places: Vec<u32>,
}

/// 64 ids of a bitmap, side by side with the number of their first, so that both come in one fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[repr(C, packed(4))]
pub(crate) struct Word {
    pub bits: u64,
    pub first: u32,
}

impl Word {
    #[inline(always)]
    pub fn number(self, bit: u64) -> u32 {
        self.first + (self.bits & ((1 << bit) - 1)).count_ones()
    }
}

#[derive(Default)]
struct Level {
    entries: Vec<Entry>,
    ends: Vec<u32>,
}

/// An id and its place in the input.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Entry {
    id: u64,
    place: u32,
}

/// A bucket of no more than this is sorted outright.
const TINY: usize = 20;
/// More buckets than this at once would outrun the cache and the address translation.
const MOST_BUCKET_BITS: u32 = 10;
/// A summary must stay in cache, and cost less to clear and count than distribution would.
const MOST_SUMMARY_WORDS: u64 = 1 << 15;
const MOST_SUMMARY_WORDS_AN_ID: u64 = 4;
const SEEN_BITS: u32 = 16;

impl Numbering {
    /// There must be fewer than 2^32 ids.
    pub fn number(&mut self, ids: &[u64]) {
        number_all(self, ids, true);
    }

    /// As [`Self::number`], and quicker if too few of the ids are repeats for weeding to pay.
    pub fn number_mostly_distinct(&mut self, ids: &[u64]) {
        number_all(self, ids, false);
    }

    /// Numbers some entries, at least one, whose ids are within `bounds` and above all numbered so far.
    #[inline(always)]
    fn number_entries(
        &mut self,
        entries: impl ExactSizeIterator<Item = Entry> + Clone,
        (least, most): (u64, u64),
        depth: usize,
    ) {
        if is_dense(entries.len(), (least, most)) {
            return self.by_bitmap(entries, least, most);
        }
        if (most - least) / (64 * 64)
            < MOST_SUMMARY_WORDS.min(MOST_SUMMARY_WORDS_AN_ID * entries.len() as u64)
        {
            return self.by_sparse_bitmap(entries, least, most);
        }
        if self.levels.len() == depth {
            self.levels.push(Level::default());
        }
        let mut level = std::mem::take(&mut self.levels[depth]);
        level.distribute(entries, least, most);
        // Tiny buckets are taken together, which saves a mispredicted branch or two for each.
        let (mut start, mut tiny_from) = (0, 0);
        for &end in &level.ends {
            if end as usize - start > TINY {
                self.by_sorting(&mut level.entries[tiny_from..start]);
                number_bucket(self, &level.entries[start..end as usize], depth + 1);
                tiny_from = end as usize;
            }
            start = end as usize;
        }
        self.by_sorting(&mut level.entries[tiny_from..start]);
        self.levels[depth] = level;
    }

    #[inline(always)]
    fn by_bitmap(&mut self, entries: impl Iterator<Item = Entry> + Clone, least: u64, most: u64) {
        self.bitmap.clear();
        self.bitmap.resize(((most - least) / 64) as usize + 1, Word::default());
        let (words, numbers) = (&mut self.bitmap[..], &mut self.numbers[..]);
        let prefetch = |words: &[Word], later: Option<Entry>| {
            if let Some(Entry { id, .. }) = later {
                prefetch_at(words, ((id - least) / 64) as usize);
            }
        };
        let mut later = entries.clone();
        later.nth(ITEMS_AHEAD);
        let mut later_again = later.clone();
        for Entry { id, .. } in entries.clone() {
            prefetch(words, later.next());
            words[((id - least) / 64) as usize].bits |= 1 << ((id - least) % 64);
        }
        let count = count_bits(words, self.distinct.len() as u32);
        // Ids are listed four at a time, as a loop of exact length would mispredict for every word.
        // The surplus is overwritten by the next word's, or cut off.
        self.distinct.resize(count as usize + 4, 0);
        let distinct = &mut self.distinct[..];
        for (index, &Word { mut bits, first }) in words.iter().enumerate() {
            for four in distinct[first as usize..].chunks_exact_mut(4) {
                for id in four {
                    *id = (least + index as u64 * 64).wrapping_add(bits.trailing_zeros().into());
                    bits &= bits.wrapping_sub(1);
                }
                if bits == 0 {
                    break;
                }
            }
        }
        self.distinct.truncate(count as usize);
        for Entry { id, place } in entries {
            prefetch(words, later_again.next());
            numbers[place as usize] = words[((id - least) / 64) as usize].number((id - least) % 64);
        }
    }

    #[inline(always)]
    fn by_sparse_bitmap(&mut self, entries: impl Iterator<Item = Entry> + Clone, least: u64, most: u64) {
        self.summary.clear();
        self.summary.resize(((most - least) / (64 * 64)) as usize + 1, Word::default());
        let (summary, numbers) = (&mut self.summary[..], &mut self.numbers[..]);
        for word in entries.clone().map(|entry| (entry.id - least) / 64) {
            summary[(word / 64) as usize].bits |= 1 << (word % 64);
        }
        self.bitmap.clear();
        self.bitmap.resize(count_bits(summary, 0) as usize, Word::default());
        // Between these loops, an id's number is that of its word.
        let words = &mut self.bitmap[..];
        for Entry { id, place } in entries.clone() {
            let word = summary[((id - least) / (64 * 64)) as usize].number((id - least) / 64 % 64);
            words[word as usize].bits |= 1 << ((id - least) % 64);
            numbers[place as usize] = word;
        }
        let count = count_bits(words, self.distinct.len() as u32);
        self.distinct.resize(count as usize, 0);
        let distinct = &mut self.distinct[..];
        for Entry { id, place } in entries {
            let number = words[numbers[place as usize] as usize].number((id - least) % 64);
            (numbers[place as usize], distinct[number as usize]) = (number, id);
        }
    }

    /// An insertion sort, for entries that are all within [`TINY`] of their places.
    #[inline(always)]
    fn by_sorting(&mut self, entries: &mut [Entry]) {
        for next in 1..entries.len() {
            let (entry, mut hole) = (entries[next], next);
            while hole > 0 && entries[hole - 1].id > entry.id {
                entries[hole] = entries[hole - 1];
                hole -= 1;
            }
            entries[hole] = entry;
        }
        let Some(first) = entries.first() else { return };
        let (mut last, mut number) = (first.id, self.distinct.len());
        self.distinct.resize(number + entries.len(), 0);
        for &Entry { id, place } in &*entries {
            number += usize::from(id != last);
            (last, self.distinct[number], self.numbers[place as usize]) = (id, id, number as u32);
        }
        self.distinct.truncate(number + 1);
    }
}

impl Level {
    /// A counting sort by the leading bits in which the ids differ.
    #[inline(always)]
    fn distribute(&mut self, entries: impl ExactSizeIterator<Item = Entry> + Clone, least: u64, most: u64) {
        let bucket_bits = (entries.len().ilog2() + 1).min(MOST_BUCKET_BITS);
        let shift = ((most - least).ilog2() + 1).saturating_sub(bucket_bits);
        self.ends.clear();
        self.ends.resize(((most - least) >> shift) as usize + 1, 0);
        self.entries.resize(self.entries.len().max(entries.len()), Entry::default());
        let (cursors, distributed) = (&mut self.ends[..], &mut self.entries[..]);
        for Entry { id, .. } in entries.clone() {
            cursors[((id - least) >> shift) as usize] += 1;
        }
        let mut start = 0;
        for cursor in &mut *cursors {
            start += std::mem::replace(cursor, start);
        }
        for entry in entries {
            let cursor = &mut cursors[((entry.id - least) >> shift) as usize];
            distributed[*cursor as usize] = entry;
            *cursor += 1;
        }
    }
}

impl DedupCache {
    /// Has no branch that depends on an id, as repeats come without pattern.
    #[inline(always)]
    fn weed(&mut self, ids: &[u64]) {
        self.seen.clear();
        self.seen.resize(1 << SEEN_BITS, Entry { id: ids[0], place: 0 });
        self.kept.resize(ids.len() + 1, 0);
        self.places.resize(ids.len(), 0);
        let (seen, kept, mut count) = (&mut self.seen[..1 << SEEN_BITS], &mut self.kept[..], 1);
        kept[0] = ids[0];
        for (&id, place) in ids.iter().zip(&mut self.places) {
            let last = &mut seen[(id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SEEN_BITS)) as usize];
            let is_new = last.id != id;
            *place = std::hint::select_unpredictable(is_new, count, last.place);
            (*last, kept[count as usize]) = (Entry { id, place: *place }, id);
            count += u32::from(is_new);
        }
        self.kept.truncate(count as usize);
    }
}

/// Returns the least and the greatest.
#[inline(always)]
pub(crate) fn bounds(ids: impl Iterator<Item = u64>) -> (u64, u64) {
    let (mut least, mut most) = (u64::MAX, 0);
    for id in ids {
        (least, most) = (least.min(id), most.max(id));
    }
    (least, most)
}

/// Whether a bitmap would have fewer words than there are ids.
fn is_dense(count: usize, (least, most): (u64, u64)) -> bool {
    (most - least) / 64 < count as u64
}

/// Gives each word the number of its first bit, counting from `count`. Returns the number after the last.
#[inline(always)]
fn count_bits(words: &mut [Word], mut count: u32) -> u32 {
    for word in words {
        word.first = count;
        count += word.bits.count_ones();
    }
    count
}

#[multiversion(targets(
    "x86_64+avx512f+avx512vl+bmi1+bmi2+popcnt+lzcnt",
    "x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"
))]
fn number_all(numbering: &mut Numbering, ids: &[u64], may_weed: bool) {
    assert!(ids.len() <= u32::MAX as usize);
    numbering.distinct.clear();
    if ids.is_empty() {
        return numbering.numbers.clear();
    }
    let bounds = bounds(ids.iter().copied());
    let mut dedup_cache = std::mem::take(&mut numbering.dedup_cache);
    let is_weeded = may_weed && !is_dense(ids.len(), bounds) && ids.len() > 1 << SEEN_BITS;
    if is_weeded {
        dedup_cache.weed(ids);
    }
    let ids = if is_weeded { &dedup_cache.kept } else { ids };
    numbering.numbers.resize(ids.len(), 0);
    numbering.number_entries(
        ids.iter().enumerate().map(|(place, &id)| Entry { id, place: place as u32 }),
        bounds,
        0,
    );
    if is_weeded {
        dedup_cache.places.iter_mut().for_each(|place| *place = numbering.numbers[*place as usize]);
        std::mem::swap(&mut dedup_cache.places, &mut numbering.numbers);
    }
    numbering.dedup_cache = dedup_cache;
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
fn number_bucket(numbering: &mut Numbering, entries: &[Entry], depth: usize) {
    numbering.number_entries(entries.iter().copied(), bounds(entries.iter().map(|entry| entry.id)), depth);
}
