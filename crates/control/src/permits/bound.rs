//! How many members may move saved state at once.
//!
//! Unless the operator has fixed it, the bound is found by hill climbing on the store's throughput, as some thread
//! pools find their size. Each trial runs at twice or half the bound before it. The next trial goes up if the larger
//! of those two bounds was clearly the faster, and down otherwise. The bound therefore circles the point at which
//! more writers would only queue in the store. Nothing older than one trial is remembered, so the bound follows a store
//! whose speed changes.
//!
//! Invariant: the bound never exceeds half of the members, unless that is less than [`FIRST`].

use std::time::Duration;

use crate::Tick;

/// The bound before anything has been measured.
const FIRST: usize = 32;
/// A store that takes nothing drives the bound down to this, so that a few stuck transfers cannot hold up the rest.
const LEAST: usize = 8;
/// Twice the writers are worth having if they move this many times the bytes.
const WORTHWHILE_GAIN: f64 = 1.25;

pub(super) struct Bound {
    limit: usize,
    /// This is `None` if the operator has fixed the limit.
    trial: Option<BoundTrial>,
    last_result: Option<Throughput>,
}

/// The transfers that have begun and ended under the present limit while others waited.
#[derive(Default)]
struct BoundTrial {
    began: Option<Tick>,
    transfers: usize,
    bytes: u64,
    time: Duration,
}

#[derive(Clone, Copy)]
struct Throughput {
    limit: usize,
    bytes_per_second: f64,
}

impl Bound {
    pub fn new(fixed: Option<u32>) -> Bound {
        let limit = fixed.map_or(FIRST, |limit| limit.max(1) as usize);
        Bound { limit, trial: fixed.is_none().then(BoundTrial::default), last_result: None }
    }

    /// The bound while the running jobs have so many `members`.
    pub fn limit(&self, members: usize) -> usize {
        if self.trial.is_some() { self.limit.min(ceiling(members)) } else { self.limit }
    }

    /// Takes in a transfer that has just ended. The caller leaves out those that nobody was waiting behind, since
    /// they may have had the store to themselves.
    pub fn measure(&mut self, granted_at: Tick, now: Tick, bytes: u64, members: usize) {
        let limit = self.limit(members);
        let Some(trial) = self.trial.as_mut().filter(|trial| trial.began <= Some(granted_at)) else { return };
        trial.transfers += 1;
        trial.bytes += bytes;
        trial.time += now - granted_at;
        if trial.transfers < limit {
            return;
        }
        // By Little's law, this does not depend on whether the transfers happened to end together.
        let bytes_per_second = limit as f64 * trial.bytes as f64 / trial.time.as_secs_f64().max(1e-9);
        let result = Throughput { limit, bytes_per_second };
        let goes_up = match self.last_result.replace(result) {
            None => true,
            Some(last) if last.limit < limit => result.is_clearly_above(last),
            Some(last) if last.limit > limit => last.is_clearly_above(result),
            // The bound is at its floor or its ceiling, and only the other direction is left to try.
            Some(_) => limit < ceiling(members),
        };
        self.limit = if goes_up { 2 * limit } else { limit / 2 }.clamp(LEAST, ceiling(members));
        *trial = BoundTrial { began: Some(now), ..BoundTrial::default() };
    }
}

impl Throughput {
    fn is_clearly_above(self, other: Throughput) -> bool {
        self.bytes_per_second > other.bytes_per_second * WORTHWHILE_GAIN
    }
}

/// Some members must be waiting for a trial to count, and a checkpoint must never be written by all at once.
fn ceiling(members: usize) -> usize {
    FIRST.max(members / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: usize = 800;
    const FILE_BYTES: f64 = 64e6;
    const WRITER_BYTES_PER_SECOND: f64 = 50e6;

    /// Runs 20 trials against a store that shares its speed evenly, and gives the bound of each.
    fn run(bound: &mut Bound, now: &mut Tick, store_bytes_per_second: f64) -> Vec<usize> {
        let trial = |_| {
            let (limit, granted_at) = (bound.limit(MEMBERS), *now);
            let rate = WRITER_BYTES_PER_SECOND.min(store_bytes_per_second / limit as f64);
            *now = *now + Duration::from_secs_f64(FILE_BYTES / rate);
            (0..limit).for_each(|_| bound.measure(granted_at, *now, FILE_BYTES as u64, MEMBERS));
            limit
        };
        (0..20).map(trial).collect()
    }

    fn range(limits: &[usize]) -> (usize, usize) {
        (*limits.iter().min().unwrap(), *limits.iter().max().unwrap())
    }

    #[test]
    fn the_bound_circles_the_number_of_writers_that_fill_the_store() {
        let limits = run(&mut Bound::new(None), &mut Tick::default(), 64.0 * WRITER_BYTES_PER_SECOND);
        assert_eq!(range(&limits[4..]), (32, 128));
    }

    #[test]
    fn the_bound_follows_a_store_that_slows_down_and_recovers() {
        let (bound, now) = (&mut Bound::new(None), &mut Tick::default());
        assert_eq!(range(&run(bound, now, 1e12)[4..]), (MEMBERS / 4, MEMBERS / 2));
        assert_eq!(range(&run(bound, now, 1e6)[10..]), (LEAST, 2 * LEAST));
        assert_eq!(range(&run(bound, now, 1e12)[10..]), (MEMBERS / 4, MEMBERS / 2));
    }

    #[test]
    fn a_fixed_bound_stays() {
        assert_eq!(range(&run(&mut Bound::new(Some(500)), &mut Tick::default(), 1e9)), (500, 500));
    }

    #[test]
    fn transfers_from_before_a_trial_do_not_count_in_it() {
        let (mut bound, start) = (Bound::new(None), Tick::default());
        let now = start + Duration::from_secs(1);
        (0..10 * FIRST).for_each(|_| bound.measure(start, now, 1000, MEMBERS));
        assert_eq!(bound.limit(MEMBERS), 2 * FIRST);
    }
}
