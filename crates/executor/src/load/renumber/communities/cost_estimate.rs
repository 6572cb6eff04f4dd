//! Whether to look for communities, decided for far less than finding them would cost.
//!
//! The survey alone rules out graphs that are small, or local already. For the rest, one pass over the edges
//! shows how often the two ends of an edge link to a common vertex. In a crawl they often do. In a random or a
//! Kronecker graph they do so no more often than the source of one edge and the target of another.
//!
//! The job must also be long enough to earn back the cost, which takes longer if no message crosses a network.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_engine::{Result, parallel_map};
use lockstep_graph::{Partitioning, Sample};
use lockstep_net::Mesh;
use parking_lot::Mutex;

use crate::all_to_all::hash;
use crate::load::Share;
use crate::load::renumber::filter::Filter;

/// Finding communities takes about as long as it saves in this many dense supersteps.
const LEAST_SUPERSTEPS: u64 = 40;
/// On one machine, only copies and misses of the cache are saved. See journal/hashed-at-scale.md.
const LEAST_SUPERSTEPS_ON_ONE_MACHINE: u64 = 60;
/// On one machine, if the edges of a vertex are not together in the input. They must then be grouped first.
const LEAST_SUPERSTEPS_FOR_SCATTERED_EDGES: u64 = 100;
const LEAST_VERTICES: u64 = 1 << 15;
/// Finding communities takes more than this much memory for each vertex, however much goes to scratch. With less, the
/// passes over the edges that come before the refusal would be wasted, and such a job reads them from disk.
const LEAST_VERTEX_BYTES: u64 = 24;
/// With fewer, most batches are nearly empty, and the stage's 100 or so rounds cost more than it can save.
const LEAST_EDGES_A_PAIR_OF_PARTITIONS: u64 = 32;
/// Ids are local enough if one edge in this many stays within its partition.
const EDGES_A_LOCAL_ONE: usize = 4;
const SPLITS_A_TESTED_ONE: usize = 7;
const TESTED_EDGES: usize = 1024;
/// Beyond chance, the ends of at least one edge in this many must have a common target.
const EDGES_A_SIMILAR_ONE: usize = 16;
const SKETCH_TARGETS: usize = 32;
/// A target that is in more than one sketch in this many says nothing of a community.
const SKETCHES_A_COMMON_TARGET: usize = 32;
const EDGE_SALT: u64 = 9;
const TARGET_SALT: u64 = 10;

/// The least hashes of one vertex's targets, ascending (a MinHash sketch).
type Sketch = Vec<u32>;

/// All members call this together, each with its memory limit and its `sample` and `share` of the graph, and get the same
/// answer.
pub fn would_pay(
    mesh: &Mesh,
    supersteps: u64,
    memory_bytes: u64,
    partitioning: &Partitioning,
    sample: &Sample,
    share: Share,
) -> Result<bool> {
    let [edges, vertices] =
        [partitioning.edges(), partitioning.vertices()].map(|counts| counts.iter().sum::<u64>());
    let least_edges = LEAST_EDGES_A_PAIR_OF_PARTITIONS * (partitioning.partitions() as u64).pow(2);
    let is_one_machine = mesh.routes().is_one_machine();
    let least_supersteps = if is_one_machine { LEAST_SUPERSTEPS_ON_ONE_MACHINE } else { LEAST_SUPERSTEPS };
    if supersteps < least_supersteps
        || vertices < LEAST_VERTICES
        || edges < least_edges
        || is_local(mesh, partitioning, sample)?
    {
        return Ok(false);
    }
    if mesh.all_reduce(memory_bytes, u64::saturating_add)? / vertices < LEAST_VERTEX_BYTES {
        if mesh.rank().index() == 0 {
            tracing::info!(
                "the ids have no locality, and there is too little memory to look for communities"
            );
        }
        return Ok(false);
    }
    if is_one_machine && supersteps < LEAST_SUPERSTEPS_FOR_SCATTERED_EDGES && are_scattered(mesh, share)? {
        return Ok(false);
    }
    let edges = tested_edges(mesh, sample)?;
    let ends = BTreeSet::from_iter(edges.iter().flat_map(|&(source, target)| [source, target]));
    let ends = Vec::from_iter(ends);
    let sketches = without_common_targets(sketches(mesh, share, &ends)?);
    let sketch = |id| &sketches[ends.binary_search(&id).expect("it is an end")];
    let are_similar = |&(a, b): &(u64, u64)| sketch(a).iter().any(|hash| sketch(b).contains(hash));
    let similar = edges.iter().copied().filter(are_similar).count();
    let by_chance = edges.windows(2).map(|two| (two[0].0, two[1].1)).filter(are_similar).count();
    tracing::debug!(edges = edges.len(), similar, by_chance, "tested the graph for communities");
    Ok(similar.saturating_sub(by_chance) * EDGES_A_SIMILAR_ONE > edges.len())
}

