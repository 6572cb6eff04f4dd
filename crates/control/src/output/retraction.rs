//! Taking back a commit that has lost a part, so that the job can write its output again.
//!
//! The next attempt may divide the vertices differently, so nothing of the commit may stay. Its staged files go first,
//! which fences whoever is still publishing them, and then its published ones.
//!
//! Invariant: a file is removed from the output only [by way of](lockstep_store::Store::unpublish) an eraser that the log
//! names, and that is deleted before the job goes on. So a sleeper removes nothing that is published later. The log also
//! names the files that have been proven to be the commit's, by their sources or their origins, and no other is removed.
//!
//! A job that must fail, as when another program has replaced a part, makes a *final* retraction if its marker is already
//! there. That removes only the marker. But a job whose parts are intact under its marker is done, and nothing is removed.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use lockstep_protocol::{Part, abridged};
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};
use xxhash_rust::xxh3::xxh3_64;

use super::claim::Tenure;
use super::commit::{
    MOST_COPIES_AT_ONCE, confirm, has_content_of, incomplete, intrusion, is_copy_of, outlast,
    unless_vanished, vanished,
};
use super::receipt::{self, Receipt};
use super::{Output, published_name};
use crate::fingerprint;
use crate::io::{Io, Pending};
use crate::ledger::{Commit, JobEvent, Retraction};

const ERASER: &str = "eraser";
const NOTICE: &str = "Lockstep is removing this file";

pub(crate) enum Cause {
    Loss(Error),
    /// This try has not left the output empty.
    Unfinished(Retraction),
}

/// Gives the retraction to log, with a new eraser. Fails unless each file in the output came from this commit.
pub(crate) async fn plan(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    cause: Cause,
) -> Result<Retraction, Error> {
    let files = io.persist(|| prove_files(io, tenure, commit, &cause)).await?;
    let reason = match cause {
        Cause::Loss(loss) => abridged(format!("{loss}, so the output is written again")),
        Cause::Unfinished(earlier) => earlier.reason,
    };
    Ok(Retraction { reason, eraser: stage_eraser(io, tenure).await?, files, is_final: false })
}

/// Gives what to log in place of a committed job's failure, if the job's own marker is in its output.
///
/// A reader may work there from the moment that the marker appears. So the job is done if its parts are intact, whatever
/// lies beside them. If the marker stands over parts that are not its own, it takes a final retraction.
pub(crate) async fn settle_marker(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    receipt: &Receipt,
    is_retracting: bool,
    failure: &Error,
) -> Option<JobEvent> {
    let judge = || async { unless_vanished(judge_marker(io, tenure, commit, receipt, is_retracting).await) };
    let rests_on_absence = |it: &_| matches!(it, Ok(None | Some(None)));
    match confirm(&tenure.output, rests_on_absence, || io.persist(&judge)).await.ok()??? {
        Verdict::Whole(files) => Some(JobEvent::Published(fingerprint::of(&files))),
        Verdict::FalselyMarked(files) => {
            let (reason, eraser) = (abridged(failure.to_string()), stage_eraser(io, tenure).await.ok()?);
            Some(JobEvent::Retracting(Retraction { reason, eraser, files, is_final: true }))
        }
    }
}

enum Verdict {
    /// It has the commit's parts and marker.
    Whole(Vec<Object>),
    /// It has the marker's identity, if no label shows whose that is.
    FalselyMarked(Vec<u64>),
}

