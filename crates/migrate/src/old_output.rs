//! What a job of an earlier release has left in and beside its output.
//!
//! ```text
//! parent/NAME/                         the published parts, and then `_SUCCESS`
//! parent/.NAME.lockstep/claim-KEY      JSON that names the job's store
//! parent/.NAME.lockstep/staging-KEY/   the parts and the marker, until they are published
//! ```

use std::path::PathBuf;

use lockstep_control::fingerprint;
use lockstep_control::ledger::Fingerprint;
use lockstep_store::outputs::{SUCCESS, token};
use lockstep_store::{Bytes, Error, Object, Result, Store, real_url, split_url};
use serde::Deserialize;

use crate::old_log::{OldJob, Part, Stage};

pub(crate) struct OldOutput<'a> {
    job: &'a OldJob,
    parent: Store,
    name: String,
}

#[derive(Deserialize)]
struct Claim {
    store: String,
}

/// An output that has `_SUCCESS`.
pub(crate) enum Marked {
    /// It holds the parts of the job's commit, and nothing else.
    Whole(Fingerprint),
    Other,
}

impl<'a> OldOutput<'a> {
    pub fn open(job: &'a OldJob) -> Result<OldOutput<'a>> {
        let refusal = || Error::refused(format!("{} has no parent", job.spec.output));
        let (parent, name) = split_url(&job.spec.output).ok_or_else(refusal)?;
        Ok(OldOutput { job, parent: Store::open(&parent)?, name })
    }

    /// Compares the output with the parts of a commit, if it has `_SUCCESS`.
    pub fn find_marked(&self, commit: &[Part]) -> Result<Option<Marked>> {
        let files = self.files()?;
        if !files.iter().any(|file| file.path == SUCCESS) {
            return Ok(None);
        }
        let is_whole = files.len() == commit.len() + 1
            && files.iter().all(|file| file.path == SUCCESS || is_among(file, commit));
        Ok(Some(if is_whole { Marked::Whole(fingerprint::of(&files)) } else { Marked::Other }))
    }

    /// Removes the job's staging, any parts of an unfinished output, and last its claim, which is the proof that they are its own.
    ///
    /// A job that `stays_open` gets its token here, unless this may be a bare mount point. The claim shows that it is none. A job
    /// that has not started may have no claim yet, so for that it suffices if its disk is among the `mounts`.
    pub fn release(&self, store: &Store, stays_open: bool, mounts: &[PathBuf]) -> Result<()> {
        let is_claimed = self.claimant()? == Some(real_url(store.url())?);
        let is_mounted = self.job.output_mount.as_ref().is_none_or(|point| mounts.contains(point));
        if stays_open && self.parent.is_local() && (is_claimed || (is_mounted && !self.job.has_started())) {
            self.parent.put(&token(self.job.submission.0), Bytes::new())?;
        }
        if !is_claimed {
            return Ok(());
        }
        // Without the staging, no zombie of the old cluster can publish anything more.
        self.parent.delete_folder(&self.beside("staging"))?;
        if matches!(self.job.stage, Stage::Retracting(_)) {
            self.parent.delete(&format!("{}/{SUCCESS}", self.name))?;
        }
        if let Some(commit) = &self.job.commit
            && self.job.stage != Stage::Published
            && self.find_marked(commit)?.is_none()
        {
            for file in self.files()?.iter().filter(|file| is_among(file, commit)) {
                self.parent.delete(&format!("{}/{}", self.name, file.path))?;
            }
        }
        self.parent.delete(&self.beside("claim"))?;
        self.parent.remove_folder_if_empty(&format!(".{}.lockstep", self.name))
    }

    /// Returns the real URL of the store that the job's claim names, if the claim is there.
    pub fn claimant(&self) -> Result<Option<String>> {
        let claim = match self.parent.get(&self.beside("claim")) {
            Err(Error::NotFound(_)) => None,
            bytes => serde_json::from_slice::<Claim>(&bytes?).ok(),
        };
        claim.map(|claim| real_url(&claim.store)).transpose()
    }

    fn beside(&self, kind: &str) -> String {
        format!(".{}.lockstep/{kind}-{:016x}", self.name, self.job.key.0)
    }

    /// Returns the output's own files, with paths that are relative to it.
    fn files(&self) -> Result<Vec<Object>> {
        let mut files = self.parent.list(&self.name)?;
        files.iter_mut().for_each(|file| file.path.replace_range(..=self.name.len(), ""));
        files.retain(|file| fingerprint::is_of_output(&file.path));
        Ok(files)
    }
}

fn is_among(file: &Object, commit: &[Part]) -> bool {
    let has_name = |path: &str| path.rsplit('/').next() == Some(&file.path);
    commit.iter().any(|part| match part {
        Part::Sized { path, bytes } => has_name(path) && *bytes == file.bytes,
        Part::Path(path) => has_name(path),
    })
}
