//! Whether to look for regions, decided for far less than finding them would cost.
//!
//! The survey alone rules out graphs that are tiny, dense, or local already. For the rest, a few passes over
//! the edges show how fast the surroundings of some vertices grow, hop by hop. If that is faster than in
//! three dimensions, as in a random or a social graph, no region is compact, and paths are short anyway.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_engine::{Result, parallel_map};
use lockstep_graph::{Partitioning, Sample};
use lockstep_net::Mesh;
use parking_lot::Mutex;

use super::level::MOST_NEIGHBOURS;
use crate::all_to_all::hash;
use crate::load::Share;
use crate::load::renumber::filter::Filter;

const LEAST_VERTICES: u64 = 8192;
/// Roads have about 3, and meshes 6.
const MOST_EDGES_A_VERTEX: u64 = 12;
/// Ids are local enough if no more than one edge in this many leads further than the next range but one.
const LOCAL_EDGES_A_FAR_ONE: usize = 50;
const MOST_STARTS: u64 = 256;
/// So that their surroundings seldom meet.
const VERTICES_A_START: u64 = 512;
const HOPS: usize = 4;
/// Short cuts are passed over, unless more than one vertex in this many of a ring is one.
const VERTICES_A_SHORT_CUT: usize = 32;
const START_SALT: u64 = 3;

/// All members call this together, each with its `sample` and `share` of the graph, and get the same answer.
pub fn would_pay(mesh: &Mesh, partitioning: &Partitioning, sample: &Sample, share: Share) -> Result<bool> {
    let [edges, vertices] =
        [partitioning.edges(), partitioning.vertices()].map(|counts| counts.iter().sum::<u64>());
    if vertices < LEAST_VERTICES
        || edges > vertices * MOST_EDGES_A_VERTEX
        || is_local(mesh, partitioning, sample)?
    {
        return Ok(false);
    }
    let mut ring = starts(mesh, sample, (vertices / VERTICES_A_START).min(MOST_STARTS) as usize)?;
    let mut within = ring.clone();
    for hop in 0..HOPS {
        let (short_cuts, others): (Vec<_>, Vec<_>) =
            neighbours(mesh, share, &ring)?.into_values().partition(|ids| ids.len() > MOST_NEIGHBOURS);
        let next: BTreeSet<u64> = others.into_iter().flatten().filter(|id| !within.contains(id)).collect();
        // In three dimensions a ring grows with the square of its distance.
        let grows_too_fast = hop > 0 && next.len() * hop.pow(2) > ring.len() * (hop + 1).pow(2);
        // Where nothing is left to reach, paths are short too.
        if grows_too_fast || next.is_empty() || short_cuts.len() > 1 + ring.len() / VERTICES_A_SHORT_CUT {
            return Ok(false);
        }
        within.extend(&next);
        ring = next;
    }
    Ok(true)
}

/// Some `count` sources of all members' sampled edges.
fn starts(mesh: &Mesh, sample: &Sample, count: usize) -> Result<BTreeSet<u64>> {
    let own: BTreeSet<_> =
        sample.edges.iter().map(|&(source, _)| (hash(source, START_SALT), source)).collect();
    let least = |a: BTreeSet<_>, b: BTreeSet<_>| a.union(&b).copied().take(count).collect();
    Ok(mesh.all_reduce(least(own, BTreeSet::new()), least)?.into_iter().map(|(_, source)| source).collect())
}

fn is_local(mesh: &Mesh, partitioning: &Partitioning, sample: &Sample) -> Result<bool> {
    let range = |id| partitioning.range_of(id);
    let far = sample.edges.iter().filter(|&&(source, target)| range(source).abs_diff(range(target)) > 2);
    let (far, all) = mesh.all_reduce((far.count(), sample.edges.len()), |a, b| (a.0 + b.0, a.1 + b.1))?;
    Ok(far * LOCAL_EDGES_A_FAR_ONE <= all)
}

/// Of each vertex in a ring: all of them, or one too many.
type Neighbours = BTreeMap<u64, BTreeSet<u64>>;

fn add(neighbours: &mut Neighbours, near: u64, far: u64) {
    let known = neighbours.entry(near).or_default();
    if known.len() <= MOST_NEIGHBOURS {
        known.insert(far);
    }
}

/// Finds the neighbours of the vertices in `ring`, by one pass over all members' edges.
fn neighbours(mesh: &Mesh, share: Share, ring: &BTreeSet<u64>) -> Result<Neighbours> {
    let filter = Filter::new(ring.iter().copied());
    let own = Mutex::new(Neighbours::new());
    parallel_map(share.splits, |(), &split| {
        (share.replay)(split, &mut |chunk| {
            for (near, far) in [(&chunk.sources, &chunk.targets), (&chunk.targets, &chunk.sources)] {
                for (near, far) in filter.select(near, far).filter(|(near, _)| ring.contains(near)) {
                    add(&mut own.lock(), near, far);
                }
            }
            Ok(mesh.interrupt().check()?)
        })
    })?;
    Ok(mesh.all_reduce(own.into_inner(), |mut all, more| {
        more.iter().for_each(|(&near, ids)| ids.iter().for_each(|&far| add(&mut all, near, far)));
        all
    })?)
}
