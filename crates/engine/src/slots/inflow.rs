//! Where the slots of several members meet: at the shard that they are for, or at a relay on the way.

use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::Ascending;
use lockstep_net::Loan;
use lockstep_program::{Combiner, Datum, Program};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

use crate::bits::Set;
use crate::cache::{STREAM_AHEAD_BYTES, prefetch_all};
use crate::coding::{Decoder, History, open_body};
use crate::frames::{self, Parcel};
use crate::{Error, Page, PageBuffer, PageKind, Pager, Reservation, Result};

/// The ids that members' slots in one partition stand for, as they come in while a plan is made.
#[derive(Default)]
pub(crate) struct SlotLists(Vec<SlotList>);

struct SlotList {
    from: Rank,
    len: usize,
    /// This holds an [`Ascending`].
    ids: Page,
}

/// What the slots of each member stand for.
pub(crate) struct Inflows {
    /// These are in the order of their ranks.
    inflows: Vec<Inflow>,
    /// This holds the low 16 bits of each slot's *place*, which is a shard's vertex or a relay's own slot. Places ascend within an inflow.
    places: Page,
}

struct Inflow {
    from: Rank,
    slots: Range<usize>,
    /// For each value of a place's high bits, this counts the inflow's slots whose places have that value or a lower one.
    ends: Vec<u32>,
    history: Mutex<History>,
}

/// One superstep's, for one partition.
#[derive(Default)]
pub(crate) struct Parcels(Vec<Delivered>);

/// A parcel that waits to be folded.
pub(crate) struct Delivered {
    from: Rank,
    pub parcel: Parcel,
    body: Body,
}

enum Body {
    InFrame(Arc<(Vec<u8>, Reservation)>),
    Lent(Arc<Loan>),
    OnScratch(Page),
}

/// Of some parcels together.
pub(crate) struct Folded {
    /// Before combining.
    pub messages: u64,
    /// Whether every slot of every inflow had a message.
    pub all_full: bool,
}

impl SlotLists {
    /// `coded` is an [`Ascending`] of so many ids.
    pub fn push(&mut self, from: Rank, len: usize, coded: Page) {
        let place = self.0.partition_point(|list| list.from <= from);
        self.0.insert(place, SlotList { from, len, ids: coded });
    }

    pub fn ids(&self) -> usize {
        self.0.iter().map(|list| list.len).sum()
    }

    /// Appends all lists to `ids`, in the order of their ranks.
    pub fn append_to(&self, ids: &mut Vec<u64>, buffer: &mut PageBuffer) -> Result<()> {
        self.0.iter().for_each(|list| _ = list.ids.read_ahead());
        for list in &self.0 {
            Ascending::borrow(&mut list.ids.read(buffer)?)
                .expect("it was checked when it came")
                .append_to(ids);
        }
        Ok(())
    }
}

impl Inflows {
    /// `places` has one for each id of the `lists`.
    pub fn new(lists: &SlotLists, places: &[u32], pager: &Arc<Pager>) -> Result<Inflows> {
        Inflows::of_runs(lists.0.iter().map(|list| (list.from, list.len)).collect(), places, pager)
    }

    /// Each of the `runs` has a sender, and its number of the `places`.
    fn of_runs(runs: Vec<(Rank, usize)>, places: &[u32], pager: &Arc<Pager>) -> Result<Inflows> {
        let mut end = 0;
        let inflow = |(from, len)| {
            end += len;
            let own: &[u32] = &places[end - len..end];
            let highs = 0..own.last().map_or(0, |last| (last >> 16) + 1);
            let ends = highs.map(|high| own.partition_point(|place| place >> 16 <= high) as u32).collect();
            Inflow { from, slots: end - len..end, ends, history: Mutex::default() }
        };
        Ok(Inflows {
            inflows: runs.into_iter().map(inflow).collect(),
            places: pager.keep(PageKind::Tape, Vec::from_iter(places.iter().map(|&place| place as u16)))?,
        })
    }

    /// Hands each inflow's sender and places to `visit`.
    pub fn visit(&self, mut visit: impl FnMut(Rank, &[u32])) -> Result<()> {
        let (mut buffer, mut places) = (PageBuffer::default(), Vec::new());
        let all_lows: &[u16] = self.places.read_as(&mut buffer)?;
        for inflow in &self.inflows {
            places.clear();
            for (high, &end) in (0..).zip(&inflow.ends) {
                let lows = &all_lows[inflow.slots.clone()][places.len()..end as usize];
                places.extend(lows.iter().map(|&low| high << 16 | u32::from(low)));
            }
            visit(inflow.from, &places);
        }
        Ok(())
    }

