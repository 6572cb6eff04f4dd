//! The fragments that this member keeps for its peers, in scratch files without names.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use lockstep_engine::{Extent, Scratch};
use parking_lot::Mutex;

use super::shards::{Head, Label, Subject};
use crate::scratch_room::has_room_for_spools;

/// A fragment is known by its label and its index.
pub type Name = (Label, u8);

/// Frees some scratch space that is worth less than fragments are, and returns whether there was any.
pub type MakeRoom<'a> = &'a (dyn Fn() -> bool + Sync);

/// Clones share the fragments, so that any thread can make room at any time.
#[derive(Clone)]
pub struct Fragments {
    folder: PathBuf,
    /// Each has a frame for every stripe.
    whole: Arc<Mutex<BTreeMap<Name, Arc<[Extent]>>>>,
}

/// The frames of one round, as they arrive. They share a file, which is freed with the last of them.
pub struct Arrivals<'a> {
    fragments: &'a Fragments,
    make_room: MakeRoom<'a>,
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
    pub(super) fn has_room(&self, make_room: MakeRoom) -> bool {
        while !has_room_for_spools(&self.folder) {
            if !make_room() {
                return false;
            }
        }
        true
    }

    pub fn subjects(&self) -> BTreeSet<Subject> {
        self.whole.lock().keys().map(|(label, _)| label.subject).collect()
    }

    pub(super) fn names(&self) -> Vec<Name> {
        self.whole.lock().keys().copied().collect()
    }

    pub(super) fn frames_of(&self, name: Name) -> Option<Arc<[Extent]>> {
        self.whole.lock().get(&name).cloned()
    }

    pub(super) fn arrivals<'a>(&'a self, make_room: MakeRoom<'a>) -> Arrivals<'a> {
        Arrivals { fragments: self, make_room, scratch: None, frames: BTreeMap::new() }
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
            self.scratch = Scratch::create(&self.fragments.folder).ok();
        }
        let scratch = self.scratch.as_mut().filter(|_| self.fragments.has_room(self.make_room));
        self.frames.entry((label, index)).or_default().extend(scratch.and_then(|it| it.append(frame).ok()));
    }
}