/// Gives `None` if the output has no marker of this commit, or if nothing can be proven of its parts.
async fn judge_marker(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    receipt: &Receipt,
    is_retracting: bool,
) -> Result<Option<Verdict>, Error> {
    let (output, store) = (&tenure.output, io.store(&tenure.output.parent_url));
    let files = list_in_sight(io, tenure).await?;
    let Some(marker) = files.iter().find(|file| file.path == SUCCESS) else { return Ok(None) };
    let source = format!("{}/{}", output.staging(tenure.key), commit.marker);
    let is_labelled = is_left_by(io, output, commit, marker).await?;
    let (mut identity, mut is_linked, mut may_be_done) = (Vec::new(), false, !is_retracting);
    if output.url.starts_with('/') && (is_labelled || receipt::read(io, output).await?.is_none()) {
        if !is_labelled {
            identity = identify(io, output, commit, slice::from_ref(marker)).await?;
        }
        // Publishing it again says whether it is a link to its source, and makes it durable.
        match store.publish(&source, format!("{}/{SUCCESS}", output.name)).await {
            Ok(_) => is_linked = true,
            Err(Error::AlreadyExists(_) | Error::NotFound(_)) => {}
            Err(outage @ Error::Unavailable(_)) => return Err(outage),
            Err(_) => may_be_done = false,
        }
    }
    if !is_labelled && !is_linked {
        return Ok(None);
    }
    let (committed, mut parts) = (by_name(commit), Vec::new());
    for file in files.iter().filter(|file| file.path != SUCCESS) {
        if committed.contains_key(file.path.as_str()) || tenure.is_late(io, &file.path).await? {
            parts.push(file);
        }
    }
    if may_be_done && marker.bytes == 0 && are_intact(io, output, &committed, &parts).await? {
        output.check_folder(io).await?;
        return Ok(Some(Verdict::Whole(parts.into_iter().chain([marker]).cloned().collect())));
    }
    // Without its source, the marker may have been there for long, and the output's owner may have changed the parts.
    let is_recent = is_retracting || unless_vanished(store.head(&source).await)?.is_some();
    let is_false = is_recent && !receipt.vouches_for(io, output, &parts).await?;
    Ok(is_false.then_some(Verdict::FalselyMarked(identity)))
}