    /// Returns the inflows of each lane. `lane_of` says whether a place stands for a sink, and what it becomes in its lane.
    pub fn divide(&self, lane_of: impl Fn(u32) -> (bool, u32), pager: &Arc<Pager>) -> Result<[Inflows; 2]> {
        let slots = self.inflows.last().map_or(0, |last| last.slots.end);
        let (mut places, mut runs, mut ends) =
            ([vec![0; slots], vec![0; slots]], [Vec::new(), Vec::new()], [0; 2]);
        self.visit(|from, old_places| {
            let ([main, to_sinks], [mut others, mut sinks]) = (&mut places, ends);
            for (is_sink, place) in old_places.iter().map(|&place| lane_of(place)) {
                (main[others], to_sinks[sinks]) = (place, place);
                (others, sinks) = (others + usize::from(!is_sink), sinks + usize::from(is_sink));
            }
            for ((runs, end), new_end) in runs.iter_mut().zip(&mut ends).zip([others, sinks]) {
                let len = new_end - std::mem::replace(end, new_end);
                runs.extend((len > 0).then_some((from, len)));
            }
        })?;
        let mut lane =
            |nth: usize| Inflows::of_runs(std::mem::take(&mut runs[nth]), &places[nth][..ends[nth]], pager);
        Ok([lane(0)?, lane(1)?])
    }

    /// Returns the pages that folding the `parcels` reads.
    pub fn pages_for<'a>(&'a self, parcels: &'a Parcels) -> impl Iterator<Item = &'a Page> {
        let bodies = parcels.0.iter().filter_map(|delivered| match &delivered.body {
            Body::InFrame(_) | Body::Lent(_) => None,
            Body::OnScratch(page) => Some(page),
        });
        (!parcels.is_empty()).then_some(&self.places).into_iter().chain(bodies)
    }

    /// Whether there are as many `parcels` as can come in one superstep: one from each member that has slots here.
    pub fn are_all_in(&self, parcels: &Parcels) -> bool {
        parcels.0.len() == self.inflows.len()
    }

    /// Returns each member that has slots here, with their number.
    pub fn slots(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.inflows.iter().map(|inflow| (inflow.from, inflow.slots.len()))
    }

    /// Folds `parcels` into `combined`, by rank. Unless they are all full, adds the places that they reached to `mail`.
    pub fn fold<P: Program>(
        &self,
        parcels: Parcels,
        combined: &mut [P::Message],
        mail: &mut Set,
        [places_buffer, body_buffer]: &mut [PageBuffer; 2],
    ) -> Result<Folded> {
        let parcels = parcels.by_rank();
        let is_full =
            |(delivered, inflow): (&Delivered, &Inflow)| delivered.parcel.entries == inflow.slots.len();
        let all_full = parcels.len() == self.inflows.len() && parcels.iter().zip(&self.inflows).all(is_full);
        let all_places: &[u16] = if parcels.is_empty() { &[] } else { self.places.read_as(places_buffer)? };
        let (mut inflows, mut messages, mut decoder) = (self.inflows.iter(), 0, Decoder::default());
        for Delivered { from, parcel, body } in parcels {
            let inflow = inflows.find(|inflow| inflow.from == from).ok_or_else(Error::malformed_frame)?;
            let body = match &body {
                Body::InFrame(frame) => &frame.0[parcel.body],
                Body::Lent(frame) => &frame[parcel.body],
                Body::OnScratch(page) => page.read(body_buffer)?,
            };
            let (places, mut history) = (&all_places[inflow.slots.clone()], inflow.history.lock());
            open_body::<P::Message>(body, (parcel.entries, places.len()), &mut history, &mut decoder)
                .and_then(|input| {
                    fold_body::<P>(
                        input,
                        parcel.entries,
                        (places, &inflow.ends),
                        combined,
                        (!all_full).then_some(mail),
                    )
                })
                .ok_or_else(Error::malformed_frame)?;
            messages += parcel.messages;
        }
        Ok(Folded { messages, all_full })
    }
}

