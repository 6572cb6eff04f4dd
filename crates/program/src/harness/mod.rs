//! The Pregel model with nothing clever: maps, one thread, every message on its own.
//!
//! The engine's own tests hold it to what this gives.

mod changes;
mod mailboxes;
mod rows;
mod state;
mod tables;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;

use self::mailboxes::{Mailboxes, Sent};
use self::rows::words_of;
use self::state::{State, add_edge, sort_edges};
use self::tables::Tables;
use crate::host::{self, Call, Failure, Given, Neighbourhoods, Superstep};
use crate::lumping;
use crate::{
    Aggregate, Datum, Edge, Edges, Fold, Number, Parameters, Program, PropertyOwner, Signedness, VertexId,
    Weights,
};

const DEFAULT_SUPERSTEP_LIMIT: u64 = 100_000;

/// Runs a program on a small graph in the calling thread, for unit tests. Printing, panics and debuggers
/// work as in any other code.
///
/// Supersteps are strict, and no message is combined on its way. A cluster gives the same values, but for
/// the rounding of folds.
///
/// ```
/// use lockstep_program::{Edges, Harness, Max, Messages, Parameters, Program, Sum, Vertex, Weights};
///
/// /// Each vertex votes for the target of its heaviest edge.
/// struct Votes;
///
/// impl Program for Votes {
///     type Value = u64;
///     type Message = u64;
///     type Combiner = Sum<u64>;
///     type Aggregator = Max<u64>;
///
///     const EDGES: Edges = Edges::Own;
///     const WEIGHTS: Weights = Weights::Any;
///
///     fn new(_: &mut Parameters) -> Result<Self, String> {
///         Ok(Votes)
///     }
///
///     fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
///         if vertex.superstep() > 0 {
///             *vertex.value = messages.combined();
///             vertex.aggregate(*vertex.value);
///         } else if let Some(edge) = vertex.edges().max_by(|a, b| a.weight.total_cmp(&b.weight)) {
///             vertex.send_along(edge, 1);
///         }
///         vertex.vote_to_halt();
///     }
/// }
///
/// let report = Harness::new(Votes).weighted_edges([(1, 2, 0.5), (1, 3, 2.0), (2, 3, 1.0)]).run()?;
/// assert_eq!(report.values, [(1, 0), (2, 0), (3, 2)].into());
/// assert_eq!((report.supersteps, report.messages), (2, 2));
/// assert_eq!(report.aggregates, [0, 2]);
/// # Ok::<(), String>(())
/// ```
pub struct Harness<P: Program> {
    program: P,
    /// Each has the numbers of its properties last.
    edges: Vec<(VertexId, VertexId, f64, Vec<Number>)>,
    vertex_properties: BTreeMap<VertexId, Vec<Number>>,
    vertices: Vec<VertexId>,
    tables: Tables,
    ids: Signedness,
    is_undirected: bool,
    superstep_limit: u64,
}

/// What a run in the [`Harness`] came to.
pub struct Report<P: Program> {
    pub values: BTreeMap<VertexId, P::Value>,
    pub supersteps: u64,
    /// One for each superstep, as the master step left it.
    pub aggregates: Vec<Aggregate<P>>,
    /// All that were sent.
    pub messages: u64,
}

impl<P: Program> Harness<P> {
    /// Makes a harness with an empty graph.
    pub fn new(program: P) -> Self {
        Harness {
            program,
            edges: Vec::new(),
            vertices: Vec::new(),
            tables: Tables::default(),
            ids: Signedness::Unsigned,
            vertex_properties: BTreeMap::new(),
            is_undirected: false,
            superstep_limit: DEFAULT_SUPERSTEP_LIMIT,
        }
    }

    /// Builds the program as a job would, from options such as `[("iterations", "3")]`.
    /// A graph with negative ids needs `(Parameters::SIGNED_IDS, "true")` among them.
    pub fn from_options(options: &[(&str, &str)]) -> Result<Self, String> {
        let is_signed = options.contains(&(Parameters::SIGNED_IDS, "true"));
        let ids = if is_signed { Signedness::Signed } else { Signedness::Unsigned };
        let options = options.iter().map(|&(name, value)| (name.into(), value.into()));
        Parameters::build(options.collect()).map(|program| Harness { ids, ..Harness::new(program) })
    }

