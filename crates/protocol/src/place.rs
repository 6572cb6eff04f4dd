//! A folder, with what must show that it is the one that is meant.

use serde::{Deserialize, Serialize};

/// A URL and its proof. A disk that is away uncovers another folder at the same path, so each call to a folder checks
/// the proof anew. A bucket needs none. Only `lockstep_store::Store::at` opens a place.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub url: String,
    /// The folder must hold a file at one of these paths, if there are any.
    pub tokens: Vec<String>,
    /// Whether the folder must lie on the disk that `/etc/fstab` lists for it.
    pub heeds_fstab: bool,
}

impl Place {
    /// Returns the folder at this URL, provided that it lies on the disk that `/etc/fstab` lists for it.
    pub fn on_its_disk(url: impl Into<String>) -> Place {
        Place { heeds_fstab: true, ..Place::from(url.into()) }
    }

    /// Returns another folder, with the same choice about `/etc/fstab` and no tokens.
    pub fn with_url(&self, url: impl Into<String>) -> Place {
        Place { url: url.into(), tokens: Vec::new(), heeds_fstab: self.heeds_fstab }
    }
}

/// A bare URL means whatever folder it names at the time of each call.
impl<T: AsRef<str>> From<T> for Place {
    fn from(url: T) -> Place {
        Place { url: url.as_ref().to_owned(), ..Place::default() }
    }
}
