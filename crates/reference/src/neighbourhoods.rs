//! The programs that look at all of a vertex's neighbours together, straight from their definitions.
//! Each returns one value for each vertex, by index.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Error;
use crate::adjacency::{Adjacency, Direction};
use crate::graph::Graph;

/// From its id, each vertex repeatedly takes the smallest of the commonest labels over its in-edges and out-edges.
pub(crate) fn cdlp(graph: &Graph, iterations: u64) -> Result<Vec<u64>, Error> {
    let (sources, targets) =
        (Adjacency::read(graph, Direction::In)?, Adjacency::read(graph, Direction::Out)?);
    let mut labels: Vec<u64> = graph.vertices.ids().collect();
    for _ in 0..iterations {
        let update = |vertex: usize| {
            let mut counts = FxHashMap::<u64, u64>::default();
            for neighbour in sources.of(vertex).chain(targets.of(vertex)) {
                *counts.entry(labels[neighbour]).or_default() += 1;
            }
            let commonest = counts
                .into_iter()
                .min_by_key(|&(label, count)| (Reverse(count), graph.vertices.signedness.number(label)));
            commonest.map_or(labels[vertex], |(label, _)| label)
        };
        labels = (0..labels.len()).into_par_iter().map(update).collect();
    }
    Ok(labels)
}

/// The share of the ordered pairs of a vertex's neighbours that are an edge. Each vertex counts its own.
pub(crate) fn lcc(graph: &Graph) -> Result<Vec<f64>, Error> {
    let vertices = graph.vertices.len();
    let (sources, targets) =
        (distinct_others(graph, &[Direction::In])?, distinct_others(graph, &[Direction::Out])?);
    let coefficient = |vertex: usize| {
        let neighbours = &sources[vertex] | &targets[vertex];
        let edges_from = |&neighbour: &u32| targets[neighbour as usize].intersection(&neighbours).count();
        match neighbours.iter().map(edges_from).sum() {
            0usize => 0.0,
            edges => edges as f64 / (neighbours.len() as f64 * (neighbours.len() - 1) as f64),
        }
    };
    Ok((0..vertices).into_par_iter().map(coefficient).collect())
}

/// The pairs of a vertex's neighbours that are neighbours of each other.
pub(crate) fn triangles(graph: &Graph) -> Result<Vec<u64>, Error> {
    let neighbours = distinct_others(graph, &[Direction::In, Direction::Out])?;
    let count = |own: &FxHashSet<u32>| {
        own.iter().map(|&other| neighbours[other as usize].intersection(own).count() as u64).sum::<u64>() / 2
    };
    Ok(neighbours.par_iter().map(count).collect())
}

/// Removes one vertex of the least degree at a time. Its core number is the greatest such degree so far.
pub(crate) fn kcore(graph: &Graph) -> Result<Vec<u64>, Error> {
    let neighbours = distinct_others(graph, &[Direction::In, Direction::Out])?;
    let mut degrees = Vec::from_iter(neighbours.iter().map(|own| own.len() as u64));
    let (mut left, mut core) = (BTreeSet::from_iter(degrees.iter().copied().zip(0u32..)), 0);
    while let Some((degree, vertex)) = left.pop_first() {
        core = core.max(degree);
        degrees[vertex as usize] = core;
        for &other in &neighbours[vertex as usize] {
            let degree = &mut degrees[other as usize];
            if left.remove(&(*degree, other)) {
                *degree -= 1;
                left.insert((*degree, other));
            }
        }
    }
    Ok(degrees)
}

/// Returns for each vertex the other ends of its edges in these `directions`, without the vertex itself.
fn distinct_others(graph: &Graph, directions: &[Direction]) -> Result<Vec<FxHashSet<u32>>, Error> {
    let mut sets = vec![FxHashSet::default(); graph.vertices.len()];
    for &direction in directions {
        let edges = Adjacency::read(graph, direction)?;
        sets.par_iter_mut().enumerate().for_each(|(vertex, set)| {
            set.extend(edges.of(vertex).filter(|&other| other != vertex).map(|other| other as u32))
        });
    }
    Ok(sets)
}
