//! A checkup: the job that `lockstep doctor` runs. Its members try the store and their links, and time
//! them. The field names of [`CheckupStatus`] and of all within it are a public interface.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Exchange, Rank};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckupSpec {
    /// For each exchange to time, what a member sends to all others together.
    pub exchange_bytes: Vec<u64>,
    /// The number of rounds of the barrier and of each exchange. `None` is as many as fit a few seconds.
    pub rounds: Option<u32>,
    /// The coordinator ends the checkup this long after its submission, whether it is queued or running.
    pub time_limit: Duration,
}

/// One of the things that the members of a checkup do together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CheckupStep {
    Links,
    Barrier,
    Exchange { bytes: u64 },
    Store,
}

impl CheckupStep {
    /// Returns the steps in the order in which they are taken. The store is timed last, since it may stay busy
    /// with what was written for a good while.
    pub fn all(exchange_bytes: &[u64]) -> Vec<CheckupStep> {
        let exchanges = exchange_bytes.iter().map(|&bytes| CheckupStep::Exchange { bytes });
        [CheckupStep::Links, CheckupStep::Barrier]
            .into_iter()
            .chain(exchanges)
            .chain([CheckupStep::Store])
            .collect()
    }
}

/// How far a checkup has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckupPosition {
    /// How many of [`CheckupStep::all`] are finished.
    pub steps_done: u32,
    /// The timed round of the next step that is under way, counted from 1. It is 0 during the warm-up.
    pub round: u32,
}

/// What one member has found so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Whether all that it asked of the store was done; `None` until the first requests have ended.
    pub store: Option<Result<(), String>>,
    /// The neighbours that it gave up trying to link to.
    pub unlinked: Vec<Rank>,
    /// The neighbours whose test frame it is waiting for.
    pub unheard: Vec<Rank>,
    /// Only the first member reports its position.
    pub position: CheckupPosition,
    /// All members agree on these, so only the first reports them.
    pub measurements: Option<Measurements>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckupStatus {
    pub problems: Vec<Problem>,
    pub position: CheckupPosition,
    /// The names of the workers that hold the others up at the moment.
    pub waiting_for: Vec<String>,
    /// Whether the checkup was ended by its time limit.
    pub is_out_of_time: bool,
    /// These do not end the checkup, and are not among its `problems`.
    pub machines: Vec<MachineFault>,
    /// The share of all packets between machines that had to be sent again, if there were any.
    pub retransmitted_share: Option<f64>,
    /// `None` unless every link has carried data.
    pub measurements: Option<Measurements>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Problem {
    /// The names of those at fault: both ends of a bad link, and none if no worker is.
    pub workers: Vec<String>,
    /// What is wrong, and what to try.
    pub text: String,
}

/// A machine whose network link is far worse than the others'. At least one of the comparisons is there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineFault {
    pub machine: String,
    pub workers: Vec<String>,
    /// In bytes a second, towards the machine and away from it.
    pub slow_in: Option<Comparison>,
    pub slow_out: Option<Comparison>,
    /// As the share of packets that were retransmitted, from 0 to 1.
    pub lossy_in: Option<Comparison>,
    pub lossy_out: Option<Comparison>,
}

/// One machine's figure, beside the median of the other machines'.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    pub measured: f64,
    pub typical: f64,
}

/// A checkup that is cut short leaves the later steps out. Of the step that it was in, it has the timed rounds
/// that were finished, or the warm-up's if none was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    pub workers: u32,
    pub exchange: Exchange,
    /// The most links that any one worker has.
    pub most_links: u32,
    pub barrier: Option<Times>,
    pub exchanges: Vec<ExchangeTimes>,
    /// Of the workers that reach the store, if any do.
    pub store: Option<StoreTimes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExchangeTimes {
    /// What each worker had to send.
    pub bytes: u64,
    /// What a worker wrote to its links in a round, with headers and what it relayed: the mean over workers.
    pub sent_bytes: u64,
    pub times: Times,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreTimes {
    pub small_writes: Option<Times>,
    pub small_reads: Option<Times>,
    pub writing: Bandwidth,
    pub reading: Bandwidth,
}

/// Of all workers together, under the cluster's limits on transfers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bandwidth {
    pub bytes: u64,
    pub bytes_per_second: u64,
}

/// Of some rounds, or requests.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Times {
    pub count: u32,
    pub mean_seconds: f64,
    pub median_seconds: f64,
    pub worst_seconds: f64,
}

impl Times {
    pub fn of(mut samples: Vec<Duration>) -> Option<Times> {
        samples.sort();
        let (worst, count) = (samples.last()?, samples.len());
        Some(Times {
            count: count as u32,
            mean_seconds: samples.iter().sum::<Duration>().as_secs_f64() / count as f64,
            median_seconds: (samples[(count - 1) / 2] + samples[count / 2]).as_secs_f64() / 2.0,
            worst_seconds: worst.as_secs_f64(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_round_moves_the_mean_but_not_the_median() {
        let times = Times::of([30, 1, 3, 2].map(Duration::from_secs).into());
        assert_eq!(
            times,
            Some(Times { count: 4, mean_seconds: 9.0, median_seconds: 2.5, worst_seconds: 30.0 })
        );
        assert_eq!(Times::of(Vec::new()), None);
    }
}
