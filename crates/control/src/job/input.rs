//! A job's input is listed once, so that all members and attempts read the same versions of its files.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::{InputSpec, JobKey, JobSpec, MOST_PARTITIONS, PreparedGraph, Reading};
use lockstep_store::{Bytes, Error, Object};

use crate::coordinator::Config;
use crate::io::{Answer, Io, Operation, Task};
use crate::ledger::{Fingerprint, JobRecord, Landmark};
use crate::output::claim::ReadOnlySpell;
use crate::output::retry::PATIENCE;

/// How many looks in a row must agree before a job acts on what it misses on a disk.
const LOOKS: usize = 4;
use crate::{fingerprint, log};

const EDGES_PER_PARTITION: u64 = 1 << 20;

/// Every member keeps tables of all partitions, so a small graph on a wide cluster is not cut much finer.
const AMPLE_PARTITIONS: u32 = 4096;

/// A member's complaint about a file waits this long at most for the coordinator to compare the input with its listing.
const COMPARISON_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) struct Listed {
    /// In the store.
    pub path: String,
    pub fingerprint: Fingerprint,
    pub prepared: Option<PreparedGraph>,
    pub reading: Box<Reading>,
    pub estimated_edges: u64,
    pub mounts: Vec<Landmark>,
}

impl Listed {
    /// Enough that a lost worker's share can be spread evenly, and few enough to keep plans small.
    /// A prepared graph keeps its own, unless some worker would then have none.
    pub fn partitions(&self, workers: u32) -> u32 {
        if let Some(graph) = self.prepared.filter(|graph| graph.partitions >= workers) {
            return graph.partitions;
        }
        let fewest_each = (AMPLE_PARTITIONS / workers).clamp(4, 16);
        let each = (self.estimated_edges / u64::from(workers)).div_ceil(EDGES_PER_PARTITION);
        workers.saturating_mul(each.clamp(fewest_each.into(), 256) as u32).min(MOST_PARTITIONS)
    }
}

/// The listing gets a name of its own, so that a deposed coordinator cannot overwrite the one in the log.
pub(super) async fn list(
    io: Io,
    store_url: String,
    job_folder: String,
    key: JobKey,
    spec: JobSpec,
) -> Result<Listed, Error> {
    let input = spec.input;
    let answer = match spec.checkup {
        Some(_) => Answer::Input {
            listing: Default::default(),
            files: Vec::new(),
            estimated_edges: 0,
            prepared: None,
            reading: Box::default(),
            mounts: Vec::new(),
        },
        None => {
            let list = || io.persist(|| io.start(Operation::ListInput(input.clone())));
            match list().await {
                Err(Error::Refused(_)) if may_share_a_mount(&store_url, &input.edges) => {
                    await_store(&io, &store_url).await;
                    list().await?
                }
                answer => answer?,
            }
        }
    };
    let Answer::Input { listing, files, estimated_edges, prepared, reading, mounts } = answer else {
        panic!("the driver answered a listing with {answer:?}")
    };
    if let Some(graph) = prepared.filter(|graph| graph.partitions > MOST_PARTITIONS) {
        return Err(Error::Refused(format!(
            "the prepared graph {} claims {} partitions, which is more than any graph has; prepare it again",
            input.edges, graph.partitions
        )));
    }
    let (store, path) = (io.store(&store_url), key.mark(&format!("{job_folder}/input-{:016x}", io.nonce())));
    let spell = ReadOnlySpell::default();
    for path in [Some(path.clone()), spec.checkup.is_none().then(|| copy_of(&path))].iter().flatten() {
        io.persist(|| async { store.put(path, listing.clone()).await.map_err(|it| spell.excuse(&io, it)) })
            .await?;
    }
    let is_undirected = input.undirected || prepared.is_some_and(|graph| graph.is_undirected);
    Ok(Listed {
        path,
        fingerprint: fingerprint::of(&files),
        prepared,
        reading,
        estimated_edges: estimated_edges.saturating_mul(1 + u64::from(is_undirected)),
        mounts,
    })
}

/// Where the store has a second copy of the listing, which is the only record of which files are the job's.
fn copy_of(path: &str) -> String {
    let (name, key) = path.rsplit_once('.').unwrap_or((path, ""));
    format!("{name}-copy.{key}")
}

/// The input as a job first listed it. The log's fingerprint stands in if the store has lost or damaged both copies of the listing.
pub(super) struct Original {
    store_url: String,
    path: String,
    input: InputSpec,
    fingerprint: Fingerprint,
    /// Whether this coordinator would write a listing that the job's members can read.
    is_of_this_build: bool,
}

