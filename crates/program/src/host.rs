//! The other side of the trait: what an engine, or a test harness, provides to run a program.

use std::collections::BTreeMap;

pub use crate::change::Change;
pub use crate::failure::Failure;
pub use crate::growth::{MemoryGuard, MemoryRequest, set_memory_guard, take_working_memory};
pub use crate::neighbourhoods::Neighbourhoods;
use crate::program::Unread;
pub use crate::program::{Decision, Given, Host, Outcome, Superstep};
pub use crate::properties::PropertySource;
use crate::{
    Aggregate, Declarations, Delivery, Edge, Edges, Fold, InEdges, Json, Master, Messages, Parameters,
    Program, Vertex, Weights,
};

impl<P: Program> Superstep<P> {
    /// The master step that follows this superstep, whose contributions came to `aggregated`.
    pub fn run_master(&self, program: &P, aggregated: &mut Aggregate<P>, has_messages: bool) -> Decision {
        P::Aggregator::carry(&self.aggregated, aggregated);
        let mut master = Master {
            aggregated,
            superstep: self.number,
            vertex_count: self.vertex_count,
            has_messages,
            decision: Decision::default(),
        };
        program.master(&mut master);
        master.decision
    }
}

/// Returns [`Program::lumps_sinks_until`], or 0 if the program's other declarations rule lumping out.
pub fn lumps_sinks_until<P: Program>(program: &P) -> u64 {
    let all @ Declarations { edges, in_edges, weights, delivery, combines, .. } = program.declarations();
    let reaches_sinks = all.sends_by_id || all.requests || all.views_neighbours || all.changes_graph;
    let is_plain = (edges, in_edges, weights, delivery)
        == (Edges::Out, InEdges::Ignored, Weights::Ignored, Delivery::NextSuperstep);
    if is_plain && combines && !reaches_sinks { program.lumps_sinks_until() } else { 0 }
}

/// Why a job fails that does not drop unknown ids.
pub fn unknown_target(id: i128, superstep: u64) -> String {
    unknown_id("sent a message to", id, superstep)
}

/// As [`unknown_target`], for a request.
pub fn unknown_requested(id: i128, superstep: u64) -> String {
    unknown_id("requested", id, superstep)
}

fn unknown_id(deed: &str, id: i128, superstep: u64) -> String {
    format!(
        "in superstep {superstep} the program {deed} {id}, which is not a vertex; list that id in --vertices, or \
         have the program declare drops_unknown_ids"
    )
}

/// Why a job fails that adds an edge to an id that is no vertex, or contracts a vertex with one.
pub fn unknown_in_change(id: i128, superstep: u64) -> String {
    format!(
        "in superstep {superstep} the program added an edge to {id} or contracted a vertex with it, but that is not a \
         vertex of the present graph"
    )
}

pub const REQUEST_WITH_CHANGE: &str = "a superstep that changes the graph cannot have requests";
pub const PROPERTIES_AFTER_CHANGE: &str =
    "properties can be read only if they are declared, and only until the graph changes";

/// Why a job fails that has run as many supersteps as it may.
pub fn not_halted(supersteps: u64) -> String {
    format!("the program has not halted after {supersteps} supersteps")
}

/// One call of the per-vertex function.
pub struct Call<'a, P: Program> {
    pub superstep: &'a Superstep<P>,
    pub host: &'a mut dyn Host<P>,
    pub vertex: usize,
    pub out_degree: u64,
    /// Gives the vertex's nth edge. Any listed in-edges follow the out-edges, reversed.
    /// It is apart from the host so that a vertex can send while it walks its edges.
    pub edge: &'a dyn Fn(u64) -> Edge,
    pub value: &'a mut P::Value,
    pub aggregate: &'a mut Aggregate<P>,
}

