//! The files that a URL stands for: one file, all under a folder, or all that match a glob.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use lockstep_store::{Object, Store, leads_into_a_loop, split_url};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::glob::{GLOB_CHARACTERS, Glob, is_visible};
use super::table_kinds::tables_logged_at;
use crate::error::if_readable;
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::output::marker::MARKER;
use crate::{Error, Result};

const LOOKS_AT_ONCE: usize = 32;

/// A bucket lists this many keys in one request.
const PAGE_FILES: usize = 1000;

const LOOP_TIMEOUT: Duration = Duration::from_secs(30);

type PathTest<'a> = dyn Fn(&str) -> bool + 'a;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileSet {
    /// As the user gave it.
    pub(crate) url: String,
    /// The folder that the files' paths start from, or nothing if they are whole URLs.
    pub(crate) root: String,
    /// Sorted by path.
    pub(crate) files: Vec<Object>,
}

impl FileSet {
    /// A URL that matches nothing gives an empty set.
    pub(crate) fn find(url: &str) -> Result<FileSet> {
        FileSet::find_among(url).map(|(set, _)| set)
    }

    /// Also returns the objects from which the set was chosen: those under its root that bear on it, or none if `url` is a file.
    pub(super) fn find_among(url: &str) -> Result<(FileSet, Vec<Object>)> {
        let set = |root: &str, files| FileSet { url: url.to_owned(), root: root.to_owned(), files };
        let file = match head(url)? {
            Ok(Some(file)) if !may_be_a_marker(&file)? => return Ok((file, Vec::new())),
            // A marker stands for its folder, and the right to read a folder need not cover an object of its name.
            other => other.map_err(|error| Error::from_store(url, error)),
        };
        // A real name wins over a pattern, so that `edges[2024]` needs no escaping.
        let is_read = |path: &str| is_visible(path, "");
        let all = list(url, &is_read, &is_read);
        let all = if file.is_ok() { all? } else { if_readable(all)?.unwrap_or_default() };
        let files: Vec<Object> = all.iter().filter(|file| is_read(&file.path)).cloned().collect();
        match (file, files.is_empty()) {
            (_, false) => Ok((set(url, files).without_other_objects(&all)?, all)),
            (Ok(Some(file)), _) if all.is_empty() => Ok((file, Vec::new())),
            (file, true) => {
                let Some((root, pattern)) = split_glob(url)? else {
                    return file.map(|_| (set(url, files), all));
                };
                let glob = Glob::new(root, pattern)?;
                let all = list_for(root, &glob)?;
                glob.check_depth(root, &all)?;
                let files = all.iter().filter(|file| glob.matches(&file.path)).cloned().collect();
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

    /// Returns all the files of a large set in a bucket as they are now, or else `None`. A new listing must ask for one page after
    /// another, but here it is known where each begins.
    pub(super) fn list_all_pages_at_once(&self) -> Option<Vec<Object>> {
        let store =
            (self.files.len() > PAGE_FILES).then(|| open(&self.root).ok())?.filter(|it| !it.is_local())?;
        let list = |listed: &[Object]| {
            let mut found = Vec::new();
            while let Some(next) = listed.get(found.len()) {
                let page = store.list_page_from(&next.path).ok()?;
                let in_page = |file: &Object| page.binary_search_by(|it| it.path.cmp(&file.path)).ok();
                let rest = &listed[found.len()..];
                in_page(next)?;
                found.extend(rest.iter().map_while(in_page).map(|index| page[index].clone()));
            }
            Some(found)
        };
        let list_all = || self.files.par_chunks(PAGE_FILES).map(list).collect::<Option<Vec<_>>>();
        Some(at_once(self.files.len().div_ceil(PAGE_FILES), list_all).ok()??.concat())
    }

    /// Returns the files as they are now, one by one, without those that are gone.
    pub(super) fn look_again(&self) -> Result<Vec<Object>> {
        let stores = self.open()?;
        let look = |listed: &Object| {
            let InputFile { store, object, url, .. } = stores.file(listed);
            match store.head(&object.path) {
                Err(lockstep_store::Error::NotFound(_)) => None,
                Err(error) => Some(Err(Error::from_read(&url, error))),
                Ok(found) => Some(Ok(Object { path: listed.path.clone(), ..found })),
            }
        };
        at_once(self.files.len(), || self.files.par_iter().filter_map(look).collect())?
    }

    /// Returns a test of whether a visible file would be in the set if it were at some path under the root.
    pub(super) fn would_read(&self) -> Result<impl Fn(&str) -> bool> {
        let glob = if self.url == self.root { None } else { split_glob(&self.url)? };
        let glob = glob.map(|(root, pattern)| Glob::new(root, pattern)).transpose()?;
        Ok(move |path: &str| glob.as_ref().is_none_or(|glob| glob.matches(path)))
    }

    pub(crate) fn url_of(&self, file: &Object) -> String {
        self.url_at(&file.path)
    }

    pub(super) fn with_whole_urls(&self) -> impl Iterator<Item = Object> {
        self.files.iter().map(|file| Object { path: self.url_of(file), ..file.clone() })
    }

    pub(super) fn url_at(&self, path: &str) -> String {
        if self.root.is_empty() {
            path.to_owned()
        } else {
            format!("{}/{path}", self.root.trim_end_matches('/'))
        }
    }

    pub(crate) fn open(&self) -> Result<Stores> {
        if !self.root.is_empty() {
            return Ok(Stores {
                roots: vec![(String::new(), open(&self.root)?)],
                url_prefix: self.url_at(""),
            });
        }
        // A whole URL is found from the top of its bucket, or of the machine's disks.
        let top =
            |url: &str| url.split_inclusive('/').take(if url.starts_with('/') { 1 } else { 3 }).collect();
        let tops = BTreeSet::<String>::from_iter(self.files.iter().map(|file| top(&file.path)));
        let roots =
            tops.into_iter().map(|top| open(&top).map(|store| (top, store))).collect::<Result<_>>()?;
        Ok(Stores { roots, url_prefix: String::new() })
    }
}

/// Runs parallel `looks` at so many `files`. Each waits for a round trip to a bucket, so more run at once than there are cores.
pub(super) fn at_once<T: Send>(files: usize, looks: impl FnOnce() -> T + Send) -> Result<T> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(files.clamp(1, LOOKS_AT_ONCE)).build();
    Ok(pool.map_err(|error| Error::Unavailable(error.to_string().into()))?.install(looks))
}

/// The stores that hold the files of one set.
pub(crate) struct Stores {
    /// Each store comes after the start of the paths that lie in it.
    roots: Vec<(String, Store)>,
    url_prefix: String,
}

impl Stores {
    pub(crate) fn file(&self, listed: &Object) -> InputFile {
        let mut roots = self.roots.iter();
        let (path, store) = roots
            .find_map(|(start, store)| Some((listed.path.strip_prefix(start)?, store)))
            .expect("the file is in the set");
        let object = Object { path: path.to_owned(), ..listed.clone() };
        InputFile::new(store.clone(), object, format!("{}{}", self.url_prefix, listed.path))
    }

    pub(crate) fn are_local(&self) -> bool {
        self.roots.iter().all(|(_, store)| store.is_local())
    }
}

/// The inner error is a refusal to say whether there is a file at `url`.
fn head(url: &str) -> Result<Result<Option<FileSet>, lockstep_store::Error>> {
    let Some((root, name)) = split_url(url) else { return Ok(Ok(None)) };
    if is_a_lasting_loop(url) {
        return Err(Error::BadInput(format!("{url} leads into a loop of links; fix the link or remove it")));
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
        if Path::new(url).is_symlink() || began.elapsed() > LOOP_TIMEOUT {
            return true;
        }
        thread::sleep(LOOP_TIMEOUT / 100);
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
    // The right to read a file need not allow a listing.
    Ok(if_readable(names)?.is_some_and(|names| !names.is_empty()))
}

pub(crate) fn open(url: &str) -> Result<Store> {
    Store::open(url).map_err(|error| Error::from_store(url, error))
}

/// What cannot be described, such as a broken link, is an error only if it `may_be_read`, or may be the log of a table in
/// which some file `is_read`.
fn list(url: &str, may_be_read: &PathTest<'_>, is_read: &PathTest<'_>) -> Result<Vec<Object>> {
    let store = open(url)?;
    let list =
        |is_wanted: &PathTest<'_>| store.list_from("", is_wanted).map_err(|it| Error::from_store(url, it));
    // The store asks only about the paths that it would refuse. Which logs matter is known only after the walk.
    let tables = RefCell::new(BTreeSet::new());
    let all = list(&|path| {
        tables.borrow_mut().extend(tables_logged_at(path).map(str::to_owned));
        may_be_read(path)
    })?;
    let mut tables = tables.into_inner();
    tables.retain(|table| {
        let from_table = all[all.partition_point(|file| file.path < *table)..].iter();
        from_table.take_while(|file| file.path.starts_with(table)).any(|file| is_read(&file.path))
    });
    if tables.is_empty() {
        return Ok(all);
    }
    list(&|path| may_be_read(path) || tables_logged_at(path).any(|table| tables.contains(table)))
}

/// Lists what a glob may match, and the hidden markers beside that, by which a folder is known to be whole.
fn list_for(root: &str, glob: &Glob) -> Result<Vec<Object>> {
    let store = open(root)?;
    if store.is_local() {
        return list(root, &|path| glob.could_match_at_or_under(path), &|path| glob.matches(path));
    }
    let list_from = |prefix| {
        store.list_from(prefix, &|path| glob.matches(path)).map_err(|it| Error::from_store(root, it))
    };
    let prefix = glob.literal_prefix();
    if !prefix.is_empty() {
        match list_from(prefix) {
            // S3's directory buckets take only prefixes that end in a slash.
            Err(Error::Inaccessible { .. }) => {}
            Err(error) => return Err(error),
            // The marker of `lockstep generate` names files that the glob may leave out.
            Ok(_) if if_readable(list_from(MARKER))?.is_some_and(|found| !found.is_empty()) => {}
            Ok(mut objects) => {
                objects.extend(if_readable(list_from("_"))?.unwrap_or_default());
                objects.sort_by(|a, b| a.path.cmp(&b.path));
                objects.dedup_by(|a, b| a.path == b.path);
                return Ok(objects);
            }
        }
    }
    list_from("")
}

/// Returns the folder before the first wildcard, and the pattern for the paths under it. The name of a folder that
/// exists has no wildcards, so a working directory such as `run[1]` is not taken for a pattern.
pub(super) fn split_glob(url: &str) -> Result<Option<(&str, &str)>> {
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
