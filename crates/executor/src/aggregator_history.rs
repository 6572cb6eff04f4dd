//! The values that a user's aggregators have had after each superstep.
//!
//! They are in no checkpoint. Each member notes those of the supersteps that it takes part in, and the last members join theirs. So
//! a value is null only if all who saw it are gone.

use std::collections::BTreeMap;

use lockstep_engine::{Computation, Result};
use lockstep_net::Mesh;
use lockstep_program::Json;
use lockstep_protocol::{AggregatorValue, Attempt, Summary};

/// The values of the first supersteps are kept until they take this much as JSON.
const MOST_BYTES: usize = 128 << 10;

type Values = BTreeMap<String, AggregatorValue>;

#[derive(Default)]
pub struct AggregatorHistory {
    /// By superstep, this has the values and the attempt that has computed them.
    supersteps: BTreeMap<u64, (Attempt, Values)>,
    bytes: usize,
}

impl AggregatorHistory {
    /// Notes the superstep that has just ended.
    pub fn record(&mut self, attempt: Attempt, computation: &dyn Computation) {
        let superstep = computation.position().superstep.saturating_sub(1);
        if self.bytes < MOST_BYTES || self.supersteps.contains_key(&superstep) {
            let values = computation.summary().aggregators;
            let bytes = values.values().map(|value| value.to_json().to_string().len() + 1).sum::<usize>();
            if !values.is_empty() && self.supersteps.insert(superstep, (attempt, values)).is_none() {
                self.bytes += bytes;
            }
        }
    }

    /// Returns a summary with a list for each aggregator of the `last`, after so many `supersteps`. All members call this together.
    pub fn join(&self, mesh: &Mesh, last: &Summary, supersteps: u64) -> Result<Summary> {
        let newest = |mut one: BTreeMap<u64, (Attempt, Values)>, other: BTreeMap<u64, (Attempt, Values)>| {
            for (superstep, entry) in other {
                if one.get(&superstep).is_none_or(|known| known.0 < entry.0) {
                    one.insert(superstep, entry);
                }
            }
            one
        };
        let all = mesh.all_reduce(self.supersteps.clone(), newest)?;
        let end = all.range(..supersteps).next_back().map_or(0, |(last, _)| last + 1);
        let list = |name: &String| {
            let value = |superstep| Some(all.get(&superstep)?.1.get(name)?.to_json());
            (name.clone(), Json::from_iter((0..end).map(value)).into())
        };
        Ok(Summary { aggregators: last.aggregators.keys().map(list).collect(), ..Summary::default() })
    }
}
