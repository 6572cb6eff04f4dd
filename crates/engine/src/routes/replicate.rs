//! Makes [replicas](Replica) out of all members' shards.
//!
//! All members first learn all ids, so that each can number the targets of its own edges. The names and degrees follow, and
//! then the edges, which each receiver puts in their places by a counting sort.

use std::fs::File;

use bytemuck::cast_slice;
use lockstep_graph::{BLOCK_SENDERS, Packed};
use lockstep_net::{Mesh, Round};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

use super::replica::{Head, Replica, ReplicaKey, Section};
use crate::dense::rows::by_partition;
use crate::partition::Blocks;
use crate::weights::WeightShape;
use crate::{Error, PageBuffer, Plan, Result, Shard, parallel_map};

const FRAME_BYTES: usize = 96 << 10;

/// All that the members must know of each other's shards to make replicas.
pub(super) struct Replication<'a> {
    mesh: &'a Mesh,
    plan: &'a Plan,
    pub head: Head,
    first_vertices: Vec<u64>,
    list_starts: Vec<u64>,
    /// A member needs this much beside its replica while it is made.
    pub working_bytes: u64,
}

impl<'a> Replication<'a> {
    /// Returns `None` if the graph cannot be numbered in 32 bits. All members call this together.
    pub fn new(mesh: &'a Mesh, plan: &'a Plan, has_names: bool, is_kept: bool) -> Result<Option<Self>> {
        if plan.vertices.max(plan.edges) >= u32::MAX.into() {
            return Ok(None);
        }
        let own = parallel_map(&plan.shards, |buffers, shard| {
            let list_bytes = if is_kept { plan.encode_vertex_list(shard, buffers).len() } else { 0 };
            let sizes = [shard.ids.len(), list_bytes, shard.ids.heap_bytes()].map(|size| size as u64);
            Ok((shard.id, sizes, shard.partition.weights))
        })?;
        let mut all = mesh.all_gather(own)?.concat();
        all.sort_unstable_by_key(|it| it.0);
        let sums = |nth: usize| {
            let ends = all.iter().scan(0, |sum, it| Some(*sum + it.1[nth]).inspect(|end| *sum = *end));
            Vec::from_iter([0].into_iter().chain(ends))
        };
        let (first_vertices, list_starts) = (sums(0), sums(1));
        let shape = all.iter().map(|it| it.2).fold(WeightShape::default(), WeightShape::merge);
        let (weight_words, scale) = shape.words_and_scale();
        let head = Head {
            key: [0; 2],
            partitions: all.len() as u64,
            vertices: plan.vertices,
            named_vertices: if has_names || is_kept { plan.vertices } else { 0 },
            edges: plan.edges,
            weight_words,
            scale,
            list_bytes: list_starts[all.len()],
        };
        // Each thread holds the ids, names or degrees of one shard.
        let largest_shard = all.iter().map(|it| it.1[0]).max().unwrap_or(0);
        let working_bytes = 2 * sums(2)[all.len()] + 24 * largest_shard * rayon::current_num_threads() as u64;
        Ok(Some(Replication { mesh, plan, head, first_vertices, list_starts, working_bytes }))
    }

    /// Gives a replica to each of the first `receivers` members. All members call this together.
    pub fn run(&self, receivers: usize, file: &File, key: ReplicaKey) -> Result<Option<Replica>> {
        let create = || Replica::create(file, self.head);
        let replica = (self.mesh.rank().index() < receivers).then(create).transpose();
        let replica = replica.map_err(|it| Error::broken(format!("cannot hold the whole graph: {it}")))?;
        let (replica, ids) = (Mutex::new(replica), self.share_ids()?);
        self.fill(&replica, copy_bytes, |round, shard| self.send_vertices(round, receivers, shard))?;
        if let Some(replica) = replica.lock().as_mut() {
            replica.section_mut(Section::FirstVertices).copy_from_slice(&self.first_vertices);
            replica.section_mut(Section::ListStarts).copy_from_slice(&self.list_starts);
            let bounds = replica.section_mut::<u32>(Section::Bounds);
            (1..bounds.len()).for_each(|vertex| bounds[vertex] += bounds[vertex - 1]);
        }
        self.fill(&replica, place_edges, |round, shard| self.send_edges(round, receivers, shard, &ids))?;
        let mut replica = replica.into_inner();
        if let Some(replica) = &mut replica {
            if replica.section::<u32>(Section::Bounds)[self.head.vertices as usize..]
                != [self.head.edges as u32; 2]
            {
                return Err(Error::broken("the copy of the whole graph lacks edges"));
            }
            replica.seal(key);
        }
        Ok(replica)
    }

