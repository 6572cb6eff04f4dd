//! Taking back a commit that has lost a part, so that the job can write its output again.
//!
//! The next attempt may divide the vertices differently, so nothing of the commit may stay. Its staged files go first,
//! which fences whoever is still publishing them, and then its published ones.
//!
//! Invariant: a file is removed from the output only [by way of](lockstep_store::Store::unpublish) an eraser that the log
//! names, and that is deleted before the job goes on. So a sleeper removes nothing that is published later.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::Part;
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::claim::Tenure;
use super::commit::{MOST_COPIES_AT_ONCE, incomplete, intrusion, is_altered, out_of_sight, outlast};
use super::{published_name, receipt};
use crate::io::{Io, Pending};
use crate::ledger::Commit;

const ERASER: &str = "eraser";

/// Fails unless each file in the output came from this commit. A marker whose source is gone may have been there for long.
pub(crate) async fn check_own(io: &Io, tenure: &Tenure, commit: &Commit, loss: &Error) -> Result<(), Error> {
    let (output, parts) = (&tenure.output, by_name(commit));
    let (store, staging) = (io.store(&output.parent_url), output.staging(tenure.key));
    let files = outlast(io, output, || output.visible_files(io)).await?;
    for files in files.chunks(MOST_COPIES_AT_ONCE) {
        let mut checks = Vec::new();
        for file in files {
            let (part, to) = (parts.get(file.path.as_str()), format!("{}/{}", output.name, file.path));
            let source = part.map(|part| &part.path).or((file.path == SUCCESS).then_some(&commit.marker));
            let from = format!("{staging}/{}", source.ok_or_else(|| intrusion(output, &to))?);
            // Publishing a file again says whether it is a copy of that source.
            checks.push((
                Some(store.publish(&from, to.clone())),
                from,
                Object { path: to, ..file.clone() },
                part,
            ));
        }
        for (mut first_try, from, file, part) in checks {
            let is_own = || {
                let publication = first_try.take().unwrap_or_else(|| store.publish(&from, file.path.clone()));
                async {
                    match (publication.await, part) {
                        (Ok(_) | Err(Error::Corrupt(_) | Error::Changed(_)), _) => Ok(true),
                        (Err(Error::AlreadyExists(_)), _) | (Err(Error::NotFound(_)), None) => Ok(false),
                        // A copy that has failed for want of its source is empty.
                        (Err(Error::NotFound(_)), Some(part)) => Ok(file.bytes == 0
                            || file.bytes == part.bytes
                                && !is_altered(io, output, &file, part.seal.as_ref()).await?),
                        (Err(error), _) => Err(error),
                    }
                }
            };
            if !outlast(io, output, is_own).await? {
                return Err(if part.is_some() {
                    intrusion(output, &file.path)
                } else {
                    incomplete(output, loss)
                });
            }
        }
    }
    Ok(())
}

/// Gives the folder of a new eraser. Like a marker, it has a name of its own in each try.
pub(crate) async fn stage_eraser(io: &Io, tenure: &Tenure) -> Result<String, Error> {
    let staging = io.store(&tenure.output.staging_url(tenure.key));
    in_staging(io, tenure, || async {
        let folder = format!("{ERASER}-{:016x}", io.nonce());
        let content = format!("Lockstep is removing this file, by way of {folder}.\n");
        staging.put(&format!("{folder}/{ERASER}"), content).await?;
        Ok(Ok(folder))
    })
    .await
}

