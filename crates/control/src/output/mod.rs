//! A job's output folder: claiming it, and filling it all at once.
//!
//! ```text
//! parent/ranks/                                the output: parts, then _SUCCESS
//! parent/.ranks.lockstep/claim-<job key>       whose it is, where every cluster can see
//! parent/.ranks.lockstep/staging-<job key>/    parts that wait for the commit
//! ```
//!
//! Invariant: the only operation that ever touches the output folder is a create-only copy out of a
//! job's staging, and that staging is deleted before the job ends. Whatever is deleted carries the key
//! of a job that the log has already doomed or published, so a sleeper's delete harms no other.
//!
//! A claim goes by the folder's name, so clients submit the real name and an output that is a link is
//! refused. The commit does not rely on that: it is safe even if two jobs hold one folder.

pub(crate) mod claim;
pub(crate) mod commit;

use std::iter::successors;

use lockstep_protocol::JobKey;
use lockstep_store::outputs::{CLAIM_PREFIX, claims_folder};
use lockstep_store::{Error, split_url};

use crate::io::{Io, Operation};

/// Where an output and its companions lie. Paths are relative to `parent_url`.
#[derive(Clone)]
pub(crate) struct Output {
    url: String,
    parent_url: String,
    name: String,
}

impl Output {
    pub fn at(url: &str) -> Result<Output, String> {
        let (parent_url, name) = split_url(url).ok_or_else(|| {
            format!("the output {url} is a root, but parts are staged beside the output; name a folder in it")
        })?;
        Ok(Output { url: url.to_owned(), parent_url, name })
    }

    /// The folders that hold this one, any of which may be another job's output.
    fn outer_folders(&self) -> Vec<Output> {
        successors(Output::at(&self.parent_url).ok(), |inner| Output::at(&inner.parent_url).ok()).collect()
    }

    pub fn staging_url(&self, key: JobKey) -> String {
        self.url_of(&self.staging(key))
    }

    fn url_of(&self, path: &str) -> String {
        format!("{}/{path}", self.parent_url.trim_end_matches('/'))
    }

    fn claims(&self) -> String {
        claims_folder(&self.name)
    }

    fn claim(&self, key: JobKey) -> String {
        format!("{}/{CLAIM_PREFIX}{:016x}", self.claims(), key.0)
    }

    fn staging(&self, key: JobKey) -> String {
        format!("{}/staging-{:016x}", self.claims(), key.0)
    }

    /// The job whose claim lies at this path, if it is a claim.
    fn claimant(&self, path: &str) -> Option<JobKey> {
        let digits = path.strip_prefix(&self.claims())?.strip_prefix('/')?.strip_prefix(CLAIM_PREFIX)?;
        u64::from_str_radix(digits, 16).ok().map(JobKey)
    }

    async fn check_empty(&self, io: &Io) -> Result<(), Error> {
        io.persist(|| io.start(Operation::CheckOutputFolder(self.url.clone()))).await?;
        let store = io.store(&self.parent_url);
        match io.persist(|| store.list(&self.name)).await?.first() {
            None => Ok(()),
            Some(object) => Err(Error::Refused(format!(
                "the output {} is not empty: it holds {}; empty it, or choose another folder",
                self.url,
                self.url_of(&object.path)
            ))),
        }
    }
}
