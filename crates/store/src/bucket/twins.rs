//! Aborting the *twins* of an upload on S3, which are the empty uploads that the losing tries at its start have begun.
//!
//! Only a reply names an upload, and a worker's process may be gone before that comes. A listing does not show who began one.
//! So an upload is taken for a twin only if a start at its key was sent twice, it holds no data, and the object at that key is
//! still the one that was published. No later job can then have begun it, since a job needs an empty folder.

use std::time::{Duration, Instant};

use object_store::path::Path;

use super::lateness::LATEST_REQUEST;
use super::multipart::Multipart;
use super::remote::Remote;
use super::upload_listing::{has_pieces, ids_at, list};
use crate::Result;

const FIRST_PAUSE: Duration = Duration::from_millis(500);

/// Looks for the twins of a completed upload in the background, ever more rarely, for as long as one may still come.
pub(super) fn sweep(upload: Multipart) {
    tokio::spawn(async move {
        let began = Instant::now();
        while began.elapsed() < LATEST_REQUEST {
            let _the_next_look_tries_again = abort_twins(&upload).await;
            tokio::time::sleep(FIRST_PAUSE.max(began.elapsed() / 2)).await;
        }
    });
}

async fn abort_twins(upload: &Multipart) -> Result<()> {
    let target = &upload.target;
    for id in ids_at(target).await? {
        // A server that crashed while it completed the upload may still list it, and would free the object's data.
        if id != upload.id && upload.version_in_place().await?.is_some() && !has_pieces(target, &id).await? {
            target.abort_upload(&id).await?;
        }
    }
    Ok(())
}

/// This is for a key that only one job ever uses, and that it has given up.
pub(super) async fn abort_all_at(target: &Remote) -> Result<()> {
    for id in ids_at(target).await? {
        target.abort_upload(&id).await?;
    }
    Ok(())
}

/// This is for a job's staging folder, in which nobody else begins an upload.
pub(super) async fn abort_all_under(folder: &Remote) -> Result<()> {
    let Some(s3) = &folder.client.s3 else { return Ok(()) };
    for upload in list(s3, folder, &format!("{}/", folder.key)).await? {
        let Ok(key) = Path::parse(&upload.key) else { continue };
        Remote { key, ..folder.clone() }.abort_upload(&upload.upload_id).await?;
    }
    Ok(())
}
