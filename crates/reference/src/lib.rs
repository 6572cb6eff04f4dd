//! The four built-in programs, computed the plain way on one machine, to check the engine's output.
//!
//! Nothing here knows of supersteps, messages or partitions. All that is shared with the engine is the
//! reading of files. The whole graph is held in memory, at about 40 bytes an edge.

mod algorithms;
mod compare;
mod graph;
mod output;
mod program;
#[cfg(test)]
mod tests;

use lockstep_protocol::{InputSpec, ProgramSpec};

use crate::graph::Graph;
pub use crate::output::{Output, Values, read_output};
use crate::program::Program;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Verified {
    pub vertices: u64,
    /// With `undirected`, twice those in the input.
    pub edges: u64,
    /// 0 for the programs that must match exactly.
    pub worst_relative_error: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The output was read, and is not the complete and right answer.
    #[error("the output is wrong: {0}")]
    Wrong(String),
    /// The program or its parameters have no answer on this graph.
    #[error("{0}")]
    BadProgram(String),
    #[error(transparent)]
    Input(#[from] lockstep_formats::Error),
    #[error(transparent)]
    Store(#[from] lockstep_store::Error),
}

/// Succeeds only if the folder at `output_url` is complete, holds nothing but parts, and gives each
/// vertex of `input` exactly once, with the value that `program` defines.
pub fn verify(program: &ProgramSpec, input: &InputSpec, output_url: &str) -> Result<Verified, Error> {
    let program = Program::parse(program)?;
    let output = read_output(output_url)?;
    let graph = Graph::read(input, program.weights())?;
    let (vertices, edges) = (graph.ids.len() as u64, graph.edges.len() as u64);
    let rows = compare::row_of_each_vertex(&graph, &output.ids)?;

    let mut worst_relative_error = 0.0;
    match program {
        Program::PageRank { iterations, damping, tolerance } => {
            let expected = algorithms::pagerank(graph, iterations, damping, tolerance);
            worst_relative_error = compare::ranks(&rows, output, &expected)?;
        }
        Program::Sssp { source } => {
            let source = graph.index_of(source).ok_or_else(|| {
                Error::BadProgram(format!("the source {source} is not a vertex of {}", input.edges))
            })?;
            compare::distances(&rows, output, &algorithms::sssp(graph, source))?;
        }
        Program::Wcc => compare::integers(&rows, output, &algorithms::wcc(graph))?,
        Program::Checksum { iterations } => {
            compare::integers(&rows, output, &algorithms::checksum(graph, iterations))?;
        }
    }
    Ok(Verified { vertices, edges, worst_relative_error })
}
