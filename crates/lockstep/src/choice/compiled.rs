//! Programs in files: `FILE.py`, which is compiled or pickled here on the client, and `FILE.so` or `FILE.pickle`, which already was.
//!
//! Each is loaded and given its options before it is submitted, so that a mistake starts no job.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use lockstep_executor::with_stand_ins;
use lockstep_native::{Loaded, code_in, python};
use lockstep_protocol::{Code, CodeKind, Ids, ProgramSpec};

use crate::choice::ChosenProgram;
use crate::{args, display};

/// How `lockstep.compile` exits when it has said what is wrong with the program.
const REFUSED: i32 = 2;
/// These scripts tell why a compilation has failed. They exit with this for "no", since any exception gives 1.
const DENIED: i32 = 3;
const IS_RECENT: &str = "import sys; sys.exit(3 * (sys.version_info < (3, 11)))";
const HAS_COMPILER: &str = "import sys, importlib.util as it; sys.exit(3 * (not it.find_spec('lockstep')))";
/// This option is the program's own, if that has a parameter of the name.
pub const COMPILE: &str = "compile";

pub fn is_file(program: &str) -> bool {
    [".py", ".so", ".pickle"].iter().any(|suffix| program.ends_with(suffix))
}

pub fn choose(
    file: &Path,
    mut parameters: BTreeMap<String, String>,
    ids: Ids,
) -> Result<ChosenProgram, String> {
    let (loaded, bytes) = load(file, parameters.get(COMPILE).map_or("auto", String::as_str), ids)?;
    if is_source(file) && !loaded.has_parameter(COMPILE) {
        parameters.remove(COMPILE);
    }
    let usage = loaded
        .check(with_stand_ins(ids, &parameters))
        .and_then(args::refuse_shadowed)
        .map_err(|why| format!("{}: {why}", file.display()))?;
    let reason = lockstep_native::reason_to_interpret(&bytes);
    if let Some(reason) = reason.as_ref().filter(|reason| !reason.is_empty()) {
        display::note(format_args!(
            "warning: {} is interpreted, which is many times slower, because it cannot be compiled: {reason}",
            loaded.name()
        ));
    }
    let kind = if reason.is_some() { CodeKind::Interpreted } else { CodeKind::Library };
    let code = Code { kind, hash: lockstep_store::code::hash(&bytes) };
    let spec = ProgramSpec { name: loaded.name().into(), parameters, code: Some(code) };
    Ok(ChosenProgram { spec, usage, code: Some(bytes.into()) })
}

/// Returns the program and its bytes. `mode` says whether to compile it, if it is source.
pub fn load(file: &Path, mode: &str, ids: Ids) -> Result<(Loaded, Vec<u8>), String> {
    let unreadable = |error| format!("{} cannot be read: {error}", file.display());
    file.metadata().map_err(unreadable)?;
    let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
    let folder = folder.map_err(|error| format!("no temporary folder can be made: {error}"))?;
    let mut path = file.to_owned();
    if is_source(file) {
        path = folder.path().join("program.so");
        compile(file, &path, mode, ids)?;
    }
    let bytes = std::fs::read(&path).map_err(unreadable)?;
    let code = code_in(&bytes, ids.are_strings()).map_err(|why| format!("{}: {why}", file.display()))?;
    if code.as_ptr() != bytes.as_ptr() {
        path = folder.path().join("for-strings.so");
        std::fs::write(&path, code)
            .map_err(|error| format!("{} cannot be written: {error}", path.display()))?;
    }
    Ok((Loaded::open(&path, code)?, code.into()))
}

fn is_source(file: &Path) -> bool {
    file.extension().is_some_and(|extension| extension == "py")
}

fn compile(source: &Path, library: &Path, mode: &str, ids: Ids) -> Result<(), String> {
    let python = python();
    let advice = "install lockstep's Python package with pip, or set LOCKSTEP_PYTHON to a Python that has it";
    // Without `-P`, Python would import any file of the working folder in place of the module of that name.
    let output = Command::new(&python)
        .args(["-P", "-m", "lockstep.compile"])
        .arg(format!("--compile={mode}"))
        .args((!ids.are_strings()).then_some("--numeric-ids"))
        .args([source, library])
        // The order of a set of strings would otherwise change the pickle, and with it the job's identity.
        .env("PYTHONHASHSEED", "0")
        // NumPy's threads would spin for longer than a program takes to find in the cache.
        .env("OPENBLAS_NUM_THREADS", "1")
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
