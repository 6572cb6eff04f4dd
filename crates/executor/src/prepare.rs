//! One attempt of a job that prepares a graph: load it as for any program, and stage it as the output.
//!
//! Invariant: the files that one attempt stages are one whole graph, under an id that no other attempt has.
//! After a loss, survivors keep their spools and partitions, but all stage their files anew.

use std::sync::Arc;

use lockstep_engine::{Compression, Plan, Result, parallel_map_on};
use lockstep_formats::prepared::{Draft, File, Provenance};
use lockstep_program::Weights;
use lockstep_protocol::{
    Activity, InputWeights, JobSetup, Layout, Part, PreparedGraph, Rank, Resources, Staged, Summary, Totals,
};
use lockstep_store::Store;

use crate::load::{Loader, Partitions, Repeats, StringNumbers};
use crate::member::{Assignment, Event, Task};
use crate::memory::{self, Budget, Room};
use crate::output;
use crate::plan;
use crate::storage::{failure, open_store};

/// About the most that goes in one file, and so is written again after an outage.
const FILE_BYTES: u64 = 128 << 20;

/// What lasts from one attempt to the next.
pub struct Preparer {
    job: Arc<JobSetup>,
    staging: Store,
    loader: Loader,
}

/// A durable file, as the commit and as the manifest name it.
type Written = (Part, File);

impl Preparer {
    pub fn new(job: Arc<JobSetup>, resources: Resources, layout: Layout) -> Result<Preparer> {
        let store = open_store(&resources)?;
        let staging = output::open_staging(&job)?;
        let budget = Budget::for_preparing(&resources, !staging.is_local());
        budget.start_monitor()?;
        // The graph is for any number of jobs, so whatever makes their supersteps faster will pay.
        let loader = Loader::new(job.clone(), store, &resources, layout, u64::MAX, Weights::Any, budget);
        Ok(Preparer { job, staging, loader })
    }

    pub fn run(&mut self, assignment: &Assignment) -> Result<()> {
        let (mut spooled, mut planned) = (None, None);
        let outcome = assignment.perform_tasks(|task| match task {
            Task::Link => {
                memory::free_eagerly();
                assignment.link()?;
                assignment.begin(Activity::Read);
                spooled = Some(self.loader.spool_input(assignment)?);
                Ok(self.loader.linked(assignment))
            }
            Task::Plan { partitions, .. } => {
                planned = Some(self.plan(assignment, partitions)?);
                Ok(Event::Planned)
            }
            Task::Write => {
                let ((splits, weights), (plan, room)) = spooled
                    .as_ref()
                    .zip(planned.as_ref())
                    .expect("the state machine gives the tasks in order");
                self.write(assignment, plan, room, splits, *weights)
            }
            loading => self.loader.perform(assignment, loading),
        });
        self.loader.forget_if_wrong(assignment, &outcome);
        outcome
    }

    /// Only a plan tells how many vertices there are. It also checks that the partitions fit together.
    fn plan(&self, assignment: &Assignment, partitions: Partitions) -> Result<(Plan, Room)> {
        assignment.begin(Activity::Plan);
        let (budget, copies) = (self.loader.budget(), self.loader.copies_of_edge());
        let purpose = plan::Purpose::Supersteps {
            by_mirror: false,
            lumps_sinks_for: 0,
            may_last: false,
            count: None,
            has_built_all: false,
        };
        let plan = plan::agree(assignment, &budget, self.loader.survey(), partitions, purpose, &mut None)?;
        let room = budget.admit_planned(assignment, self.loader.survey(), &plan, Compression::NONE)?;
        assignment.report(|progress| {
            (progress.own.vertices, progress.own.edges) = (plan.own_vertices(), plan.own_edges() / copies);
            progress.totals =
                Totals { vertices: plan.vertices, edges: plan.edges / copies, ..Totals::default() };
        });
        Ok((plan, room))
    }

    fn write(
        &self,
        assignment: &Assignment,
        plan: &Plan,
        room: &Room,
        splits: &[usize],
        weights: InputWeights,
    ) -> Result<Event> {
        assignment.begin(Activity::StageParts);
        let threads = rayon::current_num_threads();
        let writers = if self.staging.is_local() { threads } else { threads.min(room.uploads) };
        let mut staged = self.stage_partitions(assignment, plan, writers)?;
        if self.job.spec.input.ids.are_strings() {
            staged.extend(self.stage_strings(assignment, plan, writers)?);
        }
        staged.extend(self.stage_edges(assignment, splits, writers)?);
        let (mut parts, files): (Vec<Part>, Vec<File>) = staged.into_iter().unzip();
        let all_files = assignment.mesh.all_gather(files)?.concat();
        let provenance =
            assignment.mesh.all_reduce(self.loader.spools().input().provenance(), Provenance::merge)?;
        if assignment.mesh.rank() == Rank(0) {
            parts.extend(self.stage_manifest(assignment, plan, weights, provenance, all_files)?);
        }
        assignment.turn_to(None);
        let partitions = plan.shards.iter().map(|shard| shard.id).collect();
        let subgraph = self.loader.survey().subgraph_of(plan.vertices);
        let summary =
            (assignment.mesh.rank() == Rank(0)).then(|| Box::new(Summary { subgraph, ..Summary::default() }));
        Ok(Event::Staged(Staged {
            parts,
            partitions,
            rows: plan.own_vertices(),
            summary,
            ..Staged::default()
        }))
    }

