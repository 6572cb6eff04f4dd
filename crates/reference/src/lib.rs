//! The built-in programs, computed the plain way on one machine, to check the engine's output.
//!
//! Nothing here knows of supersteps, messages or partitions. All that is shared with the engine is the
//! reading of input. An output is checked a few parts at a time, against an answer of 8 bytes a vertex.
//! Computing that answer takes:
//!
//! | Program | Memory |
//! |---|---|
//! | `pagerank` | 4 bytes an edge, or 12 with weights, and about 45 a vertex; for the plain kind on a lift, only those of its base |
//! | `sssp` | 12 bytes an edge and about 25 a vertex |
//! | `bfs` | 4 bytes an edge and about 25 a vertex |
//! | `cdlp` | 8 bytes an edge and about 32 a vertex |
//! | `louvain` | 8 bytes an edge, or 24 with weights, and about 30 for each edge between the first communities |
//! | `lcc`, `triangles`, `kcore` | about 20 bytes an edge and 150 a vertex |
//! | `wcc` | 8 bytes a vertex; on `generated:duplicates`, nearly nothing |
//! | `scc` | 4 bytes an edge and about 60 a vertex |
//! | `harmonic` | 4 bytes an edge, and two for each register of each vertex |
//! | `checksum` | 16 bytes a vertex of a `generated:` input; of files, 4 an edge and 24 a vertex |
//!
//! String ids are all held too, and a vertex is then known by its string's place among them. So are the tables of
//! `--within` and `--without`, and `--distinct` takes 24 more bytes an edge.
//!
//! Shortest paths can also be checked [without an answer](verify_by_conditions), and so without holding edges.
//! Several machines can [each check a share](verify_share) of an output.

mod adjacency;
mod algorithms;
mod answer;
mod cache;
mod compare;
mod conditions;
mod contents;
mod dictionary;
mod graph;
mod hyperball;
mod marks;
mod modularity;
mod neighbourhoods;
mod outcome;
mod output;
mod pairs;
mod place_hash;
mod program;
mod search_rows;
mod searches;
mod shares;
mod strong_components;
mod subgraph;
mod tables;
#[cfg(test)]
mod tests;
mod truth;
mod vertices;

use lockstep_generate::{Labels, Recipe};
use lockstep_protocol::{InputSpec, ProgramSpec};
pub use outcome::{Error, Verified};

use crate::answer::Answer;
use crate::compare::Expected;
use crate::conditions::Effort;
use crate::dictionary::Dictionary;
use crate::output::Parts;
pub use crate::output::{Output, Values, read_output};
use crate::program::{Bias, Program};
pub use crate::shares::{ShareSummary, combine_shares, verify_share};
use crate::truth::Truth;

/// Each costs a reference run. There are more only if the changes have stopped falling, and then the ranks have too.
const MOST_CLOSE_CALLS: usize = 32;

/// Succeeds only if the folder at `output_url` is complete, holds nothing but parts, and gives each
/// vertex of `input` exactly once, with the value that `program` defines.
///
/// The answer is kept in the folder at `cache_url`, or taken from there if the input has not changed.
pub fn verify(
    program: &ProgramSpec,
    input: &InputSpec,
    output_url: &str,
    cache_url: Option<&str>,
) -> Result<Verified, Error> {
    let (program, parts) = open(program, input, output_url)?;
    check(&program, input, &parts, cache_url).map_err(|error| parts.spell(error))
}

fn check(
    program: &Program,
    input: &InputSpec,
    parts: &Parts,
    cache_url: Option<&str>,
) -> Result<Verified, Error> {
    if let Program::Search(search) = program {
        return searches::check(search, program.weights(), input, parts);
    }
    if let &Program::Louvain { resolution, .. } = program {
        return modularity::check(program, resolution, &graph::Graph::read(input, program.weights())?, parts);
    }
    let verified =
        most_lenient(verdicts(program, input, cache_url, |expected| compare::output(parts, expected))?)?;
    // Many trees may be right, so there is no one answer to compare predecessors with.
    if program.has_predecessors() {
        conditions::check(program, input, parts, Effort::USUAL)?;
    }
    Ok(verified)
}

