//! How long a job that has its answer bears its storage's errors, and how many calls it has in flight.

use std::time::Duration;

use lockstep_store::Error;

use super::Output;
pub(crate) use super::patience::TIMEOUT;
use crate::io::{Io, Pending, Streak};

/// A copy takes a few round trips or more, and its coordinator a thread and a connection or two. S3 allows 3,500
/// writes a second under one prefix.
pub(super) const MOST_COPIES_AT_ONCE: usize = 256;

/// How long a job waits for a copy that has failed, an upload that is gone, or a part that cannot be read.
pub(crate) const LOSS_TIMEOUT: Duration = Duration::from_secs(20);

/// A mount may show another machine's file, or its whole size, only after a moment.
pub(super) const LISTING_LAG: Duration = Duration::from_secs(2);

/// Tries a step of a job that has its answer until it succeeds, or has been refused for too long.
pub(super) async fn outlast<T, F: Future<Output = Result<T, Error>>>(
    io: &Io,
    output: &Output,
    try_once: impl FnMut() -> F,
) -> F::Output {
    let mut refusals = Streak::default();
    let is_final = |error: &Error| output.patience.runs_out(io, &mut refusals, is_refusal(error));
    io.retry_unless(is_final, try_once).await.map_err(|error| output.incomplete(&error))
}

pub(super) fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Refused(_))
}

/// Runs many operations, some at once, until one fails.
pub(super) async fn each<T>(
    items: impl IntoIterator<Item = T>,
    start: impl Fn(T) -> Pending,
) -> Result<(), Error> {
    let mut waiting = items.into_iter().map(|item| (start(item), ()));
    let mut in_flight = Vec::from_iter(waiting.by_ref().take(MOST_COPIES_AT_ONCE));
    while let Some((outcome, ())) = Pending::first_of(&mut in_flight).await {
        outcome?;
        in_flight.extend(waiting.next());
    }
    Ok(())
}
