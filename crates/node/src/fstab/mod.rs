//! Refuses a path on a disk that `/etc/fstab` lists and that is not mounted.
//!
//! A disk that is already away when the user types a command leaves a folder that looks like any other, so only that
//! table can tell. The check keeps no state, and treats input, output and store alike.

#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs};

use lockstep_protocol::{InputSpec, JobSpec};
use lockstep_store::{real_url, start_thread};

use crate::mounts::{self, Reach, unescape};

/// A listed point may be named through a link on a mount that hangs. After this time it is taken as it is written.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);

/// The table's lines whose disks are missing.
pub(crate) struct Fstab {
    missing: Vec<Line>,
    mounted: Vec<PathBuf>,
}

struct Line {
    number: usize,
    point: PathBuf,
    /// cloud-init writes a line for a disk that many kinds of machine never get.
    is_from_cloud_init: bool,
}

impl Fstab {
    pub fn of_this_machine() -> Fstab {
        let table = fs::read("/etc/fstab").unwrap_or_default();
        Fstab::new(&String::from_utf8_lossy(&table), mounts::mounted(), |point| real_url(point).ok())
    }

    fn new(table: &str, mounted: Vec<PathBuf>, resolve: fn(&str) -> Option<String>) -> Fstab {
        // A process in a `chroot` sees no mount at its root, and one without `/proc` sees none at all.
        let is_missing = |line: &Line| {
            line.point.parent().is_some() && !mounted.is_empty() && !mounted.contains(&line.point)
        };
        let mut missing = Vec::from_iter((1..).zip(table.lines()).filter_map(Line::parse).filter(is_missing));
        follow_links(&mut missing, resolve);
        missing.retain(is_missing);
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
        let counts = |line: &&Line| {
            reach.url.starts_with('/')
                && self.holds_part_of(&line.point, reach)
                && !(line.is_from_cloud_init && is_in_use(&line.point))
        };
        let Some(Line { number, point, .. }) = self.missing.iter().find(counts) else { return Ok(()) };
        Err(format!(
            "the {role} {} needs the disk that line {number} of /etc/fstab lists for {}, and nothing is mounted there; \
             mount it, or pass --ignore-fstab to use the folder as it is",
            reach.url,
            point.display()
        ))
    }

    /// Whether the disk that belongs at `point` would hold any of the files. Those on a further mount below it are elsewhere.
    fn holds_part_of(&self, point: &Path, reach: &Reach) -> bool {
        let below = || self.mounted.iter().filter(|it| it.starts_with(point));
        let is_on_it = |path: &PathBuf| {
            path.starts_with(point)
                && !below().any(|it| path.starts_with(it))
                && !is_temporary_in(point, path)
        };
        reach.tops().any(is_on_it) || (below().next().is_none() && reach.enters(point))
    }
}

impl Line {
    /// Returns nothing for a comment, for swap space, and for a disk that is mounted only on demand.
    fn parse((number, text): (usize, &str)) -> Option<Line> {
        let mut fields = text.split_ascii_whitespace();
        let (device, point) = (fields.next()?, unescape(fields.next()?));
        let options = Vec::from_iter(fields.nth(1).unwrap_or_default().split(','));
        let is_from_cloud_init = options.contains(&"comment=cloudconfig");
        (!device.starts_with('#') && point.is_absolute() && !options.contains(&"noauto")).then_some(Line {
            number,
            point,
            is_from_cloud_init,
        })
    }
}

/// Replaces each point by its real path, as `mount` does. Each has its own thread, so one that hangs costs no other its turn.
fn follow_links(lines: &mut [Line], resolve: fn(&str) -> Option<String>) {
    let (sender, real_paths) = mpsc::channel();
    for (index, line) in lines.iter().enumerate() {
        let (sender, point) = (sender.clone(), line.point.to_string_lossy().into_owned());
        start_thread("fstab", move || resolve(&point).map(|real| sender.send((index, real)))).ok();
    }
    drop(sender);
    let deadline = Instant::now() + LINK_TIMEOUT;
    while let Ok((index, real)) = real_paths.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        lines[index].point = real.into();
    }
}

fn is_in_use(point: &Path) -> bool {
    fs::read_dir(point).is_ok_and(|mut names| names.next().is_some())
}

/// Whether a path lies in the folder for temporary files, and that in the point. Such files were written just now, by
/// this command or by the Python package, so no disk can have others.
fn is_temporary_in(point: &Path, path: &Path) -> bool {
    let folder = env::temp_dir().to_str().and_then(|it| real_url(it).ok());
    folder.is_some_and(|it| Path::new(&it).starts_with(point) && path.starts_with(it))
}
