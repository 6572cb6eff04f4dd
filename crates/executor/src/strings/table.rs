//! Numbers distinct strings in the order in which they come. A hash only finds a string: its bytes decide.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use lockstep_engine::Result;
use lockstep_graph::bytes::{put_array, take_array};
use lockstep_graph::{Strings, prefetch_past};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::order::order;

/// A string takes its end, and then its entry in a table that may be half empty, or its key and its places while it is sorted.
const STRING_BYTES: u64 = 8 + 28;
/// The string that comes so much later in the order is prefetched.
const STRINGS_AHEAD: usize = 8;

#[derive(Default)]
pub struct Table {
    /// A number, and enough of its string's hash to grow the table by.
    entries: HashTable<(u32, u32)>,
    bytes: Vec<u8>,
    ends: Vec<usize>,
    admitted_bytes: u64,
}

pub struct Sorted {
    pub strings: Strings,
    /// Of each string, by the number that the table gave it.
    pub places: Vec<u32>,
}

impl Table {
    pub fn number_of(&mut self, string: &[u8]) -> u32 {
        let Table { entries, bytes, ends, .. } = self;
        let hash = xxh3_64(string) as u32;
        let widen = |hash: u32| u64::from(hash) << 32 | u64::from(hash);
        let is_it = |&(number, other): &(u32, u32)| other == hash && nth(bytes, ends, number) == string;
        match entries.entry(widen(hash), is_it, |&(_, hash)| widen(hash)) {
            Entry::Occupied(entry) => entry.get().0,
            Entry::Vacant(entry) => {
                let number = ends.len().try_into().expect("a split or a run has fewer than 2^32 strings");
                entry.insert((number, hash));
                bytes.extend_from_slice(string);
                ends.push(bytes.len());
                number
            }
        }
    }

    pub fn get(&self, number: u32) -> &[u8] {
        nth(&self.bytes, &self.ends, number)
    }

    /// Returns the size of a table of so many `strings`, which have `text_bytes` together.
    pub fn bytes_of(strings: u64, text_bytes: u64) -> u64 {
        text_bytes + strings * STRING_BYTES
    }

    pub fn bytes(&self) -> u64 {
        Table::bytes_of(self.ends.len() as u64, self.bytes.len() as u64)
    }

    /// Whenever the table has grown by a quarter, asks `admit` for the bytes to do so again.
    pub fn admit_growth(&mut self, admit: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        let bytes = self.bytes();
        if bytes > self.admitted_bytes {
            self.admitted_bytes = bytes + bytes / 4;
            // The rest is for the entries while they move, or the sorted copy.
            admit(bytes / 2)?;
        }
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.ends.len()
    }

    /// A hash of all strings, in the order of their numbers.
    pub fn digest(&self) -> u64 {
        xxh3_64_with_seed(&self.bytes, xxh3_64(bytemuck::cast_slice(&self.ends)))
    }

    pub fn into_sorted(self) -> Sorted {
        let Table { entries, bytes, ends, .. } = self;
        drop(entries);
        let order = order(ends.len() as u32, |number| nth(&bytes, &ends, number));
        let mut places = vec![0; order.len()];
        (0..).zip(&order).for_each(|(place, &number)| places[number as usize] = place);
        let sorted = order.iter().enumerate().map(|(place, &number)| {
            if let Some(&[nearer, .., later]) = order.get(place + STRINGS_AHEAD..place + 2 * STRINGS_AHEAD) {
                prefetch_past(&ends[later as usize], 0);
                (0..2).for_each(|line| prefetch_past(nth(&bytes, &ends, nearer), 63 * line));
            }
            nth(&bytes, &ends, number)
        });
        Sorted { strings: Strings::from_sorted(sorted), places }
    }
}

#[inline]
fn nth<'a>(bytes: &'a [u8], ends: &[usize], number: u32) -> &'a [u8] {
    let start = number.checked_sub(1).map_or(0, |before| ends[before as usize]);
    &bytes[start..ends[number as usize]]
}

impl Sorted {
    pub fn put(&self, out: &mut Vec<u8>) {
        self.strings.put(out);
        put_array(out, &self.places);
    }

    pub fn take(input: &mut &[u8]) -> Option<Sorted> {
        Some(Sorted { strings: Strings::take(input)?, places: take_array(input)? })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn strings_whose_hashes_collide_keep_numbers_of_their_own() {
        let mut seen = HashMap::new();
        let twin =
            |string: String| Some([seen.insert(xxh3_64(string.as_bytes()) as u32, string.clone())?, string]);
        let [a, b] = (0..).map(|nth| format!("page/{nth}")).find_map(twin).unwrap();
        let mut table = Table::default();
        assert_eq!([&a, &b, &a, &b].map(|string| table.number_of(string.as_bytes())), [0, 1, 0, 1]);
        assert_eq!(table.into_sorted().places, if a < b { [0, 1] } else { [1, 0] });
    }
}
