//! A graph that is skewed in both directions and has no locality.
//!
//! Every vertex has a place in two random orders. Its place in one fixes its out-degree, and its place
//! in the other how often it is drawn as a target (the model of Chung and Lu). There are exactly 16 edges
//! for each vertex, and at scale 24 the first vertex of each order has 1/64 of them.

use std::ops::Range;

use crate::Edge;
use crate::random::{Permutation, Random, skewed_share};

const MEAN_DEGREE: f64 = 16.0;

#[derive(Clone, Debug)]
pub(crate) struct PowerLaw {
    vertices: u64,
    place_as_source: Permutation,
    target_at_place: Permutation,
    random: Random,
}

impl PowerLaw {
    pub fn new(scale: u32, mut random: Random) -> PowerLaw {
        let place_as_source = Permutation::new(scale, &mut random);
        let target_at_place = Permutation::new(scale, &mut random);
        PowerLaw { vertices: 1 << scale, place_as_source, target_at_place, random }
    }

    pub fn edges(&self, sources: Range<u64>, mut sink: impl FnMut(Edge)) {
        for source in sources {
            let place = self.place_as_source.apply(source);
            let mut random = self.random.fork(source);
            for _ in self.edges_before(place)..self.edges_before(place + 1) {
                let target = self.target_at_place.apply(random.skewed_below(self.vertices));
                sink(Edge { source, target, weight: 1.0 });
            }
        }
    }

    fn edges_before(&self, place: u64) -> u64 {
        let vertices = self.vertices as f64;
        (MEAN_DEGREE * vertices * skewed_share(place as f64 / vertices)) as u64
    }
}
