//! The [`Program`] trait, and the types that its methods take. Those are generic over the program, so they are defined with it.
//! Their methods are in `vertex.rs`, `master.rs` and `host.rs`.

use std::rc::Rc;

use crate::change::Change;
use crate::neighbourhoods::Neighbourhoods;
use crate::properties::PropertySource;
use crate::{
    Combiner, Datum, Declarations, Delivery, Edges, Fold, InEdges, Number, Output, ParallelEdges, Parameters,
    Precision, Properties, Routes, Rows, TriangleCount, TriangleCredit, VertexId, Weights,
};

/// What the vertices of program `P` add up in one superstep, and all read in the next.
pub type Aggregate<P> = <<P as Program>::Aggregator as Fold>::Item;

/// A vertex program. After a failure some supersteps run again, so `compute` should depend on nothing
/// but its arguments, and change nothing but its vertex.
pub trait Program: Sized + Send + Sync + 'static {
    /// A vertex's state, and in the end its result. It starts as the default.
    type Value: Datum + Output;
    type Message: Datum;
    /// How messages to one vertex may be merged on their way, or [`NoCombiner`](crate::NoCombiner). The engine merges
    /// some, all or none, so the result must not depend on which.
    type Combiner: Combiner<Self::Message>;
    /// A [`Fold`], a tuple of them for several aggregators, or `()` for none.
    type Aggregator: Fold;

    // Declare `Both` if direction means nothing to the program, and `Own` if it must read its edges one by
    // one. Neither has a measured gain. They are off because `Out` lets the engine place edges most freely,
    // while `Own` costs an index by sender and leaves hubs whole. See journal/built-in-programs.md and
    // journal/placement.md.
    const EDGES: Edges = Edges::Out;
    // Declare in-edges if the program needs them. The gain over doubling the input was not measured.
    // They are off because they take an index, and memory for each distinct target of a worker's edges.
    // See journal/in-edges.md.
    const IN_EDGES: InEdges = InEdges::Ignored;
    // Declare weights if the program uses them, and `NonNegative` if a negative one would spoil its answer.
    // There is no measured gain. They are off so that other programs neither read nor keep them. No journal
    // entry covers the default; docs/programs.md describes weights.
    const WEIGHTS: Weights = Weights::Ignored;
    // `AnyOrder` saves supersteps on long graphs: `bfs` on `road24` took 69 and 1.0 s, against 8,192 and
    // 11.5 s (4 workers of 4 threads, one run, journal/built-in-programs.md). It is off because it is right
    // only if the order of messages cannot change the result. Declare it if that holds. See
    // journal/settling.md.
    const DELIVERY: Delivery = Delivery::NextSuperstep;
    /// Whether it calls [`Vertex::send`]. If not, the engine may renumber vertices to keep neighbours together.
    // Declare this only if the program needs it; there is no measured gain. It is off because renumbering
    // matters where ids have no locality: `sssp` on a scrambled `road24` took 10.6 s without it, against
    // 0.4 s with the ids in order (16 one-thread workers, one run). See journal/regions.md.
    const SENDS_BY_ID: bool = false;
    /// Whether it calls [`Vertex::request`], which takes memory for each vertex and also rules out renumbering.
    // Requests let components finish a shuffled chain of ten million in 45 to 49 supersteps, where passing labels
    // along edges took one for each vertex. They are off because they take about 80 bytes a vertex and a
    // second round on the network. Declare them if vertices must read others that are not their neighbours.
    // See journal/components.md.
    const REQUESTS: bool = false;
    /// Whether it calls [`Vertex::neighbours`]. All edges of a vertex then stay on its worker, however many they are.
    // Declare this if a vertex needs a datum of each neighbour and no combiner can merge those. It spares a sorted
    // message for each edge; `louvain` was not built the other way, so the gain is not measured. It is off because it takes
    // a second copy of the edges. See journal/louvain.md.
    const VIEWS_NEIGHBOURS: bool = false;
    /// Whether it calls [`Vertex::remove_edges`], [`Vertex::add_edge`], [`Vertex::contract_with`] or [`Vertex::remove`].
    ///
    /// The barrier applies a superstep's changes in that order, and then merges [parallel edges](Self::parallel_edges).
    /// All vertices of the new graph are active. The output still has a row for each vertex of the input.
    /// A superstep that changes the graph cannot have requests, and a changed graph has no properties.
    // Declare this only if the program needs it. It is off because it rules out renumbering, and because checkpoints
    // then hold the changed graph. See journal/changing-the-graph.md.
    const CHANGES_GRAPH: bool = false;
    /// Asks the engine to count each vertex's [triangles](Vertex::triangles) before superstep 0. The program must declare
    /// [`Edges::Own`] and [`InEdges::Listed`].
    // This is several times as quick as sending lists of neighbours. It is off because few programs have a use for it. See
    // journal/triangles.md.
    const TRIANGLES: Option<TriangleCredit> = None;

    /// Unless this is 0, strict supersteps call about so many vertices at a time, in two passes. After [`Self::begin_batch`],
    /// `compute` only notes the arguments of each call. Then [`Self::conclude`] acts for the same vertices, in the same order and
    /// on the same thread. This is for a program that runs in another process.
    #[doc(hidden)]
    const BATCH_VERTICES: usize = 0;

    /// Builds the program from the job's options. An option that is not taken is a usage error.
    fn new(parameters: &mut Parameters) -> Result<Self, String>;

    /// The per-vertex function. Mark it `#[inline]`, so that it becomes part of the engine's loop.
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>);

    /// See [`Self::BATCH_VERTICES`]. An earlier batch of this thread may have been cut short.
    #[doc(hidden)]
    fn begin_batch(&self) {}

    /// See [`Self::BATCH_VERTICES`]. The first pass ends early if this says so, which it does not before the first call.
    #[doc(hidden)]
    fn is_batch_full(&self) -> bool {
        false
    }

    /// See [`Self::BATCH_VERTICES`]. If the engine has failed meanwhile, `compute` may not have been called for the vertex.
    #[doc(hidden)]
    fn conclude(&self, _vertex: &mut Vertex<Self>) {}

    /// Whether every edge leads both ways, as with [`Edges::Both`], although the program declares [`Edges::Own`].
    fn is_undirected(&self) -> bool {
        false
    }

    /// Runs after each superstep, to read its aggregators, broadcast values, or end the job. Every worker runs
    /// it on the same aggregate, so it must depend on nothing else. It keeps its state in a [`Broadcast`](crate::Broadcast).
    fn master(&self, _master: &mut Master<Self>) {}

    /// Whether the master step or the merging of aggregates can come out differently on each worker, as by random numbers. All
    /// workers then take the first one's outcome, which costs a round in each strict superstep.
    #[doc(hidden)]
    fn master_may_vary(&self) -> bool {
        false
    }

    /// Whether a message to an id that is no vertex is dropped, and a request for one has no response.
    /// If not, either fails the job. A dropped message counts as sent and as received.
    // Turn this on if the program sends to ids that may not exist; there is no measured gain. It is off so
    // that a wrong id fails the job and is named. See journal/program-trait.md.
    fn drops_unknown_ids(&self) -> bool {
        false
    }

    /// What a message to all neighbours becomes on an edge of this weight. Called only when
    /// [`Self::WEIGHTS`] is not `Ignored`.
    fn along_edge(&self, message: Self::Message, _weight: f64) -> Self::Message {
        message
    }

    /// With [`Delivery::AnyOrder`], lower ones are delivered sooner. This changes how much work a job
    /// takes, never its result.
    // This saves work that a later message would undo. Its gain apart from that of `AnyOrder` was not measured.
    // It is off because the engine cannot see into a message. Override it if some messages should go first, as
    // short distances should. See journal/settling.md.
    fn priority(&self, _message: &Self::Message) -> f64 {
        0.0
    }

    /// With [`Delivery::AnyOrder`], whether `message` can change nothing at a vertex that has `value`,
    /// now or later. The engine may then drop it, and save a call.
    // With this, `sssp` on `road24` took 0.27 to 0.35 s against 0.43 to 0.50 (16 one-thread workers, three
    // runs each). It is off because the engine cannot see into a value. Override it in any program that
    // settles and can tell. See journal/settling.md.
    fn is_superseded(&self, _message: &Self::Message, _value: &Self::Value) -> bool {
        false
    }

    /// Whether the messages that are sent in this `superstep`, which starts with this aggregate, may be read within it. The engine
    /// may then call a vertex several times, each with some of its messages, and a thin frontier crosses many edges between two
    /// barriers. Each call adds to the aggregate. This has an effect only on a program with a combiner and without views.
    // With this, `scc` on roads takes far fewer supersteps. It is off because it is right only if the order of messages cannot change
    // the result. Declare it for the phases of which that holds. See journal/thin-frontiers.md.
    fn takes_messages_early(&self, _superstep: u64, _aggregated: &Aggregate<Self>) -> bool {
        false
    }

    /// Whether a vertex with this `value` would only vote to halt, if it were called without messages in the superstep that starts with
    /// this aggregate. [`Master::wake_all`] may then leave it asleep.
    // This spares `kcore` a call of each peeled vertex for each `k`. It is off because the engine cannot see into a value. Override
    // it if the program wakes all vertices often. See journal/thin-frontiers.md.
    fn is_idle(&self, _value: &Self::Value, _aggregated: &Aggregate<Self>) -> bool {
        false
    }

    /// Returns what a vertex with this `value` shows in [`Vertex::neighbours`]. It has the type of a message, but is never
    /// combined.
    fn view(&self, _value: &Self::Value) -> Self::Message {
        Self::Message::default()
    }

    /// Whether vertices call [`Vertex::neighbours`] in the superstep that starts with this aggregate. Views are sent only then.
    fn needs_views(&self, _aggregated: &Aggregate<Self>) -> bool {
        true
    }

    /// Returns what each [change of the graph](Self::CHANGES_GRAPH) makes of parallel edges.
    fn parallel_edges(&self) -> ParallelEdges {
        ParallelEdges::Keep
    }

    /// Gives a vertex that was [contracted](Vertex::contract_with) into another its result, once the job has ended. Its `own`
    /// value is the one that it had then. By default it takes the result `of_group`.
    fn expand(&self, own: &mut Self::Value, of_group: &Self::Value) {
        own.clone_from(of_group);
    }

    /// The constants above, which few programs need to override. One that learns its needs only when it is built
    /// may, but can use weights and settle only if its constants say so too.
    #[inline]
    fn declarations(&self) -> Declarations {
        Declarations::of::<Self>()
    }

    /// The bytes that a value and a message usually own on the heap, which a job then counts towards `--memory` before
    /// it starts.
    fn heap_bytes(&self) -> (usize, usize) {
        (0, 0)
    }

    /// If values grow, returns what those of a worker's `vertices` may own on the heap by the end, for a refusal's advice. They
    /// now own `held_bytes`. Unless it returns 0, the worker measures the values after the superstep that starts with
    /// this aggregate, and makes room to save them. They ask for their own with [`reserve_memory`](crate::reserve_memory).
    fn growth(&self, _aggregated: &Aggregate<Self>, _vertices: u64, _held_bytes: u64) -> Option<u64> {
        None
    }

    /// Bounds how many [rows](Self::rows) a value gives, so that the output is made in batches of a limited size.
    fn most_rows(&self, _value: &Self::Value, _aggregated: &Aggregate<Self>) -> usize {
        1
    }

    /// If the job's seeds decide the [growth](Self::growth), returns what the value of a target may come to own: so many bytes,
    /// and so many more for each seed. Without a table of targets, that is any value. A refusal's advice allows for it.
    fn growth_by_seeds(&self) -> Option<(u64, u64)> {
        None
    }

    /// Lets the engine find the program's rows by searches of its own, where the graph fits each worker.
    #[doc(hidden)]
    fn routes(&self) -> Option<Routes> {
        None
    }

    /// The columns of the input that it reads, with [`Vertex::property`] and [`Vertex::edge_properties`]. A program that has
    /// any keeps to strict supersteps.
    fn properties(&self) -> Properties {
        Properties::default()
    }

    /// Ids that the options name. The job fails before its first superstep if one is no vertex.
    fn required_vertices(&self) -> Vec<VertexId> {
        Vec::new()
    }

    /// The columns of its output whose values are ids of vertices. They are written in the input's type, as `id` is.
    fn id_columns(&self) -> Vec<&'static str> {
        Vec::new()
    }

    /// The rows that some vertices give in the output, once the job has ended with this aggregate. By default each
    /// gives one. A program may leave vertices out, or give one several rows.
    fn rows(&self, values: &[Self::Value], _aggregated: &Aggregate<Self>) -> Rows {
        Rows { vertices: None, columns: Self::Value::columns(values) }
    }

    /// Whether a job that has ended with this aggregate has reached its tolerance, if it has one. The report says so.
    fn has_converged(&self, _aggregated: &Aggregate<Self>) -> Option<bool> {
        None
    }

    /// What the job page and the report call the aggregators, in the order in which they are written in [`Self::Aggregator`].
    /// Those without a name are numbered, and a second `total` is `total (2)`.
    fn aggregator_names(&self) -> Vec<&'static str> {
        Vec::new()
    }

    /// The names of the aggregators that hold only ids of vertices. If ids are strings, the report has those.
    fn id_aggregators(&self) -> Vec<&'static str> {
        Vec::new()
    }

    /// How exact its results must be. A program that allows an error sends fewer bytes between machines.
    // Rounding halved PageRank's bytes on `web24`, and 50 iterations took 10.1 s against 14.5 (16 workers,
    // links of 200 Mbit/s, one run each). It is off because the engine cannot check the promise that it rests
    // on. Allow it if the program keeps the promise of `Precision::NonNegative`. See journal/compression.md.
    fn precision(&self) -> Precision {
        Precision::Exact
    }

    /// Lets the engine round small sums more coarsely, within the same [`Self::precision`]. The program promises that a
    /// vertex uses the sum of its messages only after adding at least this much divided by the number of vertices.
    /// For PageRank with the damping `d`, that is `(1 - d) / d`. It has no effect on a program that changes its graph.
    // This saves a sixth of PageRank's bytes between 16 machines. It is off because the engine cannot check the
    // promise. Declare it if the program keeps that promise. See journal/teleport.md.
    fn teleport(&self) -> f64 {
        0.0
    }

    /// Lets the engine skip the *sinks*, which are the vertices without out-edges, and the edges that lead to them. The job
    /// must reach the superstep that this returns, and from that one on everything is as if nothing had been skipped.
    ///
    /// For the supersteps between 0 and that one, the program promises that sinks are interchangeable. A sink does not vote to
    /// halt, and neither its new value nor what it aggregates depends on its id, its properties or its old value. All sinks
    /// together also aggregate the same whichever of them get the messages, as they do PageRank's dangling rank. An aggregator
    /// that breaks these rules, such as the sum of all changes, may be shown but must decide nothing until then.
    ///
    /// This has an effect only on a program with a combiner and none of the constants above, and never with `--repeatable`.
    // Lumping saves a quarter of PageRank's bytes and of its work on `web24`. It is off because the engine cannot
    // check the promise. Declare it if the program keeps that promise. See journal/sinks.md.
    fn lumps_sinks_until(&self) -> u64 {
        0
    }

    /// How many supersteps the job will take, if that is known. The engine shows progress by it, and spreads the error
    /// that [`Self::precision`] allows over them. It also decides whether it pays to look for locality in the graph.
    /// A wrong number costs time, and never accuracy.
    // A number lets a long job renumber by communities: 50 iterations on a scrambled `web24` took 10.3 to
    // 12.1 s against 16.2 to 16.8 (16 one-thread workers, three runs on a busy machine, before the faster
    // edge loop). There is none by default because only the program knows it. Give it if it is known. See
    // journal/communities.md.
    fn supersteps(&self) -> Option<u64> {
        None
    }
}

