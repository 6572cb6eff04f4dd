//! One search from all sources at once, which goes no farther than its output needs.
//!
//! The nearest source is found in a second phase. In one phase, a label that is later improved could already have
//! given its source to a vertex beyond, if rounding makes the two distances equal there, and the answer would depend on
//! the order of messages. So the first phase finds the distances, with [`NO_SOURCE`] in every label. The second passes
//! the least source along the edges that give those distances exactly, and along those that nearly do if the label
//! [has rivals](Label::HAS_RIVALS). That may take [several rounds](super::rounds). A source is its own nearest.

use std::marker::PhantomData;

use lockstep_program::{
    Aggregate, Column, Declarations, Delivery, Fold, Master, Max, Messages, Min, NamedColumn, Output,
    Parameters, Program, Rows, Vertex, VertexId, Weights, record,
};

use super::front::Front;
use super::horizon::Targets;
use super::label::{Label, Least, NO_SOURCE};
use super::nearest::Nearest;
use super::query::Query;
use super::rounds::Round;

pub struct Search<L, N = ()> {
    query: Query,
    /// Only the vertices that are no farther than this one are written.
    stop_at: Option<VertexId>,
    finds_nearest: bool,
    finds_predecessors: bool,
    label: PhantomData<(L, N)>,
}

record! {
    #[derive(Clone, Copy, Default)]
    pub struct Place<L, N> {
        label: L,
        nearest: N,
        roles: u8,
    }
}

const SOURCE: u8 = 1;
const TARGET: u8 = 2;
const STOP: u8 = 4;

/// Folds the distances of all supersteps so far.
pub struct SoFar<F>(PhantomData<F>);

impl<F: Fold<Item = f64>> Fold for SoFar<F> {
    type Item = f64;

    #[inline]
    fn identity() -> f64 {
        F::identity()
    }

    #[inline]
    fn fold(into: &mut f64, distance: f64) {
        F::fold(into, distance);
    }

    fn carry(earlier: &f64, into: &mut f64) {
        F::fold(into, *earlier);
    }
}

impl<L: Label, N: Nearest<L>> Search<L, N> {
    #[inline]
    fn begin(&self, vertex: &mut Vertex<Self>) {
        let is_stop = self.stop_at.is_some_and(|id| id == vertex.id());
        let (is_source, is_target) = (self.query.is_source(vertex), self.query.is_target(vertex));
        let roles = u8::from(is_source) * SOURCE + u8::from(is_target) * TARGET + u8::from(is_stop) * STOP;
        let label =
            if L::HAS_ROUTE { L::UNREACHED.leaving(vertex.id(), self.query.ids) } else { L::UNREACHED };
        *vertex.value = Place { label, nearest: N::default(), roles };
        if L::HAS_RIVALS {
            let itself = self.query.ids.sort_key(vertex.id());
            vertex.value.nearest.settle_on(itself);
        }
        if is_target {
            vertex.aggregate((Targets::LISTED, f64::INFINITY, Round::identity(), 0.0));
        }
        if is_source {
            self.take(vertex, self.leaving(vertex, L::start(NO_SOURCE)));
        }
    }

    #[inline]
    fn leaving(&self, vertex: &Vertex<Self>, label: L) -> L {
        if self.finds_predecessors { label.leaving(vertex.id(), self.query.ids) } else { label }
    }

    /// Gives the vertex a better `label`, and passes that on.
    #[inline]
    fn take(&self, vertex: &mut Vertex<Self>, label: L) {
        let roles = vertex.value.roles;
        if roles & TARGET != 0 && vertex.value.label.distance() == f64::INFINITY {
            vertex.aggregate((Targets::reached_at(label.distance()), f64::INFINITY, Round::identity(), 0.0));
        }
        if roles & STOP != 0 {
            vertex.aggregate((Targets::identity(), label.distance(), Round::identity(), 0.0));
        }
        let round = vertex.aggregated().2.number;
        if round == 0 {
            vertex.aggregate((Targets::identity(), f64::INFINITY, Round::identity(), label.distance()));
        }
        if label.is_news(&vertex.value.label) {
            let leaving = self.leaving(vertex, label.clone());
            vertex.send_to_neighbours(self.query.hop().into_iter().fold(leaving, L::along));
        }
        vertex.value.label.keep_best(label);
        if round <= 1 && roles & SOURCE == 0 {
            vertex.value.nearest.follow(&vertex.value.label);
        }
    }

    /// Returns the greatest distance at which a path to this vertex can still matter.
    #[inline]
    fn limit(&self, vertex: &Vertex<Self>) -> f64 {
        let (targets, stop_distance, round, farthest) = *vertex.aggregated();
        let limit = targets.horizon().min(stop_distance).min(self.query.metric.max_distance).min(f64::MAX);
        if !L::HAS_RIVALS || round.number == 0 {
            return limit;
        }
        // Each further edge brings two sums closer by at most one unit in the last place. The factor 2 is a margin.
        let slack = 2.0 * f64::EPSILON * vertex.vertex_count() as f64 * farthest;
        limit.min(vertex.value.label.distance() + slack)
    }
}

