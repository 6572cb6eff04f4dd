//! The traces that replacing or removing a file leaves on a disk.
//!
//! `mv`, `cp -p` and `rsync -a` keep a file's time of modification, but not its change time, nor that of its folder. A restore
//! leaves the same traces, so they raise a doubt and prove no change.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(crate) struct Traces {
    since_unix_seconds: f64,
    /// The job's store and output. A folder that holds one of them has not been exchanged, or that would be gone too.
    own_folders: Vec<PathBuf>,
}

impl Traces {
    pub fn since(since_unix_seconds: f64, own_folders: [&str; 2]) -> Traces {
        Traces { since_unix_seconds, own_folders: own_folders.iter().flat_map(fs::canonicalize).collect() }
    }

    /// Returns a place that may have changed, if the file, folder or glob at `url` may have had other `files`.
    pub fn find<'a>(&self, url: &str, files: impl Iterator<Item = &'a str>) -> Option<PathBuf> {
        let base = Path::new(url).ancestors().find(|it| it.exists())?;
        let mut way = BTreeSet::new();
        for file in files.map(Path::new) {
            if !self.is_old(fs::metadata(file)) {
                return Some(file.into());
            }
            add_way(file, &mut way);
        }
        let exchanged = way.into_iter().find(|step| !self.has_stayed(step));
        exchanged.or_else(|| self.find_below(base, &mut BTreeSet::new()))
    }

    /// A file may have left any folder in the input, even one that has none now.
    fn find_below(&self, folder: &Path, seen: &mut BTreeSet<(u64, u64)>) -> Option<PathBuf> {
        let state =
            fs::metadata(folder).ok().filter(|it| it.is_dir() && seen.insert((it.dev(), it.ino())))?;
        if !self.is_old(Ok(state)) {
            return Some(folder.into());
        }
        fs::read_dir(folder).ok()?.flatten().find_map(|entry| self.find_below(&entry.path(), seen))
    }

    /// Whether this name still stands for the same folder, link or file. A rename marks both it and its folder.
    fn has_stayed(&self, path: &Path) -> bool {
        let holds_own =
            || fs::canonicalize(path).is_ok_and(|it| self.own_folders.iter().any(|own| own.starts_with(&it)));
        self.is_old(fs::symlink_metadata(path))
            || path.parent().is_none_or(|parent| self.is_old(fs::metadata(parent)))
            || !path.is_symlink() && holds_own()
    }

    fn is_old(&self, state: io::Result<Metadata>) -> bool {
        state.is_ok_and(|it| it.ctime() as f64 + it.ctime_nsec() as f64 / 1e9 <= self.since_unix_seconds)
    }
}

/// Adds every name that is looked up on the way to this path.
fn add_way(path: &Path, way: &mut BTreeSet<PathBuf>) {
    for step in path.ancestors().filter(|it| it.file_name().is_some()) {
        if way.insert(step.into())
            && let Ok(target) = fs::read_link(step)
        {
            add_way(&step.with_file_name(target), way);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const BEFORE: &str = "mkdir -p store in/v1/links/day1 in/v1/links/day2 in/v2/links/day1 in/more; \
        touch in/v1/links/day1/a.tsv in/v1/links/day1/b.tsv in/v1/links/day2/a.tsv in/v2/links/day1/a.tsv older; \
        ln -s v1 in/stable; ln -s ../in/stable in/current; touch start";

    /// Returns whether the `change` leaves a doubt about the input at `url`.
    fn is_doubted(url: &str, change: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| format!("{}/{name}", folder.path().display());
        // The disk's clock is coarse, so the change waits for its next tick.
        let script = format!("{BEFORE}; until touch tick && [ tick -nt start ]; do :; done; {change}");
        assert!(Command::new("bash").args(["-ec", &script]).current_dir(&folder).status().unwrap().success());
        let start = fs::metadata(path("start")).unwrap();
        let traces = Traces::since(
            start.ctime() as f64 + start.ctime_nsec() as f64 / 1e9,
            [&path("store"), "s3://bucket/out"],
        );
        traces.find(&path(url), [&*path("in/current/links/day1/a.tsv")].into_iter()).is_some()
    }

    #[test]
    fn an_input_is_doubted_if_any_file_or_anything_on_the_way_to_it_has_been_exchanged() {
        for change in [
            "mv older in/v1/links/day1/a.tsv",
            "ln -sfn v2 in/current",
            "ln -sfn v2 in/stable",
            "mv in/v1 in/v0; mv in/v2 in/v1; touch in/v1/note",
            "mv in lost; cp -a lost in",
        ] {
            for url in ["in/current/links/day1/a.tsv", "in/current/links", "in/current/links/*/*.tsv"] {
                assert!(is_doubted(url, change), "{url} after {change}");
            }
        }
    }

    #[test]
    fn only_a_folder_or_a_glob_is_doubted_if_a_file_has_left_it() {
        for change in ["rm in/v1/links/day1/b.tsv", "rm in/v1/links/day2/a.tsv", "rm -r in/v1/links/day2"] {
            assert!(is_doubted("in/current/links", change) && is_doubted("in/current/links/*/*.tsv", change));
            assert!(!is_doubted("in/current/links/day1/a.tsv", change));
        }
    }

    #[test]
    fn work_beside_an_input_raises_no_doubt() {
        for change in ["touch in/more/c.tsv", "touch in/v1/ranks", "mv store lost; cp -a lost store"] {
            assert!(!is_doubted("in/current/links/*/*.tsv", change), "{change}");
        }
    }
}
