//! What machines say of their traffic with each other, and how much of its time was more than it should have needed.

use std::collections::{BTreeMap, BTreeSet};

use crate::job::pace::median;

/// Sound machines differ in speed by this factor.
pub const TOLERANCE: f64 = 2.0;

/// An observer notes traffic that takes this many times as long as it should.
const NOTABLE_SLOWDOWN: f64 = 1.5;

/// A path with less than this share of the bytes of its observer's busiest says nothing about speed. With relays some
/// paths carry only the notes that end a round, and those cross in no time even if the link is full.
const LEAST_SHARE_OF_BYTES: f64 = 1.0 / 16.0;

/// Machines are numbered as in [`lockstep_protocol::AttemptPlan::machines`].
pub type Machine = u32;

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

#[derive(Default)]
pub struct Observations {
    pub seconds: f64,
    pub flows: BTreeMap<Path, Flow>,
    /// The checkpoints and the graph that each machine has sent over the same link.
    pub saved_bytes: BTreeMap<Machine, f64>,
    /// The input that each has read, and the fragments that have been sent to it.
    pub fetched_bytes: BTreeMap<Machine, f64>,
    /// The machines that are still at one end of such a transfer.
    pub moving_files: BTreeSet<Machine>,
    /// The machines that lose more packets than a full queue explains.
    pub losing_packets: BTreeSet<Machine>,
}

/// For how much longer than it should an observer had traffic with a subject in transit, in the worse direction.
#[derive(Clone, Copy)]
pub struct Excess {
    pub observer: Machine,
    pub subject: Machine,
    seconds: f64,
    /// The time that the traffic would have taken with a typical machine.
    expected_seconds: f64,
    /// Whether the observer saw any traffic with the subject arrive.
    pub has_moved: bool,
}

impl Excess {
    /// The seconds by which the traffic took longer than with a machine that is `slowdown` times as slow as is typical.
    pub fn beyond(&self, slowdown: f64) -> f64 {
        (self.seconds - self.expected_seconds * slowdown).max(0.0)
    }

    pub fn notable_seconds(&self) -> f64 {
        self.beyond(NOTABLE_SLOWDOWN)
    }
}

impl Observations {
    pub fn extend(&mut self, later: &Observations) {
        self.seconds += later.seconds;
        for (&machine, bytes) in &later.saved_bytes {
            *self.saved_bytes.entry(machine).or_default() += bytes;
        }
        for (&path, flow) in &later.flows {
            let sum = self.flows.entry(path).or_default();
            (sum.bytes, sum.seconds) = (sum.bytes + flow.bytes, sum.seconds + flow.seconds);
        }
    }

    pub fn scale(&mut self, factor: f64) {
        self.seconds *= factor;
        self.saved_bytes.values_mut().for_each(|bytes| *bytes *= factor);
        for flow in self.flows.values_mut() {
            (flow.bytes, flow.seconds) = (flow.bytes * factor, flow.seconds * factor);
        }
    }

    /// Returns the traffic that took notably longer than it should have, with the largest excess first.
    ///
    /// Each observer compares a machine with its other peers, so an observer that is slow itself accuses nobody. Those
    /// peers may have nothing to send while they wait, so `background` gives their speed over a longer time.
    pub fn excesses(&self, background: &Observations) -> Vec<Excess> {
        let seconds_per_byte = |flow: &Flow| (flow.bytes > 0.0).then(|| flow.seconds / flow.bytes);
        // Idle peers count as fast, or a slow machine that alone still has traffic would be compared with itself.
        let cost = self.medians_by_observer(|flow| seconds_per_byte(flow).or(Some(0.0)));
        let background_cost = background.without_trickles().medians_by_observer(seconds_per_byte);
        let time = self.medians_by_observer(|flow| Some(flow.seconds));
        let loads = background.loads();
        let mut excesses = BTreeMap::new();
        for (&Path { observer, is_outbound, subject }, flow) in &self.flows {
            let own = |medians: &BTreeMap<_, f64>| medians[&(observer, is_outbound)];
            // A machine with twice the bytes to move also has them share its link with twice as many others.
            let crowding = loads[&(subject, is_outbound)].max(1.0);
            let expected = (flow.bytes * own(&cost).max(own(&background_cost)) * crowding).max(own(&time));
            let new = Excess {
                observer,
                subject,
                seconds: flow.seconds,
                expected_seconds: expected,
                has_moved: false,
            };
            let excess = excesses.entry((observer, subject)).or_insert(new);
            let worse = if new.notable_seconds() > excess.notable_seconds() { new } else { *excess };
            *excess = Excess { has_moved: excess.has_moved || flow.bytes > 0.0, ..worse };
        }
        let mut excesses =
            Vec::from_iter(excesses.into_values().filter(|excess| excess.notable_seconds() > 0.0));
        excesses.sort_by(|a, b| b.notable_seconds().total_cmp(&a.notable_seconds()));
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

    /// The path that had traffic in transit for longest, and for what share of the time.
    pub fn busiest(&self) -> Option<(Path, f64)> {
        let (path, flow) = self.flows.iter().max_by(|a, b| a.1.seconds.total_cmp(&b.1.seconds))?;
        Some((*path, flow.seconds / self.seconds))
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
        Observations {
            seconds: self.seconds,
            flows: self.flows.iter().map(keep).collect(),
            ..Observations::default()
        }
    }

    fn medians_by_observer(&self, measure: impl Fn(&Flow) -> Option<f64>) -> BTreeMap<(Machine, bool), f64> {
        let mut measures: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for (path, flow) in &self.flows {
            measures.entry((path.observer, path.is_outbound)).or_default().extend(measure(flow));
        }
        measures.into_iter().map(|(observer, measures)| (observer, median(measures))).collect()
    }

    /// Each machine's bytes in each direction.
    pub fn bytes(&self) -> BTreeMap<(Machine, bool), f64> {
        let mut bytes: BTreeMap<_, f64> = BTreeMap::new();
        for (path, flow) in &self.flows {
            *bytes.entry((path.subject, path.is_outbound)).or_default() += flow.bytes;
        }
        bytes
    }

    /// Returns those and each machine's saved bytes, as a multiple of the median machine's. A link that is full in one
    /// direction also delays the acknowledgements of the other.
    fn loads(&self) -> BTreeMap<(Machine, bool), f64> {
        let mut loads = self.bytes();
        for ((machine, _), bytes) in &mut loads {
            *bytes += self.saved_bytes.get(machine).unwrap_or(&0.0);
        }
        let typical = median(loads.values().copied().collect()).max(1.0);
        loads.values_mut().for_each(|bytes| *bytes /= typical);
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_excused_only_as_far_as_its_saved_bytes_explain_its_delay() {
        // Machine 0 takes four times as long as the others for the 300 bytes that each sends.
        let accusations = |saved_bytes| {
            let pairs = (0..4).flat_map(|observer| (0..4).map(move |subject| (observer, subject)));
            let flows = pairs.filter(|(observer, subject)| observer != subject).map(|(observer, subject)| {
                let seconds = if subject == 0 { 0.4 } else { 0.1 };
                (Path { observer, is_outbound: false, subject }, Flow { bytes: 100.0, seconds })
            });
            let observations = Observations {
                seconds: 1.0,
                flows: flows.collect(),
                saved_bytes: [(0, saved_bytes)].into(),
                ..Observations::default()
            };
            observations.excesses(&observations).len()
        };
        assert_eq!([0.0, 100.0, 900.0].map(accusations), [3, 3, 0]);
    }
}
