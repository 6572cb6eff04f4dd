//! Messages on their way in, and waiting for the next superstep.
//!
//! Invariant: what is sent in superstep `s` is read in `s + 1` and in no other. Frames gather in the
//! superstep's [`Arrivals`], and reach an [`Inbox`] only after the barrier, when it has been emptied.
//! They stay as they came until the inbox is opened, just before its shard computes, so that combined
//! messages are written and read in a core's cache and never go out to memory.

use std::sync::Arc;

use lockstep_program::{Combiner, Datum, Program, combine_all};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

use crate::frames::{self, BY_SLOT, Parcel};
use crate::hubs::FromHubs;
use crate::shard::Shard;
use crate::sorter::{Merge, Run, Sorter};
use crate::{Error, Plan, Result, Spill, bits, parallel_map};

pub(crate) struct Inbox<M> {
    /// What is still to be folded into the rest.
    pub unopened: Option<Arrived<M>>,
    /// The vertices that have any message.
    pub mail: Vec<u64>,
    pub messages: Waiting<M>,
}

pub(crate) enum Waiting<M> {
    /// One for each vertex: the combiner's identity where there is no mail. Borrowed from the [`Trays`]
    /// while the inbox is open, and perhaps longer than needed.
    Combined(Vec<M>),
    Singly(Vec<Arc<Run>>),
}

/// Arrays of the combiner's identity, which shards take turns to use.
#[derive(Default)]
pub(crate) struct Trays<M>(Mutex<Vec<Vec<M>>>);

impl<M: Datum> Inbox<M> {
    pub fn new(vertices: usize, combine: bool) -> Inbox<M> {
        let messages = if combine { Waiting::Combined(Vec::new()) } else { Waiting::Singly(Vec::new()) };
        Inbox { unopened: None, mail: bits::none(vertices), messages }
    }

    /// Makes the messages readable. Gives how many that adds, as they were before combining.
    pub fn open<P: Program<Message = M>>(
        &mut self,
        program: &P,
        shard: &Shard,
        from_hubs: &FromHubs<M>,
        trays: &Trays<M>,
    ) -> Result<u64> {
        if let Waiting::Combined(tray) = &mut self.messages
            && tray.is_empty()
        {
            *tray = trays.0.lock().pop().unwrap_or_default();
            tray.resize(tray.len().max(shard.ids.len()), P::Combiner::empty());
        }
        self.unopened.take().map_or(Ok(0), |arrived| arrived.deliver(program, shard, from_hubs, self))
    }

    /// For an inbox whose messages have all been read.
    pub fn close(&mut self, trays: &Trays<M>) {
        if let Waiting::Combined(tray) = &mut self.messages {
            let mut spare = trays.0.lock();
            spare.push(std::mem::take(tray));
            spare.truncate(rayon::current_num_threads());
        }
    }
}

/// What has arrived for each shard in this superstep.
pub(crate) struct Arrivals<'a, M> {
    plan: &'a Plan,
    by_shard: Vec<Mutex<Arrived<M>>>,
}

pub(crate) struct Arrived<M> {
    parcels: Vec<(Rank, Parcel, Arc<Vec<u8>>)>,
    sorter: Sorter<M>,
    /// The vertices of the sorter's messages; empty until there is one.
    addressees: Vec<u64>,
    /// Before combining.
    addressed: u64,
}

impl<'a, M: Datum> Arrivals<'a, M> {
    pub fn new(plan: &'a Plan, spill: &Arc<Spill>) -> Self {
        let nothing = |_| {
            let sorter = Sorter::new(spill, plan.shards.len());
            Mutex::new(Arrived { parcels: Vec::new(), sorter, addressees: Vec::new(), addressed: 0 })
        };
        Arrivals { plan, by_shard: plan.shards.iter().map(nothing).collect() }
    }

    pub fn receive(&self, from: Rank, messages: u64, frame: Vec<u8>) -> Result<()> {
        let shard_of = |partition| self.plan.shard_index(partition).ok_or_else(Error::malformed_frame);
        if frame.first() == Some(&BY_SLOT) {
            let frame = Arc::new(frame);
            for parcel in frames::parcels(&frame).ok_or_else(Error::malformed_frame)? {
                self.by_shard[shard_of(parcel.partition)?].lock().parcels.push((from, parcel, frame.clone()));
            }
            return Ok(());
        }
        let (partition, ids, mut input) =
            frames::open_addressed(&frame).ok_or_else(Error::malformed_frame)?;
        let index = shard_of(partition)?;
        let (shard, mut arrived) = (&self.plan.shards[index], self.by_shard[index].lock());
        arrived.addressed += messages;
        let mut vertex = 0;
        for id in ids {
            let no_vertex =
                || Error::fatal(format!("the program sent a message to {id}, which is not a vertex"));
            vertex = shard.ids.find(vertex, id).ok_or_else(no_vertex)?;
            arrived.push(shard, vertex as u32, M::decode(&mut input).ok_or_else(Error::malformed_frame)?)?;
        }
        Ok(())
    }

