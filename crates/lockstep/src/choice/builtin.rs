//! The programs that this binary can run, by name.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Arc;

use lockstep_executor::{AnyProgram, PairSearch, ProgramInfo, Unbuilt, build, build_component_program};
use lockstep_native::{Interpreters, Library};
use lockstep_program::{ComponentProgram, DoubleDouble, Parameters, Program, Usage};
use lockstep_programs::{
    BreadthFirst, Checksum, Clustering, Communities, Components, CoreNumbers, DistanceSearch, EachSource,
    Harmonic, Louvain, NearestSearch, PageRank, PersonalisedPageRank, RouteSearch, ShortestPathTree,
    ShortestPaths, SizedComponents, StrongComponents, Total, Triangles, WeightedPageRank,
};
use lockstep_protocol::ProgramSpec;

use crate::display;

pub const NAMES: [&str; 12] = [
    "pagerank",
    "sssp",
    "bfs",
    "wcc",
    "scc",
    "cdlp",
    "louvain",
    "lcc",
    "triangles",
    "kcore",
    "harmonic",
    "checksum",
];

struct Builtin {
    build: fn(&ProgramSpec) -> Result<Arc<dyn AnyProgram>, String>,
    check: fn(BTreeMap<String, String>) -> Result<Usage, String>,
    program_info: ProgramInfo,
}

impl Builtin {
    fn of<P: Program>() -> Builtin {
        Builtin {
            build: build::<P>,
            check: |options| Parameters::check(options, P::new),
            program_info: ProgramInfo::of::<P>(),
        }
    }

    fn of_component_program<C: ComponentProgram>() -> Builtin {
        Builtin {
            build: build_component_program::<C>,
            check: |options| Parameters::check(options, C::new),
            program_info: ProgramInfo::of_component_program::<C>(),
        }
    }

    /// Some names stand for several programs. This takes out of `spec` the options that only choose between those.
    fn choose(spec: &mut ProgramSpec) -> Result<Builtin, String> {
        match spec.name.as_str() {
            "pagerank" if has_tolerance(spec) => pagerank::<DoubleDouble>(spec),
            "pagerank" => pagerank::<f64>(spec),
            "sssp" | "bfs" => paths(spec),
            "cdlp" => Ok(Builtin::of::<Communities>()),
            "louvain" => Ok(Builtin::of::<Louvain>()),
            "lcc" => Ok(Builtin::of::<Clustering>()),
            "triangles" => Ok(Builtin::of::<Triangles>()),
            "kcore" => Ok(Builtin::of::<CoreNumbers>()),
            "harmonic" => Ok(harmonic(spec)),
            "wcc" => components(spec),
            "scc" => Ok(Builtin::of::<StrongComponents>()),
            "checksum" => Ok(Builtin::of::<Checksum>()),
            other => Err(format!("there is no program {other:?}; try one of {}", NAMES.join(", "))),
        }
    }
}

fn has_tolerance(spec: &ProgramSpec) -> bool {
    spec.parameters.get("tolerance").is_some_and(|tolerance| tolerance.parse() != Ok(0.0))
}

fn pagerank<T: Total>(spec: &mut ProgramSpec) -> Result<Builtin, String> {
    Ok(match take_flag(spec, "weighted")? {
        true => Builtin::of::<WeightedPageRank<T>>(),
        false if has_any(spec, &["personalise", "seeds"]) => Builtin::of::<PersonalisedPageRank<T>>(),
        false => Builtin::of::<PageRank<T>>(),
    })
}

fn components(spec: &mut ProgramSpec) -> Result<Builtin, String> {
    if spec.flag("sizes")? | spec.flag("largest")? {
        return Ok(Builtin::of_component_program::<SizedComponents>());
    }
    spec.parameters.retain(|name, _| name != "sizes" && name != "largest");
    Ok(Builtin::of_component_program::<Components>())
}

