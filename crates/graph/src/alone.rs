//! All of loading in one process, for tests of it and of what runs on it.

use std::convert::Infallible;

use lockstep_protocol::PartitionId;

use crate::{
    Bin, Builder, Chunk, Communicator, MergeWeights, Partition, Partitioning, Resample, Router, Sampler,
};

/// A communicator that has one member.
pub struct Alone;

impl Communicator for Alone {
    type Error = Infallible;

    fn own_index(&self) -> usize {
        0
    }

    fn gather<T>(&self, note: T) -> Result<Vec<T>, Infallible> {
        Ok(vec![note])
    }

    fn scatter<T>(&self, batches: Vec<T>) -> Result<Vec<T>, Infallible> {
        Ok(batches)
    }
}

impl Alone {
    pub fn cut(graph: &Chunk, stride: u64, partitions: u32, split_hubs: bool) -> Partitioning {
        let sample: Resample<Infallible> = &|stride| {
            let mut sampler = Sampler::new(stride, 0);
            sampler.observe(graph);
            Ok(sampler.finish())
        };
        let Ok(partitioning) = sample(stride).and_then(|own| {
            Partitioning::choose(&Alone, &own, stride, partitions, split_hubs.then_some(sample))
        });
        partitioning
    }

    /// Returns the pages of each partition's two bins.
    pub fn route(graph: &Chunk, partitioning: &Partitioning) -> Vec<[Vec<Vec<u8>>; 2]> {
        let wanted = vec![true; partitioning.partitions()];
        let mut pages = vec![[Vec::new(), Vec::new()]; partitioning.partitions()];
        let mut keep = |bin: Bin, coded: &[u8], _| {
            pages[bin.partition().index()][bin.side()].push(coded.to_vec());
            Ok::<_, Infallible>(())
        };
        let mut router = Router::new(partitioning, &wanted, 0);
        let Ok(()) = router.route(graph, &mut keep).and_then(|()| router.finish(PartitionId(0), keep));
        pages
    }

    pub fn build(graph: &Chunk, partitioning: &Partitioning) -> Vec<Partition> {
        Alone::build_merging(graph, partitioning, None)
    }

    pub fn build_merging(
        graph: &Chunk,
        partitioning: &Partitioning,
        merge: Option<MergeWeights>,
    ) -> Vec<Partition> {
        let mut builder = Builder::default();
        let build =
            |pages| builder.build_merging(partitioning, pages, merge).expect("the router's own chunks");
        Alone::route(graph, partitioning).into_iter().map(build).collect()
    }
}
