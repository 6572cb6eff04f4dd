//! The programs that this binary can run, by name.

use std::process::ExitCode;
use std::sync::Arc;

use lockstep_executor::{AnyProgram, build};
use lockstep_programs::{Checksum, Components, PageRank, ShortestPathTree, ShortestPaths};
use lockstep_protocol::ProgramSpec;

use crate::display;

fn find(spec: &ProgramSpec) -> Result<Arc<dyn AnyProgram>, String> {
    match spec.name.as_str() {
        "pagerank" => build::<PageRank>(spec),
        "sssp" => {
            let mut spec = spec.clone();
            match spec.parameters.remove("predecessors") {
                Some(_) => build::<ShortestPathTree>(&spec),
                None => build::<ShortestPaths>(&spec),
            }
        }
        "wcc" => build::<Components>(spec),
        "checksum" => build::<Checksum>(spec),
        other => Err(format!("there is no program {other:?}; try pagerank, sssp, wcc or checksum")),
    }
}

/// Refuses an unknown program, or a missing, unknown or bad parameter.
pub fn check(spec: &ProgramSpec) -> Result<(), String> {
    find(spec).map(drop)
}

/// The body of an executor process.
pub fn execute() -> ExitCode {
    let Err(error) = lockstep_executor::serve(find);
    display::note(format_args!("error: `lockstep execute` is for a worker to start: {error}"));
    ExitCode::FAILURE
}
