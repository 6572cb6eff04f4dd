//! Combines a row's messages for the members that it reaches through this one.
//!
//! For each of their partitions a relay has a *junction*, with a slot for every vertex that anyone in the
//! row has one for. A page that the whole row links to thus gets one value from it. To the partition's
//! owner, a relay's slots are like those of any sender.
//!
//! A junction is folded and forwarded as soon as it has a parcel from every member that has slots in it, so that the
//! network works while the row still computes. One that lacks a parcel waits until the row has ended the first leg.
//! Parcels are folded by rank in both cases, so the moment has no effect on the bits.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::Numbering;
use lockstep_net::{Crossing, Forward};
use lockstep_program::{Combiner, Program};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::inflow::{Delivered, Inflows, Parcels, SlotLists};
use super::lane::Division;
use crate::bits::{self, Set};
use crate::coding::{Encoder, Filled, SenderState};
use crate::frames::{self, BY_SLOT, LANES, Lane, put_parcel};
use crate::{
    Caller, Error, PageBuffer, Pager, Result, Watched, parallel_chores, parallel_map, parallel_map_on,
};

/// A frame leaves once it has this much, so that the network works while the rest is folded.
const FRAME_BYTES: usize = 256 << 10;

/// These are in the order of their [`Key`]s and lanes. There are none in a direct exchange.
#[derive(Default)]
pub(crate) struct Junctions(Vec<Junction>);

/// A partition's owner, and the partition.
pub(crate) type Key = (Rank, PartitionId);

struct Junction {
    key: Key,
    lane: Lane,
    inflows: Inflows,
    slots: usize,
    coding: SenderState,
}

impl Junctions {
    /// Gives slots to the ids that the row has named, and tells their owners.
    pub fn agree(
        own: Rank,
        mut lists: BTreeMap<Key, SlotLists>,
        crossing: &Crossing<Error>,
        threads: usize,
        pager: &Arc<Pager>,
    ) -> Result<Junctions> {
        // From the next rank on, so that a column's relays do not all turn to the same owner first.
        let in_turn = lists.split_off(&(own, PartitionId(0))).into_iter().chain(lists);
        let mut junctions = parallel_map_on(threads, in_turn, |memory, (key, lists)| {
            let (ids, numbering, buffer): &mut (Vec<u64>, Numbering, _) = memory;
            ids.clear();
            lists.append_to(ids, buffer)?;
            numbering.number_mostly_distinct(ids);
            let (slots, mut frame) = (numbering.distinct.len(), Vec::new());
            frames::put_slot_list(&mut frame, key.1, ids.len() as u32, &numbering.distinct);
            crossing.send(key.0, slots as u64, frame)?;
            let inflows = Inflows::new(&lists, &numbering.numbers, pager)?;
            Ok(Junction { key, lane: Lane::Main, inflows, slots, coding: SenderState::default() })
        })?;
        junctions.sort_by_key(|junction| junction.key);
        Ok(Junctions(junctions))
    }

    /// Returns each junction's partition, its number of slots, and its inflows.
    pub fn inflows(&self) -> impl Iterator<Item = (PartitionId, usize, &Inflows)> {
        self.0.iter().map(|junction| (junction.key.1, junction.slots, &junction.inflows))
    }

    /// Divides each junction between the lanes. The mask of its partition has a bit for each slot that leads to a sink.
    pub fn divide(&mut self, masks: &BTreeMap<PartitionId, Vec<u64>>, pager: &Arc<Pager>) -> Result<()> {
        let parts = parallel_map(std::mem::take(&mut self.0), |(), Junction { key, inflows, slots, .. }| {
            let mask = &masks[&key.1];
            let division = Division::new((0..slots).map(|slot| bits::contains(mask, slot)));
            let part = |(lane, inflows)| Junction {
                key,
                lane,
                inflows,
                slots: division.len_of(lane),
                coding: SenderState::default(),
            };
            let inflows = inflows.divide(|slot| division.place_of(slot as usize), pager)?;
            Ok(Vec::from_iter(LANES.into_iter().zip(inflows).map(part)))
        })?;
        self.0 = parts.into_iter().flatten().filter(|junction| junction.slots > 0).collect();
        Ok(())
    }

