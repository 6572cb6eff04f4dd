//! Refuses a large input as soon as the part of it that has been read does not fit.
//!
//! Members read an even eighth of their splits, then up to a quarter, and then up to half, and count together after each. What has
//! been read can refuse a job. So can the least that the other half must hold, since the splits of each half are drawn at random. The
//! refusal's advice is for the whole input, and is extrapolated.

use std::collections::BTreeMap;

use lockstep_engine::{Error, Result};
use lockstep_graph::Sample;
use lockstep_protocol::Layout;
use serde::{Deserialize, Serialize};

use super::read::{SplitCounts, Spools};
use super::rough_survey::RoughSample;
use crate::all_to_all::{draw, hash};
use crate::member::Assignment;
use crate::memory::Budget;

/// One split in so many has been read at each count.
const SPLIT_STRIDES: [usize; 3] = [8, 4, 2];
/// An input with fewer splits is soon read, or is in a few large files that would keep the members waiting for each other.
const LEAST_SPLITS_A_MEMBER: usize = 128;
/// The mean of the splits that have not been read is taken to be within so many standard errors of the others'.
const STANDARD_ERRORS: f64 = 4.0;
/// So many of them may be empty besides, although none of the others is. The chance of more is one in 500.
const UNSEEN_OUTLIERS: u64 = 8;
/// This gives a standard error of 3%.
const SKETCH_HASHES: usize = 1024;
const SKETCH_SALT: u64 = 1;
const THINNING_SALT: u64 = 2;

/// A K-minimum-values sketch of the sampled vertices. It has the least hashes, each with the number of splits that name its vertex.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Sketch(BTreeMap<u64, u32>);

/// What some members have read.
#[derive(Clone, Serialize, Deserialize)]
struct Part {
    counts: SplitCounts,
    cost: u64,
    /// Their other splits have at least so many edges, in so many bytes of chunks.
    unread: [u64; 2],
    /// It is `None` if any split lacks its sample.
    sketch: Option<Sketch>,
}

impl Sketch {
    fn with(mut self, hashes: impl IntoIterator<Item = (u64, u32)>) -> Sketch {
        for (hash, splits) in hashes {
            *self.0.entry(hash).or_default() += splits;
            if self.0.len() > SKETCH_HASHES {
                self.0.pop_last();
            }
        }
        self
    }

    fn distinct(&self) -> u64 {
        match self.0.last_key_value().filter(|_| self.0.len() == SKETCH_HASHES) {
            Some((&greatest, _)) => (SKETCH_HASHES as f64 * (u64::MAX as f64 / greatest as f64)) as u64,
            None => self.0.len() as u64,
        }
    }

    /// Bounds the factor by which the vertices grow when the input grows by `growth`. New vertices now turn up at the rate of
    /// those that only one split names (Good and Turing), and that rate can only fall.
    fn most_growth(&self, growth: f64) -> f64 {
        let singles = self.0.values().filter(|&&splits| splits == 1).count();
        1.0 + (growth - 1.0) * singles as f64 / self.0.len().max(1) as f64
    }
}

impl Part {
    fn merge(self, other: Part) -> Part {
        Part {
            counts: [self.counts, other.counts].into_iter().sum(),
            cost: self.cost + other.cost,
            unread: [0, 1].map(|nth| self.unread[nth] + other.unread[nth]),
            sketch: self.sketch.zip(other.sketch).map(|(one, other)| one.with(other.0)),
        }
    }
}

