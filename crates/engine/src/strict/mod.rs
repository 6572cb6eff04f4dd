//! A strict superstep: open the inboxes, compute, send, relay, meet at the barrier, respond to requests.
//!
//! A message takes one of three ways:
//! - *By slot.* A busy partition's messages to all neighbours are folded along its rows (`../slots/`),
//!   and travel as arrays whose meaning the plan fixed. A relay on their way combines them again
//!   (`../slots/relay.rs`).
//! - *From a hub.* The one message goes to everyone at the barrier, and is spread where it lands
//!   (`hubs.rs`).
//! - *Addressed.* All others travel with their target's id (`outbox.rs`), and are sorted on arrival
//!   (`../spill/sorter.rs`), on disk if need be.
//!
//! `neighbours.rs` chooses so that a superstep costs in proportion to its active vertices and messages.
//! A vertex can also ask for another's value, which takes no message (`requests.rs`).
//! What each shard sends is logged (`log.rs`), so that after a loss only the lost ones are computed again (`replay.rs`).
//!
//! Invariant: no fold's order depends on the timing of frames or on the number of threads. Given the
//! same partitions at the same ranks and the same routes, a strict superstep gives the same bits, unless its sums
//! are rounded (`../coding/`).

mod hubs;
mod inbox;
mod log;
mod neighbours;
mod outbox;
mod replay;
mod requests;
mod saved;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_net::{Forward, Mesh, Round};
use lockstep_program::{Datum, Fold, Program};
use lockstep_protocol::PartitionId;

use self::hubs::FromHubs;
use self::inbox::{Arrivals, Received, Trays};
use self::log::{Entry, Track, Writer};
use self::outbox::{Outbox, Sent};
use self::replay::Headers;
pub use self::replay::Survivor;
use self::state::{Computed, State};
use crate::barrier::{Note, Tally};
use crate::calls::Stint;
use crate::coding::{Encoder, Policy};
use crate::plan::Recipients;
use crate::slots::bins::{Bins, Wave};
use crate::slots::rows::Broadcast;
use crate::slots::stripe::Sending;
use crate::slots::totals::{All, Masked};
use crate::supersteps::Engine;
use crate::{
    Error, InitialValues, Plan, ReadPieces, Result, Settings, Shard, Snapshot, Step, parallel_map, snapshot,
};

/// What a call of the program, a request and an addressed message cost in edges.
const CALL_WORK: u64 = 4;
const REQUEST_WORK: u64 = 16;
const ADDRESSED_WORK: u64 = 64;

pub(crate) struct Strict<P: Program> {
    program: Arc<P>,
    plan: Arc<Plan>,
    settings: Settings,
    /// For each shard.
    states: Vec<State<P>>,
    broadcasts: Vec<Broadcast<P::Message>>,
    /// The last superstep's.
    from_hubs: FromHubs<P::Message>,
    trays: Trays<P::Message>,
    waves: Vec<Wave>,
    bins: Bins<P::Message>,
    coding: Policy,
    /// It is `None` if the job keeps no log.
    writer: Option<Writer>,
    /// For each shard.
    tracks: Vec<Track>,
    headers: Headers,
    /// See [`Recipients::ahead`]. It is empty unless a replay is under way.
    ahead: BTreeMap<PartitionId, u64>,
    /// How many replays in a row have been begun and not finished, including any that is under way.
    unfinished_replays: u32,
}

/// What becomes of a message or a request for an id that is no vertex.
#[derive(Clone, Copy, PartialEq)]
enum UnknownIds {
    Drop,
    Fail { superstep: u64 },
}

/// Of computing one shard.
struct Outcome<P: Program> {
    received: Received,
    computed: Computed<P>,
    sent: Sent<P::Message>,
    /// How many of its messages go by slot.
    by_slot: u64,
}

