//! Builds a partition from its records.
//!
//! Invariant: the result depends only on which edges there are, not on their order. Sums along its
//! rows therefore have the same bits however the shuffle's frames were interleaved.

use std::ops::Range;

use super::gather::Edges;
use super::transpose::{MergeWeights, Merging, Transposer};
use crate::route::near::REACH;
use crate::{Numbering, Packed, Partition, Partitioning, Record};

const LONGEST_RANGE: u64 = 1 << 22;
const MOST_EDGES: usize = u32::MAX as usize - 1;
/// A bin with so many edges always leaves its buffers to the next.
const ALWAYS_REUSED_EDGES: usize = 3 << 19;
/// So many listed vertices may always wait with their repeats.
const LEAST_WAITING_VERTICES: usize = 1 << 16;

#[derive(Debug, PartialEq)]
pub enum BuildError {
    Malformed,
    /// A partition holds a little fewer than 2^32 edges.
    TooManyEdges,
}

/// The records of one bin, in pages that each hold whole ones.
pub trait Pages {
    type Error: From<BuildError>;

    fn bytes(&self) -> u64;
    /// Hands each page to `take`, and frees it as soon as that returns.
    fn drain(self, take: impl FnMut(&[u8]) -> Result<(), BuildError>) -> Result<(), Self::Error>;
}

impl Pages for Vec<Vec<u8>> {
    type Error = BuildError;

    fn bytes(&self) -> u64 {
        self.iter().map(|page| page.len() as u64).sum()
    }

    fn drain(self, mut take: impl FnMut(&[u8]) -> Result<(), BuildError>) -> Result<(), BuildError> {
        self.into_iter().try_for_each(|page| take(&page))
    }
}

/// Working memory, reused from one partition to the next.
#[derive(Default)]
pub struct Builder {
    /// Records are decoded one at a time, so that each stays in cache.
    record: Record,
    edges: Edges,
    vertices: Vec<u64>,
    degrees: Vec<u32>,
    order: Vec<u32>,
    numbering: Numbering,
    transposer: Transposer,
}

impl Builder {
    /// Takes the pages of the partition's two [bins](crate::Bin).
    pub fn build<P: Pages>(
        &mut self,
        partitioning: &Partitioning,
        bins: [P; 2],
    ) -> Result<Partition, P::Error> {
        self.build_merging(partitioning, bins, None)
    }

    /// Does the same. Given a way to `merge` their weights, it leaves one edge from each source to each target.
    pub fn build_merging<P: Pages>(
        &mut self,
        partitioning: &Partitioning,
        [own, from_hubs]: [P; 2],
        merge: Option<MergeWeights>,
    ) -> Result<Partition, P::Error> {
        // A bin that is far larger than the others, such as that of a whole hub, has a budget in which its buffers do not fit all at
        // once. The margin is for the error of the sample by which that budget was set.
        let most_reused_edges = ALWAYS_REUSED_EDGES.max(partitioning.most_even_edges() as usize / 3 * 2);
        self.gather(partitioning, own, false)?;
        self.numbering.number(&self.vertices);
        let listed = Packed::new(&self.numbering.distinct);
        self.edges.count_degrees(&mut self.degrees);
        self.edges.senders.order(&self.degrees, &mut self.numbering, &mut self.order);
        self.vertices.clear();
        self.vertices.extend(self.order.iter().map(|&sender| self.edges.senders.id(sender)));
        let senders = Packed::new(&self.vertices);
        let mut degrees = Vec::from_iter(self.order.iter().map(|&sender| self.degrees[sender as usize]));
        let (mut received, is_large) = (self.edges.len(), self.edges.len() > most_reused_edges);
        let merging = merge.map(|merge| Merging { merge, degrees: &mut degrees });
        let blocks = self.transposer.blocks(&mut self.edges, &self.order, is_large, merging);

        self.gather(partitioning, from_hubs, true)?;
        received += self.edges.len();
        self.edges.count_degrees(&mut self.degrees);
        if self.degrees.len() > partitioning.hubs().ids().len() {
            return Err(BuildError::Malformed.into());
        }
        let (hubs, is_large) =
            (Vec::from_iter(0..self.degrees.len() as u32), self.edges.len() > most_reused_edges);
        let merging = merge.map(|merge| Merging { merge, degrees: &mut self.degrees });
        let hub_blocks = self.transposer.blocks(&mut self.edges, &hubs, is_large, merging);
        let partition = Partition {
            senders,
            degrees,
            blocks,
            hub_blocks,
            hub_degrees: Packed::new(&Vec::from_iter(self.degrees.iter().copied().map(u64::from))),
            listed,
            original_ids: None,
            strings: Default::default(),
            merged_edges: 0,
        };
        let merged_edges = merge.map_or(0, |_| received as u64 - partition.edges());
        Ok(Partition { merged_edges, ..partition })
    }

    /// The sources of edges `from_hubs` are the hubs' numbers.
    fn gather<P: Pages>(
        &mut self,
        partitioning: &Partitioning,
        pages: P,
        from_hubs: bool,
    ) -> Result<(), P::Error> {
        let (Builder { record, edges, vertices, .. }, bytes) = (self, pages.bytes());
        edges.begin(0..0, 0..0);
        vertices.clear();
        // A list may name a vertex any number of times.
        let expected = partitioning.vertices().iter().max().map_or(0, |&most| most as usize);
        let mut most_waiting = LEAST_WAITING_VERTICES.max(2 * expected);
        pages.drain(|mut page| {
            while !page.is_empty() {
                record.take(&mut page, from_hubs).ok_or(BuildError::Malformed)?;
                vertices.extend_from_slice(&record.rest.vertices);
                if vertices.len() > most_waiting {
                    vertices.sort_unstable();
                    vertices.dedup();
                    most_waiting = most_waiting.max(2 * vertices.len());
                }
                if edges.len() + vertices.len() + record.edges() > MOST_EDGES {
                    return Err(BuildError::TooManyEdges);
                }
                let holders = if from_hubs { &record.rest.targets } else { &record.rest.sources };
                if let Some(&holder) = holders.first().filter(|_| edges.len() == 0) {
                    let range = dense_range(partitioning, holder, bytes);
                    let window = range.as_ref().filter(|_| record.rest.weights.is_empty()).map(with_reach);
                    let sources =
                        if from_hubs { Some(0..partitioning.hubs().ids().len() as u64) } else { range };
                    edges.begin(sources.unwrap_or_default(), window.unwrap_or_default());
                }
                edges.add(record).ok_or(BuildError::Malformed)?;
            }
            Ok(())
        })
    }
}

/// Returns the range of the partition of a `holder`, if it has few ids beside its edges, which take so many `bytes` in all.
fn dense_range(partitioning: &Partitioning, holder: u64, bytes: u64) -> Option<Range<u64>> {
    let partition = partitioning.partition_of(holder);
    let (range, edges) = (
        partitioning.start_of(partition)..partitioning.end_of(partition)?,
        partitioning.edges()[partition.index()],
    );
    (range.end - range.start <= edges.min(bytes).min(LONGEST_RANGE)).then_some(range)
}

/// Widens a partition's `range` by the targets that its records may have as near ones.
fn with_reach(range: &Range<u64>) -> Range<u64> {
    range.start.saturating_sub(REACH)..range.end.max(REACH).saturating_add(REACH)
}
