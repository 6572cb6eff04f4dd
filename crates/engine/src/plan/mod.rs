//! The routing table, as in GraphX, that members agree on before an attempt's first superstep, so that supersteps need no ids.
//!
//! Each member gives every distinct target of its edges a mirror, and sends the targets' ids to their
//! relay, which does the same for its row. From those lists an owner learns which vertices it has, and
//! what each peer's mirrors mean.
//! After a loss or a move the members keep their plans where they can, and add the partitions that they gain as guests (`guests.rs`).

mod census;
mod division;
mod exchange;
pub(crate) mod guests;
mod home;
mod joining;
mod lanes;
mod outline;
mod room;
mod sent_lists;
pub(crate) mod shard;
mod shedding;
mod sinks;
pub(crate) mod succession;
mod threads;
mod tiling;
pub(crate) mod vertices;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use self::threads::threads_for;
use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Packed, Partitioning};
use lockstep_net::{Mesh, SharedMemory};
use lockstep_program::Signedness;
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

pub use self::census::BuiltEdges;
use self::census::{Census, Holdings};
pub use self::exchange::Mirroring;
use self::exchange::{Mirrors, exchange_mirrors};
use self::home::{Home, Lineage};
use self::outline::Placement;
pub use self::room::PlanRoom;
pub(crate) use self::room::{SMALL_WAVE_ROWS, WAVE_ROWS_A_SENDER};
use self::shard::Finding;
use self::sinks::{Found, Prospect};
use crate::calls::VertexLocator;
use crate::dense::receive_map::MirrorLists;
use crate::dense::relay::RelayBuffers;
use crate::dense::stripe::{Stripe, by_relay, frame_bytes};
use crate::dense::wave::Wave;
use crate::frames::Tape;
use crate::{Error, PagedPartition, Pager, PropertyTable, Result, Shard, frames, parallel_map_on};

/// A peer on the same machine is sent its values through shared memory if they take this much in a superstep.
const LEAST_SHARED_BYTES: usize = 64 << 10;
/// With fewer edges than this for each member, sharing memory would not repay the two rounds that it takes to agree on.
const LEAST_EDGES_TO_SHARE: u64 = 1 << 20;

/// What a fresh plan is made for. All members have the same, except that only some of their plans may last.
#[derive(Clone, Copy)]
pub struct Intent {
    pub mirroring: Mirroring,
    /// Sinks get a lane of their own if that pays for a program that [lumps them](lockstep_program::Program::lumps_sinks_until) in all
    /// but the last two of so many supersteps.
    pub lumps_sinks_for: u64,
    /// The member's partitions were built from an input with this digest. The plan fails unless all have the same.
    pub input_digest: u64,
}

pub struct Plan {
    pub(crate) pager: Arc<Pager>,
    pub partitioning: Arc<Partitioning>,
    /// The owner of each partition.
    pub(crate) owners: Vec<Rank>,
    /// This member's, ascending.
    pub shards: Vec<Shard>,
    pub(crate) waves: Vec<Wave>,
    /// So many of the first waves are the main lane's. The rest lead to sinks.
    pub(crate) main_waves: usize,
    /// The number of mirrors in all stripes together.
    pub(crate) mirrors: u64,
    pub(crate) relay_buffers: RelayBuffers,
    pub(crate) shared_memory: SharedMemory,
    /// This is there if a later attempt may keep the plan.
    home: Option<Home>,
    /// All members' mirrors for this member's vertices, whether kept or not. So many values can arrive in one
    /// superstep, if no relay combines them.
    pub arrivals: u64,
    /// The numbers of vertices and of edges in the whole graph.
    pub vertices: u64,
    pub edges: u64,
    /// All members' partitions were counted for this in the present attempt.
    pub built_edges: BuiltEdges,
    /// The first partition that has a vertex.
    pub first_occupied: Option<PartitionId>,
    /// Errors name vertices by this. It is unsigned until the caller sets it.
    pub signedness: Signedness,
    /// A hash of the graph's input. Snapshots hold it, and fit no plan with another. It is 0 until the caller sets it.
    pub input_digest: u64,
    /// The tables of the vertices and of the edges. The caller sets them before it starts a program that has properties.
    pub properties: OnceLock<Arc<[PropertyTable; 2]>>,
}

