//! Keeps a plan from one attempt to the next, so that a loss or a move costs only the planning of the partitions that change hands.
//!
//! A member's *home* tape has the partitions that it owned when it last planned afresh, but for those that it has since
//! [shed](super::shedding). Any that it has gained since are its *guests*, and have a small tape of their own, which is written anew in
//! each attempt. A *run* is the mirrors that one tape or one relay has in one partition.
//!
//! Each member keeps the lists of its home tape's ids, and sends those again whose route [has changed](Succession::keeps_run). A member
//! without a plan writes a new home tape meanwhile. The new runs are planned as any others are, and then
//! [joined](super::joining) with those that stay. The vertices of a partition follow from the graph alone, so the shards at home stay too.
//!
//! Invariant: the result is a plan that could have been made afresh, but that a member with guests counts as two senders.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::{Ascending, Partitioning};
use lockstep_net::{Mesh, Round};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::census::Census;
use super::exchange::{Mirroring, Mirrors, exchange_mirrors};
use super::home::{Home, Lineage};
use super::joining::{Edits, OldRuns, Staying};
use super::outline::{self, Placement};
use super::shard::Finding;
use super::shedding::Shedding;
use super::sinks::Found;
use super::succession::{Heritage, Offer, OwnGraph, uncombined_share};
use super::threads::threads_for;
use super::{count_mirrors, hub_degrees, new_shards};
use crate::dense::receive_map::{MirrorLists, ReceiveMaps};
use crate::dense::relay::RelayBuffers;
use crate::dense::stripe::SendMap;
use crate::dense::wave::Wave;
use crate::frames::{LANES, Tape};
use crate::{
    Error, PageKind, PagedPartition, Pager, Plan, PlanRoom, Reservation, Result, Shard, Succession,
    parallel_map_on,
};

/// Outside its pages, a kept plan takes at most about this much for each run that it sends or receives.
const RUN_BYTES: usize = 2 * size_of::<SendMap>();

/// What is left of a [`Plan`] between two attempts. All of its memory counts towards its pager's allowance.
pub struct KeptPlan {
    home: Home,
    heritage: Heritage,
    pager: Arc<Pager>,
    /// These are the shards at home that the member still has, ascending.
    shards: Vec<Shard>,
    /// These are the home tape's, by lane. Their tiles count among the partitions of `home`.
    waves: [Vec<Wave>; 2],
    relay_buffers: RelayBuffers,
    _outside_pages: Reservation,
}

impl Plan {
    /// Drops the guests, and all that belongs to the attempt. Returns `None` if the plan was not [made to last](Mirroring::Lasting),
    /// or if there is no memory for it.
    pub fn keep(self) -> Option<KeptPlan> {
        let runs =
            self.stripes().map(|stripe| stripe.send_maps.len()).sum::<usize>() + self.receive_maps().count();
        let heritage = Heritage {
            census: Census {
                vertices: self.vertices,
                edges: self.edges,
                first_occupied: self.first_occupied,
            },
            any_sink: self.shards.iter().find_map(|shard| Some(shard.sinks.as_ref()?.any_sink)),
        };
        let Plan { home, pager, mut shards, mut waves, main_waves, mut relay_buffers, .. } = self;
        let home = home?;
        let is_at_home = Vec::from_iter(shards.iter().map(|shard| home.arrivals.contains_key(&shard.id)));
        let new_index =
            Vec::from_iter(is_at_home.iter().scan(0, |count, &is_at_home| {
                Some(std::mem::replace(count, *count + u32::from(is_at_home)))
            }));
        let to_sinks = waves.split_off(main_waves);
        let mut waves = [waves, to_sinks];
        for waves in &mut waves {
            waves.retain(|wave| wave.all_tiles().any(|tile| is_at_home[tile.shard as usize]));
            waves.iter_mut().for_each(|wave| wave.renumber_shards(&new_index));
        }
        let stripes = waves.iter_mut().flatten().flat_map(|wave| &mut wave.stripes);
        stripes.flat_map(|stripe| &mut stripe.send_maps).for_each(SendMap::forget_history);
        relay_buffers.forget_histories();
        shards.retain(|shard| home.arrivals.contains_key(&shard.id));
        let mut bytes = runs * RUN_BYTES + home.sent_lists.bytes_outside_pages();
        for shard in &mut shards {
            shard.partition.forget_indexes();
            shard.receive_maps.forget_histories();
            shard.sinks.iter_mut().for_each(|sinks| sinks.receive_maps.forget_histories());
            // Four sets have a bit for each vertex.
            bytes += shard.ids.heap_bytes() + shard.ids.len() / 2;
        }
        let _outside_pages = pager.reserve(PageKind::Vertices, bytes as u64).ok()??;
        Some(KeptPlan { home, heritage, pager, shards, waves, relay_buffers, _outside_pages })
    }

