//! One attempt, from links to parts of the output.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lockstep_control::io::{Operation, StoreCall};
use lockstep_executor::Cadence;
use lockstep_protocol::{Activity, CheckpointId, PartitionId, Phase, Trouble};
use lockstep_store::Error as StoreError;

use super::assignment::Need;
use super::save::{self, Saver};
use super::{Assignment, Error, Line, Result};
use crate::checks;
use crate::coverage::Seen;
use crate::graph::{File, Graph};
use crate::scenario::{FOOTPRINT, JobPlan};
use crate::world::{World, millis, storage};

/// How long writing waits for the final checkpoint, however little is at stake.
const LEAST_PATIENCE: Duration = millis(500);

/// What lasts from one attempt to the next.
pub struct Executor {
    world: Rc<World>,
    job: usize,
    graph: Graph,
    /// The partitions in memory, and whether each is saved.
    held: BTreeMap<PartitionId, Rc<Cell<bool>>>,
    snapshots: Cadence<Rc<File>>,
}

impl Executor {
    pub fn new(line: &Line) -> Executor {
        let (world, setup) = (line.process.world.clone(), &line.job);
        let job = world.scenario.job_of(&setup.spec);
        let last_superstep = world.scenario.jobs[job].last_superstep;
        let graph = Graph { job: setup.key, vertices: setup.partitions, last_superstep };
        Executor {
            world,
            job,
            graph,
            held: BTreeMap::new(),
            snapshots: Cadence::new(setup.spec.checkpoint_every),
        }
    }

    pub async fn run(&mut self, assignment: &Rc<Assignment>) -> Result<()> {
        let began = assignment.line.process.now();
        assignment.wait_until_linked().await?;
        self.acquire(assignment).await?;
        let mut state = self.restore(assignment).await?;
        let micros = (assignment.line.process.now() - began).as_micros() as u64;
        assignment.report(|progress| progress.own.timing.activity_micros[Activity::Read as usize] = micros);
        let unsaved =
            self.held.iter().filter(|(_, saved)| !saved.get()).map(|(id, saved)| (*id, saved.clone()));
        let saver =
            self.snapshots.saves_anything().then(|| Saver::start(assignment, self.graph, unsaved.collect()));
        self.compute(assignment, &mut state, saver).await?;
        self.world.see(Seen::MemberWriting);
        assignment.announce(|progress| progress.phase = Phase::Writing);
        let parts = self.write(assignment, &state).await?;
        self.world.see(Seen::MemberFinished);
        assignment.announce(|progress| (progress.phase, progress.parts) = (Phase::Finished, parts));
        Ok(())
    }

    fn plan(&self) -> &JobPlan {
        &self.world.scenario.jobs[self.job]
    }

    fn missing(&self, assignment: &Assignment) -> Vec<PartitionId> {
        assignment.partitions().filter(|id| !self.held.contains_key(id)).collect()
    }

    async fn acquire(&mut self, assignment: &Assignment) -> Result<()> {
        self.held.retain(|id, _| assignment.plan.owners[id.index()] == assignment.rank);
        let found = match self.plan().uses_prepared(self.graph.vertices) {
            true => self.read_prepared(assignment).await?,
            false => save::read_graph(assignment, &self.missing(assignment)).await?,
        };
        self.held.extend(found.into_iter().map(|id| (id, Rc::new(Cell::new(true)))));
        let missing = self.missing(assignment);
        if assignment.round(Vec::new(), !missing.is_empty()).await?.ayes > 0 {
            self.read_input(assignment).await?;
            self.admit(assignment)?;
            assignment.round(Vec::new(), false).await?;
            self.held.extend(missing.into_iter().map(|id| (id, Rc::default())));
        }
        self.admit(assignment)?;
        let last_superstep = Some(self.graph.last_superstep);
        assignment
            .report(|progress| (progress.loaded_fraction, progress.last_superstep) = (1.0, last_superstep));
        Ok(())
    }

    async fn read_prepared(&self, assignment: &Assignment) -> Result<Vec<PartitionId>> {
        assignment.report(|progress| progress.uses_prepared_partitions = true);
        let missing = self.missing(assignment);
        if !missing.is_empty() {
            self.open_input(assignment).await?;
            self.admit(assignment)?;
        }
        Ok(missing)
    }

    async fn open_input(&self, assignment: &Assignment) -> Result<()> {
        let Line { process, job, resources, .. } = &*assignment.line;
        self.world.see(Seen::InputRead);
        let read = async || {
            let listing =
                storage::get(process, &resources.store_url, &job.listing).await.map_err(of_store)?;
            storage::perform(process, Operation::CheckInput(listing)).await.map_err(of_store)
        };
        assignment.retry(Need::Essential, read).await.map(drop)
    }

    async fn read_input(&self, assignment: &Assignment) -> Result<()> {
        self.open_input(assignment).await?;
        if assignment.line.node.scratch_faults.get() > 0 {
            return Err(Error::Trouble(Trouble::Unfit("its scratch disk is full".to_owned())));
        }
        assignment.work_for(self.plan().load_time).await?;
        assignment.report(|progress| progress.loaded_fraction = 0.5);
        Ok(())
    }

