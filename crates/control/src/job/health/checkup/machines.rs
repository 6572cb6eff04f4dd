//! Names the machines whose links are slow or lossy during a checkup.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{CheckupStatus, CheckupStep, Comparison, MachineFault, Packets};

use super::super::loss::{self, Machine};
use super::observations::{Flow, Observations, Path, TOLERANCE};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::pace::median;
use crate::ledger::JobRecord;

/// The verdict is renewed this often, so that a doctor that loses the coordinator still has a recent one.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A sound machine can fall behind by less than this, as when its workers wait for a core.
const LEAST_DELAY_SECONDS: f64 = 1.0;
/// In a long checkup it can also fall behind by this share of the exchanges' time.
const LEAST_DELAY_SHARE: f64 = 0.25;
/// Traffic that was too quick for either end to time is taken to have lasted this long.
const SHORTEST_TRANSIT_SECONDS: f64 = 0.001;

#[derive(Default)]
pub(super) struct MachineCheck {
    next_review: Tick,
    /// The time that the members have spent on exchanges, and up to when it is counted if they still are.
    exchanging: Duration,
    counted_to: Option<Tick>,
}

impl MachineCheck {
    pub fn update(
        &mut self,
        now: Tick,
        record: &JobRecord,
        attempt: &LiveAttempt,
        status: &mut CheckupStatus,
        is_last: bool,
    ) {
        let steps = CheckupStep::all(record.spec.checkup.as_ref().map_or(&[], |spec| &spec.exchange_bytes));
        let step = steps.get(status.position.steps_done as usize);
        self.exchanging += self.counted_to.map_or(Duration::ZERO, |counted_to| now - counted_to);
        self.counted_to = matches!(step, Some(CheckupStep::Exchange { .. })).then_some(now);
        if now < self.next_review && !is_last {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;

        let (observations, paths) =
            (Observations::of(attempt, self.exchanging.as_secs_f64()), loss::packets(attempt));
        let [mut slow_in, slow_out] = [true, false].map(|is_inbound| slow(&observations, is_inbound));
        slow_in.retain(|machine, _| {
            !slow_out.contains_key(machine) || !only_acknowledges_late(&observations, *machine)
        });
        let [lossy_in, lossy_out] = [true, false].map(|is_inbound| loss::lossy(&paths, is_inbound));
        let mut faults: BTreeMap<Machine, MachineFault> = BTreeMap::new();
        for (rank, machine) in attempt.ranks().zip(attempt.machines()) {
            let found = [&slow_in, &slow_out, &lossy_in, &lossy_out].map(|it| it.get(machine).copied());
            if found.iter().any(Option::is_some) {
                let fault = faults.entry(*machine).or_default();
                [fault.slow_in, fault.slow_out, fault.lossy_in, fault.lossy_out] = found;
                fault.machine.clone_from(&attempt.worker(rank).machine);
                fault.workers.push(attempt.name(rank).to_owned());
            }
        }
        status.machines = faults.into_values().collect();
        status.retransmitted_share = loss::share(paths.into_values().fold(Packets::default(), |a, b| a + b));
    }
}

/// A machine that sends slowly also acknowledges late, so its peers find it slow in both directions. Only the machine
/// itself can tell that their bytes arrived much sooner than they learnt of it.
fn only_acknowledges_late(observations: &Observations, machine: Machine) -> bool {
    let longest = |is_wanted: &dyn Fn(&Path) -> bool| {
        observations
            .flows
            .iter()
            .filter(|(path, _)| is_wanted(path))
            .map(|(_, flow)| flow.seconds)
            .fold(0.0, f64::max)
    };
    let arriving = longest(&|path| path.observer == machine && !path.is_outbound);
    2.0 * arriving < longest(&|path| path.subject == machine && path.is_outbound)
}

/// Returns the machines that their peers find slow in one direction, and that have held the exchanges up.
fn slow(observations: &Observations, is_inbound: bool) -> BTreeMap<Machine, Comparison> {
    // What comes in at a machine is outbound for its observers.
    let flows = observations.flows.iter().filter(|(path, _)| path.is_outbound == is_inbound);
    let one_way = Observations {
        seconds: observations.seconds,
        flows: flows.map(|(&path, &flow)| (path, flow)).collect(),
    };
    let (peers, mut delays) = (one_way.peers(), BTreeMap::<Machine, Vec<f64>>::new());
    for excess in one_way.excesses().iter().filter(|it| it.beyond(TOLERANCE) > 0.0) {
        delays.entry(excess.subject).or_default().push(excess.beyond(1.0));
    }
    let is_accused = |(machine, delays): &(Machine, Vec<f64>)| {
        delays.len() >= 2
            && 3 * delays.len() > 2 * peers[machine]
            && delays
                .iter()
                .any(|&delay| delay >= LEAST_DELAY_SECONDS.max(one_way.seconds * LEAST_DELAY_SHARE))
    };
    let accused: BTreeMap<_, _> = delays.into_iter().filter(is_accused).collect();
    // A machine's paths share its link and run side by side, so the longest of them says for how long it was busy.
    let mut totals: BTreeMap<Machine, Flow> = BTreeMap::new();
    for (path, flow) in &one_way.flows {
        let total = totals.entry(path.subject).or_default();
        total.bytes += flow.bytes;
        if !accused.contains_key(&path.observer) {
            total.seconds = total.seconds.max(flow.seconds);
        }
    }
    // Bytes that need no grant arrive before their receiver knows of them, and then only the other end has timed them.
    for (path, flow) in observations.flows.iter().filter(|(path, _)| path.is_outbound != is_inbound) {
        let is_sound = [path.observer, path.subject].iter().all(|machine| !accused.contains_key(machine));
        if let Some(total) = totals.get_mut(&path.observer).filter(|_| is_sound) {
            total.seconds = total.seconds.max(flow.seconds);
        }
    }
    let rate =
        |machine: &Machine| totals[machine].bytes / totals[machine].seconds.max(SHORTEST_TRANSIT_SECONDS);
    let others = totals.keys().filter(|machine| !accused.contains_key(machine));
    let typical = median(others.map(rate).collect());
    accused.keys().map(|machine| (*machine, Comparison { measured: rate(machine), typical })).collect()
}