impl<P: Program> Engine<P> for Strict<P> {
    fn step(&mut self, mesh: &Mesh, tally: &mut Tally<P>, vote: &dyn Fn() -> bool) -> Result<Step> {
        let plan = self.plan.clone();
        let unknown_ids = match self.program.drops_unknown_ids() {
            true => UnknownIds::Drop,
            false => UnknownIds::Fail { superstep: tally.position.superstep },
        };
        let encoder = self.coding.encoder(mesh.routes(), mesh.rank(), tally.position.superstep);
        let arrivals = Arrivals::new(&plan, &self.settings.spill, unknown_ids, encoder);
        let receive =
            |from, messages, frame, forward: Forward| arrivals.receive::<P>(from, messages, frame, forward);
        let round = mesh.relaying_round(&receive);

        let (superstep, ahead) = (tally.position.superstep, std::mem::take(&mut self.ahead));
        let recipients = Recipients { ahead: &ahead, superstep };
        let is_replay = self.headers.contains_key(&(superstep + 1));

        let mut shards = self.compute(mesh, tally, &round, recipients)?;
        self.settings.initial = InitialValues::default();
        self.send_to_neighbours(&mut shards, &round, recipients)?;
        self.send_by_slot(&shards, &round, encoder, recipients)?;
        let work = self.work(&shards);
        // In a replay the shards are not all at the same superstep, so there is no state to take a snapshot of.
        let (crossing, row) = round.turn(self.note(shards, tally.note(!is_replay && vote())))?;
        arrivals.relay.finish::<P>(mesh.rank(), &crossing)?;
        let (rows, mut cost) = crossing.finish(Note::merge::<P>(row)?.0)?;
        if rows.iter().any(|row| row.any_requests) {
            let more =
                requests::respond(mesh, &plan, arrivals.take_requests(), unknown_ids, &mut self.states)?;
            cost = cost + more;
        }
        let (all, step) = tally.advance(&self.program, rows, cost, work)?;
        if is_replay {
            tally.repeat(&self.headers[&(superstep + 1)])?;
        } else if self.writer.is_some() {
            self.headers.insert(superstep + 1, tally.header());
        }
        if self.writer.as_ref().is_some_and(Writer::has_failed) {
            self.prune_log(superstep + 1);
        }
        tally.latest_costs.iter().for_each(|superstep| self.coding.observe(superstep, mesh.members()));
        self.from_hubs.replace(&all.from_hubs)?;
        for ((shard, state), arrived) in plan.shards.iter().zip(&mut self.states).zip(arrivals.into_shards()?)
        {
            state.inbox.unopened = recipients.include(shard.id).then_some(arrived);
        }
        if is_replay {
            self.ahead = ahead;
        }
        if !self.headers.contains_key(&(superstep + 2)) {
            self.unfinished_replays = 0;
        }
        Ok(Step { is_replay, ..step })
    }

    fn take_in(&mut self) -> Result<u64> {
        let received = parallel_map(self.plan.shards.iter().zip(&mut self.states), |(), (shard, state)| {
            state.inbox.open(&*self.program, shard, &self.from_hubs, &self.trays)
        })?;
        self.tracks
            .iter_mut()
            .zip(&received)
            .for_each(|(track, received)| track.taken_in += received.messages);
        Ok(received.iter().map(|received| received.messages).sum())
    }

    fn snapshot(&self, tally_header: Vec<u8>) -> Result<Snapshot> {
        self.writer.iter().for_each(Writer::begin_file);
        snapshot::take(tally_header, &self.plan, |shard, out| saved::put_state(&self.states[shard], out))
    }

    fn restore<'a>(&mut self, header: &'a [u8], read: &ReadPieces) -> Result<&'a [u8]> {
        saved::restore(read, &self.plan, &self.settings.spill, &mut self.states)?;
        Ok(header)
    }

    fn suspend(&mut self) -> Option<Survivor> {
        self.take_survivor()
    }

    fn resume(&mut self, mesh: &Mesh, first: u64, survivor: &mut Option<Survivor>) -> Result<Option<usize>> {
        self.writer.is_some().then(|| self.take_up(mesh, first, survivor)).transpose()
    }

    fn prune_log(&mut self, first: u64) {
        self.tracks.iter_mut().for_each(|track| track.forget_before(first));
        while let Some(header) = self.headers.first_entry().filter(|header| *header.key() <= first) {
            header.remove();
        }
    }

    fn values(&self, shard: usize) -> &[P::Value] {
        &self.states[shard].values
    }
}

