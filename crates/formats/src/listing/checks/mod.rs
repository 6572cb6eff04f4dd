//! Checks that the files of a folder or glob, taken together, are what the user means.
//!
//! Each file may be readable while their union is another graph: a table keeps files that it has deleted, a
//! writer may not have finished, a file may be there twice. Lockstep refuses such an input and leaves the
//! choice of files to the user. A URL that names one file is such a choice, and is checked only against the job's other inputs.

mod commits;
mod exports;
pub(super) mod mixtures;
pub(super) mod partitions;
pub(super) mod parts;
mod paths;
mod role;
mod shards;
mod tables;
pub(super) mod vertex_lists;

pub(super) use self::role::Role;
use lockstep_protocol::InputSpec;
use lockstep_store::Object;

use super::find::FileSet;
use crate::Result;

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
    if role == Role::Edges {
        vertex_lists::check(set, input)?;
    }
    parts::check(set, all)?;
    partitions::check(set, role, input)
}
