//! Where on a disk an input could have files, whether or not it has any there now.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use lockstep_store::{Place, Store, real_url, split_url};

use super::find::split_glob;
use super::glob::{Glob, is_visible};

/// Whether a new file at `real_file_url`, which has no links in it, would be part of the input `url`.
pub fn would_include(url: &str, real_file_url: &str) -> bool {
    is_within(url, real_file_url, Glob::matches)
}

/// Whether the input `url` begins above this folder, which has no links in its name, and could have files in it.
pub fn reaches_into(url: &str, real_folder_url: &str) -> bool {
    is_within(url, real_folder_url, Glob::could_match_at_or_under)
}

/// Tries `url` as a folder, and then as a glob that is put to this `test`.
fn is_within(url: &str, real_url: &str, test: fn(&Glob, &str) -> bool) -> bool {
    let by_glob = || {
        let (root, pattern) = split_glob(url).ok()??;
        let path = path_under(root, real_url)?;
        Some(test(&Glob::new(root, pattern).ok()?, path))
    };
    path_under(url, real_url).is_some_and(|path| is_visible(path, "")) || by_glob() == Some(true)
}

/// Returns the real target of each link, at any depth in an input's folder or its glob's root, by which it could have files.
pub fn linked_from(url: &str) -> Vec<String> {
    let call_on = |path: &str| lockstep_store::calls::begin_if_folder(&path.into());
    let find_root = || {
        let _call = call_on(url);
        let glob = if Path::new(url).is_dir() { None } else { split_glob(url).ok().flatten() };
        Some((glob, real_url(glob.map_or(url, |(root, _)| root)).ok()?))
    };
    let Some((glob, root)) = url.starts_with('/').then(find_root).flatten() else { return Vec::new() };
    let glob = glob.map(|(root, pattern)| Glob::new(root, pattern).ok());
    let is_reached = |path: &str| match &glob {
        Some(glob) => glob.as_ref().is_some_and(|glob| glob.could_match_at_or_under(path)),
        None => is_visible(path, ""),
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
            if path.to_str().is_some_and(is_reached)
                && (kind.is_dir() || kind.is_symlink() && is_new_folder())
            {
                folders.push(path);
            }
        }
    }
    Vec::from_iter(targets)
}

/// Says so if a file belongs on a disk that `/etc/fstab` lists and that is missing. What is at its path is then another file.
pub fn missing_disk_of(file_url: &str) -> Option<String> {
    let (folder, _) = split_url(&real_url(file_url).ok().filter(|url| url.starts_with('/'))?)?;
    let error = Store::at(&Place::on_its_disk(folder)).ok()?.check_in_place().err()?;
    error.lacks_disk().then(|| error.to_string())
}

fn path_under<'a>(root: &str, real: &'a str) -> Option<&'a str> {
    real.strip_prefix(real_url(root).ok()?.trim_end_matches('/'))?.strip_prefix('/')
}
