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
//! A vertex can also ask for another's value, which takes no message (`requests.rs`). Messages to in-neighbours go by
//! way of mirrors (`../in_edges/`). A program may let the engine skip the vertices without out-edges (`sinks.rs`).
//!
//! Invariant: no fold's order depends on the timing of frames or on the number of threads. Given the
//! same partitions at the same ranks and the same routes, a strict superstep gives the same bits, unless its sums
//! are rounded (`../coding/`).

mod computed;
mod hub_batches;
mod hubs;
mod inbox;
mod neighbours;
mod outbox;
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
use lockstep_program::host::{Neighbourhoods, REQUEST_WITH_CHANGE, Superstep, lumps_sinks_until};
use lockstep_program::{Datum, Edges, Fold, InEdges, Program};

use self::computed::Computed;
use self::hub_batches::HubBatches;
use self::hubs::FromHubs;
use self::inbox::{Arrivals, Trays};
use self::outbox::{Outbox, Sent};
use self::resend::Rule;
use self::sinks::Schedule;
use self::state::State;
use self::views::{ShardViews, Views};
use crate::barrier::{Note, Tally};
use crate::calls::Stint;
use crate::change_log::ChangeLog;
use crate::coding::{Encoder, Policy};
use crate::frames::TO_MIRRORS;
use crate::in_edges::{InEdgeIndex, InEdgeOutbox, MirrorFrames, MirrorMessages};
use crate::plan::shard::{HUB, Outlet};
use crate::slots::bins::Bins;
use crate::slots::outgoing::Broadcast;
use crate::slots::stripe::Sending;
use crate::slots::totals::{All, Masked};
use crate::slots::wave;
use crate::snapshot::{Snapshotter, Writer};
use crate::spill::sorter::Sorter;
use crate::supersteps::Engine;
use crate::{
    Chore, Error, InitialValues, Page, PageBuffer, Plan, ReadPieces, Result, Settings, Shard, Step, Watched,
    bits, parallel_chores, parallel_map,
};

/// What a call of the program, a request and an addressed message cost in edges.
const CALL_WORK: u64 = 4;
const REQUEST_WORK: u64 = 16;
const ADDRESSED_WORK: u64 = 64;
/// Reading the view of one neighbour costs this many.
const VIEW_WORK: u64 = 8;

pub(crate) struct Strict<P: Program> {
    program: Arc<P>,
    plan: Arc<Plan>,
    settings: Settings,
    /// For each shard.
    states: Vec<State<P>>,
    broadcasts: Vec<Broadcast<P::Message>>,
    /// The last superstep's.
    from_hubs: FromHubs<P::Message>,
    hub_batches: HubBatches,
    /// The first step makes this, if the program uses in-edges.
    from_mirrors: Option<MirrorMessages<P::Message>>,
    in_edges: InEdges,
    /// The first step that needs views makes this.
    views: Option<Views>,
    /// This has the views for each shard, from the start of such a step until the shard computes.
    published: Vec<ShardViews<P::Message>>,
    trays: Trays<P::Message>,
    bins: Bins<P::Message>,
    coding: Policy,
    lumping: Schedule,
    /// Whether the `broadcasts` hold all that this member sent in the last superstep.
    only_broadcast: bool,
}

/// Of computing one shard.
struct Outcome<P: Program> {
    received: Received,
    computed: Computed<P>,
    sent: Sent<P::Message>,
    /// How many of its messages go by slot.
    by_slot: u64,
}

impl<P: Program> Outcome<P> {
    /// For a shard that calls no vertex, and only sends a `broadcast` that was regenerated from a snapshot.
    fn of_regenerated(outlets: &[Outlet], broadcast: &Broadcast<P::Message>) -> Self {
        let degrees = broadcast.senders.members().map(|vertex| outlets[vertex].degree);
        let to_neighbours = degrees.filter(|&degree| degree != HUB).map(u64::from).sum();
        let computed =
            Computed { aggregate: P::Aggregator::identity(), calls: 0, any_awake: false, to_neighbours };
        Outcome { received: Received::default(), computed, sent: Sent::default(), by_slot: 0 }
    }
}

/// Fills the engine's broadcasts, and may send in the round.
type Compute<'a, P> = &'a dyn Fn(&mut Strict<P>, &Round<Error>) -> Result<Vec<Outcome<P>>>;

