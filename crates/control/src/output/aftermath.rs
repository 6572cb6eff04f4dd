//! Judging an output that a listing shows with a marker, but not as it was verified.
//!
//! The marker is tried only directly after a listing has shown the whole answer, and readers act as soon as it appears. No
//! store says whether a change came just before the marker or after it, so its kind decides. A reader adds files and takes
//! parts away. It puts no other content under a part's name, and it leaves the staging folder alone.
//!
//! Invariant: no verdict removes a part, since a reader may have seen the marker and be halfway through the answer.

use lockstep_protocol::Part;
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::proof::{Listing, is_altered, is_copy_of, unless_vanished};
use super::publication::{Escape, Publication, Setback, published};
use super::published_name;
use super::retry::outlast;
use super::tenure::Tenure;
use crate::io::Io;
use crate::ledger::{Commit, Fingerprint, JobEvent};

/// Returns `Published` if readers' work explains the listing, and otherwise `Spoilt`. Returns nothing if the output is as it
/// was verified, or if its marker says nothing of this commit.
pub(super) async fn judge(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    verified: Fingerprint,
    listing: &Listing,
) -> Result<Option<JobEvent>, Error> {
    let (output, publication) = (&tenure.output, Publication::new(io, tenure, commit, Escape::default()));
    let Some(marker) = listing.get(&output.path_of(SUCCESS)) else { return Ok(None) };
    let spoilt = |why: Error| Ok(Some(JobEvent::Spoilt(lockstep_protocol::abridged(why.to_string()))));
    if publication.fingerprint(listing) == verified {
        return match publication.own_files(listing.clone()).await {
            Err(Setback::Failure(further_part)) => spoilt(further_part),
            _ => Ok(None),
        };
    }
    if tenure.is_late(io, &Object { path: SUCCESS.to_owned(), ..marker.clone() }).await? {
        return Ok(None);
    }
    let mut missing = Vec::new();
    for part in &commit.parts {
        let path = output.path_of(published_name(&part.path));
        match is_sound(io, tenure, listing.get(&path), part).await? {
            Some(true) => {}
            Some(false) => return spoilt(output.intrusion(&path)),
            None => missing.push(&part.path),
        }
    }
    if missing.is_empty() || !tenure.owns_marker(io, marker, commit).await? {
        return Ok(None);
    }
    // A leader that has found a part lost before the marker has deleted the marker's source.
    let staging = output.staging(tenure.key);
    let staged = publication.list(&staging).await?;
    let is_staged = |path: &String| staged.contains_key(&format!("{staging}/{path}"));
    match missing.into_iter().find(|path| !is_staged(path) || !is_staged(&commit.marker)) {
        Some(lost) => {
            let url = output.url_of(&output.path_of(published_name(lost)));
            spoilt(output.incomplete(&Error::NotFound(format!("{url} is missing"))))
        }
        None => Ok(Some(published(verified, marker))),
    }
}

/// Returns `None` if the file is gone.
async fn is_sound(
    io: &Io,
    tenure: &Tenure,
    found: Option<&Object>,
    part: &Part,
) -> Result<Option<bool>, Error> {
    let (output, Some(found)) = (&tenure.output, found) else { return Ok(None) };
    if found.bytes != part.bytes {
        return Ok(Some(false));
    }
    let look = || async {
        if !output.is_on_a_disk() && part.origin.is_some() {
            let is_copy = unless_vanished(is_copy_of(io, output, found, part).await)?;
            if is_copy != Some(false) || part.seal.is_none() {
                return Ok(is_copy);
            }
        }
        Ok(is_altered(io, output, found, part.seal.as_ref()).await?.map(|is_altered| !is_altered))
    };
    outlast(io, output, look).await
}
