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
    Column, Datum, Delivery, Fold, Messages, NamedColumn, Output, Parameters, Program, Signedness, Vertex,
    VertexId, Weights,
};

/// The distances of [`ShortestPaths`](crate::ShortestPaths), and a column `predecessor`. Among the
/// neighbours that give the least distance, it is the one that does so with the fewest level edges, and
/// then the one with the smallest id. A source, or a vertex at infinity, is its own predecessor.
pub struct ShortestPathTree {
    sources: BTreeSet<VertexId>,
    ids: Signedness,
}

impl ShortestPathTree {
    /// `path` as it leaves the vertex `id`.
    #[inline]
    fn through(&self, id: VertexId, path: Path) -> Path {
        let tie_break = path.tie_break & !1 | u64::from(self.ids.number(id) >= 0);
        Path { distance: path.distance, tie_break, predecessor: id }
    }
}

impl Program for ShortestPathTree {
    type Value = Path;
    type Message = Path;
    type Combiner = Shortest;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::NonNegative;
    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(ShortestPathTree {
            sources: parameters.required_vertices("source")?,
            ids: parameters.signedness(),
        })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let mut path = messages.combined();
        if vertex.superstep() == 0 {
            *vertex.value = self.through(vertex.id(), Path { distance: f64::INFINITY, ..Path::default() });
            if self.sources.contains(&vertex.id()) {
                path = Path { distance: 0.0, ..*vertex.value };
            }
        }
        if path.distance < f64::INFINITY && path < *vertex.value {
            // A better predecessor alone changes nothing for the neighbours.
            if (path.distance, path.level_edges()) < (vertex.value.distance, vertex.value.level_edges()) {
                vertex.send_to_neighbours(self.through(vertex.id(), path));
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
            tie_break: if distance > path.distance { path.tie_break & 1 } else { path.tie_break + 2 },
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
    /// Twice the level edges, plus 1 unless the predecessor is negative. Ids of the same sign sort as their bits
    /// do, so paths compare in the order of the user's ids without knowing the graph's signedness.
    tie_break: u64,
    predecessor: VertexId,
}

pub struct Shortest;

impl Fold for Shortest {
    type Item = Path;

    #[inline]
    fn identity() -> Path {
        Path { distance: f64::INFINITY, tie_break: u64::MAX, predecessor: VertexId::MAX }
    }

    #[inline]
    fn fold(into: &mut Path, path: Path) {
        if path < *into {
            *into = path;
        }
    }
}

impl Path {
    #[inline]
    fn level_edges(&self) -> u64 {
        self.tie_break / 2
    }

    fn fields(&self) -> (f64, u64, VertexId) {
        (self.distance, self.tie_break, self.predecessor)
    }
}

impl Datum for Path {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        self.fields().encode(out);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Path> {
        Datum::decode(input).map(|(distance, tie_break, predecessor)| Path {
            distance,
            tie_break,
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
