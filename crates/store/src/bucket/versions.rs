//! The [version](crate::Object::version) of an object in a bucket.

use object_store::ObjectMeta;

pub(super) fn version(meta: &ObjectMeta) -> String {
    match &meta.e_tag {
        Some(tag) => tagged_version(meta.size, tag),
        None => format!("{}@{}", meta.size, meta.last_modified.timestamp()),
    }
}

/// Some servers quote an ETag in a header but not in a listing.
pub(super) fn tagged_version(bytes: u64, e_tag: &str) -> String {
    format!("{bytes}@{}", e_tag.trim_matches('"'))
}
