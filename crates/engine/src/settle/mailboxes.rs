//! The messages that wait in a subgraph: for its own vertices, and at its ghosts.
//!
//! A *ghost* vertex stands for a target outside the subgraph, and collects the messages for it until the barrier.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use lockstep_graph::Packed;
use lockstep_net::Round;
use lockstep_program::{Combiner, Datum, Program};
use lockstep_protocol::PartitionId;

use super::adjacency::Adjacency;
use super::queue::{Key, Queue, QueueEntry};
use crate::cache::{prefetch_past, scattered};
use crate::dense::totals::along;
use crate::{Caller, Error, Plan, Result, bits, frames, parallel_calls};

/// Returns the most entries that a queue for so many `vertices` may have.
///
/// With room, that is one for each vertex and a quarter more that were overtaken. Otherwise the queue has only the most urgent
/// vertices, and the others are found by a scan when those run out.
pub fn queue_capacity(vertices: usize, has_room: bool) -> usize {
    if has_room { vertices + vertices / 4 } else { vertices / 4 }.max(2)
}

pub struct Mailboxes<P: Program> {
    /// For each vertex, combined. The identity for one that has none.
    waiting: Vec<P::Message>,
    /// The vertices that have any. Each is in the queue at least once, unless it is deferred.
    addressees: Vec<u64>,
    pub queue: Queue,
    queue_capacity: usize,
    /// If any vertices are deferred, none of them has a lower key than this, and no entry of the queue has a higher one.
    deferred_from: Option<Key>,
    /// For each ghost: this superstep's, combined, and how many they were.
    leaving: Vec<(P::Message, u64)>,
    /// The ghosts that have any.
    used_ghosts: Vec<u32>,
    /// Before combining, since it was last reset.
    pub received: u64,
}

impl<P: Program> Mailboxes<P> {
    pub fn new(adjacency: &Adjacency, queue_capacity: usize) -> Self {
        Mailboxes {
            waiting: scattered(P::Combiner::empty(), adjacency.vertices()),
            addressees: bits::none(adjacency.vertices()),
            queue: Queue::default(),
            queue_capacity,
            deferred_from: None,
            leaving: scattered((P::Combiner::empty(), 0), adjacency.ghosts.len()),
            used_ghosts: Vec::new(),
            received: 0,
        }
    }

    /// Sends `message` along some of the subgraph's `edges`. It is dropped where the target is among
    /// `values`, and supersedes it.
    #[inline(always)]
    pub fn spread(
        &mut self,
        program: &P,
        adjacency: &Adjacency,
        edges: Range<usize>,
        message: &P::Message,
        values: &[P::Value],
    ) {
        for (edge, &target) in edges.clone().zip(&adjacency.targets[edges]) {
            let message = along(program, message, || adjacency.weights.get(edge));
            let Some(ghost) = (target as usize).checked_sub(self.waiting.len()) else {
                self.received += 1;
                if values.get(target as usize).is_some_and(|value| program.is_superseded(&message, value)) {
                    continue;
                }
                prefetch_past(&adjacency.bounds[target as usize], 0);
                self.put(program, target as usize, message);
                continue;
            };
            let (combined, count) = &mut self.leaving[ghost];
            P::Combiner::combine(combined, message);
            if *count == 0 {
                self.used_ghosts.push(ghost as u32);
            }
            *count += 1;
        }
    }

    #[inline(always)]
    pub fn put(&mut self, program: &P, vertex: usize, message: P::Message) {
        let (waiting, key) = (&mut self.waiting[vertex], Key::of(program.priority(&message)));
        if !bits::contains(&self.addressees, vertex) || key < Key::of(program.priority(waiting)) {
            bits::insert(&mut self.addressees, vertex);
            if self.deferred_from.is_none_or(|from| key <= from) {
                self.queue.push(key, vertex as u32);
            }
        }
        P::Combiner::combine(waiting, message);
        if self.queue.len() > self.queue_capacity {
            self.requeue(program);
        }
    }

    /// Fills the queue anew with the most urgent vertices, and defers the others. This also drops the entries that were overtaken.
    #[cold]
    fn requeue(&mut self, program: &P) {
        self.queue = Queue::default();
        let words = self.addressees.iter().enumerate();
        let vertices = words.flat_map(|(nth, &word)| bits::ones(word).map(move |bit| nth * 64 + bit));
        let mut entries =
            vertices.map(|vertex| (Key::of(program.priority(&self.waiting[vertex])), vertex as u32));
        let count = if self.queue_capacity > self.waiting.len() {
            self.waiting.len()
        } else {
            self.queue_capacity / 2
        };
        (self.queue, self.deferred_from) = Queue::of_lowest(&mut entries, count);
    }

    /// Returns a lower bound on the keys of the messages that wait for this subgraph's vertices.
    pub fn lowest(&self) -> Option<Key> {
        self.queue.lowest().or(self.deferred_from)
    }

    /// See [`Queue::pop`].
    pub fn pop(&mut self, program: &P, threshold: Key, batch: &mut Vec<QueueEntry>) -> bool {
        if self.queue.len() == 0 && self.deferred_from.is_some_and(|from| from <= threshold) {
            self.requeue(program);
        }
        self.queue.pop(threshold, batch)
    }

    /// `None` for an entry of the queue that a more urgent one has overtaken.
    #[inline(always)]
    pub fn take(&mut self, vertex: usize) -> Option<P::Message> {
        bits::remove(&mut self.addressees, vertex)
            .then(|| std::mem::replace(&mut self.waiting[vertex], P::Combiner::empty()))
    }

