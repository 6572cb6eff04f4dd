//! What all members know alike from one barrier to the next: how far the job is, and its aggregate.
//!
//! Messages are counted three times over: by the vertices that send them, by the frames that carry
//! them, and by the shards that take them in. The barrier checks each link's frames at once. The first
//! and last counts meet at the next barrier, or before an inbox is saved, so no state that has lost or gained
//! a message is ever saved or finished.

use std::time::Instant;

use lockstep_net::{Cost, Mesh};
use lockstep_program::host::{Superstep, describe_aggregators};
use lockstep_program::{Aggregate, Datum, Fold, Program};
use lockstep_protocol::{Rank, Span, Totals};

use super::account::Account;
use super::report::{Late, StepReport};
use crate::calls::ComputeScope;
use crate::{CallScope, Error, Plan, Position, Result, Spent, Step, Watched};

pub(crate) struct GlobalState<P: Program> {
    pub position: Position,
    input_digest: u64,
    aggregated: Watched<Aggregate<P>>,
    /// What the last superstep cost this member, until it has told the others.
    untold: Late,
    began: Instant,
    /// See [`crate::Computation::latest_costs`].
    pub latest_costs: Vec<Span>,
    /// Whether the latest master step has woken all vertices. The engine acts on it at once, so it is not saved.
    pub wakes_all: bool,
    /// Whether the latest superstep has asked to change the graph. It is not saved either.
    pub has_changes: bool,
    /// This counts the present graph, whereas the totals count the input.
    pub vertex_count: u64,
}

impl<P: Program> GlobalState<P> {
    pub fn new(plan: &Plan) -> Self {
        let totals = Totals { vertices: plan.vertices, edges: plan.edges, ..Totals::default() };
        let position = Position { totals, ..Position::default() };
        let (aggregated, untold) =
            (Watched::new(CallScope::Aggregating.run(P::Aggregator::identity)), Late::default());
        GlobalState {
            position,
            input_digest: plan.digest_with_properties(),
            aggregated,
            untold,
            began: Instant::now(),
            latest_costs: Vec::new(),
            wakes_all: false,
            has_changes: false,
            vertex_count: plan.vertices,
        }
    }

    /// Starts a superstep, or a snapshot.
    pub fn begin(&mut self) {
        self.began = Instant::now();
        self.latest_costs.clear();
    }

    pub fn aggregators(&self, program: &P) -> Vec<(String, String)> {
        CallScope::Aggregating.run(|| describe_aggregators(program, &self.aggregated))
    }

    /// The aggregate of the last superstep, as the master step left it.
    pub fn aggregated(&self) -> &Aggregate<P> {
        &self.aggregated
    }

    /// The next one, as vertices see it.
    pub fn superstep(&self) -> Watched<Superstep<P>> {
        Watched::new(Superstep {
            number: self.position.superstep,
            vertex_count: self.vertex_count,
            aggregated: CallScope::Aggregating.run(|| self.aggregated.clone()),
        })
    }

    /// The start of this member's report. `vote` is for a snapshot.
    pub fn report(&self, vote: bool) -> StepReport {
        StepReport { late: self.untold, veto: !vote, ..StepReport::default() }
    }

    /// Moves on to the next superstep by the reports of all `rows`, and gives them merged. All members have
    /// the same bits of the aggregate, so each runs the master step for itself.
    pub fn advance(
        &mut self,
        program: &P,
        rows: Vec<StepReport>,
        cost: Cost,
        work: u64,
    ) -> Result<(StepReport, Step)> {
        let (all, mut aggregated) = StepReport::merge::<P>(rows)?;
        self.reconcile(all.late)?;
        let (ended, has_messages) = (self.superstep(), all.sent > 0 || all.any_held);
        let decision = ComputeScope::Master { superstep: ended.number }
            .run(|_| ended.run_master(program, &mut aggregated, has_messages))?;
        let (network_bytes, spent) = (cost.sent_bytes, Spent::of(self.began.elapsed(), cost));
        let network_bytes_between_machines = cost.bytes_between_machines;
        self.untold = Late {
            received: 0,
            network_bytes,
            network_bytes_between_machines,
            account: Some(Account::of(spent)),
        };
        self.aggregated = aggregated;
        self.position.totals.messages_sent += all.sent;
        self.position.totals.spilled_bytes += all.spilled_bytes;
        self.position.superstep += 1;
        self.wakes_all = decision.wakes_all && self.vertex_count > 0;
        self.has_changes = all.any_changes;
        self.position.finished =
            decision.ends_job || !(all.any_awake || self.wakes_all || has_messages || all.any_changes);
        let step = Step {
            unanimous: !all.veto,
            calls: all.calls,
            messages: all.sent,
            network_bytes,
            network_bytes_between_machines,
            spent,
            work,
        };
        Ok((all, step))
    }

