//! All of loading in one process, for tests of it and of what runs on it.

use std::convert::Infallible;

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

    pub fn build(graph: &Chunk, cuts: &Cuts) -> Vec<Partition> {
        let wanted = vec![true; cuts.partitions()];
        let mut pages = vec![[Vec::new(), Vec::new()]; cuts.partitions()];
        let mut keep = |bin: Bin, chunk: &Chunk| {
            chunk.put(pages[bin.partition().index()][bin.side()].push_mut(Vec::new()));
            Ok::<_, Infallible>(())
        };
        let mut router = Router::new(cuts, &wanted);
        let Ok(()) = router.route(graph, &mut keep).and_then(|()| router.finish(keep));
        let mut builder = Builder::default();
        pages.into_iter().map(|pages| builder.build(cuts, pages).expect("the router's own chunks")).collect()
    }
}
