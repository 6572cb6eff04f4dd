//! Sets of a shard's vertices, 64 to a word.

use std::mem::take;
use std::ops::Range;

use lockstep_graph::bytes::{put_array, take_array};

/// The first byte of a saved [`Set`].
const EMPTY: u8 = 0;
const FULL: u8 = 1;
const BITMAP: u8 = 2;

pub fn none(vertices: usize) -> Vec<u64> {
    vec![0; vertices.div_ceil(64)]
}

pub fn all(vertices: usize) -> Vec<u64> {
    (0..vertices.div_ceil(64)).map(|word| u64::MAX >> (64 - (vertices - word * 64).min(64))).collect()
}

/// Returns a bit for each of the `items`, which says whether it passes the `test`.
#[inline]
pub fn such_that<T>(items: &[T], test: impl Fn(&T) -> bool) -> Vec<u64> {
    let word = |items: &[T]| items.iter().rev().fold(0, |word, item| word << 1 | u64::from(test(item)));
    items.chunks(64).map(word).collect()
}

pub fn count(words: &[u64]) -> u64 {
    words.iter().map(|word| u64::from(word.count_ones())).sum()
}

/// Returns the members in ascending order.
pub fn members(words: &[u64]) -> impl Iterator<Item = usize> {
    words.iter().enumerate().flat_map(|(word, &bits)| ones(bits).map(move |bit| word * 64 + bit))
}

#[inline]
pub fn insert(words: &mut [u64], vertex: usize) {
    words[vertex / 64] |= 1 << (vertex % 64);
}

/// Tells whether it was there.
#[inline]
pub fn remove(words: &mut [u64], vertex: usize) -> bool {
    let was_there = contains(words, vertex);
    words[vertex / 64] &= !(1 << (vertex % 64));
    was_there
}

#[inline]
pub fn contains(words: &[u64], vertex: usize) -> bool {
    words[vertex / 64] >> (vertex % 64) & 1 == 1
}

/// The positions of a word's set bits, ascending.
#[inline]
pub fn ones(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}

/// A set that knows which of its words have members, so that a few cost little to visit or remove.
#[derive(Default)]
pub struct Set {
    words: Vec<u64>,
    /// The numbers of the words that are not 0, each once.
    occupied: Vec<u32>,
}

impl From<Vec<u64>> for Set {
    fn from(words: Vec<u64>) -> Set {
        let occupied = (0..words.len() as u32).filter(|&word| words[word as usize] != 0).collect();
        Set { words, occupied }
    }
}

impl Set {
    /// `None` unless the `words` are those of a set among so many `vertices`.
    fn of(words: Vec<u64>, vertices: usize) -> Option<Set> {
        let has_strays = !vertices.is_multiple_of(64) && words.last()? >> (vertices % 64) != 0;
        (words.len() == vertices.div_ceil(64) && !has_strays).then(|| words.into())
    }

    /// Returns the members of `words` that are among `vertices`, numbered from the first of those.
    pub fn slice_of(words: &[u64], vertices: Range<usize>) -> Set {
        let mut slice = all(vertices.len());
        for (slice, word) in slice.iter_mut().zip(vertices.start / 64..) {
            let pair = u128::from(words[word]) | u128::from(words.get(word + 1).copied().unwrap_or(0)) << 64;
            *slice &= (pair >> (vertices.start % 64)) as u64;
        }
        slice.into()
    }

    pub fn none(vertices: usize) -> Set {
        Set { words: none(vertices), occupied: Vec::new() }
    }

    /// Appends this set among so many `vertices`. One that has none or all of them takes a single byte.
    pub fn put(&self, vertices: usize, out: &mut Vec<u8>) {
        match self.len() {
            0 => out.push(EMPTY),
            members if members == vertices => out.push(FULL),
            _ => {
                out.push(BITMAP);
                put_array(out, &self.words);
            }
        }
    }

    pub fn take(vertices: usize, input: &mut &[u8]) -> Option<Set> {
        match *input.split_off_first()? {
            EMPTY => Some(Set::none(vertices)),
            FULL => Some(all(vertices).into()),
            BITMAP => Set::of(take_array(input)?, vertices),
            _ => None,
        }
    }

    #[inline]
    pub fn word(&self, word: usize) -> u64 {
        self.words[word]
    }

    pub fn is_empty(&self) -> bool {
        self.occupied.is_empty()
    }

    pub fn len(&self) -> usize {
        self.occupied.iter().map(|&word| self.words[word as usize].count_ones() as usize).sum()
    }

    #[inline]
    pub fn contains(&self, vertex: usize) -> bool {
        contains(&self.words, vertex)
    }

    #[inline]
    pub fn insert(&mut self, vertex: usize) {
        self.insert_word(vertex / 64, 1 << (vertex % 64));
    }

    #[inline]
    pub fn insert_word(&mut self, word: usize, bits: u64) {
        if self.words[word] == 0 && bits != 0 {
            self.occupied.push(word as u32);
        }
        self.words[word] |= bits;
    }

    /// Makes room for members in so many more `words`.
    pub fn reserve(&mut self, words: usize) {
        self.occupied.reserve(words.min(self.words.len() - self.occupied.len()));
    }

    /// As [`Self::insert_word`], once there is [room](Self::reserve). It calls nothing that returns.
    #[inline(always)]
    pub fn insert_reserved(&mut self, word: usize, bits: u64) {
        if self.words[word] == 0 && bits != 0 {
            assert!(self.occupied.len() < self.occupied.capacity());
            self.occupied.push(word as u32);
        }
        self.words[word] |= bits;
    }

    pub fn insert_range(&mut self, Range { mut start, end }: Range<usize>) {
        while start < end {
            let count = (end - start).min(64 - start % 64);
            self.insert_word(start / 64, u64::MAX >> (64 - count) << (start % 64));
            start += count;
        }
    }

    pub fn insert_all(&mut self, words: &[u64]) {
        words.iter().enumerate().for_each(|(word, &bits)| self.insert_word(word, bits));
    }

    /// Makes the members come in ascending order, until one is inserted.
    pub fn sort(&mut self) {
        self.occupied.sort_unstable();
    }

    pub fn members(&self) -> impl Iterator<Item = usize> {
        let words = self.occupied.iter().map(|&word| word as usize);
        words.flat_map(|word| ones(self.words[word]).map(move |bit| word * 64 + bit))
    }

    /// Returns the members in order, at the cost of passing over all words.
    pub fn ascending(&self) -> impl Iterator<Item = usize> {
        members(&self.words)
    }

    /// Ranges of 64 that together hold all members.
    pub fn spans(&self) -> impl Iterator<Item = Range<usize>> {
        self.occupied.iter().map(|&word| word as usize * 64..(word as usize + 1) * 64)
    }

    pub fn clear(&mut self) {
        self.occupied.drain(..).for_each(|word| self.words[word as usize] = 0);
    }

    /// Empties it, and makes room for at least so many `vertices`.
    pub fn clear_for(&mut self, vertices: usize) {
        self.clear();
        self.words.resize(self.words.len().max(vertices.div_ceil(64)), 0);
    }

    /// Empties both sets. Gives each word in which either had members, ascending: its number, and both its values.
    pub fn drain_with(&mut self, other: &mut Set) -> Vec<(usize, u64, u64)> {
        self.occupied.extend(other.occupied.drain(..).filter(|&word| self.words[word as usize] == 0));
        self.sort();
        let words = self.occupied.drain(..).map(|word| word as usize);
        words.map(|word| (word, take(&mut self.words[word]), take(&mut other.words[word]))).collect()
    }
}
