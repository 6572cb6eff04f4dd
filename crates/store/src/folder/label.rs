//! The label of a file, which is an extended attribute.
//!
//! Some disks have no such attributes, and an output may hold no further file. There the label is a *note* beside the staged
//! file, which moves beside the output's folder when that file is published. A note begins with the version of its file, so it
//! says nothing of another that takes its place.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, XattrFlags};
use rustix::io::Errno;

use super::directories;
use super::errors::is_absence;
use super::listing::version;
use crate::claims::claims_folder;
use crate::object::MOST_LABEL_BYTES;

const ATTRIBUTE: &str = "user.lockstep";

pub(super) fn write(path: &Path, label: &str) -> io::Result<()> {
    let file = open(path)?;
    match rustix::fs::fsetxattr(&file, ATTRIBUTE, label.as_bytes(), XattrFlags::empty()) {
        Ok(()) => file.sync_all(),
        Err(_) if label.is_empty() => Ok(()),
        Err(_) => {
            // It may quote the job's files, and will lie outside the folder that guards the output.
            let mut note = File::options()
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(staged_note(path))?;
            note.write_all(format!("{}{label}", heading(&file.metadata()?)).as_bytes())?;
            note.sync_all()
        }
    }
}

/// Gives a file that has just been published the note of its source, if there is one.
pub(super) fn pass_on(source: &Path, target: &Path) -> io::Result<()> {
    let Some(note) = published_note(target).filter(|_| staged_note(source).exists()) else { return Ok(()) };
    match fs::rename(staged_note(source), &note) {
        // Another coordinator has moved it, or a sticky folder keeps another user's note from being replaced.
        Err(error) if is_absence(&error) || error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        moved => moved.and_then(|()| note.parent().map_or(Ok(()), directories::sync)),
    }
}

/// Returns no bytes if the file has no label.
pub(super) fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut label = [0; MOST_LABEL_BYTES];
    match rustix::fs::lgetxattr(path, ATTRIBUTE, &mut label) {
        Ok(length) => return Ok(label[..length].into()),
        Err(Errno::NODATA | Errno::NOTSUP | Errno::RANGE) => {}
        Err(error) => return Err(error.into()),
    }
    let is_file = |note: &PathBuf| fs::symlink_metadata(note).is_ok_and(|it| it.is_file());
    let Some(note) = published_note(path).filter(is_file) else { return Ok(Vec::new()) };
    let (heading, mut content) = (heading(&fs::symlink_metadata(path)?), Vec::new());
    open(&note)?.take((heading.len() + MOST_LABEL_BYTES) as u64).read_to_end(&mut content)?;
    Ok(content.strip_prefix(heading.as_bytes()).unwrap_or_default().into())
}

fn heading(file: &Metadata) -> String {
    format!("{}\n", version(file))
}

fn staged_note(file: &Path) -> PathBuf {
    format!("{}.label", file.display()).into()
}

fn published_note(file: &Path) -> Option<PathBuf> {
    let output = file.parent()?;
    Some(output.with_file_name(format!("{}-receipt", claims_folder(output.file_name()?.to_str()?))))
}

/// A stranger may have put a pipe or a link there.
fn open(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, rustix::fs::Mode::empty())?.into())
}
