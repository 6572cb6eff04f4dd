//! Writes the edges and vertices of the changed graph, in one pass over the old graph's blocks.
//!
//! Invariant: a partition's log depends only on that partition and on the changes, so a recovery makes the same graph again.

use std::sync::Arc;

use lockstep_graph::{BLOCK_SENDERS, Numbering};
use lockstep_net::Mesh;
use lockstep_program::{Datum, split_mix};
use serde::{Deserialize, Serialize};

use super::fates::Fates;
use crate::change_log::ChangeLog;
use crate::mirrors::MirrorIndex;
use crate::{EdgeLog, Error, PageBuffer, PageKind, Pager, Plan, ProgramInfo, Result, Shard, parallel_map};

/// The edges that wait to be merged stay within a core's own cache.
const MOST_CACHED_EDGES: u64 = 1 << 15;

/// What becomes of the edges of a partition's senders, or of the hubs, by their numbers.
#[derive(Default, Serialize, Deserialize)]
struct Senders {
    heirs: Vec<Option<u64>>,
    /// This has the end of each sender's part of `dropped`.
    ends: Vec<usize>,
    /// These are the targets to which a sender has removed its edges, ascending.
    dropped: Vec<u64>,
}

impl Senders {
    fn of(ids: impl Iterator<Item = u64>, shard: &Shard, log: &ChangeLog, fates: &Fates) -> Result<Senders> {
        let (mut ids, mut removed, mut senders) = (ids.peekable(), Vec::new(), Senders::default());
        if ids.peek().is_some() {
            log.removed_edges.replay(&mut |chunk| {
                removed.extend(chunk.sources.iter().copied().zip(chunk.targets.iter().copied()));
                Ok(())
            })?;
            removed.sort_unstable();
        }
        for id in ids {
            let own = removed[removed.partition_point(|edge| edge.0 < id)..].iter();
            let heir = fates.heir(shard.ids.find(0, id).expect("a sender is a vertex"));
            senders.push(heir, own.take_while(|edge| edge.0 == id).map(|edge| edge.1));
        }
        Ok(senders)
    }

    fn push(&mut self, heir: Option<u64>, dropped: impl Iterator<Item = u64>) {
        self.heirs.push(heir);
        self.dropped.extend(dropped);
        self.ends.push(self.dropped.len());
    }

    fn dropped_by(&self, sender: usize) -> &[u64] {
        &self.dropped[sender.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[sender]]
    }

    /// Returns the new source of a sender's edges to an old `target`, unless they are gone.
    #[inline]
    fn source(&self, sender: usize, target: u64) -> Option<u64> {
        self.heirs[sender]
            .filter(|_| self.dropped.is_empty() || self.dropped_by(sender).binary_search(&target).is_err())
    }

    /// A hub's edges lie with their targets, so every member needs to know of every hub.
    fn of_hubs(mesh: &Mesh, plan: &Plan, logs: &[ChangeLog], fates: &[Fates]) -> Result<Senders> {
        let own = parallel_map(plan.shards.iter().zip(logs).zip(fates), |(), ((shard, log), fates)| {
            let numbers = plan.partitioning.hubs_in(shard.id);
            let ids = plan.partitioning.hubs().ids()[numbers.clone()].iter().copied();
            Ok((numbers.start, Senders::of(ids, shard, log, fates)?))
        })?;
        let own = Vec::from_iter(own.into_iter().filter(|(_, hubs)| !hubs.heirs.is_empty()));
        let (mut parts, mut all) =
            (Vec::from_iter(mesh.all_gather(own)?.into_iter().flatten()), Senders::default());
        parts.sort_by_key(|&(first, _)| first);
        for (_, part) in &parts {
            (0..part.heirs.len())
                .for_each(|hub| all.push(part.heirs[hub], part.dropped_by(hub).iter().copied()));
        }
        Ok(all)
    }
}

