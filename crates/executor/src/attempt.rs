//! One attempt at running a program, from links to parts of the output. [`Executor::run`] performs each task
//! that the state machine of `lockstep-recovery` gives.
//!
//! An attempt links to its peers, loads the partitions that it lacks, plans the mirrors, restores the state, replays, computes and writes.
//! Between supersteps it takes checkpoints, and hands its partitions over if it leaves. If it resumes from the final checkpoint, it only writes.
//!
//! The engine's [`Plan`] is the routing of messages, while `assignment.plan` is what the leader has decided for the attempt.
//! The *survey* is the sample that chose the partitions. A *spool* is a split's parsed edges, cached on scratch.
//! A call of `all_reduce` or `barrier` waits for all members, so whether it is made may depend only on what all of them know.

use std::fs::File;
use std::sync::Arc;
use std::thread;

use lockstep_engine::{
    AnyProgram, AttemptContext, Compression, Computation, Counts, Error, InitialValues, KeptPlan, Links,
    Plan, ProgramInfo, ReplayLog, Result, Settings, Spill, Watched, settling_pays,
};
use lockstep_program::{Parameters, Signedness};
use lockstep_protocol::{
    Activity, Engine, FailureReason, Ids, JobSetup, Layout, MissingIds, ProgramSpec, Rank, Resources, Span,
    Staged, Summary,
};
use lockstep_recovery::Outcome;
use lockstep_store::Store;

use crate::aggregator_history::AggregatorHistory;
use crate::aggregators;
use crate::compute::{Running, record_replay};
use crate::id_writer::{self, IdWriter};
use crate::load::tables::{Tables, foresee_tables};
use crate::load::{ChangedGraphLoader, Loader, Partitions};
use crate::member::{Assignment, Event, Task};
use crate::memory::{self, Budget, Room};
use crate::output;
use crate::plan::{self, Purpose};
use crate::replicas::{self, Holdings};
use crate::routes::{Router, Started};
use crate::save::{self, Segments};
use crate::scratch::Warden;
use crate::storage::open_store;
use crate::strings::{self, Gathering, Spellings};
use crate::threads::unstarted;

pub type BuildProgram<'a> = &'a dyn Fn(&ProgramSpec) -> Result<Watched<Arc<dyn AnyProgram>>>;

/// What lasts from one attempt to the next, besides the partitions and copies that the state machine keeps.
pub struct Executor {
    job: Arc<JobSetup>,
    store: Store,
    staging: Store,
    program: Watched<Arc<dyn AnyProgram>>,
    /// What the program was built from. Until the graph's string ids are numbered, any among these options have placeholders.
    options: ProgramSpec,
    program_info: ProgramInfo,
    /// Whether the program has a combiner, and the job uses it.
    combine: bool,
    pub budget: Budget,
    spill: Arc<Spill>,
    loader: Loader,
    /// Whether the job's supersteps are strict or settle. This is known once there is a plan.
    engine: Engine,
    /// The copies of peers' partitions that leavers have handed to this executor.
    holdings: Holdings,
    /// The plan of an earlier attempt, until this one plans.
    kept_plan: Option<KeptPlan>,
    replay_log: Arc<ReplayLog>,
    /// Whether that had anything to replay when this attempt began.
    had_log: bool,
    /// Whether the members have built all of the graph in this attempt.
    has_built_all: bool,
    /// Whether any of its plans was for several machines.
    has_spanned_machines: bool,
    /// It is there if the program searches from many sources.
    router: Option<Router>,
    /// The seeds that are passed over, once this executor has read them.
    missing_seeds: Option<MissingIds>,
    /// Why the program has failed at a vertex whose string id only a peer knows.
    failure: Option<String>,
    /// Why a prepared graph is loaded anew. The first member logs this once.
    note: Option<String>,
    /// It is kept only for a user's program.
    aggregator_history: Option<AggregatorHistory>,
}

