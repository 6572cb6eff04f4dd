//! Which ids of `--without` the input has. They are counted for the report, since a table that names no vertex is likely a mistake.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_engine::Result;
use lockstep_net::Mesh;

use super::key_set::{Key, KeySet};

/// One bit for each place of a set. Marking a key again changes nothing, so a split may be read any number of times.
pub struct Marks(Vec<AtomicU64>);

impl Marks {
    pub fn for_set(set: &KeySet) -> Marks {
        Marks((0..set.places().div_ceil(64)).map(|_| 0.into()).collect())
    }

    /// Marks the `key` if the `set` has it.
    #[inline]
    pub fn note(&self, set: &KeySet, key: Key) {
        let Some(place) = set.place_of(key) else { return };
        let (word, bit) = (&self.0[place / 64], 1 << (place % 64));
        // A hub is met very often, and a write would take its line from the other cores.
        if word.load(Relaxed) & bit == 0 {
            word.fetch_or(bit, Relaxed);
        }
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.load(Relaxed).count_ones())).sum()
    }

    /// Counts the keys that any member has marked in its copy of the set. All members call this together.
    pub fn count_of_all(&self, mesh: &Mesh) -> Result<u64> {
        let own = Vec::from_iter(self.0.iter().map(|word| word.load(Relaxed)));
        let all = mesh.all_reduce(own, |one, other| one.iter().zip(other).map(|(a, b)| a | b).collect())?;
        Ok(all.iter().map(|word| u64::from(word.count_ones())).sum())
    }
}