    /// Does what [`Self::agree_for`] does. All members call this together, with all of their `partitions`, and
    /// with the plan that they have offered to the `succession`. See [`Mirroring::Lasting`] for a plan that `lasts`.
    pub fn succeed(
        mesh: &Mesh,
        (succession, kept): (&Succession, Option<KeptPlan>),
        partitioning: Arc<Partitioning>,
        partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
        lasts: bool,
        room: &PlanRoom,
    ) -> Result<Plan> {
        let (own, pager) = (mesh.rank(), &room.pager);
        let (failed_reads, kept) = (pager.failed_reads(), kept.filter(|_| succession.keeps_own_plan()));
        let (old_home, Remains { mut shards, waves: [main, to_sinks], relay_buffers, narrowed }) =
            kept.map_or(Ok(Default::default()), |kept| kept.follow(mesh, succession, &partitions))?;
        let new = (0..).zip(&partitions).filter(|(_, it)| !succession.stays(it.0));
        let (new_indices, new): (Vec<u32>, Vec<_>) = new.map(|(index, it)| (index, it.clone())).unzip();

        let is_new_home = old_home.is_none();
        let placement = Placement {
            mesh,
            own: &new,
            partitioning: &partitioning,
            owners: &succession.owners,
            tape: if is_new_home { Tape::Home } else { Tape::Guests },
            is_combined: is_new_home || succession.combines_guests,
            wants_inner_rows: true,
        };
        let receiver_of = |id| (!succession.keeps_run(own, id)).then(|| succession.relay_of(own, id));
        let send_again = |round: &Round<Error>| {
            old_home.iter().try_for_each(|home: &Home| home.sent_lists.send_again(round, receiver_of))
        };
        let mirroring = if is_new_home && lasts { Mirroring::Lasting } else { Mirroring::ForThisAttempt };
        let Mirrors { mut waves, relay_buffers: new_relay_buffers, mut lists, mut arrivals, sent_lists } =
            exchange_mirrors(&placement, mirroring, room, &send_again)?;
        waves.iter_mut().for_each(|wave| wave.renumber_shards(&new_indices));
        let hub_degrees = &hub_degrees(&Placement { own: &partitions, ..placement })?;
        let finding = Finding { partitioning: &partitioning, hub_degrees, pager, by_mirror: true };
        let new = new_shards(mesh, new, &mut lists, &finding, room)?;
        arrivals.extend(old_home.iter().flat_map(|home| home.arrivals.clone()));

        // For now, the plan has only what is new. So its lanes are divided as those of a fresh plan are.
        let at_shards = exchange_runs(&mut shards, lists, room)?;
        shards.extend(new);
        shards.sort_by_key(|shard| shard.id);
        let lineage = || Lineage::new(mesh, succession.combines_guests);
        let mut plan = Plan {
            main_waves: waves.len(),
            waves,
            relay_buffers: new_relay_buffers,
            arrivals: arrivals.values().sum(),
            home: (mirroring == Mirroring::Lasting).then(|| Home {
                lineage: lineage(),
                sent_lists,
                arrivals,
                failed_reads,
            }),
            ..Plan::with_census(
                (succession.heritage.census, succession.built_edges),
                partitioning,
                succession.owners.clone(),
                shards,
                pager,
            )?
        };
        if let Some(any_sink) = succession.heritage.any_sink {
            let mut found = Found::among(&plan.shards)?;
            let (masks, ()) = found.reply(mesh, (), |(), ()| ())?;
            plan.divide(
                mesh,
                (found, masks),
                any_sink,
                succession.combines_guests || succession.newcomers() > 0,
            )?;
        }

        let relay_buffers = relay_buffers.into_iter().collect();
        Staying { at_shards, relay_buffers, narrowed }.join(&mut plan, mesh, succession)?;
        // The guests come first in each lane, since every relay buffer that combines them waits for them.
        let new_to_sinks = plan.waves.split_off(plan.main_waves);
        plan.waves.extend(main);
        plan.main_waves = plan.waves.len();
        plan.waves.extend(new_to_sinks.into_iter().chain(to_sinks));
        plan.mirrors = count_mirrors(&plan.waves);
        if let Some(home) = old_home.filter(|_| lasts) {
            plan.home = Some(Home { lineage: lineage(), ..home });
        }
        Ok(plan)
    }
}

