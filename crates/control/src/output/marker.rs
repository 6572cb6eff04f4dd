//! Creating `_SUCCESS`, once the log says that the parts are verified.
//!
//! Invariant: the marker is tried only directly after a listing has shown exactly the verified parts. No store can make a write
//! depend on other files, so a part may be harmed just before the marker appears. The job is therefore done only if a further
//! listing still has those parts.
//!
//! Invariant: once the marker may have been tried, a reader may be at work, so no part is removed or published again. A job whose
//! parts differ from then on fails, and withdraws only its marker.
//!
//! Invariant: the job turns away from its marker only after a definite setback. It first deletes the marker's source, which
//! fences every try that is in doubt, and then sees that the output is not whole.

use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::proof::{Listing, by_path, is_copy_of, unless_vanished};
use super::publication::{Escape, Publication, Setback, published};
use super::published_name;
use super::retry::{LISTING_LAG, LOSS_TIMEOUT, outlast};
use super::tenure::Tenure;
use crate::io::{Io, Streak};
use crate::ledger::{Commit, Fingerprint, JobEvent};

/// What a leader knows of a commit's marker.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Creation {
    Untried,
    /// A try has failed and may still have taken effect, or an earlier leader may have made one.
    InDoubt,
    /// A marker has been listed, which may be another program's.
    Seen,
    /// The storage has confirmed this leader's try.
    Confirmed,
}

pub(crate) struct Marker<'a> {
    io: &'a Io,
    tenure: &'a Tenure,
    commit: &'a Commit,
    publication: Publication<'a>,
    verified: Fingerprint,
    creation: Creation,
}

