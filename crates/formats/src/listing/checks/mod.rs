//! Checks that the files of a folder or glob, taken together, are what the user means.
//!
//! Each file may be readable while their union is another graph: a table keeps files that it has deleted, a
//! writer may not have finished, a file may be there twice. Lockstep refuses such an input and leaves the
//! choice of files to the user. A URL that names one file is such a choice, and is not checked.

mod commits;
mod exports;
mod mixtures;
pub(super) mod partitions;
mod shards;
mod tables;

use lockstep_protocol::{InputSpec, VertexTable};
use lockstep_store::Object;

use super::find::FileSet;
use crate::Result;

/// The option that gave a set of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Edges,
    Vertices,
    Table(VertexTable),
}

pub(super) use self::mixtures::check_apart;

/// `all` holds the objects under the set's root that bear on it, sorted by path, and is empty if the URL named one file.
pub(super) fn check(set: &FileSet, all: &[Object], role: Role, input: &InputSpec) -> Result<()> {
    if all.is_empty() {
        return Ok(());
    }
    tables::check(set, all)?;
    commits::check(set, all)?;
    exports::check(set, all)?;
    shards::check(set, all)?;
    mixtures::check(set, role)?;
    partitions::check(set, role, input)
}

/// Splits a path into its folder, which is empty or ends in a slash, and its last name.
fn split_path(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

/// Gives each name in `path`, after the folder that holds it.
fn names_in(path: &str) -> impl Iterator<Item = (&str, &str)> {
    path.split('/').scan(0, |start, name| {
        let folder = &path[..*start];
        *start += name.len() + 1;
        Some((folder, name))
    })
}

/// `objects` are sorted by path.
fn find<'a>(objects: &'a [Object], path: &str) -> Option<&'a Object> {
    objects.binary_search_by(|object| object.path.as_str().cmp(path)).ok().map(|index| &objects[index])
}

/// Whether the set has a file under `folder`, which is empty or ends in a slash.
fn has_file_under(set: &FileSet, folder: &str) -> bool {
    let first = set.files.partition_point(|file| file.path.as_str() < folder);
    set.files.get(first).is_some_and(|file| file.path.starts_with(folder))
}
