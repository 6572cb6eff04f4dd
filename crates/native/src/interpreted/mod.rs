//! Runs a program in Python that was not compiled.
//!
//! The program is a pickle, which only Python reads. Each computing thread has an interpreter in a process of its own
//! (`process.rs`, `pool.rs`), because threads of one interpreter would take turns. The engine keeps values, messages and aggregates
//! as [plain data](marshal), so it sorts, saves and writes them without Python. It sends Python the calls of many
//! vertices at once (`batch.rs`), with the text of any string ids (`ids.rs`).
//! `python/lockstep/interpreter.py` is the other side, and journal/interpreter.md has the measurements.

mod aggregators;
mod batch;
mod carrier;
mod description;
mod ids;
mod marshal;
mod plain;
mod pool;
mod process;
mod program;

pub use self::pool::Interpreters;
pub use self::process::python;

/// A pickled program begins with this. Then follows a line that says why it was not compiled.
const MAGIC: &[u8] = b"lockstep pickle\n";

/// Returns why the program was not compiled, which may be nothing, if this `code` is to be interpreted.
pub fn reason_to_interpret(code: &[u8]) -> Option<String> {
    let line = code.strip_prefix(MAGIC)?.split(|&byte| byte == b'\n').next()?;
    serde_json::from_slice(line).ok()
}
