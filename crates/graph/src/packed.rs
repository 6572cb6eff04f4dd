//! Lists of 64-bit ids in as few bytes each as they differ in. Ids from one range of a dense graph
//! take two or three; random ones take eight. Either way, any one is read with a single load.

use std::ops::Range;

use crate::bytes::{put_count, take_bytes, take_count};

/// Encoded as the count, the width, the common high bits, and each id's low `width` bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct Packed {
    shape: Shape,
    /// Followed by [`SLACK`] bytes, so that the last id too can be loaded as a whole word.
    low_bytes: Vec<u8>,
}

const SLACK: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Shape {
    len: usize,
    /// From 1 to 8.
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
        let start = out.len();
        out.resize(start + ids.len() * self.width + SLACK, 0);
        let out = &mut out[start..];
        for (index, id) in ids.iter().enumerate() {
            out[index * self.width..][..8].copy_from_slice(&id.to_le_bytes());
        }
    }

    #[inline]
    fn get(self, low_bytes: &[u8], index: usize) -> u64 {
        let word = low_bytes[index * self.width..][..8].try_into().expect("8 bytes");
        u64::from_le_bytes(word) & self.mask() | self.high_bits
    }
}

impl Packed {
    pub fn new(ids: &[u64]) -> Packed {
        let (shape, mut low_bytes) = (Shape::of(ids), Vec::new());
        shape.pack(ids, &mut low_bytes);
        Packed { shape, low_bytes }
    }

    pub fn len(&self) -> usize {
        self.shape.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn heap_bytes(&self) -> usize {
        self.low_bytes.len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        debug_assert!(index < self.len());
        self.shape.get(&self.low_bytes, index)
    }

    pub fn slice(&self, range: Range<usize>) -> impl ExactSizeIterator<Item = u64> {
        assert!(range.end <= self.len());
        let (shape, low_bytes) = (self.shape, &self.low_bytes[..]);
        range.map(move |index| shape.get(low_bytes, index))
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
    pub fn find(&self, from: usize, id: u64) -> Option<usize> {
        Some(self.seek(from..self.len(), id)).filter(|&index| index < self.len() && self.get(index) == id)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.shape.put(out);
        out.extend_from_slice(&self.low_bytes[..self.low_bytes.len() - SLACK]);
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
        ids.extend((0..whole).map(|index| shape.get(low_bytes, index)));
        let (rest, mut padded) = (&low_bytes[whole * shape.width..], [0; 3 * SLACK]);
        padded[..rest.len()].copy_from_slice(rest);
        ids.extend((0..shape.len - whole).map(|index| shape.get(&padded, index)));
        Some(())
    }
}