impl<P: Program> Engine<P> for Strict<P> {
    fn step(&mut self, mesh: &Mesh, tally: &mut Tally<P>, vote: &dyn Fn() -> bool) -> Result<Step> {
        if self.in_edges != InEdges::Ignored && self.from_mirrors.is_none() {
            let index = InEdgeIndex::agree(mesh, &self.plan, &self.settings.spill, self.in_edges)?;
            self.from_mirrors = Some(MirrorMessages::new(index));
        }
        let superstep = tally.superstep();
        let (views_cost, views_work) = self.publish_views(mesh, &superstep)?;
        let compute = |engine: &mut Self, round: &Round<Error>| engine.compute(mesh, &superstep, round);
        let (rows, cost, work) = self.exchange(mesh, superstep.number, &compute, &|| tally.note(vote()))?;
        let (all, step) = tally.advance(&self.program, rows, cost + views_cost, work + views_work)?;
        if all.any_changes && all.any_requests {
            return Err(Error::fatal(format!(
                "the program failed in superstep {}: {REQUEST_WITH_CHANGE}",
                superstep.number
            )));
        }
        if tally.wakes_all {
            self.states.iter_mut().for_each(|state| state.awake = bits::all(state.values.len()).into());
        }
        if tally.position.finished {
            self.lumping.check_end(superstep.number)?;
        }
        tally.latest_costs.iter().for_each(|superstep| self.coding.observe(superstep, mesh.members()));
        Chore::Data.run(|| self.from_hubs.replace(&mut self.hub_batches, &self.plan.cuts, &all.from_hubs))?;
        Ok(step)
    }

    fn take_in(&mut self) -> Result<u64> {
        // The messages that have been sent make way for the totals of those that have arrived.
        self.only_broadcast = false;
        let shards = self.plan.shards.iter().zip(&mut self.states).zip(&mut self.broadcasts);
        let received = parallel_chores(shards, |buffers, ((shard, state), broadcast)| {
            broadcast.messages = Vec::new();
            let shared = (&self.from_hubs, self.from_mirrors.as_ref());
            let received = state.inbox.open(&*self.program, shard, shared, &self.trays, buffers)?;
            if state.inbox.mail.is_empty() {
                state.inbox.close(&self.trays);
            }
            Ok(received)
        })?;
        Ok(received.iter().map(|received| received.messages).sum())
    }

    fn snapshot(&self, snapshotter: &Snapshotter, tally_header: Vec<u8>) -> Result<Vec<u8>> {
        snapshotter.take(tally_header, |shard, out| saved::put_with_inbox(&self.states[shard], out))
    }

    fn light_snapshot(
        &self,
        snapshotter: &Snapshotter,
        mesh: &Mesh,
        tally: &mut Tally<P>,
    ) -> Result<Option<Vec<u8>>> {
        let shards = self.plan.shards.iter().zip(&self.states).zip(&self.broadcasts);
        let rules = parallel_chores(shards, |buffer, ((shard, state), broadcast)| {
            if !self.only_broadcast {
                return Ok(None);
            }
            let outlets = shard.read_outlets(buffer)?;
            let rule = Rule::find(shard, outlets, &state.values, broadcast);
            Ok(rule.map(|rule| (rule, resend::have_all_sent(outlets, &broadcast.senders))))
        })?;
        let rules: Option<Vec<(Rule, bool)>> = rules.into_iter().collect();
        let all_have_rules = tally.is_unanimous(mesh, rules.is_some())?;
        let Some(rules) = rules.filter(|_| all_have_rules) else { return Ok(None) };
        let put = |index: usize, out: &mut Writer| {
            let senders = &self.broadcasts[index].senders;
            saved::put_with_rule(&self.plan.shards[index], &self.states[index], rules[index], senders, out);
            Vec::new()
        };
        snapshotter.take(tally.header(), put).map(Some)
    }

    fn restore(&mut self, _: &[u8], read: &ReadPieces) -> Result<()> {
        saved::restore(read, &self.plan, &self.settings.spill, &mut self.states, &mut self.broadcasts)
    }

    fn resend(&mut self, mesh: &Mesh, superstep: u64) -> Result<u64> {
        let regenerated = |engine: &mut Self, _: &Round<Error>| {
            let shards = engine.plan.shards.iter().zip(&engine.broadcasts);
            let mut buffer = PageBuffer::default();
            let outcome = |(shard, broadcast): (&Shard, _)| {
                Ok(Outcome::of_regenerated(shard.read_outlets(&mut buffer)?, broadcast))
            };
            Chore::Aggregating.run(|| shards.map(outcome).collect())
        };
        let (rows, ..) = self.exchange(mesh, superstep, &regenerated, &Note::default)?;
        let (all, _) = Note::merge::<P>(rows)?;
        Chore::Data.run(|| self.from_hubs.replace(&mut self.hub_batches, &self.plan.cuts, &all.from_hubs))?;
        Ok(all.sent)
    }

