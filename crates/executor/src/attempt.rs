//! One attempt at running a program, from links to parts of the output. [`Executor::run`] has its stages in order.

use std::path::PathBuf;
use std::sync::Arc;

use lockstep_engine::{
    AnyProgram, Compression, Computation, Error, InitialValues, Plan, Result, Settings, Snapshot, Spill,
    Survivor, Traits, settling_pays,
};
use lockstep_formats::IdType;
use lockstep_program::{Parameters, Signedness};
use lockstep_protocol::{Activity, Engine, Ids, JobSetup, Phase, ProgramSpec, Rank, Resources, Trouble};
use lockstep_store::Store;

use crate::compute::{self, Checkpoints, Meter};
use crate::id_writer::IdWriter;
use crate::load::{self, Loader, Partitions, Survey, initial};
use crate::member::Assignment;
use crate::memory::{self, Budget, Room};
use crate::output;
use crate::save::{self, Cadence, Saver};
use crate::storage::failure;
use crate::strings::{self, Spellings};

pub type BuildProgram<'a> = &'a dyn Fn(&ProgramSpec) -> Result<Arc<dyn AnyProgram>>;

/// What lasts from one attempt to the next.
pub struct Executor {
    job: Arc<JobSetup>,
    store: Store,
    staging: Store,
    program: Arc<dyn AnyProgram>,
    /// What the program was built from. Until string ids are numbered, those in it have stand-ins.
    options: ProgramSpec,
    traits: Traits,
    combine: bool,
    budget: Budget,
    spill: Arc<Spill>,
    loader: Loader,
    /// For the log, once.
    note: Option<String>,
    snapshots: Cadence<Arc<Snapshot>>,
    scratch: PathBuf,
    /// The last attempt's, if nothing suggests that its state is wrong. The next attempt turns it into the `survivor`.
    stopped: Option<Box<dyn Computation>>,
    survivor: Option<Survivor>,
}

impl Executor {
    pub fn new(job: Arc<JobSetup>, resources: Resources, build: BuildProgram) -> Result<Executor> {
        let options = job.spec.program.with(job.spec.input.ids.with_stand_ins(&job.spec.program.parameters));
        let program = build(&options)?;
        let store = Store::open(&resources.store_url).map_err(failure::of_store)?;
        let staging = Store::open(&job.staging_url).map_err(failure::of_store)?;
        let traits = program.traits();
        let combine = job.spec.combine && traits.has_combiner;
        let uploads = !store.is_local() || !staging.is_local();
        let budget = Budget::new(&resources, &job.spec, &traits, combine, uploads);
        let (scratch, layout) = (resources.scratch.clone(), traits.layout(&job.spec));
        let supersteps = traits.supersteps.unwrap_or(0);
        let mut loader =
            Loader::new(job.clone(), store.clone(), scratch, layout, supersteps, traits.weights, budget);
        Ok(Executor {
            note: loader.consider_prepared(&traits),
            loader,
            spill: Arc::new(Spill::new(resources.scratch.clone())),
            scratch: resources.scratch,
            stopped: None,
            survivor: None,
            snapshots: Cadence::new(job.spec.checkpoint_every),
            job,
            store,
            staging,
            program,
            options,
            traits,
            combine,
            budget,
        })
    }

    pub fn run(&mut self, assignment: &Arc<Assignment>, build: BuildProgram) -> Result<()> {
        if let Some(stopped) = self.stopped.take() {
            self.survivor = stopped.suspend();
        }
        memory::free_eagerly();
        assignment.link()?;
        if let Some(note) = self.note.take().filter(|_| assignment.mesh.rank() == Rank(0)) {
            tracing::warn!("{note}");
        }
        assignment.begin(Activity::ReadSaved);
        let (survey, partitions) = self.loader.acquire(assignment)?;
        assignment.begin(Activity::Plan);
        let plan = self.plan(assignment, &survey, partitions, build)?;
        let compression = Compression { when: self.job.spec.compress, may_round: !self.job.spec.repeatable };
        let room = self.budget.admit_planned(assignment, &plan, compression)?;
        assignment.begin(Activity::Restore);
        let mut computation = self.restore(assignment, &plan, survey.ids, &room)?;
        let behind = computation.resume(&assignment.mesh, &mut self.survivor)?;
        let parts = self.compute(assignment, &mut *computation, behind).and_then(|()| {
            assignment.begin(Activity::StageParts);
            self.write(assignment, &plan, &*computation, survey.ids, &room)
        });
        if matches!(parts, Ok(_) | Err(Error::Interrupted | Error::Trouble(Trouble::Unreachable(_)))) {
            self.stopped = behind.map(|_| computation);
        }
        let parts = parts?;
        assignment.turn_to(None);
        assignment.announce(|progress| (progress.phase, progress.parts) = (Phase::Finished, parts));
        Ok(())
    }

