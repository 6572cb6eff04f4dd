//! What machines say of their traffic with each other, and which machines that shows to be slow.
//!
//! Invariant: nothing that a machine reports counts for or against that machine.

use std::collections::BTreeMap;

/// A witness accuses a machine whose traffic takes this many times as long as its other traffic. Sound machines
/// differ by a factor of two.
const SLOWDOWN: f64 = 3.0;

/// It does so only if that traffic was in transit for this share of the time.
const NOTABLE_SHARE: f64 = 0.05;

/// Machines are numbered as in [`lockstep_protocol::AttemptPlan::machines`].
pub(super) type Machine = u32;

/// The links between two machines in one direction, as one of the two sees them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Path {
    pub witness: Machine,
    pub is_outbound: bool,
    pub subject: Machine,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Flow {
    pub bytes: f64,
    /// The time in transit. A path's links run side by side, so this is the time of the one that took longest.
    pub seconds: f64,
}

#[derive(Default)]
pub(super) struct Testimony {
    pub seconds: f64,
    pub flows: BTreeMap<Path, Flow>,
}

#[derive(Clone, Copy)]
pub(super) struct Accusation {
    pub witnesses: usize,
    /// The median over the witnesses.
    pub slowdown: f64,
}

impl Testimony {
    pub fn extend(&mut self, later: &Testimony) {
        self.seconds += later.seconds;
        for (&path, flow) in &later.flows {
            let sum = self.flows.entry(path).or_default();
            (sum.bytes, sum.seconds) = (sum.bytes + flow.bytes, sum.seconds + flow.seconds);
        }
    }

    /// The machines that over two thirds of their peers, and at least two, find slow in the same direction.
    ///
    /// Each witness compares a machine with its other peers, so a witness that is slow itself accuses nobody. Those
    /// peers may have nothing to send while they wait, so `background` gives their speed over a longer time.
    pub fn accusations(&self, background: &Testimony) -> BTreeMap<Machine, Accusation> {
        let seconds_per_byte = |flow: &Flow| (flow.bytes > 0.0).then(|| flow.seconds / flow.bytes);
        let [cost, background_cost] = [self, background].map(|it| it.medians_by_witness(seconds_per_byte));
        let time = self.medians_by_witness(|flow| Some(flow.seconds));
        let loads = background.loads();
        let mut slowdowns: BTreeMap<(Machine, bool), Vec<f64>> = BTreeMap::new();
        for (path, flow) in &self.flows {
            let own = |medians: &BTreeMap<_, f64>| {
                medians.get(&(path.witness, path.is_outbound)).copied().unwrap_or_default()
            };
            // A machine with twice the bytes to move also has them share its link with twice as many others.
            let crowding = loads.get(&(path.subject, path.is_outbound)).map_or(1.0, |load| load.max(1.0));
            let expected = (flow.bytes * own(&cost).max(own(&background_cost)) * crowding)
                .max(own(&time))
                .max(self.seconds * NOTABLE_SHARE / SLOWDOWN);
            slowdowns.entry((path.subject, path.is_outbound)).or_default().push(flow.seconds / expected);
        }
        let accuse = |((machine, _), slowdowns): (_, Vec<f64>)| {
            let witnesses = slowdowns.iter().filter(|&&slowdown| slowdown >= SLOWDOWN).count();
            (witnesses >= 2 && 3 * witnesses > 2 * slowdowns.len())
                .then(|| (machine, Accusation { witnesses, slowdown: quantile(slowdowns, 0.5) }))
        };
        slowdowns.into_iter().filter_map(accuse).collect()
    }

    /// For how much longer traffic with the suspects was in transit than that of the slowest other machine.
    pub fn delay(&self, is_suspect: impl Fn(Machine) -> bool) -> f64 {
        let (mut longest, mut others) = (0.0_f64, BTreeMap::<_, Vec<f64>>::new());
        for (path, flow) in self.flows.iter().filter(|(path, _)| !is_suspect(path.witness)) {
            match is_suspect(path.subject) {
                true => longest = longest.max(flow.seconds),
                false => others.entry((path.subject, path.is_outbound)).or_default().push(flow.seconds),
            }
        }
        // Among thousands of connections a few are always stalled, and they say nothing of their machines.
        let slowest_other = others.into_values().map(|times| quantile(times, 0.9)).fold(0.0, f64::max);
        (longest.min(self.seconds) - slowest_other).max(0.0)
    }

    /// Whether any traffic with this machine arrived.
    pub fn has_moved(&self, machine: Machine) -> bool {
        self.flows.iter().any(|(path, flow)| path.subject == machine && flow.bytes > 0.0)
    }

    /// The path that had traffic in transit for longest, and for what share of the time.
    pub fn busiest(&self) -> Option<(Path, f64)> {
        let (path, flow) = self.flows.iter().max_by(|a, b| a.1.seconds.total_cmp(&b.1.seconds))?;
        Some((*path, flow.seconds / self.seconds))
    }

    fn medians_by_witness(&self, measure: impl Fn(&Flow) -> Option<f64>) -> BTreeMap<(Machine, bool), f64> {
        let mut measures: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for (path, flow) in &self.flows {
            measures.entry((path.witness, path.is_outbound)).or_default().extend(measure(flow));
        }
        measures.into_iter().map(|(witness, measures)| (witness, quantile(measures, 0.5))).collect()
    }

    /// Each machine's bytes in each direction, as a multiple of the median machine's.
    fn loads(&self) -> BTreeMap<(Machine, bool), f64> {
        let mut loads: BTreeMap<_, f64> = BTreeMap::new();
        for (path, flow) in &self.flows {
            *loads.entry((path.subject, path.is_outbound)).or_default() += flow.bytes;
        }
        let typical = quantile(loads.values().copied().collect(), 0.5).max(1.0);
        loads.values_mut().for_each(|bytes| *bytes /= typical);
        loads
    }
}

/// Of two candidates this gives the lower, and of no values 0.
fn quantile(mut values: Vec<f64>, share: f64) -> f64 {
    let Some(index) = ((values.len() as f64 * share).ceil() as usize).checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}