impl<'a> Marker<'a> {
    pub fn new(
        io: &'a Io,
        tenure: &'a Tenure,
        commit: &'a Commit,
        verified: Fingerprint,
        creation: Creation,
    ) -> Marker<'a> {
        let publication = Publication::new(io, tenure, commit, Escape::default());
        Marker { io, tenure, commit, publication, verified, creation }
    }

    /// Whether a reader may have seen a marker over these parts, so that they must stay.
    pub fn may_have_stood(&self) -> bool {
        self.creation > Creation::Untried
    }

    /// Returns `Published`, or `Verified` if the parts have been mended before the first try.
    /// After a setback the caller must [fence](Marker::fence) the marker.
    pub async fn create(&mut self) -> Result<JobEvent, Setback> {
        let (io, tenure @ Tenure { output, .. }) = (self.io, self.tenure);
        let (mut retries, mut failures, mut losses) = (io.retries(), Streak::default(), Streak::default());
        loop {
            let listing = self.with_confirmed_marker(self.publication.list(&output.name).await?);
            let marker = listing.get(&output.path_of(SUCCESS)).cloned();
            if let Some(marker) = marker.as_ref().filter(|_| self.creation < Creation::Confirmed) {
                if self.has_ended_before(marker).await? {
                    return Ok(published(self.verified, marker));
                } else if !tenure.is_late(io, &Object { path: SUCCESS.to_owned(), ..marker.clone() }).await? {
                    self.creation = Creation::Seen;
                }
            }
            if self.may_have_stood() {
                match self.publication.check_intact(listing, self.verified).await {
                    Ok(parts) => self.verified = parts,
                    // A listing may lag, and a marker that is on its way had better come while the job can still withdraw it
                    // before its end. Under a marker there is no time to wait, since readers believe it.
                    Err(Setback::Loss(loss))
                        if marker.is_none() && !losses.exceeds(io, true, LOSS_TIMEOUT) =>
                    {
                        retries.after(&loss).await;
                        continue;
                    }
                    Err(setback) => return Err(setback),
                }
            } else if self.publication.fingerprint(&self.publication.own_files(listing).await?)
                != self.verified
            {
                match self.publication.complete().await? {
                    parts if parts == self.verified => continue,
                    parts => return Ok(JobEvent::Verified(parts)),
                }
            }
            if let Some(marker) = &marker {
                // Publishing it again makes it durable, if it is ours. Another's is just as true over these parts.
                if self.creation < Creation::Confirmed {
                    io.persist(|| self.publish()).await.ok();
                }
                return Ok(published(self.verified, marker));
            }
            self.creation = Creation::InDoubt;
            match self.publish().await {
                Ok(()) => self.creation = Creation::Confirmed,
                Err(Error::NotFound(_)) if self.has_lost_source().await? => return Err(self.loss().await?),
                Err(error) => {
                    if output.patience.runs_out(io, &mut failures, !matches!(error, Error::Unavailable(_))) {
                        return Err(output.incomplete(&error).into());
                    }
                    retries.after(&error).await;
                }
            }
        }
    }

    /// Makes sure that no try can create the marker any more, and returns `Published` if the output is whole. It waits for as long as
    /// the output cannot be listed, since nothing else can tell whether the job is done.
    pub async fn fence(&self) -> Option<JobEvent> {
        let (io, output) = (self.io, &self.tenure.output);
        // Storage that refuses the deletion refuses the marker too.
        io.persist(|| output.parent(io).delete(&self.source())).await.ok();
        // A bucket's server may still be finishing a copy that it has begun.
        if !output.is_on_a_disk() && self.creation < Creation::Seen {
            io.sleep(LISTING_LAG).await;
        }
        self.find_whole().await
    }

    /// Returns `Published` if one listing shows a marker over exactly the verified parts.
    pub async fn find_whole(&self) -> Option<JobEvent> {
        let (io, output) = (self.io, &self.tenure.output);
        let listing = io.retry_unless(|_| false, || output.parent(io).list(&output.name)).await.ok()?;
        let listing = self.with_confirmed_marker(by_path(listing));
        let marker = listing.get(&output.path_of(SUCCESS))?.clone();
        Some(published(self.publication.check_intact(listing, self.verified).await.ok()?, &marker))
    }

    /// A marker that the storage has confirmed counts even if somebody has taken it away since.
    fn with_confirmed_marker(&self, mut listing: Listing) -> Listing {
        if self.creation == Creation::Confirmed {
            let path = self.tenure.output.path_of(SUCCESS);
            let version = self.commit.marker_version.clone().unwrap_or_default();
            listing.entry(path.clone()).or_insert(Object {
                path,
                bytes: 0,
                version,
                modified_unix_seconds: 0,
            });
        }
        listing
    }

    fn source(&self) -> String {
        format!("{}/{}", self.tenure.output.staging(self.tenure.key), self.commit.marker)
    }

    async fn publish(&self) -> Result<(), Error> {
        let output = &self.tenure.output;
        output.parent(self.io).publish(&self.source(), output.path_of(SUCCESS)).await.map(drop)
    }

    /// Whether the job has been done in entries that the log has lost. Its output may then have been changed by its owner.
    async fn has_ended_before(&self, marker: &Object) -> Result<bool, Error> {
        let (io, Tenure { output, key, .. }) = (self.io, self.tenure);
        // On a disk this listing has found the job's token, which its end would have removed.
        Ok(!output.is_on_a_disk()
            && outlast(io, output, || output.is_released_by(io, *key)).await?
            && self.tenure.owns_marker(io, marker, self.commit).await?)
    }

    async fn has_lost_source(&self) -> Result<bool, Error> {
        let staged = self.publication.list(&self.tenure.output.staging(self.tenure.key)).await?;
        Ok(!staged.contains_key(&self.source()))
    }

    /// A new marker may be put over these parts only if something proves whose each of them is.
    async fn loss(&self) -> Result<Setback, Error> {
        let (io, output) = (self.io, &self.tenure.output);
        let loss = output.removed(&self.source());
        if self.commit.parts.iter().any(|part| part.origin.is_none() && part.seal.is_none()) {
            return Ok(Setback::Loss(loss));
        }
        let listing = self.publication.list(&output.name).await?;
        for part in &self.commit.parts {
            let path = output.path_of(published_name(&part.path));
            let look = || async {
                let Some(found) = listing.get(&path) else { return Ok(None) };
                unless_vanished(is_copy_of(io, output, found, part).await)
            };
            match outlast(io, output, look).await? {
                Some(true) => {}
                Some(false) => return Err(output.intrusion(&path)),
                None => return Ok(Setback::Loss(output.taken_early(&path))),
            }
        }
        Ok(Setback::NoMarker(loss))
    }
}
