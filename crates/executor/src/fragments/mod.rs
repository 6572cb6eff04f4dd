//! Erasure-codes partitions across the members, so that a lost one comes back for about its own size in traffic.
//!
//! An owner cuts a partition into Reed-Solomon *fragments*, and sends one to each other machine (`holders.rs`, `shards.rs`). Those
//! keep them on scratch (`held.rs`), whoever owns the partition later. See journal/protecting-the-graph.md.
//!
//! Fragments are only a cache, and any may be dropped at any time. Invariant: a partition that is decoded has the very bytes that
//! were coded, and was built for the same survey.

mod held;
mod holders;
mod shards;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lockstep_engine::{Error, PageKind, Result, parallel_map, parallel_map_on};
use lockstep_protocol::{ErasureCode, PartitionId, Rank};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

pub use self::held::Fragments;
use self::holders::{Domains, Holders};
use self::shards::{Label, Stripes};
use crate::member::Assignment;
use crate::memory::Budget;

/// The coder's tables and its buffers for one stripe take at most this much.
const MOST_CODER_BYTES: u64 = 16 << 20;

/// The rounds in which all members send each other fragments of one graph.
pub struct Protection<'a> {
    pub assignment: &'a Assignment,
    pub budget: &'a Budget,
    pub fragments: &'a Fragments,
    /// A hash of the survey.
    pub graph: u64,
}

