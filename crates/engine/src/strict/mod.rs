//! A strict superstep: open the inboxes, compute, send, relay, meet at the barrier, respond to requests.
//!
//! This is Pregel's bulk synchronous model. A *shard* is a partition with its vertices and their routing. A *row* is the list of a
//! block's edges to one target, while a *worker row* is a row of the all-to-all's grid. A *mirror* is this member's accumulator for the
//! messages to one target. A vertex's *send index* says where its outgoing value is kept. A shard's *broadcast* holds those values, one for
//! each vertex that sent to all its neighbours. A *block* has the edges of as many senders as 16 bits can number.
//!
//! A message takes one of four ways:
//! - *By mirror.* In a dense superstep, a partition's messages to all neighbours are folded along its rows (`../dense/`),
//!   and travel as arrays whose meaning the plan fixed. A relay on their way combines them again
//!   (`../dense/relay.rs`).
//! - *Gathered.* Without a combiner, such a message crosses once to each member, whose vertices read it along their in-edges
//!   (`gather/`).
//! - *From a hub.* The one message goes to everyone at the barrier, and is spread where it lands
//!   (`hubs.rs`).
//! - *Addressed.* All others travel with their target's id (`outbox.rs`), and are sorted on arrival
//!   (`../spill/sorter.rs`), on disk if need be.
//!
//! `neighbours.rs` chooses so that a superstep costs in proportion to its active vertices and messages.
//! A vertex can also ask for another's value, which takes no message (`requests.rs`). Messages to in-neighbours go the
//! opposite way, from a vertex to its mirrors (`../in_edges/`). A program may let the engine skip the vertices without out-edges (`sinks.rs`).
//!
//! [`CallScope`], [`ComputeScope`] and [`Watched`] only record that a thread is in the user's code, for the watchdog and for the
//! report of a panic.
//!
//! Invariant: no fold's order depends on the timing of frames or on the number of threads. Given the
//! same partitions at the same ranks and the same routes, a strict superstep gives the same bits, unless its sums
//! are rounded (`../coding/`).

mod addressed;
mod computed;
mod early;
mod gather;
mod hub_batches;
mod hubs;
mod inbox;
mod local_search;
mod logging;
mod neighbours;
mod outbox;
mod own_frames;
mod own_stripes;
mod received;
mod requests;
mod resend;
mod respond;
mod saved;
mod sinks;
mod state;
mod unknown_ids;
mod views;

use std::rc::Rc;
use std::sync::Arc;

use self::received::Received;
use self::respond::respond;
use self::unknown_ids::UnknownIds;
use lockstep_net::{Cost, Forward, Mesh, Round};
use lockstep_program::host::{Host, Neighbourhoods, REQUEST_WITH_CHANGE, Superstep, lumps_sinks_until};
use lockstep_program::{Datum, Declarations, Edges, Fold, InEdges, Program, TriangleCount};
use lockstep_protocol::{CheckpointId, Rank};

use self::computed::Computed;
use self::gather::Gathering;
use self::hub_batches::HubBatches;
use self::hubs::FromHubs;
use self::inbox::{Arrivals, BufferPool, Shared};
use self::logging::Logging;
use self::outbox::{Outbox, Sent};
use self::own_frames::OwnFrames;
use self::own_stripes::OwnStripes;
use self::resend::Rule;
use self::sinks::Schedule;
use self::state::ShardState;
use self::views::{ShardViews, Views};
use crate::barrier::{GlobalState, StepReport};
use crate::calls::ComputeScope;
use crate::change_log::ChangeLog;
use crate::coding::{Encoder, Policy};
use crate::dense::bins::Bins;
use crate::dense::outgoing::OutgoingValues;
use crate::dense::stripe::{Post, Sending, Stripe};
use crate::dense::totals::{All, Masked};
use crate::dense::wave;
use crate::frames::ALONG_IN_EDGES;
use crate::in_edges::{InEdgeFrames, InEdgeIndex, InEdgeMessages, InEdgeOutbox, count_triangles};
use crate::plan::shard::{HUB, SendIndex};
use crate::replay::Barrier;
use crate::snapshot::{Snapshotter, Writer};
use crate::spill::sorted::Sorted;
use crate::spill::sorter::Sorter;
use crate::supersteps::Engine;
use crate::{
    CallScope, Error, InitialValues, Page, PageBuffer, Plan, ReadPieces, ReplayLog, Result, Settings, Shard,
    Step, Watched, parallel_calls, parallel_map,
};

/// Work is counted in passes over one edge, and the leader compares workers' speeds by it. These are the costs of a call of the
/// program, a request and an addressed message.
const CALL_WORK: u64 = 4;
const REQUEST_WORK: u64 = 16;
const ADDRESSED_WORK: u64 = 64;
/// Reading the view of one neighbour costs this many.
const VIEW_WORK: u64 = 8;

