//! What a folder and a bucket each provide. [`crate::Store`] documents the guarantees, and has
//! checked every path before it arrives here.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::{Object, Result};

pub(crate) trait Backend: Send + Sync {
    fn get(&self, path: &str) -> Result<Bytes>;
    fn head(&self, path: &str) -> Result<Object>;
    /// The range is not empty and lies within the object. A failure may leave some bytes appended.
    fn read_range(&self, object: &Object, range: Range<u64>, into: &mut Vec<u8>) -> Result<()>;
    /// In any order.
    fn list(&self, folder: &str) -> Result<Vec<Object>>;
    fn sample_names(&self, folder: &str, most: usize) -> Result<Vec<String>>;
    fn put(&self, path: &str, content: Bytes, existing: Existing) -> Result<()>;
    /// Who may read an object in a bucket is for the bucket's policy to say.
    fn create_private(&self, path: &str, content: Bytes) -> Result<()> {
        self.put(path, content, Existing::Keep)
    }
    fn upload(&self, path: &str) -> Result<Box<dyn Upload>>;
    fn publish(&self, from: &str, to: &str) -> Result<()>;
    fn delete(&self, path: &str) -> Result<()>;
    fn delete_folder(&self, folder: &str) -> Result<()>;
    fn remove_folder_if_empty(&self, folder: &str) -> Result<()>;
    fn background_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// What a write does to an object that is already there.
#[derive(Clone, Copy)]
pub(crate) enum Existing {
    Replace,
    Keep,
}

/// An object on its way into the store. Dropping it abandons the object.
pub(crate) trait Upload: Send {
    fn write(&mut self, bytes: &[u8]) -> Result<()>;
    fn finish(self: Box<Self>) -> Result<()>;
}
