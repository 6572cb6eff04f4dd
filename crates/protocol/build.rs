//! Derives the protocol's version from its source, so that nobody can forget to raise it.

use std::{env, fs, io, path::Path};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=src");
    let mut paths = fs::read_dir("src")?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "rs"));
    paths.sort();
    let source = paths.iter().map(fs::read_to_string).collect::<io::Result<String>>()?;
    let code = source.lines().map(str::trim).filter(|line| !line.starts_with("//"));
    // FNV-1a. The standard library's hash may differ from one compiler to the next.
    let mix = |hash: u32, byte: u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    let version = code.flat_map(str::bytes).fold(0x811c_9dc5, mix);
    let folder = env::var_os("OUT_DIR").expect("Cargo sets it");
    fs::write(Path::new(&folder).join("version.rs"), version.to_string())
}
