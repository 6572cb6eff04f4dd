//! A set of ids in which both ends of every edge are looked up.
//!
//! Dense ids are a bitmap. Any others are sorted by a hash, behind a Bloom filter that also says where to search.

use lockstep_graph::{Ascending, Packed};
use xxhash_rust::xxh3::xxh3_128;

/// A number and 0, or the 128-bit hash of a string.
pub type Key = [u64; 2];

pub fn key_of(string: &[u8]) -> Key {
    let hash = xxh3_128(string);
    // No string's key is a number's.
    [hash as u64, (hash >> 64) as u64 | 1]
}

/// It is odd, so no two numbers have the same product.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
/// At most one other id in this many passes the filter.
const FILTER_BITS_A_KEY: u64 = 32;
/// A key with its part of the filter and of the index takes up to this much.
const HASHED_KEY_BYTES: u64 = 16 + 3 * FILTER_BITS_A_KEY / 8;
/// A bitmap of this size stays in the cache, however few ids it has.
const SMALL_BITMAP_BYTES: u64 = 256 << 10;

/// What is known of some keys before a set is made of them.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Outline {
    pub count: u64,
    least: u64,
    most: u64,
    has_strings: bool,
}

impl Outline {
    pub const EMPTY: Outline = Outline { count: 0, least: u64::MAX, most: 0, has_strings: false };

    pub fn of(ascending: &[Key]) -> Outline {
        match ascending.first().zip(ascending.last()) {
            Some((&[least, tail], &[most, _])) => {
                Outline { count: ascending.len() as u64, least, most, has_strings: tail != 0 }
            }
            None => Outline::EMPTY,
        }
    }

    pub fn merge(self, other: Outline) -> Outline {
        Outline {
            count: self.count + other.count,
            least: self.least.min(other.least),
            most: self.most.max(other.most),
            has_strings: self.has_strings || other.has_strings,
        }
    }

    /// Returns the most memory that the set takes.
    pub fn set_bytes(self) -> u64 {
        self.bitmap_bytes().unwrap_or(self.count * HASHED_KEY_BYTES)
    }

    fn bitmap_bytes(self) -> Option<u64> {
        let bytes = self.most.saturating_sub(self.least) / 8 + 16;
        (!self.has_strings && bytes <= SMALL_BITMAP_BYTES.max(self.count * HASHED_KEY_BYTES)).then_some(bytes)
    }
}

pub enum KeySet {
    /// The last word is empty, and stands for all ids beyond the others.
    Bitmap { least: u64, words: Vec<u64> },
    /// The first numbers of the `keys` are multiplied by [`GOLDEN`]. Each of the filter's `words` has its first key in `firsts`.
    Hashed { shift: u32, words: Vec<u64>, firsts: Vec<u32>, keys: Vec<Key> },
}

impl KeySet {
    pub fn of(ascending: &[Key]) -> KeySet {
        let mut set = KeySet::with_room_for(Outline::of(ascending));
        set.extend(ascending.iter().copied());
        set.indexed()
    }

    /// Appends some `ascending` keys to a list that [`Self::decode`] reads.
    pub fn encode(ascending: &[Key], out: &mut Vec<u8>) {
        let column = |nth: usize| Vec::from_iter(ascending.iter().map(|key| key[nth]));
        Ascending::put(&column(0), out);
        Packed::put_ids(&if Outline::of(ascending).has_strings { column(1) } else { Vec::new() }, out);
    }

