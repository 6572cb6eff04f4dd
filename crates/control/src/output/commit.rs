//! Publishing a committed job's files, `_SUCCESS` last.
//!
//! Any number of coordinators may run this for one commit, at once or long after: each copy is
//! create-only, and finds nothing to copy once the staging is deleted. A copy here is whatever
//! [`Store::publish`](lockstep_store::Store::publish) does, which on a disk and for parts on S3 moves no data.
//!
//! Two jobs may also publish into one folder, if it has two names or somebody removed a claim. So the first
//! part is published alone, under the name that every job of its format begins with, and only the job whose
//! copy that is goes on. That part is always a true copy or link, since completing an upload may not decide a
//! race. The folder is listed between the steps, which stops a job of another format, and
//! the marker follows only if the folder holds this job's parts at their full sizes, and no other visible file.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::{JobKey, Part, Seal};
use lockstep_store::outputs::{CLAIM_PREFIX, SUCCESS, is_upload_record};
use lockstep_store::{Error, Object};

use super::claim::{self, Tenure};
use super::lost_commit::{self, StagedCommit};
use super::receipt::{self, Receipt};
use super::retraction::in_staging;
use super::{Output, keys, published_name};
use crate::Tick;
use crate::io::{Io, Pending, Retries};
use crate::ledger::Commit;

/// A copy takes a few round trips or more, and its coordinator a thread and a connection or two. S3 allows 3,500
/// writes a second under one prefix.
pub(super) const MOST_COPIES_AT_ONCE: usize = 256;

/// A mount may show another machine's file, or its whole size, only after a moment.
const LISTING_LAG: Duration = Duration::from_secs(2);

/// How long a committed job outlasts errors that should be final. Rights may be restored, and S3 denies knowing an
/// upload for as long as it is completing it, which can take minutes.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15 * 60);

/// How long it waits for a copy that has failed, and for an upload that is gone.
const LOSS_PATIENCE: Duration = Duration::from_secs(20);

/// How many looks in a row must agree before a job acts on what it misses on a disk.
pub(crate) const LOOKS: usize = 4;

/// The claim keeps other jobs out, but not other programs, and somebody may have removed it. If the output holds
/// the job's own parts, from the same input, it gives their [lost commit](lost_commit), which is to be logged in place of a new one.
pub(crate) async fn check_still_free(io: Io, tenure: Tenure) -> Result<Option<Commit>, Error> {
    claim::check_still_held(&io, &tenure.output, tenure.key).await?;
    if tenure.check_empty(&io).await.is_ok() {
        return Ok(None);
    }
    // The refusal may be that of a mount which has turned read-only, and is worth waiting out.
    stage_marker(&io, &tenure.output, tenure.key, None).await?;
    let Err(refusal) = tenure.check_empty(&io).await else { return Ok(None) };
    let lost = lost_commit::find(&io, &tenure.output, tenure.key).await;
    lost.filter(|it| it.input == Some(tenure.input)).map(|it| Some(it.commit)).ok_or(refusal)
}

/// Stages a file that can become `_SUCCESS`, and gives its name.
///
/// Each try has a name of its own. A put that is still on its way, or a sleeper's, can then never bring
/// back the committed marker after the staging is deleted.
pub(crate) async fn stage_marker(
    io: &Io,
    output: &Output,
    key: JobKey,
    receipt: Option<&Receipt>,
) -> Result<String, Error> {
    let staging = io.store(&output.staging_url(key));
    let put_fresh_marker = || async {
        let name = fresh_marker(io);
        let put = staging.put_labelled(&name, receipt.map(|it| it.label_of(&name)).unwrap_or_default()).await;
        // A job that has taken the folder has deleted this staging, and then the put would be tried for ever.
        if put.is_err()
            && let Err(refusal) = claim::check_still_held(io, output, key).await
        {
            return Ok(Err(refusal));
        }
        put.map(|_| Ok(name))
    };
    outlast(io, output, put_fresh_marker).await?
}

