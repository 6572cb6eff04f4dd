//! Folders that Spark, Hive or Hadoop has not finished writing, as the markers of their commit protocols show.

use std::collections::BTreeSet;

use lockstep_store::{Object, Store, split_url};
use serde::Deserialize;

use super::paths::{find, has_file_under};
use crate::listing::find::{FileSet, open};
use crate::listing::path_names::{names_in, split_path};
use crate::{Error, Result};

pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    check_hadoop(set, all)?;
    check_hive(set)?;
    check_databricks(set, all)
}

/// A transactional Hive table has a folder `delta_FIRST_LAST` for each write and `base_LAST` for each compaction.
/// Only its metastore knows which of them were aborted or replaced.
fn check_hive(set: &FileSet) -> Result<()> {
    let is_write_id = |word: &str| word.len() >= 7 && word.bytes().all(|byte| byte.is_ascii_digit());
    let is_of_a_write = |name: &str| match name.split('_').collect::<Vec<_>>()[..] {
        ["delta", first, last, ..] => is_write_id(first) && is_write_id(last) && first.starts_with('0'),
        ["base", last, ..] => is_write_id(last) && last.starts_with('0'),
        _ => false,
    };
    match set.files.iter().find(|file| split_path(&file.path).0.split('/').any(is_of_a_write)) {
        Some(file) => Err(Error::BadInput(format!(
            "{} lies in a transactional Hive table, which keeps rows that were replaced or never committed; read \
             the table with Hive, and write plain Parquet outside it",
            set.url_of(file)
        ))),
        None => Ok(()),
    }
}

/// Hadoop's committer writes parts under `_temporary/ATTEMPT/`, moves them out one by one, and then writes
/// `_SUCCESS`. A straggling task can leave files there even after that. An append leaves the earlier write's marker in
/// place, so a marker vouches only for the parts that are not newer.
fn check_hadoop(set: &FileSet, all: &[Object]) -> Result<()> {
    let root = open(&set.root)?;
    // On a disk `_temporary` may hold only empty folders, which a listing does not show.
    let searched = if root.is_local() { &set.files } else { all };
    let under = searched.iter().flat_map(|file| names_in(&file.path));
    let under = under
        .filter(|&(folder, name)| root.is_local() || name == "_temporary" && has_file_under(set, folder));
    let under = BTreeSet::from_iter(under.map(|(folder, _)| folder));
    // The input may be one partition of the output.
    let parent =
        |url: &String| split_url(url).filter(|(_, name)| name.contains('=')).map(|(parent, _)| parent);
    let above = std::iter::successors(Some(root.url().to_owned()), parent).skip(1);
    for (url, folder) in under.into_iter().map(|it| (set.url_at(it), it)).chain(above.map(|url| (url, ""))) {
        let parts = set.files.iter().filter(|file| file.path.starts_with(folder));
        if is_unfinished(&open(&url)?, parts).map_err(|error| Error::from_store(&url, error))? {
            return Err(Error::BadInput(format!(
                "there is a folder {}/_temporary and no _SUCCESS beside it that is as new as the parts, so \
                 the job that writes there is running or has failed, and parts may be missing; wait for that \
                 job or run it again, or remove _temporary if you know that the parts are complete",
                url.trim_end_matches('/')
            )));
        }
    }
    Ok(())
}

/// A folder that the user may not look into counts as finished.
fn is_unfinished<'a>(
    folder: &Store,
    mut parts: impl Iterator<Item = &'a Object>,
) -> lockstep_store::Result<bool> {
    const SAMPLED_NAMES: usize = 100;
    let attempts = match folder.sample_names("_temporary", SAMPLED_NAMES) {
        Err(lockstep_store::Error::Refused(_)) => return Ok(false),
        names => names?,
    };
    if !attempts.iter().any(|attempt| attempt.parse::<u32>().is_ok()) {
        return Ok(false);
    }
    match folder.head("_SUCCESS") {
        Err(lockstep_store::Error::NotFound(_)) => Ok(true),
        found => {
            found.map(|marker| parts.any(|part| part.modified_unix_seconds > marker.modified_unix_seconds))
        }
    }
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
