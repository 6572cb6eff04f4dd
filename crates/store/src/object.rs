//! What a listing says of an object, or of an incomplete upload.

use serde::{Deserialize, Serialize};

/// The longest [label](crate::Store::put_labelled) that every store keeps. S3 allows 2 KiB for all metadata.
pub const MOST_LABEL_BYTES: usize = 1800;

/// One version of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    /// Relative to the store's root.
    pub path: String,
    /// The object's size.
    pub bytes: u64,
    /// Changes when the content does: an ETag, or a file's size and modification time.
    pub version: String,
    /// By the store's clock.
    pub modified_unix_seconds: u64,
}

/// A multipart upload on S3 that has been neither completed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IncompleteUpload {
    /// Where the object would appear, relative to the store's root.
    pub path: String,
    /// The server gives no other upload this id.
    pub id: String,
    /// Stands for the id in names. If [`Store::stage`](crate::Store::stage) began the upload, this is in the path that it gave.
    pub tag: String,
}
