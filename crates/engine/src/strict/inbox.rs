//! Messages on their way in, and waiting for the next superstep.
//!
//! Invariant: what is sent in superstep `s` is read in `s + 1` and in no other. Frames gather in the
//! superstep's [`Arrivals`], and reach an [`Inbox`] only after the barrier, when it has been emptied.
//! They stay as they came until the inbox is opened, just before its shard computes, so that combined
//! messages are written and read in a core's cache and never go out to memory. A member whose pages do not all
//! fit in memory folds them as they come instead, since a total for each vertex takes less room than they do.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lockstep_graph::bytes::take_count;
use lockstep_net::Forward;
use lockstep_program::{Combiner, Datum, Delivery, Program, combine_all};
use lockstep_protocol::Rank;
use parking_lot::{Mutex, MutexGuard};

use super::addressed::Addressed;
use super::gather::Gathered;
use super::hubs::FromHubs;
use super::received::Received;
use super::requests::Asked;
use super::unknown_ids::UnknownIds;
use crate::bits::Set;
use crate::coding::Encoder;
use crate::dense::receive_map::{Delivered, MessageBatches};
use crate::dense::relay::Relay;
use crate::frames::{self, BY_GUEST_MIRROR, BY_MIRROR, LANES, LENT, Lane, REQUESTS};
use crate::in_edges::InEdgeMessages;
use crate::plan::shard::Shard;
use crate::spill::sorted::Sorted;
use crate::spill::sorter::Merge;
use crate::{Caller, Error, Page, PageBuffer, PageKind, Plan, Reservation, Result, Spill, parallel_calls};

/// Early folding reads ahead for this many shards.
const SHARDS_AHEAD: usize = 4;

pub(super) struct Inbox<M> {
    /// What is still to be folded into the rest.
    pub unopened: Option<Arrived<M>>,
    /// The vertices that have any message.
    pub has_message: Set,
    pub messages: Waiting<M>,
}

pub(super) enum Waiting<M> {
    /// One for each vertex: the combiner's identity where there is no message. Borrowed from the [`BufferPool`]
    /// while the inbox is open, and perhaps longer than needed.
    Combined(Vec<M>),
    /// Those that the vertices gather are not among them.
    Singly(Sorted<M>),
}

/// The messages that a member holds once for all its shards, each of which spreads them along its own edges.
pub(super) struct Shared<'a, M> {
    pub from_hubs: &'a FromHubs<M>,
    pub along_in_edges: Option<&'a InEdgeMessages<M>>,
    pub gathered: Option<Gathered<'a, M>>,
    /// Whether the inbox is opened to be saved or drained, and not for the calls. It then gets all messages, and has them in runs.
    pub is_kept: bool,
}

/// Arrays of the combiner's identity, which shards take turns to use.
#[derive(Default)]
pub(super) struct BufferPool<M>(Mutex<Vec<Vec<M>>>);

impl<M: Datum> Inbox<M> {
    pub fn new(vertices: usize, combine: bool) -> Inbox<M> {
        let messages =
            if combine { Waiting::Combined(Vec::new()) } else { Waiting::Singly(Sorted::default()) };
        Inbox { unopened: None, has_message: Set::none(vertices), messages }
    }

    /// Makes the messages readable. Returns what that adds.
    pub fn open<P: Program<Message = M>>(
        &mut self,
        program: &P,
        shard: &Shard,
        shared: Shared<M>,
        buffer_pool: &BufferPool<M>,
        buffers: &mut [PageBuffer; 2],
    ) -> Result<Received> {
        if let Waiting::Combined(pooled_buffer) = &mut self.messages
            && pooled_buffer.is_empty()
        {
            let early = self.unopened.as_mut().and_then(|arrived| arrived.early.take());
            *pooled_buffer =
                early.map(|(totals, _)| totals).or_else(|| buffer_pool.0.lock().pop()).unwrap_or_default();
            pooled_buffer.resize(pooled_buffer.len().max(shard.ids.len()), P::Combiner::empty());
        }
        self.unopened
            .take()
            .map_or(Ok(Received::default()), |arrived| arrived.deliver(program, shard, shared, self, buffers))
    }

