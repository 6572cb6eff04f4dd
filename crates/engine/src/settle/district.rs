//! The vertices that one thread settles, and the loop that calls the program for them.

use std::rc::Rc;
use std::sync::Arc;

use lockstep_program::host::{Call, Given, Host, PropertySource, Superstep};
use lockstep_program::{Aggregate, Combiner, Datum, Fold, Program, VertexId};

use super::adjacency::Adjacency;
use super::limit::{self, Front};
use super::mail::{Mail, queue_capacity};
use super::queue::Key;
use crate::bits::Set;
use crate::cache::{prefetch_past, scattered};
use crate::calls::Stint;
use crate::snapshot::Writer;
use crate::{Caller, InitialValues, Plan, Result, Watched, bits, snapshot};

/// What a message costs that leaves the district, in edges within it.
const EXIT_WORK: u64 = 8;

pub struct District<P: Program> {
    pub adjacency: Adjacency,
    pub values: Vec<P::Value>,
    pub mail: Mail<P>,
    /// The vertices that have not voted to halt.
    awake: Vec<u64>,
    /// Those again, among others that have halted since. Superstep 0 calls all, and needs neither.
    risers: Vec<u32>,
    /// The vertices that have sent in this attempt, superstep 0 aside.
    senders: Vec<u64>,
}

/// What one superstep came to.
pub struct Outcome<P: Program> {
    pub aggregate: Aggregate<P>,
    pub calls: u64,
    pub sent: u64,
    /// With the hubs' numbers.
    pub from_hubs: Vec<(u32, P::Message)>,
    /// Of the calls of vertices that were awake. They are made whatever the limit, so the front leaves them out.
    pub awake_work: u64,
    pub front: Front,
    pub any_awake: bool,
    /// Whether any message is held back.
    pub any_held: bool,
}

/// What all districts work from in one superstep.
pub struct Scene<'a, P: Program> {
    pub program: &'a P,
    pub plan: &'a Arc<Plan>,
    pub superstep: Watched<Superstep<P>>,
    pub initial: InitialValues,
    pub limit: Key,
}

impl<P: Program> District<P> {
    pub fn new(adjacency: Adjacency, has_room_for_queue: bool) -> Self {
        let vertices = adjacency.vertices();
        District {
            values: scattered(P::Value::default(), vertices),
            mail: Mail::new(&adjacency, queue_capacity(vertices, has_room_for_queue)),
            awake: bits::none(vertices),
            risers: Vec::new(),
            senders: bits::none(vertices),
            adjacency,
        }
    }

    /// Calls each vertex that is awake, then each that has mail within the limit until none has. What leaves
    /// the district waits at its exits.
    pub fn settle(&mut self, scene: &Scene<P>) -> Result<Outcome<P>> {
        let mut outcome = Outcome {
            aggregate: P::Aggregator::identity(),
            calls: 0,
            sent: 0,
            from_hubs: Vec::new(),
            awake_work: 0,
            front: Front::NONE,
            any_awake: false,
            any_held: false,
        };
        let (superstep, first_shard) = (scene.superstep.number, self.adjacency.shards.start);
        Stint::Vertices { superstep, plan: scene.plan.clone(), first_shard }
            .run(|caller| self.call_all(scene, &mut outcome, caller))?;
        outcome.front.most_work = outcome.front.work + EXIT_WORK * self.mail.close_exits() as u64;
        let from_hubs = outcome.from_hubs.iter().map(|(_, message)| Key::of(scene.program.priority(message)));
        outcome.front.lowest_held = self.mail.lowest().unwrap_or(Key::MOST);
        outcome.front.lowest = from_hubs.fold(outcome.front.lowest_held, Key::min);
        outcome.front.fullness = outcome.front.work as f64 / self.allowance() as f64;
        (outcome.any_awake, outcome.any_held) = (!self.risers.is_empty(), self.mail.lowest().is_some());
        Ok(outcome)
    }

    fn allowance(&self) -> u64 {
        limit::allowance((self.adjacency.targets.len() + self.values.len()) as u64)
    }

    fn call_all(&mut self, scene: &Scene<P>, outcome: &mut Outcome<P>, caller: &Caller) {
        if scene.superstep.number == 0 {
            for shard in self.adjacency.shards.clone() {
                for (place, vertex) in self.adjacency.vertices_of(shard).enumerate() {
                    caller.turn_to(vertex);
                    self.call::<true>(scene, outcome, (vertex, Some((shard, place))), None);
                }
            }
            return;
        }
        // A vertex that is awake may begin a new phase of the program, whose priorities start low again.
        if self.mail.lowest().is_none() {
            self.mail.queue.lower_floor(Key::LEAST);
        }
        if scene.limit == Key::MOST {
            // No message was left anywhere, so whoever sends next does not correct an earlier message.
            self.senders.fill(0);
        }
        self.risers.retain(|&vertex| bits::remove(&mut self.awake, vertex as usize));
        for vertex in std::mem::take(&mut self.risers) {
            caller.turn_to(vertex as usize);
            self.call::<false>(scene, outcome, (vertex as usize, None), None);
        }
        outcome.awake_work = std::mem::replace(&mut outcome.front, Front::NONE).work;
        let mut batch = Vec::new();
        while outcome.front.work < self.allowance() && self.mail.pop(scene.program, scene.limit, &mut batch) {
            // So that the waits for a batch's edges overlap.
            for entry in &batch {
                let edge = self.adjacency.bounds[entry.vertex as usize] as usize;
                prefetch_past(&self.adjacency.targets[..], edge * 4);
                self.adjacency.weights.prefetch(edge);
            }
            for entry in &batch {
                let vertex = entry.vertex as usize;
                caller.turn_to(vertex);
                if let Some(message) = self.mail.take(vertex) {
                    self.call::<false>(scene, outcome, (vertex, None), Some(message));
                }
            }
        }
    }

