//! Lists of 64-bit ids in as few bytes each as they differ in. Ids from one range of a dense graph
//! take two or three; random ones take eight. Either way, any one is read with a single load.

use std::ops::Range;

use crate::bytes::{put_count, take_bytes, take_count};
use crate::{Ascending, words};

/// Encoded as the count, the width, the common high bits, and each id's low `width` bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Packed<Bytes = Vec<u8>> {
    shape: Shape,
    /// Followed by [`SLACK`] bytes, so that the last id too can be loaded as a whole word.
    low_bytes: Bytes,
}

const SLACK: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Shape {
    len: usize,
    /// The number of bytes for each id, from 1 to 8.
    width: usize,
    high_bits: u64,
}

impl Shape {
    fn of(ids: &[u64]) -> Shape {
        let first = ids.first().copied().unwrap_or(0);
        let differing = ids.iter().fold(1, |bits, id| bits | (id ^ first));
        let shape = Shape { len: ids.len(), width: differing.ilog2() as usize / 8 + 1, high_bits: 0 };
        Shape { high_bits: first & !shape.mask(), ..shape }
    }

    #[inline]
    fn mask(self) -> u64 {
        u64::MAX >> (64 - 8 * self.width)
    }

    fn put(self, out: &mut Vec<u8>) {
        put_count(out, self.len as u64);
        out.push(self.width as u8);
        put_count(out, self.high_bits);
    }

    /// Also takes the low bytes that follow.
    fn take<'a>(input: &mut &'a [u8]) -> Option<(Shape, &'a [u8])> {
        let len = take_count(input)? as usize;
        let width = Some(usize::from(*input.split_off_first()?)).filter(|width| (1..=8).contains(width))?;
        let high_bits = take_count(input)?;
        Some((Shape { len, width, high_bits }, take_bytes(input, len.checked_mul(width)?)?))
    }

    /// Appends the low bytes of `ids`, and [`SLACK`] more.
    fn pack(self, ids: &[u64], out: &mut Vec<u8>) {
        out.reserve(ids.len() * self.width + SLACK);
        let free = out.spare_capacity_mut().as_mut_ptr().cast::<u8>();
        // SAFETY: the last word written starts at `ids.len() * width`, so all lie in what was reserved.
        // Words are at least as long as the steps between them, so all bytes up to its end are written.
        unsafe {
            for (index, id) in ids.iter().enumerate() {
                free.add(index * self.width).cast::<u64>().write_unaligned(*id);
            }
            free.add(ids.len() * self.width).cast::<u64>().write_unaligned(0);
            out.set_len(out.len() + ids.len() * self.width + SLACK);
        }
    }

    #[inline]
    fn get(self, low_bytes: &[u8], index: usize) -> u64 {
        self.unpack(low_bytes, index..index + 1).next().expect("one id")
    }

    #[inline]
    fn unpack(self, low_bytes: &[u8], range: Range<usize>) -> impl ExactSizeIterator<Item = u64> {
        assert!(
            range.is_empty()
                || (range.end - 1).saturating_mul(self.width).saturating_add(8) <= low_bytes.len()
        );
        let mask = self.mask();
        range.map(move |index| {
            // SAFETY: the word of the range's last index ends within `low_bytes`, as asserted above.
            let word = unsafe { low_bytes.as_ptr().add(index * self.width).cast::<u64>().read_unaligned() };
            word & mask | self.high_bits
        })
    }
}

impl Default for Packed {
    fn default() -> Packed {
        Packed::new(&[])
    }
}

impl Packed {
    pub fn new(ids: &[u64]) -> Packed {
        let (shape, mut low_bytes) = (Shape::of(ids), Vec::new());
        shape.pack(ids, &mut low_bytes);
        Packed { shape, low_bytes }
    }

