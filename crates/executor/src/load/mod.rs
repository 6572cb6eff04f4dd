//! Performs the tasks that get a member the partitions that it lacks: from its peers, from the saved or prepared
//! graph, from their fragments (`protection.rs`), or from the input by way of its peers' spools.
//!
//! A *spool* is a split's parsed edges, cached on scratch. The *survey* is the sampling of edges that chooses the partitioning.
//! *Holders* are the peers that get copies of this member's partitions if it leaves, and to *adopt* a copy is to decode it for use.
//!
//! The first load is no special case: it is the attempt in which every partition is missing.
//! [`Loader::build_missing`] has its stages in order: `read/` with `subgraph/`, `survey.rs`, perhaps `renumber/`,
//! `shuffle.rs` and `build.rs`. In a job that only folds over components, `contract.rs` replaces the last two.
//!
//! Invariant: once the partitions are loaded, all members have the same survey. The state machine is told whenever
//! a member's survey changes, and drops the partitions of another numbering.

mod arrivals;
mod build;
mod changed;
mod contract;
mod early_refusal;
mod kept;
mod partitions;
mod prepared;
mod progress;
mod protection;
mod read;
mod renumber;
mod rough_survey;
mod share;
mod shuffle;
mod string_survey;
mod subgraph;
mod survey;
pub mod tables;
mod waves;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use lockstep_engine::{Error, Links, PagedPartition, Result};
use lockstep_graph::{OriginalIds, Partition};
use lockstep_program::Weights;
use lockstep_protocol::{Activity, Attempt, InputWeights, JobSetup, Layout, PartitionId, Resources};
use lockstep_recovery::inventory::{self, Inventory, Numbering};
use lockstep_recovery::{InputCosts, Item};
use lockstep_store::Store;
pub use partitions::Partitions;

use self::build::UsersIds;
pub use self::changed::ChangedGraphLoader;
pub use self::read::SpoolMap;
pub use self::read::StringNumbers;
use self::read::{SpoolEvictor, Spools};
use self::renumber::{Finished, Renumbered};
use self::share::{Share, TakeChunk};
use self::shuffle::Outgoing;
pub use self::subgraph::Repeats;
use self::subgraph::{Merging, Sieve};
use self::survey::Surveyor;
pub use self::survey::{RenumberingMethod, Survey};
use self::waves::Waves;
use crate::fragments::{Fragments, Subject};
use crate::member::{Assignment, Event, Task};
use crate::memory::{self, Budget};
use crate::replicas::{self, Replica};
use crate::save;

/// So many members take long enough to start and to link that reading should not wait for it.
const LEAST_SLOWLY_LINKED: usize = 32;

pub struct Loader {
    job: Arc<JobSetup>,
    store: Store,
    pub segments: save::Segments,
    budget: Budget,
    layout: Layout,
    /// The job is known to take this many supersteps, which decides whether renumbering pays.
    supersteps: u64,
    /// Whether partitions come from the prepared input as they are, and none is ever built.
    uses_prepared: bool,
    spools: Spools,
    /// These are of other members' partitions.
    pub fragments: Fragments,
    /// Whether this member's partitions have failed a check, and have not been built since. Their fragments may be as wrong.
    distrusts_fragments: bool,
    evictor: SpoolEvictor,
    survey: Option<Arc<Survey>>,
    waves: Waves,
    /// These are steps of a search for communities that was broken off.
    finished: Finished,
    /// These are the members' latest.
    inventories: Arc<[Inventory]>,
    /// If this attempt has contracted the input, these wait for its superstep 0.
    pub links: Links,
}

