//! *Settling* is a variant of delta-stepping (Meyer and Sanders, 2003), for a program that takes its messages in any order.
//! Unlike the paper's, its delta is tuned in each superstep (`threshold.rs`).
//!
//! A member's shards are grouped in *subgraphs*, one for each thread. A message within a subgraph is
//! delivered in the superstep in which it is sent, in order of priority, if that is within a threshold that
//! all members share. Otherwise it is held back. One that leaves its subgraph waits for the barrier.
//! So a path costs a superstep for each border between subgraphs that it crosses, not for each edge.
//!
//! Invariant: a message that is held back is part of every snapshot, and keeps the job from finishing.

mod adjacency;
mod mailboxes;
pub(crate) mod queue;
mod subgraph;
mod threshold;

use std::ops::Range;
use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::{Datum, Fold, Program};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use self::adjacency::Adjacency;
use self::queue::Key;
use self::subgraph::{Subgraph, SubgraphOutcome, SuperstepContext};
use self::threshold::{FrontierStats, Threshold};
use crate::barrier::{GlobalState, StepReport};
use crate::snapshot::Snapshotter;
use crate::supersteps::Engine;
use crate::{
    CallScope, Error, InitialValues, PagedPartition, Plan, ReadPieces, Result, Step, Watched, frames,
    parallel_calls, parallel_map, snapshot,
};

/// What a call or an edge costs here, in edges of a dense superstep.
const WORK: u64 = 16;

pub(crate) struct Settling<P: Program> {
    program: Arc<P>,
    plan: Arc<Plan>,
    initial: InitialValues,
    threshold: Threshold,
    subgraphs: Vec<Subgraph<P>>,
    /// The last superstep's, for each subgraph: frames with their senders and counts of messages.
    unopened: Vec<Vec<(Rank, Vec<u8>, u64)>>,
    /// The last superstep's, with the hubs' numbers.
    from_hubs: Vec<(u32, P::Message)>,
}

impl<P: Program> Engine<P> for Settling<P> {
    fn step(&mut self, mesh: &Mesh, global: &mut GlobalState<P>, vote: &dyn Fn() -> bool) -> Result<Step> {
        let (received, opened) = self.open()?;
        let (program, plan) = (&*self.program, &*self.plan);
        let arrivals = Mutex::new(vec![Vec::new(); self.subgraphs.len()]);
        let ends: Vec<usize> = self.subgraphs.iter().map(|subgraph| subgraph.adjacency.shards.end).collect();
        let receive = |from, messages, frame: Vec<u8>| -> Result<()> {
            let shard = frames::addressee(&frame).and_then(|partition| plan.shard_index(partition));
            let shard = shard.ok_or_else(Error::malformed_frame)?;
            arrivals.lock()[ends.partition_point(|&end| end <= shard)].push((from, frame, messages));
            Ok(())
        };
        let round = mesh.round(&receive);
        let initial = std::mem::take(&mut self.initial);
        let context = SuperstepContext {
            program,
            plan: &self.plan,
            superstep: global.superstep(),
            initial,
            threshold: self.threshold.key,
        };
        let outcomes =
            Watched::new(parallel_calls(&mut self.subgraphs, |(), subgraph| subgraph.settle(&context))?);
        let departures = self.subgraphs.iter_mut().flat_map(|it| it.mailboxes.depart(plan, &it.adjacency));
        let lowest_sent = mailboxes::send(program, plan, departures.collect(), &round)?;
        self.subgraphs.iter_mut().for_each(|subgraph| subgraph.mailboxes.reopen_ghosts());

        let settled: u64 = outcomes.iter().map(|outcome| outcome.awake_work + outcome.frontier.work).sum();
        let work = (opened + settled) * WORK;
        let start = global.report(vote());
        let (report, frontier) =
            CallScope::Aggregating.run(|| Self::report(outcomes.into_inner(), received, start));
        let (second_hop, row) =
            round.turn((report, FrontierStats { lowest: frontier.lowest.min(lowest_sent), ..frontier }))?;
        let (row, frontier) = split(row);
        let (rows, cost) = second_hop.finish((StepReport::merge::<P>(row)?.0, frontier))?;
        let (rows, frontier) = split(rows);
        let (all, step) = global.advance(&self.program, rows, cost, work)?;
        self.threshold.advance(frontier);
        self.unopened = arrivals.into_inner();
        CallScope::Data.run(|| self.take_from_hubs(&all.from_hubs)).ok_or_else(Error::malformed_frame)?;
        Ok(step)
    }

    fn take_in(&mut self) -> Result<u64> {
        Ok(self.open()?.0)
    }

    fn snapshot(&self, snapshotter: &Snapshotter, global_header: Vec<u8>) -> Result<Vec<u8>> {
        let threshold = postcard::to_stdvec(&self.threshold).expect("a threshold is plain data");
        snapshotter.take([global_header, threshold].concat(), |shard, out| {
            self.subgraph_of(shard).put_state(shard, out);
            Vec::new()
        })
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        parallel_map(&mut self.subgraphs, |(), subgraph| {
            subgraph.adjacency.shards.clone().try_for_each(|shard| {
                let take_state = |input: &[u8]| subgraph.take_state(program, shard, input);
                snapshot::read_shard(read, &plan.shards[shard], take_state, |_| Ok(None))
            })
        })?;
        self.threshold = postcard::from_bytes(header).map_err(|_| Error::misfit("a checkpoint's header"))?;
        Ok(())
    }

    fn values(&self, shard: usize) -> &[P::Value] {
        let subgraph = self.subgraph_of(shard);
        &subgraph.values[subgraph.adjacency.vertices_of(shard)]
    }