/// Returns the verdict of `check` on the program's answer. If a tolerance left a close call, the ranks after that number
/// of updates are right too, and the verdicts on those follow. Each answer is computed only when its verdict is taken.
fn verdicts<T>(
    program: &Program,
    input: &InputSpec,
    cache_url: Option<&str>,
    check: impl Fn(&Expected) -> Result<T, Error>,
) -> Result<impl Iterator<Item = Result<T, Error>>, Error> {
    let expected = expect(program, input, cache_url)?;
    let (verdict, close_calls) = (check(&expected), expected.truth.close_calls());
    let others = close_calls.into_iter().take(MOST_CLOSE_CALLS).map(move |iterations| {
        let Program::PageRank { damping, bias, .. } = program else { unreachable!("it has no tolerance") };
        let stopped =
            Program::PageRank { iterations, damping: *damping, tolerance: None, bias: bias.clone() };
        check(&expect(&stopped, input, cache_url)?)
    });
    Ok(std::iter::once(verdict).chain(others))
}

/// Returns the first of the verdicts that does not find the output wrong, or else the first of all.
fn most_lenient<T>(mut verdicts: impl Iterator<Item = Result<T, Error>>) -> Result<T, Error> {
    match verdicts.next().expect("a program has an answer") {
        wrong @ Err(Error::Wrong(_)) => {
            verdicts.find(|verdict| !matches!(verdict, Err(Error::Wrong(_)))).unwrap_or(wrong)
        }
        verdict => verdict,
    }
}

fn expect(program: &Program, input: &InputSpec, cache_url: Option<&str>) -> Result<Expected, Error> {
    let recipe = Recipe::from_url(&input.edges).map_err(lockstep_formats::Error::from)?;
    if let Some(labels) = recipe.as_ref().and_then(|recipe| labels_of(recipe, program, input)) {
        let edges = labels.edge_count() << u32::from(input.undirected);
        return Ok(Expected {
            program: program.clone(),
            truth: Truth::OfRecipe { labels: labels.into(), edges },
        });
    }
    // The plain ranks of a lift follow from those of its base. The ids in a file of vertices are hashed only if the job's own recipe has a hashing.
    let recipe =
        recipe.map(|recipe| if input.vertices.is_none() { recipe.with_hashing_apart() } else { recipe });
    let (input, lift, hashing) = match (&recipe, program) {
        (Some(recipe), Program::PageRank { bias, .. })
            if *bias == Bias::default()
                && input.initial.is_none()
                && input.seeds.is_none()
                && !input.changes_graph() =>
        {
            (InputSpec { edges: recipe.base_url(), ..input.clone() }, recipe.lift(), recipe.hashing())
        }
        _ => (input.clone(), None, None),
    };
    let compute = || Answer::compute(program, &input, recipe.is_some());
    let answer = match cache_url {
        Some(url) => cache::get_or_compute(url, program, &input, compute)?,
        None => compute()?,
    };
    Ok(Expected { program: program.clone(), truth: Truth::Computed { answer: answer.into(), lift, hashing } })
}

/// Returns the components of a generated graph, if its recipe tells them and the job has changed nothing.
fn labels_of(recipe: &Recipe, program: &Program, input: &InputSpec) -> Option<Labels> {
    let plain =
        InputSpec { edges: input.edges.clone(), undirected: input.undirected, ..InputSpec::default() };
    let is_plain =
        matches!(program, Program::Wcc { largest: false, .. }) && recipe.lift().is_none() && *input == plain;
    recipe.graph().filter(|_| is_plain).and_then(Labels::of)
}

/// Accepts what [`verify`] accepts for `sssp`, by the conditions that only shortest paths meet. It takes
/// 9 bytes a vertex if ids are dense, 8 more for predecessors, and a few passes over the input.
pub fn verify_by_conditions(
    program: &ProgramSpec,
    input: &InputSpec,
    output_url: &str,
) -> Result<Verified, Error> {
    let (program, parts) = open(program, input, output_url)?;
    conditions::check(&program, input, &parts, Effort::USUAL).map_err(|error| parts.spell(error))
}

/// Both have numbers for any string ids.
fn open(program: &ProgramSpec, input: &InputSpec, output_url: &str) -> Result<(Program, Parts), Error> {
    let Some(dictionary) = Dictionary::read(input)? else {
        return Ok((Program::parse(program)?, Parts::list(output_url)?));
    };
    let program = Program::parse(&dictionary.number_parameters(program)?)?;
    let parts = Parts::list(output_url)?.with_strings(dictionary, program.id_columns());
    Ok((program, parts))
}
