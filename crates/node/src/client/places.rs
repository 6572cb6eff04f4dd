//! Settles which folder a job's output is before the job is submitted.
//!
//! A claim lies beside the output's name, so every job must use the folder's real name. Fixing that name
//! now also keeps the output in one place if a link is pointed elsewhere while the job runs.

use lockstep_protocol::{Beacon, JobId, JobSpec};
use lockstep_store::cluster::{LOG_COPY_FOLDER, LOG_FOLDER, SNAPSHOT_FOLDER};
use lockstep_store::outputs::{check_not_mounted_on, is_claims_folder};
use lockstep_store::{Owned, own_files, real_url};

use crate::Error;

/// Returns the output's real URL, or refuses a place where the output could not stay as it was written.
pub(super) fn resolve_output(store_url: &str, spec: &JobSpec) -> Result<String, Error> {
    let output = real_url(&own_files::resolve_in(store_url, &spec.output).unwrap_or(spec.output.clone()))?;
    let refuse = |why: &str| Err(Error::Refused(format!("the output {} {why}", spec.output)));
    if output.split('/').any(is_claims_folder) {
        return refuse(
            "lies where another output's files are staged and then deleted; choose another folder",
        );
    }
    // The token proves only the folder above, so the cluster would see another output than this machine does.
    check_not_mounted_on(&output)?;
    if spec.checkup.is_some() {
        return Ok(output);
    }
    if is_written_by_the_cluster(store_url, &output)? {
        return refuse(&format!(
            "is a folder where the cluster of the store {store_url} writes its own files; choose another folder"
        ));
    }
    let part = format!("{output}/part-00000.{}", spec.output_format.extension());
    let input = &spec.input;
    let mut inputs = input.urls();
    match inputs.find(|url| lockstep_formats::would_include(url, &part)) {
        Some(url) => refuse(&format!(
            "lies in the input {url}, so the next job would read it as part of that input; choose a folder \
             outside the input, or one whose name starts with '_'"
        )),
        None => Ok(output),
    }
}

/// Other places in the store are fine, since the cluster deletes only its own files.
fn is_written_by_the_cluster(store_url: &str, output: &str) -> Result<bool, Error> {
    for folder in lockstep_store::cluster::FOLDERS {
        let url = real_url(&format!("{store_url}/{folder}"))?;
        let names: Vec<&str> = match output.strip_prefix(&url) {
            Some("") => return Ok(true),
            Some(rest) if rest.starts_with('/') => rest[1..].split('/').collect(),
            _ => continue,
        };
        return Ok(match (folder, &names[..]) {
            (LOG_FOLDER | LOG_COPY_FOLDER | SNAPSHOT_FOLDER | Beacon::FOLDER, _)
            | (JobId::HISTORY_FOLDER | JobId::FOLDER, [_]) => true,
            (JobId::FOLDER, [_, name, ..]) => Owned::Job { key: 0 }.has_folder(name),
            _ => false,
        });
    }
    Ok(false)
}