    /// Returns the sender and the length of each run of slots that leads to a junction.
    pub fn inflow_slots(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.0.iter().flat_map(|junction| junction.inflows.slots())
    }

    /// Returns the receiver and the length of each junction's own slots.
    pub fn outflow_slots(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.0.iter().map(|junction| (junction.key.0, junction.slots))
    }
}

/// One superstep's parcels that wait at a relay's junctions.
pub(crate) struct Relay<'a, M> {
    junctions: &'a [Junction],
    encoder: Encoder<'a>,
    /// By junction.
    waiting: Mutex<Vec<Parcels>>,
    trays: Mutex<Vec<Watched<Tray<M>>>>,
}

/// A junction with the parcels to fold.
type Ready<'a> = (&'a Junction, Parcels);

impl<'a, M: Default + Send> Relay<'a, M> {
    pub fn new(Junctions(junctions): &'a Junctions, encoder: Encoder<'a>) -> Self {
        let waiting = Mutex::new(junctions.iter().map(|_| Parcels::default()).collect());
        Relay { junctions, encoder, waiting, trays: Mutex::default() }
    }

    /// Takes the parcels of one frame, and forwards the junctions that they complete.
    pub fn receive<P: Program<Message = M>>(
        &self,
        parcels: Vec<(Key, Delivered)>,
        forward: Forward,
    ) -> Result<()> {
        let (mut waiting, mut complete) = (self.waiting.lock(), Vec::new());
        for (key, parcel) in parcels {
            let index =
                self.junctions.binary_search_by_key(&(key, parcel.parcel.lane), |it| (it.key, it.lane));
            let index = index.map_err(|_| Error::malformed_frame())?;
            waiting[index].push(parcel);
            if self.junctions[index].inflows.are_all_in(&waiting[index]) {
                complete.push((&self.junctions[index], std::mem::take(&mut waiting[index])));
            }
        }
        drop(waiting);
        if complete.is_empty() {
            return Ok(());
        }
        let mut tray = self.trays.lock().pop().unwrap_or_default();
        let send = |owner, messages, frame| {
            forward(owner, messages, frame);
            Ok(())
        };
        by_owner(&mut complete)
            .try_for_each(|junctions| fold_and_send::<P>(junctions, &self.encoder, &mut tray, &send))?;
        self.trays.lock().push(tray);
        Ok(())
    }

    /// Sends the junctions that still wait. The row must have sent all that it will.
    pub fn finish<P: Program<Message = M>>(&self, own: Rank, crossing: &Crossing<Error>) -> Result<()> {
        let waiting = Vec::from_iter(self.waiting.lock().iter_mut().map(std::mem::take));
        let mut rest: Vec<_> =
            self.junctions.iter().zip(waiting).filter(|(_, parcels)| !parcels.is_empty()).collect();
        let below = rest.partition_point(|(junction, _)| junction.key.0 < own);
        rest.rotate_left(below);
        parallel_chores(by_owner(&mut rest), |tray, junctions| {
            fold_and_send::<P>(junctions, &self.encoder, tray, &|owner, messages, frame| {
                Caller::waiting(|| crossing.send(owner, messages, frame))
            })
        })
        .map(drop)
    }
}

fn by_owner<'a, 'b>(junctions: &'a mut [Ready<'b>]) -> impl Iterator<Item = &'a mut [Ready<'b>]> + Send {
    junctions.chunk_by_mut(|a, b| a.0.key.0 == b.0.key.0)
}

/// The `junctions` all have the same owner.
fn fold_and_send<P: Program>(
    junctions: &mut [Ready],
    encoder: &Encoder,
    tray: &mut Tray<P::Message>,
    send: &dyn Fn(Rank, u64, Vec<u8>) -> Result<()>,
) -> Result<()> {
    let (owner, mut frame, mut messages) = (junctions[0].0.key.0, vec![BY_SLOT], 0);
    let mut junctions = junctions.iter_mut().peekable();
    while let Some((junction, parcels)) = junctions.next() {
        messages += junction.fold::<P>(std::mem::take(parcels), encoder, tray, &mut frame)?;
        if frame.len() >= FRAME_BYTES || junctions.peek().is_none() {
            send(owner, std::mem::take(&mut messages), std::mem::replace(&mut frame, vec![BY_SLOT]))?;
        }
    }
    Ok(())
}

