//! A job's output folder: claiming it, and filling it all at once.
//!
//! ```text
//! parent/ranks/                                the output: parts, then _SUCCESS
//! parent/.lockstep-token-<submission key>      shows that this is the folder that the submitter saw
//! parent/.ranks.lockstep/claim-<job key>       whose the output is, where every cluster can see
//! parent/.ranks.lockstep/staging-<job key>/    parts that wait for the commit
//! ```
//!
//! Invariant: on a disk, a job reads and writes in `parent` only through a descriptor in which it has found its token, or
//! the claim that it has made by way of that token. Without them, or without the disk that `/etc/fstab` lists, every call is an
//! outage. So whatever a call finds missing is missing on the right disk.
//!
//! Invariant: each operation on the output folder needs a file in a job's staging: a create-only copy needs its source,
//! and a removal its eraser. That staging is deleted before the job ends. Whatever else is deleted carries the key
//! of a job that the log has already doomed or published, so a zombie's delete harms no other.
//!
//! | Module | Subject |
//! |---|---|
//! | `claim`, `rivals`, `uploads` | Winning the folder against other jobs, and releasing it |
//! | `tenure` | Keeping the claim and the staging folder while the job runs |
//! | `lost_parts` | Freeing what earlier attempts have staged |
//! | `commit` | Checking the staged files before they are named in the log |
//! | `publication`, `window`, `marker` | Publishing and verifying the parts, and then creating `_SUCCESS` |
//! | `retraction`, `late_files` | Emptying the output again if a part is lost before that, and keeping it empty |
//! | `settlement`, `eraser` | Removing what a job must not leave at its end, however late it comes |
//! | `receipt`, `lost_commit` | Recognising a job's own files after the store has been restored |
//! | `inspection` | Whether the output of a job that is done still holds its answer |
//! | `legacy` | Removing what a job had begun to publish under an earlier release |
//! | `original` | Whether the cluster that an adopted store was copied from still runs a job, or has finished it |
//! | `proof`, `provenance`, `retry`, `patience` | Whether a file is a certain part or of a certain commit, and how long errors are borne |

pub(crate) mod claim;
pub(crate) mod commit;
mod eraser;
pub(crate) mod inspection;
pub(crate) mod late_files;
mod legacy;
mod lost_commit;
pub(crate) mod lost_parts;
pub(crate) mod marker;
pub(crate) mod original;
pub(crate) mod patience;
mod proof;
mod provenance;
pub(crate) mod publication;
pub(crate) mod receipt;
pub(crate) mod retraction;
pub(crate) mod retry;
mod rivals;
pub(crate) mod settlement;
pub(crate) mod tenure;
mod uploads;
mod window;

use std::iter::successors;

use lockstep_protocol::{JobKey, SubmissionKey};
use lockstep_store::outputs::{
    self, CLAIM_PREFIX, MOST_NAMES, STAGING_PREFIX, SUCCESS, claims_folder, published_name,
};
use lockstep_store::{Error, Object, Place, own_files, split_url};

use crate::io::{Io, Remote};
use crate::ledger::{JobRecord, Remains};

/// Where an output and its companions lie. Paths are relative to `parent`.
#[derive(Clone)]
pub(crate) struct Output {
    url: String,
    /// It has no tokens in a bucket, or for a look by the name alone.
    parent: Place,
    name: String,
    /// Whether it is one of Lockstep's [own files](own_files). No other job writes there, and a backup of the store copies it.
    is_in_store: bool,
    patience: patience::Patience,
}

impl Output {
    /// Returns whatever folder this URL names at the time of each call.
    pub fn at(url: &str) -> Result<Output, String> {
        let is_in_store = own_files::path_of(url).is_some();
        let url = &*own_files::resolve(url).map_err(|error| error.to_string())?;
        let (parent_url, name) = split_url(url).ok_or_else(|| {
            format!("the output {url} is a root, but parts are staged beside the output; name a folder in it")
        })?;
        Ok(Output {
            url: url.to_owned(),
            parent: parent_url.into(),
            name,
            is_in_store,
            patience: Default::default(),
        })
    }

