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
use lockstep_protocol::{LinkUse, MachineHistory, Phase, Rank};

use super::attempt::LiveAttempt;
use super::pace::median;

/// Returns the attempt's machines by their numbers, or none until there are waits between machines to judge by.
pub(super) fn by_machine(attempt: &LiveAttempt) -> Vec<MachineHistory> {
    let waits = waits_by_machine(attempt);
    if waits.is_empty() {
        return Vec::new();
    }
    let mut machines = vec![MachineHistory::default(); attempt.machine_count()];
    for (rank, &number) in attempt.ranks().zip(attempt.machines()) {
        let machine = &mut machines[number as usize];
        machine.name.clone_from(&attempt.worker(rank).machine);
        machine.workers += 1;
        machine.work += attempt.progress(rank).map_or(0, |progress| progress.own.work);
    }
    for (machine, number) in machines.iter_mut().zip(0..) {
        let observers = waits.range((number, 0)..(number + 1, 0));
        let means = observers.map(|(_, (sum, links))| sum.as_secs_f64() / f64::from(*links));
        machine.awaited_seconds = median(means.collect());
        machine.work /= u64::from(machine.workers);
        machine.slowness = machine.awaited_seconds * 1e9 / machine.work.max(1) as f64;
    }
    machines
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
