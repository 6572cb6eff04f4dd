//! Performs the state machine's tasks, from links to parts of the output.

use std::cell::Cell;
use std::rc::Rc;

use lockstep_control::io::{Operation, StoreCall};
use lockstep_protocol::{Activity, FailureReason, Part, PartitionId, Position, Seal, Staged, Totals};
use lockstep_recovery::inventory::{self, Inventory, Numbering};
use lockstep_recovery::{Item, Member, Need, Outcome, Task};
use lockstep_store::Error as StoreError;

use super::error::of_store;
use super::replay::Replayer;
use super::{Assignment, ControlChannel, Data, Error, Event, Result, replicas, save};
use crate::checks;
use crate::coverage::Seen;
use crate::graph::{File, Graph};
use crate::scenario::{FOOTPRINT, JobPlan};
use crate::world::{World, storage};

/// The vertices here always keep their ids.
const NUMBERING: Numbering = Numbering(None);

/// A member with this many partitions takes the time that the scenario gives for a superstep.
const USUAL_PARTITIONS: u32 = 16;

pub struct Executor {
    world: Rc<World>,
    job: usize,
    graph: Graph,
    /// This is `None` until it has read or built a partition.
    numbering: Option<Numbering>,
    /// Whether it has said of the present plan that it need not serve any superstep.
    only_writes: bool,
    replayer: Replayer,
}

impl Executor {
    pub fn new(control_channel: &ControlChannel) -> Executor {
        let (world, setup) = (control_channel.process.world.clone(), &control_channel.job);
        let job = world.scenario.job_of(&setup.spec);
        let last_superstep = world.scenario.jobs[job].last_superstep;
        let graph = Graph { job: setup.key, vertices: setup.partitions, last_superstep };
        Executor { world, job, graph, numbering: None, only_writes: false, replayer: Replayer::default() }
    }

    pub async fn run(&mut self, assignment: &Rc<Assignment>) -> Result<()> {
        let mut state = File { superstep: 0, vertices: Vec::new() };
        let outcome = self.perform_tasks(assignment, &mut state).await;
        match outcome {
            Ok(()) | Err(Error::Interrupted | Error::FailureReason(FailureReason::Unreachable(_))) => {
                self.replayer.suspend(assignment, self.graph, &state)
            }
            Err(_) => self.replayer = Replayer::default(),
        }
        outcome
    }