    /// Returns the folder that the job's submitter saw.
    pub fn of(record: &JobRecord) -> Output {
        let output = Output::of_job(&record.spec.output, record.key, record.submission, record.ignore_fstab);
        // Earlier releases left no token. Such a job that also lacks its claim is held, and whoever resumes it vouches for the name.
        let is_vouched_for = record.legacy.is_some() && record.is_resumed && record.start.is_none();
        if is_vouched_for { output.by_name() } else { output }
    }

    fn left_by(remains: &Remains) -> Output {
        Output::of_job(&remains.output, remains.key, remains.submission, remains.ignore_fstab)
    }

    fn of_job(url: &str, key: JobKey, submission: SubmissionKey, ignore_fstab: bool) -> Output {
        let named = Output::at(url).expect("a submission's output has been checked");
        let mut output = named.submitted_as(submission, ignore_fstab);
        output.parent.tokens.extend(output.is_on_a_disk().then(|| output.claim(key)));
        output
    }

    /// Returns the folder beside which this submission has left its token.
    pub fn submitted_as(self, submission: SubmissionKey, ignore_fstab: bool) -> Output {
        let tokens = Vec::from_iter(self.is_on_a_disk().then(|| outputs::token(submission.0)));
        Output { parent: Place { tokens, heeds_fstab: !ignore_fstab, ..self.parent }, ..self }
    }

    /// Returns the same name without the tokens, for calls that must work after those have gone.
    pub fn by_name(&self) -> Output {
        Output { parent: self.parent.with_url(&self.parent.url), ..self.clone() }
    }

    pub fn is_on_a_disk(&self) -> bool {
        self.url.starts_with('/')
    }

    fn parent(&self, io: &Io) -> Remote {
        io.store(self.parent.clone())
    }

    fn staging_store(&self, io: &Io, key: JobKey) -> Remote {
        io.store(self.parent.with_url(self.staging_url(key)))
    }

    /// Returns a job's staging folder, by a name that its workers can resolve. That name is unique, so it needs no token.
    pub fn staging_of(record: &JobRecord) -> Place {
        let mut output = Output::of(record);
        (output.parent.url, _) =
            split_url(&record.spec.output).expect("a submission's output has been checked");
        output.parent.with_url(output.staging_url(record.key))
    }

    /// The folders that hold this one, any of which may be another job's output.
    fn outer_folders(&self) -> Vec<Output> {
        successors(Output::at(&self.parent.url).ok(), |inner| Output::at(&inner.parent.url).ok()).collect()
    }

    pub fn staging_url(&self, key: JobKey) -> String {
        self.url_of(&self.staging(key))
    }

    fn url_of(&self, path: &str) -> String {
        format!("{}/{path}", self.parent.url.trim_end_matches('/'))
    }