impl Executor {
    pub fn new(
        job: Arc<JobSetup>,
        resources: Resources,
        lent: Option<&File>,
        build: BuildProgram,
    ) -> Result<Executor> {
        memory::free_eagerly();
        let options =
            job.spec.program.with(crate::with_stand_ins(job.spec.input.ids, &job.spec.program.parameters));
        let program = build(&options)?;
        let store = open_store(&resources)?;
        let staging = output::open_staging(&job)?;
        let program_info = program.program_info();
        let combine = job.spec.combine && program_info.has_combiner;
        let uploads = !store.is_local() || !staging.is_local();
        let budget = Budget::new(&resources, &job.spec, &program_info, combine, uploads);
        budget.start_monitor()?;
        let layout = if program_info.contracts { Layout::default() } else { program_info.layout(&job.spec) };
        let supersteps = program_info.supersteps.unwrap_or(0);
        let mut loader = Loader::new(
            job.clone(),
            store.clone(),
            &resources,
            layout,
            supersteps,
            program_info.weights,
            budget,
        );
        Ok(Executor {
            note: loader.consider_prepared(&program_info),
            loader,
            kept_plan: None,
            router: program_info.routes.as_ref().map(|_| Router::new(&job.spec, lent)).transpose()?,
            replay_log: ReplayLog::new(budget.pager),
            had_log: false,
            has_built_all: false,
            has_spanned_machines: false,
            missing_seeds: None,
            failure: None,
            aggregator_history: job.spec.program.code.map(|_| AggregatorHistory::default()),
            engine: Engine::Strict,
            holdings: Holdings::new(resources.scratch.clone()),
            spill: Arc::new(Spill::new(resources.scratch)),
            job,
            store,
            staging,
            program,
            options,
            program_info,
            combine,
            budget,
        })
    }

    pub fn run(&mut self, assignment: &Arc<Assignment>, build: BuildProgram) -> Result<()> {
        let mut planned = None;
        let outcome = self.perform_tasks(assignment, build, &mut planned);
        self.loader.forget_if_wrong(assignment, &outcome);
        self.program.set_context(None);
        let plan = planned.and_then(|(plan, _)| Arc::into_inner(plan));
        // A failure of this member's own may be due to the plan or the log, or to the memory that they take.
        self.kept_plan = match outcome {
            Ok(())
            | Err(
                Error::Interrupted
                | Error::FailureReason(FailureReason::Unreachable(_) | FailureReason::SegmentUnreadable(_)),
            ) => plan.and_then(Plan::keep).or(self.kept_plan.take()),
            Err(_) => {
                self.replay_log.clear();
                None
            }
        };
        outcome
    }

