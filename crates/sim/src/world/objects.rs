//! The stores, inputs and output folders, as one tree of objects.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_store::Bytes;

use super::Host;

#[derive(Clone)]
pub struct Stored {
    pub bytes: Bytes,
    pub written_at: Duration,
    /// The path that it was published from.
    pub source: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Ailment {
    pub symptom: Symptom,
    /// It affects the paths that start with this.
    pub prefix: &'static str,
    /// `None` affects every host.
    pub host: Option<Host>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Symptom {
    Down,
    Slow(Duration),
    /// One operation in this many fails, before or after taking effect.
    Flaky(usize),
    Full,
    /// The caller has no right to write.
    ReadOnly,
}

#[derive(Default)]
pub struct Storage {
    pub objects: RefCell<BTreeMap<String, Stored>>,
    /// The staged files that stand for an upload, even if they have been deleted since. The path is the upload's id.
    pub begun_uploads: RefCell<BTreeSet<String>>,
    /// The staged files whose upload, if they stand for one, has been completed or aborted.
    pub spent_uploads: RefCell<BTreeSet<String>>,
    /// The staged files whose upload has a witness. A witness's id is that path after `WITNESS_PREFIX`.
    pub witnessed: RefCell<BTreeSet<String>>,
    /// By the path that each was written to.
    pub labels: RefCell<BTreeMap<String, String>>,
    /// The tokens that submitters have left. They are kept apart, since no listing of an output is to see them.
    pub tokens: RefCell<BTreeSet<String>>,
    pub ailments: RefCell<Vec<Ailment>>,
    /// So many of the next parts that are staged will be lost or cut short, although their writes succeed.
    pub parts_to_spoil: Cell<usize>,
}

impl Storage {
    pub fn get(&self, path: &str) -> Option<Bytes> {
        self.objects.borrow().get(path).map(|stored| stored.bytes.clone())
    }

    pub fn list(&self, folder: &str) -> Vec<(String, Stored)> {
        // '0' is the character after '/'.
        let inside = format!("{folder}/")..format!("{folder}0");
        self.objects.borrow().range(inside).map(|(path, stored)| (path.clone(), stored.clone())).collect()
    }

    /// Changes an object behind the system's back, as a user or a failing disk does.
    pub fn tamper(&self, path: &str, bytes: Option<Bytes>, now: Duration) {
        let mut objects = self.objects.borrow_mut();
        match bytes {
            Some(bytes) => objects.insert(path.to_owned(), Stored { bytes, written_at: now, source: None }),
            None => objects.remove(path),
        };
    }
}
