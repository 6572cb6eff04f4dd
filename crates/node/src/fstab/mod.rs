//! Refuses a path on a disk that `/etc/fstab` lists and that is not mounted.
//!
//! This check goes by names, before a command does anything, and also follows the links and the mounts within an input.
//! Whoever then uses a folder [asks the table again](lockstep_store::Store::heeding_fstab) in every call.

#[cfg(test)]
mod tests;

use std::path::PathBuf;

use lockstep_protocol::{InputSpec, JobSpec};
use lockstep_store::fstab::{self, Line};
use lockstep_store::real_url;

use crate::mounts::{self, Reach};

/// The table's lines whose disks are missing.
pub(crate) struct Fstab {
    missing: Vec<Line>,
    mounted: Vec<PathBuf>,
}

impl Fstab {
    pub fn of_this_machine() -> Fstab {
        Fstab::new(&fstab::read().unwrap_or_default(), mounts::mounted(), |point| real_url(point).ok())
    }

    fn new(table: &str, mounted: Vec<PathBuf>, resolve: fn(&str) -> Option<String>) -> Fstab {
        let mut missing = fstab::lines(table, &mounted, resolve);
        missing.retain(|line| line.is_missing(&mounted));
        Fstab { missing, mounted }
    }

    pub fn check_job(&self, store_url: &str, spec: &JobSpec) -> Result<(), String> {
        self.check_store(store_url)?;
        self.check("output", &Reach::of_folder(&spec.output))?;
        self.check_input(&spec.input)
    }

    pub fn check_store(&self, url: &str) -> Result<(), String> {
        self.check("store", &Reach::of_folder(url))
    }

    pub fn check_input(&self, input: &InputSpec) -> Result<(), String> {
        lockstep_formats::urls_of(input).iter().try_for_each(|url| self.check("input", &Reach::of_input(url)))
    }

    fn check(&self, role: &str, reach: &Reach) -> Result<(), String> {
        let counts =
            |line: &&Line| reach.url.starts_with('/') && self.holds_part_of(line, reach) && !line.is_void();
        let Some(line) = self.missing.iter().find(counts) else { return Ok(()) };
        let complaint = line.complaint(&format!("the {role} {}", reach.url));
        Err(format!("{complaint}; mount it, or pass --ignore-fstab to use the folder as it is"))
    }

    /// Whether the line's disk would hold any of the files. Those on a further mount below it are elsewhere.
    fn holds_part_of(&self, line: &Line, reach: &Reach) -> bool {
        let below = || self.mounted.iter().filter(|it| it.starts_with(&line.point));
        let is_on_it = |path: &PathBuf| line.covers(path) && !below().any(|it| path.starts_with(it));
        reach.tops().any(is_on_it) || (below().next().is_none() && reach.enters(&line.point))
    }
}
