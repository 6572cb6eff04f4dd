//! What an output says of each vertex, by index. Every vertex has exactly one claim.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::zeroed_vec;

use crate::Error;
use crate::graph::Edge;
use crate::marks::Marks;
use crate::output::{Output, Parts};
use crate::program::Program;
use crate::vertices::Vertices;

pub(super) struct Claims<'a> {
    vertices: &'a Vertices,
    /// The bits of floats from 0 to infinity.
    distances: Vec<AtomicU64>,
    /// Indices. Empty if the output has none.
    predecessors: Vec<AtomicU64>,
}

impl<'a> Claims<'a> {
    pub fn read(program: &Program, vertices: &'a Vertices, parts: &Parts) -> Result<Claims<'a>, Error> {
        let claims = Claims {
            vertices,
            distances: zeroed_vec(vertices.len()),
            predecessors: zeroed_vec(if program.has_predecessors() { vertices.len() } else { 0 }),
        };
        let seen = Marks::new(vertices.len() as u64);
        parts.map(|part| {
            part.check_columns(program, vertices.signedness).and_then(|()| claims.take(part, &seen))
        })?;
        match seen.missing().next() {
            Some(vertex) => {
                Err(Error::Wrong(format!("vertex {} is missing", vertices.id_of(vertex as usize))))
            }
            None => Ok(claims),
        }
    }

    fn take(&self, part: Output, seen: &Marks) -> Result<(), Error> {
        let number = |id| self.vertices.signedness.number(id);
        let index_of = |id| {
            self.vertices.index_of(id).ok_or_else(|| Error::Wrong(format!("{} is not a vertex", number(id))))
        };
        for (row, (id, distance)) in part.ids.into_iter().zip(part.values.into_floats()).enumerate() {
            let (vertex, id) = (index_of(id)?, number(id));
            if !seen.insert(vertex as u64) {
                return Err(Error::Wrong(format!("vertex {id} appears more than once")));
            }
            if distance.is_nan() || distance.is_sign_negative() {
                return Err(Error::Wrong(format!("vertex {id} has {distance:?}, which is no distance")));
            }
            self.distances[vertex].store(distance.to_bits(), Relaxed);
            if let Some(&predecessor) = part.predecessors.get(row) {
                self.predecessors[vertex].store(index_of(predecessor)? as u64, Relaxed);
            }
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.distances.len()
    }

    pub fn distance(&self, vertex: usize) -> f64 {
        f64::from_bits(self.distances[vertex].load(Relaxed))
    }

    pub fn predecessor(&self, vertex: usize) -> Option<usize> {
        self.predecessors.get(vertex).map(|predecessor| predecessor.load(Relaxed) as usize)
    }

    /// Whether the edge gives its target's distance, and comes from its predecessor if it names one.
    pub fn rests_on(&self, edge: &Edge) -> bool {
        self.distance(edge.source) + edge.weight == self.distance(edge.target)
            && self.predecessor(edge.target).is_none_or(|predecessor| predecessor == edge.source)
    }

    pub fn describe(&self, vertex: usize) -> String {
        let id_of = |vertex| self.vertices.id_of(vertex);
        let after =
            self.predecessor(vertex).map_or(String::new(), |before| format!(", after {}", id_of(before)));
        format!("vertex {} (at {:?}{after})", id_of(vertex), self.distance(vertex))
    }
}
