//! What members agree on before an attempt's first superstep, so that supersteps need no ids.
//!
//! Each member gives every distinct target of its edges a slot, and sends the targets' ids to their
//! owners. From those lists an owner learns which vertices it has, and what each peer's slots mean.
//! A plan is cheap next to loading, so a new attempt makes a new one rather than patching the old.

use std::sync::Arc;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Cuts, Packed, Partition};
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use crate::stripe::{Layout, Stripe};
use crate::{Error, Result, Shard, parallel_map_on};

/// The working memory for each id that is numbered, at worst.
const NUMBERING_BYTES: u64 = 56;

pub struct Plan {
    pub cuts: Arc<Cuts>,
    /// By partition.
    pub(crate) owners: Vec<Rank>,
    /// This member's, ascending.
    pub shards: Vec<Shard>,
    pub(crate) stripes: Vec<Stripe>,
    /// Of the whole graph.
    pub vertices: u64,
    pub edges: u64,
}

impl Plan {
    /// All members call this together, each with the partitions that `owners` gives it, ascending.
    /// Unless `by_slot`, no slots are kept: every message will be addressed. No more threads work at once
    /// than `working_bytes` allow.
    pub fn agree(
        mesh: &Mesh,
        cuts: Arc<Cuts>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<Partition>)>,
        by_slot: bool,
        working_bytes: u64,
    ) -> Result<Plan> {
        let threads_for = |most_ids: Option<u64>| {
            (working_bytes / (most_ids.unwrap_or(0) * NUMBERING_BYTES + 1)).max(1) as usize
        };
        let slots: Vec<Mutex<Vec<(Rank, Packed)>>> = partitions.iter().map(|_| Mutex::default()).collect();
        let take_slots = |from, input: &mut &[u8]| {
            let partition = take_count(input)?;
            let shard = partitions.binary_search_by_key(&partition, |(id, _)| id.0.into()).ok()?;
            let ids = Packed::take(input)?;
            slots[shard].lock().push((from, ids));
            Some(())
        };
        let receive = |from, _, frame: Vec<u8>| -> Result<()> {
            let mut input = &frame[..];
            while !input.is_empty() {
                take_slots(from, &mut input).ok_or_else(Error::malformed_frame)?;
            }
            Ok(())
        };
        let round = mesh.round(&receive);
        let own: Vec<&Partition> = partitions.iter().map(|(_, partition)| &**partition).collect();
        let layout = Layout { own: &own, cuts: &cuts, owners: &owners };
        let outlines = layout.outline(mesh.rank());
        let threads = threads_for(outlines.iter().map(|outline| outline.rows).max());
        let stripes = parallel_map_on(threads, outlines, |(ids, numbering), outline| {
            let stripe = layout.stripe(outline, ids, numbering);
            for (owner, outflows) in stripe.by_owner() {
                let mut frame = Vec::new();
                for outflow in outflows {
                    put_count(&mut frame, outflow.partition.0.into());
                    Packed::put_ids(&numbering.distinct[outflow.slots.clone()], &mut frame);
                }
                round.send(owner, outflows.iter().map(|outflow| outflow.slots.len() as u64).sum(), frame)?;
            }
            Ok(by_slot.then_some(stripe))
        })?;

        round.finish()?;
        let hub_degrees = hub_degrees(mesh, &cuts, &owners, &own)?;

        let named_ids = |(partition, slots): (&&Partition, &Mutex<Vec<(Rank, Packed)>>)| {
            let own = partition.senders.len() + partition.hub_rows() as usize + partition.listed.len();
            (own + slots.lock().iter().map(|(_, ids)| ids.len()).sum::<usize>()) as u64
        };
        let threads = threads_for(own.iter().zip(&slots).map(named_ids).max());
        let shards = parallel_map_on(
            threads,
            partitions.into_iter().zip(slots),
            |memory, ((id, partition), slots)| {
                let mut shard = Shard::new(id, partition, slots.into_inner(), (&cuts, &hub_degrees), memory);
                shard.inflows.retain(|_| by_slot);
                Ok(shard)
            },
        )?;
        let mut plan = Plan {
            cuts,
            owners,
            shards,
            stripes: stripes.into_iter().flatten().collect(),
            vertices: 0,
            edges: 0,
        };
        (plan.vertices, plan.edges) =
            mesh.all_reduce((plan.own_vertices(), plan.own_edges()), |a, b| (a.0 + b.0, a.1 + b.1))?;
        Ok(plan)
    }

    pub fn own_vertices(&self) -> u64 {
        self.shards.iter().map(|shard| shard.ids.len() as u64).sum()
    }

    pub fn own_edges(&self) -> u64 {
        self.shards.iter().map(|shard| shard.partition.edges()).sum()
    }

    /// How many values this member receives in a busy superstep.
    pub fn inflow_slots(&self) -> u64 {
        self.shards.iter().flat_map(|shard| &shard.inflows).map(|inflow| inflow.vertices.len() as u64).sum()
    }

    /// Whether `id` would be this member's, but is no vertex.
    pub fn lacks(&self, id: u64) -> bool {
        self.shard_index(self.cuts.partition_of(id))
            .is_some_and(|shard| self.shards[shard].ids.find(0, id).is_none())
    }

    pub(crate) fn shard_index(&self, partition: PartitionId) -> Option<usize> {
        self.shards.binary_search_by_key(&partition, |shard| shard.id).ok()
    }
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
