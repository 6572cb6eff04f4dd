//! How anybody can tell that a folder is a job's output, so that nothing else is written into it.
//!
//! A finished output holds [`SUCCESS`]. One that a job has claimed has a claim in its [`claims_folder`].

use std::fmt::Display;
use std::iter::successors;

use xxhash_rust::xxh3::xxh3_64;

use crate::backend::STAGING_SENTINEL;
pub use crate::claims::{ANNOUNCEMENT_PREFIX, CLAIM_PREFIX, STAGING_PREFIX, claims_folder, is_claims_folder};
pub use crate::staged_names::{SUCCESS, is_upload_record, published_name, tries_prefix};
use crate::{Error, Result, Store, calls, real_url, split_url};

/// The start of a witness's name, which the [tag](crate::IncompleteUpload::tag) of an upload follows. A witness is an
/// empty upload in the same folder, which shows that a job may be completing that one.
pub const WITNESS_PREFIX: &str = ".lockstep-witness-";

/// How much of a claim to read. A stranger may have planted a huge one.
pub const MOST_CLAIM_BYTES: u64 = 16 << 10;

/// How many names to read from a [`claims_folder`]. In a bucket the claims come first.
pub const MOST_NAMES: usize = 100_000;

/// Returns a hash of some files' names and of a fact about each, in any order. Receipts hold these.
pub fn digest_of_files<'a>(files: impl Iterator<Item = (&'a str, impl Display)>) -> u64 {
    files.map(|(name, fact)| xxh3_64(format!("{name}\0{fact}").as_bytes())).fold(0, u64::wrapping_add)
}

/// Returns the name of the empty file that the submitter of a job leaves in the folder above its output, on a disk.
/// It tells that folder from any other at the same path: see [`Store::at`].
pub fn token(submission: u64) -> String {
    format!("{}{submission:016x}", crate::claims::TOKEN_PREFIX)
}

/// Runs `write`, which stages files under `folder`, unless the staging folder has been deleted. A bucket takes any
/// write, so there it looks before and after, and takes back what has come too late.
pub fn while_staging_lasts<T>(staging: &Store, folder: &str, write: impl FnOnce() -> T) -> Result<T> {
    if staging.is_local() {
        return Ok(write());
    }
    if has_sentinel(staging)? {
        let outcome = write();
        if has_sentinel(staging)? {
            return Ok(outcome);
        }
        staging.delete_folder(folder)?;
    }
    let url = staging.url_of(STAGING_SENTINEL);
    Err(Error::unavailable(format!("{url} is gone; unless its job has ended, put an empty object there")))
}

fn has_sentinel(staging: &Store) -> Result<bool> {
    match staging.head(STAGING_SENTINEL) {
        Err(Error::NotFound(_)) => Ok(false),
        found => found.map(|_| true),
    }
}

/// Whether this [origin](Store::origin) proves that this process has written its object. That of a file on a disk never does.
pub fn is_written_here(origin: &str) -> bool {
    crate::bucket::is_own_write_id(origin)
}

/// Returns `url` and each folder above it, except the root, as a parent's URL and a name.
fn lineage(url: &str) -> impl Iterator<Item = (String, String)> + use<> {
    successors(split_url(url), |(parent_url, _)| split_url(parent_url))
}

/// The refusal of something that lies in the finished output `outer`.
pub fn inside_finished(what: &str, outer: &str) -> Error {
    Error::refused(format!(
        "{what} lies in {outer}, which has a {SUCCESS} and so is a finished output that must not change; \
         choose a place outside it"
    ))
}

/// Refuses to let a command write at `url` if that lies in a finished or a claimed output. `what` names
/// the place for the message. Folders that we have no right to read are passed over.
pub fn check_outside(what: &str, url: &str) -> Result<()> {
    let what = format!("{what} {url}");
    for (parent_url, name) in lineage(&real_url(url)?) {
        let parent = Store::open(&parent_url)?;
        let (outer, claims) = (parent.url_of(&name), claims_folder(&name));
        // A claim is released only after the marker is published, so this order cannot miss both.
        let names = if_readable(parent.sample_names(&claims, MOST_NAMES))?;
        for claim in names.iter().flatten().filter(|name| name.starts_with(CLAIM_PREFIX)) {
            if if_readable(parent.head(&format!("{claims}/{claim}")))?.is_none() {
                continue;
            }
            return Err(Error::refused(format!(
                "{what} lies in {outer}, which a job has claimed as its output; choose a place outside it. \
                 If that job is gone for good, remove {}",
                parent.url_of(&claims)
            )));
        }
        if if_readable(parent.head(&format!("{name}/{SUCCESS}")))?.is_some() {
            return Err(inside_finished(&what, &outer));
        }
    }
    Ok(())
}

/// Refuses an output that is a mount point on this machine.
pub fn check_not_mounted_on(url: &str) -> Result<()> {
    let Some(_call) = calls::begin_if_folder(&url.into()) else { return Ok(()) };
    crate::folder::output::check_not_mounted_on(url.as_ref())
}

/// Returns `None` for what does not exist or is not ours to read. An outage stays an error.
pub fn if_readable<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(outage @ Error::Unavailable(_)) => Err(outage),
        outcome => Ok(outcome.ok()),
    }
}