impl Loader {
    pub fn new(
        job: Arc<JobSetup>,
        store: Store,
        resources: &Resources,
        layout: Layout,
        supersteps: u64,
        weights: Weights,
        budget: Budget,
    ) -> Loader {
        let layout = Layout { both_ways: layout.both_ways || job.is_undirected(), ..layout };
        let (scratch, segments) =
            (resources.scratch.clone(), save::Segments::new(&job, resources, store.clone()));
        let spools = Spools::new(job.clone(), store.clone(), scratch, weights, layout, budget);
        let fragments = Fragments::new(resources.scratch.clone());
        let evictor = SpoolEvictor::start(spools.by_split(), fragments.clone(), budget);
        evictor.serve(|| false);
        Loader {
            job,
            store,
            segments,
            budget,
            layout,
            supersteps,
            uses_prepared: false,
            spools,
            fragments,
            distrusts_fragments: false,
            evictor,
            survey: None,
            waves: Waves::default(),
            finished: Finished::default(),
            inventories: Arc::default(),
            links: Links::default(),
        }
    }

    /// The members of a wide job's first attempt know their splits without a round, so they read while their links are made.
    /// A job with tables does not, since it must be refused for a bad one before its input is read.
    pub fn read_while_linking(&mut self, assignment: &Assignment) -> Result<()> {
        let (mesh, input) = (&assignment.mesh, &self.job.spec.input);
        let has_tables = input.seeds.is_some() || input.targets.is_some() || input.initial.is_some();
        if mesh.attempt() == Attempt(1)
            && mesh.members() >= LEAST_SLOWLY_LINKED
            && !self.uses_prepared
            && !has_tables
            && !input.removes_vertices()
        {
            assignment.begin(Activity::Read);
            self.spools.fill_alone(assignment)?;
            assignment.begin(Activity::Link);
        }
        Ok(())
    }

    /// Returns the event that ends [`Task::Link`].
    pub fn linked(&self, assignment: &Assignment) -> Event {
        if assignment.resumes_midway() {
            self.evictor.serve(self.segments.asker_for_room(assignment));
        }
        let mesh = &assignment.mesh;
        let (routes, owned) = (mesh.routes(), assignment.partitions().count());
        let holders = routes.holders(mesh.rank(), owned, |_| true);
        let capacity = assignment.footprint().map_or(usize::MAX, |footprint| self.budget.capacity(footprint));
        Event::Linked { uses_prepared: self.uses_prepared, holders, capacity }
    }

    /// Performs one of the tasks between linking and planning.
    pub fn perform(&mut self, assignment: &Assignment, task: Task) -> Result<Event> {
        if !matches!(task, Task::Exchange(_)) {
            self.budget.lend_free_memory_to_pages()?;
        }
        let read = match task {
            Task::Adopt(copies) => return self.adopt(copies),
            Task::Transfer(outgoing) => {
                let survey = self.survey.as_deref();
                memory::lend_to_links(assignment, self.budget.free_bytes());
                return replicas::transfer(&assignment.mesh, &self.budget, survey, outgoing, |item, copy| {
                    assignment.tell(self.adopted(Vec::from_iter(self.decode_partition(item, copy)?)));
                    Ok(())
                });
            }
            Task::ReadGraph { missing, files } => self.decode_or_read(assignment, missing, files)?,
            Task::ReadPrepared { missing } => self.read_prepared(assignment, &missing)?,
            Task::Exchange(inventory) => {
                let mut inventory = Inventory { spooled: self.spools.splits_for_attempt(), ..inventory };
                // Without a checkpoint, the partitions of a contracted graph lack their links.
                if self.budget.contracts && !assignment.resumes_midway() {
                    (inventory.missing, inventory.missing_but_saved) = (assignment.partitions().collect(), 0);
                }
                self.finished.keep_only(&inventory.missing);
                let waves = self.waves.announce(&inventory.missing);
                let claims = self.spools.claims.announce(&inventory.missing);
                let own = (inventory, waves, claims, self.budget.disk.announce());
                let (inventories, waves, claims, occupancies): (Vec<_>, _, _, _) =
                    assignment.mesh.all_gather(own)?.into_iter().collect();
                self.budget.disk.hear(assignment, occupancies);
                self.spools.claims.hear(claims);
                self.waves.hear(waves);
                self.inventories = inventories.into();
                return Ok(Event::Inventories(self.inventories.clone()));
            }
            Task::Build(inventories) => {
                let built = self.recover_or_build(assignment, &inventories);
                // Only a job that prepares a graph has yet to replay its spools.
                if self.job.spec.prepare.is_none() {
                    self.spools.sieve_mut().into_iter().for_each(Sieve::drop_copy);
                }
                return built;
            }
            _ => unreachable!("this task is no part of loading"),
        };
        Ok(Event::GraphRead {
            numbering: self.survey.as_deref().map(numbering_of),
            partitions: read.into_iter().map(|(id, partition)| (id, Arc::new(partition))).collect(),
        })
    }

