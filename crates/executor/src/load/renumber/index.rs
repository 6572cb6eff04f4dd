//! Dense numbers for the ids at one home.
//!
//! The hash table has groups of places with a one-byte tag for each, as a Swiss table does. New and known ids alternate at random,
//! so a lookup branches only if a tag misleads it or its group is full. Only a known id is compared.

use std::hint::{cold_path, select_unpredictable};

use lockstep_engine::{Error, Result};
use lockstep_graph::prefetch_past;

use crate::all_to_all::{AllToAll, RecordBatches, Stop};

/// This stands for an id that has no number.
pub const ABSENT: u32 = u32::MAX;
const PLACES: usize = 6;
/// The groups have up to this many ids on average, at which one in twelve is full.
const MOST_IDS_A_GROUP: usize = 3;
const LEAST_GROUPS: usize = 16;
/// While the table grows, the group of the id that comes so much later is prefetched.
const IDS_AHEAD: usize = 16;
/// So many ids are looked up together. What they read stays in the first-level cache.
const BLOCK_IDS: usize = 128;
/// This has the lowest bit of each place's tag.
const LOW_BITS: u64 = 0x0101_0101_0101;
const COUNT_SHIFT: u32 = 56;

/// Ids are numbered as they come, so no result may depend on the numbers' order.
#[derive(Default)]
pub struct Index {
    ids: Vec<u64>,
    /// An id whose group is full is in the next one that is not.
    groups: Vec<Group>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Group {
    /// This has a tag for each place, which is 0 if that is free, and in its last byte how many places are taken.
    tags: u64,
    numbers: [u32; PLACES],
}

impl Group {
    #[inline(always)]
    fn count(&self) -> usize {
        (self.tags >> COUNT_SHIFT) as usize
    }

    /// Returns the number in the first place that has this `tag`, or 0 if none has, and whether any has.
    #[inline(always)]
    fn first_match(&self, tag: u64) -> (u32, bool) {
        let differences = self.tags ^ (tag * LOW_BITS);
        let matches = differences.wrapping_sub(LOW_BITS) & !differences & LOW_BITS << 7;
        // The compiler would turn a minimum into a branch.
        let number = self.numbers[(matches | 1 << (8 * PLACES - 1)).trailing_zeros() as usize / 8];
        (select_unpredictable(matches != 0, number, 0), matches != 0)
    }

    /// Puts a `number` in the next place, if it `is_new`. The group must then have room.
    #[inline(always)]
    fn add_if(&mut self, is_new: bool, tag: u64, number: u32) {
        let place = select_unpredictable(is_new, self.count(), 0);
        self.numbers[place] = select_unpredictable(is_new, number, self.numbers[place]);
        self.tags += select_unpredictable(is_new, tag << (8 * place) | 1 << COUNT_SHIFT, 0);
    }
}

/// Working memory for looking ids up. A group and then an id are read from anywhere in memory, so each read has a loop of its own, in
/// which the misses of the cache overlap.
struct Block {
    groups: [u32; BLOCK_IDS],
    tags: [u8; BLOCK_IDS],
    missed: [u8; BLOCK_IDS],
}

impl Block {
    fn new() -> Block {
        Block { groups: [0; BLOCK_IDS], tags: [0; BLOCK_IDS], missed: [0; BLOCK_IDS] }
    }

    /// Sets the `numbers` of those `ids` that are `known` by their first match. Yields the place, group and tag of each other one.
    #[inline(always)]
    fn look_up<'a>(
        &'a mut self,
        groups: &[Group],
        known: &[u64],
        ids: &[u64],
        numbers: &mut [u32],
    ) -> impl Iterator<Item = (usize, usize, u64)> + use<'a> {
        for ((&id, group), tag) in ids.iter().zip(&mut self.groups).zip(&mut self.tags) {
            let place = locate(id, groups.len());
            prefetch_past(groups, place.0 * size_of::<Group>());
            (*group, *tag) = (place.0 as u32, place.1 as u8);
        }
        for ((number, &group), &tag) in numbers.iter_mut().zip(&self.groups).zip(&self.tags) {
            *number = groups[group as usize].first_match(tag.into()).0;
            prefetch_past(known, *number as usize * size_of::<u64>());
        }
        let mut count = 0;
        for (nth, (id, &number)) in ids.iter().zip(&*numbers).enumerate() {
            self.missed[count % BLOCK_IDS] = nth as u8;
            count += usize::from(known.get(number as usize) != Some(id));
        }
        let Block { groups, tags, missed } = &*self;
        missed[..count]
            .iter()
            .map(|&nth| nth as usize)
            .map(|nth| (nth, groups[nth] as usize, tags[nth].into()))
    }
}

/// Returns an id's first group among so many `groups`, and its tag.
#[inline(always)]
fn locate(id: u64, groups: usize) -> (usize, u64) {
    let product = u128::from(id) * 0x9e37_79b9_7f4a_7c15;
    let hash = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93);
    ((((hash >> 32) * groups as u64) >> 32) as usize, (hash >> 24 & 0xff).max(1))
}

#[inline(always)]
fn prefetch(groups: &[Group], id: Option<&u64>) {
    if let Some(&id) = id {
        prefetch_past(groups, locate(id, groups.len()).0 * size_of::<Group>());
    }
}

/// Returns the number of an `id`, or else the group that it belongs in.
fn search(groups: &[Group], ids: &[u64], id: u64) -> Result<u32, usize> {
    let (mut nth, tag) = locate(id, groups.len());
    loop {
        let group = &groups[nth];
        let is_it = |&place: &usize| {
            group.tags >> (8 * place) & 0xff == tag && ids[group.numbers[place] as usize] == id
        };
        if let Some(place) = (0..group.count()).find(is_it) {
            return Ok(group.numbers[place]);
        } else if group.count() < PLACES {
            return Err(nth);
        }
        nth = if nth + 1 == groups.len() { 0 } else { nth + 1 };
    }
}

