//! Taking back a commit that has lost a part, so that the job can write its output again.
//!
//! The next attempt may divide the vertices differently, so nothing of the commit may stay. Its staged files go first,
//! which fences whoever is still publishing them, and then its published ones.
//!
//! Invariant: a file is removed from the output only [by way of](lockstep_store::Store::unpublish) an eraser that the log
//! names, and that is deleted before the job goes on. So a zombie removes nothing that is published later. The log also
//! names the files that have been proven to be the commit's, by their sources or their origins, and no other is removed.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Part, abridged};
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};
use xxhash_rust::xxh3::xxh3_64;

use super::proof::{is_copy_of, unless_vanished, vanished};
use super::retry::{MOST_COPIES_AT_ONCE, each, outlast};
use super::tenure::Tenure;
use super::{Output, eraser, published_name, receipt};
use crate::fingerprint;
use crate::io::Io;
use crate::ledger::{Commit, Retraction};

pub(crate) enum RetractionCause {
    Loss(Error),
    /// This try has not left the output empty.
    Unfinished(Retraction),
}

/// Returns the retraction to log, with a new eraser. Fails unless each file in the output came from this commit.
pub(crate) async fn plan(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    cause: RetractionCause,
) -> Result<Retraction, Error> {
    let files = io.persist(|| prove_files(io, tenure, commit, &cause)).await?;
    let reason = match cause {
        RetractionCause::Loss(loss) => abridged(format!("{loss}, so the output is written again")),
        RetractionCause::Unfinished(earlier) => earlier.reason,
    };
    Ok(Retraction { reason, eraser: stage_eraser(io, tenure).await?, files })
}

/// Returns the identities of the files in the output. One that vanishes before it is checked gives an outage, and so another listing.
async fn prove_files(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    cause: &RetractionCause,
) -> Result<Vec<u64>, Error> {
    let output = &tenure.output;
    let files = outlast(io, output, || output.visible_files(io)).await?;
    // This comes before the checks, so it cannot name a file that has taken the place of a checked one.
    let look = || async { unless_vanished(identify(io, output, commit, &files).await) };
    let gone = || Error::unavailable(format!("a file in {} has gone since it was listed", output.url));
    let identities = outlast(io, output, look).await?.ok_or_else(gone)?;
    match cause {
        RetractionCause::Loss(loss) => check_own(io, tenure, commit, &files, Some(loss)).await?,
        RetractionCause::Unfinished(earlier) => {
            let mut unknown = Vec::new();
            for (file, identity) in files.iter().zip(&identities) {
                let look = || async { unless_vanished(is_left_by(io, output, commit, file).await) };
                if !earlier.files.contains(identity) && !outlast(io, output, look).await?.ok_or_else(gone)? {
                    unknown.push(file.clone());
                }
            }
            check_own(io, tenure, commit, &unknown, None).await?;
        }
    }
    Ok(identities)
}

/// Returns a number for each file that no other of its name has. In a bucket, equal files have equal versions.
async fn identify(io: &Io, output: &Output, commit: &Commit, files: &[Object]) -> Result<Vec<u64>, Error> {
    let mut identities = Vec::from_iter(files.iter().map(fingerprint::of_file));
    if !commit.has_origins() {
        return Ok(identities);
    }
    let store = output.parent(io);
    for (files, identities) in
        files.chunks(MOST_COPIES_AT_ONCE).zip(identities.chunks_mut(MOST_COPIES_AT_ONCE))
    {
        let origins = Vec::from_iter(files.iter().map(|it| store.origin(&output.path_of(&it.path))));
        for (origin, identity) in origins.into_iter().zip(identities) {
            *identity ^= xxh3_64(origin.await?.unwrap_or_default().as_bytes());
        }
    }
    Ok(identities)
}

/// Whether an earlier try has put its eraser in the file's place, or was too late to fence it.
async fn is_left_by(io: &Io, output: &Output, commit: &Commit, file: &Object) -> Result<bool, Error> {
    if file.path == SUCCESS && file.bytes == 0 {
        Ok(receipt::read(io, output).await?.is_some_and(|(name, _)| name == commit.marker))
    } else {
        eraser::has_replaced(io, output, file).await
    }
}

