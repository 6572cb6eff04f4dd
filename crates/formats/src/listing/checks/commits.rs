//! Folders that Spark or Hadoop has not finished writing, as the markers of their commit protocols show.

use std::collections::BTreeSet;

use lockstep_store::Object;
use serde::Deserialize;

use super::{find, has_file_under, names_in, split_path};
use crate::listing::find::{FileSet, open};
use crate::{Error, Result};

pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    check_hadoop(set, all)?;
    check_databricks(set, all)
}

/// Hadoop's committer writes parts under `_temporary/ATTEMPT/`, moves them out one by one, and then writes
/// `_SUCCESS`. A straggling task can leave files there even after that.
fn check_hadoop(set: &FileSet, all: &[Object]) -> Result<()> {
    for Object { path, .. } in all {
        let Some((folder, name)) = names_in(path).find(|(_, name)| *name == "_temporary") else { continue };
        let attempt = path[folder.len() + name.len()..].split('/').nth(1);
        if attempt.is_some_and(|attempt| attempt.parse::<u32>().is_ok())
            && find(all, &format!("{folder}_SUCCESS")).is_none()
            && has_file_under(set, folder)
        {
            return Err(Error::BadInput(format!(
                "there are files in {} and no _SUCCESS beside it, so the job that writes there is running or \
                 has failed, and parts may be missing; wait for that job or run it again, or remove _temporary \
                 if you know that the parts are complete",
                set.url_at(&format!("{folder}_temporary"))
            )));
        }
    }
    Ok(())
}

#[derive(Deserialize)]
struct Commit {
    #[serde(default)]
    removed: Vec<String>,
}

/// Databricks writes `_started_ID`, then parts with `-tid-ID-` in their names, and then `_committed_ID`, which
/// names the parts that they replace. Those stay in the folder until it is vacuumed.
fn check_databricks(set: &FileSet, all: &[Object]) -> Result<()> {
    let mut writes = BTreeSet::new();
    for file in &set.files {
        let (folder, name) = split_path(&file.path);
        let Some((id, _)) = name.split_once("-tid-").and_then(|(_, rest)| rest.split_once('-')) else {
            continue;
        };
        let has = |marker: &str| find(all, &format!("{folder}{marker}{id}")).is_some();
        if has("_started_") && !has("_committed_") {
            return Err(Error::BadInput(format!(
                "{} is from a write that is running or has failed, since there is no _committed_{id} beside it; \
                 wait for that write, or run VACUUM on the folder in Databricks",
                set.url_of(file)
            )));
        }
        writes.insert((folder, id));
    }
    for marker in all {
        let (folder, name) = split_path(&marker.path);
        let Some(id) = name.strip_prefix("_committed_") else { continue };
        // A write can only have replaced the parts of another, so most folders need no marker read.
        let mut writes_here = writes.range((folder, "")..).take_while(|write| write.0 == folder);
        if writes_here.all(|write| write.1 == id) {
            continue;
        }
        let url = set.url_of(marker);
        let bytes = open(&set.root)?.get(&marker.path).map_err(|error| Error::from_store(&url, error))?;
        let Commit { removed } = serde_json::from_slice(&bytes).map_err(|error| {
            Error::BadInput(format!(
                "cannot tell from {url} which files are current ({error}); write the data to a new folder"
            ))
        })?;
        if let Some(file) = removed.iter().find_map(|name| find(&set.files, &format!("{folder}{name}"))) {
            return Err(Error::BadInput(format!(
                "{} was replaced by a later write, as {url} records; run VACUUM on the folder in Databricks, or \
                 select the current files with a glob",
                set.url_of(file)
            )));
        }
    }
    Ok(())
}
