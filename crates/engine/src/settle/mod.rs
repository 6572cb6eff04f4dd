//! Supersteps for a program that takes its messages in any order.
//!
//! A member's shards are grouped in *districts*, one for each thread. A message within a district is
//! delivered in the superstep in which it is sent, in order of priority, if that is within a limit that
//! all members share. Otherwise it is held back. One that leaves its district waits for the barrier.
//! So supersteps are as many as the borders that news must cross, not the edges.
//!
//! Invariant: a message that is held back is part of every snapshot, and keeps the job from finishing.

mod adjacency;
mod district;
mod limit;
mod mail;
mod queue;

use std::ops::Range;
use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::{Datum, Fold, Program};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use self::adjacency::Adjacency;
use self::district::{District, Outcome, Scene};
use self::limit::{Front, Limit};
use self::queue::Key;
use crate::barrier::{Note, Tally};
use crate::snapshot::Snapshotter;
use crate::supersteps::Engine;
use crate::{
    Chore, Error, InitialValues, PagedPartition, Plan, ReadPieces, Result, Step, Watched, frames,
    parallel_chores, parallel_map, snapshot,
};

/// What a call or an edge costs here, in edges of a busy superstep.
const WORK: u64 = 16;

pub(crate) struct Settling<P: Program> {
    program: Arc<P>,
    plan: Arc<Plan>,
    initial: InitialValues,
    limit: Limit,
    districts: Vec<District<P>>,
    /// The last superstep's, for each district: frames with their senders and counts of messages.
    unopened: Vec<Vec<(Rank, Vec<u8>, u64)>>,
    /// The last superstep's, with the hubs' numbers.
    from_hubs: Vec<(u32, P::Message)>,
}

impl<P: Program> Engine<P> for Settling<P> {
    fn step(&mut self, mesh: &Mesh, tally: &mut Tally<P>, vote: &dyn Fn() -> bool) -> Result<Step> {
        let (received, opened) = self.open()?;
        let (program, plan) = (&*self.program, &*self.plan);
        let arrivals = Mutex::new(vec![Vec::new(); self.districts.len()]);
        let ends: Vec<usize> = self.districts.iter().map(|district| district.adjacency.shards.end).collect();
        let receive = |from, messages, frame: Vec<u8>| -> Result<()> {
            let shard = frames::addressee(&frame).and_then(|partition| plan.shard_index(partition));
            let shard = shard.ok_or_else(Error::malformed_frame)?;
            arrivals.lock()[ends.partition_point(|&end| end <= shard)].push((from, frame, messages));
            Ok(())
        };
        let round = mesh.round(&receive);
        let initial = std::mem::take(&mut self.initial);
        let scene =
            Scene { program, plan: &self.plan, superstep: tally.superstep(), initial, limit: self.limit.key };
        let outcomes =
            Watched::new(parallel_chores(&mut self.districts, |(), district| district.settle(&scene))?);
        let departures = self.districts.iter_mut().flat_map(|it| it.mail.depart(plan, &it.adjacency));
        let lowest_sent = mail::send(program, plan, departures.collect(), &round)?;
        self.districts.iter_mut().for_each(|district| district.mail.reopen_exits());

        let settled: u64 = outcomes.iter().map(|outcome| outcome.awake_work + outcome.front.work).sum();
        let work = (opened + settled) * WORK;
        let start = tally.note(vote());
        let (note, front) = Chore::Aggregating.run(|| Self::note(outcomes.into_inner(), received, start));
        let (crossing, row) = round.turn((note, Front { lowest: front.lowest.min(lowest_sent), ..front }))?;
        let (row, front) = split(row);
        let (rows, cost) = crossing.finish((Note::merge::<P>(row)?.0, front))?;
        let (rows, front) = split(rows);
        let (all, step) = tally.advance(&self.program, rows, cost, work)?;
        self.limit.advance(front);
        self.unopened = arrivals.into_inner();
        Chore::Data.run(|| self.take_from_hubs(&all.from_hubs)).ok_or_else(Error::malformed_frame)?;
        Ok(step)
    }

    fn take_in(&mut self) -> Result<u64> {
        Ok(self.open()?.0)
    }