    /// Ends the superstep's arrivals, and frees their buffers for the next one's.
    pub fn into_shards(self) -> Result<Vec<Arrived<M>>> {
        let shards: Vec<Arrived<M>> = self.by_shard.into_iter().map(Mutex::into_inner).collect();
        if shards.iter().all(|arrived| arrived.addressed == 0) {
            return Ok(shards);
        }
        parallel_map(shards, |(), mut arrived| arrived.sorter.rest().map(|()| arrived))
    }
}

impl<M: Datum> Arrived<M> {
    #[inline]
    fn push(&mut self, shard: &Shard, vertex: u32, message: M) -> Result<()> {
        if self.addressees.is_empty() {
            self.addressees = bits::none(shard.ids.len());
        }
        bits::insert(&mut self.addressees, vertex as usize);
        self.sorter.push(vertex, message)
    }

    /// Fills the shard's empty `inbox`, and counts the messages as they were before combining.
    /// The order of folding is: parcels by rank, hubs by number, addressed messages as sorted.
    fn deliver<P: Program<Message = M>>(
        mut self,
        program: &P,
        shard: &Shard,
        from_hubs: &FromHubs<M>,
        inbox: &mut Inbox<M>,
    ) -> Result<u64> {
        let mut received = self.addressed;
        match &mut inbox.messages {
            Waiting::Combined(combined) => {
                let by_slot = self.fold_parcels::<P>(shard, combined, &mut inbox.mail);
                received += by_slot.ok_or_else(Error::malformed_frame)?;
                received += from_hubs.fold(program, shard, combined, &mut inbox.mail);
            }
            Waiting::Singly(_) => {
                received +=
                    from_hubs.spread(program, shard, |vertex, message| self.push(shard, vertex, message))?
            }
        }

        inbox.mail.iter_mut().zip(&self.addressees).for_each(|(mail, more)| *mail |= more);
        let runs = self.sorter.finish()?;
        match &mut inbox.messages {
            Waiting::Singly(waiting) => *waiting = runs,
            Waiting::Combined(combined) => {
                let mut merge = Merge::new(runs);
                while let Some(vertex) = merge.next_vertex() {
                    let total = combine_all::<_, P::Combiner>(merge.messages_for(vertex));
                    P::Combiner::combine(&mut combined[vertex as usize], total);
                }
                merge.finish()?;
            }
        }
        Ok(received)
    }

    fn fold_parcels<P: Program<Message = M>>(
        &mut self,
        shard: &Shard,
        combined: &mut [M],
        mail: &mut [u64],
    ) -> Option<u64> {
        self.parcels.sort_by_key(|&(from, ..)| from);
        let mut parcels = Vec::with_capacity(self.parcels.len());
        for (from, parcel, frame) in &self.parcels {
            let inflow = shard.inflows.binary_search_by_key(from, |inflow| inflow.from).ok()?;
            parcels.push((&shard.inflows[inflow].vertices[..], parcel.entries, &frame[parcel.body.clone()]));
        }
        let all_full = parcels.len() == shard.inflows.len()
            && parcels.iter().all(|(vertices, entries, _)| vertices.len() == *entries);
        for (vertices, entries, mut input) in parcels {
            if entries == vertices.len() {
                for &vertex in vertices {
                    P::Combiner::combine(&mut combined[vertex as usize], M::decode(&mut input)?);
                }
                if !all_full {
                    vertices.iter().for_each(|&vertex| bits::insert(mail, vertex as usize));
                }
            } else {
                for slot in input.split_off(..entries.checked_mul(4)?)?.as_chunks().0 {
                    let vertex = *vertices.get(u32::from_le_bytes(*slot) as usize)? as usize;
                    P::Combiner::combine(&mut combined[vertex], M::decode(&mut input)?);
                    bits::insert(mail, vertex);
                }
            }
        }
        if all_full {
            mail.copy_from_slice(&shard.reached);
        }
        Some(self.parcels.drain(..).map(|(_, parcel, _)| parcel.messages).sum())
    }
}