    /// Adds some messages whose vertices are in `has_message` already.
    pub fn add_sorted<C: Combiner<M>>(&mut self, shard: &Shard, sorted: Sorted<M>) -> Result<()> {
        match &mut self.messages {
            Waiting::Singly(waiting) => *waiting = sorted,
            Waiting::Combined(_) if sorted.is_empty() => {}
            Waiting::Combined(combined) => {
                combined.resize(combined.len().max(shard.ids.len()), C::empty());
                let mut reader = sorted.into_reader();
                while let Some(vertex) = reader.next_vertex() {
                    let total = reader.read(vertex, |_| {}, |messages| combine_all::<_, C>(messages));
                    C::combine(&mut combined[vertex as usize], total);
                }
                reader.finish()?;
            }
        }
        Ok(())
    }

    /// Lets `read` take the messages of an open inbox, each with its vertex.
    pub fn drain<T>(self, read: impl FnOnce(&mut dyn Iterator<Item = (u32, M)>) -> Result<T>) -> Result<T> {
        match self.messages {
            Waiting::Combined(mut combined) => read(
                &mut self.has_message.ascending().map(|it| (it as u32, std::mem::take(&mut combined[it]))),
            ),
            Waiting::Singly(sorted) => {
                let mut merge = Merge::new(sorted.runs());
                let outcome = read(&mut merge);
                merge.finish().and(outcome)
            }
        }
    }

    /// Returns the pages that opening it reads for its batches.
    pub fn pages<'a>(&'a self, shard: &'a Shard) -> impl Iterator<Item = &'a Page> {
        let lanes = self.unopened.iter().flat_map(|arrived| LANES.into_iter().zip(&arrived.batches));
        lanes.filter_map(|(lane, batches)| Some(shard.lane(lane)?.0.pages_for(batches))).flatten()
    }

    /// Returns the inbox's buffer to the pool, once all its messages have been read.
    pub fn close(&mut self, buffer_pool: &BufferPool<M>) {
        if let Waiting::Combined(pooled_buffer) = &mut self.messages {
            let mut spare = buffer_pool.0.lock();
            spare.push(std::mem::take(pooled_buffer));
            spare.truncate(rayon::current_num_threads());
        }
    }
}

/// What has arrived for each shard and each relay buffer in this superstep.
pub(super) struct Arrivals<'a, M> {
    plan: &'a Plan,
    by_shard: Vec<Mutex<Arrived<M>>>,
    pub relay: Relay<'a, M>,
    may_fold_early: AtomicBool,
    /// This is working memory for that.
    buffers: Mutex<Vec<[PageBuffer; 2]>>,
    /// The requests that have arrived for each shard.
    requests: Mutex<Vec<Asked>>,
}

pub(super) struct Arrived<M> {
    /// These are by lane.
    batches: [MessageBatches; 2],
    /// This has each vertex's total of the batches that have been folded early.
    early: Option<(Vec<M>, Reservation)>,
    singly: Addressed<M>,
    /// Before combining.
    addressed: u64,
}

impl<'a, M: Datum> Arrivals<'a, M> {
    pub fn new(plan: &'a Plan, spill: &Arc<Spill>, unknown_ids: UnknownIds, encoder: Encoder<'a>) -> Self {
        let nothing = |_| {
            Mutex::new(Arrived {
                batches: Default::default(),
                early: None,
                singly: Addressed::new(plan, spill, unknown_ids),
                addressed: 0,
            })
        };
        Arrivals {
            plan,
            by_shard: plan.shards.iter().map(nothing).collect(),
            may_fold_early: false.into(),
            buffers: Mutex::default(),
            relay: Relay::new(&plan.relay_buffers, encoder),
            requests: Mutex::new(plan.shards.iter().map(|shard| Asked::new(shard, spill)).collect()),
        }
    }

    /// This is for when all inboxes have been opened. Until then an earlier batch may still need its coding's history.
    pub fn begin_folding(&self) {
        self.may_fold_early.store(!std::mem::needs_drop::<M>(), Ordering::Release);
    }

