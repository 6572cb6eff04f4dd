//! A job's output folder: claiming it, and filling it all at once.
//!
//! ```text
//! parent/ranks/                                the output: parts, then _SUCCESS
//! parent/.ranks.lockstep/claim-<job key>       whose it is, where every cluster can see
//! parent/.ranks.lockstep/staging-<job key>/    parts that wait for the commit
//! ```
//!
//! Invariant: each operation on the output folder needs a file in a job's staging: a create-only copy needs its source,
//! and a removal its eraser. That staging is deleted before the job ends. Whatever else is deleted carries the key
//! of a job that the log has already doomed or published, so a sleeper's delete harms no other.
//!
//! Only the claim's winner makes the staging folder. A write into one that is missing is an outage.
//!
//! A claim goes by the folder's name, so clients submit the real name and an output that is a link is
//! refused. The commit does not rely on that: it is safe even if two jobs hold one folder.

pub(crate) mod claim;
pub(crate) mod commit;
mod lost_commit;
pub(crate) mod receipt;
pub(crate) mod retraction;
mod witnesses;

use std::iter::successors;
use std::path::Path;
use std::time::Duration;

use lockstep_protocol::JobKey;
use lockstep_store::outputs::{CLAIM_PREFIX, MOST_NAMES, STAGING_PREFIX, SUCCESS, claims_folder};
use lockstep_store::{Error, Object, split_url};

use crate::io::{Answer, Io, Operation};
use crate::ledger::{JobRecord, Landmark};

