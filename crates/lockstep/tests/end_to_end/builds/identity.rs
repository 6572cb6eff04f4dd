//! What changes a build's identity, and what does not. These tests run the build script's code on a copy of the workspace.

#[path = "../../../build/fingerprint.rs"]
mod fingerprint;

use std::fs;
use std::path::Path;

use lockstep_protocol::Build;

use self::fingerprint::Inputs;
use crate::support::Site;
use crate::support::scripts::in_repository;

/// No binary that users run contains these crates.
const UNSHIPPED: [&str; 2] = ["sim", "testkit"];

/// Copies what the Dockerfile copies.
fn copy_of_workspace() -> Site {
    let site = Site::new();
    let files = ["Cargo.toml", "Cargo.lock", "crates"].map(in_repository);
    assert!(site.program("cp").arg("-r").args(files).arg(".").status().unwrap().success());
    site
}

fn build_of(lockstep_crate: &Path, toolchain: &str) -> Build {
    Inputs::of(lockstep_crate).unwrap().fingerprint(toolchain).unwrap().parse().unwrap()
}

/// Returns the build that the copy has while this file has one more line.
fn build_with_edit(site: &Site, file: &str) -> Build {
    let original = fs::read_to_string(site.path(file)).unwrap();
    site.write(file, format!("{original}\n"));
    let build = build_of(&site.path("crates/lockstep"), "1.95.0");
    site.write(file, original);
    build
}

#[test]
fn a_change_in_any_shipped_crate_or_dependency_or_in_the_compiler_gives_another_build() {
    let site = copy_of_workspace();
    let original = build_of(&site.path("crates/lockstep"), "1.95.0");
    for name in site.names_in("crates") {
        let is_shipped = !UNSHIPPED.contains(&name.as_str());
        let edited = build_with_edit(&site, &format!("crates/{name}/src/lib.rs"));
        assert_eq!(edited.source != original.source, is_shipped, "{name}");
        let edited = build_with_edit(&site, &format!("crates/{name}/Cargo.toml"));
        assert_eq!(edited != original, is_shipped, "the manifest of {name}");
    }
    assert_ne!(build_with_edit(&site, "crates/engine/src/dense/rows.rs").source, original.source);

    let with_other_dependencies = [
        build_with_edit(&site, "Cargo.lock"),
        build_with_edit(&site, "Cargo.toml"),
        build_of(&site.path("crates/lockstep"), "1.96.0"),
    ];
    for build in with_other_dependencies {
        assert!(build.source == original.source && build != original, "{build} and {original}");
    }
}

#[test]
fn the_same_source_gives_the_same_build_in_any_folder_whatever_its_tests() {
    let site = copy_of_workspace();
    let original = build_of(Path::new(env!("CARGO_MANIFEST_DIR")), "1.95.0");
    assert_eq!(build_of(&site.path("crates/lockstep"), "1.95.0"), original);
    for test in ["crates/graph/src/tests.rs", "crates/engine/src/tests/mod.rs", "crates/sim/tests/seeds.rs"] {
        assert_eq!(build_with_edit(&site, test), original, "{test}");
    }
    // The command has this identity too, so Cargo has run the build script since the last edit.
    let version = site.lockstep("--version").succeeded().stdout;
    assert!(version.contains(&format!("(build {:08x}-", original.source)), "{version} is not {original}");
}
