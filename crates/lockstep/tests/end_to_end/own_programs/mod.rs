//! Users' own programs, in Rust and Python, on clusters that have never heard of them.

mod faults;
mod model;
pub mod python;
mod python_client;
mod shipping;

use std::path::{Path, PathBuf};

use crate::support::{Process, Site};

/// One of this crate's example targets.
pub fn binary(name: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_BIN_EXE_lockstep")).with_file_name("examples").join(name);
    assert!(path.exists(), "{name} is not built; try `cargo build --examples`");
    path
}

pub fn spawn(site: &Site, binary: &Path, line: &str) -> Process {
    let mut command = site.program(binary);
    command.args(line.split_whitespace());
    Process::spawn(command)
}
