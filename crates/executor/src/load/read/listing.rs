//! Gets the job's list of input files to its members.
//!
//! The list grows with the cluster, and so does the number of its readers, while one server of the store has to send it. So the
//! members of a wide job each fetch one piece, and gather the others from their peers. See journal/loading-at-width.md.

use std::time::Instant;

use lockstep_engine::{Error, Result};
use lockstep_formats::Listing;
use lockstep_protocol::{FailureReason, JobSetup};
use lockstep_store::Store;

use crate::member::Assignment;
use crate::storage::failure;

/// So many members each fetch the whole list, which takes one request instead of two.
pub(super) const MOST_WHOLE_READERS: usize = 64;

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

/// Returns the `nth` of so many `pieces` of the object at `path`. A failure only makes all members [read it whole](read_listing).
pub(super) fn read_piece(store: &Store, path: &str, nth: usize, pieces: usize) -> Option<Vec<u8>> {
    let (object, mut piece) = (store.head(path).ok()?, Vec::new());
    let [start, end] = [nth, nth + 1].map(|nth| object.bytes * nth as u64 / pieces as u64);
    store.read_range(&object, start..end, &mut piece).ok().map(|()| piece)
}

/// Returns the listing if all of its `pieces` are there and pass its checksum.
pub(super) fn join(pieces: Vec<Option<Vec<u8>>>) -> Option<Listing> {
    Listing::from_bytes(&pieces.into_iter().collect::<Option<Vec<_>>>()?.concat()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_pieces_make_up_the_object() {
        let folder = tempfile::tempdir().unwrap();
        let (store, bytes) =
            (Store::open(folder.path().to_str().unwrap()).unwrap(), Vec::from_iter(0..=200u8));
        store.put("listing", bytes.clone().into()).unwrap();
        for pieces in [1, 7, 201, 800] {
            let read = (0..pieces).flat_map(|nth| read_piece(&store, "listing", nth, pieces).unwrap());
            assert_eq!(Vec::from_iter(read), bytes);
        }
        assert_eq!(read_piece(&store, "gone", 0, 1), None);
        assert!(join(vec![Some(bytes)]).is_none());
    }
}
