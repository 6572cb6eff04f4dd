//! Writing a file so that it appears whole or not at all.
//!
//! Until it is committed the file has a hidden name, which listings skip and a drop removes.

use std::fs::Permissions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use tempfile::NamedTempFile;

use super::directories::Directories;
use super::errors::io_error;
use super::owner;
use crate::Result;
use crate::backend::{Existing, Upload};

pub(super) const UNFINISHED_PREFIX: &str = ".lockstep-unfinished-";
/// Gathers small writes. Larger ones go straight to the file.
const BUFFER_BYTES: usize = 64 << 10;

pub(super) struct FileUpload {
    unfinished: BufWriter<NamedTempFile>,
    file: PathBuf,
    directories: Directories,
}

impl FileUpload {
    pub fn start(file: PathBuf, mut directories: Directories, mode: u32) -> Result<FileUpload> {
        let mut builder = tempfile::Builder::new();
        builder.prefix(UNFINISHED_PREFIX).rand_bytes(12).permissions(Permissions::from_mode(mode));
        let parent = directories.parent().to_owned();
        let unfinished = directories.make_for_new(|| builder.tempfile_in(&parent));
        let unfinished = unfinished.and_then(|it| owner::pass_on_file(it.as_file(), &parent).map(|()| it));
        let unfinished = unfinished.map_err(|error| io_error("write", &file, error))?;
        Ok(FileUpload { unfinished: BufWriter::with_capacity(BUFFER_BYTES, unfinished), file, directories })
    }

    pub fn commit(self, existing: Existing) -> Result<()> {
        let failed = |error| io_error("write", &self.file, error);
        let unfinished = self.unfinished.into_inner().map_err(|error| failed(error.into_error()))?;
        unfinished.as_file().sync_all().map_err(failed)?;
        let renamed = match existing {
            Existing::Replace => unfinished.persist(&self.file),
            Existing::Keep => unfinished.persist_noclobber(&self.file),
        };
        self.directories.settle(&self.file, renamed.map(drop).map_err(|failure| failure.error))
    }
}

impl Upload for FileUpload {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.unfinished.write_all(bytes).map_err(|error| io_error("write", &self.file, error))
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.commit(Existing::Replace)
    }
}
