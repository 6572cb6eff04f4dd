//! `lockstep store backup`, which also restores, and the mark by which a copy knows that it is one.
//!
//! The first coordinator on a marked store, or its adoption, moves the mark into the log as [`Entry::Restored`].

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_control::io::{Operation, Outcome};
use lockstep_control::ledger::{Dates, Entry, JobRecord, Stage};
use lockstep_control::log;
use lockstep_control::sealed::OLDEST_READ_FORMAT;
use lockstep_protocol::SubmittedInput;
use lockstep_store::backup::{self, Cut, Destination, Owner, Patience, Totals};
use lockstep_store::cluster::{self, BACKUP_MARK};
use lockstep_store::{Bytes, Error, Object, Result, Store, code, own_files, real_url};
use serde::{Deserialize, Serialize};

use crate::coordinator::check_log_is_whole;
use crate::operations::Operations;
use crate::{identity, known_stores, mounts};

const LONGEST_OUTAGE: Duration = Duration::from_secs(60);

/// It is stored as JSON, and no release may rename its fields.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Mark {
    /// A bucket keeps neither the times of files nor their owner.
    dates: Dates,
    owner: Option<Owner>,
}

impl Mark {
    /// A mark that is damaged still marks.
    fn read(store: &Store) -> Result<Option<Mark>> {
        match store.get(BACKUP_MARK) {
            Err(Error::NotFound(_)) => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?).unwrap_or_default())),
        }
    }
}

/// Copies the store to a new place, whether or not its cluster runs.
pub fn back_up(store_url: &str, destination: &str) -> Result<Totals> {
    known_stores::check_store_mounted(store_url)?;
    mounts::check_folder("backup", destination).map_err(Error::refused)?;
    let patience = Patience::new(LONGEST_OUTAGE, &|why| tracing::warn!("{why}"));
    let (store, identity) = patience.bear(|| identity::open_used(store_url))?;
    let is_unmigrated = identity.as_ref().is_none_or(|it| it.format < OLDEST_READ_FORMAT);
    if is_unmigrated && !patience.bear(|| lockstep_migrate::is_due(&store))? {
        return Err(Error::refused(identity::why_lost(&store)));
    }
    let mark = patience.bear(|| Mark::read(&store))?.unwrap_or_default();
    let mark = Mark { owner: backup::owner_of(&store).or(mark.owner), ..mark };
    let copy = Store::open(destination)?;
    let url = real_url(copy.url())?;
    let is_restore = identity.is_some_and(|it| it.own_urls().contains(&url));
    let to = Destination { store: &copy, is_restore, former_owner: mark.owner };
    backup::back_up(
        &store,
        &to,
        &StoreLog { store: &store, is_unmigrated, mark, patience: &patience },
        &patience,
    )
}

/// Returns the entry that stands for the store's mark, if it has one.
pub(super) fn entry_of_mark(store: &Store) -> Result<Option<Entry>> {
    Ok(Mark::read(store)?.map(|mark| Entry::Restored { dates: mark.dates }))
}

/// Logs that the store comes from a backup, if it has just been restored. A coordinator does this before it serves.
pub(crate) fn log_restore(store: &Store) -> Result<()> {
    let perform = |batch| Operations::perform_all(store, batch);
    while let Some(entry) = entry_of_mark(store)? {
        if let Some(fault) = log::find_fault(store.url(), perform) {
            return Err(Error::Corrupt(fault));
        }
        let mut ledger = log::find_ledger(store.url(), perform)?;
        // A mark without a log is all that an interrupted restore may have left.
        if ledger.length == 0 {
            return Err(Error::refused(format!(
                "{} is no whole backup; empty it, and restore it again",
                store.url()
            )));
        }
        match log::append_to(store.url(), &mut ledger, vec![entry], perform) {
            // Another coordinator has started at the same time.
            Err(Error::AlreadyExists(_)) => {}
            outcome => outcome.and_then(|()| store.delete(BACKUP_MARK))?,
        }
    }
    Ok(())
}

struct StoreLog<'a> {
    store: &'a Store,
    is_unmigrated: bool,
    /// The copy of a backup keeps what that knows of the original.
    mark: Mark,
    patience: &'a Patience<'a>,
}

impl StoreLog<'_> {
    /// Repeats a batch that has met an outage. The log's procedures expect that a write may collide with itself.
    fn perform(&self, store: &Store, batch: Vec<Operation>) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        let is_outage = |error: &&Error| matches!(error, Error::Unavailable(why) if why.fault != lockstep_protocol::StorageFault::BadSector);
        let _in_outcomes = self.patience.bear(|| {
            outcomes = Operations::perform_all(store, batch.clone());
            outcomes.iter().filter_map(|it| it.as_ref().err()).find(is_outage).cloned().map_or(Ok(()), Err)
        });
        outcomes
    }
}

impl backup::Log for StoreLog<'_> {
    fn cut(&self) -> Result<Cut> {
        match log::find_ledger(self.store.url(), |batch| self.perform(self.store, batch)) {
            // The proof says what is wrong, once all else has been copied.
            Err(Error::Corrupt(_)) => Ok(Cut::default()),
            Err(error) => Err(error),
            Ok(ledger) => {
                let open = ledger.jobs.values().filter(|job| job.stage != Stage::Ended);
                let needs = open.map(|job| (job.id.clone(), needs_of(job))).collect();
                Ok(Cut { base: ledger.base, length: Some(ledger.length), needs })
            }
        }
    }

    fn mark(&self, cut: &Cut, entries: &[Object]) -> Bytes {
        let mut times = BTreeMap::new();
        for (position, file) in entries.iter().filter_map(|file| Some((log::position_of(&file.path)?, file)))
        {
            let time = times.entry(position).or_insert(u64::MAX);
            *time = file.modified_unix_seconds.min(*time);
        }
        let mut mark = self.mark.clone();
        mark.dates.merge(Dates::of(times.split_off(&cut.base)));
        serde_json::to_vec(&mark).expect("a mark is plain data").into()
    }

    fn prove(&self, copy: &Store) -> Result<()> {
        if self.is_unmigrated {
            return self.patience.bear(|| lockstep_migrate::is_due(copy)).map(drop);
        }
        let copy = &cluster::in_use(copy);
        let health = log::repair(copy.url(), |batch| self.perform(copy, batch))?;
        health.first_loss.map_or(Ok(()), |loss| Err(Error::Corrupt(loss)))?;
        self.patience.bear(|| check_log_is_whole(copy))
    }
}

/// Returns the paths in the store from which an open job would go on.
fn needs_of(job: &JobRecord) -> Vec<String> {
    let pinned = if let SubmittedInput::Pinned(pinned) = &job.input { pinned.listing.clone() } else { None };
    let listing = job.start.as_ref().map(|start| start.listing.clone()).or(pinned);
    let code = job.spec.program.code.as_ref().map(|it| code::path(&job.folder(), it.hash));
    let tables = job.spec.input.urls().filter_map(|url| own_files::path_of(url)).map(str::to_owned);
    let saved = job.graph.iter().chain(job.checkpoints.last().into_iter().flat_map(|it| &it.files));
    let saved = saved.filter(|_| job.stage == Stage::Active).map(|file| file.path.clone());
    listing.into_iter().chain(code).chain(tables).chain(saved).collect()
}