    fn snapshot(&self, snapshotter: &Snapshotter, tally_header: Vec<u8>) -> Result<Vec<u8>> {
        let limit = postcard::to_stdvec(&self.limit).expect("a limit is plain data");
        snapshotter.take([tally_header, limit].concat(), |shard, out| {
            self.district_of(shard).put_state(shard, out);
            Vec::new()
        })
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        parallel_map(&mut self.districts, |(), district| {
            district.adjacency.shards.clone().try_for_each(|shard| {
                let take_state = |input: &[u8]| district.take_state(program, shard, input);
                snapshot::read_shard(read, &plan.shards[shard], take_state, |_| Ok(None))
            })
        })?;
        self.limit = postcard::from_bytes(header).map_err(|_| Error::misfit("a checkpoint's header"))?;
        Ok(())
    }

    fn values(&self, shard: usize) -> &[P::Value] {
        let district = self.district_of(shard);
        &district.values[district.adjacency.vertices_of(shard)]
    }

    fn values_mut(&mut self) -> Vec<&mut [P::Value]> {
        let mut by_shard = Vec::new();
        for District { adjacency, values, .. } in &mut self.districts {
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
        let districts = parallel_map(group(&plan), |(), shards| {
            let adjacency = Adjacency::new(&plan, shards)?;
            Ok(Chore::Data.run(|| District::new(adjacency, has_room_for_queue)))
        })?;
        Ok(Settling {
            program,
            plan,
            initial,
            limit: Limit::FIRST,
            districts,
            unopened: Vec::new(),
            from_hubs: Vec::new(),
        })
    }

    fn district_of(&self, shard: usize) -> &District<P> {
        &self.districts[self.districts.partition_point(|district| district.adjacency.shards.end <= shard)]
    }

    fn take_from_hubs(&mut self, mut input: &[u8]) -> Option<()> {
        while !input.is_empty() {
            let is_hub = |(hub, _): &(u32, _)| (*hub as usize) < self.plan.cuts.hubs().ids().len();
            self.from_hubs.push(Datum::decode(&mut input).filter(is_hub)?);
        }
        Some(())
    }

    /// Takes in what crossed the last barrier. Counts all the last superstep's messages to this member,
    /// and those of them that were taken in just now.
    fn open(&mut self) -> Result<(u64, u64)> {
        let (program, plan, from_hubs) = (&*self.program, &*self.plan, std::mem::take(&mut self.from_hubs));
        let districts = self.districts.iter_mut().zip(std::mem::take(&mut self.unopened));
        let received =
            parallel_chores(districts, |(), (District { adjacency, mail, values, .. }, mut frames)| {
                let before = mail.received;
                // So that a run repeats, whatever the order of arrival.
                frames.sort_unstable();
                for (_, frame, messages) in frames {
                    mail.receive(program, plan, adjacency, messages, &frame, values)
                        .ok_or_else(Error::malformed_frame)?;
                }
                for (hub, message) in &from_hubs {
                    mail.queue.lower_floor(Key::of(program.priority(message)));
                    mail.spread(program, adjacency, adjacency.edges_of_hub(*hub), message, values);
                }
                let all = std::mem::take(&mut mail.received);
                Ok((all, all - before))
            })?;
        Ok(received.into_iter().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1)))
    }

    /// Adds the superstep's `outcomes` to the tally's `start`.
    fn note(outcomes: Vec<Outcome<P>>, received: u64, start: Note) -> (Note, Front) {
        let (mut note, mut front) = (start, Front::NONE);
        let mut aggregate = P::Aggregator::identity();
        note.late.received = received;
        for outcome in outcomes {
            note.any_awake |= outcome.any_awake;
            note.any_held |= outcome.any_held;
            note.calls += outcome.calls;
            note.sent += outcome.sent;
            P::Aggregator::fold(&mut aggregate, outcome.aggregate);
            Datum::encode_all(&outcome.from_hubs, &mut note.from_hubs);
            front = front.merge(outcome.front);
        }
        aggregate.encode(&mut note.aggregate);
        (note, front)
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

/// Gives the notes as they are, and their fronts merged.
fn split(notes: Vec<(Note, Front)>) -> (Vec<Note>, Front) {
    let front = notes.iter().map(|&(_, front)| front).fold(Front::NONE, Front::merge);
    (notes.into_iter().map(|(note, _)| note).collect(), front)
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