/// Gives whether the output is empty now that the eraser is gone. If not, it takes another.
pub(crate) async fn carry_out(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    folder: &str,
) -> Result<bool, Error> {
    let (output, staging) = (&tenure.output, io.store(&tenure.output.staging_url(tenure.key)));
    in_staging(io, tenure, || async {
        staging.delete(&commit.marker).await?;
        let sources = commit.parts.iter().filter_map(|part| Some(part.path.split_once('/')?.0));
        each(BTreeSet::from_iter(sources), |source| staging.delete_folder(source)).await?;
        match erase(io, tenure, commit, folder).await {
            // An earlier leader has come further, or somebody has deleted the eraser.
            Ok(None) | Err(Error::NotFound(_)) => {}
            Ok(Some(foreign)) => return Ok(Err(intrusion(output, &foreign))),
            Err(error @ Error::Corrupt(_)) => return Ok(Err(incomplete(output, &error))),
            Err(error) => return Err(error),
        }
        staging.delete_folder(folder).await?;
        Ok(Ok(output.visible_files(io).await?.is_empty()))
    })
    .await
}

/// Removes the commit's files from the output, unless it finds another's. It then gives that path.
async fn erase(io: &Io, tenure: &Tenure, commit: &Commit, folder: &str) -> Result<Option<String>, Error> {
    let (output, parts) = (&tenure.output, by_name(commit));
    let (store, eraser) =
        (io.store(&output.parent_url), format!("{}/{folder}/{ERASER}", output.staging(tenure.key)));
    let within_output = |name: &str| format!("{}/{name}", output.name);
    // Their records may be what was lost. While the eraser exists, no later attempt has begun any.
    let mut uploads = store.list_uploads(&output.name).await?;
    uploads.retain(|upload| parts.contains_key(&upload.path[output.name.len() + 1..]));
    store.head(&eraser).await?;
    each(&uploads, |upload| store.abort_upload(upload)).await?;

    let files = output.visible_files(io).await?;
    let (marker, names): (Vec<_>, Vec<_>) =
        files.iter().map(|it| it.path.as_str()).partition(|it| *it == SUCCESS);
    if let Some(name) = names.iter().find(|name| !parts.contains_key(*name)) {
        return Ok(Some(within_output(name)));
    }
    if !marker.is_empty() && receipt::read(io, output).await?.is_some_and(|(name, _)| name != commit.marker) {
        return Ok(Some(within_output(SUCCESS)));
    }
    // The first part keeps other jobs from publishing, so it goes last.
    let (first, others) = names.split_at(names.len().min(1));
    for names in [&marker[..], others, first] {
        each(names, |name| store.unpublish(&eraser, &within_output(name))).await?;
    }
    Ok(None)
}

/// Tries a step until it has an outcome. The job's claim and staging folder may be among what was lost, so before each
/// try it makes them again.
async fn in_staging<T, F>(io: &Io, tenure: &Tenure, step: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<Result<T, Error>, Error>>,
{
    let output = &tenure.output;
    let try_once = || async {
        if !tenure.has_claim(io).await? {
            let files = output.visible_files(io).await?;
            if files.iter().any(|file| file.path == SUCCESS) {
                return Ok(Err(intrusion(output, &format!("{}/{SUCCESS}", output.name))));
            }
            if files.is_empty() && output.companions(io).await?.is_empty() && !tenure.is_in_sight(io).await? {
                return Err(out_of_sight(tenure));
            }
            match tenure.renew(io).await {
                // A job that has claimed the folder meanwhile gives it up only if it finds our parts there.
                Err(refusal @ Error::Refused(_)) if files.is_empty() => return Ok(Err(refusal)),
                renewal => renewal?,
            }
        }
        output.make_staging(io, tenure.key).await?;
        step().await
    };
    outlast(io, output, try_once).await?
}

fn by_name(commit: &Commit) -> BTreeMap<&str, &Part> {
    commit.parts.iter().map(|part| (published_name(&part.path), part)).collect()
}

/// Runs many operations, some at once, until one fails.
async fn each<T>(items: impl IntoIterator<Item = T>, start: impl Fn(T) -> Pending) -> Result<(), Error> {
    let mut waiting = items.into_iter().map(|item| (start(item), ()));
    let mut in_flight = Vec::from_iter(waiting.by_ref().take(MOST_COPIES_AT_ONCE));
    while let Some((outcome, ())) = Pending::first_of(&mut in_flight).await {
        outcome?;
        in_flight.extend(waiting.next());
    }
    Ok(())
}
