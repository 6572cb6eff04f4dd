//! Finds a job that the ledger has forgotten, or the details that it has dropped.
//!
//! The ledger's [`Roster`] says where each such job was submitted. The job's *index*, `log-snapshot/jobs/ID/POSITION-KEY`, says
//! where its other entries are. An index only saves time: one that is missing, damaged or from another log is made again, by reading
//! on from the submission.

use lockstep_protocol::{JobId, JobRef, JobStatus, LogEnd, SubmissionKey};
use lockstep_store::cluster::SNAPSHOT_FOLDER;
use lockstep_store::{Bytes, Error};
use serde::{Deserialize, Serialize};

use super::files::{LogFiles, find};
use super::layout::MOST_READS_AT_ONCE;
use super::link::{self, Link, ProofOfEntry, fault};
use crate::io::{Io, side_by_side};
use crate::ledger::{Entry, JobEvent, JobRecord, Ledger, Roster, RosterItem};
use crate::sealed::{seal, unseal_strictly};

/// This seed is no position of a log.
const SEED: u64 = u64::MAX - 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Index {
    pub positions: Vec<u64>,
    pub last: LogEnd,
}

impl Index {
    pub fn encode(&self) -> Bytes {
        seal(SEED, self).1.into()
    }
}

/// One job under an id, by where it was submitted.
pub(super) struct Run {
    pub id: JobId,
    pub first: u64,
    pub submission: SubmissionKey,
}

impl Run {
    pub fn index_path(&self) -> String {
        format!("{SNAPSHOT_FOLDER}/jobs/{}/{:012}-{:016x}", self.id, self.first, self.submission.0)
    }
}

/// Returns the jobs that have an index and were submitted before `base`, for a snapshot that has no roster.
pub(super) async fn list(io: &Io, store_url: &str, base: u64) -> Result<Roster, Error> {
    let folder = format!("{SNAPSHOT_FOLDER}/jobs");
    let item = |path: &str| {
        let (id, name) = path.strip_prefix(&folder)?.strip_prefix('/')?.split_once('/')?;
        let first = name.split_once('-')?.0.parse().ok().filter(|&first| first < base)?;
        Some(RosterItem::new(&JobId(id.to_owned()), first))
    };
    Ok(Roster::default()
        .with(io.store(store_url).list(&folder).await?.iter().filter_map(|it| item(&it.path))))
}

/// Returns the job, if the `roster` has it. Without a key, that is the last such job under its id.
pub(crate) async fn recall(
    io: &Io,
    files: &LogFiles,
    roster: &Roster,
    job: &JobRef,
) -> Result<Option<JobRecord>, Error> {
    let is_wanted = |run: &Run| run.id == job.id && job.key.is_none_or(|key| key == run.submission);
    for first in roster.positions_of(&job.id).rev() {
        let Some(run) = runs_at(io, files, first).await?.into_iter().rfind(is_wanted) else { continue };
        if let Some(index) = find_index(io, files, &run).await? {
            match fold(io, files, &run, &index).await {
                Ok(None) | Err(Error::Corrupt(_)) => {}
                outcome => return outcome,
            }
        }
        let index = rebuild(io, files, &run).await?;
        if let Err(error) = rewrite(io, files, &run, &index).await {
            tracing::warn!("cannot write the index of job {} again: {error}", run.id);
        }
        let lacks_end =
            || fault(&files.store_url, first, &format!("has job {}, whose end is not in the log", run.id));
        return fold(io, files, &run, &index).await?.ok_or_else(lacks_end).map(Some);
    }
    Ok(None)
}

/// Makes the index of a job again, unless it can be read.
pub(super) async fn repair(io: &Io, files: &LogFiles, job: RosterItem) -> Result<(), Error> {
    for run in runs_at(io, files, job.first()).await? {
        if RosterItem::new(&run.id, run.first) == job && find_index(io, files, &run).await?.is_none() {
            rewrite(io, files, &run, &rebuild(io, files, &run).await?).await?;
        }
    }
    Ok(())
}

