//! What a job of an earlier release has left in and beside its output. Nothing here writes.
//!
//! ```text
//! parent/NAME/                         the published parts, and then `_SUCCESS`
//! parent/.NAME.lockstep/claim-KEY      JSON that names the job's store
//! parent/.NAME.lockstep/staging-KEY/   the parts and the marker, until they are published
//! ```

use lockstep_control::fingerprint;
use lockstep_control::ledger::Fingerprint;
use lockstep_control::log;
use lockstep_store::outputs::{CLAIM_PREFIX, MOST_CLAIM_BYTES, SUCCESS, claims_folder};
use lockstep_store::{Error, Object, Result, Store, cluster, real_url, split_url};
use serde::Deserialize;

use crate::old_log::{OldJob, Part};

#[derive(Deserialize)]
struct Claim {
    store: String,
}

/// The store that a job's claim names.
pub(crate) enum Claimant {
    ThisStore,
    OtherStore(String),
    Nobody,
    /// It holds the reason why this machine cannot tell.
    Unknown(String),
}

/// An output that has `_SUCCESS`.
pub(crate) enum Marked {
    /// It holds the parts of the job's commit, and nothing else.
    Whole(Fingerprint),
    Other,
}

pub(crate) fn claimant(job: &OldJob, store: &Store) -> Result<Claimant> {
    let read = |(parent, name): (Store, String)| {
        parent.peek(&format!("{}/{CLAIM_PREFIX}{:016x}", claims_folder(&name), job.key.0), MOST_CLAIM_BYTES)
    };
    let claim = match open(job).and_then(read) {
        Err(Error::NotFound(_)) => None,
        Err(Error::Refused(why)) => return Ok(Claimant::Unknown(why.to_string())),
        bytes => serde_json::from_slice::<Claim>(&bytes?).ok(),
    };
    let Some(claim) = claim else { return Ok(Claimant::Nobody) };
    let url = real_url(&claim.store)?;
    if url == real_url(store.url())? || cluster::is_same_folder(&url, store.url()) {
        return Ok(Claimant::ThisStore);
    }
    Ok(match Store::open(&url)?.head(&log::path(0)) {
        Ok(_) => Claimant::OtherStore(url),
        Err(_) => Claimant::Unknown(format!("it is claimed for {url}, where this machine finds no store")),
    })
}

/// Compares the output with the parts of the job's commit, if this machine sees `_SUCCESS` there.
pub(crate) fn find_marked(job: &OldJob) -> Result<Option<Marked>> {
    let files = match open(job).and_then(files) {
        Err(Error::Refused(_)) => Vec::new(),
        files => files?,
    };
    if !files.iter().any(|file| file.path == SUCCESS) {
        return Ok(None);
    }
    let commit = job.commit.as_deref().unwrap_or_default();
    // The storage's clock may differ from the log's, so the marker's time counts too.
    let is_younger = |file: &Object| {
        files.iter().any(|it| it.path == SUCCESS && it.modified_unix_seconds < file.modified_unix_seconds)
            && job.status.ended_unix_seconds.is_some_and(|end| file.modified_unix_seconds as f64 > end)
    };
    let is_whole = files.len() == commit.len() + 1
        && !files.iter().any(is_younger)
        && files.iter().all(|file| file.path == SUCCESS || is_among(file, commit));
    Ok(Some(if is_whole { Marked::Whole(fingerprint::of(&files)) } else { Marked::Other }))
}

/// Returns the folder above the output, and the output's name in it.
fn open(job: &OldJob) -> Result<(Store, String)> {
    let refusal = || Error::refused(format!("{} has no parent", job.spec.output));
    let (parent, name) = split_url(&job.spec.output).ok_or_else(refusal)?;
    Ok((Store::open(&parent)?, name))
}

/// Returns the output's own files, with paths that are relative to it.
fn files((parent, name): (Store, String)) -> Result<Vec<Object>> {
    let mut files = parent.list(&name)?;
    files.iter_mut().for_each(|file| file.path.replace_range(..=name.len(), ""));
    files.retain(|file| fingerprint::is_of_output(&file.path));
    Ok(files)
}

fn is_among(file: &Object, commit: &[Part]) -> bool {
    let has_other_size = |part: &Part| matches!(part, Part::Sized { bytes, .. } if *bytes != file.bytes);
    commit.iter().any(|part| part.name() == file.path && !has_other_size(part))
}
