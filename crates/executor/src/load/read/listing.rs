//! Reads the list of a job's input files, which was put in the store when the job was submitted.

use std::time::Instant;

use lockstep_engine::{Error, Result};
use lockstep_formats::Listing;
use lockstep_protocol::{FailureReason, JobSetup};
use lockstep_store::Store;

use crate::member::Assignment;
use crate::storage::failure;

pub fn read_listing(assignment: &Assignment, store: &Store, job: &JobSetup) -> Result<Listing> {
    let damaged = |why| Error::FailureReason(FailureReason::ListingDamaged(why));
    let judge = |error| assignment.bad_sectors.judge(Instant::now(), &job.listing, error);
    let bytes = store.get(&job.listing).map_err(judge).map_err(|error| match error {
        lockstep_store::Error::NotFound(_) | lockstep_store::Error::Corrupt(_) => {
            damaged(format!("the job's list of input files is gone: {error}"))
        }
        _ => failure::of_store(error),
    })?;
    Listing::from_bytes(&bytes).map_err(|error| damaged(error.to_string()))
}
