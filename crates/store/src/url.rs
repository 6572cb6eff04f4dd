//! The URLs of folders and buckets.
//!
//! A URL is taken literally: nothing is percent-decoded, and `#`, `?` and `*` are ordinary characters,
//! so odd file names and globs pass through unharmed.

use std::fs;

use crate::{Error, Result, calls, own_files};

/// Linux follows as many links in one path.
const MOST_LINKS: usize = 40;

/// Who serves a bucket.
#[derive(Clone, Copy)]
pub(crate) enum Provider {
    Amazon,
    Google,
    Azure,
}

/// A URL in parts. `root` is the URL of the whole bucket; `prefix` has no slash at either end.
pub(crate) enum Location {
    Folder(String),
    Bucket { provider: Provider, root: String, prefix: String },
}

impl Location {
    pub fn parse(url: &str) -> Result<Location> {
        let refuse = |why: &str| {
            Error::refused(format!("{url:?} {why}; give a folder, or s3://, gs:// or az://BUCKET/PATH"))
        };
        let url = &*own_files::resolve(url)?;
        let (provider, scheme, rest) = match url.split_once("://") {
            None if url.is_empty() => return Err(refuse("is empty")),
            None => return absolute_folder(url).map(Location::Folder),
            Some(("file", path)) if path.starts_with('/') => return Location::parse(path),
            // Hadoop and Spark write `s3a`.
            Some(("s3" | "s3a", rest)) => (Provider::Amazon, "s3", rest),
            Some((scheme @ "gs", rest)) => (Provider::Google, scheme, rest),
            Some((scheme @ "az", rest)) => (Provider::Azure, scheme, rest),
            Some(_) => return Err(refuse("is not a kind of store that Lockstep knows")),
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.is_empty() || !bucket.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c)) {
            return Err(refuse("does not name a bucket"));
        }
        Ok(Location::Bucket { provider, root: format!("{scheme}://{bucket}"), prefix: normalise(prefix) })
    }

    pub fn url(&self) -> String {
        match self {
            Location::Folder(path) => path.clone(),
            Location::Bucket { root, prefix, .. } => join(root, prefix),
        }
    }
}

/// Returns a URL that means the same in any working directory, without `.`, `..` or spare slashes.
///
/// ```
/// assert_eq!(lockstep_store::absolute_url("/data/old/../links//*.tsv")?, "/data/links/*.tsv");
/// # Ok::<(), lockstep_store::Error>(())
/// ```
pub fn absolute_url(url: &str) -> Result<String> {
    match own_files::path_of(url) {
        Some(path) => Ok(own_files::name(&normalise(path))),
        None => Ok(Location::parse(url)?.url()),
    }
}

/// Like [`absolute_url`], but with every symbolic link replaced by its target, which need not exist.
pub fn real_url(url: &str) -> Result<String> {
    match Location::parse(url)? {
        Location::Folder(path) => follow_links(&path),
        bucket => Ok(bucket.url()),
    }
}

/// Splits an absolute URL into its parent's URL and its last name. `/` and a bare bucket have no parent.
pub fn split_url(url: &str) -> Option<(String, String)> {
    let (parent, name) = url.trim_end_matches('/').rsplit_once('/')?;
    match parent {
        "" => Some(("/".to_owned(), name.to_owned())),
        scheme if scheme.ends_with(":/") => None,
        _ => Some((parent.to_owned(), name.to_owned())),
    }
}

/// Joins two paths, either of which may be empty.
pub(crate) fn join(parent: &str, path: &str) -> String {
    let needs_slash = !(parent.is_empty() || path.is_empty() || parent.ends_with('/'));
    [parent, path].join(if needs_slash { "/" } else { "" })
}

fn absolute_folder(path: &str) -> Result<String> {
    let refuse = |why: &str| Error::refused(format!("cannot make {path} absolute: {why}"));
    let absolute = std::path::absolute(path).map_err(|error| refuse(&error.to_string()))?;
    let absolute = absolute.to_str().ok_or_else(|| refuse("the working directory's name is not UTF-8"))?;
    // After a link, `..` leads to the parent of the link's target, as it does for every other program.
    let mut folder = "/".to_owned();
    for name in absolute.split('/') {
        if name == ".." && fs::read_link(&folder).is_ok() {
            folder = follow_links(&folder)?;
        }
        folder = format!("/{}", normalise(&format!("{folder}/{name}")));
    }
    Ok(folder)
}

/// Unlike [`fs::canonicalize`], this accepts an absolute path whose last folders do not exist yet.
fn follow_links(path: &str) -> Result<String> {
    let refuse = |why: &str| Error::refused(format!("cannot follow the links in {path}: {why}; fix them"));
    let _call = calls::begin_if_folder(&path.into());
    let mut ahead: Vec<String> = path.rsplit('/').map(Into::into).collect();
    let (mut real, mut links) = (String::new(), 0);
    while let Some(name) = ahead.pop() {
        let next = normalise(&format!("{real}/{name}"));
        // A link such as /proc/PID/root leads into another set of mounts, which its text does not name.
        let target = fs::read_link(format!("/{next}")).ok().filter(|_| !next.starts_with("proc/"));
        let Some(target) = target else {
            real = next;
            continue;
        };
        links += 1;
        if links > MOST_LINKS {
            return Err(refuse("they form a loop"));
        }
        if target.is_absolute() {
            real.clear();
        }
        let target = target.to_str().ok_or_else(|| refuse("a target's name is not UTF-8"))?;
        ahead.extend(target.rsplit('/').map(Into::into));
    }
    Ok(format!("/{real}"))
}

/// Resolves `..` by the names alone.
fn normalise(path: &str) -> String {
    let mut names = Vec::new();
    for name in path.split('/') {
        match name {
            "" | "." => {}
            ".." => drop(names.pop()),
            _ => names.push(name),
        }
    }
    names.join("/")
}