    /// The path of the file that has this name within the output.
    fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.name)
    }

    fn claims(&self) -> String {
        claims_folder(&self.name)
    }

    fn claim(&self, key: JobKey) -> String {
        format!("{}/{CLAIM_PREFIX}{:016x}", self.claims(), key.0)
    }

    fn staging(&self, key: JobKey) -> String {
        format!("{}/{STAGING_PREFIX}{:016x}", self.claims(), key.0)
    }

    /// The names of the claims and of the staging folders. It does not look into those, which may be other users'.
    fn companions(&self, io: &Io) -> impl Future<Output = Result<Vec<String>, Error>> + use<> {
        self.parent(io).sample_names(&self.claims(), MOST_NAMES)
    }

    async fn is_claimed_by(&self, io: &Io, key: JobKey) -> Result<bool, Error> {
        // A bucket would list all staged parts too. A mount may remember that a name was missing until its folder is listed.
        if !self.is_on_a_disk() {
            return match self.parent(io).head(&self.claim(key)).await {
                Err(Error::NotFound(_)) => Ok(false),
                found => found.map(|_| true),
            };
        }
        Ok(keys(&self.companions(io).await?, CLAIM_PREFIX).contains(&key))
    }

    /// Whether all that shows the folder to be the job's is gone, as after its end. A disk that is away looks the same.
    async fn is_released_by(&self, io: &Io, key: JobKey) -> Result<bool, Error> {
        match self.is_claimed_by(io, key).await {
            Err(outage) if outage.lacks_token() => Ok(true),
            is_claimed => Ok(!is_claimed? && !self.is_on_a_disk()),
        }
    }

    /// The files that the output folder holds now, by their paths within it.
    pub async fn files(&self, io: &Io) -> Result<Vec<Object>, Error> {
        let mut files = self.parent(io).list(&self.name).await?;
        files.iter_mut().for_each(|file| drop(file.path.drain(..=self.name.len())));
        Ok(files)
    }

    /// Returns the output's files that readers see. They skip hidden names, such as the claim of a job inside this output.
    async fn visible_files(&self, io: &Io) -> Result<Vec<Object>, Error> {
        let mut files = self.files(io).await?;
        files.retain(|file| !file.path.starts_with('.') && !file.path.contains("/."));
        Ok(files)
    }

    async fn make_staging(&self, io: &Io, key: JobKey) -> Result<(), Error> {
        self.parent(io).make_staging(&self.staging(key), &self.name).await.map(drop)
    }

    async fn check_folder(&self, io: &Io) -> Result<(), Error> {
        io.persist(|| self.parent(io).check_output(&self.name)).await.map(drop)
    }

    async fn check_empty(&self, io: &Io) -> Result<(), Error> {
        self.check_folder(io).await?;
        let store = self.parent(io);
        let files = io.persist(|| store.list(&self.name)).await?;
        let marker = self.path_of(SUCCESS);
        match files.first() {
            None => Ok(()),
            Some(_) if files.iter().any(|file| file.path == marker) => Err(self.holds_a_result()),
            Some(object) => Err(Error::refused(format!(
                "the output {} is not empty: it holds {}; empty it, or choose another folder",
                self.url,
                self.url_of(&object.path)
            ))),
        }
    }

    pub fn holds_a_result(&self) -> Error {
        Error::refused(format!(
            "the output {} is not empty: it holds a finished result, with {SUCCESS}; keep that and choose \
             another folder, unless you are sure that nobody needs it",
            self.url
        ))
    }

    fn intrusion(&self, path: &str) -> Error {
        Error::refused(format!(
            "{} was written by another job or program, so the output {} cannot hold this job's answer; run \
             again with a folder of its own",
            self.url_of(path),
            self.url
        ))
    }

    /// The loss of the staged file at this path.
    fn removed(&self, path: &str) -> Error {
        Error::NotFound(format!("{} was removed before it was published", self.url_of(path)))
    }

    /// The absence of the part at this path, once the marker may have been tried.
    fn taken_early(&self, path: &str) -> Error {
        Error::NotFound(format!(
            "{} is missing, and is not written again since a reader may have seen {SUCCESS} (move parts only once the \
             job is done)",
            self.url_of(path)
        ))
    }

    pub fn incomplete(&self, cause: &Error) -> Error {
        Error::refused(format!(
            "{cause}, so the output is incomplete unless it has {SUCCESS}; if not, empty {} and run again",
            self.url
        ))
    }
}

/// The keys of the jobs that have a claim or a staging folder among `names`, as `prefix` says.
fn keys(names: &[String], prefix: &str) -> Vec<JobKey> {
    let digits = names.iter().filter_map(|name| name.strip_prefix(prefix));
    digits.filter_map(|digits| u64::from_str_radix(digits, 16).ok().map(JobKey)).collect()
}
