//! Parts that are surely missing or cut short, by what their writer has left beside them.
//!
//! Only a folder is judged, so a glob reads whatever is there.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::LazyLock;

use lockstep_protocol::TextColumn;
use lockstep_store::Object;
use lockstep_store::outputs::{SUCCESS, digest_of_files};
use rayon::prelude::*;
use regex::Regex;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::paths::find;
use crate::error::if_readable;
use crate::file::InputFile;
use crate::listing::find::{FileSet, at_once, open};
use crate::listing::path_names::split_path;
use crate::reader::names::is_named_as_a_part;
use crate::reader::opened::Opened;
use crate::{Error, Result};

/// Hadoop's `.NAME.crc` has a header, and then four bytes for each block of the file.
const CRC_HEADER: &[u8] = b"crc\0\0\0\x02\0";
const CRC_BLOCK_BYTES: u64 = 512;
/// A committer names at most 100 files in `_SUCCESS`.
const MOST_MARKER_BYTES: u64 = 1 << 20;

/// Spark, Hadoop and Dask number their parts from 0. A job's own parts, which have just an extension, skip numbers.
static PART: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:(part-(?:[mr]-)?)([0-9]{5})(-[^/]*|\.gz|)|(part\.)([0-9]+)(\.parquet))$")
        .expect("it is valid")
});

static PART_NUMBER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("^part-(?:[mr]-)?[0-9]{5,}|(?:^|[-_.])0[0-9]{4,}").expect("it is valid"));

/// Returns a path without the number of its part, which the parts of one write to one folder have in common.
pub(in crate::listing) fn write_of(path: &str) -> String {
    let (folder, name) = split_path(path);
    format!("{folder}{}", PART_NUMBER.replace(name, "/"))
}

pub(in crate::listing) struct Gap {
    pub(in crate::listing) number: usize,
    /// Dask with PyArrow and Spark's RDDs write a file even for an empty partition. DataFrames do not, and MapReduce need not.
    is_a_loss: bool,
}

pub(in crate::listing) fn gap(set: &FileSet) -> Option<Gap> {
    let mut families = BTreeMap::<_, (BTreeSet<usize>, bool)>::new();
    for file in set.files.iter().filter(|_| set.url == set.root) {
        let Some((_, [start, number, end])) = PART.captures(&file.path).map(|it| it.extract()) else {
            continue;
        };
        let (numbers, writes_all) = families.entry(start).or_default();
        numbers.extend(number.parse::<usize>());
        *writes_all |= !end.starts_with('-') && (["part-", "part."].contains(&start) || file.bytes == 0);
    }
    // One partition of a dataset has only the parts with rows for it.
    let is_a_partition = split_path(set.root.trim_end_matches('/')).1.contains('=');
    families.into_values().find_map(|(numbers, writes_all)| {
        // Somebody who names files alike by hand may count from 1.
        let first = usize::from(!numbers.contains(&0));
        let inner = (first..first + numbers.len()).find(|it| !numbers.contains(it));
        let number = inner.filter(|&it| it > first).or((first == 1).then_some(0))?;
        Some(Gap { number, is_a_loss: writes_all && inner.is_some() && !is_a_partition })
    })
}

pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    if set.url != set.root {
        return Ok(());
    }
    let folder = set.url.trim_end_matches('/');
    let refuse = |why: String| {
        Err(Error::BadInput(format!(
            "{why}; copy or write the folder again, or give '{folder}/*' to read what is there"
        )))
    };
    if let Some(Gap { number, .. }) = gap(set).filter(|gap| gap.is_a_loss)
        && !is_parquet_of_another_writer(set)?
    {
        return refuse(format!("{folder} has no part number {number}, although its writer leaves none out"));
    }
    let mut named = names_in_marker(set, all)?;
    for crc in all {
        let (folder, name) = split_path(&crc.path);
        let Some(name) = name.strip_prefix('.').and_then(|it| it.strip_suffix(".crc")) else { continue };
        match find(&set.files, &format!("{folder}{name}")) {
            Some(file) if is_cut_short(set, file, crc)? => {
                return refuse(format!("{} is cut short, as {} shows", set.url_of(file), set.url_of(crc)));
            }
            Some(_) => {}
            None => named.push(format!("{folder}{name}")),
        }
    }
    named.retain(|path| find(all, path).is_none());
    // A write of which nothing is left was removed on purpose. Without an id in its name, a part may be an earlier write's.
    let writes = LazyLock::new(|| HashSet::<_>::from_iter(set.files.iter().map(|file| write_of(&file.path))));
    let has_an_id = |path: &str| {
        PART.captures(split_path(path).1).is_some_and(|it| it.extract::<3>().1[2].starts_with('-'))
    };
    if let Some(path) = named.iter().find(|path| has_an_id(path) && writes.contains(&write_of(path))) {
        return refuse(format!(
            "{} is missing, although it was written with the other parts",
            set.url_at(path)
        ));
    }
    if differs_from_receipt(set, all)? {
        return refuse(format!(
            "the parts in {folder} are not those that its job wrote, so one is missing, cut or edited"
        ));
    }
    Ok(())
}

