//! One superstep: open the inboxes, compute, send, relay, meet at the barrier, respond to requests.

use std::ops::Range;
use std::sync::Arc;

use lockstep_net::{Cost, Mesh, Round};
use lockstep_program::{Column, Datum, Fold, Output, Program};

use crate::hubs::FromHubs;
use crate::inbox::{Arrivals, Trays};
use crate::note::Note;
use crate::outbox::{Outbox, Sent};
use crate::rows::Broadcast;
use crate::state::{Computed, State};
use crate::stripe::Sending;
use crate::tally::Tally;
use crate::{
    Computation, Error, Plan, Position, ReadPieces, Result, Settings, Shard, Snapshot, Step, parallel_map,
    requests, snapshot,
};

/// What a call of the program, a request and an addressed message cost in edges.
const CALL_WORK: u64 = 4;
const REQUEST_WORK: u64 = 16;
const ADDRESSED_WORK: u64 = 64;

pub(crate) struct Engine<P: Program> {
    program: Arc<P>,
    plan: Arc<Plan>,
    settings: Settings,
    tally: Tally<P>,
    /// For each shard.
    states: Vec<State<P>>,
    broadcasts: Vec<Broadcast<P::Message>>,
    /// The last superstep's.
    from_hubs: FromHubs<P::Message>,
    trays: Trays<P::Message>,
}

/// Of computing one shard.
struct Outcome<P: Program> {
    received: u64,
    computed: Computed<P>,
    sent: Sent<P::Message>,
}

impl<P: Program> Computation for Engine<P> {
    fn position(&self) -> Position {
        self.tally.position
    }

    fn step(&mut self, mesh: &Mesh, vote: &dyn Fn() -> bool) -> Result<Step> {
        let plan = self.plan.clone();
        let arrivals = Arrivals::new(&plan, &self.settings.spill);
        let receive = |from, messages, frame| arrivals.receive(from, messages, frame);
        let round = mesh.round(&receive);

        let shards = self.compute(mesh, &round)?;
        self.send_by_slot(&shards, &round)?;
        let work = self.work(&shards);
        let (crossing, row) = round.turn(self.note(shards, vote()))?;
        plan.junctions.pass_on::<P>(mesh.rank(), arrivals.take_relayed(), &crossing)?;
        let (rows, mut cost) = crossing.finish(Note::merge::<P>(row)?.0)?;
        if rows.iter().any(|row| row.any_requests) {
            let more = requests::respond(mesh, &plan, arrivals.take_requests(), &mut self.states)?;
            cost = Cost { sent_bytes: cost.sent_bytes + more.sent_bytes, waited: cost.waited + more.waited };
        }
        let all = self.tally.advance(rows, cost)?;
        self.hear_hubs(&all.from_hubs)?;
        for (state, arrived) in self.states.iter_mut().zip(arrivals.into_shards()?) {
            state.inbox.unopened = Some(arrived);
        }
        if self.tally.position.finished {
            self.open_and_reconcile(mesh)?;
        }
        Ok(Step { unanimous: !all.veto, network_bytes: cost.sent_bytes, waited: cost.waited, work })
    }

    fn snapshot(&mut self, mesh: &Mesh) -> Result<Snapshot> {
        // The last superstep has seen to it.
        if !self.tally.position.finished {
            self.open_and_reconcile(mesh)?;
        }
        snapshot::take(&self.tally, &self.plan, &self.states)
    }

    fn restore(&mut self, header: &[u8], read: &ReadPieces) -> Result<()> {
        snapshot::restore(read, &self.plan, &self.settings.spill, &mut self.states)?;
        self.tally.restore(header)
    }

    fn results(&self, shard: usize, vertices: Range<usize>) -> Column {
        P::Value::column(&self.states[shard].values[vertices])
    }
}

impl<P: Program> Engine<P> {
    pub fn new(program: Arc<P>, plan: Arc<Plan>, settings: Settings) -> Self {
        let fresh = parallel_map(&plan.shards, |(), shard| {
            let messages = vec![P::Message::default(); shard.outlet_places()];
            Ok((State::new(shard, settings.combine), Broadcast { messages, mask: Vec::new() }))
        });
        let (states, broadcasts) = fresh.expect("nothing here fails").into_iter().unzip();
        Engine {
            program,
            tally: Tally::new(&plan),
            plan,
            settings,
            states,
            broadcasts,
            from_hubs: FromHubs::default(),
            trays: Trays::default(),
        }
    }

