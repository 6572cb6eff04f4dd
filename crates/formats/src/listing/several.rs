//! Edges that are named in several places: by more than one `--input`, or by a list of files.
//!
//! They make one [`FileSet`] without a root, whose paths are whole URLs, so they may lie in several buckets and on disks.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use lockstep_protocol::InputSpec;
pub use lockstep_protocol::LIST_SCHEME;
use lockstep_store::{Object, absolute_url, check_list, real_url, split_url};

use super::find::{self, FileSet};
use crate::{Error, Result};

/// A listing must fit in one message, in which each file takes more room than in a list.
const MOST_LIST_BYTES: u64 = 256 << 20;
const MOST_LIST_LINES: usize = 4_000_000;

pub(super) fn applies_to(input: &InputSpec) -> bool {
    !input.more_edges.is_empty() || input.edges.starts_with(LIST_SCHEME)
}

/// Gathers the files of all lists, which must exist, and those that `find_one` gives for each other input.
pub(super) fn gather(input: &InputSpec, find_one: impl Fn(&str) -> Result<FileSet>) -> Result<FileSet> {
    let mut files = Vec::new();
    for url in input.edge_urls() {
        match url.strip_prefix(LIST_SCHEME) {
            Some(list) => files.extend(all_files_of(list)?),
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
    Ok(FileSet { url: url_of(input), root: String::new(), files })
}

pub(super) fn url_of(input: &InputSpec) -> String {
    Vec::from_iter(input.edge_urls().map(String::as_str)).join(", ")
}

/// Returns the folders that hold the files of a list on a disk, as far as it can be read.
pub(super) fn folders_of(list: &str) -> BTreeSet<String> {
    let is_on_a_disk = real_url(list).is_ok_and(|url| url.starts_with('/'));
    let entries = if is_on_a_disk { entries(list).unwrap_or_default() } else { Vec::new() };
    entries.iter().filter_map(|url| Some(split_url(url)?.0)).collect()
}

fn all_files_of(list: &str) -> Result<Vec<Object>> {
    let (found, absent) = describe_entries(list)?;
    match absent.first() {
        Some(Object { path, .. }) => {
            Err(Error::missing(path, format!("{list} names {path}, and there is no such file")))
        }
        None => Ok(found),
    }
}

/// Returns the files of a list that exist, and then the others, which have no version.
pub(super) fn describe_entries(list: &str) -> Result<(Vec<Object>, Vec<Object>)> {
    let unknown = |path| Object { path, bytes: 0, version: String::new(), modified_unix_seconds: 0 };
    let mut named = FileSet {
        url: list.to_owned(),
        root: String::new(),
        files: entries(list)?.into_iter().map(unknown).collect(),
    };
    if named.files.is_empty() {
        return Err(Error::BadInput(format!("the list {list} names no files")));
    }
    let found = named.look_again()?;
    let is_there = BTreeSet::from_iter(found.iter().map(|file| &file.path));
    named.files.retain(|file| !is_there.contains(&file.path));
    Ok((found, named.files))
}

/// A relative path starts from the list's own folder.
fn entries(list: &str) -> Result<Vec<String>> {
    let missing = || Error::missing(list, format!("there is no list of files at {list}"));
    let refuse = |why: &str| Err(Error::BadInput(format!("{list} {why}")));
    let (folder, name) = split_url(list).ok_or_else(missing)?;
    if list.starts_with('/') && fs::metadata(list).is_ok_and(|it| !it.is_file()) {
        return refuse("is no regular file, as a list must be; write the names to a file");
    }
    let store = find::open(&folder)?;
    let file = store.head(&name).map_err(|error| match error {
        lockstep_store::Error::NotFound(_) => missing(),
        error => Error::from_store(list, error),
    })?;
    let too_long = format!(
        "is too long for a list of files, which may have {MOST_LIST_LINES} lines and {} MiB; if it holds edges, \
         leave out `{LIST_SCHEME}`",
        MOST_LIST_BYTES >> 20
    );
    if file.bytes > MOST_LIST_BYTES {
        return refuse(&too_long);
    }
    let mut bytes = Vec::new();
    store.read_range(&file, 0..file.bytes, &mut bytes).map_err(|error| Error::from_store(list, error))?;
    let Ok(text) = str::from_utf8(&bytes).map(|text| text.trim_start_matches('\u{feff}')) else {
        return refuse("is not a list of files, which is text with a URL on each line");
    };
    if text.lines().nth(MOST_LIST_LINES).is_some() {
        return refuse(&too_long);
    }
    let resolve = |line: &str| {
        let is_absolute = line.starts_with('/') || line.contains("://");
        let url = if is_absolute { line.to_owned() } else { format!("{folder}/{line}") };
        absolute_url(&url).map_err(|error| Error::BadInput(format!("{list} has a bad line: {error}")))
    };
    let urls = text.lines().filter(|line| !line.is_empty()).map(resolve).collect::<Result<Vec<_>>>()?;
    if folder.starts_with('/') {
        let path = Path::new(&folder).join(&name);
        check_list(&path, &bytes, &urls).map_err(|error| Error::from_store(list, error))?;
    }
    Ok(urls)
}
