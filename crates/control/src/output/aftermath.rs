//! Judging an output that has had its marker, but that a listing does not show as it was verified.
//!
//! The marker is tried only directly after a listing has shown the whole answer, and readers act as soon as it appears. A reader
//! adds files, and takes parts or the marker away. It puts no other content under a part's name, and it leaves the staging folder
//! alone. A part that is missing under the marker counts as taken only on evidence, since it may have gone just before.
//!
//! Invariant: no verdict removes a part, since a reader may have seen the marker and be halfway through the answer. For the same
//! reason a missing part is written again only if nothing points to a reader.

use lockstep_protocol::{Part, StorageFault};
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Links, Object};

use super::proof::{Listing, has_content_of, is_altered, is_copy_of, unless_vanished};
use super::publication::{Escape, Publication, Setback, published};
use super::retry::outlast;
use super::tenure::Tenure;
use super::{lost_commit, published_name, receipt};
use crate::io::Io;
use crate::ledger::{Commit, Fingerprint, JobEvent};

/// What a leader knows of the tries to create a commit's marker.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Creation {
    Untried,
    /// A try has failed and may still have taken effect, or an earlier leader may have made one.
    InDoubt,
    /// A bucket has reported the last try as a success, but had no marker a moment later.
    Reported,
    /// The storage has confirmed the last try. A disk has also said when that was.
    Confirmed(Option<Links>),
}

impl Creation {
    pub(super) fn after(outcome: &Result<Option<Links>, Error>) -> Creation {
        match outcome {
            Ok(links) => Creation::Confirmed(*links),
            Err(error) if error.fault() == StorageFault::MissingCopy => Creation::Reported,
            Err(_) => Creation::InDoubt,
        }
    }

    pub(super) fn is_confirmed(self) -> bool {
        matches!(self, Creation::Confirmed(_))
    }
}

/// Returns `Published` if readers' work explains the listing, and otherwise `Spoilt`. Returns nothing if the output is as it
/// was verified, or if it has had no marker of this commit.
pub(super) async fn judge(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    verified: Fingerprint,
    listing: &Listing,
    creation: Creation,
) -> Result<Option<JobEvent>, Error> {
    let is_created = creation.is_confirmed();
    let spoilt = |why: Error| Ok(Some(JobEvent::Spoilt(lockstep_protocol::abridged(why.to_string()))));
    let (output, publication) = (&tenure.output, Publication::new(io, tenure, commit, Escape::default()));
    let Some(marker) = listing.get(&output.path_of(SUCCESS)) else {
        let is_untouched = publication.is_all_of(listing, verified);
        // With no sign of a reader, the storage may have lost the marker, and another is just as true.
        let has_sign = !is_untouched || (is_created && was_linked_last(io, tenure, commit).await?);
        let intrusion = match publication.own_files(listing.clone()).await {
            Err(Setback::Failure(intrusion)) => Some(intrusion),
            _ => None,
        };
        let version = commit.marker_version.clone().unwrap_or_default();
        let marker = Object { path: SUCCESS.to_owned(), bytes: 0, version, modified_unix_seconds: 0 };
        let with_marker = listing.clone().into_iter().chain([(output.path_of(SUCCESS), marker.clone())]);
        // A reader may have put a file of its own in the place of a marker that the server has reported, but no further part.
        let is_swapped = creation == Creation::Reported
            && intrusion.is_some()
            && publication.fingerprint(listing) == verified
            && publication.own_files(with_marker.collect()).await.is_ok();
        if has_sign && was_marker_taken(io, tenure, commit, listing, is_created || is_swapped).await? {
            return Ok(Some(published(verified, &marker)));
        }
        let paths = commit.parts.iter().map(|part| output.path_of(published_name(&part.path)));
        let missing = Vec::from_iter(paths.filter(|path| !listing.contains_key(path)));
        let taken = missing.first().map(|path| {
            Error::refused(format!(
                "{} is missing, and is not written again since a reader may have taken it together with {SUCCESS}; unless \
                 one has, empty {} and run again",
                output.url_of(path),
                output.url
            ))
        });
        let is_telling = intrusion.is_some() || missing.len() == commit.parts.len();
        return match taken.or(intrusion) {
            Some(why) if points_to_a_reader(io, tenure, commit, creation, is_telling).await? => spoilt(why),
            _ => Ok(None),
        };
    };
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
            None => missing.push(part),
        }
    }
    if missing.is_empty() || !(is_created || tenure.owns_marker(io, marker, commit).await?) {
        return Ok(None);
    }
    for part in missing {
        if !was_taken(io, tenure, commit, listing, part, creation).await? {
            let url = output.url_of(&output.path_of(published_name(&part.path)));
            return spoilt(output.incomplete(&Error::NotFound(format!("{url} is missing"))));
        }
    }
    Ok(Some(published(verified, marker)))
}

/// Whether a disk shows that the marker has been linked after the first part.
async fn was_linked_last(io: &Io, tenure: &Tenure, commit: &Commit) -> Result<bool, Error> {
    let Some(part) = commit.parts.first() else { return Ok(false) };
    Ok(links_with_markers(io, tenure, commit, part)
        .await?
        .is_some_and(|(part, marker)| part.changed <= marker.changed))
}

