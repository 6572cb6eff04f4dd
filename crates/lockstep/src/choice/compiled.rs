//! Programs in files: `FILE.py`, which is compiled here on the client, and `FILE.so`, which already was.
//!
//! Either is loaded and given its options before it is submitted, so that a mistake starts no job.

use std::collections::BTreeMap;
use std::env;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use lockstep_native::Library;
use lockstep_protocol::{Code, CodeKind, ProgramSpec};

use crate::args;
use crate::choice::ChosenProgram;

/// How `lockstep.compile` exits when it has said what is wrong with the program.
const REFUSED: i32 = 2;
/// These scripts tell why a compilation has failed. They exit with this for "no", since any exception gives 1.
const DENIED: i32 = 3;
const IS_RECENT: &str = "import sys; sys.exit(3 * (sys.version_info < (3, 11)))";
const HAS_COMPILER: &str = "import sys, importlib.util as it; sys.exit(3 * (not it.find_spec('lockstep')))";

pub fn is_file(program: &str) -> bool {
    program.ends_with(".py") || program.ends_with(".so")
}

pub fn choose(file: &Path, parameters: BTreeMap<String, String>) -> Result<ChosenProgram, String> {
    let (library, bytes) = load(file)?;
    let usage = library
        .check(parameters.clone())
        .and_then(args::refuse_shadowed)
        .map_err(|why| format!("{}: {why}", file.display()))?;
    let code = Code { kind: CodeKind::Library, hash: lockstep_store::code::hash(&bytes) };
    let spec = ProgramSpec { name: library.name().into(), parameters, code: Some(code) };
    Ok(ChosenProgram { spec, usage, code: Some(bytes.into()) })
}

/// Returns the library and its bytes.
pub fn load(file: &Path) -> Result<(Library, Vec<u8>), String> {
    let unreadable = |error| format!("{} cannot be read: {error}", file.display());
    file.metadata().map_err(unreadable)?;
    let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
    let folder = folder.map_err(|error| format!("no temporary folder can be made: {error}"))?;
    let mut path = file.to_owned();
    if file.extension().is_some_and(|extension| extension == "py") {
        path = folder.path().join("program.so");
        compile(file, &path)?;
    }
    Ok((Library::open(&path)?, std::fs::read(&path).map_err(unreadable)?))
}

fn compile(source: &Path, library: &Path) -> Result<(), String> {
    let python = python();
    let advice = "install lockstep's Python package with pip, or set LOCKSTEP_PYTHON to a Python that has it";
    // Without `-P`, Python would import any file of the working folder in place of the module of that name.
    let output = Command::new(&python)
        .args(["-P", "-m", "lockstep.compile"])
        .args([source, library])
        .stdin(Stdio::null())
        .output()
        .map_err(|error| format!("{} cannot be started: {error}; {advice}", python.display()))?;
    let said = String::from_utf8_lossy(&output.stderr);
    match output.status.code() {
        Some(0) => Ok(()),
        _ if denies(&python, &["-c", IS_RECENT]) => {
            Err(format!("{} is older than Python 3.11; {advice}", python.display()))
        }
        Some(REFUSED) => Err(said.trim_end().into()),
        _ if denies(&python, &["-P", "-c", HAS_COMPILER]) => {
            Err(format!("{} has no lockstep package to compile with; {advice}", python.display()))
        }
        _ => Err(format!("compiling {} failed ({}):\n{}", source.display(), output.status, said.trim_end())),
    }
}

fn denies(python: &Path, question: &[&str]) -> bool {
    Command::new(python).args(question).output().is_ok_and(|it| it.status.code() == Some(DENIED))
}

/// pip installs this binary beside the Python of its environment, which need not be the one on the path.
fn python() -> PathBuf {
    let beside = || Some(env::current_exe().ok()?.with_file_name("python")).filter(|python| python.exists());
    env::var_os("LOCKSTEP_PYTHON").map(PathBuf::from).or_else(beside).unwrap_or_else(|| "python3".into())
}
