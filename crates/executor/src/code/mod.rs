//! Fetches a user's compiled program from the store.
//!
//! The file has no name, so it needs no tidying. A binary lies on scratch, where only the pages in use take memory.
//! If that has little room or forbids execution, it lies in memory, as a library always does.

pub mod binary;
mod compatibility;
pub mod guard;
pub mod reexec;

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use lockstep_engine::{Error, Result, Scratch};
use lockstep_protocol::{Build, Code, CodeKind, FailureReason, Resources};
use lockstep_store::Store;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::member::{Assignment, Need};
use crate::memory;
use crate::storage::{failure, open_store};

/// A binary may take one part in this many of the scratch space that is free.
const SCRATCH_SHARE: u64 = 8;
/// This is enough of the code's start to tell which machines it is for.
const HEADER_BYTES: u64 = 64;

pub struct CodeFile(File);

impl CodeFile {
    /// Waits out an outage of the store.
    pub fn fetch(
        assignment: &Assignment,
        resources: &Resources,
        job_folder: &str,
        code: Code,
    ) -> Result<CodeFile> {
        let (store, path) = (open_store(resources)?, lockstep_store::code::path(job_folder, code.hash));
        let head =
            || store.head(&path).map_err(|error| failure::of_code(error, &path, &assignment.bad_sectors));
        let bytes = assignment.retry(Need::Essential, head)?.bytes;
        let fetch_to = |file| CodeFile::fetch_to(file, assignment, &store, &path, code, resources.build);
        if code.kind == CodeKind::Executable
            && Scratch::disk_bytes(&resources.scratch).is_ok_and(|(free, _)| bytes <= free / SCRATCH_SHARE)
            && let Ok(file) = fetch_to(unnamed_in(&resources.scratch))
        {
            return Ok(file);
        }
        memory::admit_code(resources, bytes)?;
        fetch_to(in_memory(&[]))
    }

    fn fetch_to(
        file: io::Result<File>,
        assignment: &Assignment,
        store: &Store,
        path: &str,
        code: Code,
        build: Build,
    ) -> Result<CodeFile> {
        let unfit = |error| {
            Error::FailureReason(FailureReason::Unfit(format!("cannot hold the program's code: {error}")))
        };
        let mut draft = CodeFile(file.map_err(unfit)?);
        assignment.retry(Need::Essential, || {
            loop {
                let mut written = draft.0.set_len(0).and_then(|()| draft.0.rewind());
                let append = |piece: &[u8]| {
                    if written.is_ok() {
                        written = draft.0.write_all(piece);
                    }
                };
                match store
                    .head(path)
                    .and_then(|it| lockstep_store::code::fetch(store, &it, code.hash, append))
                {
                    // A repeated submission writes the code again.
                    Err(lockstep_store::Error::Changed(_)) => assignment.check()?,
                    Err(error) => return Err(failure::of_code(error, path, &assignment.bad_sectors)),
                    Ok(()) => return written.map_err(unfit),
                }
            }
        })?;
        // A file cannot be run while it is open for writing.
        let file = CodeFile(File::open(draft.path()).map_err(unfit)?);
        drop(draft);
        let mut header = Vec::new();
        (&file.0).take(HEADER_BYTES).read_to_end(&mut header).map_err(unfit)?;
        if code.kind != CodeKind::Interpreted {
            compatibility::machine(&header).map_err(Error::fatal)?;
        }
        if code.kind == CodeKind::Executable {
            compatibility::source(&file.path(), build).map_err(Error::FailureReason)?;
        }
        Ok(file)
    }

    /// Valid in this process, for as long as `self` is.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

fn unnamed_in(folder: &Path) -> io::Result<File> {
    File::options().write(true).custom_flags(libc::O_TMPFILE).mode(0o700).open(folder)
}

fn in_memory(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("lockstep-program", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    file.rewind()?;
    Ok(file)
}
