//! Files that do not belong with the others, as their names show: copies, unfinished files and documentation.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::hash::Hash;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use lockstep_store::{Object, absolute_url};
use regex::Regex;

use super::role::Role;
use crate::file::GLANCE_BYTES;
use crate::file::encoding::Encoding;
use crate::listing::find::FileSet;
use crate::listing::path_names::split_path;
use crate::{Error, Result};

pub(super) const ADVICE: &str = "move it elsewhere, or select the other files with a glob";
const COPY_ENDINGS: [&str; 5] = ["~", ".bak", ".old", ".orig", ".tmp"];
/// Chrome, WinSCP, rclone, gsutil and Hadoop name a file so until it is complete.
const UNFINISHED_ENDINGS: [&str; 5] = [".crdownload", ".filepart", ".partial", "_.gstmp", "._COPYING_"];
const DATA_ENDINGS: [&str; 7] = [".csv", ".tsv", ".txt", ".mtx", ".gr", ".snappy.parquet", ".parquet"];
const DOCUMENTATION_STEMS: [&str; 3] = ["readme", "license", "licence"];
const DOCUMENTATION_ENDINGS: [&str; 5] = [".md", ".rst", ".pdf", ".yaml", ".yml"];
const HASHES: [&str; 6] = ["md5", "sha1", "sha224", "sha256", "sha384", "sha512"];

/// Browsers and file managers add this to the name of a second copy.
static COPY_MARK: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)( ?\((copy|[0-9])\)|( -)? copy|-copy[0-9])$").expect("it is valid"));

pub(in crate::listing) fn check(set: &FileSet, role: Role) -> Result<()> {
    let files: Vec<&Object> = set.files.iter().filter(|file| file.bytes > 0).collect();
    let refuse = |file: &Object, why: String| Err(Error::BadInput(format!("{} {why}", set.url_of(file))));
    if let Some(file) = files.iter().find(|file| is_documentation(&file.path)) {
        return refuse(file, format!("seems to be documentation, but would be read as data; {ADVICE}"));
    }
    if let Some(file) = set.files.iter().find(|file| is_unfinished(&file.path)) {
        let why = "seems to be an unfinished copy or download, so rows may be missing";
        return refuse(file, format!("{why}; wait for it, or {ADVICE}. If it is whole, rename it"));
    }
    // A vertex that is listed twice is still one vertex.
    if role == Role::Vertices {
        return Ok(());
    }
    if let Some((first, second)) =
        first_pair(&files, |file| Some(stem(&file.path))).or(marked_copy(set, &files)?)
    {
        let first = set.url_of(first);
        let why = format!("seems to be a copy of {first}, so its rows would count twice; {ADVICE}");
        return refuse(second, format!("{why}. If the two hold different rows, rename one"));
    }
    if let Some((first, second)) = first_pair(&files, |file| Some(Identity::of(set, file))) {
        let first = set.url_of(first);
        let why = format!(
            "is the same file as {first}, through a hard or symbolic link, so its rows would count twice"
        );
        return refuse(second, format!("{why}; remove the link, or select one of them with a glob"));
    }
    Ok(())
}

/// Fails if `edges` holds, among other files, one that the job also reads in another `role`.
pub(in crate::listing) fn check_apart(edges: &FileSet, other: &FileSet, role: Role) -> Result<()> {
    let option = if let Role::Table(table) = role { table.option() } else { "--vertices" };
    let others = HashSet::<Identity>::from_iter(other.files.iter().map(|file| Identity::of(other, file)));
    let shared = edges.files.iter().filter(|file| others.contains(&Identity::of(edges, file)));
    match shared.collect::<Vec<_>>()[..] {
        ref shared @ [file, ..] if shared.len() < edges.files.len() => Err(Error::BadInput(format!(
            "{} is given as {option}, but would also be read as edges because it lies in {}; {ADVICE}",
            edges.url_of(file),
            edges.url
        ))),
        _ => Ok(()),
    }
}

/// What two names of one file have in common.
#[derive(PartialEq, Eq, Hash)]
enum Identity {
    /// Some mounts make up their inode numbers, so the version must agree too.
    OnDisk {
        device: u64,
        inode: u64,
        version: String,
    },
    Url(String),
}

impl Identity {
    fn of(set: &FileSet, file: &Object) -> Identity {
        let url = set.url_of(file);
        let url = absolute_url(&url).unwrap_or(url);
        match url.starts_with('/').then(|| fs::metadata(&url)) {
            Some(Ok(found)) if found.ino() != 0 => {
                Identity::OnDisk { device: found.dev(), inode: found.ino(), version: file.version.clone() }
            }
            _ => Identity::Url(url),
        }
    }
}

