//! Removing the files that a bucket finishes copying after their commit has been retracted, while the job computes or waits.
//!
//! Invariant: an eraser is used only if the log has had no commit at some time after it was staged, and each further commit
//! begins by deleting all erasers. So a zombie removes no file of that commit.

use std::time::Duration;

use lockstep_store::{Error, Object};

use super::eraser;
use super::retry::outlast;
use super::tenure::Tenure;
use crate::io::Io;
use crate::ledger::Stage;

const RECHECK: Duration = Duration::from_secs(5);

/// This never ends. It is dropped at the job's next commit or end, each of which looks for late files itself.
pub(crate) async fn keep_removing(io: Io, tenure: Tenure) {
    loop {
        io.sleep(RECHECK).await;
        if let Err(error) = remove(&io, &tenure).await {
            tracing::debug!("cannot remove the late files of a retracted commit: {error}");
        }
    }
}

/// Makes sure that no such removal harms the commit that is about to be published.
pub(crate) async fn fence(io: &Io, tenure: &Tenure) -> Result<(), Error> {
    if !tenure.expects_late_files() {
        return Ok(());
    }
    outlast(io, &tenure.output, || eraser::delete_all(io, &tenure.output, tenure.key)).await
}

async fn remove(io: &Io, tenure @ Tenure { output, key, .. }: &Tenure) -> Result<(), Error> {
    if find(io, tenure).await?.is_empty() {
        return Ok(());
    }
    eraser::delete_all(io, output, *key).await?;
    let folder = eraser::stage_unlogged(io, output, *key).await?;
    if !tenure.log_shows(io, |job| job.stage == Stage::Active).await? {
        return Ok(());
    }
    eraser::erase(io, output, *key, &folder, &find(io, tenure).await?).await
}

async fn find(io: &Io, tenure: &Tenure) -> Result<Vec<Object>, Error> {
    let mut late = Vec::new();
    for file in tenure.output.visible_files(io).await? {
        if tenure.proves_late(io, &file).await? {
            late.push(file);
        }
    }
    Ok(late)
}
