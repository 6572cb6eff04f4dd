//! The measure of a machine's slowness: the time for which others have waited for it, for each unit of its work.
//!
//! Each member counts its waits by peer, so the measure is the same whether a machine's cores, disk or link held it up. A wait for
//! several peers counts in full against each, so that one slow machine does not hide another.
//!
//! A machine with a slow link waits for all others, and so does one that is stopped while it waits. So a machine is judged by the
//! median of those that have links to it. If the whole network is the limit, all are awaited alike.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_net::Hop;
use lockstep_protocol::{Activity, LinkUse, MachineHistory, Phase, Rank};

use crate::job::attempt::LiveAttempt;
use crate::job::pace::median;

/// Machines count as alike unless they differ by this factor.
pub(in crate::job) const TOLERANCE: f64 = 1.25;

/// The cores' speed is known once they have coded edges for so many seconds, or have been busy for this share of the supersteps.
const LEAST_CODING_SECONDS: f64 = 0.1;
pub(super) const LEAST_BUSY_SHARE: f64 = 0.1;

/// The speed of reading is known once the median machine has read so many edges. Any other counts as having read this share of them.
const LEAST_READ_EDGES: f64 = 1e6;
const LEAST_READ_SHARE: f64 = 0.1;

/// Returns the attempt's machines by their numbers, or none until there are waits between machines to judge by.
pub(in crate::job) fn by_machine(attempt: &LiveAttempt) -> Vec<MachineHistory> {
    let awaited = awaited_by_machine(attempt);
    if awaited.is_empty() {
        return Vec::new();
    }
    let mut machines = vec![MachineHistory::default(); attempt.machine_count()];
    for (rank, &number) in attempt.ranks().zip(attempt.machines()) {
        let machine = &mut machines[number as usize];
        machine.name.clone_from(&attempt.worker(rank).machine);
        machine.workers += 1;
        machine.work += attempt.progress(rank).map_or(0, |progress| progress.own.work);
    }
    for (machine, awaited) in machines.iter_mut().zip(awaited) {
        machine.awaited_seconds = awaited;
        machine.work /= u64::from(machine.workers);
        machine.slowness = machine.awaited_seconds * 1e9 / machine.work.max(1) as f64;
    }
    machines
}

/// Returns by machine how slow its cores have been in this attempt, where the median machine has 1, as has one that has done
/// too little to tell. Unless the attempt has `computed` for some time, that is their speed at coding the input.
pub(in crate::job) fn of_cores(attempt: &LiveAttempt, computed: Option<Duration>) -> Vec<f64> {
    let mut sums = vec![[0.0; 3]; attempt.machine_count()];
    for (rank, work) in attempt.reports() {
        let (own, [seconds, units, least]) =
            (&work.progress.own, &mut sums[attempt.machines()[rank.index()] as usize]);
        let (time, done) =
            if computed.is_some() { (own.busy, own.work) } else { (own.coding, own.coded_edges) };
        (*seconds, *units) = (*seconds + time.as_secs_f64(), *units + done as f64);
        *least = computed.map_or(LEAST_CODING_SECONDS, |it| *least + it.as_secs_f64() * LEAST_BUSY_SHARE);
    }
    let slownesses = relative(sums.iter().map(|[seconds, units, _]| seconds / units.max(1.0)).collect());
    // A single pause can be longer than all the coding of a small input, so the median machine must have coded for that long.
    let usual_coding = computed.is_none().then(|| median(sums.iter().map(|it| it[0]).collect()));
    let if_known = |(&[seconds, units, least], it): (&[f64; 3], f64)| {
        if units > 0.0 && usual_coding.unwrap_or(seconds).min(seconds) >= least { it } else { 1.0 }
    };
    sums.iter().zip(slownesses).map(if_known).collect()
}

/// Returns by machine how long its members have taken to read an edge in this attempt, where the median machine has 1.
pub(in crate::job) fn of_reading(attempt: &LiveAttempt) -> Vec<f64> {
    let mut sums = vec![[0.0; 2]; attempt.machine_count()];
    for (rank, work) in attempt.reports() {
        let [seconds, edges] = &mut sums[attempt.machines()[rank.index()] as usize];
        *seconds += work.progress.own.reading.as_secs_f64();
        *edges += work.progress.own.coded_edges as f64;
    }
    let usual = median(sums.iter().map(|it| it[1]).collect());
    let each = |[seconds, edges]: &[f64; 2]| seconds / edges.max(usual * LEAST_READ_SHARE);
    relative(sums.iter().map(|sum| if usual >= LEAST_READ_EDGES { each(sum) } else { 1.0 }).collect())
}