impl<P: Program> Strict<P> {
    pub fn new(program: Arc<P>, plan: Arc<Plan>, settings: Settings) -> Self {
        let fresh = parallel_map(&plan.shards, |(), shard| {
            Ok((State::new(shard, settings.combine), Broadcast::new(shard.ids.len(), shard.outlet_places())))
        });
        let (states, broadcasts) = fresh.expect("nothing here fails").into_iter().unzip();
        let waves = Wave::all::<P::Message>(&plan, settings.bin_bytes);
        Strict {
            coding: Policy::new(&*program, settings.compression),
            writer: settings
                .log_folder
                .clone()
                .filter(|_| settings.combine && !program.declarations().requests)
                .map(Writer::new),
            tracks: plan.shards.iter().map(|_| Track::default()).collect(),
            headers: Headers::new(),
            ahead: BTreeMap::new(),
            unfinished_replays: 0,
            bins: Bins::new(&waves),
            waves,
            program,
            from_hubs: FromHubs::new(plan.cuts.hubs().ids().len(), settings.index.is_ok()),
            plan,
            settings,
            states,
            broadcasts,
            trays: Trays::default(),
        }
    }

    /// A shard that computed the superstep in an earlier attempt repeats it from its log.
    fn compute(
        &mut self,
        mesh: &Mesh,
        tally: &Tally<P>,
        round: &Round<Error>,
        recipients: Recipients,
    ) -> Result<Vec<Outcome<P>>> {
        let (program, plan) = (&*self.program, &*self.plan);
        let (superstep, writer) = (&tally.superstep(), self.writer.as_ref());
        let shards = plan.shards.iter().zip(&mut self.states).zip(&mut self.broadcasts).zip(&mut self.tracks);
        parallel_map(shards.enumerate(), |bytes, (first_shard, (((shard, state), broadcast), track))| {
            mesh.interrupt().check()?;
            if let Some(entry) = track.entry(superstep.number) {
                entry.send_addressed(plan, recipients, round)?;
                let outcome = entry.read(shard, broadcast, bytes)?;
                // A checkpoint has counted the messages of its first superstep.
                let received = if tally.is_reconciled() { Received::default() } else { outcome.received };
                return Ok(Outcome { received, ..outcome });
            }
            // If the shard is left half computed, its track stays empty and it counts as lost.
            let mut entries = std::mem::take(&mut track.entries);
            let received = state.inbox.open(program, shard, &self.from_hubs, &self.trays)?;
            let responses = std::mem::take(&mut state.responses);
            let mut outbox =
                Outbox::new(program, plan, shard, round, &self.settings, recipients).with(responses, writer);
            let stint = Stint::Vertices { superstep: superstep.number, plan: self.plan.clone(), first_shard };
            let computed = stint
                .run(|caller| state.compute(program, superstep, shard, broadcast, &mut outbox, caller))??;
            state.inbox.close(&self.trays);
            let mut sent = outbox.finish()?;
            state.responses = std::mem::take(&mut sent.requests).send(shard.id, plan, round)?;
            let mut outcome = Outcome { received, computed, sent, by_slot: 0 };
            let read = received.messages + std::mem::take(&mut track.taken_in);
            track.next = superstep.number + 1;
            if let Some(entry) =
                writer.and_then(|it| Entry::write(it, shard, read, &mut outcome, broadcast, bytes))
            {
                entries.push_back(entry);
                track.entries = entries;
            }
            Ok(outcome)
        })
    }

