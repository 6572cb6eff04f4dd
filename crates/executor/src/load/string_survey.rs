//! Finds out what a graph with string ids needs before those are sorted, so that any refusal can advise what is enough.
//!
//! Where memory is short, the members survey the graph under *stand-ins*, which take no table: each is a string's hash
//! with its length. So the sampled vertices also tell how long the strings are.

use lockstep_engine::{Error, Result, parallel_map};
use lockstep_graph::{Sample, Sampler};
use lockstep_protocol::{FailureReason, Layout};
use xxhash_rust::xxh3::xxh3_64;

use super::read::Spools;
use super::rough_survey::RoughSample;
use crate::member::Assignment;
use crate::memory::{Budget, reusing_freed_memory};
use crate::strings::Table;

const LENGTH_MASK: u64 = (1 << 24) - 1;
/// The sort surely fits if this many times the size of all splits' tables is free.
const AMPLE_COPIES: u64 = 4;
/// Besides the strings that it is sent, a member has those that it has spooled. One more copy allows for the memory that pages may not use.
const OTHER_COPIES: f64 = 2.0;
/// An edge is spooled in no more than this, with its weight.
const MOST_SPOOLED_BYTES: u64 = 16;

/// As [`Spools::fill`]. All members call this together.
pub fn fill(
    assignment: &Assignment,
    budget: &Budget,
    layout: Layout,
    spools: &mut Spools,
    spooled: &[&[usize]],
) -> Result<Vec<usize>> {
    let has_string_ids = spools.open(assignment)?.has_string_ids;
    if !has_string_ids {
        return spools.fill(assignment, spooled);
    }
    let need = match reusing_freed_memory(|| spools.fill(assignment, spooled)) {
        Ok(_) => None,
        Err(Error::FailureReason(FailureReason::OutOfMemory(need))) => Some(need),
        filled => return filled,
    };
    let (mesh, splits) = (&assignment.mesh, spools.own_splits(assignment, spooled));
    let foresee_sorting = |table_bytes: &[u64], run_bytes: u64, skew: f64| -> Result<()> {
        let own = (table_bytes.iter().copied().fold(run_bytes, u64::max), table_bytes.iter().sum());
        let (largest_bytes, all_bytes) =
            mesh.all_reduce(own, |a: (u64, u64), b| (a.0.max(b.0), a.1 + b.1))?;
        budget.foresee_sorting(assignment, largest_bytes, all_bytes, OTHER_COPIES + skew);
        Ok(())
    };
    let table_bytes = Vec::from_iter(splits.iter().map(|&split| spools.table_bytes(split)));
    let is_tight =
        need.is_some() || AMPLE_COPIES * table_bytes.iter().sum::<u64>() >= budget.free_bytes_to_sort();
    if !mesh.all_reduce(is_tight, |a, b| a || b)? {
        return foresee_sorting(&table_bytes, 0, 1.0).map(|()| splits);
    }

    let stride = spools.input().guessed_stride;
    let sampled = parallel_map(&splits, |(), &split| {
        let mut sampler = Sampler::new(stride, split);
        spools.replay_under(assignment, split, &stand_in, &mut |chunk| {
            sampler.observe(chunk);
            assignment.check()
        })?;
        Ok(sampler.finish())
    })?;
    let table_of = |lengths: &[u64]| Table::bytes_of(lengths.len() as u64, lengths.iter().sum()) * stride;
    let table_bytes = Vec::from_iter(sampled.iter().map(|sample| table_of(&lengths_in(sample))));
    let sample = Sample::merge(&sampled);
    let lengths = lengths_in(&sample);
    let edges = mesh.all_reduce(sample.edges.len() as u64 * stride, |a, b| a + b)?;
    let rough = RoughSample { sample, stride, chunk_bytes: edges * MOST_SPOOLED_BYTES };
    let (mut survey, hubs) = rough.survey(assignment, budget, layout, spools)?;
    survey.in_edge_skew = f64::INFINITY;

    // Stand-ins have another order than their strings, so the longest strings are taken to sort together.
    let vertices: u64 = survey.partitioning.vertices().iter().sum();
    let longest_share = |shares: usize| {
        let longest = &lengths[..lengths.len().div_ceil(shares)];
        let count = vertices.div_ceil(shares as u64);
        (count, count * longest.iter().sum::<u64>() / longest.len().max(1) as u64)
    };
    let (run_strings, run_bytes) = longest_share(assignment.plan.owners.len());
    let string_bytes = mesh.all_reduce(longest_share(mesh.members()).1, u64::max)?;
    let all_bytes = mesh.all_reduce(longest_share(1).1, u64::max)?;
    let skew = (string_bytes * mesh.members() as u64) as f64 / all_bytes.max(1) as f64;
    foresee_sorting(&table_bytes, Table::bytes_of(run_strings, run_bytes), skew)?;
    let enough = budget.foresee(assignment, &survey, hubs, string_bytes);
    match (mesh.all_reduce(need.is_some(), |a, b| a || b)?, need) {
        (_, Some(need)) => Err(Error::FailureReason(FailureReason::OutOfMemory(need.in_doubt_up_to(enough)))),
        // The others wait for the next attempt.
        (true, None) => Err(Error::Interrupted),
        (false, None) => Ok(splits),
    }
}

fn stand_in(string: &[u8]) -> u64 {
    xxh3_64(string) & !LENGTH_MASK | LENGTH_MASK.min(string.len() as u64)
}

/// Returns the lengths of the sampled vertices' strings, longest first.
fn lengths_in(sample: &Sample) -> Vec<u64> {
    let mut lengths = Vec::from_iter(sample.vertices.iter().map(|id| id & LENGTH_MASK));
    lengths.sort_unstable_by(|a, b| b.cmp(a));
    lengths
}
