//! What machines say of their traffic with each other, and how much of its time was more than it should have needed.

use std::collections::{BTreeMap, BTreeSet};

use crate::job::attempt::LiveAttempt;
use crate::job::health::loss::Machine;
use crate::job::pace::median;

/// Sound machines differ in speed by this factor.
pub const TOLERANCE: f64 = 2.0;

/// A path with less than this share of the bytes of its observer's busiest says nothing about speed. With relays some
/// paths carry only the notes that end a round, and those cross in no time even if the link is full.
const LEAST_SHARE_OF_BYTES: f64 = 1.0 / 16.0;

/// The links between two machines in one direction, as one of the two sees them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub observer: Machine,
    pub is_outbound: bool,
    pub subject: Machine,
}

#[derive(Clone, Copy, Default)]
pub struct Flow {
    pub bytes: f64,
    /// The time in transit. A path's links run side by side, so this is the time of the one that took longest.
    pub seconds: f64,
}

pub struct Observations {
    pub seconds: f64,
    pub flows: BTreeMap<Path, Flow>,
}

/// For how much longer than it should an observer had traffic with a subject in transit, in one direction.
#[derive(Clone, Copy)]
pub struct Excess {
    pub subject: Machine,
    seconds: f64,
    /// The time that the traffic would have taken with a typical machine.
    expected_seconds: f64,
}

impl Excess {
    /// The seconds by which the traffic took longer than with a machine that is `slowdown` times as slow as is typical.
    pub fn beyond(&self, slowdown: f64) -> f64 {
        (self.seconds - self.expected_seconds * slowdown).max(0.0)
    }
}

impl Observations {
    /// Returns all the traffic that members have reported in this attempt, as if it had taken so many `seconds`.
    pub fn of(attempt: &LiveAttempt, seconds: f64) -> Observations {
        let (machines, mut flows) = (attempt.machines(), BTreeMap::<Path, Flow>::new());
        for (rank, work) in attempt.reports() {
            let observer = machines[rank.index()];
            for link in &work.progress.links {
                let Some(&subject) = machines.get(link.peer.index()).filter(|&&it| it != observer) else {
                    continue;
                };
                for (is_outbound, transit) in [(true, link.to_peer), (false, link.from_peer)] {
                    let sum = flows.entry(Path { observer, is_outbound, subject }).or_default();
                    sum.bytes += transit.bytes as f64;
                    sum.seconds = sum.seconds.max(transit.micros as f64 / 1e6);
                }
            }
        }
        Observations { seconds, flows }
    }

    /// Returns the traffic that the observers have had, beside the time that it should have taken.
    ///
    /// Each observer compares a machine with its other peers, so an observer that is slow itself accuses nobody.
    pub fn excesses(&self) -> Vec<Excess> {
        let seconds_per_byte = |flow: &Flow| (flow.bytes > 0.0).then(|| flow.seconds / flow.bytes);
        // Idle peers count as fast, or a slow machine that alone still has traffic would be compared with itself.
        let cost = self.medians_by_observer(|flow| seconds_per_byte(flow).or(Some(0.0)));
        let busy_cost = self.without_trickles().medians_by_observer(seconds_per_byte);
        let time = self.medians_by_observer(|flow| Some(flow.seconds));
        let loads = self.loads();
        let mut excesses = Vec::new();
        for (&Path { observer, is_outbound, subject }, flow) in &self.flows {
            let own = |medians: &BTreeMap<_, f64>| medians[&(observer, is_outbound)];
            // A machine with twice the bytes to move also has them share its link with twice as many others.
            let crowding = loads[&(subject, is_outbound)].max(1.0);
            let expected = (flow.bytes * own(&cost).max(own(&busy_cost)) * crowding).max(own(&time));
            excesses.push(Excess { subject, seconds: flow.seconds, expected_seconds: expected });
        }
        excesses
    }

    /// How many other machines each has links to.
    pub fn peers(&self) -> BTreeMap<Machine, usize> {
        let pairs =
            self.flows.keys().flat_map(|path| [(path.observer, path.subject), (path.subject, path.observer)]);
        let mut peers = BTreeMap::new();
        BTreeSet::from_iter(pairs)
            .into_iter()
            .for_each(|(machine, _)| *peers.entry(machine).or_default() += 1);
        peers
    }

    fn without_trickles(&self) -> Observations {
        let mut most_bytes: BTreeMap<_, f64> = BTreeMap::new();
        for (path, flow) in &self.flows {
            let most = most_bytes.entry((path.observer, path.is_outbound)).or_default();
            *most = most.max(flow.bytes);
        }
        let keep = |(&path, &flow): (&Path, &Flow)| {
            let is_trickle =
                flow.bytes < most_bytes[&(path.observer, path.is_outbound)] * LEAST_SHARE_OF_BYTES;
            (path, if is_trickle { Flow::default() } else { flow })
        };
        Observations { seconds: self.seconds, flows: self.flows.iter().map(keep).collect() }
    }

    fn medians_by_observer(&self, measure: impl Fn(&Flow) -> Option<f64>) -> BTreeMap<(Machine, bool), f64> {
        let mut measures: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for (path, flow) in &self.flows {
            measures.entry((path.observer, path.is_outbound)).or_default().extend(measure(flow));
        }
        measures.into_iter().map(|(observer, measures)| (observer, median(measures))).collect()
    }

    /// Returns each machine's bytes in each direction, as a multiple of the median machine's.
    fn loads(&self) -> BTreeMap<(Machine, bool), f64> {
        let mut loads: BTreeMap<_, f64> = BTreeMap::new();
        for (path, flow) in &self.flows {
            *loads.entry((path.subject, path.is_outbound)).or_default() += flow.bytes;
        }
        let typical = median(loads.values().copied().collect()).max(1.0);
        loads.values_mut().for_each(|bytes| *bytes /= typical);
        loads
    }
}