/// Gives the commit to log, once all of its files are staged.
pub(crate) async fn prepare(
    io: Io,
    output: Output,
    receipt: Receipt,
    parts: Vec<Part>,
) -> Result<Result<Commit, Flaw>, Error> {
    let mut commit = Commit { parts, marker: stage_marker(&io, &output, receipt.key, Some(&receipt)).await? };
    if let Some(flaw) = find_flaw(&io, &output, receipt.key, &mut commit).await? {
        return Ok(Err(flaw));
    }
    let staged = StagedCommit { commit, input: receipt.input };
    staged.write(&io, &output, receipt.key).await;
    Ok(Ok(staged.commit))
}

/// Gives a commit of the same parts with a new marker, to log in place of one that has lost its own.
pub(crate) async fn replace_marker(
    io: &Io,
    tenure: &Tenure,
    commit: Commit,
    receipt: &Receipt,
) -> Result<Commit, Error> {
    let staging = io.store(&tenure.output.staging_url(tenure.key));
    let replace = || async {
        // A retraction would not fence the old marker, should that only have been out of sight.
        staging.delete(&commit.marker).await?;
        let name = fresh_marker(io);
        staging.put_labelled(&name, receipt.label_of(&name)).await.map(|_| Ok(name))
    };
    Ok(Commit { marker: in_staging(io, tenure, replace).await?, ..commit })
}

fn fresh_marker(io: &Io) -> String {
    format!("success-{:016x}", io.nonce())
}

/// Why a commit cannot be logged as it is.
#[derive(Clone)]
pub(crate) enum Flaw {
    /// The whole staging may be out of sight, so that says nothing of the parts.
    NoMarker,
    /// The path of a part, and what is wrong with it.
    Part(String, String),
}

/// Compares the staging folder with what the members have written. The seals of sound parts get the versions that it has seen.
async fn find_flaw(
    io: &Io,
    output: &Output,
    key: JobKey,
    commit: &mut Commit,
) -> Result<Option<Flaw>, Error> {
    let (store, staging) = (io.store(&output.parent_url), output.staging(key));
    let mut has_waited = false;
    loop {
        let staged = by_path(outlast(io, output, || store.list(&staging)).await?);
        let find = |path: &str| staged.get(&format!("{staging}/{path}"));
        let flaw_of = |part: &Part| {
            let what = match find(&part.path) {
                None => "is missing".to_owned(),
                Some(found) if found.bytes == part.bytes || is_upload_record(&part.path) => return None,
                Some(found) => format!("has {} bytes instead of {}", found.bytes, part.bytes),
            };
            Some(Flaw::Part(part.path.clone(), format!("{}/{} {what}", output.url_of(&staging), part.path)))
        };
        let mut flaw =
            find(&commit.marker).map_or(Some(Flaw::NoMarker), |_| commit.parts.iter().find_map(flaw_of));
        for Part { path, seal, .. } in &mut commit.parts {
            let (None, Some(found), Some(seal)) = (&flaw, find(path), seal) else { continue };
            match outlast(io, output, || is_altered(io, output, found, Some(seal))).await? {
                Some(false) => seal.version = found.version.clone(),
                Some(true) => flaw = Some(Flaw::Part(path.clone(), altered(output, found))),
                None => flaw = Some(Flaw::Part(path.clone(), vanished(output, &found.path).to_string())),
            }
        }
        if flaw.is_none() || std::mem::replace(&mut has_waited, true) {
            return Ok(flaw);
        }
        io.sleep(LISTING_LAG).await;
    }
}

/// Gives `None` if a look has missed a file that was listed. That proves nothing for or against the file, since its disk
/// may be back by the next listing.
pub(super) fn unless_vanished<T>(look: Result<T, Error>) -> Result<Option<T>, Error> {
    match look {
        Err(Error::NotFound(_)) => Ok(None),
        look => look.map(Some),
    }
}

pub(super) fn vanished(output: &Output, path: &str) -> Error {
    Error::Unavailable(format!("{} has gone since it was listed", output.url_of(path)))
}

/// Machines may see different versions of one file, so that alone proves nothing. Gives `None` if the file has vanished.
async fn is_altered(
    io: &Io,
    output: &Output,
    found: &Object,
    seal: Option<&Seal>,
) -> Result<Option<bool>, Error> {
    let Some(seal) = seal.filter(|seal| seal.version != found.version) else { return Ok(Some(false)) };
    unless_vanished(has_other_checksum(io, output, found, seal).await)
}