impl<L: Label, N: Nearest<L>> Program for Search<L, N> {
    type Value = Place<L, N>;
    type Message = L;
    type Combiner = Least<L>;
    /// After the targets come the distance of `--stop-at`, the round, and a bound on all distances.
    type Aggregator = (Targets, SoFar<Min<f64>>, Round, SoFar<Max<f64>>);

    const WEIGHTS: Weights = Weights::NonNegative;
    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let mut flag = |name| Ok::<_, String>(L::HAS_ROUTE && parameters.optional(name)?.unwrap_or(false));
        let (finds_nearest, finds_predecessors) = (flag("nearest")?, flag("predecessors")?);
        let stop_at: Option<String> = parameters.optional("stop-at")?;
        let stop_at = stop_at.map(|id| parameters.vertex_id("stop-at", &id)).transpose()?;
        let query = Query::new(parameters)?;
        if stop_at.is_some() && query.has_targets {
            return Err("give only one of --stop-at and --targets".into());
        }
        Ok(Search { query, stop_at, finds_nearest, finds_predecessors, label: PhantomData })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let round = vertex.aggregated().2;
        if vertex.superstep() == 0 {
            self.begin(vertex);
        } else {
            vertex.value.label.enter(&round);
            let is_source = vertex.value.roles & SOURCE != 0;
            let mut label = if is_source && !L::HAS_RIVALS { L::UNREACHED } else { messages.combined() };
            if is_source && round.number > 0 {
                let key = self.query.ids.sort_key(vertex.id());
                vertex.aggregate((Targets::identity(), f64::INFINITY, round.with_source(key), 0.0));
                if round.includes(key) {
                    label.keep_best(self.leaving(vertex, L::start(key)));
                }
            }
            let limit = self.limit(vertex);
            let label = label.pruned(&vertex.value.label, limit, &round);
            if label.distance() <= limit && label.improves_on(&vertex.value.label) {
                self.take(vertex, label);
            }
        }
        // Sources stay awake to begin each round, and vertices in doubt to learn from it.
        match vertex.value.nearest.doubt(&vertex.value.label, &round) {
            Some(doubt) => vertex.aggregate((Targets::identity(), f64::INFINITY, doubt, 0.0)),
            None if self.finds_nearest && vertex.value.roles & SOURCE != 0 => {}
            None => vertex.vote_to_halt(),
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        if self.finds_nearest && !master.has_messages() && !master.aggregated.2.advance() {
            master.end_job();
        }
    }

    #[inline]
    fn along_edge(&self, label: L, weight: f64) -> L {
        if self.query.hop().is_some() { label } else { label.along(weight) }
    }

    #[inline]
    fn priority(&self, label: &L) -> f64 {
        label.distance()
    }

    #[inline]
    fn is_superseded(&self, label: &L, place: &Place<L, N>) -> bool {
        !label.improves_on(&place.label) || label.distance() > self.query.metric.max_distance
    }

    /// Once the distances are known, any value may have rivals, and so may any message that waits.
    fn growth(&self, (_, _, round, _): &Aggregate<Self>, vertices: u64, _held_bytes: u64) -> Option<u64> {
        L::HAS_RIVALS.then(|| 2 * vertices * Front::most_heap_bytes(round) * u64::from(round.number > 0))
    }

    fn rows(&self, places: &[Place<L, N>], &(_, stop_distance, ..): &Aggregate<Self>) -> Rows {
        // If the vertex to stop at is not reached, all that are reached are written.
        let limit = if self.stop_at.is_some() { stop_distance.min(f64::MAX) } else { f64::INFINITY };
        let is_written = |&nth: &usize| {
            let distance = places[nth].label.distance();
            distance <= limit && self.query.writes(places[nth].roles & TARGET != 0, distance)
        };
        let vertices = Vec::from_iter((0..places.len()).filter(is_written));
        let labels = || vertices.iter().map(|&nth| &places[nth].label);
        let mut columns = vec![self.query.metric.value_column(labels().map(|label| label.distance()))];
        if self.finds_nearest {
            // A vertex that is not reached is its own source. So is a source, even if a smaller one has passed through it.
            let source = |Place { label, nearest, .. }: &Place<L, N>| match nearest.source() {
                Some(key) => self.query.ids.sort_key(key),
                None if label.distance() == f64::INFINITY => label.route().1,
                None => self.query.ids.sort_key(label.route().0),
            };
            columns.push(("source", Column::U64(vertices.iter().map(|&nth| source(&places[nth])).collect())));
        }
        if self.finds_predecessors {
            columns.push(("predecessor", Column::U64(labels().map(|label| label.route().1).collect())));
        }
        Rows { vertices: Some(vertices), columns }
    }

    fn declarations(&self) -> Declarations {
        self.query.declarations::<Self>()
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.query.named_sources().into_iter().chain(self.stop_at).collect()
    }

    fn id_columns(&self) -> Vec<&'static str> {
        self.finds_nearest
            .then_some("source")
            .into_iter()
            .chain(self.finds_predecessors.then_some("predecessor"))
            .collect()
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        vec!["targets", "distance to stop at", "round", "farthest distance"]
    }
}

/// The job's rows come from [`Search::rows`].
impl<L: Label, N: Nearest<L>> Output for Place<L, N> {
    fn columns(places: &[Self]) -> Vec<NamedColumn> {
        f64::columns(&Vec::from_iter(places.iter().map(|place| place.label.distance())))
    }
}
