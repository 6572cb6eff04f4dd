//! Creating `_SUCCESS`, once the log says that the parts are verified.
//!
//! Invariant: the marker is tried only directly after a listing has shown exactly the verified parts. No store can make a write
//! depend on other files, so a part may be harmed just before the marker appears. The job is therefore done only after a further
//! listing, in which [`aftermath`] finds no change but readers' work.
//!
//! Invariant: the job turns away from its marker only after a definite setback. It first deletes the marker's source, which
//! fences every try that is in doubt, and then sees that the output is not whole.

use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Links, Object};

use super::aftermath::{self, Creation};
use super::proof::by_path;
use super::publication::{Escape, Publication, Setback, published};
use super::retry::{LISTING_LAG, outlast};
use super::tenure::Tenure;
use crate::io::{Answer, Io, Streak};
use crate::ledger::{Commit, Fingerprint, JobEvent};

pub(crate) struct Marker<'a> {
    io: &'a Io,
    tenure: &'a Tenure,
    commit: &'a Commit,
    verified: Fingerprint,
}

impl<'a> Marker<'a> {
    pub fn new(io: &'a Io, tenure: &'a Tenure, commit: &'a Commit, verified: Fingerprint) -> Marker<'a> {
        Marker { io, tenure, commit, verified }
    }

    /// Returns `Published` or `Spoilt`, or `Verified` if the parts are intact but no longer have the versions in the log.
    /// After a setback the caller must [fence](Marker::fence) the marker.
    pub async fn create(&self, mut creation: Creation) -> Result<JobEvent, Setback> {
        let (io, output) = (self.io, &self.tenure.output);
        let publication = Publication::new(io, self.tenure, self.commit, Escape::default());
        let (mut retries, mut failures) = (io.retries(), Streak::default());
        let missing = || Error::unavailable(format!("{}/{SUCCESS} is missing", output.url));
        loop {
            let is_created = creation.is_confirmed();
            let listing = publication.list(&output.name).await?;
            let marker = listing.get(&output.path_of(SUCCESS)).cloned();
            if let Some(marker) = &marker
                && !is_created
                && self.has_ended_before(marker).await?
            {
                return Ok(published(self.verified, marker));
            }
            let verdict =
                aftermath::judge(io, self.tenure, self.commit, self.verified, &listing, creation).await?;
            let is_whole = marker.is_some() && publication.fingerprint(&listing) == self.verified;
            // An empty file may be the marker, under any name.
            let may_be_taken = !is_whole && (is_created || listing.values().any(|it| it.bytes == 0));
            let is_adverse = verdict.as_ref().map_or(may_be_taken, |it| matches!(it, JobEvent::Spoilt(_)));
            // A verdict rests on several looks, between which a reader may have been at work.
            if is_adverse && publication.list(&output.name).await?.keys().ne(listing.keys()) {
                continue;
            }
            if let Some(verdict) = verdict {
                return Ok(verdict);
            }
            // The marker is back in its place, so this listing is out of date, and must undo nothing.
            if is_created && marker.is_none() && !publication.is_all_of(&listing, self.verified) {
                retries.after(&missing()).await;
                continue;
            }
            if publication.fingerprint(&publication.own_files(listing).await?) != self.verified {
                match publication.complete().await? {
                    parts if parts == self.verified => continue,
                    parts => return Ok(JobEvent::Verified(parts)),
                }
            }
            if let Some(marker) = &marker {
                // Publishing it again makes it durable, if it is ours. Another's is just as true over these parts.
                if !is_created {
                    io.persist(|| self.publish()).await.ok();
                }
                return Ok(published(self.verified, marker));
            }
            let outcome = self.publish().await;
            creation = Creation::after(&outcome);
            let error = match outcome {
                Ok(_) if !is_created => continue,
                Ok(_) => missing(),
                Err(Error::NotFound(_)) if self.has_lost_source(&publication).await? => {
                    return Err(self.loss());
                }
                Err(error) => error,
            };
            if output.patience.runs_out(io, &mut failures, !matches!(error, Error::Unavailable(_))) {
                return Err(output.incomplete(&error).into());
            }
            retries.after(&error).await;
        }
    }

    /// Makes sure that no try can create the marker any more, and returns `Published` if the output is whole. It waits for as long as
    /// the output cannot be listed, since nothing else can tell whether the job is done.
    pub async fn fence(&self) -> Option<JobEvent> {
        let (io, output) = (self.io, &self.tenure.output);
        // Storage that refuses the deletion refuses the marker too.
        io.persist(|| output.parent(io).delete(&self.source())).await.ok();
        // A bucket's server may still be finishing a copy that it has begun.
        if !output.is_on_a_disk() {
            io.sleep(LISTING_LAG).await;
        }
        self.find_whole().await
    }

    /// Returns `Published` if one listing shows a marker over exactly the verified parts.
    pub async fn find_whole(&self) -> Option<JobEvent> {
        let (io, output) = (self.io, &self.tenure.output);
        let listing =
            by_path(io.retry_unless(|_| false, || output.parent(io).list(&output.name)).await.ok()?);
        let marker = listing.get(&output.path_of(SUCCESS))?.clone();
        let publication = Publication::new(io, self.tenure, self.commit, Escape::default());
        let parts = publication.fingerprint(&publication.own_files(listing).await.ok()?);
        (parts == self.verified).then(|| published(parts, &marker))
    }

    fn source(&self) -> String {
        format!("{}/{}", self.tenure.output.staging(self.tenure.key), self.commit.marker)
    }

    async fn publish(&self) -> Result<Option<Links>, Error> {
        let output = &self.tenure.output;
        let answer = output.parent(self.io).publish(&self.source(), output.path_of(SUCCESS)).await?;
        Ok(if let Answer::Links(links) = answer { links } else { None })
    }

    /// Whether the job has been done in entries that the log has lost. Its output may then have been changed by its owner.
    async fn has_ended_before(&self, marker: &Object) -> Result<bool, Error> {
        let (io, Tenure { output, key, .. }) = (self.io, self.tenure);
        // On a disk this listing has found the job's token, which its end would have removed.
        Ok(!output.is_on_a_disk()
            && outlast(io, output, || output.is_released_by(io, *key)).await?
            && self.tenure.owns_marker(io, marker, self.commit).await?)
    }

    async fn has_lost_source(&self, publication: &Publication<'_>) -> Result<bool, Error> {
        Ok(!publication
            .list(&self.tenure.output.staging(self.tenure.key))
            .await?
            .contains_key(&self.source()))
    }

    /// A new marker may be put over these parts only if something proves whose each of them is.
    fn loss(&self) -> Setback {
        let loss = self.tenure.output.removed(&self.source());
        let is_proven = self.commit.parts.iter().all(|part| part.origin.is_some() || part.seal.is_some());
        if is_proven { Setback::NoMarker(loss) } else { Setback::Loss(loss) }
    }
}