/// Reads up to half of the input. All members call this together, given the splits that each has `spooled`.
pub fn run(
    assignment: &Assignment,
    budget: &Budget,
    layout: Layout,
    spools: &mut Spools,
    spooled: &[&[usize]],
) -> Result<()> {
    let (mesh, input) = (&assignment.mesh, spools.open(assignment)?);
    let (costs, stride) = (input.split_costs(), input.guessed_stride);
    let is_large = costs.len() >= LEAST_SPLITS_A_MEMBER * mesh.members();
    if !is_large || input.has_string_ids || !mesh.all_reduce(!spools.is_ample(assignment), |a, b| a || b)? {
        return Ok(());
    }
    for split_stride in SPLIT_STRIDES {
        let splits = spools.fill_one_in(split_stride, assignment, spooled)?;
        let samples: Option<Vec<Sample>> = splits.iter().map(|&split| spools.sample(split, stride)).collect();
        let sketch = samples.as_ref().map(|samples| {
            let ids = samples.iter().flat_map(|sample| &sample.vertices);
            Sketch::default().with(ids.map(|&id| (hash(id, SKETCH_SALT), 1)))
        });
        let cost = splits.iter().map(|&split| costs[split]).sum();
        // Fewer splits say too little of the rest.
        let is_half = Some(&split_stride) == SPLIT_STRIDES.last();
        let unread = if is_half { spools.own_splits(assignment, spooled).len() - splits.len() } else { 0 };
        let each = Vec::from_iter(splits.iter().map(|&split| spools.counts(&[split])));
        let unread = [|it: &SplitCounts| it.edges, |it: &SplitCounts| it.chunk_bytes]
            .map(|count| least_of_others(each.iter().map(count).collect(), unread as u64));
        let all =
            mesh.all_reduce(Part { counts: spools.counts(&splits), cost, unread, sketch }, Part::merge)?;
        let Some((sketch, samples)) = all.sketch.zip(samples) else { break };
        let (edges, vertices) = (all.counts.edges + all.unread[0], sketch.distinct() * stride);
        let need =
            budget.room_for_part(assignment, edges, vertices, all.counts.chunk_bytes + all.unread[1]).err();
        if mesh.all_reduce(need.is_some(), |a, b| a || b)? {
            let growth = costs.iter().sum::<u64>() as f64 / all.cost.max(1) as f64;
            let whole = RoughSample {
                sample: thinned(Sample::merge(&samples), sketch.most_growth(growth) / growth),
                stride: (stride as f64 * growth).ceil() as u64,
                chunk_bytes: (all.counts.chunk_bytes as f64 * growth) as u64,
            };
            let (survey, hubs) = whole.survey(assignment, budget, layout, spools)?;
            // A member without a need of its own waits for the next attempt.
            return Err(
                need.map_or(Error::Interrupted, |need| budget.refuse_part(assignment, &survey, hubs, need))
            );
        }
    }
    Ok(())
}

/// Returns the least that so many `other` splits hold together, given what each of a random half does.
fn least_of_others(mut half: Vec<u64>, others: u64) -> u64 {
    half.sort_unstable();
    let Some(&median) = half.get(half.len() / 2) else { return 0 };
    // A few large splits say nothing of the others, so none counts for more than the median.
    let (capped, count) = (half.iter().map(|&it| it.min(median) as f64), half.len() as f64);
    let mean = capped.clone().sum::<f64>() / count;
    let variance = capped.map(|it| (it - mean).powi(2)).sum::<f64>() / count;
    let least_mean = mean - STANDARD_ERRORS * (2.0 * variance / count).sqrt();
    (least_mean * others.saturating_sub(UNSEEN_OUTLIERS) as f64) as u64
}

/// Keeps this `fraction` of the sample's vertices. All members keep the same ones.
fn thinned(mut sample: Sample, fraction: f64) -> Sample {
    const STEPS: u64 = 1 << 20;
    sample.vertices.retain(|&id| (draw(id, THINNING_SALT, STEPS) as f64) < fraction * STEPS as f64);
    sample
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_large_splits_say_nothing_of_the_others() {
        assert_eq!(least_of_others(vec![100; 64], 64), 5600);
        assert_eq!(least_of_others([vec![100; 56], vec![1 << 40; 8]].concat(), 64), 5600);
        assert!(least_of_others([vec![100; 40], vec![0; 24]].concat(), 64) < 2000);
    }

    #[test]
    fn merged_sketches_count_the_vertices_and_bound_their_growth() {
        let of = |ids: std::ops::Range<u64>| Sketch::default().with(ids.map(|id| (hash(id, SKETCH_SALT), 1)));
        assert_eq!((of(0..100).distinct(), of(0..100).most_growth(8.0)), (100, 8.0));
        assert_eq!(of(0..5000).with(of(0..5000).0).most_growth(8.0), 1.0);
        // Half of these vertices are in both splits.
        let merged = of(0..75_000).with(of(25_000..100_000).0);
        assert!((90_000..110_000).contains(&merged.distinct()), "{}", merged.distinct());
        assert!((4.0..5.0).contains(&merged.most_growth(8.0)), "{}", merged.most_growth(8.0));
    }
}
