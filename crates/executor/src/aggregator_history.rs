//! The values that a user's aggregators have had after each superstep.
//!
//! Each member notes those of the supersteps that it takes part in, and all pool theirs when an attempt resumes. The owner of the
//! first partition saves its own with each checkpoint. So no superstep lacks its value once the job has passed it.

use std::collections::BTreeMap;

use lockstep_engine::{Computation, Error, Result};
use lockstep_net::Mesh;
use lockstep_program::Json;
use lockstep_protocol::{AggregatorValue, Attempt, Summary};

/// The values of the first supersteps are kept until they take this much as JSON.
const MOST_BYTES: usize = 128 << 10;

type Values = BTreeMap<String, AggregatorValue>;
/// This has the values and the attempt that has computed them.
type BySuperstep = BTreeMap<u64, (Attempt, Values)>;

#[derive(Default)]
pub struct AggregatorHistory {
    supersteps: BySuperstep,
    bytes: usize,
}

impl AggregatorHistory {
    /// Notes the superstep that has just ended.
    pub fn record(&mut self, attempt: Attempt, computation: &dyn Computation) {
        let superstep = computation.position().superstep.saturating_sub(1);
        if self.bytes < MOST_BYTES || self.supersteps.contains_key(&superstep) {
            let values = computation.summary().aggregators;
            let bytes = bytes_of(&values);
            if !values.is_empty() && self.supersteps.insert(superstep, (attempt, values)).is_none() {
                self.bytes += bytes;
            }
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.supersteps).expect("it is plain data")
    }

    /// Adds what a checkpoint has `saved`.
    pub fn restore(&mut self, saved: &[u8]) -> Result<()> {
        let saved = postcard::from_bytes(saved).map_err(|_| Error::malformed_frame())?;
        self.supersteps = newest(std::mem::take(&mut self.supersteps), saved);
        Ok(())
    }

    /// Gives each member what any has. All members call this together.
    pub fn pool(&mut self, mesh: &Mesh) -> Result<()> {
        self.supersteps = mesh.all_reduce(self.supersteps.clone(), newest)?;
        self.bytes = self.supersteps.values().map(|(_, values)| bytes_of(values)).sum();
        Ok(())
    }

    /// Returns a summary with a list for each aggregator of the `last`, after so many `supersteps`. All members call this together.
    pub fn join(&self, mesh: &Mesh, last: &Summary, supersteps: u64) -> Result<Summary> {
        let all = mesh.all_reduce(self.supersteps.clone(), newest)?;
        let end = all.range(..supersteps).next_back().map_or(0, |(last, _)| last + 1);
        let list = |name: &String| {
            let value = |superstep| Some(all.get(&superstep)?.1.get(name)?.to_json());
            (name.clone(), Json::from_iter((0..end).map(value)).into())
        };
        Ok(Summary { aggregators: last.aggregators.keys().map(list).collect(), ..Summary::default() })
    }
}

fn bytes_of(values: &Values) -> usize {
    values.values().map(|value| value.to_json().to_string().len() + 1).sum()
}

fn newest(mut one: BySuperstep, other: BySuperstep) -> BySuperstep {
    for (superstep, entry) in other {
        if one.get(&superstep).is_none_or(|known| known.0 < entry.0) {
            one.insert(superstep, entry);
        }
    }
    one
}
