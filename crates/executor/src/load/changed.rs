//! Loads and plans the graph that a program has changed, by the same stages as an input.

use std::sync::Arc;

use lockstep_engine::{
    Admitted, ChangedGraph, Compression, Counts, EdgeLog, Error, GraphLoader, PagedPartition, Plan,
    ProgramInfo, Result, Spill, parallel_map,
};
use lockstep_graph::{Partitioning, Resample, Sample, Sampler};
use lockstep_net::Mesh;
use lockstep_protocol::FailureReason;
use parking_lot::Mutex;

use super::build::{self, UsersIds};
use super::share::{Share, TakeChunk};
use super::shuffle::{self, Outgoing};
use super::survey::{Members, Survey};
use crate::member::Assignment;
use crate::memory::{self, Budget};

pub struct ChangedGraphLoader {
    pub assignment: Arc<Assignment>,
    pub budget: Budget,
    pub spill: Arc<Spill>,
    pub program_info: ProgramInfo,
    pub combine: bool,
    pub compression: Compression,
    /// These two are the input's.
    pub survey: Arc<Survey>,
    pub counts: Counts,
}

impl ChangedGraphLoader {
    fn budget_beside(&self, retired_bytes: u64) -> Budget {
        self.budget.for_changed_graph(&self.program_info, self.counts, retired_bytes)
    }

    /// A recovery takes the input up again. So the footprint that this member reports stays that of the larger graph, and the
    /// input stays loaded as far as its progress says.
    fn keeping_progress<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let earlier = self.assignment.footprint();
        let outcome = work();
        self.assignment.report(|progress| {
            let both = earlier.into_iter().chain(progress.own.footprint);
            progress.own.footprint = both.min_by_key(|&footprint| self.budget.capacity(footprint));
            progress.loaded_fraction = 1.0;
        });
        outcome
    }

    fn survey(&self, mesh: &Mesh, logs: &[EdgeLog]) -> Result<Survey> {
        let own =
            (logs.iter().map(|log| log.items).sum::<u64>(), logs.iter().map(EdgeLog::bytes).sum::<u64>());
        let (items, chunk_bytes) = mesh.all_reduce(own, |a, b| (a.0 + b.0, a.1 + b.1))?;
        let sample: Resample<Error> = &|stride| {
            let room = self.budget.room_for_sample(&self.assignment, own.0 / stride);
            room.map_err(|need| Error::FailureReason(FailureReason::OutOfMemory(need)))?;
            let logs = Vec::from_iter(self.assignment.partitions().zip(logs));
            Ok(Sample::merge(&parallel_map(logs, |(), (id, log)| {
                let mut sampler = Sampler::new(stride, id.index());
                log.replay(&mut |chunk| {
                    sampler.observe(chunk);
                    self.assignment.check()
                })?;
                Ok(sampler.finish())
            })?))
        };
        let partitions = self.survey.partitioning.partitions() as u32;
        let (stride, resample) =
            (Sample::stride(items, partitions), self.program_info.allows_split_hubs().then_some(sample));
        let partitioning =
            Partitioning::choose(&Members(mesh), &sample(stride)?, stride, partitions, resample)?;
        Ok(Survey {
            partitioning: Arc::new(partitioning),
            chunk_bytes,
            leaving_fraction: 1.0,
            in_edge_skew: 1.0,
            ..(*self.survey).clone()
        })
    }
}

impl GraphLoader for ChangedGraphLoader {
    fn admit_working_memory(&self, bytes: u64) -> Result<()> {
        self.budget.admit_more(&self.assignment, bytes)
    }

    fn load(&self, mesh: &Mesh, logs: Vec<EdgeLog>, retired_bytes: u64) -> Result<ChangedGraph> {
        let (assignment, budget) = (&*self.assignment, self.budget_beside(retired_bytes));
        tracing::debug!("loading the changed graph");
        memory::free_eagerly();
        self.keeping_progress(|| {
            let survey = self.survey(mesh, &logs)?;
            let (room, partitioning) = (budget.admit_surveyed(assignment, &survey, 0)?, survey.partitioning);
            let splits = Vec::from_iter(0..logs.len());
            // Each log is freed as soon as it has been sent.
            let logs = Vec::from_iter(logs.into_iter().map(Mutex::new));
            let replay = |log: usize, take: TakeChunk| std::mem::take(&mut *logs[log].lock()).replay(take);
            let outgoing = Outgoing {
                spools: None,
                share: Share { splits: &splits, replay: &replay },
                has_new_ids: true,
            };
            let wanted = vec![true; partitioning.partitions()];
            let shuffled =
                shuffle::run(assignment, budget.pager, &room, outgoing, &partitioning, &wanted, None)?;

            let partitions = Mutex::new(Vec::new());
            build::run(
                assignment,
                &partitioning,
                (room.builders, self.program_info.parallel_edges.merger()),
                None,
                shuffled,
                UsersIds::default(),
                |id, built| {
                    let paged = Arc::new(PagedPartition::new(built, &partitioning, budget.pager)?);
                    partitions.lock().push((id, paged));
                    assignment.check()
                },
            )?;
            let mut partitions = partitions.into_inner();
            partitions.sort_by_key(|&(id, _)| id);
            Ok(ChangedGraph { partitioning, partitions })
        })
    }

    fn plan(&self, mesh: &Mesh, graph: ChangedGraph, retired_bytes: u64) -> Result<Admitted> {
        let (assignment, budget) = (&*self.assignment, self.budget_beside(retired_bytes));
        let survey = Survey {
            partitioning: graph.partitioning.clone(),
            leaving_fraction: 1.0,
            in_edge_skew: 1.0,
            ..(*self.survey).clone()
        };
        let admitted = self.keeping_progress(|| {
            let room =
                budget.admit_built(assignment, &survey, graph.partitions.iter().map(|(_, it)| &**it))?;
            let owners = assignment.plan.owners.to_vec();
            let mut plan =
                Plan::agree(mesh, graph.partitioning, owners, graph.partitions, self.combine, &room)?;
            plan.signedness = survey.ids.signedness();
            tracing::debug!("the changed graph has {} vertices and {} edges", plan.vertices, plan.edges);
            let room = budget.admit_planned(assignment, &survey, &plan, self.compression)?;
            let shared_bytes =
                plan.share_memory(mesh, self.program_info.message_bytes as usize, room.most_shared_bytes)?;
            self.spill.allow(room.message_bytes - shared_bytes);
            Ok(Admitted {
                plan: Arc::new(plan),
                compression: room.compression,
                has_memory_for_index: room.for_index,
            })
        });
        memory::keep_freed_memory();
        admitted
    }

    fn admit_results(&self, input: &Plan) -> Result<()> {
        self.keeping_progress(|| {
            self.budget.admit_planned(&self.assignment, &self.survey, input, Compression::NONE).map(drop)
        })
    }
}