impl Succession {
    /// Returns `None`, to all members, if they had better plan afresh. All call this together, and offer only a plan that is
    /// [fitted](KeptPlan::fitted_to) to their partitions. A member that would have mostly guests writes a new home tape instead, since
    /// guests are planned again in every attempt.
    pub fn agree(
        mesh: &Mesh,
        kept: Option<&KeptPlan>,
        graph: OwnGraph,
        owners: &[Rank],
        supersteps_left: Option<u64>,
    ) -> Result<Option<Succession>> {
        let kept = kept.filter(|kept| graph.partitions.len() <= 2 * kept.shards.len());
        let succession = Succession::propose(mesh, kept, graph, owners, uncombined_share(supersteps_left))?;
        Ok(succession.filter(Succession::pays))
    }

    /// As [`Self::agree`], whether or not it pays. See [`Self::gather`] for the `uncombined_share`.
    pub(crate) fn propose(
        mesh: &Mesh,
        kept: Option<&KeptPlan>,
        graph: OwnGraph,
        owners: &[Rank],
        uncombined_share: usize,
    ) -> Result<Option<Succession>> {
        let kept = kept.map(|it| (&it.home.lineage, it.heritage, it.offer(mesh.rank(), graph)));
        Succession::gather(mesh, kept, graph, owners, uncombined_share)
    }
}

/// What a member brings to the new plan. Its waves and relay buffers have their new routes.
#[derive(Default)]
struct Remains {
    shards: Vec<Shard>,
    waves: [Vec<Wave>; 2],
    relay_buffers: RelayBuffers,
    narrowed: Edits,
}

impl KeptPlan {
    /// Lets go of the partitions that `is_gone` names. Returns `None` if none is left.
    pub fn without(mut self, is_gone: impl Fn(PartitionId) -> bool) -> Option<KeptPlan> {
        self.shards.retain(|shard| !is_gone(shard.id));
        (!self.shards.is_empty()).then_some(self)
    }

    /// Keeps only what was made from the very same partitions as are among these, which ascend. Returns `None` if that is
    /// nothing, or if its pages are unsound.
    pub fn fitted_to(mut self, partitions: &[(PartitionId, Arc<PagedPartition>)]) -> Option<KeptPlan> {
        self.shards.retain(|shard| {
            let found = partitions.binary_search_by_key(&shard.id, |&(id, _)| id);
            found.is_ok_and(|nth| Arc::ptr_eq(&partitions[nth].1, &shard.partition))
        });
        let is_sound = self.home.failed_reads == self.pager.failed_reads();
        (is_sound && !self.shards.is_empty()).then_some(self)
    }