impl Original {
    pub fn of(config: &Config, record: &JobRecord) -> Original {
        let start = record.started();
        Original {
            store_url: config.store_url.clone(),
            path: start.listing.clone(),
            input: record.spec.input.clone(),
            fingerprint: start.input,
            is_of_this_build: start.build == config.build,
        }
    }

    pub async fn check_unchanged(self, io: Io) -> Result<(), Error> {
        let Err(loss) = self.check_by_listing(&io, &self.path).await? else { return Ok(()) };
        if self.check_by_listing(&io, &copy_of(&self.path)).await?.is_ok() {
            return Ok(());
        }
        match outlast_refusals(&io, || io.start(Operation::FindInput(self.input.clone()))).await? {
            Answer::Objects(files) if files.is_empty() => Ok(()),
            Answer::Objects(files) => self.recognise(&files, &loss),
            other => panic!("the driver answered a listing with {other:?}"),
        }
    }

    /// The same files give the same listing, so it does no harm if a deposed coordinator writes it too. Gives whether
    /// the store had lost it.
    pub async fn restore_listing(self, io: Io) -> Result<bool, Error> {
        let Err(loss) = self.check_by_listing(&io, &self.path).await? else { return Ok(false) };
        let listing = match self.check_by_listing(&io, &copy_of(&self.path)).await? {
            Ok(copy) => copy,
            Err(_) => self.list_again(&io, &loss).await?,
        };
        let store = io.store(&self.store_url);
        outlast_refusals(&io, || store.put(&self.path, listing.clone())).await.map(|_| true)
    }

    async fn list_again(&self, io: &Io, loss: &str) -> Result<Bytes, Error> {
        if !self.is_of_this_build {
            return Err(Error::Refused(format!(
                "{loss}, and the coordinator has another build than the job"
            )));
        }
        let answer = io.persist(|| io.start(Operation::ListInput(self.input.clone()))).await;
        let answer =
            answer.map_err(|error| Error::Refused(format!("{loss}, and cannot be made again: {error}")))?;
        let Answer::Input { listing, files, .. } = answer else {
            panic!("the driver answered a listing with {answer:?}")
        };
        self.recognise(&files, loss).map(|()| listing)
    }

    /// Gives the listing at this path, or what has happened to it if it is of no use.
    async fn check_by_listing(&self, io: &Io, path: &str) -> Result<Result<Bytes, String>, Error> {
        let store = io.store(&self.store_url);
        let listing = match outlast_refusals(io, || store.get(path)).await {
            Err(Error::NotFound(why)) => {
                return Ok(Err(format!("the job's list of input files is gone: {why}")));
            }
            listing => listing?,
        };
        let check = || async {
            match io.start(Operation::CheckInput(listing.clone())).await {
                Ok(Answer::Denied(why)) => Err(Error::Refused(format!(
                    "{why}; the coordinator must see that the input has not changed"
                ))),
                Err(outage @ Error::Unavailable(_)) => Err(outage),
                outcome => Ok(outcome),
            }
        };
        match outlast_refusals(io, check).await? {
            Err(Error::Corrupt(why)) => Ok(Err(why)),
            outcome => outcome.map(|_| Ok(listing)),
        }
    }

    fn recognise(&self, files: &[Object], loss: &str) -> Result<(), Error> {
        let changed = || Error::Refused(format!("{loss}, and the input has changed since the job listed it"));
        (fingerprint::of(files) == self.fingerprint).then_some(()).ok_or_else(changed)
    }
}

/// A job that has done work is not given up at the first refusal. The right may be restored, and a standby may have it.
async fn outlast_refusals<T, F: Future<Output = Result<T, Error>>>(
    io: &Io,
    try_once: impl Fn() -> F,
) -> Result<T, Error> {
    let (mut retries, mut deadline) = (io.retries(), None);
    loop {
        match io.persist(&try_once).await {
            Err(refusal @ Error::Refused(_)) if io.now() <= *deadline.get_or_insert(io.now() + PATIENCE) => {
                retries.after(&refusal).await
            }
            outcome => return outcome,
        }
    }
}

/// The coordinator's own try of an input file that a member cannot read.
pub(super) struct Trial {
    /// It gives whether the coordinator cannot read the file either.
    pub verdict: Task<bool>,
    /// It says how the input has changed, if the coordinator sees that. A member alone may have a stale view of it.
    pub change: Task<Option<String>>,
    has_missed_mount: Rc<Cell<bool>>,
}

