//! Gets this member's partitions, each from the cheapest place that has it: its own memory, the saved
//! or prepared graph, or the input by way of its peers' spools.
//!
//! The first load is no special case: it is the attempt in which every partition is missing.
//! [`Loader::build_missing`] has its stages in order: `read/`, `survey.rs`, perhaps `renumber/`,
//! `shuffle.rs` and `build.rs`.
//!
//! Invariant: a member's partitions are all of its survey's renumbering, or lack of one, and once they
//! are acquired all members have the same survey. Whatever is of another is dropped and built again.

mod build;
mod costs;
pub mod initial;
mod inventory;
mod prepared;
mod progress;
mod read;
mod renumber;
mod share;
mod shuffle;
mod survey;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lockstep_engine::{Plan, Result};
use lockstep_graph::{Names, Partition, Renumbering};
use lockstep_program::Weights;
use lockstep_protocol::{Activity, InputWeights, JobSetup, Layout, PartitionId};
use lockstep_store::Store;
use parking_lot::Mutex;

use self::build::UsersIds;
pub use self::costs::GraphCosts;
use self::inventory::Inventory;
pub use self::inventory::survey_holder;
use self::read::{Spools, StringNumbers};
use self::renumber::Renumbered;
use self::share::{Share, TakeChunk};
pub use self::survey::Survey;
use self::survey::Surveyor;
use crate::member::Assignment;
use crate::memory::Budget;
use crate::save::{self, Unsaved};

pub type Partitions = Vec<(PartitionId, Arc<Partition>)>;

pub struct Loader {
    job: Arc<JobSetup>,
    store: Store,
    budget: Budget,
    layout: Layout,
    /// How many the graph is known to be needed for.
    supersteps: u64,
    /// Whether partitions come from the prepared input as they are, and none is ever built.
    uses_prepared: bool,
    spools: Spools,
    survey: Option<Arc<Survey>>,
    held: BTreeMap<PartitionId, Held>,
    /// See [`GraphCosts`].
    rebuilding: Duration,
    saving: Arc<Mutex<Duration>>,
}

#[derive(Clone)]
pub struct Held {
    pub partition: Arc<Partition>,
    pub saved: Arc<AtomicBool>,
}

impl Loader {
    pub fn new(
        job: Arc<JobSetup>,
        store: Store,
        scratch: PathBuf,
        layout: Layout,
        supersteps: u64,
        weights: Weights,
        budget: Budget,
    ) -> Loader {
        let layout = Layout { both_ways: layout.both_ways || job.is_undirected(), ..layout };
        let spools = Spools::new(job.clone(), store.clone(), scratch, weights, layout.both_ways, budget);
        Loader {
            job,
            store,
            budget,
            layout,
            supersteps,
            uses_prepared: false,
            spools,
            survey: None,
            held: BTreeMap::new(),
            rebuilding: Duration::ZERO,
            saving: Arc::default(),
        }
    }

    /// `before_building` is called before any partition is built, which takes all the memory that there is.
    /// All members call this together.
    pub fn acquire(
        &mut self,
        assignment: &Assignment,
        before_building: impl FnOnce(),
    ) -> Result<(Arc<Survey>, Partitions)> {
        self.held.retain(|partition, _| assignment.plan.owners[partition.index()] == assignment.mesh.rank());
        let missing = self.missing(assignment);
        let saved = match self.uses_prepared {
            true => self.read_prepared(assignment, &missing)?,
            false if self.rebuilding_is_quicker(assignment, &missing)? => Vec::new(),
            false => save::read_graph(assignment, &self.store, &self.budget, &missing, &mut self.survey)?,
        };
        self.held.extend(saved.into_iter().map(|(id, partition)| (id, Held::new(partition, true))));
        let inventory = Inventory {
            renumbering: self.survey.as_ref().map(|survey| survey.renumbering),
            missing: self.missing(assignment),
            spooled: self.spools.splits(),
        };
        let inventories = assignment.mesh.all_gather(inventory)?;
        if !inventory::is_complete(&inventories) {
            before_building();
            self.build_missing(assignment, &inventories)?;
        }
        let survey = self.survey.as_ref().expect("it comes with any partition");
        Ok((survey.clone(), self.held.iter().map(|(&id, held)| (id, held.partition.clone())).collect()))
    }

