//! What a check of an output can find.

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Verified {
    pub vertices: u64,
    /// With `undirected`, twice those in the input.
    pub edges: u64,
    /// It is 0 for the programs that must match exactly. For `louvain` it is how far the modularity is below a serial run's.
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
    #[error(
        "the reference cannot hold the edges of {0} vertices; check pagerank on a lift, or sssp --by-conditions"
    )]
    TooLarge(usize),
    #[error(
        "cannot decide: nothing is wrong so far, but after {passes} passes {vertices} vertices are not yet traced \
         to a source across edges that add nothing to a distance; verify without --by-conditions"
    )]
    Undecided { passes: u32, vertices: u64 },
    /// The summaries are not those of all shares of one check, so they say nothing about the output.
    #[error("cannot decide: {0}")]
    BadShares(String),
    #[error(transparent)]
    Input(#[from] lockstep_formats::Error),
    #[error(transparent)]
    Store(#[from] lockstep_store::Error),
}