    fn compute(&mut self, mesh: &Mesh, round: &Round<Error>) -> Result<Vec<Outcome<P>>> {
        let (program, plan) = (&*self.program, &*self.plan);
        let superstep = self.tally.superstep();
        let shards = plan.shards.iter().zip(&mut self.states).zip(&mut self.broadcasts);
        parallel_map(shards, |(), ((shard, state), broadcast)| {
            mesh.interrupt().check()?;
            let received = state.inbox.open(program, shard, &self.from_hubs, &self.trays)?;
            let responses = std::mem::take(&mut state.responses);
            let mut outbox = Outbox::new(program, plan, shard, round, &self.settings, responses);
            let computed = state.compute(program, &superstep, shard, broadcast, &mut outbox)?;
            state.inbox.close(&self.trays);
            Ok(Outcome { received, computed, sent: outbox.finish(&mut state.responses)? })
        })
    }

    fn send_by_slot(&mut self, shards: &[Outcome<P>], round: &Round<Error>) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        let by_slot: u64 = shards.iter().map(|outcome| outcome.computed.by_slot).sum();
        if by_slot == 0 {
            return Ok(());
        }
        let all_sent = by_slot == plan.shards.iter().map(|shard| shard.partition.block_edges()).sum::<u64>();
        if !all_sent {
            let shards = self.broadcasts.iter_mut().zip(shards).zip(&plan.shards);
            parallel_map(shards, |(), ((broadcast, outcome), shard)| {
                broadcast.mask = outcome.computed.mask(shard);
                Ok(())
            })?;
        }
        let sending = Sending { program, shards: &plan.shards, broadcasts: &self.broadcasts, round };
        match all_sent {
            true => parallel_map(&plan.stripes, |totals, stripe| stripe.send_all(&sending, totals)),
            false => parallel_map(&plan.stripes, |totals, stripe| stripe.send_masked(&sending, totals)),
        }
        .map(drop)
    }

    /// Roughly what the superstep took, in edges. A shard that goes by slot passes over all its edges,
    /// whoever sent. Messages that are read singly are as dear to receive as to send.
    fn work(&self, shards: &[Outcome<P>]) -> u64 {
        let work = |(Outcome { received, computed, sent }, shard): (&Outcome<P>, &Shard)| {
            let passed_over = if computed.by_slot > 0 { shard.partition.block_edges() } else { 0 };
            let singly = sent.addressed + if self.settings.combine { 0 } else { *received };
            computed.calls * CALL_WORK + passed_over + shard.partition.hub_edges() + singly * ADDRESSED_WORK
        };
        shards.iter().zip(&self.plan.shards).map(work).sum::<u64>() + self.askers() * REQUEST_WORK
    }

    /// How many of this member's vertices made a request in the last superstep.
    fn askers(&self) -> u64 {
        self.states.iter().map(|state| state.responses.askers()).sum()
    }

    fn note(&self, shards: Vec<Outcome<P>>, vote: bool) -> Note {
        let mut note =
            Note { spilled_bytes: self.settings.spill.take_spilled_bytes(), ..self.tally.note(vote) };
        note.any_requests = self.askers() > 0;
        let mut aggregate = P::Aggregator::identity();
        for Outcome { received, computed, sent } in shards {
            note.late.received += received;
            note.any_awake |= computed.any_awake;
            note.sent += computed.by_slot + sent.addressed + sent.along_hub_edges;
            P::Aggregator::fold(&mut aggregate, computed.aggregate);
            Datum::encode_all(&sent.from_hubs, &mut note.from_hubs);
        }
        aggregate.encode(&mut note.aggregate);
        note
    }

    fn hear_hubs(&mut self, mut input: &[u8]) -> Result<()> {
        self.from_hubs = FromHubs::default();
        let hubs = self.plan.cuts.hubs().ids().len();
        while !input.is_empty() {
            let (hub, message) = Datum::decode(&mut input).ok_or_else(Error::malformed_frame)?;
            self.from_hubs.add(hubs, hub, message);
        }
        Ok(())
    }

    /// For when no next barrier will check what the last superstep delivered.
    fn open_and_reconcile(&mut self, mesh: &Mesh) -> Result<()> {
        let received = parallel_map(self.plan.shards.iter().zip(&mut self.states), |(), (shard, state)| {
            state.inbox.open(&*self.program, shard, &self.from_hubs, &self.trays)
        })?;
        self.tally.close(mesh, received.iter().sum())
    }
}