    fn perform_tasks(
        &mut self,
        assignment: &Arc<Assignment>,
        build: BuildProgram,
        planned: &mut Option<(Arc<Plan>, Room)>,
    ) -> Result<()> {
        const IN_ORDER: &str = "the state machine gives the tasks in order";
        let (mut running, mut computes) = (None, true);
        let mut prefetched = None;
        assignment.perform_tasks(|task| match task {
            Task::Link => self.link(assignment),
            Task::Plan { partitions, only_writes } => {
                computes = !only_writes;
                self.holdings.shed();
                if computes {
                    self.loader.protect(assignment, &partitions)?;
                }
                let (plan, segments) = self.plan_and_prefetch(assignment, partitions, only_writes, build)?;
                prefetched = Some(segments);
                let (_, room) = planned.insert(plan);
                self.holdings.allow_memory(room.replicas.copy_bytes);
                self.holdings.shed();
                assignment.tell(Event::InputTimed(self.loader.review_input(assignment)?));
                Ok(Event::Planned)
            }
            Task::Restore => {
                let (plan, room) = planned.as_mut().expect(IN_ORDER);
                let caches = (self.loader.spools().by_split(), self.loader.fragments.clone());
                let spills_as_a_rule = !self.combine || self.program_info.sends_by_id;
                let writes_to_folders = self.store.is_local() || self.staging.is_local();
                let warden = Warden::start(
                    assignment,
                    self.budget.disk,
                    caches,
                    (spills_as_a_rule, writes_to_folders),
                )?;
                self.spill.when_full(Arc::new(warden.clone()));
                let (computation, replayed) =
                    self.resume(assignment, plan, room, prefetched.take().expect(IN_ORDER), computes)?;
                if let Some(history) = self.aggregator_history.as_mut() {
                    history.pool(&assignment.mesh)?;
                }
                if self.program_info.changes_graph {
                    // The computation frees the rest of the plan at its first change.
                    *plan = Arc::new(plan.only_vertices()?);
                }
                let (started, restored) = self.start(assignment, computation, replayed)?;
                warden.include(self.loader.segments.clone());
                running = Some(started);
                Ok(restored)
            }
            Task::Superstep => {
                assignment.prune(&self.replay_log);
                let running = running.as_mut().expect(IN_ORDER);
                let stepped = running.superstep(&self.budget, self.job.spec.max_supersteps);
                if let Some(history) = self.aggregator_history.as_mut().filter(|_| stepped.is_ok()) {
                    history.record(assignment.plan.attempt, &*running.computation);
                }
                stepped.map_err(|error| self.defer_failure(error))
            }
            Task::Checkpoint(name) => {
                running.as_mut().expect(IN_ORDER).checkpoint(|computation, on_taken| {
                    let ((plan, _), method) =
                        (planned.as_ref().expect(IN_ORDER), self.loader.survey().method);
                    let history = self.aggregator_history.as_ref();
                    self.loader.segments.write(
                        assignment,
                        name,
                        (plan, method),
                        history,
                        computation,
                        on_taken,
                    )
                })
            }
            Task::Copy(outgoing) => {
                replicas::copy(&assignment.mesh, &self.budget, &mut self.holdings, outgoing)
            }
            Task::ReadPrepared { missing } if self.router.as_ref().is_some_and(Router::uses_kept) => {
                self.loader.pass_over(assignment, &missing)
            }
            Task::ReadGraph { .. } | Task::ReadPrepared { .. } => {
                self.holdings.shed();
                self.loader.perform(assignment, task)
            }
            Task::Conclude(outcome) => {
                let outcome = assignment.mesh.all_reduce(outcome, Outcome::merge)?;
                tracing::debug!(?outcome, "a checkpoint has ended");
                running.iter_mut().for_each(Running::resume);
                Ok(Event::Concluded(outcome))
            }
            Task::Build(ref inventories) => {
                let count: usize = inventories.iter().map(|it| it.missing.len()).sum();
                self.has_built_all = count == assignment.plan.owners.len();
                let missing = &inventories[assignment.mesh.rank().index()].missing;
                self.kept_plan = self.kept_plan.take().and_then(|it| it.without(|id| missing.contains(&id)));
                // Loading plans with all the memory that there is.
                self.holdings.allow_memory(0);
                self.holdings.shed();
                self.loader.perform(assignment, task)
            }
            Task::DropSpools => {
                self.loader.drop_spools();
                Ok(Event::SpoolsDropped)
            }
            Task::Write => {
                let ((plan, room), running) = planned.as_ref().zip(running.as_ref()).expect(IN_ORDER);
                self.write(assignment, plan, &*running.computation, room)
            }
            loading => self.loader.perform(assignment, loading),
        })
    }

    fn link(&mut self, assignment: &Assignment) -> Result<Event> {
        let (owners, rank) = (&assignment.plan.owners, assignment.mesh.rank());
        self.kept_plan = self.kept_plan.take().and_then(|it| it.without(|id| owners[id.index()] != rank));
        if let Some(footprint) = assignment.footprint() {
            self.holdings.allow_memory(self.budget.room_for_replicas_after(assignment, footprint).copy_bytes);
        }
        self.has_built_all = false;
        self.loader.links = Links::default();
        self.budget.begin_attempt();
        self.had_log = self.replay_log.reaches(assignment.plan.resumed_from());
        self.budget.expect_replay(self.had_log);
        assignment.link_beside(|| self.loader.read_while_linking(assignment))?;
        if let (Rank(0), links @ 1..) = (rank, assignment.mesh.inherited_links()) {
            tracing::info!(links, "this worker has kept connections to its peers");
        }
        if let Some(note) = self.note.take().filter(|_| assignment.mesh.rank() == Rank(0)) {
            tracing::warn!("{note}");
        }
        assignment.begin(Activity::ReadSaved);
        if let Some(router) = &mut self.router {
            router.link(assignment, &self.loader)?;
        }
        if !assignment.resumes_midway() {
            foresee_tables(
                assignment,
                &self.job,
                &self.store,
                &self.budget,
                self.program_info.growth_by_seeds,
            )?;
        }
        Ok(self.loader.linked(assignment))
    }