fn paths(spec: &mut ProgramSpec) -> Result<Builtin, String> {
    if has_any(spec, &["hops"]) {
        return Err(format!("{} does not take --hops", spec.name));
    }
    let (each_source, nearest) = (take_flag(spec, "each-source")?, take_flag(spec, "nearest")?);
    let (predecessors, hops) = (take_flag(spec, "predecessors")?, spec.name == "bfs");
    if take_flag(spec, "paths")? {
        spec.parameters.insert("paths".into(), "true".into());
    }
    if has_any(spec, &["pairs", "paths"]) {
        let flags = [("each-source", each_source), ("nearest", nearest), ("predecessors", predecessors)];
        let values = ["source", "seeds", "targets", "stop-at"].map(|name| (name, has_any(spec, &[name])));
        if let Some((other, _)) = flags.into_iter().chain(values).find(|it| it.1 && has_any(spec, &["pairs"]))
        {
            return Err(format!("{}: give only one of --pairs and --{other}", spec.name));
        }
        spec.parameters.insert("hops".into(), hops.to_string());
        return Ok(Builtin::of::<PairSearch>());
    }
    let is_plain =
        !each_source && !nearest && !has_any(spec, &["seeds", "max-distance", "targets", "stop-at"]);
    match (is_plain, hops, predecessors) {
        (true, false, false) => return Ok(Builtin::of::<ShortestPaths>()),
        (true, false, true) => return Ok(Builtin::of::<ShortestPathTree>()),
        (true, true, false) => return Ok(Builtin::of::<BreadthFirst>()),
        _ => {}
    }
    let flags = [("hops", hops), ("nearest", nearest), ("predecessors", predecessors)];
    spec.parameters.extend(flags.iter().filter(|flag| flag.1).map(|flag| (flag.0.into(), "true".into())));
    Ok(match each_source {
        true => Builtin::of::<EachSource>(),
        false if nearest && !predecessors && !hops => Builtin::of::<NearestSearch>(),
        false if nearest || predecessors => Builtin::of::<RouteSearch>(),
        false => Builtin::of::<DistanceSearch>(),
    })
}

/// Each size of counter is compiled by itself, so there are few. The program refuses a number that makes no sense.
fn harmonic(spec: &ProgramSpec) -> Builtin {
    match spec.parameters.get("registers").and_then(|registers| registers.parse().ok()) {
        None | Some(..=64u64) => Builtin::of::<Harmonic<64>>(),
        Some(..=256) => Builtin::of::<Harmonic<256>>(),
        Some(_) => Builtin::of::<Harmonic<1024>>(),
    }
}

fn has_any(spec: &ProgramSpec, names: &[&str]) -> bool {
    names.iter().any(|&name| spec.parameters.contains_key(name))
}

fn take_flag(spec: &mut ProgramSpec, name: &str) -> Result<bool, String> {
    spec.flag(name).inspect(|_| drop(spec.parameters.remove(name)))
}

fn find(spec: &ProgramSpec) -> Result<Arc<dyn AnyProgram>, String> {
    let mut spec = spec.clone();
    (Builtin::choose(&mut spec)?.build)(&spec)
}

/// Whether the program gives the same answer if every edge is reversed.
pub fn ignores_direction(spec: &ProgramSpec) -> bool {
    spec.code.is_none()
        && ["wcc", "scc", "cdlp", "louvain", "lcc", "triangles", "kcore"].contains(&&*spec.name)
}

/// What a program declares without any options.
pub fn program_info(name: &str) -> Result<ProgramInfo, String> {
    Ok(Builtin::choose(&mut ProgramSpec::named(name))?.program_info)
}

/// Refuses an unknown program, or a missing, unknown or bad parameter.
pub fn check(mut spec: ProgramSpec) -> Result<Usage, String> {
    (Builtin::choose(&mut spec)?.check)(spec.parameters).map_err(|why| format!("{}: {why}", spec.name))
}

/// The body of an executor process.
pub fn execute() -> ExitCode {
    let Err(error) = lockstep_executor::serve(|spec, library| match library {
        Some(path) if spec.is_interpreted() => {
            let code = std::fs::read(path).map_err(Unbuilt::refused)?;
            let interpreters =
                Interpreters::start(&code, rayon::current_num_threads()).map_err(Unbuilt::refused)?;
            interpreters.program(spec.parameters.clone()).map_err(Unbuilt::fatal)
        }
        Some(path) => Library::open(path)
            .and_then(|it| it.into_program(spec.parameters.clone()))
            .map_err(Unbuilt::fatal),
        None => find(spec).map_err(Unbuilt::fatal),
    });
    display::error(format_args!("`lockstep execute`, which is for a worker to start, has failed: {error}"));
    ExitCode::FAILURE
}
