//! Where the slots of several members meet: at the shard that they are for, or at a relay on the way.

use std::sync::Arc;

use lockstep_graph::Ascending;
use lockstep_program::{Combiner, Datum, Program};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

use crate::bits::Set;
use crate::cache::{STREAM_AHEAD_BYTES, prefetch_all};
use crate::coding::{History, open_body};
use crate::frames::Parcel;

/// The ids that members' slots in one partition stand for, as they come in while a plan is made.
pub(crate) type SlotLists = Vec<(Rank, Ascending)>;

/// What the slots of each member stand for, by rank.
#[derive(Default)]
pub(crate) struct Inflows(Vec<Inflow>);

struct Inflow {
    from: Rank,
    /// One for each slot, ascending: a shard's vertex, or a relay's own slot.
    places: Vec<u32>,
    history: Mutex<History>,
}

/// One superstep's, for one partition.
#[derive(Default)]
pub(crate) struct Parcels(Vec<(Rank, Parcel, Arc<Vec<u8>>)>);

/// Of some parcels together.
pub(crate) struct Folded {
    /// Before combining.
    pub messages: u64,
    /// Whether every slot of every inflow had a message.
    pub all_full: bool,
}

impl Inflows {
    /// `places` has one for each id of the `lists`, which are in the order of ranks.
    pub fn new(lists: &SlotLists, mut places: &[u32]) -> Inflows {
        let mut next = |count| places.split_off(..count).expect("a place for each id").to_vec();
        let inflow = |(from, ids): &(Rank, Ascending)| Inflow {
            from: *from,
            places: next(ids.len()),
            history: Mutex::default(),
        };
        Inflows(lists.iter().map(inflow).collect())
    }

    /// Whether there are as many `parcels` as can come in one superstep: one from each member that has slots here.
    pub fn are_all_in(&self, parcels: &Parcels) -> bool {
        parcels.0.len() == self.0.len()
    }

    /// Returns each member that has slots here, with their number.
    pub fn slots(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.0.iter().map(|inflow| (inflow.from, inflow.places.len()))
    }

    /// Folds `parcels` into `combined`, by rank. Unless they are all full, adds the places that they
    /// reached to `mail`. Gives `None` if one does not fit the plan.
    pub fn fold<P: Program>(
        &self,
        parcels: Parcels,
        combined: &mut [P::Message],
        mail: &mut Set,
    ) -> Option<Folded> {
        let parcels = parcels.by_rank();
        let all_full = parcels.len() == self.0.len()
            && parcels
                .iter()
                .zip(&self.0)
                .all(|((_, parcel, _), inflow)| parcel.entries == inflow.places.len());
        let (mut inflows, mut messages, mut scratch) = (self.0.iter(), 0, Vec::new());
        for (from, parcel, frame) in parcels {
            let Inflow { places, history, .. } = inflows.find(|inflow| inflow.from == from)?;
            let (mut history, counts) = (history.lock(), (parcel.entries, places.len()));
            let mut input = open_body::<P::Message>(&frame[parcel.body], counts, &mut history, &mut scratch)?;
            if parcel.entries == places.len() {
                for places in places.chunks(32) {
                    prefetch_all(places, STREAM_AHEAD_BYTES);
                    prefetch_all(&input[..input.len().min(32 * size_of::<P::Message>())], STREAM_AHEAD_BYTES);
                    for &place in places {
                        P::Combiner::combine(&mut combined[place as usize], Datum::decode(&mut input)?);
                    }
                }
                if !all_full {
                    places.iter().for_each(|&place| mail.insert(place as usize));
                }
            } else {
                for slot in input.split_off(..parcel.entries.checked_mul(4)?)?.as_chunks().0 {
                    let place = *places.get(u32::from_le_bytes(*slot) as usize)? as usize;
                    P::Combiner::combine(&mut combined[place], Datum::decode(&mut input)?);
                    mail.insert(place);
                }
            }
            messages += parcel.messages;
        }
        Some(Folded { messages, all_full })
    }
}

impl Parcels {
    pub fn push(&mut self, from: Rank, parcel: Parcel, frame: Arc<Vec<u8>>) {
        self.0.push((from, parcel, frame));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Not generic, since a sort is a lot to compile again for each program.
    fn by_rank(mut self) -> Vec<(Rank, Parcel, Arc<Vec<u8>>)> {
        self.0.sort_by_key(|&(from, ..)| from);
        self.0
    }
}