impl<'a, P: Program> Call<'a, P> {
    /// The call that `vertex` is in, for a program that hands it on to other code. That code keeps to
    /// [`Program::declarations`] unchecked.
    #[inline(always)]
    pub fn of(vertex: &'a mut Vertex<P>) -> Self {
        let Vertex { value, superstep, host, index, out_degree, edge, aggregate, .. } = vertex;
        Call {
            superstep,
            host: &mut **host,
            vertex: *index,
            out_degree: *out_degree,
            edge: *edge,
            value,
            aggregate,
        }
    }

    /// Calls the program for a vertex whose messages are combined in a `total`. Unless the vertex has `any` messages,
    /// the total must be the combiner's identity.
    #[inline(always)]
    pub fn run_combined(self, program: &P, total: P::Message, any: bool) -> Outcome<P::Message> {
        self.run(program, Unread::Combined { total, any })
    }

    /// Calls the program for a vertex that reads its `messages` one by one.
    #[inline(always)]
    pub fn run_singly(
        self,
        program: &P,
        messages: &mut dyn Iterator<Item = P::Message>,
    ) -> Outcome<P::Message> {
        self.run(program, Unread::Singly(messages))
    }

    /// Makes the second pass of a [batch](Program::BATCH_VERTICES) for this vertex.
    pub fn conclude(self, program: &P) -> Outcome<P::Message> {
        let mut vertex = self.into_vertex();
        program.conclude(&mut vertex);
        vertex.outcome
    }

    #[inline(always)]
    fn run(self, program: &P, unread: Unread<P::Message>) -> Outcome<P::Message> {
        let mut vertex = self.into_vertex();
        program.compute(&mut vertex, Messages { unread });
        vertex.outcome
    }

    #[inline(always)]
    fn into_vertex(self) -> Vertex<'a, P> {
        let Call { superstep, host, vertex: index, out_degree, edge, value, aggregate } = self;
        let outcome = Outcome { to_neighbours: None, halted: false };
        Vertex { value, superstep, host, index, out_degree, edge, aggregate, outcome }
    }
}

/// Every span of a job's history holds a copy of each value, so they are few and short.
const MOST_DESCRIBED_AGGREGATORS: usize = 16;
const MOST_DESCRIBED_CHARACTERS: usize = 64;

/// The name and the value of each aggregator, for people to read.
pub fn describe_aggregators<P: Program>(program: &P, aggregate: &Aggregate<P>) -> Vec<(String, String)> {
    let (names, mut values) = (program.aggregator_names(), Vec::new());
    P::Aggregator::describe(aggregate, &mut values);
    let named = |(nth, mut value): (usize, String)| {
        if let Some((cut, _)) = value.char_indices().nth(MOST_DESCRIBED_CHARACTERS) {
            value = format!("{}…", &value[..cut]);
        }
        (aggregator_name(&names, nth), value)
    };
    values.into_iter().take(MOST_DESCRIBED_AGGREGATORS).enumerate().map(named).collect()
}

/// The name and the value of each aggregator, for the job's report.
pub fn report_aggregators<P: Program>(program: &P, aggregate: &Aggregate<P>) -> Vec<(String, Json)> {
    let (names, mut values) = (program.aggregator_names(), Vec::new());
    P::Aggregator::report(aggregate, &mut values);
    values.into_iter().enumerate().map(|(nth, value)| (aggregator_name(&names, nth), value)).collect()
}

fn aggregator_name(names: &[&str], nth: usize) -> String {
    let Some(name) = names.get(nth) else { return format!("aggregator {nth}") };
    match names[..nth].iter().filter(|&earlier| earlier == name).count() {
        0 => (*name).to_owned(),
        earlier => format!("{name} ({})", earlier + 1),
    }
}

impl Parameters {
    /// Builds a program, refusing any option that it does not take.
    pub fn build<P: Program>(options: BTreeMap<String, String>) -> Result<P, String> {
        Parameters::take_all(options, P::new)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_two_aggregators_have_one_name() {
        let names = [0, 1, 2, 3].map(|nth| super::aggregator_name(&["total", "most", "total"], nth));
        assert_eq!(names, ["total", "most", "total (2)", "aggregator 3"]);
    }
}
