//! Messages from hubs. Each reaches every member once, with the barrier, and is spread where it lands.
//!
//! A shard passes over all its edges from hubs only if a fair share of them carry a message. Otherwise it
//! walks those of the hubs that sent.

use std::ops::Range;

use lockstep_graph::{BLOCK_SENDERS, EdgeOrder, OutEdges, Partitioning, Sender};
use lockstep_program::{Combiner, Datum, Program};

use super::hub_batches::HubBatches;
use super::received::Received;
use crate::bits::Set;
use crate::dense::outgoing::OutgoingValues;
use crate::dense::rows::RowMap;
use crate::dense::totals::{All, Masked, Pass, Source, along};
use crate::partition::BlockPage;
use crate::plan::shard::Shard;
use crate::{Page, PageBuffer, Result};

/// Walking an edge costs about as much as passing over this many.
const WALK_COST: u64 = 16;

/// The messages that hubs sent in the last superstep.
pub(super) struct FromHubs<M> {
    hubs: usize,
    may_index: bool,
    /// Each layer is indexed by hub number. A hub that sent several has one in each of as many. They are kept for the next superstep.
    layers: Vec<OutgoingValues<M>>,
    /// So many of the first layers have a message from every hub.
    full_layers: usize,
}

impl<M: Datum> FromHubs<M> {
    pub fn new(hubs: usize, may_index: bool) -> Self {
        FromHubs { hubs, may_index, layers: Vec::new(), full_layers: 0 }
    }

    /// Takes the messages in the `input`, which has all members' batches of one superstep.
    pub fn replace(
        &mut self,
        batches: &mut HubBatches,
        partitioning: &Partitioning,
        input: &[u8],
    ) -> Result<()> {
        for layer in &mut self.layers {
            layer
                .senders
                .spans()
                .for_each(|hubs| layer.mask[hubs.start..hubs.end.min(self.hubs)].fill(false));
            layer.senders.clear();
        }
        batches.read(partitioning, input, |hubs, messages| self.add(hubs, messages))?;
        self.layers.iter_mut().for_each(|layer| layer.senders.sort());
        self.full_layers = self.layers.iter().take_while(|layer| layer.senders.len() == self.hubs).count();
        Ok(())
    }

    fn add(&mut self, hubs: Range<usize>, messages: &mut [M]) {
        let layer = self
            .layers
            .partition_point(|layer| layer.mask[hubs.clone()].iter().fold(false, |any, sent| any | sent));
        if layer > 0 && hubs.len() > 1 {
            return hubs
                .zip(messages.chunks_mut(1))
                .for_each(|(hub, message)| self.add(hub..hub + 1, message));
        }
        if layer == self.layers.len() {
            self.layers.push(OutgoingValues {
                mask: vec![false; self.hubs],
                ..OutgoingValues::new(self.hubs, self.hubs)
            });
        }
        let layer = &mut self.layers[layer];
        layer.messages[hubs.clone()].swap_with_slice(messages);
        layer.mask[hubs.clone()].fill(true);
        layer.senders.insert_range(hubs);
    }

    /// Gives up the first message of each hub that has sent any, with the hub's number.
    pub fn take_first_layer(&mut self, mut take: impl FnMut(usize, M)) {
        let Some(first) = self.layers.first_mut() else { return };
        for hub in first.senders.members() {
            first.mask[hub] = false;
            take(hub, std::mem::take(&mut first.messages[hub]));
        }
        first.senders.clear();
        self.layers.rotate_left(1);
        self.full_layers = self.full_layers.saturating_sub(1);
    }

