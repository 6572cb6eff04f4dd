//! Takes partitions from a prepared input as they are, if they suit the job.
//!
//! Invariant: whether they do depends on nothing but the job's setup and its program, so all members judge
//! alike in every attempt. If not, the prepared graph is read like any edge files, and the answer is the same.

use std::sync::Arc;

use lockstep_engine::PagedPartition;
use lockstep_engine::{ProgramInfo, Result, parallel_map};
use lockstep_formats::prepared::PartitionReader;
use lockstep_program::Weights;
use lockstep_protocol::{InputWeights, PartitionId, PreparedGraph};

use super::progress::{ProgressRange, READING_PARTITIONS};
use super::read::{has_undirected_program, read_listing};
use super::{Loader, Survey};
use crate::member::{Assignment, Need};
use crate::storage::{failure, overlap};

impl Loader {
    /// If the input is prepared, but its partitions will not do, gives a note for the user. A job that contracts its graph
    /// always reads the plain edges, and loses nothing by that.
    pub fn consider_prepared(&mut self, program_info: &ProgramInfo) -> Option<String> {
        let misfit = self.misfit(self.job.prepared.filter(|_| !program_info.contracts)?, program_info);
        self.uses_prepared = misfit.is_none();
        let (program, input) = (&self.job.spec.program.name, &self.job.spec.input.edges);
        misfit.map(|why| format!("{program} loads {input} anew from its edges, because {why}"))
    }

    fn misfit(&self, graph: PreparedGraph, program_info: &ProgramInfo) -> Option<String> {
        let (input, wanted) = (&self.job.spec.input, self.layout);
        let for_program = format!("prepare it with --for {}", self.job.spec.program.name);
        let (why, remedy) = if input.vertices.is_some() {
            ("the job has --vertices", "give that to `lockstep prepare` instead")
        } else if input.labels.is_some() {
            ("the job adds the labels in --initial", "give those to `lockstep prepare` as edges instead")
        } else if input.min_weight.is_some() {
            ("the job has --min-weight", "give that to `lockstep prepare` instead")
        } else if input.changes_graph() {
            (
                "the job has --within, --without, --reverse or --distinct",
                "give that to `lockstep prepare` instead",
            )
        } else if input.undirected && !graph.layout.both_ways {
            ("the job has --undirected", "give that to `lockstep prepare` instead")
        } else if wanted.both_ways != graph.layout.both_ways {
            (
                if wanted.both_ways { "its edges lead one way" } else { "its edges lead both ways" },
                &*for_program,
            )
        } else if graph.has_hubs && !wanted.split_hubs {
            ("the edges of its hubs are spread", &*for_program)
        } else if graph.is_renumbered && !program_info.allows_renumbering() {
            ("its vertices are renumbered", &*for_program)
        } else if wanted.regions && !graph.layout.regions {
            ("no compact regions were sought in it", &*for_program)
        } else if graph.weights == InputWeights::SomeNegative && program_info.weights == Weights::NonNegative
        {
            ("it has a negative weight", "that edge will be named")
        } else if graph.partitions != self.job.partitions {
            ("it has fewer partitions than the job has workers", "prepare it on more workers")
        } else {
            return None;
        };
        Some(format!("{why}; {remedy}"))
    }

    /// There is no other source, so a file that is damaged or gone fails the job.
    pub(super) fn read_prepared(
        &mut self,
        assignment: &Assignment,
        missing: &[PartitionId],
    ) -> Result<Vec<(PartitionId, PagedPartition)>> {
        if missing.is_empty() {
            return Ok(Vec::new());
        }
        let listing =
            assignment.retry(Need::Essential, || read_listing(assignment, &self.store, &self.job))?;
        if has_undirected_program(&self.job, self.layout.both_ways) {
            listing.check_fit_for_undirected_program().map_err(failure::of_input)?;
            if listing.was_prepared_distinct() {
                return Err(failure::of_input(lockstep_formats::Error::BadInput(format!(
                    "{} was prepared with --distinct but is directed, so its partitions would give this program a neighbour \
                     twice; give --distinct to this job too, or --undirected to `lockstep prepare`",
                    self.job.spec.input.edges
                ))));
            }
        }
        if self.spools.keep_weights() {
            listing.check_fit_for_weights().map_err(failure::of_input)?;
        }
        let folder = listing.prepared_folder().expect("the job's setup follows from its listing");
        let own: Vec<PartitionId> = assignment.partitions().collect();
        let reader = persist(assignment, || PartitionReader::open(folder, &own))?;
        let survey = match &self.survey {
            Some(survey) => survey,
            None => self
                .survey
                .insert(Arc::new(persist(assignment, || reader.survey(Survey::from_prepared_bytes))?)),
        };
        self.budget.admit_prepared(
            assignment,
            survey,
            own.iter().map(|&id| reader.bytes(id, false)).sum(),
            own.iter().map(|&id| reader.string_bytes(id)).sum(),
        )?;

        let (progress_range, with_weights) =
            (ProgressRange::new(assignment, READING_PARTITIONS, missing.len()), self.spools.keep_weights());
        let read = |buffer: &mut Vec<u8>, &id| {
            assignment.check()?;
            let partition = persist(assignment, || reader.read(id, with_weights, buffer))?;
            assignment.count_input(reader.bytes(id, with_weights));
            progress_range.step();
            Ok((id, PagedPartition::new(partition, &survey.partitioning, self.budget.pager)?))
        };
        let readers = if reader.is_remote() { self.budget.bucket_readers() } else { 1 };
        overlap::on_threads(readers, || parallel_map(missing, read))
    }
}

fn persist<T>(assignment: &Assignment, mut read: impl FnMut() -> lockstep_formats::Result<T>) -> Result<T> {
    assignment.retry(Need::Essential, || read().map_err(failure::of_input))
}
