//! The file by way of which others are [removed](lockstep_store::Store::unpublish) from an output.
//!
//! Invariant: an eraser lies in its job's staging, in a folder whose name is never used again. Once that folder is deleted,
//! a zombie removes nothing.

use lockstep_protocol::JobKey;
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::Output;
use super::retry::each;
use crate::io::Io;

const NAME: &str = "eraser";
const NOTICE: &str = "Lockstep is removing this file";

/// Returns the folder of a new eraser, and its path and its content. Both paths are within the staging.
pub(super) fn draw(io: &Io) -> (String, String, String) {
    let folder = format!("{NAME}-{:016x}", io.nonce());
    (folder.clone(), format!("{folder}/{NAME}"), format!("{NOTICE}, by way of {folder}.\n"))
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
