//! The files that a URL stands for: one file, all under a folder, or all that match a glob.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use globset::GlobBuilder;
use lockstep_store::{Object, Store, leads_into_a_loop, real_url, split_url};
use regex::{Captures, Regex};
use serde::{Deserialize, Serialize};

use crate::file::encoding::Encoding;
use crate::{Error, Result};

/// A URL that has one of these may be a glob.
pub const GLOB_CHARACTERS: [char; 4] = ['*', '?', '[', '{'];

const LOOP_PATIENCE: Duration = Duration::from_secs(30);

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
        let file = match head(url)? {
            Ok(Some(file)) if !may_be_a_marker(&file)? => return Ok((file, Vec::new())),
            // A marker stands for its folder, and the right to read a folder need not cover an object of its name.
            other => other.map_err(|error| Error::from_store(url, error)),
        };
        // A real name wins over a pattern, so that `edges[2024]` needs no escaping.
        let all = if file.is_ok() { list(url)? } else { unless_refused(list(url))? };
        let files: Vec<Object> = all.iter().filter(|file| is_visible(&file.path, "")).cloned().collect();
        match (file, files.is_empty()) {
            (_, false) => Ok((set(url, files).without_other_objects(&all)?, all)),
            (Ok(Some(file)), _) if all.is_empty() => Ok((file, Vec::new())),
            (file, true) => {
                let Some((root, pattern)) = split_glob(url)? else {
                    return file.map(|_| (set(url, files), all));
                };
                let (is_match, all) = (matcher(root, pattern)?, list(root)?);
                let files = all.iter().filter(|file| is_match(&file.path)).cloned().collect();
                Ok((set(root, files).without_other_objects(&all)?, all))
            }
        }
    }

    /// If there is a file at exactly `url`.
    pub(crate) fn of_file(url: &str) -> Result<Option<FileSet>> {
        head(url)?.map_err(|error| Error::from_store(url, error))
    }

    /// Leaves out the markers of a bucket's folders, and refuses a named pipe. Both are listed as empty files.
    fn without_other_objects(mut self, all: &[Object]) -> Result<FileSet> {
        let (store, mut files) = (open(&self.root)?, Vec::new());
        for file in std::mem::take(&mut self.files) {
            if file.bytes > 0 || !self.is_a_marker(&store, &file, all)? {
                files.push(file);
            }
        }
        Ok(FileSet { files, ..self })
    }

    fn is_a_marker(&self, store: &Store, empty: &Object, all: &[Object]) -> Result<bool> {
        let (url, folder) = (self.url_of(empty), format!("{}/", empty.path));
        if store.is_local() {
            if fs::metadata(Path::new(store.url()).join(&empty.path)).is_ok_and(|it| !it.is_file()) {
                return Err(Error::BadInput(format!(
                    "{url} is a named pipe, and an input must be read more than once; write its rows to a file"
                )));
            }
            return Ok(false);
        }
        let next = all.get(all.partition_point(|object| object.path < folder));
        // The marker of an empty folder shows only in that its key has a final slash, which a listing drops. That
        // takes a request to find out, which is spared for a name that may be empty text.
        Ok(next.is_some_and(|object| object.path.starts_with(&folder))
            || Encoding::from_name(&empty.path) != Encoding::Plain && FileSet::of_file(&url)?.is_none())
    }

    /// Gives the files as they are now, one by one, without those that are gone.
    pub(super) fn look_again(&self) -> Result<Vec<Object>> {
        let store = open(&self.root)?;
        let look = |file: &Object| match store.head(&file.path) {
            Err(lockstep_store::Error::NotFound(_)) => None,
            found => Some(found.map_err(|error| Error::from_read(&self.url_of(file), error))),
        };
        self.files.iter().filter_map(look).collect()
    }

    /// Gives a test of whether a visible file would be in the set if it were at some path under the root.
    pub(super) fn would_read(&self) -> Result<impl Fn(&str) -> bool> {
        let glob = if self.url == self.root { None } else { split_glob(&self.url)? };
        let is_match = glob.map(|(root, pattern)| matcher(root, pattern)).transpose()?;
        Ok(move |path: &str| is_match.as_ref().is_none_or(|is_match| is_match(path)))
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

/// The inner error is a refusal to say whether there is a file at `url`.
fn head(url: &str) -> Result<Result<Option<FileSet>, lockstep_store::Error>> {
    let Some((root, name)) = split_url(url) else { return Ok(Ok(None)) };
    if is_a_lasting_loop(url) {
        return Err(Error::BadInput(format!("{url} leads into a loop of links; mend the link or remove it")));
    }
    match open(&root)?.head(&name) {
        Ok(file) => Ok(Ok(Some(FileSet { url: url.to_owned(), root, files: vec![file] }))),
        Err(lockstep_store::Error::NotFound(_)) => Ok(Ok(None)),
        Err(error @ lockstep_store::Error::Unavailable(_)) => Err(Error::from_store(url, error)),
        Err(refusal) => Ok(Err(refusal)),
    }
}

/// A link above the input may lead nowhere only for a while, as when a mount is being replaced.
fn is_a_lasting_loop(url: &str) -> bool {
    let began = Instant::now();
    while leads_into_a_loop(url) {
        if Path::new(url).is_symlink() || began.elapsed() > LOOP_PATIENCE {
            return true;
        }
        thread::sleep(LOOP_PATIENCE / 100);
    }
    false
}

/// In a bucket, one name can be both a file's and a folder's. An empty file may then merely mark the folder, as
/// Hadoop's driver for Azure does. Any other is refused.
fn may_be_a_marker(FileSet { url, files, .. }: &FileSet) -> Result<bool> {
    let folder = open(url)?;
    if folder.is_local() || files[0].bytes == 0 {
        return Ok(!folder.is_local());
    }
    if holds_anything(url)? {
        return Err(Error::BadInput(format!(
            "{url} is both a file and a folder; rename the file, or give '{}/*' for the folder",
            url.trim_end_matches('/')
        )));
    }
    Ok(false)
}

fn holds_anything(url: &str) -> Result<bool> {
    let names = open(url)?.sample_names("", 1).map_err(|error| Error::from_store(url, error));
    Ok(!unless_refused(names)?.is_empty())
}

/// For a listing that only settles what a name stands for. The right to read a file need not allow one.
fn unless_refused<T>(listed: Result<Vec<T>>) -> Result<Vec<T>> {
    match listed {
        Err(outage @ Error::Unavailable(_)) => Err(outage),
        listed => Ok(listed.unwrap_or_default()),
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
    let path_under = |root| path_under(root, real_file_url);
    path_under(url).is_some_and(|path| is_visible(path, ""))
        || split_glob(url).ok().flatten().is_some_and(|(root, pattern)| {
            path_under(root).is_some_and(|path| matcher(root, pattern).is_ok_and(|is_match| is_match(path)))
        })
}

/// Whether the input `url` begins above this folder, which has no links in its name, and could have files in it.
pub fn reaches_into(url: &str, real_folder_url: &str) -> bool {
    let by_glob = |(root, pattern): (&str, &str)| {
        let path = path_under(root, real_folder_url)?;
        Some(folder_matcher(root, pattern, path.split('/').count())(path))
    };
    path_under(url, real_folder_url).is_some_and(|path| is_visible(path, ""))
        || split_glob(url).ok().flatten().and_then(by_glob) == Some(true)
}

/// Gives a test of whether a glob could match files in a folder that lies so many names below its root.
fn folder_matcher(root: &str, pattern: &str, depth: usize) -> Box<dyn Fn(&str) -> bool> {
    let mut names = Vec::from_iter(pattern.split_terminator('/').take(depth));
    names.truncate(names.iter().position(|name| name.contains("**")).map_or(usize::MAX, |index| index + 1));
    if let Ok(is_match) = matcher(root, &names.join("/")) {
        return Box::new(is_match);
    }
    // A pattern cannot be cut between braces, but its alternatives can. If they are unknown, it may reach anywhere.
    let alternatives = expand_first_braces(pattern)
        .map(|patterns| Vec::from_iter(patterns.iter().map(|it| folder_matcher(root, it, depth))));
    let (is_valid, pattern) = (matcher(root, pattern).is_ok(), pattern.to_owned());
    Box::new(move |path| {
        // Only the whole pattern says which hidden names it takes.
        let alternatives = alternatives.as_ref().filter(|_| is_visible(path, ""));
        is_valid && is_visible(path, &pattern) && alternatives.is_none_or(|all| all.iter().any(|it| it(path)))
    })
}

/// Gives a pattern for each alternative, unless a class, an escape, inner braces or `**` could change what they mean.
fn expand_first_braces(pattern: &str) -> Option<Vec<String>> {
    let (before, rest) = pattern.split_once('{')?;
    let (choices, after) = rest.split_once('}')?;
    let is_plain = |part: &str| !part.contains(['[', '\\', '{']) && !part.contains("**");
    (is_plain(before) && is_plain(choices))
        .then(|| choices.split(',').map(|choice| format!("{before}{choice}{after}")).collect())
}

/// Gives the real target of each link, at any depth in an input's folder or its glob's root, by which it could have files.
pub fn linked_from(url: &str) -> Vec<String> {
    let call_on = |path: &str| lockstep_store::calls::begin_if_folder(&path.into());
    let find_root = || {
        let _call = call_on(url);
        let glob = if Path::new(url).is_dir() { None } else { split_glob(url).ok().flatten() };
        Some((glob, real_url(glob.map_or(url, |(root, _)| root)).ok()?))
    };
    let Some((glob, root)) = url.starts_with('/').then(find_root).flatten() else { return Vec::new() };
    let mut matchers = HashMap::new();
    let mut is_reached = |path: &str| {
        let Some((root, pattern)) = glob else { return is_visible(path, "") };
        let depth = path.split('/').count();
        matchers.entry(depth).or_insert_with(|| folder_matcher(root, pattern, depth))(path)
    };
    let (mut targets, mut folders) = (HashSet::new(), vec![PathBuf::new()]);
    while let Some(folder) = folders.pop() {
        let place = Path::new(&root).join(&folder);
        let entries = {
            let _call = call_on(&place.to_string_lossy());
            let entries = fs::read_dir(&place).into_iter().flatten().map_while(|it| it.ok());
            Vec::from_iter(entries.filter(|it| it.file_type().is_ok_and(|it| !it.is_file())))
        };
        for entry in entries {
            let _call = call_on(&entry.path().to_string_lossy());
            let Ok(kind) = entry.file_type() else { continue };
            let path = folder.join(entry.file_name());
            // Each target is entered once, since links may form a loop.
            let mut is_new_folder = || {
                let target = entry.path().to_str().and_then(|it| real_url(it).ok());
                target.is_some_and(|it| targets.insert(it)) && entry.path().is_dir()
            };
            if path.to_str().is_some_and(&mut is_reached)
                && (kind.is_dir() || kind.is_symlink() && is_new_folder())
            {
                folders.push(path);
            }
        }
    }
    Vec::from_iter(targets)
}

fn path_under<'a>(root: &str, real: &'a str) -> Option<&'a str> {
    real.strip_prefix(real_url(root).ok()?.trim_end_matches('/'))?.strip_prefix('/')
}