    /// Adds edges of weight 1, each from a source to a target.
    pub fn edges(self, edges: impl IntoIterator<Item = (VertexId, VertexId)>) -> Self {
        self.weighted_edges(edges.into_iter().map(|(source, target)| (source, target, 1.0)))
    }

    pub fn weighted_edges(mut self, edges: impl IntoIterator<Item = (VertexId, VertexId, f64)>) -> Self {
        self.edges
            .extend(edges.into_iter().map(|(source, target, weight)| (source, target, weight, Vec::new())));
        self
    }

    /// Adds an edge of weight 1, with the numbers of its [properties](Program::properties) in the order of their declaration.
    pub fn edge_with(mut self, source: VertexId, target: VertexId, properties: &[Number]) -> Self {
        self.edges.push((source, target, 1.0, properties.to_vec()));
        self
    }

    /// Adds a vertex, with the numbers of its [properties](Program::properties) in the order of their declaration.
    pub fn vertex_with(mut self, id: VertexId, properties: &[Number]) -> Self {
        self.vertex_properties.insert(id, properties.to_vec());
        self.vertices([id])
    }

    /// Adds ids that are vertices even if they are in no edge.
    pub fn vertices(mut self, ids: impl IntoIterator<Item = VertexId>) -> Self {
        self.vertices.extend(ids);
        self
    }

    /// Adds values for [`Vertex::initial`](crate::Vertex::initial). To have the program told that there are any,
    /// give [`Self::from_options`] an `("initial", "")`.
    pub fn initial(mut self, values: impl IntoIterator<Item = (VertexId, impl Into<Number>)>) -> Self {
        self.tables.initial.extend(values.into_iter().map(|(id, value)| (id, value.into())));
        self
    }

    /// Sets the seeds, whose weights are scaled to sum to 1. Give [`Self::from_options`] a `("seeds", "")` too.
    pub fn seeds(mut self, seeds: impl IntoIterator<Item = (VertexId, f64)>) -> Self {
        self.tables.seeds.extend(seeds);
        self
    }

    /// Adds targets. Give [`Self::from_options`] a `("targets", "")` too.
    pub fn targets(mut self, ids: impl IntoIterator<Item = VertexId>) -> Self {
        self.tables.targets.extend(ids);
        self
    }

    /// Counts each edge in the other direction too.
    pub fn undirected(self) -> Self {
        Harness { is_undirected: true, ..self }
    }

    /// Fails a run that needs more, so that a test cannot hang. It is 100,000 unless set.
    pub fn superstep_limit(self, superstep_limit: u64) -> Self {
        Harness { superstep_limit, ..self }
    }

    /// The error is what would have failed the job. A panic in the program is passed on.
    pub fn run(&self) -> Result<Report<P>, String> {
        catch_unwind(AssertUnwindSafe(|| self.run_supersteps())).unwrap_or_else(|panic| {
            match panic.downcast::<Failure>() {
                Ok(failure) => Err(failure.0),
                Err(panic) => resume_unwind(panic),
            }
        })
    }

    fn run_supersteps(&self) -> Result<Report<P>, String> {
        let (program, mut vertices) = (&self.program, self.graph()?);
        let (vertex_count, given) = (vertices.len() as u64, self.tables.by_vertex(&vertices, self.ids)?);
        let mut superstep = Superstep { number: 0, vertex_count, aggregated: P::Aggregator::identity() };
        let (mut inboxes, mut responses) = (BTreeMap::new(), BTreeMap::new());
        let (mut aggregates, mut messages, mut history) = (Vec::new(), 0, Vec::new());
        while !inboxes.is_empty() || vertices.values().any(|vertex| !vertex.halted) {
            if superstep.number == self.superstep_limit {
                return Err(host::not_halted(superstep.number));
            }
            let (sent, mut aggregate) =
                self.compute(&superstep, &mut vertices, inboxes, &responses, &given, !history.is_empty());
            messages += sent.messages.values().map(|inbox| inbox.len() as u64).sum::<u64>();
            if !program.drops_unknown_ids() {
                if let Some(&id) = sent.messages.keys().find(|id| !vertices.contains_key(id)) {
                    return Err(host::unknown_target(self.ids.number(id), superstep.number));
                }
                if let Some(&id) = sent.requests.values().find(|id| !vertices.contains_key(id)) {
                    return Err(host::unknown_requested(self.ids.number(id), superstep.number));
                }
            }
            let has_requests = !sent.requests.is_empty();
            let respond = |(asker, of)| Some((asker, vertices.get(&of)?.value.clone()));
            responses = sent.requests.into_iter().filter_map(respond).collect();
            inboxes = sent.messages;
            let decision = superstep.run_master(program, &mut aggregate, !inboxes.is_empty());
            aggregates.push(aggregate.clone());
            if !sent.changes.is_empty() {
                if has_requests {
                    return Err(host::REQUEST_WITH_CHANGE.into());
                }
                history.push(changes::apply(
                    program,
                    self.ids,
                    superstep.number,
                    &sent.changes,
                    &mut vertices,
                    &mut inboxes,
                )?);
                superstep.vertex_count = vertices.len() as u64;
            }
            (superstep.number, superstep.aggregated) = (superstep.number + 1, aggregate);
            if decision.ends_job {
                break;
            }
            if decision.wakes_all {
                vertices.values_mut().for_each(|vertex| vertex.halted = false);
            }
        }
        if let Some(last) = superstep.number.checked_sub(1) {
            lumping::check_end(host::lumps_sinks_until(program), last)?;
        }
        let mut values = vertices.into_iter().map(|(id, vertex)| (id, vertex.value)).collect();
        changes::expand(program, history, &mut values);
        Ok(Report { values, supersteps: superstep.number, aggregates, messages })
    }

