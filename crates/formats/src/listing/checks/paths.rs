//! Searches the paths of a listed folder.

use lockstep_store::Object;

use crate::listing::find::FileSet;

/// `objects` are sorted by path.
pub(super) fn find<'a>(objects: &'a [Object], path: &str) -> Option<&'a Object> {
    objects.binary_search_by(|object| object.path.as_str().cmp(path)).ok().map(|index| &objects[index])
}

/// Whether the set has a file under `folder`, which is empty or ends in a slash.
pub(super) fn has_file_under(set: &FileSet, folder: &str) -> bool {
    let first = set.files.partition_point(|file| file.path.as_str() < folder);
    set.files.get(first).is_some_and(|file| file.path.starts_with(folder))
}