    /// Spools all of the input, whether or not a partition is missing, and gives this member's splits.
    /// If it has no weights, then neither will the partitions. All members call this together.
    pub fn spool_input(&mut self, assignment: &Assignment) -> Result<(Vec<usize>, InputWeights)> {
        let spooled = assignment.mesh.all_gather(self.spools.splits())?;
        let spooled: Vec<&[usize]> = spooled.iter().map(Vec::as_slice).collect();
        let splits = self.spools.fill(assignment, &spooled)?;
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

    /// What has been built here and is not in the store yet.
    pub fn unsaved(&self) -> Unsaved {
        let partitions = self.held.iter().filter(|(_, held)| !held.saved.load(Ordering::SeqCst));
        Unsaved {
            survey: self.survey.clone().expect("the graph is loaded"),
            partitions: partitions.map(|(&id, held)| (id, held.clone())).collect(),
            saving: self.saving.clone(),
        }
    }

    /// Once the whole graph is saved, spools are only of use against damage to it, unless the store is slow.
    pub fn drop_spools(&mut self, members: usize) {
        if !self.graph_costs().favours_rebuilding(1.0 / members as f64) {
            self.spools.clear();
        }
    }

    pub fn graph_costs(&self) -> GraphCosts {
        let has_unsaved = self.held.values().any(|held| !held.saved.load(Ordering::SeqCst));
        GraphCosts { rebuilding: self.rebuilding, saving: *self.saving.lock(), has_unsaved }
    }

    pub fn graph_bytes(&self) -> u64 {
        self.held.values().map(|held| held.partition.heap_bytes() as u64).sum()
    }

    pub fn held(&self) -> impl Iterator<Item = PartitionId> {
        self.held.keys().copied()
    }

    /// `id` must be one of [`Self::held`].
    pub fn partition(&self, id: PartitionId) -> &Partition {
        &self.held[&id].partition
    }

    /// That of the survey, if this member has one.
    pub fn renumbering(&self) -> Option<Option<Renumbering>> {
        self.survey.as_ref().map(|survey| survey.renumbering)
    }

    /// [`Self::renumbering`] must say that there is one.
    pub fn survey(&self) -> &Survey {
        self.survey.as_ref().expect("the caller has checked")
    }

    /// Takes up a peer's survey, and says whether it decodes.
    pub fn adopt_survey(&mut self, bytes: &[u8]) -> bool {
        self.survey = Survey::from_bytes(bytes).map(Arc::new);
        self.survey.is_some()
    }

    /// Takes up a partition from a peer, and says whether it decodes and suits the survey.
    pub fn adopt(&mut self, assignment: &Assignment, id: PartitionId, mut bytes: &[u8]) -> bool {
        let partition = Partition::take(&mut bytes).filter(|it| Some(it.renumbering()) == self.renumbering());
        let Some(partition) = partition else { return false };
        self.held.insert(id, Held::new(partition, self.uses_prepared || is_saved(assignment, id)));
        true
    }

    /// Whether the partitions that members lack are better built again than read. If one of them is not saved, the
    /// members must go through their spools anyway. All members call this together.
    fn rebuilding_is_quicker(&self, assignment: &Assignment, missing: &[PartitionId]) -> Result<bool> {
        let has_unsaved = missing.iter().any(|&id| !is_saved(assignment, id));
        let own = (GraphCosts { has_unsaved, ..self.graph_costs() }, missing.len());
        let (costs, missing) = assignment.mesh.all_reduce(own, |a, b| (a.0.merge(b.0), a.1 + b.1))?;
        let share = missing as f64 / assignment.plan.owners.len() as f64;
        Ok((costs.has_unsaved && !costs.rebuilding.is_zero()) || costs.favours_rebuilding(share))
    }

    fn missing(&self, assignment: &Assignment) -> Vec<PartitionId> {
        assignment.partitions().filter(|partition| !self.held.contains_key(partition)).collect()
    }

    /// All members call this together, even those that lack nothing, since they have edges for the others.
    fn build_missing(&mut self, assignment: &Assignment, inventories: &[Inventory]) -> Result<()> {
        assignment.begin(Activity::Read);
        let spooled: Vec<&[usize]> = inventories.iter().map(|inventory| &inventory.spooled[..]).collect();
        let splits = self.spools.fill(assignment, &spooled)?;

        assignment.begin(Activity::Survey);
        let begun = Instant::now();
        let (spools, budget, layout) = (&self.spools, &self.budget, self.layout);
        let (numbers, strings) = StringNumbers::agree(assignment, budget, spools, &splits)?;
        let replay = |split, take: TakeChunk| {
            spools.replay(assignment, split, &mut |chunk| take(numbers.apply(split, chunk)))
        };
        let share = Share { splits: &splits, replay: &replay };
        let surveyor = Surveyor { assignment, job: &self.job, budget, spools, share, layout };
        let (survey, renumbered, names) = self.agree_on_survey(&surveyor, inventories)?;
        self.held.retain(|_, held| held.partition.renumbering() == survey.renumbering);
        let survey = self.survey.insert(Arc::new(survey)).clone();
        let room = budget.admit_surveyed(assignment, &survey)?;

        assignment.begin(Activity::Shuffle);
        let wanted = inventory::wanted(inventories, &assignment.plan.owners, survey.renumbering);
        let replay = move |split, take: TakeChunk| match &renumbered {
            Some(renumbered) => renumbered.replay(split, take),
            None => (share.replay)(split, take),
        };
        let (share, missing) = (Share { replay: &replay, ..share }, self.missing(assignment));
        let pages = shuffle::run(assignment, budget, &room, share, &survey.cuts, &wanted, &missing)?;
        // Building needs their memory.
        drop(replay);
        drop(numbers);
        self.rebuilding = begun.elapsed();

        assignment.begin(Activity::Build);
        let held = Mutex::new(&mut self.held);
        build::run(
            assignment,
            &survey.cuts,
            room.builders,
            pages,
            UsersIds { names, strings },
            |id, partition| {
                held.lock().insert(id, Held::new(partition, false));
            },
        )
    }

    /// Takes the survey that most members have, or makes one. With a renumbered one come this member's
    /// share under the new ids, and its partitions' names.
    fn agree_on_survey<'a>(
        &self,
        surveyor: &Surveyor<'a>,
        inventories: &[Inventory],
    ) -> Result<(Survey, Option<Renumbered<'a>>, BTreeMap<PartitionId, Names>)> {
        let (mesh, share) = (&surveyor.assignment.mesh, surveyor.share);
        let (survey, grouping) = match survey_holder(inventories.iter().map(|it| it.renumbering)) {
            Some(holder) => {
                let survey = survey::of_holder(mesh, holder, self.survey.as_deref())?;
                let grouping = survey.grouping;
                (survey, grouping)
            }
            None => {
                let (survey, sample) = surveyor.of_input()?;
                let grouping =
                    renumber::prospect(mesh, self.layout, self.supersteps, &survey.cuts, &sample, share)?;
                (survey, grouping)
            }
        };
        if let Some(grouping) = grouping
            && let Some(outcome) = renumber::run(surveyor, &survey, grouping)?
        {
            return Ok((outcome.survey, Some(outcome.share), outcome.names));
        }
        let survey = if survey.renumbering.is_some() { surveyor.of_input()?.0 } else { survey };
        Ok((survey, None, BTreeMap::new()))
    }
}

/// What loading leads to. All members call this together, with what they have acquired.
pub fn agree_on_plan(
    assignment: &Assignment,
    budget: &Budget,
    survey: &Survey,
    partitions: Partitions,
    by_slot: bool,
) -> Result<Plan> {
    let working_bytes = budget.admit_built(assignment, survey, partitions.iter().map(|(_, it)| &**it))?;
    let (cuts, owners) = (survey.cuts.clone(), assignment.plan.owners.to_vec());
    let mut plan = Plan::agree(&assignment.mesh, cuts, owners, partitions, by_slot, working_bytes)?;
    plan.signedness = survey.ids.signedness();
    Ok(plan)
}

fn is_saved(assignment: &Assignment, id: PartitionId) -> bool {
    assignment.plan.graph.iter().any(|file| file.partitions.contains(&id))
}

impl Held {
    fn new(partition: Partition, saved: bool) -> Held {
        Held { partition: Arc::new(partition), saved: Arc::new(AtomicBool::new(saved)) }
    }
}