async fn has_other_checksum(io: &Io, output: &Output, found: &Object, seal: &Seal) -> Result<bool, Error> {
    let read = || async {
        match io.store(&output.parent_url).checksum(&found.path).await {
            Err(Error::Changed(why)) => Err(Error::Unavailable(why)),
            checksum => Ok(checksum? != seal.checksum),
        }
    };
    io.persist(read).await
}

/// Whether a file in the output is the published copy of a part whose staged file is lost. Its content does not prove that,
/// since another job may have the same answer. Only a part without an origin goes by its checksum. Gives
/// [`Error::NotFound`] if the file has vanished.
pub(super) async fn is_copy_of(io: &Io, output: &Output, found: &Object, part: &Part) -> Result<bool, Error> {
    let Some(expected) = &part.origin else { return has_content_of(io, output, found, part).await };
    // On a disk the origin is the version, which the writer and the leader may have seen differently.
    let is_expected =
        |it: String| it == *expected || part.seal.as_ref().is_some_and(|seal| seal.version == it);
    let has_origin = io.store(&output.parent_url).origin(&found.path).await?.is_some_and(is_expected);
    let is_proof = !output.url.starts_with('/') || part.seal.is_none();
    Ok(has_origin && (is_proof || has_content_of(io, output, found, part).await?))
}

/// On a disk it always reads the file, since another may have been written in the same tick of a coarse clock.
pub(super) async fn has_content_of(
    io: &Io,
    output: &Output,
    found: &Object,
    part: &Part,
) -> Result<bool, Error> {
    let Some(seal) = part.seal.as_ref().filter(|_| found.bytes == part.bytes) else { return Ok(false) };
    let has_version = !output.url.starts_with('/') && seal.version == found.version;
    Ok(has_version || !has_other_checksum(io, output, found, seal).await?)
}

fn altered(output: &Output, found: &Object) -> String {
    format!("{} has been altered since it was written", output.url_of(&found.path))
}

fn by_path(objects: Vec<Object>) -> BTreeMap<String, Object> {
    objects.into_iter().map(|object| (object.path.clone(), object)).collect()
}

/// Lets a committed job be cancelled after all, for as long as its storage refuses the first part.
#[derive(Clone, Default)]
pub(crate) struct Escape(Rc<Cell<bool>>);

impl Escape {
    pub fn is_open(&self) -> bool {
        self.0.get()
    }
}

/// For a job that was cancelled after its commit. Fails unless nothing is published and nothing can be any more,
/// since a copy may have been on its way, or a deposed leader may have the rights that this one lacks.
pub(crate) async fn withdraw(io: Io, output: Output, key: JobKey) -> Result<(), Error> {
    let check = || async {
        // Without the claim, an earlier leader has done this, and the folder may be a later job's.
        if !keys(&output.companions(&io).await?, CLAIM_PREFIX).contains(&key) {
            return Ok(());
        }
        io.store(&output.parent_url).delete_folder(&output.staging(key)).await?;
        match output.files(&io).await?.iter().find(|file| !file.path.starts_with('.')) {
            Some(file) => Err(Error::Refused(format!("{} was published before the cancellation", file.path))),
            None => Ok(()),
        }
    };
    io.persist(check).await.map_err(|error| incomplete(&output, &error))
}

