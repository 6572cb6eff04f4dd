//! What members agree on before an attempt's first superstep, so that supersteps need no ids.
//!
//! Each member gives every distinct target of its edges a slot, and sends the targets' ids to their
//! relay, which does the same for its row. From those lists an owner learns which vertices it has, and
//! what each peer's slots mean.
//! A plan is cheap next to loading, so a new attempt makes a new one rather than patching the old.

pub(crate) mod shard;
pub(crate) mod vertices;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Cuts, Packed, Partition};
use lockstep_net::Mesh;
use lockstep_program::Signedness;
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use crate::slots::inflow::{Inflows, SlotLists};
use crate::slots::relay::{Junctions, Key};
use crate::slots::rows::Piece;
use crate::slots::stripe::{Placement, Stripe};
use crate::{Error, Result, Shard, frames, parallel_map_on};

/// The working memory for each id that is numbered, at worst.
const NUMBERING_BYTES: u64 = 56;

pub struct Plan {
    pub cuts: Arc<Cuts>,
    /// By partition.
    pub(crate) owners: Vec<Rank>,
    /// This member's, ascending.
    pub shards: Vec<Shard>,
    pub(crate) stripes: Vec<Stripe>,
    /// Of all stripes together.
    pub(crate) slots: u64,
    pub(crate) junctions: Junctions,
    /// All members' slots for this member's vertices, whether kept or not. So many values can arrive in one
    /// superstep, if no relay combines them.
    pub arrivals: u64,
    /// Of the whole graph.
    pub vertices: u64,
    pub edges: u64,
    /// The first partition that has a vertex.
    pub first_occupied: Option<PartitionId>,
    /// Errors name vertices by this. It is unsigned until the caller sets it.
    pub signedness: Signedness,
    /// A hash of the graph's input. Snapshots hold it, and fit no plan with another. It is 0 until the caller sets it.
    pub input_digest: u64,
}

