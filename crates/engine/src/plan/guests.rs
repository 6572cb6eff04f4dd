//! Keeps a plan from one attempt to the next, so that a loss costs only the planning of the lost partitions.
//!
//! A member's *home* tape has the partitions that it owned when all members last planned afresh. Any that it has adopted since are
//! its *guests*, and have a small tape of their own, which is written anew in each attempt. A *run* is the mirrors that one tape or
//! one relay has in one partition.
//!
//! The home tape never changes. Only its runs may go to other members, so each member keeps their lists of ids, and sends those
//! again whose route [has changed](Succession::keeps_run). The new runs are planned as any others are, and then joined with those that stay.
//! The vertices of a partition follow from the graph alone, so the shards at home stay too.
//!
//! Invariant: the result is a plan that could have been made afresh, but that a member with guests counts as two senders.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::Partitioning;
use lockstep_net::{Mesh, Round};
use lockstep_protocol::{PartitionId, Rank};

use super::exchange::{Mirroring, Mirrors, exchange_mirrors};
use super::home::Home;
use super::outline::{self, Placement};
use super::shard::{Finding, Sinks};
use super::succession::UNCOMBINED_GUESTS_SHARE;
use super::threads::threads_for;
use super::{count_mirrors, hub_degrees, new_shards};
use crate::dense::receive_map::{MirrorLists, Origin, ReceiveMaps, turn_of};
use crate::dense::relay::RelayBuffers;
use crate::dense::stripe::SendMap;
use crate::dense::wave::Wave;
use crate::frames::{self, Lane, Tape};
use crate::{
    Error, Page, PageBuffer, PageKind, PagedPartition, Pager, Plan, PlanRoom, Reservation, Result, Shard,
    Succession, parallel_map, parallel_map_on,
};

/// Outside its pages, a kept plan takes at most about this much for each run that it sends or receives.
const RUN_BYTES: usize = 2 * size_of::<SendMap>();

/// What is left of a [`Plan`] between two attempts. All of its memory counts towards its pager's allowance.
pub struct KeptPlan {
    home: Home,
    owners: Vec<Rank>,
    pager: Arc<Pager>,
    /// These are the shards at home, ascending. Tiles count among them.
    shards: Vec<Shard>,
    /// These are the home tape's, by lane.
    waves: [Vec<Wave>; 2],
    relay_buffers: RelayBuffers,
    _outside_pages: Reservation,
}

impl Plan {
    /// Drops the guests, and all that belongs to the attempt. Returns `None` if the plan was not [made to last](Self::agree_to_last),
    /// or if there is no memory for it.
    pub fn keep(self) -> Option<KeptPlan> {
        let runs =
            self.stripes().map(|stripe| stripe.send_maps.len()).sum::<usize>() + self.receive_maps().count();
        let Plan { home, owners, pager, mut shards, mut waves, main_waves, mut relay_buffers, .. } = self;
        let home = home?;
        let is_at_home = Vec::from_iter(shards.iter().map(|shard| home.lineage.is_at_home[shard.id.index()]));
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
        shards.retain(|shard| home.lineage.is_at_home[shard.id.index()]);
        let mut bytes = runs * RUN_BYTES;
        for shard in &mut shards {
            shard.partition.forget_indexes();
            shard.receive_maps.forget_histories();
            shard.sinks.iter_mut().for_each(|sinks| sinks.receive_maps.forget_histories());
            // Four sets have a bit for each vertex.
            bytes += shard.ids.heap_bytes() + shard.ids.len() / 2;
        }
        let _outside_pages = pager.reserve(PageKind::Vertices, bytes as u64).ok()??;
        Some(KeptPlan { home, owners, pager, shards, waves, relay_buffers, _outside_pages })
    }
}

