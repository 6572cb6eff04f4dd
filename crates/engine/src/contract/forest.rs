//! One partition's part of the distributed union-find forest.
//!
//! Invariant: a parent is [earlier] than its child, so there are no cycles, and every parent is a label. A vertex that
//! is no label therefore stays a leaf, and takes no part between superstep 0 and the last.

use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::Packed;

use super::exchange::Batches;
use super::index::VertexIndex;
use super::links::{self, LinkSender};
use super::union_find::{UnionFind, earlier};
use crate::Result;
use crate::cache::prefetch_past;
use crate::snapshot::Writer;

const HAS_PARENT: u8 = 1;
const IS_LABEL: u8 = 2;
const KNOWS_ROOT: u8 = 4;

/// Links are applied in runs of about this many.
const RUN_LINKS: usize = 1 << 10;
const LINKS_AHEAD: usize = 16;

/// What a vertex that has a parent is to its tree.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Role {
    Leaf = HAS_PARENT,
    /// A label whose parent may not be the root.
    Climbing = HAS_PARENT | IS_LABEL,
    /// A label whose parent is the root.
    BelowRoot = HAS_PARENT | IS_LABEL | KNOWS_ROOT,
}

pub(super) struct Forest {
    pub index: VertexIndex,
    /// A root is its own parent.
    pub parents: Vec<u64>,
    flags: Vec<u8>,
}

impl Forest {
    pub fn new(ids: Arc<Packed>) -> Forest {
        Forest { parents: ids.iter().collect(), flags: vec![0; ids.len()], index: VertexIndex::new(ids) }
    }

    /// Gives each vertex the earliest of its parent and the labels of its `links`. The others are connected to that
    /// one by the `sender`, so no connection is lost. Returns the number of links.
    pub fn hook(&mut self, links: &Batches, sender: &mut LinkSender) -> Result<u64> {
        let (mut columns, mut places, mut count) = (<[Vec<u64>; 2]>::default(), Vec::new(), 0);
        let mut apply = |[ids, labels]: &mut [Vec<u64>; 2]| {
            places.clear();
            self.index.find_all(ids, &mut places)?;
            // The pairs that are passed on overwrite the links that have been applied.
            let mut pairs = 0;
            for (nth, &place) in places.iter().enumerate() {
                let later = places[(nth + LINKS_AHEAD).min(places.len() - 1)];
                prefetch_past(&self.parents[..], later as usize * size_of::<u64>());
                prefetch_past(&self.flags[..], later as usize);
                let (id, label, parent) = (ids[nth], labels[nth], self.parents[place as usize]);
                self.parents[place as usize] = earlier(parent, label);
                self.flags[place as usize] |= if label == id { IS_LABEL } else { HAS_PARENT };
                (ids[pairs], labels[pairs]) = (parent, label);
                pairs += usize::from((parent != id) & (label != id) & (parent != label));
            }
            count += places.len() as u64;
            sender.connect(&ids[..pairs], &labels[..pairs])?;
            ids.clear();
            labels.clear();
            Ok(())
        };
        links.for_each(|batch| {
            links::decode(batch, &mut columns)?;
            if columns[0].len() >= RUN_LINKS { apply(&mut columns) } else { Ok(()) }
        })?;
        if !columns[0].is_empty() {
            apply(&mut columns)?;
        }
        Ok(count)
    }

    /// Sets `places` to those of the vertices `within` a range that have the `role`.
    pub fn select(&self, role: Role, within: Range<usize>, places: &mut Vec<u32>) {
        places.resize(within.len(), 0);
        let mut count = 0;
        for (first, flags) in within.clone().step_by(64).zip(self.flags[within].chunks(64)) {
            if flags.iter().fold(false, |any, &flags| any | (flags == role as u8)) {
                for (place, &flags) in (first as u32..).zip(flags) {
                    places[count] = place;
                    count += usize::from(flags == role as u8);
                }
            }
        }
        places.truncate(count);
    }

    /// Returns a vertex's parent, and whether that is known to be the root.
    #[inline]
    pub fn parent_of(&self, place: usize) -> (u64, bool) {
        (self.parents[place], self.flags[place] != Role::Climbing as u8)
    }

    /// Gives a climbing vertex what [`Self::parent_of`] has said of its parent.
    #[inline]
    pub fn climb(&mut self, place: usize, (ancestor, is_root): (u64, bool)) {
        self.parents[place] = ancestor;
        self.flags[place] |= if is_root { KNOWS_ROOT } else { 0 };
    }

    /// Points each label at the root that the `sets` give its present root.
    pub fn join(&mut self, sets: &UnionFind) {
        for (parent, flags) in self.parents.iter_mut().zip(&mut self.flags) {
            let root = if *flags & IS_LABEL == 0 { *parent } else { sets.root_of(*parent) };
            if root != *parent {
                (*parent, *flags) = (root, Role::BelowRoot as u8);
            }
        }
    }

    pub fn put_state(&self, out: &mut Writer) {
        out.put(|out| Packed::put_ids(&self.parents, out));
        out.put(|out| out.extend_from_slice(&self.flags));
    }

    pub fn take_state(&mut self, mut input: &[u8]) -> Option<()> {
        self.parents.clear();
        Packed::take_ids(&mut input, &mut self.parents)?;
        let fits = self.parents.len() == self.flags.len() && input.len() == self.flags.len();
        fits.then(|| self.flags.copy_from_slice(input))
    }
}
