//! Ascending ids in the coding of Elias and Fano: `n` ids that span `u` take at most `2 + log2(u / n)` bits each.
//!
//! ```text
//! count  least  low_width  length  low bits ...  high bits ...
//! ```
//! An id is counted from the least. Its low bits are stored as they are, and the rest in unary: the nth id sets
//! the bit at `n + (id >> low_width)`. An empty list is only its count.

use multiversion::multiversion;

use super::bit_fields;
use crate::bytes::{put_count, take_bytes, take_count};

/// A list that is still coded. It can only be read as a whole.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ascending<Bytes = Vec<u8>> {
    len: usize,
    scale: Scale,
    bytes: Bytes,
}

/// How a list's ids are divided into high and low bits.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Scale {
    least: u64,
    low_width: u32,
}

impl Scale {
    /// Chooses the scale for `count` ids, of which there must be at least one. Their high parts are then all below twice their count.
    pub fn new(count: usize, least: u64, most: u64) -> Scale {
        Scale { least, low_width: ((most - least) / count as u64).checked_ilog2().unwrap_or(0) }
    }

    #[inline(always)]
    pub fn high(self, id: u64) -> usize {
        ((id - self.least) >> self.low_width) as usize
    }

    /// The `ids` need only ascend in their high parts. They are read back in the same order.
    pub fn put(self, ids: &[u64], out: &mut Vec<u8>) {
        let Some(&last) = ids.last() else { return put_count(out, 0) };
        let high_bytes = (ids.len() + self.high(last)).div_ceil(8);
        self.put_head(ids.len(), self.low_bytes(ids.len()) + high_bytes, out);
        encode(self, ids, high_bytes, out);
    }

    fn put_head(self, count: usize, bytes: usize, out: &mut Vec<u8>) {
        for count in [count as u64, self.least, self.low_width.into(), bytes as u64] {
            put_count(out, count);
        }
    }

    fn low_bytes(self, count: usize) -> usize {
        (count * self.low_width as usize).div_ceil(8)
    }
}

impl Ascending {
    pub fn put(ids: &[u64], out: &mut Vec<u8>) {
        debug_assert!(ids.is_sorted());
        let ends = ids.first().zip(ids.last());
        ends.map_or(Scale::default(), |(&least, &most)| Scale::new(ids.len(), least, most)).put(ids, out);
    }

    pub fn new(ids: &[u64]) -> Ascending {
        let mut bytes = Vec::new();
        Ascending::put(ids, &mut bytes);
        Ascending::take(&mut &bytes[..]).expect("it was just written")
    }

    /// Appends this list as [`Self::put`] would.
    pub fn put_coded(&self, out: &mut Vec<u8>) {
        if self.is_empty() {
            return put_count(out, 0);
        }
        self.scale.put_head(self.len, self.bytes.len(), out);
        out.extend(&self.bytes);
    }

    pub fn take(input: &mut &[u8]) -> Option<Ascending> {
        let Ascending { len, scale, bytes } = Ascending::borrow(input)?;
        Some(Ascending { len, scale, bytes: bytes.to_vec() })
    }

    /// As [`Self::take`], without a copy.
    pub fn borrow<'a>(input: &mut &'a [u8]) -> Option<Ascending<&'a [u8]>> {
        let len = take_count(input)? as usize;
        if len == 0 {
            return Some(Ascending::default());
        }
        let (least, low_width) = (take_count(input)?, take_count(input).filter(|&width| width < 64)? as u32);
        let (scale, length) = (Scale { least, low_width }, take_count(input)? as usize);
        let bytes = take_bytes(input, length).filter(|_| len / 8 <= length)?;
        (count_ones(bytes.get(scale.low_bytes(len)..)?) == len).then_some(Ascending { len, scale, bytes })
    }
}

impl<Bytes: AsRef<[u8]>> Ascending<Bytes> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn least(&self) -> Option<u64> {
        (self.len > 0).then_some(self.scale.least)
    }

    pub fn append_to(&self, ids: &mut Vec<u64>) {
        let start = ids.len();
        ids.resize(start + self.len, 0);
        decode(self.scale, self.bytes.as_ref(), &mut ids[start..]);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
fn encode(scale: Scale, ids: &[u64], high_bytes: usize, out: &mut Vec<u8>) {
    let Scale { least, low_width } = scale;
    let start = out.len() + scale.low_bytes(ids.len());
    if low_width > 0 {
        let lows_start = out.len();
        out.resize(lows_start + bit_fields::room_for(ids.len() * low_width as usize), 0);
        let mut writer = bit_fields::Writer::new(&mut out[lows_start..]);
        let low = |id: u64| (id - least) & ((1 << low_width) - 1);
        let (fours, rest) =
            if 4 * low_width <= bit_fields::NARROW_BITS { ids.as_chunks() } else { (&[][..], ids) };
        for &[a, b, c, d] in fours {
            let pairs = [low(a) | low(b) << low_width, low(c) | low(d) << low_width];
            writer.put(pairs[0] | pairs[1] << (2 * low_width), 4 * low_width);
        }
        for &id in rest {
            writer.put(low(id), low_width);
        }
    }
    out.resize(start + high_bytes.next_multiple_of(8), 0);
    // The word stays in a register, since reading back what was just written would hold each id up.
    let (words, mut last_index, mut word) = (out[start..].as_chunks_mut::<8>().0, 0, 0u64);
    for (nth, &id) in ids.iter().enumerate() {
        let bit = nth + scale.high(id);
        word = std::hint::select_unpredictable(bit / 64 == last_index, word, 0) | 1 << (bit % 64);
        (words[bit / 64], last_index) = (word.to_le_bytes(), bit / 64);
    }
    out.truncate(start + high_bytes);
}

/// The high bits have a one for each of the `ids`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
fn decode(scale: Scale, bytes: &[u8], ids: &mut [u64]) {
    let Scale { least, low_width } = scale;
    let mut nth = 0;
    for (index, word) in bytes[scale.low_bytes(ids.len())..].chunks(8).enumerate() {
        let mut word = match word.try_into() {
            Ok(whole) => u64::from_le_bytes(whole),
            Err(_) => bit_fields::get(word, 0, 64),
        };
        while word != 0 {
            let high = (index * 64 + word.trailing_zeros() as usize - nth) as u64;
            let low =
                if low_width == 0 { 0 } else { bit_fields::get(bytes, nth * low_width as usize, low_width) };
            ids[nth] = least.wrapping_add(high << low_width | low);
            (word, nth) = (word & (word - 1), nth + 1);
        }
    }
}

#[multiversion(targets("x86_64+avx2+popcnt"))]
fn count_ones(bytes: &[u8]) -> usize {
    let (words, rest) = bytes.as_chunks();
    let in_words: usize = words.iter().map(|&word| u64::from_le_bytes(word).count_ones() as usize).sum();
    in_words + rest.iter().map(|byte| byte.count_ones() as usize).sum::<usize>()
}
