//! A user's program in Python, as a client looks into it before it submits a job.

use std::collections::BTreeMap;
use std::path::Path;

use lockstep_program::{Properties, Usage, Weights};

use crate::Library;
use crate::interpreted::{Interpreters, reason_to_interpret};
use crate::manifest::Declared;

/// This follows a library that is only for numbers. `building.py` says what comes after it.
const NOT_FOR_STRINGS: &[u8] = b"\0lockstep: not for string ids\0";

/// Returns the part of a program's `file` that workers are to run.
pub fn code_in(file: &[u8], has_string_ids: bool) -> Result<&[u8], String> {
    let find = || file.windows(NOT_FOR_STRINGS.len()).position(|it| it == NOT_FOR_STRINGS);
    let Some(end) = reason_to_interpret(file).is_none().then(find).flatten() else { return Ok(file) };
    if !has_string_ids {
        return Ok(&file[..end]);
    }
    let mut parts = file[end + NOT_FOR_STRINGS.len()..].splitn(2, |&byte| byte == b'\n');
    let reason: String = parts.next().and_then(|line| serde_json::from_slice(line).ok()).unwrap_or_default();
    parts.next().filter(|code| !code.is_empty()).ok_or_else(|| {
        format!("it cannot run compiled: {reason}; declare each id a VertexId, or interpret it with --compile never")
    })
}

pub enum Loaded {
    Compiled(Box<Library>),
    Interpreted(&'static Interpreters),
}

impl Loaded {
    /// The file at `path` has these `bytes`. A process can load only one program that is interpreted.
    pub fn open(path: &Path, bytes: &[u8]) -> Result<Loaded, String> {
        match reason_to_interpret(bytes) {
            Some(_) => Interpreters::start(bytes, 1).map(Loaded::Interpreted),
            None => Library::open(path).map(|library| Loaded::Compiled(library.into())),
        }
    }

    pub fn name(&self) -> &str {
        &self.declared().name
    }

    pub fn reads_weights(&self) -> bool {
        self.declared().declarations().weights != Weights::Ignored
    }

    pub fn properties(&self) -> Properties {
        self.declared().properties()
    }

    pub fn has_parameter(&self, name: &str) -> bool {
        match self {
            Loaded::Compiled(library) => library.manifest().parameters.iter().any(|it| it.name == name),
            Loaded::Interpreted(interpreters) => interpreters.has_parameter(name),
        }
    }

    /// Returns the names of those whose options are read as literals of Python.
    pub fn literal_parameters(&self) -> Vec<&str> {
        match self {
            Loaded::Compiled(_) => Vec::new(),
            Loaded::Interpreted(interpreters) => interpreters.literal_parameters(),
        }
    }

    /// Refuses an option that is missing, unknown or bad.
    pub fn check(&self, options: BTreeMap<String, String>) -> Result<Usage, String> {
        match self {
            Loaded::Compiled(library) => library.check(options),
            Loaded::Interpreted(interpreters) => interpreters.check(options),
        }
    }

    fn declared(&self) -> &Declared {
        match self {
            Loaded::Compiled(library) => &library.manifest().declared,
            Loaded::Interpreted(interpreters) => interpreters.declared(),
        }
    }
}