/// Returns the first two files that have the same key.
fn first_pair<'a, K: Hash + Eq>(
    files: &[&'a Object],
    key: impl Fn(&'a Object) -> Option<K>,
) -> Option<(&'a Object, &'a Object)> {
    let mut seen = HashMap::new();
    files.iter().find_map(|&file| Some((seen.insert(key(file)?, file)?, file)))
}

/// Returns an original, and a file that is named as its copy and has the same size, start and end.
fn marked_copy<'a>(set: &FileSet, files: &[&'a Object]) -> Result<Option<(&'a Object, &'a Object)>> {
    let by_stem = HashMap::<_, _>::from_iter(files.iter().map(|&file| (stem(&file.path), file)));
    let ends = |file: &Object| -> Result<Vec<u8>> {
        let (input, bytes) = (set.open()?.file(file), file.bytes.min(GLANCE_BYTES));
        let (mut start, mut end) = (Vec::new(), Vec::new());
        input.read(0..bytes, &mut start)?;
        input.read(file.bytes - bytes..file.bytes, &mut end)?;
        Ok([start, end].concat())
    };
    for &copy in files {
        if let Some(mark) = COPY_MARK.find(stem(&copy.path))
            && let Some(&original) = by_stem.get(&copy.path[..mark.start()])
            && original.bytes == copy.bytes
            && ends(original)? == ends(copy)?
        {
            return Ok(Some((original, copy)));
        }
    }
    Ok(None)
}

/// Returns the path without the endings that a backup, compression or another format would add or change.
pub(super) fn stem(path: &str) -> &str {
    fn strip<'a>(path: &'a str, endings: &[&str]) -> &'a str {
        endings.iter().find_map(|ending| path.strip_suffix(ending)).unwrap_or(path)
    }
    strip(Encoding::strip_compression(strip(path, &COPY_ENDINGS)), &DATA_ENDINGS)
}

/// Firefox adds `.part` to a whole name, whereas Dask's `0.part` is finished.
fn is_unfinished(path: &str) -> bool {
    UNFINISHED_ENDINGS.iter().any(|ending| path.ends_with(ending))
        || path.strip_suffix(".part").is_some_and(|name| stem(name) != name)
        || is_download_of_aws(path)
}

/// The AWS CLI and boto3 add eight random hexadecimal digits in both cases. A date has no letter, and a hash has one case.
fn is_download_of_aws(path: &str) -> bool {
    let Some((name, ending)) = path.rsplit_once('.') else { return false };
    let cases =
        [char::is_lowercase, char::is_uppercase].into_iter().filter(|case| ending.contains(case)).count();
    ending.len() == 8
        && ending.bytes().all(|byte| byte.is_ascii_hexdigit())
        && (cases == 2 || stem(name) != name && (cases == 1 || !is_a_date_or_count(ending)))
}

/// Whether eight digits have a day and a month side by side, or are padded or round.
fn is_a_date_or_count(digits: &str) -> bool {
    let pairs = [0, 2, 4, 6].map(|at| digits[at..at + 2].parse().unwrap_or(0u8));
    let is_a_day = |&[one, other]: &[u8; 2]| (1..=12).contains(&one.min(other)) && one.max(other) <= 31;
    pairs.array_windows().any(is_a_day) || digits.starts_with("00") || digits.contains("000")
}

fn is_documentation(path: &str) -> bool {
    let name = split_path(path).1.to_ascii_lowercase();
    DOCUMENTATION_ENDINGS.iter().any(|ending| name.ends_with(ending))
        || DOCUMENTATION_STEMS.contains(&name.trim_end_matches(".txt"))
        || name.starts_with("readme.")
        || lists_checksums(&name)
}

/// Such a file is named like `shasums256.txt`, `crawl_checksums.txt`, `links.csv.md5` or BagIt's `manifest-md5.txt`.
/// In `links-md5.txt` the hash may be that of the ids.
fn lists_checksums(name: &str) -> bool {
    let name = [".asc", ".sig", ".txt"].iter().fold(name, |name, ending| name.trim_end_matches(ending));
    let last = name.rsplit('.').next().unwrap_or_default();
    let word = last.rsplit(['-', '_']).next().unwrap_or_default();
    let word = word.trim_end_matches(|it: char| it.is_ascii_digit());
    match word.strip_suffix("sums").or(word.strip_suffix("sum")) {
        Some(kind) => ["check", "sha", "b2", "b3"].contains(&kind) || HASHES.contains(&kind),
        None => HASHES.contains(&last.trim_start_matches("tag").trim_start_matches("manifest-")),
    }
}
