//! What members agree on before any vertex uses its in-edges: who has a mirror of which vertex, and the in-degrees.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{BLOCK_SENDERS, Numbering, Packed};
use lockstep_net::Mesh;
use lockstep_program::{Edges, InEdges};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::lists;
use super::rows::{NumberedBlock, count_below};
use crate::dense::rows::by_partition;
use crate::partition::BlockPage;
use crate::{Error, Page, PageBuffer, PageKind, Plan, Result, Shard, Spill, parallel_map};

pub(crate) struct InEdgeIndex {
    /// For each partition, the numbers of this member's mirrors of its vertices. They ascend as the ids do.
    pub(super) mirrors: Vec<Range<u32>>,
    pub(super) shards: Vec<ShardIndex>,
}

pub(super) struct ShardIndex {
    pub id: PartitionId,
    /// The edges of the shard's own senders. Their targets are numbered as mirrors, and their senders as vertices.
    pub own: Vec<NumberedBlock>,
    /// The edges from hubs. Their targets are the shard's own, so they are numbered as vertices and need no mirrors.
    pub from_hubs: Vec<NumberedBlock>,
    /// Each member that has mirrors of the shard's vertices, and those vertices in ascending order.
    pub mirrored: Vec<(Rank, Page)>,
    /// For each vertex, how many in-edges those before it have, and then the total. The lists of out-edges may follow.
    pub first_edges: Packed,
    /// It is empty unless the program lists in-edges.
    pub lists: Vec<Page>,
    /// This holds the [`InnerEdges`](super::inner::InnerEdges), once a local search has needed them.
    pub inner: OnceLock<Page>,
}

impl ShardIndex {
    #[inline]
    pub fn in_degree(&self, vertex: usize) -> u64 {
        self.first_edges.get(vertex + 1) - self.first_edges.get(vertex)
    }

    /// Returns how many edges all the lists have.
    pub fn listed_edges(&self) -> usize {
        self.first_edges.get(self.first_edges.len() - 1) as usize
    }

    /// Returns where a vertex's in-edges are among those, and its out-edges. Both must be listed.
    #[inline]
    pub fn lists_of(&self, vertex: usize) -> [Range<usize>; 2] {
        let first = |list| self.first_edges.get(list) as usize;
        [vertex, self.first_edges.len() / 2 + vertex].map(|list| first(list)..first(list + 1))
    }

    /// Numbers the other end of each listed edge, and then each of the `shard`'s vertices. `ids` is working memory.
    pub fn number_ends(&self, shard: &Shard, ids: &mut Vec<u64>, numbering: &mut Numbering) -> Result<()> {
        let mut buffer = PageBuffer::default();
        ids.clear();
        ids.reserve_exact(self.listed_edges() + shard.ids.len());
        for page in &self.lists {
            ids.extend(Packed::view(&mut page.read_as(&mut buffer)?).iter());
        }
        ids.extend(shard.ids.iter());
        numbering.number_mostly_distinct(ids);
        Ok(())
    }
}

impl InEdgeIndex {
    /// All members call this together.
    pub fn agree(
        mesh: &Mesh,
        plan: &Plan,
        spill: &Arc<Spill>,
        edges: Edges,
        need: InEdges,
    ) -> Result<InEdgeIndex> {
        let mut index = if need.are_followed() {
            InEdgeIndex::agree_on_mirrors(mesh, plan)?
        } else {
            let bare = |shard: &Shard| ShardIndex {
                id: shard.id,
                own: Vec::new(),
                from_hubs: Vec::new(),
                mirrored: Vec::new(),
                first_edges: Packed::new(&[]),
                lists: Vec::new(),
                inner: OnceLock::new(),
            };
            InEdgeIndex { mirrors: Vec::new(), shards: plan.shards.iter().map(bare).collect() }
        };
        if need.are_listed() {
            for (shard, lists) in
                index.shards.iter_mut().zip(lists::transpose(mesh, plan, spill, edges == Edges::Own)?)
            {
                (shard.first_edges, shard.lists) = lists;
            }
        }
        Ok(index)
    }

    fn agree_on_mirrors(mesh: &Mesh, plan: &Plan) -> Result<InEdgeIndex> {
        let ids = distinct_targets(mesh, plan)?;
        let (mut mirrors, mut end) = (vec![0..0; ids.len()], 0u32);
        for partition in plan.partitioning.in_id_order() {
            let start = end;
            end = u32::try_from(start as usize + ids[partition.index()].len())
                .map_err(|_| Error::fatal("a worker's edges have 2^32 targets or more; use more workers"))?;
            mirrors[partition.index()] = start..end;
        }
        let edges = Vec::from_iter(ids.iter().map(|ids| Mutex::new(vec![0; ids.len()])));
        let targets = Targets { ids, edges, mirrors: &mirrors };
        let blocks = parallel_map(&plan.shards, |buffers, shard| {
            mesh.interrupt().check()?;
            number_own_blocks(plan, shard, &targets, buffers)
        })?;
        let told = tell_owners(mesh, plan, targets)?;
        let shards =
            parallel_map(plan.shards.iter().zip(blocks).zip(told), |buffer, ((shard, own), told)| {
                let Told { mut degrees, mirrored } = told;
                let from_hubs = number_hub_blocks(plan, shard, &mut degrees, buffer)?;
                let total =
                    degrees.iter_mut().fold(0, |first, degree| first + std::mem::replace(degree, first));
                degrees.push(total);
                Ok(ShardIndex {
                    id: shard.id,
                    own,
                    from_hubs,
                    mirrored,
                    first_edges: Packed::new(&degrees),
                    lists: Vec::new(),
                    inner: OnceLock::new(),
                })
            })?;
        Ok(InEdgeIndex { mirrors, shards })
    }
}

