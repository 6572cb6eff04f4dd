//! Says so when a call to a folder does not return, since the thread that made it cannot, and abandons the call once the
//! folder has been mounted anew. A call that is only slow is never abandoned.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;
use std::{fs, thread};

use lockstep_store::calls::{self, FOLDER_CALLS};
use lockstep_store::real_url;

use crate::event_loop::spawn;
use crate::mounts::unescape;

/// Looks are counted, and not the clock's time, so that a pause of this process adds nothing.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const LOOKS_BEFORE_COMPLAINT: u32 = 5;
const LOOKS_BETWEEN_COMPLAINTS: u32 = 60;

/// The point of each mount, by its id. No id is given out again while a call hangs on its mount.
type Table = BTreeMap<u64, PathBuf>;

/// Watches for as long as the process lasts.
pub fn watch_hung_calls() -> io::Result<()> {
    let watch = || {
        let (mut before, mut looks) = (None, 0);
        let mut remounts = Remounts::default();
        loop {
            thread::sleep(LOOK_INTERVAL);
            remounts.look(&String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").unwrap_or_default()));
            let oldest = FOLDER_CALLS.oldest();
            looks = if oldest == before { looks + 1 } else { 0 };
            if let Some((_, url)) =
                oldest.as_ref().filter(|_| looks % LOOKS_BETWEEN_COMPLAINTS == LOOKS_BEFORE_COMPLAINT)
            {
                match FOLDER_CALLS.loss() {
                    Some(why) => tracing::warn!("{why}; start this process again"),
                    None => tracing::warn!(
                        "waiting for {url}, which has not answered for {looks} s; check its disk or its mount"
                    ),
                }
            }
            before = oldest;
        }
    };
    spawn("hung-calls", watch)
}

#[derive(Default)]
struct Remounts {
    /// As it was at the last look.
    table: Table,
    /// For each call, how often it has been seen, and the mounts on which it may have begun that have not been replaced since.
    calls: BTreeMap<u64, (u32, Rc<Table>)>,
}

impl Remounts {
    fn look(&mut self, mountinfo: &str) {
        let (places, now) = (FOLDER_CALLS.places(), parse(mountinfo));
        self.calls.retain(|number, _| places.contains_key(number));
        let mut recent = std::mem::replace(&mut self.table, now.clone());
        recent.extend(now.clone());
        let recent = Rc::new(recent);
        // While nothing is mounted in its place, a new try would only find a bare folder.
        let is_replaced =
            |(id, point): &(u64, PathBuf)| !now.contains_key(id) && now.values().any(|it| it == point);
        for (number, place) in places {
            let (looks, then) = self.calls.entry(number).or_insert_with(|| (0, recent.clone()));
            *looks += 1;
            if *looks < LOOKS_BEFORE_COMPLAINT || **then == now {
                continue;
            }
            let (replaced, others): (Table, Table) = Table::clone(then).into_iter().partition(is_replaced);
            // Following the links in the path may hang on another mount.
            if !replaced.is_empty() && spawn("remount", move || abandon(number, &place, &replaced)).is_ok() {
                *then = Rc::new(others);
            }
        }
    }
}

/// Abandons a call if its place lies on one of the `replaced` mounts.
fn abandon(number: u64, place: &str, replaced: &Table) {
    calls::if_abandoned(drop);
    if real_url(place).is_ok_and(|real| replaced.values().any(|point| Path::new(&real).starts_with(point))) {
        FOLDER_CALLS.abandon(
            number,
            format!("{place} has been mounted anew, and a call to the old mount has not returned"),
        );
    }
}

fn parse(mountinfo: &str) -> Table {
    let mount = |line: &str| {
        let mut fields = line.split(' ');
        Some((fields.next()?.parse().ok()?, unescape(fields.nth(3)?)))
    };
    mountinfo.lines().filter_map(mount).collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;
    use std::process::Command;
    use std::sync::mpsc;

    use lockstep_control::io::{Operation, StoreCall};
    use lockstep_store::Error;

    use super::*;
    use crate::operations::Operations;

    /// A pipe that nobody writes to stands in for a file on a dead mount.
    #[test]
    fn an_operation_that_hangs_is_answered_once_its_folder_has_been_mounted_anew() {
        let site = tempfile::tempdir().unwrap();
        let (point, link) = (site.path().canonicalize().unwrap().join("nas"), site.path().join("link"));
        fs::create_dir(&point).and_then(|()| symlink(&point, &link)).unwrap();
        assert!(Command::new("mkfifo").arg(point.join("file")).status().unwrap().success());
        let mut remounts = Remounts::default();
        let mut look = |mounts: &[(u64, &Path)]| {
            let line =
                |(id, point): &(u64, &Path)| format!("{id} 1 0:9 / {} rw - nfs a rw\n", point.display());
            remounts.look(&String::from_iter(mounts.iter().map(line)));
        };
        let other = Path::new("/elsewhere");
        look(&[(2, &point), (3, other)]);

        let (url, (sender, outcomes)) = (link.to_str().unwrap().to_owned(), mpsc::channel());
        let get = Operation::Store { place: url.into(), path: "file".into(), call: StoreCall::Get };
        Operations::default().start(get, move |outcome| drop(sender.send(outcome)));
        // Opening the other end returns once a call has begun.
        let _writer = fs::File::options().write(true).open(point.join("file")).unwrap();

        // The mount is taken away before the call is first seen. Another is replaced, which is none of its business.
        (0..2 * LOOKS_BEFORE_COMPLAINT).for_each(|_| look(&[(4, other)]));
        assert!(outcomes.recv_timeout(Duration::from_millis(300)).is_err());
        look(&[(4, other), (5, &point)]);
        let outcome = outcomes.recv_timeout(Duration::from_secs(60));
        assert!(matches!(outcome, Ok(Err(Error::Unavailable(why))) if why.contains("mounted anew")));
    }
}
