//! A store in a folder, on a local disk or a shared mount.
//!
//! An object is written under a hidden name, synced, and renamed into place; then the directories that
//! lead to it are synced. Symbolic links are [followed](symlinks), and names are used as they are.

mod anchor;
mod directories;
mod errors;
mod label;
mod listing;
pub(crate) mod lists;
pub(crate) mod output;
mod owner;
mod removal;
mod rights;
mod root;
pub(crate) mod symlinks;
mod trust;
mod upload;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use rustix::fs::OFlags;
use rustix::io::Errno;

use crate::backend::{Backend, Existing, Upload, have_same_bytes};
use crate::url::join;
use crate::{Error, Object, Owned, Result, owned};
pub(crate) use anchor::{Anchor, Anchored};
use directories::Directories;
use errors::{io_error, is_absence, read_error};
pub use listing::leads_into_a_loop;
use listing::{describe, version};
use root::Root;
use upload::FileUpload;

/// The umask decides who may read the file, as for any other.
const ORDINARY_MODE: u32 = 0o666;
const PRIVATE_MODE: u32 = 0o600;

pub(crate) struct Folder {
    url: String,
    root: Arc<Root>,
}

impl Folder {
    /// A write makes the directory at `url` if it is missing.
    pub fn new(url: String) -> Folder {
        Folder { root: Root::new(url.clone().into()), url }
    }

    /// The directory at `url` exists and is durable, and no write makes it again.
    fn existing(url: String, is_closed_to_others: bool) -> Folder {
        Folder {
            root: Arc::new(Root {
                path: url.clone().into(),
                may_be_made: false,
                is_synced: true.into(),
                is_closed_to_others,
            }),
            url,
        }
    }

    fn file(&self, path: &str) -> PathBuf {
        join(&self.url, path).into()
    }

    fn directories_above(&self, file: &Path) -> Directories {
        Directories::down_to(file.parent().unwrap_or(file), &self.root)
    }

    /// Some FUSE mounts give two names of one file different inode numbers. They still agree on its time.
    fn is_link_to(&self, from: &str, to: &str) -> Result<bool> {
        let look = |path| {
            let file = self.file(path);
            fs::symlink_metadata(&file).map_err(|error| read_error(&file, error))
        };
        let (source, target) = (look(from)?, look(to)?);
        if (source.dev(), source.ino()) == (target.dev(), target.ino()) {
            return Ok(true);
        }
        let may_be_link = target.is_file() && version(&source) == version(&target);
        Ok(may_be_link && have_same_bytes(self, [from, to])?)
    }

    fn start_upload(&self, path: &str) -> Result<FileUpload> {
        let file = self.file(path);
        let directories = self.directories_above(&file);
        FileUpload::start(file, directories, self.root.restrict(ORDINARY_MODE))
    }
}

impl Backend for Folder {
    fn get(&self, path: &str) -> Result<Bytes> {
        let (file, mut content) = (self.file(path), Vec::new());
        let read = symlinks::open(&file, OFlags::empty())?.read_to_end(&mut content);
        read.map(|_| content.into()).map_err(|error| errors::content_error(&file, error))
    }

    fn head(&self, path: &str) -> Result<Object> {
        let file = self.file(path);
        let metadata = fs::metadata(&file).map_err(|error| read_error(&file, error))?;
        if !metadata.is_file() {
            return Err(Error::NotFound(format!("{} is not a regular file", file.display())));
        }
        Ok(describe(path.to_owned(), &metadata))
    }

    fn peek(&self, path: &str, most_bytes: u64) -> Result<Bytes> {
        self.head(path)?;
        let (file, mut start) = (self.file(path), Vec::new());
        let read = open_without_waiting(&file)?.take(most_bytes).read_to_end(&mut start);
        read.map(|_| start.into()).map_err(|error| read_error(&file, error))
    }