    fn values(&self, shard: usize) -> &[P::Value] {
        &self.states[shard].values
    }

    fn values_mut(&mut self) -> Vec<&mut [P::Value]> {
        self.states.iter_mut().map(|state| &mut state.values[..]).collect()
    }
}

impl<P: Program> Strict<P> {
    pub fn new(program: Arc<P>, plan: Arc<Plan>, settings: Settings) -> Result<Self> {
        if Chore::Building.run(|| program.declarations().edges) == Edges::Own && settings.index.is_ok() {
            parallel_map(&plan.shards, |(), shard| shard.partition.own.index_by_target())?;
        }
        let bins = Bins::new(&plan.waves, &plan.pager)?;
        let fresh = parallel_chores(&plan.shards, |(), shard| {
            Ok((State::new(shard, settings.combine), Broadcast::new(shard.ids.len(), shard.outlet_places())))
        });
        let (states, broadcasts) = fresh.expect("nothing here fails").into_iter().unzip();
        Ok(Strict {
            coding: Chore::Building.run(|| Policy::new(&*program, settings.compression)),
            lumping: Schedule(Chore::Building.run(|| lumps_sinks_until(&*program))),
            bins,
            in_edges: Chore::Building.run(|| program.declarations().in_edges),
            from_mirrors: None,
            views: None,
            published: Vec::new(),
            program,
            from_hubs: FromHubs::new(plan.cuts.hubs().ids().len(), settings.index.is_ok()),
            plan,
            settings,
            states,
            broadcasts,
            trays: Trays::default(),
            hub_batches: HubBatches::default(),
            only_broadcast: true,
        })
    }

    /// Sends the views if the `superstep` needs them. Returns what that cost, and the work of reading them.
    fn publish_views(&mut self, mesh: &Mesh, superstep: &Superstep<P>) -> Result<(Cost, u64)> {
        if !P::VIEWS_NEIGHBOURS || !Chore::Aggregating.run(|| self.program.needs_views(&superstep.aggregated))
        {
            return Ok(Default::default());
        }
        let view_bytes = size_of::<P::Message>() + Chore::Building.run(|| self.program.heap_bytes().1);
        let views = self.views.take().map_or_else(|| Views::agree(mesh, &self.plan, view_bytes), Ok)?;
        let cost;
        (self.published, cost) =
            self.views.insert(views).publish(mesh, &self.plan, &*self.program, &self.states)?;
        Ok((cost, self.plan.own_edges() * VIEW_WORK))
    }

