//! A member's *mirrors*, which are its vertices and their neighbours, numbered from the lowest to the highest.
//!
//! Invariant: all members agree on which of two vertices is higher. It is the one with more edges, and then that with the greater id.
//! So no vertex of a graph with `E` edges has many more than `√(2E)` higher neighbours.

use lockstep_graph::Numbering;
use lockstep_net::{Cost, Mesh};
use lockstep_program::split_mix;
use parking_lot::Mutex;

use crate::cache::{allowing_huge_pages, prefetch_past, scattered};
use crate::in_edges::InEdgeIndex;
use crate::mirrors::MirrorIndex;
use crate::spill::sorter::Room;
use crate::{Plan, Result, parallel_map};

/// Vertices with up to so many edges are ordered by id alone, which keeps their locality.
const LEAST_SIZE: u64 = 16;
/// A mirror is up to twice in a list that is numbered, and later in a few arrays. It also has an account on each thread.
const MIRROR_BYTES: usize = 128;
/// A mirror's number leaves two bits of a word free.
const MOST_MIRRORS: usize = 1 << 30;
const EMPTY: u32 = u32::MAX;
/// An id's slot is fetched this many ids early.
const AHEAD_IDS: usize = 16;

pub(super) struct Order {
    /// This has the id of each mirror.
    ids: Vec<u64>,
    /// This is a half-empty hash table of the mirrors by id, with linear probing. The highest are looked up most. They have the first
    /// choice of a slot, and their ids share cache lines.
    slots: Vec<u32>,
    /// This has the mirrors in the order of their ids.
    by_id: Vec<u32>,
    _room: Room,
}

impl Order {
    /// Also returns the subscription for [`Self::fetch`], and the cost. It returns `None` on all members if any has no `room`, or cannot
    /// grow it. All members call this together.
    pub fn agree(
        mesh: &Mesh,
        plan: &Plan,
        index: &InEdgeIndex,
        room: Option<Room>,
    ) -> Result<Option<(Order, MirrorIndex, Cost)>> {
        let found = room.map(|room| Order::find_mirrors(mesh, plan, index, room)).transpose()?.flatten();
        let all_have_room = mesh.all_reduce(found.is_some(), |a, b| a && b)?;
        let Some((ids, room)) = found.filter(|_| all_have_room) else { return Ok(None) };
        let (subscription, ids) = MirrorIndex::subscribe_once(mesh, plan, { ids }.iter().copied())?;
        let slots = allowing_huge_pages(|| scattered(EMPTY, 2 * ids.len() + 1));
        let mut order = Order { by_id: Vec::from_iter(0..ids.len() as u32), ids, slots, _room: room };

        let size_of = |shard: usize, vertex| {
            let lists = index.shards[shard].lists_of(vertex as usize);
            ((lists[0].len() + lists[1].len()) as u64).clamp(LEAST_SIZE, u32::MAX.into()) as u32
        };
        let (sizes, cost) = order.fetch(mesh, plan, &subscription, size_of)?;
        let mut keys = Vec::from_iter((0..).zip(sizes).map(|(nth, size)| u64::from(size) << 32 | nth));
        keys.sort_unstable();
        for (mirror, key) in keys.iter_mut().enumerate().rev() {
            let nth = *key as u32 as usize;
            (order.by_id[nth], *key) = (mirror as u32, order.ids[nth]);
            let slot = order.probe(*key, |_| false);
            order.slots[slot] = mirror as u32;
        }
        order.ids = keys;
        Ok(Some((order, subscription, cost)))
    }

    /// Returns their ids, unless the `room` cannot grow enough. Repeats are removed whenever the list has doubled.
    fn find_mirrors(
        mesh: &Mesh,
        plan: &Plan,
        index: &InEdgeIndex,
        room: Room,
    ) -> Result<Option<(Vec<u64>, Room)>> {
        let mirror_bytes = MIRROR_BYTES + size_of::<u64>() * rayon::current_num_threads();
        let remove_repeats = |(mut ids, mut merged, mut room): (Vec<u64>, Numbering, Room)| {
            let known = merged.distinct.len();
            merged.number_mostly_distinct(&ids);
            ids.clone_from(&merged.distinct);
            (ids.len() < MOST_MIRRORS && room.grow((ids.len() - known) * mirror_bytes))
                .then_some((ids, merged, room))
        };
        let found = Mutex::new(Some((Vec::new(), Numbering::default(), room)));
        let shards = plan.shards.iter().zip(&index.shards).take_while(|_| found.lock().is_some());
        parallel_map(shards, |(ids, numbering): &mut (Vec<u64>, Numbering), (shard, lists)| {
            mesh.interrupt().check()?;
            lists.number_ends(shard, ids, numbering)?;
            let mut found = found.lock();
            let Some((all, merged, _)) = &mut *found else { return Ok(()) };
            all.extend_from_slice(&numbering.distinct);
            if all.len() > 2 * merged.distinct.len() {
                *found = found.take().and_then(remove_repeats);
            }
            Ok(())
        })?;
        Ok(found.into_inner().and_then(remove_repeats).map(|(ids, _, room)| (ids, room)))
    }

    /// Returns for each mirror what `datum` gives at its own member, for its shard and its vertex. All members call this together.
    pub fn fetch(
        &self,
        mesh: &Mesh,
        plan: &Plan,
        subscription: &MirrorIndex,
        datum: impl Fn(usize, u32) -> u32 + Sync,
    ) -> Result<(Vec<u32>, Cost)> {
        let (published, cost) = subscription.publish(mesh, plan, |shard, vertices, out| {
            out.extend(vertices.iter().flat_map(|&vertex| datum(shard, vertex).to_le_bytes()));
        })?;
        let (mut by_id, mut by_mirror) = (Vec::new(), vec![0; self.len()]);
        published.into_iter().take(1).try_for_each(|published| published.read(&mut by_id))?;
        self.by_id.iter().zip(by_id).for_each(|(&mirror, datum)| by_mirror[mirror as usize] = datum);
        Ok((by_mirror, cost))
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    #[inline]
    pub fn id(&self, mirror: usize) -> u64 {
        self.ids[mirror]
    }

    /// Returns the mirror of each of the `ids` that has one.
    #[inline]
    pub fn mirrors_of(&self, ids: &[u64]) -> impl Iterator<Item = u32> {
        let prefetch = |&id: &u64| prefetch_past(&self.slots[self.first_slot(id)], 0);
        ids.iter().take(AHEAD_IDS).for_each(prefetch);
        let mirrors = ids.iter().enumerate().map(move |(nth, &id)| {
            ids.get(nth + AHEAD_IDS).into_iter().for_each(prefetch);
            self.slots[self.probe(id, |mirror| self.ids[mirror as usize] == id)]
        });
        mirrors.filter(|&mirror| mirror != EMPTY)
    }

    /// Returns the first of an id's slots that is empty, or has a mirror that `is_wanted`.
    #[inline(always)]
    fn probe(&self, id: u64, is_wanted: impl Fn(u32) -> bool) -> usize {
        let mut slot = self.first_slot(id);
        while self.slots[slot] != EMPTY && !is_wanted(self.slots[slot]) {
            slot = if slot + 1 < self.slots.len() { slot + 1 } else { 0 };
        }
        slot
    }

    #[inline(always)]
    fn first_slot(&self, id: u64) -> usize {
        (((split_mix(id) >> 32) * self.slots.len() as u64) >> 32) as usize
    }
}
