//! Gives a partition's senders provisional numbers while its edges are gathered, and then their order.

use std::ops::Range;

use hashbrown::HashTable;

use crate::{BLOCK_SENDERS, Numbering};

/// Its buffers are reused from one partition to the next.
#[derive(Default)]
pub(super) struct Senders {
    /// If this is not empty, each of its ids has its offset for a number, whether or not it has an edge.
    range: Range<u64>,
    /// Otherwise ids are numbered as they come.
    ids: Vec<u64>,
    table: HashTable<u32>,
}

impl Senders {
    pub fn begin(&mut self, range: Range<u64>) {
        self.range = range;
        self.ids.clear();
        self.table.clear();
    }

    /// All numbers are below this.
    pub fn count(&self) -> usize {
        (self.range.end - self.range.start) as usize + self.ids.len()
    }

    pub fn id(&self, number: u32) -> u64 {
        if self.range.is_empty() { self.ids[number as usize] } else { self.range.start + u64::from(number) }
    }

    /// Replaces `numbers` by those of the `sources`. It fails if there is a range and one is not in it.
    pub fn number(&mut self, sources: &[u64], numbers: &mut Vec<u32>) -> Option<()> {
        let Senders { range, ids, table } = self;
        numbers.clear();
        if !range.is_empty() {
            let (start, length) = (range.start, range.end - range.start);
            numbers.extend(sources.iter().map(|id| id.wrapping_sub(start) as u32));
            return sources.iter().all(|id| id.wrapping_sub(start) < length).then_some(());
        }
        numbers.extend(sources.iter().map(|&id| {
            table.find(hash(id), |&number| ids[number as usize] == id).copied().unwrap_or_else(|| {
                ids.push(id);
                *table
                    .insert_unique(hash(id), ids.len() as u32 - 1, |&number| hash(ids[number as usize]))
                    .get()
            })
        }));
        Some(())
    }

    /// Replaces `order` by the numbers of those that have edges, given their `degrees`. They are divided into blocks by id. Within a
    /// block their degrees fall, roughly, so that the messages that are read most often share cache lines. Among like degrees
    /// the ids keep their order, and so their locality.
    pub fn order(&self, degrees: &[u32], numbering: &mut Numbering, order: &mut Vec<u32>) {
        order.clear();
        order.extend((0..degrees.len() as u32).filter(|&it| degrees[it as usize] > 0));
        numbering.number_mostly_distinct(&self.ids);
        (0..).zip(&numbering.numbers).for_each(|(number, &place)| order[place as usize] = number);
        let mut by_degree = [const { Vec::new() }; 16];
        for mut block in order.chunks_mut(BLOCK_SENDERS) {
            block
                .iter()
                .for_each(|&it| by_degree[degrees[it as usize].leading_zeros() as usize / 2].push(it));
            for alike in &mut by_degree {
                block.split_off_mut(..alike.len()).expect("they are from the block").copy_from_slice(alike);
                alike.clear();
            }
        }
    }
}

#[inline(always)]
fn hash(id: u64) -> u64 {
    let product = u128::from(id ^ (id >> 32)) * 0xd6e8_feb8_6659_fd93;
    (product >> 64) as u64 ^ product as u64
}
