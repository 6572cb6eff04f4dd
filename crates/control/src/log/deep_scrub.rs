//! Reads every file of the log and of its snapshot, and repairs what it can.
//!
//! A coordinator reads the entries before its snapshot's base only when a request names their job, and decay changes no listing.
//! So without this, both files of an entry could go one after the other, years apart. It also gives the entries of earlier releases
//! their copies.
//!
//! It goes from the last entry to the first, since each holds the checksum that the one before it must have.

use std::time::Duration;

use lockstep_protocol::LogEnd;
use lockstep_store::{Bytes, Error};

use super::files::{AbsentCopy, LogFiles, choose};
use super::index;
use super::link::{self, ProofOfEntry};
use super::reader::reread;
use super::snapshot::Snapshot;
use crate::io::{Io, side_by_side};
use crate::sealed::checksum_of;

/// Each position has two files.
const POSITIONS_AT_ONCE: u64 = 32;

/// Checks the log up to `end`, with a `pause` after each batch, and notes what it has found in the health of the `files`.
pub(super) async fn run(
    io: &Io,
    files: &LogFiles,
    end: LogEnd,
    snapshot: Option<Snapshot>,
    pause: Duration,
) -> Result<(), Error> {
    let mut faults = check_entries(io, files, end, pause).await?;
    if let Some(snapshot) = snapshot {
        for batch in snapshot.roster().jobs().chunks(POSITIONS_AT_ONCE as usize) {
            let check = |&job| io.persist(move || index::repair(io, files, job));
            for outcome in side_by_side(batch.iter().map(check)).await {
                // An index cannot be made again only if an entry is lost, and that has been counted.
                into_fault(outcome)?;
            }
            io.sleep(pause).await;
        }
        io.persist(|| snapshot.repair(io, files)).await?;
    }
    faults.reverse();
    faults.iter().take(1).for_each(|fault| tracing::error!("{fault}"));
    files.note(|health| {
        (health.scrubbed_entries, health.lost_entries) = (end.length, faults.len() as u64);
        health.first_loss = faults.into_iter().next();
    });
    Ok(())
}

/// Returns the faults of the entries that have no sound file, from the last to the first.
async fn check_entries(
    io: &Io,
    files: &LogFiles,
    end: LogEnd,
    pause: Duration,
) -> Result<Vec<String>, Error> {
    let (mut expected, mut faults) = (Some(end.checksum), Vec::new());
    for first in (0..end.length.div_ceil(POSITIONS_AT_ONCE)).rev().map(|batch| batch * POSITIONS_AT_ONCE) {
        let positions = (first..end.length.min(first + POSITIONS_AT_ONCE)).rev();
        let pairs =
            side_by_side(positions.clone().map(|it| io.persist(move || files.find_both(io, it)))).await;
        let mut repairs = Vec::new();
        for (position, pair) in positions.zip(pairs) {
            let (pair, checksum) = (pair?, expected.take());
            match choose(&pair, |file| link::skim(&files.store_url, position, checksum, file)) {
                Some(Ok((right, previous))) => {
                    expected = previous;
                    repairs.extend(
                        (pair[0] != pair[1]).then(|| settle(io, files, position, Some(checksum_of(&right)))),
                    );
                }
                _ => match settle(io, files, position, checksum).await {
                    Ok(previous) => expected = previous,
                    outcome => faults.extend(into_fault(outcome)?),
                },
            }
        }
        for outcome in side_by_side(repairs).await {
            faults.extend(into_fault(outcome)?);
        }
        io.sleep(pause).await;
    }
    Ok(faults)
}

/// Repairs one position, and returns the checksum that its entry gives the one before.
async fn settle(
    io: &Io,
    files: &LogFiles,
    position: u64,
    checksum: Option<u64>,
) -> Result<Option<u64>, Error> {
    let judge = |file: &Bytes| link::skim(&files.store_url, position, checksum, file);
    let settle = || async {
        let found = io.persist(|| files.settle(io, position, AbsentCopy::IsLost, judge)).await?;
        found.ok_or_else(|| link::missing(&files.store_url, position, ProofOfEntry::BeforeEnd))
    };
    reread(settle).await
}

/// Tells a fault of the log, past which the scrub goes on, from an error that ends it.
fn into_fault<T>(outcome: Result<T, Error>) -> Result<Option<String>, Error> {
    match outcome {
        Err(Error::Corrupt(fault)) => Ok(Some(fault)),
        outcome => outcome.map(|_| None),
    }
}
