//! All of loading in one process, for tests of it and of what runs on it.

use std::convert::Infallible;

use lockstep_protocol::PartitionId;

use crate::{Bin, Builder, Chunk, Cuts, Partition, Resample, Router, Sampler, Team};

/// A team of one.
pub struct Alone;

impl Team for Alone {
    type Error = Infallible;

    fn own_index(&self) -> usize {
        0
    }

    fn gather<T>(&self, note: T) -> Result<Vec<T>, Infallible> {
        Ok(vec![note])
    }

    fn scatter<T>(&self, parcels: Vec<T>) -> Result<Vec<T>, Infallible> {
        Ok(parcels)
    }
}

impl Alone {
    pub fn cut(graph: &Chunk, stride: u64, partitions: u32, split_hubs: bool) -> Cuts {
        let sample: Resample<Infallible> = &|stride| {
            let mut sampler = Sampler::new(stride, 0);
            sampler.observe(graph);
            Ok(sampler.finish())
        };
        let Ok(cuts) = sample(stride)
            .and_then(|own| Cuts::choose(&Alone, &own, stride, partitions, split_hubs.then_some(sample)));
        cuts
    }

    /// Gives the pages of each partition's two bins.
    pub fn route(graph: &Chunk, cuts: &Cuts) -> Vec<[Vec<Vec<u8>>; 2]> {
        let wanted = vec![true; cuts.partitions()];
        let mut pages = vec![[Vec::new(), Vec::new()]; cuts.partitions()];
        let mut keep = |bin: Bin, coded: &[u8], _| {
            pages[bin.partition().index()][bin.side()].push(coded.to_vec());
            Ok::<_, Infallible>(())
        };
        let mut router = Router::new(cuts, &wanted, 0);
        let Ok(()) = router.route(graph, &mut keep).and_then(|()| router.finish(PartitionId(0), keep));
        pages
    }

    pub fn build(graph: &Chunk, cuts: &Cuts) -> Vec<Partition> {
        let mut builder = Builder::default();
        let build = |pages| builder.build(cuts, pages).expect("the router's own chunks");
        Alone::route(graph, cuts).into_iter().map(build).collect()
    }
}