pub(crate) struct Strict<P: Program> {
    program: Arc<P>,
    plan: Arc<Plan>,
    settings: Settings,
    /// The vertices' state in each shard.
    states: Vec<ShardState<P>>,
    broadcasts: Vec<OutgoingValues<P::Message>>,
    /// The messages that hubs sent in the last superstep.
    from_hubs: FromHubs<P::Message>,
    hub_batches: HubBatches,
    gathering: Gathering<P::Message>,
    /// The first step makes this, if the program uses in-edges.
    along_in_edges: Option<InEdgeMessages<P::Message>>,
    edges: Edges,
    in_edges: InEdges,
    /// The first step that needs views makes this.
    views: Option<Views<P::Message>>,
    /// This has the views for each shard, from the start of such a step until the shard computes.
    published: Vec<ShardViews<P::Message>>,
    /// In superstep 0 this has each shard's counts, if the program asks for them and there is room.
    triangles: Vec<Vec<TriangleCount>>,
    buffer_pool: BufferPool<P::Message>,
    bins: Bins<P::Message>,
    coding: Policy,
    lumping: Schedule,
    /// Whether the present superstep may have several passes.
    takes_messages_early: bool,
    /// Whether the `broadcasts` hold all that this member sent in the last superstep. Only then can a checkpoint leave
    /// the inboxes out.
    only_broadcast: bool,
    logging: Option<Logging>,
}

/// The result of computing one shard.
struct ShardOutcome<P: Program> {
    received: Received,
    computed: Computed<P>,
    sent: Sent<P::Message>,
    /// How many of its messages go by mirror, or are gathered.
    by_mirror: u64,
    /// So many of them it has read itself, in a local search.
    read_early: u64,
}

impl<P: Program> ShardOutcome<P> {
    /// Returns how many messages the shard has sent.
    fn messages(&self) -> u64 {
        self.by_mirror + self.sent.addressed + self.sent.along_hub_edges + self.sent.along_in_edges
    }

    /// For a shard that calls no vertex, and only sends a `broadcast` that was regenerated from a snapshot.
    fn of_regenerated(send_indices: &[SendIndex], broadcast: &OutgoingValues<P::Message>) -> Self {
        let degrees = broadcast.senders.members().map(|vertex| send_indices[vertex].degree);
        let to_neighbours = degrees.filter(|&degree| degree != HUB).map(u64::from).sum();
        let computed =
            Computed { aggregate: P::Aggregator::identity(), calls: 0, any_awake: false, to_neighbours };
        ShardOutcome {
            received: Received::default(),
            computed,
            sent: Sent::default(),
            by_mirror: 0,
            read_early: 0,
        }
    }

    /// This holds from the end of the shard's calls until its broadcast is sent.
    fn has_only_broadcast(&self) -> bool {
        self.sent.addressed + self.sent.along_in_edges == 0 && self.sent.from_hubs.is_empty()
    }
}

/// Fills the engine's broadcasts, and may send in the round.
type Compute<'a, P> = &'a dyn Fn(&mut Strict<P>, &Round<Error>) -> Result<Vec<ShardOutcome<P>>>;

/// Takes a frame of a superstep, with its first sender and its count of messages.
type Receive<'a> = &'a (dyn Fn(Rank, u64, Vec<u8>, Forward) -> Result<()> + Sync);

impl<P: Program> Engine<P> for Strict<P> {
    fn step(&mut self, mesh: &Mesh, global: &mut GlobalState<P>, vote: &dyn Fn() -> bool) -> Result<Step> {
        if self.in_edges != InEdges::Ignored && self.along_in_edges.is_none() {
            let index =
                InEdgeIndex::agree(mesh, &self.plan, &self.settings.spill, self.edges, self.in_edges)?;
            self.along_in_edges = Some(InEdgeMessages::new(index));
        }
        let superstep = global.superstep();
        let (views_cost, views_work) = self.publish_views(mesh, &superstep)?;
        let mut counting_cost = Cost::default();
        if let Some((credit, lists)) = P::TRIANGLES.zip(self.along_in_edges.as_ref())
            && (superstep.number, self.edges) == (0, Edges::Own)
            && self.in_edges.are_listed()
            && self.settings.may_deliver_early
        {
            let counted = count_triangles((mesh, &self.plan, &self.settings.spill), &lists.index, credit)?;
            (self.triangles, counting_cost) = counted.unwrap_or_default();
        }
        self.takes_messages_early = self.settings.may_deliver_early
            && self.settings.combine
            && !P::VIEWS_NEIGHBOURS
            && CallScope::Aggregating
                .run(|| self.program.takes_messages_early(superstep.number, &superstep.aggregated));
        let compute = |engine: &mut Self, round: &Round<Error>| engine.compute(mesh, &superstep, round);
        let (reports, cost, work) =
            self.exchange(mesh, superstep.number, &compute, &|| global.report(vote()))?;
        self.triangles = Vec::new();
        let cost = cost + views_cost + counting_cost;
        let (all, step) = global.advance(&self.program, reports, cost, work + views_work)?;
        if self.program.master_may_vary() {
            global.follow_first_member(mesh)?;
        }
        if all.any_changes && all.any_requests {
            return Err(Error::fatal(format!(
                "the program failed in superstep {}: {REQUEST_WITH_CHANGE}",
                superstep.number
            )));
        }
        if global.wakes_all {
            self.states
                .iter_mut()
                .for_each(|state| state.wake_all_but_idle(&self.program, global.aggregated()));
        }
        if global.position.finished {
            self.lumping.check_end(superstep.number)?;
        }
        global.latest_costs.iter().for_each(|superstep| self.coding.observe(superstep, mesh.members()));
        self.hear_hubs(&all.from_hubs)?;
        if let Some(logging) = &mut self.logging {
            logging.add_barrier(global, &all);
            logging.next_supersteps = Vec::new();
        }
        Ok(step)
    }