    pub fn receive<P: Program<Message = M>>(
        &self,
        from: Rank,
        messages: u64,
        frame: Vec<u8>,
        forward: Forward,
    ) -> Result<()> {
        if let Some(&(BY_MIRROR | BY_GUEST_MIRROR | LENT)) = frame.first() {
            let mut complete = Vec::new();
            let take = |delivered: Delivered| {
                let Some(shard) = self.plan.shard_index(delivered.batch.partition) else {
                    return self.relay.add(delivered, &mut complete);
                };
                let (lane, mut arrived) = (delivered.batch.lane, self.lock(shard));
                arrived.batches[lane as usize].push(delivered);
                self.fold_early::<P>(shard, lane, &mut arrived)
            };
            match frame.strip_prefix(&[LENT]) {
                Some(frame) => Delivered::each_lent(from, frame, &self.plan.shared_memory, take)?,
                None => Delivered::each(from, frame, &self.plan.pager, take)?,
            }
            return self.relay.forward::<P>(&complete, forward);
        }
        if frame.first() == Some(&REQUESTS) {
            let shard = frames::addressee(&frame).and_then(|partition| self.plan.shard_index(partition));
            let shard = shard.ok_or_else(Error::malformed_frame)?;
            return Caller::waiting(|| self.requests.lock()[shard].push(frame));
        }
        self.receive_addressed_frame(messages, &frame)
    }

    pub fn receive_addressed_frame(&self, messages: u64, frame: &[u8]) -> Result<()> {
        let mut uncounted = messages;
        let mut rest = self.receive_addressed(&mut uncounted, frame)?;
        while !rest.is_empty() {
            rest = self.receive_addressed(&mut uncounted, rest)?;
        }
        Ok(())
    }

    /// Takes one partition's messages from the front of a `frame`, and returns the rest. The last partition gets the `uncounted` ones.
    fn receive_addressed<'f>(&self, uncounted: &mut u64, frame: &'f [u8]) -> Result<&'f [u8]> {
        let (partition, ids, mut input) = frames::open_addressed(frame).ok_or_else(Error::malformed_frame)?;
        let index = self.plan.shard_index(partition).ok_or_else(Error::malformed_frame)?;
        let (shard, mut arrived) = (&self.plan.shards[index], self.lock(index));
        arrived.singly.receive(shard, &ids, &mut input, frames::is_measured(frame))?;
        let messages = if input.is_empty() { Some(*uncounted) } else { take_count(&mut input) };
        let messages =
            messages.filter(|messages| messages <= uncounted).ok_or_else(Error::malformed_frame)?;
        *uncounted -= messages;
        arrived.addressed += messages;
        Ok(input)
    }

    /// Another thread may hold the lock while it waits for the scratch disk.
    fn lock(&self, shard: usize) -> MutexGuard<'_, Arrived<M>> {
        Caller::waiting(|| self.by_shard[shard].lock())
    }

    /// Folds those of a `lane`'s batches whose turn has come, if memory is short but has room for the shard's totals.
    fn fold_early<P: Program<Message = M>>(
        &self,
        index: usize,
        lane: Lane,
        arrived: &mut Arrived<M>,
    ) -> Result<()> {
        let shard = &self.plan.shards[index];
        let (receive_maps, _) = shard.lane(lane).ok_or_else(Error::malformed_frame)?;
        let (pager, batches) = (&self.plan.pager, &mut arrived.batches[lane as usize]);
        let is_short = pager.has_on_scratch(PageKind::Tape);
        if !(is_short && self.may_fold_early.load(Ordering::Acquire) && receive_maps.can_fold_early(batches))
        {
            return Ok(());
        }
        if arrived.early.is_none() {
            let reservation = pager.reserve(PageKind::Messages, (shard.ids.len() * size_of::<M>()) as u64)?;
            arrived.early = reservation.map(|it| (vec![P::Combiner::empty(); shard.ids.len()], it));
        }
        let Some((totals, _)) = &mut arrived.early else { return Ok(()) };
        let mut buffers = self.buffers.lock().pop().unwrap_or_default();
        receive_maps.fold_early::<P>(batches, totals, &mut buffers)?;
        self.buffers.lock().push(buffers);
        // A sender serves the shards in order, so the next ones will soon be as far.
        for (shard, later) in self.plan.shards.iter().zip(&self.by_shard).skip(index + 1).take(SHARDS_AHEAD) {
            if let Some(((receive_maps, _), later)) = shard.lane(lane).zip(later.try_lock()) {
                receive_maps.read_ahead_if_behind(&later.batches[lane as usize], batches);
            }
        }
        Ok(())
    }

    /// Counts so many messages for each shard that it has read already.
    pub fn count_read_early(&self, by_shard: &[u64]) {
        self.by_shard.iter().zip(by_shard).for_each(|(arrived, read)| arrived.lock().addressed += read);
    }

    /// Takes the requests for each shard, once the barrier has opened.
    pub fn take_requests(&self) -> Vec<Asked> {
        std::mem::take(&mut self.requests.lock())
    }

    /// Ends the superstep's arrivals, and frees their buffers for the next one's.
    pub fn into_shards(self) -> Result<Vec<Arrived<M>>> {
        let mut shards: Vec<Arrived<M>> = self.by_shard.into_iter().map(Mutex::into_inner).collect();
        let all = shards.iter_mut().map(|arrived| &mut arrived.singly).zip(&self.plan.shards);
        let without_room =
            Vec::from_iter(all.filter_map(|(singly, shard)| (!singly.rest()).then_some((singly, shard))));
        if !without_room.is_empty() {
            parallel_calls(without_room, |(), (singly, shard)| singly.seal(shard))?;
        }
        Ok(shards)
    }
}

