//! Pairs of records that a matcher took for duplicates: many tiny clusters, a few long chains, and one giant cluster.
//!
//! Records come in blocks of 64. About a fifth of the blocks belong whole to the giant cluster, and each of those links
//! to an earlier one, with a skew that makes hubs. One run of blocks in 64 is a chain. Every other block is cut into
//! clusters of two or more consecutive records. A record links only to earlier ones of its cluster, and each but the first
//! has such a link. So every record is a vertex, and its component is known without following any edge.

use std::ops::Range;

use crate::Edge;
use crate::random::Random;

const BLOCK_RECORDS: u64 = u64::BITS as u64;
const CHAIN_RECORDS: u64 = 64 * BLOCK_RECORDS;

/// A connected component, by the positions of its records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Cluster {
    Giant,
    Chain(Range<u64>),
    Small(Range<u64>),
}

#[derive(Clone, Debug)]
pub(crate) struct Duplicates {
    records: u64,
    for_chains: Random,
    for_blocks: Random,
    for_records: Random,
}

/// Bit `n` of each mask is about the block's `n`th record.
struct Block {
    kind: BlockKind,
    /// These records begin a cluster, and so have no links.
    firsts: u64,
    /// These records have two links.
    doubles: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum BlockKind {
    Giant,
    Chain,
    Small,
}

impl Duplicates {
    /// `records` is a power of two.
    pub fn new(records: u64, random: Random) -> Duplicates {
        let [for_chains, for_blocks, for_records] = [0, 1, 2].map(|key| random.fork(key));
        Duplicates { records, for_chains, for_blocks, for_records }
    }

    /// The weight of an edge is the probability of the match, from 0.5 to 1.
    pub fn edges(&self, positions: Range<u64>, mut sink: impl FnMut(Edge)) {
        for source in positions {
            let (Block { kind, firsts, doubles }, nth) =
                (self.block(source / BLOCK_RECORDS), source % BLOCK_RECORDS);
            let mut random = self.for_records.fork(source);
            for _ in 0..(!firsts >> nth & 1) + (doubles >> nth & 1) {
                let target = match kind {
                    BlockKind::Chain => source - 1,
                    BlockKind::Giant if nth == 0 => self.giant_record_before(source, &mut random),
                    BlockKind::Giant => source - 1 - random.below(nth),
                    BlockKind::Small => random.within(source - since_first(firsts, nth)..source),
                };
                sink(Edge { source, target, weight: (500 + random.below(501)) as f64 / 1000.0 });
            }
        }
    }

    pub fn edge_count(&self) -> u64 {
        let of_block =
            |Block { firsts, doubles, .. }| (!firsts & self.present()).count_ones() + doubles.count_ones();
        (0..self.records.div_ceil(BLOCK_RECORDS)).map(|index| u64::from(of_block(self.block(index)))).sum()
    }

    pub fn cluster_of(&self, position: u64) -> Cluster {
        let (Block { kind, firsts, .. }, nth) =
            (self.block(position / BLOCK_RECORDS), position % BLOCK_RECORDS);
        match kind {
            BlockKind::Giant => Cluster::Giant,
            BlockKind::Chain => {
                let start = position - position % CHAIN_RECORDS;
                Cluster::Chain(start..start + CHAIN_RECORDS)
            }
            BlockKind::Small => {
                let until_next =
                    u64::from((firsts >> nth >> 1).trailing_zeros()).min(BLOCK_RECORDS - 1 - nth);
                Cluster::Small(position - since_first(firsts, nth)..position + until_next + 1)
            }
        }
    }

    /// Returns the positions of each block, in order.
    pub fn blocks(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = (0..self.records).step_by(BLOCK_RECORDS as usize);
        starts.map(|start| start..self.records.min(start + BLOCK_RECORDS))
    }

    /// The first block is the giant cluster's, so the search ends.
    fn giant_record_before(&self, end: u64, random: &mut Random) -> u64 {
        let mut draws = std::iter::repeat_with(|| random.skewed_below(end));
        draws
            .find(|&it| self.block(it / BLOCK_RECORDS).kind == BlockKind::Giant)
            .expect("the draws never end")
    }

    fn block(&self, index: u64) -> Block {
        let (start, mut random) = (index * BLOCK_RECORDS, self.for_blocks.fork(index));
        let chain = start / CHAIN_RECORDS;
        if chain > 0 && self.for_chains.fork(chain).below(64) == 0 {
            return Block {
                kind: BlockKind::Chain,
                firsts: start.is_multiple_of(CHAIN_RECORDS).into(),
                doubles: 0,
            };
        }
        let (kind, firsts) = if index == 0 || random.percent(20) {
            (BlockKind::Giant, (index == 0).into())
        } else {
            // Neither the record after a first one nor the block's last may begin a cluster, which would leave one alone.
            let drawn = random.bits() | 1;
            (BlockKind::Small, drawn & !(drawn << 1) & u64::MAX >> 1)
        };
        Block { kind, firsts, doubles: (random.bits() | random.bits()) & !firsts & self.present() }
    }

    /// This masks the records that a block has, which are fewer only in a graph of less than one block.
    fn present(&self) -> u64 {
        u64::MAX >> BLOCK_RECORDS.saturating_sub(self.records)
    }
}

/// How many records before the `nth` of its block its cluster begins.
fn since_first(firsts: u64, nth: u64) -> u64 {
    (firsts << (BLOCK_RECORDS - 1 - nth)).leading_zeros().into()
}