    /// Runs a round in which each shard is sent, and each frame is taken into the `replica`.
    fn fill(
        &self,
        replica: &Mutex<Option<Replica>>,
        take: fn(&mut Replica, &[u8]) -> Option<()>,
        send: impl Fn(&Round<Error>, &Shard) -> Result<()> + Sync,
    ) -> Result<()> {
        let receive = |_, _, frame: Vec<u8>| {
            replica.lock().as_mut().and_then(|it| take(it, &frame)).ok_or_else(Error::malformed_frame)
        };
        let round = self.mesh.round(&receive);
        parallel_map(&self.plan.shards, |(), shard| send(&round, shard))?;
        round.finish()
    }

    /// Returns the ids of each partition's vertices.
    fn share_ids(&self) -> Result<Vec<Packed>> {
        let encoded = Vec::from_iter((0..self.head.partitions).map(|_| Mutex::new(Vec::new())));
        let receive = |_, _, frame: Vec<u8>| {
            let append = |(partition, piece): (usize, &[u8])| {
                encoded.get(partition).map(|ids| ids.lock().extend_from_slice(piece))
            };
            split_label(&frame).and_then(append).ok_or_else(Error::malformed_frame)
        };
        let round = self.mesh.round(&receive);
        parallel_map(&self.plan.shards, |bytes: &mut Vec<u8>, shard| {
            bytes.clear();
            shard.ids.put(bytes);
            let send =
                |piece| self.broadcast(&round, self.mesh.members(), &labelled(shard.id.index(), piece));
            bytes.chunks(FRAME_BYTES).try_for_each(send)
        })?;
        round.finish()?;
        let decode = |ids: Mutex<Vec<u8>>| Packed::take(&mut &ids.into_inner()[..]);
        encoded.into_iter().map(decode).collect::<Option<_>>().ok_or_else(Error::malformed_frame)
    }

    /// The degree of vertex `v` goes to the bound `v + 2`. Adding up then leaves its first edge in `v + 1`, which is its cursor.
    fn send_vertices(&self, round: &Round<Error>, receivers: usize, shard: &Shard) -> Result<()> {
        let send = |section, offset: u64, bytes: &[u8]| {
            let starts = (self.head.range_of(section).start + offset as usize..).step_by(FRAME_BYTES);
            let mut pieces = starts.zip(bytes.chunks(FRAME_BYTES));
            pieces.try_for_each(|(start, piece)| self.broadcast(round, receivers, &labelled(start, piece)))
        };
        let (first, mut buffer) = (self.first_vertices[shard.id.index()], PageBuffer::default());
        let degrees = shard.read_send_indices(&mut buffer)?.iter().map(|&it| shard.out_degree(it) as u32);
        send(Section::Bounds, 4 * (first + 2), cast_slice(&Vec::from_iter(degrees)))?;
        if self.head.named_vertices > 0 {
            send(Section::Names, 8 * first, cast_slice(&Vec::from_iter(shard.original_ids().iter())))?;
        }
        if self.head.list_bytes > 0 {
            let start = self.list_starts[shard.id.index()];
            send(Section::Lists, start, self.plan.encode_vertex_list(shard, &mut Default::default()))?;
        }
        Ok(())
    }

