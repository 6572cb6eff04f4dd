//! Several members in one process, on real sockets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lockstep_graph::{Alone, Chunk, OriginalIds, Packed, Partition, Partitioning, Renumbering};
use lockstep_net::Mesh;
use lockstep_program::{Column, Edges, Number, Program, Weights};
use lockstep_protocol::{Exchange, PartitionId, Rank, Totals};
use parking_lot::Mutex;

use super::loader::PlainLoader;
use super::snapshot::Snapshot;
use crate::{
    AnyProgram, Compression, InitialValues, Intent, Links, Mirroring, PagedPartition, Pager, Plan, PlanRoom,
    ProgramInfo, PropertyTable, Result, Settings, Shard, Spill, VertexList, erase,
};

const PARTITIONS: u32 = 12;

pub type Edge = (u64, u64, f64);

#[derive(Clone, Copy)]
pub struct Cluster<'a> {
    pub members: usize,
    pub exchange: Exchange,
    pub threads: usize,
    pub combine: bool,
    pub strict: bool,
    pub sets_sinks_apart: bool,
    /// If it is set, the members share enough memory for messages of this size.
    pub shared_message_bytes: Option<usize>,
    pub compression: Compression,
    pub has_memory_for_index: bool,
    pub wave_rows: u64,
    /// This is the allowance of each member's pager.
    pub page_bytes: u64,
    pub allowance_bytes: usize,
    /// The column of the output that the outcome has.
    pub column: usize,
    pub stop_at: Option<u64>,
    pub initial: fn(u64) -> Option<Number>,
    /// Each is a source, a target and one property.
    pub edge_rows: &'a [[u64; 3]],
    pub resume_from: &'a [Snapshot],
    /// If it is set, the plan is made of these, and the members hold only every second partition.
    pub vertex_lists: Option<&'a BTreeMap<PartitionId, Vec<u8>>>,
    /// For a partition that has one, a vertex's name is the complement of its id.
    pub renumbering: fn(PartitionId) -> Option<Renumbering>,
}

pub const THREE: Cluster = Cluster {
    members: 3,
    exchange: Exchange::Direct,
    threads: 1,
    combine: true,
    strict: true,
    sets_sinks_apart: false,
    shared_message_bytes: None,
    compression: Compression::NONE,
    has_memory_for_index: true,
    wave_rows: u64::MAX,
    page_bytes: u64::MAX,
    allowance_bytes: 1 << 30,
    column: 0,
    stop_at: None,
    initial: |_| None,
    edge_rows: &[],
    resume_from: &[],
    vertex_lists: None,
    renumbering: |_| None,
};

#[derive(Default)]
pub struct Outcome {
    /// Floats as their bits.
    pub values: BTreeMap<u64, u64>,
    pub supersteps: u64,
    pub totals: Totals,
    pub snapshots: Vec<Snapshot>,
    pub vertex_lists: BTreeMap<PartitionId, Vec<u8>>,
    /// Of each superstep that was run.
    pub work: Vec<u64>,
    pub restore_spilled_bytes: u64,
    /// Of the member whose plan has the most.
    pub arrivals: u64,
    /// This is the most waves that any member has.
    pub waves: usize,
    /// This is what the members' pagers have on scratch at the end.
    pub paged_out_bytes: u64,
}