    /// For when nothing more will be spread in this superstep. Returns how many ghosts have a message.
    pub fn close_ghosts(&mut self) -> usize {
        self.used_ghosts.sort_unstable();
        self.used_ghosts.len()
    }

    /// Lets the ghosts take messages again, once all departures have been sent.
    pub fn reopen_ghosts(&mut self) {
        self.used_ghosts.clear();
    }

    pub fn addressees(&self) -> &[u64] {
        &self.addressees
    }

    pub fn peek(&self, vertex: usize) -> Option<&P::Message> {
        bits::contains(&self.addressees, vertex).then(|| &self.waiting[vertex])
    }

    /// Takes in a frame that another subgraph sent, and that stands for so many `messages`.
    pub fn receive(
        &mut self,
        program: &P,
        plan: &Plan,
        adjacency: &Adjacency,
        messages: u64,
        frame: &[u8],
        values: &[P::Value],
    ) -> Option<()> {
        let (partition, ids, mut input) = frames::open_addressed(frame)?;
        let shard = plan.shard_index(partition)?;
        let (first, mut vertex) = (adjacency.vertices_of(shard).start, 0);
        for id in ids {
            vertex = plan.shards[shard].ids.find(vertex, id)?;
            let message = P::Message::decode(&mut input)?;
            if program.is_superseded(&message, &values[first + vertex]) {
                continue;
            }
            self.queue.lower_floor(Key::of(program.priority(&message)));
            self.put(program, first + vertex, message);
        }
        self.received += messages;
        Some(())
    }

    /// Divides all that waits at the closed ghosts by the partition that it is for.
    pub fn depart<'a>(&'a mut self, plan: &Plan, adjacency: &'a Adjacency) -> Vec<Departure<'a, P::Message>> {
        let partition_of = |ghost: u32| plan.partitioning.partition_of(adjacency.ghosts.get(ghost as usize));
        let (mut rest, mut leaving, mut first_ghost) = (&self.used_ghosts[..], &mut self.leaving[..], 0);
        let mut departures = Vec::new();
        while let Some(&first) = rest.first() {
            let partition = partition_of(first);
            let count = rest.partition_point(|&ghost| partition_of(ghost) == partition);
            let ghosts = rest.split_off(..count).expect("a part of the rest");
            let end = ghosts[count - 1] as usize + 1;
            let leaving = leaving.split_off_mut(..end - first_ghost).expect("a place for each ghost");
            departures.push(Departure { partition, ghosts, ids: &adjacency.ghosts, leaving, first_ghost });
            first_ghost = end;
        }
        departures
    }
}

/// One subgraph's messages for one partition.
pub struct Departure<'a, M> {
    partition: PartitionId,
    /// Those that still have a message, ascending.
    ghosts: &'a [u32],
    /// The ids of all the subgraph's ghosts.
    ids: &'a Packed,
    /// It begins at `first_ghost`.
    leaving: &'a mut [(M, u64)],
    first_ghost: usize,
}

impl<M> Departure<'_, M> {
    fn next_id(&self) -> Option<u64> {
        self.ghosts.first().map(|&ghost| self.ids.get(ghost as usize))
    }
}

/// Sends the `departures` of all subgraphs, and gives the lowest key among their messages.
///
/// Those for one vertex are combined first, in the order given. So no more reach a member than [`Plan::arrivals`],
/// however many threads its peers have.
pub fn send<P: Program>(
    program: &P,
    plan: &Plan,
    mut departures: Vec<Departure<P::Message>>,
    round: &Round<Error>,
) -> Result<Key> {
    departures.sort_by_key(|departure| departure.partition);
    let by_partition = departures.chunk_by_mut(|a, b| a.partition == b.partition);
    let lowest = parallel_calls(by_partition, |(ids, messages), same| {
        let (partition, total) = (same[0].partition, merge::<P>(same, ids, messages));
        let frame = frames::addressed(partition, ids, messages);
        Caller::waiting(|| round.send(plan.owners[partition.index()], total, frame))?;
        Ok(messages.iter().map(|message| Key::of(program.priority(message))).fold(Key::MOST, Key::min))
    })?;
    Ok(lowest.into_iter().fold(Key::MOST, Key::min))
}

/// Replaces `ids` and `messages` with those of the `departures`, and gives how many messages they stand for.
fn merge<P: Program>(
    departures: &mut [Departure<P::Message>],
    ids: &mut Vec<u64>,
    messages: &mut Vec<P::Message>,
) -> u64 {
    ids.clear();
    messages.clear();
    let head = |(nth, departure): (usize, &Departure<_>)| Some(Reverse((departure.next_id()?, nth)));
    let (mut heads, mut total) = (BinaryHeap::from_iter(departures.iter().enumerate().filter_map(head)), 0);
    while let Some(mut least) = heads.peek_mut() {
        let Reverse((id, nth)) = *least;
        let departure = &mut departures[nth];
        let ghost = *departure.ghosts.split_off_first().expect("a head is of a ghost") as usize;
        let (message, count) = std::mem::replace(
            &mut departure.leaving[ghost - departure.first_ghost],
            (P::Combiner::empty(), 0),
        );
        total += count;
        match messages.last_mut().filter(|_| ids.last() == Some(&id)) {
            Some(combined) => P::Combiner::combine(combined, message),
            None => {
                ids.push(id);
                messages.push(message);
            }
        }
        match departure.next_id() {
            Some(id) => *least = Reverse((id, nth)),
            None => drop(PeekMut::pop(least)),
        }
    }
    total
}