impl<M: Datum> Arrived<M> {
    /// Fills the shard's empty `inbox`.
    /// The order of folding is: batches by turn, hubs by number, messages along in-edges by row, addressed messages as sorted. Those are
    /// not sorted if their order cannot show.
    fn deliver<P: Program<Message = M>>(
        mut self,
        program: &P,
        shard: &Shard,
        Shared { from_hubs, along_in_edges, gathered, is_kept }: Shared<M>,
        inbox: &mut Inbox<M>,
        buffers: &mut [PageBuffer; 2],
    ) -> Result<Received> {
        let mut received = Received { messages: self.addressed, ..Received::default() };
        match &mut inbox.messages {
            Waiting::Combined(combined) => {
                let lanes = LANES.into_iter().zip(std::mem::take(&mut self.batches));
                for (lane, mut batches) in lanes.filter(|(_, batches)| !batches.is_empty()) {
                    let (receive_maps, reached) = shard.lane(lane).ok_or_else(Error::malformed_frame)?;
                    let by_mirror =
                        receive_maps.fold::<P>(&mut batches, combined, &mut inbox.has_message, buffers)?;
                    if by_mirror.all_full && by_mirror.messages > 0 {
                        inbox.has_message.insert_all(reached);
                    }
                    received.messages += by_mirror.messages;
                }
                received += from_hubs.fold(program, shard, combined, &mut inbox.has_message, buffers)?;
            }
            Waiting::Singly(_) => {
                let mut push = |vertex, message| self.singly.push_to_vertex(shard, vertex, message);
                received += from_hubs.spread(program, shard, &mut push)?;
                if let Some(gathered) = gathered {
                    received += gathered.announce(&mut inbox.has_message);
                    gathered.spread(program, is_kept, push)?;
                }
            }
        }
        if let Some(along_in_edges) = along_in_edges {
            let messages = match &mut inbox.messages {
                Waiting::Combined(combined) => {
                    along_in_edges.scatter(program, (shard.id, true), buffers, |vertex, message| {
                        P::Combiner::combine(&mut combined[vertex as usize], message);
                        inbox.has_message.insert(vertex as usize);
                        Ok(())
                    })
                }
                Waiting::Singly(_) => {
                    along_in_edges.scatter(program, (shard.id, false), buffers, |vertex, message| {
                        self.singly.push_to_vertex(shard, vertex, message)
                    })
                }
            }?;
            received += Received { messages, work: messages, gathered: 0 };
        }

        if is_kept && matches!(inbox.messages, Waiting::Singly(_)) {
            self.singly.seal(shard)?;
        }
        if let Waiting::Combined(combined) = &mut inbox.messages
            && (P::Combiner::COMBINES_EXACTLY || program.declarations().delivery == Delivery::AnyOrder)
        {
            self.singly.combine_into::<P::Combiner>(shard, combined)?;
        }
        let sorted = self.singly.into_sorted(shard, &mut inbox.has_message)?;
        inbox.add_sorted::<P::Combiner>(shard, sorted).map(|()| received)
    }
}