    /// Chooses each shard's way, and sends all that does not go by slot.
    fn send_to_neighbours(
        &self,
        shards: &mut [Outcome<P>],
        round: &Round<Error>,
        recipients: Recipients,
    ) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        let messages = Vec::from_iter(shards.iter().map(|outcome| outcome.computed.to_neighbours));
        let by_slot = neighbours::by_slot(plan, &self.settings, &messages);
        let shards = plan.shards.iter().zip(&self.broadcasts).zip(shards.iter_mut().zip(by_slot));
        let sending = shards.filter(|((_, broadcast), _)| !broadcast.senders.is_empty());
        parallel_map(sending, |(), ((shard, broadcast), (outcome, by_slot))| {
            let sent = std::mem::take(&mut outcome.sent);
            let mut outbox = Outbox::new(program, plan, shard, round, &self.settings, recipients).after(sent);
            neighbours::send_rest(shard, broadcast, by_slot > 0, &mut outbox);
            (outcome.sent, outcome.by_slot) = (outbox.finish()?, by_slot);
            Ok(())
        })
        .map(drop)
    }

    fn send_by_slot(
        &mut self,
        shards: &[Outcome<P>],
        round: &Round<Error>,
        encoder: Encoder,
        recipients: Recipients,
    ) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        let by_slot: u64 = shards.iter().map(|outcome| outcome.by_slot).sum();
        if by_slot == 0 {
            return Ok(());
        }
        let all_sent = by_slot == plan.shards.iter().map(|shard| shard.block_edges).sum::<u64>();
        if !all_sent {
            let shards = self.broadcasts.iter_mut().zip(shards).zip(&plan.shards);
            parallel_map(shards, |(), ((broadcast, outcome), shard)| {
                broadcast.mask =
                    if outcome.by_slot > 0 { neighbours::mask(shard, broadcast) } else { Vec::new() };
                Ok(())
            })?;
        }
        let sending = Sending { program, plan, broadcasts: &self.broadcasts, round, encoder, recipients };
        self.waves.iter().try_for_each(|wave| match all_sent {
            true => wave.run::<P, All>(&sending, self.bins.plain(), |stripe, totals| {
                stripe.send_all(&sending, totals)
            }),
            false => wave.run::<P, Masked>(&sending, self.bins.counted(), |stripe, totals| {
                stripe.send_masked(&sending, totals)
            }),
        })
    }

    /// Roughly what the superstep took, in edges. A shard that goes by slot passes over all its edges,
    /// whoever sent. Messages that are read singly are as dear to receive as to send.
    fn work(&self, shards: &[Outcome<P>]) -> u64 {
        let work = |(Outcome { received, computed, sent, by_slot }, shard): (&Outcome<P>, &Shard)| {
            let passed_over = sent.finding + received.work + if *by_slot > 0 { shard.block_edges } else { 0 };
            let singly = sent.addressed + if self.settings.combine { 0 } else { received.messages };
            computed.calls * CALL_WORK + passed_over + singly * ADDRESSED_WORK
        };
        shards.iter().zip(&self.plan.shards).map(work).sum::<u64>() + self.askers() * REQUEST_WORK
    }

    /// How many of this member's vertices made a request in the last superstep.
    fn askers(&self) -> u64 {
        self.states.iter().map(|state| state.responses.askers()).sum()
    }

    /// Adds the superstep's outcome to the tally's `start`.
    fn note(&self, shards: Vec<Outcome<P>>, start: Note) -> Note {
        let mut note = Note { spilled_bytes: self.settings.spill.take_spilled_bytes(), ..start };
        note.any_requests = self.askers() > 0;
        let mut aggregate = P::Aggregator::identity();
        for Outcome { received, computed, sent, by_slot } in shards {
            note.late.received += received.messages;
            note.calls += computed.calls;
            note.any_awake |= computed.any_awake;
            note.sent += by_slot + sent.addressed + sent.along_hub_edges;
            P::Aggregator::fold(&mut aggregate, computed.aggregate);
            Datum::encode_all(&sent.from_hubs, &mut note.from_hubs);
        }
        aggregate.encode(&mut note.aggregate);
        note
    }
}
