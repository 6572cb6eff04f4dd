//! Erasure-codes partitions across the members, so that a lost one comes back for about its own size in traffic.
//!
//! An owner cuts a partition into Reed-Solomon *fragments*, and sends one to each other machine (`holders.rs`, `shards.rs`). Those
//! keep them on scratch (`held.rs`), whoever owns the partition later. See journal/protecting-the-graph.md.
//!
//! Fragments are only a cache, and any may be dropped at any time. Invariant: a partition that is decoded has the very bytes that
//! were coded for the same [`Subject`].

mod held;
mod holders;
mod shards;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lockstep_engine::{Error, PageKind, Result, parallel_map, parallel_map_on};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

pub use self::held::Fragments;
use self::held::{MakeRoom, Name};
use self::holders::{Domains, Holders, Placed, Shipment};
pub use self::shards::Subject;
use self::shards::{Label, Stripes};
use crate::member::Assignment;
use crate::memory::Budget;

/// The coder's tables and its buffers for one stripe take at most this much.
const MOST_CODER_BYTES: u64 = 16 << 20;

/// The rounds in which all members send each other fragments of one subject.
#[derive(Clone, Copy)]
pub struct Protection<'a> {
    pub assignment: &'a Assignment,
    pub budget: &'a Budget,
    pub fragments: &'a Fragments,
    pub subject: Subject,
}

/// How much all members have sent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sent {
    /// So many partitions were coded afresh.
    pub coded: usize,
    /// So many others had some of their fragments replaced.
    pub repaired: usize,
    pub bytes: u64,
}

/// What an owner is to send for one partition.
struct Order<'a> {
    partition: PartitionId,
    /// Its bytes are about so many.
    size: u64,
    /// They get a fresh coding.
    holders: &'a Holders,
    /// This does instead, if the bytes are still those of its label.
    repair: Option<(Label, Shipment)>,
}

/// Appends a partition's bytes.
pub type Put<'a> = &'a (dyn Fn(PartitionId, &mut Vec<u8>) -> Result<()> + Sync);

