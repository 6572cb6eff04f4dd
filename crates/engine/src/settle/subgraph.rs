//! The vertices that one thread settles, and the loop that calls the program for them.

use std::rc::Rc;
use std::sync::Arc;

use lockstep_program::host::{Call, Given, Host, PropertySource, Superstep};
use lockstep_program::{Aggregate, Combiner, Datum, Fold, Program, VertexId};

use super::adjacency::Adjacency;
use super::mailboxes::{Mailboxes, queue_capacity};
use super::queue::Key;
use super::threshold::{self, FrontierStats};
use crate::bits::Set;
use crate::cache::{prefetch_past, scattered};
use crate::calls::ComputeScope;
use crate::snapshot::Writer;
use crate::{Caller, InitialValues, Plan, Result, Watched, bits, snapshot};

/// What a message costs that leaves the subgraph, in edges within it.
const GHOST_WORK: u64 = 8;

pub struct Subgraph<P: Program> {
    pub adjacency: Adjacency,
    pub values: Vec<P::Value>,
    pub mailboxes: Mailboxes<P>,
    /// The vertices that have not voted to halt.
    awake: Vec<u64>,
    /// A worklist of the vertices that have not halted. It may also hold some that have halted since they were added.
    /// Superstep 0 calls every vertex, and does not read it.
    active_list: Vec<u32>,
    /// The vertices that have sent in this attempt, superstep 0 aside.
    senders: Vec<u64>,
}

/// What one superstep came to.
pub struct SubgraphOutcome<P: Program> {
    pub aggregate: Aggregate<P>,
    pub calls: u64,
    pub sent: u64,
    /// The messages that hubs have sent, each with its hub's number.
    pub from_hubs: Vec<(u32, P::Message)>,
    /// The work of the calls of vertices that were awake. They are made whatever the threshold, so the frontier leaves them out.
    pub awake_work: u64,
    pub frontier: FrontierStats,
    pub any_awake: bool,
    /// Whether any message is held back.
    pub any_held: bool,
}

/// What all subgraphs work from in one superstep.
pub struct SuperstepContext<'a, P: Program> {
    pub program: &'a P,
    pub plan: &'a Arc<Plan>,
    pub superstep: Watched<Superstep<P>>,
    pub initial: InitialValues,
    pub threshold: Key,
}

impl<P: Program> Subgraph<P> {
    pub fn new(adjacency: Adjacency, has_room_for_queue: bool) -> Self {
        let vertices = adjacency.vertices();
        Subgraph {
            values: scattered(P::Value::default(), vertices),
            mailboxes: Mailboxes::new(&adjacency, queue_capacity(vertices, has_room_for_queue)),
            awake: bits::none(vertices),
            active_list: Vec::new(),
            senders: bits::none(vertices),
            adjacency,
        }
    }

    /// Calls each vertex that is awake, then each that has messages within the threshold until none has. What leaves
    /// the subgraph waits at its ghosts.
    pub fn settle(&mut self, context: &SuperstepContext<P>) -> Result<SubgraphOutcome<P>> {
        let mut outcome = SubgraphOutcome {
            aggregate: P::Aggregator::identity(),
            calls: 0,
            sent: 0,
            from_hubs: Vec::new(),
            awake_work: 0,
            frontier: FrontierStats::NONE,
            any_awake: false,
            any_held: false,
        };
        let (superstep, first_shard) = (context.superstep.number, self.adjacency.shards.start);
        ComputeScope::Vertices { superstep, plan: context.plan.clone(), first_shard }
            .run(|caller| self.call_all(context, &mut outcome, caller))?;
        outcome.frontier.most_work =
            outcome.frontier.work + GHOST_WORK * self.mailboxes.close_ghosts() as u64;
        let from_hubs =
            outcome.from_hubs.iter().map(|(_, message)| Key::of(context.program.priority(message)));
        outcome.frontier.lowest_held = self.mailboxes.lowest().unwrap_or(Key::MOST);
        outcome.frontier.lowest = from_hubs.fold(outcome.frontier.lowest_held, Key::min);
        outcome.frontier.fullness = outcome.frontier.work as f64 / self.allowance() as f64;
        (outcome.any_awake, outcome.any_held) =
            (!self.active_list.is_empty(), self.mailboxes.lowest().is_some());
        Ok(outcome)
    }