    fn plan(
        &mut self,
        assignment: &Assignment,
        survey: &Survey,
        partitions: Partitions,
        build: BuildProgram,
    ) -> Result<Arc<Plan>> {
        self.budget.settles = self.traits.may_settle(&self.job.spec)
            && settling_pays(&assignment.mesh, &survey.cuts, &partitions)?;
        let by_slot = self.combine && !self.budget.settles;
        let plan = load::agree_on_plan(assignment, &self.budget, survey, partitions, by_slot)?;
        self.rebuild_program(assignment, &plan, build)?;
        if let Some(id) = plan.first_unknown(&assignment.mesh, &self.traits.required_vertices)? {
            let (program, id) = (&self.job.spec.program.name, plan.signedness.number(id));
            return Err(Error::fatal(format!(
                "{program} was given {id}, which is not a vertex; choose an id that occurs in an edge or in --vertices"
            )));
        }
        assignment.report(|progress| {
            (progress.own.vertices, progress.own.edges) =
                (plan.own_vertices(), plan.own_edges() / self.loader.copies_of_edge());
            progress.last_superstep = self.traits.supersteps.map(|count| count.saturating_sub(1));
            progress.loaded_fraction = 1.0;
        });
        Ok(Arc::new(plan))
    }

    /// Builds the program again, now that the ids' signedness is known and the strings in its options have numbers.
    fn rebuild_program(&mut self, assignment: &Assignment, plan: &Plan, build: BuildProgram) -> Result<()> {
        let given = &self.job.spec.program;
        let number_strings = || strings::number_parameters(&assignment.mesh, plan, given);
        let (numbered, numbers) = self.has_string_ids().then(number_strings).transpose()?.unzip();
        let mut options = numbered.unwrap_or_else(|| given.clone());
        let is_signed = plan.signedness == Signedness::Signed;
        options.parameters.insert(Parameters::SIGNED_IDS.into(), is_signed.to_string());
        if options != self.options {
            self.program = build(&options)?;
            (self.traits, self.options) = (self.program.traits(), options);
        }
        let Some(numbers) = numbers else { return Ok(()) };
        match self.traits.required_vertices.iter().find(|id| !numbers.contains(id)) {
            None => Ok(()),
            Some(id) => Err(Error::fatal(format!(
                "{} was given the vertex {id} by number; with --ids string, only parameters named \
                 source or personalise can name vertices",
                self.options.name
            ))),
        }
    }

    fn has_string_ids(&self) -> bool {
        self.job.spec.input.ids == Ids::String
    }

    fn restore(
        &mut self,
        assignment: &Assignment,
        plan: &Arc<Plan>,
        ids: IdType,
        room: &Room,
    ) -> Result<Box<dyn Computation>> {
        let checkpoint = assignment.plan.restore.as_ref();
        // Without checkpoints the log would never be pruned.
        let log_folder = self.snapshots.saves_anything().then(|| self.scratch.clone());
        let in_memory = self.snapshots.begin_attempt(checkpoint.map(|checkpoint| checkpoint.id));
        let initial = match checkpoint {
            None => initial::read(assignment, &self.job, &self.store, &self.budget, plan, ids)?,
            Some(_) => InitialValues::default(),
        };
        memory::keep_freed_memory();
        self.spill.allow(room.message_bytes);
        let settings = Settings {
            settle: self.budget.settles,
            combine: self.combine,
            compression: room.compression,
            index: room.for_index,
            bin_bytes: room.bin_bytes,
            spill: self.spill.clone(),
            log_folder,
            initial,
        };
        let mut computation =
            memory::allowing_huge_pages(|| self.program.clone().start(plan.clone(), settings));
        if let Some(checkpoint) = checkpoint {
            save::restore(
                assignment,
                &self.store,
                &self.budget,
                checkpoint,
                in_memory.map(Arc::as_ref),
                &mut *computation,
            )?;
        }
        Ok(computation)
    }

    /// `behind` is what [`Computation::resume`] returned.
    fn compute(
        &mut self,
        assignment: &Arc<Assignment>,
        computation: &mut dyn Computation,
        behind: Option<usize>,
    ) -> Result<()> {
        // Nobody is running until everybody is.
        assignment.mesh.barrier()?;
        assignment.begin(Activity::Supersteps);
        let saver = self.snapshots.saves_anything().then(|| {
            Saver::start(
                assignment.clone(),
                self.store.clone(),
                self.job.folder.clone(),
                self.loader.unsaved(),
            )
        });
        let checkpoints =
            Checkpoints::new(assignment, &mut self.snapshots, saver.transpose()?, behind.is_some());
        let engine = if self.budget.settles { Engine::Settling } else { Engine::Strict };
        let meter = Meter::start(assignment, computation, engine, self.loader.copies_of_edge());
        compute::run(assignment, computation, checkpoints, meter, &mut self.loader, behind)
    }

    /// Gives the names of the staged parts.
    fn write(
        &self,
        assignment: &Assignment,
        plan: &Plan,
        computation: &dyn Computation,
        ids: IdType,
        room: &Room,
    ) -> Result<Vec<String>> {
        assignment.announce(|progress| progress.phase = Phase::Writing);
        let id_columns = &self.traits.id_columns;
        let ids = match self.has_string_ids() {
            true => {
                IdWriter::Strings(Spellings::fetch(assignment, &self.budget, plan, computation, id_columns)?)
            }
            false => IdWriter::agree_on_integers(&assignment.mesh, plan, computation, ids, id_columns)?,
        };
        output::write(assignment, &self.staging, &self.job.spec, plan, computation, &ids, room)
    }
}
