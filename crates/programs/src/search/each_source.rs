//! `--each-source` on a graph that is too large for the engine to copy: one search after another, in ascending order of source.
//!
//! Each search is a *round*. Values and messages carry their round, so nothing is cleared between two, and a round
//! touches only what it reaches. A vertex keeps the distances of earlier rounds only if it will write them. The sources
//! that wait stay awake, and the master step picks the next when a round has come to rest.

use lockstep_program::{
    Aggregate, Broadcast, Column, Declarations, Delivery, Fold, Master, Messages, NamedColumn, Output,
    Parameters, Program, Routes, Rows, Vertex, VertexId, Weights, record,
};

use super::earlier::Earlier;
use super::found::Found;
use super::horizon::Targets;
use super::query::Query;

pub struct EachSource(Query);

record! {
    #[derive(Clone, Default)]
    pub struct Distances {
        /// These two are of the last round that has reached the vertex. As a [`Found`] they would be padded.
        distance: f64,
        round: u32,
        earlier: Earlier,
        is_target: bool,
        is_waiting: bool,
    }
}

impl Distances {
    #[inline]
    fn latest(&self) -> Found {
        Found { distance: self.distance, round: self.round }
    }
}

/// Whether any source waits, and the least sort key among those that do. Last comes the number of all sources.
pub struct NextSource;

impl Fold for NextSource {
    type Item = (bool, u64, u64);

    #[inline]
    fn identity() -> (bool, u64, u64) {
        (false, u64::MAX, 0)
    }

    #[inline]
    fn fold(into: &mut (bool, u64, u64), (any, key, count): (bool, u64, u64)) {
        *into = (into.0 | any, into.1.min(key), into.2 + count);
    }

    fn carry(earlier: &Self::Item, into: &mut Self::Item) {
        into.2 += earlier.2;
    }
}

impl EachSource {
    #[inline(always)]
    fn take(&self, vertex: &mut Vertex<Self>, found: Found) {
        let (latest, is_target) = (vertex.value.latest(), vertex.value.is_target);
        if latest.round != found.round {
            if latest.round > 0 && self.0.writes(is_target, latest.distance) {
                vertex.value.earlier.push(latest);
            }
            if is_target {
                vertex.aggregate((Targets::reached_at(found.distance), NextSource::identity(), Vec::new()));
            }
        }
        (vertex.value.distance, vertex.value.round) = (found.distance, found.round);
        vertex.send_to_neighbours(Found { distance: found.distance + self.0.hop().unwrap_or(0.0), ..found });
    }
}

impl Program for EachSource {
    type Value = Distances;
    type Message = Found;
    type Combiner = Found;
    /// The last has the source of each round so far.
    type Aggregator = (Targets, NextSource, Broadcast<Vec<VertexId>>);

    const WEIGHTS: Weights = Weights::NonNegative;
    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        for other in ["nearest", "predecessors", "stop-at"] {
            if parameters.optional::<String>(other)?.is_some() {
                return Err(format!("give only one of --each-source and --{other}"));
            }
        }
        Query::new(parameters).map(EachSource)
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        if vertex.superstep() == 0 {
            (vertex.value.is_waiting, vertex.value.is_target) =
                (self.0.is_source(vertex), self.0.is_target(vertex));
            if vertex.value.is_target {
                vertex.aggregate((Targets::LISTED, NextSource::identity(), Vec::new()));
            }
        }
        let (targets, _, sources) = vertex.aggregated();
        let (mut found, limit) = (messages.combined(), targets.horizon().min(f64::MAX));
        if vertex.value.is_waiting && sources.last() == Some(&vertex.id()) {
            found = Found { distance: 0.0, round: sources.len() as u32 };
            vertex.value.is_waiting = false;
        }
        if found.distance <= limit && !self.is_superseded(&found, vertex.value) {
            self.take(vertex, found);
        }
        if vertex.value.is_waiting {
            let waiting = (true, self.0.ids.sort_key(vertex.id()), u64::from(vertex.superstep() == 0));
            vertex.aggregate((Targets::identity(), waiting, Vec::new()));
        } else {
            vertex.vote_to_halt();
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        let is_at_rest = !master.has_messages();
        if let (targets, (true, key, _), sources) = &mut *master.aggregated
            && is_at_rest
        {
            sources.push(self.0.ids.sort_key(*key));
            targets.forget_reached();
        }
    }