    /// Holds these `ids` from now on, in the same buffer.
    pub(crate) fn replace(&mut self, ids: &[u64]) {
        self.shape = Shape::of(ids);
        self.low_bytes.clear();
        self.shape.pack(ids, &mut self.low_bytes);
    }

    pub fn take(input: &mut &[u8]) -> Option<Packed> {
        let (shape, low_bytes) = Shape::take(input)?;
        Some(Packed { shape, low_bytes: [low_bytes, &[0; SLACK]].concat() })
    }

    /// As `Packed::new(ids).put(out)`, without the copy.
    pub fn put_ids(ids: &[u64], out: &mut Vec<u8>) {
        let shape = Shape::of(ids);
        shape.put(out);
        shape.pack(ids, out);
        out.truncate(out.len() - SLACK);
    }

    /// As `ids.extend(Packed::take(input)?.iter())`, without the copy.
    pub fn take_ids(input: &mut &[u8], ids: &mut Vec<u64>) -> Option<()> {
        let (shape, low_bytes) = Shape::take(input)?;
        // The last few ids have no whole word behind them, and are read from a padded copy.
        let whole = low_bytes.len().saturating_sub(SLACK) / shape.width;
        ids.extend(shape.unpack(low_bytes, 0..whole));
        let (rest, mut padded) = (&low_bytes[whole * shape.width..], [0; 3 * SLACK]);
        padded[..rest.len()].copy_from_slice(rest);
        ids.extend(shape.unpack(&padded, 0..shape.len - whole));
        Some(())
    }
}

impl<Bytes: AsRef<[u8]>> Packed<Bytes> {
    #[inline]
    pub fn len(&self) -> usize {
        self.shape.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn heap_bytes(&self) -> usize {
        self.low_bytes.as_ref().len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        debug_assert!(index < self.len());
        self.shape.get(self.low_bytes.as_ref(), index)
    }

    /// Prefetches the id at `index`.
    #[inline]
    pub fn prefetch(&self, index: usize) {
        crate::prefetch_past(self.low_bytes.as_ref(), index * self.shape.width);
    }

    pub fn slice(&self, range: Range<usize>) -> impl ExactSizeIterator<Item = u64> {
        assert!(range.end <= self.len());
        self.shape.unpack(self.low_bytes.as_ref(), range)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = u64> {
        self.slice(0..self.len())
    }

    /// The first index in `within`, where ids must ascend, whose id is `id` or more; else its end.
    /// It gallops from the start, so walking through ascending ids costs little.
    pub fn seek(&self, within: Range<usize>, id: u64) -> usize {
        let (mut low, mut step) = (within.start, 1);
        while low + step <= within.end && self.get(low + step - 1) < id {
            low += step;
            step *= 2;
        }
        let mut high = (low + step - 1).min(within.end);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.get(middle) < id { (middle + 1, high) } else { (low, middle) };
        }
        low
    }

    /// The index of `id` in an ascending list, looking no further back than `from`.
    /// It starts where `id` would be if ids were evenly spread, and gallops back from there if need be.
    #[inline]
    pub fn find(&self, from: usize, id: u64) -> Option<usize> {
        let last = self.len().checked_sub(1).filter(|&last| from <= last)?;
        let (ahead, span) = (id.checked_sub(self.get(from))?, self.get(last) - self.get(from));
        // Most ids have no gap before them, and then the division can be spared.
        if ahead <= (last - from) as u64 && self.get(from + ahead as usize) == id {
            return Some(from + ahead as usize);
        }
        let guess =
            from + ((ahead as f64 / span as f64 * (last - from) as f64 + 0.5) as usize).min(last - from);
        let (mut start, mut step) = (guess, 1);
        while self.get(start) > id {
            (start, step) = (start.saturating_sub(step).max(from), step * 2);
        }
        Some(self.seek(start..self.len(), id)).filter(|&index| index <= last && self.get(index) == id)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.shape.put(out);
        out.extend_from_slice(self.low_bytes_of(0..self.len()));
    }

    /// Appends a list that has the ids in these `ranges`, for [`Packed::view`].
    pub fn put_words(&self, ranges: impl Iterator<Item = Range<usize>> + Clone, out: &mut Vec<u64>) {
        words::put(out, &[self.shape.width as u64, self.shape.high_bits]);
        words::put_parts(out, ranges.map(|range| self.low_bytes_of(range)).chain([&[0; SLACK][..]]));
    }

    pub fn with_own_bytes(&self) -> Packed {
        Packed { shape: self.shape, low_bytes: self.low_bytes.as_ref().to_vec() }
    }

    pub(crate) fn as_view(&self) -> Packed<&[u8]> {
        Packed { shape: self.shape, low_bytes: self.low_bytes.as_ref() }
    }

    fn low_bytes_of(&self, range: Range<usize>) -> &[u8] {
        &self.low_bytes.as_ref()[range.start * self.shape.width..range.end * self.shape.width]
    }
}

impl<'a> Packed<&'a [u8]> {
    /// Removes from the front of `input` what [`Self::put_words`] has put there.
    pub fn view(input: &mut &'a [u64]) -> Self {
        let (head, low_bytes): (&[u64], &[u8]) = (words::take(input), words::take(input));
        let width = head[0] as usize;
        Packed {
            shape: Shape { len: (low_bytes.len() - SLACK) / width, width, high_bits: head[1] },
            low_bytes,
        }
    }

