//! What supersteps took and did, in a list that stays short however many there are.
//!
//! Invariant: merging keeps every sum, and never joins the supersteps of two attempts.

use serde::{Deserialize, Serialize};

use crate::{Attempt, Engine};

/// Of one attempt, and of all earlier attempts together.
pub const MOST_SPANS: usize = 512;

/// One superstep, or several in a row. Times and counts are sums over them.
///
/// The first three times are means over the workers, and add up to a superstep's length, without any snapshot
/// after it. They and the bytes are told at the next barrier, so those of the newest superstep are still missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub attempt: Attempt,
    /// The number of its first superstep.
    pub first: u64,
    /// How many supersteps it stands for.
    pub count: u64,
    /// On the clock: all that is neither of the next two.
    pub computing_seconds: f64,
    /// Writing to links and reading from them, and the least time that any worker was blocked: what even the
    /// last to arrive has to wait for is the network.
    pub network_seconds: f64,
    /// The rest of the time blocked, which is spent waiting for slower workers.
    pub waiting_seconds: f64,
    /// The computing time of the worker that computed longest in each superstep.
    pub slowest_computing_seconds: f64,
    /// Calls of the program. A vertex that settles can be called several times in a superstep.
    pub active_vertices: u64,
    /// As vertices sent them, before any combining.
    pub messages: u64,
    /// Sent by all workers, with what relays passed on.
    pub network_bytes: u64,
    /// As the master step left them after its last superstep. While a span of several is still growing, they
    /// can be a tenth of a second older.
    pub aggregators: Vec<String>,
}

impl Span {
    pub fn end(&self) -> u64 {
        self.first + self.count
    }

    /// Adds the times and counts of `more`, without making this span any longer.
    pub fn add(&mut self, more: &Span) {
        self.computing_seconds += more.computing_seconds;
        self.network_seconds += more.network_seconds;
        self.waiting_seconds += more.waiting_seconds;
        self.slowest_computing_seconds += more.slowest_computing_seconds;
        self.active_vertices += more.active_vertices;
        self.messages += more.messages;
        self.network_bytes += more.network_bytes;
    }

    /// Merges each span with the next, where that is of the same attempt.
    pub fn merge_pairs(spans: &mut Vec<Span>) {
        let mut rest = std::mem::take(spans).into_iter().peekable();
        while let Some(mut span) = rest.next() {
            if let Some(next) = rest.next_if(|next| next.attempt == span.attempt) {
                span.add(&next);
                (span.count, span.aggregators) = (span.count + next.count, next.aggregators);
            }
            spans.push(span);
        }
    }
}

/// All supersteps of one attempt so far. Members add up their figures at the barrier, so one can report for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Series {
    pub engine: Engine,
    pub aggregator_names: Vec<String>,
    /// All but the last are as long as the first.
    pub spans: Vec<Span>,
}

impl Series {
    /// Takes in the next superstep. `aggregators` is called only for the first and the last of a span.
    pub fn push(&mut self, superstep: Span, aggregators: impl FnOnce() -> Vec<String>) {
        let is_full = |spans: &[Span]| spans.last().is_none_or(|last| last.count == spans[0].count);
        if self.spans.len() == MOST_SPANS && is_full(&self.spans) {
            Span::merge_pairs(&mut self.spans);
        }
        if is_full(&self.spans) {
            return self.spans.push(Span { aggregators: aggregators(), ..superstep });
        }
        let (length, last) = (self.spans[0].count, self.spans.last_mut().expect("it is not full"));
        last.add(&superstep);
        last.count += 1;
        if last.count == length {
            last.aggregators = aggregators();
        }
    }

    /// Leaves out the first spans, as far as they are those that the receiver has been `told` before.
    pub fn leave_out(&mut self, told: &[Span]) {
        let same = self.spans.iter().zip(told).take_while(|(span, told)| span == told).count();
        self.spans.drain(..same);
    }

    /// Undoes [`Series::leave_out`] at the receiver.
    pub fn fill_in(&mut self, mut told: Vec<Span>) {
        told.retain(|old| self.spans.first().is_none_or(|new| old.first < new.first));
        self.spans.splice(..0, told);
    }

    /// Adds what became known of a superstep after it was pushed.
    pub fn amend(&mut self, superstep: &Span) {
        if let Some(span) = self.spans.iter_mut().rfind(|span| span.first <= superstep.first) {
            span.add(superstep);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_supersteps_stay_few_spans_that_keep_every_sum_and_their_last_aggregators() {
        let mut series = Series { engine: Engine::Strict, aggregator_names: Vec::new(), spans: Vec::new() };
        let supersteps = 7..1_000_007;
        for first in supersteps.clone() {
            let superstep = Span { first, count: 1, messages: first, ..Span::default() };
            series.push(superstep, || vec![first.to_string()]);
            series.amend(&Span { first: first - 1, network_bytes: first - 1, ..Span::default() });
        }
        let (last, whole) = series.spans.split_last().unwrap();
        assert!((MOST_SPANS / 2..MOST_SPANS).contains(&whole.len()));
        assert_eq!((whole[0].first, last.end()), (supersteps.start, supersteps.end));
        for (span, next) in whole.iter().zip(&series.spans[1..]) {
            let sum: u64 = (span.first..span.end()).sum();
            assert_eq!((span.end(), span.messages, span.network_bytes), (next.first, sum, sum));
            assert_eq!(span.aggregators, [(span.end() - 1).to_string()]);
        }
    }
}
