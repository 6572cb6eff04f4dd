//! The files that a URL stands for: one file, all under a folder, or all that match a glob.

use globset::GlobBuilder;
use lockstep_store::{Object, Store, real_url, split_url};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const GLOB_CHARACTERS: [char; 4] = ['*', '?', '[', '{'];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileSet {
    /// As the user gave it.
    pub(crate) url: String,
    /// The folder that the files' paths start from.
    pub(crate) root: String,
    /// Sorted by path.
    pub(crate) files: Vec<Object>,
}

impl FileSet {
    /// A URL that matches nothing gives an empty set.
    pub(crate) fn find(url: &str) -> Result<FileSet> {
        FileSet::find_among(url).map(|(set, _)| set)
    }

    /// Also gives the objects from which the set was chosen: all under its root, or none if `url` is a file.
    pub(super) fn find_among(url: &str) -> Result<(FileSet, Vec<Object>)> {
        let set = |root: &str, files| FileSet { url: url.to_owned(), root: root.to_owned(), files };
        if let Some(set) = FileSet::of_file(url)? {
            return Ok((set, Vec::new()));
        }
        // A real name wins over a pattern, so that `edges[2024]` needs no escaping.
        let all = list(url)?;
        let files: Vec<Object> = all.iter().filter(|file| is_visible(&file.path, "")).cloned().collect();
        let Some((root, pattern)) = split_glob(url).filter(|_| files.is_empty()) else {
            return Ok((set(url, files), all));
        };
        let (is_match, all) = (matcher(root, pattern)?, list(root)?);
        Ok((set(root, all.iter().filter(|file| is_match(&file.path)).cloned().collect()), all))
    }

    /// If there is a file at exactly `url`.
    pub(crate) fn of_file(url: &str) -> Result<Option<FileSet>> {
        let Some((root, name)) = split_url(url) else { return Ok(None) };
        match open(&root)?.head(&name) {
            Ok(file) => Ok(Some(FileSet { url: url.to_owned(), root, files: vec![file] })),
            Err(lockstep_store::Error::NotFound(_)) => Ok(None),
            Err(error) => Err(Error::from_store(url, error)),
        }
    }

    /// Gives the files as they are now, one by one, without those that are gone.
    pub(super) fn look_again(&self) -> Result<Vec<Object>> {
        let store = open(&self.root)?;
        let look = |file: &Object| match store.head(&file.path) {
            Err(lockstep_store::Error::NotFound(_)) => None,
            found => Some(found.map_err(|error| Error::from_store(&self.url_of(file), error))),
        };
        self.files.iter().filter_map(look).collect()
    }

    pub(crate) fn url_of(&self, file: &Object) -> String {
        self.url_at(&file.path)
    }

    pub(super) fn with_whole_urls(&self) -> impl Iterator<Item = Object> {
        self.files.iter().map(|file| Object { path: self.url_of(file), ..file.clone() })
    }

    pub(super) fn url_at(&self, path: &str) -> String {
        format!("{}/{path}", self.root.trim_end_matches('/'))
    }
}

pub(crate) fn open(url: &str) -> Result<Store> {
    Store::open(url).map_err(|error| Error::from_store(url, error))
}

fn list(url: &str) -> Result<Vec<Object>> {
    open(url)?.list("").map_err(|error| Error::from_store(url, error))
}

/// Whether a new file at `real_file_url`, which has no links in it, would be part of the input `url`.
pub fn would_include(url: &str, real_file_url: &str) -> bool {
    let path_under = |root: &str| {
        real_file_url.strip_prefix(real_url(root).ok()?.trim_end_matches('/'))?.strip_prefix('/')
    };
    path_under(url).is_some_and(|path| is_visible(path, ""))
        || split_glob(url).is_some_and(|(root, pattern)| {
            path_under(root).is_some_and(|path| matcher(root, pattern).is_ok_and(|is_match| is_match(path)))
        })
}

/// Gives the folder before the first wildcard, and the pattern for the paths under it.
fn split_glob(url: &str) -> Option<(&str, &str)> {
    let (root, pattern) = match url[..url.find(GLOB_CHARACTERS)?].rfind('/') {
        Some(slash) => url.split_at(slash + 1),
        None => (".", url),
    };
    Some((root, pattern.trim_end_matches('/')))
}

/// Accepts the paths under `root` that match `pattern`, or lie in a folder that does.
fn matcher(root: &str, pattern: &str) -> Result<impl Fn(&str) -> bool> {
    let glob = GlobBuilder::new(pattern)
        .literal_separator(true)
        .build()
        .map_err(|error| Error::BadInput(format!("{root}{pattern} is not a valid glob: {}", error.kind())))?
        .compile_matcher();
    Ok(move |path: &str| {
        let mut folders = path.match_indices('/').map(|(slash, _)| &path[..slash]);
        is_visible(path, pattern) && (glob.is_match(path) || folders.any(|folder| glob.is_match(folder)))
    })
}

/// Names that start with `_` or `.` are markers, checksums and unfinished files, unless the pattern
/// itself starts that name so.
fn is_visible(path: &str, pattern: &str) -> bool {
    let mut pattern = pattern.split('/');
    path.split('/').all(|name| {
        let wanted = pattern.next().unwrap_or("");
        ['_', '.'].iter().all(|&mark| !name.starts_with(mark) || wanted.starts_with(mark))
    })
}