impl Declarations {
    /// Does not compile unless they [agree](Self::agree).
    pub const fn of<P: Program>() -> Declarations {
        const {
            let declarations = Declarations {
                edges: P::EDGES,
                in_edges: P::IN_EDGES,
                weights: P::WEIGHTS,
                delivery: P::DELIVERY,
                combines: <P::Combiner as Combiner<P::Message>>::COMBINES,
                sends_by_id: P::SENDS_BY_ID,
                requests: P::REQUESTS,
                views_neighbours: P::VIEWS_NEIGHBOURS,
                changes_graph: P::CHANGES_GRAPH,
            };
            assert!(
                declarations.agree(),
                "a program with Delivery::AnyOrder has a combiner, sends only to all neighbours, ignores in-edges, and \
                 neither views neighbours nor changes the graph"
            );
            declarations
        }
    }
}

/// The vertex for which [`Program::compute`] is called.
pub struct Vertex<'a, P: Program> {
    pub value: &'a mut P::Value,
    pub(crate) superstep: &'a Superstep<P>,
    pub(crate) host: &'a mut dyn Host<P>,
    pub(crate) index: usize,
    pub(crate) out_degree: u64,
    pub(crate) edge: &'a dyn Fn(u64) -> Edge,
    pub(crate) aggregate: &'a mut Aggregate<P>,
    pub(crate) outcome: Outcome<P::Message>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    pub target: VertexId,
    /// 1 if the input gives none, or the program ignores weights.
    pub weight: f64,
}