    fn admit(&self, assignment: &Assignment) -> Result<()> {
        assignment.report(|progress| progress.own.footprint = Some(FOOTPRINT));
        let need_bytes =
            FOOTPRINT.fixed_bytes + assignment.partitions().count() as u64 * FOOTPRINT.partition_bytes;
        if need_bytes > assignment.line.resources.memory_bytes {
            self.world.see(Seen::OutOfMemory);
            return Err(Error::Trouble(Trouble::OutOfMemory(FOOTPRINT)));
        }
        Ok(())
    }

    async fn restore(&mut self, assignment: &Assignment) -> Result<File> {
        let checkpoint = assignment.plan.restore.as_ref();
        let in_memory = self.snapshots.begin_attempt(checkpoint.map(|checkpoint| checkpoint.id)).cloned();
        let state = match checkpoint {
            Some(checkpoint) => save::restore(assignment, checkpoint, in_memory.as_deref()).await?,
            None => File {
                superstep: 0,
                vertices: assignment.partitions().map(|id| self.graph.initial(id)).collect(),
            },
        };
        assignment.round(Vec::new(), false).await?;
        Ok(state)
    }

    async fn compute(
        &mut self,
        assignment: &Assignment,
        state: &mut File,
        saver: Option<Saver>,
    ) -> Result<()> {
        let process = &assignment.line.process;
        let [mut earlier_snapshot_at, mut last_snapshot_at] = [process.now(); 2];
        self.show(assignment, state);
        self.world.see(Seen::MemberRunning);
        assignment.announce(|_| {});
        while !self.has_halted(state) {
            let began = process.now();
            let is_unanimous = self.step(assignment, state).await?;
            assignment.report(|progress| {
                progress.own.timing.supersteps += 1;
                progress.own.timing.superstep_micros += (process.now() - began).as_micros() as u64;
            });
            self.show(assignment, state);
            self.snapshots.prune(&assignment.orders());
            let Some(saver) = &saver else { continue };
            if self.has_halted(state) {
                assignment.announce(|_| {});
                let is_saving = self.snapshots.is_saving(&assignment.orders());
                let saved_at = if is_saving { earlier_snapshot_at } else { last_snapshot_at };
                let id = self.checkpoint(assignment, state, saver);
                let deadline = process.now() + ((process.now() - saved_at) / 2).max(LEAST_PATIENCE);
                let is_over = || assignment.orders().complete == Some(id) || process.has_reached(deadline);
                assignment.wait_for(|| is_over().then_some(())).await?;
            } else if is_unanimous {
                self.checkpoint(assignment, state, saver);
                earlier_snapshot_at = std::mem::replace(&mut last_snapshot_at, process.now());
            }
        }
        Ok(())
    }

    fn has_halted(&self, state: &File) -> bool {
        state.superstep > self.graph.last_superstep
    }

    fn checkpoint(&mut self, assignment: &Assignment, state: &File, saver: &Saver) -> CheckpointId {
        let id = CheckpointId { attempt: assignment.plan.attempt, superstep: state.superstep };
        let snapshot = Rc::new(state.clone());
        self.snapshots.keep(id, snapshot.clone());
        saver.save(id, snapshot);
        id
    }

    /// Says whether all members voted for a snapshot.
    async fn step(&self, assignment: &Assignment, state: &mut File) -> Result<bool> {
        assignment.work_for(self.plan().superstep_time).await?;
        let sent = state.vertices.iter_mut().flat_map(|vertex| self.graph.compute(state.superstep, vertex));
        let vote = self.snapshots.vote(state.superstep + 1, &assignment.orders());
        let exchange = assignment.round(sent.collect(), vote).await?;
        for (target, message) in exchange.messages {
            if let Ok(index) = state.vertices.binary_search_by_key(&target, |vertex| vertex.id) {
                state.vertices[index].inbox = state.vertices[index].inbox.wrapping_add(message);
            }
        }
        state.superstep += 1;
        self.world.see(Seen::Superstep);
        Ok(exchange.ayes == assignment.plan.members as usize)
    }

    fn show(&self, assignment: &Assignment, state: &File) {
        checks::state_reached(&assignment.line.process, self.graph.job, state);
        let phase = if self.has_halted(state) { Phase::Halted } else { Phase::Running };
        let superstep = state.superstep.min(self.graph.last_superstep);
        assignment.report(|progress| (progress.phase, progress.superstep) = (phase, superstep));
    }

    async fn write(&self, assignment: &Assignment, state: &File) -> Result<Vec<String>> {
        let Line { process, job, .. } = &*assignment.line;
        let (attempt, first, tries) = (assignment.plan.attempt, state.vertices[0].id.0, Cell::new(0));
        let put = async || {
            tries.update(|count| count + 1);
            let name = format!("{attempt}-{}/part-{first:05}.tsv", tries.get());
            assignment.work_for(self.plan().superstep_time).await?;
            let call = StoreCall::Put(state.encode().into());
            storage::call(process, &job.staging_url, &name, call).await.map_err(of_store)?;
            Ok(vec![name])
        };
        assignment.retry(Need::Essential, put).await
    }
}

pub fn of_store(error: StoreError) -> Error {
    match error {
        StoreError::Refused(reason) => Error::Trouble(Trouble::Fatal(reason)),
        _ => Error::Unavailable(error.to_string()),
    }
}
