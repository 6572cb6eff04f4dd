//! `sssp --predecessors`: distances, and the vertex before each on a shortest path.
//!
//! Any neighbour whose distance plus the edge's weight gives the vertex's own would not do: on a cycle that
//! adds nothing, because its weights are 0 or are lost in rounding, each could name the next. So a path also
//! counts its *level* edges, those since its distance last grew. Every edge raises (distance, level edges),
//! so predecessors lead to a source. And an edge never reverses the order of two such pairs, so the least
//! is found in whatever order messages come. A count of all edges would fail there: a path that is shorter
//! but has more of them can be rounded up to the other's distance.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use lockstep_program::{
    Column, Datum, Delivery, Fold, Messages, NamedColumn, Output, Parameters, Program, Vertex, VertexId,
    Weights,
};

/// The distances of [`ShortestPaths`](crate::ShortestPaths), and a column `predecessor`. Among the
/// neighbours that give the least distance, it is the one that does so with the fewest level edges, and
/// then the one with the smallest id. A source, or a vertex at infinity, is its own predecessor.
pub struct ShortestPathTree {
    sources: BTreeSet<VertexId>,
}

impl Program for ShortestPathTree {
    type Value = Path;
    type Message = Path;
    type Combiner = Shortest;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::NonNegative;
    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(ShortestPathTree { sources: parameters.required_list::<VertexId, _>("source")? })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let mut path = messages.combined();
        if vertex.superstep() == 0 {
            *vertex.value = Path { distance: f64::INFINITY, level_edges: 0, predecessor: vertex.id() };
            if self.sources.contains(&vertex.id()) {
                path = Path { distance: 0.0, ..*vertex.value };
            }
        }
        if path.distance < f64::INFINITY && path < *vertex.value {
            // A better predecessor alone changes nothing for the neighbours.
            if (path.distance, path.level_edges) < (vertex.value.distance, vertex.value.level_edges) {
                vertex.send_to_neighbours(Path { predecessor: vertex.id(), ..path });
            }
            *vertex.value = path;
        }
        vertex.vote_to_halt();
    }

    #[inline]
    fn along_edge(&self, path: Path, weight: f64) -> Path {
        let distance = path.distance + weight;
        Path {
            distance,
            level_edges: if distance > path.distance { 0 } else { path.level_edges + 1 },
            ..path
        }
    }

    #[inline]
    fn priority(&self, path: &Path) -> f64 {
        path.distance
    }

    #[inline]
    fn is_superseded(&self, path: &Path, known: &Path) -> bool {
        path >= known
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.sources.iter().copied().collect()
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["predecessor"]
    }
}

/// The end of a path from a source. Paths are compared field by field.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Path {
    distance: f64,
    level_edges: u64,
    predecessor: VertexId,
}

pub struct Shortest;

impl Fold for Shortest {
    type Item = Path;

    #[inline]
    fn identity() -> Path {
        Path { distance: f64::INFINITY, level_edges: u64::MAX, predecessor: VertexId::MAX }
    }

    #[inline]
    fn fold(into: &mut Path, path: Path) {
        if path < *into {
            *into = path;
        }
    }
}

impl Path {
    fn fields(&self) -> (f64, u64, VertexId) {
        (self.distance, self.level_edges, self.predecessor)
    }
}

impl Datum for Path {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        self.fields().encode(out);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Path> {
        Datum::decode(input).map(|(distance, level_edges, predecessor)| Path {
            distance,
            level_edges,
            predecessor,
        })
    }

    fn order(&self, other: &Path) -> Ordering {
        self.fields().order(&other.fields())
    }
}

impl Output for Path {
    fn columns(paths: &[Path]) -> Vec<NamedColumn> {
        vec![
            ("value", Column::F64(paths.iter().map(|path| path.distance).collect())),
            ("predecessor", Column::U64(paths.iter().map(|path| path.predecessor).collect())),
        ]
    }
}
