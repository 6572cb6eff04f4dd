//! What one shard's vertices send to their in-neighbours in a superstep.
//!
//! A message goes once to each mirror of its sender. The edges from hubs lie with the sender itself, so it is scattered
//! along those here, and addressed to the hubs.

use lockstep_graph::BLOCK_SENDERS;
use lockstep_net::Round;
use lockstep_program::{Datum, Program, VertexId};

use super::frame::FrameHead;
use super::index::{InEdgeIndex, ShardIndex};
use super::inner::InnerEdges;
use super::lists::ListReader;
use super::rows::{TargetMessages, join, sort_by_sender};
use super::scatter::Scatter;
use crate::dense::totals::along;
use crate::{Caller, Error, PageBuffer, Plan, Result, frames};

/// Messages leave in batches of this size. It is a constant because the batches' borders show in the rounding.
const BATCH_BYTES: usize = 1 << 20;

pub(crate) struct InEdgeOutbox<'a, M> {
    plan: &'a Plan,
    shard: usize,
    index: &'a ShardIndex,
    /// The senders of the batch, with one message each. They ascend within each hop of a local search.
    vertices: Vec<u32>,
    messages: Vec<M>,
    batch_bytes: usize,
    batches: u64,
    /// So many of the batch's first messages are known not to be from inner vertices.
    outer: usize,
}

impl<'a, M: Datum> InEdgeOutbox<'a, M> {
    pub fn new(plan: &'a Plan, index: &'a InEdgeIndex, shard: usize) -> Self {
        let index = &index.shards[shard];
        InEdgeOutbox {
            plan,
            shard,
            index,
            vertices: Vec::new(),
            messages: Vec::new(),
            batch_bytes: 0,
            batches: 0,
            outer: 0,
        }
    }

    pub fn reader(&self) -> ListReader<'a> {
        ListReader::new(&self.index.lists, &self.index.first_edges, self.plan.shards[self.shard].ids.len())
    }

    #[inline]
    pub fn in_degree(&self, vertex: usize) -> u64 {
        self.index.in_degree(vertex)
    }

    /// Returns whether the batch is full.
    #[inline]
    pub fn push(&mut self, vertex: usize, message: M) -> bool {
        self.batch_bytes += size_of::<(u32, M)>() + message.heap_bytes();
        self.vertices.push(vertex as u32);
        self.messages.push(message);
        self.batch_bytes >= BATCH_BYTES
    }

    /// Takes the messages of [inner](InnerEdges) vertices out of the batch, and hands `deliver` what each of their in-edges carries,
    /// with its source. Returns how many that were.
    pub fn take_back_own<P: Program<Message = M>>(
        &mut self,
        program: &P,
        mut deliver: impl FnMut(usize, M),
    ) -> Result<u64> {
        if self.outer == self.vertices.len() {
            return Ok(0);
        }
        let (mut buffer, mut count) = (PageBuffer::default(), 0);
        let inner = InnerEdges::read(self.plan, &self.plan.shards[self.shard], self.index, &mut buffer)?;
        for nth in self.outer..self.vertices.len() {
            let (edges, message) = (inner.of(self.vertices[nth] as usize), &self.messages[nth]);
            if edges.is_empty() {
                self.vertices.swap(self.outer, nth);
                self.messages.swap(self.outer, nth);
                self.outer += 1;
                continue;
            }
            self.batch_bytes -= size_of::<(u32, M)>() + message.heap_bytes();
            count += edges.len() as u64;
            for edge in edges {
                deliver(inner.sources[edge] as usize, along(program, message, || inner.weights[edge]));
            }
        }
        self.vertices.truncate(self.outer);
        self.messages.truncate(self.outer);
        Ok(count)
    }

    /// Sends the batch, but leaves it to the caller to `address` the messages for hubs. Returns the number of all others, as
    /// they would be without combining.
    pub fn flush<P: Program<Message = M>>(
        &mut self,
        program: &P,
        combine: bool,
        round: &Round<Error>,
        address: &mut dyn FnMut(VertexId, M),
    ) -> Result<u64> {
        if self.vertices.is_empty() {
            return Ok(0);
        }
        sort_by_sender(&mut self.vertices, &mut self.messages);
        self.send_to_mirrors(round)?;
        let (mut scatter, mut to_hubs, mut addressed) = (Scatter::new(program, combine), 0, 0);
        let sent = TargetMessages { targets: &self.vertices, messages: &self.messages, first_index: &[] };
        let mut buffers = Default::default();
        for (block, hubs) in
            self.index.from_hubs.iter().zip(self.plan.partitioning.hubs().ids().chunks(BLOCK_SENDERS))
        {
            to_hubs += scatter.run(&block.read(&mut buffers)?, &sent, &mut |hub, message| {
                addressed += 1;
                address(hubs[hub], message);
            });
        }
        if to_hubs > addressed {
            // The messages that were merged into others count as received here.
            let own = self.plan.shards[self.shard].id;
            let frame = frames::addressed::<M>(own, &[], &[]);
            Caller::waiting(|| round.send(self.plan.owners[own.index()], to_hubs - addressed, frame))?;
        }
        let all: u64 = self.vertices.iter().map(|&vertex| self.in_degree(vertex as usize)).sum();
        self.vertices.clear();
        self.messages.clear();
        (self.batch_bytes, self.outer, self.batches) = (0, 0, self.batches + 1);
        Ok(all - addressed)
    }

    fn send_to_mirrors(&self, round: &Round<Error>) -> Result<()> {
        let (mut buffer, mut messages) = (PageBuffer::default(), Vec::new());
        for (member, page) in &self.index.mirrored {
            let mut places = Vec::new();
            messages.clear();
            join(&self.vertices, page.read_as(&mut buffer)?, |index, place| {
                places.push(place as u64);
                self.messages[index].encode(&mut messages);
            });
            if !places.is_empty() {
                let head = FrameHead {
                    partition: self.plan.shards[self.shard].id,
                    batch: self.batches,
                    count: places.len(),
                };
                let frame = head.frame(&places, &messages);
                Caller::waiting(|| round.send(*member, places.len() as u64, frame))?;
            }
        }
        Ok(())
    }
}
