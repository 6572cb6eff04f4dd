//! Derives the identity of this build, by which a cluster keeps workers that differ out of each other's jobs.
//!
//! The script belongs to this crate because every other lies below it. Any edit compiles this crate again anyway,
//! whereas a script lower down would make each edit compile all crates.

mod fingerprint;

use std::path::Path;
use std::process::Command;
use std::{env, io};

use fingerprint::Inputs;

fn main() -> io::Result<()> {
    let variable = |name| env::var(name).expect("Cargo sets it");
    let inputs = Inputs::of(Path::new(&variable("CARGO_MANIFEST_DIR")))?;
    for path in inputs.sources.values().chain(inputs.manifests.values()) {
        println!("cargo::rerun-if-changed={}", path.display());
    }
    // The standard library is a dependency too: the order in which an unstable sort leaves ties may change with it.
    let rustc = Command::new(variable("RUSTC")).arg("--version").output()?.stdout;
    let rustc = String::from_utf8_lossy(&rustc);
    let release = rustc.split_whitespace().nth(1).expect("rustc prints its version");
    let (endian, width) = (variable("CARGO_CFG_TARGET_ENDIAN"), variable("CARGO_CFG_TARGET_POINTER_WIDTH"));
    println!(
        "cargo::rustc-env=LOCKSTEP_BUILD={}",
        inputs.fingerprint(&format!("{release} {endian} {width}"))?
    );
    Ok(())
}
