//! One attempt, from links to parts of the output.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_engine::{
    AnyProgram, Computation, Error, InitialValues, Plan, Position, Result, Settings, Snapshot, Spill, Traits,
    settling_pays,
};
use lockstep_protocol::{
    Activity, CheckpointId, Engine, Ids, JobSetup, Phase, ProgramSpec, Rank, Resources, Totals,
};
use lockstep_store::Store;

use crate::compute::recorder::Recorder;
use crate::compute::stopwatch::Stopwatch;
use crate::load::{Loader, initial};
use crate::member::{Assignment, whereabouts};
use crate::memory::{self, Budget, Room};
use crate::output;
use crate::save::{self, Cadence, Saver};
use crate::storage::failure;
use crate::strings::{self, Spellings};

/// How long writing waits for the final checkpoint, however little is at stake.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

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
        let mut loader = Loader::new(job.clone(), store.clone(), scratch, layout, traits.weights, budget);
        Ok(Executor {
            note: loader.consider_prepared(&traits),
            loader,
            spill: Arc::new(Spill::new(resources.scratch)),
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
        memory::free_eagerly();
        assignment.link()?;
        if let Some(note) = self.note.take().filter(|_| assignment.mesh.rank() == Rank(0)) {
            tracing::warn!("{note}");
        }
        assignment.begin(Activity::ReadSaved);
        let plan = self.plan(assignment, build)?;
        let room = self.budget.admit_planned(assignment, &plan)?;
        assignment.begin(Activity::Restore);
        let mut computation = self.restore(assignment, &plan, &room)?;
        assignment.begin(Activity::Supersteps);

        let saver = self.snapshots.saves_anything().then(|| {
            Saver::start(
                assignment.clone(),
                self.store.clone(),
                self.job.folder.clone(),
                self.loader.unsaved(),
            )
        });
        self.compute(assignment, &mut *computation, saver.transpose()?)?;

        assignment.begin(Activity::StageParts);
        assignment.announce(|progress| progress.phase = Phase::Writing);
        let spellings = self.has_string_ids().then(|| {
            Spellings::fetch(assignment, &self.budget, &plan, &*computation, &self.traits.id_columns)
        });
        let parts = output::write(
            assignment,
            &self.staging,
            self.job.spec.output_format,
            &plan,
            &*computation,
            spellings.transpose()?.as_ref(),
            &room,
        )?;
        assignment.turn_to(None);
        assignment.announce(|progress| (progress.phase, progress.parts) = (Phase::Finished, parts));
        Ok(())
    }

    fn plan(&mut self, assignment: &Assignment, build: BuildProgram) -> Result<Arc<Plan>> {
        let (survey, partitions) = self.loader.acquire(assignment)?;
        assignment.begin(Activity::Plan);
        self.budget.settles = self.traits.may_settle(&self.job.spec)
            && settling_pays(&assignment.mesh, &survey.cuts, &partitions)?;
        let working_bytes =
            self.budget.admit_built(assignment, &survey, partitions.iter().map(|(_, it)| &**it))?;
        let (cuts, owners) = (survey.cuts.clone(), assignment.plan.owners.to_vec());
        let by_slot = self.combine && !self.budget.settles;
        let plan = Plan::agree(&assignment.mesh, cuts, owners, partitions, by_slot, working_bytes)?;
        if self.has_string_ids() {
            let (options, numbers) =
                strings::number_parameters(&assignment.mesh, &plan, &self.job.spec.program)?;
            if options != self.options {
                self.program = build(&options)?;
                (self.traits, self.options) = (self.program.traits(), options);
            }
            if let Some(id) = self.traits.required_vertices.iter().find(|id| !numbers.contains(id)) {
                return Err(Error::fatal(format!(
                    "{} was given the vertex {id} by number; with --ids string, only parameters named \
                     source or personalise can name vertices",
                    self.options.name
                )));
            }
        }
        if let Some(id) = plan.first_unknown(&assignment.mesh, &self.traits.required_vertices)? {
            let program = &self.job.spec.program.name;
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

    fn has_string_ids(&self) -> bool {
        self.job.spec.input.ids == Ids::String
    }

    fn restore(
        &mut self,
        assignment: &Assignment,
        plan: &Arc<Plan>,
        room: &Room,
    ) -> Result<Box<dyn Computation>> {
        let checkpoint = assignment.plan.restore.as_ref();
        let in_memory = self.snapshots.begin_attempt(checkpoint.map(|checkpoint| checkpoint.id));
        let initial = match checkpoint {
            None => initial::read(assignment, &self.job, &self.store, &self.budget, plan)?,
            Some(_) => InitialValues::default(),
        };
        memory::keep_freed_memory();
        self.spill.allow(room.message_bytes);
        let settings = Settings {
            settle: self.budget.settles,
            combine: self.combine,
            index: room.for_index,
            spill: self.spill.clone(),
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
        // Nobody is running until everybody is.
        assignment.mesh.barrier()?;
        Ok(computation)
    }

    fn compute(
        &mut self,
        assignment: &Assignment,
        computation: &mut dyn Computation,
        saver: Option<Saver>,
    ) -> Result<()> {
        let [mut earlier_snapshot_at, mut last_snapshot_at] = [Instant::now(); 2];
        let engine = if self.budget.settles { Engine::Settling } else { Engine::Strict };
        let recorder = Recorder::start(assignment, computation, engine);
        self.show(assignment, computation.position());
        assignment.announce(|_| {});
        let mut stopwatch = Stopwatch::start();
        while !computation.position().finished {
            let next = computation.position().superstep + 1;
            let spilled_bytes = computation.position().totals.spilled_bytes;
            let step =
                computation.step(&assignment.mesh, &|| self.snapshots.vote(next, &assignment.orders()))?;
            if computation.position().totals.spilled_bytes > spilled_bytes {
                memory::free_eagerly();
            }
            assignment.report(|progress| {
                progress.own.busy += step.spent.computing + step.spent.on_links;
                progress.own.on_links += step.spent.on_links;
                progress.own.blocked += step.spent.blocked;
                progress.own.work += step.work;
                progress.own.network_bytes += step.network_bytes;
            });
            stopwatch.count_superstep();
            let is_lap = stopwatch.is_due() || step.unanimous || computation.position().finished;
            if let Some(recorder) = &recorder {
                recorder.record(computation, &step, is_lap);
            }
            if is_lap {
                let add_lap = stopwatch.lap();
                assignment.report(|progress| add_lap(&mut progress.own.timing));
            }
            self.show(assignment, computation.position());

            let orders = assignment.orders();
            self.snapshots.prune(&orders);
            if orders.complete.is_some() {
                self.loader.drop_spools();
            }
            let Some(saver) = &saver else { continue };
            if computation.position().finished {
                assignment.begin(Activity::FinalCheckpoint);
                assignment.announce(|_| {});
                let saved_at =
                    if self.snapshots.is_saving(&orders) { earlier_snapshot_at } else { last_snapshot_at };
                let id = self.checkpoint(assignment, computation, saver, recorder.as_ref())?;
                // It is worth waiting for only as long as it would save much more.
                let patience = (saved_at.elapsed() / 2).max(LEAST_PATIENCE);
                assignment.await_orders(patience, |orders| orders.complete == Some(id))?;
            } else if step.unanimous {
                self.checkpoint(assignment, computation, saver, recorder.as_ref())?;
                earlier_snapshot_at = std::mem::replace(&mut last_snapshot_at, Instant::now());
                stopwatch = Stopwatch::start();
            }
        }
        Ok(())
    }

    fn checkpoint(
        &mut self,
        assignment: &Assignment,
        computation: &mut dyn Computation,
        saver: &Saver,
        recorder: Option<&Recorder>,
    ) -> Result<CheckpointId> {
        let id =
            CheckpointId { attempt: assignment.plan.attempt, superstep: computation.position().superstep };
        let began = Instant::now();
        let snapshot = Arc::new(computation.snapshot(&assignment.mesh)?);
        if let Some(recorder) = recorder {
            recorder.record_snapshot(computation);
        }
        self.snapshots.keep(id, snapshot.clone());
        saver.save(id, snapshot, began.elapsed());
        Ok(id)
    }

    fn show(&self, assignment: &Assignment, Position { superstep, finished, totals }: Position) {
        assignment.report(|progress| {
            (progress.phase, progress.superstep) = (Phase::Running, superstep);
            progress.totals = Totals { edges: totals.edges / self.loader.copies_of_edge(), ..totals };
            // A finished computation stands at the start of a superstep that never runs.
            if finished {
                (progress.phase, progress.superstep) = (Phase::Halted, superstep - 1);
                progress.last_superstep = Some(superstep - 1);
            }
            whereabouts::enter_superstep(progress.superstep);
        });
    }
}
