//! Strings in byte order, each kept as what it adds to the one before.
//!
//! Layout: for each string, how many bytes it shares with the last, how many follow, and those. The first
//! of every block shares none, so any string is found by decoding part of one block.

use std::cmp::Ordering;

use crate::bytes::{put_array, put_count, take_array, take_bytes, take_count};

const BLOCK_STRINGS: usize = 16;
const PIECE_BYTES: usize = 48 << 10;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Strings {
    bytes: Vec<u8>,
    block_starts: Vec<u64>,
    len: usize,
}

/// Reads strings at any places, and fastest at ascending ones.
pub struct StringCursor<'a> {
    strings: &'a Strings,
    /// The place of the string that `rest` starts with. `current` is the one before.
    next: usize,
    rest: &'a [u8],
    current: Vec<u8>,
}

/// Returns how many bytes two strings share at their start. It compares a word at a time.
#[inline]
pub fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let mut shared = 0;
    for (a, b) in a.as_chunks().0.iter().zip(b.as_chunks().0) {
        match u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b) {
            0 => shared += size_of::<u64>(),
            differing => return shared + differing.trailing_zeros() as usize / 8,
        }
    }
    shared + a[shared..].iter().zip(&b[shared..]).take_while(|(a, b)| a == b).count()
}

impl Strings {
    pub fn from_sorted<'a>(sorted: impl IntoIterator<Item = &'a [u8]>) -> Strings {
        let (mut strings, mut last) = (Strings::default(), &[][..]);
        for string in sorted {
            strings.push(std::mem::replace(&mut last, string), string);
        }
        strings.bytes.shrink_to_fit();
        strings
    }

    #[inline]
    fn push(&mut self, mut last: &[u8], string: &[u8]) {
        if self.len.is_multiple_of(BLOCK_STRINGS) {
            self.block_starts.push(self.bytes.len() as u64);
            last = &[];
        }
        let shared = common_prefix(last, string);
        put_count(&mut self.bytes, shared as u64);
        put_count(&mut self.bytes, (string.len() - shared) as u64);
        self.bytes.extend_from_slice(&string[shared..]);
        self.len += 1;
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.block_starts)
    }

    pub fn cursor(&self) -> StringCursor<'_> {
        StringCursor { strings: self, next: 0, rest: &self.bytes, current: Vec::new() }
    }

    /// As [`slice::binary_search`].
    pub fn search(&self, string: &[u8]) -> Result<usize, usize> {
        let (mut cursor, mut low, mut high) = (self.cursor(), 0, self.len);
        while low < high {
            let middle = low.midpoint(high);
            match cursor.get(middle).cmp(string) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// The strings at ascending `places`, in pieces that suit a frame.
    pub fn pieces(&self, mut places: impl Iterator<Item = usize>) -> impl Iterator<Item = Strings> {
        let (mut cursor, mut last) = (self.cursor(), Vec::new());
        std::iter::from_fn(move || {
            let mut piece = Strings::default();
            while piece.bytes.len() < PIECE_BYTES
                && let Some(place) = places.next()
            {
                // Within a block of both lists, a string that follows the last one keeps its entry.
                let (entry, starts_block) =
                    (cursor.rest, [place, piece.len].map(|it| it.is_multiple_of(BLOCK_STRINGS)));
                if place == cursor.next && starts_block == [false; 2] {
                    cursor.get(place);
                    piece.bytes.extend_from_slice(&entry[..entry.len() - cursor.rest.len()]);
                    piece.len += 1;
                } else {
                    last.clone_from(&cursor.current);
                    piece.push(&last, cursor.get(place));
                }
            }
            (!piece.is_empty()).then_some(piece)
        })
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put_count(out, self.len as u64);
        put_array(out, &self.block_starts);
        put_array(out, &self.bytes);
    }

    pub fn take(input: &mut &[u8]) -> Option<Strings> {
        let (len, block_starts) = (take_count(input)? as usize, take_array(input)?);
        let strings = Strings { len, block_starts, bytes: take_array(input)? };
        (strings.block_starts.len() == len.div_ceil(BLOCK_STRINGS)).then_some(strings)
    }
}

impl StringCursor<'_> {
    #[inline]
    pub fn get(&mut self, place: usize) -> &[u8] {
        assert!(place < self.strings.len);
        let block = place / BLOCK_STRINGS;
        if !(block * BLOCK_STRINGS..=place + 1).contains(&self.next) {
            self.next = block * BLOCK_STRINGS;
            self.rest = &self.strings.bytes[self.strings.block_starts[block] as usize..];
        }
        while self.next <= place {
            self.advance().expect("the bytes hold as many strings as are counted");
        }
        &self.current
    }

    #[inline]
    fn advance(&mut self) -> Option<()> {
        let (shared, added) = (take_count(&mut self.rest)?, take_count(&mut self.rest)?);
        self.current.truncate(shared as usize);
        self.current.extend_from_slice(take_bytes(&mut self.rest, added as usize)?);
        self.next += 1;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_string_comes_back_in_any_order_and_from_any_piece() {
        let mut all: Vec<String> = (0..9000).map(|nth| format!("é/{}{nth}", "ab".repeat(nth % 70))).collect();
        all.extend(["".into(), "é".into(), "z".repeat(2 * PIECE_BYTES)]);
        all.sort();
        let mut bytes = Vec::new();
        Strings::from_sorted(all.iter().map(String::as_bytes)).put(&mut bytes);
        let strings = Strings::take(&mut &bytes[..]).unwrap();

        let mut cursor = strings.cursor();
        for place in (0..all.len()).flat_map(|nth| [nth, nth, nth * 7919 % all.len()]) {
            assert_eq!(cursor.get(place), all[place].as_bytes());
        }
        for sought in all.iter().step_by(13).flat_map(|string| [string.clone(), format!("{string}!")]) {
            assert_eq!(strings.search(sought.as_bytes()), all.binary_search(&sought));
        }
        for gap in [2, 7, usize::MAX] {
            let places = || (1..all.len()).filter(|place| place % gap != 0);
            let pieces: Vec<Strings> = strings.pieces(places()).collect();
            let found =
                pieces.iter().flat_map(|it| (0..it.len()).map(|place| it.cursor().get(place).to_vec()));
            assert!(pieces.len() > 1 && found.eq(places().map(|place| all[place].as_bytes())));
        }
    }
}
