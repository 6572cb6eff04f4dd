//! Starts the searches of `--pairs` and `--each-source`, and minds the file that holds a copy of the whole graph.
//!
//! A worker of a lasting cluster lends that file to one executor after another, which makes it the *kept graph*. If all members
//! of a first attempt find their graph in it, they read no partition. Their plan then has only vertices.
//!
//! Invariant: any other attempt empties the file before it loads anything, so a kept graph takes no room from a job.

use std::fs::File;
use std::sync::Arc;

use lockstep_engine::{
    Computation, End, Error, InitialValues, Plan, Query, Replica, ReplicaKey, ReplicaRoom, Result, Routing,
    SavedWay, Settings, VertexList, parallel_map,
};
use lockstep_program::Routes;
use lockstep_protocol::{Attempt, JobSpec, Rank};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::load::tables::Tables;
use crate::load::{Loader, Survey};
use crate::member::Assignment;
use crate::memory::{self, Budget};
use crate::save::Segments;

/// One part in this many of the free memory is left to links, checkpoints and the output.
const SPARE_SHARE: u64 = 4;

pub struct Router {
    /// Whether the job lets the members copy the graph.
    may_copy: bool,
    file: File,
    /// Whether the worker keeps the file after the job.
    is_lent: bool,
    /// This is there if the present attempt's graph is to be kept.
    key: Option<ReplicaKey>,
    /// This is there from the link to the start of an attempt that uses the kept graph.
    kept: Option<Replica>,
}

/// How far [`Router::start`] has got.
pub enum Started {
    Routing(Box<dyn Computation>),
    /// The program's own supersteps are to find the routes, with these.
    Declined(Box<Settings>),
}

impl Router {
    pub fn new(job: &JobSpec, lent: Option<&File>) -> Result<Router> {
        let own = || Ok(memfd_create("lockstep-graph", MemfdFlags::CLOEXEC)?.into());
        let file = lent.map_or_else(own, File::try_clone).map_err(no_file)?;
        Ok(Router { may_copy: !job.strict, file, is_lent: lent.is_some(), key: None, kept: None })
    }

    /// All members call this together once they are linked.
    pub fn link(&mut self, assignment: &Assignment, loader: &Loader) -> Result<()> {
        self.kept = None;
        self.key = if self.is_lent { loader.prepared_key(assignment)? } else { None };
        if assignment.plan.attempt == Attempt(1) {
            let kept = self.key.and_then(|key| Replica::open(&self.file, key));
            let have_all = assignment.mesh.all_reduce(kept.is_some(), |a, b| a && b)?;
            self.kept = kept.filter(|_| have_all);
        }
        if self.kept.is_none() {
            self.file.set_len(0).map_err(no_file)?;
            memory::set_replica_bytes(0);
        } else if assignment.mesh.rank() == Rank(0) {
            tracing::info!("the workers have kept this graph from an earlier job");
        }
        Ok(())
    }

    /// Returns the plan of an attempt that uses the kept graph. All members call this together.
    pub fn plan_by_kept(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        survey: &Survey,
    ) -> Result<Option<Plan>> {
        let Some(kept) = &self.kept else { return Ok(None) };
        let (partitioning, owners) = (&survey.partitioning, assignment.plan.owners.to_vec());
        let lists = parallel_map(Vec::from_iter(assignment.partitions()), |(), id| {
            VertexList::decode(id, kept.vertex_list(id), None, partitioning, budget.pager)
        })?;
        let mut plan =
            Plan::agree_on_vertex_lists(&assignment.mesh, partitioning.clone(), owners, lists, budget.pager)?;
        plan.signedness = survey.ids.signedness();
        Ok(Some(plan))
    }

    pub fn uses_kept(&self) -> bool {
        self.kept.is_some()
    }

    /// Searches in the way of the attempt's checkpoint, or else on the whole graph if that is allowed and fits. All
    /// members call this together.
    pub fn start(
        &mut self,
        tables: Tables,
        (plan, routes): (&Arc<Plan>, &Routes),
        segments: &Segments,
        settings: Settings,
    ) -> Result<Started> {
        let Tables { assignment, job, budget, .. } = tables;
        let read_header = |from| segments.read_header(assignment, budget, from);
        let saved = assignment.plan.resume_from.as_ref().map(read_header).transpose()?;
        let saved = match saved.map(|header| SavedWay::of(&header)) {
            Some(None) => return Ok(Started::Declined(Box::new(settings))),
            Some(Some(SavedWay::Finished)) => {
                return Ok(Started::Routing(Box::new(Routing::finished(plan.clone(), routes.clone()))));
            }
            saved => saved.flatten(),
        };
        let must_copy = saved == Some(SavedWay::Whole) || self.kept.is_some();
        let query = match saved {
            _ if job.spec.input.pairs.is_some() => Some(tables.pairs()?),
            Some(_) => query_of_each_source(tables, routes, &tables.read()?.0, must_copy)?,
            None if self.may_copy => query_of_each_source(tables, routes, &settings.initial, must_copy)?,
            None => None,
        };
        let Some(mut query) = query else { return Ok(Started::Declined(Box::new(settings))) };
        if saved.map_or(self.may_copy, |way| way == SavedWay::Whole) {
            memory::free_eagerly();
            let insist: &dyn Fn(u64) -> Result<()> = &|bytes| budget.admit_more(assignment, bytes);
            let room = ReplicaRoom {
                file: &self.file,
                kept: self.kept.take(),
                key: self.key,
                free_bytes: budget.free_bytes() - budget.free_bytes() / SPARE_SHARE,
                insist: saved.map(|_| insist),
            };
            let routing =
                Routing::on_whole_graph(&assignment.mesh, plan.clone(), routes.clone(), &mut query, room)?;
            if let Some(routing) = routing {
                memory::set_replica_bytes(self.file.metadata().map_err(no_file)?.len());
                if assignment.mesh.rank() == Rank(0) {
                    tracing::info!("the graph fits each worker, so the workers divide the sources");
                }
                return Ok(Started::Routing(Box::new(routing)));
            }
        }
        Ok(match job.spec.input.pairs {
            Some(_) => Started::Routing(Box::new(Routing::on_divided_graph(
                plan.clone(),
                routes.clone(),
                query,
                settings,
            )?)),
            None => Started::Declined(Box::new(settings)),
        })
    }
}

/// Returns `None` if any member lacks the room for all seeds and targets, unless it `is_needed`.
fn query_of_each_source(
    Tables { assignment, job, budget, plan, .. }: Tables,
    routes: &Routes,
    read: &InitialValues,
    is_needed: bool,
) -> Result<Option<Query>> {
    let own_ends = read.seeds.iter().map(Vec::len).chain(read.targets.iter().map(Vec::len)).sum::<usize>();
    let own = (own_ends as u64, budget.free_bytes() / SPARE_SHARE);
    let (ends, room_bytes) = assignment.mesh.all_reduce(own, |a, b| (a.0 + b.0, a.1.min(b.1)))?;
    if ends * End::MOST_BYTES > room_bytes {
        if !is_needed {
            return Ok(None);
        }
        budget.admit_more(assignment, ends * End::MOST_BYTES)?;
    }
    let has_targets = job.spec.input.targets.is_some();
    Query::of_each_source(&assignment.mesh, plan, read, &routes.named_sources, has_targets).map(Some)
}

fn no_file(error: impl std::fmt::Display) -> Error {
    Error::broken(format!("cannot use a file in memory for the whole graph: {error}"))
}
