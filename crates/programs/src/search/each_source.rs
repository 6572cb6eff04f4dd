//! `--each-source`: a few searches at a time, in ascending order of source, on a graph that is loaded once.
//!
//! One search keeps only the workers along its frontier busy, so a *round* has several, each in its own *lane* of the values and
//! messages. Those also carry their round, so nothing is cleared between two, and a round touches only what it reaches. A vertex
//! keeps the distances of earlier rounds only if it will write them. The sources that wait stay awake, and the master step picks
//! the next ones when a round has come to rest.

use lockstep_program::{
    Aggregate, Array, Broadcast, Column, Declarations, Delivery, Fold, Master, Messages, NamedColumn, Output,
    Parameters, Program, Rows, Vertex, VertexId, Weights, record,
};

use super::horizon::Targets;
use super::query::Query;
use super::rare_list::RareList;

/// Each lane takes 16 bytes a vertex (journal/searches.md).
const LANES: usize = 4;

pub struct EachSource(Query);

record! {
    /// The distances from the sources of a round, of which any may be infinite. Rounds count from 1.
    #[derive(Clone, Copy, Default)]
    pub struct Found {
        distances: Array<f64, LANES>,
        round: u32,
    }
}

/// No distance is NaN, so this is `f64::min` in one instruction.
#[inline(always)]
fn lesser(one: f64, other: f64) -> f64 {
    if one < other { one } else { other }
}

impl Found {
    #[inline(always)]
    fn along(self, weight: f64) -> Found {
        Found { distances: Array(self.distances.map(|distance| distance + weight)), ..self }
    }
}

/// Only the messages of one round are ever on their way.
impl Fold for Found {
    type Item = Found;

    #[inline]
    fn identity() -> Found {
        Found { distances: Array([f64::INFINITY; LANES]), round: 0 }
    }

    #[inline]
    fn fold(into: &mut Found, found: Found) {
        into.distances = Array::from_fn(|lane| lesser(into.distances[lane], found.distances[lane]));
        into.round = into.round.max(found.round);
    }
}

record! {
    #[derive(Clone, Default)]
    pub struct Distances {
        /// These two are of the last round that has reached the vertex. As a [`Found`] they would be padded.
        distances: Array<f64, LANES>,
        round: u32,
        /// Each has the number of its source.
        earlier: RareList<(u64, f64)>,
        is_target: bool,
        is_waiting: bool,
    }
}

impl Distances {
    /// Returns the finite distances of the last round, each with the number of its source.
    fn latest(&self) -> impl Iterator<Item = (u64, f64)> + use<> {
        let end = u64::from(self.round) * LANES as u64;
        (end.saturating_sub(LANES as u64)..end).zip(self.distances.0).filter(|(_, it)| it.is_finite())
    }
}

/// What the targets have reported in each lane.
pub struct TargetsByLane;

impl Fold for TargetsByLane {
    type Item = Array<Targets, LANES>;

    #[inline]
    fn identity() -> Self::Item {
        Array([Targets::identity(); LANES])
    }

    #[inline]
    fn fold(into: &mut Self::Item, item: Self::Item) {
        into.iter_mut().zip(item.0).for_each(|(into, item)| Targets::fold(into, item));
    }

    fn carry(earlier: &Self::Item, into: &mut Self::Item) {
        into.iter_mut().zip(&earlier.0).for_each(|(into, earlier)| Targets::carry(earlier, into));
    }
}

/// How many sources wait, and the least sort keys among them, ascending.
pub struct NextSources;

impl Fold for NextSources {
    type Item = (u64, Array<u64, LANES>);

    #[inline]
    fn identity() -> Self::Item {
        (0, Array([u64::MAX; LANES]))
    }

    #[inline]
    fn fold((count, least): &mut Self::Item, (more, keys): Self::Item) {
        *count += more;
        for key in keys.0 {
            if key < least[LANES - 1] {
                least[LANES - 1] = key;
                least.sort_unstable();
            }
        }
    }
}

impl EachSource {
    /// Whether a lane of `found` is within the greatest distance, and better than what a vertex knows.
    #[inline(always)]
    fn improves(&self, found: &Found, known: &Distances, lane: usize) -> bool {
        let distance = found.distances[lane];
        (distance <= lesser(self.0.max_distance, f64::MAX))
            & ((found.round != known.round) | (distance < known.distances[lane]))
    }

