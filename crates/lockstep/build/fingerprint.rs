//! Finds the files that decide what the command does, and hashes them.
//!
//! Invariant: the result depends on those files' names within the workspace and on their contents. It does not depend
//! on the workspace's folder, on times, on the profile, or on tests and documents. So `cargo build`, `pip install`
//! and the Dockerfile give one build from one commit and compiler.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Paths, by a name that is the same wherever the workspace lies.
type Files = BTreeMap<String, PathBuf>;

#[derive(Default)]
pub struct Inputs {
    pub sources: Files,
    /// The crates' manifests, the workspace's manifest and its lock file.
    pub manifests: Files,
}

impl Inputs {
    /// Takes the folder of the `lockstep` crate.
    pub fn of(folder: &Path) -> io::Result<Inputs> {
        let mut inputs = Inputs::default();
        inputs.add_crate("lockstep", folder)?;
        // A vendored copy has no workspace. It can only go into a user's binary, of which the sources alone count.
        let workspace =
            ["Cargo.toml", "Cargo.lock"].map(|name| (name.to_owned(), folder.join("../..").join(name)));
        inputs.manifests.extend(workspace.into_iter().filter(|(_, path)| path.exists()));
        Ok(inputs)
    }

    /// Returns the text of a `lockstep_protocol::Build`.
    pub fn fingerprint(&self, toolchain: &str) -> io::Result<String> {
        Ok(format!("{:08x}-{:08x}", hash(&self.sources, "")?, hash(&self.manifests, toolchain)?))
    }

    fn add_crate(&mut self, name: &str, folder: &Path) -> io::Result<()> {
        let manifest = folder.join("Cargo.toml");
        if self.manifests.insert(format!("{name}/Cargo.toml"), manifest.clone()).is_some() {
            return Ok(());
        }
        self.add_sources(name, &folder.join("src"))?;
        for dependency in own_dependencies(&fs::read_to_string(manifest)?) {
            let vendored = folder.with_file_name(format!("lockstep-{dependency}"));
            let folder = if vendored.exists() { vendored } else { folder.with_file_name(dependency) };
            self.add_crate(dependency, &folder)?;
        }
        Ok(())
    }

    fn add_sources(&mut self, prefix: &str, folder: &Path) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
            if name.starts_with('.') || name == "tests" || name == "tests.rs" {
                continue;
            }
            if path.is_dir() {
                self.add_sources(&format!("{prefix}/{name}"), &path)?;
            } else if name.ends_with(".rs") {
                self.sources.insert(format!("{prefix}/{name}"), path);
            }
        }
        Ok(())
    }
}

/// Returns `engine` for each dependency such as `lockstep-engine`, other than those that only tests have.
fn own_dependencies(manifest: &str) -> Vec<&str> {
    let (mut section, mut found) = ("", Vec::new());
    for line in manifest.lines().map(str::trim) {
        if line.starts_with('[') {
            section = line;
        }
        // Cargo gives each dependency a section of its own when it vendors a crate.
        let prefix = if section == "[dependencies]" { "lockstep-" } else { "[dependencies.lockstep-" };
        found.extend(line.strip_prefix(prefix).and_then(|rest| rest.split(['.', ' ', '=', ']']).next()));
    }
    found
}

/// This is FNV-1a, because the standard library's hash may differ from one compiler to the next. It skips carriage
/// returns, which Git may add to a checkout.
fn hash(files: &Files, extra: &str) -> io::Result<u32> {
    let mut bytes = extra.as_bytes().to_vec();
    for (name, path) in files {
        bytes.extend(format!("\0{name}\0").bytes().chain(fs::read(path)?));
    }
    let mix = |hash: u32, byte: u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    Ok(bytes.into_iter().filter(|byte| *byte != b'\r').fold(0x811c_9dc5, mix))
}
