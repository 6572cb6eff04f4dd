//! A graph of any kind, under the ids that were asked for.

use std::ops::Range;

use crate::power_law::PowerLaw;
use crate::random::{Permutation, Random};
use crate::road::Road;
use crate::web::Web;
use crate::{Error, GraphSpec, Ids, Kind, SCALES};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    pub source: u64,
    pub target: u64,
    /// 1 unless the graph [is weighted](Graph::is_weighted).
    pub weight: f64,
}

/// A graph that takes no memory: any part of it is computed when it is asked for.
///
/// Its vertices have *positions* from 0 to 2^scale, which are also their natural ids.
#[derive(Clone, Debug)]
pub struct Graph {
    positions: u64,
    shape: Shape,
    renaming: Option<Permutation>,
}

#[derive(Clone, Debug)]
enum Shape {
    PowerLaw(PowerLaw),
    Web(Web),
    Road(Road),
}

impl Graph {
    pub fn new(spec: &GraphSpec) -> Result<Graph, Error> {
        let GraphSpec { kind, scale, seed, ids, directory_links } = *spec;
        if !SCALES.contains(&scale) {
            let (least, most) = SCALES.into_inner();
            return Err(Error::BadSpec(format!("the scale must be from {least} to {most}, not {scale}")));
        }
        if directory_links.is_some() && kind != Kind::Web {
            return Err(Error::BadSpec("only a web graph has a directory page".into()));
        }
        let (for_shape, mut for_ids) = (Random::new(seed).fork(0), Random::new(seed).fork(1));
        let shape = match kind {
            Kind::PowerLaw => Shape::PowerLaw(PowerLaw::new(scale, for_shape)),
            Kind::Web => Shape::Web(Web::new(scale, directory_links, for_shape)),
            Kind::Road => Shape::Road(Road::new(scale, for_shape)),
        };
        let renaming = match ids {
            Ids::Natural => None,
            Ids::Scrambled => Some(Permutation::new(scale, &mut for_ids)),
            Ids::Random => Some(Permutation::new(u64::BITS, &mut for_ids)),
        };
        Ok(Graph { positions: 1 << scale, shape, renaming })
    }

    /// A few positions may be in no edge, and so be no vertex.
    pub fn positions(&self) -> u64 {
        self.positions
    }

    pub fn is_weighted(&self) -> bool {
        matches!(self.shape, Shape::Road(_))
    }

    /// The id of a vertex from which much of the graph can be reached.
    pub fn source(&self) -> u64 {
        self.id(match &self.shape {
            Shape::PowerLaw(_) => 0,
            Shape::Web(web) => web.directory(),
            Shape::Road(road) => road.centre(),
        })
    }

    /// Hands `sink` the out-edges of the vertices at `positions`, in order of position.
    pub fn edges(&self, positions: Range<u64>, mut sink: impl FnMut(Edge)) {
        assert!(positions.end <= self.positions, "{positions:?} is not within the graph");
        let rename =
            |edge: Edge| sink(Edge { source: self.id(edge.source), target: self.id(edge.target), ..edge });
        match &self.shape {
            Shape::PowerLaw(power_law) => power_law.edges(positions, rename),
            Shape::Web(web) => web.edges(positions, rename),
            Shape::Road(road) => road.edges(positions, rename),
        }
    }

    fn id(&self, position: u64) -> u64 {
        self.renaming.as_ref().map_or(position, |renaming| renaming.apply(position))
    }
}