    fn stage_partitions(&self, assignment: &Assignment, plan: &Plan, writers: usize) -> Result<Vec<Written>> {
        let bytes = plan.shards.iter().map(|shard| shard.partition.bytes() as u64).sum();
        parallel_map_on(writers, runs(&plan.shards, bytes, writers), |(), run| {
            self.stage(assignment, |draft| {
                let mut writer = draft.write_partitions(run[0].id).map_err(failure::of_store)?;
                for shard in run {
                    writer.add(shard.id, &shard.partition.load()?).map_err(failure::of_store)?;
                }
                let file = writer.finish().map_err(failure::of_store)?;
                Ok((self.seal(draft.part_of(&file))?, file))
            })
        })
    }

    fn stage_strings(&self, assignment: &Assignment, plan: &Plan, writers: usize) -> Result<Vec<Written>> {
        let own: Vec<_> = plan.shards.iter().map(|shard| (shard.id, &shard.partition.strings)).collect();
        let bytes = own.iter().map(|(_, strings)| strings.heap_bytes() as u64).sum();
        parallel_map_on(writers, runs(&own, bytes, writers), |(), run| {
            self.stage(assignment, |draft| {
                let file = draft.write_strings(run).map_err(failure::of_store)?;
                Ok((self.seal(draft.part_of(&file))?, file))
            })
        })
    }

    /// All members call this together.
    fn stage_edges(&self, assignment: &Assignment, splits: &[usize], writers: usize) -> Result<Vec<Written>> {
        let (spools, budget) = (self.loader.spools(), &self.loader.budget());
        // Strings are sorted again, since building has taken the numbers' memory, and a survivor may have new splits.
        let (numbers, _) = StringNumbers::agree(assignment, budget, spools, splits)?;
        let repeats = match spools.input().is_distinct {
            true => Repeats::find(assignment, budget, (spools, splits, &numbers), self.job.is_undirected())?,
            false => Repeats::default(),
        };
        let by_run =
            parallel_map_on(writers, runs(splits, spools.counts(splits).chunk_bytes, writers), |(), run| {
                self.stage(assignment, |draft| {
                    let mut copier = draft.copy_edges(run[0]);
                    for &split in run {
                        let (numbers, mut repeats) = (numbers.of(split)?, repeats.of(split)?);
                        spools.replay_as_read(assignment, split, &mut |chunk| {
                            assignment.check()?;
                            repeats.remove_from(chunk, false);
                            if chunk.is_empty() {
                                return Ok(());
                            }
                            copier.add(numbers.apply(chunk)).map_err(failure::of_store)
                        })?;
                    }
                    let files = copier.finish().map_err(failure::of_store)?;
                    files
                        .into_iter()
                        .map(|file| Ok((self.seal(draft.part_of(&file))?, file)))
                        .collect::<Result<Vec<_>>>()
                })
            })?;
        Ok(by_run.concat())
    }

    /// Returns the survey and the manifest.
    fn stage_manifest(
        &self,
        assignment: &Assignment,
        plan: &Plan,
        weights: InputWeights,
        provenance: Provenance,
        files: Vec<File>,
    ) -> Result<[Part; 2]> {
        let survey = self.loader.survey();
        let graph = PreparedGraph {
            partitions: self.job.partitions,
            layout: self.loader.layout(),
            has_hubs: !survey.partitioning.hubs().ids().is_empty(),
            is_renumbered: plan.shards[0].partition.renumbering().is_some(),
            is_undirected: self.job.is_undirected(),
            weights,
        };
        let ids = survey.ids;
        self.stage(assignment, |draft| {
            let survey = draft.write_survey(&survey.to_prepared_bytes()).map_err(failure::of_store)?;
            let survey_part = draft.part_of(&survey);
            let files = files.iter().cloned().chain([survey]).collect();
            let manifest = draft.write_manifest(graph, ids, &provenance, files);
            Ok([self.seal(survey_part)?, self.seal(manifest.map_err(failure::of_store)?)?])
        })
    }

    fn seal(&self, part: Part) -> Result<Part> {
        let checksum = part.seal.as_ref().expect("a draft gives each file's checksum").checksum;
        output::seal(&self.staging, part.path, part.bytes, checksum).map_err(failure::of_store)
    }

    fn stage<T>(&self, assignment: &Assignment, mut write: impl FnMut(Draft) -> Result<T>) -> Result<T> {
        let graph_id = &format!("{:016x}-{}", self.job.key.0, assignment.plan.attempt);
        output::stage(assignment, &self.staging, |folder| {
            write(Draft { store: &self.staging, folder, graph_id })
        })
    }
}

/// Divides `items`, which have so many `bytes` together, into files, at least one for each writer.
fn runs<T>(items: &[T], bytes: u64, writers: usize) -> impl Iterator<Item = &[T]> {
    let count = (bytes.div_ceil(FILE_BYTES) as usize).max(writers).min(items.len());
    (0..count).map(move |run| &items[run * items.len() / count..(run + 1) * items.len() / count])
}
