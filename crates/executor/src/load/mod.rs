//! Gets this member's partitions, each from the cheapest place that has it: its own memory, the saved
//! graph, or the input by way of its peers' spools.
//!
//! The first load is no special case: it is the attempt in which every partition is missing.

mod deal;
mod shuffle;
mod spool;
mod survey;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use lockstep_engine::{Error, Result, parallel_map_on};
use lockstep_graph::{BuildError, Builder, Partition};
use lockstep_program::Weights;
use lockstep_protocol::{Activity, JobSetup, Layout, PartitionId};
use lockstep_store::Store;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::spool::Spools;
pub use self::survey::Survey;
use crate::assignment::Assignment;
use crate::memory::Budget;
use crate::save::{self, Unsaved};

pub type Partitions = Vec<(PartitionId, Arc<Partition>)>;

pub struct Loader {
    job: Arc<JobSetup>,
    store: Store,
    budget: Budget,
    layout: Layout,
    spools: Spools,
    survey: Option<Arc<Survey>>,
    held: BTreeMap<PartitionId, Held>,
}

#[derive(Clone)]
pub struct Held {
    pub partition: Arc<Partition>,
    pub saved: Arc<AtomicBool>,
}

/// What each member has, and lacks, at the start of an attempt.
#[derive(Serialize, Deserialize)]
struct Inventory {
    has_survey: bool,
    missing: Vec<PartitionId>,
    spooled: Vec<usize>,
}

/// A stage of loading, as a stretch of the progress bar.
pub struct Stage<'a> {
    assignment: &'a Assignment,
    fractions: (f64, f64),
    steps: usize,
    done: AtomicUsize,
}

impl<'a> Stage<'a> {
    fn new(assignment: &'a Assignment, fractions: (f64, f64), steps: usize) -> Self {
        Stage { assignment, fractions, steps, done: AtomicUsize::new(0) }
    }

    fn step(&self) {
        let ((from, to), done) = (self.fractions, self.done.fetch_add(1, Ordering::Relaxed) + 1);
        self.assignment.report(|progress| {
            progress.loaded_fraction = from + (to - from) * done as f64 / self.steps as f64
        });
    }
}

const READING: (f64, f64) = (0.0, 0.35);
const SHUFFLING: (f64, f64) = (0.35, 0.6);
const BUILDING: (f64, f64) = (0.6, 0.9);

impl Loader {
    pub fn new(
        job: Arc<JobSetup>,
        store: Store,
        scratch: PathBuf,
        layout: Layout,
        weights: Weights,
        budget: Budget,
    ) -> Loader {
        let spools = Spools::new(job.clone(), store.clone(), scratch, weights, layout.both_ways);
        Loader { job, store, budget, layout, spools, survey: None, held: BTreeMap::new() }
    }

    /// All members call this together.
    pub fn acquire(&mut self, assignment: &Assignment) -> Result<(Arc<Survey>, Partitions)> {
        self.held.retain(|partition, _| assignment.plan.owners[partition.index()] == assignment.mesh.rank());
        let missing = self.missing(assignment);
        let saved = save::read_graph(assignment, &self.store, &self.budget, &missing, &mut self.survey)?;
        self.held.extend(saved.into_iter().map(|(id, partition)| (id, Held::new(partition, true))));
        let inventory = Inventory {
            has_survey: self.survey.is_some(),
            missing: self.missing(assignment),
            spooled: self.spools.splits(),
        };
        let inventories = assignment.mesh.all_gather(inventory)?;
        if inventories.iter().any(|inventory| !inventory.missing.is_empty()) {
            self.build_missing(assignment, &inventories)?;
        }
        let survey = self.survey.as_ref().expect("it comes with any partition");
        Ok((survey.clone(), self.held.iter().map(|(&id, held)| (id, held.partition.clone())).collect()))
    }

    /// What has been built here and is not in the store yet.
    pub fn unsaved(&self) -> Unsaved {
        let partitions = self.held.iter().filter(|(_, held)| !held.saved.load(Ordering::SeqCst));
        Unsaved {
            survey: self.survey.clone().expect("the graph is loaded"),
            partitions: partitions.map(|(&id, held)| (id, held.clone())).collect(),
        }
    }

    /// Once the whole graph is saved, spools are only of use against damage to it.
    pub fn drop_spools(&mut self) {
        self.spools.clear();
    }

    fn missing(&self, assignment: &Assignment) -> Vec<PartitionId> {
        assignment.partitions().filter(|partition| !self.held.contains_key(partition)).collect()
    }

    fn build_missing(&mut self, assignment: &Assignment, inventories: &[Inventory]) -> Result<()> {
        assignment.begin(Activity::Read);
        let spooled: Vec<&[usize]> = inventories.iter().map(|inventory| &inventory.spooled[..]).collect();
        let splits =
            deal::splits_for(assignment.mesh.rank(), &self.spools.split_costs(assignment)?, &spooled);
        self.spools.fill(assignment, &self.budget, &splits)?;
        assignment.begin(Activity::Survey);

        let survey = match inventories.iter().position(|inventory| inventory.has_survey) {
            Some(holder) => survey::share(&assignment.mesh, holder, self.survey.as_deref())?,
            None => survey::make(
                assignment,
                &self.job,
                &self.budget,
                &self.spools,
                &splits,
                self.layout.split_hubs,
            )?,
        };
        let survey = self.survey.insert(Arc::new(survey)).clone();
        let builders = self.budget.admit_surveyed(assignment, &survey)?;
        assignment.begin(Activity::Shuffle);

        let mut wanted = vec![false; survey.cuts.partitions()];
        inventories
            .iter()
            .flat_map(|inventory| &inventory.missing)
            .for_each(|partition| wanted[partition.index()] = true);
        let missing = self.missing(assignment);
        let pages =
            shuffle::run(assignment, &self.budget, &self.spools, &splits, &survey.cuts, &wanted, &missing)?;
        assignment.begin(Activity::Build);

        // Building is not interrupted: the edges are here now, and the next attempt will want them too.
        let (stage, held) = (Stage::new(assignment, BUILDING, missing.len()), Mutex::new(&mut self.held));
        parallel_map_on(builders, missing.into_iter().zip(pages), |builder: &mut Builder, (id, pages)| {
            let partition = builder.build(&survey.cuts, pages).map_err(|error| match error {
                BuildError::Malformed => Error::malformed_frame(),
                BuildError::TooManyEdges => {
                    Error::fatal(format!("partition {id} has 2^32 edges or more; use more workers"))
                }
            })?;
            held.lock().insert(id, Held::new(partition, false));
            stage.step();
            Ok(())
        })?;
        Ok(())
    }
}

impl Held {
    fn new(partition: Partition, saved: bool) -> Held {
        Held { partition: Arc::new(partition), saved: Arc::new(AtomicBool::new(saved)) }
    }
}