    #[inline]
    fn along_edge(&self, found: Found, weight: f64) -> Found {
        if self.0.hop().is_some() { found } else { Found { distance: found.distance + weight, ..found } }
    }

    #[inline]
    fn priority(&self, found: &Found) -> f64 {
        found.distance
    }

    #[inline]
    fn is_superseded(&self, found: &Found, latest: &Distances) -> bool {
        found.round == latest.round && found.distance >= latest.distance
            || found.distance > self.0.metric.max_distance
    }

    fn growth(&self, aggregated: &Aggregate<Self>, vertices: u64, held_bytes: u64) -> Option<u64> {
        let (targets, (.., all_sources), sources) = aggregated;
        let writers = if self.0.has_targets { vertices.min(targets.listed()) } else { vertices };
        let (first_bytes, most_bytes) = (Earlier::bytes_for(1), Earlier::bytes_for(*all_sources));
        // A distance goes to the heap only when a later search comes by.
        let Some(search_bytes) = held_bytes.checked_div(sources.len().saturating_sub(1) as u64) else {
            return Some(0);
        };
        // Searches with a limit may reach a tiny part of the graph, so those to come are taken to be like those so far.
        let likely_bytes = match self.0.metric.max_distance.is_finite() {
            true => search_bytes.saturating_mul(*all_sources).saturating_add(writers * first_bytes),
            false => u64::MAX,
        };
        Some(likely_bytes.min(writers * most_bytes))
    }

    fn most_rows(&self, value: &Distances, (.., sources): &Aggregate<Self>) -> usize {
        match self.0.writes(value.is_target, f64::INFINITY) {
            true => sources.len(),
            false => value.earlier.newest_first().count() + 1,
        }
    }

    /// Nothing tells beforehand how far searches with a limit reach.
    fn growth_by_seeds(&self) -> Option<(u64, u64)> {
        let named_bytes = Earlier::bytes_for(1) + Earlier::bytes_for(self.0.named_sources().len() as u64);
        self.0.metric.max_distance.is_infinite().then_some((named_bytes, size_of::<Found>() as u64))
    }

    fn rows(&self, values: &[Distances], (_, _, sources): &Aggregate<Self>) -> Rows {
        let mut rows = Vec::new();
        for (vertex, value) in values.iter().enumerate().filter(|(_, it)| self.0.writes(it.is_target, 0.0)) {
            let all = value.earlier.newest_first().chain([value.latest()]).filter(|found| found.round > 0);
            let start = rows.len();
            if self.0.writes(value.is_target, f64::INFINITY) {
                rows.extend(sources.iter().map(|&source| (vertex, source, f64::INFINITY)));
                all.for_each(|found| rows[start + found.round as usize - 1].2 = found.distance);
            } else {
                rows.extend(all.map(|found| (vertex, sources[found.round as usize - 1], found.distance)));
            }
        }
        let sources = ("source", Column::U64(rows.iter().map(|row| row.1).collect()));
        Rows {
            vertices: Some(rows.iter().map(|row| row.0).collect()),
            columns: vec![self.0.metric.value_column(rows.iter().map(|row| row.2)), sources],
        }
    }

    fn routes(&self) -> Option<Routes> {
        Some(Routes { metric: self.0.metric, named_sources: self.0.named_sources(), has_paths: false })
    }

    fn declarations(&self) -> Declarations {
        self.0.declarations::<Self>()
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.0.named_sources()
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["source"]
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        vec!["targets", "next source", "sources"]
    }
}

/// The job's rows come from [`EachSource::rows`].
impl Output for Distances {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        f64::columns(&Vec::from_iter(values.iter().map(|value| value.distance)))
    }
}