impl Succession {
    /// Returns `None`, to all members, if they had better plan afresh. All call this together, and offer only a plan that
    /// [fits](KeptPlan::fits).
    pub fn agree(mesh: &Mesh, kept: Option<&KeptPlan>, owners: &[Rank]) -> Result<Option<Succession>> {
        let succession = Succession::propose(mesh, kept, owners, UNCOMBINED_GUESTS_SHARE)?;
        Ok(succession.filter(Succession::pays))
    }

    /// As [`Self::agree`], whether or not it pays. See [`Self::gather`] for the `uncombined_share`.
    pub(crate) fn propose(
        mesh: &Mesh,
        kept: Option<&KeptPlan>,
        owners: &[Rank],
        uncombined_share: usize,
    ) -> Result<Option<Succession>> {
        Succession::gather(mesh, kept.map(|kept| (&kept.home, &kept.owners[..])), owners, uncombined_share)
    }
}

impl KeptPlan {
    /// Returns the partitions at home, ascending. The plan is of use only to a member that still owns them all.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.shards.iter().map(|shard| shard.id)
    }

    /// Whether its pages are sound, and were made from the very same partitions as are among these, which ascend.
    pub fn fits(&self, partitions: &[(PartitionId, Arc<PagedPartition>)]) -> bool {
        let is_held = |shard: &Shard| {
            let found = partitions.binary_search_by_key(&shard.id, |&(id, _)| id);
            found.is_ok_and(|nth| Arc::ptr_eq(&partitions[nth].1, &shard.partition))
        };
        self.home.failed_reads == self.pager.failed_reads() && self.shards.iter().all(is_held)
    }

    /// Does what [`Plan::agree`] and [`Plan::set_sinks_apart`] do. All members call this together, with all of their `partitions`.
    pub fn adopt(
        self,
        mesh: &Mesh,
        succession: Succession,
        partitioning: Arc<Partitioning>,
        partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
        room: &PlanRoom,
    ) -> Result<Plan> {
        let KeptPlan { home, pager, mut shards, mut waves, relay_buffers: old_relay_buffers, .. } = self;
        let (own, owners) = (mesh.rank(), succession.owners());
        let (at_home, guests): (Vec<_>, Vec<_>) =
            (0..).zip(&partitions).partition(|(_, it)| succession.is_at_home(it.0));
        let home_indices = Vec::from_iter(at_home.into_iter().map(|(index, _)| index));
        let (guest_indices, guests): (Vec<u32>, Vec<_>) =
            guests.into_iter().map(|(index, guest)| (index, guest.clone())).unzip();

        let placement = Placement {
            mesh,
            own: &guests,
            partitioning: &partitioning,
            owners,
            tape: Tape::Guests,
            is_combined: succession.lineage.combines_guests,
            wants: &|_, _| true,
        };
        let send_again = |round: &Round<Error>| send_again(own, &succession, &home.sent_lists, round);
        let Mirrors { waves: mut guest_waves, relay_buffers, mut lists, arrivals, .. } =
            exchange_mirrors(&placement, Mirroring::ForThisAttempt, room, &send_again)?;
        guest_waves.iter_mut().for_each(|wave| wave.renumber_shards(&guest_indices));
        let hub_degrees = &hub_degrees(&Placement { own: &partitions, ..placement })?;
        let finding = Finding { partitioning: &partitioning, hub_degrees, pager: &pager, by_mirror: true };
        let guests = new_shards(mesh, guests, &mut lists, &finding, room)?;

        // For now, the plan has only what is new. So its lanes are divided as those of a fresh plan are.
        let any_sink = shards.iter().find_map(|shard| Some(shard.sinks.as_ref()?.addressee));
        let old_runs = exchange_runs(&mut shards, lists, room)?;
        shards.extend(guests);
        shards.sort_by_key(|shard| shard.id);
        let mut plan = Plan {
            main_waves: guest_waves.len(),
            waves: guest_waves,
            relay_buffers,
            ..Plan::of_shards(mesh, partitioning, owners.to_vec(), shards, &pager)?
        };
        if let Some(any_sink) = any_sink {
            plan.set_sinks_apart_anyway(mesh, any_sink)?;
        }

        let at_home = plan.shards.iter_mut().filter(|shard| succession.is_at_home(shard.id));
        parallel_map(at_home.zip(old_runs), |(), (shard, old)| old.join(shard, own, &succession, &pager))?;
        plan.relay_buffers.take_over(
            old_relay_buffers,
            |partition| succession.keeps_run(own, partition).then(|| owners[partition.index()]),
            |old_rank| succession.new_rank(old_rank).expect("a relay buffer stays only if its row does"),
        );
        waves.iter_mut().flatten().for_each(|wave| reroute(wave, &home_indices, own, &succession));
        // The guests come first in each lane, since every relay buffer that combines them waits for them.
        let ([main, to_sinks], guests_to_sinks) = (waves, plan.waves.split_off(plan.main_waves));
        plan.waves.extend(main);
        plan.main_waves = plan.waves.len();
        plan.waves.extend(guests_to_sinks.into_iter().chain(to_sinks));
        plan.mirrors = count_mirrors(&plan.waves);
        let of_guests = arrivals.into_iter().filter(|&(id, _)| !succession.is_at_home(id));
        plan.arrivals = home.arrivals + of_guests.map(|(_, arrivals)| arrivals).sum::<u64>();
        plan.home = Some(Home { lineage: succession.lineage, rank: own, ..home });
        Ok(plan)
    }
}