/// Why a commit cannot be published.
pub(crate) enum Setback {
    /// One of its files is lost or damaged.
    Loss(Error),
    /// Only its marker is lost: every part is in the output, and is proven to be the commit's.
    NoMarker(Error),
    Failure(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Setback {
        Setback::Failure(error)
    }
}

/// Gives the files of the output, from a listing that has shown all of them.
pub(crate) async fn publish(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    escape: Escape,
) -> Result<Vec<Object>, Setback> {
    let misses_a_file =
        |it: &Result<_, _>| matches!(it, Err(Setback::Loss(Error::NotFound(_)) | Setback::NoMarker(_)));
    confirm(&tenure.output, misses_a_file, || try_to_publish(io, tenure, commit, escape.clone())).await
}

async fn try_to_publish(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    escape: Escape,
) -> Result<Vec<Object>, Setback> {
    let (publication, output) = (Publication::new(io, tenure, commit, escape), &tenure.output);
    let (first, others) = publication.parts.split_at(publication.parts.len().min(1));
    for parts in [first, others] {
        publication.survey().await?;
        publication.copy_all(parts).await?;
    }
    // Somebody may have emptied or replaced the folder meanwhile, and a listing may lag.
    let (mut retries, mut lacking_since, mut is_marked) = (io.retries(), None, false);
    let (mut marking, mut checked) = (Failures::new(io), BTreeMap::new());
    loop {
        let found = publication.survey().await?;
        let lacking =
            publication.parts.iter().find(|part| found.get(&part.to).is_none_or(|it| it.bytes != part.bytes));
        let Some(lacking) =
            lacking.or(is_marked.then_some(&publication.marker).filter(|it| !found.contains_key(&it.to)))
        else {
            // Even a copy that succeeds may have waited long for its disk, so what has changed meanwhile is checked again.
            let is_checked = |part: &Copy| checked.get(&part.to) == found.get(&part.to);
            if !(is_marked && publication.parts.iter().all(is_checked))
                && let Some(part) = publication.check_seals(&found).await?
            {
                retries.after(&vanished(output, &part.to)).await;
                continue;
            }
            if is_marked {
                let own = publication.parts.iter().chain([&publication.marker]);
                let within_output = |copy: &Copy| Object {
                    path: copy.to[output.name.len() + 1..].to_owned(),
                    ..found[&copy.to].clone()
                };
                return Ok(own.map(within_output).collect());
            }
            let is_proven = !found.contains_key(&publication.marker.to)
                && commit.parts.iter().all(|part| part.origin.is_some() || part.seal.is_some());
            // Anything may happen to the parts during an outage, so each try of the marker has a check of its own.
            is_marked = match publication.copy_once(vec![&publication.marker], &mut marking).await {
                Err(Setback::Loss(loss @ Error::NotFound(_))) if is_proven => {
                    return Err(Setback::NoMarker(loss));
                }
                outcome => outcome?.is_empty(),
            };
            checked = found;
            continue;
        };
        let (what, patience) = match found.get(&lacking.to) {
            Some(it) => (format!("has {} bytes instead of {}", it.bytes, lacking.bytes), 5 * LISTING_LAG),
            None => ("is missing".to_owned(), PATIENCE),
        };
        let error = Error::Unavailable(format!("{} {what}", output.url_of(&lacking.to)));
        let since: &mut (&Copy, Tick) = lacking_since.get_or_insert((lacking, io.now()));
        if since.0.to != lacking.to {
            *since = (lacking, io.now());
        } else if io.now() > since.1 + patience {
            return Err(Setback::Loss(error));
        }
        retries.after(&error).await;
        publication.copy_all(first).await?;
        publication.copy_all(others).await?;
        is_marked = false;
    }
}

struct Copy {
    from: String,
    to: String,
    bytes: u64,
    /// The marker has none.
    part: Option<Part>,
}

impl Copy {
    fn seal(&self) -> Option<&Seal> {
        self.part.as_ref()?.seal.as_ref()
    }
}

/// What the tries of some copies have met so far.
struct Failures<'a> {
    retries: Retries<'a>,
    refused_since: Option<Tick>,
    spoilt_since: Option<Tick>,
}

impl Failures<'_> {
    fn new(io: &Io) -> Failures<'_> {
        Failures { retries: io.retries(), refused_since: None, spoilt_since: None }
    }
}

/// Its steps give up only on proof that these files can never be a whole output, or after their [`PATIENCE`], since
/// the log has promised that they will be.
struct Publication<'a> {
    io: &'a Io,
    tenure: &'a Tenure,
    output: &'a Output,
    staging: String,
    /// In the order of their names.
    parts: Vec<Copy>,
    marker: Copy,
    escape: Escape,
}

