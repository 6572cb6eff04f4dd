//! The disks that `/etc/fstab` lists for this machine.
//!
//! A disk that is away uncovers a folder that looks like any other, and may hold an old copy of every file that could prove
//! it. So only that table can tell. A [`Place`](crate::Place) asks it in every call.
//!
//! `--ignore-fstab` holds for the process that is given it, which calls [`ignore`] as it starts, and for the job that such a process
//! submits, whose places carry the choice to other machines.

mod missing;

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{env, io};

use parking_lot::Mutex;

pub use self::missing::{MissingDisks, Reach};
use crate::mounts::{self, unescape};
use crate::open_path::OpenPath;
use crate::{real_url, start_thread};

/// A process that [ignores](ignore) the table sets this variable for its children, which then do so too.
pub const IGNORE_VARIABLE: &str = "LOCKSTEP_PARENT_IGNORES_FSTAB";

/// A listed point may be named through a link on a mount that hangs. After this time it is taken as it is written.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);

static IS_IGNORED: LazyLock<AtomicBool> = LazyLock::new(|| env::var_os(IGNORE_VARIABLE).is_some().into());

/// The table as it was last read, and its lines. Following their links takes threads, so not every call does that.
static LAST_READ: Mutex<Option<(String, Arc<[Line]>)>> = Mutex::new(None);

/// Lets this process use every folder as it is, because its user has said that the table is stale.
pub fn ignore() {
    IS_IGNORED.store(true, Ordering::Relaxed);
}

/// Whether this process or its parent has been told to [`ignore`] the table.
pub fn is_ignored() -> bool {
    IS_IGNORED.load(Ordering::Relaxed)
}

/// Returns the text of the table, which is empty if this machine has none or this user may not read it.
fn read() -> io::Result<String> {
    use io::ErrorKind::{IsADirectory, NotFound, PermissionDenied};
    match fs::read("/etc/fstab") {
        Err(error) if matches!(error.kind(), NotFound | PermissionDenied | IsADirectory) => Ok(String::new()),
        table => Ok(String::from_utf8_lossy(&table?).into_owned()),
    }
}

/// A disk that should always be mounted.
struct Line {
    /// Its place in the table, from 1.
    number: usize,
    /// The real path at which it belongs.
    point: PathBuf,
    /// cloud-init writes a line for a disk that many kinds of machine never get.
    is_from_cloud_init: bool,
}

/// Returns the table's disks other than the root. `resolve` follows the links in each point that is not among the `mounted`.
fn lines(table: &str, mounted: &[PathBuf], resolve: fn(&str) -> Option<String>) -> Vec<Line> {
    let mut lines = Vec::from_iter((1..).zip(table.lines()).filter_map(Line::parse));
    // Each has its own thread, so one that hangs costs no other its turn.
    let (sender, real_paths) = mpsc::channel();
    for (index, line) in lines.iter().enumerate().filter(|(_, line)| line.is_missing(mounted)) {
        let (sender, point) = (sender.clone(), line.point.to_string_lossy().into_owned());
        start_thread("fstab", move || resolve(&point).map(|real| sender.send((index, real)))).ok();
    }
    drop(sender);
    let deadline = Instant::now() + LINK_TIMEOUT;
    while let Ok((index, real)) = real_paths.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        lines[index].point = real.into();
    }
    lines.retain(|line| line.point.parent().is_some());
    lines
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

    /// Whether its point is not among the `mounted`. A process in a `chroot` sees no mount at its root, and one without
    /// `/proc` sees none at all.
    fn is_missing(&self, mounted: &[PathBuf]) -> bool {
        self.point.parent().is_some() && !mounted.is_empty() && !mounted.contains(&self.point)
    }

    /// Whether this machine was probably never meant to have the disk.
    fn is_void(&self) -> bool {
        self.is_from_cloud_init && fs::read_dir(&self.point).is_ok_and(|mut names| names.next().is_some())
    }

    /// Whether a real path lies in the point. Temporary files do not count, if their folder lies in it too. They were written
    /// just now, by this command or by the Python package, so no disk can have others.
    fn covers(&self, path: &Path) -> bool {
        let is_temporary = || {
            let folder = env::temp_dir().to_str().and_then(|it| real_url(it).ok());
            folder.is_some_and(|it| Path::new(&it).starts_with(&self.point) && path.starts_with(it))
        };
        path.starts_with(&self.point) && !is_temporary()
    }

    /// Says that `what` needs this disk, and that it is missing.
    fn complaint(&self, what: &str) -> String {
        let (number, point) = (self.number, self.point.display());
        format!(
            "{what} needs the disk that line {number} of /etc/fstab lists for {point}, and nothing is mounted there"
        )
    }

    /// Whether a directory in the point lies on the same mount as the folder above the point.
    fn is_bare_at(&self, directory: &File) -> io::Result<bool> {
        let above = OpenPath::nearest(self.point.parent().unwrap_or(&self.point))?;
        let [own, outer] = [directory, &above.descriptor].map(|it| mounts::number_of(it.as_fd()));
        Ok(own.zip(outer).map_or_else(|| self.is_missing(&mounts::mounted()), |(own, outer)| own == outer))
    }
}

/// Returns the complaint about `what`, if that has been opened without a disk that is listed for it. The descriptor decides,
/// so no mount that comes or goes meanwhile can make the answer wrong.
pub(crate) fn find_missing_disk(what: &str, opened: &OpenPath) -> io::Result<Option<String>> {
    if is_ignored() {
        return Ok(None);
    }
    let (table, path) = (read()?, opened.real_path()?);
    let find_in = |lines: &[Line]| {
        for line in lines.iter().filter(|line| line.covers(&path)) {
            if line.is_bare_at(&opened.descriptor)? && !line.is_void() {
                return Ok(Some(line.complaint(what)));
            }
        }
        io::Result::Ok(None)
    };
    let known = LAST_READ.lock().as_ref().filter(|(text, _)| *text == table).map(|(_, lines)| lines.clone());
    if let Some(lines) = known
        && find_in(&lines)?.is_none()
    {
        return Ok(None);
    }
    let lines: Arc<[Line]> = lines(&table, &mounts::mounted(), |point| real_url(point).ok()).into();
    *LAST_READ.lock() = Some((table, lines.clone()));
    find_in(&lines)
}