    /// The survey sorts first among the `copies`, and the partitions need it.
    fn adopt(&mut self, copies: Vec<(Item, Arc<Replica>)>) -> Result<Event> {
        let mut partitions = Vec::new();
        for (item, copy) in copies {
            match item {
                Item::Survey => {
                    let survey = replicas::decode(item, &copy, Survey::from_bytes);
                    self.survey = self.survey.take().or(survey.map(Arc::new));
                }
                Item::Graph(_) => partitions.extend(self.decode_partition(item, &copy)?),
            }
        }
        Ok(self.adopted(partitions))
    }

    /// Returns `None` unless the copy is sound, and is of a partition that fits this member's survey.
    fn decode_partition(
        &self,
        item: Item,
        copy: &Replica,
    ) -> Result<Option<(PartitionId, Arc<PagedPartition>)>> {
        let (Item::Graph(id), Some(survey)) = (item, &self.survey) else { return Ok(None) };
        let partition = replicas::decode(item, copy, |bytes| survey.take_partition(bytes));
        partition.map(|partition| Ok((id, Arc::new(self.page(partition, survey)?)))).transpose()
    }

    fn page(&self, partition: Partition, survey: &Survey) -> Result<PagedPartition> {
        PagedPartition::new(partition, &survey.partitioning, self.budget.pager)
    }

    /// Whether the partitions have other ids than the input.
    fn has_new_ids(&self, survey: &Survey) -> bool {
        survey.renumbering.is_some() || self.job.spec.input.ids.are_strings()
    }

    fn adopted(&self, partitions: Partitions) -> Event {
        Event::Adopted { numbering: self.survey.as_deref().map(numbering_of), partitions }
    }

    /// Tells all members what a later rebuild needs to know of the input. All call this together, once they have planned.
    pub fn review_input(&mut self, assignment: &Assignment) -> Result<InputCosts> {
        let (partitioning, has_new_ids) = (&self.survey().partitioning, self.has_new_ids(self.survey()));
        let partitions = if has_new_ids { Vec::new() } else { self.spools.main_partitions(partitioning) };
        let own = (self.spools.input_costs(partitioning), partitions);
        let (costs, partitions) = assignment.mesh.all_reduce(own, |mut one, other| {
            one.1.extend(other.1);
            (one.0.merge(other.0), one.1)
        })?;
        self.spools.claims.learn(partitions);
        Ok(costs)
    }

    pub fn survey(&self) -> &Arc<Survey> {
        self.survey.as_ref().expect("it comes with any partition")
    }

    /// Spools all of the input, whether or not a partition is missing, and gives this member's splits.
    /// If it has no weights, then neither will the partitions. All members call this together.
    pub fn spool_input(&mut self, assignment: &Assignment) -> Result<(Vec<usize>, InputWeights)> {
        let spooled = assignment.mesh.all_gather(self.spools.splits())?;
        let spooled: Vec<&[usize]> = spooled.iter().map(Vec::as_slice).collect();
        self.spools.prepare_sieve(assignment, &spooled)?;
        let splits = string_survey::fill(assignment, &self.budget, self.layout, &mut self.spools, &spooled)?;
        let weights = assignment.mesh.all_reduce(self.spools.input_weights(&splits), Ord::max)?;
        if weights == InputWeights::Absent {
            self.spools.ignore_weights();
            self.budget.ignore_weights();
        }
        Ok((splits, weights))
    }

    pub fn spools(&self) -> &Spools {
        &self.spools
    }

