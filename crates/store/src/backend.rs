//! What a folder and a bucket each provide. [`crate::Store`] documents the guarantees, and has
//! checked every path before it arrives here.

use std::any::Any;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::url::{Location, join};
use crate::{Error, IncompleteUpload, Object, Owned, Result};

/// A bucket has no directories, so an empty object of this name stands for a staging folder.
pub(crate) const STAGING_SENTINEL: &str = "open";

pub(crate) trait Backend: Any + Send + Sync {
    fn get(&self, path: &str) -> Result<Bytes>;
    fn head(&self, path: &str) -> Result<Object>;
    fn peek(&self, path: &str, most_bytes: u64) -> Result<Bytes> {
        let (object, mut start) = (self.head(path)?, Vec::new());
        let range = 0..object.bytes.min(most_bytes);
        match if range.is_empty() { Ok(()) } else { self.read_range(&object, range, &mut start) } {
            Err(Error::Changed(why)) => Err(Error::unavailable(why)),
            outcome => outcome.map(|()| start.into()),
        }
    }
    /// The range is not empty and lies within the object. A failure may leave some bytes appended.
    fn read_range(&self, object: &Object, range: Range<u64>, into: &mut Vec<u8>) -> Result<()>;
    /// In any order.
    fn list(&self, folder: &str) -> Result<Vec<Object>>;
    fn list_from(&self, prefix: &str, is_wanted: &dyn Fn(&str) -> bool) -> Result<Vec<Object>>;
    fn list_since(&self, folder: &str, least_name: &str) -> Result<Vec<Object>>;
    fn list_page_from(&self, _path: &str) -> Result<Vec<Object>> {
        Ok(Vec::new())
    }
    fn sample_names(&self, folder: &str, most: usize) -> Result<Vec<String>>;
    fn put(&self, path: &str, content: Bytes, existing: Existing) -> Result<()>;
    /// Who may read an object in a bucket is for the bucket's policy to say.
    fn create_private(&self, path: &str, content: Bytes) -> Result<()> {
        self.put(path, content, Existing::Keep)
    }
    fn make_private(&self, _folder: &str) -> Result<()> {
        Ok(())
    }
    fn check_in_place(&self) -> Result<()> {
        Ok(())
    }
    fn check_trusted(&self, _path: &str) -> Result<()> {
        Ok(())
    }
    fn check_output(&self, _name: &str) -> Result<()> {
        Ok(())
    }
    fn make_staging(&self, staging: &str, _output: &str) -> Result<()> {
        match self.head(&join(staging, STAGING_SENTINEL)) {
            Err(Error::NotFound(_)) => {
                self.put(&join(staging, STAGING_SENTINEL), Bytes::new(), Existing::Replace)
            }
            found => found.map(drop),
        }
    }
    fn upload(&self, path: &str) -> Result<Box<dyn Upload>>;
    /// A hard link or a copy can be published anywhere, so by default the destination does not matter.
    fn stage(&self, folder: &str, name: &str, _destination: &Location) -> Result<(String, Box<dyn Upload>)> {
        Ok((join(folder, name), self.upload(&join(folder, name))?))
    }
    fn publish(&self, from: &str, to: &str) -> Result<Option<String>>;
    fn unpublish(&self, eraser: &str, path: &str) -> Result<()>;
    fn put_labelled(&self, path: &str, label: &str) -> Result<()>;
    fn label(&self, path: &str) -> Result<Bytes>;
    fn origin(&self, path: &str) -> Result<Option<String>>;
    fn list_uploads(&self, _folder: &str) -> Result<Vec<IncompleteUpload>> {
        Ok(Vec::new())
    }
    fn abort_upload(&self, _path: &str, _id: &str) -> Result<()> {
        Ok(())
    }
    fn delete(&self, path: &str) -> Result<()>;
    fn delete_folder(&self, folder: &str) -> Result<()>;
    fn delete_own(&self, folder: &str, owned: Owned) -> Result<()>;
    fn remove_folder_if_empty(&self, folder: &str) -> Result<()>;
    fn is_throttling(&self) -> bool {
        false
    }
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

/// Compares two objects piece by piece. It is the last resort for telling whether one is a copy of the other.
pub(crate) fn have_same_bytes(backend: &dyn Backend, paths: [&str; 2]) -> Result<bool> {
    const PIECE_BYTES: u64 = 1 << 20;
    let (first, second) = (backend.head(paths[0])?, backend.head(paths[1])?);
    if first.bytes != second.bytes {
        return Ok(false);
    }
    for start in (0..first.bytes).step_by(PIECE_BYTES as usize) {
        let range = start..first.bytes.min(start + PIECE_BYTES);
        let read = |object| {
            let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
            backend.read_range(object, range.clone(), &mut piece).map(|()| piece)
        };
        if read(&first)? != read(&second)? {
            return Ok(false);
        }
    }
    Ok(true)
}