    fn read_range(&self, object: &Object, range: Range<u64>, into: &mut Vec<u8>) -> Result<()> {
        let path = self.file(&object.path);
        let failed = |error| read_error(&path, error);
        let file = open_without_waiting(&path)?;
        let outcome = append_range(&file, range, into);
        // Looking afterwards also catches a change in the middle of the read.
        let found = version(&file.metadata().map_err(failed)?);
        if found != object.version {
            return Err(Error::Changed(format!(
                "{}: its size and time are now {found}",
                Error::changed(&path.to_string_lossy())
            )));
        }
        outcome.map_err(|error| errors::content_error(&path, error))
    }

    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        // A hidden link that leads nowhere, such as an editor's lock, stands for no object.
        let is_hidden_link = |path: &str| {
            path.rsplit('/').next().is_some_and(|it| it.starts_with('.')) && self.file(path).is_symlink()
        };
        listing::list(&self.url, folder, &|path| {
            !is_hidden_link(path) && !owned::is_stray_among_beacons(path)
        })
    }

    fn list_from(&self, prefix: &str, is_wanted: &dyn Fn(&str) -> bool) -> Result<Vec<Object>> {
        let objects = listing::list(&self.url, "", is_wanted)?;
        symlinks::check_listed(Path::new(&self.url), objects.iter().map(|it| &*it.path), is_wanted)?;
        Ok(objects.into_iter().filter(|object| object.path.starts_with(prefix)).collect())
    }

    fn list_since(&self, folder: &str, least_name: &str) -> Result<Vec<Object>> {
        listing::list_since(&self.url, folder, least_name, &|path| !owned::is_stray_among_beacons(path))
    }

    fn sample_names(&self, folder: &str, most: usize) -> Result<Vec<String>> {
        listing::sample_names(&self.file(folder), most)
    }

    fn put(&self, path: &str, content: Bytes, existing: Existing) -> Result<()> {
        let mut upload = self.start_upload(path)?;
        upload.write(&content)?;
        upload.commit(existing)
    }

    fn create_private(&self, path: &str, content: Bytes) -> Result<()> {
        let file = self.file(path);
        let directories = self.directories_above(&file).with_private_parent();
        let mut upload = FileUpload::start(file, directories, PRIVATE_MODE)?;
        upload.write(&content)?;
        upload.commit(Existing::Keep)
    }

    fn make_private(&self, folder: &str) -> Result<()> {
        let directory = self.file(folder);
        let mut directories = Directories::down_to(&directory, &self.root).with_private_parent();
        let made = directories.make_for(|| fs::read_dir(&directory).map(drop));
        trust::close_if_unused(&directory);
        trust::check(&directory)?;
        directories.settle(&directory, made)
    }

    fn check_output(&self, name: &str) -> Result<()> {
        output::check(&self.file(name))
    }

    fn make_staging(&self, staging: &str, output: &str) -> Result<()> {
        output::make_staging(&self.file(staging), &self.file(output))
    }

    fn check_trusted(&self, path: &str) -> Result<()> {
        trust::check(&self.file(path))
    }

    fn upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        Ok(Box::new(self.start_upload(path)?))
    }

    fn publish(&self, from: &str, to: &str) -> Result<Option<String>> {
        self.head(from)?;
        let (source, file) = (self.file(from), self.file(to));
        let mut directories = self.directories_above(&file);
        let linked = directories.make_for(|| fs::hard_link(&source, &file));
        // A stranger may have made the folder since it was checked, and could then swap what is in it.
        if output::is_planted(directories.parent(), source.parent().unwrap_or(&source))? {
            return Err(Error::AlreadyExists(format!("{} lies in another user's folder", file.display())));
        }
        if linked.as_ref().is_err_and(|error| error.kind() != ErrorKind::AlreadyExists) {
            // The source may have gone since the check, and then not even a folder may stay.
            directories.remove_made();
            self.head(from)?;
        }
        match directories.settle(&file, linked) {
            Err(Error::AlreadyExists(_)) if self.is_link_to(from, to)? => {}
            outcome => outcome?,
        }
        label::pass_on(&source, &file).map_err(|error| io_error("label", &file, error))?;
        Ok(None)
    }

    fn unpublish(&self, eraser: &str, path: &str) -> Result<()> {
        self.head(eraser)?;
        let file = self.file(path);
        // A rename between two names of one file does nothing, so each has a place of its own.
        let erased = self.file(eraser).with_file_name(format!("erased-{:016x}", fastrand::u64(..)));
        settle_removal(&file, fs::rename(&file, erased))
    }

    fn put_labelled(&self, path: &str, label: &str) -> Result<()> {
        self.put(path, Bytes::new(), Existing::Replace)?;
        let file = self.file(path);
        label::write(&file, label).map_err(|error| io_error("write", &file, error))
    }

    fn label(&self, path: &str) -> Result<Bytes> {
        let file = self.file(path);
        label::read(&file).map(Bytes::from).map_err(|error| read_error(&file, error))
    }

    fn origin(&self, path: &str) -> Result<Option<String>> {
        Ok(Some(self.head(path)?.version))
    }

    fn delete(&self, path: &str) -> Result<()> {
        let file = self.file(path);
        settle_removal(&file, fs::remove_file(&file))
    }

    fn delete_folder(&self, folder: &str) -> Result<()> {
        let directory = self.file(folder);
        settle_removal(&directory, fs::remove_dir_all(&directory))
    }

    fn delete_own(&self, folder: &str, owned: Owned) -> Result<()> {
        let directory = self.file(folder);
        settle_removal(&directory, removal::remove_own(&directory, "", owned))
    }

    fn remove_folder_if_empty(&self, folder: &str) -> Result<()> {
        let directory = self.file(folder);
        match fs::remove_dir(&directory) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
            outcome => settle_removal(&directory, outcome),
        }
    }
}

/// The name may have become a pipe's since it was listed, and opening that would wait for a writer.
fn open_without_waiting(file: &Path) -> Result<File> {
    symlinks::open(file, OFlags::NONBLOCK)
}

/// Reads straight into the vector's spare capacity, which the caller has reserved.
fn append_range(file: &File, mut range: Range<u64>, into: &mut Vec<u8>) -> io::Result<()> {
    while !range.is_empty() {
        let room = &mut into.spare_capacity_mut()[..(range.end - range.start) as usize];
        let filled = rustix::io::pread(file, room, range.start).map(|(filled, _)| filled.len());
        match filled {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(filled_bytes) => {
                // SAFETY: `pread` initialised the first `filled_bytes` of the spare capacity.
                unsafe { into.set_len(into.len() + filled_bytes) };
                range.start += filled_bytes as u64;
            }
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Syncs even if the name was already gone: whoever removed it may have died before syncing.
fn settle_removal(path: &Path, outcome: io::Result<()>) -> Result<()> {
    let ignoring_absence = |outcome: io::Result<()>| match outcome {
        Err(error) if !is_absence(&error) => Err(io_error("delete", path, error)),
        _ => Ok(()),
    };
    ignoring_absence(outcome)?;
    ignoring_absence(path.parent().map_or(Ok(()), directories::sync))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_too_large_is_refused_and_a_full_disk_may_pass() {
        let error = |kind: ErrorKind| io_error("write", Path::new("/data/part"), kind.into());
        assert!(matches!(error(ErrorKind::FileTooLarge), Error::Refused(why) if why.contains("ulimit")));
        assert!(matches!(error(ErrorKind::StorageFull), Error::Unavailable(_)));
    }
}