    #[inline(always)]
    fn call<const FIRST: bool>(
        &mut self,
        scene: &Scene<P>,
        outcome: &mut Outcome<P>,
        (vertex, home): (usize, Option<(usize, usize)>),
        message: Option<P::Message>,
    ) {
        let District { adjacency, values, mail, awake, risers, senders } = self;
        let edges = adjacency.edges_of(vertex);
        let hub = if edges.is_empty() { adjacency.hub_at(vertex) } else { None };
        let out_degree = hub.map_or(edges.len() as u64, |hub| hub.degree);
        let mut host =
            Desk { plan: scene.plan, initial: &scene.initial, adjacency, home, earlier: Vec::new() };
        let (value, aggregate) = (&mut values[vertex], &mut outcome.aggregate);
        let edge = &|_| unreachable!("a program that settles does not read its edges");
        let call =
            Call { superstep: &scene.superstep, host: &mut host, vertex, out_degree, edge, value, aggregate };
        let any = message.is_some();
        let called = call.run_combined(scene.program, message.unwrap_or_else(P::Combiner::empty), any);
        outcome.calls += 1;
        outcome.front.work += 1;
        if called.halted {
            if !risers.is_empty() {
                bits::remove(awake, vertex);
            }
        } else if !bits::contains(awake, vertex) {
            bits::insert(awake, vertex);
            risers.push(vertex as u32);
        }
        let Some(last) = called.to_neighbours else { return };
        if !FIRST {
            outcome.front.rework += u64::from(bits::contains(senders, vertex)) * (1 + edges.len() as u64);
            bits::insert(senders, vertex);
        }
        // In superstep 0 a target may not have been called yet, so its value says nothing.
        let values = if FIRST { &[] } else { &values[..] };
        let count = 1 + host.earlier.len() as u64;
        outcome.sent += count * out_degree;
        outcome.front.work += count * edges.len() as u64;
        if let Some(hub) = hub {
            outcome
                .from_hubs
                .extend(host.earlier.into_iter().chain([last]).map(|message| (hub.number, message)));
            return;
        }
        for message in host.earlier {
            mail.spread(scene.program, adjacency, edges.clone(), &message, values);
        }
        mail.spread(scene.program, adjacency, edges, &last, values);
    }

    /// Of one of the plan's shards, as a snapshot has it.
    pub fn put_state(&self, shard: usize, writer: &mut Writer) {
        let vertices = self.adjacency.vertices_of(shard);
        writer.put_values(&self.values[vertices.clone()]);
        let [awake, mail] =
            [&self.awake[..], self.mail.addressees()].map(|it| Set::slice_of(it, vertices.clone()));
        writer.put(|out| awake.put(vertices.len(), out));
        writer.put(|out| mail.put(vertices.len(), out));
        writer.put_each(mail.ascending().filter_map(|nth| self.mail.peek(vertices.start + nth)));
    }

    pub fn take_state(&mut self, program: &P, shard: usize, mut input: &[u8]) -> Option<()> {
        let (input, vertices) = (&mut input, self.adjacency.vertices_of(shard));
        snapshot::take_values(input, &mut self.values[vertices.clone()])?;
        for vertex in Set::take(vertices.len(), input)?.ascending().map(|nth| vertices.start + nth) {
            bits::insert(&mut self.awake, vertex);
            self.risers.push(vertex as u32);
        }
        for vertex in Set::take(vertices.len(), input)?.ascending().map(|nth| vertices.start + nth) {
            // An earlier try may have left it.
            self.mail.take(vertex);
            self.mail.put(program, vertex, Datum::decode(input)?);
        }
        input.is_empty().then_some(())
    }
}

/// Answers one call's less usual requests.
struct Desk<'a, M> {
    plan: &'a Plan,
    initial: &'a InitialValues,
    adjacency: &'a Adjacency,
    /// This has the vertex's shard and its place there, if the caller knows them. In superstep 0 most programs ask for every id.
    home: Option<(usize, usize)>,
    earlier: Vec<M>,
}

impl<P: Program> Host<P> for Desk<'_, P::Message> {
    fn id(&self, vertex: usize) -> VertexId {
        let (shard, vertex) = self.home.unwrap_or_else(|| self.adjacency.home_of(vertex));
        self.plan.shards[shard].names().get(vertex)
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
