//! Tables in which a log says which files hold the current rows.
//!
//! Such a table keeps files that it has replaced or has not committed, and may delete single rows by other
//! files. Lockstep does not read the logs, so it refuses files that lie in a table at any depth.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use lockstep_store::{Object, absolute_url, split_url};
use rayon::prelude::*;

use super::paths::has_file_under;
use crate::listing::find::{self, FileSet};
use crate::listing::path_names::{names_in, split_path};
use crate::listing::table_kinds::{KINDS, TableKind};
use crate::{Error, Result};

/// How many names are looked at in a folder above the input, which may be huge and unrelated to it. Nearly
/// every file of a log shows what it is.
const SAMPLED_NAMES: usize = 100;

impl TableKind {
    fn refuse(&self, set: &FileSet, table: &str) -> Error {
        let (url, table) = (set.url.trim_end_matches('/'), table.trim_end_matches('/'));
        let subject =
            if url == table { url.to_owned() } else { format!("{url} has files of {table}, which") };
        let TableKind { name, log_folder, remedy, .. } = self;
        Error::BadInput(format!(
            "{subject} is {name}. Only the log in {log_folder}/ says which of its files and rows are current. \
             Lockstep does not read that log, so it would also read deleted and uncommitted rows. {remedy}"
        ))
    }

    /// Whether `folder` is the top of such a table. `children` are the names in it that lead to the input.
    fn is_at(&self, folder: &str, children: &[String]) -> Result<bool> {
        // Iceberg keeps its rows in `data` or in partitions, so other inputs need no request.
        if self.log_file.is_some() && !children.iter().any(|child| child == "data" || child.contains('=')) {
            return Ok(false);
        }
        match find::open(folder)?.sample_names(self.log_folder, SAMPLED_NAMES) {
            Ok(names) => Ok(names.iter().any(|name| self.is_log_file(name))),
            // A user may have the right to read the input and nothing above it.
            Err(lockstep_store::Error::Refused(_)) => Ok(false),
            Err(error) => Err(Error::from_store(folder, error)),
        }
    }
}

pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    for Object { path, .. } in all {
        let (folder, file) = split_path(path);
        for (table, name) in names_in(folder) {
            if let Some(kind) = KINDS.iter().find(|kind| kind.log_folder == name && kind.is_log_file(file))
                && has_file_under(set, table)
            {
                return Err(kind.refuse(set, &set.url_at(table)));
            }
        }
    }
    let check_folder = |(folder, children): (&String, &Vec<String>)| {
        KINDS.iter().try_for_each(|kind| match kind.is_at(folder, children)? {
            true => Err(kind.refuse(set, folder)),
            false => Ok(()),
        })
    };
    let root = absolute_url(&set.root).map_err(|error| Error::from_store(&set.root, error))?;
    if find::open(&root)?.is_local() {
        return ancestors(&real_folders(set, &root)).iter().try_for_each(check_folder);
    }
    // A glob's listing leaves out the logs beside what it matches, so the root is asked like the folders above it.
    let tops = BTreeSet::from_iter(set.files.iter().filter_map(|file| file.path.split('/').next()));
    let mut above = ancestors(std::slice::from_ref(&root));
    if set.url != set.root {
        above.insert(root, tops.into_iter().map(str::to_owned).collect());
    }
    let verdicts: Vec<_> = find::at_once(above.len(), || above.par_iter().map(check_folder).collect())?;
    verdicts.into_iter().collect()
}

/// Gives each folder above any of `urls` once, with the names in it that lead to them.
fn ancestors(urls: &[String]) -> BTreeMap<String, Vec<String>> {
    let mut above = BTreeMap::<_, Vec<_>>::new();
    for url in urls {
        for (folder, child) in std::iter::successors(split_url(url), |(folder, _)| split_url(folder)) {
            above.entry(folder).or_default().push(child);
        }
    }
    above
}

/// Returns the folders of a set on disk without symbolic links, because a link may lead into a table.
fn real_folders(set: &FileSet, root: &str) -> Vec<String> {
    let folders: BTreeSet<&str> = set.files.iter().map(|file| split_path(&file.path).0).collect();
    let real = folders.into_iter().filter_map(|folder| fs::canonicalize(Path::new(root).join(folder)).ok());
    real.filter_map(|folder| folder.into_os_string().into_string().ok()).collect()
}
