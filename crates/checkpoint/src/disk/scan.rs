//! Takes over the files that an earlier process has left.
//!
//! A directory that is locked, and anything that the disk fails to give, is tried again for as long as the worker lives. Until
//! then the worker reports that it is still scanning, so no leader takes its silence about a file for the file's absence.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use lockstep_store::start_thread;

use super::directory::{Directory, Location};
use super::{Files, KeptFile, Trailer, pauses, proves_loss};
use crate::keeper::Event;

/// Workers without names each take one directory at start-up. After this time they take those that nobody has come for.
const ORPHAN_DELAY: Duration = Duration::from_secs(2);

/// What the scan has yet to look at.
enum Unread {
    Scratch,
    Unlocked(PathBuf),
    Directory(Arc<Directory>),
    File(Arc<Directory>, PathBuf),
}

impl Files {
    /// Begins to scan the state directories, and returns at once.
    pub fn start(location: Location, tell: Box<dyn Fn(Event) + Send + Sync>) -> io::Result<Arc<Files>> {
        let files = Files::start_empty(location, tell)?;
        let scanner = Arc::downgrade(&files);
        start_thread("scan", move || scan(&scanner))?;
        Ok(files)
    }
}

fn scan(files: &Weak<Files>) {
    // These directories may belong to other workers without names.
    let mut others = Vec::new();
    read_all(files, vec![Unread::Scratch], &mut others);
    files.upgrade().inspect(|files| (files.tell)(Event::Scanned));
    if !others.is_empty() {
        thread::sleep(ORPHAN_DELAY);
        read_all(files, others, &mut Vec::new());
    }
}

fn read_all(files: &Weak<Files>, mut unread: Vec<Unread>, others: &mut Vec<Unread>) {
    let mut has_warned = false;
    for pause in pauses() {
        let (Some(files), mut failed) = (files.upgrade(), Vec::new()) else { return };
        while let Some(next) = unread.pop() {
            match files.space.call(0, || read(&files, &next, others)) {
                Ok(found) => unread.extend(found),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    if error.kind() != ErrorKind::WouldBlock && !std::mem::replace(&mut has_warned, true) {
                        let scratch = files.space.location.scratch.display();
                        tracing::warn!("cannot read the checkpoints in {scratch}: {error}; trying again");
                    }
                    failed.push(next);
                }
            }
        }
        if failed.is_empty() {
            return;
        }
        unread = failed;
        drop(files);
        thread::sleep(pause);
    }
}

/// Returns what lies within. A file that a crash has cut short is deleted.
fn read(files: &Arc<Files>, unread: &Unread, others: &mut Vec<Unread>) -> io::Result<Vec<Unread>> {
    let (space, location) = (&files.space, &files.space.location);
    let lock = |path: &PathBuf| Ok(Directory::lock(path.clone())?.map(|it| Unread::Directory(Arc::new(it))));
    match unread {
        Unread::Scratch if location.is_ephemeral => Ok(Vec::new()),
        Unread::Scratch if location.is_shared => {
            let mut paths = location.list()?;
            let own = paths.iter().enumerate().find_map(|(nth, path)| Some((nth, lock(path).ok()??)));
            let own = own.map(|(nth, directory)| (paths.swap_remove(nth), directory).1);
            others.extend(paths.into_iter().map(Unread::Unlocked));
            Ok(Vec::from_iter(own))
        }
        Unread::Scratch => Ok(location.list()?.into_iter().map(Unread::Unlocked).collect()),
        Unread::Unlocked(path) => lock(path).map(Vec::from_iter),
        Unread::Directory(directory) => {
            let paths = directory.files()?;
            directory.read_note().into_iter().for_each(|reached| (files.tell)(Event::ReachedBefore(reached)));
            Ok(paths.into_iter().map(|path| Unread::File(directory.clone(), path)).collect())
        }
        Unread::File(directory, path) => {
            match Trailer::read(&File::open(path)?) {
                Ok(trailer) => {
                    let file =
                        KeptFile::new(trailer, space.adopt(directory, path.clone(), trailer.file_bytes()));
                    files.insert(file).inspect(|file| files.announce_synced(file));
                }
                Err(error) if proves_loss(&error) => drop(space.adopt(directory, path.clone(), 0)),
                Err(error) => return Err(error),
            }
            Ok(Vec::new())
        }
    }
}
