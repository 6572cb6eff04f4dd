//! Programs in the tests' Python environment: `target/venv`, which `scripts/test` makes, or the one that
//! `LOCKSTEP_TEST_VENV` names.

use std::path::{Path, PathBuf};

/// The path of a Python that has the packages in this crate's `requirements.txt`.
pub fn python() -> PathBuf {
    tool("python")
}

/// The path of SeaweedFS's one program.
pub fn weed() -> PathBuf {
    tool("weed")
}

fn tool(name: &str) -> PathBuf {
    let default = || Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/venv");
    let environment = std::env::var_os("LOCKSTEP_TEST_VENV").map_or_else(default, PathBuf::from);
    let path = environment.join("bin").join(name);
    assert!(
        path.exists(),
        "{} is missing: run scripts/test once, or set LOCKSTEP_TEST_VENV to a virtual environment with \
         crates/testkit/requirements.txt installed",
        path.display()
    );
    path
}