    /// Returns where this view lies in the `words` that it was taken from.
    pub fn place_in(&self, words: &[u64]) -> ListPlace {
        let start = self.low_bytes.as_ptr().addr() - words.as_ptr().addr();
        assert!(start + self.low_bytes.len() <= size_of_val(words));
        ListPlace { start, shape: self.shape }
    }
}

/// Where some bytes hold a [`Packed`] list that consists of a few ascending runs. Such bytes can be compressed.
#[derive(Clone, Copy)]
pub struct ListPlace {
    start: usize,
    shape: Shape,
}

impl ListPlace {
    /// So many ids are coded at a time, which stay in the first-level cache.
    const BATCH_IDS: usize = 2048;

    /// Returns all of the `bytes` around the list, followed by the list's runs as [`Ascending`] ones.
    pub fn compress(self, bytes: &[u8]) -> Vec<u8> {
        let (mut out, mut ids) = (Vec::with_capacity(bytes.len()), Vec::new());
        out.extend_from_slice(&bytes[..self.start]);
        out.extend_from_slice(&bytes[self.start + self.shape.len * self.shape.width..]);
        for first in (0..self.shape.len).step_by(Self::BATCH_IDS) {
            ids.clear();
            ids.extend(
                self.shape.unpack(&bytes[self.start..], first..self.shape.len.min(first + Self::BATCH_IDS)),
            );
            ids.chunk_by(|a, b| a <= b).for_each(|run| Ascending::put(run, &mut out));
        }
        out
    }

    /// Restores the `bytes` from what [`Self::compress`] has returned.
    pub fn decompress(self, compressed: &[u8], bytes: &mut [u8]) {
        let (before, rest) = bytes.split_at_mut(self.start);
        let (mut list, after) = rest.split_at_mut(self.shape.len * self.shape.width);
        let (around, mut runs) = compressed.split_at(before.len() + after.len());
        before.copy_from_slice(&around[..self.start]);
        after.copy_from_slice(&around[self.start..]);
        let (mut ids, mut packed) = (Vec::new(), Vec::new());
        while !list.is_empty() {
            ids.clear();
            packed.clear();
            Ascending::borrow(&mut runs).expect("the runs make up the list").append_to(&mut ids);
            self.shape.pack(&ids, &mut packed);
            let run = list.split_off_mut(..packed.len() - SLACK).expect("a run is part of the list");
            run.copy_from_slice(&packed[..run.len()]);
        }
    }
}
