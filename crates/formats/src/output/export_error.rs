//! Why a graph could not be written as files.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error("{0} is not empty; choose another folder, or empty this one")]
    FolderInUse(String),
    #[error(
        "{0} has files that were written from another version of the base; empty it, and run every share again"
    )]
    OtherBase(String),
    #[error("{0} is missing, although it was written; check the folder's disk, empty it, and run again")]
    FileLost(String),
    #[error("the base has a negative id, and the files' ids are unsigned; number it from 0")]
    NegativeId,
    #[error("files in {0} would be read as part of the base; choose a folder outside it")]
    FolderInBase(String),
    #[error(
        "the base has {count} vertices that are in no edge, such as {first}, and edge files cannot hold those; pass \
         --vertices-output FOLDER, and give that folder to the job as --vertices"
    )]
    IsolatedVertices { count: usize, first: u64 },
    #[error("{0} would be read as edges; choose a folder for the vertices outside that of the edges")]
    VerticesAmongEdges(String),
    #[error(transparent)]
    Base(#[from] crate::Error),
    #[error(transparent)]
    Store(#[from] lockstep_store::Error),
    #[error("could not write the edges: {0}")]
    Write(#[from] io::Error),
}