/// Fails unless each of these files came from this commit, or late from an earlier one.
async fn check_own(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    files: &[Object],
    loss: Option<&Error>,
) -> Result<(), Error> {
    let (output, parts) = (&tenure.output, by_name(commit));
    let (store, staging) = (output.parent(io), output.staging(tenure.key));
    for files in files.chunks(MOST_COPIES_AT_ONCE) {
        let mut checks = Vec::new();
        for file in files {
            if (output.is_in_store && parts.contains_key(file.path.as_str()))
                || tenure.is_late(io, file).await?
                || (file.path == SUCCESS && tenure.owns_marker(io, file, commit).await?)
            {
                continue;
            }
            let (part, to) = (parts.get(file.path.as_str()), output.path_of(&file.path));
            let source = part.map(|part| &part.path).or((file.path == SUCCESS).then_some(&commit.marker));
            let from = format!("{staging}/{}", source.ok_or_else(|| output.intrusion(&to))?);
            // Publishing a file again says whether it is a copy of that source.
            checks.push((
                Some(store.publish(&from, to.clone())),
                from,
                Object { path: to, ..file.clone() },
                part,
            ));
        }
        for (first_try, from, file, part) in checks {
            let first_try = Cell::new(first_try);
            let is_own = || {
                let publication = first_try.take().unwrap_or_else(|| store.publish(&from, file.path.clone()));
                async {
                    unless_vanished(match (publication.await, part) {
                        (Ok(_), _) | (Err(Error::Corrupt(_)), None) => Ok(true),
                        (Err(Error::AlreadyExists(_)), _) | (Err(Error::NotFound(_)), None) => Ok(false),
                        // A copy that has failed is empty.
                        (Err(Error::NotFound(_) | Error::Corrupt(_) | Error::Changed(_)), Some(part)) => {
                            match part.origin.is_none() && file.bytes == 0 {
                                true => Ok(true),
                                false => is_copy_of(io, output, &file, part).await,
                            }
                        }
                        (Err(error), _) => Err(error),
                    })
                }
            };
            if !outlast(io, output, is_own).await?.ok_or_else(|| vanished(output, &file.path))? {
                let loss = loss.filter(|_| part.is_none());
                return Err(loss.map_or_else(|| output.intrusion(&file.path), |it| output.incomplete(it)));
            }
        }
    }
    Ok(())
}

/// Returns the folder of a new eraser. Like a marker, it has a name of its own in each try.
async fn stage_eraser(io: &Io, tenure: &Tenure) -> Result<String, Error> {
    let staging = tenure.output.staging_store(io, tenure.key);
    tenure
        .in_staging(io, || async {
            let (folder, path, content) = eraser::draw(io);
            staging.put(&path, content).await?;
            Ok(Ok(folder))
        })
        .await
}

/// Returns whether the output is empty now that the eraser is gone. If not, it takes another.
pub(crate) async fn carry_out(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    retraction: &Retraction,
) -> Result<bool, Error> {
    let (output, staging) = (&tenure.output, tenure.output.staging_store(io, tenure.key));
    let step = || async {
        staging.delete(&commit.marker).await?;
        let sources = commit.parts.iter().filter_map(|part| Some(part.path.split_once('/')?.0));
        each(BTreeSet::from_iter(sources), |source| staging.delete_folder(source)).await?;
        match erase(io, tenure, commit, retraction).await {
            // An earlier leader has come further, or somebody has deleted the eraser or a listed file.
            Ok(()) | Err(Error::NotFound(_)) => {}
            Err(error @ Error::Corrupt(_)) => return Ok(Err(output.incomplete(&error))),
            Err(error) => return Err(error),
        }
        staging.delete_folder(&retraction.eraser).await?;
        Ok(Ok(output.visible_files(io).await?.is_empty()))
    };
    tenure.in_staging(io, step).await
}

/// Removes the files from the output, unless one of them has not been found to be the commit's.
async fn erase(io: &Io, tenure: &Tenure, commit: &Commit, retraction: &Retraction) -> Result<(), Error> {
    let (output, store) = (&tenure.output, tenure.output.parent(io));
    // Their records may be what was lost.
    let mut uploads = store.list_uploads(&output.name).await?;
    let parts = by_name(commit);
    uploads.retain(|it| parts.get(published_name(&it.path)).is_some_and(|part| part.path.contains(&it.tag)));
    each(&uploads, |upload| store.abort_upload(upload)).await?;

    let (files, own) = (output.visible_files(io).await?, BTreeSet::from_iter(&retraction.files));
    if !identify(io, output, commit, &files).await?.iter().all(|identity| own.contains(identity)) {
        return Ok(());
    }
    eraser::erase(io, output, tenure.key, &retraction.eraser, &files).await
}

fn by_name(commit: &Commit) -> BTreeMap<&str, &Part> {
    commit.parts.iter().map(|part| (published_name(&part.path), part)).collect()
}