/// A bare mount point answers at once, so storage that takes longer than this is something else.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);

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
        format!("{}/{}", self.claims(), claim_name(key))
    }

    fn staging(&self, key: JobKey) -> String {
        format!("{}/{STAGING_PREFIX}{:016x}", self.claims(), key.0)
    }

    /// The names of the claims and of the staging folders. It does not look into those, which may be other users'.
    fn companions(&self, io: &Io) -> impl Future<Output = Result<Vec<String>, Error>> + use<> {
        io.store(&self.parent_url).sample_names(&self.claims(), MOST_NAMES)
    }

    /// The files that the output folder holds now, by their paths within it.
    pub async fn files(&self, io: &Io) -> Result<Vec<Object>, Error> {
        let mut files = io.store(&self.parent_url).list(&self.name).await?;
        files.iter_mut().for_each(|file| drop(file.path.drain(..=self.name.len())));
        Ok(files)
    }

    /// Those that readers see. They skip hidden names, such as the claim of a job inside this output.
    async fn visible_files(&self, io: &Io) -> Result<Vec<Object>, Error> {
        let mut files = self.files(io).await?;
        files.retain(|file| !file.path.starts_with('.') && !file.path.contains("/."));
        Ok(files)
    }

    async fn make_staging(&self, io: &Io, key: JobKey) -> Result<(), Error> {
        io.persist(|| self.try_to_make_staging(io, key)).await
    }

    async fn try_to_make_staging(&self, io: &Io, key: JobKey) -> Result<(), Error> {
        io.start(Operation::MakeStaging { url: self.staging_url(key), output_url: self.url.clone() })
            .await
            .map(drop)
    }

    async fn identify_parent(&self, io: &Io, holding: Option<String>) -> Result<String, Error> {
        match io.start(Operation::IdentifyFolder { url: self.parent_url.clone(), holding }).await? {
            Answer::Identity(identity) => Ok(identity),
            other => panic!("the driver answered a request for an identity with {other:?}"),
        }
    }

    /// Gives a folder above an output on a disk. That is the mount point if the disk fails, or does not answer within `patience`.
    pub async fn find_landmark(self, io: Io, patience: Duration) -> Option<Landmark> {
        if !self.url.starts_with('/') {
            return None;
        }
        let nearest = io.within(patience, self.identify_nearest(&io)).await.flatten();
        let lies_in =
            |folder: &str| nearest.as_ref().is_some_and(|it| Path::new(&it.url).starts_with(folder));
        if !lies_in(&self.parent_url)
            && let Ok(Answer::Names(points)) = io.start(Operation::FindMount(self.parent_url)).await
            && let Some(url) = points.into_iter().find(|point| !lies_in(point))
        {
            return Some(Landmark { url, identity: Landmark::ANY_MOUNT.to_owned() });
        }
        nearest
    }

    /// Gives the nearest folder above the output that can be identified. The nearer ones may not exist yet.
    async fn identify_nearest(&self, io: &Io) -> Option<Landmark> {
        let mut inner = self.clone();
        loop {
            match inner.identify_parent(io, None).await {
                Ok(identity) => return Some(Landmark { url: inner.parent_url, identity }),
                Err(_) => inner = Output::at(&inner.parent_url).ok()?,
            }
        }
    }

    /// Gives the newest one that the log has for the job.
    pub fn landmark(&self, record: &JobRecord) -> Option<Landmark> {
        let identity = record.start.as_ref().map(|start| start.output_parent.clone());
        identity
            .map(|identity| Landmark { url: self.parent_url.clone(), identity })
            .or(record.landmark.clone())
    }

    /// Whether a refusal comes from a bare mount point that this user may not enter. The folder of claims then cannot be
    /// listed from above, and yet it is known to be missing, or the landmark is.
    async fn is_behind_a_locked_point(&self, io: &Io, landmark: Option<&Landmark>) -> bool {
        if !self.url.starts_with('/') || !matches!(self.companions(io).await, Err(Error::Refused(_))) {
            return false;
        }
        if let Some(landmark) = landmark
            && landmark.is_in_sight(io).await == Ok(false)
        {
            return true;
        }
        let claims = io.store(&self.url_of(&self.claims())).sample_names("", 1).await;
        matches!(claims, Err(Error::Unavailable(_)))
    }

    /// Waits for as long as a started job's output lies behind such a point, and gives whether it did.
    pub(crate) async fn outwait_a_locked_point(
        self,
        io: Io,
        key: JobKey,
        landmark: Option<Landmark>,
    ) -> bool {
        let (mut retries, mut was_locked) = (io.retries(), false);
        let is_locked = || self.is_behind_a_locked_point(&io, landmark.as_ref());
        while io.within(LOOK_PATIENCE, is_locked()).await == Some(true) {
            was_locked = true;
            retries.after(&self.out_of_sight(key)).await;
        }
        was_locked
    }

    fn out_of_sight(&self, key: JobKey) -> Error {
        Error::Unavailable(format!(
            "{} is missing; mount its disk again, or if it is gone for good, make that folder to have the output written again",
            self.staging_url(key)
        ))
    }

    async fn check_folder(&self, io: &Io) -> Result<(), Error> {
        io.persist(|| io.start(Operation::CheckOutputFolder(self.url.clone()))).await.map(drop)
    }

    async fn check_empty(&self, io: &Io) -> Result<(), Error> {
        self.check_folder(io).await?;
        let store = io.store(&self.parent_url);
        let files = io.persist(|| store.list(&self.name)).await?;
        let marker = format!("{}/{SUCCESS}", self.name);
        match files.first() {
            None => Ok(()),
            Some(_) if files.iter().any(|file| file.path == marker) => Err(Error::Refused(format!(
                "the output {} is not empty: it holds a finished result, with {SUCCESS}; keep that and choose \
                 another folder, unless you are sure that nobody needs it",
                self.url
            ))),
            Some(object) => Err(Error::Refused(format!(
                "the output {} is not empty: it holds {}; empty it, or choose another folder",
                self.url,
                self.url_of(&object.path)
            ))),
        }
    }
}

impl Landmark {
    /// Whether its disk is certainly there, so that whatever is missing from it has been deleted.
    pub(crate) async fn is_in_sight(&self, io: &Io) -> Result<bool, Error> {
        let Landmark { url, identity } = self.clone();
        Ok(io.start(Operation::ProbeFolder { url, identity }).await? == Answer::Gone(false))
    }
}

fn claim_name(key: JobKey) -> String {
    format!("{CLAIM_PREFIX}{:016x}", key.0)
}

/// The name that a staged file has once it is published.
fn published_name(staged: &str) -> &str {
    staged.rsplit_once('/').map_or(staged, |(_, name)| name)
}

/// The keys of the jobs that have a claim or a staging folder among `names`, as `prefix` says.
fn keys(names: &[String], prefix: &str) -> Vec<JobKey> {
    let digits = names.iter().filter_map(|name| name.strip_prefix(prefix));
    digits.filter_map(|digits| u64::from_str_radix(digits, 16).ok().map(JobKey)).collect()
}
