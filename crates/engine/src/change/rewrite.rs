//! Writes the edges and vertices of the changed graph, in one pass over the old graph's blocks.
//!
//! Each edge needs the fate of its target. A program can add any number of edges, so those ask for theirs in *rounds* of a
//! fixed size. Removed edges must be in memory together, and are admitted.
//!
//! Invariant: a partition's log depends only on that partition and on the changes, so a recovery makes the same graph again.

use std::sync::Arc;

use lockstep_graph::{BLOCK_SENDERS, Numbering};
use lockstep_net::Mesh;
use lockstep_program::{Datum, split_mix};
use serde::{Deserialize, Serialize};

use super::fates::Fates;
use crate::change_log::ChangeLog;
use crate::mirrors::{MirrorIndex, Published};
use crate::{
    EdgeLog, Error, GraphLoader, Page, PageBuffer, PageKind, Pager, Plan, ProgramInfo, Result, Shard,
    parallel_map,
};

/// The edges that wait to be merged stay within a core's own cache.
const MOST_CACHED_EDGES: u64 = 1 << 15;
/// A round takes this many pages of each shard's added edges, whose targets a thread can number in its own buffers.
const ROUND_PAGES: usize = 4;
/// A removed edge is sorted with its source, and its target is then kept.
const REMOVED_EDGE_BYTES: u64 = 24;
/// The target of a hub's removed edge is in a frame, in its partition's list, and in the list of all hubs.
const GATHERED_EDGE_BYTES: u64 = 32;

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
            removed.reserve_exact(log.removed_edges.items as usize);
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
    fn of_hubs(
        mesh: &Mesh,
        plan: &Plan,
        loader: &dyn GraphLoader,
        logs: &[ChangeLog],
        fates: &[Fates],
    ) -> Result<Senders> {
        admit_removed_edges(loader, logs)?;
        let own = parallel_map(plan.shards.iter().zip(logs).zip(fates), |(), ((shard, log), fates)| {
            let numbers = plan.partitioning.hubs_in(shard.id);
            let ids = plan.partitioning.hubs().ids()[numbers.clone()].iter().copied();
            Ok((numbers.start, Senders::of(ids, shard, log, fates)?))
        })?;
        let own = Vec::from_iter(own.into_iter().filter(|(_, hubs)| !hubs.heirs.is_empty()));
        let dropped = own.iter().map(|(_, hubs)| hubs.dropped.len() as u64).sum();
        match mesh.all_reduce(dropped, |a: u64, b| a + b)? {
            0 => {}
            dropped => loader.admit_working_memory(dropped * GATHERED_EDGE_BYTES)?,
        }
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

/// Makes room for all threads to hold the removed edges of a shard each.
fn admit_removed_edges(loader: &dyn GraphLoader, logs: &[ChangeLog]) -> Result<()> {
    let mut counts = Vec::from_iter(logs.iter().map(|log| log.removed_edges.items));
    counts.sort_unstable();
    match counts.iter().rev().take(rayon::current_num_threads()).sum::<u64>() {
        0 => Ok(()),
        edges => loader.admit_working_memory(edges * REMOVED_EDGE_BYTES),
    }
}

/// Returns a log for each shard. An added edge to an id that is no vertex gives the error `unknown`. All members call this together.
pub(super) fn rewrite(
    mesh: &Mesh,
    plan: &Plan,
    program_info: &ProgramInfo,
    loader: &dyn GraphLoader,
    logs: Vec<ChangeLog>,
    fates: &[Fates],
    unknown: &(dyn Fn(u64) -> Error + Sync),
) -> Result<Vec<EdgeLog>> {
    let most_pages = logs.iter().map(|log| log.added_edges.pages()).max().unwrap_or(0);
    let rounds = mesh.all_reduce(most_pages.div_ceil(ROUND_PAGES).max(1), usize::max)?;
    let mut written = Vec::from_iter(plan.shards.iter().map(|_| EdgeLog::default()));
    for round in 0..rounds {
        // The old graph goes with the first round.
        let (is_first, pages) = (round == 0, round * ROUND_PAGES..(round + 1) * ROUND_PAGES);
        let list_targets = |shard: usize, ids: &mut Vec<u64>| {
            if is_first {
                plan.shards[shard].partition.own.append_targets(ids)?;
                plan.shards[shard].partition.from_hubs.append_targets(ids)?;
            }
            logs[shard].added_edges.replay_pages(pages.clone(), &mut |chunk| {
                ids.extend(&chunk.targets);
                Ok(())
            })
        };
        let asked = ask_for_heirs(mesh, plan, fates, list_targets, unknown)?;
        let hubs = is_first.then(|| Senders::of_hubs(mesh, plan, loader, &logs, fates)).transpose()?;
        if is_first {
            admit_removed_edges(loader, &logs)?;
        }

        let shards = plan.shards.iter().zip(fates).zip(&logs).zip(asked).zip(written);
        written = parallel_map(
            shards,
            |heirs: &mut Vec<(bool, u64)>, ((((shard, fates), log), asked), written)| {
                mesh.interrupt().check()?;
                if !is_first && pages.start >= log.added_edges.pages() {
                    return Ok(written);
                }
                let ((numbers, published), mut buffer) = (asked, PageBuffer::default());
                published.read(heirs)?;
                let heirs = numbers.read_as::<u32>(&mut buffer)?.iter().map(|&mirror| heirs[mirror as usize]);
                let mut new_targets = heirs.map(|(stays, heir)| stays.then_some(heir));
                let edges = shard.partition.edges() + log.added_edges.items;
                let mut out = EdgeLogger::new(written, program_info, edges, &plan.pager);
                if let Some(hubs) = &hubs {
                    write_old_edges(shard, log, fates, hubs, &mut new_targets, &mut out)?;
                }
                log.added_edges.replay_pages(pages.clone(), &mut |chunk| {
                    for ((&source, &weight), target) in
                        chunk.sources.iter().zip(&chunk.weights).zip(&mut new_targets)
                    {
                        let source = fates.heir(shard.ids.find(0, source).expect("it was called"));
                        source
                            .zip(target)
                            .map_or(Ok(()), |(source, target)| out.push(source, target, weight))?;
                    }
                    Ok(())
                })?;
                let vertices = shard.ids.iter().enumerate().take_while(|_| is_first);
                out.finish(vertices.filter(|&(vertex, id)| fates.heir(vertex) == Some(id)).map(|(_, id)| id))
            },
        )?;
    }
    Ok(written)
}

/// Returns for each shard the mirror of each id that `list` appends for it, and the mirrors' heirs. All members call this together.
fn ask_for_heirs(
    mesh: &Mesh,
    plan: &Plan,
    fates: &[Fates],
    list: impl Fn(usize, &mut Vec<u64>) -> Result<()> + Sync,
    unknown: &(dyn Fn(u64) -> Error + Sync),
) -> Result<Vec<(Page, Published)>> {
    let keep = |_, numbering: &mut Numbering| plan.pager.keep(PageKind::Temporary, numbering.numbers.clone());
    let (mirrors, numbers) = MirrorIndex::subscribe(mesh, plan, list, keep, unknown)?;
    let (published, _) = mirrors.publish(mesh, plan, |shard, vertices, out| {
        let heirs = vertices.iter().map(|&vertex| fates[shard].heir(vertex as usize));
        heirs.for_each(|heir| (heir.is_some(), heir.unwrap_or(0)).encode(out));
    })?;
    Ok(numbers.into_iter().zip(published).collect())
}

/// Writes what is left of a shard's edges. It takes one of the `new_targets` for each row.
fn write_old_edges(
    shard: &Shard,
    log: &ChangeLog,
    fates: &Fates,
    hubs: &Senders,
    new_targets: &mut impl Iterator<Item = Option<u64>>,
    out: &mut EdgeLogger,
) -> Result<()> {
    let (partition, buffer) = (&shard.partition, &mut PageBuffer::default());
    let own = Senders::of(partition.read_table(buffer)?.senders.iter(), shard, log, fates)?;
    for (blocks, senders) in [(&partition.own, &own), (&partition.from_hubs, hubs)] {
        for (number, page) in blocks.pages.iter().enumerate() {
            let block = page.read(buffer)?;
            for ((row, old_target), target) in
                block.edges_by_row().zip(block.targets.iter()).zip(&mut *new_targets)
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
    Ok(())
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
    fn new(log: EdgeLog, program_info: &ProgramInfo, edges: u64, pager: &'a Arc<Pager>) -> Self {
        let merge = program_info.parallel_edges.merger();
        let cache =
            vec![None; merge.map_or(0, |_| edges.min(MOST_CACHED_EDGES).next_power_of_two() as usize)];
        EdgeLogger { log, pager, has_weights: program_info.has_weights_once_changed(), merge, cache }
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
