//! Whatever a release has stored opens whole in every later one.
//!
//! `tests/releases/` holds what real builds of each release wrote. `scripts/record-release` adds one.

mod prepared;
mod stores;

use std::path::Path;
use std::process::Command;

/// `0.3.0` was recorded a few commits before that release, which is `1a85a6ee`.
const RELEASES: [&str; 7] = ["cfb7f4f", "2fdcd74", "8565f6d", "eff07101", "923f5424", "0.3.0", "1a85a6ee"];

const MIGRATED_RELEASES: [&str; 3] = ["cfb7f4f", "2fdcd74", "8565f6d"];

/// The stores of these are read as they are.
const RECENT_RELEASES: [&str; 4] = ["eff07101", "923f5424", "0.3.0", "1a85a6ee"];

/// Keeps the files' times, by which a job knows its input and output.
fn unpack(release: &str, folder: &Path) {
    let archive = format!("{}/tests/releases/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    assert!(tar.args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(folder).status().unwrap().success());
}
