//! Creating `_SUCCESS`, once the log says that the parts are verified.
//!
//! Invariant: the marker is tried only directly after a listing has shown exactly the verified parts. Once it exists the job is
//! done, and no later harm changes that. No store can make a write depend on other files, so another program's write between
//! that listing and the marker counts as one after the marker. The fingerprint in the log is that of the verified parts, so
//! a client is told of either.
//!
//! Invariant: the job turns away from its marker only after a definite refusal. It first deletes the marker's source, which
//! fences every try that is in doubt, and then sees that the output has no marker of its own.

use std::cell::Cell;

use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::proof::{unless_vanished, vanished};
use super::publication::{Escape, Publication, Setback};
use super::receipt;
use super::retry::{LISTING_LAG, TIMEOUT, outlast};
use super::tenure::Tenure;
use crate::fingerprint;
use crate::io::{Io, Streak};
use crate::ledger::{Commit, Fingerprint, JobEvent};

pub(crate) struct Marker<'a> {
    io: &'a Io,
    tenure: &'a Tenure,
    commit: &'a Commit,
    verified: Fingerprint,
    /// Set once the store has said that the marker in the output is not a copy of ours.
    has_met_another: Cell<bool>,
}

impl<'a> Marker<'a> {
    pub fn new(io: &'a Io, tenure: &'a Tenure, commit: &'a Commit, verified: Fingerprint) -> Marker<'a> {
        Marker { io, tenure, commit, verified, has_met_another: Cell::new(false) }
    }

    /// Returns `Published`, or `Verified` if the parts are intact but no longer have the versions in the log.
    /// After a setback the caller must [fence](Marker::fence) the marker.
    pub async fn create(&self) -> Result<JobEvent, Setback> {
        let (io, output) = (self.io, &self.tenure.output);
        let publication = Publication::new(io, self.tenure, self.commit, Escape::default());
        let (mut retries, mut failures, mut is_created) = (io.retries(), Streak::default(), false);
        loop {
            let listing = publication.list(&output.name).await?;
            if let Some(marker) = listing.get(&output.path_of(SUCCESS)) {
                if is_created || self.is_own().await? {
                    return Ok(published(self.verified, marker));
                }
                // Another's marker, or a late one of an earlier commit, is true only if it stands over our parts alone.
                return Ok(published(publication.complete().await?, marker));
            }
            if publication.fingerprint(&publication.own_files(listing).await?) != self.verified {
                match publication.complete().await? {
                    parts if parts == self.verified => continue,
                    parts => return Ok(JobEvent::Verified(parts)),
                }
            }
            let outcome = self.publish().await;
            let was_created = std::mem::replace(&mut is_created, outcome.is_ok());
            let error = match outcome {
                Ok(()) if !was_created => continue,
                Ok(()) => Error::Unavailable(format!("{}/{SUCCESS} is missing", output.url)),
                Err(Error::NotFound(_)) if self.has_lost_source(&publication).await? => {
                    return Err(self.loss());
                }
                Err(error) => error,
            };
            if failures.exceeds(io, !matches!(error, Error::Unavailable(_)), TIMEOUT) {
                return Err(output.incomplete(&error).into());
            }
            retries.after(&error).await;
        }
    }

    /// Makes sure that no try can create the marker any more, and returns `Published` if one has. It waits for as long as
    /// the output cannot be listed, since nothing else can tell whether the job is done.
    pub async fn fence(&self) -> Option<JobEvent> {
        let (io, output) = (self.io, &self.tenure.output);
        // Storage that refuses the deletion refuses the marker too.
        io.persist(|| output.parent(io).delete(&self.source())).await.ok();
        // A bucket's server may still be finishing a copy that it has begun.
        if !output.is_on_a_disk() {
            io.sleep(LISTING_LAG).await;
        }
        let look = || async {
            let Some(marker) = output.files(io).await?.into_iter().find(|it| it.path == SUCCESS) else {
                return Ok(None);
            };
            Ok::<_, Error>(self.may_be_own().await?.then(|| published(self.verified, &marker)))
        };
        io.retry_unless(|_| false, look).await.ok()?
    }

    fn source(&self) -> String {
        format!("{}/{}", self.tenure.output.staging(self.tenure.key), self.commit.marker)
    }

    async fn publish(&self) -> Result<(), Error> {
        let output = &self.tenure.output;
        output.parent(self.io).publish(&self.source(), output.path_of(SUCCESS)).await.map(drop)
    }

    /// Publishing a marker that is there says whether it is a copy of ours, and makes it durable.
    async fn is_own(&self) -> Result<bool, Error> {
        match self.io.persist(|| self.publish()).await {
            Ok(()) => return Ok(true),
            Err(Error::AlreadyExists(_)) => self.has_met_another.set(true),
            Err(_) => {}
        }
        outlast(self.io, &self.tenure.output, || self.may_be_own()).await
    }

    /// Goes by the marker's label. One without a label is ours unless the store has said otherwise, since some drop labels.
    async fn may_be_own(&self) -> Result<bool, Error> {
        let Tenure { output, key, retracted_files, .. } = self.tenure;
        let label = unless_vanished(receipt::read(self.io, output).await)?;
        Ok(match label.ok_or_else(|| vanished(output, &output.path_of(SUCCESS)))? {
            Some((name, receipt)) => receipt.key == *key && !retracted_files.contains(&name),
            None => !self.has_met_another.get(),
        })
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

/// Returns the event of a job whose marker stands over these parts.
pub(crate) fn published(parts: Fingerprint, marker: &Object) -> JobEvent {
    JobEvent::Published(fingerprint::with(parts, &Object { path: SUCCESS.to_owned(), ..marker.clone() }))
}