    pub fn budget(&self) -> Budget {
        self.budget
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// How many the partitions have of each edge of the user's graph: a layout may ask for reversed ones.
    pub fn copies_of_edge(&self) -> u64 {
        if self.layout.both_ways && !self.job.is_undirected() { 2 } else { 1 }
    }

    /// They are of no use once the store has the graph.
    pub fn drop_spools(&mut self) {
        self.spools.clear();
        self.drop_small_fragments();
    }

    /// If an attempt's `outcome` is that the graph is wrong, this drops all that was made of the input. The next attempt loads anew.
    pub fn forget_if_wrong(&mut self, assignment: &Assignment, outcome: &Result<()>) {
        if let Err(Error::WrongGraph(why)) = outcome {
            tracing::error!(
                "{why}, which is a fault of the hardware or of Lockstep; this worker loads its share anew"
            );
            self.spools.clear();
            self.fragments.clear();
            (self.survey, self.waves) = (None, Waves::default());
            self.distrusts_fragments = true;
            assignment.tell(Event::GraphForgotten);
        }
    }

    /// The input must be open. Repeated edges change no component, so a job that contracts its graph keeps them.
    fn merging(&self) -> Merging {
        match self.copies_of_edge() {
            _ if !self.spools.input().is_distinct || self.budget.contracts => Merging::Nowhere,
            1 => Merging::InBuilder,
            _ if read::has_undirected_program(&self.job, self.layout.both_ways) => Merging::InBuilder,
            _ => Merging::BeforeShuffle,
        }
    }

    /// All members call this together, even those that lack nothing, since they have edges for the others.
    fn build_missing(&mut self, assignment: &Assignment, inventories: &[Inventory]) -> Result<Event> {
        assignment.begin(Activity::Read);
        let spooled: Vec<&[usize]> = inventories.iter().map(|inventory| &inventory.spooled[..]).collect();
        self.spools.prepare_sieve(assignment, &spooled)?;
        let splits = if inventory::survey_holder(inventories).is_none() && !assignment.resumes_midway() {
            early_refusal::run(assignment, &self.budget, self.layout, &mut self.spools, &spooled)?;
            string_survey::fill(assignment, &self.budget, self.layout, &mut self.spools, &spooled)?
        } else {
            self.spools.fill(assignment, &spooled)?
        };

        assignment.begin(Activity::Survey);
        let begun = Instant::now();
        let (spools, budget, layout) = (&self.spools, &self.budget, self.layout);
        let (numbers, strings) = StringNumbers::agree(assignment, budget, spools, &splits)?;
        let merging = self.merging();
        let repeats = match merging {
            Merging::BeforeShuffle => Repeats::find(assignment, budget, (spools, &splits, &numbers), false)?,
            _ => Repeats::default(),
        };
        let replay = |split, take: TakeChunk| {
            let (numbers, mut repeats) = (numbers.of(split)?, repeats.of(split)?);
            spools.replay(assignment, split, &mut |chunk| {
                repeats.remove_from(chunk, layout.both_ways);
                take(numbers.apply(chunk))
            })
        };
        let share = Share { splits: &splits, replay: &replay };
        let left_out = repeats.count() << u32::from(layout.both_ways);
        let surveyor =
            Surveyor { assignment, job: &self.job, budget, spools, share, layout, repeats: left_out };
        let (survey, renumbered, original_ids) = self.agree_on_survey(&surveyor, inventories)?;
        assignment.tell(Event::Surveyed(numbering_of(&survey)));
        let survey = self.survey.insert(Arc::new(survey)).clone();
        let wanted = inventory::wanted(inventories, &assignment.plan.owners, numbering_of(&survey));
        // What is built again may replace a wrong partition.
        self.fragments.release(|it| matches!(it.subject, Subject::Graph(_)) && wanted[it.partition.index()]);
        if budget.contracts {
            let links = contract::run(&surveyor, &survey, &wanted, strings)?;
            self.links = if assignment.resumes_midway() { Links::default() } else { links };
            return Ok(Event::Built { rebuilding: begun.elapsed(), shuffling: begun.elapsed() });
        }
        let (strings, room) = strings
            .admitted_by(assignment, spools, |bytes| budget.admit_surveyed(assignment, &survey, bytes))?;

        assignment.begin(Activity::Shuffle);
        let shuffle_begun = Instant::now();
        let has_new_ids =
            renumbered.is_some() || spools.input().has_string_ids || merging == Merging::BeforeShuffle;
        let outgoing = Outgoing {
            spools: Some(spools).filter(|_| !renumbered.as_ref().is_some_and(|it| it.has_moved)),
            share: renumbered.as_ref().map_or(share, Renumbered::as_share),
            has_new_ids,
        };
        // New ids may come out differently in the next attempt.
        if has_new_ids {
            self.waves = Waves::default();
        }
        let waves = (!has_new_ids).then_some(&mut self.waves);
        let shuffled =
            shuffle::run(assignment, budget.pager, &room, outgoing, &survey.partitioning, &wanted, waves)?;
        // Building needs their memory.
        drop(renumbered);
        self.finished.clear();
        drop((numbers, repeats));
        // A sorted input is hardly shuffled. Unless it needs new ids, saving it would take at least as long as a rebuild.
        let shuffling = if has_new_ids { shuffle_begun } else { begun }.elapsed();
        let built = Event::Built { rebuilding: begun.elapsed(), shuffling };

        assignment.begin(Activity::Build);
        build::run(
            assignment,
            &survey.partitioning,
            (room.builders, (merging == Merging::InBuilder).then_some(f64::min)),
            Some(spools),
            shuffled,
            UsersIds { original_ids, strings },
            |id, partition| {
                assignment.tell(Event::PartitionBuilt(
                    id,
                    Arc::new(PagedPartition::new(partition, &survey.partitioning, self.budget.pager)?),
                ));
                Ok(())
            },
        )?;
        Ok(built)
    }

    /// Takes the survey that most members have, or makes one that fits the store's checkpoint. With a renumbered one come this member's
    /// share under the new ids, and its partitions' names.
    fn agree_on_survey<'a>(
        &self,
        surveyor: &Surveyor<'a>,
        inventories: &[Inventory],
    ) -> Result<(Survey, Option<Renumbered<'a>>, BTreeMap<PartitionId, OriginalIds>)> {
        let (mesh, share) = (&surveyor.assignment.mesh, surveyor.share);
        let (survey, method, is_decided) = match inventory::survey_holder(inventories) {
            Some(holder) => {
                let survey = survey::of_holder(mesh, inventories, holder, self.survey.as_deref())?;
                surveyor.check_same_input(&survey)?;
                let method = survey.method;
                (survey, method, true)
            }
            None => {
                let (survey, sample) = surveyor.of_input()?;
                let saved = match &surveyor.assignment.plan.resume_from {
                    Some(from) => {
                        let own =
                            self.segments.read_renumbering_method(surveyor.assignment, &self.budget, from)?;
                        mesh.all_reduce(own, Option::or)?
                    }
                    None => None,
                };
                match saved {
                    Some(method) => (survey, method, true),
                    None => {
                        let (layout, supersteps) = (self.layout, self.supersteps);
                        let method = renumber::choose_method(
                            mesh,
                            layout,
                            supersteps,
                            self.budget.limit_bytes(),
                            &survey.partitioning,
                            &sample,
                            share,
                        )?;
                        (survey, method, false)
                    }
                }
            }
        };
        // A checkpoint is of no use under other ids.
        let is_needed = is_decided && surveyor.assignment.resumes_midway();
        if let Some(method) = method
            && let Some(outcome) = renumber::run(
                surveyor,
                &survey,
                method,
                is_needed,
                self.keeping(surveyor.assignment, &survey),
            )?
        {
            return Ok((outcome.survey, Some(outcome.share), outcome.original_ids));
        }
        self.finished.clear();
        // The renumbering was given up, so a survey of the new ids is useless.
        let survey = if survey.renumbering.is_some() { surveyor.of_input()?.0 } else { survey };
        Ok((survey, None, BTreeMap::new()))
    }
}

pub fn numbering_of(survey: &Survey) -> Numbering {
    Numbering(survey.renumbering.map(|renumbering| renumbering.0))
}
