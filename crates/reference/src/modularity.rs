//! Checks `louvain`. Many answers are right, so an output is held to what all of them have in common:
//!
//! - Each label is the smallest id in its community, and each community is connected.
//! - No two communities would gain modularity by merging.
//! - The modularity is not far below that of the serial Louvain method, which rules out communities that are too large.

use std::collections::BTreeMap;

use crate::adjacency::{Adjacency, Direction};
use crate::algorithms::split_mix;
use crate::graph::Graph;
use crate::output::{Parts, Values};
use crate::program::Program;
use crate::{Error, Verified};

const ROUNDING: f64 = 1e-9;
/// The modularity may fall short by this share, by which two orders of moves can differ on a graph with weak communities
/// (journal/louvain.md). The order matters more in a small graph, so `1/√edges` is allowed too.
const MOST_SHORTFALL: f64 = 0.05;
/// An output is wrong only if it falls short of so many serial runs, since on a regular graph one can be lucky by more than that.
const SERIAL_RUNS: u64 = 3;

/// Hands each edge of a vertex to the function, with its other end and its weight. A self-loop comes twice.
type Edges<'a> = &'a dyn Fn(usize, &mut dyn FnMut(usize, f64));

pub(crate) fn check(
    program: &Program,
    resolution: f64,
    graph: &Graph,
    parts: &Parts,
) -> Result<Verified, Error> {
    let (labels, id) = (read_labels(program, graph, parts)?, |vertex| graph.vertices.id_of(vertex));
    let both_ways = [Adjacency::read(graph, Direction::Out)?, Adjacency::read(graph, Direction::In)?];
    let edges: Edges = &|vertex, take| {
        both_ways.iter().flat_map(|it| it.weighted(vertex)).for_each(|(other, weight)| take(other, weight))
    };
    let wrong = |why| Err(Error::Wrong(why));
    if let Some(it) = (0..labels.len()).find(|&it| labels[it] > it || labels[labels[it]] != labels[it]) {
        return wrong(format!(
            "vertex {} has {}, which is not the smallest id in its community",
            id(it),
            id(labels[it])
        ));
    }
    if let Some(it) = first_disconnected(edges, &labels) {
        return wrong(format!(
            "vertex {} has no path to vertex {} within their community",
            id(it),
            id(labels[it])
        ));
    }
    let found = Quotient::of(edges, &labels);
    for (one, row) in found.rows.iter().enumerate() {
        let expected = |other: usize| resolution * found.volumes[one] * (found.volumes[other] / found.total);
        if let Some((&other, _)) =
            row.range(one + 1..).find(|&(&other, weight)| weight - expected(other) > ROUNDING * found.total)
        {
            return wrong(format!(
                "the communities of vertex {} and vertex {} would gain by merging",
                id(one),
                id(other)
            ));
        }
    }
    let found = found.modularity(resolution);
    let is_near =
        |serial: f64| serial - found <= MOST_SHORTFALL * serial.abs() + (graph.edges as f64).sqrt().recip();
    let mut serial = f64::INFINITY;
    if !(0..SERIAL_RUNS).any(|seed| {
        serial = serial.min(serial_modularity(edges, labels.len(), resolution, split_mix(seed)));
        is_near(serial)
    }) {
        return wrong(format!("its modularity is {found}, where a serial run reaches {serial}"));
    }
    let shortfall =
        if serial - found > ROUNDING { (serial - found) / serial.abs().max(found.abs()) } else { 0.0 };
    Ok(Verified { vertices: labels.len() as u64, edges: graph.edges, worst_relative_error: shortfall })
}

/// Returns the index of each vertex's label.
fn read_labels(program: &Program, graph: &Graph, parts: &Parts) -> Result<Vec<usize>, Error> {
    let vertices = &graph.vertices;
    let unknown = |id| Error::Wrong(format!("{} is not a vertex", vertices.signedness.number(id)));
    let index = |id| vertices.index_of(id).ok_or_else(|| unknown(id));
    let rows: Vec<Vec<(usize, usize)>> = parts.map(|part| {
        part.check_columns(program, vertices.signedness)?;
        let Values::U64(labels) = part.values else {
            return Err(Error::Wrong("its values are not all integers".into()));
        };
        part.ids.into_iter().zip(labels).map(|(id, label)| Ok((index(id)?, index(label)?))).collect()
    })?;
    let (mut labels, wrong) =
        (vec![None; vertices.len()], |it, why| Error::Wrong(format!("vertex {} {why}", vertices.id_of(it))));
    for (vertex, label) in rows.into_iter().flatten() {
        if labels[vertex].replace(label).is_some() {
            return Err(wrong(vertex, "appears more than once"));
        }
    }
    labels
        .into_iter()
        .enumerate()
        .map(|(vertex, label)| label.ok_or_else(|| wrong(vertex, "is missing")))
        .collect()
}

