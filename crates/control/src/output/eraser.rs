//! The file by way of which others are [removed](lockstep_store::Store::unpublish) from an output.
//!
//! Invariant: an eraser lies in its job's staging, in a folder whose name is never used again. Once that folder is deleted,
//! a zombie removes nothing.

use lockstep_protocol::JobKey;
use lockstep_store::outputs::{CLAIM_PREFIX, MOST_NAMES, SUCCESS};
use lockstep_store::{Error, Object};

use super::retry::each;
use super::{Output, keys};
use crate::io::Io;

const NAME: &str = "eraser";
const NOTICE: &str = "Lockstep is removing this file";

/// Returns the folder of a new eraser, and its path and its content. Both paths are within the staging.
pub(super) fn draw(io: &Io) -> (String, String, String) {
    let folder = format!("{NAME}-{:016x}", io.nonce());
    (folder.clone(), format!("{folder}/{NAME}"), format!("{NOTICE}, by way of {folder}.\n"))
}

/// Stages an eraser that the log does not name, and returns its folder. It refuses if another job has a claim by then, since
/// only a job that claims the output later is sure to delete the eraser before it publishes.
pub(super) async fn stage_unlogged(io: &Io, output: &Output, key: JobKey) -> Result<String, Error> {
    let (store, staging, (folder, path, content)) = (output.parent(io), output.staging(key), draw(io));
    store.put(&format!("{staging}/{path}"), content).await?;
    if keys(&output.companions(io).await?, CLAIM_PREFIX).iter().all(|claimant| *claimant == key) {
        return Ok(folder);
    }
    store.delete_folder(&format!("{staging}/{folder}")).await?;
    Err(Error::refused(format!("another job has claimed the output {}", output.url)))
}

/// Whether this path within the staging is that of an eraser's folder, or lies in one.
pub(super) fn is_in_ones_folder(path: &str) -> bool {
    path.starts_with(NAME)
}

/// Fences whoever is removing files in this job's name.
pub(super) async fn delete_all(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let (store, staging) = (output.parent(io), output.staging(key));
    let names = store.sample_names(&staging, MOST_NAMES).await?;
    let erasers = names.iter().filter(|name| is_in_ones_folder(name));
    each(erasers, |folder| store.delete_folder(&format!("{staging}/{folder}"))).await
}

/// Removes these files of the output by way of the eraser in `folder`. The marker goes first. The first part keeps other
/// jobs from publishing, so it goes last.
pub(super) async fn erase(
    io: &Io,
    output: &Output,
    key: JobKey,
    folder: &str,
    files: &[Object],
) -> Result<(), Error> {
    let (store, eraser) = (output.parent(io), format!("{}/{folder}/{NAME}", output.staging(key)));
    let (marker, names): (Vec<_>, Vec<_>) =
        files.iter().map(|it| it.path.as_str()).partition(|it| *it == SUCCESS);
    let (first, others) = names.split_at(names.len().min(1));
    for names in [&marker[..], others, first] {
        each(names, |name| store.unpublish(&eraser, &output.path_of(name))).await?;
    }
    Ok(())
}

/// Whether a removal that was interrupted has left a copy of its eraser in the place of this file of the output.
pub(super) async fn has_replaced(io: &Io, output: &Output, file: &Object) -> Result<bool, Error> {
    let (store, path) = (output.parent(io), output.path_of(&file.path));
    let is_short = (1..4 * NOTICE.len() as u64).contains(&file.bytes);
    Ok(is_short && store.peek(&path, NOTICE.len() as u64).await?.starts_with(NOTICE.as_bytes()))
}
