//! Asks the log of another cluster whether a job has ended.
//!
//! Anybody who can plant a claim chooses which log that is. So its entries are read with a bound, only the few
//! fields that matter are decoded, and none is applied to a ledger.

use std::time::Duration;

use lockstep_protocol::{JobId, JobKey};
use lockstep_store::Error;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::layout::{copy_path, path};
use crate::io::Io;
use crate::sealed;

/// A larger entry is passed over, like any other that cannot be read.
const MOST_ENTRY_BYTES: u64 = 2 << 20;
const MOST_READS_AT_ONCE: u64 = 32;
const DECODING_PAUSE: Duration = Duration::from_millis(5);

#[derive(Deserialize)]
struct ForeignBody {
    entries: Vec<ForeignEntry>,
}

/// A variant of [`crate::ledger::Entry`] is encoded like a field.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ForeignEntry {
    submitted: Option<Box<Submitted>>,
    job: Option<Box<ForeignJob>>,
    adopted: Option<IgnoredAny>,
    resumed: Option<Box<Resumed>>,
}

#[derive(Deserialize)]
struct Resumed {
    id: JobId,
}

#[derive(Deserialize)]
struct Submitted {
    id: JobId,
    key: JobKey,
}

#[derive(Deserialize)]
struct ForeignJob {
    id: JobId,
    tally: ForeignTally,
}

#[derive(Deserialize)]
struct ForeignTally {
    status: Status,
}

#[derive(Deserialize)]
struct Status {
    ended_unix_seconds: Option<f64>,
}

/// The beginning or the end of a job, or a change of the cluster that answers for it.
pub enum Milestone {
    Submitted(JobId, JobKey),
    Ended(JobId),
    Adopted,
    Resumed(JobId),
}

/// Returns the milestones in the object at a position of any log, and none if it cannot be read.
pub fn skim(position: u64, object: &[u8]) -> Vec<Milestone> {
    let milestone = |entry: ForeignEntry| match (entry.submitted, entry.job) {
        (Some(job), _) => Some(Milestone::Submitted(job.id, job.key)),
        (_, None) => {
            entry.adopted.map(|_| Milestone::Adopted).or(entry.resumed.map(|it| Milestone::Resumed(it.id)))
        }
        (_, job) => {
            job.filter(|it| it.tally.status.ended_unix_seconds.is_some()).map(|it| Milestone::Ended(it.id))
        }
    };
    // The other cluster may run another release, and every numbered format has these fields.
    let body = sealed::open(position, object).ok().and_then(|(_, _, body)| ciborium::from_reader(body).ok());
    body.into_iter().flat_map(|body: ForeignBody| body.entries).filter_map(milestone).collect()
}

#[derive(PartialEq)]
pub(crate) enum Fate {
    Ended,
    /// The log ends without the job. It may have been restored, or be another machine's under the same name.
    Unrecorded,
    /// The log is that of a copy which was adopted while the job was open, and has not resumed it. It says nothing of the original.
    Copied,
    /// This is the answer in any doubt.
    MayBeOpen,
}

/// It waits for as long as that log's store is down, so the caller must set a deadline.
pub(crate) async fn fate_of(io: &Io, store_url: &str, job: &JobId, key: JobKey) -> Fate {
    let (store, mut retries) = (io.store(store_url), io.retries());
    let (mut position, mut is_submitted, mut is_held, mut batch) = (0, false, false, 1);
    loop {
        let peek = |path: String| store.peek(&path, MOST_ENTRY_BYTES);
        let reads = Vec::from_iter((position..position + batch).map(path).map(peek));
        batch = MOST_READS_AT_ONCE.min(2 * batch);
        for read in reads {
            let mut read = read.await;
            if read
                .as_ref()
                .map_or_else(|it| matches!(it, Error::NotFound(_)), |it| sealed::open(position, it).is_err())
            {
                read = match peek(copy_path(position)).await {
                    Err(Error::NotFound(_)) => read,
                    copy => copy,
                };
            }
            let bytes = match read {
                Ok(bytes) => bytes,
                Err(outage @ Error::Unavailable(_)) => {
                    batch = 1;
                    retries.after(&outage).await;
                    break;
                }
                Err(Error::NotFound(_)) if position > 0 && !is_submitted => return Fate::Unrecorded,
                Err(_) => return Fate::MayBeOpen,
            };
            // Decoding holds up the whole coordinator, so large entries are taken one in each step.
            if bytes.len() as u64 > MOST_ENTRY_BYTES / MOST_READS_AT_ONCE {
                io.sleep(DECODING_PAUSE).await;
            }
            for milestone in skim(position, &bytes) {
                match milestone {
                    Milestone::Submitted(id, its_key) => is_submitted |= id == *job && its_key == key,
                    Milestone::Ended(id) if is_submitted && id == *job => {
                        return if is_held { Fate::Copied } else { Fate::Ended };
                    }
                    Milestone::Ended(_) => {}
                    Milestone::Adopted => is_held = is_submitted,
                    Milestone::Resumed(id) => is_held &= id != *job,
                }
            }
            position += 1;
        }
    }
}
