//! What can be wrong with a line of a file that declares its sizes.

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum DeclaredProblem {
    #[error("expected {expected}, not {found:?}; {advice}")]
    Unexpected { expected: &'static str, found: String, advice: &'static str },
    #[error("{vertices} vertices are too many for {entries} edges; correct this line")]
    TooManyVertices { vertices: u64, entries: u64 },
    #[error("there is no vertex {id}: the file declares 1 to {vertices}; correct this line or that number")]
    Undeclared { id: u64, vertices: u64 },
    #[error(
        "the matrix has {rows} rows and {columns} columns, and only a square matrix is a graph; if it is \
         bipartite, write a list of edges in which rows and columns have different ids"
    )]
    NotSquare { rows: u64, columns: u64 },
    #[error(
        "the banner says that each entry stands for both directions, but there are both {row} {column} and {column} \
         {row}; call the matrix general, or keep one triangle"
    )]
    BothTriangles { row: u64, column: u64 },
    #[error("{0}")]
    Unsuitable(&'static str),
}
