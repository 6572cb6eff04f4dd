//! A direct-mapped cache of the names that were asked for lately.
//!
//! Without it, a page with 5% of all links would bring 5% of all questions to one home. It starts empty and
//! depends only on the order of the names, so a second pass over them misses exactly where the first did.

use std::hint::select_unpredictable;

const PLACE_BITS: u32 = 15;

pub struct Recent {
    names: Vec<u64>,
    ids: Vec<u64>,
    /// The ids of the last list that were not in the cache.
    missed: Vec<u64>,
    is_miss: Vec<bool>,
}

impl Recent {
    pub fn new() -> Recent {
        // A place is empty while it holds a name that belongs in another.
        let mut names = vec![0; 1 << PLACE_BITS];
        names[place(0)] = 1;
        Recent { names, ids: vec![0; 1 << PLACE_BITS], missed: Vec::new(), is_miss: Vec::new() }
    }

    /// Returns those of the `names` that miss. Hits and misses alternate at random, so nothing branches on them.
    pub fn note(&mut self, names: &[u64]) -> &[u64] {
        self.missed.resize(names.len(), 0);
        self.is_miss.resize(names.len(), false);
        let (cached, missed, mut count) = (&mut self.names[..1 << PLACE_BITS], &mut self.missed[..], 0);
        for (&name, is_miss) in names.iter().zip(&mut self.is_miss) {
            *is_miss = std::mem::replace(&mut cached[place(name)], name) != name;
            missed[count] = name;
            count += usize::from(*is_miss);
        }
        &self.missed[..count]
    }

    /// Replaces `ids` by those of the `names` that were noted last, given the `answers` for those that missed.
    pub fn translate(&mut self, names: &[u64], answers: &[u64], ids: &mut Vec<u64>) {
        let (cached, mut taken) = (&mut self.ids[..1 << PLACE_BITS], 0);
        ids.clear();
        ids.extend(names.iter().zip(&self.is_miss).map(move |(&name, &is_miss)| {
            let id = &mut cached[place(name)];
            *id = select_unpredictable(is_miss, answers.get(taken).copied().unwrap_or(0), *id);
            taken += usize::from(is_miss);
            *id
        }));
    }
}

#[inline]
fn place(name: u64) -> usize {
    (name.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACE_BITS)) as usize
}