    fn take_in(&mut self) -> Result<u64> {
        self.logging.iter().for_each(|logging| logging.finish_all(&self.plan, &self.broadcasts));
        // The messages that have been sent make way for the totals of those that have arrived.
        self.only_broadcast = false;
        let shards = self.plan.shards.iter().zip(&mut self.states).zip(&mut self.broadcasts);
        let received =
            parallel_calls(shards.enumerate(), |buffers, (index, ((shard, state), broadcast))| {
                broadcast.messages = Vec::new();
                let shared = Shared {
                    from_hubs: &self.from_hubs,
                    along_in_edges: self.along_in_edges.as_ref(),
                    gathered: self.gathering.for_shard(index),
                    is_kept: true,
                };
                let received = state.inbox.open(&*self.program, shard, shared, &self.buffer_pool, buffers)?;
                if state.inbox.has_message.is_empty() {
                    state.inbox.close(&self.buffer_pool);
                }
                Ok(received)
            })?;
        self.gathering.clear();
        self.logging.iter_mut().for_each(|logging| logging.count_early(&received));
        Ok(received.iter().map(|received| received.messages).sum())
    }

    fn snapshot(&self, snapshotter: &Snapshotter, global_header: Vec<u8>) -> Result<Vec<u8>> {
        snapshotter.take(global_header, |shard, out| saved::put_with_inbox(&self.states[shard], out))
    }

    fn light_snapshot(
        &self,
        snapshotter: &Snapshotter,
        mesh: &Mesh,
        global: &mut GlobalState<P>,
    ) -> Result<Option<Vec<u8>>> {
        let shards = self.plan.shards.iter().zip(&self.states).zip(&self.broadcasts);
        let rules = parallel_calls(shards, |buffer, ((shard, state), broadcast)| {
            if !self.only_broadcast {
                return Ok(None);
            }
            let send_indices = shard.read_send_indices(buffer)?;
            let rule = Rule::find(shard, send_indices, &state.values, broadcast);
            Ok(rule.map(|rule| (rule, resend::have_all_sent(send_indices, &broadcast.senders))))
        })?;
        let rules: Option<Vec<(Rule, bool)>> = rules.into_iter().collect();
        let all_have_rules = global.is_unanimous(mesh, rules.is_some())?;
        let Some(rules) = rules.filter(|_| all_have_rules) else {
            return Ok(None);
        };
        let put = |index: usize, out: &mut Writer| {
            let senders = &self.broadcasts[index].senders;
            saved::put_with_rule(&self.plan.shards[index], &self.states[index], rules[index], senders, out);
            Vec::new()
        };
        snapshotter.take(global.header(), put).map(Some)
    }

    fn restore(&mut self, _: &[u8], read: &ReadPieces) -> Result<()> {
        saved::restore(read, &self.plan, &self.settings.spill, &mut self.states, &mut self.broadcasts)
    }

    fn resend(&mut self, mesh: &Mesh, superstep: u64) -> Result<u64> {
        let regenerated = |engine: &mut Self, _: &Round<Error>| {
            let shards = engine.plan.shards.iter().zip(&engine.broadcasts);
            let mut buffer = PageBuffer::default();
            let outcome = |(shard, broadcast): (&Shard, _)| {
                Ok(ShardOutcome::of_regenerated(shard.read_send_indices(&mut buffer)?, broadcast))
            };
            CallScope::Aggregating.run(|| shards.map(outcome).collect())
        };
        Ok(self.exchange_again(mesh, superstep, &regenerated)?.sent)
    }

    fn begin_logging(
        &mut self,
        mesh: &Mesh,
        log: &Arc<ReplayLog>,
        resumed: Option<CheckpointId>,
    ) -> Result<Vec<Barrier>> {
        let rounding = (self.coding.budget, self.settings.compression);
        let (logging, barriers) =
            Logging::begin((mesh, &self.plan), log, resumed, &mut self.states, rounding)?;
        self.logging = Some(logging);
        Ok(barriers)
    }

    fn begin_stretch(&self, first: u64) {
        self.logging.iter().for_each(|logging| logging.begin_stretch(first, &self.plan, &self.broadcasts));
    }

