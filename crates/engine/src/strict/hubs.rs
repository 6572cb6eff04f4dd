//! Messages from hubs. Each reaches every member once, with the barrier, and is spread where it lands.
//!
//! A shard passes over all its edges from hubs only if a fair share of them carry a message. Otherwise it
//! walks those of the hubs that sent.

use lockstep_graph::{BLOCK_SENDERS, OutEdges};
use lockstep_program::{Combiner, Datum, Program};

use super::inbox::Received;
use crate::bits::Set;
use crate::plan::shard::Shard;
use crate::slots::rows::Broadcast;
use crate::slots::totals::{All, Masked, along};
use crate::{Error, Result};

/// Walking an edge costs about as much as passing over this many.
const WALK_COST: u64 = 16;

/// The last superstep's.
pub(super) struct FromHubs<M> {
    hubs: usize,
    may_index: bool,
    /// By hub number. A hub that sent several has one in each of as many. They are kept for the next superstep.
    layers: Vec<Broadcast<M>>,
}

impl<M: Datum> FromHubs<M> {
    pub fn new(hubs: usize, may_index: bool) -> Self {
        FromHubs { hubs, may_index, layers: Vec::new() }
    }

    /// `input` has pairs of a hub's number and its message.
    pub fn replace(&mut self, mut input: &[u8]) -> Result<()> {
        for layer in &mut self.layers {
            layer
                .senders
                .spans()
                .for_each(|hubs| layer.mask[hubs.start..hubs.end.min(self.hubs)].fill(false));
            layer.senders.clear();
        }
        while !input.is_empty() {
            let (hub, message) = <(u32, M)>::decode(&mut input)
                .filter(|(hub, _)| (*hub as usize) < self.hubs)
                .ok_or_else(Error::malformed_frame)?;
            self.add(hub as usize, message);
        }
        self.layers.iter_mut().for_each(|layer| layer.senders.sort());
        Ok(())
    }

    fn add(&mut self, hub: usize, message: M) {
        let layer = self.layers.partition_point(|layer| layer.mask[hub]);
        if layer == self.layers.len() {
            self.layers
                .push(Broadcast { mask: vec![false; self.hubs], ..Broadcast::new(self.hubs, self.hubs) });
        }
        let layer = &mut self.layers[layer];
        (layer.messages[hub], layer.mask[hub]) = (message, true);
        layer.senders.insert(hub);
    }

    fn layers_for(&self, shard: &Shard) -> impl Iterator<Item = &Broadcast<M>> {
        self.layers.iter().take_while(|layer| shard.hub_edges > 0 && !layer.senders.is_empty())
    }

    /// Folds them along the shard's hub edges into its vertices' `combined`.
    pub fn fold<P: Program<Message = M>>(
        &self,
        program: &P,
        shard: &Shard,
        combined: &mut [M],
        mail: &mut Set,
    ) -> Result<Received> {
        let mut received = Received::default();
        for layer in self.layers_for(shard) {
            let mut deliver = |vertex: usize, message| {
                P::Combiner::combine(&mut combined[vertex], message);
                mail.insert(vertex);
            };
            let blocks = &shard.partition.hub_blocks;
            if layer.senders.len() == self.hubs {
                shard.hub_rows.fold::<P, All>(program, blocks, layer, combined);
                mail.insert_all(&shard.reached_by_hubs);
                received += Received { messages: shard.hub_edges, work: shard.hub_edges };
            } else if is_busy(shard, layer) {
                let mut totals = vec![(P::Combiner::empty(), 0); shard.ids.len()];
                shard.hub_rows.fold::<P, Masked>(program, blocks, layer, &mut totals);
                for (vertex, (total, count)) in totals.into_iter().enumerate().filter(|(_, it)| it.1 > 0) {
                    deliver(vertex, total);
                    received.messages += count;
                }
                received.work += shard.hub_edges;
            } else {
                received += self.walk(program, shard, layer, |vertex, message| {
                    deliver(vertex as usize, message);
                    Ok(())
                })?;
            }
        }
        Ok(received)
    }

    /// Hands what each of the shard's hub edges carries to `take`, with its vertex.
    pub fn spread<P: Program<Message = M>>(
        &self,
        program: &P,
        shard: &Shard,
        mut take: impl FnMut(u32, M) -> Result<()>,
    ) -> Result<Received> {
        let mut received = Received::default();
        for layer in self.layers_for(shard) {
            received += self.walk(program, shard, layer, &mut take)?;
        }
        Ok(received)
    }

    fn walk<P: Program<Message = M>>(
        &self,
        program: &P,
        shard: &Shard,
        layer: &Broadcast<M>,
        mut take: impl FnMut(u32, M) -> Result<()>,
    ) -> Result<Received> {
        let has_edges = |&hub: &usize| shard.partition.hub_degrees.get(hub) > 0;
        let (hubs, mut messages) = (Vec::from_iter(layer.senders.members().filter(has_edges)), 0);
        let send = |OutEdges { sender: hub, rows, weights }: OutEdges| {
            messages += rows.len() as u64;
            let mut vertices = shard.hub_rows.slots_of(hub / BLOCK_SENDERS, rows).enumerate();
            vertices.try_for_each(|(nth, vertex)| {
                take(vertex, along(program, &layer.messages[hub], weights, nth))
            })
        };
        let finding = shard.partition.find_hub_edges(&hubs, self.may_index, send)?;
        Ok(Received { messages, work: finding + messages * WALK_COST })
    }
}

/// Whether walking the layer's edges would cost more than a pass over all edges from hubs, and all vertices.
fn is_busy<M>(shard: &Shard, layer: &Broadcast<M>) -> bool {
    let mut edges = 0;
    layer.senders.members().any(|hub| {
        edges += shard.partition.hub_degrees.get(hub);
        edges * WALK_COST >= shard.hub_edges + shard.ids.len() as u64
    })
}