impl<'a> Publication<'a> {
    fn new(io: &'a Io, tenure: &'a Tenure, commit: &Commit, escape: Escape) -> Publication<'a> {
        let (output, staging) = (&tenure.output, tenure.output.staging(tenure.key));
        let to = |name: &str| format!("{}/{name}", output.name);
        let copy = |staged: &str, name: &str, bytes| Copy {
            from: format!("{staging}/{staged}"),
            to: to(name),
            bytes,
            part: None,
        };
        let part = |part: &Part| Copy {
            part: Some(part.clone()),
            ..copy(&part.path, published_name(&part.path), part.bytes)
        };
        let mut parts: Vec<Copy> = commit.parts.iter().map(part).collect();
        parts.sort_by(|a, b| a.to.cmp(&b.to));
        let marker = copy(&commit.marker, SUCCESS, 0);
        Publication { io, tenure, output, staging, parts, marker, escape }
    }

    /// Gives this job's files that are in the folder. Fails if the folder holds what would spoil our answer.
    async fn survey(&self) -> Result<BTreeMap<String, Object>, Setback> {
        let lacks_parts = |found: &BTreeMap<String, Object>| {
            found.contains_key(&self.marker.to) && self.parts.iter().any(|it| !found.contains_key(&it.to))
        };
        let list = || self.list(&self.output.name);
        let mut others =
            confirm(self.output, |it: &Result<_, _>| it.as_ref().is_ok_and(lacks_parts), list).await?;
        let own = self.parts.iter().chain([&self.marker]).filter_map(|copy| others.remove_entry(&copy.to));
        let own = BTreeMap::from_iter(own);
        let has_marker = own.contains_key(&self.marker.to);
        let is_whole = own.len() == self.parts.len() + 1;
        if has_marker && !is_whole {
            self.check_not_late(&self.marker.to).await?;
        }
        // Such a marker is not ours, and a reader would take it to mean that our first part is everything.
        if has_marker && own.len() == 1 && !self.parts.is_empty() {
            return Err(intrusion(self.output, &self.marker.to).into());
        }
        // Readers skip hidden names, such as the claim of a job inside our output that is about to give up.
        // If an earlier leader has published everything, a reader may have put any file beside it since.
        let is_harmless = |path: &str| {
            let inner = &path[self.output.name.len()..];
            inner.contains("/.") || (is_whole && !inner.starts_with("/part"))
        };
        let Some(path) = others.keys().find(|path| !is_harmless(path)) else { return Ok(own) };
        self.check_not_late(path).await?;
        Err(intrusion(self.output, path).into())
    }

    /// A link shares its source's version. A copy in a bucket need not, but nothing there is changed in place, so it is
    /// sound if its source still is, and if publishing it again finds that it has not been replaced. Gives a part that
    /// has vanished before it could be checked.
    async fn check_seals(&self, published: &BTreeMap<String, Object>) -> Result<Option<&Copy>, Setback> {
        let mut staged = BTreeMap::new();
        if !self.output.url.starts_with('/') {
            self.copy_all(&self.parts).await?;
            staged = self.list(&self.staging).await?;
        }
        for part in &self.parts {
            let differs = |found| {
                outlast(self.io, self.output, move || is_altered(self.io, self.output, found, part.seal()))
            };
            let found = &published[&part.to];
            if let Some(source) = staged.get(&part.from)
                && differs(source).await? == Some(false)
            {
                continue;
            }
            match differs(found).await? {
                Some(false) => {}
                Some(true) => return Err(Setback::Loss(Error::Corrupt(altered(self.output, found)))),
                None => return Ok(Some(part)),
            }
        }
        Ok(None)
    }

    async fn list(&self, folder: &str) -> Result<BTreeMap<String, Object>, Error> {
        let store = self.io.store(&self.output.parent_url);
        outlast(self.io, self.output, || store.list(folder)).await.map(by_path)
    }

    /// A copy that an earlier try or leader made succeeds again, so only a plain success counts.
    async fn copy_all(&self, copies: &[Copy]) -> Result<(), Setback> {
        let (mut copies, mut failures) = (Vec::from_iter(copies), Failures::new(self.io));
        loop {
            copies = self.copy_once(copies, &mut failures).await?;
            if copies.is_empty() {
                return Ok(());
            }
        }
    }

    /// Gives the copies that have failed, once it is time to try them again.
    async fn copy_once<'c>(
        &self,
        copies: Vec<&'c Copy>,
        failures: &mut Failures<'_>,
    ) -> Result<Vec<&'c Copy>, Setback> {
        let Failures { retries, refused_since, spoilt_since } = failures;
        let failed = self.unless_published(self.try_each(copies).await).await?;
        self.escape.0.set(false);
        let find = |fits: fn(&Error) -> bool| failed.iter().find(|(_, error)| fits(error));
        let Some((_, error)) = find(is_refusal).or(failed.first()) else { return Ok(Vec::new()) };
        if let Some((copy, _)) = find(|it| matches!(it, Error::AlreadyExists(_))) {
            self.check_not_late(&copy.to).await?;
            return Err(intrusion(self.output, &copy.to).into());
        }
        let mut error = error.clone();
        if find(|it| matches!(it, Error::NotFound(_))).is_some() {
            let staged = self.list(&self.staging).await?;
            if let Some((copy, _)) = failed.iter().find(|(copy, _)| !staged.contains_key(&copy.from)) {
                error = self.explain_absence(copy, staged.is_empty()).await?;
            }
        } else if is_refusal(&error) {
            self.escape.0.set(self.survey().await?.is_empty());
        }
        let loss = find(|it| matches!(it, Error::Corrupt(_))).map(|(_, loss)| (loss, LOSS_PATIENCE));
        let loss = loss.or(find(|it| matches!(it, Error::Changed(_))).map(|(_, doubt)| (doubt, PATIENCE)));
        *spoilt_since = spoilt_since.or(Some(self.io.now())).filter(|_| loss.is_some());
        if let Some(((loss, patience), since)) = loss.zip(*spoilt_since)
            && self.io.now() > since + patience
        {
            return Err(Setback::Loss(loss.clone()));
        }
        bear(self.io, self.output, &error, refused_since).await?;
        retries.after(&error).await;
        Ok(failed.into_iter().map(|(copy, _)| copy).collect())
    }

    /// Leaves out the copies that were made before their sources were lost.
    async fn unless_published<'c>(
        &self,
        failed: Vec<(&'c Copy, Error)>,
    ) -> Result<Vec<(&'c Copy, Error)>, Error> {
        // On a disk, an equal file may be that of a job which knows the folder by another name.
        let lacks_source = |error: &Error| match error {
            Error::AlreadyExists(_) => !self.output.url.starts_with('/'),
            error => matches!(error, Error::NotFound(_) | Error::Corrupt(_)),
        };
        if !failed.iter().any(|(_, error)| lacks_source(error)) {
            return Ok(failed);
        }
        let (found, mut unpublished) = (self.list(&self.output.name).await?, Vec::new());
        let has_marker = found.contains_key(&self.marker.to);
        for (copy, error) in failed {
            let is_sound = || async {
                let Some(found) = found.get(&copy.to).filter(|it| it.bytes == copy.bytes) else {
                    return Ok(false);
                };
                let Some(part) = &copy.part else {
                    return match receipt::read(self.io, self.output).await {
                        Err(Error::NotFound(_)) => Ok(false),
                        Ok(None) => Ok(matches!(error, Error::NotFound(_))),
                        // A server may have finished copying a marker that has been replaced since.
                        label => Ok(label?.is_some_and(|(_, receipt)| receipt.key == self.tenure.key)),
                    };
                };
                match (&part.origin, &part.seal) {
                    // Only the absence of any sign against it speaks for such a file.
                    (None, None) => Ok(!matches!(error, Error::AlreadyExists(_))),
                    // A finished output may have been copied back from a backup. Its marker then says whose it is.
                    (_, Some(_)) if has_marker => has_content_of(self.io, self.output, found, part).await,
                    _ => is_copy_of(self.io, self.output, found, part).await,
                }
            };
            let look = || async { unless_vanished(is_sound().await) };
            match if lacks_source(&error) { outlast(self.io, self.output, look).await? } else { Some(false) }
            {
                Some(true) => {}
                Some(false) => unpublished.push((copy, error)),
                None => unpublished.push((copy, vanished(self.output, &copy.to))),
            }
        }
        Ok(unpublished)
    }

    /// A staged file is lost, unless its whole disk is out of sight. That gives an outage to wait out.
    async fn explain_absence(&self, copy: &Copy, is_staging_empty: bool) -> Result<Error, Setback> {
        if is_staging_empty && self.output.url.starts_with('/') {
            let has_trace = !self.survey().await?.is_empty()
                || self.output.companions(self.io).await.is_ok_and(|it| !it.is_empty())
                || self.tenure.is_in_sight(self.io).await == Ok(true);
            // The disk may have come back just now.
            if !has_trace || !self.list(&self.staging).await?.is_empty() {
                return Ok(self.tenure.output.out_of_sight(self.tenure.key));
            }
        }
        let url = self.output.url_of(&copy.from);
        Err(Setback::Loss(Error::NotFound(format!("{url} was removed before it was published"))))
    }

    /// Gives the copies that failed.
    async fn try_each<'c>(&self, copies: Vec<&'c Copy>) -> Vec<(&'c Copy, Error)> {
        let store = self.io.store(&self.output.parent_url);
        let start = |copy: &'c Copy| (store.publish(&copy.from, copy.to.clone()), copy);
        let mut waiting = copies.into_iter();
        let mut in_flight = Vec::from_iter(waiting.by_ref().take(MOST_COPIES_AT_ONCE).map(start));
        let mut failed = Vec::new();
        while let Some((outcome, copy)) = Pending::first_of(&mut in_flight).await {
            if let Err(error) = outcome {
                failed.push((copy, error));
            }
            in_flight.extend(waiting.next().map(start));
        }
        failed
    }

    /// Only a retraction can remove a late file.
    async fn check_not_late(&self, path: &str) -> Result<(), Setback> {
        if !self.tenure.is_late(self.io, &path[self.output.name.len() + 1..]).await? {
            return Ok(());
        }
        let url = self.output.url_of(path);
        Err(Setback::Loss(Error::Corrupt(format!("{url} has come late, from an earlier commit"))))
    }
}