/// With another engine than PyArrow, such as fastparquet, Dask may write no file for an empty partition.
fn is_parquet_of_another_writer(set: &FileSet) -> Result<bool> {
    let is_of_dask = |file: &&Object| file.path.starts_with("part.") && file.bytes > 0;
    let Some(part) = set.files.iter().find(is_of_dask) else { return Ok(false) };
    let part = InputFile { is_glance: true, ..set.open()?.file(part) };
    Ok(matches!(Opened::read(&part, false)?, Opened::Parquet(footer) if !footer.is_by_pyarrow()))
}

/// A sign that the user may not read is no sign.
fn unless_unreadable<T>(set: &FileSet, read: lockstep_store::Result<T>) -> Result<Option<T>> {
    if_readable(read.map_err(|error| Error::from_store(&set.url, error)))
}

/// Hadoop's committers for buckets write JSON into `_SUCCESS`. This gives the files that it has directly in the folder.
fn names_in_marker(set: &FileSet, all: &[Object]) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Marker {
        filenames: Vec<String>,
    }
    if !find(all, SUCCESS).is_some_and(|marker| (1..=MOST_MARKER_BYTES).contains(&marker.bytes)) {
        return Ok(Vec::new());
    }
    let bytes = unless_unreadable(set, open(&set.root)?.get(SUCCESS))?.unwrap_or_default();
    let paths = serde_json::from_slice(&bytes).map_or(Vec::new(), |marker: Marker| marker.filenames);
    let direct = paths.iter().map(|path| split_path(path)).filter(|(folder, _)| !folder.contains('='));
    Ok(direct.map(|(_, name)| name.to_owned()).collect())
}

/// Whether the file has fewer blocks than checksums, and its last whole block is as it was. An edit would shift that.
fn is_cut_short(set: &FileSet, file: &Object, crc: &Object) -> Result<bool> {
    let place_of = |block: u64| CRC_HEADER.len() as u64 + 4 * block;
    let Some(last) = (file.bytes / CRC_BLOCK_BYTES).checked_sub(1) else {
        return Ok(file.bytes == 0 && crc.bytes > place_of(0));
    };
    if crc.bytes <= place_of(file.bytes.div_ceil(CRC_BLOCK_BYTES)) {
        return Ok(false);
    }
    let (stores, mut block, mut recorded) = (set.open()?, Vec::new(), Vec::new());
    stores.file(file).read(last * CRC_BLOCK_BYTES..(last + 1) * CRC_BLOCK_BYTES, &mut block)?;
    for range in [0..place_of(0), place_of(last)..place_of(last + 1)] {
        unless_unreadable(set, open(&set.root)?.read_range(crc, range, &mut recorded))?;
    }
    let mut sum = flate2::Crc::new();
    sum.update(&block);
    Ok(recorded == [CRC_HEADER, &sum.sum().to_be_bytes()].concat())
}

/// A job labels its `_SUCCESS` with this. A copy may lack it.
#[derive(Deserialize)]
pub(in crate::listing) struct Receipt {
    /// This is a digest of the names and sizes of its parts.
    parts: u64,
    #[serde(default)]
    pub(in crate::listing) text_columns: Vec<TextColumn>,
}

fn receipt_in(set: &FileSet, folder: &str) -> Result<Option<Receipt>> {
    let label = unless_unreadable(set, open(folder)?.label(SUCCESS))?.unwrap_or_default();
    Ok(serde_json::from_slice(&label).ok().map(|(IgnoredAny, receipt)| receipt))
}

fn digest(set: &FileSet) -> u64 {
    digest_of_files(set.files.iter().map(|file| (file.path.as_str(), file.bytes)))
}

/// Returns, for each folder that has files of the `set`, its receipt if those are text as a job has written it.
pub(in crate::listing) fn receipts_of_text(set: &FileSet) -> Result<Vec<Option<Receipt>>> {
    let (urls, mut are_own) = (Vec::from_iter(set.with_whole_urls().map(|file| file.path)), BTreeMap::new());
    for (folder, name) in urls.iter().map(|url| split_path(url)) {
        *are_own.entry(folder).or_insert(true) &= is_own(name) && !name.ends_with(".parquet");
    }
    let look =
        |(folder, &is_own): (&&str, &bool)| if is_own { matching_receipt(set, folder) } else { Ok(None) };
    at_once(are_own.len(), || are_own.par_iter().map(look).collect())?
}

fn matching_receipt(set: &FileSet, folder: &str) -> Result<Option<Receipt>> {
    let Some(receipt) = receipt_in(set, folder)? else { return Ok(None) };
    let Some(mut whole) = if_readable(FileSet::find(folder))? else { return Ok(None) };
    whole.files.retain(|file| is_own(&file.path));
    Ok((digest(&whole) == receipt.parts).then_some(receipt))
}

/// Whether a job names its parts so.
fn is_own(name: &str) -> bool {
    is_named_as_a_part(&format!("/{name}"))
        && name.split_once('.').is_some_and(|(_, ending)| ["parquet", "tsv", "csv"].contains(&ending))
}

fn differs_from_receipt(set: &FileSet, all: &[Object]) -> Result<bool> {
    if find(all, SUCCESS).is_none() || !set.files.iter().all(|file| is_own(&file.path)) {
        return Ok(false);
    }
    Ok(receipt_in(set, &set.root)?.is_some_and(|receipt| receipt.parts != digest(set)))
}