    fn graph(&self) -> Result<BTreeMap<VertexId, State<P::Value>>, String> {
        let mut vertices =
            BTreeMap::from_iter(self.vertices.iter().map(|&id| (id, State::<P::Value>::default())));
        let both_ways = self.is_undirected
            || self.program.is_undirected()
            || self.program.declarations().edges == Edges::Both;
        let properties = self.program.properties();
        for (&id, numbers) in &self.vertex_properties {
            let rows = Rc::make_mut(&mut vertices.entry(id).or_default().rows);
            rows.0[PropertyOwner::Vertex as usize].push(words_of(&properties.vertex, numbers)?);
        }
        for &(source, target, weight, ref numbers) in &self.edges {
            let words = words_of(&properties.edge, numbers)?;
            let weight = match self.program.declarations().weights {
                Weights::Ignored => 1.0,
                Weights::Any if !weight.is_nan() => weight,
                Weights::NonNegative if weight >= 0.0 => weight,
                _ => {
                    return Err(format!(
                        "the program refuses the weight {weight}, from {source} to {target}"
                    ));
                }
            };
            for (source, target) in
                std::iter::once((source, target)).chain(both_ways.then_some((target, source)))
            {
                add_edge(&mut vertices, source, Edge { target, weight });
                if !words.is_empty() {
                    let rows = Rc::make_mut(&mut vertices.entry(source).or_default().rows);
                    rows.0[PropertyOwner::Edge as usize].push([&[target], &words[..]].concat());
                }
            }
        }
        sort_edges(&mut vertices);
        vertices
            .values_mut()
            .for_each(|state| Rc::make_mut(&mut state.rows).0[PropertyOwner::Edge as usize].sort());
        match self.program.required_vertices().into_iter().find(|id| !vertices.contains_key(id)) {
            Some(id) => Err(format!("the program was given {}, which is not a vertex", self.ids.number(id))),
            None => Ok(vertices),
        }
    }

