//! Fetches a user's compiled program from the store.
//!
//! The file lives in memory and has no name, so it needs no tidying, and no folder that allows execution.

pub mod binary;
mod compatibility;
pub mod guard;
pub mod reexec;

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use lockstep_engine::{Error, Result};
use lockstep_protocol::{Code, CodeKind, FailureReason, Resources};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::member::{Assignment, Need};
use crate::storage::{failure, open_store};

pub struct CodeFile(File);

impl CodeFile {
    /// Waits out an outage of the store.
    pub fn fetch(
        assignment: &Assignment,
        resources: &Resources,
        job_folder: &str,
        code: Code,
    ) -> Result<CodeFile> {
        let store = open_store(resources)?;
        let explain = |error| failure::of_code(error, lockstep_store::code::path(job_folder, code.hash));
        let get = || lockstep_store::code::fetch(&store, job_folder, code.hash).map_err(explain);
        let bytes = assignment.retry(Need::Essential, get)?;
        compatibility::machine(&bytes).map_err(Error::fatal)?;
        let unfit = |error| {
            Error::FailureReason(FailureReason::Unfit(format!("cannot hold the program's code: {error}")))
        };
        let file = CodeFile(in_memory(&bytes).map_err(unfit)?);
        if code.kind == CodeKind::Executable {
            compatibility::source(&file.path(), resources.build).map_err(Error::FailureReason)?;
        }
        Ok(file)
    }

    /// Valid in this process, for as long as `self` is.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

fn in_memory(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("lockstep-program", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    file.rewind()?;
    Ok(file)
}