    fn replay(&mut self, mesh: &Mesh, global: &GlobalState<P>, barrier: &Barrier) -> Result<bool> {
        let superstep = global.superstep();
        let compute = |engine: &mut Self, round: &Round<Error>| engine.compute(mesh, &superstep, round);
        let all = self.exchange_again(mesh, superstep.number, &compute)?;
        if let Some(logging) = self.logging.as_mut().filter(|_| barrier.wakes_all) {
            logging.wake_all(&mut self.states);
        }
        // A checkpoint that has inboxes has counted their messages already.
        let has_all_messages = [0, all.late.received].contains(&global.in_flight());
        Ok(has_all_messages && all.fingerprint == barrier.fingerprint)
    }

    fn values(&self, shard: usize) -> &[P::Value] {
        &self.states[shard].values
    }

    fn values_mut(&mut self) -> Vec<&mut [P::Value]> {
        self.states.iter_mut().map(|state| &mut state.values[..]).collect()
    }
}

/// This is no method of the engine, whose bins are written while it is in use.
fn sending<'a, P: Program>(
    program: &'a P,
    plan: &'a Plan,
    (broadcasts, logging): (&'a [OutgoingValues<P::Message>], &'a Option<Logging>),
    post: Post<'a>,
    (encoder, superstep): (Encoder<'a>, u64),
) -> Sending<'a, P> {
    let next_supersteps = logging.as_ref().map_or(&[][..], |logging| &logging.next_supersteps);
    Sending {
        program,
        broadcasts,
        post,
        shared_memory: &plan.shared_memory,
        encoder,
        superstep,
        next_supersteps,
    }
}

impl<P: Program> Drop for Strict<P> {
    fn drop(&mut self) {
        if let Some(logging) = self.logging.take().filter(|_| !std::thread::panicking()) {
            let (states, broadcasts) =
                (std::mem::take(&mut self.states), std::mem::take(&mut self.broadcasts));
            logging.suspend(&self.plan, states, broadcasts);
        }
    }
}

impl<P: Program> Strict<P> {
    pub fn new(program: Arc<P>, plan: Arc<Plan>, settings: Settings) -> Result<Self> {
        let Declarations { edges, in_edges, .. } = CallScope::Building.run(|| program.declarations());
        if edges == Edges::Own && !in_edges.are_listed() && settings.has_memory_for_index {
            parallel_map(&plan.shards, |(), shard| shard.partition.own.index_by_target())?;
        }
        let bins = Bins::new(&plan.waves, &plan.pager)?;
        let fresh = parallel_calls(&plan.shards, |(), shard| {
            Ok((
                ShardState::new(shard, settings.combine),
                OutgoingValues::new(shard.ids.len(), shard.send_index_places()),
            ))
        });
        let (states, broadcasts) = fresh.expect("nothing here fails").into_iter().unzip();
        Ok(Strict {
            coding: CallScope::Building.run(|| Policy::new(&*program, settings.compression)),
            lumping: Schedule(CallScope::Building.run(|| lumps_sinks_until(&*program))),
            bins,
            edges,
            in_edges,
            along_in_edges: None,
            views: None,
            published: Vec::new(),
            triangles: Vec::new(),
            program,
            from_hubs: FromHubs::new(plan.partitioning.hubs().ids().len(), settings.has_memory_for_index),
            plan,
            settings,
            states,
            broadcasts,
            buffer_pool: BufferPool::default(),
            hub_batches: HubBatches::default(),
            gathering: Gathering::default(),
            only_broadcast: true,
            logging: None,
            takes_messages_early: false,
        })
    }

    /// Sends the views if the `superstep` needs them. Returns what that cost, and the work of reading them.
    fn publish_views(&mut self, mesh: &Mesh, superstep: &Superstep<P>) -> Result<(Cost, u64)> {
        if !P::VIEWS_NEIGHBOURS
            || !CallScope::Aggregating.run(|| self.program.needs_views(&superstep.aggregated))
        {
            return Ok(Default::default());
        }
        let view_bytes = size_of::<P::Message>() + CallScope::Building.run(|| self.program.heap_bytes().1);
        let views = self.views.take().map_or_else(|| Views::agree(mesh, &self.plan, view_bytes), Ok)?;
        let cost;
        (self.published, cost) =
            self.views.insert(views).publish(mesh, &self.plan, &*self.program, &self.states)?;
        Ok((cost, self.plan.own_edges() * VIEW_WORK))
    }

    /// Takes the hubs' messages of the superstep that has just ended, which came in these `batches`.
    fn hear_hubs(&mut self, batches: &[u8]) -> Result<()> {
        CallScope::Data.run(|| {
            self.from_hubs.replace(&mut self.hub_batches, &self.plan.partitioning, batches)?;
            self.gathering.take_from(&mut self.from_hubs);
            Ok(())
        })
    }

    /// Gives up each shard's values, waiting messages and changes to `take`. The inboxes must be open.
    pub fn drain<T: Send>(
        &mut self,
        take: impl Fn(&Shard, &[P::Value], &mut dyn Iterator<Item = (u32, P::Message)>, ChangeLog) -> Result<T>
        + Sync,
    ) -> Result<Vec<T>> {
        parallel_calls(self.plan.shards.iter().zip(self.states.drain(..)), |(), (shard, state)| {
            state.inbox.drain(|messages| take(shard, &state.values, messages, state.changes))
        })
    }

