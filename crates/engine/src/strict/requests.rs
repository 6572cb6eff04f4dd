//! Requests for other vertices' values (Yan et al., *Effective techniques for message reduction and load
//! balancing in distributed graph computation*, 2015).
//!
//! Requests travel with a superstep's messages. After its barrier, when values are final, the responses
//! go back in a second round, which a superstep without requests does not have. A shard asks for each id
//! once, however many of its vertices want it, so a vertex that all the graph asks for answers once a shard.

use std::cell::Cell;
use std::sync::Arc;

use lockstep_graph::Numbering;
use lockstep_graph::bytes::{put_count, take_count};
use lockstep_net::Round;
use lockstep_program::{Datum, VertexId};
use lockstep_protocol::PartitionId;

use crate::frames::{self, ReturnAddress};
use crate::snapshot::Writer;
use crate::spill::sorter::Pile;
use crate::{Caller, Error, Plan, Result, Shard, Spill};

/// The requests that one shard's vertices make in a superstep.
#[derive(Default)]
pub(super) struct Requests {
    /// Ascending, as vertices are called.
    askers: Vec<u32>,
    /// The id that each asker has requested.
    ids: Vec<VertexId>,
}

/// The frames of requests that have come for one shard. All the graph may ask for its vertices, so those beyond an id
/// for each vertex, which the budget sets aside, take the room of addressed messages and spill like them.
pub(super) struct Asked {
    frames: Vec<Vec<u8>>,
    free_bytes: usize,
    excess: Pile,
}

impl Asked {
    pub fn new(shard: &Shard, spill: &Arc<Spill>) -> Asked {
        let free_bytes = shard.ids.len() * size_of::<VertexId>();
        Asked { frames: Vec::new(), free_bytes, excess: Pile::new(spill) }
    }

    pub fn push(&mut self, frame: Vec<u8>) -> Result<()> {
        let Some(free_bytes) = self.free_bytes.checked_sub(frame.capacity()) else {
            return self.excess.push(&frame);
        };
        self.free_bytes = free_bytes;
        self.frames.push(frame);
        Ok(())
    }

    pub(super) fn read(self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.frames.into_iter().try_for_each(|frame| take(&frame))?;
        self.excess.read(take)
    }
}

/// What one shard's vertices asked for in the last superstep.
#[derive(Default)]
pub(super) struct Responses<V> {
    /// The vertices that have asked, in ascending order.
    askers: Vec<u32>,
    /// For each asker, an index into `values`.
    places: Vec<u32>,
    pub(super) values: Vec<V>,
}

/// Reads responses for ascending vertices.
pub(super) struct Reader<V> {
    responses: Responses<V>,
    next_asker: Cell<usize>,
}

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.askers.is_empty()
    }

    /// Replaces an earlier one of the same vertex.
    #[inline]
    pub fn add(&mut self, vertex: u32, id: VertexId) {
        if self.askers.pop_if(|last| *last == vertex).is_some() {
            self.ids.pop();
        }
        self.askers.push(vertex);
        self.ids.push(id);
    }

    /// Returns the responses with their values still to come.
    pub fn send<V: Datum>(
        self,
        from: PartitionId,
        plan: &Plan,
        round: &Round<Error>,
    ) -> Result<Responses<V>> {
        if self.ids.is_empty() {
            return Ok(Responses::default());
        }
        let mut numbering = Numbering::default();
        numbering.number(&self.ids);
        let Numbering { distinct, numbers: places, .. } = numbering;
        let mut first = 0;
        while let Some(&id) = distinct.get(first) {
            let to = plan.partitioning.partition_of(id);
            let count = distinct[first..].partition_point(|&id| plan.partitioning.partition_of(id) == to);
            let frame =
                frames::requests(to, ReturnAddress { partition: from, first }, &distinct[first..][..count]);
            Caller::waiting(|| round.send(plan.owners[to.index()], count as u64, frame))?;
            first += count;
        }
        // The askers are copied, as their list may have grown to twice their number.
        Ok(Responses { askers: self.askers.to_vec(), places, values: vec![V::default(); distinct.len()] })
    }
}

impl<V: Datum> Responses<V> {
    pub fn askers(&self) -> u64 {
        self.askers.len() as u64
    }

    pub fn into_reader(self) -> Reader<V> {
        Reader { responses: self, next_asker: Cell::new(0) }
    }

    /// Forgets the askers of the ids at these places, which are no vertices.
    pub(super) fn strike_off(&mut self, mut unknown: Vec<u32>) {
        if unknown.is_empty() {
            return;
        }
        unknown.sort_unstable();
        let all = self.askers.iter().copied().zip(self.places.iter().copied());
        (self.askers, self.places) = all.filter(|(_, place)| unknown.binary_search(place).is_err()).unzip();
    }

    pub fn is_empty(&self) -> bool {
        self.askers.is_empty() && self.values.is_empty()
    }

    pub fn put_counts(&self, out: &mut Vec<u8>) {
        put_count(out, self.askers.len() as u64);
        put_count(out, self.values.len() as u64);
    }

    /// These follow the counts. Each starts a block, so that its words can be predicted.
    pub fn put_arrays(&self, writer: &mut Writer) {
        writer.put_values(&self.askers);
        writer.put_values(&self.places);
        writer.put_values(&self.values);
    }

    pub fn take(input: &mut &[u8]) -> Option<Self> {
        fn take_array<D: Datum>(input: &mut &[u8], count: u64) -> Option<Vec<D>> {
            (0..count).map(|_| D::decode(input)).collect()
        }
        let (asker_count, value_count) = (take_count(input)?, take_count(input)?);
        let (askers, places) = (take_array(input, asker_count)?, take_array::<u32>(input, asker_count)?);
        let values = take_array(input, value_count)?;
        let is_sound = places.iter().all(|&place| (place as usize) < values.len());
        is_sound.then_some(Responses { askers, places, values })
    }
}

impl<V> Reader<V> {
    pub fn is_empty(&self) -> bool {
        self.responses.askers.is_empty()
    }

    #[inline]
    pub fn response_for(&self, vertex: u32) -> Option<&V> {
        let (Responses { askers, places, values }, mut next) = (&self.responses, self.next_asker.get());
        while *askers.get(next)? < vertex {
            next += 1;
            self.next_asker.set(next);
        }
        (askers[next] == vertex).then(|| &values[places[next] as usize])
    }
}