    fn offer(&self, own: Rank, graph: OwnGraph) -> Offer {
        let is_guest = |id: &PartitionId| self.shards.binary_search_by_key(id, |shard| shard.id).is_err();
        Offer {
            ranks: [self.home.lineage.rank, own],
            guests: graph.partitions.iter().map(|&(id, _)| id).filter(is_guest).collect(),
            sheds: self.shards.len() < self.home.arrivals.len(),
        }
    }

    /// Does the part of the `succession` that needs no peer. The new plan will have a shard for each of the `partitions`.
    fn follow(
        self,
        mesh: &Mesh,
        succession: &Succession,
        partitions: &[(PartitionId, Arc<PagedPartition>)],
    ) -> Result<(Option<Home>, Remains)> {
        let KeptPlan { mut home, pager, shards, mut waves, relay_buffers, .. } = self;
        let (own, on_tape) = (mesh.rank(), Vec::from_iter(home.arrivals.keys().copied()));
        home.arrivals.retain(|id, _| shards.binary_search_by_key(id, |shard| shard.id).is_ok());
        let is_shed = &Vec::from_iter(on_tape.iter().map(|id| !home.arrivals.contains_key(id)));
        let (sent_lists, narrowed) = (Mutex::new(&mut home.sent_lists), Mutex::new(Edits::new()));
        for (lane, waves) in LANES.into_iter().zip(&mut waves).filter(|_| is_shed.contains(&true)) {
            let on_narrowed = &|id, numbers: &[u64]| {
                sent_lists.lock().narrow(id, lane, numbers);
                if succession.keeps_run(own, id) {
                    narrowed.lock().insert((succession.relay_of(own, id), id, lane), Ascending::new(numbers));
                }
            };
            for wave in std::mem::take(waves) {
                mesh.interrupt().check()?;
                waves.extend(Shedding { is_shed, lane, pager: &pager, on_narrowed }.narrow(wave)?);
            }
        }

        let indices =
            Vec::from_iter(on_tape.iter().map(|id| partitions.partition_point(|it| it.0 < *id) as u32));
        for wave in waves.iter_mut().flatten() {
            wave.renumber_shards(&indices);
            for stripe in &mut wave.stripes {
                stripe.send_maps.iter_mut().for_each(|it| it.relay = succession.relay_of(own, it.partition));
                stripe.send_maps.sort_by_key(|send_map| outline::turn_of(own, send_map.relay));
            }
        }
        let relay_buffers = relay_buffers.into_iter().filter(|it| succession.keeps_run(own, it.key.1));
        let relay_buffers = RelayBuffers::from_iter(relay_buffers.map(|mut it| {
            it.key.0 = succession.owners[it.key.1.index()];
            it
        }));
        Ok((Some(home), Remains { shards, waves, relay_buffers, narrowed: narrowed.into_inner() }))
    }
}

/// Leaves each of the `shards` with only the runs of its new `lists`, and returns what it had.
fn exchange_runs(
    shards: &mut [Shard],
    mut lists: BTreeMap<PartitionId, MirrorLists>,
    room: &PlanRoom,
) -> Result<Vec<OldRuns>> {
    let shards =
        Vec::from_iter(shards.iter_mut().map(|shard| (lists.remove(&shard.id).unwrap_or_default(), shard)));
    let ids = shards.iter().map(|(lists, shard)| (lists.ids() + shard.ids.len()) as u64);
    let threads = threads_for(room.working_bytes, ids);
    parallel_map_on(threads, shards, |(vertices, buffer): &mut (Vec<u64>, _), (lists, shard)| {
        vertices.clear();
        vertices.extend(shard.ids.iter());
        let new = ReceiveMaps::new(&lists, &lists.places_among(vertices, buffer)?, &room.pager)?;
        Ok(OldRuns {
            receive_maps: std::mem::replace(&mut shard.receive_maps, new),
            reached: std::mem::take(&mut shard.reached),
            sinks: shard.sinks.take(),
        })
    })
}