/// Returns by machine for how long its members have been busy in this attempt's renumbering, where the median machine has 1.
/// As in a superstep, a machine is slow only if it takes longer both for a partition and for a byte on its links.
pub(in crate::job) fn of_renumbering(attempt: &LiveAttempt) -> Vec<f64> {
    let (mut sums, held) = (vec![[0.0; 3]; attempt.machine_count()], attempt.partition_counts());
    for (rank, work) in attempt.reports() {
        let [seconds, partitions, bytes] = &mut sums[attempt.machines()[rank.index()] as usize];
        let own = &work.progress.own;
        let whole = Duration::from_micros(own.timing.activity_micros[Activity::Regions as usize]);
        *seconds += whole.saturating_sub(own.blocked_in_renumbering).as_secs_f64();
        *partitions += f64::from(held[rank.index()]);
        *bytes +=
            work.progress.links.iter().map(|it| it.to_peer.bytes + it.from_peer.bytes).sum::<u64>() as f64;
    }
    let per = |unit: usize| relative(sums.iter().map(|it| it[0] / it[unit].max(1.0)).collect());
    per(1).into_iter().zip(per(2)).map(|(a, b)| median(vec![1.0, a, b])).collect()
}

/// Returns by machine the seconds for which the median other machine has waited for it, or nothing if none has links.
pub(super) fn awaited_by_machine(attempt: &LiveAttempt) -> Vec<f64> {
    let waits = waits_by_machine(attempt);
    let awaited = |number| {
        let observers = waits.range((number, 0)..(number + 1, 0));
        median(observers.map(|(_, (sum, links))| sum.as_secs_f64() / f64::from(*links)).collect())
    };
    (0..attempt.machine_count() as u32).filter(|_| !waits.is_empty()).map(awaited).collect()
}

/// Returns the sum of the waits and the number of links, by the machine that was awaited and the one that waited.
fn waits_by_machine(attempt: &LiveAttempt) -> BTreeMap<(u32, u32), (Duration, u32)> {
    let (machines, routes) = (attempt.machines(), attempt.routes());
    let links_of = |rank| {
        let progress = attempt.progress(rank).filter(|it| it.phase >= Phase::Running);
        progress.into_iter().flat_map(|it| &it.links).filter(|link| link.peer.index() < machines.len())
    };
    let is_along = |rank: Rank, link: &LinkUse| routes.hop(rank, link.peer) == Some(Hop::Along);
    // A member cannot begin one hop while it waits for another machine on the other, so that wait is not held against it. What
    // it waits for most of its peers is no excuse, since its own link is then the likelier cause.
    let held_up = |rank| {
        let usual = median(links_of(rank).map(|it| it.awaited.as_secs_f64()).collect());
        [false, true].map(|along| {
            let longest = links_of(rank).filter(|it| is_along(rank, it) == along).map(|it| it.awaited).max();
            longest.unwrap_or_default().saturating_sub(Duration::from_secs_f64(usual))
        })
    };
    let held_up = Vec::from_iter(attempt.ranks().map(held_up));
    let mut waits = BTreeMap::<_, (Duration, u32)>::new();
    for rank in attempt.ranks() {
        for link in links_of(rank) {
            let excused = held_up[link.peer.index()][usize::from(!is_along(rank, link))];
            let (sum, links) =
                waits.entry((machines[link.peer.index()], machines[rank.index()])).or_default();
            (*sum, *links) = (*sum + link.awaited.saturating_sub(excused), *links + 1);
        }
    }
    waits
}

/// Divides the values by their median. If that is nothing, all count as alike.
pub(super) fn relative(values: Vec<f64>) -> Vec<f64> {
    let usual = median(values.clone());
    values.into_iter().map(|it| if usual > 0.0 { (it / usual).max(f64::EPSILON) } else { 1.0 }).collect()
}

/// Returns `expected` if `measured` differs from it by less than the factor.
pub(in crate::job) fn round_to(expected: f64, measured: f64, factor: f64) -> f64 {
    if expected.max(measured) < expected.min(measured) * factor { expected } else { measured }
}
