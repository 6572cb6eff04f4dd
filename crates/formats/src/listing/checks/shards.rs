//! Files whose names say how many there are, as `edges-00002-of-00016.csv` from Beam or Hugging Face does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use lockstep_store::Object;
use regex::Regex;

use crate::file::extension;
use crate::listing::find::FileSet;
use crate::{Error, Result};

/// A hash of each shard's own may follow the count.
static SHARD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(.*/|)([^/]*)-([0-9]{3,6})-of-([0-9]{3,6})([^/0-9][^/]*|)$").expect("it is valid")
});

/// What the names of one writer's shards share: their start, the number of shards, and their extension.
type Family<'a> = (&'a str, &'a str, String);

/// Returns a shard's family, its folder, its number and the end of its name.
fn shard(path: &str) -> Option<(Family<'_>, &str, usize, &str)> {
    let (_, [folder, start, number, count, end]) = SHARD.captures(path)?.extract();
    (number.len() == count.len()).then_some((
        (start, count, extension(path)),
        folder,
        number.parse().ok()?,
        end,
    ))
}

/// A glob may select some of the shards, so they are counted among `all` objects.
pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    let mut families = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for (family, folder, number, _) in all.iter().filter_map(|object| shard(&object.path)) {
        families.entry(family).or_default().entry(folder).or_default().insert(number);
    }
    // Folders that have no number in common share one set of shards. Otherwise each has a set of its own.
    families.retain(|(_, count, _), folders| {
        let numbers = BTreeSet::from_iter(folders.values().flatten());
        Ok(numbers.len()) != count.parse()
            || numbers.len() != folders.values().map(BTreeSet::len).sum::<usize>()
    });
    for file in &set.files {
        let Some((family @ (start, count, _), folder, _, end)) = &shard(&file.path) else { continue };
        let Some(found) = families.get_mut(family).and_then(|folders| folders.remove(folder)) else {
            continue;
        };
        let (shards, width) = (count.parse().expect("it has a few digits"), count.len());
        // Unlike that in `top-100-of-500.csv`, the number of a first shard is padded with zeros.
        if found.len() >= shards || found.iter().all(|number| number.to_string().len() == width) {
            continue;
        }
        let (first, would_read) = (usize::from(found.contains(&shards)), set.would_read()?);
        let mut missing = (first..first + shards).filter(|number| !found.contains(number));
        if missing.any(|number| would_read(&format!("{folder}{start}-{number:0width$}-of-{count}{end}"))) {
            return Err(Error::BadInput(format!(
                "{} is one of {shards} files by its name, but only {} are there; add the others, or give a glob \
                 that matches only the numbers of these",
                set.url_of(file),
                found.len()
            )));
        }
    }
    Ok(())
}