impl Plan {
    /// All members call this together, each with the partitions that `owners` gives it, ascending.
    /// Unless `by_slot`, no slots are kept, and a row whose target is in its own shard is never given one.
    /// No more threads work at once than `working_bytes` allow.
    pub fn agree(
        mesh: &Mesh,
        cuts: Arc<Cuts>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<Partition>)>,
        by_slot: bool,
        working_bytes: u64,
    ) -> Result<Plan> {
        let own: Vec<&Partition> = partitions.iter().map(|(_, partition)| &**partition).collect();
        let placement =
            Placement { own: &own, cuts: &cuts, owners: &owners, rank: mesh.rank(), routes: mesh.routes() };
        let divide = |(shard, (id, partition)): (u32, &(_, Arc<_>))| {
            let [inner, leaving] = Piece::inner_and_leaving(shard, *id, partition, &cuts);
            (inner, leaving)
        };
        let (inner, leaving): (Vec<_>, Vec<_>) = match by_slot {
            true => (vec![Vec::new(); own.len()], vec![placement.all_rows()]),
            false => (0..).zip(&partitions).map(divide).unzip(),
        };
        let Slots { stripes, junctions, mut lists, arrivals } =
            exchange_slots(mesh, &placement, leaving.concat(), by_slot, working_bytes)?;
        let hub_degrees = hub_degrees(mesh, &cuts, &owners, &own)?;

        let mut with_lists = |((id, partition), inner)| {
            (id, partition, inner, lists.remove(&(mesh.rank(), id)).unwrap_or_default())
        };
        let partitions: Vec<(_, Arc<Partition>, Vec<Piece>, _)> =
            partitions.into_iter().zip(inner).map(&mut with_lists).collect();
        let named_ids =
            partitions.iter().map(|(_, partition, inner, lists)| named_ids(partition, inner, lists));
        let threads = threads_for(working_bytes, named_ids);
        let shards = parallel_map_on(threads, partitions, |memory, (id, partition, inner, lists)| {
            let shard = Shard::new(id, partition, inner, lists, (&cuts, &hub_degrees), memory);
            Ok(if by_slot { shard } else { Shard { inflows: Inflows::default(), ..shard } })
        })?;
        let slots = stripes.iter().map(|stripe| stripe.slots as u64).sum();
        Ok(Plan { stripes, slots, junctions, arrivals, ..Plan::of_shards(mesh, cuts, owners, shards)? })
    }

    /// Returns a plan without slots. All members call this together.
    fn of_shards(mesh: &Mesh, cuts: Arc<Cuts>, owners: Vec<Rank>, shards: Vec<Shard>) -> Result<Plan> {
        let (vertices, edges, first_occupied) = count_and_check(mesh, &shards)?;
        Ok(Plan {
            cuts,
            owners,
            shards,
            stripes: Vec::new(),
            slots: 0,
            junctions: Junctions::default(),
            arrivals: 0,
            vertices,
            edges,
            first_occupied,
            signedness: Signedness::Unsigned,
            input_digest: 0,
        })
    }

    pub fn own_vertices(&self) -> u64 {
        self.shards.iter().map(|shard| shard.ids.len() as u64).sum()
    }

    pub fn own_edges(&self) -> u64 {
        self.shards.iter().map(|shard| shard.partition.edges()).sum()
    }

    /// How many values this member receives in a busy superstep, for itself or to pass on.
    pub fn inflow_slots(&self) -> u64 {
        self.inflows().map(|(_, slots)| slots as u64).sum()
    }

    /// How many slots this member has in common with the peers that `counts` accepts, in either direction.
    pub fn slots_shared_with(&self, counts: impl Fn(Rank) -> bool) -> u64 {
        let by_relay = self.stripes.iter().flat_map(Stripe::by_relay);
        let outflows =
            by_relay.flat_map(|(relay, outflows)| outflows.iter().map(move |it| (relay, it.slots.len())));
        let all = self.inflows().chain(outflows).chain(self.junctions.outflow_slots());
        all.filter(|&(peer, _)| counts(peer)).map(|(_, slots)| slots as u64).sum()
    }

    fn inflows(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.shards.iter().flat_map(|shard| shard.inflows.slots()).chain(self.junctions.inflow_slots())
    }

    /// The least of `names` that no vertex has. All members call this together.
    pub fn first_unknown(&self, mesh: &Mesh, names: &[u64]) -> Result<Option<u64>> {
        if names.is_empty() {
            return Ok(None);
        }
        let mut unknown: BTreeSet<u64> = names.iter().copied().collect();
        self.shards.iter().for_each(|shard| shard.strike_off(&mut unknown));
        Ok(mesh.all_reduce(unknown, |a, b| &a & &b)?.first().copied())
    }

    /// A bound on the targets that this member's threads would have outside their own shards, added up.
    pub fn most_exits(&self) -> u64 {
        let leaving_rows = |shard: &Shard| shard.partition.rows() - shard.inner_rows.rows();
        let rows: u64 = self.shards.iter().map(leaving_rows).sum();
        rows.min(self.vertices * rayon::current_num_threads() as u64)
    }

    pub(crate) fn shard_index(&self, partition: PartitionId) -> Option<usize> {
        self.shards.binary_search_by_key(&partition, |shard| shard.id).ok()
    }
}

struct Slots {
    stripes: Vec<Stripe>,
    junctions: Junctions,
    /// Of others' slots in this member's partitions.
    lists: BTreeMap<Key, SlotLists>,
    arrivals: u64,
}

/// For these `rows` of this member's.
fn exchange_slots(
    mesh: &Mesh,
    placement: &Placement,
    rows: Vec<Piece>,
    by_slot: bool,
    working_bytes: u64,
) -> Result<Slots> {
    let (own, relayed) = (Mutex::new(BTreeMap::new()), Mutex::new(BTreeMap::new()));
    let arrivals = AtomicU64::new(0);
    let receive = |from, _, frame: Vec<u8>| -> Result<()> {
        let mut input = &frame[..];
        while !input.is_empty() {
            let (partition, named, ids) =
                frames::take_slot_list(&mut input).ok_or_else(Error::malformed_frame)?;
            let owner = *placement.owners.get(partition.index()).ok_or_else(Error::malformed_frame)?;
            if owner != mesh.rank() && placement.routes.relay(from, owner) != mesh.rank() {
                return Err(Error::malformed_frame());
            }
            if owner == mesh.rank() {
                arrivals.fetch_add(named.into(), Ordering::Relaxed);
            }
            let lists: &Mutex<BTreeMap<Key, SlotLists>> = if owner == mesh.rank() { &own } else { &relayed };
            lists.lock().entry((owner, partition)).or_default().push((from, ids));
        }
        Ok(())
    };
    let round = mesh.round(&receive);
    let outlines = placement.outline(rows);
    let threads = threads_for(working_bytes, outlines.iter().map(|outline| outline.rows));
    let stripes = parallel_map_on(threads, outlines, |(ids, numbering), outline| {
        let stripe = placement.stripe(outline, ids, numbering);
        for (relay, outflows) in stripe.by_relay() {
            let mut frame = Vec::new();
            for outflow in outflows {
                let ids = &numbering.distinct[outflow.slots.clone()];
                frames::put_slot_list(&mut frame, outflow.partition, ids.len() as u32, ids);
            }
            round.send(relay, outflows.iter().map(|outflow| outflow.slots.len() as u64).sum(), frame)?;
        }
        Ok(by_slot.then_some(stripe))
    })?;

    let (crossing, _) = round.turn(())?;
    let relayed = std::mem::take(&mut *relayed.lock());
    let threads = threads_for(working_bytes, relayed.values().map(ids_in));
    let junctions = Junctions::agree(mesh.rank(), relayed, &crossing, threads)?;
    crossing.finish(())?;
    let junctions = if by_slot { junctions } else { Junctions::default() };
    let stripes = stripes.into_iter().flatten().collect();
    Ok(Slots { stripes, junctions, lists: own.into_inner(), arrivals: arrivals.into_inner() })
}