async fn find_index(io: &Io, files: &LogFiles, run: &Run) -> Result<Option<Index>, Error> {
    let found = match find(io, &files.store_url, &run.index_path()).await {
        Err(error) if error.fault() == lockstep_protocol::StorageFault::BadSector => None,
        found => found?,
    };
    Ok(found.and_then(|bytes| unseal_strictly(SEED, &bytes).ok()).map(|(_, index)| index))
}

async fn rewrite(io: &Io, files: &LogFiles, run: &Run, index: &Index) -> Result<(), Error> {
    if files.may_write() {
        io.store(&files.store_url).put(&run.index_path(), index.encode()).await?;
        files.note_repair(&run.index_path());
    }
    Ok(())
}

async fn runs_at(io: &Io, files: &LogFiles, first: u64) -> Result<Vec<Run>, Error> {
    let run = |entry| match entry {
        Entry::Submitted { id, submission, .. } => Some(Run { id, first, submission }),
        _ => None,
    };
    Ok(read(io, files, first).await?.entries.into_iter().filter_map(run).collect())
}

/// Gives `None` if the index is not that of this job in this log, as after a restore.
async fn fold(io: &Io, files: &LogFiles, run: &Run, index: &Index) -> Result<Option<JobRecord>, Error> {
    let first_of = |id: &JobId| (*id == run.id).then_some(run.first);
    let (mut ledger, last) = recall_jobs(io, files, &index.positions, first_of).await?;
    Ok(ledger.jobs.remove(&run.id).filter(|job| job.ended_at_position.is_some() && last == index.last))
}

/// Returns a ledger that has [recalled](Ledger::recall) some jobs from these positions, and the last entry that it has read.
pub(super) async fn recall_jobs(
    io: &Io,
    files: &LogFiles,
    positions: &[u64],
    first_of: impl Fn(&JobId) -> Option<u64>,
) -> Result<(Ledger, LogEnd), Error> {
    let (mut ledger, mut last) = (Ledger::default(), LogEnd::default());
    for batch in positions.chunks(MOST_READS_AT_ONCE as usize) {
        for (&position, link) in
            batch.iter().zip(side_by_side(batch.iter().map(|&it| read(io, files, it))).await)
        {
            let Link { checksum, entries, .. } = link?;
            ledger.recall(&first_of, position, entries);
            last = LogEnd { length: position + 1, checksum };
        }
    }
    Ok((ledger, last))
}

/// Returns the status with which a job has ended at this position.
pub(super) async fn last_status(
    io: &Io,
    files: &LogFiles,
    job: &JobId,
    position: u64,
) -> Result<JobStatus, Error> {
    let status = |entry| match entry {
        Entry::Job { id, tally, .. } if id == *job => Some(tally.status),
        _ => None,
    };
    let lacks_end = || fault(&files.store_url, position, &format!("no longer has the end of job {job}"));
    read(io, files, position).await?.entries.into_iter().rev().find_map(status).ok_or_else(lacks_end)
}

/// Reads the log from the job's submission to its end.
async fn rebuild(io: &Io, files: &LogFiles, run: &Run) -> Result<Index, Error> {
    let (mut positions, mut next) = (Vec::new(), run.first);
    loop {
        let batch = next..next + (next - run.first).clamp(1, MOST_READS_AT_ONCE);
        next = batch.end;
        for (position, link) in batch.clone().zip(side_by_side(batch.map(|it| read(io, files, it))).await) {
            let Link { checksum, mut entries, .. } = link?;
            entries.retain(|entry| entry.job() == Some(&run.id));
            positions.extend((!entries.is_empty()).then_some(position));
            if entries
                .iter()
                .any(|it| matches!(it, Entry::Job { events, .. } if events.contains(&JobEvent::Ended)))
            {
                return Ok(Index { positions, last: LogEnd { length: position + 1, checksum } });
            }
        }
    }
}

async fn read(io: &Io, files: &LogFiles, position: u64) -> Result<Link, Error> {
    let url = &files.store_url;
    let found =
        files.read_written(io, position, |file| link::open(url, position, file).map(|(link, _)| link));
    found.await?.ok_or_else(|| link::missing(url, position, ProofOfEntry::BeforeEnd))
}
