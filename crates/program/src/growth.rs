//! What a program foresees of values that grow on the heap.

/// What [`Program::growth`](crate::Program::growth) returns. Its sizes are for all vertices of one worker together.
#[derive(Clone, Copy, Debug)]
pub struct Growth {
    /// The values may own this much more after the next superstep.
    pub next_bytes: u64,
    /// They may own this much in all by the end.
    pub final_bytes: u64,
    /// A vertex gives up to this many rows of the output.
    pub rows: usize,
}