/// Gives the vertices and edges of the whole graph, and its first partition that has a vertex. The same round checks
/// that all partitions are of one renumbering, since otherwise there would be wrong answers and no other sign.
fn count_and_check(mesh: &Mesh, shards: &[Shard]) -> Result<(u64, u64, Option<PartitionId>)> {
    let vertices: u64 = shards.iter().map(|shard| shard.ids.len() as u64).sum();
    let edges: u64 = shards.iter().map(|shard| shard.partition.edges()).sum();
    let renumberings: BTreeSet<_> = shards.iter().map(|shard| shard.partition.renumbering()).collect();
    let first_occupied = shards.iter().find(|shard| !shard.ids.is_empty()).map(|shard| shard.id);
    let (vertices, edges, renumberings, first_occupied) = mesh
        .all_reduce((vertices, edges, renumberings, first_occupied), |a, b| {
            (a.0 + b.0, a.1 + b.1, &a.2 | &b.2, a.3.into_iter().chain(b.3).min())
        })?;
    if renumberings.len() > 1 {
        return Err(Error::broken("the partitions' vertices are not all numbered in the same way"));
    }
    match shards.iter().find(|shard| shard.names().len() != shard.ids.len()) {
        Some(shard) => Err(Error::broken(format!("partition {} has not one name for each vertex", shard.id))),
        None => Ok((vertices, edges, first_occupied)),
    }
}

/// Returns how many ids are numbered to find the vertices of a `partition`.
fn named_ids(partition: &Partition, inner: &[Piece], lists: &SlotLists) -> u64 {
    let inner_rows: usize = inner.iter().map(Piece::len).sum();
    (partition.senders.len() + partition.listed.len() + inner_rows) as u64
        + partition.hub_rows()
        + ids_in(lists)
}

fn ids_in(lists: &SlotLists) -> u64 {
    lists.iter().map(|(_, ids)| ids.len() as u64).sum()
}

/// How many tasks can be worked on at once, if each numbers as many ids as the largest.
fn threads_for(working_bytes: u64, ids_by_task: impl Iterator<Item = u64>) -> usize {
    (working_bytes / (ids_by_task.max().unwrap_or(0) * NUMBERING_BYTES + 1)).max(1) as usize
}

/// By hub number, the degree of each hub that is this member's, from all members' counts of its edges.
fn hub_degrees(mesh: &Mesh, cuts: &Cuts, owners: &[Rank], own: &[&Partition]) -> Result<Vec<u64>> {
    let hubs = cuts.hubs().ids();
    let add = |degrees: &mut [u64], more: &Packed| {
        degrees.iter_mut().zip(more.iter()).for_each(|(degree, more)| *degree += more)
    };
    let (mut counted, degrees) = (vec![0; hubs.len()], Mutex::new(vec![0; hubs.len()]));
    if hubs.is_empty() {
        return Ok(counted);
    }
    own.iter().for_each(|partition| add(&mut counted, &partition.hub_degrees));
    let take = |mut input: &[u8]| {
        let (first, more) = (take_count(&mut input)? as usize, Packed::take(&mut input)?);
        degrees.lock().get_mut(first..).map(|degrees| add(degrees, &more))
    };
    let receive = |_, _, frame: Vec<u8>| take(&frame).ok_or_else(Error::malformed_frame);
    let round = mesh.round(&receive);
    let (owner_of, mut first) = (|&hub: &u64| owners[cuts.partition_of(hub).index()], 0);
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