/// The messages sent to a vertex in the superstep before. They are a stream, as they may not fit in
/// memory, and their order does not depend on their arrival. Those left unread are dropped.
pub struct Messages<'a, P: Program> {
    pub(crate) unread: Unread<'a, P::Message>,
}

pub(crate) enum Unread<'a, M> {
    /// The `total` is the combiner's identity unless there are `any`. Which vertices have any follows no
    /// pattern, so a program that only wants the total is spared a branch that would often be mispredicted.
    Combined {
        total: M,
        any: bool,
    },
    Singly(&'a mut dyn Iterator<Item = M>),
}

/// The argument of [`Program::master`].
///
/// ```
/// use lockstep_program::{Broadcast, Harness, Master, Messages, NoCombiner, Parameters, Program, Sum, Vertex};
///
/// /// Doubles a step until the vertices have climbed 100 in all.
/// struct Climb;
///
/// impl Program for Climb {
///     type Value = u64;
///     type Message = ();
///     type Combiner = NoCombiner;
///     /// All heights, and the step.
///     type Aggregator = (Sum<u64>, Broadcast<u64>);
///
///     fn new(_: &mut Parameters) -> Result<Self, String> {
///         Ok(Climb)
///     }
///
///     fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
///         *vertex.value += vertex.aggregated().1;
///         vertex.aggregate((*vertex.value, 0));
///     }
///
///     fn master(&self, master: &mut Master<Self>) {
///         let (heights, step) = *master.aggregated;
///         master.aggregated.1 = (2 * step).max(1);
///         if heights >= 100 {
///             master.end_job();
///         }
///     }
/// }
///
/// let report = Harness::new(Climb).edges([(1, 2)]).run()?;
/// assert_eq!((report.values[&1], report.supersteps), (63, 7));
/// # Ok::<(), String>(())
/// ```
pub struct Master<'a, P: Program> {
    /// The fold of the superstep that has just ended. Vertices read in the next whatever is left here.
    pub aggregated: &'a mut Aggregate<P>,
    pub(crate) superstep: u64,
    pub(crate) vertex_count: u64,
    pub(crate) has_messages: bool,
    pub(crate) decision: Decision,
}

