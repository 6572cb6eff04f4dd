//! A set of ids, numbered in ascending order. A vertex's number is its *index*.
//!
//! Ids are kept as bits, in words of 64 neighbours, so a graph with dense ids takes about a byte a vertex.

use lockstep_formats::Signedness;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

/// Ids in no order.
#[derive(Default)]
pub(crate) struct IdSet {
    /// By `id / 64`.
    words: FxHashMap<u64, u64>,
}

impl IdSet {
    pub fn insert(&mut self, id: u64) {
        *self.words.entry(id / 64).or_default() |= 1 << (id % 64);
    }

    pub fn words(&self) -> usize {
        self.words.len()
    }

    pub fn drain_into(&mut self, other: &mut IdSet) {
        self.words.drain().for_each(|(key, bits)| *other.words.entry(key).or_default() |= bits);
    }

    pub fn into_vertices(self, signedness: Signedness) -> Vertices {
        let mut words: Vec<[u64; 2]> = self.words.into_iter().map(Into::into).collect();
        words.par_sort_unstable_by_key(|&[key, _]| signedness.number(key * 64));
        Vertices::from_words(words, signedness)
    }
}

pub(crate) struct Vertices {
    /// `id / 64` and the bits, in the order of the user's ids.
    words: Vec<[u64; 2]>,
    /// By `id / 64`: the bits, and the index of the first.
    places: FxHashMap<u64, (u64, usize)>,
    len: usize,
    pub signedness: Signedness,
}

impl Vertices {
    pub fn from_words(words: Vec<[u64; 2]>, signedness: Signedness) -> Vertices {
        let mut len = 0;
        let place = |&[key, bits]: &[u64; 2]| {
            let first = len;
            len += bits.count_ones() as usize;
            (key, (bits, first))
        };
        let places = words.iter().map(place).collect();
        Vertices { words, places, len, signedness }
    }

    pub fn words(&self) -> &[[u64; 2]] {
        &self.words
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn index_of(&self, id: u64) -> Option<usize> {
        let (&(bits, first), bit) = (self.places.get(&(id / 64))?, 1 << (id % 64));
        (bits & bit != 0).then(|| first + (bits & (bit - 1)).count_ones() as usize)
    }

    /// Slow: for naming a vertex in an error.
    pub fn id_of(&self, index: usize) -> i128 {
        self.signedness.number(self.ids().nth(index).expect("an index"))
    }

    /// In the order of their indices.
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        let ids_of = |&[key, bits]: &[u64; 2]| {
            let rests =
                std::iter::successors(Some(bits), |rest| Some(rest & (rest - 1)).filter(|&rest| rest != 0));
            rests.map(move |rest| key * 64 + u64::from(rest.trailing_zeros()))
        };
        self.words.iter().flat_map(ids_of)
    }
}