/// Working memory.
#[derive(Default)]
struct Tray<M> {
    totals: Vec<M>,
    slots: Vec<u32>,
    buffers: [PageBuffer; 2],
}

impl Junction {
    /// Adds one parcel for all the `parcels` to `frame`, and gives how many messages it stands for.
    fn fold<P: Program>(
        &self,
        parcels: Parcels,
        encoder: &Encoder,
        tray: &mut Tray<P::Message>,
        frame: &mut Vec<u8>,
    ) -> Result<u64> {
        let Tray { totals, slots, buffers } = tray;
        totals.clear();
        totals.resize(self.slots, P::Combiner::empty());
        let mut reached = Set::none(self.slots);
        let folded = self.inflows.fold::<P>(parcels, totals, &mut reached, buffers)?;
        slots.clear();
        if !folded.all_full {
            reached.sort();
            slots.extend(reached.members().map(|slot| slot as u32));
            slots.iter().enumerate().for_each(|(entry, &slot)| totals.swap(entry, slot as usize));
            totals.truncate(slots.len());
        }
        let listed = if totals.len() < self.slots { &slots[..] } else { &[] };
        let ((owner, partition), filled) = (self.key, Filled { slots: self.slots, listed });
        put_parcel(frame, (partition, self.lane), folded.messages, totals.len(), |body| {
            encoder.put_body(owner, &self.coding, filled, totals, body)
        })?;
        Ok(folded.messages)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use lockstep_net::Routes;
    use lockstep_program::Parameters;
    use lockstep_programs::PageRank;

    use super::*;
    use crate::PageKind;
    use crate::coding::{Compression, Policy};

    #[test]
    fn a_junction_leaves_with_its_last_parcel_and_is_folded_in_turn() {
        let key = (Rank(7), PartitionId(9));
        let (pager, mut lists) = (Pager::new(Default::default()), SlotLists::default());
        let unread = pager.keep(PageKind::Temporary, vec![0u8]).unwrap();
        (0..3).for_each(|rank| lists.push(Rank(rank), rank.into(), 1, unread.clone()));
        let (inflows, coding) = (Inflows::new(&lists, &[0; 3], &pager).unwrap(), SenderState::default());
        let junctions = Junctions(vec![Junction { key, lane: Lane::Main, inflows, slots: 1, coding }]);
        let routes = Routes::new([0; 8].into(), 2);
        let encoder = Policy::new(&Parameters::build::<PageRank>([].into()).unwrap(), Compression::NONE);
        let encoder = encoder.encoder(&routes, Rank(0), 0, 1);
        let frame_of = |messages, value: f64| {
            let mut frame = vec![BY_SLOT];
            let (state, filled) = (SenderState::default(), Filled { slots: 1, listed: &[] });
            put_parcel(&mut frame, (key.1, Lane::Main), messages, 1, |body| {
                encoder.put_body(key.0, &state, filled, &[value], body)
            })
            .unwrap();
            frame
        };
        // The sum is 1 only if the third value is added last.
        let values = [1e20, -1e20, 1.0];
        for order in [[0, 1, 2], [2, 0, 1], [1, 2, 0]] {
            let (relay, sent) = (Relay::new(&junctions, encoder), RefCell::new(Vec::new()));
            let forward = |to, messages, frame| sent.borrow_mut().push((to, messages, frame));
            for rank in order {
                assert!(sent.borrow().is_empty());
                let parcels = Delivered::all(Rank(rank), frame_of(2, values[rank as usize]), &pager).unwrap();
                relay
                    .receive::<PageRank>(parcels.into_iter().map(|parcel| (key, parcel)).collect(), &forward)
                    .unwrap();
            }
            assert_eq!(sent.into_inner(), [(key.0, 6, frame_of(6, 1.0))]);
        }
    }
}