impl Cluster<'_> {
    /// The error, if any, is one that did not merely follow from another member's.
    pub fn run<P: Program>(self, program: P, edges: &[Edge]) -> Result<Outcome> {
        self.run_erased(erase(program), edges)
    }

    /// Not generic, or it would be compiled again for each of the tests' programs.
    pub fn run_erased(self, program: Arc<dyn AnyProgram>, edges: &[Edge]) -> Result<Outcome> {
        let (partitioning, partitions) = partition_for(&program.program_info(), edges, self.renumbering);
        let combine = self.combine && program.program_info().has_combiner;
        let settle = combine && !self.strict && program.program_info().any_order;
        let owners: Vec<Rank> =
            (0..PARTITIONS).map(|partition| Rank(partition * self.members as u32 / PARTITIONS)).collect();
        let scratch = tempfile::tempdir().unwrap();
        let by_rank = Vec::from_iter((0..self.members).map(|_| Mutex::new(Vec::new())));
        partitions.into_iter().for_each(|it| by_rank[owners[it.0.index()].index()].lock().push(it));
        let member = |mesh: &Mesh| {
            let pager = Pager::new(scratch.path().into());
            pager.allow(self.page_bytes)?;
            let own = paged(std::mem::take(&mut *by_rank[mesh.rank().index()].lock()), &partitioning, &pager);
            let room = PlanRoom { pager, working_bytes: 1 << 30, wave_rows: self.wave_rows };
            let (partitioning, owners) = (partitioning.clone(), owners.clone());
            let (contracts, mut links) = (program.program_info().contracts, Links::default());
            let mut plan = match self.vertex_lists {
                _ if contracts => {
                    let listed;
                    (listed, links) = contract(
                        crate::Exchange {
                            mesh,
                            partitioning: &partitioning,
                            owners: &owners,
                            pager: &room.pager,
                        },
                        edges,
                    )?;
                    Plan::agree_on_listed(
                        mesh,
                        partitioning.clone(),
                        owners,
                        paged(listed, &partitioning, &room.pager),
                        &room.pager,
                    )?
                }
                None => {
                    let mirroring =
                        if combine && !settle { Mirroring::ForThisAttempt } else { Mirroring::None };
                    let lumps_sinks_for = if self.sets_sinks_apart { u64::MAX } else { 0 };
                    Plan::agree_for(
                        mesh,
                        partitioning,
                        owners,
                        own,
                        Intent { mirroring, lumps_sinks_for, input_digest: 0 },
                        &room,
                    )?
                }
                Some(lists) => {
                    let decode = |(id, partition): (PartitionId, _)| {
                        VertexList::decode(
                            id,
                            &lists[&id],
                            id.0.is_multiple_of(2).then_some(partition),
                            &partitioning,
                            &room.pager,
                        )
                    };
                    let lists = own.into_iter().map(decode).collect::<Result<_>>()?;
                    Plan::agree_on_vertex_lists(mesh, partitioning, owners, lists, &room.pager)?
                }
            };
            if let Some(message_bytes) = self.shared_message_bytes {
                assert!(plan.share_memory_from(mesh, message_bytes, usize::MAX, 0)? > 0);
            }
            let plan = Arc::new(plan);
            let spill = Arc::new(Spill::new(scratch.path().into()));
            spill.allow(self.allowance_bytes);
            if !self.edge_rows.is_empty() {
                let of_edges = PropertyTable::gather(
                    mesh,
                    (&plan, &spill),
                    (2, false),
                    vec![mesh.rank().index()],
                    |rank, sender| {
                        self.edge_rows
                            .iter()
                            .skip(rank)
                            .step_by(self.members)
                            .try_for_each(|row| sender.send(row))
                    },
                )?;
                plan.properties.get_or_init(|| Arc::new([PropertyTable::default(), of_edges]));
            }
            let values_of = |shard: &Shard| shard.original_ids().iter().map(self.initial).collect();
            let initial = InitialValues {
                by_shard: plan.shards.iter().map(values_of).collect(),
                ..InitialValues::default()
            };
            let mut computation = program.clone().start(
                plan.clone(),
                Settings {
                    settle,
                    may_deliver_early: !self.strict,
                    combine,
                    compression: self.compression,
                    has_memory_for_index: self.has_memory_for_index,
                    spill: spill.clone(),
                    initial,
                    links,
                    loader: Some(Box::new(PlainLoader {
                        program_info: program.program_info(),
                        owners: plan.owners.clone(),
                        room: room.clone(),
                        combine,
                        compression: self.compression,
                    })),
                },
            )?;
            if let Some(any) = self.resume_from.first() {
                computation.restore(&any.header, &|partition, take| {
                    let holder = self.resume_from.iter().find(|it| it.pieces.contains_key(&partition));
                    holder.unwrap().read(partition, take)
                })?;
            }
            let (restore_spilled_bytes, mut work) = (spill.take_spilled_bytes(), Vec::new());
            while !computation.position().finished && Some(computation.position().superstep) != self.stop_at {
                work.push(computation.step(mesh, &|| false)?.work);
            }
            let snapshot = Snapshot::of(&mut *computation, mesh)?;
            let vertex_lists = Mutex::new(BTreeMap::new());
            plan.save_vertex_lists(&|id, pieces| {
                vertex_lists.lock().insert(id, pieces.concat());
                Ok(())
            })?;
            let has_values =
                computation.position().finished || !(contracts || program.program_info().changes_graph);
            let shards = plan.shards.iter().enumerate().filter(|_| has_values);
            let values = shards.flat_map(|(index, shard)| {
                shard
                    .original_ids()
                    .iter()
                    .zip(bits(computation.results(index, 0..shard.ids.len()).columns.remove(self.column).1))
            });
            Ok(Outcome {
                values: values.collect(),
                supersteps: computation.position().superstep,
                totals: computation.position().totals,
                snapshots: vec![snapshot],
                vertex_lists: vertex_lists.into_inner(),
                work,
                restore_spilled_bytes,
                arrivals: plan.arrivals,
                waves: plan.waves.len(),
                paged_out_bytes: room.pager.scratch_bytes(),
            })
        };

        let meshes = Mesh::on_loopback(self.members, self.exchange, Duration::from_secs(60)).unwrap();
        let results: Vec<Result<Outcome>> = thread::scope(|scope| {
            let run = |mesh| {
                let pool = rayon::ThreadPoolBuilder::new().num_threads(self.threads).build().unwrap();
                pool.install(|| member(mesh)).inspect_err(|_| meshes.iter().for_each(Mesh::abandon))
            };
            let threads: Vec<_> = meshes.iter().map(|mesh| scope.spawn(move || run(mesh))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let mut all = Outcome::default();
        for result in results.into_iter().filter(|result| !matches!(result, Err(crate::Error::Interrupted))) {
            let outcome = result?;
            all.values.extend(outcome.values);
            all.arrivals = all.arrivals.max(outcome.arrivals);
            all.restore_spilled_bytes += outcome.restore_spilled_bytes;
            all.paged_out_bytes += outcome.paged_out_bytes;
            all.waves = all.waves.max(outcome.waves);
            all.snapshots.extend(outcome.snapshots);
            all.vertex_lists.extend(outcome.vertex_lists);
            all.work.resize(outcome.work.len(), 0);
            all.work.iter_mut().zip(outcome.work).for_each(|(all, own)| *all += own);
            (all.supersteps, all.totals) = (outcome.supersteps, outcome.totals);
        }
        Ok(all)
    }
}

/// Each member reads one run of the `edges`.
fn contract(exchange: crate::Exchange, edges: &[Edge]) -> Result<(Vec<(PartitionId, Partition)>, Links)> {
    let (rank, members) = (exchange.mesh.rank(), exchange.mesh.members());
    let own = edges.chunks(edges.len().div_ceil(members)).nth(rank.index()).unwrap_or_default();
    let queue = Mutex::new(own.chunks(100));
    let links = Links::from_input(exchange, &[true; PARTITIONS as usize], 0, &|take| {
        std::iter::from_fn(|| queue.lock().next()).try_for_each(|edges| {
            let (sources, targets, weights) = edges.iter().copied().collect();
            take(&Chunk { sources, targets, weights, vertices: Vec::new() })
        })
    })?;
    let own = (0..PARTITIONS).map(PartitionId).filter(|id| exchange.owners[id.index()] == rank);
    let listed =
        |(nth, id)| Ok((id, Partition::without_edges(links.vertices(nth, &mut Default::default())?)));
    Ok((own.enumerate().map(listed).collect::<Result<_>>()?, links))
}

pub fn bits(column: Column) -> Vec<u64> {
    match column {
        Column::U64(values) => values,
        Column::F64(values) => values.into_iter().map(f64::to_bits).collect(),
        other => panic!("no test writes {other:?}"),
    }
}

pub fn paged(
    partitions: Vec<(PartitionId, Partition)>,
    partitioning: &Partitioning,
    pager: &Arc<Pager>,
) -> Vec<(PartitionId, Arc<PagedPartition>)> {
    partitions
        .into_iter()
        .map(|(id, partition)| (id, Arc::new(PagedPartition::new(partition, partitioning, pager).unwrap())))
        .collect()
}

pub fn partition<P: Program>(
    edges: &[Edge],
    renumbering: fn(PartitionId) -> Option<Renumbering>,
) -> (Arc<Partitioning>, Vec<(PartitionId, Partition)>) {
    partition_for(&ProgramInfo::of::<P>(), edges, renumbering)
}

fn partition_for(
    program_info: &ProgramInfo,
    edges: &[Edge],
    renumbering: fn(PartitionId) -> Option<Renumbering>,
) -> (Arc<Partitioning>, Vec<(PartitionId, Partition)>) {
    let (sources, targets, weights) = edges.iter().copied().collect();
    let mut chunk = Chunk { sources, targets, weights, vertices: Vec::new() };
    chunk.weights.retain(|_| program_info.weights != Weights::Ignored);
    if program_info.edges == Edges::Both {
        chunk.add_reversed();
    }
    let partitioning = Alone::cut(&chunk, 1, PARTITIONS, program_info.allows_split_hubs());
    let ids: BTreeSet<u64> = chunk.sources.iter().chain(&chunk.targets).copied().collect();
    let name = |(id, mut partition): (PartitionId, Partition)| {
        partition.original_ids = renumbering(id).map(|renumbering| {
            let own = ids.iter().filter(|&&vertex| partitioning.partition_of(vertex) == id);
            OriginalIds {
                renumbering,
                by_vertex: Packed::new(&own.map(|vertex| !vertex).collect::<Vec<_>>()),
            }
        });
        (id, partition)
    };
    let partitions = (0..).map(PartitionId).zip(Alone::build(&chunk, &partitioning)).map(name).collect();
    (Arc::new(partitioning), partitions)
}
