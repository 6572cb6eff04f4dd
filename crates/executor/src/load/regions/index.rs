//! Dense numbers for the ids at one home.

use hashbrown::HashTable;
use lockstep_engine::{Error, Result};

use crate::post::hash;

const TABLE_SALT: u64 = 2;

/// Ids are numbered as they come, so no result may depend on the numbers' order.
#[derive(Default)]
pub struct Index {
    ids: Vec<u64>,
    numbers: HashTable<u32>,
}

impl Index {
    pub fn ids(&self) -> &[u64] {
        &self.ids
    }

    /// Gives the number of `id`, whether or not it is new.
    #[inline]
    pub fn add(&mut self, id: u64) -> u32 {
        let Index { ids, numbers } = self;
        let rehash = |&number: &u32| hash(ids[number as usize], TABLE_SALT);
        let entry = numbers.entry(hash(id, TABLE_SALT), |&number| ids[number as usize] == id, rehash);
        let number = *entry.or_insert(ids.len() as u32).get();
        if number as usize == ids.len() {
            ids.push(id);
        }
        number
    }

    /// Of an id that must have been added.
    #[inline]
    pub fn number(&self, id: u64) -> Result<usize> {
        let found = self.numbers.find(hash(id, TABLE_SALT), |&number| self.ids[number as usize] == id);
        found.map(|&number| number as usize).ok_or_else(Error::malformed_frame)
    }
}
