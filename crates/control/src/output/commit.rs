//! Publishing a committed job's files, `_SUCCESS` last.
//!
//! Any number of coordinators may run this for one commit, at once or long after: each copy is
//! create-only, and finds nothing to copy once the staging is deleted.

use std::collections::BTreeMap;

use lockstep_protocol::JobKey;
use lockstep_store::{Error, Object};

use super::Output;
use crate::io::{Io, Pending};
use crate::ledger::Commit;

pub(crate) const SUCCESS: &str = "_SUCCESS";
const MOST_COPIES_AT_ONCE: usize = 64;

/// Stages the file that will become `_SUCCESS`, and gives its name for the commit entry.
///
/// Each try has a name of its own. A put that is still on its way, or a sleeper's, can then never bring
/// back the committed marker after the staging is deleted.
pub(crate) async fn stage_marker(io: Io, output: Output, key: JobKey) -> Result<String, Error> {
    let store = io.store(&output.parent_url);
    let put_fresh_marker = || {
        let name = format!("success-{:016x}", io.nonce());
        let put = store.put(&format!("{}/{name}", output.staging(key)), Vec::new());
        async { put.await.map(|_| name) }
    };
    let marker = io.persist(put_fresh_marker).await?;
    // The claim keeps other jobs out, but not other programs.
    output.check_empty(&io).await?;
    Ok(marker)
}

pub(crate) async fn publish(io: Io, output: Output, key: JobKey, commit: Commit) -> Result<(), Error> {
    let copy = |staged: &str, name: &str| Copy {
        from: format!("{}/{staged}", output.staging(key)),
        to: format!("{}/{name}", output.name),
    };
    let part = |staged: &String| copy(staged, staged.rsplit_once('/').map_or(staged, |(_, name)| name));
    copy_all(&io, &output, key, commit.parts.iter().map(part).collect()).await?;
    copy_all(&io, &output, key, vec![copy(&commit.marker, SUCCESS)]).await
}

struct Copy {
    from: String,
    to: String,
}

/// Gives up only on proof that the output can never be whole, since the log has promised that it will be.
async fn copy_all(io: &Io, output: &Output, key: JobKey, mut copies: Vec<Copy>) -> Result<(), Error> {
    let store = io.store(&output.parent_url);
    let mut retries = io.retries();
    loop {
        let failed = try_each(io, output, copies).await;
        if failed.is_empty() {
            return Ok(());
        }
        // An error does not say whether the copy is there: an earlier try or leader may have made it.
        let (published, staged) = (store.list(&output.name), store.list(&output.staging(key)));
        let missing = match (published.await, staged.await) {
            (Ok(published), Ok(staged)) => still_missing(output, failed, &published, &staged)?,
            _ => failed,
        };
        let Some((_, error)) = missing.first() else { return Ok(()) };
        retries.after(error).await;
        copies = missing.into_iter().map(|(copy, _)| copy).collect();
    }
}

/// Gives the copies that did not plainly succeed.
async fn try_each(io: &Io, output: &Output, copies: Vec<Copy>) -> Vec<(Copy, Error)> {
    let store = io.store(&output.parent_url);
    let start = |copy: Copy| (store.publish(&copy.from, copy.to.clone()), copy);
    let mut waiting = copies.into_iter();
    let mut in_flight = Vec::from_iter(waiting.by_ref().take(MOST_COPIES_AT_ONCE).map(start));
    let mut failed = Vec::new();
    while let Some((outcome, copy)) = Pending::first_of(&mut in_flight).await {
        if let Err(error) = outcome {
            failed.push((copy, error));
        }
        in_flight.extend(waiting.next().map(start));
    }
    failed
}

fn still_missing(
    output: &Output,
    failed: Vec<(Copy, Error)>,
    published: &[Object],
    staged: &[Object],
) -> Result<Vec<(Copy, Error)>, Error> {
    let sizes: BTreeMap<_, _> = published.iter().chain(staged).map(|file| (&file.path, file.bytes)).collect();
    let hopeless = |path: &str, what: &str| {
        let (path, url) = (output.url_of(path), &output.url);
        Err(Error::Refused(format!("{path} {what}, so the output is incomplete; empty {url} and run again")))
    };
    let mut missing = Vec::new();
    for (copy, error) in failed {
        match (sizes.get(&copy.from), sizes.get(&copy.to)) {
            (None, None) => return hopeless(&copy.from, "was removed before it was published"),
            (Some(from), Some(to)) if from != to => {
                return hopeless(&copy.to, "was written by something else");
            }
            (Some(_), None) => missing.push((copy, error)),
            // In a folder a copy shows before it is synced, which the next try's collision will do.
            (Some(_), Some(_)) if matches!(error, Error::Unavailable(_)) => missing.push((copy, error)),
            (_, Some(_)) => {}
        }
    }
    Ok(missing)
}