    /// Fills each shard's empty inbox with the messages that `read` finds in its source. They are not counted as received.
    pub fn fill_inboxes<S: Send>(
        &mut self,
        sources: Vec<S>,
        read: impl Fn(&Shard, S, &mut dyn FnMut(usize, P::Message) -> Result<()>) -> Result<()> + Sync,
    ) -> Result<()> {
        let (shards, spill) = (&self.plan.shards, &self.settings.spill);
        parallel_calls(shards.iter().zip(&mut self.states).zip(sources), |(), ((shard, state), source)| {
            let mut sorter = Sorter::new(spill, shards.len());
            read(shard, source, &mut |vertex, message| {
                state.inbox.has_message.insert(vertex);
                sorter.push(vertex as u32, message)
            })?;
            state.inbox.add_sorted::<P::Combiner>(shard, Sorted::of_runs(sorter.finish()?))
        })
        .map(drop)
    }

    /// Runs the round of a `superstep` whose barrier the job has passed before. Returns all members' reports in one.
    fn exchange_again(&mut self, mesh: &Mesh, superstep: u64, compute: Compute<P>) -> Result<StepReport> {
        let (reports, ..) = self.exchange(mesh, superstep, compute, &StepReport::default)?;
        let (all, _) = StepReport::merge::<P>(reports)?;
        self.hear_hubs(&all.from_hubs)?;
        Ok(all)
    }

    /// Runs the round of a `superstep`, and leaves what arrives in the inboxes, except for the hubs' messages. Returns
    /// the reports of all worker rows, of which this member's begins as `report`, then what the round cost, and this member's work.
    fn exchange(
        &mut self,
        mesh: &Mesh,
        superstep: u64,
        compute: Compute<P>,
        report: &dyn Fn() -> StepReport,
    ) -> Result<(Vec<StepReport>, Cost, u64)> {
        let plan = self.plan.clone();
        let drops_unknown_ids = CallScope::Building.run(|| self.program.drops_unknown_ids());
        let unknown_ids = if drops_unknown_ids { UnknownIds::Drop } else { UnknownIds::Fail { superstep } };
        let encoder = self.coding.encoder(mesh.routes(), mesh.rank(), superstep, plan.vertices);
        let encoder = self.logging.as_ref().map_or(encoder, |logging| logging.share_error(encoder));
        let (spill, own_frames) = (self.settings.spill.clone(), OwnFrames::new(self.takes_messages_early));
        let new_arrivals = || Arrivals::new(&plan, &spill, unknown_ids, encoder);
        let arrivals = Watched::new(new_arrivals());
        let in_edge_frames = InEdgeFrames::default();
        let receive = |from, messages, frame: Vec<u8>, forward: Forward| {
            let frame = if from == mesh.rank() { own_frames.offer(messages, frame) } else { Some(frame) };
            let Some(frame) = frame else { return Ok(()) };
            if frame.first() == Some(&ALONG_IN_EDGES) {
                return in_edge_frames.receive(&plan, frame);
            }
            CallScope::Data.run(|| arrivals.receive::<P>(from, messages, frame, forward))
        };
        let round = mesh.relaying_round(&receive);

        let mut shards = Watched::new(compute(self, &round)?);
        arrivals.begin_folding();
        self.gathering.clear();
        self.only_broadcast = shards.iter().all(ShardOutcome::has_only_broadcast);
        self.settings.initial = InitialValues::default();
        self.send_to_neighbours(&mut shards, &round)?;
        if self.takes_messages_early {
            let own = (&own_frames, mesh.rank());
            arrivals.count_read_early(&self.pass_again(own, compute, new_arrivals, &mut shards, &round)?);
            self.takes_messages_early = false;
        }
        let own_stripes = match self.settings.combine {
            true => self.send_by_mirror((&plan, mesh.rank()), &shards, &round, encoder, superstep)?,
            false => None,
        };
        let to_gather = Vec::from_iter(shards.iter().map(|it| !self.settings.combine && it.by_mirror > 0));
        let work = self.work(&shards);
        let from_hubs = CallScope::Data.run(|| self.batch_hubs(&mut shards, &encoder))?;
        let fingerprint = self.logging.as_ref().map_or(0, Logging::take_fingerprint);
        let start =
            StepReport { any_to_gather: to_gather.contains(&true), from_hubs, fingerprint, ..report() };
        let log = || self.logging.as_ref().is_some_and(|it| it.finish_some(&plan, &self.broadcasts));
        let round = if self.logging.is_some() { round.meanwhile(&log) } else { round };
        let keep = |own, messages, frame, _| {
            receive(own, messages, frame, &|_, _, _| unreachable!("these are for no relay"))
        };
        let sending =
            sending(&*self.program, &plan, (&self.broadcasts, &self.logging), &keep, (encoder, superstep));
        let own_work = || own_stripes.as_ref().is_some_and(|it| it.do_some(&sending, self.bins.filled()));
        let round = if own_stripes.is_some() { round.with_own_work(&own_work) } else { round };
        // The first hop ends within the worker row. The second crosses the rows, and its end is the barrier.
        let (second_hop, own_worker_row) =
            round.turn(CallScope::Aggregating.run(|| self.report(shards.into_inner(), start)))?;
        arrivals.relay.finish::<P>(mesh.rank(), &second_hop)?;
        let (worker_rows, mut cost) = second_hop.finish(StepReport::merge::<P>(own_worker_row)?.0)?;
        own_stripes.as_ref().map_or(Ok(()), |it| it.finish(&sending, self.bins.filled()))?;
        if worker_rows.iter().any(|report| report.any_to_gather) {
            cost = cost + self.send_for_gathering(mesh, &to_gather, &receive)?;
        }
        if worker_rows.iter().any(|report| report.any_requests) {
            let more = respond(mesh, &plan, arrivals.take_requests(), unknown_ids, &mut self.states)?;
            cost = cost + more;
        }
        self.leave_in_inboxes(arrivals.into_inner(), in_edge_frames)?;
        Ok((worker_rows, cost, work))
    }