    /// Gives up each shard's values, waiting messages and changes to `take`. The inboxes must be open.
    pub fn drain<T: Send>(
        &mut self,
        take: impl Fn(&Shard, &[P::Value], &mut dyn Iterator<Item = (u32, P::Message)>, ChangeLog) -> Result<T>
        + Sync,
    ) -> Result<Vec<T>> {
        parallel_chores(self.plan.shards.iter().zip(self.states.drain(..)), |(), (shard, state)| {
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
        parallel_chores(shards.iter().zip(&mut self.states).zip(sources), |(), ((shard, state), source)| {
            let mut sorter = Sorter::new(spill, shards.len());
            read(shard, source, &mut |vertex, message| {
                state.inbox.mail.insert(vertex);
                sorter.push(vertex as u32, message)
            })?;
            state.inbox.add_sorted::<P::Combiner>(shard, sorter)
        })
        .map(drop)
    }

    /// Runs the round of a `superstep`, and leaves what arrives in the inboxes, except for the hubs' messages. Returns
    /// the notes of all rows, of which this member's begins as `note`, then what the round cost, and this member's work.
    fn exchange(
        &mut self,
        mesh: &Mesh,
        superstep: u64,
        compute: Compute<P>,
        note: &dyn Fn() -> Note,
    ) -> Result<(Vec<Note>, Cost, u64)> {
        let plan = self.plan.clone();
        let drops_unknown_ids = Chore::Building.run(|| self.program.drops_unknown_ids());
        let unknown_ids = if drops_unknown_ids { UnknownIds::Drop } else { UnknownIds::Fail { superstep } };
        let encoder = self.coding.encoder(mesh.routes(), mesh.rank(), superstep, plan.vertices);
        let arrivals = Watched::new(Arrivals::new(&plan, &self.settings.spill, unknown_ids, encoder));
        let for_mirrors = MirrorFrames::default();
        let receive = |from, messages, frame: Vec<u8>, forward: Forward| {
            if frame.first() == Some(&TO_MIRRORS) {
                return for_mirrors.receive(&plan, frame);
            }
            Chore::Data.run(|| arrivals.receive::<P>(from, messages, frame, forward))
        };
        let round = mesh.relaying_round(&receive);

        let mut shards = Watched::new(compute(self, &round)?);
        arrivals.begin_folding();
        self.only_broadcast = shards
            .iter()
            .all(|it| it.sent.addressed + it.sent.along_in_edges == 0 && it.sent.from_hubs.is_empty());
        self.settings.initial = InitialValues::default();
        self.send_to_neighbours(&mut shards, &round)?;
        self.send_by_slot(&shards, &round, encoder, superstep)?;
        let work = self.work(&shards);
        let from_hubs = Chore::Data.run(|| self.batch_hubs(&mut shards, &encoder))?;
        let start = Note { from_hubs, ..note() };
        let (crossing, row) = round.turn(Chore::Aggregating.run(|| self.note(shards.into_inner(), start)))?;
        arrivals.relay.finish::<P>(mesh.rank(), &crossing)?;
        let (rows, mut cost) = crossing.finish(Note::merge::<P>(row)?.0)?;
        if rows.iter().any(|row| row.any_requests) {
            let more = respond(mesh, &plan, arrivals.take_requests(), unknown_ids, &mut self.states)?;
            cost = cost + more;
        }
        for (state, arrived) in self.states.iter_mut().zip(arrivals.into_inner().into_shards()?) {
            state.inbox.unopened = Some(arrived);
        }
        if let Some(from_mirrors) = &mut self.from_mirrors {
            from_mirrors.replace(for_mirrors)?;
        }
        Ok((rows, cost, work))
    }

    fn compute(
        &mut self,
        mesh: &Mesh,
        superstep: &Superstep<P>,
        round: &Round<Error>,
    ) -> Result<Vec<Outcome<P>>> {
        let (program, plan) = (&*self.program, &*self.plan);
        let lumping = self.lumping.in_superstep(superstep.number);
        let mut to_read = self.pages_to_compute().into_iter();
        to_read.next().iter().flatten().for_each(|page| _ = page.read_ahead());
        let shards = plan.shards.iter().zip(&mut self.states).zip(&mut self.broadcasts).enumerate();
        let mut published = std::mem::take(&mut self.published).into_iter();
        let shards = shards.map(move |shard| (shard, to_read.next().unwrap_or_default(), published.next()));
        parallel_chores(
            shards,
            |(buffers, neighbourhoods): &mut ([PageBuffer; 2], Rc<Neighbourhoods<_>>),
             ((first_shard, ((shard, state), broadcast)), next_pages, published)| {
                mesh.interrupt().check()?;
                next_pages.into_iter().for_each(|page| _ = page.read_ahead());
                let shared = (&self.from_hubs, self.from_mirrors.as_ref());
                let received = state.inbox.open(program, shard, shared, &self.trays, buffers)?;
                let outlets = if state.has_active() { shard.read_outlets(&mut buffers[0])? } else { &[] };
                broadcast.messages.resize_with(shard.outlet_places(), Default::default);
                let responses = std::mem::take(&mut state.responses);
                let mut outbox =
                    Outbox::new(program, plan, (shard, outlets), round, &self.settings).with(responses);
                outbox.in_edges =
                    self.from_mirrors.as_ref().map(|it| InEdgeOutbox::new(plan, &it.index, first_shard));
                if let Some((views, published)) =
                    self.views.as_ref().zip(published).filter(|_| P::VIEWS_NEIGHBOURS)
                {
                    let unshared =
                        Rc::get_mut(neighbourhoods).expect("no program keeps its neighbours beyond a call");
                    views.read(first_shard, published, unshared)?;
                    outbox.neighbourhoods = Some(neighbourhoods.clone());
                }
                let stint =
                    Stint::Vertices { superstep: superstep.number, plan: self.plan.clone(), first_shard };
                let computed = stint.run(|caller| {
                    state.compute(program, superstep, (shard, lumping), broadcast, &mut outbox, caller)
                })??;
                state.inbox.close(&self.trays);
                let mut sent = outbox.finish()?;
                state.changes = std::mem::take(&mut sent.changes);
                state.responses = std::mem::take(&mut sent.requests).send(shard.id, plan, round)?;
                Ok(Outcome { received, computed, sent, by_slot: 0 })
            },
        )
    }

    /// Returns the pages on scratch that computing each shard is sure to read, so that they can be read ahead.
    fn pages_to_compute(&self) -> Vec<Vec<Page>> {
        let of_shard = |(shard, state): (&Shard, &State<P>)| {
            let mut pages = Vec::from_iter(state.inbox.pages(shard).chain(self.from_hubs.pages_for(shard)));
            pages.extend((!pages.is_empty() || state.has_active()).then_some(&shard.outlets));
            pages.into_iter().filter(|page| page.is_on_scratch()).cloned().collect()
        };
        self.plan.shards.iter().zip(&self.states).map(of_shard).collect()
    }

    /// Chooses each shard's way, and sends all that does not go by slot.
    fn send_to_neighbours(&self, shards: &mut [Outcome<P>], round: &Round<Error>) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        let messages = Vec::from_iter(shards.iter().map(|outcome| outcome.computed.to_neighbours));
        let by_slot = neighbours::by_slot(plan, &self.settings, &messages);
        let shards = plan.shards.iter().zip(&self.broadcasts).zip(shards.iter_mut().zip(by_slot));
        let sending = shards.filter(|((_, broadcast), _)| !broadcast.senders.is_empty());
        parallel_chores(sending, |buffer, ((shard, broadcast), (outcome, by_slot))| {
            let outlets = if by_slot > 0 { &[] } else { shard.read_outlets(buffer)? };
            let sent = std::mem::take(&mut outcome.sent);
            let mut outbox = Outbox::new(program, plan, (shard, outlets), round, &self.settings).after(sent);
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
        superstep: u64,
    ) -> Result<()> {
        let (program, plan) = (&*self.program, &*self.plan);
        let by_slot: u64 = shards.iter().map(|outcome| outcome.by_slot).sum();
        if by_slot == 0 {
            return Ok(());
        }
        let all_sent = by_slot == plan.shards.iter().map(|shard| shard.block_edges()).sum::<u64>();
        if !all_sent {
            let shards = self.broadcasts.iter_mut().zip(shards).zip(&plan.shards);
            parallel_chores(shards, |buffer, ((broadcast, outcome), shard)| {
                broadcast.mask = if outcome.by_slot > 0 {
                    neighbours::mask(shard, shard.read_outlets(buffer)?, broadcast)
                } else {
                    Vec::new()
                };
                Ok(())
            })?;
        }
        let sending = Sending {
            program,
            broadcasts: &self.broadcasts,
            round,
            shared_memory: &plan.shared_memory,
            encoder,
        };
        if !all_sent {
            return wave::run_all::<P, Masked>(
                (&plan.waves, &plan.pager),
                &sending,
                self.bins.counted()?,
                |stripe, totals| stripe.send_masked(&sending, totals),
            );
        }
        let lumps = self.lumping.lumps_messages_of(superstep);
        let waves = if lumps { &plan.waves[..plan.main_waves] } else { &plan.waves };
        wave::run_all::<P, All>((waves, &plan.pager), &sending, self.bins.plain(), |stripe, totals| {
            stripe.send_all(&sending, totals)
        })?;
        let lumped = plan.shards.iter().zip(&self.broadcasts).filter(|_| lumps);
        let lumped =
            lumped.filter_map(|(shard, broadcast)| Some((shard.sinks.as_ref()?, &broadcast.messages)));
        parallel_chores(lumped, |buffer, (sinks, messages)| {
            sinks::send_lump::<P>(plan, sinks, messages, round, buffer)
        })
        .map(drop)
    }

    fn batch_hubs(&mut self, shards: &mut [Outcome<P>], encoder: &Encoder) -> Result<Vec<u8>> {
        let mut batches = Vec::new();
        for (shard, outcome) in self.plan.shards.iter().zip(shards) {
            self.hub_batches.put(
                (&self.plan.cuts, shard.id),
                &mut outcome.sent.from_hubs,
                encoder,
                &mut batches,
            )?;
        }
        Ok(batches)
    }

    /// Roughly what the superstep took, in edges. A shard that goes by slot passes over all its edges,
    /// whoever sent. Messages that are read singly are as dear to receive as to send.
    fn work(&self, shards: &[Outcome<P>]) -> u64 {
        let work = |(Outcome { received, computed, sent, by_slot }, shard): (&Outcome<P>, &Shard)| {
            let passed_over =
                sent.finding + received.work + if *by_slot > 0 { shard.block_edges() } else { 0 };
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
        note.any_changes = self.states.iter().any(|state| !state.changes.is_empty());
        let mut aggregate = P::Aggregator::identity();
        for Outcome { received, computed, sent, by_slot } in shards {
            note.late.received += received.messages;
            note.calls += computed.calls;
            note.any_awake |= computed.any_awake;
            note.sent += by_slot + sent.addressed + sent.along_hub_edges + sent.along_in_edges;
            P::Aggregator::fold(&mut aggregate, computed.aggregate);
        }
        aggregate.encode(&mut note.aggregate);
        note
    }
}
