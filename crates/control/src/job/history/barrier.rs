//! Whom the barrier is waiting for.
//!
//! Each report names the neighbours that its sender is blocked on. Most of them, relays above all, are blocked
//! in turn. The barrier waits for those who are not: they compute, or have stopped. One that stopped while it was
//! blocked says so for ever, so a wait is believed only while its reports show it growing.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{BarrierStatus, Rank, Wait};

use crate::Tick;
use crate::job::LiveAttempt;
use crate::time::report_gap;

/// Beyond the gap between a member's reports: a few of the executor's own.
const REPORT_SLACK: Duration = Duration::from_millis(400);

pub fn status(attempt: &LiveAttempt, now: Tick) -> Option<BarrierStatus> {
    let trust = report_gap(attempt.seats().len() as u32) + REPORT_SLACK;
    let superstep = |rank| attempt.progress(rank).map_or(0, |progress| progress.superstep);
    let furthest = attempt.furthest().map_or(0, |progress| progress.superstep);
    let wait = |rank| -> Option<&Wait> {
        let (wait, heard_at) = attempt.wait(rank)?;
        (now - heard_at <= trust && superstep(rank) + 1 >= furthest).then_some(wait)
    };
    // Reports are of different moments. A peer that is known to be past the superstep holds it up no more.
    let blocks: Vec<(Rank, Rank, Duration)> = attempt
        .ranks()
        .filter_map(|rank| Some((rank, wait(rank)?)))
        .flat_map(|(rank, wait)| wait.peers.iter().map(move |&peer| (rank, peer, wait.lasted)))
        .filter(|&(rank, peer, _)| peer.index() < attempt.seats().len() && superstep(peer) <= superstep(rank))
        .collect();
    let mut causes = Vec::from_iter(blocks.iter().filter(|(_, peer, _)| wait(*peer).is_none()));
    if causes.is_empty() {
        // Two that have long waited for each other have a link that does not deliver.
        let is_mutual =
            |rank, peer| wait(peer).is_some_and(|it| it.lasted > trust && it.peers.contains(&rank));
        causes.extend(blocks.iter().filter(|&&(rank, peer, lasted)| lasted > trust && is_mutual(rank, peer)));
    }
    let longest = causes.iter().map(|(.., lasted)| *lasted).max()?;
    let ranks = BTreeSet::from_iter(causes.iter().map(|(_, peer, _)| *peer));
    let waiting_for = ranks.into_iter().map(|rank| attempt.name(rank).to_owned()).collect();
    Some(BarrierStatus { waiting_for, seconds: longest.as_secs_f64() })
}
