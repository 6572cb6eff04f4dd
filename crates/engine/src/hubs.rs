//! Messages from hubs. Each reaches every member once, with the barrier, and is spread where it lands.

use lockstep_graph::BLOCK_SENDERS;
use lockstep_program::{Combiner, Datum, Program};

use crate::rows::{self, Broadcast, Piece, along};
use crate::shard::Shard;
use crate::{Result, bits};

/// One superstep's, by hub number. A hub that sent several has one in each of as many layers.
#[derive(Default)]
pub(crate) struct FromHubs<M> {
    /// Each with how many hubs are in it.
    layers: Vec<(Broadcast<M>, usize)>,
}

impl<M: Datum> FromHubs<M> {
    pub fn add(&mut self, hubs: usize, hub: u32, message: M) {
        let hub = hub as usize;
        let layer = self.layers.partition_point(|(layer, _)| layer.mask[hub]);
        if layer == self.layers.len() {
            self.layers.push((Broadcast { messages: vec![M::default(); hubs], mask: vec![false; hubs] }, 0));
        }
        let (layer, count) = &mut self.layers[layer];
        (layer.messages[hub], layer.mask[hub]) = (message, true);
        *count += 1;
    }

    /// Folds them along the shard's hub edges into its vertices' `combined`. Gives how many messages that made.
    pub fn fold<P: Program<Message = M>>(
        &self,
        program: &P,
        shard: &Shard,
        combined: &mut [M],
        mail: &mut [u64],
    ) -> u64 {
        let blocks = &shard.partition.hub_blocks;
        let mut received = 0;
        for (layer, count) in self.layers.iter().filter(|_| !blocks.is_empty()) {
            let source = |piece: &Piece| (&blocks[piece.block as usize], layer);
            if *count == layer.messages.len() {
                rows::fold_all(program, &shard.hub_rows, source, combined);
                mail.iter_mut().zip(&shard.reached_by_hubs).for_each(|(mail, reached)| *mail |= reached);
                received += shard.partition.hub_edges();
                continue;
            }
            let mut totals = vec![(P::Combiner::empty(), 0); shard.ids.len()];
            rows::fold_masked(program, &shard.hub_rows, source, &mut totals);
            for (vertex, (total, count)) in totals.into_iter().enumerate().filter(|(_, total)| total.1 > 0) {
                P::Combiner::combine(&mut combined[vertex], total);
                bits::insert(mail, vertex);
                received += count;
            }
        }
        received
    }

    /// Hands what each of the shard's hub edges carries to `take`, with its vertex. Gives their number.
    pub fn spread<P: Program<Message = M>>(
        &self,
        program: &P,
        shard: &Shard,
        mut take: impl FnMut(u32, M) -> Result<()>,
    ) -> Result<u64> {
        let mut received = 0;
        for (layer, _) in &self.layers {
            for (piece, first_vertex, vertices) in shard.hub_rows.iter() {
                let block = &shard.partition.hub_blocks[piece.block as usize];
                let mut edges = block.edges(piece.rows);
                for (length, &vertex) in block.lengths(piece.rows).zip(vertices) {
                    for edge in edges.by_ref().take(length) {
                        let hub = piece.block as usize * BLOCK_SENDERS + usize::from(block.senders[edge]);
                        if layer.mask[hub] {
                            take(
                                first_vertex + u32::from(vertex),
                                along(program, &layer.messages[hub], &block.weights, edge),
                            )?;
                            received += 1;
                        }
                    }
                }
            }
        }
        Ok(received)
    }
}