    /// Returns the pages that a pass over the shard's edges from hubs reads, if all hubs have sent.
    pub fn pages_for<'a>(&self, shard: &'a Shard) -> impl Iterator<Item = &'a Page> + use<'a, M> {
        let is_read = shard.hub_edges() > 0 && self.full_layers > 0;
        let blocks = shard.partition.from_hubs.pages.iter().map(BlockPage::page);
        std::iter::once(&shard.hub_rows).chain(blocks).filter(move |_| is_read)
    }

    fn layers_for(&self, shard: &Shard) -> impl Iterator<Item = &OutgoingValues<M>> {
        self.layers.iter().take_while(|layer| shard.hub_edges() > 0 && !layer.senders.is_empty())
    }

    /// Folds them along the shard's hub edges into its vertices' `combined`.
    pub fn fold<P: Program<Message = M>>(
        &self,
        program: &P,
        shard: &Shard,
        combined: &mut [M],
        has_message: &mut Set,
        buffers: &mut [PageBuffer; 2],
    ) -> Result<Received> {
        let mut received = Received::default();
        for (nth, layer) in self.layers_for(shard).enumerate() {
            let mut deliver = |vertex: usize, message| {
                P::Combiner::combine(&mut combined[vertex], message);
                has_message.insert(vertex);
            };
            if nth < self.full_layers {
                pass::<P, All>(program, shard, layer, combined, buffers)?;
                has_message.insert_all(&shard.reached_by_hubs);
                received += Received { messages: shard.hub_edges(), work: shard.hub_edges(), gathered: 0 };
            } else if is_dense(shard, layer) {
                let mut totals = vec![(P::Combiner::empty(), 0); shard.ids.len()];
                pass::<P, Masked>(program, shard, layer, &mut totals, buffers)?;
                for (vertex, (total, count)) in totals.into_iter().enumerate().filter(|(_, it)| it.1 > 0) {
                    deliver(vertex, total);
                    received.messages += count;
                }
                received.work += shard.hub_edges();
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
        layer: &OutgoingValues<M>,
        mut take: impl FnMut(u32, M) -> Result<()>,
    ) -> Result<Received> {
        let sender = |number| Sender { number, degree: shard.partition.hub_degrees.get(number) as u32 };
        let hubs = Vec::from_iter(layer.senders.members().map(sender).filter(|hub| hub.degree > 0));
        if hubs.is_empty() {
            return Ok(Received::default());
        }
        let (mut buffer, mut messages) = (PageBuffer::default(), 0);
        let mut maps = RowMap::read(&shard.hub_rows, &mut buffer)?.by_source().peekable();
        let send = |OutEdges { sender: hub, rows, weights, .. }: OutEdges| {
            messages += rows.len() as u64;
            while maps.next_if(|&(block, _)| block < hub / BLOCK_SENDERS).is_some() {}
            let mut vertices = maps.peek().expect("the hub's block has rows").1.mirrors_of(rows).enumerate();
            vertices.try_for_each(|(nth, vertex)| {
                take(vertex, along(program, &layer.messages[hub], || weights[nth]))
            })
        };
        let finding =
            shard.partition.from_hubs.find_edges(&hubs, (EdgeOrder::ByRow, self.may_index), send)?;
        Ok(Received { messages, work: finding + messages * WALK_COST, gathered: 0 })
    }
}

/// Folds the `layer` along all of the shard's edges from hubs into its vertices' `totals`.
fn pass<P: Program, K: Pass<P>>(
    program: &P,
    shard: &Shard,
    layer: &OutgoingValues<P::Message>,
    totals: &mut [K::Total],
    [map_buffer, block_buffer]: &mut [PageBuffer; 2],
) -> Result<()> {
    let mut scratch = Vec::new();
    for (number, map) in RowMap::read(&shard.hub_rows, map_buffer)?.by_source() {
        let block = shard.partition.from_hubs.pages[number].read(block_buffer)?;
        map.fold::<P, K>(program, &Source::new(block, number, layer), totals, &mut scratch);
    }
    Ok(())
}

/// Whether walking the layer's edges would cost more than a pass over all edges from hubs, and all vertices.
fn is_dense<M>(shard: &Shard, layer: &OutgoingValues<M>) -> bool {
    let mut edges = 0;
    layer.senders.members().any(|hub| {
        edges += shard.partition.hub_degrees.get(hub);
        edges * WALK_COST >= shard.hub_edges() + shard.ids.len() as u64
    })
}
