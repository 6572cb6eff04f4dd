//! The programs that this binary can run, by name.

use std::process::ExitCode;
use std::sync::Arc;

use lockstep_executor::{AnyProgram, Traits, build};
use lockstep_native::Library;
use lockstep_program::Program;
use lockstep_programs::{
    BreadthFirst, Checksum, Clustering, Communities, Components, PageRank, PersonalisedPageRank,
    ShortestPathTree, ShortestPaths, WeightedPageRank,
};
use lockstep_protocol::ProgramSpec;

use crate::display;

pub const NAMES: [&str; 7] = ["pagerank", "sssp", "bfs", "wcc", "cdlp", "lcc", "checksum"];

struct Builtin {
    build: fn(&ProgramSpec) -> Result<Arc<dyn AnyProgram>, String>,
    traits: Traits,
}

impl Builtin {
    fn of<P: Program>() -> Builtin {
        Builtin { build: build::<P>, traits: Traits::of::<P>() }
    }

    fn named(name: &str) -> Result<Builtin, String> {
        match name {
            "pagerank" => Ok(Builtin { build: pagerank, ..Builtin::of::<PageRank>() }),
            "sssp" => Ok(Builtin { build: shortest_paths, ..Builtin::of::<ShortestPaths>() }),
            "bfs" => Ok(Builtin::of::<BreadthFirst>()),
            "cdlp" => Ok(Builtin::of::<Communities>()),
            "lcc" => Ok(Builtin::of::<Clustering>()),
            "wcc" => Ok(Builtin::of::<Components>()),
            "checksum" => Ok(Builtin::of::<Checksum>()),
            other => Err(format!("there is no program {other:?}; try one of {}", NAMES.join(", "))),
        }
    }
}

fn pagerank(spec: &ProgramSpec) -> Result<Arc<dyn AnyProgram>, String> {
    match take_flag(spec, "weighted")? {
        (true, spec) => build::<WeightedPageRank>(&spec),
        (false, spec) if spec.parameters.contains_key("personalise") => build::<PersonalisedPageRank>(&spec),
        (false, spec) => build::<PageRank>(&spec),
    }
}

fn shortest_paths(spec: &ProgramSpec) -> Result<Arc<dyn AnyProgram>, String> {
    match take_flag(spec, "predecessors")? {
        (true, spec) => build::<ShortestPathTree>(&spec),
        (false, spec) => build::<ShortestPaths>(&spec),
    }
}

/// Gives the value of an option that chooses between programs, and the spec without it.
fn take_flag(spec: &ProgramSpec, name: &str) -> Result<(bool, ProgramSpec), String> {
    let mut rest = spec.clone();
    rest.parameters.remove(name);
    Ok((spec.flag(name)?, rest))
}

fn find(spec: &ProgramSpec) -> Result<Arc<dyn AnyProgram>, String> {
    (Builtin::named(&spec.name)?.build)(spec)
}

/// What a program declares, whatever its options.
pub fn traits(name: &str) -> Result<Traits, String> {
    Ok(Builtin::named(name)?.traits)
}

/// Refuses an unknown program, or a missing, unknown or bad parameter.
pub fn check(spec: &ProgramSpec) -> Result<(), String> {
    find(spec).map(drop)
}

/// The body of an executor process.
pub fn execute() -> ExitCode {
    let Err(error) = lockstep_executor::serve(|spec, library| match library {
        Some(path) => Library::open(path)?.into_program(spec.parameters.clone()),
        None => find(spec),
    });
    display::error(format_args!("`lockstep execute`, which is for a worker to start, has failed: {error}"));
    ExitCode::FAILURE
}
