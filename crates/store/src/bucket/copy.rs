//! Copying an object within its bucket.
//!
//! Invariant: no copy from a job's staging reaches an output after another job has taken that over. Deleting the source does not
//! ensure that, since a server finishes a copy that it has begun. On S3 such a copy is therefore [an upload](pending::copy),
//! which can be recalled. Elsewhere it is [announced](super::announcement), which keeps the next job out until it is answered.

use lockstep_protocol::StorageFault;
use object_store::{CopyMode, CopyOptions, GetResult};

use super::announcement::Announcement;
use super::hedge::Work;
use super::lateness::{self, Remedy};
use super::pending;
use super::remote::{Remote, origin, write_id};
use super::rewrites::copy_status;
use super::versions::version;
use crate::backend::Existing;
use crate::{Error, Result};

/// Makes a create-only copy. Returns whether the target is now a copy of the source, or `None` if the server cannot say, and
/// the target's version.
pub(super) async fn publish(source: &Remote, target: &Remote) -> Result<(Option<bool>, String)> {
    let unfinished = || Error::unavailable(format!("the server has not finished copying {}", target.url));
    // Looking first guards the target on a server that ignores the condition on a copy.
    let (original, found) = tokio::join!(source.head(), target.head());
    let original = original?;
    let found = match found {
        Err(Error::NotFound(_)) => match send("publish", source, &original, target, Existing::Keep).await {
            Err(Error::AlreadyExists(_)) => target.head().await?,
            Err(error @ (Error::NotFound(_) | Error::Refused(_))) => {
                return source.head().await.and(Err(error));
            }
            Err(error) => return Err(error),
            // S3 may say 200 and then give up, and Azure may only have begun.
            Ok(()) => match target.head().await {
                Err(Error::NotFound(_)) => {
                    let why = StorageFault::MissingCopy.told_as(unfinished().to_string());
                    return Err(Error::Unavailable(why));
                }
                found => found?,
            },
        },
        found => found?,
    };
    let is_ours = origin(&original).zip(origin(&found)).map(|(ours, theirs)| ours == theirs);
    match copy_status(&found).filter(|_| is_ours != Some(false)) {
        Some("pending") => Err(unfinished()),
        Some("failed" | "aborted") => {
            Err(Error::Corrupt(format!("the server failed to copy {}", target.url)))
        }
        _ if is_ours == Some(true) && found.meta.size != original.meta.size => Err(unfinished()),
        _ if is_ours == Some(false) && write_id(&source.head().await?) != write_id(&original) => {
            Err(pending::replaced(source))
        }
        _ => Ok((is_ours, version(&found.meta))),
    }
}

/// Has the server copy the `original`, which has been found at `source`.
pub(super) async fn send(
    action: &'static str,
    source: &Remote,
    original: &GetResult,
    target: &Remote,
    existing: Existing,
) -> Result<()> {
    let work = Work::OnServer { bytes: original.meta.size };
    let mode = if matches!(existing, Existing::Keep) { CopyMode::Create } else { CopyMode::Overwrite };
    let copy = || {
        let (from, to) = (source.key.clone(), target.clone());
        async move { to.client.api.copy_opts(&from, &to.key, CopyOptions::new().with_mode(mode)).await }
    };
    let (from, to) = (source.key.as_ref(), target.key.as_ref());
    let Some(claims) = lateness::claims_folder_of(from).filter(|_| lateness::claims_folder_of(to).is_none())
    else {
        return target.change(action, work, lateness::for_copy(to), copy).await;
    };
    if pending::copy(source, original, target, existing).await? {
        return Ok(());
    }
    let announcement = Announcement::make(claims, target).await?;
    target.change(action, work, Remedy::Wait, || announcement.clone().cover(copy())).await
}
