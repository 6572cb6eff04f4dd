//! Dense numbers for the ids at one home.

use lockstep_engine::{Error, Result};

use crate::all_to_all::{AllToAll, RecordBatches, Stop, hash};

const TABLE_SALT: u64 = 2;
const FREE: u32 = u32::MAX;
const LEAST_PLACES: usize = 64;

/// Ids are numbered as they come, so no result may depend on the numbers' order.
#[derive(Default)]
pub struct Index {
    ids: Vec<u64>,
    /// A hash table of numbers, with linear probing. It is at most half full.
    table: Vec<u32>,
}

impl Index {
    /// Numbers the `ids` in their order.
    pub fn of_distinct(all_to_all: &AllToAll, ids: &[u64]) -> Result<Index, Stop> {
        let mut index = Index { ids: ids.to_vec(), table: Vec::new() };
        index.reserve(all_to_all, 0)?;
        Ok(index)
    }

    pub fn ids(&self) -> &[u64] {
        &self.ids
    }

    pub fn into_ids(mut self) -> Vec<u64> {
        self.ids.shrink_to_fit();
        self.ids
    }

    /// Replaces `numbers` by those of `ids`, whether or not they are new.
    ///
    /// A lookup is two dependent loads that miss the cache. So all first loads are made together, and then all
    /// second ones, and only the ids that are not in their first place are looked up singly.
    pub fn add(&mut self, all_to_all: &AllToAll, ids: &[u64], numbers: &mut Vec<u32>) -> Result<(), Stop> {
        self.reserve(all_to_all, ids.len())?;
        numbers.clear();
        numbers.extend(ids.iter().map(|&id| self.table[self.first_place(id)]));
        let last = self.ids.len().saturating_sub(1);
        for (number, id) in numbers.iter_mut().zip(ids) {
            let is_found = self.ids.get((*number as usize).min(last)) == Some(id);
            *number = std::hint::select_unpredictable(is_found, *number, FREE);
        }
        for (number, &id) in numbers.iter_mut().zip(ids).filter(|(number, _)| **number == FREE) {
            let place = self.place(id);
            if self.table[place] == FREE {
                self.table[place] = self.ids.len() as u32;
                self.ids.push(id);
            }
            *number = self.table[place];
        }
        Ok(())
    }

    /// Returns the dense number of an id that must have been added.
    #[inline]
    pub fn number(&self, id: u64) -> Result<usize> {
        self.find(id).ok_or_else(Error::malformed_frame)
    }

    #[inline]
    pub fn find(&self, id: u64) -> Option<usize> {
        let number = if self.table.is_empty() { FREE } else { self.table[self.place(id)] };
        (number != FREE).then_some(number as usize)
    }

    /// Of `[id, value]` for some of the ids. The others get 0.
    pub fn by_number(&self, records: &RecordBatches<2>) -> Result<Vec<u64>> {
        let mut values = vec![0; self.ids.len()];
        records.for_each(|_, [id, value]| self.number(id).map(|number| values[number] = value))?;
        Ok(values)
    }

    fn reserve(&mut self, all_to_all: &AllToAll, more: usize) -> Result<(), Stop> {
        let places = (2 * (self.ids.len() + more)).next_power_of_two().max(LEAST_PLACES);
        if places <= self.table.len() {
            return Ok(());
        }
        u32::try_from(places).map_err(|_| Stop::NoRoom)?;
        // The table, and the ids that will fill half of it.
        all_to_all.admit(places as u64 * 8)?;
        self.table = vec![FREE; places];
        self.ids.reserve_exact(places / 2 - self.ids.len());
        for (number, &id) in (0..).zip(&self.ids) {
            let mut place = self.first_place(id);
            while self.table[place] != FREE {
                place = (place + 1) & (places - 1);
            }
            self.table[place] = number;
        }
        Ok(())
    }

    #[inline]
    fn first_place(&self, id: u64) -> usize {
        hash(id, TABLE_SALT) as usize & (self.table.len() - 1)
    }

    /// Where `id` is, or else where it belongs.
    #[inline]
    fn place(&self, id: u64) -> usize {
        let mut place = self.first_place(id);
        while self.table[place] != FREE && self.ids[self.table[place] as usize] != id {
            place = (place + 1) & (self.table.len() - 1);
        }
        place
    }
}
