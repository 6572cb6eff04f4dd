//! A folder that must prove, in every call, that it is the one that is meant.
//!
//! A mount that vanishes leaves a plain directory, in which writes would succeed and objects would seem not to exist. A
//! look by name that is followed by a write by name can fall on either side of that moment. So each call opens the root,
//! finds its [`Anchor`] through that descriptor, and resolves every path from the same descriptor. The descriptor lasts for
//! one call only, so that the disk can still be unmounted. A copy of the folder has a copy of its anchor, so the descriptor may
//! also have to lie on the disk that [`fstab`] lists for it.
//!
//! Invariant: an anchored folder never makes its root, and without its anchor every call is an outage, whatever the error.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use super::errors::is_absence;
use super::{Folder, listing};
use crate::backend::{Backend, Existing, Upload};
use crate::open_path::OpenPath;
use crate::url::{join, split_url};
use crate::{Error, Object, Owned, Result, fstab, owned};

/// What tells a root from any other directory at its path.
pub(crate) enum Anchor {
    /// Nothing but its disk does, so a root that is missing there is empty.
    Disk,
    /// The root's own name is unique, so it is a token in the directory above, and that is the one to open.
    Name,
    /// The root holds a file at one of these paths, each of which is unique. The first is the one that users are told of.
    Tokens(Vec<String>),
    /// The root holds one of these small files, with the content that it had when this process first read it.
    Marks { paths: Vec<String>, hashes: Mutex<Vec<Option<u64>>> },
}

impl Anchor {
    pub fn of_marks(marks: &[&str]) -> Anchor {
        let paths = Vec::from_iter(marks.iter().map(|&mark| mark.to_owned()));
        if paths.is_empty() {
            Anchor::Name
        } else {
            Anchor::Marks { hashes: vec![None; paths.len()].into(), paths }
        }
    }

    fn find_in(&self, root: &Path) -> io::Result<()> {
        match self {
            Anchor::Disk => Ok(()),
            Anchor::Name => fs::metadata(root).map(drop),
            Anchor::Tokens(tokens) => {
                let mut looks = tokens.iter().map(|token| fs::symlink_metadata(root.join(token)).map(drop));
                let first = looks.next().unwrap_or(Ok(()));
                first.or_else(|error| looks.find(|it| it.is_ok()).unwrap_or(Err(error)))
            }
            Anchor::Marks { paths, hashes } => {
                // A mark that cannot be read, as for want of a descriptor, is not known to be gone.
                let mut failure = io::Error::from(ErrorKind::NotFound);
                let hash = |path: &String| match fs::read(root.join(path)) {
                    Err(error) if !is_absence(&error) => {
                        failure = error;
                        None
                    }
                    content => content.ok().map(|it| xxh3_64(&it)),
                };
                let (found, mut known) = (Vec::from_iter(paths.iter().map(hash)), hashes.lock());
                let is_first_look = known.iter().all(Option::is_none);
                if !found
                    .iter()
                    .zip(&*known)
                    .any(|(it, known)| it.is_some() && (is_first_look || it == known))
                {
                    return Err(failure);
                }
                known.iter_mut().zip(found).for_each(|(known, found)| *known = known.or(found));
                Ok(())
            }
        }
    }