impl Trial {
    pub fn start(io: &Io, store_url: &str, record: &JobRecord, url: &str) -> Trial {
        // A link may lead from any file on a disk to any of the mounts.
        let mounts = if url.starts_with('/') { record.started().input_mounts.clone() } else { Vec::new() };
        let (store_url, url) = (store_url.to_owned(), url.to_owned());
        let (has_checkpoint, has_missed_mount) =
            (record.newest_checkpoint().is_some(), Rc::<Cell<_>>::default());
        let flag = has_missed_mount.clone();
        let change =
            Task::start(io, |io| find_change(io, store_url.clone(), record.started().listing.clone()));
        let verdict = Task::start(io, |io| async move {
            let fails = || is_unreadable(&io, &store_url, &url, has_checkpoint);
            if mounts.is_empty() {
                return fails().await;
            }
            let (mut retries, mut deadline, mut looks_left) = (io.retries(), None, LOOKS);
            // The disk may come back between the look for the file and that for the disk, so several must agree.
            while fails().await {
                if let Some(point) = first_out_of_sight(&io, &mounts).await {
                    flag.set(true);
                    if io.now() > *deadline.get_or_insert(io.now() + PATIENCE) {
                        return true;
                    }
                    let why = format!("{url} is missing with the disk at {point}; mount it again");
                    retries.after(&Error::Unavailable(why)).await;
                    looks_left = LOOKS;
                } else if looks_left == 1 {
                    return true;
                } else {
                    looks_left -= 1;
                }
            }
            false
        });
        Trial { verdict, change, has_missed_mount }
    }

    /// Whether it has found the file gone together with its mount.
    pub fn has_missed_mount(&self) -> bool {
        self.has_missed_mount.get()
    }
}

/// It tries only once, since a member that complains again brings another try about.
async fn find_change(io: Io, store_url: String, listing_path: String) -> Option<String> {
    let compare = async {
        let listing = io.store(&store_url).get(&listing_path).await.ok()?;
        match io.start(Operation::CheckInput(listing)).await {
            Err(Error::Refused(change)) => Some(change),
            _ => None,
        }
    };
    io.within(COMPARISON_PATIENCE, compare).await.flatten()
}

async fn first_out_of_sight<'a>(io: &Io, mounts: &'a [Landmark]) -> Option<&'a str> {
    for mount in mounts {
        if io
            .is_gone(Operation::ProbeFolder { url: mount.url.clone(), identity: mount.identity.clone() })
            .await
        {
            return Some(&mount.url);
        }
    }
    None
}

/// Whether this coordinator finds the file or folder missing, or may not read it. A refusal may pass, so it does not
/// count against a job that has a checkpoint.
async fn is_unreadable(io: &Io, store_url: &str, url: &str, has_checkpoint: bool) -> bool {
    let Some((folder, name)) = url.rsplit_once('/') else { return false };
    let store = io.store(if folder.is_empty() { "/" } else { folder });
    let is_final = |error| !has_checkpoint || !matches!(error, Error::Refused(_));
    let fails = || async {
        io.persist(|| store.peek(name, 1)).await.is_err_and(is_final)
            && !io.persist(|| store.sample_names(name, 1)).await.is_ok_and(|names| !names.is_empty())
    };
    if !fails().await {
        return false;
    }
    if !may_share_a_mount(store_url, url) {
        return true;
    }
    await_store(io, store_url).await;
    fails().await
}

/// Whether the store is down now, and may have taken this input file with it.
pub(super) async fn shares_an_outage(io: Io, store_url: String, url: String) -> bool {
    may_share_a_mount(&store_url, &url)
        && matches!(io.store(&store_url).head(&log::path(0)).await, Err(Error::Unavailable(_)))
}

/// The files of a mount that has vanished seem to be deleted, and only the store can tell. So such an input deserves a
/// second look once the store answers.
fn may_share_a_mount(store_url: &str, input_url: &str) -> bool {
    store_url.starts_with('/') && !input_url.contains("://")
}

/// Returns once the store answers.
async fn await_store(io: &Io, store_url: &str) {
    io.persist(|| io.store(store_url).head(&log::path(0))).await.ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_cluster_cuts_finely_only_what_is_large() {
        let each = |estimated_edges, workers| {
            Listed {
                path: String::new(),
                fingerprint: Fingerprint::default(),
                prepared: None,
                reading: Box::default(),
                estimated_edges,
                mounts: Vec::new(),
            }
            .partitions(workers)
                / workers
        };
        assert_eq!([16, 256, 512, 1000, 2000].map(|workers| each(268_000_000, workers)), [16, 16, 8, 4, 4]);
        assert_eq!(each(60_000_000_000, 800), 72);
    }
}