    fn allowance(&self) -> u64 {
        threshold::allowance((self.adjacency.targets.len() + self.values.len()) as u64)
    }

    fn call_all(&mut self, context: &SuperstepContext<P>, outcome: &mut SubgraphOutcome<P>, caller: &Caller) {
        if context.superstep.number == 0 {
            for shard in self.adjacency.shards.clone() {
                for (place, vertex) in self.adjacency.vertices_of(shard).enumerate() {
                    caller.turn_to(vertex);
                    self.call::<true>(context, outcome, (vertex, Some((shard, place))), None);
                }
            }
            return;
        }
        // A vertex that is awake may begin a new phase of the program, whose priorities start low again.
        if self.mailboxes.lowest().is_none() {
            self.mailboxes.queue.lower_floor(Key::LEAST);
        }
        if context.threshold == Key::MOST {
            // No message was left anywhere, so whoever sends next does not correct an earlier message.
            self.senders.fill(0);
        }
        self.active_list.retain(|&vertex| bits::remove(&mut self.awake, vertex as usize));
        for vertex in std::mem::take(&mut self.active_list) {
            caller.turn_to(vertex as usize);
            self.call::<false>(context, outcome, (vertex as usize, None), None);
        }
        outcome.awake_work = std::mem::replace(&mut outcome.frontier, FrontierStats::NONE).work;
        let mut batch = Vec::new();
        while outcome.frontier.work < self.allowance()
            && self.mailboxes.pop(context.program, context.threshold, &mut batch)
        {
            // So that the waits for a batch's edges overlap.
            for entry in &batch {
                let edge = self.adjacency.bounds[entry.vertex as usize] as usize;
                prefetch_past(&self.adjacency.targets[..], edge * 4);
                self.adjacency.weights.prefetch(edge);
            }
            for entry in &batch {
                let vertex = entry.vertex as usize;
                caller.turn_to(vertex);
                if let Some(message) = self.mailboxes.take(vertex) {
                    self.call::<false>(context, outcome, (vertex, None), Some(message));
                }
            }
        }
    }

    #[inline(always)]
    fn call<const FIRST: bool>(
        &mut self,
        context: &SuperstepContext<P>,
        outcome: &mut SubgraphOutcome<P>,
        (vertex, home): (usize, Option<(usize, usize)>),
        message: Option<P::Message>,
    ) {
        let Subgraph { adjacency, values, mailboxes, awake, active_list, senders } = self;
        let edges = adjacency.edges_of(vertex);
        let hub = if edges.is_empty() { adjacency.hub_at(vertex) } else { None };
        let out_degree = hub.map_or(edges.len() as u64, |hub| hub.degree);
        let mut host = SettlingHost {
            plan: context.plan,
            initial: &context.initial,
            adjacency,
            home,
            earlier: Vec::new(),
        };
        let (value, aggregate) = (&mut values[vertex], &mut outcome.aggregate);
        let edge = &|_| unreachable!("a program that settles does not read its edges");
        let call = Call {
            superstep: &context.superstep,
            host: &mut host,
            vertex,
            out_degree,
            edge,
            value,
            aggregate,
        };
        let any = message.is_some();
        let called = call.run_combined(context.program, message.unwrap_or_else(P::Combiner::empty), any);
        outcome.calls += 1;
        outcome.frontier.work += 1;
        if called.halted {
            if !active_list.is_empty() {
                bits::remove(awake, vertex);
            }
        } else if !bits::contains(awake, vertex) {
            bits::insert(awake, vertex);
            active_list.push(vertex as u32);
        }
        let Some(last) = called.to_neighbours else { return };
        if !FIRST {
            outcome.frontier.rework += u64::from(bits::contains(senders, vertex)) * (1 + edges.len() as u64);
            bits::insert(senders, vertex);
        }
        // In superstep 0 a target may not have been called yet, so its value says nothing.
        let values = if FIRST { &[] } else { &values[..] };
        let count = 1 + host.earlier.len() as u64;
        outcome.sent += count * out_degree;
        outcome.frontier.work += count * edges.len() as u64;
        if let Some(hub) = hub {
            outcome
                .from_hubs
                .extend(host.earlier.into_iter().chain([last]).map(|message| (hub.number, message)));
            return;
        }
        for message in host.earlier {
            mailboxes.spread(context.program, adjacency, edges.clone(), &message, values);
        }
        mailboxes.spread(context.program, adjacency, edges, &last, values);
    }

