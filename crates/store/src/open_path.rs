//! A directory that is reached through a descriptor, so that it stays on one disk whatever is mounted or unmounted.

use std::fs::{self, File};
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use crate::url::join;

pub(crate) struct OpenPath {
    pub descriptor: File,
    /// The way from there to the directory, which is empty if that could be opened itself.
    rest: String,
}

impl OpenPath {
    /// Opens a directory, or else the nearest one above it that exists and that this user may reach.
    pub fn nearest(directory: &Path) -> io::Result<OpenPath> {
        let mut folder = directory;
        loop {
            match open(folder) {
                Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => {
                    folder = folder.parent().ok_or(error)?
                }
                opened => {
                    let rest = directory.strip_prefix(folder).expect("it is above").to_string_lossy().into();
                    return Ok(OpenPath { descriptor: opened?, rest });
                }
            }
        }
    }

    /// Opens the directory itself, which may have come since. Each call would otherwise follow the rest of the way anew.
    pub fn exact(self) -> io::Result<OpenPath> {
        if self.rest.is_empty() {
            return Ok(self);
        }
        Ok(OpenPath { descriptor: open(self.link().as_ref())?, rest: String::new() })
    }

    /// Returns a path that begins with the descriptor's link in `/proc`, which makes each system call the equal of its `*at` form.
    pub fn link(&self) -> String {
        join(&self.own_link(), &self.rest)
    }

    pub fn real_path(&self) -> io::Result<PathBuf> {
        Ok(fs::read_link(self.own_link())?.join(&self.rest))
    }

    fn own_link(&self) -> String {
        format!("/proc/self/fd/{}", self.descriptor.as_raw_fd())
    }
}

fn open(directory: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags((OFlags::PATH | OFlags::DIRECTORY).bits() as i32).open(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_comes_late_is_held_as_firmly_as_one_that_was_there() {
        let outer = tempfile::tempdir().unwrap();
        let place = outer.path().join("place");
        let above = OpenPath::nearest(&place).unwrap();
        fs::create_dir_all(place.join("token")).unwrap();
        let held = above.exact().unwrap();
        fs::rename(&place, outer.path().join("moved")).unwrap();
        assert!(Path::new(&held.link()).join("token").exists());
    }
}
