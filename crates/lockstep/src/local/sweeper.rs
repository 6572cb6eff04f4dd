//! A private temporary folder that is removed even after SIGKILL.
//!
//! It belongs to a small process, the sweeper, which reads a pipe, the *lifeline*, that every user of
//! the folder holds open. The pipe ends when the last of them is gone, however they went, so nothing
//! can write to the folder while it is being removed.

use std::fs::{self, Permissions};
use std::io::{self, BufRead, BufReader, PipeWriter};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use lockstep_node::own_program;
use rayon::prelude::*;
use rustix::process::Pid;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::display;

pub struct Sweeper {
    pub pid: Pid,
    pub lifeline: PipeWriter,
}

/// Returns the folder's URL and its sweeper.
pub fn temporary_folder() -> Result<(String, Sweeper)> {
    let (pipe, lifeline) = io::pipe()?;
    // Its own process group spares it a SIGKILL that is sent to the whole of ours.
    let sweeper = own_program::command()
        .arg("sweep")
        .stdin(pipe)
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()
        .context("cannot start a process")?;
    let pid = Pid::from_child(&sweeper);
    let mut answer = BufReader::new(sweeper.stdout.expect("it was piped")).lines();
    let path = answer.next().context("there is no temporary folder; set TMPDIR to a place for one")??;
    Ok((lockstep_store::absolute_url(&path)?, Sweeper { pid, lifeline }))
}

/// The body of the sweeper. Children hold the lifeline as their standard output, so whatever they
/// print is passed on to standard error.
pub fn sweep() -> Result<()> {
    let _ignored = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    let private = Permissions::from_mode(0o700);
    let folder = tempfile::Builder::new().prefix("lockstep-").permissions(private).tempdir()?;
    display::result(folder.path().display())?;
    for line in io::stdin().lock().split(b'\n') {
        display::note(String::from_utf8_lossy(&line?));
    }
    if rayon::ThreadPoolBuilder::new().build_global().is_ok() {
        remove_files(folder.path());
    }
    Ok(folder.close()?)
}

/// On all cores, as freeing a large file's pages takes a while. Whatever is left shows in removing the folder.
fn remove_files(folder: &Path) {
    let entries: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().collect();
    entries.par_iter().for_each(|entry| match entry.file_type() {
        Ok(kind) if kind.is_dir() => remove_files(&entry.path()),
        _ => drop(fs::remove_file(entry.path())),
    });
}