/// Whether these files are proven to be the committed parts, or copies of them.
async fn are_intact(
    io: &Io,
    output: &Output,
    committed: &BTreeMap<&str, &Part>,
    files: &[&Object],
) -> Result<bool, Error> {
    if files.len() != committed.len() {
        return Ok(false);
    }
    for &file in files {
        let found = Object { path: format!("{}/{}", output.name, file.path), ..file.clone() };
        let is_intact = match committed.get(file.path.as_str()).filter(|part| part.bytes == file.bytes) {
            Some(part) if part.seal.is_some() => has_content_of(io, output, &found, part).await?,
            Some(part) => is_copy_of(io, output, &found, part).await?,
            None => false,
        };
        if !is_intact {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Removes the commit's marker from the output, and nothing else.
pub(crate) async fn carry_out_final(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    retraction: &Retraction,
) -> Result<(), Error> {
    let (output, store) = (&tenure.output, io.store(&tenure.output.parent_url));
    let staged = |name: &str| format!("{}/{name}", output.staging(tenure.key));
    let (eraser, marker) = (staged(&retraction.eraser), format!("{}/{SUCCESS}", output.name));
    let remove = || async {
        store.delete(&staged(&commit.marker)).await?;
        if has_own_marker(io, tenure, commit, &retraction.files).await? {
            store.unpublish(&format!("{eraser}/{ERASER}"), &marker).await?;
        }
        Ok(())
    };
    let step = || async {
        match remove().await {
            // An earlier leader has come further, or somebody has deleted the eraser or the marker.
            Ok(()) | Err(Error::NotFound(_)) => Ok(Ok(())),
            Err(error @ Error::Corrupt(_)) => Ok(Err(error)),
            Err(error) => Err(error),
        }
    };
    // In a bare mount point every deletion succeeds, and the marker seems to be gone.
    confirm(output, |it| matches!(it, Ok(Ok(()))), || outlast(io, output, &step)).await??;
    outlast(io, output, || store.delete_folder(&eraser)).await.map(drop)
}

/// Whether `_SUCCESS` is the commit's, or an eraser that has taken its place.
async fn has_own_marker(io: &Io, tenure: &Tenure, commit: &Commit, proven: &[u64]) -> Result<bool, Error> {
    let (output, files) = (&tenure.output, list_in_sight(io, tenure).await?);
    let Some(marker) = files.iter().find(|file| file.path == SUCCESS) else { return Ok(false) };
    Ok(is_left_by(io, output, commit, marker).await?
        || (!proven.is_empty() && identify(io, output, commit, slice::from_ref(marker)).await? == proven))
}

/// Gives the output's visible files, or an outage if there are none and its disk may be away.
async fn list_in_sight(io: &Io, tenure: &Tenure) -> Result<Vec<Object>, Error> {
    let files = tenure.output.visible_files(io).await?;
    if files.is_empty() && tenure.output.url.starts_with('/') {
        check_in_sight(io, tenure).await?;
    }
    Ok(files)
}

/// Gives the identities of the files in the output. One that vanishes before it is checked gives an outage, since it may come back.
async fn prove_files(io: &Io, tenure: &Tenure, commit: &Commit, cause: &Cause) -> Result<Vec<u64>, Error> {
    let output = &tenure.output;
    let list = || list_in_sight(io, tenure);
    // A file that is missed here loses its source, which is the only proof of a part that has been altered.
    let is_empty = |files: &Result<Vec<_>, _>| files.as_ref().is_ok_and(Vec::is_empty);
    let files = confirm(output, is_empty, || outlast(io, output, list)).await?;
    // This comes before the checks, so it cannot name a file that has taken the place of a checked one.
    let look = || async { unless_vanished(identify(io, output, commit, &files).await) };
    let gone = || Error::Unavailable(format!("a file in {} has gone since it was listed", output.url));
    let identities = outlast(io, output, look).await?.ok_or_else(gone)?;
    match cause {
        Cause::Loss(loss) => check_own(io, tenure, commit, &files, Some(loss)).await?,
        Cause::Unfinished(earlier) => {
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

/// Gives a number for each file that no other of its name has. In a bucket, equal files have equal versions.
async fn identify(io: &Io, output: &Output, commit: &Commit, files: &[Object]) -> Result<Vec<u64>, Error> {
    let mut identities = Vec::from_iter(files.iter().map(fingerprint::of_file));
    if commit.parts.iter().all(|part| part.origin.is_none()) {
        return Ok(identities);
    }
    let store = io.store(&output.parent_url);
    for (files, identities) in
        files.chunks(MOST_COPIES_AT_ONCE).zip(identities.chunks_mut(MOST_COPIES_AT_ONCE))
    {
        let origins =
            Vec::from_iter(files.iter().map(|it| store.origin(&format!("{}/{}", output.name, it.path))));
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
        let path = format!("{}/{}", output.name, file.path);
        let is_short = (1..4 * NOTICE.len() as u64).contains(&file.bytes);
        let store = io.store(&output.parent_url);
        Ok(is_short && store.peek(&path, NOTICE.len() as u64).await?.starts_with(NOTICE.as_bytes()))
    }
}

/// Fails unless each of these files came from this commit, or late from an earlier one. A marker whose source is gone may have been there for long.
async fn check_own(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    files: &[Object],
    loss: Option<&Error>,
) -> Result<(), Error> {
    let (output, parts) = (&tenure.output, by_name(commit));
    let (store, staging) = (io.store(&output.parent_url), output.staging(tenure.key));
    for files in files.chunks(MOST_COPIES_AT_ONCE) {
        let mut checks = Vec::new();
        for file in files {
            if tenure.is_late(io, &file.path).await? {
                continue;
            }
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
        for (first_try, from, file, part) in checks {
            let first_try = Cell::new(first_try);
            let is_own = || {
                let publication = first_try.take().unwrap_or_else(|| store.publish(&from, file.path.clone()));
                async {
                    let outcome = publication.await;
                    if matches!(outcome, Err(Error::NotFound(_))) && output.url.starts_with('/') {
                        check_in_sight(io, tenure).await?;
                    }
                    unless_vanished(match (outcome, part) {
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
            let verdict =
                confirm(output, |it| *it == Ok(Some(false)), || outlast(io, output, &is_own)).await?;
            if !verdict.ok_or_else(|| vanished(output, &file.path))? {
                let loss = loss.filter(|_| part.is_none());
                return Err(loss.map_or_else(|| intrusion(output, &file.path), |it| incomplete(output, it)));
            }
        }
    }
    Ok(())
}

/// Gives an outage if nothing shows that the output's disk is there.
async fn check_in_sight(io: &Io, tenure: &Tenure) -> Result<(), Error> {
    let output = &tenure.output;
    let has_trace = !output.companions(io).await?.is_empty()
        || tenure.is_in_sight(io).await?
        || !output.visible_files(io).await?.is_empty();
    if has_trace { Ok(()) } else { Err(output.out_of_sight(tenure.key)) }
}

/// Gives the folder of a new eraser. Like a marker, it has a name of its own in each try.
async fn stage_eraser(io: &Io, tenure: &Tenure) -> Result<String, Error> {
    let staging = io.store(&tenure.output.staging_url(tenure.key));
    in_staging(io, tenure, || async {
        let folder = format!("{ERASER}-{:016x}", io.nonce());
        let content = format!("{NOTICE}, by way of {folder}.\n");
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
    retraction: &Retraction,
) -> Result<bool, Error> {
    let (output, staging) = (&tenure.output, io.store(&tenure.output.staging_url(tenure.key)));
    let step = || async {
        staging.delete(&commit.marker).await?;
        let sources = commit.parts.iter().filter_map(|part| Some(part.path.split_once('/')?.0));
        each(BTreeSet::from_iter(sources), |source| staging.delete_folder(source)).await?;
        match erase(io, tenure, commit, retraction).await {
            // An earlier leader has come further, or somebody has deleted the eraser or a listed file.
            Ok(()) | Err(Error::NotFound(_)) => {}
            Err(error @ Error::Corrupt(_)) => return Ok(Err(incomplete(output, &error))),
            Err(error) => return Err(error),
        }
        staging.delete_folder(&retraction.eraser).await?;
        Ok(Ok(output.visible_files(io).await?.is_empty()))
    };
    // In a bare mount point every deletion succeeds, and the output looks empty.
    confirm(output, |is_empty| *is_empty == Ok(true), || in_staging(io, tenure, &step)).await
}

/// Removes the files from the output, unless one of them has not been found to be the commit's.
async fn erase(io: &Io, tenure: &Tenure, commit: &Commit, retraction: &Retraction) -> Result<(), Error> {
    let (output, store) = (&tenure.output, io.store(&tenure.output.parent_url));
    let eraser = format!("{}/{}/{ERASER}", output.staging(tenure.key), retraction.eraser);
    let within_output = |name: &str| format!("{}/{name}", output.name);
    // Their records may be what was lost.
    let mut uploads = store.list_uploads(&output.name).await?;
    let parts = by_name(commit);
    uploads.retain(|it| parts.get(published_name(&it.path)).is_some_and(|part| part.path.contains(&it.tag)));
    each(&uploads, |upload| store.abort_upload(upload)).await?;

    let (files, own) = (output.visible_files(io).await?, BTreeSet::from_iter(&retraction.files));
    if !identify(io, output, commit, &files).await?.iter().all(|identity| own.contains(identity)) {
        return Ok(());
    }
    let (marker, names): (Vec<_>, Vec<_>) =
        files.iter().map(|it| it.path.as_str()).partition(|it| *it == SUCCESS);
    // The first part keeps other jobs from publishing, so it goes last.
    let (first, others) = names.split_at(names.len().min(1));
    for names in [&marker[..], others, first] {
        each(names, |name| store.unpublish(&eraser, &within_output(name))).await?;
    }
    Ok(())
}

/// Tries a step until it has an outcome. The job's claim and staging folder may be among what was lost, so before each
/// try it makes them again.
pub(super) async fn in_staging<T, F>(io: &Io, tenure: &Tenure, step: impl Fn() -> F) -> Result<T, Error>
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
            if files.is_empty() {
                check_in_sight(io, tenure).await?;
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
    outlast(io, output, || confirm(output, |it| matches!(it, Ok(Err(_))), &try_once)).await?
}

fn by_name(commit: &Commit) -> BTreeMap<&str, &Part> {
    commit.parts.iter().map(|part| (published_name(&part.path), part)).collect()
}

/// Runs many operations, some at once, until one fails.
pub(super) async fn each<T>(
    items: impl IntoIterator<Item = T>,
    start: impl Fn(T) -> Pending,
) -> Result<(), Error> {
    let mut waiting = items.into_iter().map(|item| (start(item), ()));
    let mut in_flight = Vec::from_iter(waiting.by_ref().take(MOST_COPIES_AT_ONCE));
    while let Some((outcome, ())) = Pending::first_of(&mut in_flight).await {
        outcome?;
        in_flight.extend(waiting.next());
    }
    Ok(())
}