    /// The `outline` is of all the `lists` together.
    pub fn decode<'a>(outline: Outline, lists: impl IntoIterator<Item = &'a [u8]>) -> Option<KeySet> {
        let (mut set, mut heads, mut tails) = (KeySet::with_room_for(outline), Vec::new(), Vec::new());
        for mut list in lists {
            while !list.is_empty() {
                heads.clear();
                tails.clear();
                Ascending::borrow(&mut list)?.append_to(&mut heads);
                Packed::take_ids(&mut list, &mut tails)?;
                tails.resize(heads.len(), 0);
                if !heads.iter().all(|head| (outline.least..=outline.most).contains(head)) {
                    return None;
                }
                set.extend(heads.iter().zip(&tails).map(|(&head, &tail)| [head, tail]));
            }
        }
        Some(set.indexed())
    }

    fn with_room_for(outline: Outline) -> KeySet {
        match outline.bitmap_bytes() {
            Some(bytes) => KeySet::Bitmap { least: outline.least, words: vec![0; bytes as usize / 8] },
            None => {
                let bits = (outline.count * FILTER_BITS_A_KEY).max(64).next_power_of_two();
                let (shift, words) = (u64::BITS - bits.ilog2(), vec![0; bits as usize / 64]);
                let keys = Vec::with_capacity(outline.count as usize);
                KeySet::Hashed { shift, firsts: vec![0; words.len() + 1], words, keys }
            }
        }
    }

    fn extend(&mut self, more: impl Iterator<Item = Key>) {
        match self {
            KeySet::Bitmap { least, words } => more.for_each(|[id, _]| set(words, id - *least)),
            KeySet::Hashed { keys, .. } => {
                keys.extend(more.map(|[id, tail]| [id.wrapping_mul(GOLDEN), tail]))
            }
        }
    }

    fn indexed(mut self) -> KeySet {
        if let KeySet::Hashed { shift, words, firsts, keys } = &mut self {
            keys.sort_unstable();
            for &[hash, _] in &*keys {
                set(words, hash >> *shift);
                firsts[(hash >> *shift) as usize / 64 + 1] += 1;
            }
            (1..firsts.len()).for_each(|word| firsts[word] += firsts[word - 1]);
        }
        self
    }

    #[inline(always)]
    pub fn contains(&self, key: Key) -> bool {
        self.place_of(key).is_some()
    }

    /// Each key has a place of its own below [`Self::places`], which is the same in every set of the same keys.
    #[inline(always)]
    pub fn place_of(&self, [id, tail]: Key) -> Option<usize> {
        match self {
            KeySet::Bitmap { least, words } => {
                let bit = id.wrapping_sub(*least);
                is_set(words, bit).then_some(bit as usize)
            }
            KeySet::Hashed { shift, words, firsts, keys } => {
                let hash = id.wrapping_mul(GOLDEN);
                if !is_set(words, hash >> shift) {
                    return None;
                }
                let word = (hash >> shift) as usize / 64;
                let first = firsts[word] as usize;
                Some(first + keys[first..firsts[word + 1] as usize].binary_search(&[hash, tail]).ok()?)
            }
        }
    }

    pub fn places(&self) -> usize {
        match self {
            KeySet::Bitmap { words, .. } => 64 * words.len(),
            KeySet::Hashed { keys, .. } => keys.len(),
        }
    }
}

fn set(words: &mut [u64], bit: u64) {
    words[bit as usize / 64] |= 1 << (bit % 64);
}

#[inline(always)]
fn is_set(words: &[u64], bit: u64) -> bool {
    words[(bit as usize / 64).min(words.len() - 1)] >> (bit % 64) & 1 == 1
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use lockstep_program::split_mix;

    use super::*;

    #[test]
    fn a_set_has_exactly_its_keys_however_they_are_spread() {
        let kinds: [fn(u64) -> Key; 5] = [
            |nth| [nth + 1000, 0],
            |nth| [u64::MAX - nth, 0],
            |nth| [nth.wrapping_sub(500), 0],
            |nth| [split_mix(nth), 0],
            |nth| key_of(&nth.to_le_bytes()),
        ];
        for (key, count) in kinds.into_iter().flat_map(|key| [0, 1, 2, 64, 65, 700].map(|count| (key, count)))
        {
            let keys = BTreeSet::from_iter((0..count).map(|nth| key(100 + split_mix(nth) % 1000)));
            let (ascending, mut list) = (Vec::from_iter(keys.iter().copied()), Vec::new());
            ascending.chunks(50).chain([&[][..]]).for_each(|piece| KeySet::encode(piece, &mut list));
            for set in [KeySet::of(&ascending), KeySet::decode(Outline::of(&ascending), [&list[..]]).unwrap()]
            {
                assert!((0..2000).map(key).all(|key| set.contains(key) == keys.contains(&key)), "{count}");
            }
        }
    }
}