pub(super) fn intrusion(output: &Output, path: &str) -> Error {
    Error::Refused(format!(
        "{} was written by another job or program, so the output {} cannot hold this job's answer; run \
         again with a folder of its own",
        output.url_of(path),
        output.url
    ))
}

pub(crate) fn incomplete(output: &Output, cause: &Error) -> Error {
    Error::Refused(format!(
        "{cause}, so the output is incomplete unless it has {SUCCESS}; if not, empty {} and run again",
        output.url
    ))
}

/// Repeats a step on a disk whose outcome rests on something's absence, and gives the first that does not, or the last.
///
/// A look that misses a file and another that finds its disk prove nothing together, since the disk may have been mounted
/// between them. Each repetition would take one more such outage, at just that point.
pub(super) async fn confirm<T, F: Future<Output = T>>(
    output: &Output,
    rests_on_absence: impl Fn(&T) -> bool,
    mut step: impl FnMut() -> F,
) -> T {
    let mut looks_left = if output.url.starts_with('/') { LOOKS } else { 1 };
    loop {
        let outcome = step().await;
        looks_left -= 1;
        if looks_left == 0 || !rests_on_absence(&outcome) {
            return outcome;
        }
    }
}

/// Tries a step of a job that has its answer until it succeeds, or has been refused for too long.
pub(super) async fn outlast<T, F>(
    io: &Io,
    output: &Output,
    mut try_once: impl FnMut() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let (mut retries, mut refused_since) = (io.retries(), None);
    loop {
        match try_once().await {
            Ok(result) => return Ok(result),
            Err(error) => {
                bear(io, output, &error, &mut refused_since).await?;
                retries.after(&error).await;
            }
        }
    }
}

/// Fails once refusals have come without a break for too long.
async fn bear(io: &Io, output: &Output, error: &Error, since: &mut Option<Tick>) -> Result<(), Error> {
    *since = since.or(Some(io.now())).filter(|_| is_refusal(error));
    if since.is_some_and(|since| io.now() > since + PATIENCE) {
        if !output.is_behind_a_locked_point(io, None).await {
            return Err(incomplete(output, error));
        }
        *since = None;
    }
    Ok(())
}

fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Refused(_))
}
