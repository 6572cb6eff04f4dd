//! What a set of files is to a job.

use lockstep_protocol::VertexTable;

/// The option that gave a set of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Edges,
    Vertices,
    Table(VertexTable),
}
