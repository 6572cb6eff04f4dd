//! Plans that have only vertices. They serve a contracted graph, and an attempt that resumes from the final checkpoint and
//! so only writes the results.
//!
//! The final checkpoint has a *vertex list* for each partition, so that such an attempt needs no edge of any partition:
//!
//! ```text
//! input digest  edge count  ids  names  strings
//! ```

use std::sync::Arc;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Ascending, OriginalIds, Packed, Partition, Partitioning, Strings};
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};

use crate::{Error, PagedPartition, Pager, Plan, Result, Shard, WritePieces, parallel_map};

/// A decoded vertex list.
pub struct VertexList {
    shard: Shard,
    input_digest: u64,
}

impl VertexList {
    /// If the member `holds` the partition, the list shares its names and strings.
    pub fn decode(
        id: PartitionId,
        mut bytes: &[u8],
        holds: Option<Arc<PagedPartition>>,
        partitioning: &Partitioning,
        pager: &Arc<Pager>,
    ) -> Result<VertexList> {
        let take = |input: &mut &[u8]| {
            let (input_digest, edges, mut ids) = (take_count(input)?, take_count(input)?, Vec::new());
            Ascending::borrow(input)?.append_to(&mut ids);
            let (original_ids, strings) = (OriginalIds::take(input)?, Strings::take(input)?);
            Some((
                input_digest,
                edges,
                Packed::new(&ids),
                Partition { original_ids, strings, ..Partition::default() },
            ))
        };
        let (input_digest, edges, ids, without_edges) =
            take(&mut bytes).ok_or_else(|| Error::misfit(format!("the vertex list of partition {id}")))?;
        let partition = match holds.filter(|held| held.renumbering() == without_edges.renumbering()) {
            Some(held) => held,
            None => Arc::new(PagedPartition::new(without_edges, partitioning, pager)?),
        };
        Ok(VertexList {
            shard: Shard::of_vertices(id, partition, Arc::new(ids), edges, pager)?,
            input_digest,
        })
    }
}

impl Plan {
    /// Hands the vertex list of each shard to `write`, as one piece.
    pub fn save_vertex_lists(&self, write: &WritePieces) -> Result<()> {
        parallel_map(&self.shards, |buffers, shard| {
            write(shard.id, &[self.encode_vertex_list(shard, buffers)])
        })
        .map(drop)
    }

    pub(crate) fn encode_vertex_list<'a>(
        &self,
        shard: &Shard,
        (ids, bytes): &'a mut (Vec<u64>, Vec<u8>),
    ) -> &'a [u8] {
        ids.clear();
        ids.extend(shard.ids.iter());
        bytes.clear();
        put_count(bytes, self.digest_with_properties());
        put_count(bytes, shard.edges);
        Ascending::put(ids, bytes);
        OriginalIds::put(shard.partition.original_ids.as_ref(), bytes);
        shard.partition.strings.put(bytes);
        bytes
    }

    /// As [`Self::agree`], for a computation that will be restored at its end and run no superstep. The plan needs no properties,
    /// since its input digest already covers them.
    pub fn agree_on_vertex_lists(
        mesh: &Mesh,
        partitioning: Arc<Partitioning>,
        owners: Vec<Rank>,
        lists: Vec<VertexList>,
        pager: &Arc<Pager>,
    ) -> Result<Plan> {
        let input_digest = lists.first().map_or(0, |list| list.input_digest);
        let shards = lists.into_iter().map(|list| list.shard).collect();
        Ok(Plan { input_digest, ..Plan::of_shards(mesh, partitioning, owners, shards, pager)? })
    }

    /// Returns a plan that can hold and write the results of this one, and shares nothing with it that supersteps need.
    pub fn only_vertices(&self) -> Result<Plan> {
        let bare = |it: &Shard| {
            Shard::of_vertices(it.id, it.partition.clone(), it.ids.clone(), it.edges, &self.pager)
        };
        Ok(Plan {
            pager: self.pager.clone(),
            partitioning: self.partitioning.clone(),
            owners: self.owners.clone(),
            shards: self.shards.iter().map(bare).collect::<Result<_>>()?,
            waves: Vec::new(),
            main_waves: 0,
            mirrors: 0,
            relay_buffers: Default::default(),
            shared_memory: Default::default(),
            home: None,
            arrivals: 0,
            input_digest: self.digest_with_properties(),
            properties: Default::default(),
            ..*self
        })
    }

    /// As [`Self::agree`], for a contracted graph. Its partitions list all their vertices, and its `partitioning` counts its edges.
    pub fn agree_on_listed(
        mesh: &Mesh,
        partitioning: Arc<Partitioning>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
        pager: &Arc<Pager>,
    ) -> Result<Plan> {
        let shards = parallel_map(partitions, |buffer, (id, partition)| {
            let ids = partition.read_table(buffer)?.listed.with_own_bytes();
            Shard::of_vertices(id, partition, Arc::new(ids), partitioning.edges()[id.index()], pager)
        })?;
        Plan::of_shards(mesh, partitioning, owners, shards, pager)
    }
}