/// Whether this commit's marker has appeared, and somebody has moved or removed it since.
async fn was_marker_taken(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    listing: &Listing,
    is_created: bool,
) -> Result<bool, Error> {
    let output = &tenure.output;
    let look = || async {
        let mut has_appeared = is_created || has_a_further_name(io, tenure, commit).await?;
        for file in listing.values().filter(|it| it.bytes == 0 && !output.is_on_a_disk()) {
            let label = unless_vanished(receipt::read_at(io, output, &file.path).await)?.flatten();
            has_appeared |= label.is_some_and(|(name, _)| name == commit.marker);
        }
        // The listing may be older than the marker.
        Ok(has_appeared && unless_vanished(output.parent(io).head(&output.path_of(SUCCESS)).await)?.is_none())
    };
    outlast(io, output, look).await
}

/// Whether the staged marker has a link anywhere on its disk. A backup may have linked the whole staging folder, so the count is
/// compared with that of the commit's copy, which is never published.
async fn has_a_further_name(io: &Io, tenure: &Tenure, commit: &Commit) -> Result<bool, Error> {
    let Some(marker) = links(io, tenure, &commit.marker).await? else { return Ok(false) };
    Ok(links_of_copies(io, tenure)
        .await?
        .iter()
        .map(|it| it.count)
        .max()
        .is_some_and(|most| marker.count > most))
}

/// Whether there is a sign, short of proof, that the output has had a marker, and has been changed by a reader. On a disk, a marker
/// that was never linked has not changed since the commit's copy was staged. In a bucket the change itself `is_telling`, unless it
/// is only the loss of some parts. A leader that has found a part lost has deleted the marker's source.
async fn points_to_a_reader(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    creation: Creation,
    is_telling: bool,
) -> Result<bool, Error> {
    if !matches!(creation, Creation::InDoubt | Creation::Reported) {
        return Ok(false);
    }
    let Tenure { output, key, .. } = tenure;
    let source = format!("{}/{}", output.staging(*key), commit.marker);
    let look = || async {
        Ok(match links(io, tenure, &commit.marker).await? {
            Some(marker) => links_of_copies(io, tenure).await?.iter().all(|it| it.changed < marker.changed),
            None => {
                (is_telling || creation == Creation::Reported)
                    && unless_vanished(output.parent(io).head(&source).await)?.is_some()
            }
        })
    };
    outlast(io, output, look).await
}

/// Returns the links of the staged copies of the job's commits.
async fn links_of_copies(io: &Io, tenure: &Tenure) -> Result<Vec<Links>, Error> {
    let staged = tenure.output.parent(io).list(&tenure.output.staging(tenure.key)).await?;
    let mut all = Vec::new();
    for name in
        staged.iter().map(|it| published_name(&it.path)).filter(|it| it.starts_with(lost_commit::PREFIX))
    {
        all.extend(links(io, tenure, name).await?);
    }
    Ok(all)
}

/// Whether a missing part was still in the output when the marker appeared. A disk has the times of both changes, on the staged
/// files. A bucket has none, so there the part must still be in the output, under another name.
async fn was_taken(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    listing: &Listing,
    part: &Part,
    creation: Creation,
) -> Result<bool, Error> {
    let output = &tenure.output;
    if output.is_on_a_disk() {
        // A reader that renames the marker changes its time.
        let at_first = if let Creation::Confirmed(links) = creation { links } else { None };
        let links = links_with_markers(io, tenure, commit, part).await?;
        return Ok(links.is_some_and(|(part, marker)| part.changed >= at_first.unwrap_or(marker).changed));
    }
    let look = || async {
        let is_a_part = |file: &Object| {
            commit.parts.iter().any(|it| output.path_of(published_name(&it.path)) == file.path)
        };
        for file in listing.values().filter(|it| it.bytes == part.bytes && !is_a_part(it)) {
            if unless_vanished(has_content_of(io, output, file, part).await)? == Some(true) {
                return Ok(true);
            }
        }
        Ok(false)
    };
    outlast(io, output, look).await
}

/// Returns the links of a part and those of the marker, if both are still staged. A leader that has
/// found a part lost before the marker has deleted the marker's source.
async fn links_with_markers(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    part: &Part,
) -> Result<Option<(Links, Links)>, Error> {
    let look =
        || async { Ok(links(io, tenure, &part.path).await?.zip(links(io, tenure, &commit.marker).await?)) };
    outlast(io, &tenure.output, look).await
}

/// Returns nothing in a bucket, or if the staged file of this name is gone.
async fn links(io: &Io, Tenure { output, key, .. }: &Tenure, name: &str) -> Result<Option<Links>, Error> {
    unless_vanished(output.parent(io).links(&format!("{}/{name}", output.staging(*key))).await)
        .map(Option::flatten)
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
            return match is_copy {
                Some(false) => unless_vanished(has_content_of(io, output, found, part).await),
                is_copy => Ok(is_copy),
            };
        }
        Ok(is_altered(io, output, found, part.seal.as_ref()).await?.map(|is_altered| !is_altered))
    };
    outlast(io, output, look).await
}
