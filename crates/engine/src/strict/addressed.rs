//! The messages that one shard gets one by one. They wait with their targets' ids, which are looked up as they are sorted.

use std::mem::needs_drop;
use std::sync::Arc;

use lockstep_program::{Combiner, Datum, Signedness, host};

use super::unknown_ids::UnknownIds;
use crate::bits::{self, Set};
use crate::spill::sorted::Sorted;
use crate::spill::sorter::Sorter;
use crate::{Error, Plan, Result, Shard, Spill, frames};

pub(super) struct Addressed<M> {
    sorter: Sorter<M>,
    addressees: Addressees,
}

/// The vertices of a sorter's messages: listed, until there are enough to be worth a bit for every vertex.
struct Addressees {
    first: Vec<u32>,
    later: Vec<u64>,
    unknown_ids: UnknownIds,
    signedness: Signedness,
}

impl<M: Datum> Addressed<M> {
    pub fn new(plan: &Plan, spill: &Arc<Spill>, unknown_ids: UnknownIds) -> Self {
        let addressees =
            Addressees { first: Vec::new(), later: Vec::new(), unknown_ids, signedness: plan.signedness };
        Addressed { sorter: Sorter::new(spill, plan.shards.len()), addressees }
    }

    /// Takes a message for each of the `ids` off the `input`, which is the rest of a frame.
    pub fn receive(
        &mut self,
        shard: &Shard,
        ids: &[u64],
        input: &mut &[u8],
        is_measured: bool,
    ) -> Result<()> {
        if needs_drop::<M>() && is_measured {
            let messages = frames::take_measured(input, ids.len()).ok_or_else(Error::malformed_frame)?;
            return ids.iter().zip(messages).try_for_each(|(&id, message)| {
                self.sorter.push_encoded(id, message, &mut self.addressees.locator(shard))
            });
        }
        ids.iter()
            .try_for_each(|&id| self.push(shard, id, M::decode(input).ok_or_else(Error::malformed_frame)?))
    }

    #[inline]
    fn push(&mut self, shard: &Shard, id: u64, message: M) -> Result<()> {
        self.sorter.push_by_key(id, message, &mut self.addressees.locator(shard))
    }

    #[inline]
    pub fn push_to_vertex(&mut self, shard: &Shard, vertex: u32, message: M) -> Result<()> {
        self.push(shard, shard.ids.get(vertex as usize), message)
    }

    /// Combines the messages that are in no run with their vertices' `totals`, in the order in which they came.
    pub fn combine_into<C: Combiner<M>>(&mut self, shard: &Shard, totals: &mut [M]) -> Result<()> {
        let combine = |vertex: u32, message| C::combine(&mut totals[vertex as usize], message);
        self.sorter.take_buffer().for_each(&mut self.addressees.locator(shard), combine)
    }

    /// See [`Sorter::rest`].
    pub fn rest(&mut self) -> bool {
        self.sorter.rest()
    }

    /// See [`Sorter::seal`].
    pub fn seal(&mut self, shard: &Shard) -> Result<()> {
        self.sorter.seal(&mut self.addressees.locator(shard))
    }

    /// Also adds the messages' vertices to `has_message`.
    pub fn into_sorted(mut self, shard: &Shard, has_message: &mut Set) -> Result<Sorted<M>> {
        let sorted = self.sorter.into_sorted(&mut self.addressees.locator(shard))?;
        has_message.insert_all(&self.addressees.later);
        self.addressees.first.iter().for_each(|&vertex| has_message.insert(vertex as usize));
        Ok(sorted)
    }
}

impl Addressees {
    /// Returns a function that finds and notes the vertices of ascending ids.
    #[inline]
    fn locator(&mut self, shard: &Shard) -> impl FnMut(u64) -> Result<Option<u32>> {
        let mut vertex = 0;
        move |id| match (shard.ids.find(vertex, id), self.unknown_ids) {
            (Some(found), _) => {
                vertex = found;
                self.insert(found as u32, shard.ids.len());
                Ok(Some(found as u32))
            }
            (None, UnknownIds::Drop) => Ok(None),
            (None, UnknownIds::Fail { superstep }) => {
                Err(Error::fatal(host::unknown_target(self.signedness.number(id), superstep)))
            }
        }
    }

    #[inline]
    fn insert(&mut self, vertex: u32, vertices: usize) {
        if !self.later.is_empty() {
            return bits::insert(&mut self.later, vertex as usize);
        }
        self.first.push(vertex);
        if self.first.len() > vertices / 64 {
            self.later = bits::none(vertices);
        }
    }
}