    fn outage(&self, url: &str, error: &io::Error) -> Error {
        let cause = if error.kind() == ErrorKind::NotFound { String::new() } else { format!(" ({error})") };
        match self {
            _ if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) => {
                Error::unavailable(format!("{url} cannot be opened{cause}; raise the limit on open files"))
            }
            Anchor::Tokens(tokens) => Error::no_token(url, &join(url, &tokens[0]), &cause),
            _ if error.kind() == ErrorKind::PermissionDenied => Error::unavailable(format!(
                "{url} cannot be reached{cause}; check that it is mounted on this machine, and that the user who runs \
                 Lockstep here may enter the folders above it"
            )),
            _ if !is_absence(error) => Error::unavailable(format!(
                "{url} cannot be reached{cause}; check that it is mounted on this machine"
            )),
            _ => Error::unavailable(format!(
                "{url} is gone, or has been emptied or replaced{cause}; check that it is mounted on this machine"
            )),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Anchored {
    url: Arc<str>,
    anchor: Arc<Anchor>,
    heeds_fstab: bool,
}

/// The root, while it is open and known to be the right one.
struct OpenRoot {
    /// Its paths lead through the descriptor.
    folder: Folder,
    _opened: OpenPath,
}

impl Anchored {
    pub fn new(url: Arc<str>, anchor: Anchor) -> Anchored {
        Anchored { url, anchor: anchor.into(), heeds_fstab: false }
    }

    pub fn heeding_fstab(self) -> Anchored {
        Anchored { heeds_fstab: true, ..self }
    }

    fn open(&self) -> Result<OpenRoot> {
        let outage = |error| self.anchor.outage(&self.url, &error);
        let above = split_url(&self.url).filter(|_| matches!(*self.anchor, Anchor::Name));
        let (directory, name) = above.unwrap_or_else(|| (self.url.to_string(), String::new()));
        let opened = OpenPath::nearest(directory.as_ref()).map_err(outage)?;
        if self.heeds_fstab
            && let Some(complaint) = fstab::find_missing_disk(&self.url, &opened).map_err(outage)?
        {
            return Err(Error::no_disk(&complaint));
        }
        let opened =
            if matches!(*self.anchor, Anchor::Disk) { opened } else { opened.exact().map_err(outage)? };
        let link = join(&opened.link(), &name);
        self.anchor.find_in(link.as_ref()).map_err(outage)?;
        let is_closed_to_others = matches!(*self.anchor, Anchor::Marks { .. })
            || super::symlinks::is_of_a_client(Path::new(&*self.url));
        Ok(OpenRoot { folder: Folder::existing(link, is_closed_to_others), _opened: opened })
    }

    /// Makes an error name files as users know them. If the anchor has gone meanwhile, the error says nothing of them.
    fn explain(&self, root: &OpenRoot, error: Error) -> Error {
        let renamed = || error.map_message(|it| it.replace(&root.folder.url, self.url.trim_end_matches('/')));
        self.open().err().unwrap_or_else(renamed)
    }

    fn read<T>(&self, call: impl FnOnce(&Folder) -> Result<T>) -> Result<T> {
        let root = self.open()?;
        call(&root.folder).map_err(|error| self.explain(&root, error))
    }

    /// Makes a call whose success means nothing if the root was being deleted or replaced at the time.
    fn confirmed<T>(&self, call: impl FnOnce(&Folder) -> Result<T>) -> Result<T> {
        let outcome = self.read(call)?;
        self.open().map(|_| outcome)
    }
}

impl Backend for Anchored {
    fn get(&self, path: &str) -> Result<Bytes> {
        self.read(|it| it.get(path))
    }

    fn head(&self, path: &str) -> Result<Object> {
        self.read(|it| it.head(path))
    }

    fn peek(&self, path: &str, most_bytes: u64) -> Result<Bytes> {
        self.read(|it| it.peek(path, most_bytes))
    }

    fn read_range(&self, object: &Object, range: Range<u64>, into: &mut Vec<u8>) -> Result<()> {
        self.read(|it| it.read_range(object, range, into))
    }

    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        self.confirmed(|it| match *self.anchor {
            Anchor::Marks { .. } => {
                listing::list(&it.url, folder, &|path| path == folder || owned::must_be_listed(path))
            }
            _ => it.list(folder),
        })
    }

    fn list_from(&self, prefix: &str, is_wanted: &dyn Fn(&str) -> bool) -> Result<Vec<Object>> {
        self.confirmed(|it| it.list_from(prefix, is_wanted))
    }

    fn list_since(&self, folder: &str, least_name: &str) -> Result<Vec<Object>> {
        self.confirmed(|it| it.list_since(folder, least_name))
    }

    fn sample_names(&self, folder: &str, most: usize) -> Result<Vec<String>> {
        self.confirmed(|it| it.sample_names(folder, most))
    }

    fn put(&self, path: &str, content: Bytes, existing: Existing) -> Result<()> {
        self.confirmed(|it| it.put(path, content, existing))
    }

    fn create_private(&self, path: &str, content: Bytes) -> Result<()> {
        self.confirmed(|it| it.create_private(path, content))
    }

    fn make_private(&self, folder: &str) -> Result<()> {
        self.confirmed(|it| it.make_private(folder))
    }

    fn check_in_place(&self) -> Result<()> {
        self.open().map(drop)
    }

    fn check_trusted(&self, path: &str) -> Result<()> {
        self.read(|it| it.check_trusted(path))
    }

    fn check_output(&self, name: &str) -> Result<()> {
        self.read(|it| it.check_output(name))
    }

    fn make_staging(&self, staging: &str, output: &str) -> Result<()> {
        self.read(|it| it.make_staging(staging, output))
    }

    fn upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        let root = self.open()?;
        let upload = root.folder.upload(path).map_err(|error| self.explain(&root, error))?;
        Ok(Box::new(AnchoredUpload { upload, root, folder: self.clone() }))
    }

    fn publish(&self, from: &str, to: &str) -> Result<Option<String>> {
        self.confirmed(|it| it.publish(from, to))
    }

    fn unpublish(&self, eraser: &str, path: &str) -> Result<()> {
        self.confirmed(|it| it.unpublish(eraser, path))
    }

    fn put_labelled(&self, path: &str, label: &str) -> Result<()> {
        self.confirmed(|it| it.put_labelled(path, label))
    }

    fn label(&self, path: &str) -> Result<Bytes> {
        self.read(|it| it.label(path))
    }

    fn origin(&self, path: &str) -> Result<Option<String>> {
        self.read(|it| it.origin(path))
    }

    fn delete(&self, path: &str) -> Result<()> {
        self.confirmed(|it| it.delete(path))
    }

    fn delete_folder(&self, folder: &str) -> Result<()> {
        self.confirmed(|it| it.delete_folder(folder))
    }

    fn delete_own(&self, folder: &str, owned: Owned) -> Result<()> {
        self.confirmed(|it| it.delete_own(folder, owned))
    }

    fn remove_folder_if_empty(&self, folder: &str) -> Result<()> {
        self.read(|it| it.remove_folder_if_empty(folder))
    }
}

struct AnchoredUpload {
    /// It is declared before `root`, because dropping it removes a file by way of that descriptor.
    upload: Box<dyn Upload>,
    root: OpenRoot,
    folder: Anchored,
}

impl Upload for AnchoredUpload {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.upload.write(bytes).map_err(|error| self.folder.explain(&self.root, error))
    }

    fn finish(self: Box<Self>) -> Result<()> {
        let AnchoredUpload { upload, root, folder } = *self;
        upload.finish().map_err(|error| folder.explain(&root, error))?;
        folder.check_in_place()
    }
}