    /// Replaces the outcome of this member's master step with that of the first member's.
    pub fn follow_first_member(&mut self, mesh: &Mesh) -> Result<()> {
        let own = (mesh.rank() == Rank(0)).then(|| {
            let mut aggregate = Vec::new();
            CallScope::Aggregating.run(|| self.aggregated.encode(&mut aggregate));
            (aggregate, self.wakes_all, self.position.finished)
        });
        let aggregate;
        (aggregate, self.wakes_all, self.position.finished) =
            mesh.all_reduce(own, Option::or)?.ok_or_else(Error::malformed_frame)?;
        let decoded = CallScope::Aggregating.run(|| Datum::decode(&mut &aggregate[..]));
        self.aggregated = Watched::new(decoded.ok_or_else(Error::malformed_frame)?);
        Ok(())
    }

    /// For when no next barrier will check what this member has `received` since the last.
    pub fn close(&mut self, mesh: &Mesh, received: u64) -> Result<()> {
        let late = Late { received, ..std::mem::take(&mut self.untold) };
        self.reconcile(mesh.all_reduce(late, Late::add)?)
    }

    /// Returns whether all members `vote` yes. The same round tells what the last superstep cost, so that a snapshot's
    /// totals include that.
    pub fn is_unanimous(&mut self, mesh: &Mesh, vote: bool) -> Result<bool> {
        let own = (std::mem::take(&mut self.untold), vote);
        let (late, is_unanimous) = mesh.all_reduce(own, |a, b| (a.0.add(b.0), a.1 && b.1))?;
        self.add(late);
        Ok(is_unanimous)
    }

    /// Returns how many of the last superstep's messages have not been counted as received yet.
    pub fn in_flight(&self) -> u64 {
        self.position.totals.messages_sent - self.position.totals.messages_received
    }

    fn add(&mut self, late: Late) {
        let Position { superstep, totals, .. } = &mut self.position;
        totals.messages_received += late.received;
        totals.network_bytes += late.network_bytes;
        totals.network_bytes_between_machines += late.network_bytes_between_machines;
        if let Some(account) = late.account {
            let (first, network_bytes) = (*superstep - 1, late.network_bytes);
            self.latest_costs.push(Span { first, network_bytes, ..account.to_span() });
        }
    }

    /// Adds what all members have taken in since they last said, which must close the gap exactly.
    fn reconcile(&mut self, late: Late) -> Result<()> {
        self.add(late);
        let Position { superstep, totals, .. } = self.position;
        let Totals { messages_sent: sent, messages_received: received, .. } = totals;
        if sent != received {
            return Err(Error::broken(format!(
                "before superstep {superstep}, {sent} messages were sent but {received} received"
            )));
        }
        Ok(())
    }

    /// Encodes this state as the header of a snapshot.
    pub fn header(&self) -> Vec<u8> {
        let mut header = postcard::to_stdvec(&self.position).expect("a position is plain data");
        CallScope::Aggregating.run(|| self.aggregated.encode(&mut header));
        self.input_digest.encode(&mut header);
        header
    }

    /// Returns what follows its own part of the `header`.
    pub fn restore<'a>(&mut self, header: &'a [u8]) -> Result<&'a [u8]> {
        let decoded = postcard::take_from_bytes(header)
            .ok()
            .filter(|(Position { superstep, totals, .. }, _)| match superstep {
                0 => totals.messages_received == totals.messages_sent,
                _ => totals.messages_received <= totals.messages_sent,
            })
            .and_then(|(position, mut rest)| {
                Some((
                    position,
                    CallScope::Aggregating.run(|| Datum::decode(&mut rest))?,
                    u64::decode(&mut rest)?,
                    rest,
                ))
            });
        let (position, aggregated, input_digest, rest) =
            decoded.ok_or_else(|| Error::misfit("a checkpoint's header"))?;
        if input_digest != self.input_digest {
            return Err(Error::input_changed());
        }
        (self.position, self.aggregated) = (position, Watched::new(aggregated));
        Ok(rest)
    }
}