impl Plan {
    /// All members call this together, each with the partitions that `owners` gives it, ascending.
    /// Unless `by_mirror`, no mirrors are kept, and a row whose target is in its own shard is never given one.
    pub fn agree(
        mesh: &Mesh,
        partitioning: Arc<Partitioning>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
        by_mirror: bool,
        room: &PlanRoom,
    ) -> Result<Plan> {
        let mirroring = if by_mirror { Mirroring::ForThisAttempt } else { Mirroring::None };
        let intent = Intent { mirroring, lumps_sinks_for: 0, input_digest: 0 };
        Plan::agree_for(mesh, partitioning, owners, partitions, intent, room)
    }

    /// As [`Self::agree`]. One round names the mirrors, and a second takes the census and says which of them lead to sinks.
    /// If those get a lane, a third passes that on from the relays to their rows.
    pub fn agree_for(
        mesh: &Mesh,
        partitioning: Arc<Partitioning>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
        Intent { mirroring, lumps_sinks_for, input_digest }: Intent,
        room: &PlanRoom,
    ) -> Result<Plan> {
        let holdings = Holdings::of(input_digest, partitions.iter().map(|(_, it)| &**it));
        let (by_mirror, failed_reads) = (mirroring != Mirroring::None, room.pager.failed_reads());
        let placement = Placement {
            mesh,
            own: &partitions,
            partitioning: &partitioning,
            owners: &owners,
            tape: Tape::Home,
            is_combined: true,
            wants_inner_rows: by_mirror,
        };
        let Mirrors { waves, relay_buffers, mut lists, arrivals, sent_lists } =
            exchange_mirrors(&placement, mirroring, room, &|_| Ok(()))?;
        let hub_degrees = &hub_degrees(&placement)?;
        let finding = Finding { partitioning: &partitioning, hub_degrees, pager: &room.pager, by_mirror };
        let shards = new_shards(mesh, partitions, &mut lists, &finding, room)?;
        let mut found = match by_mirror && Prospect::may_pay(lumps_sinks_for) {
            true => Found::among(&shards)?,
            false => Found::default(),
        };
        let own = (Census::of(&shards), holdings, found.prospect(&shards, lumps_sinks_for));
        let (masks, (census, holdings, prospect)) =
            found.reply(mesh, own, |a, b| (a.0.merge(b.0), a.1.merge(b.1), a.2.merge(b.2)))?;
        let mut plan = Plan {
            main_waves: waves.len(),
            mirrors: count_mirrors(&waves),
            waves,
            relay_buffers,
            arrivals: arrivals.values().sum(),
            home: (mirroring == Mirroring::Lasting).then(|| Home {
                lineage: Lineage::new(mesh, false),
                sent_lists,
                arrivals,
                failed_reads,
            }),
            ..Plan::with_census((census, holdings.check()?), partitioning, owners, shards, &room.pager)?
        };
        if let Some(any_sink) = prospect.first_sink_if_it_pays() {
            plan.divide(mesh, (found, masks), any_sink, true)?;
        }
        Ok(plan)
    }

    /// Returns a plan without mirrors. All members call this together.
    fn of_shards(
        mesh: &Mesh,
        partitioning: Arc<Partitioning>,
        owners: Vec<Rank>,
        shards: Vec<Shard>,
        pager: &Arc<Pager>,
    ) -> Result<Plan> {
        let own = (Census::of(&shards), Holdings::of(0, shards.iter().map(|shard| &*shard.partition)));
        let (census, holdings) = mesh.all_reduce(own, |a, b| (a.0.merge(b.0), a.1.merge(b.1)))?;
        Plan::with_census((census, holdings.check()?), partitioning, owners, shards, pager)
    }

    /// As [`Self::of_shards`], without a round.
    fn with_census(
        (Census { vertices, edges, first_occupied }, built_edges): (Census, BuiltEdges),
        partitioning: Arc<Partitioning>,
        owners: Vec<Rank>,
        shards: Vec<Shard>,
        pager: &Arc<Pager>,
    ) -> Result<Plan> {
        if let Some(shard) = shards.iter().find(|shard| shard.original_ids().len() != shard.ids.len()) {
            return Err(Error::broken(format!("partition {} has not one name for each vertex", shard.id)));
        }
        Ok(Plan {
            partitioning,
            owners,
            shards,
            pager: pager.clone(),
            waves: Vec::new(),
            main_waves: 0,
            mirrors: 0,
            relay_buffers: RelayBuffers::default(),
            shared_memory: SharedMemory::default(),
            home: None,
            arrivals: 0,
            vertices,
            edges,
            built_edges,
            first_occupied,
            signedness: Signedness::Unsigned,
            input_digest: 0,
            properties: OnceLock::new(),
        })
    }

