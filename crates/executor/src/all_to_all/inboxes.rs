//! What arrives at a member's homes during one step.
//!
//! Releasing a lock waits for the writes before it, and a batch is written where the cache has long forgotten. So neighbouring
//! homes share a lock. A sender mostly goes through the homes in order, and the misses of its short batches then overlap.

use lockstep_graph::bytes::{take_bytes, take_count};
use parking_lot::Mutex;

use super::{AllToAll, RecordBatches};

const LOCKS_A_THREAD: usize = 8;

pub struct Inboxes<'a, const K: usize> {
    own: &'a [usize],
    groups: Vec<Mutex<Vec<RecordBatches<K>>>>,
    /// Each group but the last has two to the power of this many homes.
    group_bits: u32,
}

impl<'a, const K: usize> Inboxes<'a, K> {
    pub fn new(all_to_all: &'a AllToAll) -> Self {
        let own = &all_to_all.own[..];
        let group_bits = (own.len() / LOCKS_A_THREAD / rayon::current_num_threads()).max(1).ilog2();
        let group = |homes: &[usize]| Mutex::new(homes.iter().map(|_| all_to_all.new_batches()).collect());
        Inboxes { own, groups: own.chunks(1 << group_bits).map(group).collect(), group_bits }
    }

    /// A frame is a series of `home, records, length, batch`.
    pub fn add(&self, mut frame: &[u8]) -> Option<()> {
        let (mut held, mut next) = (None, 0);
        while !frame.is_empty() {
            let home = take_count(&mut frame)? as usize;
            let nth =
                if self.own.get(next) == Some(&home) { next } else { self.own.binary_search(&home).ok()? };
            let (records, length) = (take_count(&mut frame)?, take_count(&mut frame)?);
            let (batch, group) = (take_bytes(&mut frame, length as usize)?, nth >> self.group_bits);
            // No thread waits for one lock while it holds another.
            drop(held.take_if(|(held, _)| *held != group));
            let (_, inboxes) = held.get_or_insert_with(|| (group, self.groups[group].lock()));
            inboxes[nth % (1 << self.group_bits)].add_packed(batch, records);
            next = nth + 1;
        }
        Some(())
    }

    pub fn into_batches(self) -> Vec<RecordBatches<K>> {
        self.groups.into_iter().flat_map(Mutex::into_inner).collect()
    }
}