/// Sends those of the home tape's `lists` whose runs do not stay.
fn send_again(own: Rank, succession: &Succession, lists: &[Page], round: &Round<Error>) -> Result<()> {
    let mut buffer = PageBuffer::default();
    for page in lists {
        let (mut input, mut by_relay) = (page.read(&mut buffer)?, BTreeMap::<Rank, Vec<u8>>::new());
        while !input.is_empty() {
            let whole = input;
            let partition = frames::take_mirror_list(&mut input).expect("this member wrote it").partition;
            if !succession.keeps_run(own, partition) {
                let frame = by_relay.entry(succession.relay_of(own, partition)).or_default();
                frame.extend(&whole[..whole.len() - input.len()]);
            }
        }
        by_relay.into_iter().try_for_each(|(relay, frame)| round.send(relay, 0, frame))?;
    }
    Ok(())
}

/// Makes a wave of the home tape fit the new plan, in which its shards have these `indices`.
fn reroute(wave: &mut Wave, indices: &[u32], own: Rank, succession: &Succession) {
    wave.renumber_shards(indices);
    for stripe in &mut wave.stripes {
        stripe.send_maps.iter_mut().for_each(|it| it.relay = succession.relay_of(own, it.partition));
        stripe.send_maps.sort_by_key(|send_map| outline::turn_of(own, send_map.relay));
    }
}

/// What led to a shard at home in the kept plan.
struct OldRuns {
    receive_maps: ReceiveMaps,
    reached: Vec<u64>,
    sinks: Option<Sinks>,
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

impl OldRuns {
    /// Gives those that stay back to the `shard`. Together with its new runs they reach the same vertices as before, since the graph
    /// has the same edges.
    fn join(self, shard: &mut Shard, own: Rank, succession: &Succession, pager: &Arc<Pager>) -> Result<()> {
        let id = shard.id;
        let rename = |from: Origin| {
            let rank = succession.new_rank(from.rank).filter(|_| from.tape == Tape::Home)?;
            succession.keeps_run(rank, id).then_some(rank.into())
        };
        let turn = |from| turn_of(&succession.lineage.routes, from, own);
        shard.receive_maps =
            shard.receive_maps.join(&self.receive_maps, rename, turn, (pager, Lane::Main))?;
        shard.reached = self.reached;
        if let Some((new, old)) = shard.sinks.take().zip(self.sinks) {
            let receive_maps =
                new.receive_maps.join(&old.receive_maps, rename, turn, (pager, Lane::Sinks))?;
            shard.sinks = Some(Sinks { receive_maps, ..old });
        }
        Ok(())
    }
}
