//! Runs scripts in a site, and finds those of the repository.

use std::path::{Path, PathBuf};

use super::{Process, Site};

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// With the `lockstep` under test on its path.
pub fn shell(site: &Site, script: &str) -> Process {
    let binaries = Path::new(env!("CARGO_BIN_EXE_lockstep")).parent().unwrap();
    // Setting PATH on the command itself would have it started by a fork.
    let mut command = site.program("env");
    let path = std::env::var("PATH").unwrap();
    command.arg(format!("PATH={}:{path}", binaries.display())).args(["sh", "-ec", script]);
    Process::spawn(command)
}

pub fn python(site: &Site, script: &str) {
    let mut command = site.program(lockstep_testkit::python());
    command.args(["-c", script]);
    Process::spawn(command).finish().succeeded();
}
