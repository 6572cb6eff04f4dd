//! Edge files in, results out.
//!
//! A [`Listing`] fixes which files make up the input, and their versions. It is cut into [`Split`]s
//! without any I/O, so every worker finds the same ones, and a [`Reader`] turns a split into
//! [`Batch`]es. Each edge of the input is in exactly one split. Whatever cannot be read as an edge is
//! an [`Error`] that names its place: nothing is skipped but comments, blank lines and a header.
//! A DIMACS, Matrix Market or WebGraph file gives the vertices that it declares as well as its edges.
//! A `generated:` URL is read in the same way, but its edges are computed, or lifted from other files.
//! So is a [`prepared`] graph, from which a job may instead take whole partitions.
//!
//! [`PartWriter`] writes a part of a job's output and [`read_part`] reads one back. [`EdgeWriter`]
//! writes files that a `Reader` can read, and [`export`] writes a whole input as such files.
//! A [`TableReader`] reads a job's initial values, seeds or targets, which may be another job's output.

mod bvgraph;
mod error;
mod file;
mod generated;
mod id_type;
mod listing;
mod naming;
mod output;
mod parquet;
pub mod prepared;
mod properties;
mod reader;
mod recognise;
mod tables;
mod text;

pub use error::{Error, Result};
pub use file::input_bytes_read;
pub use file::read_ahead::ReadAhead;
pub use file::room::Room;
pub use id_type::{IdType, IdsSeen, Integer};
pub use listing::decision::declared_ids;
pub use listing::glob::GLOB_CHARACTERS;
pub use listing::reach::{linked_from, missing_disk_of, reaches_into, would_include};
pub use listing::several::LIST_SCHEME;
pub use listing::{
    Listing, Split, Stamp, declared_scale, find_files, urls_of, with_listed_folders, with_strict_versions,
};
pub use lockstep_program::Signedness;
pub use naming::Naming;
pub use output::export::{Files, RowOrder, Share, export};
pub use output::export_error::ExportError;
pub use output::{
    Column, ColumnKind, EdgeWriter, Head, IdKind, Part, PartWriter, Values, as_list_item, read_part,
    read_part_with_strings,
};
pub use properties::PropertyReader;
pub use reader::Reader;
pub use reader::batch::{Batch, NumberOf, Weights};
pub use tables::{TableReader, TableSplit};
