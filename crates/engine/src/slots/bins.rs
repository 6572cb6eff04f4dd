//! Propagation blocking.

use lockstep_graph::{BLOCK_SENDERS, Partition, Rows};
use lockstep_program::{Combiner, Program};

use super::rows::{self, Span};
use super::stripe::Stripe;
use crate::lab::knob;

#[derive(Default)]
pub struct BinnedRows {
    runs: Vec<(u32, Rows)>,
    pub rows: usize,
}

pub fn choose(stripes: &mut [Stripe], own: &[&Partition]) -> Vec<BinnedRows> {
    let mut sparse: Vec<Vec<&mut Span>> = own.iter().map(|_| Vec::new()).collect();
    for stripe in stripes {
        for spans in stripe.rows.spans.chunk_by_mut(|a, b| (a.piece.shard, a.piece.block) == (b.piece.shard, b.piece.block)) {
            let (shard, block) = (spans[0].piece.shard as usize, spans[0].piece.block as usize);
            let senders = (own[shard].senders.len() - block * BLOCK_SENDERS).min(BLOCK_SENDERS);
            let rows: usize = spans.iter().map(|span| span.piece.rows.range().len()).sum();
            if rows * 100 < senders * knob('k', 100) as usize {
                sparse[shard].extend(spans);
            }
        }
    }
    sparse.into_iter().map(|mut spans| {
        spans.sort_unstable_by_key(|span| (span.piece.block, span.piece.rows.range().start));
        let mut binned = BinnedRows::default();
        for span in spans {
            span.bin = Some(binned.rows as u32);
            let piece = span.piece;
            binned.rows += piece.rows.range().len();
            if !binned.runs.last_mut().is_some_and(|(block, rows)| *block == piece.block && rows.append(piece.rows)) {
                binned.runs.push((piece.block, piece.rows));
            }
        }
        binned
    }).collect()
}

impl BinnedRows {
    pub fn fill<P: Program>(&self, program: &P, partition: &Partition, messages: &[P::Message], bins: &mut Vec<P::Message>) {
        let _t = crate::lab::time(3);
        bins.resize(self.rows, P::Combiner::empty());
        let (mut last, mut scratch) = (u32::MAX, vec![P::Combiner::empty(); 128]);
        let mut rest = &mut bins[..];
        for &(block, rows) in &self.runs {
            let out = rest.split_off_mut(..rows.range().len()).unwrap();
            let messages = &messages[block as usize * BLOCK_SENDERS..];
            if last != block && knob('v', 1) == 1 {
                let _t = crate::lab::time(7);
                rows::warm_all(&messages[..messages.len().min(BLOCK_SENDERS)]);
            }
            last = block;
            let (block, mut rows) = (&partition.blocks[block as usize], rows);
            for out in out.chunks_mut(128) {
                let rows = rows.take_first(out.len());
                if knob('n', 0) == 1 {
                    rows::total_plain(program, block, rows, messages, &mut scratch[..out.len()]);
                    for (out, total) in out.iter_mut().zip(&scratch) {
                        unsafe { std::arch::x86_64::_mm_stream_si64(std::ptr::from_mut(out).cast(), std::mem::transmute_copy(total)) }
                    }
                    continue;
                }
                if knob('n', 0) == 0 { (0..size_of_val(out)).step_by(64).for_each(|bytes| crate::cache::prefetch_past(out, bytes + 3072)); }
                rows::total_plain(program, block, rows, messages, out);
            }
        }
    }
}
