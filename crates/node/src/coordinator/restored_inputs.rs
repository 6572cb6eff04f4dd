//! Holds an open job whose input lies in the store, if a restore may have changed those files.
//!
//! A restore can give unchanged files other versions, and nothing tells that from a change. So the job neither fails nor goes on,
//! and its user decides. This happens before the coordinator serves, since the job's first read would fail it.

use std::path::Path;

use lockstep_control::ledger::{Entry, JobEvent, JobRecord, Stage};
use lockstep_control::log;
use lockstep_formats::Listing;
use lockstep_protocol::{Fingerprint, PinnedInput, SubmittedInput};
use lockstep_store::outputs::if_readable;
use lockstep_store::{Bytes, Error, Result, Store, cluster, real_url};

use crate::inspector::{self, Finding, Question};
use crate::operations::Operations;
use crate::{admin, identity};

const DOUBT: &str = "its input lies in the store, and has changed or been restored since the job listed it";

pub(super) fn hold_their_jobs(store: &Store) -> Result<()> {
    // This spares most starts a second reading of the log. A job may name a result in `clients/` by its path, so a restore has one.
    let is_own =
        |name: &String| cluster::FOLDERS.contains(&&**name) || [identity::PATH, "secret"].contains(&&**name);
    let is_restored = if_readable(store.head(cluster::BACKUP_MARK))?.is_some();
    if !is_restored && store.sample_names("", cluster::FOLDERS.len() + 3)?.iter().all(is_own) {
        return Ok(());
    }
    let mut ledger = match log::find_ledger(store.url(), |batch| Operations::perform_all(store, batch)) {
        // The coordinator's own check of the log reads it again, and says what is wrong.
        Err(Error::Corrupt(_)) => return Ok(()),
        ledger => ledger?,
    };
    let root = real_url(store.url())?;
    let is_inside = |url: &String| real_url(url).is_ok_and(|real| Path::new(&real).starts_with(&root));
    // A `list:` or a link may lead into the store too, which only the job's listing shows.
    let lists_the_store = |job: &JobRecord| {
        let listing = Listing::from_bytes(&listing_of(store, job));
        listing.is_ok_and(|listing| listing.files().iter().any(|file| is_inside(&file.path)))
    };
    let reads_the_store = |job: &&JobRecord| {
        lockstep_formats::urls_of(&job.spec.input).iter().any(is_inside)
            || is_restored && lists_the_store(job)
    };
    let active = ledger.jobs.values().filter(|job| job.stage == Stage::Active);
    let hold = |job: &JobRecord| Entry::Job {
        id: job.id.clone(),
        events: vec![JobEvent::Held(DOUBT.to_owned())],
        tally: Box::new(job.tally.clone()),
    };
    let holds =
        Vec::from_iter(active.filter(reads_the_store).filter(|job| has_other_files(store, job)).map(hold));
    if holds.is_empty() || !admin::is_stopped(store)? {
        return Ok(());
    }
    match admin::append(store, &mut ledger, holds) {
        // Another coordinator has started at the same time.
        Err(Error::AlreadyExists(_)) => hold_their_jobs(store),
        outcome => outcome,
    }
}

/// Whether the job's files are all there, and are not those that it has listed. A job waits for a file that is away.
fn has_other_files(store: &Store, job: &JobRecord) -> bool {
    let Some((_, files)) = pin_of(job) else { return false };
    let listing = listing_of(store, job);
    let (input, ignore_fstab) = (job.spec.input.clone(), job.ignore_fstab);
    let examine = |question| inspector::examine(&question, store.url());
    let passes = |question| matches!(examine(question), Finding::Unchanged);
    // A reader knows a large input by its change times, which no restore keeps. A job that has saved its graph reads none of it.
    let is_proven = passes(Question::Check { listing: listing.to_vec(), ignore_fstab })
        && (!job.graph.is_empty() || passes(Question::Read { listing: listing.to_vec() }));
    !is_proven
        && matches!(
            examine(Question::List { input, ignore_fstab, earlier: listing.into(), files: None }),
            Finding::Listed { pinned, .. } if pinned.files != files && pinned.files.files == files.files
        )
}

/// Returns the path of the job's listing, and the fingerprint of its files, once it has those.
fn pin_of(job: &JobRecord) -> Option<(Option<&String>, Fingerprint)> {
    match (&job.start, &job.input) {
        (Some(start), _) => Some((Some(&start.listing), start.input)),
        (None, SubmittedInput::Pinned(pinned)) => Some((pinned.listing.as_ref(), pinned.files)),
        _ => None,
    }
}

/// It is empty if it cannot be read.
fn listing_of(store: &Store, job: &JobRecord) -> Bytes {
    let mut copies =
        pin_of(job).and_then(|(path, _)| path).into_iter().flat_map(|it| PinnedInput::copies_of(it));
    copies.find_map(|path| store.get(&path).ok()).unwrap_or_default()
}
