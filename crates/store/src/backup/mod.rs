//! Copies a cluster's store, even while the cluster runs.
//!
//! A file is saved before the log names it, and deleted only after the log has given it up. So a round has three steps:
//!
//! 1. It copies all files but the checkpoints. That includes those which must not be ahead of the log, such as the beacons.
//! 2. It takes the log's present length as its [`Cut`].
//! 3. It copies the checkpoints and whatever else is new, with the log up to the cut.
//!
//! Invariant: a job that was confirmed before the round has either ended by the cut, or has its program and its tables in the copy.
//! Only its checkpoint may have gone before it was copied. Another round then tries again, and copies only what has changed.

mod destination;
mod mirror;
mod paths;
mod patience;
mod rights;

use bytes::Bytes;
use lockstep_protocol::JobId;

use self::destination::check_free;
pub use self::destination::{Destination, Owner, owner_of};
use self::mirror::Mirror;
use self::paths::{LOST_AND_FOUND, SEALS, WITNESSES, entry_name, is_checkpoint, is_content, is_under};
pub use self::patience::Patience;
use self::rights::Rights;
use crate::cluster::{BACKUP_MARK, LOG_COPY_FOLDER, LOG_FOLDER, SNAPSHOT_FOLDER};
use crate::{Object, Result, Store};

const MOST_ROUNDS: u32 = 5;

/// What a backup needs of the store's log, which this crate cannot read.
pub trait Log {
    /// Reads the store's log to its present end.
    fn cut(&self) -> Result<Cut>;

    /// Returns the content of the file by which the copy knows that it is one. `entries` are the files of its log.
    fn mark(&self, cut: &Cut, entries: &[Object]) -> Bytes;

    /// Repairs the log of the finished copy, and fails unless all of it can be read.
    fn prove(&self, copy: &Store) -> Result<()>;
}

/// The state of the store that a backup holds.
#[derive(Default)]
pub struct Cut {
    /// The entries from `base` on are those of jobs that may not have expired.
    pub base: u64,
    /// This is `None` if the log is to be copied as it is listed.
    pub length: Option<u64>,
    /// The files and folders that each open job needs.
    pub needs: Vec<(JobId, Vec<String>)>,
}

/// What a finished backup holds.
#[derive(Debug)]
pub struct Totals {
    pub files: u64,
    pub bytes: u64,
    /// The jobs that have outrun every round. After a restore, they go back further than to their last checkpoint.
    pub outrunners: Vec<JobId>,
}

/// Copies all of `store` but its secret.
pub fn back_up(store: &Store, to: &Destination, log: &dyn Log, patience: &Patience) -> Result<Totals> {
    let copy = to.store;
    patience.bear(|| check_free(store, copy))?;
    let rights = Rights::take(store, to)?;
    let mirror = Mirror::new(store, copy, &rights, patience);
    let outrunners = copy_in_rounds(&mirror, log).map_err(|error| {
        rights.give_back().ok();
        error.map_message(|why| format!("{why}. {} is no whole backup; remove it", copy.url()))
    })?;
    let proof = log.prove(copy);
    let files = patience.bear(|| copy.list_from("", &|path| !is_under(path, LOST_AND_FOUND)))?;
    let files = Vec::from_iter(files.into_iter().filter(|file| !is_under(&file.path, LOST_AND_FOUND)));
    let is_proved =
        |path: &str| [LOG_FOLDER, LOG_COPY_FOLDER, SNAPSHOT_FOLDER].iter().any(|it| is_under(path, it));
    for file in files.iter().filter(|file| is_proved(&file.path) || file.path == BACKUP_MARK) {
        rights.stamp_file(&file.path, None)?;
    }
    rights.finish(&files)?;
    proof.map_err(|error| {
        error.map_message(|why| format!("{why}. All other files of {} have been copied", store.url()))
    })?;
    Ok(Totals { files: files.len() as u64, bytes: files.iter().map(|it| it.bytes).sum(), outrunners })
}

/// Returns the jobs that lack a file.
fn copy_in_rounds(mirror: &Mirror, log: &dyn Log) -> Result<Vec<JobId>> {
    for round in 1.. {
        let files = mirror.list()?;
        mirror.delete_unlisted(&files, |_| true)?;
        mirror.copy(&files, |path| is_content(path) && !is_checkpoint(path))?;

        let cut = log.cut()?;
        let is_needed =
            |path: &str| cut.needs.iter().flat_map(|(_, needs)| needs).any(|it| is_under(path, it));
        // These go first, since a checkpoint does not last long.
        mirror.copy(&mirror.list_jobs()?, |path| is_content(path) && is_needed(path))?;
        let files = mirror.list()?;
        let follows_log = |path: &str| !WITNESSES.iter().any(|folder| is_under(path, folder));
        mirror.delete_unlisted(&files, |path| follows_log(path) && !is_needed(path))?;
        let end = cut.length.map(|length| format!("{length:012}"));
        let is_past_cut =
            |path: &str| entry_name(path).zip(end.as_deref()).is_some_and(|(name, end)| name >= end);
        mirror.copy(&files, |path| is_content(path) && follows_log(path) && !is_past_cut(path))?;

        // If the log has not grown, the store lacks those files too.
        let has_grown = mirror.has_entry(end.as_deref())?;
        let lacking =
            cut.needs.iter().filter(|(_, needs)| has_grown && !needs.iter().all(|it| mirror.has(it)));
        let outrunners = Vec::from_iter(lacking.map(|(job, _)| job.clone()));
        if outrunners.is_empty() || round == MOST_ROUNDS {
            let is_entry = |file: &&Object| entry_name(&file.path).is_some() && !is_past_cut(&file.path);
            mirror
                .put(BACKUP_MARK, log.mark(&cut, &Vec::from_iter(files.iter().filter(is_entry).cloned())))?;
            SEALS.iter().try_for_each(|&seal| mirror.copy(&files, |path| path == seal))?;
            return Ok(outrunners);
        }
    }
    unreachable!("the last round returns")
}