/// Gives the folder before the first wildcard, and the pattern for the paths under it. The name of a folder that
/// exists has no wildcards, so a working directory such as `run[1]` is not taken for a pattern.
fn split_glob(url: &str) -> Result<Option<(&str, &str)>> {
    let mut start = 0;
    for name in url.split_inclusive('/') {
        let (root, end) = (if start == 0 { "." } else { &url[..start] }, start + name.len());
        if name.contains(GLOB_CHARACTERS) && (end == url.len() || !is_a_folder(&url[..end])?) {
            return Ok(Some((root, &url[start..])));
        }
        start = end;
    }
    Ok(None)
}

fn is_a_folder(url: &str) -> Result<bool> {
    let folder = open(url)?;
    if folder.is_local() {
        return Ok(Path::new(folder.url()).is_dir());
    }
    holds_anything(url)
}

/// Accepts the paths under `root` that match `pattern`, or lie in a folder that does. As in a shell, a pattern that
/// ends in a slash matches only folders, of which `**/` includes the one that it stands in.
fn matcher(root: &str, pattern: &str) -> Result<impl Fn(&str) -> bool + use<>> {
    let invalid = |why: String| Error::BadInput(format!("{root}{pattern} is not a valid glob: {why}"));
    let glob = GlobBuilder::new(pattern.trim_end_matches('/'))
        .literal_separator(true)
        .empty_alternates(true)
        .build()
        .map_err(|error| invalid(error.kind().to_string()))?;
    let glob = Regex::new(&by_characters(glob.regex())).map_err(|error| invalid(error.to_string()))?;
    let matches_files = !pattern.ends_with('/') || pattern.ends_with("**/");
    let pattern = pattern.to_owned();
    Ok(move |path: &str| {
        let mut folders = path.match_indices('/').map(|(slash, _)| &path[..slash]);
        is_visible(path, &pattern)
            && (matches_files && glob.is_match(path) || folders.any(|folder| glob.is_match(folder)))
    })
}

/// globset's regular expressions match bytes, so that `?` and `[é]` would match only half of a letter. This gives
/// one that matches characters.
fn by_characters(regex: &str) -> String {
    let escapes = Regex::new(r"\\\\|(\\x[0-9a-f]{2})+").expect("the expression is valid");
    let decoded = escapes.replace_all(regex.trim_start_matches("(?-u)"), |found: &Captures| {
        let bytes =
            found[0].split(r"\x").skip(1).map(|hex| u8::from_str_radix(hex, 16).expect("two hex digits"));
        match found.get(1) {
            Some(_) => String::from_utf8_lossy(&Vec::from_iter(bytes)).into_owned(),
            None => found[0].to_owned(),
        }
    });
    format!("(?s){decoded}")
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