fn is_local(mesh: &Mesh, partitioning: &Partitioning, sample: &Sample) -> Result<bool> {
    let local = sample
        .edges
        .iter()
        .filter(|&&(source, target)| partitioning.range_of(source) == partitioning.range_of(target));
    let (local, all) = mesh.all_reduce((local.count(), sample.edges.len()), |a, b| (a.0 + b.0, a.1 + b.1))?;
    Ok(local * EDGES_A_LOCAL_ONE >= all)
}

/// Whether most edges have another source than the edge before them.
///
/// It reads only splits with certain numbers, so that the answer does not depend on who has which.
pub fn are_scattered(mesh: &Mesh, share: Share) -> Result<bool> {
    let counts = parallel_map(
        share.splits.iter().filter(|&&split| split % SPLITS_A_TESTED_ONE == 0),
        |(), &split| -> Result<_> {
            let (mut changes, mut edges) = (0, 0);
            (share.replay)(split, &mut |chunk| {
                changes += chunk.sources.windows(2).filter(|two| two[0] != two[1]).count();
                edges += chunk.sources.len();
                Ok(mesh.interrupt().check()?)
            })?;
            Ok((changes, edges))
        },
    )?;
    let add = |a: (usize, usize), b: (usize, usize)| (a.0 + b.0, a.1 + b.1);
    let (changes, edges) = mesh.all_reduce(counts.into_iter().fold((0, 0), add), add)?;
    Ok(2 * changes > edges)
}

/// Some of all members' sampled edges, in random order and without loops.
fn tested_edges(mesh: &Mesh, sample: &Sample) -> Result<Vec<(u64, u64)>> {
    let edges = sample.edges.iter().filter(|(source, target)| source != target);
    let own = BTreeSet::from_iter(edges.map(|&edge| (hash(hash(edge.0, EDGE_SALT), edge.1), edge)));
    let least = |a: BTreeSet<_>, b: BTreeSet<_>| a.union(&b).copied().take(TESTED_EDGES).collect();
    Ok(mesh.all_reduce(least(own, BTreeSet::new()), least)?.into_iter().map(|(_, edge)| edge).collect())
}

/// Of each of the ascending `sources`, by one pass over all members' edges.
fn sketches(mesh: &Mesh, share: Share, sources: &[u64]) -> Result<Vec<Sketch>> {
    let (filter, all) =
        (Filter::new(sources.iter().copied()), Mutex::new(vec![Sketch::new(); sources.len()]));
    parallel_map(share.splits, |found: &mut Vec<(usize, u32)>, &split| {
        (share.replay)(split, &mut |chunk| {
            found.extend(filter.select(&chunk.sources, &chunk.targets).filter_map(|(source, target)| {
                Some((sources.binary_search(&source).ok()?, hash(target, TARGET_SALT) as u32))
            }));
            let mut all = all.lock();
            found.drain(..).for_each(|(source, hash)| add(&mut all[source], hash));
            Ok(mesh.interrupt().check()?)
        })
    })?;
    Ok(mesh.all_reduce(all.into_inner(), |mut all, more| {
        all.iter_mut()
            .zip(more)
            .for_each(|(sketch, more)| more.into_iter().for_each(|hash| add(sketch, hash)));
        all
    })?)
}

#[inline]
fn add(sketch: &mut Sketch, hash: u32) {
    if sketch.get(SKETCH_TARGETS - 1).is_none_or(|&greatest| hash < greatest)
        && let Err(place) = sketch.binary_search(&hash)
    {
        sketch.insert(place, hash);
        sketch.truncate(SKETCH_TARGETS);
    }
}

fn without_common_targets(mut sketches: Vec<Sketch>) -> Vec<Sketch> {
    let mut counts = BTreeMap::<u32, usize>::new();
    sketches.iter().flatten().for_each(|&hash| *counts.entry(hash).or_default() += 1);
    let most = sketches.len() / SKETCHES_A_COMMON_TARGET;
    sketches.iter_mut().for_each(|sketch| sketch.retain(|hash| counts[hash] <= most));
    sketches
}
