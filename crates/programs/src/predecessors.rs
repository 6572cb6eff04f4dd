//! `sssp --predecessors`: distances, and the vertex before each on a shortest path.
//!
//! Any neighbour whose distance plus the edge's weight gives the vertex's own would not do: on a cycle that
//! adds nothing, because its weights are 0 or are lost in rounding, each could name the next. So a path also
//! counts its *level* edges, those since its distance last grew. Every edge raises (distance, level edges),
//! so predecessors lead to a source. And an edge never reverses the order of two such pairs, so the least
//! is found in whatever order messages come. A count of all edges would fail there: a path that is shorter
//! but has more of them can be rounded up to the other's distance.

use std::collections::BTreeSet;

use lockstep_program::{
    Column, Delivery, Fold, Messages, NamedColumn, Output, Parameters, Program, Signedness, Vertex, VertexId,
    Weights, record,
};

/// The distances of [`ShortestPaths`](crate::ShortestPaths), and a column `predecessor`. Among the
/// neighbours that give the least distance, it is the one that does so with the fewest level edges, and
/// then the one with the smallest id. A source, or a vertex at infinity, is its own predecessor.
pub struct ShortestPathTree {
    sources: BTreeSet<VertexId>,
    ids: Signedness,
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
            *vertex.value = Path::at(f64::INFINITY).leaving(vertex.id(), self.ids);
            if self.sources.contains(&vertex.id()) {
                path = Path { distance: 0.0, ..*vertex.value };
            }
        }
        if path.distance < f64::INFINITY && path < *vertex.value {
            // A better predecessor alone changes nothing for the neighbours.
            if (path.distance, path.level_edges()) < (vertex.value.distance, vertex.value.level_edges()) {
                vertex.send_to_neighbours(path.leaving(vertex.id(), self.ids));
            }
            *vertex.value = path;
        }
        vertex.vote_to_halt();
    }

    #[inline]
    fn along_edge(&self, path: Path, weight: f64) -> Path {
        path.along(weight)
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

record! {
    /// The end of a path from a source. Paths are compared field by field.
    #[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
    pub struct Path {
        pub(crate) distance: f64,
        /// Twice the level edges, plus 1 unless the predecessor is negative. Ids of the same sign sort as their bits
        /// do, so paths compare in the order of the user's ids without knowing the graph's signedness.
        pub(crate) tie_break: u64,
        pub(crate) predecessor: VertexId,
    }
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
    pub(crate) fn at(distance: f64) -> Path {
        Path { distance, ..Path::default() }
    }

    #[inline]
    pub(crate) fn level_edges(&self) -> u64 {
        self.tie_break / 2
    }

    /// Returns the path as it leaves the vertex `id`.
    #[inline]
    pub(crate) fn leaving(self, id: VertexId, ids: Signedness) -> Path {
        Path { tie_break: self.tie_break & !1 | u64::from(ids.number(id) >= 0), predecessor: id, ..self }
    }

    /// Returns the path as it arrives along an edge of this weight.
    #[inline]
    pub(crate) fn along(self, weight: f64) -> Path {
        let distance = self.distance + weight;
        let tie_break = if distance > self.distance { self.tie_break & 1 } else { self.tie_break + 2 };
        Path { distance, tie_break, ..self }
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
