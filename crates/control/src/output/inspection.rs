//! Whether the output of a job that is done still holds its answer.
//!
//! One listing settles that while the files have the versions that the job published. A copy or a restore gives them others,
//! which say nothing of the content. The parts are then read, each time that somebody asks, and no new version is trusted.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Finding, JobKey};
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::proof::unless_vanished;
use super::{Output, receipt};
use crate::Tick;
use crate::fingerprint::{self, LISTING_TIMEOUT, output_files};
use crate::io::{Io, Task};
use crate::ledger::{Content, Fingerprint, JobRecord};

const MOST_READINGS_AT_ONCE: usize = 8;

/// A reading is dropped once nobody has asked for it for this long.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// What a listing of the output has shown.
#[derive(Clone)]
pub(crate) enum Look {
    Settled(Finding),
    /// These are as many files as the job published, but of other versions.
    Doubtful(Vec<Object>),
}

pub(crate) fn look(io: &Io, record: &JobRecord) -> Task<Look> {
    let (published, output) = (record.published, Output::of(record).by_name());
    let knows_only_names = record.legacy.as_ref().is_some_and(|legacy| legacy.knows_only_names);
    let ended_unix_seconds = record.tally.status.ended_unix_seconds.filter(|_| knows_only_names);
    Task::start(io, |io| async move {
        let unknown = |why| Look::Settled(Finding::Unknown(why));
        let Some(published) = published else { return unknown("the job is not done".to_owned()) };
        let files = match io.within(LISTING_TIMEOUT, output_files(&io, &output)).await {
            None => return unknown(format!("listing {} takes too long", output.url)),
            Some(Err(error)) => return Look::Settled(unreadable(&output, error)),
            Some(Ok(files)) => files,
        };
        let has_same_names = |end| {
            files.iter().all(|file| file.modified_unix_seconds as f64 <= end)
                && fingerprint::of_names(files.iter().map(|file| &*file.path)) == published
        };
        if fingerprint::of(&files) == published || ended_unix_seconds.is_some_and(has_same_names) {
            return Look::Settled(Finding::Unchanged);
        }
        let (found, expected) = (files.len() as u64, published.files);
        Look::Settled(match found {
            0 => changed(&output, "is gone"),
            _ if !files.iter().any(|file| file.path == SUCCESS) => {
                changed(&output, &format!("is incomplete: {SUCCESS} is gone"))
            }
            _ if found < expected => changed(
                &output,
                &format!(
                    "is incomplete or has been replaced: it has {found} files, and the job wrote {expected}"
                ),
            ),
            _ if found > expected => replaced(&output),
            _ => return Look::Doubtful(files),
        })
    })
}

/// The outputs that are being read. A client asks anew when a reply is slow to come, so a reading outlasts its request.
#[derive(Default)]
pub(crate) struct Readings(BTreeMap<JobKey, Reading>);

struct Reading {
    files: Fingerprint,
    task: Task<Finding>,
    asked_at: Tick,
}

impl Readings {
    /// Returns what the content of these `files` shows, once that is known or an outage stands in the way.
    pub fn judge(&mut self, io: &Io, record: &JobRecord, files: &[Object]) -> Option<Finding> {
        let listed = fingerprint::of(files);
        self.0.retain(|key, it| {
            io.now() < it.asked_at + ABANDONMENT_TIMEOUT && (*key != record.key || it.files == listed)
        });
        let start = || Reading { files: listed, task: read(io, record, files.to_vec()), asked_at: io.now() };
        let reading = self.0.entry(record.key).or_insert_with(start);
        reading.asked_at = io.now();
        match reading.task.poll().cloned() {
            None => reading.task.obstacle().map(Finding::Unknown),
            finding => self.0.remove(&record.key).and(finding),
        }
    }
}

fn read(io: &Io, record: &JobRecord, files: Vec<Object>) -> Task<Finding> {
    let (output, key) = (Output::of(record).by_name(), record.key);
    // A job that is done by its receipt may have published another commit than the log has.
    let content = record.content.filter(|_| record.tally.input_by_receipt.is_none());
    Task::start(io, |io| async move {
        match unless_vanished(holds_answer(&io, &output, key, content, &files).await) {
            Ok(Some(true)) => Finding::Copied(fingerprint::of(&files)),
            Ok(Some(false)) => replaced(&output),
            Ok(None) | Err(Error::Changed(_)) => Finding::Unknown(format!("{} is changing", output.url)),
            Err(error) => unreadable(&output, error),
        }
    })
}

async fn holds_answer(
    io: &Io,
    output: &Output,
    key: JobKey,
    content: Option<Content>,
    files: &[Object],
) -> Result<bool, Error> {
    let parts = Vec::from_iter(files.iter().filter(|file| file.path != SUCCESS));
    // Most copies lose the receipt.
    let receipt = io.persist(|| receipt::read(io, output)).await?.map(|(_, receipt)| receipt);
    match (content, receipt) {
        (_, Some(receipt)) if receipt.key != key => Ok(false),
        (Some(Content { sizes, checksums: Some(expected) }), _) => {
            if Content::digest(parts.iter().map(|part| (&*part.path, part.bytes))) != sizes {
                return Ok(false);
            }
            let (store, names) = (output.parent(io), Vec::from_iter(parts.iter().map(|part| &*part.path)));
            let found = io.ask_each(&names, MOST_READINGS_AT_ONCE, |it| store.checksum(&output.path_of(it)));
            let found = Result::<Vec<_>, _>::from_iter(found.await)?;
            Ok(Content::digest(names.iter().copied().zip(found)) == expected)
        }
        (_, Some(receipt)) if receipt.has_proof() => receipt.vouches_for(io, output, &parts).await,
        _ => Ok(false),
    }
}

/// A bucket's refusal may pass, as credentials are renewed.
fn unreadable(output: &Output, error: Error) -> Finding {
    match error {
        Error::Refused(why) if output.is_on_a_disk() => changed(output, &format!("cannot be read: {why}")),
        error => Finding::Unknown(error.to_string()),
    }
}

fn replaced(output: &Output) -> Finding {
    changed(output, "has been replaced or changed since the job wrote it")
}

fn changed(output: &Output, how: &str) -> Finding {
    Finding::Changed(format!("its output {} {how}", output.url))
}
