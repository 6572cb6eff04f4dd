//! Finds the machines whose links lose packets, from the retransmissions that the senders count.
//!
//! A sender cannot tell where its packets were lost. But loss at one machine's link shows on its paths to or from
//! nearly all others, while each of those others has it on that one path alone.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Comparison, Packets};

use crate::job::attempt::LiveAttempt;
use crate::job::pace::median;

/// A path is lossy if this share of its packets was retransmitted, and this many times the share of the other
/// machines' paths to or from the same peer. TCP itself causes some loss wherever it fills a queue.
const LEAST_SHARE: f64 = 0.01;
const TIMES_THE_USUAL: f64 = 4.0;
/// Fewer retransmissions on all of a machine's paths together may be chance.
const LEAST_RETRANSMITTED: u64 = 30;

/// Only heavy loss breaks a link, so a few packets are enough to tell which of its ends has that.
const HEAVY_SHARE: f64 = 0.05;
const LEAST_RETRANSMITTED_IF_HEAVY: u64 = 3;

/// Machines are numbered as in [`lockstep_protocol::AttemptPlan::machines`].
pub(super) type Machine = u32;

/// The packets of each path, by its sender and its receiver.
pub(super) type Paths = BTreeMap<(Machine, Machine), Packets>;

pub(super) fn packets(attempt: &LiveAttempt) -> Paths {
    let (machines, mut paths) = (attempt.machines(), Paths::new());
    for (rank, work) in attempt.reports() {
        for link in &work.progress.links {
            if let Some(&to) = machines.get(link.peer.index()) {
                let sum = paths.entry((machines[rank.index()], to)).or_default();
                *sum = *sum + link.packets;
            }
        }
    }
    paths
}

pub(super) fn share(packets: Packets) -> Option<f64> {
    (packets.sent > 0).then(|| packets.retransmitted as f64 / packets.sent as f64)
}

/// The packets that each machine has received and sent, added up once for all the complaints of an attempt.
pub(super) struct MachineLoss {
    paths: Paths,
    totals: BTreeMap<Machine, [Packets; 2]>,
}

impl MachineLoss {
    pub fn new(paths: Paths) -> MachineLoss {
        let mut totals: BTreeMap<Machine, [Packets; 2]> = BTreeMap::new();
        for (&(from, to), &packets) in &paths {
            for (direction, machine) in [to, from].into_iter().enumerate() {
                let total = &mut totals.entry(machine).or_default()[direction];
                *total = *total + packets;
            }
        }
        MachineLoss { paths, totals }
    }

    /// Returns whether `machine` loses far more packets than `other` does, on their paths to and from third machines.
    pub fn is_far_lossier(&self, machine: Machine, other: Machine) -> bool {
        let usual = self.totals_without(other, machine).into_iter().filter_map(share).fold(0.0, f64::max);
        self.totals_without(machine, other).into_iter().any(|packets| {
            packets.retransmitted >= LEAST_RETRANSMITTED_IF_HEAVY
                && share(packets) >= Some(HEAVY_SHARE.max(TIMES_THE_USUAL * usual))
        })
    }

    fn totals_without(&self, own: Machine, left_out: Machine) -> [Packets; 2] {
        let [inbound, outbound] = self.totals.get(&own).copied().unwrap_or_default();
        [(inbound, (left_out, own)), (outbound, (own, left_out))].map(|(all, path)| {
            let part = self.paths.get(&path).copied().unwrap_or_default();
            Packets { sent: all.sent - part.sent, retransmitted: all.retransmitted - part.retransmitted }
        })
    }
}

/// Returns the machines that are lossy in either direction, and heavily so.
pub(super) fn heavily_lossy(paths: &Paths) -> BTreeSet<Machine> {
    let named = [true, false].into_iter().flat_map(|is_inbound| lossy(paths, is_inbound));
    named.filter(|(_, share)| share.measured >= HEAVY_SHARE).map(|(machine, _)| machine).collect()
}

/// Returns the machines that have lossy paths with over two thirds of their peers, and with at least two.
pub(super) fn lossy(paths: &Paths, is_inbound: bool) -> BTreeMap<Machine, Comparison> {
    let mut by_machine: BTreeMap<Machine, Vec<(Machine, Packets)>> = BTreeMap::new();
    let mut by_peer: BTreeMap<Machine, Vec<f64>> = BTreeMap::new();
    for (&(from, to), &packets) in paths.iter().filter(|(_, packets)| packets.sent > 0) {
        let (machine, peer) = if is_inbound { (to, from) } else { (from, to) };
        by_machine.entry(machine).or_default().push((peer, packets));
        by_peer.entry(peer).or_default().extend(share(packets));
    }
    let usual: BTreeMap<_, _> = by_peer.into_iter().map(|(peer, shares)| (peer, median(shares))).collect();
    let is_lossy = |&&(peer, packets): &&(Machine, Packets)| {
        share(packets) >= Some(LEAST_SHARE.max(TIMES_THE_USUAL * usual[&peer]))
    };
    let is_accused = |own: &[(Machine, Packets)]| {
        let observers = own.iter().filter(is_lossy).count();
        let retransmitted: u64 = own.iter().map(|(_, packets)| packets.retransmitted).sum();
        observers >= 2 && 3 * observers > 2 * own.len() && retransmitted >= LEAST_RETRANSMITTED
    };
    let accused: BTreeSet<Machine> =
        by_machine.iter().filter(|(_, own)| is_accused(own)).map(|(&it, _)| it).collect();
    let usual_share = |own: &[(Machine, Packets)]| median(own.iter().filter_map(|it| share(it.1)).collect());
    let others = by_machine.iter().filter(|(machine, _)| !accused.contains(machine));
    let typical = median(others.map(|(_, own)| usual_share(own)).collect());
    accused.iter().map(|&it| (it, Comparison { measured: usual_share(&by_machine[&it]), typical })).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the machines that are found lossy inwards and outwards, when each path has sent 1,000 packets.
    fn named(machines: u32, retransmitted: impl Fn(Machine, Machine) -> u64) -> [Vec<Machine>; 2] {
        let pairs = (0..machines).flat_map(|from| (0..machines).map(move |to| (from, to)));
        let path = |(from, to)| ((from, to), Packets { sent: 1_000, retransmitted: retransmitted(from, to) });
        let paths = pairs.filter(|(from, to)| from != to).map(path).collect();
        [true, false].map(|is_inbound| lossy(&paths, is_inbound).into_keys().collect())
    }

    #[test]
    fn a_lossy_machine_is_named_with_its_direction_and_its_peers_are_not() {
        for machines in [3, 4, 8, 100] {
            assert_eq!(named(machines, |_, to| if to == 1 { 200 } else { 1 }), [vec![1], vec![]]);
            assert_eq!(named(machines, |from, _| if from == 2 { 50 } else { 0 }), [vec![], vec![2]]);
        }
        assert_eq!(named(8, |_, to| if to == 1 || to == 6 { 200 } else { 20 }), [vec![1, 6], vec![]]);
    }

    #[test]
    fn even_loss_slight_loss_and_loss_on_one_path_name_no_machine() {
        let nobody: [Vec<Machine>; 2] = [vec![], vec![]];
        assert_eq!(named(8, |from, to| 15 + u64::from(from * 7 + to * 3) % 20), nobody);
        assert_eq!(named(8, |_, to| if to == 1 { 9 } else { 0 }), nobody);
        assert_eq!(named(8, |from, to| if from.min(to) == 1 && from.max(to) == 2 { 500 } else { 0 }), nobody);
        assert_eq!(named(2, |_, to| if to == 1 { 200 } else { 0 }), nobody);
    }
}
