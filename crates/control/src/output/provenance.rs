//! Which of a job's commits a file in its output has come from, once the file's source is gone.
//!
//! Files are named by their paths within the output. One that has vanished gives [`Error::NotFound`].

use std::collections::BTreeSet;

use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::{Output, eraser, receipt};
use crate::io::Io;
use crate::ledger::Commit;

/// Whether the output's marker is the commit's, or one of those that it has `replaced`. A disk that keeps no labels shows
/// that by the version. In a bucket that keeps no metadata, one marker is like another.
pub(super) async fn is_marker_of(
    io: &Io,
    output: &Output,
    marker: &Object,
    commit: &Commit,
    replaced: &[String],
) -> Result<bool, Error> {
    Ok(match receipt::read(io, output).await? {
        Some((name, _)) => name == commit.marker || replaced.contains(&name),
        None if output.is_on_a_disk() => commit.marker_version.as_ref() == Some(&marker.version),
        None => !commit.has_origins(),
    })
}

/// Whether a file is from a commit that has been taken back, or is what an interrupted removal has left. Deleting a source
/// stops no copy that a server has begun, so it may have come at any time since. A link is never late, and on a disk
/// another's file may have the time of a retracted part.
pub(super) async fn is_late(
    io: &Io,
    output: &Output,
    file: &Object,
    retracted_files: &BTreeSet<String>,
) -> Result<bool, Error> {
    if output.is_on_a_disk() {
        return Ok(false);
    }
    let trace = match file.path.as_str() {
        _ if retracted_files.is_empty() => None,
        SUCCESS => receipt::read(io, output).await?.map(|(marker, _)| marker),
        name => output.parent(io).origin(&output.path_of(name)).await?,
    };
    Ok(trace.is_some_and(|it| retracted_files.contains(&it))
        || eraser::has_replaced(io, output, file).await?)
}