    fn values_mut(&mut self) -> Vec<&mut [P::Value]> {
        let mut by_shard = Vec::new();
        for Subgraph { adjacency, values, .. } in &mut self.subgraphs {
            let mut rest = &mut values[..];
            let of_shard = |shard| rest.split_off_mut(..adjacency.vertices_of(shard).len());
            by_shard.extend(adjacency.shards.clone().map_while(of_shard));
        }
        by_shard
    }
}

impl<P: Program> Settling<P> {
    pub fn new(
        program: Arc<P>,
        plan: Arc<Plan>,
        initial: InitialValues,
        has_room_for_queue: bool,
    ) -> Result<Self> {
        let subgraphs = parallel_map(group(&plan), |(), shards| {
            let adjacency = Adjacency::new(&plan, shards)?;
            Ok(CallScope::Data.run(|| Subgraph::new(adjacency, has_room_for_queue)))
        })?;
        Ok(Settling {
            program,
            plan,
            initial,
            threshold: Threshold::FIRST,
            subgraphs,
            unopened: Vec::new(),
            from_hubs: Vec::new(),
        })
    }

    fn subgraph_of(&self, shard: usize) -> &Subgraph<P> {
        &self.subgraphs[self.subgraphs.partition_point(|subgraph| subgraph.adjacency.shards.end <= shard)]
    }

    fn take_from_hubs(&mut self, mut input: &[u8]) -> Option<()> {
        while !input.is_empty() {
            let is_hub = |(hub, _): &(u32, _)| (*hub as usize) < self.plan.partitioning.hubs().ids().len();
            self.from_hubs.push(Datum::decode(&mut input).filter(is_hub)?);
        }
        Some(())
    }

    /// Takes in what crossed the last barrier. Counts all the last superstep's messages to this member,
    /// and those of them that were taken in just now.
    fn open(&mut self) -> Result<(u64, u64)> {
        let (program, plan, from_hubs) = (&*self.program, &*self.plan, std::mem::take(&mut self.from_hubs));
        let subgraphs = self.subgraphs.iter_mut().zip(std::mem::take(&mut self.unopened));
        let received =
            parallel_calls(subgraphs, |(), (Subgraph { adjacency, mailboxes, values, .. }, mut frames)| {
                let before = mailboxes.received;
                // So that a run repeats, whatever the order of arrival.
                frames.sort_unstable();
                for (_, frame, messages) in frames {
                    mailboxes
                        .receive(program, plan, adjacency, messages, &frame, values)
                        .ok_or_else(Error::malformed_frame)?;
                }
                for (hub, message) in &from_hubs {
                    mailboxes.queue.lower_floor(Key::of(program.priority(message)));
                    mailboxes.spread(program, adjacency, adjacency.edges_of_hub(*hub), message, values);
                }
                let all = std::mem::take(&mut mailboxes.received);
                Ok((all, all - before))
            })?;
        Ok(received.into_iter().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1)))
    }

    /// Adds the superstep's `outcomes` to `start`, which is this member's report so far.
    fn report(
        outcomes: Vec<SubgraphOutcome<P>>,
        received: u64,
        start: StepReport,
    ) -> (StepReport, FrontierStats) {
        let (mut report, mut frontier) = (start, FrontierStats::NONE);
        let mut aggregate = P::Aggregator::identity();
        report.late.received = received;
        for outcome in outcomes {
            report.any_awake |= outcome.any_awake;
            report.any_held |= outcome.any_held;
            report.calls += outcome.calls;
            report.sent += outcome.sent;
            P::Aggregator::fold(&mut aggregate, outcome.aggregate);
            Datum::encode_all(&outcome.from_hubs, &mut report.from_hubs);
            frontier = frontier.merge(outcome.frontier);
        }
        aggregate.encode(&mut report.aggregate);
        (report, frontier)
    }
}

/// Whether a quarter of all edges stay within their partitions. If not, nearly every step of a path waits
/// for a barrier anyway, and strict supersteps pass over the edges more quickly. All members call this
/// together, and the answer does not depend on who they are, so it holds for a whole job.
pub fn settling_pays(mesh: &Mesh, partitions: &[(PartitionId, Arc<PagedPartition>)]) -> Result<bool> {
    let surpluses = parallel_map(partitions, |buffer, (id, partition)| {
        let mut inner = 0;
        partition.visit_outgoing(buffer, |it| inner += if it.target == *id { it.edges } else { 0 })?;
        Ok(4 * inner as i64 - partition.edges() as i64)
    })?;
    Ok(mesh.all_reduce(surpluses.into_iter().sum(), i64::wrapping_add)? >= 0)
}

/// Returns the reports as they are, and their frontiers merged.
fn split(reports: Vec<(StepReport, FrontierStats)>) -> (Vec<StepReport>, FrontierStats) {
    let frontier =
        reports.iter().map(|&(_, frontier)| frontier).fold(FrontierStats::NONE, FrontierStats::merge);
    (reports.into_iter().map(|(report, _)| report).collect(), frontier)
}

/// Runs of shards: one for each thread, or more if that is what keeps their places within 32 bits.
fn group(plan: &Plan) -> Vec<Range<usize>> {
    let (shards, mut groups) = (plan.shards.len(), Vec::<Range<usize>>::new());
    let (threads, mut places) = (rayon::current_num_threads(), 0);
    for (nth, shard) in plan.shards.iter().enumerate() {
        let more = shard.partition.edges() + shard.ids.len() as u64;
        match groups.last_mut() {
            Some(group)
                if group.start * threads / shards == nth * threads / shards && places + more < 1 << 32 =>
            {
                (group.end, places) = (nth + 1, places + more);
            }
            _ => {
                groups.push(nth..nth + 1);
                places = more;
            }
        }
    }
    groups
}