    /// The state of the lost members is fetched while the plan is made, unless the plan is made from it.
    fn plan_and_prefetch(
        &mut self,
        assignment: &Assignment,
        partitions: Partitions,
        only_writes: bool,
        build: BuildProgram,
    ) -> Result<((Arc<Plan>, Room), Segments)> {
        assignment.begin(Activity::Plan);
        let (segments, budget) = (self.loader.segments.clone(), self.budget);
        let fetch = || segments.with_lost_state(assignment, &budget);
        if only_writes || !assignment.resumes_midway() {
            let segments = fetch();
            return Ok((
                self.plan(assignment, partitions, only_writes.then_some(&segments), build)?,
                segments,
            ));
        }
        thread::scope(|scope| {
            let fetcher =
                thread::Builder::new().name("fetch".into()).spawn_scoped(scope, fetch).map_err(unstarted)?;
            let planned = self.plan(assignment, partitions, None, build)?;
            Ok((planned, fetcher.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))))
        })
    }

    /// An attempt that only writes is given the segments of the `final_checkpoint`.
    fn plan(
        &mut self,
        assignment: &Assignment,
        partitions: Partitions,
        final_checkpoint: Option<&Segments>,
        build: BuildProgram,
    ) -> Result<(Arc<Plan>, Room)> {
        let only_writes = final_checkpoint.is_some();
        let survey = self.loader.survey();
        // Either engine can hold the results, and the strict one takes less to set up.
        let settles = !only_writes
            && self.program_info.may_settle(&self.job.spec)
            && settling_pays(&assignment.mesh, &partitions)?;
        self.budget.settles = settles;
        // A job on one machine would pay more for a log than its losses cost, but the last machine of several still has a use for its own.
        self.has_spanned_machines |= !assignment.mesh.routes().is_one_machine();
        self.budget.logs = self.has_spanned_machines
            && !settles
            && !only_writes
            && self.program_info.may_replay(&self.job.spec);
        // The report names the engine that ran the supersteps, which a member that has only come to write learns from its peers.
        let has_settled = match only_writes {
            true => assignment.mesh.all_reduce(self.engine == Engine::Settling, |a, b| a || b)?,
            false => settles,
        };
        self.engine = if has_settled { Engine::Settling } else { Engine::Strict };
        let purpose = match final_checkpoint.zip(assignment.plan.resume_from.as_ref()) {
            Some((segments, from)) => Purpose::Writing(segments, from),
            _ if self.program_info.contracts => Purpose::Contracting,
            _ => {
                // Whether sinks are lumped depends on the memory at hand, and changes the order of sums.
                let may_lump = self.combine && !self.job.spec.repeatable;
                // A later attempt must decide as the first did, or a replacement would change the answer's bits.
                let lumps_sinks_for = if may_lump { self.program_info.lumps_sinks_until } else { 0 };
                // The order of the sums in a kept plan depends on which members were lost.
                let may_last = !self.job.spec.repeatable && !self.program_info.changes_graph;
                Purpose::Supersteps {
                    by_mirror: self.combine && !settles,
                    lumps_sinks_for,
                    may_last,
                    count: self.program_info.supersteps,
                    has_built_all: self.has_built_all,
                }
            }
        };
        let by_kept = self.router.as_ref().map(|it| it.plan_by_kept(assignment, &self.budget, survey));
        let mut plan = match by_kept.transpose()?.flatten() {
            Some(plan) => plan,
            None => plan::agree(assignment, &self.budget, survey, partitions, purpose, &mut self.kept_plan)?,
        };
        if self.has_string_ids()
            && let Some(why) = strings::spell_message(&assignment.mesh, &plan, self.failure.clone())?
        {
            return Err(Error::fatal(why));
        }
        self.rebuild_program(assignment, &plan, build)?;
        if let Some(id) = plan.first_unknown(&assignment.mesh, &self.program_info.required_vertices)? {
            let (program, id) = (&self.job.spec.program.name, plan.signedness.number(id));
            return Err(Error::fatal(format!(
                "{program} was given {id}, which is not a vertex; choose an id that occurs in an edge or in --vertices"
            )));
        }
        assignment.report(|progress| {
            (progress.own.vertices, progress.own.edges) =
                (plan.own_vertices(), plan.own_edges() / self.loader.copies_of_edge());
            progress.last_superstep = self.program_info.supersteps.map(|count| count.saturating_sub(1));
        });
        let compression = self.compression();
        if self.program_info.contracts {
            let room = self.budget.admit_contracted(assignment, self.loader.survey(), &plan)?;
            return Ok((Arc::new(plan), room));
        }
        let mut room = match self.job.spec.program.is_interpreted() {
            true => self.admit_interpreted(assignment, &plan)?,
            false => self.budget.admit_planned(assignment, self.loader.survey(), &plan, compression)?,
        };
        room.message_bytes -= plan.share_memory(
            &assignment.mesh,
            self.program_info.message_bytes as usize,
            room.most_shared_bytes,
        )?;
        Ok((Arc::new(plan), room))
    }

    /// Admits the supersteps of an interpreted program, and gives it its context, with all string ids.
    fn admit_interpreted(&mut self, assignment: &Assignment, plan: &Plan) -> Result<Room> {
        let agree = || Gathering::agree(assignment, &self.budget, plan);
        let gathering = self.has_string_ids().then(agree).transpose()?;
        self.budget.all_string_bytes = gathering.map_or(0, |it| it.bytes);
        let room = self.budget.admit_planned(assignment, self.loader.survey(), plan, self.compression());
        let (room, strings) = match gathering {
            Some(gathering) => (
                room.map_err(|refusal| gathering.explain(assignment, refusal))?,
                strings::gather(assignment, &self.budget, plan)?,
            ),
            None => (room?, Default::default()),
        };
        self.program
            .set_context(Some(AttemptContext { interrupt: assignment.mesh.interrupt().clone(), strings }));
        Ok(room)
    }

    /// Builds the program again, now that the ids' signedness is known and the strings in its options have numbers.
    fn rebuild_program(&mut self, assignment: &Assignment, plan: &Plan, build: BuildProgram) -> Result<()> {
        let given = &self.job.spec.program;
        let are_binary = self.job.spec.input.ids == Ids::Binary;
        let number_strings = || strings::number_parameters(&assignment.mesh, plan, given);
        let numbers = self.has_string_ids().then(number_strings).transpose()?;
        let with_numbers_raised_by = |step: u64| {
            let mut options = given.clone();
            if let Some(numbers) = &numbers {
                let numbers = numbers.iter().map(|(string, number)| (string, number + step));
                options.parameters = Parameters::with_string_ids(options.parameters, are_binary, numbers);
            }
            let is_signed = plan.signedness == Signedness::Signed;
            options.parameters.insert(Parameters::SIGNED_IDS.into(), is_signed.to_string());
            options
        };
        let options = with_numbers_raised_by(0);
        if options != self.options {
            self.program = build(&options)?;
            (self.program_info, self.options) = (self.program.program_info(), options);
        }
        id_writer::check_columns(&self.program_info, self.has_string_ids())
            .map_err(|why| Error::fatal(format!("{} cannot be run: {why}", given.name)))?;
        if numbers.is_none() || self.program_info.required_vertices.is_empty() {
            return Ok(());
        }
        // A vertex that the program has from a string follows that string's number. One that stays has another origin,
        // even if it happens to equal such a number.
        let mut required = self.program_info.required_vertices.clone();
        required.sort_unstable();
        let mut raised = build(&with_numbers_raised_by(1))?.program_info().required_vertices;
        raised.sort_unstable();
        match required.into_iter().zip(raised).find(|&(id, raised)| id.wrapping_add(1) != raised) {
            None => Ok(()),
            Some((id, _)) => Err(Error::fatal(format!(
                "{} was given the vertex {id} by number; with --ids string, a program must read \
                 such an option as a vertex",
                self.options.name
            ))),
        }
    }

    /// A program that fails at a vertex knows only its number, and the string may be with any peer, which is in the
    /// middle of a superstep. So this gives the attempt up, and the next one's plan fails the job by that string.
    fn defer_failure(&mut self, error: Error) -> Error {
        match error {
            Error::FailureReason(FailureReason::Fatal(why))
                if self.has_string_ids() && strings::names_a_vertex(&why) =>
            {
                Error::broken(format!("{}; the vertex's string is being looked up", self.failure.insert(why)))
            }
            error => error,
        }
    }

    fn compression(&self) -> Compression {
        Compression { when: self.job.spec.compress, may_round: !self.job.spec.repeatable, with_history: true }
    }

    fn has_string_ids(&self) -> bool {
        self.job.spec.input.ids.are_strings()
    }

    /// Restores the checkpoint, and replays as far as the members' logs reach. Also returns the replayed supersteps.
    fn resume(
        &mut self,
        assignment: &Arc<Assignment>,
        plan: &Arc<Plan>,
        room: &mut Room,
        segments: Segments,
        computes: bool,
    ) -> Result<(Box<dyn Computation>, Vec<Span>)> {
        let (mesh, resumed) = (&assignment.mesh, assignment.plan.resumed_from());
        loop {
            let mut computation = self.restore(assignment, plan, room, &segments, computes)?;
            self.budget.expect_replay(false);
            if std::mem::take(&mut self.had_log) && !self.replay_log.reaches(resumed) {
                tracing::info!(
                    "this worker has had no memory to keep its log, so its partitions compute again"
                );
            }
            // Nobody is running until everybody is. Values that grow are admitted superstep by superstep, which a replay would pass over.
            let may_log = room.for_log && computation.growth(0).is_none();
            if !mesh.all_reduce(may_log, |a, b| a || b)? {
                // An attempt that only writes may yet lose its checkpoint, and leaves the run that the log describes as it is.
                if computes {
                    self.replay_log.clear();
                }
                return Ok((computation, Vec::new()));
            }
            let replay = || computation.replay(mesh, &self.replay_log, resumed);
            match self.budget.granting_calls(assignment, replay).map_err(|it| self.defer_failure(it))? {
                Some(replayed) => return Ok((computation, replayed)),
                None if mesh.rank() == Rank(0) => {
                    tracing::info!(
                        "a replayed superstep has differed from its first run, so all workers roll back"
                    )
                }
                None => {}
            }
            drop(computation);
            self.replay_log.clear();
        }
    }

    fn restore(
        &mut self,
        assignment: &Arc<Assignment>,
        plan: &Arc<Plan>,
        room: &mut Room,
        segments: &Segments,
        computes: bool,
    ) -> Result<Box<dyn Computation>> {
        assignment.begin(Activity::Restore);
        self.spill.allow(room.message_bytes);
        let initial = self.read_tables(assignment, plan, computes)?;
        if let Some(budget) = self.budget.beside_tables(&initial) {
            *room = budget.admit_supersteps(assignment, self.loader.survey(), plan, self.compression())?;
            self.spill.allow(room.message_bytes);
            self.holdings.allow_memory(room.replicas.copy_bytes);
        }
        memory::keep_freed_memory();
        let settings = Settings {
            settle: self.budget.settles,
            may_deliver_early: !self.job.spec.strict,
            combine: self.combine,
            compression: room.compression,
            has_memory_for_index: room.for_index,
            spill: self.spill.clone(),
            initial,
            links: std::mem::take(&mut self.loader.links),
            loader: self.program_info.changes_graph.then(|| {
                Box::new(ChangedGraphLoader {
                    assignment: assignment.clone(),
                    budget: self.budget,
                    spill: self.spill.clone(),
                    program_info: self.program.program_info(),
                    combine: self.combine,
                    compression: self.compression(),
                    survey: self.loader.survey().clone(),
                    counts: Counts::of_plan(plan),
                }) as _
            }),
        };
        let (job, store, budget) = (&*self.job, &self.store, &self.budget);
        let tables = Tables { assignment, job, store, budget, plan, ids: self.loader.survey().ids };
        let started = match self.router.as_mut().zip(self.program_info.routes.as_ref()) {
            Some((router, routes)) => router.start(tables, (plan, routes), segments, settings)?,
            None => Started::Declined(Box::new(settings)),
        };
        let mut computation = match started {
            Started::Routing(routing) => {
                self.holdings.allow_memory(0);
                routing
            }
            Started::Declined(settings) => {
                memory::allowing_huge_pages(|| self.program.clone().start(plan.clone(), *settings))?
            }
        };
        if let Some(from) = &assignment.plan.resume_from {
            let history = self.aggregator_history.as_mut();
            segments.restore(assignment, &self.budget, from, history, &mut *computation)?;
        }
        Ok(computation)
    }

    /// Only an attempt that `computes` needs the properties. One that resumes needs no initial values, but it needs the missing
    /// seeds for the report, and a peer may know those.
    fn read_tables(&mut self, assignment: &Assignment, plan: &Plan, computes: bool) -> Result<InitialValues> {
        let (job, store, budget) = (&*self.job, &self.store, &self.budget);
        let tables = Tables { assignment, job, store, budget, plan, ids: self.loader.survey().ids };
        if computes && !self.program_info.properties.is_empty() {
            let properties = tables.properties(
                &self.program_info.properties,
                self.program_info.weights,
                self.loader.layout().both_ways,
                &self.spill,
            )?;
            plan.properties.get_or_init(|| Arc::new(properties));
        }
        let (initial, missing) = if !assignment.resumes_midway() {
            tables.read()?
        } else if !job.spec.input.skips_missing_seeds {
            Default::default()
        } else {
            let known = assignment.mesh.all_reduce(self.missing_seeds.clone(), Option::or)?;
            (InitialValues::default(), known.map_or_else(|| tables.seeds().map(|seeds| seeds.1), Ok)?)
        };
        self.missing_seeds = Some(missing);
        Ok(initial)
    }

    fn start<'a>(
        &self,
        assignment: &'a Arc<Assignment>,
        computation: Box<dyn Computation>,
        replayed: Vec<Span>,
    ) -> Result<(Running<'a>, Event)> {
        assignment.begin(Activity::Supersteps);
        save::start_uploads(assignment.clone(), self.store.clone(), self.loader.survey().clone())?;
        let started = Running::start(assignment, computation, self.engine, self.loader.copies_of_edge());
        record_replay(assignment, replayed);
        Ok(started)
    }

    fn write(
        &self,
        assignment: &Assignment,
        plan: &Plan,
        computation: &dyn Computation,
        room: &Room,
    ) -> Result<Event> {
        assignment.begin(Activity::StageParts);
        let ids = self.loader.survey().ids;
        let id_columns = &self.program_info.id_columns;
        let ids = match self.has_string_ids() {
            true => IdWriter::Strings(
                Spellings::fetch(assignment, &self.budget, plan, computation, id_columns)?,
                id_writer::binary_columns(&self.program_info, self.job.spec.input.ids),
            ),
            false => IdWriter::agree_on_integers(&assignment.mesh, plan, computation, ids, id_columns)?,
        };
        let mut summary = computation.summary();
        let history = self.aggregator_history.as_ref().filter(|_| !summary.aggregators.is_empty());
        let join =
            |it: &AggregatorHistory| it.join(&assignment.mesh, &summary, computation.position().superstep);
        let mut history = history.map(join).transpose()?;
        let (of_ids, is_interpreted) =
            (&self.program_info.id_aggregators, self.job.spec.program.is_interpreted());
        // An interpreted program's aggregators hold the user's ids themselves.
        if !is_interpreted && !of_ids.is_empty() {
            for summary in history.iter_mut().chain([&mut summary]) {
                if self.has_string_ids() {
                    aggregators::spell(summary, of_ids, &assignment.mesh, plan)?;
                } else if plan.signedness == Signedness::Signed {
                    aggregators::sign(summary, of_ids);
                }
            }
        }
        if self.has_string_ids() || is_interpreted {
            summary.string_aggregators = of_ids.iter().map(|&name| name.to_owned()).collect();
        }
        if let Some(history) = history.filter(|_| assignment.mesh.rank() == Rank(0)) {
            crate::member::remarks::change(|it| {
                it.aggregator_history = aggregators::bounded(history).aggregators
            });
        }
        let staged = output::write(assignment, &self.staging, &self.job.spec, plan, computation, &ids, room)?;
        assignment.turn_to(None);
        let summary = (assignment.mesh.rank() == Rank(0)).then(|| {
            Box::new(Summary {
                missing_seeds: self.missing_seeds.clone().unwrap_or_default(),
                subgraph: self.loader.survey().subgraph_of(plan.vertices),
                ..aggregators::bounded(summary)
            })
        });
        Ok(Event::Staged(Staged { summary, ..staged }))
    }
}
