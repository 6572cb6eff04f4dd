//! Combines a row's messages for the members that it reaches through this one.
//!
//! For each of their partitions a relay has a *junction*, with a slot for every vertex that anyone in the
//! row has one for. A page that the whole row links to thus gets one value from it. To the partition's
//! owner, a relay's slots are like those of any sender.

use std::collections::BTreeMap;

use lockstep_graph::Numbering;
use lockstep_net::Crossing;
use lockstep_program::{Combiner, Program};
use lockstep_protocol::{PartitionId, Rank};

use super::inflow::{Inflows, Parcels, SlotLists};
use crate::bits::Set;
use crate::frames::{self, BY_SLOT, put_parcel};
use crate::{Error, Result, parallel_map, parallel_map_on};

/// A frame leaves once it has this much, so that the network works while the rest is folded.
const FRAME_BYTES: usize = 256 << 10;

/// In the order of their [`Key`]s. There are none in a direct exchange.
#[derive(Default)]
pub(crate) struct Junctions(Vec<Junction>);

/// A partition's owner, and the partition.
pub(crate) type Key = (Rank, PartitionId);

struct Junction {
    key: Key,
    inflows: Inflows,
    slots: usize,
}

impl Junctions {
    /// Gives slots to the ids that the row has named, and tells their owners.
    pub fn agree(
        own: Rank,
        mut lists: BTreeMap<Key, SlotLists>,
        crossing: &Crossing<Error>,
        threads: usize,
    ) -> Result<Junctions> {
        // From the next rank on, so that a column's relays do not all turn to the same owner first.
        let in_turn = lists.split_off(&(own, PartitionId(0))).into_iter().chain(lists);
        let mut junctions = parallel_map_on(threads, in_turn, |memory, (key, mut lists)| {
            let (ids, numbering): &mut (Vec<u64>, Numbering) = memory;
            lists.sort_by_key(|&(from, _)| from);
            ids.clear();
            lists.iter().for_each(|(_, named)| ids.extend(named.iter()));
            numbering.number(ids);
            let (slots, mut frame) = (numbering.distinct.len(), Vec::new());
            frames::put_slot_list(&mut frame, key.1, &numbering.distinct);
            crossing.send(key.0, slots as u64, frame)?;
            Ok(Junction { key, inflows: Inflows::new(&lists, &numbering.numbers), slots })
        })?;
        junctions.sort_by_key(|junction| junction.key);
        Ok(Junctions(junctions))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn index(&self, key: Key) -> Option<usize> {
        self.0.binary_search_by_key(&key, |junction| junction.key).ok()
    }

    pub fn inflow_slots(&self) -> u64 {
        self.0.iter().map(|junction| junction.inflows.slots()).sum()
    }

    /// `arrived` has what the row sent to each junction.
    pub fn pass_on<P: Program>(
        &self,
        own: Rank,
        arrived: Vec<Parcels>,
        crossing: &Crossing<Error>,
    ) -> Result<()> {
        let mut busy: Vec<_> =
            self.0.iter().zip(arrived).filter(|(_, parcels)| !parcels.is_empty()).collect();
        let below = busy.partition_point(|(junction, _)| junction.key.0 < own);
        busy.rotate_left(below);
        let by_owner = busy.chunk_by_mut(|a, b| a.0.key.0 == b.0.key.0);
        parallel_map(by_owner, |tray: &mut Tray<P::Message>, junctions| {
            let (owner, mut frame, mut messages) = (junctions[0].0.key.0, vec![BY_SLOT], 0);
            let mut junctions = junctions.iter_mut().peekable();
            while let Some((junction, parcels)) = junctions.next() {
                let folded = junction.fold::<P>(std::mem::take(parcels), tray, &mut frame);
                messages += folded.ok_or_else(Error::malformed_frame)?;
                if frame.len() >= FRAME_BYTES || junctions.peek().is_none() {
                    let full = std::mem::replace(&mut frame, vec![BY_SLOT]);
                    crossing.send(owner, std::mem::take(&mut messages), full)?;
                }
            }
            Ok(())
        })
        .map(drop)
    }
}

/// Working memory.
#[derive(Default)]
struct Tray<M> {
    totals: Vec<M>,
    slots: Vec<u32>,
}

impl Junction {
    /// Adds one parcel for all the `parcels` to `frame`, and gives how many messages it stands for.
    fn fold<P: Program>(
        &self,
        parcels: Parcels,
        tray: &mut Tray<P::Message>,
        frame: &mut Vec<u8>,
    ) -> Option<u64> {
        let Tray { totals, slots } = tray;
        totals.clear();
        totals.resize(self.slots, P::Combiner::empty());
        let mut reached = Set::none(self.slots);
        let folded = self.inflows.fold::<P>(parcels, totals, &mut reached)?;
        slots.clear();
        if !folded.all_full {
            reached.sort();
            slots.extend(reached.members().map(|slot| slot as u32));
            slots.iter().enumerate().for_each(|(entry, &slot)| totals.swap(entry, slot as usize));
            totals.truncate(slots.len());
        }
        let listed = if totals.len() < self.slots { &slots[..] } else { &[] };
        put_parcel(frame, self.key.1, folded.messages, listed, totals);
        Some(folded.messages)
    }
}