    fn leave_in_inboxes(
        &mut self,
        arrivals: Arrivals<P::Message>,
        in_edge_frames: InEdgeFrames,
    ) -> Result<()> {
        for (state, arrived) in self.states.iter_mut().zip(arrivals.into_shards()?) {
            state.inbox.unopened = Some(arrived);
        }
        self.along_in_edges.as_mut().map_or(Ok(()), |it| it.replace(in_edge_frames))
    }

    fn compute(
        &mut self,
        mesh: &Mesh,
        superstep: &Superstep<P>,
        round: &Round<Error>,
    ) -> Result<Vec<ShardOutcome<P>>> {
        let (program, plan) = (&*self.program, &*self.plan);
        let lumping = self.lumping.in_superstep(superstep.number);
        // Without an index, each hop would scan a block.
        let searches_locally = self.takes_messages_early && self.settings.has_memory_for_index;
        let mut to_read = self.pages_to_compute().into_iter();
        to_read.next().iter().flatten().for_each(|page| _ = page.read_ahead());
        let shards = plan.shards.iter().zip(&mut self.states).zip(&mut self.broadcasts).enumerate();
        let mut published = std::mem::take(&mut self.published).into_iter();
        let shards = shards.map(move |shard| (shard, to_read.next().unwrap_or_default(), published.next()));
        parallel_calls(
            shards,
            |(buffers, neighbourhoods): &mut ([PageBuffer; 2], Rc<Neighbourhoods<_>>),
             ((first_shard, ((shard, state), broadcast)), next_pages, published)| {
                mesh.interrupt().check()?;
                next_pages.into_iter().for_each(|page| _ = page.read_ahead());
                if let Some(logging) = &self.logging
                    && let Some((received, computed)) =
                        logging.recall((first_shard, shard), state, broadcast, &mut buffers[0])?
                {
                    return Ok(ShardOutcome {
                        received,
                        computed,
                        sent: Sent::default(),
                        by_mirror: 0,
                        read_early: 0,
                    });
                }
                let gathered = || self.gathering.for_shard(first_shard);
                let shared = Shared {
                    from_hubs: &self.from_hubs,
                    along_in_edges: self.along_in_edges.as_ref(),
                    gathered: gathered(),
                    is_kept: false,
                };
                let received = state.inbox.open(program, shard, shared, &self.buffer_pool, buffers)?;
                let send_indices =
                    if state.has_active() { shard.read_send_indices(&mut buffers[0])? } else { &[] };
                broadcast.messages.resize_with(shard.send_index_places(), Default::default);
                let responses = std::mem::take(&mut state.responses);
                let mut outbox =
                    Outbox::new(program, plan, (shard, send_indices), round, &self.settings).with(responses);
                outbox.in_edges =
                    self.along_in_edges.as_ref().map(|it| InEdgeOutbox::new(plan, &it.index, first_shard));
                if let Some((views, published)) =
                    self.views.as_ref().zip(published).filter(|_| P::VIEWS_NEIGHBOURS)
                {
                    let unshared =
                        Rc::get_mut(neighbourhoods).expect("no program keeps its neighbours beyond a call");
                    views.read(first_shard, published, unshared)?;
                    outbox.neighbourhoods = Some(neighbourhoods.clone());
                }
                outbox.triangles = self.triangles.get(first_shard).map_or(&[], |counts| counts);
                let call =
                    |state: &mut ShardState<P>, broadcast: &mut _, outbox: &mut Outbox<P>, gathered| {
                        let plan = self.plan.clone();
                        ComputeScope::Vertices { superstep: superstep.number, plan, first_shard }.run(
                            |caller| {
                                state.compute(
                                    program,
                                    superstep,
                                    (shard, lumping, gathered),
                                    broadcast,
                                    outbox,
                                    caller,
                                )
                            },
                        )?
                    };
                let mut computed = call(state, broadcast, &mut outbox, gathered())?;
                let mut read_early = 0;
                if searches_locally && computed.calls > 0 {
                    let (vertices, so_far) = ((&mut *state, &mut *broadcast), (&mut outbox, &mut computed));
                    read_early =
                        local_search::search(shard, vertices, so_far, |a, b, c| call(a, b, c, None))?;
                }
                state.inbox.close(&self.buffer_pool);
                let mut sent = outbox.pause()?;
                state.changes = std::mem::take(&mut sent.changes);
                state.responses = std::mem::take(&mut sent.requests).send(shard.id, plan, round)?;
                let outcome = ShardOutcome { received, computed, sent, by_mirror: 0, read_early };
                if let Some(logging) = &self.logging {
                    // The passes of a superstep depend on the shards' members, so they cannot be replayed.
                    let is_logged = outcome.has_only_broadcast() && !self.takes_messages_early;
                    let (broadcast, counts) =
                        (is_logged.then_some(&*broadcast), (received, &outcome.computed));
                    logging.add(superstep.number, (first_shard, shard), send_indices, broadcast, counts);
                }
                Ok(outcome)
            },
        )
    }