/// Folds a plain body with so many `entries`. There must be `mail` unless it has one for each of the `places`.
#[inline]
fn fold_body<P: Program>(
    mut input: &[u8],
    entries: usize,
    (places, ends): (&[u16], &[u32]),
    combined: &mut [P::Message],
    mut mail: Option<&mut Set>,
) -> Option<()> {
    if entries == places.len() {
        let mut start = 0;
        for (first, &end) in (0..).step_by(1 << 16).zip(ends) {
            let (places, combined) = (&places[start..end as usize], &mut combined[first..]);
            for places in places.chunks(32) {
                prefetch_all(places, STREAM_AHEAD_BYTES);
                prefetch_all(&input[..input.len().min(32 * size_of::<P::Message>())], STREAM_AHEAD_BYTES);
                for &place in places {
                    P::Combiner::combine(&mut combined[usize::from(place)], Datum::decode(&mut input)?);
                }
            }
            if let Some(mail) = &mut mail {
                places.iter().for_each(|&place| mail.insert(first + usize::from(place)));
            }
            start = end as usize;
        }
        return Some(());
    }
    let (mail, mut high, mut last) = (mail?, 0, 0);
    for slot in input.split_off(..entries.checked_mul(4)?)?.as_chunks().0 {
        last = Some(u32::from_le_bytes(*slot)).filter(|&slot| slot >= last)?;
        while *ends.get(high)? <= last {
            high += 1;
        }
        let place = high << 16 | usize::from(places[last as usize]);
        P::Combiner::combine(&mut combined[place], Datum::decode(&mut input)?);
        mail.insert(place);
    }
    Some(())
}

impl Delivered {
    /// Returns the parcels of a `BY_SLOT` frame that stays in its sender's memory.
    pub fn all_lent(from: Rank, frame: Loan) -> Option<Vec<Delivered>> {
        let (parcels, frame) = (frames::parcels(&frame)?.into_iter(), Arc::new(frame));
        Some(parcels.map(|parcel| Delivered { from, parcel, body: Body::Lent(frame.clone()) }).collect())
    }

    /// Returns the parcels of a `BY_SLOT` frame. If memory has no room for the frame, each gets a page on scratch, since they are read at different times.
    pub fn all(from: Rank, frame: Vec<u8>, pager: &Arc<Pager>) -> Result<Vec<Delivered>> {
        let parcels = frames::parcels(&frame).ok_or_else(Error::malformed_frame)?.into_iter();
        let Some(reservation) = pager.reserve(PageKind::Messages, frame.capacity() as u64)? else {
            let spill = |parcel: Parcel| {
                let body = Body::OnScratch(pager.write(PageKind::Messages, &frame[parcel.body.clone()])?);
                Ok(Delivered { from, parcel, body })
            };
            return parcels.map(spill).collect();
        };
        let frame = Arc::new((frame, reservation));
        Ok(parcels.map(|parcel| Delivered { from, parcel, body: Body::InFrame(frame.clone()) }).collect())
    }
}

impl Parcels {
    pub fn push(&mut self, parcel: Delivered) {
        self.0.push(parcel);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Not generic, since a sort is a lot to compile again for each program.
    fn by_rank(mut self) -> Vec<Delivered> {
        self.0.sort_by_key(|parcel| parcel.from);
        self.0
    }
}

#[cfg(test)]
mod tests {
    use lockstep_programs::Checksum;
    use lockstep_protocol::PartitionId;

    use super::*;

    #[test]
    fn full_and_listed_parcels_reach_places_beyond_16_bits_from_memory_and_from_scratch() {
        let places = [3, 65_535, 65_536, 200_000, 200_001];
        for (listed, allowance_bytes) in [(&[][..], u64::MAX), (&[], 0), (&[1, 3, 4], 0), (&[2], u64::MAX)] {
            let (pager, mut lists) = (Pager::new(std::env::temp_dir()), SlotLists::default());
            pager.allow(allowance_bytes).unwrap();
            lists.push(Rank(0), places.len(), pager.keep(PageKind::Temporary, vec![0u8]).unwrap());
            let reached = match listed {
                [] => places.to_vec(),
                _ => Vec::from_iter(listed.iter().map(|&slot: &u32| places[slot as usize])),
            };
            let mut frame = vec![frames::BY_SLOT];
            let put_plain = |body: &mut Vec<u8>| {
                body.push(0);
                u32::encode_all(listed, body);
                reached.iter().for_each(|&place| u64::from(place).encode(body));
                Ok(())
            };
            frames::put_parcel(&mut frame, (PartitionId(0), frames::Lane::Main), 9, reached.len(), put_plain)
                .unwrap();
            let parcels = Parcels(Delivered::all(Rank(0), frame, &pager).unwrap());
            let (inflows, mut combined) = (Inflows::new(&lists, &places, &pager).unwrap(), vec![0; 200_002]);
            inflows
                .fold::<Checksum>(parcels, &mut combined, &mut Set::none(200_002), &mut Default::default())
                .unwrap();
            let filled = (0..).zip(combined).filter(|&(_, total)| total != 0);
            assert!(filled.eq(reached.iter().map(|&place| (place, u64::from(place)))), "{listed:?}");
        }
    }
}
