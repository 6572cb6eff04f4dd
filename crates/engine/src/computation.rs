//! The engine with the program's types erased, so that nothing above it is compiled once a program.

use std::ops::Range;
use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::{
    Declarations, Delivery, Edges, InEdges, NamedColumn, Output, ParallelEdges, Program, Properties,
    PropertyOwner, Routes, Rows, VertexId, Weights,
};
use lockstep_protocol::{CheckpointId, CodeKind, JobSpec, Layout, Position, Span, Summary};

use crate::{
    AttemptContext, Compression, GraphLoader, InitialValues, Links, Plan, ReadPieces, ReplayLog, Result,
    Spent, Spill, WritePieces,
};

pub trait AnyProgram: Send + Sync {
    fn program_info(&self) -> ProgramInfo;

    /// An interpreted program is given this before it starts, and `None` once the attempt is over.
    fn set_context(&self, _context: Option<AttemptContext>) {}

    /// A computation at the start of superstep 0.
    fn start(self: Arc<Self>, plan: Arc<Plan>, settings: Settings) -> Result<Box<dyn Computation>>;
}

/// What a program declares.
pub struct ProgramInfo {
    pub edges: Edges,
    pub is_undirected: bool,
    pub in_edges: InEdges,
    pub weights: Weights,
    pub properties: Properties,
    pub has_combiner: bool,
    /// Whether its messages are floats that are added up, with no error declared. Their sums' last bits then change with the workers.
    pub has_unbounded_sums: bool,
    pub any_order: bool,
    /// Messages or requests.
    pub sends_by_id: bool,
    pub requests: bool,
    pub views_neighbours: bool,
    pub changes_graph: bool,
    pub parallel_edges: ParallelEdges,
    /// Whether it only folds over components, so that its graph is contracted rather than laid out.
    pub contracts: bool,
    /// The output's columns after `id`, without any rows.
    pub columns: Vec<NamedColumn>,
    pub id_columns: Vec<&'static str>,
    pub id_aggregators: Vec<&'static str>,
    pub required_vertices: Vec<VertexId>,
    pub supersteps: Option<u64>,
    pub lumps_sinks_until: u64,
    /// The sizes of a value and of a message.
    pub value_bytes: u64,
    pub message_bytes: u64,
    pub growth_by_seeds: Option<(u64, u64)>,
    pub routes: Option<Routes>,
}

impl ProgramInfo {
    /// Returns the declarations of `P`, without those that depend on the program's options.
    pub fn of<P: Program>() -> ProgramInfo {
        ProgramInfo::declared::<P>(Declarations::of::<P>())
    }

    pub(crate) fn declared<P: Program>(declarations: Declarations) -> ProgramInfo {
        let Declarations { edges, in_edges, weights, delivery, combines, sends_by_id, requests, .. } =
            declarations;
        ProgramInfo {
            edges,
            is_undirected: false,
            in_edges,
            weights,
            has_combiner: combines,
            has_unbounded_sums: false,
            any_order: delivery == Delivery::AnyOrder,
            sends_by_id: sends_by_id || requests,
            requests,
            views_neighbours: declarations.views_neighbours,
            changes_graph: declarations.changes_graph,
            parallel_edges: ParallelEdges::Keep,
            contracts: false,
            columns: P::Value::columns(&[]),
            id_columns: Vec::new(),
            id_aggregators: Vec::new(),
            properties: Properties::default(),
            required_vertices: Vec::new(),
            supersteps: None,
            lumps_sinks_until: 0,
            growth_by_seeds: None,
            routes: None,
            value_bytes: size_of::<P::Value>() as u64,
            message_bytes: size_of::<P::Message>() as u64,
        }
    }

    /// Returns the size of a vertex's row of properties, and of an edge's.
    pub fn property_bytes(&self) -> [u64; 2] {
        [PropertyOwner::Vertex, PropertyOwner::Edge].map(|owner| match self.properties.of(owner) {
            [] => 0,
            _ => (self.properties.row_words(owner) * size_of::<u64>()) as u64,
        })
    }

    /// Whether a job's vertices may settle within a superstep, rather than keep to strict ones.
    pub fn may_settle(&self, spec: &JobSpec) -> bool {
        self.any_order && self.properties.is_empty() && spec.combine && !spec.strict
    }

    /// Whether a job's strict supersteps can be [replayed](Computation::replay). Its code must be known to be deterministic, and its
    /// vertices must talk only by combined messages to all their neighbours. Sums of floats that declare no error would differ in the second run.
    pub fn may_replay(&self, spec: &JobSpec) -> bool {
        let is_deterministic = spec.program.code.is_none_or(|code| code.kind == CodeKind::Library);
        let only_broadcasts = self.in_edges == InEdges::Ignored
            && !(self.sends_by_id || self.views_neighbours || self.changes_graph || self.contracts);
        let combines = self.has_combiner && spec.combine && !self.has_unbounded_sums;
        is_deterministic
            && only_broadcasts
            && combines
            && !spec.repeatable
            && spec.checkpoint_every != Some(0)
    }