    /// Returns the pages on scratch that computing each shard is sure to read, so that they can be read ahead.
    fn pages_to_compute(&self) -> Vec<Vec<Page>> {
        let of_shard = |(shard, state): (&Shard, &ShardState<P>)| {
            let mut pages = Vec::from_iter(state.inbox.pages(shard).chain(self.from_hubs.pages_for(shard)));
            pages.extend((!pages.is_empty() || state.has_active()).then_some(&shard.send_indices));
            pages.into_iter().filter(|page| page.is_on_scratch()).cloned().collect()
        };
        self.plan.shards.iter().zip(&self.states).map(of_shard).collect()
    }

    /// Chooses each shard's way, and sends all that does not go by mirror.
    fn send_to_neighbours(&self, shards: &mut [ShardOutcome<P>], round: &Round<Error>) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        let messages = Vec::from_iter(shards.iter().map(|outcome| outcome.computed.to_neighbours));
        let by_mirror = neighbours::by_mirror(plan, &self.settings, !self.gathering.is_refused(), &messages);
        let all = plan.shards.iter().zip(&self.broadcasts).zip(shards.iter_mut().zip(by_mirror));
        let sending = all.filter(|((_, broadcast), _)| !broadcast.senders.is_empty());
        parallel_calls(sending, |buffer, ((shard, broadcast), (outcome, by_mirror))| {
            let send_indices = if by_mirror > 0 { &[] } else { shard.read_send_indices(buffer)? };
            let sent = std::mem::take(&mut outcome.sent);
            let mut outbox =
                Outbox::new(program, plan, (shard, send_indices), round, &self.settings).after(sent);
            neighbours::send_rest(shard, broadcast, by_mirror > 0, &mut outbox);
            (outcome.sent, outcome.by_mirror) = (outbox.pause()?, by_mirror);
            Ok(())
        })?;
        let Some(any_shard) = plan.shards.first() else { return Ok(()) };
        CallScope::Data.run(|| {
            let mut outbox = Outbox::new(program, plan, (any_shard, &[]), round, &self.settings);
            let leftovers = shards.iter_mut().flat_map(|outcome| std::mem::take(&mut outcome.sent.leftovers));
            leftovers.for_each(|(to, message)| outbox.send(to, message));
            // Their shards have counted them.
            outbox.finish().map(drop)
        })
    }

    /// Sends the broadcasts of the shards that have left theirs `to_gather`. If any member has no room for them, they are addressed
    /// after all, in a round whose frames go to `receive`. All members call this together, after the barrier.
    fn send_for_gathering(&mut self, mesh: &Mesh, to_gather: &[bool], receive: Receive) -> Result<Cost> {
        let (program, plan) = (&*self.program, &*self.plan);
        let left =
            Vec::from_iter(self.broadcasts.iter().zip(to_gather).map(|(it, is_left)| is_left.then_some(it)));
        let (all_fit, cost) = self.gathering.send((mesh, plan, &self.settings.spill), program, &left)?;
        if all_fit {
            return Ok(cost);
        }
        let round = mesh.relaying_round(receive);
        let left = plan.shards.iter().zip(left).filter_map(|(shard, broadcast)| Some((shard, broadcast?)));
        parallel_calls(left, |buffer, (shard, broadcast)| {
            let send_indices = shard.read_send_indices(buffer)?;
            let mut outbox = Outbox::new(program, plan, (shard, send_indices), &round, &self.settings);
            neighbours::send_rest(shard, broadcast, false, &mut outbox);
            // The barrier has counted all of these messages, and has carried those of the hubs.
            outbox.finish().map(drop)
        })?;
        Ok(cost + round.turn(())?.0.finish(())?.1)
    }

    /// Folds the broadcasts into the mirrors, and sends those. Unless every vertex has sent, a mask hides the others' old values.
    /// Returns any stripes that it has left for the barrier.
    fn send_by_mirror<'p>(
        &mut self,
        (plan, own): (&'p Plan, Rank),
        shards: &[ShardOutcome<P>],
        round: &Round<Error>,
        encoder: Encoder,
        superstep: u64,
    ) -> Result<Option<OwnStripes<'p, P::Message>>> {
        let by_mirror: u64 = shards.iter().map(|outcome| outcome.by_mirror).sum();
        if by_mirror == 0 {
            return Ok(None);
        }
        let all_sent = by_mirror == plan.shards.iter().map(|shard| shard.block_edges()).sum::<u64>();
        if !all_sent {
            let shards = self.broadcasts.iter_mut().zip(shards).zip(&plan.shards);
            parallel_calls(shards, |buffer, ((broadcast, outcome), shard)| {
                broadcast.mask = if outcome.by_mirror > 0 {
                    neighbours::mask(shard, shard.read_send_indices(buffer)?, broadcast)
                } else {
                    Vec::new()
                };
                Ok(())
            })?;
        }
        let post = |to, messages, frame, lent_bytes| round.send_reference(to, messages, frame, lent_bytes);
        let sending =
            sending(&*self.program, plan, (&self.broadcasts, &self.logging), &post, (encoder, superstep));
        if !all_sent {
            let send = |stripe: &Stripe, totals: &mut _| stripe.send_masked(&sending, totals);
            wave::run_all::<P, Masked>(
                (&plan.waves, &plan.pager),
                &sending,
                self.bins.counted()?,
                |_| false,
                &send,
            )?;
            return Ok(None);
        }
        let lumps = self.lumping.lumps_messages_of(superstep);
        let waves = if lumps { &plan.waves[..plan.main_waves] } else { &plan.waves };
        let is_own = |stripe: &Stripe| {
            stripe.send_maps.iter().all(|it| it.relay == own && plan.owners[it.partition.index()] == own)
        };
        let send = |stripe: &Stripe, totals: &mut [_]| stripe.send_all(&sending, totals);
        let left = wave::run_all::<P, All>((waves, &plan.pager), &sending, self.bins.plain(), is_own, &send)?;
        let lumped = plan.shards.iter().zip(&self.broadcasts).filter(|_| lumps);
        let lumped = lumped
            .filter_map(|(shard, broadcast)| Some((shard.id, shard.sinks.as_ref()?, &broadcast.messages)));
        parallel_calls(lumped, |buffer, (partition, sinks, messages)| {
            self.logging.iter().for_each(|logging| logging.count_lump(partition));
            match sending.is_awaited_by(plan.partitioning.partition_of(sinks.addressee)) {
                true => sinks::send_lump::<P>(plan, sinks, messages, round, buffer),
                false => Ok(()),
            }
        })?;
        Ok(waves.last().filter(|_| !left.is_empty()).map(|wave| OwnStripes::new(wave, left)))
    }

    fn batch_hubs(&mut self, shards: &mut [ShardOutcome<P>], encoder: &Encoder) -> Result<Vec<u8>> {
        let mut batches = Vec::new();
        for (shard, outcome) in self.plan.shards.iter().zip(shards) {
            self.hub_batches.put(
                (&self.plan.partitioning, shard.id),
                &mut outcome.sent.from_hubs,
                encoder,
                &mut batches,
            )?;
        }
        Ok(batches)
    }

    /// Roughly what the superstep took, in edges. A shard that goes by mirror passes over all its edges,
    /// whoever sent. Messages that are read singly are as expensive to receive as to send.
    fn work(&self, shards: &[ShardOutcome<P>]) -> u64 {
        let work = |(ShardOutcome { received, computed, sent, by_mirror, .. }, shard): (
            &ShardOutcome<P>,
            &Shard,
        )| {
            let passed_over =
                sent.finding + received.work + if *by_mirror > 0 { shard.block_edges() } else { 0 };
            let singly = sent.addressed
                + if self.settings.combine { 0 } else { received.messages - received.gathered };
            computed.calls * CALL_WORK + passed_over + singly * ADDRESSED_WORK
        };
        shards.iter().zip(&self.plan.shards).map(work).sum::<u64>() + self.askers() * REQUEST_WORK
    }

    /// How many of this member's vertices made a request in the last superstep.
    fn askers(&self) -> u64 {
        self.states.iter().map(|state| state.responses.askers()).sum()
    }

    /// Adds the superstep's outcome to `start`, which is this member's report so far.
    fn report(&self, shards: Vec<ShardOutcome<P>>, start: StepReport) -> StepReport {
        let mut report = StepReport { spilled_bytes: self.settings.spill.take_spilled_bytes(), ..start };
        report.any_requests = self.askers() > 0;
        report.any_changes = self.states.iter().any(|state| !state.changes.is_empty());
        let mut aggregate = P::Aggregator::identity();
        report.sent += shards.iter().map(ShardOutcome::messages).sum::<u64>();
        for ShardOutcome { received, computed, .. } in shards {
            report.late.received += received.messages;
            report.calls += computed.calls;
            report.any_awake |= computed.any_awake;
            P::Aggregator::fold(&mut aggregate, computed.aggregate);
        }
        aggregate.encode(&mut report.aggregate);
        report
    }
}