/// Returns a log for each shard. An added edge to an id that is no vertex gives the error `unknown`. All members call this together.
pub(super) fn rewrite(
    mesh: &Mesh,
    plan: &Plan,
    program_info: &ProgramInfo,
    logs: Vec<ChangeLog>,
    fates: &[Fates],
    unknown: &(dyn Fn(u64) -> Error + Sync),
) -> Result<Vec<EdgeLog>> {
    let list_targets = |shard: usize, ids: &mut Vec<u64>| {
        plan.shards[shard].partition.own.append_targets(ids)?;
        plan.shards[shard].partition.from_hubs.append_targets(ids)?;
        logs[shard].added_edges.replay(&mut |chunk| {
            ids.extend(&chunk.targets);
            Ok(())
        })
    };
    let keep = |_, numbering: &mut Numbering| plan.pager.keep(PageKind::Temporary, numbering.numbers.clone());
    let (mirrors, numbers) = MirrorIndex::subscribe(mesh, plan, list_targets, keep, unknown)?;
    let (published, _) = mirrors.publish(mesh, plan, |shard, vertices, out| {
        let heirs = vertices.iter().map(|&vertex| fates[shard].heir(vertex as usize));
        heirs.for_each(|heir| (heir.is_some(), heir.unwrap_or(0)).encode(out));
    })?;
    drop(mirrors);
    let hubs = Senders::of_hubs(mesh, plan, &logs, fates)?;

    let shards = plan.shards.iter().zip(fates).zip(logs).zip(numbers.into_iter().zip(published));
    parallel_map(shards, |heirs: &mut Vec<(bool, u64)>, (((shard, fates), log), (numbers, published))| {
        mesh.interrupt().check()?;
        published.read(heirs)?;
        let [buffer, for_numbers] = &mut <[PageBuffer; 2]>::default();
        let heirs = numbers.read_as::<u32>(for_numbers)?.iter().map(|&mirror| heirs[mirror as usize]);
        let mut new_targets = heirs.map(|(stays, heir)| stays.then_some(heir));
        let partition = &shard.partition;
        let mut out = EdgeLogger::new(program_info, partition.edges() + log.added_edges.items, &plan.pager);
        let own = Senders::of(partition.read_table(buffer)?.senders.iter(), shard, &log, fates)?;
        for (blocks, senders) in [(&partition.own, &own), (&partition.from_hubs, &hubs)] {
            for (number, page) in blocks.pages.iter().enumerate() {
                let block = page.read(buffer)?;
                for ((row, old_target), target) in
                    block.edges_by_row().zip(block.targets.iter()).zip(&mut new_targets)
                {
                    let Some(target) = target else { continue };
                    for edge in row {
                        let sender = number * BLOCK_SENDERS + usize::from(block.senders()[edge]);
                        if let Some(source) = senders.source(sender, old_target) {
                            out.push(source, target, block.weights.get(edge).copied().unwrap_or(1.0))?;
                        }
                    }
                }
            }
        }
        log.added_edges.replay(&mut |chunk| {
            for ((&source, &weight), target) in chunk.sources.iter().zip(&chunk.weights).zip(&mut new_targets)
            {
                let source = fates.heir(shard.ids.find(0, source).expect("it was called"));
                source.zip(target).map_or(Ok(()), |(source, target)| out.push(source, target, weight))?;
            }
            Ok(())
        })?;
        let survivors = shard.ids.iter().enumerate().filter(|&(vertex, id)| fates.heir(vertex) == Some(id));
        out.finish(survivors.map(|(_, id)| id))
    })
}

/// Logs edges, and merges the parallel ones that meet in a direct-mapped cache. That spares the shuffle most edges within a
/// group. Loading merges the rest.
struct EdgeLogger<'a> {
    log: EdgeLog,
    pager: &'a Arc<Pager>,
    has_weights: bool,
    merge: Option<fn(f64, f64) -> f64>,
    cache: Vec<Option<(u64, u64, f64)>>,
}

impl<'a> EdgeLogger<'a> {
    fn new(program_info: &ProgramInfo, edges: u64, pager: &'a Arc<Pager>) -> Self {
        let merge = program_info.parallel_edges.merger();
        let cache =
            vec![None; merge.map_or(0, |_| edges.min(MOST_CACHED_EDGES).next_power_of_two() as usize)];
        EdgeLogger {
            log: EdgeLog::default(),
            pager,
            has_weights: program_info.has_weights_once_changed(),
            merge,
            cache,
        }
    }

    #[inline]
    fn push(&mut self, source: u64, target: u64, weight: f64) -> Result<()> {
        let Some(merge) = self.merge else { return self.write((source, target, weight)) };
        let place = split_mix(source.rotate_left(32) ^ target) as usize & (self.cache.len() - 1);
        match &mut self.cache[place] {
            Some(cached) if (cached.0, cached.1) == (source, target) => {
                cached.2 = merge(cached.2, weight);
                Ok(())
            }
            other => other.replace((source, target, weight)).map_or(Ok(()), |evicted| self.write(evicted)),
        }
    }

    #[inline]
    fn write(&mut self, (source, target, weight): (u64, u64, f64)) -> Result<()> {
        self.log.push_edge(source, target, self.has_weights.then_some(weight), self.pager)
    }

    fn finish(mut self, mut vertices: impl Iterator<Item = u64>) -> Result<EdgeLog> {
        std::mem::take(&mut self.cache).into_iter().flatten().try_for_each(|edge| self.write(edge))?;
        vertices.try_for_each(|id| self.log.push_vertex(id, self.pager))?;
        self.log.close(self.pager).map(|()| self.log)
    }
}
