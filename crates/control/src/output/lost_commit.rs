//! Finding a commit again that was partly published, and that the log has lost because the store was restored.
//!
//! A copy of each commit is staged before it is logged. That copy decides nothing by itself: it counts only once the output
//! holds some of its parts and nothing else, which shows that it was logged. It is then logged again, and from there it is
//! published or retracted like any commit that a leader inherits.

use lockstep_protocol::JobKey;
use lockstep_store::{Error, Object};
use serde::{Deserialize, Serialize};

use super::proof::{is_copy_of, unless_vanished, vanished};
use super::{Output, published_name};
use crate::io::Io;
use crate::ledger::{Commit, Fingerprint};

/// The start of a copy's name. Like a marker, each has a name of its own.
pub(super) const PREFIX: &str = "commit-";

#[derive(Serialize, Deserialize)]
pub(super) struct StagedCommit {
    pub commit: Commit,
    /// The fingerprint of the files that its parts were computed from.
    pub input: Option<Fingerprint>,
}

impl StagedCommit {
    /// It is tried only once, so that a disk which has just had room for the parts does not hold the job up.
    pub(super) async fn write(&self, io: &Io, output: &Output, key: JobKey) {
        let content = serde_json::to_vec(self).expect("a commit is plain data");
        let name = format!("{PREFIX}{:016x}", io.nonce());
        if let Err(error) = output.staging_store(io, key).put(&name, content).await {
            tracing::warn!("committing without a copy of the commit in the staging folder: {error}");
        }
    }

    async fn has_published(&self, io: &Io, output: &Output, files: &[Object]) -> Result<bool, Error> {
        for file in files {
            let part = self.commit.parts.iter().find(|part| published_name(&part.path) == file.path);
            let Some(part) = part else { return Ok(false) };
            let file = Object { path: output.path_of(&file.path), ..file.clone() };
            let is_copy = unless_vanished(is_copy_of(io, output, &file, part).await)?;
            if !is_copy.ok_or_else(|| vanished(output, &file.path))? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Returns the job's commit that has published every file in the output, if there are any files.
pub(super) async fn find(io: &Io, output: &Output, key: JobKey) -> Option<StagedCommit> {
    find_among(io, output, key, |_| true).await
}

/// Considers only the commits that are wanted, since the proof of each may read the whole output.
pub(super) async fn find_among(
    io: &Io,
    output: &Output,
    key: JobKey,
    is_wanted: impl Fn(&StagedCommit) -> bool,
) -> Option<StagedCommit> {
    let store = output.parent(io);
    let look = || async {
        output.check_folder(io).await?;
        let files = output.files(io).await?;
        if files.is_empty() {
            return Ok(None);
        }
        let start = format!("{}/{PREFIX}", output.staging(key));
        for copy in store.list(&output.staging(key)).await?.iter().filter(|it| it.path.starts_with(&start)) {
            let content = unless_vanished(store.get(&copy.path).await)?;
            let content = content.ok_or_else(|| vanished(output, &copy.path))?;
            if let Ok(staged) = serde_json::from_slice::<StagedCommit>(&content)
                && is_wanted(&staged)
                && staged.has_published(io, output, &files).await?
            {
                return Ok(Some(staged));
            }
        }
        Ok(None)
    };
    io.persist(look).await.ok()?
}
