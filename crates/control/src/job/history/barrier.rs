//! Whom the barrier is waiting for.
//!
//! Each report names the neighbours that its sender is blocked on. Most of them, relays above all, are blocked
//! in turn. The barrier waits for those who are not: they compute, or have stopped. One that stopped while it was
//! blocked says so for ever, so a wait is believed only while its reports show it growing.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_net::Hop;
use lockstep_protocol::{BarrierStatus, Rank};

use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::periods::wait_report_limit;

/// One member is blocked on another.
struct Block {
    member: Rank,
    peer: Rank,
    lasted: Duration,
    /// When that was reported.
    heard_at: Tick,
}

/// The members that hold the others up.
pub struct Awaited {
    pub ranks: Vec<Rank>,
    pub lasted: Duration,
    /// The longest that a wait has lasted while both its ends were seen to run. `lasted` also counts their pauses.
    pub lasted_while_running: Duration,
    /// Whether they also wait for those that wait for them.
    pub is_mutual: bool,
}

pub fn status(attempt: &LiveAttempt, now: Tick) -> Option<BarrierStatus> {
    let Awaited { ranks, lasted, .. } = awaited(attempt, now)?;
    let waiting_for = ranks.into_iter().map(|rank| attempt.name(rank).to_owned()).collect();
    Some(BarrierStatus { waiting_for, seconds: lasted.as_secs_f64() })
}

pub fn awaited(attempt: &LiveAttempt, now: Tick) -> Option<Awaited> {
    let trust = wait_report_limit(attempt.members().len() as u32);
    let superstep = |rank| attempt.progress(rank).map_or(0, |progress| progress.superstep);
    let furthest = attempt.furthest().map_or(0, |progress| progress.superstep);
    let wait = |rank| {
        attempt.wait(rank).filter(|&(_, heard_at)| now - heard_at <= trust && superstep(rank) + 1 >= furthest)
    };
    let mut blocks = Vec::new();
    for (member, (wait, heard_at)) in attempt.ranks().filter_map(|rank| Some((rank, wait(rank)?))) {
        // Reports are of different moments. A peer that is known to be past the superstep holds it up no more.
        let is_behind =
            |peer: &&Rank| peer.index() < attempt.members().len() && superstep(**peer) <= superstep(member);
        let block = |&peer| Block { member, peer, lasted: wait.lasted, heard_at };
        blocks.extend(wait.peers.iter().filter(is_behind).map(block));
    }

    // A relay may be blocked without having said so yet.
    let has_had_its_say = |block: &Block| {
        attempt.routes().hop(block.member, block.peer) == Some(Hop::Along)
            || block.lasted > trust
            || attempt.heard_at(block.peer).is_some_and(|at| at + block.lasted >= block.heard_at)
    };
    let mut causes =
        Vec::from_iter(blocks.iter().filter(|it| wait(it.peer).is_none() && has_had_its_say(it)));
    let is_mutual = causes.is_empty();
    if is_mutual {
        // Two that have long waited for each other have a link that does not deliver, or one has just woken.
        let has_long_waited = |member, peer| {
            wait(member).is_some_and(|(wait, _)| wait.lasted > trust && wait.peers.contains(&peer))
        };
        causes.extend(blocks.iter().filter(|it| it.lasted > trust && has_long_waited(it.peer, it.member)));
    }
    let lasted = causes.iter().map(|block| block.lasted).max()?;
    let while_running =
        |it: &&Block| it.lasted.min(attempt.steady_for(it.member)).min(attempt.steady_for(it.peer));
    let lasted_while_running = causes.iter().map(while_running).max()?;
    let ranks = BTreeSet::from_iter(causes.iter().map(|block| block.peer));
    Some(Awaited { ranks: ranks.into_iter().collect(), lasted, lasted_while_running, is_mutual })
}
