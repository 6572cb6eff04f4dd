//! Lets a thin frontier run to a fixed point within a member, for a program that [takes messages early](Program::takes_messages_early).
//! This is the local search of PASGAL (Dong et al., 2024).
//!
//! A superstep then has several *passes*. The frames that a member sends itself in one are set aside, and make the inboxes of the
//! next. Those that are still there when the passes end arrive as any others do.
//!
//! Invariant: the passes depend on counts alone, and so repeat. A message counts as received in the superstep after its own, even if it
//! was read earlier.

use lockstep_net::Round;
use lockstep_program::{Fold, Program};
use lockstep_protocol::Rank;

use super::inbox::Arrivals;
use super::own_frames::OwnFrames;
use super::{Compute, ShardOutcome, Strict};
use crate::frames;
use crate::in_edges::InEdgeFrames;
use crate::{CallScope, Error, Result, Watched};

/// The passes end after this many calls, so that the other members need not wait long for the frontier.
const MOST_CALLS: u64 = 1 << 16;
/// A pass itself costs as much as this many calls.
const PASS_CALLS: u64 = 256;

impl<P: Program> Strict<P> {
    /// Runs further passes while they pay, and adds their outcomes to those of the first, whose `shards` have sent all that does not go
    /// by mirror. Returns how many messages each shard has read in them.
    pub(super) fn pass_again<'a>(
        &mut self,
        (own_frames, rank): (&OwnFrames, Rank),
        compute: Compute<P>,
        new_arrivals: impl Fn() -> Arrivals<'a, P::Message>,
        shards: &mut [ShardOutcome<P>],
        round: &Round<Error>,
    ) -> Result<Vec<u64>> {
        let (mut read_early, mut passes, mut sent_before) =
            (Vec::from_iter(shards.iter().map(|it| it.read_early)), 1, 0);
        loop {
            // What a local search has read was never in a frame.
            let sent: u64 = shards.iter().map(|outcome| outcome.messages() - outcome.read_early).sum();
            let calls: u64 = shards.iter().map(|outcome| outcome.computed.calls).sum();
            // A superstep has only one set of sums by mirror, of requests, and of changes.
            let may_go_on = calls + passes * PASS_CALLS < MOST_CALLS
                && shards.iter().all(|outcome| outcome.by_mirror == 0)
                && self.states.iter().all(|state| state.responses.is_empty() && state.changes.is_empty());
            let frames = may_go_on.then(|| own_frames.take_if_worth_a_pass(sent - sent_before)).flatten();
            let Some(frames) = frames else { break };
            self.deliver_early(frames, Watched::new(new_arrivals()))?;
            let mut later = Watched::new(compute(self, round)?);
            self.send_to_neighbours(&mut later, round)?;
            for ((outcome, later), read) in shards.iter_mut().zip(later.into_inner()).zip(&mut read_early) {
                *read += later.received.messages + later.read_early;
                CallScope::Aggregating.run(|| outcome.add(later));
            }
            (passes, sent_before) = (passes + 1, sent);
            self.only_broadcast = false;
        }
        own_frames.release(|messages, frame| round.send(rank, messages, frame))?;
        Ok(read_early)
    }

    /// Makes the `frames` all that the inboxes have.
    fn deliver_early(
        &mut self,
        frames: Vec<(u64, Vec<u8>)>,
        arrivals: Watched<Arrivals<P::Message>>,
    ) -> Result<()> {
        let in_edge_frames = InEdgeFrames::default();
        for (messages, frame) in frames {
            match frames::is_addressed(&frame) {
                true => CallScope::Data.run(|| arrivals.receive_addressed_frame(messages, &frame))?,
                false => in_edge_frames.receive(&self.plan, frame)?,
            }
        }
        self.hear_hubs(&[])?;
        self.leave_in_inboxes(arrivals.into_inner(), in_edge_frames)
    }
}

impl<P: Program> ShardOutcome<P> {
    /// Adds the outcome of a `later` pass, apart from the messages that it has received.
    fn add(&mut self, later: ShardOutcome<P>) {
        let ShardOutcome { received, computed, sent, by_mirror, read_early } = later;
        self.read_early += read_early;
        self.received.work += received.work;
        P::Aggregator::fold(&mut self.computed.aggregate, computed.aggregate);
        self.computed.calls += computed.calls;
        self.computed.any_awake = computed.any_awake;
        self.sent.addressed += sent.addressed;
        self.sent.from_hubs.extend(sent.from_hubs);
        self.sent.along_hub_edges += sent.along_hub_edges;
        self.sent.along_in_edges += sent.along_in_edges;
        self.sent.finding += sent.finding;
        self.by_mirror = by_mirror;
    }
}