    /// Returns a hash of all that was read from the input.
    pub(crate) fn digest_with_properties(&self) -> u64 {
        let tables = self.properties.get().into_iter().flat_map(|tables| tables.iter());
        tables.fold(self.input_digest, |digest, table| digest.wrapping_add(table.digest))
    }

    /// Lets members of one machine pass values by mirror through no more than `most_bytes` of shared memory, and returns how
    /// much that takes of this one. All members call this together.
    pub fn share_memory(&mut self, mesh: &Mesh, message_bytes: usize, most_bytes: usize) -> Result<usize> {
        if !self.is_worth_sharing(mesh) {
            return Ok(0);
        }
        self.share_memory_from(mesh, message_bytes, most_bytes, LEAST_SHARED_BYTES)
    }

    /// Returns how much [`Self::share_memory`] would like, if this member's peers send it as much as it sends them.
    pub fn bytes_to_share(&self, mesh: &Mesh, message_bytes: usize) -> usize {
        if !self.is_worth_sharing(mesh) {
            return 0;
        }
        2 * self.bytes_within_machine(mesh, message_bytes).values().sum::<usize>()
    }

    fn is_worth_sharing(&self, mesh: &Mesh) -> bool {
        self.edges >= LEAST_EDGES_TO_SHARE * mesh.members() as u64
    }

    /// Returns the size of the blocks that a superstep sends to each other member of this machine.
    fn bytes_within_machine(&self, mesh: &Mesh, message_bytes: usize) -> BTreeMap<Rank, usize> {
        let (own, mut peers) = (mesh.rank(), BTreeMap::new());
        for (peer, send_maps) in self.stripes().flat_map(|stripe| by_relay(&stripe.send_maps)) {
            *peers.entry(peer).or_default() +=
                SharedMemory::block_bytes(frame_bytes(send_maps, message_bytes));
        }
        peers.retain(|&peer, _| peer != own && mesh.routes().share_a_machine(own, peer));
        peers
    }

    /// Does so with each peer that is sent at least `least_bytes` in a superstep.
    pub(crate) fn share_memory_from(
        &mut self,
        mesh: &Mesh,
        message_bytes: usize,
        most_bytes: usize,
        least_bytes: usize,
    ) -> Result<usize> {
        let mut peers = self.bytes_within_machine(mesh, message_bytes);
        SharedMemory::fit_offers(&mut peers, most_bytes);
        peers.retain(|_, bytes| *bytes >= least_bytes);
        self.shared_memory = SharedMemory::agree(mesh, peers, most_bytes)?;
        Ok(self.shared_memory.bytes())
    }

    pub fn shared_bytes(&self) -> usize {
        self.shared_memory.bytes()
    }

    pub fn own_vertices(&self) -> u64 {
        self.shards.iter().map(|shard| shard.ids.len() as u64).sum()
    }

    pub fn own_edges(&self) -> u64 {
        self.shards.iter().map(|shard| shard.edges).sum()
    }

    /// How many values this member receives in a dense superstep, for itself or to pass on.
    pub fn receive_map_mirrors(&self) -> u64 {
        self.receive_maps().map(|(_, mirrors)| mirrors as u64).sum()
    }

    /// How many mirrors this member has in common with the peers that `counts` accepts, in either direction.
    pub fn mirrors_shared_with(&self, counts: impl Fn(Rank) -> bool) -> u64 {
        let by_relay = self.stripes().flat_map(|stripe| by_relay(&stripe.send_maps));
        let send_maps =
            by_relay.flat_map(|(relay, send_maps)| send_maps.iter().map(move |it| (relay, it.mirrors.len())));
        let all = self.receive_maps().chain(send_maps).chain(self.relay_buffers.send_map_mirrors());
        all.filter(|&(peer, _)| counts(peer)).map(|(_, mirrors)| mirrors as u64).sum()
    }

    fn stripes(&self) -> impl Iterator<Item = &Stripe> {
        self.waves.iter().flat_map(|wave| &wave.stripes)
    }

    fn receive_maps(&self) -> impl Iterator<Item = (Rank, usize)> {
        let lanes = self.shards.iter().flat_map(|shard| frames::LANES.map(|lane| shard.lane(lane)));
        lanes
            .flatten()
            .flat_map(|(receive_maps, _)| receive_maps.mirrors())
            .chain(self.relay_buffers.receive_map_mirrors())
    }

    /// The least of `original_ids` that no vertex has. All members call this together.
    pub fn first_unknown(&self, mesh: &Mesh, original_ids: &[u64]) -> Result<Option<u64>> {
        if original_ids.is_empty() {
            return Ok(None);
        }
        let mut unknown: BTreeSet<u64> = original_ids.iter().copied().collect();
        self.shards.iter().for_each(|shard| shard.strike_off(&mut unknown));
        Ok(mesh.all_reduce(unknown, |a, b| &a & &b)?.first().copied())
    }