    /// Calls each vertex that is awake or has messages.
    fn compute(
        &self,
        superstep: &Superstep<P>,
        vertices: &mut BTreeMap<VertexId, State<P::Value>>,
        mut inboxes: BTreeMap<VertexId, Vec<P::Message>>,
        responses: &BTreeMap<VertexId, P::Value>,
        given: &BTreeMap<VertexId, Given>,
        has_changed: bool,
    ) -> (Sent<P::Message>, Aggregate<P>) {
        let (program, mut sent, mut aggregate) = (&self.program, Sent::default(), P::Aggregator::identity());
        let views = (program.declarations().views_neighbours && program.needs_views(&superstep.aggregated))
            .then(|| BTreeMap::from_iter(vertices.iter().map(|(&id, it)| (id, program.view(&it.value)))));
        for (&id, State { value, halted, edges, in_edges, rows }) in vertices {
            let Some(mut inbox) = inboxes.remove(&id).or((!*halted).then(Vec::new)) else { continue };
            inbox.sort_by(Datum::order);
            let (given, response) = (given.get(&id).copied().unwrap_or_default(), responses.get(&id));
            let mut mailboxes = Mailboxes {
                program,
                id,
                given,
                properties: (!has_changed).then(|| rows.clone() as _),
                neighbourhood: views.as_ref().map(|views| {
                    Rc::new(Neighbourhoods {
                        bounds: vec![0, edges.len() as u32],
                        mirrors: (0..edges.len() as u32).collect(),
                        weights: edges.iter().map(|edge| edge.weight).collect(),
                        ids: Vec::from_iter(edges.iter().map(|edge| edge.target)).into(),
                        views: Vec::from_iter(edges.iter().map(|edge| views[&edge.target].clone())).into(),
                    })
                }),
                edges,
                in_edges,
                response,
                sent: &mut sent,
            };
            let call = Call {
                superstep,
                host: &mut mailboxes,
                vertex: 0,
                out_degree: edges.len() as u64,
                edge: &|nth| {
                    *edges.get(nth as usize).unwrap_or_else(|| &in_edges[nth as usize - edges.len()])
                },
                value,
                aggregate: &mut aggregate,
            };
            let outcome = call.run_singly(program, &mut inbox.into_iter());
            if let Some(message) = outcome.to_neighbours {
                host::Host::send_to_neighbours(&mut mailboxes, 0, message);
            }
            *halted = outcome.halted;
        }
        (sent, aggregate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Declarations, Messages, NoCombiner, Sum, Vertex};

    /// Keeps its out-degree, and halts in the third superstep.
    struct Degree;

    impl Program for Degree {
        type Value = u64;
        type Message = ();
        type Combiner = NoCombiner;
        type Aggregator = ();

        fn new(_: &mut Parameters) -> Result<Self, String> {
            Ok(Degree)
        }

        fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
            *vertex.value = vertex.out_degree();
            if vertex.superstep() == 2 {
                vertex.vote_to_halt();
            }
        }
    }

    #[test]
    fn a_graph_may_be_undirected_and_have_lone_vertices() {
        let report =
            Harness::new(Degree).edges([(1, 2), (1, 3)]).vertices([3, 9]).undirected().run().unwrap();
        assert_eq!(report.values, [(1, 2), (2, 1), (3, 1), (9, 0)].into());
    }

    /// Keeps its out-degree, and says that edges lead both ways by one method or the other.
    struct BothWays {
        by_declarations: bool,
    }

    impl Program for BothWays {
        type Value = u64;
        type Message = ();
        type Combiner = NoCombiner;
        type Aggregator = ();

        fn new(_: &mut Parameters) -> Result<Self, String> {
            Ok(BothWays { by_declarations: false })
        }

        fn is_undirected(&self) -> bool {
            !self.by_declarations
        }

        fn declarations(&self) -> Declarations {
            let edges = if self.by_declarations { Edges::Both } else { Edges::Own };
            Declarations { edges, ..Declarations::of::<Self>() }
        }

        fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
            *vertex.value = vertex.out_degree();
            vertex.vote_to_halt();
        }
    }

    #[test]
    fn edges_lead_both_ways_however_the_program_says_so() {
        for by_declarations in [false, true] {
            let report = Harness::new(BothWays { by_declarations }).edges([(1, 2), (2, 3)]).run().unwrap();
            assert_eq!(report.values, [(1, 1), (2, 2), (3, 1)].into());
        }
    }

    /// Halts in superstep 1, and lumps its sinks until the given one.
    struct Lumps(u64);

    impl Program for Lumps {
        type Value = u64;
        type Message = u64;
        type Combiner = Sum<u64>;
        type Aggregator = ();

        fn new(_: &mut Parameters) -> Result<Self, String> {
            Ok(Lumps(0))
        }

        fn lumps_sinks_until(&self) -> u64 {
            self.0
        }

        fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
            if vertex.superstep() == 1 {
                vertex.vote_to_halt();
            }
        }
    }

    #[test]
    fn a_program_that_ends_while_it_lumps_its_sinks_fails_as_its_job_would() {
        let refusal = |until| Harness::new(Lumps(until)).edges([(1, 2)]).run().err();
        assert_eq!(refusal(2), None);
        assert!(refusal(3).unwrap().contains("until superstep 3, but it ended after superstep 1"));
    }

    #[test]
    fn a_run_that_needs_more_supersteps_than_its_limit_fails() {
        let run =
            |limit| Harness::new(Degree).vertices([1]).superstep_limit(limit).run().map(|it| it.supersteps);
        assert_eq!(run(3), Ok(3));
        assert_eq!(run(2), Err("the program has not halted after 2 supersteps".into()));
    }
}
