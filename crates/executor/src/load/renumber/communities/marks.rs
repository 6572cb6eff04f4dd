//! Checkpoints of the label propagation, from which a later attempt goes on.
//!
//! A *mark* has each home's labels in the order of its voters' fingerprints, and is kept in [fragments](crate::fragments). That is
//! three bytes for each voter. The voters and their links follow from the edges, so the later attempt finds the same ones again.
//!
//! Invariant: a search that goes on from a mark comes to the labels that it would have come to without the loss.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_engine::{PageBuffer, Result};
use lockstep_graph::radix_sort_by_key;
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::ballots::{LABEL_BITS, Label};
use super::fingerprints;
use super::finished::Finished;
use crate::all_to_all::{AllToAll, Kept, Stop, hash};
use crate::fragments::{Fragments, Protection, Subject};
use crate::member::Assignment;
use crate::memory::Budget;

/// This stands for the number of sweeps after which no label changes any more.
pub const FINAL: u64 = u64::MAX;
/// A mark takes about a tenth of the time of so many sweeps.
const SWEEPS_A_MARK: u64 = 2;
const LABEL_BYTES: usize = LABEL_BITS.div_ceil(8) as usize;
const VOTER_BITS: u32 = u64::BITS - fingerprints::MOST_BITS;
/// A home's labels follow this byte, since nothing would come back of an empty mark.
const HEAD: u8 = 0;

/// Where a search for communities leaves its finished steps.
#[derive(Clone, Copy)]
pub struct Keeping<'a> {
    pub assignment: &'a Assignment,
    pub budget: &'a Budget,
    pub fragments: &'a Fragments,
    /// This is the digest of the input.
    pub input: u64,
    pub finished: &'a Finished,
    /// Whether this member adds to that. It uses what is there in any case.
    pub is_caching: bool,
}

#[derive(Default)]
pub struct Marks<'a> {
    keeping: Option<Keeping<'a>>,
    /// The search goes on after so many sweeps.
    pub sweeps_done: u64,
    /// This has the labels after those sweeps, for each home that has yet to find its voters.
    recovered: Mutex<BTreeMap<usize, Vec<u8>>>,
    /// This has the numbers of each home's voters, in the order of their fingerprints.
    orders: Mutex<BTreeMap<usize, Kept<u32>>>,
}

impl<'a> Keeping<'a> {
    /// A member that has run short of memory keeps nothing, since it may have dropped some of what the last step delivered.
    pub(super) fn cache(self, all_to_all: &AllToAll) -> Option<&'a Finished> {
        (self.is_caching && !all_to_all.is_short()).then_some(self.finished)
    }

    fn after(self, sweeps: u64) -> Protection<'a> {
        let Keeping { assignment, budget, fragments, input, .. } = self;
        Protection { assignment, budget, fragments, subject: Subject::Labels { input, sweeps } }
    }
}

