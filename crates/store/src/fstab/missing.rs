//! Refuses a path on a disk that is listed and not mounted.
//!
//! This check goes by names, before a command does anything. Whoever then uses the folder asks the table again in every call.

use std::path::{Path, PathBuf};

use super::{Line, lines, read};
use crate::{mounts, real_url};

/// The places from which a URL takes its files.
pub trait Reach {
    fn url(&self) -> &str;

    /// Returns the real paths at which the URL's files begin, or through which they are found.
    fn tops(&self) -> impl Iterator<Item = &PathBuf>;

    /// Whether the URL could have files in a folder that lies below one of its tops.
    fn enters(&self, folder: &Path) -> bool;
}

/// The table's lines whose disks are missing.
pub struct MissingDisks {
    missing: Vec<Line>,
    mounted: Vec<PathBuf>,
}

impl MissingDisks {
    pub fn of_this_machine() -> MissingDisks {
        MissingDisks::new(&read().unwrap_or_default(), mounts::mounted(), |point| real_url(point).ok())
    }

    /// `resolve` follows the links in each of the table's points that is not among the `mounted`.
    pub fn new(table: &str, mounted: Vec<PathBuf>, resolve: fn(&str) -> Option<String>) -> MissingDisks {
        let mut missing = lines(table, &mounted, resolve);
        missing.retain(|line| line.is_missing(&mounted));
        MissingDisks { missing, mounted }
    }

    /// The refusal names the URL by its `role`, such as "input".
    pub fn check(&self, role: &str, reach: &impl Reach) -> Result<(), String> {
        let counts =
            |line: &&Line| reach.url().starts_with('/') && self.holds_part_of(line, reach) && !line.is_void();
        let Some(line) = self.missing.iter().find(counts) else { return Ok(()) };
        let complaint = line.complaint(&format!("the {role} {}", reach.url()));
        Err(format!("{complaint}; mount it, or pass --ignore-fstab to use the folder as it is"))
    }

    /// Whether the line's disk would hold any of the files. Those on a further mount below it are elsewhere.
    fn holds_part_of(&self, line: &Line, reach: &impl Reach) -> bool {
        let below = || self.mounted.iter().filter(|it| it.starts_with(&line.point));
        let is_on_it = |path: &PathBuf| line.covers(path) && !below().any(|it| path.starts_with(it));
        reach.tops().any(is_on_it) || (below().next().is_none() && reach.enters(&line.point))
    }
}