/// The distinct targets of this member's edges, apart from those of hubs. Each field has an item for each partition.
struct Targets<'a> {
    ids: Vec<Vec<u64>>,
    /// How many of the edges lead to each.
    edges: Vec<Mutex<Vec<u64>>>,
    mirrors: &'a [Range<u32>],
}

/// What all members have told one shard.
struct Told {
    degrees: Vec<u64>,
    mirrored: Vec<(Rank, Page)>,
}

/// Returns [`Targets::ids`]. Repeats are removed whenever a list has doubled, which bounds the memory.
fn distinct_targets(mesh: &Mesh, plan: &Plan) -> Result<Vec<Vec<u64>>> {
    let lists = Vec::from_iter((0..plan.partitioning.partitions()).map(|_| Mutex::new((Vec::new(), 0))));
    let blocks = plan.shards.iter().flat_map(|shard| &shard.partition.own.pages);
    parallel_map(blocks, |(buffer, numbering): &mut (PageBuffer, Numbering), page| {
        mesh.interrupt().check()?;
        let block = page.read(buffer)?;
        for (partition, rows) in by_partition(block, &plan.partitioning) {
            let (ids, distinct) = &mut *lists[partition.index()].lock();
            ids.extend(block.targets.slice(rows.range()));
            if ids.len() > 2 * *distinct {
                numbering.number(ids);
                ids.clone_from(&numbering.distinct);
                *distinct = ids.len();
            }
        }
        Ok(())
    })?;
    parallel_map(lists, |numbering: &mut Numbering, list| {
        numbering.number(&list.into_inner().0);
        Ok(numbering.distinct.clone())
    })
}

/// Also counts the shard's edges to each of the `targets`.
fn number_own_blocks(
    plan: &Plan,
    shard: &Shard,
    targets: &Targets,
    [table_buffer, buffer]: &mut [PageBuffer; 2],
) -> Result<Vec<NumberedBlock>> {
    let table = shard.partition.read_table(table_buffer)?;
    let mut senders =
        table.senders.iter().map(|id| shard.ids.find(0, id).expect("a sender is a vertex") as u32);
    let number = |page: &BlockPage| {
        let block = page.read(buffer)?;
        let mut mirrors = Vec::with_capacity(block.row_count());
        for (partition, rows) in by_partition(block, &plan.partitioning) {
            let partition = partition.index();
            let (ids, mut edges, mut place) = (&targets.ids[partition], targets.edges[partition].lock(), 0);
            for (id, length) in block.targets.slice(rows.range()).zip(block.lengths(rows)) {
                place += count_below(&ids[place..], id);
                edges[place] += length as u64;
                mirrors.push(targets.mirrors[partition].start + place as u32);
            }
        }
        NumberedBlock::new(page, &mirrors, &Vec::from_iter(senders.by_ref().take(BLOCK_SENDERS)), &plan.pager)
    };
    shard.partition.own.pages.iter().map(number).collect()
}

/// Also adds the edges from hubs to the in-`degrees`.
fn number_hub_blocks(
    plan: &Plan,
    shard: &Shard,
    degrees: &mut [u64],
    buffer: &mut PageBuffer,
) -> Result<Vec<NumberedBlock>> {
    let number = |page: &BlockPage| {
        let block = page.read(buffer)?;
        let vertex_of = |id| shard.ids.find(0, id).expect("a target is a vertex") as u32;
        let vertices = Vec::from_iter(block.targets.iter().map(vertex_of));
        for (&vertex, length) in vertices.iter().zip(block.classes().flat_map(|rows| block.lengths(rows))) {
            degrees[vertex as usize] += length as u64;
        }
        NumberedBlock::new(page, &vertices, &[], &plan.pager)
    };
    shard.partition.from_hubs.pages.iter().map(number).collect()
}

/// A frame is a partition, the ids of the sender's mirrors in it, and the sender's count of edges to each.
fn tell_owners(mesh: &Mesh, plan: &Plan, targets: Targets) -> Result<Vec<Told>> {
    let nothing =
        |shard: &Shard| Mutex::new(Told { degrees: vec![0; shard.ids.len()], mirrored: Vec::new() });
    let told = Vec::from_iter(plan.shards.iter().map(nothing));
    let open = |mut input: &[u8]| {
        let shard = plan.shard_index(PartitionId(take_count(&mut input)?.try_into().ok()?))?;
        let vertices = plan.shards[shard].find_all(Packed::take(&mut input)?.iter())?;
        Some((shard, vertices, Packed::take(&mut input)?))
    };
    let receive = |from, _, frame: Vec<u8>| -> Result<()> {
        let (shard, vertices, edges) = open(&frame).ok_or_else(Error::malformed_frame)?;
        let mut told = told[shard].lock();
        vertices.iter().zip(edges.iter()).for_each(|(&vertex, edges)| told.degrees[vertex as usize] += edges);
        told.mirrored.push((from, plan.pager.keep(PageKind::Tape, vertices)?));
        Ok(())
    };
    let round = mesh.round(&receive);
    let by_partition = targets.ids.into_iter().zip(targets.edges).enumerate();
    parallel_map(by_partition.filter(|(_, (ids, _))| !ids.is_empty()), |(), (partition, (ids, edges))| {
        let mut frame = Vec::new();
        put_count(&mut frame, partition as u64);
        Packed::put_ids(&ids, &mut frame);
        Packed::put_ids(&edges.into_inner(), &mut frame);
        round.send(plan.owners[partition], ids.len() as u64, frame)
    })?;
    round.finish()?;
    Ok(told.into_iter().map(Mutex::into_inner).collect())
}
