//! The hidden file that says which graph `generate` writes into a folder, and in which files.
//!
//! Invariant: it is created before any of those files, and only in a folder that is empty. So files beside an equal
//! marker are the same graph's and may be replaced, and a reader can tell that one is missing.

use lockstep_protocol::OutputFormat;
use lockstep_store::{Error, Object, Result, Store};
use serde::{Deserialize, Serialize};

pub(crate) const MARKER: &str = ".generated-by-lockstep";

/// A marker is little more than one URL.
const MOST_BYTES: u64 = 64 << 10;

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Marker {
    pub recipe: String,
    /// Of the files of the base, if it has any.
    pub base_checksum: Option<u64>,
    pub holds_vertices: bool,
    pub is_shuffled: bool,
    #[serde(default)]
    pub is_in_fetch_order: bool,
    #[serde(default)]
    pub is_uneven: bool,
    pub files: u32,
    pub format: OutputFormat,
}

impl Marker {
    /// Returns `None` for a file that is no marker.
    pub(crate) fn read(folder: &Store, object: &Object) -> Result<Option<Marker>> {
        let mut bytes = Vec::new();
        folder.read_range(object, 0..object.bytes.min(MOST_BYTES), &mut bytes)?;
        Ok(serde_json::from_slice(&bytes).ok())
    }

    /// The names of the files, which sort as their numbers do.
    pub(crate) fn names(&self) -> impl Iterator<Item = String> {
        let digits = self.files.to_string().len().max(5);
        (0..self.files).map(move |file| format!("part-{file:0digits$}.{}", self.format.extension()))
    }

    pub(super) fn find(folder: &Store) -> Result<Option<Marker>> {
        match folder.head(MARKER) {
            Err(Error::NotFound(_)) => Ok(None),
            object => Marker::read(folder, &object?),
        }
    }

    pub(super) fn is_in(&self, folder: &Store) -> Result<bool> {
        Ok(Marker::find(folder)?.as_ref() == Some(self))
    }

    /// Returns whether the folder now has this marker. Of two graphs that race for a folder, one loses here.
    pub(super) fn create(&self, folder: &Store) -> Result<bool> {
        match folder.create(MARKER, serde_json::to_vec(self).expect("a marker is plain data").into()) {
            Err(Error::AlreadyExists(_)) => self.is_in(folder),
            created => created.map(|()| true),
        }
    }
}
