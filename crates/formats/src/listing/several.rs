//! Edges that are named in several places: by more than one `--input`, or by a list of files.
//!
//! They make one [`FileSet`] without a root, whose paths are whole URLs, so they may lie in several buckets and on disks.

use std::collections::BTreeSet;

use lockstep_protocol::InputSpec;
use lockstep_store::{Object, absolute_url, split_url};

use super::find::{self, FileSet};
use crate::{Error, Result};

/// An input that begins so names a text file, each of whose lines is the URL of one file of edges.
pub const LIST_SCHEME: &str = "list:";

pub(super) fn applies_to(input: &InputSpec) -> bool {
    !input.more_edges.is_empty() || input.edges.starts_with(LIST_SCHEME)
}

/// Gathers the files of all lists, and those that `find_one` gives for each other input.
pub(super) fn gather(input: &InputSpec, find_one: impl Fn(&str) -> Result<FileSet>) -> Result<FileSet> {
    let mut files = Vec::new();
    for url in input.edge_urls() {
        match url.strip_prefix(LIST_SCHEME) {
            Some(list) => files.extend(describe_entries(list)?),
            None => files.extend(find_one(url)?.with_whole_urls()),
        }
    }
    files.sort_by(|a, b| a.path.cmp(&b.path));
    if let Some([twice, _]) = files.array_windows().find(|[a, b]| a.path == b.path) {
        let url = &twice.path;
        return Err(Error::BadInput(format!(
            "{url} is in the input twice, which would double its edges; name it once"
        )));
    }
    let url = Vec::from_iter(input.edge_urls().map(String::as_str)).join(", ");
    Ok(FileSet { url, root: String::new(), files })
}

/// Returns the list's own URL, and the folders on disk that hold its files, as far as it can be read.
pub(super) fn places_of(list: &str) -> Vec<String> {
    let entries = if list.starts_with('/') { entries(list).unwrap_or_default() } else { Vec::new() };
    let folders = BTreeSet::from_iter(entries.iter().filter_map(|url| Some(split_url(url)?.0)));
    [list.to_owned()].into_iter().chain(folders).collect()
}

fn describe_entries(list: &str) -> Result<Vec<Object>> {
    let unknown = |path| Object { path, bytes: 0, version: String::new(), modified_unix_seconds: 0 };
    let named = FileSet {
        url: list.to_owned(),
        root: String::new(),
        files: entries(list)?.into_iter().map(unknown).collect(),
    };
    let found = named.look_again()?;
    let is_there = BTreeSet::from_iter(found.iter().map(|file| &file.path));
    match named.files.iter().find(|file| !is_there.contains(&file.path)) {
        Some(Object { path, .. }) => {
            Err(Error::missing(path, format!("{list} names {path}, and there is no such file")))
        }
        None => Ok(found),
    }
}

/// A relative path starts from the list's own folder.
fn entries(list: &str) -> Result<Vec<String>> {
    let missing = || Error::missing(list, format!("there is no list of files at {list}"));
    let (folder, name) = split_url(list).ok_or_else(missing)?;
    let bytes = find::open(&folder)?.get(&name).map_err(|error| match error {
        lockstep_store::Error::NotFound(_) => missing(),
        error => Error::from_store(list, error),
    })?;
    let text = str::from_utf8(&bytes).map_err(|_| {
        Error::BadInput(format!("{list} is not a list of files, which is text with a URL on each line"))
    })?;
    let resolve = |line: &str| {
        let is_absolute = line.starts_with('/') || line.contains("://");
        let url = if is_absolute { line.to_owned() } else { format!("{folder}/{line}") };
        absolute_url(&url).map_err(|error| Error::BadInput(format!("{list} has a bad line: {error}")))
    };
    text.lines().filter(|line| !line.is_empty()).map(resolve).collect()
}
