//! Where a superstep's time went: for one member, and folded over all at the next barrier.

use std::time::Duration;

use lockstep_net::Cost;
use lockstep_protocol::Span;
use serde::{Deserialize, Serialize};

/// One member's time on the clock in one superstep.
#[derive(Clone, Copy, Debug)]
pub struct Spent {
    pub computing: Duration,
    /// Writing to links and reading from them.
    pub on_links: Duration,
    /// The time spent with nothing to do but wait for peers.
    pub blocked: Duration,
}

impl Spent {
    pub(crate) fn of(superstep: Duration, cost: Cost) -> Spent {
        // While one thread sends, the others compute.
        let on_links = cost.ending + cost.sending / rayon::current_num_threads() as u32;
        Spent { computing: superstep.saturating_sub(on_links + cost.waited), on_links, blocked: cost.waited }
    }
}

/// Where the time of some members went in one superstep. Seconds are floats so that a report's length, and with it a job's count of bytes, does not
/// depend on them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Account {
    members: u32,
    computing: f32,
    on_links: f32,
    blocked: f32,
    most_computing: f32,
    least_blocked: f32,
}

impl Account {
    pub fn of(spent: Spent) -> Account {
        let [computing, on_links, blocked] =
            [spent.computing, spent.on_links, spent.blocked].map(|time| time.as_secs_f32());
        Account {
            members: 1,
            computing,
            on_links,
            blocked,
            most_computing: computing,
            least_blocked: blocked,
        }
    }

    pub fn add(self, other: Account) -> Account {
        Account {
            members: self.members + other.members,
            computing: self.computing + other.computing,
            on_links: self.on_links + other.on_links,
            blocked: self.blocked + other.blocked,
            most_computing: self.most_computing.max(other.most_computing),
            least_blocked: self.least_blocked.min(other.least_blocked),
        }
    }

    /// Returns a span with only its times set.
    pub fn to_span(self) -> Span {
        let mean = |sum: f32| f64::from(sum) / f64::from(self.members);
        let least_blocked = f64::from(self.least_blocked);
        Span {
            computing_seconds: mean(self.computing),
            network_seconds: mean(self.on_links) + least_blocked,
            waiting_seconds: (mean(self.blocked) - least_blocked).max(0.0),
            slowest_computing_seconds: self.most_computing.into(),
            ..Span::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_even_the_slowest_member_waits_is_the_network_and_the_rest_is_waiting_for_it() {
        let member = |seconds: [u64; 3]| {
            let [computing, on_links, blocked] = seconds.map(Duration::from_secs);
            Account::of(Spent { computing, on_links, blocked })
        };
        let span = member([2, 1, 9]).add(member([8, 1, 3])).to_span();
        assert_eq!((span.computing_seconds, span.network_seconds, span.waiting_seconds), (5.0, 4.0, 3.0));
        assert_eq!(span.slowest_computing_seconds, 8.0);
    }
}
