//! Merges the parallel edges of a partition. They are neighbours in a row, in the order of their weights' bits, so the merged
//! weights depend only on which edges there are.

use std::convert::Infallible;

use lockstep_protocol::PartitionId;

use crate::{BLOCK_SENDERS, Bin, BuildError, Builder, Chunk, Partition, Partitioning, Router};

const CHUNK_EDGES: usize = 1 << 14;

impl Builder {
    /// Builds the `partition` again, with one edge for each source and target. A partition without weights gets none.
    pub fn merge_parallel_edges(
        &mut self,
        partitioning: &Partitioning,
        partition: Partition,
        merge: fn(f64, f64) -> f64,
    ) -> Result<Partition, BuildError> {
        let (wanted, mut pages) = (vec![true; partitioning.partitions()], [Vec::new(), Vec::new()]);
        let mut keep = |bin: Bin, record: &[u8], _| {
            pages[bin.side()].push(record.to_vec());
            Ok::<_, Infallible>(())
        };
        let (mut router, mut chunk) = (Router::new(partitioning, &wanted, 0), Chunk::default());
        let Partition { senders, blocks, hub_blocks, listed, original_ids, strings, .. } = partition;
        let sides: [(_, &dyn Fn(usize) -> u64); 2] =
            [(blocks, &|sender| senders.get(sender)), (hub_blocks, &|hub| partitioning.hubs().ids()[hub])];
        for (blocks, id_of) in sides {
            for (number, block) in blocks.into_iter().enumerate() {
                let block = block.view();
                for (row, target) in block.edges_by_row().zip(block.targets.iter()) {
                    let mut weights = block.weights.get(row.clone()).unwrap_or_default().iter().copied();
                    for parallel in block.senders()[row].chunk_by(u16::eq) {
                        chunk.sources.push(id_of(number * BLOCK_SENDERS + usize::from(parallel[0])));
                        chunk.targets.push(target);
                        chunk.weights.extend(weights.by_ref().take(parallel.len()).reduce(merge));
                    }
                    if chunk.len() >= CHUNK_EDGES {
                        let Ok(()) = router.route(&chunk, &mut keep);
                        chunk.clear();
                    }
                }
            }
        }
        let Ok(()) = router.route(&chunk, &mut keep).and_then(|()| router.finish(PartitionId(0), keep));
        Ok(Partition { listed, original_ids, strings, ..self.build(partitioning, pages)? })
    }
}