impl Protection<'_> {
    /// Codes those of this member's `partitions` whose fragments are [too few](is_enough), and returns how many all members have
    /// coded. Each comes with about the size of the bytes that `put` appends for it. All members call this together.
    pub fn protect(
        &self,
        partitions: &[(PartitionId, u64)],
        put: impl Fn(PartitionId, &mut Vec<u8>) -> Result<()> + Sync,
    ) -> Result<usize> {
        let Assignment { mesh, plan, .. } = self.assignment;
        self.fragments.release(|label| label.graph != self.graph);
        let domains = Domains::new(&plan.machines);
        let holders = domains.holders(mesh.rank(), &mesh.all_gather(self.fragments.has_room())?);
        let counts = self.count_fragments(&domains)?;
        let is_exposed = |holders: &Holders, id| {
            !counts.iter().any(|(it, &count)| it.partition == id && is_enough(it.code, count, holders.code))
        };
        let exposed = Vec::from_iter(holders.iter().flat_map(|holders| {
            partitions.iter().filter(move |it| is_exposed(holders, it.0)).map(move |&it| (holders, it))
        }));

        let arrivals = Mutex::new(self.fragments.arrivals());
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let (head, _) = shards::split(&frame)?;
            plan.owners.get(head.label.partition.index()).ok_or_else(Error::malformed_frame)?;
            arrivals.lock().receive(head, &frame);
            Ok(())
        };
        let round = mesh.round(&receive);
        let threads = self.threads_for(exposed.iter().map(|(_, (_, bytes))| *bytes));
        let coded =
            parallel_map_on(threads, exposed, |bytes: &mut Vec<u8>, (holders, (partition, size))| {
                self.assignment.check()?;
                if !self.has_memory_for(size) {
                    return Ok(None);
                }
                bytes.clear();
                put(partition, bytes)?;
                let (attempt, graph, code, checksum) =
                    (plan.attempt, self.graph, holders.code, xxh3_64(bytes));
                let label = Label { partition, attempt, graph, code, bytes: bytes.len() as u64, checksum };
                shards::encode(label, bytes, |index, frame| {
                    holders.ranks.get(usize::from(index)).map_or(Ok(()), |&to| round.send(to, 0, frame))
                })?;
                Ok(Some(partition))
            })?;
        round.finish()?;
        self.fragments.keep(arrivals.into_inner());

        // Older fragments go only now that all holders have kept the new ones.
        let coded = mesh.all_gather(Vec::from_iter(coded.into_iter().flatten()))?;
        let coded = BTreeSet::from_iter(coded.into_iter().flatten());
        self.fragments.release(|label| label.attempt != plan.attempt && coded.contains(&label.partition));
        Ok(coded.len())
    }

    /// Hands `take` the bytes of each of this member's `missing` partitions that has enough sound fragments, and returns what it
    /// gives. All members call this together, with the partitions that any of them lacks.
    pub fn recover<T: Send>(
        &self,
        missing: &BTreeSet<PartitionId>,
        take: impl Fn(PartitionId, Vec<u8>) -> Result<Option<T>> + Sync,
    ) -> Result<Vec<T>> {
        let arrived = self.gather_fragments(missing)?;
        let threads = self.threads_for(arrived.keys().map(|label| label.bytes));
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        for (label, stripes) in arrived {
            by_partition.entry(label.partition).or_default().push((label, stripes));
        }
        let taken = parallel_map_on(threads, by_partition, |(), (partition, codings)| {
            let mut fitting = codings.into_iter().filter(|(label, _)| self.has_memory_for(label.bytes));
            let bytes = fitting.find_map(|(label, stripes)| shards::decode(label, stripes));
            bytes.map_or(Ok(None), |bytes| take(partition, bytes))
        })?;
        Ok(taken.into_iter().flatten().collect())
    }

    /// Returns how many fragments of each coding of this member's partitions lie in other failure domains.
    fn count_fragments(&self, domains: &Domains) -> Result<BTreeMap<Label, usize>> {
        let mesh = &self.assignment.mesh;
        let mut by_owner = BTreeMap::<Rank, Vec<Label>>::new();
        for (label, _) in self.fragments.names() {
            by_owner.entry(self.owner_of(label)).or_default().push(label);
        }
        by_owner.retain(|&owner, _| domains.of(owner) != domains.of(mesh.rank()));
        let counts = Mutex::new(BTreeMap::new());
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let labels: Vec<Label> = postcard::from_bytes(&frame).map_err(|_| Error::malformed_frame())?;
            labels.into_iter().for_each(|label| *counts.lock().entry(label).or_insert(0) += 1);
            Ok(())
        };
        let round = mesh.round(&receive);
        for (owner, labels) in by_owner {
            round.send(owner, 0, postcard::to_stdvec(&labels).expect("labels are plain data"))?;
        }
        round.finish()?;
        Ok(counts.into_inner())
    }

    /// Sends the sound frames of the `missing` partitions to their owners. Returns as many of those that arrive as decoding needs.
    fn gather_fragments(&self, missing: &BTreeSet<PartitionId>) -> Result<BTreeMap<Label, Stripes>> {
        let (arrived, is_full) = (Mutex::new(BTreeMap::<Label, Stripes>::new()), AtomicBool::new(false));
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let (head, _) = shards::split(&frame)?;
            let mut arrived = arrived.lock();
            let shards = arrived.entry(head.label).or_default().entry(head.stripe).or_default();
            // Once a page has found no room, every further one would wait for room in vain.
            if shards.len() < usize::from(head.label.code.data) && !is_full.load(Relaxed) {
                match self.budget.pager.keep(PageKind::Temporary, frame) {
                    Ok(page) => drop(shards.insert(head.index, page)),
                    Err(_) => is_full.store(true, Relaxed),
                }
            }
            Ok(())
        };
        let round = self.assignment.mesh.round(&receive);
        let mut names = self.fragments.names();
        names.retain(|(label, _)| label.graph == self.graph && missing.contains(&label.partition));
        parallel_map(names, |(), name @ (label, _)| {
            for extent in self.fragments.frames_of(name).as_deref().unwrap_or_default() {
                let mut frame = Vec::new();
                if let Err(error) = extent.read(&mut frame) {
                    tracing::warn!("a fragment of partition {} is damaged here: {error}", label.partition);
                    self.fragments.release(|it| *it == label);
                    break;
                }
                round.send(self.owner_of(label), 0, frame)?;
            }
            Ok(())
        })?;
        round.finish()?;
        Ok(arrived.into_inner())
    }

    fn owner_of(&self, label: Label) -> Rank {
        self.assignment.plan.owners[label.partition.index()]
    }

    fn threads_for(&self, sizes: impl Iterator<Item = u64>) -> usize {
        self.budget.partition_encoders(working_bytes(sizes.max().unwrap_or(0)) as usize)
    }

    fn has_memory_for(&self, partition_bytes: u64) -> bool {
        self.budget.admit_more(self.assignment, working_bytes(partition_bytes)).is_ok()
    }
}

/// A partition is in memory twice while it is coded or decoded: laid out, and as bytes. The coder needs little for a small one.
fn working_bytes(partition_bytes: u64) -> u64 {
    2 * partition_bytes + MOST_CODER_BYTES.min(16 * partition_bytes)
}

/// Whether so many fragments of a `code`, in other domains than the owner's, survive at least half as many lost domains as a
/// `fresh` coding would. Coding again sends the whole partition, which no single loss should cost.
fn is_enough(code: ErasureCode, fragments: usize, fresh: ErasureCode) -> bool {
    let survived_losses = (fragments + 1).saturating_sub(code.data.into());
    2 * survived_losses >= usize::from(fresh.parity)
}

#[cfg(test)]
mod tests;
