//! The times, owners and modes of a copy on a disk.
//!
//! Invariant: while root writes a copy, its top folder is root's alone. So the store's user cannot lead root astray with a link.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, fchown};
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::geteuid;

use super::destination::{Destination, Owner, check_empty, metadata, owner_of};
use crate::cluster::LOG_FOLDER;
use crate::owned::FIRST_ENTRY;
use crate::{Error, Object, Result, Store};

pub(super) struct Rights<'a> {
    store: &'a Store,
    copy: &'a Store,
    owner: Option<Owner>,
    /// If this process is root's, this user gets the files of the store's `owner`, or all files of a store without one.
    heir: Option<Owner>,
    /// The owner, the group and the mode that the top folder is to have again.
    former_top: Option<(u32, u32, u32)>,
}

impl<'a> Rights<'a> {
    /// Makes the copy's top folder, or checks that it can be trusted, and closes it to others.
    ///
    /// Root takes another user's folder only if that is the store's owner, or if it is the place of the store.
    pub fn take(store: &'a Store, to: &Destination<'a>) -> Result<Rights<'a>> {
        let (copy, url, owner, is_root) = (to.store, to.store.url(), owner_of(store), geteuid().is_root());
        let top = metadata(copy, "");
        let is_entitled =
            |it: &Owner| is_root && (to.is_restore || owner.is_some_and(|own| own.user == it.user));
        let taken = top.as_ref().and_then(Owner::unless_root).filter(is_entitled);
        // A mount may not let root own anything.
        taken.iter().for_each(|_| _ = chown(url, Some(0), None));
        let heir = taken.or(owner).or(to.former_owner.filter(|_| to.is_restore)).filter(|_| is_root);
        let mut rights = Rights { store, copy, owner, heir, former_top: None };
        let checked = copy.make_private("");
        let mode = metadata(copy, "").map(|it| it.mode() & 0o7777);
        let keeps_top = to.is_restore || taken.is_some();
        rights.former_top =
            top.zip(mode).filter(|_| keeps_top).map(|(top, mode)| (top.uid(), top.gid(), mode));
        let close = || {
            checked?;
            // The store may be private only by way of a folder above it.
            if copy.is_local() && (is_root || rights.former_top.is_none()) {
                fs::set_permissions(url, Permissions::from_mode(0o700))
                    .map_err(|it| cannot_stamp(url, it))?;
            }
            if taken.is_some() { check_empty(copy) } else { Ok(()) }
        };
        close().inspect_err(|_| _ = rights.give_back())?;
        // A backup stays closed even in a folder that was open.
        rights.former_top.iter_mut().filter(|_| !to.is_restore).for_each(|(.., mode)| *mode = 0o700);
        Ok(rights)
    }

    /// Gives a file its original's rights, and the time of the `listed` original. Retention and the versions of inputs go by the time.
    pub fn stamp_file(&self, path: &str, listed: Option<&Object>) -> Result<()> {
        let original = metadata(self.store, path);
        let time = listed.map(|file| {
            let exact = original.as_ref().and_then(|it| it.modified().ok());
            exact.unwrap_or(UNIX_EPOCH + Duration::from_secs(file.modified_unix_seconds))
        });
        let model = original.or_else(|| FIRST_ENTRY.iter().find_map(|path| metadata(self.store, path)));
        self.stamp(path, |copy| {
            time.map(|time| copy.set_modified(time)).transpose()?;
            self.imitate(copy, model.as_ref(), 0o600, 0o2777)
        })
    }

    /// Stamps the folders above these files, and then the top.
    pub fn finish(&self, files: &[Object]) -> Result<()> {
        let above = files.iter().flat_map(|it| it.path.match_indices('/').map(|(end, _)| &it.path[..end]));
        for folder in BTreeSet::from_iter(above).into_iter().rev() {
            let model = metadata(self.store, folder).or_else(|| metadata(self.store, LOG_FOLDER));
            self.stamp(folder, |copy| self.imitate(copy, model.as_ref(), 0o700, 0o2777))?;
        }
        match self.former_top {
            Some(_) => self.give_back(),
            None => {
                self.stamp("", |copy| self.imitate(copy, metadata(self.store, "").as_ref(), 0o700, 0o700))
            }
        }
    }

    /// Makes a top folder that root has taken what it was.
    pub fn give_back(&self) -> Result<()> {
        let Some((user, group, mode)) = self.former_top.filter(|_| geteuid().is_root()) else {
            return Ok(());
        };
        self.stamp("", |top| {
            if top.metadata()?.uid() != user {
                fchown(top, Some(user), Some(group))?;
            }
            top.set_permissions(Permissions::from_mode(mode))
        })
    }

    /// Without a `model`, the copy gets the `private_mode`.
    fn imitate(&self, copy: &File, model: Option<&Metadata>, private_mode: u32, mask: u32) -> io::Result<()> {
        let founder = self.owner.map_or(0, |owner| owner.user);
        let heir = self.heir.filter(|_| model.is_none_or(|model| model.uid() == founder));
        let user = heir.map(|heir| heir.user).or(model.map(Metadata::uid)).filter(|_| geteuid().is_root());
        let own_group = heir.filter(|_| self.owner.is_none()).map(|heir| heir.group);
        // A user can give a file only to a group of their own, and no other group must get its rights.
        let is_given = fchown(copy, user, own_group.or(model.map(Metadata::gid))).is_ok();
        let mask = if is_given && own_group.is_none() { mask } else { 0o700 };
        copy.set_permissions(Permissions::from_mode(model.map_or(private_mode, |model| model.mode() & mask)))
    }

    fn stamp(&self, path: &str, stamp: impl FnOnce(&File) -> io::Result<()>) -> Result<()> {
        let url = self.copy.url_of(path);
        if !self.copy.is_local() {
            return Ok(());
        }
        File::open(&url).and_then(|copy| stamp(&copy)).map_err(|error| cannot_stamp(&url, error))
    }
}

fn cannot_stamp(url: &str, error: io::Error) -> Error {
    Error::refused(format!("cannot set the time and rights of {url}: {error}"))
}