    /// Each finite lane of `found` must be an improvement.
    #[inline(always)]
    fn take(&self, vertex: &mut Vertex<Self>, found: Found) {
        let value = &mut *vertex.value;
        if value.round != found.round {
            if self.0.writes(value.is_target, 0.0) {
                value.latest().for_each(|it| value.earlier.push(it));
            }
            (value.distances, value.round) = (Found::identity().distances, found.round);
        }
        let known = value.distances;
        value.distances = Array::from_fn(|lane| lesser(known[lane], found.distances[lane]));
        if value.is_target {
            let report = |lane: usize| match known[lane].is_infinite() && found.distances[lane].is_finite() {
                true => Targets::reached_at(found.distances[lane]),
                false => Targets::identity(),
            };
            vertex.aggregate((Array::from_fn(report), NextSources::identity(), Vec::new()));
        }
        vertex.send_to_neighbours(found.along(self.0.hop().unwrap_or(0.0)));
    }

    /// Returns what a source that waits starts with, once its round has come.
    #[cold]
    fn wait(&self, vertex: &mut Vertex<Self>) -> Found {
        let (id, sources, mut start) = (vertex.id(), &vertex.aggregated().2, Found::identity());
        let of_round = sources.chunks(LANES).next_back().unwrap_or_default();
        if let Some(lane) = of_round.iter().position(|&source| source == id) {
            (start.distances[lane], start.round) = (0.0, sources.len().div_ceil(LANES) as u32);
            vertex.value.is_waiting = false;
        } else {
            let mut next = NextSources::identity();
            (next.0, next.1[0]) = (1, self.0.ids.sort_key(id));
            vertex.aggregate((TargetsByLane::identity(), next, Vec::new()));
        }
        start
    }
}

impl Program for EachSource {
    type Value = Distances;
    type Message = Found;
    type Combiner = Found;
    /// The last has the sources of all rounds so far.
    type Aggregator = (TargetsByLane, NextSources, Broadcast<Vec<VertexId>>);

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
                vertex.aggregate((Array([Targets::LISTED; LANES]), NextSources::identity(), Vec::new()));
            }
        }
        let mut found = messages.combined();
        if vertex.value.is_waiting {
            Found::fold(&mut found, self.wait(vertex));
        }
        if !vertex.value.is_waiting {
            vertex.vote_to_halt();
        }
        let targets = &vertex.aggregated().0;
        let distances = Array::from_fn(|lane| {
            let is_news = self.improves(&found, vertex.value, lane)
                & (found.distances[lane] <= targets[lane].horizon());
            if is_news { found.distances[lane] } else { f64::INFINITY }
        });
        let news = Found { distances, ..found };
        if self.priority(&news) < f64::INFINITY {
            self.take(vertex, news);
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        let is_at_rest = !master.has_messages();
        let (targets, (waiting, keys), sources) = &mut *master.aggregated;
        if is_at_rest && *waiting > 0 {
            sources.extend(keys.iter().take(*waiting as usize).map(|&key| self.0.ids.sort_key(key)));
            targets.iter_mut().for_each(Targets::forget_reached);
        }
    }

    #[inline]
    fn along_edge(&self, found: Found, weight: f64) -> Found {
        if self.0.hop().is_some() { found } else { found.along(weight) }
    }

    #[inline]
    fn priority(&self, found: &Found) -> f64 {
        found.distances.0.into_iter().fold(f64::INFINITY, lesser)
    }

    #[inline]
    fn is_superseded(&self, found: &Found, known: &Distances) -> bool {
        (0..LANES).fold(true, |all, lane| all & !self.improves(found, known, lane))
    }

    fn rows(&self, values: &[Distances], (_, _, sources): &Aggregate<Self>) -> Rows {
        let mut rows = Vec::new();
        for (vertex, value) in values.iter().enumerate().filter(|(_, it)| self.0.writes(it.is_target, 0.0)) {
            let (all, start) = (value.earlier.items().iter().copied().chain(value.latest()), rows.len());
            if self.0.writes(value.is_target, f64::INFINITY) {
                rows.extend(sources.iter().map(|&source| (vertex, source, f64::INFINITY)));
                all.for_each(|(source, distance)| rows[start + source as usize].2 = distance);
            } else {
                rows.extend(all.map(|(source, distance)| (vertex, sources[source as usize], distance)));
            }
        }
        let sources = ("source", Column::U64(rows.iter().map(|row| row.1).collect()));
        Rows {
            vertices: Some(rows.iter().map(|row| row.0).collect()),
            columns: vec![self.0.value_column(rows.iter().map(|row| row.2)), sources],
        }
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
        vec!["targets", "next sources", "sources"]
    }
}

/// The job's rows come from [`EachSource::rows`].
impl Output for Distances {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        f64::columns(&Vec::from_iter(values.iter().map(|value| value.distances[0])))
    }
}
