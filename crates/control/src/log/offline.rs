//! The log as a process sees it that is no coordinator, or is about to become one.
//!
//! Each function blocks on `perform`, which gives the outcomes of a batch of operations in their order. No time passes here,
//! so an outage that `perform` does not outlast is an error.

use std::time::Duration;

use lockstep_protocol::{JobRef, LogEnd, LogHealth};
use lockstep_store::Error;

use super::chain::Chain;
use super::files::LogFiles;
use super::integrity::{self, Versions};
use super::link::{self, ProofOfEntry, encode_after};
use super::reader::{self, begin_at, reread};
use super::snapshot;
use super::{copy_path, deep_scrub, index, path};
use crate::io::{Io, Operation, Outcome, Task};
use crate::ledger::{Entry, Ledger};
use crate::time::Tick;

/// Returns the reason for which a coordinator of this version would refuse the store's log, if there is one and
/// the store answers. It writes nothing.
pub fn find_fault(store_url: &str, perform: impl Fn(Vec<Operation>) -> Vec<Outcome>) -> Option<String> {
    let files = LogFiles::read_only(store_url);
    let check = |io| async move {
        let (_, chain) = reader::begin(&io, &files).await?;
        reader::read_all(&io, &files, chain.end(), drop).await?;
        check_whole(&io, &files, &chain).await
    };
    match block_on(check, perform) {
        Err(Error::Corrupt(reason)) => Some(reason),
        _ => None,
    }
}

/// Reads the ledger, as far as the log's first empty position. It writes nothing.
pub fn find_ledger(
    store_url: &str,
    perform: impl Fn(Vec<Operation>) -> Vec<Outcome>,
) -> Result<Ledger, Error> {
    let url = store_url.to_owned();
    block_on(|io| async move { reader::read_ledger(&io, &url).await }, perform)
}

/// Whether this job, which the ledger lacks, is in the log before its base. It writes nothing.
pub fn has_forgotten(
    store_url: &str,
    ledger: &Ledger,
    job: &JobRef,
    perform: impl Fn(Vec<Operation>) -> Vec<Outcome>,
) -> Result<bool, Error> {
    let (files, roster, job) = (LogFiles::read_only(store_url), ledger.forgotten.clone(), job.clone());
    block_on(|io| async move { Ok(index::recall(&io, &files, &roster, &job).await?.is_some()) }, perform)
}

/// Reads the log as a coordinator does at its start, and then scrubs all of it, with repairs. An error means that no coordinator
/// could start. One could despite the losses that the result has.
pub fn repair(store_url: &str, perform: impl Fn(Vec<Operation>) -> Vec<Outcome>) -> Result<LogHealth, Error> {
    let files = LogFiles::repairing(store_url);
    let repair = |io| async move {
        let found = snapshot::find(&io, &files.store_url).await?;
        let (_, chain) = begin_at(&io, &files, found.clone()).await?;
        let end = reader::read_all(&io, &files, chain.end(), drop).await?;
        check_whole(&io, &files, &chain).await?;
        deep_scrub::run(&io, &files, end, found, Duration::ZERO).await?;
        Ok(files.health())
    };
    block_on(repair, perform)
}

/// Adds an object to the log that this ledger covers. It gives [`Error::AlreadyExists`] if another writer was first.
pub fn append_to(
    store_url: &str,
    ledger: &mut Ledger,
    entries: Vec<Entry>,
    perform: impl Fn(Vec<Operation>) -> Vec<Outcome>,
) -> Result<(), Error> {
    let (files, length, new_entries) = (LogFiles::repairing(store_url), ledger.length, entries.clone());
    let append = |io: Io| async move {
        let (url, last) = (&files.store_url, length - 1);
        let found = files.read_written(&io, last, |file| link::open(url, last, file)).await?;
        let (previous, _) = found.ok_or_else(|| link::missing(url, last, ProofOfEntry::ReadBefore))?;
        let object = encode_after(LogEnd { length, checksum: previous.checksum }, new_entries);
        io.store(url).create(&path(length), object.clone()).await?;
        io.store(url).create(&copy_path(length), object).await
    };
    block_on(append, perform)?;
    ledger.extend(entries);
    Ok(())
}

async fn check_whole(io: &Io, files: &LogFiles, chain: &Chain) -> Result<(), Error> {
    let unseen = Versions::new();
    reread(|| integrity::scrub(io, files, chain, &unseen)).await.map(drop)
}

fn block_on<T: 'static, F: Future<Output = Result<T, Error>> + 'static>(
    procedure: impl FnOnce(Io) -> F,
    perform: impl Fn(Vec<Operation>) -> Vec<Outcome>,
) -> Result<T, Error> {
    let io = Io::new(Tick::default(), 0);
    let mut task = Some(Task::start(&io, procedure));
    loop {
        if let Some(result) = Task::take_result(&mut task) {
            return result;
        }
        let (ids, operations): (Vec<_>, Vec<_>) = std::iter::from_fn(|| io.next_operation()).unzip();
        if operations.is_empty() {
            // The procedure is waiting to try again.
            let obstacle = task.as_ref().and_then(Task::obstacle);
            return Err(Error::unavailable(
                obstacle.unwrap_or_else(|| "the store does not answer".to_owned()),
            ));
        }
        ids.into_iter().zip(perform(operations)).for_each(|(id, outcome)| io.answer(id, outcome));
    }
}