    /// A bound on the targets that this member's threads would have outside their own shards, added up.
    pub fn most_ghosts(&self) -> u64 {
        let leaving_rows = |shard: &Shard| shard.partition.rows() - shard.inner_row_count;
        let rows: u64 = self.shards.iter().map(leaving_rows).sum();
        rows.min(self.vertices * rayon::current_num_threads() as u64)
    }

    #[inline]
    pub(crate) fn shard_index(&self, partition: PartitionId) -> Option<usize> {
        self.shards.binary_search_by_key(&partition, |shard| shard.id).ok()
    }
}

/// Makes a shard of each of the `partitions`, and takes its mirrors out of the `lists`.
fn new_shards(
    mesh: &Mesh,
    partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
    lists: &mut BTreeMap<PartitionId, MirrorLists>,
    finding: &Finding,
    room: &PlanRoom,
) -> Result<Vec<Shard>> {
    let with_lists = |(id, partition)| (id, partition, lists.remove(&id).unwrap_or_default());
    let partitions: Vec<(_, Arc<PagedPartition>, _)> = partitions.into_iter().map(with_lists).collect();
    let inner_rows = |partition: &PagedPartition| if finding.by_mirror { 0 } else { partition.rows() };
    let named_ids =
        partitions.iter().map(|(_, partition, lists)| named_ids(partition, lists) + inner_rows(partition));
    let threads = threads_for(room.working_bytes, named_ids);
    let mut rest = partitions.into_iter();
    let partitions = std::iter::from_fn(move || {
        for (_, partition, lists) in rest.as_slice().iter().take(2) {
            partition.read_table_ahead();
            lists.read_ahead();
        }
        rest.next()
    });
    parallel_map_on(threads, partitions, |memory, (id, partition, lists)| {
        mesh.interrupt().check()?;
        Shard::new(id, partition, lists, finding, memory)
    })
}

fn count_mirrors(waves: &[Wave]) -> u64 {
    waves.iter().flat_map(|wave| &wave.stripes).map(|stripe| stripe.mirrors as u64).sum()
}

/// Returns how many ids are numbered to find the vertices of a `partition`, apart from its inner rows.
fn named_ids(partition: &PagedPartition, lists: &MirrorLists) -> u64 {
    (partition.sender_count + partition.listed_count + lists.ids()) as u64 + partition.hub_rows()
}

/// By hub number, the degree of each hub that is this member's, from all members' counts of its edges.
fn hub_degrees(&Placement { mesh, partitioning, owners, own, .. }: &Placement) -> Result<Vec<u64>> {
    let hubs = partitioning.hubs().ids();
    let add = |degrees: &mut [u64], more: &Packed| {
        degrees.iter_mut().zip(more.iter()).for_each(|(degree, more)| *degree += more)
    };
    let (mut counted, degrees) = (vec![0; hubs.len()], Mutex::new(vec![0; hubs.len()]));
    if hubs.is_empty() {
        return Ok(counted);
    }
    own.iter().for_each(|(_, partition)| add(&mut counted, &partition.hub_degrees));
    let take = |mut input: &[u8]| {
        let (first, more) = (take_count(&mut input)? as usize, Packed::take(&mut input)?);
        degrees.lock().get_mut(first..).map(|degrees| add(degrees, &more))
    };
    let receive = |_, _, frame: Vec<u8>| take(&frame).ok_or_else(Error::malformed_frame);
    let round = mesh.round(&receive);
    let (owner_of, mut first) = (|&hub: &u64| owners[partitioning.partition_of(hub).index()], 0);
    for same in hubs.chunk_by(|a, b| owner_of(a) == owner_of(b)) {
        let mut frame = Vec::new();
        put_count(&mut frame, first as u64);
        Packed::put_ids(&counted[first..first + same.len()], &mut frame);
        round.send(owner_of(&same[0]), same.len() as u64, frame)?;
        first += same.len();
    }
    round.finish()?;
    Ok(degrees.into_inner())
}

impl VertexLocator for Plan {
    fn original_id(&self, first_shard: usize, mut vertex: usize) -> Option<i128> {
        for shard in &self.shards[first_shard..] {
            if vertex < shard.ids.len() {
                return Some(self.signedness.number(shard.original_ids().get(vertex)));
            }
            vertex -= shard.ids.len();
        }
        None
    }
}
