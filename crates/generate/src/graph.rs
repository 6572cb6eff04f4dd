//! A graph of any kind, under the ids that were asked for.

use std::fmt::Display;
use std::ops::{Range, RangeInclusive};

use crate::duplicates::Duplicates;
use crate::edge::Edge;
use crate::power_law::PowerLaw;
use crate::random::{Permutation, Random};
use crate::road::Road;
use crate::web::Web;
use crate::{BadSpec, GraphSpec, Ids, Kind, SCALES, Streets};

const SIDES: RangeInclusive<u64> = 2..=1 << (*SCALES.end() / 2);
const LENGTHS: RangeInclusive<u64> = 2..=1 << *SCALES.end();
const FETCH_SEED: u64 = 0;

/// A graph that takes no memory: any part of it is computed when it is asked for.
///
/// Its vertices have *positions* from 0 on, which are also their natural ids.
#[derive(Clone, Debug)]
pub struct Graph {
    positions: u64,
    id_bits: u32,
    shape: Shape,
    renaming: Option<Permutation>,
    /// This gives the vertex whose edges stand at each position, if that is another.
    fetching: Option<Permutation>,
}

#[derive(Clone, Debug)]
enum Shape {
    PowerLaw(PowerLaw),
    Web(Web),
    Road(Road),
    Chain,
    Duplicates(Duplicates),
}

impl Graph {
    pub fn new(spec: &GraphSpec) -> Result<Graph, BadSpec> {
        check_options(spec)?;
        let GraphSpec { kind, seed, ids, directory_links, side, streets, .. } = *spec;
        let positions = positions_of(spec)?;
        let scale = positions.next_power_of_two().ilog2();
        let random = Random::new(seed);
        let for_shape = random.fork(0);
        let shape = match kind {
            Kind::PowerLaw => Shape::PowerLaw(PowerLaw::new(scale, for_shape)),
            Kind::Web => Shape::Web(Web::new(scale, directory_links, for_shape)),
            Kind::Road => {
                let grid = side.map_or((1 << scale.div_ceil(2), 1 << (scale / 2)), |side| (side, side));
                Shape::Road(Road::new(grid, streets, for_shape))
            }
            Kind::Chain => Shape::Chain,
            Kind::Duplicates => Shape::Duplicates(Duplicates::new(positions, for_shape)),
        };
        let renaming = match ids {
            Ids::Natural => None,
            Ids::Scrambled => Some(Permutation::of_ids(scale, &random)),
            Ids::Random => Some(Permutation::of_ids(u64::BITS, &random)),
        };
        let id_bits = if ids == Ids::Random { u64::BITS } else { scale };
        Ok(Graph { positions, id_bits, shape, renaming, fetching: None })
    }

    /// Returns the same graph with its vertices' [edges](Self::edges) in random order, as a crawler fetches pages.
    pub fn in_fetch_order(self) -> Graph {
        let bits = self.positions.next_power_of_two().ilog2();
        Graph { fetching: Some(Permutation::new(bits, &mut Random::new(FETCH_SEED))), ..self }
    }

    /// A few positions may be in no edge, and so be no vertex.
    pub fn positions(&self) -> u64 {
        self.positions
    }

    /// All ids are below 2 to this power.
    pub fn id_bits(&self) -> u32 {
        self.id_bits
    }

    pub fn estimated_edges(&self) -> u64 {
        match &self.shape {
            Shape::PowerLaw(_) => 16 * self.positions,
            Shape::Web(web) => web.directory_links().saturating_add(16 * self.positions),
            Shape::Road(_) => 3 * self.positions,
            Shape::Chain => self.positions - 1,
            Shape::Duplicates(_) => 3 * self.positions / 2,
        }
    }

    pub fn is_weighted(&self) -> bool {
        matches!(self.shape, Shape::Road(_) | Shape::Duplicates(_))
    }

    /// The id of a vertex from which much of the graph can be reached.
    pub fn source(&self) -> u64 {
        self.id(match &self.shape {
            Shape::PowerLaw(_) | Shape::Chain | Shape::Duplicates(_) => 0,
            Shape::Web(web) => web.directory(),
            Shape::Road(road) => road.centre(),
        })
    }

    /// Hands `sink` the out-edges of the vertices at `positions`, in order of position.
    pub fn edges(&self, positions: Range<u64>, mut sink: impl FnMut(Edge)) {
        assert!(positions.end <= self.positions, "{positions:?} is not within the graph");
        let Some(fetching) = &self.fetching else { return self.natural_edges(positions, sink) };
        for position in positions {
            // Cycle walking keeps the permutation among the positions.
            let mut vertex = fetching.apply(position);
            while vertex >= self.positions {
                vertex = fetching.apply(vertex);
            }
            self.natural_edges(vertex..vertex + 1, &mut sink);
        }
    }

    fn natural_edges(&self, positions: Range<u64>, mut sink: impl FnMut(Edge)) {
        let rename =
            |edge: Edge| sink(Edge { source: self.id(edge.source), target: self.id(edge.target), ..edge });
        match &self.shape {
            Shape::PowerLaw(power_law) => power_law.edges(positions, rename),
            Shape::Web(web) => web.edges(positions, rename),
            Shape::Road(road) => road.edges(positions, rename),
            Shape::Duplicates(duplicates) => duplicates.edges(positions, rename),
            Shape::Chain => (positions.start..positions.end.min(self.positions - 1))
                .map(|source| Edge { source, target: source + 1, weight: 1.0 })
                .for_each(rename),
        }
    }

    pub(crate) fn duplicates(&self) -> Option<&Duplicates> {
        if let Shape::Duplicates(duplicates) = &self.shape { Some(duplicates) } else { None }
    }

    /// Returns `None` if no position has this id.
    pub fn position_of(&self, id: u64) -> Option<u64> {
        let position = self.renaming.as_ref().map_or(id, |renaming| renaming.invert(id));
        (position < self.positions && self.id(position) == id).then_some(position)
    }

    pub fn id(&self, position: u64) -> u64 {
        self.renaming.as_ref().map_or(position, |renaming| renaming.apply(position))
    }
}

fn check_options(spec: &GraphSpec) -> Result<(), BadSpec> {
    let options = [
        (spec.directory_links.is_some(), Kind::Web, "only a web graph has a directory page"),
        (spec.side.is_some(), Kind::Road, "only a road graph has a side"),
        (spec.streets != Streets::USUAL, Kind::Road, "only a road graph has weights and one-way streets"),
        (spec.length.is_some(), Kind::Chain, "only a chain has a length"),
    ];
    match options.into_iter().find(|&(is_given, kind, _)| is_given && kind != spec.kind) {
        Some((.., reason)) => Err(BadSpec(reason.into())),
        None => within("percentage of one-way streets", spec.streets.one_way_percent, 0..=100).map(drop),
    }
}

fn positions_of(spec: &GraphSpec) -> Result<u64, BadSpec> {
    match (spec.side, spec.length) {
        (Some(side), _) => within("side", side, SIDES).map(|side| side * side),
        (_, Some(length)) => within("length", length, LENGTHS),
        _ => within("scale", spec.scale, SCALES).map(|scale| 1 << scale),
    }
}

fn within<T: PartialOrd + Display>(name: &str, value: T, range: RangeInclusive<T>) -> Result<T, BadSpec> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(BadSpec(format!("the {name} must be from {} to {}, not {value}", range.start(), range.end())))
}
