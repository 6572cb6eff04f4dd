//! Logs supersteps and replays them, by the rules of [`lockstep_recovery::replay`].

use std::collections::BTreeMap;

use lockstep_protocol::PartitionId;
use lockstep_recovery::replay::{Ahead, Log, Offer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Assignment, Result};
use crate::coverage::Seen;
use crate::graph::{File, Graph, Vertex};

/// In each job, a replayed superstep is one of these many times as quick as an ordinary one.
const SPEED_UPS: [u32; 4] = [1, 1, 2, 8];

/// One job in this many has a program that allows no replay.
const JOBS_A_PLAIN_ONE: u64 = 4;

/// At the end of one attempt in this many a member's log is full, and at the end of another it is damaged.
const ATTEMPTS_A_FAULT: u64 = 16;

pub type Message = (PartitionId, u64);

/// A record is a vertex's message, or the sum of all messages at a barrier.
type Record = Option<Message>;

#[derive(Default)]
pub struct Replayer {
    log: Log<Record, Vertex>,
    ahead: BTreeMap<PartitionId, Ahead<Record, Vertex>>,
    /// The other vertices compute this superstep next. It is `None` unless the attempt logs.
    next: Option<u64>,
}

impl Replayer {
    /// Brings the restored `state` as far as the logs allow. Returns `false`, to all members, if it must be restored again.
    pub async fn catch_up(
        &mut self,
        assignment: &Assignment,
        graph: Graph,
        superstep_time: std::time::Duration,
        state: &mut File,
    ) -> Result<bool> {
        let (plan, world) = (&assignment.plan, &assignment.control_channel.process.world);
        let spec = &assignment.control_channel.job.spec;
        let may_replay = !(graph.job.0.is_multiple_of(JOBS_A_PLAIN_ONE)
            || spec.repeatable
            || spec.checkpoint_every == Some(0));
        let best =
            assignment.all_reduce(self.log.offer(plan.resumed_from(), assignment.rank), Option::max).await?;
        let best = best.filter(Offer::is_worth_a_replay);
        let offered = self.log.barriers_from(state.superstep).copied();
        let offered = Vec::from_iter(
            offered.filter(|_| best.is_some_and(|Offer { rank, .. }| rank == assignment.rank)),
        );
        let is_own = |id: PartitionId, _: &Vertex| plan.owners[id.index()] == assignment.rank;
        self.ahead = self.log.begin((plan.attempt, plan.author), state.superstep, best, is_own);
        self.next = may_replay.then_some(state.superstep);
        if best.is_none() {
            return Ok(true);
        }
        let own = (offered, !self.ahead.is_empty());
        let (barriers, is_any_ahead) =
            assignment.all_reduce(own, |a, b| ([a.0, b.0].concat(), a.1 || b.1)).await?;
        if !is_any_ahead {
            return Ok(true);
        }
        (state.superstep..).zip(&barriers).for_each(|(superstep, &it)| self.log.add_barrier(superstep, it));
        let speed_up = SPEED_UPS[xxh3_64_with_seed(&[], graph.job.0) as usize % SPEED_UPS.len()];
        for barrier in barriers {
            assignment.work_for(superstep_time / speed_up).await?;
            let exchanged = self.exchange(assignment, graph, state, || false).await;
            if exchanged.inspect_err(|_| world.see(Seen::ReplayCutShort))?.0 != barrier {
                world.see(Seen::ReplayDiffered);
                *self = Replayer::default();
                return Ok(false);
            }
        }
        world.see(match state.superstep > graph.last_superstep {
            true => Seen::ReplayedToTheEnd,
            false if self.ahead.is_empty() => Seen::Replayed,
            false => Seen::ReplayedToATornBarrier,
        });
        Ok(true)
    }

    /// Runs one superstep, and returns whether all members have voted for a checkpoint.
    pub async fn step(
        &mut self,
        assignment: &Assignment,
        graph: Graph,
        state: &mut File,
        vote: impl FnOnce() -> bool,
    ) -> Result<bool> {
        self.log.forget_before(
            assignment.control_channel.member.borrow().safe_superstep(assignment.plan.attempt),
        );
        let (barrier, is_unanimous) = self.exchange(assignment, graph, state, vote).await?;
        if self.next.is_some() {
            self.log.add_barrier(state.superstep - 1, barrier);
        }
        Ok(is_unanimous)
    }

    async fn exchange(
        &mut self,
        assignment: &Assignment,
        graph: Graph,
        state: &mut File,
        vote: impl FnOnce() -> bool,
    ) -> Result<(Record, bool)> {
        let superstep = state.superstep;
        let sent =
            Vec::from_iter(state.vertices.iter_mut().flat_map(|it| self.compute(graph, superstep, it)));
        self.next = self.next.map(|_| superstep + 1);
        let own = (sent.iter().fold(0u64, |sum, (_, message)| sum.wrapping_add(*message)), vote());
        let owner = |&(target, _): &Message| assignment.plan.owners[target.index()];
        let (messages, (sum, is_unanimous)) =
            assignment.round(sent, owner, own, |a, b| (a.0.wrapping_add(b.0), a.1 && b.1)).await?;
        for (target, message) in messages {
            if let Ok(index) = state.vertices.binary_search_by_key(&target, |vertex| vertex.id) {
                state.vertices[index].inbox = state.vertices[index].inbox.wrapping_add(message);
            }
        }
        state.superstep += 1;
        Ok((Some((PartitionId(0), sum)), is_unanimous))
    }

    fn compute(&mut self, graph: Graph, superstep: u64, vertex: &mut Vertex) -> Record {
        let Some(mut ahead) = self.ahead.remove(&vertex.id) else {
            let sent = graph.compute(superstep, vertex);
            if self.next.is_some() {
                self.log.add_sent(superstep, vertex.id, sent);
            }
            return sent;
        };
        let sent = ahead.sent.pop_front().expect("it is ahead");
        match ahead.sent.is_empty() {
            true => *vertex = ahead.vertices,
            false => _ = self.ahead.insert(vertex.id, ahead),
        }
        sent
    }

    /// Returns the part of the `state` that stands at its superstep.
    pub fn caught_up(&self, state: &File) -> File {
        let vertices = state.vertices.iter().filter(|it| !self.ahead.contains_key(&it.id)).copied().collect();
        File { superstep: state.superstep, vertices }
    }

    /// Leaves the vertices in the log, at the end of an attempt.
    pub fn suspend(&mut self, assignment: &Assignment, graph: Graph, state: &File) {
        let Some(next) = self.next.take() else { return };
        for &vertex in &state.vertices {
            let ahead = self.ahead.remove(&vertex.id);
            let (next, vertex) =
                ahead.map_or((next, vertex), |it| (next + it.sent.len() as u64, it.vertices));
            self.log.add_vertices(vertex.id, next, Vertex { inbox: 0, ..vertex });
        }
        let place = [assignment.plan.attempt.0, assignment.rank.0].map(u32::to_le_bytes).concat();
        // Only what some member has passed the barrier of is checked, just as a damaged value in memory would not be noticed.
        let checked = next.checked_sub(2).zip(state.vertices.first());
        match (xxh3_64_with_seed(&place, graph.job.0) % ATTEMPTS_A_FAULT, checked) {
            (0, _) => _ = self.log.forget_oldest(),
            (1, Some((superstep, vertex))) => self.log.add_sent(superstep, vertex.id, Some((vertex.id, 1))),
            _ => {}
        }
    }
}
