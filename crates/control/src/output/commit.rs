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
//! the marker follows only if the folder holds this job's parts and no other visible file.

use std::collections::BTreeSet;

use lockstep_protocol::JobKey;
use lockstep_store::Error;
use lockstep_store::outputs::SUCCESS;

use super::Output;
use crate::io::{Io, Pending};
use crate::ledger::Commit;

/// A copy takes a few round trips or more, and its coordinator a thread and a connection or two. S3 allows 3,500
/// writes a second under one prefix.
const MOST_COPIES_AT_ONCE: usize = 256;

/// Stages the file that will become `_SUCCESS`, and gives its name for the commit entry.
///
/// Each try has a name of its own. A put that is still on its way, or a sleeper's, can then never bring
/// back the committed marker after the staging is deleted.
pub(crate) async fn stage_marker(io: Io, output: Output, key: JobKey) -> Result<String, Error> {
    let store = io.store(&output.parent_url);
    let put_fresh_marker = || {
        let name = format!("success-{:016x}", io.nonce());
        let put = store.put(&format!("{}/{name}", output.staging(key)), Vec::new());
        async { put.await.map(|_| name) }
    };
    let marker = io.persist(put_fresh_marker).await?;
    // The claim keeps other jobs out, but not other programs.
    output.check_empty(&io).await?;
    Ok(marker)
}

pub(crate) async fn publish(io: Io, output: Output, key: JobKey, commit: Commit) -> Result<(), Error> {
    let publication = Publication::new(&io, &output, key, &commit);
    let (first, others) = publication.parts.split_at(publication.parts.len().min(1));
    for parts in [first, others] {
        publication.list_absent().await?;
        publication.copy_all(parts).await?;
    }
    // Somebody may have emptied or replaced the folder meanwhile, and a listing may lag.
    let mut retries = io.retries();
    while let Some(absent) = publication.list_absent().await? {
        retries.after(&Error::Unavailable(format!("{} is missing", output.url_of(&absent.to)))).await;
        publication.copy_all(first).await?;
        publication.copy_all(others).await?;
    }
    publication.copy_all(std::slice::from_ref(&publication.marker)).await
}

struct Copy {
    from: String,
    to: String,
}

/// Its steps give up only on proof that the output can never be whole, since the log has promised that it
/// will be.
struct Publication<'a> {
    io: &'a Io,
    output: &'a Output,
    staging: String,
    /// In the order of their names.
    parts: Vec<Copy>,
    marker: Copy,
}

impl<'a> Publication<'a> {
    fn new(io: &'a Io, output: &'a Output, key: JobKey, commit: &Commit) -> Publication<'a> {
        let staging = output.staging(key);
        let to = |name: &str| format!("{}/{name}", output.name);
        let copy = |staged: &str, name: &str| Copy { from: format!("{staging}/{staged}"), to: to(name) };
        let part = |staged: &String| copy(staged, staged.rsplit_once('/').map_or(staged, |(_, name)| name));
        let mut parts: Vec<Copy> = commit.parts.iter().map(part).collect();
        parts.sort_by(|a, b| a.to.cmp(&b.to));
        let marker = copy(&commit.marker, SUCCESS);
        Publication { io, output, staging, parts, marker }
    }

    /// Gives a part that is not in the folder yet. Fails if the folder holds what would spoil our answer.
    async fn list_absent(&self) -> Result<Option<&Copy>, Error> {
        let mut found = self.list(&self.output.name).await;
        let has_marker = found.remove(&self.marker.to);
        let absent = Vec::from_iter(self.parts.iter().filter(|part| !found.remove(&part.to)));
        // Such a marker is not ours, and a reader would take it to mean that our first part is everything.
        if has_marker && !absent.is_empty() && absent.len() == self.parts.len() {
            return Err(self.intrusion(&self.marker.to));
        }
        // Readers skip hidden names, such as the claim of a job inside our output that is about to give up.
        // If an earlier leader has published everything, a reader may have put any file beside it since.
        let is_whole = has_marker && absent.is_empty();
        let is_harmless = |path: &str| {
            let inner = &path[self.output.name.len()..];
            inner.contains("/.") || (is_whole && !inner.starts_with("/part"))
        };
        match found.iter().find(|path| !is_harmless(path)) {
            Some(path) => Err(self.intrusion(path)),
            None => Ok(absent.first().copied()),
        }
    }

    async fn list(&self, folder: &str) -> BTreeSet<String> {
        let (store, mut retries) = (self.io.store(&self.output.parent_url), self.io.retries());
        loop {
            match store.list(folder).await {
                Ok(objects) => return objects.into_iter().map(|object| object.path).collect(),
                Err(error) => retries.after(&error).await,
            }
        }
    }

    /// A copy that an earlier try or leader made succeeds again, so only a plain success counts.
    async fn copy_all(&self, copies: &[Copy]) -> Result<(), Error> {
        let (mut copies, mut retries) = (Vec::from_iter(copies), self.io.retries());
        loop {
            let failed = self.try_each(copies).await;
            let Some((_, error)) = failed.first() else { return Ok(()) };
            if let Some((copy, _)) = failed.iter().find(|(_, error)| matches!(error, Error::AlreadyExists(_)))
            {
                return Err(self.intrusion(&copy.to));
            }
            if let Some((copy, _)) = failed.iter().find(|(_, error)| matches!(error, Error::Corrupt(_))) {
                return Err(self.loss(copy));
            }
            if failed.iter().any(|(_, error)| matches!(error, Error::NotFound(_))) {
                let staged = self.list(&self.staging).await;
                if let Some((copy, _)) = failed.iter().find(|(copy, _)| !staged.contains(&copy.from)) {
                    return Err(self.loss(copy));
                }
            }
            retries.after(error).await;
            copies = failed.into_iter().map(|(copy, _)| copy).collect();
        }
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

    fn loss(&self, copy: &Copy) -> Error {
        Error::Refused(format!(
            "{} was removed before it was published, so the output is incomplete; empty {} and run again",
            self.output.url_of(&copy.from),
            self.output.url
        ))
    }

    fn intrusion(&self, path: &str) -> Error {
        Error::Refused(format!(
            "{} was written by another job or program, so the output {} cannot hold this job's answer; run \
             again with a folder of its own",
            self.output.url_of(path),
            self.output.url
        ))
    }
}
