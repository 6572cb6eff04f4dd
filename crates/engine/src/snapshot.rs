//! A member's state at the start of a superstep, as bytes.
//!
//! It is keyed by partition and says nothing of slots or ranks, so any member of any later attempt
//! can take any part of it up. A rollback from memory and one from the store read the same *pieces*:
//! first the partition's vertices, then the pages of its uncombined messages, if any.

use std::sync::Arc;

use lockstep_program::Datum;
use lockstep_protocol::PartitionId;

use crate::bits::{self, Set};
use crate::spill::sorter::Run;
use crate::{Error, Plan, Result, Shard, parallel_map};

/// Repeated values are left out if they are at least this share of all, which is worth a bit for each vertex.
const LEAST_REPEATED_SHARE: usize = 16;

/// Hands each piece of a partition, in order, to the function given.
pub type ReadPieces<'a> = dyn Fn(PartitionId, &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> + Sync + 'a;

pub struct Snapshot {
    /// The same on all members: the position, the aggregate and, of a job that settles, the limit.
    pub header: Vec<u8>,
    parts: Vec<Part>,
}

struct Part {
    partition: PartitionId,
    vertices: Vec<u8>,
    /// Runs never change, so they are shared rather than copied.
    runs: Vec<Arc<Run>>,
}

impl Snapshot {
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.parts.iter().map(|part| part.partition)
    }

    /// `partition` must be one of [`Self::partitions`].
    pub fn read(&self, partition: PartitionId, take: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let part =
            self.parts.iter().find(|part| part.partition == partition).expect("a partition of this snapshot");
        take(&part.vertices)?;
        let mut bytes = Vec::new();
        for run in &part.runs {
            let mut page = 0;
            while run.read_page(page, &mut bytes)? {
                take(&bytes)?;
                page += 1;
            }
        }
        Ok(())
    }
}

/// `put` encodes the vertices of one of the plan's shards, and gives the runs of its uncombined messages.
pub(crate) fn take(
    header: Vec<u8>,
    plan: &Plan,
    put: impl Fn(usize, &mut Vec<u8>) -> Vec<Arc<Run>> + Sync,
) -> Result<Snapshot> {
    let parts = parallel_map(plan.shards.iter().enumerate(), |(), (index, shard)| {
        let mut vertices = Vec::new();
        fingerprint(shard).encode(&mut vertices);
        let runs = put(index, &mut vertices);
        vertices.shrink_to_fit();
        Ok(Part { partition: shard.id, vertices, runs })
    })?;
    Ok(Snapshot { header, parts })
}

/// Hands out the pieces of `shard`. Either function gives `None` for one that does not fit.
pub(crate) fn read_shard(
    read: &ReadPieces,
    shard: &Shard,
    mut take_vertices: impl FnMut(&[u8]) -> Option<()>,
    mut take_page: impl FnMut(&[u8]) -> Result<Option<()>>,
) -> Result<()> {
    let misfit = || Error::misfit(format!("the saved state of partition {}", shard.id));
    let mut has_vertices = false;
    read(shard.id, &mut |mut piece| {
        if std::mem::replace(&mut has_vertices, true) {
            return take_page(piece)?.ok_or_else(misfit);
        }
        let is_own = Datum::decode(&mut piece) == Some(fingerprint(shard));
        is_own.then(|| take_vertices(piece)).flatten().ok_or_else(misfit)
    })?;
    has_vertices.then_some(()).ok_or_else(misfit)
}

/// Appends `values` without those that repeat the one before, as the labels of one component do, or the distances of a
/// region that no path has reached.
pub(crate) fn put_values<V: Datum>(values: &[V], out: &mut Vec<u8>) {
    let (mut changes, mut last, mut next) = (Set::none(values.len()), Vec::new(), Vec::new());
    for (word, values) in values.chunks(64).enumerate() {
        let mut changed = u64::from(word == 0);
        for (bit, value) in values.iter().enumerate() {
            next.clear();
            value.encode(&mut next);
            changed |= u64::from(!are_equal::<V>(&next, &last)) << bit;
            std::mem::swap(&mut last, &mut next);
        }
        changes.insert_word(word, changed);
    }
    if (values.len() - changes.len()) * LEAST_REPEATED_SHARE < values.len() {
        Set::from(bits::all(values.len())).put(values.len(), out);
        return V::encode_all(values, out);
    }
    changes.put(values.len(), out);
    changes.members().for_each(|vertex| values[vertex].encode(out));
}

/// Returns whether both encodings are the same, and as long as a `T`. Comparing a known length takes one instruction,
/// and data that have another are merely not recognised.
#[inline(always)]
fn are_equal<T>(a: &[u8], b: &[u8]) -> bool {
    a.len() == size_of::<T>() && b.len() == size_of::<T>() && a[..size_of::<T>()] == b[..size_of::<T>()]
}

/// Fills `values` with what [`put_values`] has written of as many.
pub(crate) fn take_values<V: Datum>(input: &mut &[u8], values: &mut [V]) -> Option<()> {
    let changes = Set::take(values.len(), input)?;
    for vertex in 0..values.len() {
        values[vertex] =
            if changes.contains(vertex) { V::decode(input)? } else { values[vertex.checked_sub(1)?].clone() };
    }
    Some(())
}

/// Guards against state that was saved for other vertices than a rebuilt partition has.
fn fingerprint(shard: &Shard) -> (u64, u64, (u64, u64)) {
    let (ids, renumbering) = (&shard.ids, shard.partition.renumbering().map_or(0, |hash| hash.0));
    let ends = ids.len().checked_sub(1).map_or((0, 0), |last| (ids.get(0), ids.get(last)));
    (renumbering, ids.len() as u64, ends)
}
