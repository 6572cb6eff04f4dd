//! The names that make up a listed path.

/// Splits a path into its folder, which is empty or ends in a slash, and its last name.
pub(super) fn split_path(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

/// Gives each name in `path`, after the folder that holds it.
pub(super) fn names_in(path: &str) -> impl Iterator<Item = (&str, &str)> {
    path.split('/').scan(0, |start, name| {
        let folder = &path[..*start];
        *start += name.len() + 1;
        Some((folder, name))
    })
}
