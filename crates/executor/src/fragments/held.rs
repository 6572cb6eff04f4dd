//! The fragments that this member keeps for its peers, in scratch files without names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_engine::{Extent, Scratch};
use parking_lot::Mutex;

use super::shards::{Head, Label};
use crate::scratch_room::has_room_for_spools;

/// A fragment is known by its label and its index.
pub type Name = (Label, u8);

/// Clones share the fragments, so that any thread can make room at any time.
#[derive(Clone)]
pub struct Fragments {
    folder: PathBuf,
    /// Each has a frame for every stripe.
    whole: Arc<Mutex<BTreeMap<Name, Arc<[Extent]>>>>,
}

/// The frames of one round, as they arrive. They share a file, which is freed with the last of them.
pub struct Arrivals<'a> {
    folder: &'a Path,
    scratch: Option<Scratch>,
    frames: BTreeMap<Name, Vec<Extent>>,
}

impl Fragments {
    pub fn new(folder: PathBuf) -> Fragments {
        Fragments { folder, whole: Arc::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.whole.lock().is_empty()
    }

    /// Drops them all, and returns whether there were any.
    pub fn clear(&self) -> bool {
        let all = std::mem::take(&mut *self.whole.lock());
        !all.is_empty()
    }

    pub fn release(&self, is_useless: impl Fn(&Label) -> bool) {
        let mut whole = self.whole.lock();
        let _freed_without_the_lock = Vec::from_iter(whole.extract_if(.., |(label, _), _| is_useless(label)));
        drop(whole);
    }

    /// They leave as much of the disk free as spools do.
    pub(super) fn has_room(&self) -> bool {
        has_room_for_spools(&self.folder)
    }

    pub(super) fn names(&self) -> Vec<Name> {
        self.whole.lock().keys().copied().collect()
    }

    pub(super) fn frames_of(&self, name: Name) -> Option<Arc<[Extent]>> {
        self.whole.lock().get(&name).cloned()
    }

    pub(super) fn arrivals(&self) -> Arrivals<'_> {
        Arrivals { folder: &self.folder, scratch: None, frames: BTreeMap::new() }
    }

    /// Keeps the fragments that have found room for all of their frames.
    pub(super) fn keep(&self, arrivals: Arrivals) {
        let is_whole = |((label, _), frames): &(Name, Vec<Extent>)| frames.len() as u64 == label.stripes();
        let whole = arrivals.frames.into_iter().filter(is_whole).map(|(name, frames)| (name, frames.into()));
        let mut whole = BTreeMap::from_iter(whole);
        self.whole.lock().append(&mut whole);
    }
}

impl Arrivals<'_> {
    /// A frame that finds no room is dropped.
    pub fn receive(&mut self, Head { label, index, .. }: Head, frame: &[u8]) {
        if self.scratch.is_none() {
            self.scratch = Scratch::create(self.folder).ok();
        }
        let scratch = self.scratch.as_mut().filter(|_| has_room_for_spools(self.folder));
        self.frames.entry((label, index)).or_default().extend(scratch.and_then(|it| it.append(frame).ok()));
    }
}
