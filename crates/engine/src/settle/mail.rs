//! The messages that wait in a district: for its own vertices, and at its exits.

use std::ops::Range;

use lockstep_net::Round;
use lockstep_program::{Combiner, Datum, Program};

use super::adjacency::Adjacency;
use super::queue::{Key, Queue};
use crate::cache::{prefetch_past, scattered};
use crate::slots::totals::along;
use crate::{Caller, Error, Plan, Result, bits, frames};

pub struct Mail<P: Program> {
    /// For each vertex, combined. The identity for one that has none.
    waiting: Vec<P::Message>,
    /// The vertices that have any. Each is in the queue at least once.
    addressees: Vec<u64>,
    pub queue: Queue,
    /// For each exit: this superstep's, combined, and how many they were.
    leaving: Vec<(P::Message, u64)>,
    /// The exits that have any.
    used_exits: Vec<u32>,
    /// Before combining, since it was last reset.
    pub received: u64,
}

impl<P: Program> Mail<P> {
    pub fn new(adjacency: &Adjacency) -> Self {
        Mail {
            waiting: scattered(P::Combiner::empty(), adjacency.vertices()),
            addressees: bits::none(adjacency.vertices()),
            queue: Queue::default(),
            leaving: scattered((P::Combiner::empty(), 0), adjacency.exits.len()),
            used_exits: Vec::new(),
            received: 0,
        }
    }

    /// Sends `message` along some of the district's `edges`. It is dropped where the target is among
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
            let message = along(program, message, &adjacency.weights, edge);
            let Some(exit) = (target as usize).checked_sub(self.waiting.len()) else {
                self.received += 1;
                if values.get(target as usize).is_some_and(|value| program.is_superseded(&message, value)) {
                    continue;
                }
                prefetch_past(&adjacency.bounds[target as usize], 0);
                self.put(program, target as usize, message);
                continue;
            };
            let (combined, count) = &mut self.leaving[exit];
            P::Combiner::combine(combined, message);
            if *count == 0 {
                self.used_exits.push(exit as u32);
            }
            *count += 1;
        }
    }

    #[inline(always)]
    pub fn put(&mut self, program: &P, vertex: usize, message: P::Message) {
        let (waiting, key) = (&mut self.waiting[vertex], Key::of(program.priority(&message)));
        if !bits::contains(&self.addressees, vertex) || key < Key::of(program.priority(waiting)) {
            bits::insert(&mut self.addressees, vertex);
            self.queue.push(key, vertex as u32);
        }
        P::Combiner::combine(waiting, message);
        if self.queue.len() > 2 * self.waiting.len() {
            self.requeue(program);
        }
    }

    /// Drops the entries that were overtaken, which are otherwise bounded only by the edges.
    #[cold]
    fn requeue(&mut self, program: &P) {
        self.queue = Queue::default();
        for vertex in (0..self.waiting.len()).filter(|&vertex| bits::contains(&self.addressees, vertex)) {
            self.queue.push(Key::of(program.priority(&self.waiting[vertex])), vertex as u32);
        }
    }

    /// `None` for an entry of the queue that a more urgent one has overtaken.
    #[inline(always)]
    pub fn take(&mut self, vertex: usize) -> Option<P::Message> {
        bits::remove(&mut self.addressees, vertex)
            .then(|| std::mem::replace(&mut self.waiting[vertex], P::Combiner::empty()))
    }

    pub fn used_exits(&self) -> usize {
        self.used_exits.len()
    }

    pub fn addressees(&self) -> &[u64] {
        &self.addressees
    }

    pub fn peek(&self, vertex: usize) -> Option<&P::Message> {
        bits::contains(&self.addressees, vertex).then(|| &self.waiting[vertex])
    }

    /// Takes in a frame that another district sent, and that stands for so many `messages`.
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

    /// Sends all that waits at the exits, and gives the lowest key among it.
    pub fn send(
        &mut self,
        program: &P,
        plan: &Plan,
        adjacency: &Adjacency,
        round: &Round<Error>,
    ) -> Result<Key> {
        self.used_exits.sort_unstable();
        let partition_of = |exit: u32| plan.cuts.partition_of(adjacency.exits.get(exit as usize));
        let (mut ids, mut messages, mut lowest) = (Vec::new(), Vec::new(), Key::MOST);
        let mut rest = &self.used_exits[..];
        while let Some(&first) = rest.first() {
            let (partition, mut total) = (partition_of(first), 0);
            let count = rest.partition_point(|&exit| partition_of(exit) == partition);
            for &exit in rest.split_off(..count).expect("a part of the rest") {
                let (message, count) =
                    std::mem::replace(&mut self.leaving[exit as usize], (P::Combiner::empty(), 0));
                lowest = lowest.min(Key::of(program.priority(&message)));
                ids.push(adjacency.exits.get(exit as usize));
                messages.push(message);
                total += count;
            }
            let frame = frames::addressed(partition, &ids, &messages);
            Caller::waiting(|| round.send(plan.owners[partition.index()], total, frame))?;
            ids.clear();
            messages.clear();
        }
        self.used_exits.clear();
        Ok(lowest)
    }
}
