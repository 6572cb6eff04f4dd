//! What a user's program shows of its work, for whoever debugs it. All of it is bounded, and nothing is decided by it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::AggregatorValue;

/// They are those of one executor, or of a whole job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remarks {
    /// These are the first lines that an interpreted program has printed or logged.
    pub printed: Vec<String>,
    /// So many more were left out.
    pub lines_left_out: u64,
    /// The slowest comes first, and each vertex has one at most.
    pub slowest_calls: Vec<SlowCall>,
    /// Once the output is written, this has a list for each aggregator, with its value after each superstep.
    pub aggregator_history: BTreeMap<String, AggregatorValue>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowCall {
    /// A string id is shown as `#` and the number that the program sees for it.
    pub vertex: String,
    pub superstep: u64,
    /// The call may not have returned yet.
    pub seconds: f64,
}

impl Remarks {
    /// A job keeps so many bytes of lines, since they go into the log with its status.
    pub const MOST_PRINTED_BYTES: usize = 32 << 10;
    const MOST_SLOW_CALLS: usize = 5;

    /// Keeps the `lines` until one would take those so far beyond `most_bytes`.
    pub fn print(&mut self, lines: &[String], most_bytes: usize) {
        let mut bytes: usize = self.printed.iter().map(|line| line.len() + 1).sum();
        let fits = |line: &&String| {
            bytes += line.len() + 1;
            bytes <= most_bytes
        };
        let kept = lines.iter().take_while(fits).count();
        self.printed.extend_from_slice(&lines[..kept]);
        self.lines_left_out += (lines.len() - kept) as u64;
    }

    pub fn note_call(&mut self, call: SlowCall) {
        let calls = &mut self.slowest_calls;
        if !calls.iter().any(|known| known.vertex == call.vertex && known.seconds >= call.seconds) {
            calls.retain(|known| known.vertex != call.vertex);
            calls.insert(calls.partition_point(|known| known.seconds >= call.seconds), call);
            calls.truncate(Remarks::MOST_SLOW_CALLS);
        }
    }
}