    /// A frame is a series of edges, each with its source before it.
    fn send_edges(
        &self,
        round: &Round<Error>,
        receivers: usize,
        shard: &Shard,
        ids: &[Packed],
    ) -> Result<()> {
        let (partitioning, mut buffer, mut words) =
            (&*self.plan.partitioning, PageBuffer::default(), Vec::new());
        let number_of = |id| {
            let partition = partitioning.partition_of(id).index();
            Some(self.first_vertices[partition] as u32 + ids[partition].find(0, id)? as u32)
        };
        let (first, mut senders) =
            (self.first_vertices[shard.id.index()] as u32, vec![0; shard.send_index_places()]);
        for (number, send_index) in (first..).zip(shard.read_send_indices(&mut buffer)?) {
            senders[send_index.place as usize] = number;
        }
        let hubs: Option<Vec<u32>> = partitioning.hubs().ids().iter().map(|&id| number_of(id)).collect();
        let hubs = hubs.ok_or_else(Error::malformed_frame)?;
        let mut send = |Blocks { pages, .. }: &Blocks, sources: &[u32]| -> Result<()> {
            for (page, sources) in pages.iter().zip(sources.chunks(BLOCK_SENDERS)) {
                let block = page.read(&mut buffer)?;
                for (partition, rows) in by_partition(block, partitioning) {
                    let (known, first) = (&ids[partition.index()], self.first_vertices[partition.index()]);
                    let (mut vertex, mut edges) = (0, block.edges(rows));
                    for (id, length) in block.targets.slice(rows.range()).zip(block.lengths(rows)) {
                        vertex = known.seek(vertex..known.len(), id);
                        for edge in edges.by_ref().take(length) {
                            let source = sources[usize::from(block.senders()[edge])];
                            words.extend([source, first as u32 + vertex as u32]);
                            let weight = block.weights.get(edge).copied().unwrap_or(1.0);
                            WeightShape::put_words(
                                (self.head.weight_words, self.head.scale),
                                weight,
                                &mut words,
                            );
                            if size_of_val(&*words) >= FRAME_BYTES {
                                self.broadcast(round, receivers, cast_slice(&words))?;
                                words.clear();
                            }
                        }
                    }
                }
            }
            Ok(())
        };
        send(&shard.partition.own, &senders)?;
        send(&shard.partition.from_hubs, &hubs)?;
        self.broadcast(round, receivers, cast_slice(&words))
    }

    /// Each member begins with itself, so that they do not all wait for the same receiver.
    fn broadcast(&self, round: &Round<Error>, receivers: usize, frame: &[u8]) -> Result<()> {
        let rank_of = |nth| Rank(((self.mesh.rank().index() + nth) % receivers) as u32);
        let mut ranks = (0..receivers).filter(|_| !frame.is_empty()).map(rank_of);
        ranks.try_for_each(|rank| round.send(rank, 1, frame.to_vec()))
    }
}

fn labelled(label: usize, bytes: &[u8]) -> Vec<u8> {
    [&(label as u64).to_le_bytes(), bytes].concat()
}

fn split_label(frame: &[u8]) -> Option<(usize, &[u8])> {
    frame.split_first_chunk().map(|(label, rest)| (u64::from_le_bytes(*label) as usize, rest))
}

fn copy_bytes(replica: &mut Replica, frame: &[u8]) -> Option<()> {
    let (start, bytes) = split_label(frame).filter(|it| it.0 >= size_of::<Head>())?;
    replica.bytes.get_mut(start..)?.get_mut(..bytes.len()).map(|place| place.copy_from_slice(bytes))
}

fn place_edges(replica: &mut Replica, frame: &[u8]) -> Option<()> {
    match replica.head.edge_words() {
        1 => place_edges_of::<1>(replica, frame),
        2 => place_edges_of::<2>(replica, frame),
        _ => place_edges_of::<3>(replica, frame),
    }
}

fn place_edges_of<const WORDS: usize>(replica: &mut Replica, frame: &[u8]) -> Option<()> {
    let [bounds, edges] = [Section::Bounds, Section::Edges].map(|it| replica.head.range_of(it));
    let [bounds, edges] = replica.bytes.get_disjoint_mut([bounds, edges]).ok()?.map(bytemuck::cast_slice_mut);
    let (cursors, edges): (&mut [u32], &mut [[u32; WORDS]]) = (&mut bounds[1..], edges.as_chunks_mut().0);
    for record in frame.as_chunks::<4>().0.chunks_exact(1 + WORDS) {
        let cursor = cursors.get_mut(u32::from_ne_bytes(record[0]) as usize)?;
        *edges.get_mut(*cursor as usize)? = std::array::from_fn(|nth| u32::from_ne_bytes(record[1 + nth]));
        *cursor += 1;
    }
    Some(())
}
