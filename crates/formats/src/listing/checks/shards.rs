//! Files whose names say how many there are, as `edges-00002-of-00016.csv` from Beam or Hugging Face does.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use lockstep_store::Object;
use regex::Regex;

use crate::listing::find::FileSet;
use crate::{Error, Result};

static SHARD: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^(.*)-[0-9]{3,}-of-([0-9]{3,})([^/0-9][^/]*)?$").expect("it is valid"));

/// What the names of one writer's shards share: their start, the number of shards, and their end.
fn family(path: &str) -> Option<(&str, u64, &str)> {
    let parts = SHARD.captures(path)?;
    Some((parts.get(1)?.as_str(), parts[2].parse().ok()?, parts.get(3).map_or("", |end| end.as_str())))
}

/// A glob may select some of the shards, so they are counted among `all` objects.
pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    let mut counts = BTreeMap::new();
    for family in all.iter().filter_map(|object| family(&object.path)) {
        *counts.entry(family).or_insert(0) += 1;
    }
    for file in &set.files {
        if let Some(family @ (_, shards, _)) = family(&file.path)
            && let Some(found) = counts.get(&family).filter(|&&found| found < shards)
        {
            return Err(Error::BadInput(format!(
                "{} is one of {shards} files by its name, but only {found} are there; add the others, or rename \
                 these to read them alone",
                set.url_of(file)
            )));
        }
    }
    Ok(())
}
