//! What a snapshot has besides the vertices' state, once the graph has changed.
//!
//! ```text
//! header       the usual one, then the partitioning
//! partition    pages in each generation | the changed partition | those pages | the usual pieces
//! ```

use std::sync::Arc;

use lockstep_graph::{Partition, Partitioning};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use crate::{
    ChangedGraph, Error, Page, PageBuffer, PageKind, PagedPartition, Plan, ReadPieces, Result, WritePieces,
};

/// Returns a writer that puts each shard's partition and `retired` pages, by generation, ahead of its first piece. An error thus
/// comes up where one from the usual pieces would, after the rounds that all members must take part in.
pub(super) fn with_graph<'a>(
    plan: &'a Plan,
    retired: impl Fn(usize) -> Vec<&'a [Page]> + Sync + 'a,
    write: &'a WritePieces,
) -> impl Fn(PartitionId, &[&[u8]]) -> Result<()> + Sync + 'a {
    // The lock also sees to it that only one partition is in memory whole.
    let has_begun = Mutex::new(vec![false; plan.shards.len()]);
    move |id, pieces| {
        let (shard, mut has_begun) = (plan.shard_index(id).expect("the plan has it"), has_begun.lock());
        if !std::mem::replace(&mut has_begun[shard], true) {
            let (generations, mut partition, mut buffer) =
                (retired(shard), Vec::new(), PageBuffer::default());
            let counts = Vec::from_iter(generations.iter().map(|pages| pages.len()));
            plan.shards[shard].partition.put(&mut partition)?;
            write(id, &[&postcard::to_stdvec(&counts).expect("counts are plain data"), &partition])?;
            generations.into_iter().flatten().try_for_each(|page| write(id, &[page.read(&mut buffer)?]))?;
        }
        write(id, pieces)
    }
}

/// A snapshot that has been read, and waits for the members to plan its graph together.
pub(super) struct Restored {
    pub header: Vec<u8>,
    pub graph: ChangedGraph,
    /// These are by generation, and then by shard.
    pub retired: Vec<Vec<Vec<Page>>>,
    /// These are the usual pieces of each shard.
    pub pieces: Vec<Vec<Page>>,
}

impl Restored {
    /// `partitioning` is the end of the `header`. It reads one partition at a time, since there is memory for no more.
    pub fn read(input: &Plan, header: &[u8], partitioning: &[u8], read: &ReadPieces) -> Result<Restored> {
        let misfit = || Error::misfit("a checkpoint's changed graph");
        let partitioning = Partitioning::from_bytes(partitioning)
            .filter(|it| it.partitions() == input.owners.len())
            .ok_or_else(misfit)?;
        let graph = ChangedGraph { partitioning: Arc::new(partitioning), partitions: Vec::new() };
        let mut restored =
            Restored { header: header.to_vec(), graph, retired: Vec::new(), pieces: Vec::new() };
        for shard in &input.shards {
            let (mut counts, mut partition, mut pages) = (None::<Vec<usize>>, None, Vec::new());
            read(shard.id, &mut |mut piece| {
                if counts.is_none() {
                    counts = Some(postcard::from_bytes(piece).map_err(|_| misfit())?);
                } else if partition.is_none() {
                    let taken = Partition::take(&mut piece).ok_or_else(misfit)?;
                    partition = Some(Arc::new(PagedPartition::new(
                        taken,
                        &restored.graph.partitioning,
                        &input.pager,
                    )?));
                } else {
                    pages.push(input.pager.keep(PageKind::Partition, piece.to_vec())?);
                }
                Ok(())
            })?;
            let ((counts, partition), mut pages) =
                (counts.zip(partition).ok_or_else(misfit)?, pages.into_iter());
            restored.graph.partitions.push((shard.id, partition));
            restored.retired.resize(counts.len(), Vec::new());
            for (generation, count) in restored.retired.iter_mut().zip(counts) {
                generation.push(pages.by_ref().take(count).collect());
            }
            restored.pieces.push(pages.collect());
        }
        Ok(restored)
    }
}
