//! A chunk as it waits in a spool, with its edges in their order.
//!
//! Among billions of ids a target takes four or five bytes, while its distance from the source often takes one.
//! Coding distances costs more time than the page cache saves, so it is done only where it spares scratch a lot.

use super::coding::{distance, target_at};
use crate::bytes::{put_array, take_array};
use crate::compact::bit_fields::width_of;
use crate::compact::widths::Widths;
use crate::{Chunk, Packed};

const PLAIN: u8 = 0;
const AS_DISTANCES: u8 = 1;
const SAMPLE_EVERY: usize = 32;
/// The selector, and what its four widths waste, take about five of these back.
const LEAST_SAVED_BITS: u32 = 24;

#[derive(Default)]
pub struct SpoolCoder {
    widths: Widths,
    distances: Vec<u64>,
}

impl SpoolCoder {
    pub fn put(&mut self, chunk: &Chunk, out: &mut Vec<u8>) {
        if !distances_pay(chunk) {
            out.push(PLAIN);
            return chunk.put(out);
        }
        out.push(AS_DISTANCES);
        Packed::put_ids(&chunk.sources, out);
        self.distances.clear();
        self.distances
            .extend(chunk.sources.iter().zip(&chunk.targets).map(|(&from, &to)| distance(from, to)));
        self.widths.put(&self.distances, out);
        put_array(out, &chunk.weights);
        Packed::put_ids(&chunk.vertices, out);
    }

    /// Replaces the contents of `chunk`.
    pub fn take(mut input: &[u8], chunk: &mut Chunk) -> Option<()> {
        chunk.clear();
        if *input.split_off_first()? == PLAIN {
            return chunk.take_more(&mut input);
        }
        Packed::take_ids(&mut input, &mut chunk.sources)?;
        Widths::take(&mut input, chunk.sources.len(), &mut chunk.targets)?;
        for (target, &source) in chunk.targets.iter_mut().zip(&chunk.sources) {
            *target = target_at(source, *target);
        }
        chunk.weights = take_array(&mut input)?;
        Packed::take_ids(&mut input, &mut chunk.vertices)
    }
}

fn distances_pay(Chunk { sources, targets, .. }: &Chunk) -> bool {
    let sampled = sources.iter().zip(targets).step_by(SAMPLE_EVERY);
    let count = sampled.len() as u64;
    let bits =
        sampled.map(|(&source, &target)| u64::from(width_of(distance(source, target)) + LEAST_SAVED_BITS));
    let first = targets.first().copied().unwrap_or(0);
    let packed_bits =
        width_of(targets.iter().fold(0, |bits, target| bits | (target ^ first))).next_multiple_of(8);
    bits.sum::<u64>() < count * u64::from(packed_bits)
}
