//! Whether to look for regions, decided for far less than finding them would cost.
//!
//! The survey alone rules out graphs that are tiny, dense, or local already. For the rest, a few passes over
//! the edges show how fast the surroundings of some vertices grow, hop by hop. If that is faster than in
//! three dimensions, as in a random or a social graph, no region is compact, and paths are short anyway.

use std::collections::BTreeSet;

use lockstep_engine::{Result, parallel_map};
use lockstep_graph::{Cuts, Sample};
use lockstep_net::Mesh;

use super::{Share, hash};

const LEAST_VERTICES: u64 = 8192;
/// Roads have about 3, and meshes 6.
const MOST_EDGES_A_VERTEX: u64 = 12;
/// Ids are local enough if no more than one edge in this many leads further than the next range but one.
const LOCAL_EDGES_A_FAR_ONE: usize = 50;
const MOST_STARTS: u64 = 256;
/// So that their surroundings seldom meet.
const VERTICES_A_START: u64 = 512;
const HOPS: usize = 4;
const START_SALT: u64 = 3;
const FILTER_BITS: u32 = 18;

/// All members call this together, each with its `sample` and `share` of the graph, and get the same answer.
pub fn would_pay(mesh: &Mesh, cuts: &Cuts, sample: &Sample, share: Share) -> Result<bool> {
    let [edges, vertices] = [cuts.edges(), cuts.vertices()].map(|counts| counts.iter().sum::<u64>());
    if vertices < LEAST_VERTICES || edges > vertices * MOST_EDGES_A_VERTEX || is_local(mesh, cuts, sample)? {
        return Ok(false);
    }
    let sources = sample.edges.iter().map(|&(source, _)| (hash(source, START_SALT), source));
    let starts =
        least_of_all(mesh, sources.collect(), (vertices / VERTICES_A_START).min(MOST_STARTS) as usize)?;
    let mut ring: BTreeSet<u64> = starts.into_iter().map(|(_, source)| source).collect();
    let mut within = ring.clone();
    for hop in 0..HOPS {
        // In three dimensions a ring grows with the square of its distance.
        let most = match hop {
            0 => ring.len() * 4 * MOST_EDGES_A_VERTEX as usize,
            _ => ring.len() * (hop + 1).pow(2) / hop.pow(2),
        };
        ring = least_of_all(mesh, next_ring(mesh, share, &ring, &within, most + 1)?, most + 1)?;
        if ring.len() > most {
            return Ok(false);
        }
        within.extend(&ring);
    }
    // Where nothing is left to reach, paths are short too.
    Ok(!ring.is_empty())
}

fn is_local(mesh: &Mesh, cuts: &Cuts, sample: &Sample) -> Result<bool> {
    let range = |id| cuts.range_of(id);
    let far = sample.edges.iter().filter(|&&(source, target)| range(source).abs_diff(range(target)) > 2);
    let (far, all) = mesh.all_reduce((far.count(), sample.edges.len()), |a, b| (a.0 + b.0, a.1 + b.1))?;
    Ok(far * LOCAL_EDGES_A_FAR_ONE <= all)
}

/// The neighbours of `ring` by this member's edges that are not `within` already, or `enough` of them.
fn next_ring(
    mesh: &Mesh,
    share: Share,
    ring: &BTreeSet<u64>,
    within: &BTreeSet<u64>,
    enough: usize,
) -> Result<BTreeSet<u64>> {
    let place = |id: u64| (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - FILTER_BITS)) as usize;
    let mut may_be_in_ring = vec![false; 1 << FILTER_BITS];
    ring.iter().for_each(|&id| may_be_in_ring[place(id)] = true);
    let next = parking_lot::Mutex::new(BTreeSet::new());
    parallel_map(share.splits, |(), &split| {
        (share.replay)(split, &mut |chunk| {
            for (near, far) in [(&chunk.sources, &chunk.targets), (&chunk.targets, &chunk.sources)] {
                let leaving =
                    near.iter().zip(far).filter(|&(&id, _)| may_be_in_ring[place(id)] && ring.contains(&id));
                for (_, &id) in leaving.filter(|(_, id)| !within.contains(id)) {
                    let mut next = next.lock();
                    if next.len() < enough {
                        next.insert(id);
                    }
                }
            }
            Ok(mesh.interrupt().check()?)
        })
    })?;
    Ok(next.into_inner())
}

/// The `count` least of all members' items.
fn least_of_all<T>(mesh: &Mesh, own: BTreeSet<T>, count: usize) -> Result<BTreeSet<T>>
where
    T: Ord + Copy + serde::Serialize + serde::de::DeserializeOwned,
{
    let least = |a: BTreeSet<T>, b: BTreeSet<T>| a.union(&b).copied().take(count).collect();
    Ok(mesh.all_reduce(least(own, BTreeSet::new()), least)?)
}
