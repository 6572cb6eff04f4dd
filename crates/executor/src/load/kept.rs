//! What loading does for a job whose workers keep a prepared graph from one job to the next.

use std::sync::Arc;

use lockstep_engine::{PagedPartition, ReplicaKey, Result};
use lockstep_formats::prepared::PartitionReader;
use lockstep_protocol::{InputSpec, PartitionId};
use xxhash_rust::xxh3::xxh3_128;

use super::read::read_listing;
use super::{Loader, Survey, numbering_of};
use crate::member::{Assignment, Event, Need};
use crate::storage::failure;

impl Loader {
    /// Returns a hash of all that decides the loaded graph, if that is a prepared one as it stands. It covers the id that the
    /// graph was given when it was prepared, and the versions of its files.
    pub fn prepared_key(&self, assignment: &Assignment) -> Result<Option<ReplicaKey>> {
        if !self.uses_prepared {
            return Ok(None);
        }
        let listing =
            assignment.retry(Need::Essential, || read_listing(assignment, &self.store, &self.job))?;
        let options = InputSpec {
            seeds: None,
            skips_missing_seeds: false,
            targets: None,
            pairs: None,
            ..self.job.spec.input.clone()
        };
        let all = (listing.prepared_folder(), options, self.layout.both_ways, self.spools.keep_weights());
        Ok(Some(xxh3_128(&postcard::to_stdvec(&all).expect("these are plain data"))))
    }

    /// Takes the place of reading the `missing` partitions, in an attempt that has the kept graph. It reads only the survey.
    pub fn pass_over(&mut self, assignment: &Assignment, missing: &[PartitionId]) -> Result<Event> {
        let survey = assignment.retry(Need::Essential, || {
            let listing = read_listing(assignment, &self.store, &self.job)?;
            let folder = listing.prepared_folder().expect("only a prepared graph is kept");
            let reader = PartitionReader::open(folder, &[]);
            reader.and_then(|it| it.survey(Survey::from_prepared_bytes)).map_err(failure::of_input)
        })?;
        let survey = self.survey.insert(Arc::new(survey));
        let placeholder = Arc::new(PagedPartition::placeholder(&survey.partitioning, self.budget.pager)?);
        let partitions = missing.iter().map(|&id| (id, placeholder.clone())).collect();
        Ok(Event::GraphRead { numbering: Some(numbering_of(survey)), partitions })
    }
}
