//! What a held job's output shows of the cluster whose store has been copied. Nothing here writes.

use std::time::Duration;

use lockstep_protocol::{Beacon, JobKey, StorageFault};
use lockstep_store::Error;
use lockstep_store::outputs::MOST_CLAIM_BYTES;

use super::rivals::Claim;
use super::{Output, receipt};
use crate::config::Config;
use crate::io::Io;
use crate::log::read_beacon_files;

const BEACON_RECHECK: Duration = Duration::from_millis(250);

/// Refuses if the original has finished the job: its marker is there, and the output is released or whole.
pub(crate) async fn check_unfinished(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let is_whole = async || {
        matches!(
            receipt::find(io, output, key, None, false, &Default::default()).await,
            Ok(Some((_, Some(_))))
        )
    };
    let is_finished = receipt::is_left_by(io, output, key).await
        && (output.is_released_by(io, key).await == Ok(true) || is_whole().await);
    if is_finished { Err(output.holds_a_result()) } else { Ok(()) }
}

/// Gives an outage unless this machine sees the folder that the job was submitted with.
pub(crate) async fn check_in_sight(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    match output.is_claimed_by(io, key).await {
        Err(error) if hides_output(&error) => Err(Error::unavailable(error)),
        _ => Ok(()),
    }
}

/// Whether a finished output may lie behind this error. A new machine may not have its rights yet, but a bucket that is gone has nothing.
pub(crate) fn hides_output(error: &Error) -> bool {
    matches!(error, Error::Unavailable(_) | Error::Refused(_)) && error.fault() != StorageFault::NoBucket
}

/// Refuses if the job's claim is that of another store, in which a coordinator is still at work. It watches that store's
/// beacons for as long as one may yet change, so the caller must set a deadline.
pub(crate) async fn check_stopped(
    io: &Io,
    config: &Config,
    output: &Output,
    key: JobKey,
) -> Result<(), Error> {
    let claim = read_claim(io, output, key).await.filter(|it| is_foreign(config, it));
    let Some(Claim { job, store, .. }) = claim else { return Ok(()) };
    let read_beats = || async {
        let mut beats = Vec::new();
        // A claim keeps the URL that its store had then, and that may have moved before it was copied.
        for url in [&store].into_iter().chain(config.original_url.iter().filter(|it| **it != store)) {
            let files = io.persist(|| read_beacon_files(io, url)).await.unwrap_or_default();
            beats.extend(files.into_iter().map(|file| (url, file)));
        }
        beats.retain(|(_, file)| {
            Beacon::decode(file).is_none_or(|it| !it.has_left && it.address != config.address)
        });
        beats
    };
    let first = read_beats().await;
    if first.is_empty() {
        return Ok(());
    }
    loop {
        io.sleep(BEACON_RECHECK).await;
        if let Some((store, _)) = read_beats().await.iter().find(|beat| !first.contains(beat)) {
            return Err(Error::refused(format!(
                "the cluster at {store} is still running job {job}, and has claimed its output; stop that cluster first"
            )));
        }
    }
}

/// Refuses unless the job has a claim on its output that names this very store.
pub(crate) async fn check_own(io: &Io, config: &Config, output: &Output, key: JobKey) -> Result<(), Error> {
    let claim = read_claim(io, output, key).await.filter(|it| !is_foreign(config, it));
    claim.map(drop).ok_or_else(|| Error::refused(format!("this store has no claim on {}", output.url)))
}

async fn read_claim(io: &Io, output: &Output, key: JobKey) -> Option<Claim> {
    let claim = io.persist(|| output.by_name().parent(io).peek(&output.claim(key), MOST_CLAIM_BYTES)).await;
    serde_json::from_slice(&claim.ok()?).ok()
}

fn is_foreign(config: &Config, claim: &Claim) -> bool {
    claim.store != config.store_url && claim.store_id != Some(config.store_id)
}
