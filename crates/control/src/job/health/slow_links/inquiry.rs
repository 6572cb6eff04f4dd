//! Decides from the latest windows of observations which machines hold a job up.
//!
//! A narrow link is slow for all of its peers at once. A lossy one stalls one connection after another, and most of
//! its peers have their turn only over some seconds. So spans of several lengths are judged, which all end now.
//!
//! Invariant: no time that a machine reports counts for or against that machine.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::observations::{Excess, Machine, Observations, TOLERANCE};
use super::own_traffic::OwnTraffic;
use crate::job::health::cost::Loss;
use crate::job::pace::median;

/// These bound the coordinator's work on a large network that is bad everywhere.
const MOST_WINDOWS: usize = 512;
const MOST_EXCESSES_IN_A_WINDOW: usize = 512;

/// However many supersteps end in a window, the background keeps some of it.
const MOST_HALVINGS: u64 = 4;

/// An observer accuses a machine whose excess is this many times that of its median peer.
const CONTRAST: f64 = 3.0;

/// The excess must also be the observer's part of this share of the time, divided among the machine's peers.
const NOTABLE_SHARE: f64 = 0.25;

/// The accused hold the job up if the others wait for them for this share of the time, beyond that tolerance.
const DELAY_SHARE: f64 = 0.3;

/// Among many connections a few are always stalled, so one excess is overlooked for this many machines.
const MACHINES_FOR_EACH_OUTLIER: usize = 10;

/// Machines are proven slow once they have held the job up in this many windows, and their observers have said so this
/// many times in all. A few observers agree by chance more easily than many, so they must agree for longer.
const LEAST_WINDOWS: usize = 4;
const LEAST_ACCUSATIONS: usize = 16;

/// Where the other links stall the job too, some machine has a run of bad luck sooner or later. So the proof must be
/// longer by the factor by which they have stalled it for more than this share of the time.
const HARMLESS_SHARE: f64 = 0.04;

/// The span must also have lasted for this many of the job's usual supersteps.
const LEAST_SUPERSTEPS: u32 = 4;

/// How the job stood in one window.
#[derive(Clone, Copy)]
pub(super) struct Circumstances {
    /// The share of the time for which the mean member was blocked on its peers.
    pub blocked_share: f64,
    /// The superstep at the window's end, unless the job was loading.
    pub superstep: Option<u64>,
    pub usual: Option<Duration>,
}

struct Window {
    seconds: f64,
    supersteps: u64,
    circumstances: Circumstances,
    /// The largest come first.
    excesses: Vec<Excess>,
}

/// Some machines that most of their peers accuse, and that have held the job up over one span of windows.
pub(super) struct Finding {
    /// The one with the most excess comes first.
    pub machines: Vec<Machine>,
    pub loss: Loss,
    /// The seconds that a superstep takes, or at least takes if none has ended.
    pub pace: f64,
    /// How many times the evidence that proves them slow there is. It is 0 for a mere suspicion.
    pub strength: u32,
}

#[derive(Default)]
pub(super) struct Inquiry {
    /// All observations since the attempt began to load, or to compute. Their weight halves with each superstep, since
    /// the machine with the most bytes to move may change from one to the next.
    background: Observations,
    /// The newest comes first.
    windows: VecDeque<Window>,
    own_traffic: OwnTraffic,
}

impl Inquiry {
    pub fn for_next_attempt(&self) -> Inquiry {
        Inquiry { own_traffic: self.own_traffic.for_next_attempt(), ..Inquiry::default() }
    }

    /// Takes in a window, and gives a finding for each span that has one.
    pub fn hear(&mut self, observations: &Observations, circumstances: Circumstances) -> Vec<Finding> {
        let before = self.windows.front().and_then(|window| window.circumstances.superstep);
        if before.is_none() && circumstances.superstep.is_some() {
            self.background = Observations::default();
            self.own_traffic.begin_computing();
        }
        let supersteps =
            circumstances.superstep.zip(before).map_or(0, |(now, then)| now.saturating_sub(then));
        self.background.extend(observations);
        let mut excesses = observations.excesses(&self.background);
        let excused =
            self.own_traffic.excuse(observations, &excesses, circumstances.superstep.map(|_| supersteps));
        excesses.retain(|excess| !excused.contains(&excess.subject));
        self.background.scale(0.5f64.powi(supersteps.min(MOST_HALVINGS) as i32));
        excesses.truncate(MOST_EXCESSES_IN_A_WINDOW);
        self.windows.truncate(MOST_WINDOWS - 1);
        self.windows.push_front(Window {
            seconds: observations.seconds,
            supersteps,
            circumstances,
            excesses,
        });

        let windows = &*self.windows.make_contiguous();
        if !windows.iter().take(2).any(|window| window.is_held_up_by(|_| true, 0)) {
            return Vec::new();
        }
        let peers = self.background.peers();
        let longer = |&length: &usize| {
            (length < windows.len()).then(|| (length + length.div_ceil(5)).min(windows.len()))
        };
        let (mut totals, mut added) = (BTreeMap::new(), 0);
        let judge = |length| {
            for excess in windows[added..length].iter().flat_map(|window| &window.excesses) {
                *totals.entry((excess.observer, excess.subject)).or_default() += excess.notable_seconds();
            }
            added = length;
            judge(windows, length, &totals, &peers)
        };
        std::iter::successors(Some(1), longer).filter_map(judge).collect()
    }
}

