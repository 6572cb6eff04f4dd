//! Leaving out the edges that weigh less than `--min-weight`, while keeping their ends as vertices.

use std::ops::ControlFlow;

use super::batch::{Batch, Sink, Weights};
use super::precision::NarrowFloats;

#[derive(Clone, Copy)]
pub(super) struct MinWeight {
    pub(super) least: f64,
    /// These are the weights that the program accepts.
    pub(super) wanted: Weights,
    pub(super) narrow: NarrowFloats,
}

impl MinWeight {
    /// Returns the weights to read. A negative one is no fault if its edge is left out.
    pub(super) fn weights_to_read(self) -> Weights {
        if self.wanted == Weights::NonNegative && self.least < 0.0 {
            Weights::NonNegative
        } else {
            Weights::Any
        }
    }

    /// Returns a sink that passes on the heavy edges of each batch, and then the ends of the light ones.
    ///
    /// The threshold counts as each of the table's types would store it, since 0.95 in 32 bits is less than 0.95.
    pub(super) fn filter<'a>(self, sink: &'a mut Sink<'_>) -> impl FnMut(Batch<'_>) -> ControlFlow<()> + 'a {
        let (mut kept_sources, mut kept_targets, mut kept_weights) = (Vec::new(), Vec::new(), Vec::new());
        let (mut ends, stored) = (Vec::new(), self.narrow.stored(self.least));
        move |batch| {
            let Batch::Edges { sources, targets, weights } = batch else { return sink(batch) };
            [&mut kept_sources, &mut kept_targets, &mut ends].into_iter().for_each(Vec::clear);
            kept_weights.clear();
            for (row, (&source, &target)) in sources.iter().zip(targets).enumerate() {
                let weight = weights.get(row).copied();
                if weight.unwrap_or(1.0) < self.least && !weight.is_some_and(|it| stored.contains(&it)) {
                    ends.extend([source, target]);
                    continue;
                }
                // Its check has been deferred, so its weight must reach the caller even if the others do not.
                if self.wanted == Weights::Ignored && weight.is_some_and(f64::is_nan) {
                    sink(Batch::Edges { sources: &[source], targets: &[target], weights: &[f64::NAN] })?;
                    continue;
                }
                kept_sources.push(source);
                kept_targets.push(target);
                kept_weights.extend(weight.filter(|_| self.wanted != Weights::Ignored));
            }
            if !kept_sources.is_empty() {
                sink(Batch::Edges {
                    sources: &kept_sources,
                    targets: &kept_targets,
                    weights: &kept_weights,
                })?;
            }
            ends.chunks(sources.len().max(1)).try_for_each(|ids| sink(Batch::Vertices(ids)))
        }
    }
}
