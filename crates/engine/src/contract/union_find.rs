//! A union-find over ids, in a hash table of fixed size.
//!
//! Invariant: the root of each set is the member that comes [earliest](earlier) in a fixed pseudo-random order. That is
//! randomised linking (Goel et al., 2014), so trees are shallow however the ids are assigned, and roots lie evenly on
//! all partitions.

use std::hint::select_unpredictable;

use lockstep_program::split_mix;

use crate::cache::{prefetch_past, scattered};

const EMPTY: u32 = u32::MAX;
const PAIRS_AHEAD: usize = 12;

/// Returns the one of two vertices that is to be the other's parent.
#[inline(always)]
pub(super) fn earlier(one: u64, other: u64) -> u64 {
    select_unpredictable(split_mix(one) < split_mix(other), one, other)
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Slot {
    id: u64,
    /// This is the index of another slot, the slot's own for a root, or [`EMPTY`].
    parent: u32,
}

pub(super) struct UnionFind {
    /// Collisions are resolved by linear probing. No more than half of the slots are ever used.
    slots: Vec<Slot>,
    used: Vec<u32>,
}

impl UnionFind {
    /// The memory for each vertex that there is room for.
    pub const VERTEX_BYTES: usize = 2 * size_of::<Slot>() + size_of::<u32>();
    /// A table for this many vertices stays in a core's own cache.
    pub const CACHED_VERTICES: usize = 1 << 14;

    pub fn with_room_for(vertices: usize) -> UnionFind {
        assert!((1..1 << 31).contains(&vertices));
        UnionFind {
            slots: scattered(Slot { id: 0, parent: EMPTY }, 2 * vertices),
            used: Vec::with_capacity(vertices),
        }
    }

    /// Returns how many more vertices fit.
    pub fn room(&self) -> usize {
        self.slots.len() / 2 - self.used.len()
    }

    /// Unites each of `ones` with its counterpart in `others`. There must be room for all of them.
    pub fn unite(&mut self, ones: &[u64], others: &[u64]) {
        assert!(ones.len() == others.len() && 2 * ones.len() <= self.room());
        for (nth, (&one, &other)) in ones.iter().zip(others).enumerate() {
            for ids in [ones, others] {
                let later = ids[(nth + PAIRS_AHEAD).min(ids.len() - 1)];
                prefetch_past(&self.slots[..], self.home_of(later) * size_of::<Slot>());
            }
            let (one, other) = (self.insert_and_find(one), self.insert_and_find(other));
            let (one_id, other_id) = (self.slots[one].id, self.slots[other].id);
            let root = select_unpredictable(earlier(one_id, other_id) == one_id, one, other) as u32;
            (self.slots[one].parent, self.slots[other].parent) = (root, root);
        }
    }

    /// Returns the root of a vertex's set. A vertex that has not been united with any is its own root.
    #[inline]
    pub fn root_of(&self, id: u64) -> u64 {
        let mut slot = self.probe(id);
        if self.slots[slot].parent == EMPTY {
            return id;
        }
        while self.slots[slot].parent as usize != slot {
            slot = self.slots[slot].parent as usize;
        }
        self.slots[slot].id
    }

    /// Hands each vertex to `take` with the root of its set, and forgets them all.
    #[inline]
    pub fn drain<E>(&mut self, mut take: impl FnMut(u64, u64) -> Result<(), E>) -> Result<(), E> {
        for nth in 0..self.used.len() {
            let later = self.used[(nth + 2 * PAIRS_AHEAD).min(self.used.len() - 1)];
            prefetch_past(&self.slots[..], later as usize * size_of::<Slot>());
            let slot = self.used[nth] as usize;
            let root = self.find(slot);
            take(self.slots[slot].id, self.slots[root].id)?;
        }
        self.used.drain(..).for_each(|slot| self.slots[slot as usize].parent = EMPTY);
        Ok(())
    }

    #[inline(always)]
    fn home_of(&self, id: u64) -> usize {
        let product = u128::from(id) * 0xd6e8_feb8_6659_fd93;
        let hash = ((product >> 64) as u64 ^ product as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    /// Returns the slot that has the `id`, or else the empty one in which it belongs.
    #[inline(always)]
    fn probe(&self, id: u64) -> usize {
        let mut slot = self.home_of(id);
        while (self.slots[slot].id != id) & (self.slots[slot].parent != EMPTY) {
            slot = if slot + 1 == self.slots.len() { 0 } else { slot + 1 };
        }
        slot
    }

    #[inline(always)]
    fn insert_and_find(&mut self, id: u64) -> usize {
        let slot = self.probe(id);
        if self.slots[slot].parent != EMPTY {
            return self.find(slot);
        }
        self.slots[slot] = Slot { id, parent: slot as u32 };
        self.used.push(slot as u32);
        slot
    }

    /// Returns the slot of the root, and halves the path to it.
    #[inline(always)]
    fn find(&mut self, mut slot: usize) -> usize {
        loop {
            let parent = self.slots[slot].parent;
            let grandparent = self.slots[parent as usize].parent;
            if parent == grandparent {
                return parent as usize;
            }
            self.slots[slot].parent = grandparent;
            slot = grandparent as usize;
        }
    }
}