/// Judges the span of the first `length` windows. `totals` has its excess seconds by observer and subject.
fn judge(
    history: &[Window],
    length: usize,
    totals: &BTreeMap<(Machine, Machine), f64>,
    peers: &BTreeMap<Machine, usize>,
) -> Option<Finding> {
    let span = &history[..length];
    let seconds: f64 = span.iter().map(|window| window.seconds).sum();
    let accused = accusations(totals, peers, seconds);
    let observers = *accused.values().max()?;
    let (is_accused, outliers) = (|it| accused.contains_key(&it), peers.len() / MACHINES_FOR_EACH_OUTLIER);
    let delays = span.iter().map(|window| window.delays(is_accused, outliers, TOLERANCE));
    let (intolerable, unexplained) = delays.fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    // A machine that is silent to most of its peers is left to the failure timeout, so one that pauses for a moment stays.
    let is_slow_in = |window: &Window, machine: Machine| {
        let against = window.excesses.iter().filter(|excess| excess.subject == machine);
        against.clone().next().is_some()
            && 2 * against.filter(|excess| !excess.has_moved).count() <= peers_of(peers, machine)
    };
    let held_up = Vec::from_iter(span.iter().filter(|window| window.is_held_up_by(is_accused, outliers)));
    let windows_of = |&machine: &Machine| held_up.iter().filter(|window| is_slow_in(window, machine)).count();
    let windows = Vec::from_iter(accused.keys().map(windows_of));
    // If others stall the job as much, the network is bad everywhere, or their own evidence is still coming in.
    let holds_job_up = intolerable >= (seconds * DELAY_SHARE).max(unexplained)
        && *windows.iter().min()? >= LEAST_WINDOWS / 2
        && span.iter().take(2).any(|window| window.is_held_up_by(is_accused, outliers));
    if !holds_job_up {
        return None;
    }
    let usual = span.last()?.circumstances.usual;
    let is_long_enough = seconds >= (usual.unwrap_or_default() * LEAST_SUPERSTEPS).as_secs_f64();
    let proof = LEAST_WINDOWS.max(LEAST_ACCUSATIONS.div_ceil(observers));
    let stalled: f64 = history.iter().map(|window| window.delays(is_accused, outliers, TOLERANCE).1).sum();
    let stalled_share = stalled / history.iter().map(|window| window.seconds).sum::<f64>();
    let proof = proof as f64 * (stalled_share / HARMLESS_SHARE).max(1.0);
    let strength = if is_long_enough { *windows.iter().max()? as f64 / proof } else { 0.0 };

    let lost: f64 = span.iter().map(|window| window.delays(is_accused, outliers, 1.0).0).sum();
    let supersteps: u64 = span.iter().map(|window| window.supersteps).sum();
    let [pace, delay] = [seconds, lost].map(|time| time / supersteps.max(1) as f64);
    // The rest of the time is what a superstep would take without the accused, if whole ones were seen.
    let without = match usual.map(|usual| usual.as_secs_f64()) {
        Some(usual) if supersteps < 2 => usual,
        usual => (pace - delay).min(usual.unwrap_or(pace)),
    };
    let loss = Loss { pace: without + delay, delay, total: lost };
    let excess = |machine| totals.iter().filter(|(pair, _)| pair.1 == machine).map(|it| it.1).sum();
    let mut machines = Vec::from_iter(accused.into_keys());
    machines.sort_by_cached_key(|&machine| Reverse(Duration::from_secs_f64(excess(machine))));
    Some(Finding { machines, loss, pace, strength: strength as u32 })
}

/// The machines that most of their peers accuse, and at least two, with the number of those.
fn accusations(
    totals: &BTreeMap<(Machine, Machine), f64>,
    peers: &BTreeMap<Machine, usize>,
    seconds: f64,
) -> BTreeMap<Machine, usize> {
    let mut observers = BTreeMap::new();
    for (&observer, &count) in peers {
        let own = totals.range((observer, 0)..(observer + 1, 0));
        let all = own.clone().map(|(_, &excess)| excess).chain(std::iter::repeat(0.0)).take(count);
        let typical = median(all.collect());
        for (&(_, subject), &excess) in own {
            let is_notable =
                excess >= (seconds * NOTABLE_SHARE / peers_of(peers, subject) as f64).max(typical * CONTRAST);
            *observers.entry(subject).or_default() += usize::from(is_notable);
        }
    }
    observers.retain(|&machine, &mut count| count >= 2 && 2 * count > peers_of(peers, machine));
    observers
}

fn peers_of(peers: &BTreeMap<Machine, usize>, machine: Machine) -> usize {
    peers.get(&machine).copied().unwrap_or(1)
}

impl Window {
    /// The seconds that the job would have saved without the accused, and those that other links would still have cost.
    /// Traffic counts as far as it took more than `tolerance` times as long as it should have.
    fn delays(&self, is_accused: impl Fn(Machine) -> bool, outliers: usize, tolerance: f64) -> (f64, f64) {
        let heard = self.excesses.iter();
        let theirs = heard.clone().find(|it| is_accused(it.subject));
        let others = heard.filter(|it| !is_accused(it.subject) && !is_accused(it.observer)).nth(outliers);
        // Traffic that is in transit while the members compute costs nothing.
        let cost = |excess: Option<&Excess>| {
            excess.map_or(0.0, |it| it.beyond(tolerance).min(self.seconds)) * self.circumstances.blocked_share
        };
        ((cost(theirs) - cost(others)).max(0.0), cost(others))
    }

    fn is_held_up_by(&self, is_accused: impl Fn(Machine) -> bool, outliers: usize) -> bool {
        self.delays(is_accused, outliers, TOLERANCE).0 >= self.seconds * DELAY_SHARE
    }
}