/// What a master step has decided.
#[derive(Clone, Copy, Default)]
pub struct Decision {
    pub ends_job: bool,
    pub wakes_all: bool,
}

/// What all vertices see in one superstep.
pub struct Superstep<P: Program> {
    pub number: u64,
    pub vertex_count: u64,
    pub aggregated: Aggregate<P>,
}

/// What the job's tables say of one vertex.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Given {
    pub initial: Option<Number>,
    pub seed_weight: Option<f64>,
    pub is_target: bool,
}

/// The less usual things that a vertex asks for. `vertex` is the host's own index.
pub trait Host<P: Program> {
    fn id(&self, vertex: usize) -> VertexId;
    /// Returns what the job gives a vertex at its start, and may be called only in superstep 0.
    fn given(&self, vertex: usize) -> Given;
    fn properties(&self) -> &Rc<dyn PropertySource>;
    /// Whether the properties that the program has declared can still be read.
    fn has_properties(&self) -> bool {
        true
    }
    fn send(&mut self, to: VertexId, message: P::Message);
    /// For all but the last such message of a call, which is in its [`Outcome`].
    fn send_to_neighbours(&mut self, vertex: usize, message: P::Message);
    fn in_degree(&self, vertex: usize) -> u64;
    fn send_to_in_neighbours(&mut self, vertex: usize, message: P::Message);
    fn request(&mut self, vertex: usize, of: VertexId);
    fn response(&self, vertex: usize) -> Option<&P::Value>;
    /// Returns `None` in a superstep without views.
    fn neighbourhoods(&self) -> Option<&Rc<Neighbourhoods<P::Message>>> {
        None
    }
    fn triangles(&self, _vertex: usize) -> Option<TriangleCount> {
        None
    }
    fn change(&mut self, _vertex: usize, _change: Change) {
        unreachable!("only strict supersteps change the graph")
    }
}

/// The usual things that a call leaves behind, returned by value so that they stay in registers.
pub struct Outcome<M> {
    pub to_neighbours: Option<M>,
    pub halted: bool,
}