    /// Of one of the plan's shards, as a snapshot has it.
    pub fn put_state(&self, shard: usize, writer: &mut Writer) {
        let vertices = self.adjacency.vertices_of(shard);
        writer.put_values(&self.values[vertices.clone()]);
        let [awake, mailboxes] =
            [&self.awake[..], self.mailboxes.addressees()].map(|it| Set::slice_of(it, vertices.clone()));
        writer.put(|out| awake.put(vertices.len(), out));
        writer.put(|out| mailboxes.put(vertices.len(), out));
        writer.put_each(mailboxes.ascending().filter_map(|nth| self.mailboxes.peek(vertices.start + nth)));
    }

    pub fn take_state(&mut self, program: &P, shard: usize, mut input: &[u8]) -> Option<()> {
        let (input, vertices) = (&mut input, self.adjacency.vertices_of(shard));
        snapshot::take_values(input, &mut self.values[vertices.clone()])?;
        for vertex in Set::take(vertices.len(), input)?.ascending().map(|nth| vertices.start + nth) {
            bits::insert(&mut self.awake, vertex);
            self.active_list.push(vertex as u32);
        }
        for vertex in Set::take(vertices.len(), input)?.ascending().map(|nth| vertices.start + nth) {
            // An earlier try may have left it.
            self.mailboxes.take(vertex);
            self.mailboxes.put(program, vertex, Datum::decode(input)?);
        }
        input.is_empty().then_some(())
    }
}

/// Answers one call's less usual requests.
struct SettlingHost<'a, M> {
    plan: &'a Plan,
    initial: &'a InitialValues,
    adjacency: &'a Adjacency,
    /// This has the vertex's shard and its place there, if the caller knows them. In superstep 0 most programs ask for every id.
    home: Option<(usize, usize)>,
    earlier: Vec<M>,
}

impl<P: Program> Host<P> for SettlingHost<'_, P::Message> {
    fn id(&self, vertex: usize) -> VertexId {
        let (shard, vertex) = self.home.unwrap_or_else(|| self.adjacency.home_of(vertex));
        self.plan.shards[shard].original_ids().get(vertex)
    }

    fn properties(&self) -> &Rc<dyn PropertySource> {
        unreachable!("a program that has properties does not settle")
    }

    fn given(&self, vertex: usize) -> Given {
        let (shard, vertex) = self.home.unwrap_or_else(|| self.adjacency.home_of(vertex));
        self.initial.get(shard, vertex)
    }

    fn send(&mut self, _: VertexId, _: P::Message) {
        unreachable!("a program that settles does not send by id")
    }

    fn in_degree(&self, _: usize) -> u64 {
        unreachable!("a program that settles ignores in-edges")
    }

    fn send_to_in_neighbours(&mut self, _: usize, _: P::Message) {
        unreachable!("a program that settles ignores in-edges")
    }

    fn request(&mut self, _: usize, _: VertexId) {
        unreachable!("a program that settles makes no requests")
    }

    fn response(&self, _: usize) -> Option<&P::Value> {
        None
    }

    fn send_to_neighbours(&mut self, _: usize, message: P::Message) {
        self.earlier.push(message);
    }
}
