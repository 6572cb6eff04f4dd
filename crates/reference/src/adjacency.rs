//! All edges in memory, grouped by one of their ends, at four bytes each and eight more for a weight.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytemuck::zeroed_vec;

use crate::Error;
use crate::graph::{Edge, Graph};

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    In,
    Out,
}

/// A vertex's edges are in no particular order.
pub(crate) struct Adjacency {
    /// Where each vertex's edges end, and the next one's begin.
    ends: Vec<u64>,
    neighbours: Vec<u32>,
    /// Empty unless the graph is weighted.
    weights: Vec<f64>,
}

impl Adjacency {
    /// Takes two passes: one counts each vertex's edges, and the other puts them in their places.
    pub fn read(graph: &Graph, direction: Direction) -> Result<Adjacency, Error> {
        let vertices = graph.vertices.len();
        u32::try_from(vertices).map_err(|_| Error::TooLarge(vertices))?;
        let own_and_other = |edge: &Edge| match direction {
            Direction::In => (edge.target, edge.source),
            Direction::Out => (edge.source, edge.target),
        };
        let mut cursors: Vec<AtomicU64> = zeroed_vec(vertices);
        graph.scan(|edges| {
            for edge in edges {
                cursors[own_and_other(edge).0].fetch_add(1, Relaxed);
            }
        })?;
        let mut start = 0;
        for cursor in &mut cursors {
            start += std::mem::replace(cursor.get_mut(), start);
        }

        let neighbours: Vec<AtomicU32> = zeroed_vec(graph.edges as usize);
        let weights: Vec<AtomicU64> = zeroed_vec(if graph.is_weighted { neighbours.len() } else { 0 });
        graph.scan(|edges| {
            for edge in edges {
                let (own, other) = own_and_other(edge);
                let place = cursors[own].fetch_add(1, Relaxed) as usize;
                neighbours[place].store(other as u32, Relaxed);
                if graph.is_weighted {
                    weights[place].store(edge.weight.to_bits(), Relaxed);
                }
            }
        })?;
        Ok(Adjacency {
            ends: cursors.into_iter().map(AtomicU64::into_inner).collect(),
            neighbours: neighbours.into_iter().map(AtomicU32::into_inner).collect(),
            weights: weights.into_iter().map(|bits| f64::from_bits(bits.into_inner())).collect(),
        })
    }

    pub fn of(&self, vertex: usize) -> impl Iterator<Item = usize> {
        self.neighbours[self.places(vertex)].iter().map(|&neighbour| neighbour as usize)
    }

    /// With the edges' weights, which are 1 unless the graph is weighted.
    pub fn weighted(&self, vertex: usize) -> impl Iterator<Item = (usize, f64)> {
        self.places(vertex)
            .map(|place| (self.neighbours[place] as usize, *self.weights.get(place).unwrap_or(&1.0)))
    }

    fn places(&self, vertex: usize) -> Range<usize> {
        vertex.checked_sub(1).map_or(0, |before| self.ends[before]) as usize..self.ends[vertex] as usize
    }
}
