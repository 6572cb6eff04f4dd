//! Checking a job's staged files, so that the log commits only what can be published.

use lockstep_protocol::{JobKey, Part};
use lockstep_store::Error;
use lockstep_store::outputs::is_upload_record;

use super::Output;
use super::lost_commit::{self, StagedCommit};
use super::proof::{altered, by_path, is_altered, unless_vanished, vanished};
use super::receipt::Receipt;
use super::retry::{LISTING_LAG, outlast};
use super::tenure::Tenure;
use crate::io::Io;
use crate::ledger::Commit;

/// The claim keeps other jobs out, but not other programs, and somebody may have removed it. If the output holds
/// the job's own parts, from the same input, it gives their [lost commit](lost_commit), which is to be logged in place of a new one.
pub(crate) async fn check_still_free(io: Io, tenure: Tenure) -> Result<Option<Commit>, Error> {
    tenure.check_still_held(&io).await?;
    if tenure.check_empty(&io).await.is_ok() {
        return Ok(None);
    }
    // The refusal may be that of a mount which has turned read-only, and is worth waiting out.
    stage_marker(&io, &tenure, None).await?;
    let Err(refusal) = tenure.check_empty(&io).await else { return Ok(None) };
    let lost = lost_commit::find(&io, &tenure.output, tenure.key).await;
    lost.filter(|it| it.input == Some(tenure.input)).map(|it| Some(it.commit)).ok_or(refusal)
}

/// Returns the commit that has won the output, if a cluster on a copy of the store has made it for this very job and input.
/// Both clusters then publish that one. They share the claim and the staging, so neither could fail without harming the other.
pub(crate) async fn find_twins(io: &Io, tenure: &Tenure, own: &Commit) -> Option<Commit> {
    let is_twins = |it: &StagedCommit| {
        it.input == Some(tenure.input) && it.commit.parts != own.parts && !tenure.has_retracted(&it.commit)
    };
    lost_commit::find_among(io, &tenure.output, tenure.key, is_twins).await.map(|it| it.commit)
}

/// Stages a file that can become `_SUCCESS`, and gives its name.
///
/// Each try has a name of its own. A put that is still on its way, or a zombie's, can then never bring
/// back the committed marker after the staging is deleted.
pub(crate) async fn stage_marker(
    io: &Io,
    tenure: &Tenure,
    receipt: Option<&Receipt>,
) -> Result<String, Error> {
    let (output, staging) = (&tenure.output, tenure.output.staging_store(io, tenure.key));
    let put_fresh_marker = || async {
        let name = fresh_marker(io);
        let label = match receipt {
            Some(receipt) => receipt.label_for(io, output, &name).await,
            None => String::new(),
        };
        let put = staging.put_labelled(&name, label).await;
        // A job that has taken the folder has deleted this staging, and then the put would be tried for ever.
        if put.is_err()
            && let Err(refusal) = tenure.check_still_held(io).await
        {
            return Ok(Err(refusal));
        }
        put.map(|_| Ok(name))
    };
    outlast(io, output, put_fresh_marker).await?
}

/// Returns the commit to log, once all of its files are staged.
pub(crate) async fn prepare(
    io: Io,
    tenure: Tenure,
    receipt: Receipt,
    parts: Vec<Part>,
) -> Result<Result<Commit, Flaw>, Error> {
    let output = &tenure.output;
    let marker = stage_marker(&io, &tenure, Some(&receipt)).await?;
    let mut commit = Commit { parts, marker, marker_version: None };
    if let Some(flaw) = find_flaw(&io, output, tenure.key, &mut commit).await? {
        return Ok(Err(flaw));
    }
    let staged = StagedCommit { commit, input: receipt.input };
    staged.write(&io, output, tenure.key).await;
    Ok(Ok(staged.commit))
}

/// Returns a commit of the same parts with a new marker, to log in place of one whose own is lost and fenced.
pub(crate) async fn replace_marker(
    io: &Io,
    tenure: &Tenure,
    commit: Commit,
    receipt: &Receipt,
) -> Result<Commit, Error> {
    let staging = tenure.output.staging_store(io, tenure.key);
    let replace = || async {
        let name = fresh_marker(io);
        staging.put_labelled(&name, receipt.label_for(io, &tenure.output, &name).await).await?;
        let version = unless_vanished(staging.head(&name).await)?.map(|it| it.version);
        Ok(Ok((name, version)))
    };
    let (marker, marker_version) = tenure.in_staging(io, replace).await?;
    Ok(Commit { marker, marker_version, ..commit })
}

fn fresh_marker(io: &Io) -> String {
    format!("success-{:016x}", io.nonce())
}

/// Why a commit cannot be logged as it is.
#[derive(Clone)]
pub(crate) enum Flaw {
    /// The whole staging may have been deleted, so that says nothing of the parts.
    NoMarker,
    /// The path of a part, and what is wrong with it.
    Part(String, String),
}

/// Compares the staging folder with what the members have written. The marker and the seals of sound parts get the versions that it has seen.
async fn find_flaw(
    io: &Io,
    output: &Output,
    key: JobKey,
    commit: &mut Commit,
) -> Result<Option<Flaw>, Error> {
    let (store, staging) = (output.parent(io), output.staging(key));
    let mut has_waited = false;
    loop {
        let staged = by_path(outlast(io, output, || store.list(&staging)).await?);
        let find = |path: &str| staged.get(&format!("{staging}/{path}"));
        let flaw_of = |part: &Part| {
            let what = match find(&part.path) {
                None => "is missing".to_owned(),
                Some(found) if found.bytes == part.bytes || is_upload_record(&part.path) => return None,
                Some(found) => format!("has {} bytes instead of {}", found.bytes, part.bytes),
            };
            Some(Flaw::Part(part.path.clone(), format!("{}/{} {what}", output.url_of(&staging), part.path)))
        };
        commit.marker_version = find(&commit.marker).map(|it| it.version.clone());
        let mut flaw =
            find(&commit.marker).map_or(Some(Flaw::NoMarker), |_| commit.parts.iter().find_map(flaw_of));
        for Part { path, seal, .. } in &mut commit.parts {
            let (None, Some(found), Some(seal)) = (&flaw, find(path), seal) else { continue };
            match outlast(io, output, || is_altered(io, output, found, Some(seal))).await? {
                Some(false) => seal.version = found.version.clone(),
                Some(true) => flaw = Some(Flaw::Part(path.clone(), altered(output, found))),
                None => flaw = Some(Flaw::Part(path.clone(), vanished(output, &found.path).to_string())),
            }
        }
        if flaw.is_none() || std::mem::replace(&mut has_waited, true) {
            return Ok(flaw);
        }
        io.sleep(LISTING_LAG).await;
    }
}
