//! How long a job's supersteps usually take, and how long they take now.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Tick;

/// The usual time is the median of this many of the latest samples.
const MOST_SAMPLES: usize = 256;

/// The recent time is the mean over at least this long.
const RECENT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Pace {
    /// Each is the time of one superstep, or the mean of those that ended between two reports. They outlast an attempt.
    samples: VecDeque<Duration>,
    usual: Option<Duration>,
    /// When this attempt was first seen computing, and in which superstep.
    first: Option<(Tick, u64)>,
    /// When this attempt was first seen in each of its latest supersteps, oldest first.
    latest: VecDeque<(Tick, u64)>,
}

impl Pace {
    pub fn begin_attempt(&mut self) {
        self.first = None;
        self.latest.clear();
    }

    /// `superstep` is that of the member which is furthest ahead.
    pub fn observe(&mut self, now: Tick, superstep: u64) {
        self.first.get_or_insert((now, superstep));
        if let Some(&(began, before)) = self.latest.back() {
            if superstep <= before {
                return;
            }
            if self.samples.len() == MOST_SAMPLES {
                self.samples.pop_front();
            }
            self.samples.push_back((now - began).div_f64((superstep - before) as f64));
            let mut samples = Vec::from(self.samples.clone());
            self.usual = Some(*samples.select_nth_unstable(self.samples.len() / 2).1);
        }
        self.latest.push_back((now, superstep));
        while self.latest.get(1).is_some_and(|&(began, _)| now - began >= RECENT) {
            self.latest.pop_front();
        }
    }

    pub fn usual(&self) -> Option<Duration> {
        self.usual
    }

    /// The mean time of the latest supersteps, once they have taken long enough to tell.
    pub fn recent(&self) -> Option<Duration> {
        mean(*self.latest.front()?, *self.latest.back()?)
    }

    /// The mean time of this attempt's supersteps, once there have been `supersteps` and they have taken long enough.
    pub fn of_attempt(&self, supersteps: u64) -> Option<Duration> {
        let (first, last) = (self.first?, *self.latest.back()?);
        mean(first, last).filter(|_| last.1 - first.1 >= supersteps)
    }

    /// Estimates the seconds that the rest of the present superstep and so many `further` ones will take.
    pub fn seconds_left(&self, now: Tick, further: u64) -> Option<f64> {
        let each = self.of_attempt(1).or(self.usual)?;
        Some(
            each.as_secs_f64() * further as f64
                + each.saturating_sub(now - self.superstep_began()?).as_secs_f64(),
        )
    }

    pub fn computing_since(&self) -> Option<Tick> {
        self.first.map(|(began, _)| began)
    }

    pub fn superstep_began(&self) -> Option<Tick> {
        self.latest.back().map(|&(began, _)| began)
    }
}

fn mean((began, first): (Tick, u64), (ended, last): (Tick, u64)) -> Option<Duration> {
    (ended - began >= RECENT).then(|| (ended - began).div_f64((last - first) as f64))
}

/// Of two in the middle this takes the lower, so that of two members the slower stands out. Of no values it gives 0.
pub(super) fn median(mut values: Vec<f64>) -> f64 {
    let Some(index) = values.len().div_ceil(2).checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}