    async fn perform_tasks(&mut self, assignment: &Rc<Assignment>, state: &mut File) -> Result<()> {
        let began = assignment.control_channel.process.now();
        while let Some(task) = assignment.next(Member::poll_task).await {
            let event = self.perform(assignment, task, state).await?;
            if let Event::Restored(_) = event {
                let micros = (assignment.control_channel.process.now() - began).as_micros() as u64;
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
        if let Task::ReadGraph { .. } | Task::ReadPrepared { .. } | Task::Build(_) = task {
            checks::loading(&assignment.control_channel.process, self.graph.job, assignment.plan.attempt);
        }
        if let Task::Superstep | Task::Write = task {
            checks::computing(&assignment.control_channel.process, self.graph.job, assignment.plan.attempt);
        }
        Ok(match task {
            Task::Link => {
                assignment.wait_until_linked().await?;
                let (routes, rank, owned) =
                    (&assignment.routes, assignment.rank, assignment.partitions().count());
                let holders = routes.holders(rank, owned, |_| true);
                let uses_prepared = self.plan().uses_prepared(self.graph.vertices);
                Event::Linked { uses_prepared, holders, capacity: usize::MAX }
            }
            Task::Adopt(copies) => self.adopt(copies),
            Task::Transfer(outgoing) => replicas::transfer(assignment, outgoing).await?,
            Task::Copy(outgoing) => replicas::copy(assignment, outgoing).await?,
            Task::Conclude(outcome) => {
                Event::Concluded(assignment.all_reduce(outcome, Outcome::merge).await?)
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
            Task::Plan { partitions, only_writes } => {
                self.only_writes = only_writes;
                assert!(
                    only_writes || partitions.iter().map(|&(_, id)| id).eq(assignment.partitions()),
                    "a member plans with its own partitions"
                );
                self.admit(assignment)?;
                assignment.report(|progress| progress.last_superstep = Some(self.graph.last_superstep));
                Event::Planned
            }
            Task::Restore => {
                let superstep_time = self.plan().superstep_time;
                *state = self.restore(assignment).await?;
                while !self.replayer.catch_up(assignment, self.graph, superstep_time, state).await? {
                    *state = self.restore(assignment).await?;
                }
                self.world.see(Seen::MemberRunning);
                assignment.control_channel.process.spawn(save::run_uploads(assignment.clone(), self.graph));
                Event::Restored(self.position(assignment, state))
            }
            Task::Superstep => {
                assert!(!self.only_writes, "a plan that was made for writing runs no superstep");
                self.step(assignment, state).await?
            }
            Task::Checkpoint(segment) => {
                assignment.is_saving_checkpoint.set(true);
                let disk = &assignment.control_channel.disk;
                assignment.is_saving_checkpoint.set(true);
                assignment.work_for(self.world.scenario.copy_time).await?;
                assignment.is_saving_checkpoint.set(false);
                assignment.wait_for(|| (!disk.worker.is_paused()).then_some(())).await?;
                if disk.worker.is_alive() {
                    disk.put(segment.into(), Rc::new(state.clone()));
                    assignment.is_saving_checkpoint.set(false);
                }
                Event::CheckpointWritten
            }
            Task::DropSpools => Event::SpoolsDropped,
            Task::Write => {
                self.world.see(Seen::MemberWriting);
                let staged = self.write(assignment, state).await?;
                self.world.see(Seen::MemberFinished);
                Event::Staged(staged)
            }
        })
    }

    fn plan(&self) -> &JobPlan {
        &self.world.scenario.jobs[self.job]
    }

    fn adopt(&mut self, copies: Vec<(Item, Item)>) -> Event {
        let mut partitions = Vec::new();
        for copy in copies {
            match copy {
                (_, Item::Survey) => self.numbering = Some(NUMBERING),
                (Item::Graph(named), Item::Graph(id)) if self.numbering.is_some() => {
                    self.world.see(Seen::PartitionAdopted);
                    partitions.push((named, id));
                }
                _ => {}
            }
        }
        Event::Adopted { numbering: self.numbering, partitions }
    }

    fn have_read(&mut self, partitions: Vec<PartitionId>) -> Event {
        self.numbering = self.numbering.or(partitions.first().map(|_| NUMBERING));
        Event::GraphRead {
            numbering: self.numbering,
            partitions: partitions.into_iter().map(|id| (id, id)).collect(),
        }
    }

    async fn build(&mut self, assignment: &Assignment, inventories: &[Inventory]) -> Result<Event> {
        let began = assignment.control_channel.process.now();
        self.read_input(assignment).await?;
        self.numbering = Some(NUMBERING);
        assignment.tell(Event::Surveyed(NUMBERING));
        self.admit(assignment)?;
        let shuffle_began = assignment.control_channel.process.now();
        assignment.barrier().await?;
        let wanted = inventory::wanted(inventories, &assignment.plan.owners, NUMBERING);
        for id in assignment.partitions().filter(|id| wanted[id.index()]) {
            assignment.tell(Event::PartitionBuilt(id, id));
        }
        let now = assignment.control_channel.process.now();
        Ok(Event::Built { rebuilding: now - began, shuffling: now - shuffle_began })
    }

    async fn open_input(&self, assignment: &Assignment) -> Result<()> {
        let ControlChannel { process, job, resources, .. } = &*assignment.control_channel;
        self.world.see(Seen::InputRead);
        let read = async || {
            let listing =
                storage::get(process, &resources.store_url, &job.listing).await.map_err(of_store)?;
            storage::perform(process, Operation::CheckInput { listing, ignore_fstab: false }).await.map_err(
                |error| match error {
                    StoreError::Refused(change) => Error::FailureReason(FailureReason::Fatal(change.into())),
                    error => of_store(error),
                },
            )
        };
        assignment.retry(Need::Essential, read).await.map(drop)
    }

    async fn read_input(&self, assignment: &Assignment) -> Result<()> {
        self.open_input(assignment).await?;
        if assignment.control_channel.node.scratch_faults.get() > 0 {
            return Err(Error::FailureReason(FailureReason::Unfit("its scratch disk is full".to_owned())));
        }
        assignment.work_for(self.plan().load_time).await?;
        assignment.report(|progress| progress.loaded_fraction = 0.5);
        Ok(())
    }

    fn admit(&self, assignment: &Assignment) -> Result<()> {
        assignment.report(|progress| progress.own.footprint = Some(FOOTPRINT));
        let need_bytes =
            FOOTPRINT.fixed_bytes + assignment.partitions().count() as u64 * FOOTPRINT.partition_bytes;
        if need_bytes > assignment.control_channel.resources.memory_bytes {
            self.world.see(Seen::OutOfMemory);
            return Err(Error::FailureReason(FailureReason::OutOfMemory(FOOTPRINT)));
        }
        Ok(())
    }

    async fn restore(&self, assignment: &Assignment) -> Result<File> {
        let resumed_from = assignment.plan.resume_from.as_ref().map(|from| from.checkpoint.id());
        checks::restoring(
            &assignment.control_channel.process,
            self.graph.job,
            assignment.plan.attempt,
            resumed_from,
        );
        match &assignment.plan.resume_from {
            Some(from) => save::fetch(assignment, from).await,
            None => Ok(File {
                superstep: 0,
                vertices: assignment.partitions().map(|id| self.graph.initial(id)).collect(),
            }),
        }
    }

    async fn step(&mut self, assignment: &Assignment, state: &mut File) -> Result<Event> {
        let began = assignment.control_channel.process.now();
        self.work_on_superstep(assignment).await?;
        assignment.send_bulk().await?;
        let vote =
            || assignment.control_channel.drive(|member, now| member.vote(now, assignment.plan.attempt));
        let is_unanimous = self.replayer.step(assignment, self.graph, state, vote).await?;
        assignment.blocked_since.set(None);
        self.world.see(Seen::Superstep);
        assignment.report(|progress| {
            progress.own.timing.supersteps += 1;
            progress.own.timing.superstep_micros +=
                (assignment.control_channel.process.now() - began).as_micros() as u64;
        });
        Ok(Event::Stepped { position: self.position(assignment, state), is_unanimous })
    }

    /// Where speeds count, a superstep takes longer with more partitions and on a slow host, and is reported so.
    async fn work_on_superstep(&self, assignment: &Assignment) -> Result<()> {
        let ControlChannel { process, node, .. } = &*assignment.control_channel;
        if !self.world.scenario.has_speeds() {
            return assignment.work_for(self.plan().superstep_time).await;
        }
        let (began, work) = (process.now(), assignment.partitions().count() as u32);
        assignment
            .work_for(self.plan().superstep_time * work / USUAL_PARTITIONS * node.slowness.get())
            .await?;
        assignment.report(|progress| {
            progress.own.busy += process.now() - began;
            progress.own.work += u64::from(work);
        });
        Ok(())
    }

    fn position(&self, assignment: &Assignment, state: &File) -> Position {
        checks::state_reached(
            &assignment.control_channel.process,
            self.graph.job,
            &self.replayer.caught_up(state),
        );
        let finished = state.superstep > self.graph.last_superstep;
        let totals = Totals { vertices: self.graph.vertices.into(), ..Totals::default() };
        Position { superstep: state.superstep, finished, totals }
    }

    async fn write(&self, assignment: &Assignment, state: &File) -> Result<Staged> {
        let ControlChannel { process, job, .. } = &*assignment.control_channel;
        let prefix = lockstep_store::outputs::tries_prefix(assignment.plan.attempt, assignment.plan.author);
        let (first, tries) = (state.vertices[0].id.0, Cell::new(0));
        let put = async || {
            tries.update(|count| count + 1);
            let name = format!("{prefix}{}/part-{first:05}.tsv", tries.get());
            assignment.work_for(self.plan().superstep_time).await?;
            let call = StoreCall::Put(state.encode().into());
            storage::call(process, &job.staging.url, &name, call).await.map_err(of_store)?;
            let is_upload = process.world.scenario.stores_are_remote && first > 0;
            let upload_checksum = is_upload.then(|| xxhash_rust::xxh3::xxh3_64(&state.encode()));
            let seal = (!is_upload).then(|| Seal {
                version: String::new(),
                checksum: xxhash_rust::xxh3::xxh3_64(&state.encode()),
            });
            let origin = Some(format!("{}/{name}", job.staging.url));
            Ok(Staged {
                parts: vec![Part {
                    path: name,
                    bytes: state.encode().len() as u64,
                    seal,
                    origin,
                    upload_checksum,
                }],
                partitions: state.partitions(),
                rows: state.vertices.len() as u64,
                ..Staged::default()
            })
        };
        assignment.retry(Need::Essential, put).await
    }
}
