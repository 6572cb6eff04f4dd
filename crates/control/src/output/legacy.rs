//! Removing the files that a migrated job had begun to publish under an earlier release.
//!
//! The log has only their names, which the job's next commit uses again. So a file is removed only if it was listed after the
//! eraser was staged, and the job still had its claim and had not started after that. Whoever finds none deletes all erasers.

use lockstep_protocol::JobKey;
use lockstep_store::Error;
use lockstep_store::outputs::SUCCESS;

use super::{Output, eraser};
use crate::io::Io;

/// An output with a marker is left alone, unless that is among the `names`. `check_unstarted` refuses if the job has started again.
pub(super) async fn withdraw(
    io: &Io,
    output: &Output,
    key: JobKey,
    names: &[String],
    check_unstarted: impl AsyncFn() -> Result<(), Error>,
) -> Result<(), Error> {
    if names.is_empty() || !output.is_claimed_by(io, key).await? {
        return Ok(());
    }
    output.make_staging(io, key).await?;
    let (store, staging) = (output.parent(io), output.staging(key));
    let folder = eraser::stage_unlogged(io, output, key).await?;
    let (mut sources, mut files) = (store.list(&staging).await?, output.visible_files(io).await?);
    check_unstarted().await?;
    // Without its sources, no zombie of the old cluster can publish anything more.
    sources.retain(|source| !eraser::is_in_ones_folder(&source.path[staging.len() + 1..]));
    super::retry::each(&sources, |source| store.delete(&source.path)).await?;
    let is_finished = files.iter().any(|file| file.path == SUCCESS && !names.contains(&file.path));
    files.retain(|file| names.contains(&file.path));
    if !is_finished && output.is_claimed_by(io, key).await? {
        match eraser::erase(io, output, key, &folder, &files).await {
            // Another coordinator is doing the same, and has deleted the eraser.
            Err(Error::NotFound(why)) => return Err(Error::unavailable(why)),
            outcome => outcome?,
        }
    }
    eraser::delete_all(io, output, key).await
}
