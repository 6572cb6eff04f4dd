//! Programs such as users write: binaries in Rust, and libraries compiled from Python.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::scripts::in_repository;
use super::{Outcome, Process, Site};

/// One of this crate's example targets.
pub fn binary(name: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_BIN_EXE_lockstep")).with_file_name("examples").join(name);
    // `cargo test NAME` does not build examples, and workers refuse one that was built from an older source.
    let (bytes, build) = (fs::read(&path).unwrap_or_default(), env!("LOCKSTEP_BUILD").as_bytes());
    assert!(
        bytes.windows(build.len()).any(|text| text == build),
        "{name} is not built, or is out of date; use `scripts/test NAME`, or run `cargo build --examples` first"
    );
    path
}

pub fn spawn(site: &Site, binary: &Path, line: &str) -> Process {
    let mut command = site.program(binary);
    command.args(line.split_whitespace());
    Process::spawn(command)
}

#[track_caller]
pub fn with_package(mut command: Command) -> Outcome {
    command.env("LOCKSTEP_PYTHON", lockstep_testkit::python()).env("PYTHONPATH", in_repository("python"));
    Process::spawn(command).finish()
}

/// Makes `NAME.so` in the site.
pub fn compile(site: &Site, source: &Path, name: &str) {
    let mut command = site.program(lockstep_testkit::python());
    command.args(["-m", "lockstep.compile"]).arg(source).arg(format!("{name}.so"));
    with_package(command).succeeded();
}

pub fn compile_example(site: &Site, name: &str) {
    compile(site, &in_repository(&format!("examples/{name}.py")), name);
}