impl<'a> Marks<'a> {
    /// Decodes the latest mark that comes back for all homes, if there is any. All members call this together.
    pub fn recover(all_to_all: &AllToAll, keeping: Option<Keeping<'a>>) -> Result<Marks<'a>> {
        let (Some(kept), mesh) = (keeping, all_to_all.mesh) else { return Ok(Marks::default()) };
        let sweeps_of = |subject| match subject {
            Subject::Labels { input, sweeps } if input == kept.input => Some(sweeps),
            _ => None,
        };
        let own = BTreeSet::from_iter(kept.fragments.subjects().into_iter().filter_map(sweeps_of));
        for sweeps_done in mesh.all_reduce(own, |a, b| &a | &b)?.into_iter().rev() {
            let homes = (0..all_to_all.homes() as u32).map(PartitionId).collect();
            let recovered =
                kept.after(sweeps_done).recover(&homes, |id, bytes| Ok(Some((id.index(), bytes))))?;
            if mesh.all_reduce(recovered.len() == all_to_all.own.len(), |a, b| a && b)? {
                if mesh.rank() == Rank(0) {
                    let sweeps = (sweeps_done != FINAL).then_some(sweeps_done);
                    tracing::info!(
                        sweeps,
                        "the search for communities goes on from the labels that it has kept"
                    );
                }
                let recovered = Mutex::new(BTreeMap::from_iter(recovered));
                return Ok(Marks { keeping, sweeps_done, recovered, ..Marks::default() });
            }
        }
        Ok(Marks { keeping, ..Marks::default() })
    }

    /// Notes the fingerprints of a home's `voters`, and replaces their first `labels` by any that were recovered.
    pub fn enlist(
        &self,
        all_to_all: &AllToAll,
        home: usize,
        voters: &[u64],
        labels: &mut [Label],
    ) -> Result<(), Stop> {
        if self.keeping.is_none() {
            return Ok(());
        }
        all_to_all.admit(voters.len() as u64 * 20)?;
        let mut keys = Vec::from_iter((0..).zip(voters).map(|(number, it)| it << VOTER_BITS | number));
        radix_sort_by_key(&mut keys, &mut vec![0; voters.len()], |key| key >> VOTER_BITS);
        let order = Vec::from_iter(keys.into_iter().map(|key| key as u32 % (1 << VOTER_BITS)));
        // Any labels give a right numbering, so a mark of other voters could cost only locality.
        let recovered = self.recovered.lock().remove(&home).unwrap_or_default();
        for (&voter, bytes) in order.iter().zip(recovered.get(1..).unwrap_or_default().chunks(LABEL_BYTES)) {
            labels[voter as usize] =
                bytes.iter().rev().fold(0, |label, &byte| label << 8 | Label::from(byte));
        }
        self.orders.lock().insert(home, all_to_all.keep(order));
        Ok(())
    }

    pub fn is_due_before(&self, sweep: u64) -> bool {
        self.keeping.is_some() && sweep > self.sweeps_done && sweep.is_multiple_of(SWEEPS_A_MARK)
    }

    /// Marks the `labels` of each of this member's homes after so many `sweeps`. All members call this
    /// together. Earlier marks stay until the graph is coded, since no member knows yet that the others have kept this one.
    pub fn make(
        &self,
        all_to_all: &AllToAll,
        sweeps: u64,
        labels: &[impl AsRef<[Label]> + Sync],
    ) -> Result<()> {
        let Some(keeping) = self.keeping else { return Ok(()) };
        let orders = self.orders.lock();
        let by_home =
            BTreeMap::from_iter(all_to_all.own.iter().zip(labels).map(|(&home, it)| (home, it.as_ref())));
        let put = |id: PartitionId, bytes: &mut Vec<u8>| {
            let (labels, mut buffer) = (by_home[&id.index()], PageBuffer::default());
            bytes.push(HEAD);
            for &voter in orders[&id.index()].read(&mut buffer)? {
                bytes.extend_from_slice(&labels[voter as usize].to_le_bytes()[..LABEL_BYTES]);
            }
            Ok(())
        };
        let size =
            |(&home, labels): (&usize, &&[Label])| (PartitionId(home as u32), size_of_val(*labels) as u64);
        keeping.after(sweeps).deposit(&Vec::from_iter(by_home.iter().map(size)), &put)?;
        if all_to_all.mesh.rank() == Rank(0) {
            let sweeps = (sweeps != FINAL).then_some(sweeps);
            tracing::info!(sweeps, "the workers have sent each other fragments of the labels");
        }
        Ok(())
    }

    /// As [`Self::make`], for the final labels. Returns a hash of them that can be summed over the members.
    pub fn finish(self, all_to_all: &AllToAll, labels: &[&Vec<Label>]) -> Result<u64> {
        self.make(all_to_all, FINAL, labels)?;
        let (orders, mut buffer, mut digest) = (self.orders.into_inner(), PageBuffer::default(), 0u64);
        for ((&home, order), labels) in orders.iter().zip(labels) {
            let terms = (0..).zip(order.read(&mut buffer)?).map(|(place, &voter): (u64, _)| {
                hash(place << LABEL_BITS | u64::from(labels[voter as usize]), home as u64)
            });
            digest = terms.fold(digest, u64::wrapping_add);
        }
        Ok(digest)
    }
}
