//! Performs the state machine's tasks, from links to parts of the output.

use std::cell::Cell;
use std::rc::Rc;

use lockstep_control::io::{Operation, StoreCall};
use lockstep_protocol::{Activity, PartitionId, Position, Trouble};
use lockstep_recovery::inventory::{self, Inventory, Numbering};
use lockstep_recovery::{Member, Need, Restore, Task};
use lockstep_store::Error as StoreError;

use super::{Assignment, Data, Error, Event, Line, Result, save};
use crate::checks;
use crate::coverage::Seen;
use crate::graph::{File, Graph};
use crate::scenario::{FOOTPRINT, JobPlan};
use crate::world::{World, storage};

/// The vertices here always keep their ids.
const NUMBERING: Numbering = Numbering(None);

pub struct Executor {
    world: Rc<World>,
    job: usize,
    graph: Graph,
    /// This is `None` until it has read or built a partition.
    numbering: Option<Numbering>,
}

impl Executor {
    pub fn new(line: &Line) -> Executor {
        let (world, setup) = (line.process.world.clone(), &line.job);
        let job = world.scenario.job_of(&setup.spec);
        let last_superstep = world.scenario.jobs[job].last_superstep;
        let graph = Graph { job: setup.key, vertices: setup.partitions, last_superstep };
        Executor { world, job, graph, numbering: None }
    }

    pub async fn run(&mut self, assignment: &Rc<Assignment>) -> Result<()> {
        let (began, mut state) = (assignment.line.process.now(), File { superstep: 0, vertices: Vec::new() });
        while let Some(task) = assignment.next(Member::poll_task).await {
            let event = self.perform(assignment, task, &mut state).await?;
            if let Event::Restored(_) = event {
                let micros = (assignment.line.process.now() - began).as_micros() as u64;
                assignment
                    .report(|progress| progress.own.timing.activity_micros[Activity::Read as usize] = micros);
            }
            assignment.tell(event);
        }
        Ok(())
    }

    async fn perform(
        &mut self,
        assignment: &Rc<Assignment>,
        task: Task<Data>,
        state: &mut File,
    ) -> Result<Event> {
        Ok(match task {
            Task::Link => {
                assignment.wait_until_linked().await?;
                Event::Linked { uses_prepared: self.plan().uses_prepared(self.graph.vertices) }
            }
            Task::ReadGraph { missing, files } => {
                self.have_read(save::read_graph(assignment, &missing, &files).await?)
            }
            Task::ReadPrepared { missing } => {
                if !missing.is_empty() {
                    self.open_input(assignment).await?;
                    self.admit(assignment)?;
                }
                self.have_read(missing)
            }
            Task::Exchange(inventory) => Event::Inventories(assignment.all_gather(inventory).await?),
            Task::Build(inventories) => self.build(assignment, &inventories).await?,
            Task::Plan { partitions, .. } => {
                assert!(
                    partitions.iter().map(|&(id, ())| id).eq(assignment.partitions()),
                    "a member plans with its own partitions"
                );
                self.admit(assignment)?;
                assignment.report(|progress| progress.last_superstep = Some(self.graph.last_superstep));
                Event::Planned
            }
            Task::Restore(restore) => {
                *state = self.restore(assignment, restore).await?;
                self.world.see(Seen::MemberRunning);
                assignment.line.process.spawn(save::run_uploads(assignment.clone(), self.graph));
                Event::Restored(self.position(assignment, state))
            }
            Task::Superstep => self.step(assignment, state).await?,
            Task::Snapshot => Event::SnapshotTaken(Rc::new(state.clone())),
            Task::DropSpools => Event::SpoolsDropped,
            Task::Write => {
                self.world.see(Seen::MemberWriting);
                let parts = self.write(assignment, state).await?;
                self.world.see(Seen::MemberFinished);
                Event::Staged(parts)
            }
        })
    }

    fn plan(&self) -> &JobPlan {
        &self.world.scenario.jobs[self.job]
    }

    fn have_read(&mut self, partitions: Vec<PartitionId>) -> Event {
        self.numbering = self.numbering.or(partitions.first().map(|_| NUMBERING));
        Event::GraphRead {
            numbering: self.numbering,
            partitions: partitions.into_iter().map(|id| (id, ())).collect(),
        }
    }

    async fn build(&mut self, assignment: &Assignment, inventories: &[Inventory]) -> Result<Event> {
        self.read_input(assignment).await?;
        self.numbering = Some(NUMBERING);
        assignment.tell(Event::Surveyed(NUMBERING));
        self.admit(assignment)?;
        assignment.round(Vec::new(), false).await?;
        let wanted = inventory::wanted(inventories, &assignment.plan.owners, NUMBERING);
        for id in assignment.partitions().filter(|id| wanted[id.index()]) {
            assignment.tell(Event::PartitionBuilt(id, ()));
        }
        Ok(Event::Built)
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

    async fn restore(&self, assignment: &Assignment, restore: Option<Restore<Data>>) -> Result<File> {
        let state = match restore {
            Some(restore) => save::restore(assignment, restore).await?,
            None => File {
                superstep: 0,
                vertices: assignment.partitions().map(|id| self.graph.initial(id)).collect(),
            },
        };
        assignment.round(Vec::new(), false).await?;
        Ok(state)
    }

    async fn step(&self, assignment: &Assignment, state: &mut File) -> Result<Event> {
        let began = assignment.line.process.now();
        assignment.work_for(self.plan().superstep_time).await?;
        let sent = state.vertices.iter_mut().flat_map(|vertex| self.graph.compute(state.superstep, vertex));
        let vote = assignment.line.member.borrow().vote(assignment.plan.attempt);
        let exchange = assignment.round(sent.collect(), vote).await?;
        for (target, message) in exchange.messages {
            if let Ok(index) = state.vertices.binary_search_by_key(&target, |vertex| vertex.id) {
                state.vertices[index].inbox = state.vertices[index].inbox.wrapping_add(message);
            }
        }
        state.superstep += 1;
        self.world.see(Seen::Superstep);
        assignment.report(|progress| {
            progress.own.timing.supersteps += 1;
            progress.own.timing.superstep_micros +=
                (assignment.line.process.now() - began).as_micros() as u64;
        });
        let is_unanimous = exchange.ayes == assignment.plan.members as usize;
        Ok(Event::Stepped { position: self.position(assignment, state), is_unanimous })
    }

    fn position(&self, assignment: &Assignment, state: &File) -> Position {
        checks::state_reached(&assignment.line.process, self.graph.job, state);
        let finished = state.superstep > self.graph.last_superstep;
        Position { superstep: state.superstep, finished, ..Position::default() }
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
