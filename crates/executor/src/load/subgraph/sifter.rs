//! Leaves the removed vertices and their edges out of one split, as it is read.
//!
//! The other end of such an edge stays a vertex, so it is listed. Those lists are chunks of their own, since they would
//! otherwise spread a sorted input's chunks over all partitions.

use std::sync::Arc;

use lockstep_engine::Result;
use lockstep_graph::Chunk;

use super::sieve::Verdict;
use crate::strings::Table;

/// The ends of removed edges are gathered until there are so many.
const LISTED_ENDS: usize = 1 << 15;
const REMOVED: u64 = u64::MAX;

type Take<'a> = &'a mut dyn FnMut(&mut Chunk) -> Result<()>;

pub struct Sifter {
    verdict: Arc<Verdict>,
    ends: Chunk,
    /// These are the strings that stay. The others get no number in the job, as if the input had never had them.
    pub strings: Table,
    /// For each string of the split, this has its number among those, or else [`REMOVED`].
    numbers: Vec<u64>,
}

impl Sifter {
    pub fn new(verdict: Arc<Verdict>) -> Sifter {
        Sifter { verdict, ends: Chunk::default(), strings: Table::default(), numbers: Vec::new() }
    }

    /// Must be told of each string when it is first given a `number`, and may be told again.
    pub fn note_string(&mut self, number: u64, string: &[u8]) {
        if number == self.numbers.len() as u64 {
            let is_kept = self.verdict.keeps_string(string);
            self.numbers.push(if is_kept { self.strings.number_of(string).into() } else { REMOVED });
        }
    }

    /// Leaves in the `chunk` only what stays. It must then be [handed over](Self::hand_over).
    pub fn sift(&mut self, chunk: &mut Chunk, admit: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        self.strings.admit_growth(admit)?;
        if self.numbers.is_empty() {
            let verdict = &*self.verdict;
            retain(chunk, &mut self.ends.vertices, |id| verdict.keeps(id));
        } else {
            let ids = [&mut chunk.sources, &mut chunk.targets, &mut chunk.vertices];
            ids.into_iter().flatten().for_each(|id| *id = self.numbers[*id as usize]);
            retain(chunk, &mut self.ends.vertices, |id| id != REMOVED);
        }
        Ok(())
    }

    /// Hands a sifted `chunk` to `take`, and now and then the ends of removed edges. No chunk that it hands over is empty.
    pub fn hand_over(&mut self, chunk: &mut Chunk, take: Take) -> Result<()> {
        if !chunk.is_empty() {
            take(chunk)?;
        }
        if self.ends.len() >= LISTED_ENDS { self.flush(take) } else { Ok(()) }
    }

    /// Must be called at the end of the split.
    pub fn flush(&mut self, take: Take) -> Result<()> {
        self.ends.vertices.sort_unstable();
        self.ends.vertices.dedup();
        let taken = if self.ends.is_empty() { Ok(()) } else { take(&mut self.ends) };
        self.ends.clear();
        taken
    }
}

/// Adds the `ends` that may have lost their last edge.
#[inline(always)]
fn retain(chunk: &mut Chunk, ends: &mut Vec<u64>, keeps: impl Fn(u64) -> bool) {
    chunk.vertices.retain(|&id| keeps(id));
    let edges = chunk.sources.len();
    let (sources, targets, weights) =
        (&mut chunk.sources[..], &mut chunk.targets[..edges], &mut chunk.weights[..]);
    let mut kept = 0;
    for edge in 0..edges {
        let (source, target) = (sources[edge], targets[edge]);
        match (keeps(source), keeps(target)) {
            (true, true) => {
                (sources[kept], targets[kept]) = (source, target);
                if !weights.is_empty() {
                    weights[kept] = weights[edge];
                }
                kept += 1;
            }
            (true, false) if sources[..kept].last() != Some(&source) => ends.push(source),
            (false, true) => ends.push(target),
            (_, false) => {}
        }
    }
    chunk.sources.truncate(kept);
    chunk.targets.truncate(kept);
    chunk.weights.truncate(kept);
}