impl Protection<'_> {
    /// Sends what is needed for each of this member's `partitions` to [have enough fragments](Placed::is_enough). Each comes with
    /// about the size of the bytes that `put` appends for it. The fragments of other subjects are dropped. All members call this
    /// together. A member whose disk is full calls `make_room` for as long as that returns `true`.
    pub fn protect(&self, partitions: &[(PartitionId, u64)], put: Put, make_room: MakeRoom) -> Result<Sent> {
        let Assignment { mesh, plan, .. } = self.assignment;
        let domains = Domains::new(&plan.machines);
        let holders = domains.holders(mesh.rank(), &mesh.all_gather(self.fragments.has_room(make_room))?);
        let placed = self.take_census(&domains)?;
        let order = |&(partition, size): &(PartitionId, u64)| {
            let (holders, codings) =
                (holders.as_ref()?, placed.iter().filter(|it| it.0.partition == partition));
            if codings.clone().any(|(_, placed)| placed.is_enough(holders)) {
                return None;
            }
            let repair = |(&label, placed): (&Label, &Placed)| {
                Some((label, placed.repair(&domains, holders, partition.index())?))
            };
            Some(Order {
                partition,
                size,
                holders,
                repair: codings.filter_map(repair).min_by_key(|it| it.1.len()),
            })
        };
        let sent = self.send(partitions.iter().filter_map(order).collect(), put, make_room)?;

        // Older fragments go only now that all holders have kept the new ones.
        let is_fresh = |label: &&Label| label.attempt == plan.attempt;
        let coded = Vec::from_iter(sent.iter().map(|it| &it.0).filter(is_fresh).map(|it| it.partition));
        let own = (coded, sent.len(), sent.iter().map(|it| it.1).sum::<u64>());
        let (coded, partitions, bytes) =
            mesh.all_reduce(own, |a, b| ([a.0, b.0].concat(), a.1 + b.1, a.2 + b.2))?;
        let coded = BTreeSet::from_iter(coded);
        self.fragments.release(|label| {
            label.subject != self.subject || (!is_fresh(&label) && coded.contains(&label.partition))
        });
        Ok(Sent { coded: coded.len(), repaired: partitions - coded.len(), bytes })
    }

    /// Codes all `partitions` afresh in one round, for bytes that their owner does not keep. So it holds a fragment itself.
    pub fn deposit(&self, partitions: &[(PartitionId, u64)], put: Put) -> Result<()> {
        let Assignment { mesh, plan, .. } = self.assignment;
        let mut holders = Domains::new(&plan.machines).holders(mesh.rank(), &vec![true; mesh.members()]);
        holders.iter_mut().for_each(|holders| holders.ranks.push(mesh.rank()));
        let order = |&(partition, size): &(PartitionId, u64)| {
            Some(Order { partition, size, holders: holders.as_ref()?, repair: None })
        };
        self.send(partitions.iter().filter_map(order).collect(), put, &|| false).map(drop)
    }

    /// Returns the label of each partition that there was memory for, and the bytes that were sent for it.
    fn send(&self, orders: Vec<Order>, put: Put, make_room: MakeRoom) -> Result<Vec<(Label, u64)>> {
        let Assignment { mesh, plan, .. } = self.assignment;
        let arrivals = Mutex::new(self.fragments.arrivals(make_room));
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let (head, _) = shards::split(&frame)?;
            plan.owners.get(head.label.partition.index()).ok_or_else(Error::malformed_frame)?;
            arrivals.lock().receive(head, &frame);
            Ok(())
        };
        let round = mesh.round(&receive);
        let threads = self.threads_for(orders.iter().map(|order| order.size));
        let sent = parallel_map_on(threads, orders, |bytes: &mut Vec<u8>, order| {
            let Order { partition, size, holders, repair } = order;
            self.assignment.check()?;
            if !self.has_memory_for(size) {
                return Ok(None);
            }
            bytes.clear();
            put(partition, bytes)?;
            let (attempt, subject, code, checksum) =
                (plan.attempt, self.subject, holders.code, xxh3_64(bytes));
            let (label, shipment) = repair.filter(|it| it.0.checksum == checksum).unwrap_or_else(|| {
                let label = Label { partition, attempt, subject, code, bytes: bytes.len() as u64, checksum };
                (label, (0..=u8::MAX).zip(holders.ranks.iter().copied()).collect())
            });
            let is_sent = |index| shipment.contains_key(&index);
            shards::encode(label, bytes, is_sent, |index, frame| round.send(shipment[&index], 0, frame))?;
            Ok(Some((label, label.bytes * shipment.len() as u64 / u64::from(label.code.data))))
        })?;
        round.finish()?;
        self.fragments.keep(arrivals.into_inner());
        Ok(sent.into_iter().flatten().collect())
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

    /// Returns the fragments of each coding of this member's partitions that lie in other failure domains.
    fn take_census(&self, domains: &Domains) -> Result<BTreeMap<Label, Placed>> {
        let mesh = &self.assignment.mesh;
        let mut by_owner = BTreeMap::<Rank, Vec<Name>>::new();
        for name in self.fragments.names().into_iter().filter(|it| it.0.subject == self.subject) {
            by_owner.entry(self.owner_of(name.0)).or_default().push(name);
        }
        by_owner.retain(|&owner, _| domains.of(owner) != domains.of(mesh.rank()));
        let placed = Mutex::new(BTreeMap::new());
        let receive = |holder, _, frame: Vec<u8>| -> Result<()> {
            let names: Vec<Name> = postcard::from_bytes(&frame).map_err(|_| Error::malformed_frame())?;
            let mut placed = placed.lock();
            for (label, index) in names {
                placed.entry(label).or_insert_with(|| Placed::new(label.code)).add(index, domains.of(holder));
            }
            Ok(())
        };
        let round = mesh.round(&receive);
        for (owner, names) in by_owner {
            round.send(owner, 0, postcard::to_stdvec(&names).expect("names are plain data"))?;
        }
        round.finish()?;
        Ok(placed.into_inner())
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
        names.retain(|(label, _)| label.subject == self.subject && missing.contains(&label.partition));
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

#[cfg(test)]
mod tests;