impl Index {
    /// Numbers the `ids` in their order, and has room for so many `more`.
    pub fn of_distinct(all_to_all: &AllToAll, ids: Vec<u64>, more: usize) -> Result<Index, Stop> {
        let mut index = Index { ids, groups: Vec::new() };
        index.reserve(all_to_all, more)?;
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
    pub fn add(&mut self, all_to_all: &AllToAll, ids: &[u64], numbers: &mut Vec<u32>) -> Result<(), Stop> {
        self.reserve(all_to_all, ids.len())?;
        let (mut count, mut block) = (self.ids.len(), Block::new());
        self.ids.resize(count + ids.len(), 0);
        numbers.resize(ids.len(), 0);
        let (groups, known) = (&mut self.groups[..], &mut self.ids[..]);
        for (ids, numbers) in ids.chunks(BLOCK_IDS).zip(numbers.chunks_mut(BLOCK_IDS)) {
            for (nth, mut group, tag) in block.look_up(groups, &known[..count], ids, numbers) {
                let (id, (mut found, mut is_known)) = (ids[nth], groups[group].first_match(tag));
                if select_unpredictable(
                    is_known,
                    known[found as usize] != id,
                    groups[group].count() == PLACES,
                ) {
                    cold_path();
                    (found, group, is_known) = match search(groups, known, id) {
                        Ok(found) => (found, group, true),
                        Err(group) => (0, group, false),
                    };
                }
                groups[group].add_if(!is_known, tag, count as u32);
                (known[count], numbers[nth]) = (id, select_unpredictable(is_known, found, count as u32));
                count += usize::from(!is_known);
            }
        }
        self.ids.truncate(count);
        Ok(())
    }

    /// Replaces `numbers` by those of `ids`, or by [`ABSENT`] for those that have not been added.
    pub fn find_all(&self, ids: &[u64], numbers: &mut Vec<u32>) {
        numbers.clear();
        numbers.resize(ids.len(), ABSENT);
        if self.ids.is_empty() {
            return;
        }
        let (groups, known, mut block) = (&self.groups[..], &self.ids[..], Block::new());
        for (ids, numbers) in ids.chunks(BLOCK_IDS).zip(numbers.chunks_mut(BLOCK_IDS)) {
            for (nth, group, tag) in block.look_up(groups, known, ids, numbers) {
                numbers[nth] = ABSENT;
                if groups[group].first_match(tag).1 | (groups[group].count() == PLACES) {
                    cold_path();
                    numbers[nth] = search(groups, known, ids[nth]).unwrap_or(ABSENT);
                }
            }
        }
    }

    /// Returns the dense number of an id that must have been added.
    #[inline]
    pub fn number(&self, id: u64) -> Result<usize> {
        self.find(id).ok_or_else(Error::malformed_frame)
    }

    #[inline]
    pub fn find(&self, id: u64) -> Option<usize> {
        if self.ids.is_empty() {
            return None;
        }
        let (group, tag) = locate(id, self.groups.len());
        let (found, _) = self.groups[group].first_match(tag);
        let found =
            if self.ids[found as usize] == id { found } else { search(&self.groups, &self.ids, id).ok()? };
        Some(found as usize)
    }

    /// Of `[id, value]` for some of the ids. The others get 0.
    pub fn by_number(&self, records: &RecordBatches<2>) -> Result<Vec<u64>> {
        let mut values = vec![0; self.ids.len()];
        records.for_each(|_, [id, value]| self.number(id).map(|number| values[number] = value))?;
        Ok(values)
    }

    /// Makes room for so many `more` ids.
    pub fn reserve(&mut self, all_to_all: &AllToAll, more: usize) -> Result<(), Stop> {
        let needed = (self.ids.len() + more).div_ceil(MOST_IDS_A_GROUP).max(LEAST_GROUPS);
        if needed <= self.groups.len() {
            return Ok(());
        }
        let count = needed.max(2 * self.groups.len());
        i32::try_from(count * MOST_IDS_A_GROUP).map_err(|_| Stop::NoRoom)?;
        self.groups = Vec::new();
        all_to_all.admit((count * (size_of::<Group>() + MOST_IDS_A_GROUP * size_of::<u64>())) as u64)?;
        self.ids.reserve_exact(count * MOST_IDS_A_GROUP - self.ids.len());
        let mut groups = vec![Group::default(); count];
        for (number, &id) in self.ids.iter().enumerate() {
            prefetch(&groups, self.ids.get(number + IDS_AHEAD));
            let (mut group, tag) = locate(id, count);
            while groups[group].count() == PLACES {
                group = (group + 1) % count;
            }
            groups[group].add_if(true, tag, number as u32);
        }
        self.groups = groups;
        Ok(())
    }
}

/// Does a stable counting sort of the places in `numbers`, which are below `count`. Also returns the bounds of each number's places.
pub fn group_by_number(numbers: &[u32], count: usize) -> (Vec<u32>, Vec<u32>) {
    let (mut order, mut bounds) = (vec![0; numbers.len()], vec![0u32; count + 2]);
    numbers.iter().for_each(|&number| bounds[number as usize + 2] += 1);
    (2..bounds.len()).for_each(|number| bounds[number] += bounds[number - 1]);
    for (place, &number) in (0..).zip(numbers) {
        let next = &mut bounds[number as usize + 1];
        order[*next as usize] = place;
        *next += 1;
    }
    bounds.pop();
    (order, bounds)
}
