//! The vertices whose out-edges lie with their targets, and whose messages go to every worker.
//! This is a hybrid vertex cut, as in PowerLyra: only the vertices of very high degree are cut.
//!
//! Every edge of the input is looked up here, in loops that have no branch to mispredict and so keep
//! many fetches going at once.

use std::hint::select_unpredictable;

use multiversion::multiversion;

use crate::compact::numbering::Word;
use crate::prefetch::{ITEMS_AHEAD, prefetch_at};

/// The hubs of a graph, in ascending order of id. A hub's number is its index.
#[derive(Clone, Debug, PartialEq)]
pub struct Hubs {
    ids: Vec<u64>,
    index: Index,
}

#[derive(Clone, Debug, PartialEq)]
enum Index {
    /// Over the ids from `least` on, with an empty word at the end for all others.
    Bitmap { least: u64, words: Vec<Word> },
    /// Open-addressed and at most a quarter full. It holds each hub's number.
    Table(Vec<u32>),
}

impl Hubs {
    /// The number of whatever is no hub.
    pub const NONE: u32 = u32::MAX;

    pub(crate) fn new(ids: Vec<u64>) -> Hubs {
        let (least, most) = (ids.first().copied().unwrap_or(0), ids.last().copied().unwrap_or(0));
        if (most - least) / 64 <= 4 * ids.len() as u64 {
            let mut words = vec![Word::default(); ((most - least) / 64) as usize + 2];
            for (number, id) in ids.iter().enumerate().rev() {
                let word = &mut words[((id - least) / 64) as usize];
                *word = Word { bits: word.bits | 1 << ((id - least) % 64), first: number as u32 };
            }
            return Hubs { ids, index: Index::Bitmap { least, words } };
        }
        let mut table = vec![Hubs::NONE; (4 * ids.len()).max(256).next_power_of_two()];
        for (number, &id) in (0..).zip(&ids) {
            let place = place_of(&table, &ids, id);
            table[place] = number;
        }
        Hubs { ids, index: Index::Table(table) }
    }

    pub fn ids(&self) -> &[u64] {
        &self.ids
    }

    /// Replaces `numbers` by those of `ids`.
    pub fn number(&self, ids: &[u64], numbers: &mut Vec<u32>) {
        numbers.resize(ids.len(), 0);
        match &self.index {
            _ if self.ids.is_empty() => numbers.fill(Hubs::NONE),
            Index::Bitmap { least, words } => by_bitmap(*least, words, ids, numbers),
            Index::Table(table) => by_table(table, &self.ids, ids, numbers),
        }
    }
}

#[multiversion(targets("x86_64+bmi1+bmi2+popcnt"))]
fn by_bitmap(least: u64, words: &[Word], ids: &[u64], numbers: &mut [u32]) {
    for (index, (number, id)) in numbers.iter_mut().zip(ids).enumerate() {
        if let Some(later) = ids.get(index + ITEMS_AHEAD) {
            prefetch_at(words, ((later.wrapping_sub(least) / 64) as usize).min(words.len() - 1));
        }
        let offset = id.wrapping_sub(least);
        let word = words[((offset / 64) as usize).min(words.len() - 1)];
        *number =
            select_unpredictable(word.bits >> (offset % 64) & 1 == 1, word.number(offset % 64), Hubs::NONE);
    }
}

fn by_table(table: &[u32], hubs: &[u64], ids: &[u64], numbers: &mut [u32]) {
    for (number, &id) in numbers.iter_mut().zip(ids) {
        *number = table[first_place(table, id)];
    }
    for (number, &id) in numbers.iter_mut().zip(ids) {
        if (*number != Hubs::NONE) & (hubs[(*number as usize).min(hubs.len() - 1)] != id) {
            *number = table[place_of(table, hubs, id)];
        }
    }
}

#[inline]
fn first_place(table: &[u32], id: u64) -> usize {
    ((id ^ (id >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as usize & (table.len() - 1)
}

/// Where `id` is, or belongs.
fn place_of(table: &[u32], hubs: &[u64], id: u64) -> usize {
    let mut place = first_place(table, id);
    while table[place] != Hubs::NONE && hubs[table[place] as usize] != id {
        place = (place + 1) & (table.len() - 1);
    }
    place
}