    /// Whether no id is used as an address, so that the vertices may have others than the user's.
    pub fn allows_renumbering(&self) -> bool {
        !self.sends_by_id
            && !self.views_neighbours
            && !self.changes_graph
            && self.edges != Edges::Own
            && !self.in_edges.are_listed()
            && self.properties.is_empty()
    }

    /// Whether the edges of a hub may lie with their targets. The lists of in-edges bring them together again.
    pub fn allows_split_hubs(&self) -> bool {
        (self.edges != Edges::Own || self.in_edges.are_listed()) && !self.views_neighbours
    }

    /// Sums of parallel edges are weights even if the input's are ignored.
    pub fn has_weights_once_changed(&self) -> bool {
        self.weights != Weights::Ignored || self.parallel_edges == ParallelEdges::Sum
    }

    /// The layout on which a job runs best.
    pub fn layout(&self, spec: &JobSpec) -> Layout {
        Layout {
            both_ways: self.edges == Edges::Both || self.is_undirected || spec.input.undirected,
            split_hubs: self.allows_split_hubs(),
            regions: self.may_settle(spec),
            // Whether they are found depends on the memory at hand, and changes the order of sums.
            communities: self.allows_renumbering() && !spec.repeatable,
        }
    }
}

pub struct Settings {
    /// Only for a program that takes messages in any order. It needs the memory for an index, and no mirrors.
    pub settle: bool,
    /// Only for a program with a combiner, on a plan that has mirrors.
    pub combine: bool,
    /// Whether the job may depart from strict supersteps: by [early messages](Program::takes_messages_early), which also need `combine`,
    /// or by having its [triangles](Program::TRIANGLES) counted without any.
    pub may_deliver_early: bool,
    /// Unless this is none, all members must have the memory for their mirrors' histories.
    pub compression: Compression,
    /// Whether there is memory to index edges by sender, or to queue all vertices of a job that settles.
    pub has_memory_for_index: bool,
    pub spill: Arc<Spill>,
    /// Freed after superstep 0.
    pub initial: InitialValues,
    /// A program that contracts its graph starts from these, unless it is restored.
    pub links: Links,
    /// A program that changes its graph needs this.
    pub loader: Option<Box<dyn GraphLoader>>,
}

impl Settings {
    /// Returns those that are not tied to the input.
    pub(crate) fn for_another_graph(&self) -> Settings {
        let (initial, links) = Default::default();
        Settings { spill: self.spill.clone(), initial, links, loader: None, ..*self }
    }
}

/// One member's part in running a program. All members make the same calls with a mesh, in the same
/// order. After an error a computation is good for nothing.
pub trait Computation: Send + Sync {
    fn position(&self) -> Position;

    /// Runs one superstep. `vote` is asked just before the barrier.
    fn step(&mut self, mesh: &Mesh, vote: &dyn Fn() -> bool) -> Result<Step>;

    /// The times and bytes of the supersteps that members told each other of in the latest step or snapshot.
    fn latest_costs(&self) -> &[Span];

    /// Returns the aggregators' names, and their values after the last superstep.
    fn aggregators(&self) -> Vec<(String, String)>;

    /// Streams the state at the start of the next superstep to `write`, from several threads. Returns the header, which is the
    /// same on all members: the position, the aggregate and, for a job that settles, the priority threshold.
    fn save(&mut self, mesh: &Mesh, write: &WritePieces) -> Result<Vec<u8>>;

    /// Takes up the state of snapshots that any members took of the same superstep. It does not wait for peers: if
    /// the snapshots left their inboxes out, the next step first sends those messages again.
    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()>;

    /// Catches up with the members' logs, and then logs each superstep until it is dropped. The job must [allow
    /// that](ProgramInfo::may_replay), and the computation must just have `resumed` from that checkpoint or from the start.
    ///
    /// Returns the supersteps that it has replayed, which may be none. If one has turned out otherwise than it first did, all members get
    /// `None`. They must then drop their computations and clear their logs, but their plans can serve others.
    fn replay(
        &mut self,
        _mesh: &Mesh,
        _log: &Arc<ReplayLog>,
        _resumed: Option<CheckpointId>,
    ) -> Result<Option<Vec<Span>>> {
        Ok(Some(Vec::new()))
    }

    /// The results of some vertices of one of the plan's shards.
    fn results(&self, shard: usize, vertices: Range<usize>) -> Rows;

    /// Divides a shard's vertices into ranges that have one vertex, or no more than `most_rows` of [results](Self::results).
    fn batches(&self, shard: usize, most_rows: usize) -> Box<dyn Iterator<Item = Range<usize>> + '_>;

    /// Returns what the values own on the heap, by looking at each.
    fn heap_bytes(&self) -> u64;

    /// See [`Program::growth`].
    fn growth(&self, held_bytes: u64) -> Option<u64>;

    /// What the job's report says of the aggregate after the last superstep.
    fn summary(&self) -> Summary;
}

/// This member's view of one superstep.
pub struct Step {
    /// Whether all members voted yes.
    pub unanimous: bool,
    /// How often all members together have called the program.
    pub calls: u64,
    /// How many messages all members together have sent.
    pub messages: u64,
    pub network_bytes: u64,
    pub network_bytes_between_machines: u64,
    pub spent: Spent,
    /// The work is counted in units of about one edge.
    pub work: u64,
}