fn first_disconnected(edges: Edges, labels: &[usize]) -> Option<usize> {
    let mut is_reached = Vec::from_iter((0..labels.len()).map(|vertex| labels[vertex] == vertex));
    let mut stack = Vec::from_iter((0..labels.len()).filter(|&vertex| is_reached[vertex]));
    while let Some(vertex) = stack.pop() {
        edges(vertex, &mut |other, _| {
            if labels[other] == labels[vertex] && !std::mem::replace(&mut is_reached[other], true) {
                stack.push(other);
            }
        });
    }
    is_reached.iter().position(|&it| !it)
}

/// The graph that has a vertex for each label.
struct Quotient {
    rows: Vec<BTreeMap<usize, f64>>,
    volumes: Vec<f64>,
    total: f64,
}

impl Quotient {
    fn of(edges: Edges, labels: &[usize]) -> Quotient {
        let mut rows = vec![BTreeMap::new(); labels.len()];
        for (vertex, &label) in labels.iter().enumerate() {
            edges(vertex, &mut |other, weight| *rows[label].entry(labels[other]).or_default() += weight);
        }
        let volumes = Vec::from_iter(rows.iter().map(|row| row.values().sum::<f64>()));
        Quotient { total: volumes.iter().sum::<f64>().max(f64::MIN_POSITIVE), rows, volumes }
    }

    fn modularity(&self, resolution: f64) -> f64 {
        let inner = |label: usize| self.rows[label].get(&label).unwrap_or(&0.0) / self.total;
        (0..self.rows.len()).map(|it| inner(it) - resolution * (self.volumes[it] / self.total).powi(2)).sum()
    }
}

/// Moves one vertex at a time while that gains enough, and then does the same on the quotient.
///
/// The order of the vertices is random, as in igraph and NetworkX, and so is the choice among equal gains. The order of the ids can
/// reveal communities which the edges alone do not.
fn serial_modularity(edges: Edges, vertices: usize, resolution: f64, salt: u64) -> f64 {
    const LEAST_SWEEP_GAIN: f64 = 1e-4;
    let (mut labels, mut degrees) = (Vec::from_iter(0..vertices), vec![0.0; vertices]);
    (0..vertices).for_each(|vertex| edges(vertex, &mut |_, weight| degrees[vertex] += weight));
    let (total, mut volumes) = (degrees.iter().sum::<f64>().max(f64::MIN_POSITIVE), degrees.clone());
    let (mut weights, mut candidates, mut has_moved) = (vec![0.0; vertices], Vec::new(), false);
    let mut order = Vec::from_iter(degrees.into_iter().enumerate());
    order.sort_unstable_by_key(|&(vertex, _)| split_mix(vertex as u64 ^ salt));
    let lot = |label: usize| split_mix(label as u64 ^ !salt);
    loop {
        let mut gained = 0.0;
        for &(vertex, degree) in &order {
            edges(vertex, &mut |other, weight| {
                weights[labels[other]] += if other == vertex { 0.0 } else { weight };
                candidates.push(labels[other]);
            });
            let own = labels[vertex];
            volumes[own] -= degree;
            let gain =
                |label: usize| (weights[label] - resolution * degree * (volumes[label] / total)) / total;
            let best = candidates
                .iter()
                .copied()
                .max_by(|&a, &b| gain(a).total_cmp(&gain(b)).then_with(|| lot(a).cmp(&lot(b))));
            if let Some(best) = best.filter(|&best| gain(best) - gain(own) > ROUNDING * degree / total) {
                (labels[vertex], gained, has_moved) = (best, gained + gain(best) - gain(own), true);
            }
            volumes[labels[vertex]] += degree;
            candidates.drain(..).for_each(|label| weights[label] = 0.0);
        }
        if gained < LEAST_SWEEP_GAIN {
            break;
        }
    }
    let mut distinct = labels.clone();
    distinct.sort_unstable();
    distinct.dedup();
    labels.iter_mut().for_each(|label| *label = distinct.partition_point(|it| it < label));
    let quotient = Quotient::of(edges, &labels);
    let edges: Edges =
        &|label, take| quotient.rows[label].iter().for_each(|(&other, &weight)| take(other, weight));
    if has_moved {
        serial_modularity(edges, distinct.len(), resolution, salt)
    } else {
        quotient.modularity(resolution)
    }
}
