//! Signs that an input is incomplete or is meant as another graph, where a sound input can show the same sign.
//!
//! Nothing in the bytes tells the two apart, so a refusal would turn away ordinary files. The job says what it has seen.

use std::sync::LazyLock;

use lockstep_store::Object;
use rayon::prelude::*;
use regex::Regex;

use super::checks::parts;
use super::find::{FileSet, split_glob};
use super::glob::Glob;
use crate::Result;
use crate::file::encoding::Encoding;
use crate::file::{GLANCE_BYTES, InputFile};

/// The ends of so many files are looked at. They are the newest, since a copy that breaks off cuts its last file.
const MOST_ENDS_ON_DISK: usize = 1000;
const MOST_ENDS_IN_A_BUCKET: usize = 1;
/// With fewer edges, any pattern could be chance.
const LEAST_EDGES: usize = 4;

/// It finds the braces of a glob, unless they hold endings as `.{csv,tsv}` does, or an empty alternative.
static ALTERNATIVES: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^((?:[^{]*[^{.])?)\{([^{},.][^{},]*(?:,[^{},]+)+)\}(.*)$").expect("it is valid")
});

/// Returns at most one warning of each kind.
pub(super) fn about_files(set: &FileSet) -> Result<Vec<String>> {
    Ok(unended_line(set)?
        .into_iter()
        .chain(gap_among_parts(set))
        .chain(possible_download(set))
        .chain(unmatched_alternative(set)?)
        .collect())
}

/// A table may have no rows, but the job would then silently remove no vertex, or start from no values.
pub(super) fn about_empty_table(set: &FileSet) -> Option<String> {
    let is_empty = matches!(&set.files[..], [file] if file.bytes == 0 && set.url != set.root);
    is_empty.then(|| format!("{} has no bytes, so check that its writer has not failed", set.url))
}

fn unended_line(set: &FileSet) -> Result<Option<String>> {
    let stores = set.open()?;
    let mut files = Vec::from_iter(
        set.files.iter().filter(|it| it.bytes > 0 && Encoding::from_name(&it.path) == Encoding::Plain),
    );
    files.sort_by_key(|file| file.modified_unix_seconds);
    let most = if stores.are_local() { MOST_ENDS_ON_DISK } else { MOST_ENDS_IN_A_BUCKET };
    // Whoever reads the rows reports a file that cannot be read.
    let is_unended = |object: &&&Object| ends_within_a_line(&stores.file(object)).unwrap_or(false);
    Ok(files.par_iter().rev().take(most).find_first(is_unended).map(|file| {
        format!("the last line of {} has no end, so check that the file is not cut short", set.url_of(file))
    }))
}

fn ends_within_a_line(file: &InputFile) -> Result<bool> {
    let (mut first_bytes, mut last_byte) = (Vec::new(), Vec::new());
    file.read(file.object.bytes - 1..file.object.bytes, &mut last_byte)?;
    Ok(last_byte != b"\n"
        && file.read(0..GLANCE_BYTES, &mut first_bytes)? > 0
        && Encoding::from_first_bytes(&first_bytes) == Encoding::Plain)
}

/// Spark writes no file for an empty partition, so a gap need not be a loss.
fn gap_among_parts(set: &FileSet) -> Option<String> {
    let missing = parts::gap(set)?.number;
    Some(format!(
        "{} has no part number {missing}, although it has later ones, so check that none is missing",
        set.url
    ))
}

/// The random ending of a download by the AWS CLI may look like a date or a hash. Those would be on the other files too.
fn possible_download(set: &FileSet) -> Option<String> {
    let has_the_ending = |file: &&Object| {
        file.path
            .rsplit_once('.')
            .is_some_and(|(_, it)| it.len() == 8 && it.bytes().all(|byte| byte.is_ascii_hexdigit()))
    };
    let (with, without): (Vec<_>, Vec<_>) = set.files.iter().partition(has_the_ending);
    let url = set.url_of(with.first().filter(|_| !without.is_empty())?);
    Some(format!("{url} is named like an unfinished download, so check that it is whole"))
}

/// `day-{1,3}.csv` may mean both files, or whichever there is.
fn unmatched_alternative(set: &FileSet) -> Result<Option<String>> {
    if set.root.is_empty()
        || set.url == set.root
        || !set.url.contains('{')
        || set.files.iter().any(|it| it.path.contains('{'))
    {
        return Ok(None);
    }
    let Some((root, pattern)) = split_glob(&set.url)? else { return Ok(None) };
    let Some((_, [before, all, after])) = ALTERNATIVES.captures(pattern).map(|it| it.extract()) else {
        return Ok(None);
    };
    for pattern in all.split(',').map(|it| format!("{before}{it}{after}")) {
        if Glob::new(root, &pattern).is_ok_and(|glob| !set.files.iter().any(|file| glob.matches(&file.path)))
        {
            return Ok(Some(format!("no file matches {root}{pattern}, so check that none is missing")));
        }
    }
    Ok(None)
}

/// `ends` are the first sources and targets of a `file` that neither a header nor an option describes.
pub(super) fn about_first_edges(file: &str, ends: &[[String; 2]], has_whole_weights: bool) -> Option<String> {
    let (first, below) = ends.split_first().filter(|_| ends.len() >= LEAST_EDGES)?;
    let is_small = |id: &String| id.parse().is_ok_and(|id: u8| id < 100);
    if first == &["1", "2"] && !below.iter().flatten().any(is_small) {
        return Some(format!(
            "the first line of {file} is unlike the others, and is read as an edge; pass --header if it numbers the columns"
        ));
    }
    let counts_the_rows =
        ends.iter().zip(1..).all(|([source, _], nth): (_, usize)| *source == nth.to_string());
    (counts_the_rows && has_whole_weights && !ends.iter().any(|[_, target]| is_small(target))).then(|| {
        format!("the first column of {file} counts the rows, and is read as the source; pass --columns 2,3 if it is an index")
    })
}
